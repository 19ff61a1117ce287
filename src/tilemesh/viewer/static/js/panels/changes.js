// A banner for vanished surface and new debris, which stays until the operator dismisses it.

import { getElement } from "../dom.js";
import { formatArea, formatClock, formatFloors } from "../format.js";
import { LEVEL_TOLERANCE_M } from "../grid.js";
import { state, updateState, watchState } from "../store.js";
import { UNCERTAINTY_BANDS } from "../views/palette.js";
import { showPoint } from "../views/stage.js";

/** A dismissed change is announced again once its area has grown by this factor or area. */
const GROWTH_FACTOR = 2;
const GROWTH_M2 = 2;

function isDismissed({ floor, kind, minimum, maximum, area_m2: areaM2 }) {
  return state.dismissedChanges.some(
    (other) =>
      other.floor === floor &&
      other.kind === kind &&
      areaM2 < Math.min(GROWTH_FACTOR * other.area_m2, other.area_m2 + GROWTH_M2) &&
      [0, 1].every((i) => minimum[i] < other.maximum[i] && other.minimum[i] < maximum[i]),
  );
}

function hasDrift({ tiles }) {
  const uncertaintiesM = state.status?.tile_uncertainties_m ?? [];
  return tiles.some((tile) => uncertaintiesM[tile] > UNCERTAINTY_BANDS[0].maximumM);
}

function* describeChanges(changes, title, predicate) {
  if (!changes.length) return;
  const floors = [...new Set(changes.map(({ floor }) => floor))].sort((a, b) => a - b);
  const area = formatArea(changes.reduce((sum, change) => sum + change.area_m2, 0));
  yield `${title}: ${formatFloors(floors)}. ${area} ${predicate} (${formatClock(changes[0].t)}).`;
}

export function listNewChanges() {
  return state.changes.filter((change) => !isDismissed(change));
}

export function startChanges() {
  getElement("change-show").onclick = () => {
    const [{ floor, minimum, maximum, level_m: levelM }] = listNewChanges();
    const center = minimum.map((value, axis) => (value + maximum[axis]) / 2);
    const isOnDeck = levelM > state.layout.floors[floor].level_m + LEVEL_TOLERANCE_M;
    showPoint({ floor, position: [...center, levelM] }, isOnDeck ? levelM : null);
  };
  getElement("change-dismiss").onclick = () =>
    updateState({ dismissedChanges: [...state.dismissedChanges, ...listNewChanges()] });
  watchState(["changes", "dismissedChanges"], () => {
    const changes = listNewChanges();
    getElement("change-banner").hidden = !changes.length;
    if (!changes.length) return;
    const debris = changes.filter(({ kind }) => kind === "debris");
    const gone = changes.filter((change) => !debris.includes(change));
    getElement("change-text").textContent =
      [
        ...describeChanges(gone, "Changed", "of mapped surface are gone"),
        ...describeChanges(debris, "New debris", "were free before"),
      ].join(" ") +
      (changes.some(hasDrift) ? " Positions are uncertain there, which can also cause this." : "");
  });
}
