"""The relation between floors and tiles, which need not be aligned."""

import bisect
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.protocol.geometry import TileGrid, Vector

_LEVEL_TOLERANCE_M: Final = 0.3
_MAX_MARKER_DEPTH_M: Final = 1.8
"""A floor's plan shows stairs and sunken decks this far below its level. Also in `grid.js`."""


@dataclass(frozen=True)
class Floor:
    index: int
    level_m: float
    top_m: float
    """The next floor's level, or the top of the grid."""
    layers: range
    """The z indices of the tiles that hold this floor's space."""
    lower_level_m: float = math.inf
    """The previous floor's level, if there is one."""
    deck: int = 0
    """Counts from 1 the mezzanines and half levels of floor `index`; 0 is the floor itself.

    Those under the lowest floor count down from -1."""


def list_floors(layout: MapLayout) -> list[Floor]:
    grid, levels = layout.grid, layout.floor_levels_m
    tops = [*levels[1:], grid.origin[2] + grid.shape[2] * grid.tile_size_m[2]]
    return [
        Floor(
            index, level, top, find_tile_range(grid, 2, level, max(level, top - grid.cell_m)), lower
        )
        for index, (level, top, lower) in enumerate(
            zip(levels, tops, [math.inf, *levels[:-1]], strict=True)
        )
    ]


def find_floor_index(layout: MapLayout, z: float) -> int:
    return max(0, bisect.bisect_right(layout.floor_levels_m, z) - 1)


def find_surface_floor_index(layout: MapLayout, z: float) -> int:
    """For a point on mapped floor, which may lie just under its level, or have sagged."""
    return find_floor_index(layout, z + _LEVEL_TOLERANCE_M)


def check_marker_height(layout: MapLayout, floor: int, z_m: float) -> None:
    """Raise `ValueError` unless a marker at `z_m` can be on `floor`."""
    lowest, highest = (
        find_floor_index(layout, z_m + depth_m) for depth_m in (0, _MAX_MARKER_DEPTH_M)
    )
    if not lowest <= floor <= highest:
        raise ValueError(
            f"z = {z_m:g} m is on floor {lowest}, not on floor {floor}, "
            f"whose level is {layout.floor_levels_m[floor]:g} m"
        )


def find_tile_range(grid: TileGrid, axis: int, low_m: float, high_m: float) -> range:
    """Return the indices along `axis` of the tiles that overlap the interval."""
    size, origin = grid.tile_size_m[axis], grid.origin[axis]
    first = math.floor((low_m - origin) / size + 1e-6)
    stop = max(math.ceil((high_m - origin) / size - 1e-6), first + 1)
    return range(max(first, 0), min(stop, grid.shape[axis]))


def list_layer_tiles(grid: TileGrid, layers: range) -> range:
    layer_size = grid.shape[0] * grid.shape[1]
    return range(layers.start * layer_size, layers.stop * layer_size)


def list_region_tiles(
    grid: TileGrid, floor: Floor, minimum: tuple[float, float], maximum: tuple[float, float]
) -> list[int]:
    return [
        grid.get_tile_id(x, y, z)
        for z in floor.layers
        for y in find_tile_range(grid, 1, minimum[1], maximum[1])
        for x in find_tile_range(grid, 0, minimum[0], maximum[0])
    ]


def list_nearby_tiles(grid: TileGrid, points: Sequence[Vector], distance_m: float) -> list[int]:
    """Return the tiles within `distance_m` of any of `points` along each axis."""
    corners_m = np.reshape(points, (-1, 1, 3)) - grid.origin + [[-distance_m], [distance_m]]
    boxes = np.clip(corners_m // grid.tile_size_m, 0, np.subtract(grid.shape, 1)).astype(int)
    return sorted(
        {
            grid.get_tile_id(*index)
            for first, last in np.unique(boxes, axis=0).tolist()
            for index in itertools.product(*map(range, first, np.add(last, 1)))
        }
    )
