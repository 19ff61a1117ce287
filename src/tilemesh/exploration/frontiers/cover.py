"""Tells the covered cells from those at an outer wall, and from the open air."""

from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Index, Words
from tilemesh.exploration.frontiers.cells import EDGE, SEEN, SURFACE, TOUCHED, get_strides
from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.model.kernel import Bytes

COVERED: Final = 0
LOW_WALL: Final = 1
"""Outdoors beside a wall at the height of the entrance, where other doors are."""
HIGH_SURFACE: Final = 2
"""Outdoors beside a higher wall or above a roof, which may have a hole."""
LOW_AIR: Final = 3
"""Open air at the height of the entrance, which may lead to another building."""
HIGH_AIR: Final = 4
"""Any other open air, and the space under terrain."""
_NEAR_REACH: Final = 3
_ROOM_REACH: Final = 7


@compile_kernel
def find_sky_levels(flags: Bytes, shape: Index, entrance: int) -> Words:
    """Return, by column, the level from which on it is outdoors, or the level count.

    The outdoors has no surface above it, and connects to the entrance or to a side of the box.
    """
    width, depth, height = shape
    area = width * depth
    lows, highs = np.full(area, height, np.uint16), np.zeros(area, np.uint16)
    for column in range(area):
        for level in range(height - 2, 0, -1):
            value = flags[column + area * level]
            if value & SURFACE:
                break
            if value & TOUCHED:
                lows[column], highs[column] = level, max(highs[column], level)
    stack = [c for c in range(area) if c % width in (1, width - 2) or c // width in (1, depth - 2)]
    stack.append(entrance % area)
    sky_levels = np.full(area, height, np.uint16)
    for column in stack:
        sky_levels[column] = lows[column]
    while stack:
        column = stack.pop()
        for other in (column - 1, column + 1, column - width, column + width):
            if (
                sky_levels[column] < height
                and sky_levels[other] == height
                and max(lows[column], lows[other]) <= min(highs[column], highs[other])
            ):
                sky_levels[other] = lows[other]
                stack.append(other)
    return sky_levels


@compile_inline_kernel
def is_under_sky(sky_levels: Words, cell: int) -> bool:
    return bool(cell // len(sky_levels) >= sky_levels[cell % len(sky_levels)])


@compile_inline_kernel
def _has_surface(flags: Bytes, cell: int, stride: int, reach: int) -> bool:
    """Return whether a surface follows `cell` in the box, within `reach` steps of `stride`."""
    for other in range(cell + stride, cell + stride * (reach + 1), stride):
        if flags[other] & SURFACE or flags[other] & (SEEN | TOUCHED) == SEEN:
            return bool(flags[other] & SURFACE)
    return False


@compile_inner_kernel
def is_above_roof(flags: Bytes, shape: Index, cell: int, roof_level: int) -> bool:
    """Return whether `cell` is probably sky that is seen through a hole, although walls hide it."""
    area = shape[0] * shape[1]
    return cell // area >= roof_level and not _has_surface(flags, cell, area, _ROOM_REACH)


@compile_inner_kernel
def _is_near_wall(flags: Bytes, shape: Index, cell: int) -> bool:
    """A wall fills three cells above each other, unlike the ground."""
    area, x, y = shape[0] * shape[1], cell % shape[0], cell // shape[0] % shape[1]
    for j in range(max(y - _NEAR_REACH, 0), min(y + _NEAR_REACH + 1, shape[1])):
        for i in range(max(x - _NEAR_REACH, 0), min(x + _NEAR_REACH + 1, shape[0])):
            other = cell + i - x + shape[0] * (j - y)
            if flags[other] & flags[other - area] & flags[other + area] & SURFACE:
                return True
    return False


@compile_inline_kernel
def _is_beside_sky(shape: Index, sky_levels: Words, cell: int) -> bool:
    is_beside = False
    for stride in (-1, 1, -shape[0], shape[0], len(sky_levels)):
        is_beside |= is_under_sky(sky_levels, cell + stride)
    return is_beside


@compile_inner_kernel
def _is_outdoors(flags: Bytes, shape: Index, sky_levels: Words, cell: int) -> bool:
    """A cell that holds an outer wall or the ground is on the side that its edges lead to."""
    if is_under_sky(sky_levels, cell):
        return True
    for direction in range(6):
        other = cell + get_strides(shape)[direction >> 1] * (2 * (direction & 1) - 1)
        has_edge = flags[min(cell, other)] & EDGE << (direction >> 1)
        if has_edge and not _is_beside_sky(shape, sky_levels, other):
            return False
    return _is_beside_sky(shape, sky_levels, cell)


@compile_inner_kernel
def classify_cell(flags: Bytes, shape: Index, sky_levels: Words, cell: int, entrance: int) -> int:
    """Return `COVERED` or one of the classes after it."""
    area, has_surface = len(sky_levels), flags[cell] & SURFACE != 0
    height = cell // area - entrance // area
    wall_count = 0
    for stride in (-1, 1, -shape[0], shape[0]):
        wall_count += _has_surface(flags, cell, stride, _ROOM_REACH)
    holds_floor = has_surface and not flags[cell - area] & TOUCHED
    if height < -1 and not (holds_floor or _has_surface(flags, cell, -area, _ROOM_REACH)):
        return COVERED if wall_count == 4 and not has_surface else HIGH_AIR
    if not _is_outdoors(flags, shape, sky_levels, cell) or (wall_count == 4 and not has_surface):
        return COVERED
    is_at_wall = _is_near_wall(flags, shape, cell)
    if abs(height) < 2:
        return LOW_WALL if is_at_wall else LOW_AIR
    is_at_roof = height > 0 and _has_surface(flags, cell, -area, min(_NEAR_REACH, height - 1))
    return HIGH_SURFACE if is_at_wall or is_at_roof else HIGH_AIR
