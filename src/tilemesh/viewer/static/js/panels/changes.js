// A banner for vanished or moved surface and new debris, which stays until the operator dismisses it.

import { getElement } from "../dom.js";
import { formatArea, formatChangeTime, formatFloors } from "../format.js";
import { isDeckLevel } from "../plan_data.js";
import { state, updateState, watchState } from "../store.js";
import { UNCERTAINTY_BANDS } from "../views/palette.js";
import { showPoint } from "../views/stage.js";

/** A dismissed change is announced again once its area has grown by this factor or area. */
const GROWTH_FACTOR = 2;
const GROWTH_M2 = 2;
const MAX_HEIGHT_SHIFT_M = 1;
/** A later change with less overlap is another one, even if the dismissed one is not listed. */
const MIN_LATER_OVERLAP = 0.5;

/** Returns the intersection of two changes' boxes over their union; 0 if they are on two plans. */
function computeOverlap(first, second) {
  if (first.floor !== second.floor || first.kind !== second.kind) return 0;
  if (Math.abs(first.z_m - second.z_m) > MAX_HEIGHT_SHIFT_M) return 0;
  const computeArea = (a, b) =>
    [0, 1]
      .map((i) => Math.min(a.maximum[i], b.maximum[i]) - Math.max(a.minimum[i], b.minimum[i]))
      .reduce((area, side) => area * Math.max(side, 0), 1);
  const shared = computeArea(first, second);
  return shared / (computeArea(first, first) + computeArea(second, second) - shared);
}

/** A dismissal covers one change only, since a later collapse may lie within that one's box. */
function isDismissed(change) {
  return state.dismissedChanges.some((dismissed) => {
    const overlap = computeOverlap(dismissed, change);
    return (
      overlap > (change.t > dismissed.t ? MIN_LATER_OVERLAP : 0) &&
      state.changes.every((other) => computeOverlap(dismissed, other) <= overlap) &&
      change.area_m2 < Math.min(GROWTH_FACTOR * dismissed.area_m2, dismissed.area_m2 + GROWTH_M2)
    );
  });
}

function hasDrift({ tiles }) {
  const uncertaintiesM = state.status?.tile_uncertainties_m ?? [];
  return tiles.some((tile) => uncertaintiesM[tile] > UNCERTAINTY_BANDS[0].maximumM);
}

/** Selects the plan of `change`, and rings it. */
export function showChange({ floor, minimum, maximum, level_m: levelM }) {
  const center = minimum.map((value, axis) => (value + maximum[axis]) / 2);
  const point = { floor, position: [...center, levelM] };
  showPoint(point, isDeckLevel(floor, levelM) ? levelM : null);
  if (state.tool !== "marker") updateState({ selection: point });
}

function* describeChanges(changes, title, predicate) {
  if (!changes.length) return;
  const floors = [...new Set(changes.map(({ floor }) => floor))].sort((a, b) => a - b);
  const area = formatArea(changes.reduce((sum, change) => sum + change.area_m2, 0));
  const time = formatChangeTime(...changes);
  yield `${title} on ${formatFloors(floors)}: ${area} ${predicate} (${time}).`;
}

export function listNewChanges() {
  return state.changes.filter((change) => !isDismissed(change));
}

export function startChanges() {
  // Each tap shows the latest change that no tap has shown yet.
  let shownChanges = [];
  getElement("change-show").onclick = () => {
    const isShown = (change) =>
      shownChanges.some((shown) => computeOverlap(shown, change) > MIN_LATER_OVERLAP);
    if (listNewChanges().every(isShown)) shownChanges = [];
    shownChanges.push(listNewChanges().find((change) => !isShown(change)));
    showChange(shownChanges.at(-1));
  };
  getElement("change-dismiss").onclick = () =>
    updateState({ dismissedChanges: [...state.dismissedChanges, ...listNewChanges()] });
  watchState(["changes", "dismissedChanges"], () => {
    const changes = listNewChanges();
    getElement("change-banner").hidden = !changes.length;
    if (!changes.length) return;
    const selectKind = (kind) => changes.filter((change) => (change.kind ?? "gone") === kind);
    getElement("change-text").textContent =
      [
        ...describeChanges(selectKind("gone"), "Changed", "of mapped surface are gone"),
        ...describeChanges(selectKind("debris"), "New debris", "were free before"),
        ...describeChanges(selectKind("moved"), "Moved", "of floor or ceiling have risen or sunk"),
      ].join(" ") +
      (changes.some(hasDrift) ? " Positions are uncertain there, which can also cause this." : "");
  });
}
