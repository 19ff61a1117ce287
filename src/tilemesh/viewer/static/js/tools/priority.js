// The area whose tiles come first over the radio, marked by two opposite corners.

import { runAction, sendRequest } from "../api.js";
import {
  createButton,
  createCard,
  createDefinitionList,
  createElement,
  createHint,
  createStack,
  updateChildren,
} from "../dom.js";
import { formatArea, formatClock } from "../format.js";
import { describeListeningStart } from "../observation.js";
import { state, updateState, watchState } from "../store.js";
import { refreshStatus } from "../sync.js";

const FULL_QUALITY = 2;
/** Corners that are closer than this are a double tap, not an area. */
const MIN_DIAGONAL_TILES = 0.5;

/** Stores {floor, minimum, maximum}, or clears the region if null. Returns whether it succeeded. */
async function writeRegion(region) {
  const body = region?.verifies_floor
    ? { tiles: region.tiles }
    : region && { floor: region.floor, corners: [region.minimum, region.maximum] };
  const path = region?.verifies_floor ? "verification-request" : "priority-region";
  const options = region ? { method: "PUT", body } : { method: "DELETE" };
  const isWritten = await runAction("The priority area was not changed", () =>
    sendRequest(path, options),
  );
  refreshStatus();
  return isWritten;
}

/** Returns the card's variant, and whether scouts have seen the region since it was marked. */
function describeVisit(region) {
  const { drones, priority_visit_s: visitS, priority_unseen_m2: unseenM2 } = state.status;
  const markTime = formatClock(region.t);
  if (visitS !== null) {
    const seen = `Every mapped tile has been seen since ${markTime}`;
    const exception = `except for up to ${formatArea(unseenM2)} of floor. Trust shows where.`;
    return unseenM2 ? ["warning", `${seen}, ${exception}`] : ["", `${seen}.`];
  }
  if (!state.status.is_roster_complete) {
    return ["warning", `The scouts are unknown since ${describeListeningStart()}.`];
  }
  const overlapsRegion = ({ floors, minimum, maximum }) =>
    floors.includes(region.floor) &&
    [0, 1].every((i) => minimum[i] <= region.maximum[i] && region.minimum[i] < maximum[i]);
  if (!state.status.can_save || state.status.stalled_regions.some(overlapsRegion)) {
    return ["bad", "Nothing that a scout sees there can be saved."];
  }
  const scouts = drones.filter((drone) => drone.is_recent && !drone.is_relay && drone.is_verified);
  if (!scouts.length) return ["bad", "Nobody can go: no scout is in contact."];
  if (scouts.every((drone) => drone.flight_s === 0)) {
    return ["bad", "Nobody can go: the scouts' batteries are spent."];
  }
  if (scouts.every((drone) => drone.flight_s === 0 || drone.is_impaired)) {
    return ["bad", "Nobody can go: no scout with flight time has a working camera."];
  }
  const prospect = state.layout.is_exploring ? "" : " Planned flights are not redirected.";
  return ["warning", `Parts have not been seen since the mark at ${markTime}.${prospect}`];
}

/** Two tablets, or two boots of one, have changed the region without knowing of each other. */
function createOverruledCard(region, markRegion) {
  return createCard(
    "warning",
    `Not in force: ${formatTitle(region)}`,
    createHint(`It was marked at ${formatClock(region.t)}. A concurrent change has replaced it.`),
    !state.status.has_ended && createButton("Mark it again", () => markRegion(region)),
  );
}

function formatTitle(region) {
  return region.verifies_floor ? "Verification of a route" : `Priority on floor ${region.floor}`;
}

function createRegionCard(region) {
  const [variant, visit] = describeVisit(region);
  const { priority_seen_tiles: seenTiles, tile_qualities: qualities } = state.status;
  const isPending = !state.status.is_priority_region_saved;
  const formatTiles = (tiles) => `${tiles.length} of ${region.tiles.length}`;
  return createCard(
    variant,
    formatTitle(region),
    createHint(visit),
    isPending && createHint("Pending: the drones have no copy of this request yet."),
    createDefinitionList({
      "Tiles seen since the mark": formatTiles(seenTiles),
      "At finest detail": formatTiles(seenTiles.filter((tile) => qualities[tile] === FULL_QUALITY)),
    }),
  );
}

function describeNextStep() {
  if (state.status?.has_ended)
    return "This run has finished. An area can be prioritized only during a mission.";
  if (state.selection) return "Tap the opposite corner.";
  const visit = state.layout.is_exploring ? "Scouts will look at it again. " : "";
  return `Tap one corner of an area. ${visit}Its tiles will come first, at the finest detail.`;
}

export function createPriorityTool() {
  const [hint, summary] = [createHint(""), createStack()];
  const replaceRegion = async (region) => {
    const previous = state.status.priority_region;
    if (!(await writeRegion(region))) return;
    undoButton.hidden = false;
    undoButton.onclick = async () => {
      undoButton.hidden = await writeRegion(previous);
    };
  };
  const clearButton = createButton("Clear priority", () => replaceRegion(null));
  const undoButton = createElement("button", { hidden: true }, "Undo");
  const buttons = createElement("div", { className: "choice" }, clearButton, undoButton);
  watchState(["status", "selection"], () => {
    const region = state.status?.priority_region;
    hint.textContent = describeNextStep();
    const overruled = state.status?.overruled_regions ?? [];
    const cards = overruled.map((other) => createOverruledCard(other, replaceRegion));
    updateChildren(summary, region && createRegionCard(region), ...cards);
    clearButton.hidden = !region && !overruled.length;
    buttons.hidden = Boolean(state.status?.has_ended);
  });
  const handlePick = (point) => {
    if (state.status.has_ended) return;
    const first = state.selection?.floor === point.floor ? state.selection : point;
    const [minimum, maximum] = [Math.min, Math.max].map((select) =>
      [0, 1].map((axis) => select(first.position[axis], point.position[axis])),
    );
    const diagonalM = Math.hypot(maximum[0] - minimum[0], maximum[1] - minimum[1]);
    const isArea = diagonalM >= MIN_DIAGONAL_TILES * state.layout.tile_size_m[0];
    updateState({ selection: isArea ? null : point });
    if (isArea) replaceRegion({ floor: point.floor, minimum, maximum });
  };
  return { label: "Priority", panel: createStack(summary, hint, buttons), handlePick };
}
