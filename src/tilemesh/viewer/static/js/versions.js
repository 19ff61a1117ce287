// The highest version of each tile that this browser has seen in a live mission.
//
// It is stored before anything is shown and survives a reload, so a tablet that restarts with an
// old or empty disk cannot move a version back. A finished run has no minimum: its time slider
// asks for the past.

import { fetchJson } from "./api.js";
import { state } from "./store.js";

const STORAGE_KEY = "tilemesh.versions.1";

/** Returns the minimum versions, indexed by tile, for a request that is sent now. */
export function readMinimumVersions() {
  const { is_live: isLive, mission_id: missionId, tile_shape: shape } = state.layout;
  const stored = isLive ? JSON.parse(localStorage.getItem(STORAGE_KEY)) : null;
  if (stored?.missionId === missionId) return stored.versions;
  return new Array(shape[0] * shape[1] * shape[2]).fill(0);
}

export function recordVersions(tiles, versions) {
  if (!state.layout.is_live) return;
  const highest = readMinimumVersions();
  if (tiles.every((tile, index) => versions[index] <= highest[tile])) return;
  tiles.forEach((tile, index) => {
    highest[tile] = Math.max(highest[tile], versions[index]);
  });
  const stored = { missionId: state.layout.mission_id, versions: highest };
  localStorage.setItem(STORAGE_KEY, JSON.stringify(stored));
}

/** Returns those of `tiles` whose version is below `minimumVersions`. */
export function listRolledBackTiles(tiles, versions, minimumVersions) {
  return tiles.filter((tile, index) => versions[index] < minimumVersions[tile]);
}

export const ROLLBACK_MESSAGE = "the tablet restarted with older data, and has not caught up yet";

/** Like `fetchJson`, but throws if the answer has a version that is below its minimum. */
export async function fetchVersionedJson(path, options) {
  const minimumVersions = readMinimumVersions();
  const answer = await fetchJson(path, options);
  recordVersions(answer.tiles, answer.versions);
  if (listRolledBackTiles(answer.tiles, answer.versions, minimumVersions).length) {
    throw new Error(ROLLBACK_MESSAGE);
  }
  return answer;
}
