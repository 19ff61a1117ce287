// The selected floor's photograph from above, composed from one image for each tile.

import { getTileIndex, listTilesBetween } from "../grid.js";
import { state, updateState, watchState } from "../store.js";
import { createTask } from "../tasks.js";
import { TileCache } from "./tile_cache.js";

const BELOW_LEVEL_M = 1.5;
const ABOVE_LEVEL_M = 2;
const TILE_PX = 64;
/** Safari refuses a larger canvas. */
const MAX_SIDE_PX = 4096;

function readCanvas(reader) {
  const image = reader.readImage();
  const canvas = image && new OffscreenCanvas(image.width, image.height);
  canvas?.getContext("2d", { willReadFrequently: true }).putImageData(image, 0, 0);
  return canvas;
}

export class FloorPhoto {
  #floor = null;
  /** By floor, so that each stays available without a connection. */
  #caches = [];
  #canvas;

  constructor(onChange) {
    const [columns, rows] = state.layout.tile_shape;
    const side = Math.min(TILE_PX, Math.floor(MAX_SIDE_PX / Math.max(columns, rows)));
    this.#canvas = new OffscreenCanvas(side * columns, side * rows);
    const loadPhotos = createTask(async () => {
      while (state.view === "photo" && state.status) {
        const floor = state.floor;
        const cache = (this.#caches[floor] ??= new TileCache(`floors/${floor}/photos`, readCanvas));
        const levelM = state.layout.floors[floor].level_m;
        const tiles = listTilesBetween(levelM - BELOW_LEVEL_M, levelM + ABOVE_LEVEL_M);
        const outdated = cache.listOutdated(tiles);
        updateState({ pendingSurfaceCount: outdated.length });
        if (floor === this.#floor) {
          if (!outdated.length) return;
          await cache.loadBatch(outdated);
        }
        this.#floor = floor;
        this.#composeTiles(cache, tiles.toReversed(), side);
        onChange();
      }
    });
    watchState(["status", "view", "floor"], loadPhotos);
  }

  /** Returns the image with rows by ascending y, or null if it shows another floor. */
  getImage() {
    return this.#floor === state.floor ? this.#canvas : null;
  }

  #composeTiles(cache, tiles, side) {
    const context = this.#canvas.getContext("2d", { willReadFrequently: true });
    context.clearRect(0, 0, this.#canvas.width, this.#canvas.height);
    for (const tile of tiles) {
      const [image, [i, j]] = [cache.getEntry(tile)?.content, getTileIndex(tile)];
      if (image) context.drawImage(image, i * side, j * side, side, side);
    }
  }
}
