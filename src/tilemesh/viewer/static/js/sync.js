// Keeps the status, the floor plan and the progress figures up to date.

import { abortReads, fetchJson } from "./api.js";
import { TileState } from "./grid.js";
import { decodePlan, hideMissedTiles, listDeckLevels, revertTiles } from "./plan_data.js";
import { state, updateState, watchState } from "./store.js";
import { createTask } from "./tasks.js";
import { listRolledBackTiles, readMinimumVersions, recordVersions } from "./versions.js";

const LIVE_POLL_INTERVAL_MS = 300;
const RECORDING_POLL_INTERVAL_MS = 2000;
const PROGRESS_INTERVAL_MS = 2000;
const STATUS_TIMEOUT_MS = 8000;

export const refreshStatus = createTask(async () => {
  const minimumVersions = readMinimumVersions();
  const { atS } = state;
  const options = { query: { at_s: atS }, timeoutMs: STATUS_TIMEOUT_MS };
  const status = await fetchJson("status", options).catch((error) => {
    abortReads();
    updateState({ isConnected: false });
    throw error;
  });
  if (!state.isConnected) abortReads();
  if (status.mission_id !== state.layout.mission_id) return location.reload();
  if (state.layout.is_live && state.status?.has_ended && status.has_ended) return;
  const tiles = [...status.tile_versions.keys()];
  const rolledBackTiles = listRolledBackTiles(tiles, status.tile_versions, minimumVersions);
  recordVersions(tiles, status.tile_versions);
  // A tablet that has lost its disk uses sequences again.
  const supersededTiles = new Set(status.superseded_tiles);
  status.tile_sequences = status.tile_sequences.map(
    (sequence, tile) =>
      sequence && `${sequence}/${status.tile_versions[tile]}/${supersededTiles.has(tile)}`,
  );
  for (const tile of rolledBackTiles) {
    status.tile_versions[tile] = minimumVersions[tile];
    status.tile_states[tile] = TileState.UNAVAILABLE;
  }
  for (const change of state.changes) {
    if (change.tiles.some((tile) => rolledBackTiles.includes(tile))) change.isForgotten = true;
  }
  updateState({
    status: { ...status, atS },
    isConnected: true,
    rolledBackTileCount: rolledBackTiles.length,
  });
});

/**
 * Returns a string that changes when the content of any of `tiles` (default: all) does, or its error
 * radius, which shrinks the verified floor.
 */
export function getContentKey(tiles, status = state.status) {
  const { tile_sequences: sequences, tile_uncertainties_m: radiiM } = status;
  return String((tiles ?? [...sequences.keys()]).map((tile) => [sequences[tile], radiiM[tile]]));
}

/** Like `getContentKey`, for answers that also depend on the fallen parts of decks. */
function getDeckContentKey(tiles, status = state.status) {
  return `${getContentKey(tiles, status)}/${status.changed_cell_count}`;
}

/** The last plan of each floor and deck, which stays available without a connection. */
const plans = new Map();

function getPlanKey(floor, deckLevelM) {
  return `${floor}/${deckLevelM}`;
}

export function isPlanCurrent(plan) {
  return plan.contentKey === getDeckContentKey(plan.tiles);
}

async function refreshPlan(floor = state.floor, deckLevelM = state.deckLevelM) {
  const { status } = state;
  const key = getPlanKey(floor, deckLevelM);
  const previous = plans.get(key);
  if (!status || (previous && isPlanCurrent(previous))) return;
  const minimumVersions = readMinimumVersions();
  const plan = decodePlan(await fetchJson(`floors/${floor}/plan`, { query: { z: deckLevelM } }));
  if (state.layout.is_live && plans.get(key)?.t > plan.t) return; // The final plan came first.
  const olderTiles = listRolledBackTiles(plan.tiles, plan.versions, minimumVersions);
  revertTiles(plan, previous?.level_m === plan.level_m ? previous : undefined, olderTiles);
  hideMissedTiles(plan, listRolledBackTiles(plan.tiles, plan.shownVersions, minimumVersions));
  recordVersions(plan.tiles, plan.versions);
  plan.contentKey = getDeckContentKey(plan.tiles, status);
  plans.set(key, plan);
  if (key === getPlanKey(state.floor, state.deckLevelM)) updateState({ plan });
}

