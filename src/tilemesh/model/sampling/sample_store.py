"""A scout's buffer of samples, and its bounded LRU cache of what is already mapped.

Every observed sample is counted exactly once: as redundant, as buffered, or in what
`take_samples` or `shed_samples` returns. An eviction costs repeated evidence, never surface.
"""

import itertools
import math
from collections import OrderedDict
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.field.layout import (
    CELL_COUNT,
    FREE_CELL_AREA_M2,
    MAX_WEIGHT,
    PATCH_AREA_M2,
    ROW_COUNT,
    SITE_COUNT,
)
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, ChargeOperations, Floats, Records, ignore_operations
from tilemesh.model.sampling import coverage, frame_sampling, tile_samples
from tilemesh.model.sampling.tile_samples import FRAME_WEIGHT_LIMIT, RECORD_OPERATIONS, TileSamples
from tilemesh.protocol.geometry import CELL_UNKNOWN, TileGrid, Vector
from tilemesh.protocol.hardware import SensorFrame

__all__ = ["FrameCounts", "SampleStore", "TileSamples"]

MIN_CACHED_TILES: Final = 24
MAX_CACHED_TILES: Final = 128
_CACHE_ENTRY_BYTES: Final = ROW_COUNT + CELL_COUNT + 300
_ALL_OCTANTS: Final = 255
_MAX_IMAGE_PIXELS: Final = 64 * 48

_Camera = tuple[Vector, Floats, tuple[float, float, float, float]]
"""The position in cells, the rotation and the intrinsics."""


class FrameCounts(NamedTuple):
    observed: int
    """Depth pixels with a return inside the grid."""
    redundant: int
    tiles: Sequence[int]
    """The tiles whose buffers gained surface or free space."""


