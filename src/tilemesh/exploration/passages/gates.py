"""The way into a passage that has a surface close below it, as where a slab hangs down.

Such a passage is entered from one side. Its gate is the point below the ceiling at which that way
starts. A follower would otherwise fly below the surface, which its level camera does not show.
"""

import math
from typing import Final

from tilemesh.exploration.blocks import CROSSED, OCCUPIED, has_state
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers, Record

GATE_DEPTH: Final = 3
"""Below the slab's height. Like all lengths here, it is in voxels."""
_LOW_DEPTH: Final = 5
"""The finder seldom sees the top of a surface this near to the slab, only the space above."""
_MAX_DEPTH: Final = 14
_OPEN_DEPTH: Final = 9
_MIN_OBSTRUCTED_SHARE: Final = 0.1
_HEADING_COUNT: Final = 24
_MAX_DISTANCE: Final = 28
_OPEN_LENGTH: Final = 3


@compile_kernel
def _is_obstructed(window: Integers, x: int, y: int, z: int) -> bool:
    """Return whether a surface may be just below the slab at `z`, or hangs above free space."""
    has_surface = False
    for depth in range(2, _MAX_DEPTH):
        is_free = has_state(window, CROSSED, x, y, z - depth)
        has_surface |= has_state(window, OCCUPIED, x, y, z - depth)
        if has_surface if is_free else depth <= _LOW_DEPTH:
            return True
    return False


@compile_kernel
def _measure_way(window: Integers, x: float, y: float, z: int, dx: float, dy: float) -> int:
    """Return the free distance below the slab at `z` to space that is open downward, or 0."""
    open_length = 0
    for distance in range(1, _MAX_DISTANCE):
        i, j, depth = math.floor(x + distance * dx), math.floor(y + distance * dy), GATE_DEPTH
        while depth < _OPEN_DEPTH and has_state(window, CROSSED, i, j, z - depth):
            depth += 1
        if depth == GATE_DEPTH:
            break
        open_length = open_length + 1 if depth == _OPEN_DEPTH else 0
        if open_length == _OPEN_LENGTH:
            return distance
    return 0


@compile_kernel
def needs_gate(window: Integers, passage: Record, z: int) -> bool:
    start, stop, obstructed_count = passage.start, passage.stop, 0
    for i in range(start[0], stop[0]):
        for j in range(start[1], stop[1]):
            obstructed_count += _is_obstructed(window, i, j, z)
    area = (stop[0] - start[0]) * (stop[1] - start[1])
    return bool(obstructed_count > _MIN_OBSTRUCTED_SHARE * area)


@compile_kernel
def set_gate(window: Integers, passage: Record, z: int) -> bool:
    """Give `passage` through the slab at `z` the nearest gate if it needs one.

    Return False if it needs one and `window` shows none.
    """
    if not needs_gate(window, passage, z):
        return True
    start, stop = passage.start, passage.stop
    x, y, least = (start[0] + stop[0]) / 2, (start[1] + stop[1]) / 2, _MAX_DISTANCE
    for index in range(_HEADING_COUNT):
        angle = index * math.tau / _HEADING_COUNT
        dx, dy = math.cos(angle), math.sin(angle)
        distance = _measure_way(window, x, y, z, dx, dy)
        if 0 < distance < least:
            passage.gate[0], passage.gate[1] = round(distance * dx), round(distance * dy)
            least = distance
    return least < _MAX_DISTANCE
