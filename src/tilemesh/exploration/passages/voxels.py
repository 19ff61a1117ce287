"""Finds passages in a drone's voxel map, and enters those of others into it.

A drone's lattice starts up to one voxel before the sector grid's, so each conversion between the
two removes one voxel from a box.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Index, Mask
from tilemesh.exploration.blocks import (
    CROSSED,
    FREE,
    OCCUPIED,
    OUTDOORS,
    REACH,
    THIN,
    count_bits,
    get_box_mask,
    get_slot,
    has_state,
)
from tilemesh.exploration.passages.gates import needs_gate, set_gate
from tilemesh.exploration.passages.table import PASSAGE
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Record, Records
from tilemesh.protocol.geometry import Vector

SLAB_OPERATIONS: Final = 250_000
BLOCK_OPERATIONS: Final = 30
_SEARCH_RADIUS: Final = 32
_MAX_RUN: Final = 14
"""A box extends at most this far from its slab."""
_MIN_RUNS: Final = (9, 3)
"""Each is tried, since a wide box is seldom seen at its full height."""
_BOXES_PER_RUN: Final = 2
_MIN_SIDE: Final = 4
_SMALL_OPENING_RADIUS: Final = 8
_MIN_EXIT_HEIGHT: Final = 6
"""From a lower box in a small opening, a follower's camera shows it no way onto the floor."""
_BOX_SPACING: Final = 6
_MAX_HINT_COUNT: Final = 3
_MIN_HINT_RUN: Final = 5
"""The free voxels before the slab. Fewer are left above a slab that hangs down."""
_MIN_HINT_SIDE: Final = 3
_BLOCKED_MARGIN: Final = 8
_MIN_OBSTACLE_VOXELS: Final = 4
"""Fewer occupied voxels can be outliers. They stay occupied, but do not block the whole box."""


@compile_kernel
def _find_large_rectangle(mask: Mask) -> tuple[int, int, int, int]:
    """Return the largest square of `mask`, grown on each side, as x0, y0, x1, y1."""
    size = len(mask)
    sides, side, x1, y1 = np.zeros((size + 1, size + 1), np.uint8), 0, 0, 0
    for i in range(size):
        for j in range(size):
            if mask[i, j]:
                sides[i + 1, j + 1] = 1 + min(sides[i, j], sides[i + 1, j], sides[i, j + 1])
                if sides[i + 1, j + 1] > side:
                    side, x1, y1 = int(sides[i + 1, j + 1]), i + 1, j + 1
    x0, y0 = x1 - side, y1 - side
    while side and x1 < size and mask[x1, y0:y1].all():
        x1 += 1
    while side and x0 > 0 and mask[x0 - 1, y0:y1].all():
        x0 -= 1
    while side and y1 < size and mask[x0:x1, y1].all():
        y1 += 1
    while side and y0 > 0 and mask[x0:x1, y0 - 1].all():
        y0 -= 1
    return x0, y0, x1, y1


@compile_kernel
def _count_run(
    window: Integers, labels: Bytes, state: int, x: int, y: int, z: int, step: int
) -> int:
    """Count the indoor voxels from `z` on that have `state` and are not beside a thin object."""
    for count in range(_MAX_RUN):
        height = z + step * count
        if not has_state(window, state, x, y, height):
            return count
        if labels[get_slot(x >> 2, y >> 2, height >> 2)] & (OUTDOORS | THIN):
            return count
    return _MAX_RUN


@compile_kernel
def _is_opening_small(window: Integers, x: int, y: int, z: int) -> bool:
    """Return whether the slab at `z` is seen close by on all four sides of (x, y)."""
    for dx, dy in ((1, 0), (-1, 0), (0, 1), (0, -1)):
        has_rim = False
        for step in range(1, _SMALL_OPENING_RADIUS + 1):
            for height in range(z - 1, z + 1):
                has_rim |= has_state(window, OCCUPIED, x + step * dx, y + step * dy, height)
        if not has_rim:
            return False
    return True


@compile_kernel
def find_passages(
    window: Integers, labels: Bytes, point: Vector, extent: Index, z: int, margin: int
) -> Records:
    """Return free boxes near `point` through the slab at `z`, less `margin` on their sides."""
    size = 2 * _SEARCH_RADIUS
    x, y = int(point[0]) - _SEARCH_RADIUS, int(point[1]) - _SEARCH_RADIUS
    below, above = np.zeros((size, size), np.uint8), np.zeros((size, size), np.uint8)
    for i in range(max(-x, 0), min(extent[0] - x, size)):
        for j in range(max(-y, 0), min(extent[1] - y, size)):
            above[i, j] = _count_run(window, labels, FREE, x + i, y + j, z, 1)
            if above[i, j]:
                below[i, j] = _count_run(window, labels, FREE, x + i, y + j, z - 1, -1)
    passages, count = np.zeros(len(_MIN_RUNS) * _BOXES_PER_RUN, PASSAGE), 0
    for run in _MIN_RUNS:
        mask = (above > run) & (below >= run)
        for _ in range(_BOXES_PER_RUN):
            x0, y0, x1, y1 = _find_large_rectangle(mask)
            if min(x1 - x0, y1 - y0) < _MIN_SIDE + 2 * margin:
                break
            start, stop = passages[count].start, passages[count].stop
            start[0], stop[0] = x + x0 + margin, x + x1 - 1 - margin
            start[1], stop[1] = y + y0 + margin, y + y1 - 1 - margin
            start[2], stop[2] = z - below[x0:x1, y0:y1].min(), z + above[x0:x1, y0:y1].min() - 1
            i, j = x + (x0 + x1) // 2, y + (y0 + y1) // 2
            if stop[2] >= z + _MIN_EXIT_HEIGHT or not _is_opening_small(window, i, j, z):
                count += set_gate(window, passages[count], z)
            x0, y0 = max(x0 - _BOX_SPACING, 0), max(y0 - _BOX_SPACING, 0)
            mask[x0 : x1 + _BOX_SPACING, y0 : y1 + _BOX_SPACING] = False
    return passages[:count]


