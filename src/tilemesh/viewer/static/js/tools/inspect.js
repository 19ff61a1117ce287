// What is at a tapped point, and how far its tile can be trusted.

import { fetchJson } from "../api.js";
import {
  createButton,
  createCard,
  createElement,
  createDefinitionList,
  createHint,
  createStack,
  updateChildren,
} from "../dom.js";
import { formatArea, formatClearance, formatClock, formatDuration, formatShare } from "../format.js";
import { TileState, findColumn, getColumnCount, listColumnTiles } from "../grid.js";
import { formatLabel, listAllVersions } from "../markers.js";
import {
  describeListeningStart,
  describeOlderFloor,
  formatObservation,
  formatVersion,
  getStateName,
  mayLackTiles,
} from "../observation.js";
import { findDeckSide, findMarkerSide, isOnPlan, readPixel } from "../plan_data.js";
import { createCoordinatePanel } from "../site.js";
import { state, updateState, watchState } from "../store.js";
import { createTask } from "../tasks.js";
import { readMinimumVersions, recordVersions } from "../versions.js";
import { createUnseenSpaceCard } from "../panels/unseen_spaces.js";
import { showPoint } from "../views/stage.js";

const MARKER_RADIUS_M = 2;
const QUALITY_LABELS = {
  evidence: "No surface",
  geometry: "Shape only",
  full: "Finest, in colour",
};
const SPACE_VARIANTS = { free: "good", hole: "bad", blocked: "bad" };

function formatPosition([x, y]) {
  return `x ${x.toFixed(1)}, y ${y.toFixed(1)} m`;
}

function formatAge(t) {
  return formatDuration(Math.max(0, state.status.t - t));
}

function describeState(tile, stateName) {
  if (!state.isConnected) return ["warning", "The tablet does not answer."];
  if (tile.is_cut_off) {
    const age = formatAge(tile.cut_off_since_s);
    if (state.status.stalled_floors.includes(state.floor)) {
      return ["warning", `No update of this tile could arrive for ${age}.`];
    }
    return ["warning", `This part of the building is cut off: no radio contact for ${age}.`];
  }
  const observedS = state.status.tile_observed_s[tile.tile];
  const seen = observedS ? `Mostly as observed at ${formatClock(observedS)}. ` : "";
  const since = state.status.restarted_s === null ? "yet" : `since ${describeListeningStart()}`;
  return {
    received: ["", `${seen}Later changes are not on the map.`],
    outdated: ["warning", `${seen}A newer version is on its way.`],
    stale: ["warning", `${seen}Its replicas have not confirmed that this is their newest version.`],
    unavailable: ["bad", "This tile has not reached the tablet."],
    unmapped: ["", "Its replicas have nothing for this tile."],
    waiting: ["", `No report has come from here ${since}.`],
  }[stateName];
}

/** Returns the tile's response. Without one, returns `previous` or {tile, version, failure}. */
async function fetchTile(tileId, previous) {
  const version = readMinimumVersions()[tileId];
  try {
    const tile = await fetchJson(`tiles/${tileId}`, { query: { min_version: version } });
    recordVersions([tileId], [tile.version]);
    return tile;
  } catch (error) {
    const isRolledBack = error.status === 409;
    if (!isRolledBack && previous?.tile === tileId && previous.version >= version) return previous;
    const failure = isRolledBack
      ? "The tablet is fetching this tile again."
      : "The tablet did not answer.";
    return { tile: tileId, version, failure };
  }
}

/** The state and the ages come from the status, which keeps ageing during an outage. */
function createTileCard(tile) {
  if (tile.failure) {
    const version = createDefinitionList({ Version: formatVersion(tile.version) });
    return createCard("bad", `Tile ${tile.tile}: unavailable`, createHint(tile.failure), version);
  }
  const stateName = getStateName(tile.tile);
  const [variant, explanation] = describeState(tile, stateName);
  const cells = tile.cells.flat(2);
  const uncertaintyM = state.status.tile_uncertainties_m[tile.tile];
  const observedS = state.status.tile_observed_s[tile.tile];
  const definitions = createDefinitionList({
    Observed: observedS === null ? null : formatObservation(observedS),
    "Older floor": describeOlderFloor(tile.tile),
    Version: formatVersion(tile.version),
    Received: tile.version ? `${formatAge(tile.received_s)} ago` : null,
    Evidence: tile.version ? `${formatArea(tile.evidence_m2)} of surface` : null,
    "Space seen": formatShare(cells.filter(Boolean).length / cells.length),
    Accuracy: uncertaintyM ? `90% to ±${uncertaintyM} m, if the odometry is as declared` : null,
    "Odometry only": tile.unconstrained_axis && `No wall fixes ${tile.unconstrained_axis}`,
    Detail: QUALITY_LABELS[tile.quality] ?? null,
  });
  const title = `Tile ${tile.tile}: ${stateName}`;
  return createCard(variant, title, createHint(explanation), definitions);
}

