"""A scout's voxel map: hit counts, crossed space and colour, in one block per tile."""

from collections.abc import Callable
from typing import Final

import numpy as np

from benchmarks.alternatives import voxel_rays
from benchmarks.alternatives.voxel_codec import OPTIONAL, REQUIRED, Occupancy, find_occupied_cells
from benchmarks.alternatives.voxel_settings import VoxelSettings
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import (
    Bytes,
    ChargeOperations,
    Floats,
    Integers,
    Records,
    Shorts,
)
from tilemesh.model.sampling.depth_filter import filter_depth
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.protocol.hardware import SensorFrame

CELL_COUNT: Final = int(np.prod(TILE_CELLS))

_BIT_COUNTS: Final = np.bitwise_count(np.arange(256))
_ALL_OCTANTS: Final = 0xFF
_FREE_CELL_VOXELS: Final = 0.3
"""A new free cell is worth this many new voxels."""
_FREE_RAY_STRIDE: Final = 3
_PIXEL_OPERATIONS: Final = 160
_STEP_OPERATIONS: Final = 16
_VOXEL_OPERATIONS: Final = 6
_BLOCK_OVERHEAD_BYTES: Final = 300


class VoxelMap:
    def __init__(
        self, grid: TileGrid, settings: VoxelSettings, charge_operations: ChargeOperations
    ) -> None:
        self._grid, self._settings, self._charge_operations = grid, settings, charge_operations
        self._cell_demands = np.select(
            [settings.required_octants <= _BIT_COUNTS, settings.optional_octants <= _BIT_COUNTS],
            [REQUIRED, OPTIONAL],
        ).astype(np.uint8)
        """By the mask of a cell's octants that rays have crossed since its last hit."""
        self._voxel_count = int(np.prod(settings.voxel_shape))
        self._dtype = np.dtype(
            [
                ("hits", np.uint16, self._voxel_count),
                ("colors", np.uint8, (CELL_COUNT, 3)),
                ("octants", np.uint8, CELL_COUNT),
                ("sent_voxels", np.uint8, -(-self._voxel_count // 8)),
                ("sent_cells", np.uint8, CELL_COUNT // 8),
            ]
        )
        self.block_bytes = self._dtype.itemsize + _BLOCK_OVERHEAD_BYTES
        self._blocks: dict[int, Records] = {}

    @property
    def nbytes(self) -> int:
        return len(self._blocks) * self.block_bytes

    def add_frame(self, frame: SensorFrame, open_tile: Callable[[int], None]) -> None:
        """Integrate `frame`, calling `open_tile` for each tile before it changes."""
        fx, fy, cx, cy = frame.intrinsics
        rows, columns = np.indices(frame.depth.shape)
        directions = np.stack([(columns - cx) / fx, (rows - cy) / fy, np.ones(rows.shape)], -1)
        rays = (directions @ frame.rotation.T).astype(np.float32)
        depth = np.array(frame.depth, np.float32)
        filter_depth(depth, fx)
        position = (frame.position - self._grid.origin).astype(np.float32)
        subset = np.s_[1::_FREE_RAY_STRIDE, 1::_FREE_RAY_STRIDE]
        points = voxel_rays.list_crossed_points(
            depth[subset], rays[subset], position, float(frame.range_m), self._grid.cell_m / 2
        )
        tiles, octants = self._index_points(points, 2 * TILE_CELLS[0])
        for tile in voxel_rays.list_distinct_tiles(tiles):
            _add_octants(self._open_block(tile, open_tile)["octants"], tile, tiles, octants)
        edge, colors = self._settings.tile_voxels, np.array(frame.color).reshape(-1, 3)
        tiles, voxels = self._index_points(voxel_rays.locate_returns(depth, rays, position), edge)
        for tile in voxel_rays.list_distinct_tiles(tiles):
            block = self._open_block(tile, open_tile)
            _add_hits(
                block["hits"], block["colors"], block["octants"], tile, tiles, voxels, colors, edge
            )
        self._charge_operations(depth.size * _PIXEL_OPERATIONS + len(points) * _STEP_OPERATIONS)

    def remove_tile(self, tile: int) -> None:
        del self._blocks[tile]

    def carve_tile(self, tile: int) -> int:
        """Erase the hits in cells that rays have since crossed in all octants.

        Return how many of the erased voxels had been sent.
        """
        block = self._blocks[tile]
        self._charge_operations(self._voxel_count)
        return _carve_cells(
            block["hits"].reshape(self._settings.voxel_shape),
            block["octants"].reshape(TILE_CELLS),
            self.get_sent(tile).voxels,
        )

    def classify_tile(self, tile: int) -> Occupancy:
        """Return 0, `OPTIONAL` or `REQUIRED` for each voxel and each cell."""
        block, settings = self._blocks[tile], self._settings
        self._charge_operations(self._voxel_count * _VOXEL_OPERATIONS)
        voxels = _classify_voxels(
            block["hits"].reshape(settings.voxel_shape),
            settings.min_hits,
            float(settings.optional_ratio),
            float(settings.noise_ratio),
        )
        cells = self._cell_demands[block["octants"]].reshape(TILE_CELLS)
        has_hits = (block["hits"] > 0).view(np.uint8).reshape(settings.voxel_shape)
        return Occupancy(voxels, cells * (1 - find_occupied_cells(has_hits)))

    def measure_new_area(self, tile: int) -> float:
        """Return the m2 of surface, and its equivalent in free space, that were not sent."""
        demand, sent = self.classify_tile(tile), self.get_sent(tile)
        voxel_count = np.count_nonzero((demand.voxels == REQUIRED) > sent.voxels)
        cell_count = np.count_nonzero((demand.cells == REQUIRED) > sent.cells)
        voxel_m = self._grid.tile_size_m[0] / self._settings.tile_voxels
        return float(voxel_count + _FREE_CELL_VOXELS * cell_count) * voxel_m**2

    def get_sent(self, tile: int) -> Occupancy:
        block = self._blocks[tile]
        voxels = np.unpackbits(block["sent_voxels"], count=self._voxel_count)
        cells = np.unpackbits(block["sent_cells"])
        return Occupancy(voxels.reshape(self._settings.voxel_shape), cells.reshape(TILE_CELLS))

    def set_sent(self, tile: int, sent: Occupancy) -> None:
        block = self._blocks[tile]
        block["sent_voxels"], block["sent_cells"] = map(np.packbits, sent)

    def get_colors(self, tile: int) -> Bytes:
        """Return the RGB colour of each cell, as (cell, 3)."""
        return np.array(self._blocks[tile]["colors"])

    def _index_points(self, points: Floats, edge: int) -> tuple[Integers, Shorts]:
        shapes = np.array([(edge, edge, edge * 3 // 4), self._grid.shape])
        return voxel_rays.index_points(points, edge / self._grid.tile_size_m[0], *shapes)

    def _open_block(self, tile: int, open_tile: Callable[[int], None]) -> Records:
        open_tile(tile)
        if tile not in self._blocks:
            self._blocks[tile] = np.zeros((), self._dtype)
        return self._blocks[tile]


@compile_kernel
def _carve_cells(hits: Records, masks: Bytes, sent: Bytes) -> int:
    scale, sent_count = TILE_CELLS[0] / len(hits), 0
    for x, y, z in np.ndindex(hits.shape):
        if hits[x, y, z]:
            mask = masks[int((x + 0.5) * scale), int((y + 0.5) * scale), int((z + 0.5) * scale)]
            if mask == _ALL_OCTANTS:
                hits[x, y, z] = 0
                sent_count += sent[x, y, z]
    return sent_count


@compile_kernel
def _add_octants(masks: Bytes, tile: int, tiles: Integers, octants: Shorts) -> None:
    for index in range(len(tiles)):
        if tiles[index] == tile:
            x, y, z = octants[index, 0], octants[index, 1], octants[index, 2]
            cell = (x // 2 * TILE_CELLS[1] + y // 2) * TILE_CELLS[2] + z // 2
            masks[cell] |= 1 << (4 * (x & 1) + 2 * (y & 1) + (z & 1))


@compile_kernel
def _add_hits(
    hits: Records,
    cell_colors: Bytes,
    masks: Bytes,
    tile: int,
    tiles: Integers,
    voxels: Shorts,
    colors: Bytes,
    edge: int,
) -> None:
    for pixel in np.flatnonzero(tiles == tile):
        x, y, z = voxels[pixel, 0], voxels[pixel, 1], voxels[pixel, 2]
        voxel = (x * edge + y) * (edge * 3 // 4) + z
        hits[voxel] = min(hits[voxel] + 1, 65535)
        scale = TILE_CELLS[0] / edge
        x, y, z = int((x + 0.5) * scale), int((y + 0.5) * scale), int((z + 0.5) * scale)
        cell = (x * TILE_CELLS[1] + y) * TILE_CELLS[2] + z
        masks[cell], color = 0, cell_colors[cell]
        share = 0.125 if color[0] or color[1] or color[2] else 1.0
        for channel in range(3):
            color[channel] = round((1 - share) * color[channel] + share * colors[pixel, channel])


@compile_kernel
def _classify_voxels(
    hits: Records, min_hits: int, optional_ratio: float, noise_ratio: float
) -> Bytes:
    demand = np.zeros(hits.shape, np.uint8)
    last_x, last_y, last_z = hits.shape[0] - 1, hits.shape[1] - 1, hits.shape[2] - 1
    for x, y, z in np.ndindex(hits.shape):
        count = hits[x, y, z]
        if count == 0:
            continue
        max_neighbor_hits = max(
            hits[max(x - 1, 0), y, z],
            hits[min(x + 1, last_x), y, z],
            hits[x, max(y - 1, 0), z],
            hits[x, min(y + 1, last_y), z],
            hits[x, y, max(z - 1, 0)],
            hits[x, y, min(z + 1, last_z)],
        )
        if count >= min_hits and count * optional_ratio >= max_neighbor_hits:
            demand[x, y, z] = REQUIRED
        elif count * noise_ratio >= max_neighbor_hits:
            demand[x, y, z] = OPTIONAL
    return demand
