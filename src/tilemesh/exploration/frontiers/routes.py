"""Shortest ways along the edges of the cell map. Costs are in about voxels of flight."""

import heapq
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Index, Mask, Words
from tilemesh.exploration.frontiers.cells import (
    CELL_VOXELS,
    EDGE,
    get_cell,
    get_node_cell,
    get_strides,
)
from tilemesh.exploration.frontiers.cover import is_under_sky
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Records
from tilemesh.protocol.geometry import Vector

UNREACHED: Final = 0xFFFF
LEVEL_STEP_COST: Final = 3
"""Below the side of a cell, since a diagonal flight is shorter than its steps."""
_MEAN_CLIMB_COST: Final = 6
_STEEP_CLIMB_COST: Final = 11
"""A level camera sees the way only on a slope. With a lower cost, a drone would not fly away from
a goal that is straight above it, and so never climb."""
_DETOUR_COST: Final = 40
_PATH_WEIGHT: Final = 0.3
"""Below 1, so that the farthest of the nodes on the way wins."""
_CELL_OPERATIONS: Final = 100


@compile_kernel
def fill_costs(
    flags: Bytes, shape: Index, blocked: Integers, source: int, target: int, costs: Words
) -> int:
    """Fill `costs` from `source` around the `blocked` cells, and return the operation count.

    If `target` is not -1, they are for steering from there, and end not far beyond it.
    """
    steps = LEVEL_STEP_COST, LEVEL_STEP_COST, _STEEP_CLIMB_COST if target >= 0 else _MEAN_CLIMB_COST
    max_cost = UNREACHED
    costs[:] = UNREACHED
    costs[blocked] = 0
    costs[source], queue, cell_count = 0, [source], 0
    while queue:
        entry = heapq.heappop(queue)
        cell, cost = entry & 0xFFFFFF, entry >> 24
        if cost > costs[cell]:
            continue
        cell_count += 1
        max_cost = min(cost + _DETOUR_COST, max_cost) if cell == target else max_cost
        for direction in range(6):
            axis = direction >> 1
            other = cell + get_strides(shape)[axis] * (2 * (direction & 1) - 1)
            next_cost = cost + steps[axis]
            if flags[min(cell, other)] & EDGE << axis and next_cost < min(costs[other], max_cost):
                costs[other] = next_cost
                heapq.heappush(queue, next_cost << 24 | other)
    costs[blocked] = UNREACHED
    costs[source] = 0
    return _CELL_OPERATIONS * cell_count + len(costs)


@compile_kernel
def select_route_node(shape: Index, costs: Words, tree: Records, is_linked: Mask) -> int:
    """Return the node that is farthest along the way to the source of `costs`, or 0."""
    best, least = 0, np.inf
    for index in np.flatnonzero(is_linked):
        cost = costs[get_node_cell(shape, tree[index])]
        if cost < UNREACHED and cost + _PATH_WEIGHT * tree[index].cost < least:
            best, least = int(index), cost + _PATH_WEIGHT * tree[index].cost
    return best


@compile_kernel
def find_nearest_cell(
    shape: Index,
    costs: Words,
    sky_levels: Words,
    center: Vector,
    reach: int,
    heights: tuple[int, int],
) -> int:
    """Return the reached cell indoors that is nearest to `center` within a box, or -1.

    All lengths are in voxels. The box leaves out the cells at its floor and its ceiling.
    """
    best, least, x, y = -1, np.inf, int(center[0]), int(center[1])
    for k in range(heights[0] + CELL_VOXELS, heights[1] - 1, CELL_VOXELS):
        for j in range(y - reach + 2, y + reach, CELL_VOXELS):
            for i in range(x - reach + 2, x + reach, CELL_VOXELS):
                cell, squared = get_cell(shape, i, j, k), (i - x) ** 2 + (j - y) ** 2
                is_outdoors = False
                for stride in (0, -1, 1, -shape[0], shape[0]):
                    is_outdoors |= is_under_sky(sky_levels, cell + stride)
                distance = squared + (k - center[2]) ** 2
                if costs[cell] < UNREACHED and not is_outdoors and distance < least:
                    best, least = cell, distance
    return best


def list_next_cells(flags: Bytes, shape: Index, costs: Words, cell: int) -> list[int]:
    """Return the neighbours of `cell` that are nearer to the source of `costs`."""
    return [
        other
        for axis, stride in enumerate((1, shape[0], shape[0] * shape[1]))
        for other in (cell - stride, cell + stride)
        if flags[min(cell, other)] & EDGE << axis and costs[other] < costs[cell]
    ]
