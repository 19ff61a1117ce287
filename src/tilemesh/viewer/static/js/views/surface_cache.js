// The meshes of the tiles in view, replaced one tile at a time as newer views arrive.

import { sendRequest } from "../api.js";
import { state, updateState } from "../store.js";
import { readMinimumVersions, recordVersions } from "../versions.js";

const BATCH_TILE_COUNT = 64;
const HEADER_WORD_COUNT = 5;

function* parseRecords(buffer) {
  let offset = 0;
  const readArray = (ArrayType, length) => {
    const array = new ArrayType(buffer, offset, length);
    offset += array.byteLength;
    return array;
  };
  while (offset < buffer.byteLength) {
    const [tile, version, isAvailable, vertexCount, faceCount] = readArray(
      Uint32Array,
      HEADER_WORD_COUNT,
    );
    const positions = readArray(Float32Array, 3 * vertexCount);
    const colors = readArray(Uint8Array, 4 * vertexCount);
    yield {
      tile,
      version,
      isAvailable,
      positions,
      colors,
      indices: readArray(Uint32Array, 3 * faceCount),
    };
  }
}

export class SurfaceCache {
  #renderer;
  #meshes = new Map();
  /** For each tile, its sequence in the status that caused the last request. */
  #sequences = new Map();

  constructor(renderer) {
    this.#renderer = renderer;
  }

  listMeshes(tiles) {
    return tiles.map((tile) => this.#meshes.get(tile)).filter(Boolean);
  }

  /** Loads one batch of the outdated ones of `tiles`, and returns whether there were any. */
  async loadBatch(tiles) {
    const sequences = state.status.tile_sequences;
    const outdated = tiles.filter((tile) => sequences[tile] !== (this.#sequences.get(tile) ?? 0));
    updateState({ pendingSurfaceCount: outdated.length });
    if (!outdated.length) return false;
    const batch = outdated.slice(0, BATCH_TILE_COUNT);
    const minimumVersions = readMinimumVersions();
    const query = { tile: batch, min_version: batch.map((tile) => minimumVersions[tile]) };
    const response = await sendRequest("surfaces", { query });
    const records = [...parseRecords(await response.arrayBuffer())];
    recordVersions(
      batch,
      records.map((record) => record.version),
    );
    for (const record of records) {
      this.#sequences.set(record.tile, sequences[record.tile]);
      if (!record.isAvailable) continue;
      if (this.#meshes.has(record.tile)) this.#renderer.deleteMesh(this.#meshes.get(record.tile));
      this.#meshes.set(record.tile, this.#renderer.createMesh(record));
    }
    return true;
  }
}
