"""The way to a passage that a surface hides, as a slab does that hangs down below its opening.

A breadth-first search runs from the passage through cells of 2 x 2 x 2 voxels. It takes unknown
space for free, so each plan corrects the last one by what the drone has seen since.

Not adopted. It gained 0.1 s a floor, and nothing once passages had gates.
See journal/exploration/decisions/climb.md.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Index
from tilemesh.exploration.blocks import OCCUPIED, REACH, count_bits, get_slot, has_state
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Record
from tilemesh.protocol.geometry import Vector

DETOUR_OPERATIONS: Final = 600_000
MAX_DISTANCE: Final = 40.0
"""In voxels. The surfaces at a farther passage are not seen yet."""
_SIDE: Final = REACH[0] - 2
_HEIGHT: Final = 7
"""These two are in cells."""
_BLOCKED: Final = 255
_UNREACHED: Final = 254
_STEP_COST: Final = 1.7
"""Below the 2 voxels of a step, since a drone also flies diagonally."""


class Detour(NamedTuple):
    step_counts: Bytes
    """By cell, to the passage. It is empty where there is no detour."""
    origin: Index
    cost: float
    """From the passage to the goal."""


NO_DETOUR: Final = Detour(np.zeros((0, 0, 0), np.uint8), (0, 0, 0), 0.0)


@compile_kernel
def is_obstructed(window: Integers, start: Vector, end: Vector) -> bool:
    dx, dy, dz = end[0] - start[0], end[1] - start[1], end[2] - start[2]
    step_count = int(2 * math.sqrt(dx * dx + dy * dy + dz * dz)) + 1
    for step in range(1, step_count):
        share = step / step_count
        x, y, z = start[0] + share * dx, start[1] + share * dy, start[2] + share * dz
        if has_state(window, OCCUPIED, math.floor(x), math.floor(y), math.floor(z)):
            return True
    return False


@compile_kernel
def _block_cells(window: Integers, origin: Index, step_counts: Bytes) -> None:
    i, j, k = origin
    for x in range(i >> 2, (i + 2 * _SIDE + 3) >> 2):
        for y in range(j >> 2, (j + 2 * _SIDE + 3) >> 2):
            for z in range(k >> 2, (k + 2 * _HEIGHT + 3) >> 2):
                occupied = window[get_slot(x, y, z), OCCUPIED]
                while occupied:
                    bit = count_bits((occupied & -occupied) - 1)
                    occupied &= occupied - 1
                    u, v = 4 * x + (bit & 3) - i >> 1, 4 * y + (bit >> 2 & 3) - j >> 1
                    w = 4 * z + (bit >> 4) - k >> 1
                    if 0 <= u < _SIDE and 0 <= v < _SIDE and 0 <= w < _HEIGHT:
                        step_counts[u, v, w] = _BLOCKED


@compile_kernel
def plan_detour(
    window: Integers, point: Vector, crossing: Record, slab_z: int, direction: int, cost: float
) -> Detour:
    """Search the space before the slab at `slab_z` around `point`. `cost` is as in `Detour`."""
    z = slab_z - 2 * _HEIGHT if direction > 0 else slab_z + 1
    origin = int(point[0]) - _SIDE, int(point[1]) - _SIDE, z
    step_counts = np.full((_SIDE, _SIDE, _HEIGHT), _UNREACHED, np.uint8)
    _block_cells(window, origin, step_counts)
    queue, count = np.empty((step_counts.size, 3), np.uint8), 0
    low, high, w = crossing.low, crossing.high, _HEIGHT - 1 if direction > 0 else 0
    for u in range(max(int(low[0]) - origin[0] >> 1, 0), _SIDE):
        for v in range(max(int(low[1]) - origin[1] >> 1, 0), _SIDE):
            is_inside = origin[0] + 2 * u <= high[0] and origin[1] + 2 * v <= high[1]
            if is_inside and step_counts[u, v, w] == _UNREACHED:
                queue[count, 0], queue[count, 1], queue[count, 2] = u, v, w
                step_counts[u, v, w], count = 0, count + 1
    index = 0
    while index < count:
        i, j, k, index = queue[index, 0] + 0, queue[index, 1] + 0, queue[index, 2] + 0, index + 1
        for side in range(6 if step_counts[i, j, k] < _UNREACHED - 1 else 0):
            sign, axis = 2 * (side & 1) - 1, side >> 1
            u, v, w = i + sign * (axis == 0), j + sign * (axis == 1), k + sign * (axis == 2)
            is_inside = 0 <= u < _SIDE and 0 <= v < _SIDE and 0 <= w < _HEIGHT
            if is_inside and step_counts[u, v, w] == _UNREACHED:
                queue[count, 0], queue[count, 1], queue[count, 2] = u, v, w
                step_counts[u, v, w], count = step_counts[i, j, k] + 1, count + 1
    return Detour(step_counts, origin, cost)


@compile_kernel
def estimate_detour_cost(detour: Detour, point: Vector) -> float:
    """Return the cost to the goal. The vertex `point` touches up to eight cells."""
    least, (x, y, z) = _UNREACHED, point
    for corner in range(8):
        u = math.floor(x - 0.5 + (corner & 1)) - detour.origin[0] >> 1
        v = math.floor(y - 0.5 + (corner >> 1 & 1)) - detour.origin[1] >> 1
        w = math.floor(z - 0.5 + (corner >> 2)) - detour.origin[2] >> 1
        if 0 <= u < _SIDE and 0 <= v < _SIDE:
            inner = min(max(w, 0), _HEIGHT - 1)
            least = min(least, detour.step_counts[u, v, inner] + abs(w - inner))
    return detour.cost + _STEP_COST * least
