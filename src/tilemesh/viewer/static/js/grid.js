// Conversions between world positions, floors and tiles.

import { state } from "./store.js";

export const TileState = { RECEIVED: 0, STALE: 1, UNAVAILABLE: 2, UNMAPPED: 3, WAITING: 4 };

/** A mapped floor surface may lie this far below its nominal level. */
export const LEVEL_TOLERANCE_M = 0.3;
/** As in `floors.py`. */
const MAX_MARKER_DEPTH_M = 1.8;

export function getGridSize() {
  return state.layout.tile_shape.map((count, axis) => count * state.layout.tile_size_m[axis]);
}

export function getColumnCount() {
  return state.layout.tile_shape[0] * state.layout.tile_shape[1];
}

export function getTileIndex(tile) {
  const [columns, rows] = state.layout.tile_shape;
  return [tile % columns, Math.floor(tile / columns) % rows, Math.floor(tile / (columns * rows))];
}

export function getTileOrigin(tile) {
  const { origin, tile_size_m: size } = state.layout;
  return getTileIndex(tile).map((index, axis) => origin[axis] + index * size[axis]);
}

/** Returns the id of the lowest tile at (x, y), or null outside the grid. */
export function findColumn([x, y]) {
  const { origin, tile_size_m: size, tile_shape: shape } = state.layout;
  const [i, j] = [x, y].map((value, axis) => Math.floor((value - origin[axis]) / size[axis]));
  return i >= 0 && i < shape[0] && j >= 0 && j < shape[1] ? i + j * shape[0] : null;
}

export function listColumnTiles(column, floor) {
  return state.layout.floors[floor].layers.map((layer) => column + layer * getColumnCount());
}

/** Returns the tiles that overlap the heights from `bottomM` to `topM`, the highest first. */
export function listTilesBetween(bottomM, topM) {
  const { origin, tile_size_m: size, tile_shape: shape } = state.layout;
  const [low, high] = [bottomM, topM].map((z) => Math.floor((z - origin[2]) / size[2]));
  const first = Math.max(low, 0) * getColumnCount();
  const stop = Math.min(high + 1, shape[2]) * getColumnCount();
  return Array.from({ length: Math.max(stop - first, 0) }, (_, index) => stop - 1 - index);
}

export function findFloor(z) {
  const isBelow = (floor) => floor.level_m <= z + LEVEL_TOLERANCE_M;
  return Math.max(0, state.layout.floors.findLastIndex(isBelow));
}

/** Returns `floor` if the tablet accepts a marker there at the height `z`, or else the floor of `z`. */
export function findMarkerFloor(floor, z) {
  const { floors } = state.layout;
  const isOnFloor =
    z + MAX_MARKER_DEPTH_M >= floors[floor].level_m && z < (floors[floor + 1]?.level_m ?? Infinity);
  return isOnFloor ? floor : findFloor(z);
}

/** Returns the ascending numbers of the floors that hold any of `tiles`. */
export function listTileFloors(tiles) {
  const layers = new Set(tiles.map((tile) => getTileIndex(tile)[2]));
  return state.layout.floors.flatMap((floor, index) =>
    floor.layers.some((layer) => layers.has(layer)) ? [index] : [],
  );
}
