"""The coarse grid in which drones share what is explored, and the flags of each sector.

A sector is 20 x 20 voxels and one layer high. Layers follow the nominal floors; a high floor has
several. Every flag only ever gets set, so tables merge by a bitwise or.

Where the outdoors is known, a sector has two zones, which only a door connects. The indoor zone has
the sector's id, and the outdoor zone that plus the sector count.
"""

import bisect
import functools
import itertools
import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.exploration.arrays import Flags, Index
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

SEEN_OCTANTS: Final = 0xFF
"""Bit x + 2 y + 4 z: a scout has seen that octant, and no frontier is left in it."""
OPEN: Final = 1 << 8
"""Shifted by the axis: a drone has seen a passage to the next sector on that axis."""
CLOSED: Final = 1 << 11
"""Shifted by the axis: a drone has seen a wall or slab there. With `OPEN`, it has a gap."""
DOOR: Final = 1 << 14
COMPLETE: Final = 1 << 15
"""Nothing that a scout could see is left, not even a hidden room."""
OUTDOOR: Final = 1 << 16
"""The sector has an outdoor zone. Its faces and quadrants describe only the indoor one."""
OUTDOOR_COMPLETE: Final = 1 << 17
ENTERED: Final = 1 << 18
"""Shifted by x + 2 y: a scout has seen a frontier in that quadrant."""
RESOLVED: Final = 1 << 22
"""Shifted likewise: a scout has seen the frontier end there, or has found no way to it."""
QUADRANTS: Final = 0xF
TOUCHED: Final = 1 << 26
"""A scout has seen free space in the sector, if only a sliver."""
FLAG_COUNT: Final = 27
OWN_FRONTIER: Final = 1 << FLAG_COUNT
"""Shifted like `ENTERED`, and not shared: this drone itself has seen a frontier there."""
HEARSAY: Final = OWN_FRONTIER << 4
"""Shared only as this one bit: another node has found the sector finished."""

_MIN_VOXEL_M: Final = 0.2
_CLEARANCE_MARGIN_M: Final = 0.05
_MIN_WALL_SHARE: Final = 0.4
_PRIOR_FACE_COUNT: Final = 3
_RIM_M: Final = 0.5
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
    roof_layer: int
    """The first layer that is probably above the building, or the layer count."""
    entrance_layer: int
    mask_count: int
    """Per block of a voxel map; see `blocks.CROSSED`."""

    @property
    def sector_count(self) -> int:
        return math.prod(self.shape)

    def find_sector(self, position_m: Vector) -> int:
        x, y, z = (
            int((p - o) / self.voxel_m) for p, o in zip(position_m, self.origin_m, strict=True)
        )
        return get_sector(self, x, y, z)

    def list_sectors(self, low_m: ArrayLike, high_m: ArrayLike) -> list[int]:
        """Return the sectors that overlap a box by more than its rim."""
        corners_m = np.add(low_m, _RIM_M), np.subtract(high_m, _RIM_M)
        first, last = (split_sector(self.shape, self.find_sector(c.tolist())) for c in corners_m)
        x, y, z = (range(low, high + 1) for low, high in zip(first, last, strict=True))
        width, depth, _ = self.shape
        return [i + width * (j + depth * k) for k, j, i in itertools.product(z, y, x)]

    def get_center(self, sector: int) -> Vector:
        """Return the middle of `sector` at its view height."""
        row, x = divmod(sector, self.shape[0])
        layer, y = divmod(row, self.shape[1])
        return (x + 0.5) * self.side, (y + 0.5) * self.side, float(self.view_heights[layer])

    def get_center_m(self, sector: int) -> Vector:
        x, y, z = (
            o + c * self.voxel_m
            for o, c in zip(self.origin_m, self.get_center(sector), strict=True)
        )
        return x, y, z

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
    storey_m = np.diff(plan.floor_levels_m).max() if len(plan.floor_levels_m) > 1 else _LAYER_M
    roof = round((plan.floor_levels_m[-1] + storey_m - bottom_m) / voxel_m)
    levels |= {roof} if 1 / voxel_m < roof < height - 1 / voxel_m else set()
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
        roof_layer=edges.index(roof) if roof in levels else len(heights),
        entrance_layer=bisect.bisect(edges[1:-1], (plan.entrance[2] - bottom_m) / voxel_m),
        mask_count=3 if plan.navigation.far_reading == "none" else 2,
    )


@compile_kernel
def is_finished(value: int) -> bool:
    """Return whether a sector has no known frontier. A view into a hidden room can undo that."""
    entered, resolved = value // ENTERED & QUADRANTS, value // RESOLVED & QUADRANTS
    return bool(
        value & (COMPLETE | HEARSAY) or ((resolved or value & TOUCHED) and not entered & ~resolved)
    )


@compile_kernel
def has_rooms(flags: Flags) -> bool:
    """Return whether walls are so frequent that unknown space is seldom where it seems in reach."""
    wall_count, face_count = 0, _PRIOR_FACE_COUNT
    for value in flags:
        for axis in range(0 if value & OUTDOOR else 2):
            wall_count += value & CLOSED << axis != 0
            face_count += value & (OPEN | CLOSED) << axis != 0
    return wall_count > _MIN_WALL_SHARE * face_count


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
