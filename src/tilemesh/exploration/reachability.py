"""The tree of everything that a drone can reach through the voxels that it has seen to be free.

A node is a connected set of passable vertices in one block, found by a bit-parallel flood fill. The
connectivity is therefore that of the voxels, at the cost of visiting blocks.
"""

import heapq
import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles, Index
from tilemesh.exploration.blocks import (
    BLOCK_COUNT,
    FREE,
    REACH,
    find_narrow_vertices,
    find_passable_vertices,
    get_bit,
    get_slot,
    shift_down,
    shift_up,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers, Record, Records
from tilemesh.protocol.geometry import Vector

NODE_OPERATIONS: Final = 700
POINT_OPERATIONS: Final = 600
_MAX_NODE_COUNT: Final = 3000
_NARROW_PENALTY: Final = 5
_NODE: Final = np.dtype(
    [
        ("vertices", np.int64),
        ("unreached", np.int64),  # The block's passable vertices that are in no node yet.
        ("cost", np.float32),  # The estimated path length in voxels, with `penalty`.
        ("penalty", np.int16),
        ("parent", np.int16),
        ("x", np.int16),  # The vertex that represents the node.
        ("y", np.int16),
        ("z", np.int16),
        ("steps", np.int16, 3),  # The blocks that the path crosses along each axis.
        ("is_narrow", np.bool_),
    ],
    align=True,
)
_CENTRAL_BITS: Final = np.argsort(
    [sum(((bit >> shift & 3) - 1.6) ** 2 for shift in (0, 2, 4)) for bit in range(64)],
    kind="stable",
)


@compile_kernel
def find_nearest_vertex(window: Integers, point: Vector) -> tuple[bool, Index]:
    """Return whether a passable vertex is within two voxels of `point`, and the nearest."""
    nearest, least = (0, 0, 0), 4.0
    for index in range(64):
        x = math.floor(point[0]) + index % 4 - 1
        y = math.floor(point[1]) + index // 4 % 4 - 1
        z = math.floor(point[2]) + index // 16 - 1
        squared = (x - point[0]) ** 2 + (y - point[1]) ** 2 + (z - point[2]) ** 2
        if squared < least and (
            find_passable_vertices(window, x >> 2, y >> 2, z >> 2) & get_bit(x, y, z)
        ):
            nearest, least = (x, y, z), squared
    return least < 4.0, nearest


@compile_kernel
def _fill_node(node: Record, block: Index, vertices: int, passable: int, narrow: int) -> None:
    """Grow `vertices` within `passable`, and select a central vertex, outside `narrow` if any."""
    previous = 0
    while vertices not in (previous, passable):
        previous = vertices
        for axis in range(3):
            vertices |= (shift_up(vertices, 0, axis) | shift_down(vertices, 0, axis)) & passable
    node.vertices, node.unreached = vertices, passable & ~vertices
    node.is_narrow = vertices & ~narrow == 0
    candidates = vertices if node.is_narrow else vertices & ~narrow
    for bit in _CENTRAL_BITS:
        if candidates >> bit & 1:
            node.x, node.y = 4 * block[0] + (bit & 3), 4 * block[1] + (bit >> 2 & 3)
            node.z = 4 * block[2] + (bit >> 4)
            break


@compile_kernel
def build_tree(window: Integers, point: Vector, extent: Index) -> Records:
    """Return the cheapest nodes inside the box from 0 to `extent`; the first holds `point`."""
    nodes = np.zeros(_MAX_NODE_COUNT, _NODE)
    is_found, (x, y, z) = find_nearest_vertex(window, point)
    if not is_found:
        return nodes[:0]
    latest_nodes = np.full(BLOCK_COUNT, -1, np.int16)
    root = x >> 2, y >> 2, z >> 2
    passable = find_passable_vertices(window, *root)
    _fill_node(nodes[0], root, get_bit(x, y, z), passable, find_narrow_vertices(window, *root))
    latest_nodes[get_slot(*root)], count, queue = 0, 1, [0]
    while queue and count <= _MAX_NODE_COUNT - 12:
        index = heapq.heappop(queue) & 0xFFFF
        parent = nodes[index]
        for direction in range(6):
            axis, sign = direction >> 1, 2 * (direction & 1) - 1
            block = (
                (parent.x >> 2) + sign * (axis == 0),
                (parent.y >> 2) + sign * (axis == 1),
                (parent.z >> 2) + sign * (axis == 2),
            )
            if 4 * block[axis] >= extent[axis] if sign > 0 else block[axis] < 0:
                continue
            slot = get_slot(*block)
            entries = window[slot, FREE] & (
                shift_up(0, parent.vertices, axis)
                if sign > 0
                else shift_down(0, parent.vertices, axis)
            )
            if not entries:
                continue
            if latest_nodes[slot] < 0:
                passable = find_passable_vertices(window, *block)
            else:
                passable = nodes[latest_nodes[slot]].unreached
            while entries & passable and count < _MAX_NODE_COUNT:
                entries &= passable
                node, narrow = nodes[count], find_narrow_vertices(window, *block)
                _fill_node(node, block, entries & -entries, passable, narrow)
                _link_node(node, parent, axis)
                node.parent, latest_nodes[slot], passable = index, count, node.unreached
                heapq.heappush(queue, int(16 * node.cost) << 16 | count)
                count += 1
    return nodes[:count]


@compile_kernel
def _link_node(node: Record, parent: Record, axis: int) -> None:
    """The norm of the step counts is the length of a straight path, whatever its direction."""
    squared = 0
    for index in range(3):
        node.steps[index] = parent.steps[index] + (index == axis)
        squared += node.steps[index] ** 2
    node.penalty = parent.penalty + _NARROW_PENALTY * node.is_narrow
    node.cost = 4 * math.sqrt(squared) + node.penalty


@compile_kernel
def find_first_reachable(
    window: Integers, tree: Records, center: Vector, points: Doubles
) -> tuple[int, int]:
    """Return the first of `points` that is in a node and that node, or `len(points)` and 0."""
    for index in range(len(points)):
        point = points[index, 0], points[index, 1], points[index, 2]
        dx, dy, dz = point[0] - center[0], point[1] - center[1], point[2] - center[2]
        if max(abs(dx), abs(dy)) > REACH[0] or abs(dz) > REACH[2]:
            continue
        is_found, (x, y, z) = find_nearest_vertex(window, point)
        for node in range(len(tree) if is_found else 0):
            differences = (tree[node].x ^ x) | (tree[node].y ^ y) | (tree[node].z ^ z)
            if differences >> 2 == 0 and tree[node].vertices & get_bit(x, y, z):
                return index, node
    return len(points), 0


def trace_branch(tree: Records, node: int) -> Doubles:
    """Return the vertices of the nodes from the root to `node`."""
    indices, parents = [node], tree["parent"]
    while indices[-1]:
        indices.append(int(parents[indices[-1]]))
    nodes = tree[indices[::-1]]
    return np.stack([nodes["x"], nodes["y"], nodes["z"]], axis=1).astype(np.float64)
