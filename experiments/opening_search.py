"""Where a drone looks for an opening in a slab while no known passage is worth the flight.

Not adopted. It replaced the cost field for that search, and delayed the upper floors by 9 s.
See journal/exploration/decisions/climb.md.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Index
from tilemesh.exploration.blocks import (
    CROSSED,
    OCCUPIED,
    REACH,
    get_box_mask,
    get_slot,
    has_state,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers
from tilemesh.protocol.geometry import Vector

SEARCH_OPERATIONS: Final = 200_000
_HEADING_COUNT: Final = 24
_SLAB_HALF_THICKNESS: Final = 3


class SearchWeights(NamedTuple):
    """Lengths and costs are in voxels."""

    sight: float = 20.0
    """How far to either side of its way a drone notices an opening."""
    flight: float = 50.0
    """The expected flight to an opening where the whole slab is unseen."""
    turn: float = 10.0
    """For a right angle to the previous heading."""
    bias: float = 10.0
    """For a right angle to the drone's own random heading, which spreads out a crowd."""
    min_share: float = 0.15


@compile_kernel
def _is_slab_unseen(window: Integers, x: int, y: int, z: int) -> bool:
    """Return whether the column of blocks (x, y) shows neither the slab at `z` nor an opening."""
    start = 4 * x, 4 * y, z - _SLAB_HALF_THICKNESS
    stop = 4 * x + 4, 4 * y + 4, z + _SLAB_HALF_THICKNESS
    for block in range(start[2] >> 2, stop[2] + 3 >> 2):
        if window[get_slot(x, y, block), OCCUPIED] & get_box_mask(x, y, block, start, stop):
            return False
    return not has_state(window, CROSSED, 4 * x + 2, 4 * y + 2, z)


@compile_kernel
def _measure_free_length(window: Integers, point: Vector, dx: float, dy: float) -> float:
    """Return the level distance to a wall. Two parallel lines must end there: a column is none."""
    longest = 0.0
    for side in (-3, 3):
        length = 2.0
        while length < REACH[0] - 4:
            x, y = point[0] + length * dx - side * dy, point[1] + length * dy + side * dx
            if has_state(window, OCCUPIED, math.floor(x), math.floor(y), int(point[2])):
                break
            length += 0.7
        longest = max(longest, length)
    return longest if longest < REACH[0] - 4 else np.inf


@compile_kernel
def select_heading(
    window: Integers,
    point: Vector,
    extent: Index,
    slab_z: int,
    slope: tuple[float, float],
    headings_rad: tuple[float, float],
    weights: SearchWeights,
) -> tuple[float, float]:
    """Return the heading with the least expected cost, and the unseen share of the slab there.

    `slope` is the gradient of the cost after the search. `headings_rad` holds the previous heading
    and the drone's own.
    """
    angles = headings_rad[0] + np.arange(_HEADING_COUNT) * (math.tau / _HEADING_COUNT)
    dx, dy = np.cos(angles), np.sin(angles)
    lengths = np.array([_measure_free_length(window, point, dx[i], dy[i]) for i in range(len(dx))])
    unseen, totals = np.zeros(_HEADING_COUNT), np.zeros(_HEADING_COUNT)
    column, row, reach = int(point[0]) >> 2, int(point[1]) >> 2, REACH[0] // 4 - 1
    for x in range(column - reach, column + reach + 1):
        for y in range(row - reach, row + reach + 1):
            u, v = 4 * x + 2 - point[0], 4 * y + 2 - point[1]
            if not weights.sight < math.hypot(u, v) < 4 * reach:
                continue
            is_inside = 0 <= 4 * x < extent[0] and 0 <= 4 * y < extent[1]
            is_unseen = is_inside and _is_slab_unseen(window, x, y, slab_z)
            for index in range(_HEADING_COUNT):
                along = u * dx[index] + v * dy[index]
                if along > 0 and abs(u * dy[index] - v * dx[index]) < weights.sight:
                    totals[index] += 1
                    unseen[index] += is_unseen and along < lengths[index]
    shares = unseen / totals
    costs = weights.flight * (1 / (shares + weights.min_share) + dx * slope[0] + dy * slope[1])
    costs -= weights.turn * np.cos(angles - headings_rad[0])
    costs -= weights.bias * np.cos(angles - headings_rad[1])
    best = costs.argmin()
    return angles[best], shares[best]