class SampleStore:
    """Coalesces frames by tile. With `keep_redundant`, no sample is filtered."""

    def __init__(
        self,
        grid: TileGrid,
        keep_redundant: bool = False,
        charge_operations: ChargeOperations = ignore_operations,
    ) -> None:
        self._grid = grid
        self._keep_redundant = keep_redundant
        self._charge_operations = charge_operations
        self._buffers: dict[int, TileSamples] = {}
        self._coverage_cache: OrderedDict[int, Bytes] = OrderedDict()
        self._buffer_bytes = 0
        self.sample_count = 0

    def __contains__(self, tile: int) -> bool:
        return tile in self._buffers

    @property
    def nbytes(self) -> int:
        return self._buffer_bytes + len(self._coverage_cache) * _CACHE_ENTRY_BYTES

    def list_tiles(self) -> list[int]:
        return list(self._buffers)

    def get_tile_nbytes(self, tile: int) -> int:
        return self._buffers[tile].nbytes if tile in self._buffers else 0

    def add_frame(self, frame: SensorFrame) -> FrameCounts:
        """Buffer a frame. A large one is split into interleaved images to bound the memory."""
        grid, (fx, fy, cx, cy) = self._grid, frame.intrinsics
        x, y, z = ((frame.position - grid.origin) / grid.cell_m).tolist()
        rotation = np.array(frame.rotation, np.float32, order="C")
        step = math.ceil(math.sqrt(frame.depth.size / _MAX_IMAGE_PIXELS))
        changed_tiles: dict[int, None] = {}
        observed_count, count_before = 0, self.sample_count
        for row, column in itertools.product(range(step), repeat=2):
            depth = np.array(frame.depth[row::step, column::step], np.float32, order="C")
            color = np.array(frame.color[row::step, column::step], order="C")
            intrinsics = fx / step, fy / step, (cx - column) / step, (cy - row) / step
            camera = (x, y, z), rotation, intrinsics
            observed_count += self._add_surface(depth, color, camera, changed_tiles)
            if row == column == 0:
                self._add_free_space(depth, camera, float(frame.range_m), changed_tiles)
        redundant_count = observed_count - (self.sample_count - count_before)
        return FrameCounts(observed_count, redundant_count, list(changed_tiles))

    def get_novelty(self, tile: int) -> float:
        """Return the buffered area, in nominal m2, that is not known to be mapped."""
        buffer = self._buffers.get(tile)
        if buffer is None:
            return 0.0
        entry = self._coverage_cache.get(tile)
        mapped = np.zeros(ROW_COUNT, np.uint8) if entry is None else entry[:ROW_COUNT]
        classes, _ = self._classify_patches(buffer.patches, mapped)
        patch_count = float(coverage.NOVELTY_SHARES.take(classes).sum())
        free_count = int(np.count_nonzero(buffer.free_cells))
        return PATCH_AREA_M2 * patch_count + FREE_CELL_AREA_M2 * free_count

    def record_view(self, tile: int, view: TileView) -> int:
        """Cache what `view` maps, and return the count of buffered samples that this drops."""
        mapped, crossed = self._get_cache_entry(tile)
        is_known = view.codes.cells != CELL_UNKNOWN
        coverage.cover_view(mapped, view.codes.to_dense(), int(view.quality))
        crossed[is_known] = _ALL_OCTANTS
        self._charge_operations(8 * SITE_COUNT)
        buffer = self._buffers.get(tile)
        if buffer is None:
            return 0
        buffer.free_cells[is_known] = 0
        if self._keep_redundant:
            return 0
        classes, _ = self._classify_patches(buffer.patches, mapped)
        kept = buffer.select_patches(classes != coverage.MAPPED)
        dropped_count = buffer.sample_count - kept.sample_count
        self._replace_patches(buffer, kept.patches, -dropped_count)
        if buffer.is_empty:
            self._close_buffer(tile)
        return dropped_count

    def take_samples(self, tile: int) -> TileSamples:
        """Remove and return the buffer of `tile`, whose surface from now on counts as mapped."""
        samples, mapped = self._close_buffer(tile), self._get_cache_entry(tile)[0]
        mapped[:] = self._classify_patches(samples.patches, mapped)[1]
        return samples

    def restore_samples(self, tile: int, samples: TileSamples) -> None:
        """Undo `take_samples`, coalescing `samples` with what was buffered since."""
        if samples.is_empty:
            return
        coverage.uncover_patches(self._get_cache_entry(tile)[0], samples.patches)
        buffer = self._open_buffer(tile)
        buffer.free_cells |= samples.free_cells
        patches = tile_samples.coalesce_samples(buffer.patches, samples.patches, MAX_WEIGHT)
        self._replace_patches(buffer, patches, samples.sample_count)
        self._charge_operations(len(patches) * RECORD_OPERATIONS + 2 * SITE_COUNT)

    def forget_oldest_tile(self) -> bool:
        """Evict the least recently used cache entry; return False at `MIN_CACHED_TILES`."""
        if len(self._coverage_cache) <= MIN_CACHED_TILES:
            return False
        self._coverage_cache.popitem(last=False)
        return True

    def shed_samples(self, tile: int) -> int:
        """Drop the buffer of `tile` and return its sample count. Later frames can refill it."""
        samples = self._close_buffer(tile)
        if (entry := self._coverage_cache.get(tile)) is not None:
            entry[ROW_COUNT:][samples.free_cells != 0] = 0
        return samples.sample_count

    def _add_surface(
        self, depth: Floats, color: Bytes, camera: _Camera, changed_tiles: dict[int, None]
    ) -> int:
        """Buffer the samples of one image, and return how many it has."""
        samples, tiles, bounds = frame_sampling.extract_samples(
            depth, color, *camera, float(self._grid.cell_m), self._grid.shape
        )
        operation_count = depth.size * frame_sampling.PIXEL_OPERATIONS
        for tile, (start, end) in zip(
            tiles.tolist(), itertools.pairwise(bounds.tolist()), strict=True
        ):
            kept = samples[start:end]
            if not self._keep_redundant:
                kept = kept[: coverage.remove_mapped_samples(kept, self._get_cache_entry(tile)[0])]
            if len(kept) > 0:
                buffer = self._open_buffer(tile)
                patches = tile_samples.coalesce_samples(buffer.patches, kept, FRAME_WEIGHT_LIMIT)
                self._replace_patches(buffer, patches, len(kept))
                changed_tiles[tile] = None
                operation_count += len(kept) * RECORD_OPERATIONS + 2 * SITE_COUNT
        self._charge_operations(operation_count + len(samples) * RECORD_OPERATIONS)
        return len(samples)

    def _add_free_space(
        self, depth: Floats, camera: _Camera, range_m: float, changed_tiles: dict[int, None]
    ) -> None:
        octants, tiles, step_count = frame_sampling.trace_free_space(
            depth, *camera, range_m, float(self._grid.cell_m), self._grid.shape
        )
        found = np.empty(CELL_COUNT, np.uint8)
        for index, tile in enumerate(tiles.tolist()):
            _, crossed = self._get_cache_entry(tile)
            if tile_samples.accumulate_octants(crossed, octants[index], found):
                self._open_buffer(tile).free_cells |= found
                changed_tiles[tile] = None
        self._charge_operations(
            step_count * frame_sampling.STEP_OPERATIONS + len(tiles) * 8 * CELL_COUNT
        )

    def _classify_patches(self, patches: Records, mapped: Bytes) -> tuple[Bytes, Bytes]:
        self._charge_operations(len(patches) * coverage.CLASSIFY_OPERATIONS + SITE_COUNT)
        return coverage.classify_patches(patches, mapped)

    def _get_cache_entry(self, tile: int) -> tuple[Bytes, Bytes]:
        """Return the coverage and the crossed octants of `tile`, evicting the least recent tile."""
        entry = self._coverage_cache.get(tile)
        if entry is None:
            if len(self._coverage_cache) == MAX_CACHED_TILES:
                self._coverage_cache.popitem(last=False)
            entry = self._coverage_cache[tile] = np.zeros(ROW_COUNT + CELL_COUNT, np.uint8)
        self._coverage_cache.move_to_end(tile)
        return entry[:ROW_COUNT], entry[ROW_COUNT:]

    def _open_buffer(self, tile: int) -> TileSamples:
        buffer = self._buffers.get(tile)
        if buffer is None:
            buffer = self._buffers[tile] = TileSamples()
            self._buffer_bytes += buffer.nbytes
        return buffer

    def _close_buffer(self, tile: int) -> TileSamples:
        buffer = self._open_buffer(tile)
        del self._buffers[tile]
        self._buffer_bytes -= buffer.nbytes
        self.sample_count -= buffer.sample_count
        return buffer

    def _replace_patches(self, buffer: TileSamples, patches: Records, added_count: int) -> None:
        self._buffer_bytes += patches.nbytes - buffer.patches.nbytes
        self.sample_count += added_count
        buffer.sample_count += added_count
        buffer.patches = patches
