"""A scout's appearance on its way to the map: texels while a tile is in sight, then features.

Trained features take a tenth of the memory of their texels, so they can wait for an idle radio.
All of it can be seen again, and is dropped when memory runs short, the least valuable first.
"""

import zlib
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance import blocks as feature_blocks
from tilemesh.model.appearance import selection, texels, training
from tilemesh.model.appearance.blocks import (
    BLOCK_DTYPE,
    BLOCK_OPERATIONS,
    CONFIDENCE_WEIGHTS,
    MAX_BLOCKS,
    Appearance,
    align_blocks,
    create_blocks,
)
from tilemesh.model.appearance.layout import find_adjacent_blocks
from tilemesh.model.field.layout import CELL_COUNT, SITE_COUNT
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import Vector

MAX_TEXEL_BYTES: Final = 420_000
MAX_FEATURE_BYTES: Final = 260_000
_MAX_EVIDENCE_BYTES: Final = 60_000
_TRAINING_TEXEL_BYTES: Final = 350_000
"""Beyond this, the tile that was seen longest ago is trained."""
_MAX_BATCH_BLOCKS: Final = 80
_UNSEEN_S: Final = 20.0
_MAX_TEXEL_AGE_S: Final = 60.0
_URGENT_TEXEL_AGE_S: Final = 3.0
_ENTRY_BYTES: Final = 300
_DEFLATE_OPERATIONS: Final = 15 * BLOCK_DTYPE.itemsize
_INFLATE_OPERATIONS: Final = 4 * BLOCK_DTYPE.itemsize
_WINDOW_BITS: Final = -10
_NO_TEXELS: Final = np.empty(0, texels.TEXELS_DTYPE)


@dataclass(slots=True)
class _TexelBuffer:
    texels: Records
    first_seen_s: float
    last_seen_s: float


class TrainedTile(NamedTuple):
    data: bytes
    """Deflated blocks."""
    profit: float
    """See `selection.estimate_profits`."""


