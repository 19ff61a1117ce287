"""Shortest ways along the edges of the cell map. Costs are in about voxels of flight."""

import heapq
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Index, Mask, Words
from tilemesh.exploration.frontiers.cells import EDGE, get_node_cell, get_strides
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Records

UNREACHED: Final = 0xFFFF
LEVEL_STEP_COST: Final = 3
"""Below the side of a cell, since a diagonal flight is shorter than its steps."""
_STEP_COSTS: Final = (LEVEL_STEP_COST, LEVEL_STEP_COST, 5)
_PATH_WEIGHT: Final = 0.4
"""Below 1, so that the farthest of the nodes on the way wins."""
_CELL_OPERATIONS: Final = 100


@compile_kernel
def fill_costs(
    flags: Bytes, shape: Index, blocked: Integers, source: int, max_cost: int, costs: Words
) -> int:
    """Fill `costs` from `source` around the `blocked` cells, and return the operation count."""
    costs[:] = UNREACHED
    costs[blocked] = 0
    costs[source], queue, cell_count = 0, [source], 0
    while queue:
        entry = heapq.heappop(queue)
        cell, cost = entry & 0xFFFFFF, entry >> 24
        if cost > costs[cell]:
            continue
        cell_count += 1
        for direction in range(6):
            axis = direction >> 1
            other = cell + get_strides(shape)[axis] * (2 * (direction & 1) - 1)
            next_cost = cost + _STEP_COSTS[axis]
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


def list_next_cells(flags: Bytes, shape: Index, costs: Words, cell: int) -> list[int]:
    """Return the neighbours of `cell` that are nearer to the source of `costs`."""
    return [
        other
        for axis, stride in enumerate((1, shape[0], shape[0] * shape[1]))
        for other in (cell - stride, cell + stride)
        if flags[min(cell, other)] & EDGE << axis and costs[other] < costs[cell]
    ]
