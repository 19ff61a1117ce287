// A floor plan's rasters: decoding, patching and look-up.

import { LEVEL_TOLERANCE_M, findColumn, findFloor, getColumnCount, getTileIndex } from "./grid.js";
import { state } from "./store.js";

const RASTERS = {
  spaces: Uint8Array,
  verified: Uint8Array,
  searched: Uint8Array,
  headroom_dm: Uint8Array,
  elevation_dm: Int8Array,
};
/** By `Space`: unknown, free, blocked, hole, low and slope. */
const HAZARD_RANKS = [3, 0, 4, 5, 2, 1];
const MIN_DECK_HEIGHT_M = 1.1;

export function decodePlan(response) {
  const plan = { ...response };
  for (const [name, ArrayType] of Object.entries(RASTERS)) {
    plan[name] = ArrayType.from(atob(response[name]), (character) => character.charCodeAt(0));
  }
  return plan;
}

function listColumns(tiles) {
  return new Set(tiles.map((tile) => tile % getColumnCount()));
}

function listNewerColumns(plan, versions) {
  return listColumns(plan.tiles.filter((_, index) => plan.versions[index] > versions[index]));
}

function* listPixelIndices(plan, column) {
  const [[i, j], side] = [getTileIndex(column), plan.width / state.layout.tile_shape[0]];
  for (let row = j * side; row < (j + 1) * side; row++) {
    for (let x = i * side; x < (i + 1) * side; x++) yield row * plan.width + x;
  }
}

function hasGreaterHazard(plan, other, index) {
  const difference =
    HAZARD_RANKS[plan.spaces[index]] - HAZARD_RANKS[other.spaces[index]] ||
    other.verified[index] - plan.verified[index];
  return difference ? difference > 0 : plan.headroom_dm[index] < other.headroom_dm[index];
}

/**
 * Replaces the pixels over `olderTiles` with those of `previous`, or with unknown if it is null.
 *
 * Unchanged columns keep their previous pixels too, since those depend on the adjacent tiles. A
 * column that has both an older tile and one that was never shown gets the greater hazard.
 */
export function revertTiles(plan, previous, olderTiles) {
  const shownVersions = previous?.shownVersions ?? plan.versions;
  plan.shownVersions = plan.versions.map((version, i) => Math.max(version, shownVersions[i]));
  if (!olderTiles.length) return;
  const olderColumns = listColumns(olderTiles);
  const changedColumns = listNewerColumns(plan, (previous ?? plan).versions);
  const unshownColumns = listNewerColumns(plan, shownVersions);
  for (const column of listColumns(plan.tiles)) {
    if (!olderColumns.has(column) && (!previous || changedColumns.has(column))) continue;
    for (const index of listPixelIndices(plan, column)) {
      if (unshownColumns.has(column) && hasGreaterHazard(plan, previous, index)) continue;
      for (const name in RASTERS) plan[name][index] = previous?.[name][index] ?? 0;
    }
  }
}

/** Makes the walkable pixels over `tiles` unknown, since their lost versions were never drawn. */
export function hideMissedTiles(plan, tiles) {
  for (const column of listColumns(tiles)) {
    for (const index of listPixelIndices(plan, column)) {
      if (HAZARD_RANKS[plan.spaces[index]] > HAZARD_RANKS[0]) continue;
      for (const name in RASTERS) plan[name][index] = 0;
    }
  }
}

/** Returns whether the pixel at `index` is walkable floor that is only mapped. */
export function isUnverified(plan, index) {
  return plan.headroom_dm[index] > 0 && !plan.verified[index];
}

/** Returns the legend entry, headroom and surface height at (x, y), which is within the grid. */
export function readPixel(plan, [x, y]) {
  const { origin, legend } = state.layout;
  const row = Math.floor((y - origin[1]) / plan.pixel_m);
  const index = row * plan.width + Math.floor((x - origin[0]) / plan.pixel_m);
  return {
    space: legend.find((entry) => entry.space === plan.spaces[index]),
    isUnverified: isUnverified(plan, index),
    headroomM: plan.headroom_dm[index] / 10,
    z: getPlanLevel(plan) + plan.elevation_dm[index] / 10,
  };
}

/** Returns whether `plan` is of a mezzanine or half level, which need not be mapped. */
export function isDeckPlan(plan) {
  return Boolean(plan) && isDeckLevel(plan.floor, plan.level_m);
}

/** A deck of the lowest floor may lie below that floor's level. */
export function isDeckLevel(floor, levelM) {
  return Math.abs(levelM - state.layout.floors[floor].level_m) > LEVEL_TOLERANCE_M;
}

/** Returns the ascending levels of the decks of `plan`'s floor, including that of `plan`. */
export function listDeckLevels(plan) {
  const levelsM = new Set(plan?.deck_levels_m);
  if (isDeckPlan(plan)) levelsM.add(plan.level_m);
  return [...levelsM].sort((a, b) => a - b);
}

/** Returns the level of the nearest deck of `plan`'s floor at or below `z`, or null. */
export function findDeckLevel(plan, z) {
  const levelsM = listDeckLevels(plan).filter((levelM) => levelM <= z + LEVEL_TOLERANCE_M);
  if (!levelsM.length) return null;
  levelsM.push(state.layout.floors[plan.floor].level_m);
  const [levelM] = levelsM.sort((a, b) => Math.abs(a - z) - Math.abs(b - z));
  return isDeckLevel(plan.floor, levelM) ? levelM : null;
}

/** Returns whether `position` is on walkable surface of the selected plan, whatever its floor. */
export function isOnPlan(position) {
  const { plan } = state;
  if (plan?.floor !== state.floor || findColumn(position) === null) return false;
  const { headroomM, z } = readPixel(plan, position);
  return headroomM > 0 && Math.abs(z - position[2]) <= LEVEL_TOLERANCE_M;
}

/** Like `findDeckSide`, but a marker's deck need not have a plan, as when debris has covered it. */
export function findMarkerSide(marker) {
  const [{ plan }, { floor, position }] = [state, marker];
  if (plan?.floor !== floor || findColumn(position) === null) return null;
  const z = Math.max(readPixel(plan, position).z, getPlanLevel(plan));
  return findDeckSide(marker) ?? (position[2] - z >= MIN_DECK_HEIGHT_M ? "above" : null);
}

/** Returns "above" or "below" for a point of the selected floor that is on another of its plans. */
export function findDeckSide({ position, floor = findPointFloor(position) }) {
  const { plan } = state;
  if (plan?.floor !== floor || findColumn(position) === null) return null;
  const { headroomM, z } = readPixel(plan, position);
  if (headroomM && Math.abs(z - position[2]) <= LEVEL_TOLERANCE_M) return null;
  const levelM = findDeckLevel(plan, position[2]) ?? state.layout.floors[floor].level_m;
  if (levelM === getPlanLevel(plan)) return null;
  return levelM > getPlanLevel(plan) ? "above" : "below";
}

/** Returns the level of `plan`, or that of the selected floor if `plan` is null. */
export function getPlanLevel(plan) {
  return isDeckPlan(plan) ? plan.level_m : state.layout.floors[plan?.floor ?? state.floor].level_m;
}

/** Like `findFloor`, but a sunken part of the selected floor's plan belongs to that floor. */
export function findPointFloor(position) {
  const [floor, { plan }] = [findFloor(position[2]), state];
  if (plan?.floor !== floor + 1 || findColumn(position) === null) return floor;
  return position[2] >= readPixel(plan, position).z - LEVEL_TOLERANCE_M ? plan.floor : floor;
}
