"""Divides each tile into blocks, for which the time of the last observation is kept.

A tile has a lower and an upper *half*, each with 4 x 4 blocks: 1 m wide at the default cell size.
If two floors share the tile, its halves meet at the upper floor's level, and are its *storeys*.
Otherwise both are of storey 0. Block `16 * half + 4 * x + y` is column (x, y) of that half.
"""

import bisect
import math
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import CELL_OCCUPIED, TILE_CELLS, TileGrid

MAX_STOREY_COUNT: Final = 2
_SIDE_COUNT: Final = 4
BLOCK_COUNT: Final = MAX_STOREY_COUNT * _SIDE_COUNT**2
_MIN_OBSERVED_FRACTION: Final = 0.85
"""Of the mapped surface of a half. Some of the rest may be hidden from every path of a scout."""
NO_SURFACE: Final = 0
UNKNOWN_TIME: Final = 1
"""Two values of a storey's observation time."""

Times = NDArray[np.uint32]
"""Whole seconds of mission time."""


class TileBlocks:
    def __init__(self, grid: TileGrid, floor_levels_m: Sequence[float]) -> None:
        self._grid = grid
        self._lowest_floors: list[int] = []
        self._is_shared = np.zeros(grid.shape[2], np.bool_)
        self._upper_layers = np.full(grid.shape[2], TILE_CELLS[2] // 2)
        """All three are by a tile's z index. This is the first layer of cells of the upper half."""
        for z in range(grid.shape[2]):
            bottom_m = grid.origin[2] + z * grid.tile_size_m[2]
            floor = max(0, bisect.bisect_right(floor_levels_m, bottom_m + grid.cell_m + 1e-6) - 1)
            self._lowest_floors.append(floor)
            for level_m in floor_levels_m[floor + 1 : floor + 2]:
                if (layer := math.floor((level_m - bottom_m) / grid.cell_m + 1e-6)) < TILE_CELLS[2]:
                    self._is_shared[z], self._upper_layers[z] = True, layer

    def find_storey(self, tile: int, floor: int) -> int:
        """Return the storey of `tile` that holds `floor`, or else the nearest one."""
        z = self._grid.get_tile_index(tile)[2]
        return int(self._is_shared[z] and floor > self._lowest_floors[z])

    def get_floor(self, tile: int, storey: int) -> int:
        return self._lowest_floors[self._grid.get_tile_index(tile)[2]] + storey

    def list_storey_layers(self, tile: int) -> list[slice]:
        """Return the layers of cells that hold the floor of each storey of `tile`."""
        z = self._grid.get_tile_index(tile)[2]
        layer = self._upper_layers[z] - 1  # A floor on a cell's face belongs to the cell below.
        return [slice(layer), slice(layer, None)] if self._is_shared[z] else [slice(None)]

    def locate_points(self, points: NDArray[np.float64], camera_z_m: float) -> NDArray[np.int64]:
        """Return `BLOCK_COUNT * tile + block` for those of the (n, 3) `points` inside the grid.

        A point near a slab between two storeys is of the storey on the side of the camera.
        """
        grid = self._grid
        cells = np.floor((points - grid.origin) / grid.cell_m).astype(np.int64)
        is_inside = ((cells >= 0) & (cells < np.multiply(grid.shape, TILE_CELLS))).all(axis=1)
        indices, offsets = np.divmod(cells[is_inside], TILE_CELLS)
        steps = np.sign(camera_z_m - points[is_inside, 2]).astype(np.int64)
        offsets[:, 2] += steps * self._is_shared[indices[:, 2]]
        tiles = np.ravel_multi_index(tuple(indices.T), grid.shape, order="F")
        return np.asarray(BLOCK_COUNT * tiles + self._locate_cells(indices[:, 2], *offsets.T))

    def compute_observation_times(
        self, tile: int, cells: NDArray[np.uint8], cell_times: Times, block_times: Times
    ) -> tuple[int, ...]:
        """Return for each storey the time since which nearly all of its surface has been observed.

        A block counts from the newest `cell_times` of its surface, or from `block_times` if that
        is later. The slab between two storeys may have been seen from either side, so there the
        other cells count instead.
        """
        z, indices = self._grid.get_tile_index(tile)[2], np.indices(TILE_CELLS)
        blocks, is_surface = self._locate_cells(z, *indices), cells == CELL_OCCUPIED
        is_slab = np.isin(self._upper_layers[z] - indices[2], (0, 1))
        times, is_dating = block_times.copy(), ~is_slab if self._is_shared[z] else is_surface
        np.maximum.at(times, blocks, cell_times * is_dating)
        weights = np.bincount(blocks[is_surface], minlength=BLOCK_COUNT)
        halves = (np.reshape(array, (MAX_STOREY_COUNT, -1)) for array in (times, weights))
        half_times = tuple(map(_find_quantile, *halves))
        if self._is_shared[z]:
            return half_times
        return (min((t for t in half_times if t != NO_SURFACE), default=NO_SURFACE),)

    def _locate_cells(
        self,
        tile_z: NDArray[np.int64] | int,
        x: NDArray[np.int64],
        y: NDArray[np.int64],
        z: NDArray[np.int64],
    ) -> NDArray[np.int64]:
        rows = _SIDE_COUNT * (z >= self._upper_layers[tile_z]) + _SIDE_COUNT * x // TILE_CELLS[0]
        return np.asarray(_SIDE_COUNT * rows + _SIDE_COUNT * y // TILE_CELLS[1])


def _find_quantile(times: Times, weights: NDArray[np.intp]) -> int:
    """Return the latest time that `_MIN_OBSERVED_FRACTION` of `weights` reach."""
    if not weights.any():
        return NO_SURFACE
    order = np.argsort(times)[::-1]
    is_enough = weights[order].cumsum() >= _MIN_OBSERVED_FRACTION * weights.sum()
    return max(int(times[order[is_enough.argmax()]]), UNKNOWN_TIME)