/** Returns the last plan of `floor` itself, if one has been loaded. */
export function getFloorPlan(floor) {
  return plans.get(getPlanKey(floor, null));
}

async function refreshFloorPlans(floor) {
  await refreshPlan(floor, null);
  const levelsM = listDeckLevels(getFloorPlan(floor));
  await Promise.all(levelsM.map((levelM) => refreshPlan(floor, levelM)));
}

/** The server exits a few seconds after the end of its mission. */
function loadFinalPlans() {
  if (state.status?.has_ended) {
    Promise.allSettled(state.layout.floors.map((_, floor) => refreshFloorPlans(floor)));
  }
}

/** Returns the shown changes that `changes` lacks only because the tablet has lost its history. */
function listForgottenChanges(changes, { tile_versions: versions, history_start_s: startS }) {
  if (!state.layout.is_live) return [];
  const isListed = ({ floor, minimum, maximum }) =>
    changes.some(
      (other) =>
        other.floor === floor &&
        [0, 1].every((i) => minimum[i] < other.maximum[i] && other.minimum[i] < maximum[i]),
    );
  const isForgotten = (change) =>
    change.isForgotten ||
    change.t < (startS ?? Infinity) ||
    state.rolledBackTileCount > 0 ||
    change.tiles.every((tile, index) => versions[tile] <= change.versions[index]);
  return state.changes
    .filter((change) => !isListed(change) && isForgotten(change))
    .map((change) => ({ ...change, isForgotten: true }));
}

/** Returns a function that copies `api/{name}` into the state, once `after` has loaded. */
function createRefresh(name, after) {
  let loadedKey = null;
  return async () => {
    if (!state[after] || (state[name] && loadedKey === getDeckContentKey())) return;
    const [key, atS] = [getDeckContentKey(), state.status.atS];
    const response = await fetchJson(name);
    if (name === "changes" && state.changes.length) {
      // The response may be from newer versions than the last status.
      response.push(...listForgottenChanges(response, await fetchJson("status")));
    }
    if (atS !== state.atS) return;
    loadedKey = key;
    updateState({ [name]: response });
  };
}

export function selectFloor(floor, deckLevelM = null) {
  if (floor === state.floor && deckLevelM === state.deckLevelM) return;
  updateState({ floor, deckLevelM, plan: plans.get(getPlanKey(floor, deckLevelM)) ?? null });
}

/** It changes only with the sorties, and must be known before the server exits at their end. */
function startTimelineSync() {
  let loadedKey = null;
  const refreshTimeline = createTask(async () => {
    const key = state.layout.is_live && `${state.status?.restarted_s}/${state.status?.sorties.length}`;
    if (key === loadedKey) return;
    updateState({ timeline: await fetchJson("timeline") });
    loadedKey = key;
  });
  watchState(["status"], refreshTimeline);
}

export function startSync() {
  startTimelineSync();
  const isLive = state.layout.is_live;
  setInterval(refreshStatus, isLive ? LIVE_POLL_INTERVAL_MS : RECORDING_POLL_INTERVAL_MS);
  watchState(["atS"], refreshStatus);
  watchState(["status", "floor", "deckLevelM"], createTask(refreshPlan));
  if (isLive) watchState(["status"], loadFinalPlans);
  // On a server that has just started, each of these would delay the one before it.
  for (const [name, after] of Object.entries({ progress: "plan", changes: "progress" })) {
    const refresh = createTask(createRefresh(name, after), isLive ? PROGRESS_INTERVAL_MS : 0);
    watchState(["status", after], refresh);
  }
}
