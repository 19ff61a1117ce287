"""Derives the flags of the cells near a drone from its voxel map and its reachability tree."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.exploration.arrays import Index, Mask
from tilemesh.exploration.blocks import (
    BLOCK_COUNT,
    CROSSED,
    FREE,
    OCCUPIED,
    count_bits,
    find_frontier_voxels,
    get_slot,
    shift_down,
    shift_up,
)
from tilemesh.exploration.frontiers.cells import (
    EDGE,
    OPENING,
    SEEN,
    SURFACE,
    TOUCHED,
    get_cell,
    get_cell_center,
    get_node_cell,
    has_edges,
    is_wide_frontier,
)
from tilemesh.kernels import compile_inner_kernel, compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Record, Records
from tilemesh.protocol.geometry import Vector

NODE_OPERATIONS: Final = 300
_CENTRAL_VERTICES: Final = 0x0660_0660_0000
"""Those whose coordinates in their block are all 1 or 2."""
_MIN_SURFACE_VOXELS: Final = 3
_MIN_FRONTIER_VOXELS: Final = 4
_MAX_SEEN_FRONTIER_VOXELS: Final = 2
_MIN_SEEN_VOXELS: Final = 40
_SURFACE_VOXEL_WEIGHT: Final = 5
"""An occupied voxel counts as this many, since it hides those behind it."""
_MIN_GAP_VOXELS: Final = 4
_REACH: Final = (9, 9, 6)
_NEAR_REACH: Final = 3
"""These two are in cells."""
_BLOCK_OPERATIONS: Final = 30
_UNSEEN_BLOCK_OPERATIONS: Final = 400


@compile_kernel
def record_blocks(flags: Bytes, shape: Index, window: Integers, point: Vector) -> int:
    """Set what the voxels around `point` show, and return the operation count."""
    i, j, k = int(point[0]) >> 2, int(point[1]) >> 2, int(point[2]) >> 2
    (reach_x, reach_y, reach_z), operation_count = _REACH, 0
    for z in range(max(k - reach_z, 0), min(k + reach_z + 1, shape[2] - 2)):
        for y in range(max(j - reach_y, 0), min(j + reach_y + 1, shape[1] - 2)):
            for x in range(max(i - reach_x, 0), min(i + reach_x + 1, shape[0] - 2)):
                slot, cell = get_slot(x, y, z), get_cell(shape, 4 * x, 4 * y, 4 * z)
                surface_count = count_bits(window[slot, OCCUPIED])
                flags[cell] |= SURFACE * (surface_count >= _MIN_SURFACE_VOXELS)
                operation_count += _BLOCK_OPERATIONS
                if flags[cell] & SEEN:
                    continue
                operation_count += _UNSEEN_BLOCK_OPERATIONS
                frontier_count = count_bits(find_frontier_voxels(window, x, y, z))
                known_count = (
                    count_bits(window[slot, CROSSED]) + _SURFACE_VOXEL_WEIGHT * surface_count
                )
                if frontier_count >= _MIN_FRONTIER_VOXELS and not flags[cell] & TOUCHED:
                    flags[cell] |= TOUCHED
                    _mark_opening(flags, shape, cell, point)
                if frontier_count <= _MAX_SEEN_FRONTIER_VOXELS and known_count >= _MIN_SEEN_VOXELS:
                    is_far = (x - i) ** 2 + (y - j) ** 2 > _NEAR_REACH**2
                    may_hide_door = is_far and _count_gap_voxels(window, x, y, z) >= _MIN_GAP_VOXELS
                    flags[cell] |= TOUCHED | SEEN * (not may_hide_door)
    return operation_count


@compile_inner_kernel
def _count_gap_voxels(window: Integers, x: int, y: int, z: int) -> int:
    """Count the unknown voxels of a block that are beside a free one and beside no occupied one.

    A wall that is seen at a grazing angle has them, and too few frontier voxels to show its door.
    """
    slot = get_slot(x, y, z)
    free, occupied = window[slot, FREE], window[slot, OCCUPIED]
    beside_free, beside_occupied = (
        0,
        occupied | shift_up(occupied, 0, 2) | shift_down(occupied, 0, 2),
    )
    for axis in range(2):
        lower = window[get_slot(x - (axis == 0), y - (axis == 1), z)]
        upper = window[get_slot(x + (axis == 0), y + (axis == 1), z)]
        beside_free |= shift_up(free, lower[FREE], axis) | shift_down(free, upper[FREE], axis)
        beside_occupied |= shift_up(beside_occupied, lower[OCCUPIED], axis) | shift_down(
            beside_occupied, upper[OCCUPIED], axis
        )
    return count_bits(beside_free & ~free & ~beside_occupied)


@compile_inner_kernel
def _mark_opening(flags: Bytes, shape: Index, frontier: int, point: Vector) -> None:
    """Mark the last cell with edges on the line of sight from `point` to `frontier`."""
    x, y, z = get_cell_center(shape, frontier)
    dx, dy, dz = point[0] - x, point[1] - y, point[2] - z
    step_count = int(math.sqrt(dx * dx + dy * dy + dz * dz) / 2) + 1
    for step in range(step_count + 1):
        share = step / step_count
        cell = get_cell(shape, int(x + share * dx), int(y + share * dy), int(z + share * dz))
        if has_edges(flags, shape, cell):
            is_near_surface = False
            for stride in (0, -1, 1, -shape[0], shape[0], shape[0] * shape[1]):
                is_near_surface |= flags[cell + stride] & SURFACE != 0
            flags[cell] |= OPENING * (step > 1 and is_near_surface)
            return


@compile_kernel
def link_nodes(flags: Bytes, shape: Index, tree: Records, adds_edges: bool) -> Mask:
    """Return the nodes of `tree` that stand for their cells, and maybe set their edges.

    A cell that a wall divides must not join two rooms. So a node stands for its cell only if it
    holds a central vertex, or is in a narrow passage that leads to such a node or to a frontier.
    """
    central_nodes, neighbours = np.full(BLOCK_COUNT, -1, np.int16), np.empty(6, np.int16)
    is_linked, has_linked_ancestor = np.zeros(len(tree), np.bool_), np.zeros(len(tree), np.bool_)
    for index, node in enumerate(tree):
        has_linked_ancestor[index] = has_linked_ancestor[node.parent] | is_linked[node.parent]
        if node.vertices & _CENTRAL_VERTICES:
            count = _list_neighbours(tree, central_nodes, node, neighbours)
            for other in neighbours[: count * adds_edges]:
                _add_edge(flags, shape, node, tree[other])
            if has_linked_ancestor[index] and not count:
                _link_branch(flags, shape, tree, is_linked, index, adds_edges)
            central_nodes[get_slot(node.x >> 2, node.y >> 2, node.z >> 2)] = index
            is_linked[index] = True
    for index, node in enumerate(tree):
        if (
            has_linked_ancestor[index]
            and not is_linked[index]
            and not _list_neighbours(tree, central_nodes, node, neighbours)
            and _is_near_frontier(flags, shape, get_node_cell(shape, node))
        ):
            _link_branch(flags, shape, tree, is_linked, index, adds_edges)
    return is_linked


@compile_inner_kernel
def _list_neighbours(
    tree: Records, nodes_by_slot: NDArray[np.int16], node: Record, neighbours: NDArray[np.int16]
) -> int:
    """Fill `neighbours` with those of `nodes_by_slot` that adjoin `node`; return their count."""
    x, y, z, count = node.x >> 2, node.y >> 2, node.z >> 2, 0
    for direction in range(6):
        axis, sign = direction >> 1, 2 * (direction & 1) - 1
        slot = get_slot(x + sign * (axis == 0), y + sign * (axis == 1), z + sign * (axis == 2))
        face = shift_up(0, node.vertices, axis) if sign > 0 else shift_down(0, node.vertices, axis)
        if nodes_by_slot[slot] >= 0 and tree[nodes_by_slot[slot]].vertices & face:
            neighbours[count], count = nodes_by_slot[slot], count + 1
    return count


@compile_inner_kernel
def _add_edge(flags: Bytes, shape: Index, first: Record, second: Record) -> None:
    first_cell, second_cell = get_node_cell(shape, first), get_node_cell(shape, second)
    stride = abs(first_cell - second_cell)
    if stride:
        flags[min(first_cell, second_cell)] |= EDGE << (stride > 1) + (stride > shape[0])


@compile_inner_kernel
def _link_branch(
    flags: Bytes, shape: Index, tree: Records, is_linked: Mask, index: int, adds_edges: bool
) -> None:
    """Link the nodes from `index` to its nearest linked ancestor."""
    while not is_linked[index]:
        is_linked[index], parent = True, tree[index].parent
        if adds_edges:
            _add_edge(flags, shape, tree[index], tree[parent])
        index = parent


@compile_inner_kernel
def _is_near_frontier(flags: Bytes, shape: Index, cell: int) -> bool:
    for index in range(27):
        x, y, z = index % 3 - 1, index // 3 % 3 - 1, index // 9 - 1
        if is_wide_frontier(flags[cell + x + shape[0] * (y + shape[1] * z)]):
            return True
    return False
