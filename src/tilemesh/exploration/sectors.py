"""The coarse grid in which drones share what is explored, and the 16 flags of each sector.

A sector is 20 x 20 voxels and one layer high. Layers follow the nominal floors; a high floor has
several. Every flag only ever gets set, so tables merge by a bitwise or.
"""

import functools
import itertools
import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.exploration.arrays import Index
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

SEEN_OCTANTS: Final = 0xFF
"""Bit x + 2 y + 4 z: a scout has seen that octant, and no frontier is left in it."""
OPEN: Final = 1 << 8
"""Shifted by the axis: a drone has seen a passage to the next sector on that axis."""
CLOSED: Final = 1 << 11
"""Shifted by the axis: a drone has seen a barrier there. `OPEN` overrides it."""
ABANDONED: Final = 1 << 14
"""A scout has found no way into the unseen part of the sector."""
COMPLETE: Final = 1 << 15
"""Nothing that a scout could see is left."""
MIN_SEEN_OCTANT_COUNT: Final = 6
"""With fewer, the rest of a sector may be a room that another scout can enter."""

_MIN_VOXEL_M: Final = 0.2
_CLEARANCE_MARGIN_M: Final = 0.05
_MIN_SIDE: Final = 20
_LAYER_M: Final = 3.0
_MAX_SECTOR_COUNT: Final = 13_000
"""A larger box gets wider sectors, which bounds the memory and the time of a search."""


class SectorGrid(NamedTuple):
    """Lengths are in voxels from `origin_m`. Sector ids increase along x, then y, then z."""

    origin_m: Vector
    voxel_m: float
    extent: Index
    shape: Index
    side: int
    layer_edges: Integers
    view_heights: Integers
    """Per layer, the z from which a level camera sees most of it."""
    has_slab: NDArray[np.bool_]
    """Per layer, whether its top is a nominal floor level."""
    layers_by_z: NDArray[np.int16]

    @property
    def sector_count(self) -> int:
        return math.prod(self.shape)

    def find_sector(self, position_m: Vector) -> int:
        x, y, z = (
            int((p - o) / self.voxel_m) for p, o in zip(position_m, self.origin_m, strict=True)
        )
        return get_sector(self, x, y, z)

    def list_sectors(self, corner_m: Vector, size_m: Vector) -> set[int]:
        """Return the sectors that overlap a box by more than its rim."""
        sample_count = math.ceil(2 * max(size_m) / _LAYER_M) + 1
        shares = np.linspace(0.1, 0.9, sample_count).tolist()
        x, y, z = (
            [c + share * s for share in shares] for c, s in zip(corner_m, size_m, strict=True)
        )
        return set(map(self.find_sector, itertools.product(x, y, z)))

    def get_center(self, sector: int) -> Vector:
        """Return the middle of `sector` at its view height."""
        row, x = divmod(sector, self.shape[0])
        layer, y = divmod(row, self.shape[1])
        return (x + 0.5) * self.side, (y + 0.5) * self.side, float(self.view_heights[layer])

    def get_layer(self, sector: int) -> int:
        return sector // (self.shape[0] * self.shape[1])


@functools.lru_cache(maxsize=2)
def create_sector_grid(plan: MissionPlan) -> SectorGrid:
    voxel_m = max(_MIN_VOXEL_M, plan.navigation.radius_m + _CLEARANCE_MARGIN_M)
    x, y, bottom_m = map(float, plan.grid.origin)
    size_m = np.multiply(plan.grid.shape, plan.grid.tile_size_m)
    width, depth, height = (max(2, round(length_m / voxel_m)) for length_m in size_m)
    levels = {round((level_m - bottom_m) / voxel_m) for level_m in plan.floor_levels_m}
    levels = {level for level in levels if 1 / voxel_m < level < height - 2}
    edges = [0]
    for low, high in itertools.pairwise([0, *sorted(levels), height]):
        count = max(1, round((high - low) * voxel_m / _LAYER_M - 0.1))
        edges += [low + (high - low) * (index + 1) // count for index in range(count)]
    heights = np.diff(edges)
    side = _MIN_SIDE
    while math.ceil(width / side) * math.ceil(depth / side) * len(heights) > _MAX_SECTOR_COUNT:
        side += 2
    return SectorGrid(
        origin_m=(x, y, bottom_m),
        voxel_m=voxel_m,
        extent=(width, depth, height),
        shape=(math.ceil(width / side), math.ceil(depth / side), len(heights)),
        side=side,
        layer_edges=np.array(edges),
        view_heights=edges[:-1] + np.round(0.6 * heights).astype(np.int64),
        has_slab=np.isin(edges[1:], list(levels)),
        layers_by_z=np.repeat(np.arange(len(heights), dtype=np.int16), heights),
    )


@compile_kernel
def get_sector(grid: SectorGrid, x: int, y: int, z: int) -> int:
    """Return the sector that is nearest to a voxel."""
    column = min(max(x, 0), grid.extent[0] - 1) // grid.side
    row = min(max(y, 0), grid.extent[1] - 1) // grid.side
    layer = grid.layers_by_z[min(max(z, 0), grid.extent[2] - 1)]
    return int(column + grid.shape[0] * (row + grid.shape[1] * layer))


@compile_kernel
def split_sector(shape: Index, sector: int) -> Index:
    """Return the column, the row and the layer of `sector`."""
    return sector % shape[0], sector // shape[0] % shape[1], sector // (shape[0] * shape[1])


@compile_kernel
def hash_region(column: int, row: int, layer: int, salt: int) -> float:
    """Return a pseudo-random number from 0 to 1 that is equal for 3 x 3 sectors."""
    region = (column // 3 + 61 * (row // 3) + 3721 * layer + 1) * salt
    return ((region ^ region >> 15) * 0x2C1B3C6D >> 16 & 255) / 255
