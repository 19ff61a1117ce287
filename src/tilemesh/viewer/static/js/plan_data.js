// A floor plan's rasters: decoding, patching and look-up.

import { getTileIndex } from "./grid.js";
import { state } from "./store.js";

const RASTERS = { spaces: Uint8Array, headroom_dm: Uint8Array, elevation_dm: Int8Array };

export function decodePlan(response) {
  const plan = { ...response };
  for (const [name, ArrayType] of Object.entries(RASTERS)) {
    plan[name] = ArrayType.from(atob(response[name]), (character) => character.charCodeAt(0));
  }
  return plan;
}

/** Returns the tiles of `plan` in whose column no version is higher than in `previous`. */
function listUnchangedTiles(plan, previous) {
  const [width, depth] = state.layout.tile_shape;
  const getColumn = (tile) => tile % (width * depth);
  const newerTiles = plan.tiles.filter((_, i) => plan.versions[i] > previous.versions[i]);
  const newerColumns = new Set(newerTiles.map(getColumn));
  return plan.tiles.filter((tile) => !newerColumns.has(getColumn(tile)));
}

/**
 * Replaces the pixels over `olderTiles` with those of `previous`, or with unknown if it is null.
 *
 * Unchanged tiles keep their previous pixels too, since those depend on the adjacent tiles.
 */
export function revertTiles(plan, previous, olderTiles) {
  if (!olderTiles.length) return;
  const tiles = [...olderTiles, ...(previous ? listUnchangedTiles(plan, previous) : [])];
  const side = plan.width / state.layout.tile_shape[0];
  for (const [i, j] of tiles.map(getTileIndex)) {
    for (let row = j * side; row < (j + 1) * side; row++) {
      const start = row * plan.width + i * side;
      for (const name of Object.keys(RASTERS)) {
        if (previous) plan[name].set(previous[name].subarray(start, start + side), start);
        else plan[name].fill(0, start, start + side);
      }
    }
  }
}

/** Returns the legend entry, headroom and surface height at (x, y), which is within the grid. */
export function readPixel(plan, [x, y]) {
  const { origin, legend, floors } = state.layout;
  const row = Math.floor((y - origin[1]) / plan.pixel_m);
  const index = row * plan.width + Math.floor((x - origin[0]) / plan.pixel_m);
  return {
    space: legend.find((entry) => entry.space === plan.spaces[index]),
    headroomM: plan.headroom_dm[index] / 10,
    z: floors[plan.floor].level_m + plan.elevation_dm[index] / 10,
  };
}