function createPointCard({ floor, position }) {
  if (state.plan?.floor !== floor) return null;
  const side = findDeckSide({ floor, position });
  if (side) {
    const button = createButton("Show that level", () => showPoint(state.selection));
    return createCard("", `On the level ${side}`, button);
  }
  const { space, headroomM, isUnverified } = readPixel(state.plan, position);
  const definitions = createDefinitionList({
    Headroom: headroomM ? `At least ${formatClearance(headroomM)}` : null,
    Floor: floor,
    "Position tapped": formatPosition(position),
  });
  if (isUnverified) {
    const kind = space.name === "free" ? null : createHint(space.label);
    return createCard("warning", state.layout.unverified_label, kind, definitions);
  }
  return createCard(SPACE_VARIANTS[space.name] ?? "", space.label, definitions);
}

function listNearMarkers({ floor, position: [x, y] }) {
  const isNear = (marker) =>
    Math.hypot(marker.position[0] - x, marker.position[1] - y) <= MARKER_RADIUS_M;
  const isOnLevel = (marker) =>
    marker.floor === floor || (floor === state.floor && isOnPlan(marker.position));
  return listAllVersions().filter((marker) => isNear(marker) && isOnLevel(marker));
}

function createMarkerCards(selection) {
  return listNearMarkers(selection).map((marker) => {
    const note = createElement("p", { className: "note", dir: "auto" }, marker.text);
    const title = [formatLabel(marker), findMarkerSide(marker)].filter(Boolean).join(", ");
    const position = createDefinitionList({ Marked: formatPosition(marker.position) });
    return createCard("", title, note, position);
  });
}

function createFloorCard() {
  const progress = state.progress?.[state.floor];
  if (!progress) return null;
  if (mayLackTiles(state.floor)) {
    const hint = createHint("The tablet may lack parts of this floor that were mapped.");
    return createCard("warning", `Floor ${state.floor}: unknown`, hint);
  }
  const columns = Array.from({ length: getColumnCount() }, (_, column) => column);
  const tiles = columns.flatMap((column) => listColumnTiles(column, state.floor));
  const countTiles = (value) =>
    tiles.filter((tile) => state.status.tile_states[tile] === value).length;
  const definitions = createDefinitionList({
    "Search box explored": formatShare(progress.explored_share),
    Unexplored: formatArea(progress.unexplored_area_m2),
    "Unseen spaces": progress.unseen_spaces.length,
    "Unexplored openings": progress.openings.length,
    "Person's route": progress.has_person_route ? "Found" : "None known",
    Mapped: formatArea(progress.mapped_area_m2),
    Walkable: formatArea(progress.walkable_area_m2),
    Holes: formatArea(progress.hole_area_m2),
    "Received tiles": `${countTiles(TileState.RECEIVED)} of ${tiles.length}`,
    "Stale tiles": countTiles(TileState.STALE),
    "Unavailable tiles": countTiles(TileState.UNAVAILABLE),
  });
  const title = `Floor ${state.floor}: ${progress.is_complete ? "complete" : "incomplete"}`;
  return createCard("", title, definitions, createHint("The map shows shape, not strength."));
}

export function createInspectTool() {
  const [point, tiles, summary] = [createStack(), createStack(), createStack()];
  const hint = createHint("Tap the map to see what is there and how recent it is.");
  let responses = [];
  const showTiles = () => updateChildren(tiles, ...responses.map(createTileCard));
  const refreshTiles = createTask(async () => {
    const selection = state.tool === "inspect" && state.selection;
    const tileIds = selection
      ? listColumnTiles(findColumn(selection.position), selection.floor)
      : [];
    responses = await Promise.all(tileIds.map((id, index) => fetchTile(id, responses[index])));
    showTiles();
  });
  watchState(["floor"], () => state.tool === "inspect" && updateState({ selection: null }));
  watchState(["status"], showTiles);
  watchState(["selection", "status", "isConnected"], refreshTiles);
  watchState(["selection", "plan", "progress", "status"], () => {
    hint.hidden = Boolean(state.selection);
    const { selection } = state;
    updateChildren(
      point,
      ...(selection ? [...createMarkerCards(selection), createPointCard(selection)] : []),
    );
    updateChildren(summary, createFloorCard(), createUnseenSpaceCard());
  });
  return {
    label: "Inspect",
    panel: createStack(hint, point, createCoordinatePanel(listNearMarkers), tiles, summary),
    handlePick: (selection) => updateState({ selection }),
  };
}