class AppearanceStore:
    def __init__(self, layers: Records, step: int, charge_operations: ChargeOperations) -> None:
        self._layers = layers
        self._step = step
        self._charge_operations = charge_operations
        self._buffers: OrderedDict[int, _TexelBuffer] = OrderedDict()
        self._batches: list[tuple[int, Records]] = []
        self._map_evidence: OrderedDict[int, bytes] = OrderedDict()
        self._texel_bytes = self._feature_bytes = self._evidence_bytes = 0
        self.trained_tiles: dict[int, TrainedTile] = {}

    @property
    def nbytes(self) -> int:
        return self._texel_bytes + self._feature_bytes + self._evidence_bytes

    @property
    def has_texels(self) -> bool:
        return bool(self._buffers or self._batches)

    @property
    def is_nearly_full(self) -> bool:
        return self._feature_bytes > 0.8 * MAX_FEATURE_BYTES

    def add_samples(
        self, now: float, tile: int, samples: Records, camera: Vector, focal_length: float
    ) -> None:
        """See `texels.accumulate_samples`."""
        buffer = self._buffers.get(tile)
        if buffer is None:
            buffer = self._buffers[tile] = _TexelBuffer(_NO_TEXELS, now, now)
            self._texel_bytes += _ENTRY_BYTES
        self._buffers.move_to_end(tile)
        grown = texels.accumulate_samples(buffer.texels, samples, camera, focal_length)
        self._texel_bytes += grown.nbytes - buffer.texels.nbytes
        copy_operations = grown.nbytes // 2 * (len(grown) > len(buffer.texels))
        self._charge_operations(
            len(samples) * texels.SAMPLE_OPERATIONS + 4 * SITE_COUNT + copy_operations
        )
        buffer.texels, buffer.last_seen_s = grown, now
        while self._texel_bytes > MAX_TEXEL_BYTES:
            self._drop_texels()

    def has_due_texels(self, now: float, is_urgent: Callable[[int], bool]) -> bool:
        return bool(self._batches) or self._find_due_tile(now, is_urgent) is not None

    def train_batch(
        self, now: float, is_urgent: Callable[[int], bool] = lambda tile: False
    ) -> bool:
        """Train one batch of the texels that are due, and return whether there was one."""
        while not self._batches:
            tile = self._find_due_tile(now, is_urgent)
            if tile is None:
                return False
            self._queue_batches(tile)
        tile, batch = self._pop_batch()
        blocks, operation_count = training.train_blocks(self._layers, batch, self._step)
        self._charge_operations(operation_count)
        self.add_features(tile, blocks)
        return True

    def list_writable_tiles(self) -> list[int]:
        """Return the trained tiles that may be worth a write, the most profitable first."""
        profits = {tile: trained.profit for tile, trained in self.trained_tiles.items()}
        profits.update((tile, 0.0) for tile, _ in self._batches)
        tiles = [tile for tile, profit in profits.items() if profit >= selection.WRITE_BITS]
        return sorted(tiles, key=profits.__getitem__, reverse=True)

    def take_features(self, tile: int) -> Records:
        """Remove and return the trained blocks of `tile`."""
        trained = self.trained_tiles.pop(tile, None)
        self._feature_bytes -= len(trained.data) + _ENTRY_BYTES if trained else 0
        return self._inflate_blocks(trained.data if trained else b"")

    def add_features(self, tile: int, blocks: Records) -> None:
        """Merge `blocks` with the trained blocks of `tile`, as a replica would."""
        blocks = feature_blocks.join_blocks(self.take_features(tile), blocks)
        profits = selection.estimate_profits(
            blocks, self._load_map_blocks(tile, blocks), self._step
        )
        self._charge_operations(3 * BLOCK_OPERATIONS * len(blocks))
        kept = np.sort(np.argsort(-profits)[: min(np.count_nonzero(profits > 0), MAX_BLOCKS)])
        if len(kept):
            data = self._deflate_blocks(blocks[kept])
            self.trained_tiles[tile] = TrainedTile(data, float(profits[kept].sum()))
            self._feature_bytes += len(data) + _ENTRY_BYTES
        while self._feature_bytes > MAX_FEATURE_BYTES:
            self._drop_features()

    def record_map_evidence(self, tile: int, evidence: Appearance) -> None:
        """Texels that add little to `evidence` will not be trained."""
        if (data := self._map_evidence.pop(tile, None)) is not None:
            self._evidence_bytes -= len(data) + _ENTRY_BYTES
        if evidence:
            data = self._map_evidence[tile] = self._deflate_blocks(evidence.copy_blocks())
            self._evidence_bytes += len(data) + _ENTRY_BYTES
        while self._evidence_bytes > _MAX_EVIDENCE_BYTES:
            self._drop_map_evidence()

    def release_memory(self) -> bool:
        """Drop one tile from the largest of the three parts; return False if all are empty."""
        _, drop = max(
            (self._texel_bytes, self._drop_texels),
            (self._feature_bytes, self._drop_features),
            (self._evidence_bytes, self._drop_map_evidence),
            key=lambda part: part[0],
        )
        if has_data := self.nbytes > 0:
            drop()
        return has_data

    def _find_due_tile(self, now: float, is_urgent: Callable[[int], bool]) -> int | None:
        for tile, buffer in self._buffers.items():
            if (
                self._texel_bytes > _TRAINING_TEXEL_BYTES
                or now - buffer.last_seen_s >= _UNSEEN_S
                or now - buffer.first_seen_s
                >= (_URGENT_TEXEL_AGE_S if is_urgent(tile) else _MAX_TEXEL_AGE_S)
            ):
                return tile
        return None

    def _queue_batches(self, tile: int) -> None:
        """Queue the blocks that can improve the map, with their neighbours, plane by plane."""
        blocks = self._pop_texels(tile)
        confidences, variances = texels.measure_blocks(blocks)
        self._charge_operations(len(blocks) * (texels.MEASURE_OPERATIONS + BLOCK_OPERATIONS))
        weights = CONFIDENCE_WEIGHTS[confidences, 0]
        map_weights = self._load_map_blocks(tile, blocks)["weights"][:, 0]
        is_useful = selection.find_promising_blocks(variances, weights, map_weights)
        is_needed = np.append(is_useful, False)[find_adjacent_blocks(blocks)].any(axis=1)
        blocks = blocks[is_needed]
        directions = blocks["site"] // CELL_COUNT
        for direction in np.unique(directions):
            plane = blocks[directions == direction]
            plane = plane[np.argsort(plane["height"] // 512, kind="stable")]
            for start in range(0, len(plane), _MAX_BATCH_BLOCKS):
                self._batches.append((tile, plane[start : start + _MAX_BATCH_BLOCKS].copy()))
                self._texel_bytes += self._batches[-1][1].nbytes + _ENTRY_BYTES

    def _load_map_blocks(self, tile: int, blocks: Records) -> Records:
        evidence = self._inflate_blocks(self._map_evidence.get(tile, b""))
        return align_blocks(evidence, create_blocks(blocks["site"]))

    def _pop_texels(self, tile: int) -> Records:
        blocks = self._buffers.pop(tile).texels
        self._texel_bytes -= blocks.nbytes + _ENTRY_BYTES
        return blocks

    def _pop_batch(self) -> tuple[int, Records]:
        self._texel_bytes -= self._batches[-1][1].nbytes + _ENTRY_BYTES
        return self._batches.pop()

    def _drop_texels(self) -> None:
        if self._buffers:
            self._pop_texels(next(iter(self._buffers)))
        else:
            self._pop_batch()

    def _drop_features(self) -> None:
        self.take_features(min(self.trained_tiles, key=lambda t: self.trained_tiles[t].profit))

    def _drop_map_evidence(self) -> None:
        self.record_map_evidence(next(iter(self._map_evidence)), Appearance())

    def _deflate_blocks(self, blocks: Records) -> bytes:
        self._charge_operations(_DEFLATE_OPERATIONS * len(blocks))
        compressor = zlib.compressobj(1, wbits=_WINDOW_BITS, memLevel=4)
        return compressor.compress(blocks.tobytes()) + compressor.flush()

    def _inflate_blocks(self, data: bytes) -> Records:
        blocks = Appearance(0, data and zlib.decompress(data, _WINDOW_BITS)).copy_blocks()
        self._charge_operations(_INFLATE_OPERATIONS * len(blocks))
        return blocks
