// How long ago a part of the map was observed, and how to name its version.

import { formatClock, formatDuration } from "./format.js";
import { TileState, listTileFloors } from "./grid.js";
import { state } from "./store.js";

const STATE_NAMES = Object.keys(TileState).map((name) => name.toLowerCase());

/** Returns the name of the tile's state, or "outdated" if a newer version is known to exist. */
export function getStateName(tile) {
  const { tile_states: states, outdated_tiles: outdatedTiles } = state.status;
  const isOutdated = states[tile] === TileState.STALE && outdatedTiles.includes(tile);
  return isOutdated ? "outdated" : STATE_NAMES[states[tile]];
}

/** Returns the age of the oldest of `timesS` if it exceeds the timeout, and otherwise 0. */
export function getUnobservedAge(timesS) {
  const ageS = state.status.t - Math.min(...timesS.filter((t) => t !== null));
  return ageS > state.layout.observation_timeout_s ? ageS : 0;
}

/** A restart may have lost tiles of `floor`, so that its totals say nothing. */
export function mayLackTiles(floor) {
  const { unverified_tiles: tiles = [], tile_sequences: sequences } = state.status ?? {};
  const hasNoRecord = !state.layout.is_live && state.status?.last_record_s === 0;
  return hasNoRecord || listTileFloors(tiles.filter((tile) => !sequences[tile])).includes(floor);
}

/** Turns an observation time into "1:20, 35 s ago". 0 is an unknown time. */
export function formatObservation(t) {
  return t ? `${formatClock(t)}, ${formatDuration(Math.max(0, state.status.t - t))} ago` : "Unknown";
}

/** A recovery begins a new epoch of versions, so version 26 of epoch 4 reads "4.26". */
export function formatVersion(version) {
  const stride = state.layout.epoch_stride;
  return version < stride ? `${version}` : `${Math.floor(version / stride)}.${version % stride}`;
}

/** Returns since when the tablet has listened, such as "the launch". */
export function describeListeningStart() {
  const { restarted_s: restartedS } = state.status;
  return restartedS === null ? "the launch" : `the tablet's restart at ${formatClock(restartedS)}`;
}
