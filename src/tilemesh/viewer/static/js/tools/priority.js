// The area whose tiles come first over the radio, marked by two opposite corners.

import { runAction } from "../api.js";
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
import { findOrderObstacle, formatRegionTitle, writeRegion } from "../region_requests.js";
import { state, updateState, watchState } from "../store.js";
import { refreshStatus } from "../sync.js";

const FULL_QUALITY = 2;
/** Corners that are closer than this are a double tap, not an area. */
const MIN_DIAGONAL_TILES = 0.5;

/** Returns whether the region was stored, or cleared if it is null. */
async function changeRegion(region, clearedS) {
  let isWritten = false;
  await runAction("The priority area was not changed", async () => {
    isWritten = await writeRegion(region, clearedS);
  });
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
  if (findOrderObstacle()) return ["bad", `Nobody will go: ${findOrderObstacle()}.`];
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

/** `cause` says why the region is not in force. */
function createOverruledCard(region, cause, markRegion) {
  return createCard(
    "warning",
    `Not in force: ${formatRegionTitle(region)}`,
    createHint(`It was marked at ${formatClock(region.t)}. ${cause}`),
    !state.status.has_ended && createButton("Mark it again", () => markRegion(region)),
  );
}

function createRegionCard(region) {
  const [variant, visit] = describeVisit(region);
  const { priority_seen_tiles: seenTiles, tile_qualities: qualities } = state.status;
  const isPending = !state.status.is_priority_region_saved;
  const formatTiles = (tiles) => `${tiles.length} of ${region.tiles.length}`;
  return createCard(
    variant,
    formatRegionTitle(region),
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
  const obstacle = findOrderObstacle();
  const prospect = obstacle ? `No scout will go while ${obstacle}. ` : "Scouts will look at it again. ";
  const visit = state.layout.is_exploring ? prospect : "";
  return `Tap one corner of an area. ${visit}Its tiles will come first, at the finest detail.`;
}

export function createPriorityTool() {
  const [hint, summary] = [createHint(""), createStack()];
  const replaceRegion = async (region) => {
    const previous = state.status.priority_region;
    if (!(await changeRegion(region, previous?.t))) return;
    undoButton.hidden = false;
    undoButton.onclick = async () => {
      undoButton.hidden = await changeRegion(previous);
    };
  };
  const clearButton = createButton("Clear priority", () => replaceRegion(null));
  const undoButton = createElement("button", { hidden: true }, "Undo");
  const buttons = createElement("div", { className: "choice" }, clearButton, undoButton);
  watchState(["status", "selection", "replacedRegion"], () => {
    const region = state.status?.priority_region;
    hint.textContent = describeNextStep();
    const overruled = state.status?.overruled_regions ?? [];
    const cards = overruled.map((other) =>
      createOverruledCard(other, "A concurrent change has replaced it.", replaceRegion),
    );
    if (state.replacedRegion) {
      const cause = "It was replaced, cleared or lost before the scouts had finished.";
      const card = createOverruledCard(state.replacedRegion, cause, replaceRegion);
      card.append(createButton("Dismiss", () => updateState({ replacedRegion: null })));
      if (!overruled.some(({ t }) => t === state.replacedRegion.t)) cards.push(card);
    }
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
