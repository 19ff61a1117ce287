"""A scout's buffer of samples, and its bounded memory of what is already mapped.

Every observed sample is counted exactly once: as redundant, as buffered, or in what
`take_samples` or `shed_samples` returns. Forgetting a tile costs repeated evidence, never surface.
"""

from collections import OrderedDict
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model import frame_sampling, tile_samples
from tilemesh.model.kernel import Bytes, ChargeOperations, Records, ignore_operations
from tilemesh.model.layout import CELL_COUNT, MAX_WEIGHT, ROW_COUNT, SITE_COUNT
from tilemesh.model.tile_samples import RECORD_OPERATIONS, TileSamples
from tilemesh.model.views import TileView, build_coverage
from tilemesh.protocol.geometry import CELL_UNKNOWN, TileGrid
from tilemesh.protocol.hardware import SensorFrame

__all__ = ["FrameCounts", "SampleStore", "TileSamples"]

MAX_REMEMBERED_TILES: Final = 128
_MEMORY_BYTES: Final = ROW_COUNT + CELL_COUNT + 260
_ALL_OCTANTS: Final = 255


class FrameCounts(NamedTuple):
    observed: int
    """Depth pixels with a return inside the grid."""
    redundant: int
    shed: int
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
        self._memories: OrderedDict[int, Bytes] = OrderedDict()
        self._buffer_bytes = 0
        self.sample_count = 0

    def __contains__(self, tile: int) -> bool:
        return tile in self._buffers

    @property
    def nbytes(self) -> int:
        return self._buffer_bytes + len(self._memories) * _MEMORY_BYTES

    def list_tiles(self) -> list[int]:
        return list(self._buffers)

    def get_tile_nbytes(self, tile: int) -> int:
        return self._buffers[tile].nbytes if tile in self._buffers else 0

    def add_frame(self, frame: SensorFrame) -> FrameCounts:
        grid = self._grid
        x, y, z = ((frame.position - grid.origin) / grid.cell_m).tolist()
        fx, fy, cx, cy = map(float, frame.intrinsics)
        camera = (x, y, z), np.array(frame.rotation, np.float32, order="C"), (fx, fy, cx, cy)
        depth, cell_m = np.array(frame.depth, np.float32, order="C"), float(grid.cell_m)
        samples, tiles, bounds = frame_sampling.extract_samples(
            depth, np.array(frame.color, order="C"), *camera, cell_m, grid.shape
        )
        changed_tiles = {}
        kept_count = 0
        for index, tile in enumerate(tiles.tolist()):
            if added := self._add_samples(tile, samples[bounds[index] : bounds[index + 1]]):
                kept_count += added
                changed_tiles[tile] = True
        octants, tiles, step_count = frame_sampling.trace_free_space(
            depth, *camera, float(frame.range_m), cell_m, grid.shape
        )
        found = np.empty(CELL_COUNT, np.uint8)
        for index, tile in enumerate(tiles.tolist()):
            if tile_samples.accumulate_octants(self._recall(tile)[1], octants[index], found):
                self._open_buffer(tile).free_cells |= found
                changed_tiles[tile] = True
        self._charge_operations(
            depth.size * frame_sampling.PIXEL_OPERATIONS
            + (len(samples) + kept_count) * RECORD_OPERATIONS
            + step_count * frame_sampling.STEP_OPERATIONS
            + (len(tiles) + len(changed_tiles)) * 2 * SITE_COUNT
        )
        return FrameCounts(len(samples), len(samples) - kept_count, 0, list(changed_tiles))

    def get_novelty(self, tile: int) -> float:
        """Return the buffered area, in nominal m2, that is not known to be mapped."""
        buffer = self._buffers.get(tile)
        if buffer is None:
            return 0.0
        memory = self._memories.get(tile)
        coverage = np.zeros(ROW_COUNT, np.uint8) if memory is None else memory[:ROW_COUNT]
        self._charge_operations(len(buffer.patches) * RECORD_OPERATIONS + CELL_COUNT)
        return tile_samples.measure_novelty(buffer.patches, buffer.free_cells, coverage)

    def note_view(self, tile: int, view: TileView) -> int:
        """Remember what `view` maps, and return the count of buffered samples that this drops."""
        coverage, crossed = self._recall(tile)
        view_coverage = build_coverage(view)
        is_known = view.cells.ravel() != CELL_UNKNOWN
        coverage |= view_coverage
        crossed[is_known] = _ALL_OCTANTS
        self._charge_operations(4 * SITE_COUNT)
        buffer = self._buffers.get(tile)
        if buffer is None or self._keep_redundant:
            return 0
        self._charge_operations(len(buffer.patches) * RECORD_OPERATIONS)
        patches, dropped_count = tile_samples.remove_redundant(buffer.patches, view_coverage)
        if len(patches) == 0:
            dropped_count = buffer.sample_count  # Counts in records saturate; this one is exact.
        buffer.free_cells[is_known] = 0
        self._replace_patches(buffer, patches, -dropped_count)
        if len(patches) == 0 and not buffer.free_cells.any():
            self._close_buffer(tile)
        return dropped_count

    def take_samples(self, tile: int) -> TileSamples:
        """Remove and return the buffer of `tile`, whose surface from now on counts as mapped."""
        samples = self._close_buffer(tile)
        tile_samples.set_coverage(self._recall(tile)[0], samples.patches, True)
        self._charge_operations(len(samples.patches) * 8)
        return samples

    def restore_samples(self, tile: int, samples: TileSamples) -> None:
        """Undo `take_samples`, coalescing `samples` with what was buffered since."""
        if len(samples.patches) == 0 and not samples.free_cells.any():
            return
        tile_samples.set_coverage(self._recall(tile)[0], samples.patches, False)
        buffer = self._open_buffer(tile)
        buffer.free_cells |= samples.free_cells
        patches = tile_samples.coalesce_samples(buffer.patches, samples.patches, MAX_WEIGHT)
        self._replace_patches(buffer, patches, samples.sample_count)
        self._charge_operations(len(patches) * RECORD_OPERATIONS + 2 * SITE_COUNT)

    def shed_samples(self, tile: int) -> int:
        """Drop the buffer of `tile` and return its sample count. Later frames can refill it."""
        samples = self._close_buffer(tile)
        if (memory := self._memories.get(tile)) is not None:
            memory[ROW_COUNT:][samples.free_cells != 0] = 0
        return samples.sample_count

    def _add_samples(self, tile: int, samples: Records) -> int:
        if not self._keep_redundant:
            samples, _ = tile_samples.remove_redundant(samples, self._recall(tile)[0])
        if len(samples) > 0:
            buffer = self._open_buffer(tile)
            limit = tile_samples.FRAME_WEIGHT_LIMIT
            patches = tile_samples.coalesce_samples(buffer.patches, samples, limit)
            self._replace_patches(buffer, patches, len(samples))
        return len(samples)

    def _recall(self, tile: int) -> tuple[Bytes, Bytes]:
        """Return the coverage and the crossed octants of `tile`, evicting the least recent tile."""
        memory = self._memories.get(tile)
        if memory is None:
            if len(self._memories) == MAX_REMEMBERED_TILES:
                self._memories.popitem(last=False)
            memory = self._memories[tile] = np.zeros(ROW_COUNT + CELL_COUNT, np.uint8)
        self._memories.move_to_end(tile)
        return memory[:ROW_COUNT], memory[ROW_COUNT:]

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
