"""A scout's appearance on its way to the map: voxels while a tile is in sight, then features.

Trained features take a twentieth of the memory of their voxels, so they can wait for an idle radio.
When memory runs short, tiles are reduced to their markings, which nobody else may have seen.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.appearance import selection, texels, training, voxels
from tilemesh.model.appearance.blocks import (
    BLOCK_DTYPE,
    BLOCK_OPERATIONS,
    CONFIDENCE_WEIGHTS,
    MAX_BLOCKS,
    join_blocks,
)
from tilemesh.model.field.cell_sets import CellSet
from tilemesh.model.field.layout import CELL_COUNT, CELL_POSITIONS, SITE_COUNT
from tilemesh.model.kernel import ChargeOperations, Floats, Records, Shorts
from tilemesh.model.sampling.packing import pack_records, unpack_records
from tilemesh.protocol.geometry import Vector

_MAX_VOXEL_BYTES: Final = 480_000
_HEADROOM_BYTES: Final = 60_000
"""Training keeps the voxels this far below the size at which some last had to be dropped."""
_MIN_BUDGET_BYTES: Final = 60_000
_RECOVERY_BYTES: Final = 30
"""The budget grows by this much with each tile of each frame."""
_MAX_TILE_VOXELS: Final = 12_000
_MIN_TILE_VOXELS: Final = 100
_MAX_FEATURE_BYTES: Final = 180_000
_MIN_CONFIDENCE: Final = 2
_MAX_BATCH_BLOCKS: Final = 80
_UNSEEN_SHARE: Final = 1 / 3
_MIN_VOXEL_AGE_S: Final = 60.0
"""Voxels wait this long, or half the time since the first frame: one fit of many frames is better
than the mean of several fits. Out of sight they wait `_UNSEEN_SHARE` of that."""
_PRIORITY_VOXEL_AGE_S: Final = 3.0
_MAX_MARKING_BYTES: Final = 60_000
"""More would displace the frames that find holes, on a site where all surface has high contrast."""
_MAX_PICTURE_TILE_COUNT: Final = 12
_ENTRY_BYTES: Final = 300
_NO_BLOCKS: Final = np.empty(0, BLOCK_DTYPE)


@dataclass(slots=True)
class _VoxelBuffer:
    voxels: Records
    first_seen_s: float
    last_seen_s: float


class _Batch(NamedTuple):
    tile: int
    blocks: Records
    has_bulk: bool


class TrainedTile(NamedTuple):
    data: bytes
    """Packed blocks."""
    coverage: float
    """See `selection.measure_coverage`."""
    has_bulk: bool
    marking_version: float
    """From this version of the tile on, its markings are due. Infinite if none is unsent."""


class AppearanceStore:
    def __init__(
        self,
        layers: Records,
        step: int,
        estimate_surface: Callable[[int], Shorts],
        charge_operations: ChargeOperations,
    ) -> None:
        """`estimate_surface` returns a tile's coverage array, as far as the scout knows it."""
        self._layers = layers
        self._step = step
        self._estimate_surface = estimate_surface
        self._charge_operations = charge_operations
        self._buffers: dict[int, _VoxelBuffer] = {}
        self._batches: list[_Batch] = []
        self._sample_bytes = self._feature_bytes = 0
        self._start_s = math.inf
        self._budget_bytes = _MAX_VOXEL_BYTES - _HEADROOM_BYTES
        self.trained_tiles: dict[int, TrainedTile] = {}
        self._picture_cells: dict[int, CellSet] = {}
        """By tile, those around the latest reported people. Their blocks count as markings."""

    @property
    def nbytes(self) -> int:
        return self._sample_bytes + self._feature_bytes + _ENTRY_BYTES * len(self._picture_cells)

    @property
    def has_samples(self) -> bool:
        return bool(self._buffers or self._batches)

    @property
    def has_bulk(self) -> bool:
        return any(trained.has_bulk for trained in self.trained_tiles.values())

    def is_training(self, tile: int) -> bool:
        return any(batch.tile == tile for batch in self._batches)

    def add_samples(
        self, now: float, tile: int, samples: Records, camera: Vector, focal_length: float
    ) -> None:
        """See `voxels.accumulate_samples`."""
        self._start_s = min(self._start_s, now)
        self._budget_bytes += _RECOVERY_BYTES * (
            self._budget_bytes < _MAX_VOXEL_BYTES - _HEADROOM_BYTES
        )
        first_seen_s = self._buffers[tile].first_seen_s if tile in self._buffers else now
        merged = self._pop_voxels(tile)
        if len(merged) < _MAX_TILE_VOXELS:
            merged = voxels.accumulate_samples(merged, samples, camera, focal_length)
            self._charge_operations(
                len(samples) * voxels.SAMPLE_OPERATIONS + 2 * len(merged) * voxels.COPY_OPERATIONS
            )
        self._buffers[tile] = _VoxelBuffer(merged, first_seen_s, now)
        self._sample_bytes += merged.nbytes + _ENTRY_BYTES
        while self._sample_bytes > _MAX_VOXEL_BYTES:
            if not self._reduce_samples():
                self._pop_batch(0)

    def get_picture_cells(self, tile: int) -> CellSet:
        return self._picture_cells.get(tile, 0)

    def add_picture_cells(self, tile: int, cells: CellSet) -> None:
        self._picture_cells[tile] = self._picture_cells.pop(tile, 0) | cells
        if len(self._picture_cells) > _MAX_PICTURE_TILE_COUNT:
            del self._picture_cells[next(iter(self._picture_cells))]
        self.add_features(tile, _NO_BLOCKS)

    def has_due_samples(self, now: float, has_priority: Callable[[int], bool]) -> bool:
        return bool(self._batches) or self._find_due_tile(now, has_priority) is not None

    def train_batch(
        self, now: float = math.inf, has_priority: Callable[[int], bool] = lambda tile: False
    ) -> bool:
        """Project one tile that is due, or train one batch of it. Return False if none is due."""
        if self._batches:
            tile, batch, _ = self._pop_batch()
            blocks, operation_count = training.train_blocks(self._layers, batch, self._step)
            self._charge_operations(operation_count)
            self.add_features(
                tile, blocks, 0 if self._find_markings(tile, blocks).any() else math.inf
            )
        elif (due_tile := self._find_due_tile(now, has_priority)) is not None:
            self._queue_batches(due_tile, has_bulk=True)
        else:
            return False
        return True

    def take_features(self, tile: int) -> Records:
        """Remove and return the trained blocks of `tile`."""
        if (trained := self.trained_tiles.pop(tile, None)) is None:
            return _NO_BLOCKS
        self._feature_bytes -= len(trained.data) + _ENTRY_BYTES
        return unpack_records(trained.data, 0, np.uint8, BLOCK_DTYPE, self._charge_operations)[1]

    def add_features(self, tile: int, blocks: Records, marking_version: float = 0) -> None:
        """Merge `blocks` with the trained blocks of `tile`, as a replica would."""
        if trained := self.trained_tiles.get(tile):
            marking_version = min(marking_version, trained.marking_version)
        blocks = join_blocks(self.take_features(tile), blocks)
        profits = selection.estimate_profits(blocks, np.zeros(len(blocks), BLOCK_DTYPE), self._step)
        self._charge_operations(4 * BLOCK_OPERATIONS * len(blocks))
        kept_count = min(np.count_nonzero(profits > 0), MAX_BLOCKS)
        blocks = blocks.take(np.sort((-profits).argsort()[:kept_count]))
        if len(blocks):
            data = pack_records(_NO_BLOCKS, blocks, self._charge_operations)
            is_marking = self._find_markings(tile, blocks)
            self.trained_tiles[tile] = TrainedTile(
                data,
                selection.measure_coverage(blocks),
                marking_version == math.inf or not is_marking.all(),
                marking_version if is_marking.any() else math.inf,
            )
            self._feature_bytes += len(data) + _ENTRY_BYTES
        while self._feature_bytes > _MAX_FEATURE_BYTES:
            if not self._reduce_features():
                self._drop_markings()

    def drop_bulk(self, tile: int) -> None:
        """Keep only the unsent markings among the trained blocks of `tile`."""
        marking_version, blocks = self.trained_tiles[tile].marking_version, self.take_features(tile)
        if marking_version < math.inf:
            self.add_features(tile, blocks[self._find_markings(tile, blocks)], marking_version)

    def release_bulk(self) -> bool:
        """Reduce one tile of the larger part; return False if only a few markings are left."""
        return (
            (self._sample_bytes > self._feature_bytes and self._reduce_samples())
            or self._reduce_features()
            or self._reduce_samples()
            or (self.nbytes > _MAX_MARKING_BYTES and self._drop_markings())
        )

    def release_memory(self) -> bool:
        """Release bulk, or else one tile's markings; return False if the store is empty."""
        return self.release_bulk() or self._drop_markings()

    def _find_markings(self, tile: int, blocks: Records) -> NDArray[np.bool_]:
        return selection.find_markings(blocks, self.get_picture_cells(tile))

    def _find_marking_candidates(
        self, tile: int, blocks: Records, variances: Floats
    ) -> NDArray[np.bool_]:
        is_picture = selection.find_picture_blocks(blocks, self.get_picture_cells(tile))
        return selection.find_marking_candidates(variances) | is_picture

    def _find_due_tile(self, now: float, has_priority: Callable[[int], bool]) -> int | None:
        for tile, buffer in self._buffers.items():
            wait_s = max(_MIN_VOXEL_AGE_S, (buffer.last_seen_s - self._start_s) / 2)
            max_age_s = _PRIORITY_VOXEL_AGE_S if has_priority(tile) else wait_s
            if (
                self._sample_bytes > self._budget_bytes
                or len(buffer.voxels) >= _MAX_TILE_VOXELS
                or now - buffer.last_seen_s >= _UNSEEN_SHARE * wait_s
                or now - buffer.first_seen_s >= max_age_s
            ):
                return tile
        return None

    def _queue_batches(self, tile: int, *, has_bulk: bool) -> None:
        """Queue the textured blocks or the markings, with their neighbours, plane by plane."""
        tile_voxels = self._pop_voxels(tile)
        if len(tile_voxels) < _MIN_TILE_VOXELS:
            return
        blocks = texels.project_voxels(tile_voxels, self._estimate_surface(tile))
        self._charge_operations(
            len(tile_voxels) * texels.VOXEL_OPERATIONS
            + len(blocks) * (texels.MEASURE_OPERATIONS + BLOCK_OPERATIONS)
            + 8 * SITE_COUNT
        )
        confidences, variances = texels.measure_blocks(blocks)
        is_useful = selection.find_textured_blocks(variances, CONFIDENCE_WEIGHTS[confidences, 0])
        if not has_bulk:
            is_useful &= self._find_marking_candidates(tile, blocks, variances)
        is_useful &= confidences >= _MIN_CONFIDENCE
        blocks = blocks.compress(selection.dilate_mask(blocks, is_useful))
        directions, cells = np.divmod(blocks["site"], CELL_COUNT)
        for direction in sorted(set(directions.tolist())):
            (rows,) = np.nonzero(directions == direction)
            rows = rows[np.argsort(CELL_POSITIONS[cells[rows], direction // 2] // 2, kind="stable")]
            for start in range(0, len(rows), _MAX_BATCH_BLOCKS):
                batch_blocks = blocks.take(rows[start : start + _MAX_BATCH_BLOCKS])
                self._push_batch(_Batch(tile, batch_blocks, has_bulk))

    def _pop_voxels(self, tile: int) -> Records:
        if (buffer := self._buffers.pop(tile, None)) is None:
            return voxels.NO_VOXELS
        self._sample_bytes -= buffer.voxels.nbytes + _ENTRY_BYTES
        return buffer.voxels

    def _push_batch(self, batch: _Batch) -> None:
        self._batches.append(batch)
        self._sample_bytes += batch.blocks.nbytes + _ENTRY_BYTES

    def _pop_batch(self, index: int = -1) -> _Batch:
        self._sample_bytes -= self._batches[index].blocks.nbytes + _ENTRY_BYTES
        return self._batches.pop(index)

    def _reduce_samples(self) -> bool:
        """Keep only the markings of one buffer or batch; return False if none has bulk."""
        indices = [index for index, batch in enumerate(self._batches) if batch.has_bulk]
        if not (self._buffers or indices):
            return False
        budget_bytes = min(self._budget_bytes, self._sample_bytes - _HEADROOM_BYTES)
        self._budget_bytes = max(_MIN_BUDGET_BYTES, budget_bytes)
        if self._buffers:
            self._queue_batches(next(iter(self._buffers)), has_bulk=False)
            return True
        tile, blocks, _ = self._pop_batch(indices[-1])
        self._charge_operations(len(blocks) * (texels.MEASURE_OPERATIONS + BLOCK_OPERATIONS))
        is_candidate = self._find_marking_candidates(tile, blocks, texels.measure_blocks(blocks)[1])
        if len(blocks := blocks.compress(selection.dilate_mask(blocks, is_candidate))):
            self._push_batch(_Batch(tile, blocks, has_bulk=False))
        return True

    def _reduce_features(self) -> bool:
        """Keep only the unsent markings of the least seen tile; return False if none has bulk."""
        coverages = {t: item.coverage for t, item in self.trained_tiles.items() if item.has_bulk}
        if not coverages:
            return False
        self.drop_bulk(min(coverages, key=coverages.__getitem__))
        return True

    def _drop_markings(self) -> bool:
        """Drop the least seen tile, or else the oldest batch; return False if there is neither."""
        if tiles := self.trained_tiles:
            self.take_features(min(tiles, key=lambda tile: tiles[tile].coverage))
        elif self._batches:
            self._pop_batch(0)
        else:
            return False
        return True
