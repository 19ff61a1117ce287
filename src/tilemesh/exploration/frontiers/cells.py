"""The cells of 4 x 4 x 4 voxels in which a swarm shares its free space, and the flags of each.

A cell is a block of a drone's voxel map. Unlike a sector, it is too small to hold a room, and its
edges lead through doors and up stairs. Every flag only ever gets set, so maps merge by a bitwise
or. All of it is advisory: a drone flies only through the voxels that it has seen itself.

Cell ids increase along x, then y, then z. The outermost cells are padding, which has no edges.
"""

from typing import Final

from tilemesh.exploration.arrays import Index
from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import Bytes, Record

EDGE: Final = 1
"""Shifted by the axis: a drone can fly to the next cell on that axis."""
SURFACE: Final = 1 << 3
TOUCHED: Final = 1 << 4
"""A scout has seen a part of the cell."""
SEEN: Final = 1 << 5
"""A scout has seen no frontier in the cell. Without `TOUCHED`, the cell is outside the box."""
VISITED: Final = 1 << 6
"""A scout has looked all around from the cell, so another visit would show nothing."""
OPENING: Final = 1 << 7
"""A line of sight leads from the cell to a frontier that no edge leads to, as behind a door.

On a cell without edges, it marks a frontier that only a probe has found.
"""
CELL_VOXELS: Final = 4


@compile_kernel
def get_cell(shape: Index, x: int, y: int, z: int) -> int:
    """Return the cell that is nearest to a voxel."""
    column = min(max(x >> 2, 0) + 1, shape[0] - 2)
    row = min(max(y >> 2, 0) + 1, shape[1] - 2)
    return column + shape[0] * (row + shape[1] * min(max(z >> 2, 0) + 1, shape[2] - 2))


@compile_inline_kernel
def get_node_cell(shape: Index, node: Record) -> int:
    return get_cell(shape, node.x + 0, node.y + 0, node.z + 0)


@compile_kernel
def get_cell_center(shape: Index, cell: int) -> Index:
    """Return the middle of `cell`, in voxels."""
    row = cell // shape[0]
    return 4 * (cell % shape[0]) - 2, 4 * (row % shape[1]) - 2, 4 * (row // shape[1]) - 2


@compile_inline_kernel
def get_strides(shape: Index) -> Index:
    return 1, shape[0], shape[0] * shape[1]


@compile_inline_kernel
def is_frontier(value: int) -> bool:
    return value & (TOUCHED | SEEN) == TOUCHED


@compile_inline_kernel
def is_wide_frontier(value: int) -> bool:
    """The others are mostly pockets at surfaces."""
    return value & (TOUCHED | SEEN | SURFACE | OPENING) == TOUCHED


@compile_inline_kernel
def has_edges(flags: Bytes, shape: Index, cell: int) -> bool:
    lower = flags[cell - 1] & EDGE | flags[cell - shape[0]] & EDGE << 1
    return bool(flags[cell] & 7 * EDGE | lower | flags[cell - shape[0] * shape[1]] & EDGE << 2)
