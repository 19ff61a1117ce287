"""Tells the covered cells from those at an outer wall, and from the open air."""

from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Index, Words
from tilemesh.exploration.frontiers.cells import EDGE, SEEN, SURFACE, TOUCHED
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
def classify_cell(flags: Bytes, shape: Index, sky_levels: Words, cell: int, entrance: int) -> int:
    """A cell that holds an outer wall is on the side that its edges lead to."""
    area, has_surface = len(sky_levels), flags[cell] & SURFACE != 0
    height = cell // area - entrance // area
    is_at_sky = is_at_room = is_at_wall = False
    wall_count = 0
    for direction in range(4):
        axis = direction >> 1
        stride = (shape[0] if axis else 1) * (2 * (direction & 1) - 1)
        has_edge = flags[min(cell, cell + stride)] & EDGE << axis != 0
        if is_under_sky(sky_levels, cell + stride):
            is_at_sky |= has_edge or has_surface
        else:
            is_at_room |= has_edge and has_surface and not flags[cell + stride] & SURFACE
        wall_count += _has_surface(flags, cell, stride, _ROOM_REACH)
        is_at_wall |= _has_surface(flags, cell, stride, _NEAR_REACH) and (
            cell + 2 * area < len(flags) and _has_surface(flags, cell + area, stride, _NEAR_REACH)
        )
    holds_floor = has_surface and not flags[cell - area] & TOUCHED
    if height < -1 and not (holds_floor or _has_surface(flags, cell, -area, _ROOM_REACH)):
        return COVERED if wall_count == 4 and not has_surface else HIGH_AIR
    is_outdoors = is_under_sky(sky_levels, cell) or (is_at_sky and not is_at_room)
    if not is_outdoors or (wall_count == 4 and not has_surface):
        return COVERED
    if abs(height) < 2:
        return LOW_WALL if is_at_wall else LOW_AIR
    is_at_roof = height > 0 and _has_surface(flags, cell, -area, min(_NEAR_REACH, height - 1))
    return HIGH_SURFACE if is_at_wall or is_at_roof else HIGH_AIR
