"""Bit-parallel operations on a toroidal window of voxel blocks.

A block is 4 x 4 x 4 voxels in one 64-bit mask, with voxel (x, y, z) at bit x + 4 y + 16 z. The
window holds a `FREE` and an `OCCUPIED` mask per block; a voxel in neither is unknown. A vertex has
the index of the voxel whose minimum corner it is.
"""

from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Index
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers

OCCUPIED: Final = 0
FREE: Final = 1
CROSSED: Final = -1
"""The free voxels, and those that rays without a reading have probably passed: they need no
further view, but may hold a dark surface. In a window with only two masks, this is `FREE`."""
THIN: Final = 1
"""A label of a block: it holds an object that a frame can miss."""
OUTDOORS: Final = 2
FACADE: Final = 4
WINDOW_SHAPE: Final = (32, 32, 16)
REACH: Final = (56, 56, 27)
"""The voxels within this distance of the drone are inside its window."""
BLOCK_COUNT: Final = 32 * 32 * 16


def _create_range_masks() -> Integers:
    masks = np.zeros((3, 5, 5), np.uint64)
    for axis, start, stop in np.ndindex(3, 5, 5):
        bits = [bit for bit in range(64) if start <= (bit >> 2 * axis) & 3 < stop]
        masks[axis, start, stop] = sum(1 << bit for bit in bits)
    return masks.view(np.int64)


_RANGE_MASKS: Final = _create_range_masks()
"""[axis, start, stop]: the voxels of a block whose coordinate on `axis` is in that range."""


@compile_kernel
def get_slot(x: int, y: int, z: int) -> int:
    """Return the index in the window of the block at block coordinates (x, y, z)."""
    return (x & 31) << 9 | (y & 31) << 4 | z & 15


@compile_kernel
def get_bit(x: int, y: int, z: int) -> int:
    """Return the mask of one voxel in its block."""
    return 1 << (x & 3 | (y & 3) << 2 | (z & 3) << 4)


@compile_kernel
def has_state(window: Integers, state: int, x: int, y: int, z: int) -> bool:
    return bool(window[get_slot(x >> 2, y >> 2, z >> 2), state] & get_bit(x, y, z))


@compile_kernel
def count_bits(mask: int) -> int:
    mask -= (mask >> 1) & 0x5555555555555555
    mask = (mask & 0x3333333333333333) + ((mask >> 2) & 0x3333333333333333)
    return (((mask + (mask >> 4)) & 0x0F0F0F0F0F0F0F0F) * 0x0101010101010101) >> 56 & 127


@compile_kernel
def shift_up(mask: int, lower_mask: int, axis: int) -> int:
    """Move `mask` by one voxel along `axis`, filling in from the block before it."""
    stride, first = 1 << 2 * axis, int(_RANGE_MASKS[axis, 0, 1])
    return (mask << stride) & ~first | (lower_mask >> 3 * stride) & first


@compile_kernel
def shift_down(mask: int, upper_mask: int, axis: int) -> int:
    """Move `mask` by one voxel against `axis`, filling in from the block after it."""
    stride, last = 1 << 2 * axis, int(_RANGE_MASKS[axis, 3, 4])
    return (mask >> stride) & ~last | (upper_mask << 3 * stride) & last


@compile_kernel
def get_box_mask(x: int, y: int, z: int, start: Index, stop: Index) -> int:
    """Return the voxels from `start` up to `stop` in a block that intersects them."""
    return int(
        _RANGE_MASKS[0, max(start[0] - 4 * x, 0), min(stop[0] - 4 * x, 4)]
        & _RANGE_MASKS[1, max(start[1] - 4 * y, 0), min(stop[1] - 4 * y, 4)]
        & _RANGE_MASKS[2, max(start[2] - 4 * z, 0), min(stop[2] - 4 * z, 4)]
    )


@compile_kernel
def find_passable_vertices(window: Integers, x: int, y: int, z: int) -> int:
    """Return the vertices of a block whose eight voxels are all free."""
    plane = lower_plane = 0
    for block_z in range(z - 1, z + 1):
        row = lower_row = 0
        for block_y in range(y - 1, y + 1):
            mask = window[get_slot(x, block_y, block_z), FREE]
            lower_row, row = row, shift_up(mask, window[get_slot(x - 1, block_y, block_z), FREE], 0)
            row &= mask
        lower_plane, plane = plane, row & shift_up(row, lower_row, 1)
    return plane & shift_up(plane, lower_plane, 2)


@compile_kernel
def _dilate_axis(masks: Index, axis: int) -> int:
    lower, mask, upper = masks
    shifted = shift_up(mask, lower, axis)
    shifted_twice = shift_up(shifted, shift_up(lower, 0, axis), axis)
    return mask | shift_down(mask, upper, axis) | shifted | shifted_twice


@compile_kernel
def find_narrow_vertices(window: Integers, x: int, y: int, z: int) -> int:
    """Return the vertices of a block with an occupied voxel among their nearest 4 x 4 x 4."""
    planes = rows = (x, y, z)  # Each loop replaces all three items.
    for block_x in range(x - 1, x + 2):
        for block_y in range(y - 1, y + 2):
            column = (
                window[get_slot(block_x, block_y, z - 1), OCCUPIED],
                window[get_slot(block_x, block_y, z), OCCUPIED],
                window[get_slot(block_x, block_y, z + 1), OCCUPIED],
            )
            rows = rows[1], rows[2], _dilate_axis(column, 2)
        planes = planes[1], planes[2], _dilate_axis(rows, 1)
    return _dilate_axis(planes, 0)


@compile_kernel
def find_frontier_voxels(window: Integers, x: int, y: int, z: int) -> int:
    """Return the unknown voxels of a block that touch a crossed voxel and no occupied one."""
    slot = get_slot(x, y, z)
    crossed = window[slot, CROSSED]
    frontier = int(~(crossed | window[slot, OCCUPIED]))
    if frontier:
        frontier &= (
            shift_up(crossed, window[get_slot(x - 1, y, z), CROSSED], 0)
            | shift_down(crossed, window[get_slot(x + 1, y, z), CROSSED], 0)
            | shift_up(crossed, window[get_slot(x, y - 1, z), CROSSED], 1)
            | shift_down(crossed, window[get_slot(x, y + 1, z), CROSSED], 1)
            | shift_up(crossed, window[get_slot(x, y, z - 1), CROSSED], 2)
            | shift_down(crossed, window[get_slot(x, y, z + 1), CROSSED], 2)
        )
    return frontier & ~find_narrow_vertices(window, x, y, z) if frontier else 0
