// How long ago a part of the map was observed, and how to name its version.

import { formatArea, formatClock, formatDuration } from "./format.js";
import { TileState, getTileOrigin, listTileFloors } from "./grid.js";
import { state } from "./store.js";

const STATE_NAMES = Object.keys(TileState).map((name) => name.toLowerCase());
const TILE_SQUARES = 8;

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

/** Yields {floor, corner, sideM, observedS} for the floor that is older than the time of its tile. */
export function* listOlderSquares(tiles) {
  const [included, sideM] = [new Set(tiles), state.layout.tile_size_m[0] / TILE_SQUARES];
  for (const { tile, floor, squares, observed_s: observedS } of state.status.older_floor) {
    if (!included.has(tile)) continue;
    const [[x, y], bits] = [getTileOrigin(tile), [...BigInt(`0x${squares}`).toString(2)].reverse()];
    for (const index of [...bits.keys()].filter((index) => bits[index] === "1")) {
      const [i, j] = [Math.floor(index / TILE_SQUARES), index % TILE_SQUARES];
      yield { floor, corner: [x + i * sideM, y + j * sideM], sideM, observedS };
    }
  }
}

/** Returns the observation times of the tiles of `route`, and of the older floor within `reachM`. */
export function listRouteTimes({ tiles, points }, reachM) {
  const isOnRoute = ({ corner, sideM }) =>
    points.some((point) =>
      corner.every((low, axis) => Math.abs(point[axis] - low - sideM / 2) < reachM + sideM / 2),
    );
  return [
    ...tiles.map((tile) => state.status.tile_observed_s[tile]),
    ...[...listOlderSquares(tiles)].filter(isOnRoute).map((square) => square.observedS),
  ];
}

/** Returns "2 m², observed at 0:35" for the floor of `tile` that is older than its time, or null. */
export function describeOlderFloor(tile) {
  const items = state.status.older_floor.filter((item) => item.tile === tile);
  const formatItem = ({ area_m2: areaM2, observed_s: t }) =>
    `${formatArea(areaM2)}, observed at ${t ? formatClock(t) : "an unknown time"}`;
  return items.map(formatItem).join("; ") || null;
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