@compile_kernel
def find_hints(
    window: Integers, labels: Bytes, point: Vector, extent: Index, z: int, direction: int
) -> Records:
    """Return flat boxes near `point` in which the slab at `z` is missing.

    The camera shows that from about 1 m farther away than it shows the space beyond the slab.
    One that needs a gate is left out, since its way may be too narrow.
    """
    size = 2 * _SEARCH_RADIUS
    x, y = int(point[0]) - _SEARCH_RADIUS, int(point[1]) - _SEARCH_RADIUS
    mask = np.zeros((size, size), np.bool_)
    for i in range(max(-x, 0), min(extent[0] - x, size)):
        for j in range(max(-y, 0), min(extent[1] - y, size)):
            run = _count_run(window, labels, CROSSED, x + i, y + j, z, -direction)
            mask[i, j] = run >= _MIN_HINT_RUN
    hints, count = np.zeros(_MAX_HINT_COUNT, PASSAGE), 0
    for _ in range(_MAX_HINT_COUNT):
        hint = hints[count]
        x0, y0, x1, y1 = _find_large_rectangle(mask)
        if min(x1 - x0, y1 - y0) < _MIN_HINT_SIDE:
            break
        hint.start[0], hint.start[1], hint.start[2] = x + x0, y + y0, z
        hint.stop[0], hint.stop[1], hint.stop[2] = x + x1, y + y1, z + 1
        count += direction < 0 or not needs_gate(window, hint, z)
        x0, y0 = max(x0 - _BOX_SPACING, 0), max(y0 - _BOX_SPACING, 0)
        mask[x0 : x1 + _BOX_SPACING, y0 : y1 + _BOX_SPACING] = False
    return hints[:count]


@compile_kernel
def _crop_box(passage: Record, point: Vector, margin: int) -> tuple[Index, Index]:
    """Return the part of a box that is in the drone's window, less `margin`. It may be empty."""
    (x, y, z), low, high = point, passage.start, passage.stop
    start = (
        max(low[0] + 1 + margin, int(x) - REACH[0]),
        max(low[1] + 1 + margin, int(y) - REACH[1]),
        max(low[2] + 1 + margin, int(z) - REACH[2]),
    )
    stop = (
        min(high[0] - margin, int(x) + REACH[0]),
        min(high[1] - margin, int(y) + REACH[1]),
        min(high[2] - margin, int(z) + REACH[2]),
    )
    is_empty = start[0] >= stop[0] or start[1] >= stop[1] or start[2] >= stop[2]
    return ((0, 0, 0), (0, 0, 0)) if is_empty else (start, stop)


@compile_kernel
def block_passages(
    window: Integers, labels: Bytes, point: Vector, passages: Records, margin: int
) -> int:
    """Block the passages in which the drone has seen an obstacle; return the blocks visited."""
    block_count = 0
    for passage in passages:
        start, stop = _crop_box(passage, point, margin)
        # A box ends at the floor and the ceiling, which noise moves by a voxel.
        start, stop = (start[0], start[1], start[2] + 1), (stop[0], stop[1], stop[2] - 1)
        count = 0
        for x in range(start[0] >> 2, stop[0] + 3 >> 2 if start[2] < stop[2] else 0):
            for y in range(start[1] >> 2, stop[1] + 3 >> 2):
                for z in range(start[2] >> 2, stop[2] + 3 >> 2):
                    slot = get_slot(x, y, z)
                    occupied = window[slot, OCCUPIED] & get_box_mask(x, y, z, start, stop)
                    weight = _MIN_OBSTACLE_VOXELS if labels[slot] & THIN else 1
                    count, block_count = count + weight * count_bits(occupied), block_count + 1
        if count >= _MIN_OBSTACLE_VOXELS and not passage.is_blocked:
            passage.is_blocked, passage.is_marked, passage.heard_at = True, True, -math.inf
    return block_count


@compile_kernel
def mark_passages(
    window: Integers, point: Vector, passages: Records, margin: int, is_trusted: bool
) -> tuple[int, bool]:
    """Mark the open passages as free; return the blocks visited, and whether any were cleared.

    A box that is no longer trusted becomes unknown again. So does the space around a newly blocked
    one, since what the drone has seen there may be as outdated.
    """
    block_count, has_cleared = 0, False
    for is_free in (False, True):
        for passage in passages:
            is_open = is_trusted and not passage.is_blocked
            if is_open != is_free or not (is_free or passage.is_marked):
                continue
            inset = margin if is_free else -_BLOCKED_MARGIN * passage.is_blocked
            start, stop = _crop_box(passage, point, inset)
            passage.is_marked = is_free and (passage.is_marked or start != stop)
            for x in range(start[0] >> 2, stop[0] + 3 >> 2):
                for y in range(start[1] >> 2, stop[1] + 3 >> 2):
                    for z in range(start[2] >> 2, stop[2] + 3 >> 2):
                        masks, box = window[get_slot(x, y, z)], get_box_mask(x, y, z, start, stop)
                        masks[FREE] &= ~box
                        masks[FREE] |= box * is_free & ~masks[OCCUPIED]
                        block_count, has_cleared = block_count + 1, has_cleared or not is_free
    return block_count, has_cleared
