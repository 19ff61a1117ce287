"""The tile grid. World coordinates are in metres with z up."""

import math
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

Vector = tuple[float, float, float]

TILE_CELLS: Final = (8, 8, 6)
"""Cubic evidence cells per tile along x, y and z: 4 x 4 x 3 m at the default cell size."""

CELL_UNKNOWN: Final = 0
CELL_FREE: Final = 1
CELL_OCCUPIED: Final = 2


def compute_yaw_rotation(yaw_rad: float) -> NDArray[np.float64]:
    cosine, sine = math.cos(yaw_rad), math.sin(yaw_rad)
    return np.array([[cosine, -sine, 0], [sine, cosine, 0], [0, 0, 1]])


class TileGrid(msgspec.Struct, frozen=True):
    """An axis-aligned grid of tiles. Tile ids increase along x first, then y, then z."""

    origin: Vector
    shape: tuple[int, int, int]
    cell_m: float = 0.5

    @property
    def tile_count(self) -> int:
        return self.shape[0] * self.shape[1] * self.shape[2]

    @property
    def tile_size_m(self) -> Vector:
        x, y, z = TILE_CELLS
        return x * self.cell_m, y * self.cell_m, z * self.cell_m

    def get_tile_id(self, x: int, y: int, z: int) -> int:
        return x + self.shape[0] * (y + self.shape[1] * z)

    def find_nearest_tile(self, position: Vector) -> int:
        indices = np.subtract(position, self.origin) // self.tile_size_m
        return self.get_tile_id(*indices.clip(0, np.subtract(self.shape, 1)).astype(int).tolist())

    def get_tile_index(self, tile: int) -> tuple[int, int, int]:
        row, x = divmod(tile, self.shape[0])
        z, y = divmod(row, self.shape[1])
        return x, y, z

    def get_tile_origin(self, tile: int) -> Vector:
        """Return the minimum corner of `tile`."""
        return self._to_world(*self.get_tile_index(tile))

    def get_tile_center(self, tile: int) -> Vector:
        x, y, z = self.get_tile_index(tile)
        return self._to_world(x + 0.5, y + 0.5, z + 0.5)

    def compute_tile_centers(self) -> NDArray[np.float64]:
        return np.array([self.get_tile_center(tile) for tile in range(self.tile_count)])

    def _to_world(self, x: float, y: float, z: float) -> Vector:
        size, origin = self.tile_size_m, self.origin
        return origin[0] + x * size[0], origin[1] + y * size[1], origin[2] + z * size[2]


def get_tile_slices(
    grid: TileGrid, tile: int, sizes: Sequence[int] = TILE_CELLS
) -> tuple[slice, ...]:
    """Return a tile's block of an [x, y, z] array that has `sizes` elements per tile."""
    indices = zip(grid.get_tile_index(tile), sizes, strict=True)
    return tuple(slice(index * size, (index + 1) * size) for index, size in indices)
