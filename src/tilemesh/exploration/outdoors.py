"""Tells the open air around a building from its rooms and from the holes in its slabs.

Both the open air and a hole are columns with a tall free space above their highest surface. Only
the former connect to the space outside the search box, or to an entrance under the open sky.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Flags, Index, Mask
from tilemesh.exploration.blocks import (
    CROSSED,
    FACADE,
    OCCUPIED,
    OUTDOORS,
    WINDOW_SHAPE,
    count_bits,
    get_slot,
)
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import DOOR, OUTDOOR, SectorGrid, get_sector
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers, Records
from tilemesh.protocol.geometry import Vector

_SIDE: Final = WINDOW_SHAPE[0]
_COLUMN: Final = np.dtype(
    [
        ("x", np.int16),  # In blocks.
        ("y", np.int16),
        ("top", np.int16),  # The highest block with a surface, or `_NO_SURFACE`.
        ("bottom", np.int16),
        ("open_count", np.int16),  # The free blocks above `top`.
        ("is_roofed", np.bool_),  # Whether a free block is below `top`.
    ],
    align=True,
)
_NO_SURFACE: Final = -30_000
_INDOORS: Final = 30_000
_MIN_SURFACE_VOXELS: Final = 3
_MIN_FREE_VOXELS: Final = 24
_MIN_SKY_BLOCKS: Final = 4
_MIN_SKY_COLUMNS: Final = 3
"""Inside the box. With fewer, the box is the building, and its door leads nowhere."""
_SPREAD_STEP_COUNT: Final = 5
"""A level camera sees the sky neither over the nearest columns nor over the farthest."""
_MIN_ENTRANCE_SKY_SHARE: Final = 0.7
_ENTRANCE_REACH: Final = 15
_OPEN_SIDE_NODE_COUNT: Final = 6
"""So many ways in just after the launch are those of a ruin or a garage, which has no outdoors."""
_OPEN_SIDE_FLIGHT: Final = 65
_OUTER_SIDE: Final = 1
_OPERATIONS: Final = 150_000


class Outdoors:
    def __init__(self, grid: SectorGrid, entrance: Vector, charge: ChargeOperations) -> None:
        """`entrance` is in voxels."""
        self._grid, self._entrance, self._charge = grid, entrance, charge
        self._previous_point, self._flown = entrance, 0.0
        self._is_sky = np.zeros(_SIDE * _SIDE, np.bool_)

    def label_blocks(self, voxels: VoxelMap, tree: Records, table: SectorTable) -> None:
        """Set `OUTDOORS` on the blocks of `voxels`, and `OUTDOOR` and `DOOR` on the sectors."""
        voxels.labels &= ~np.uint8(OUTDOORS | FACADE)
        if table.is_open_sided:
            return
        flags = table.flags
        self._charge(_OPERATIONS)
        self._previous_point, previous = voxels.point, self._previous_point
        self._flown += math.dist(previous, voxels.point)
        (x, y, z), (width, depth, _) = map(math.floor, voxels.point), self._grid.extent
        columns = _measure_columns(voxels.window, (x >> 2, y >> 2, z >> 2))
        is_tall = columns["open_count"] >= _MIN_SKY_BLOCKS
        if (
            math.dist(voxels.point, self._entrance) < _ENTRANCE_REACH
            and min(x, y, width - x, depth - y) > _ENTRANCE_REACH
            and is_tall.sum() >= _MIN_ENTRANCE_SKY_SHARE * (is_tall | columns["is_roofed"]).sum()
        ):
            self._is_sky[:] = True
        _connect_sky(columns, is_tall, self._grid, flags, z, self._is_sky)
        x, y = 4 * columns["x"][self._is_sky], 4 * columns["y"][self._is_sky]
        if np.count_nonzero((x >= 0) & (x < width) & (y >= 0) & (y < depth)) >= _MIN_SKY_COLUMNS:
            _label_blocks(columns, self._is_sky, z >> 2, int(self._entrance[2]) >> 2, voxels.labels)
            door_count = _mark_sectors(columns, voxels.labels, tree, self._grid, flags)
            table.is_open_sided = (
                self._flown < _OPEN_SIDE_FLIGHT and door_count >= _OPEN_SIDE_NODE_COUNT
            )


@compile_kernel
def _get_column(x: int, y: int) -> int:
    return get_slot(x, y, 0) // WINDOW_SHAPE[2]


@compile_kernel
def _measure_columns(window: Integers, center: Index) -> Records:
    columns = np.zeros(_SIDE * _SIDE, _COLUMN)
    for x in range(center[0] - _SIDE // 2, center[0] + _SIDE // 2):
        for y in range(center[1] - _SIDE // 2, center[1] + _SIDE // 2):
            column = columns[_get_column(x, y)]
            column.x, column.y, column.top, column.bottom = x, y, _NO_SURFACE, _INDOORS
            for z in range(center[2] - WINDOW_SHAPE[2] // 2 + 1, center[2] + WINDOW_SHAPE[2] // 2):
                free, occupied = (
                    window[get_slot(x, y, z), CROSSED],
                    window[get_slot(x, y, z), OCCUPIED],
                )
                if occupied and count_bits(occupied) >= _MIN_SURFACE_VOXELS:
                    column.top, column.bottom = z, min(column.bottom, z)
                    column.is_roofed |= column.open_count > 0
                    column.open_count = 0
                elif free and count_bits(free) >= _MIN_FREE_VOXELS:
                    column.open_count += 1
    return columns


@compile_kernel
def _connect_sky(
    columns: Records, is_tall: Mask, grid: SectorGrid, flags: Flags, z: int, is_sky: Mask
) -> None:
    """Make `is_sky` the tall columns that connect to one that is known to be outdoors."""
    for index in range(len(columns)):
        x, y = 4 * columns[index].x + 2, 4 * columns[index].y + 2
        is_inside = 0 <= x < grid.extent[0] and 0 <= y < grid.extent[1]
        is_known = not is_inside or flags[get_sector(grid, x, y, z)] & (OUTDOOR | DOOR) == OUTDOOR
        is_sky[index] = is_tall[index] and (is_sky[index] or is_known)
    stack = [index for index in range(len(is_sky)) if is_sky[index]]
    while stack:
        column = columns[stack.pop()]
        for dx, dy in ((1, 0), (-1, 0), (0, 1), (0, -1)):
            index = _get_column(column.x + dx, column.y + dy)
            if is_tall[index] and not is_sky[index]:
                is_sky[index] = True
                stack.append(index)


@compile_kernel
def _label_blocks(
    columns: Records, is_sky: Mask, center_z: int, ground_z: int, labels: Bytes
) -> None:
    """Label the sky and the unroofed columns near it, and the next ones as `FACADE` too."""
    is_open = is_sky.copy()
    for _ in range(_SPREAD_STEP_COUNT):
        for index in np.flatnonzero(is_open):
            for dx, dy in ((1, 0), (-1, 0), (0, 1), (0, -1)):
                other = _get_column(columns[index].x + dx, columns[index].y + dy)
                is_open[other] |= columns[other].open_count > 0 and not columns[other].is_roofed
    open_z = np.full(len(columns), _INDOORS, np.int16)
    facade_z = open_z.copy()
    for index in np.flatnonzero(is_open):
        column = columns[index]
        is_terrain = column.top <= ground_z and column.bottom >= column.top - 1
        open_z[index] = _NO_SURFACE if is_terrain else column.top
        for offset in range(9):
            other = _get_column(column.x + offset % 3 - 1, column.y + offset // 3 - 1)
            facade_z[other] = min(facade_z[other], open_z[index])
    half_height = WINDOW_SHAPE[2] // 2
    for column in columns:
        own = _get_column(column.x, column.y)
        for z in range(max(facade_z[own], center_z - half_height), center_z + half_height):
            labels[get_slot(column.x, column.y, z)] |= OUTDOORS | FACADE * (z < open_z[own])


@compile_kernel
def _mark_sectors(
    columns: Records, labels: Bytes, tree: Records, grid: SectorGrid, flags: Flags
) -> int:
    """Mark the branches of the tree that pass between the outdoors and a room; count direct ones.

    A node that is on neither side for certain is on its parent's. A facade block in which the drone
    reaches only the inner side is not outdoors.
    """
    sides, slots = np.zeros(len(tree), np.int8), np.empty(len(tree), np.int16)
    for index, node in enumerate(tree):
        x, y, z = node.x >> 2, node.y >> 2, node.z >> 2
        column, slots[index] = columns[_get_column(x, y)], get_slot(x, y, z)
        if labels[slots[index]] & OUTDOORS:
            sides[index] = _OUTER_SIDE * (not labels[slots[index]] & FACADE)
        elif column.bottom < z < column.top:
            sides[index] = -_OUTER_SIDE
    is_open = sides == _OUTER_SIDE
    sides[0], door_count = sides[np.argmax(sides != 0)], 0
    for index, node in enumerate(tree):
        sides[index] = sides[index] or sides[node.parent]
        if sides[index] != _OUTER_SIDE:
            labels[slots[index]] &= ~OUTDOORS
        if sides[index] != sides[node.parent]:
            inner = tree[node.parent] if sides[index] == _OUTER_SIDE else node
            flags[get_sector(grid, inner.x, inner.y, inner.z)] |= OUTDOOR | DOOR
            door_count += is_open[tree[node.parent].parent]
    for index, node in enumerate(tree):
        if sides[index] == _OUTER_SIDE and labels[slots[index]] & (OUTDOORS | FACADE):
            labels[slots[index]] |= OUTDOORS
            flags[get_sector(grid, node.x, node.y, node.z)] |= OUTDOOR
    return door_count
