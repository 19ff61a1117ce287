// Meshes or images of tiles, replaced one tile at a time as newer views arrive.

import { sendRequest } from "../api.js";
import { state } from "../store.js";
import { readMinimumVersions, recordVersions } from "../versions.js";

export const BATCH_TILE_COUNT = 64;

class RecordReader {
  #buffer;
  #offset = 0;

  constructor(buffer) {
    this.#buffer = buffer;
  }

  readArray(ArrayType, length) {
    const array = new ArrayType(this.#buffer, this.#offset, length);
    this.#offset += array.byteLength;
    return array;
  }

  /** `attributes` has four bytes for each vertex: its colour, or its texture coordinates. */
  readMesh() {
    const [vertexCount, faceCount] = this.readArray(Uint32Array, 2);
    return {
      positions: this.readArray(Float32Array, 3 * vertexCount),
      attributes: this.readArray(Uint8Array, 4 * vertexCount),
      indices: this.readArray(Uint32Array, 3 * faceCount),
    };
  }

  /** Returns null for an empty image. */
  readImage() {
    const [width, height] = this.readArray(Uint32Array, 2);
    const pixels = this.readArray(Uint8ClampedArray, 4 * width * height);
    return width ? new ImageData(pixels, width, height) : null;
  }
}

export class TileCache {
  #path;
  #readContent;
  #deleteContent;
  /** {version, content} by tile, the least recently loaded first. */
  #entries = new Map();
  /** For each tile, its sequence in the status that caused the last request. */
  #sequences = new Map();

  /** `readContent` takes a RecordReader at the body of one record from `path`. */
  constructor(path, readContent, deleteContent = () => {}) {
    [this.#path, this.#readContent, this.#deleteContent] = [path, readContent, deleteContent];
  }

  getEntry(tile) {
    return this.#entries.get(tile);
  }

  listOutdated(tiles) {
    const sequences = state.status.tile_sequences;
    return tiles.filter((tile) => sequences[tile] !== (this.#sequences.get(tile) ?? 0));
  }

  /** Loads the first batch of `tiles`. */
  async loadBatch(tiles) {
    if (!tiles.length) return;
    const sequences = state.status.tile_sequences;
    const batch = tiles.slice(0, BATCH_TILE_COUNT);
    const minimumVersions = readMinimumVersions();
    const query = { tile: batch, min_version: batch.map((tile) => minimumVersions[tile]) };
    const reader = new RecordReader(await (await sendRequest(this.#path, { query })).arrayBuffer());
    const records = batch.map(() => {
      const [tile, version, isAvailable] = reader.readArray(Uint32Array, 3);
      return { tile, version, isAvailable, content: this.#readContent(reader) };
    });
    recordVersions(
      batch,
      records.map((record) => record.version),
    );
    for (const { tile, isAvailable, ...entry } of records) {
      if (isAvailable) {
        this.#deleteEntry(tile);
        this.#entries.set(tile, entry);
      } else {
        this.#deleteContent(entry.content);
      }
      this.#sequences.set(tile, sequences[tile]);
    }
  }

  /** Deletes the oldest entries that are not in `keptTiles`, until `maxCount` remain. */
  evictEntries(keptTiles, maxCount) {
    const kept = new Set(keptTiles);
    for (const tile of this.#entries.keys()) {
      if (this.#entries.size > maxCount && !kept.has(tile)) this.#deleteEntry(tile);
    }
  }

  #deleteEntry(tile) {
    if (this.#entries.has(tile)) this.#deleteContent(this.#entries.get(tile).content);
    this.#entries.delete(tile);
    this.#sequences.delete(tile);
  }
}
