"""Selects the next flight along a route: to a node of the tree, or in a straight line.

The nodes are a block apart, and their branches follow the axes. A line takes the steepest slope
that the camera has shown. Lengths and costs are in voxels.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Index
from tilemesh.exploration.blocks import get_slot
from tilemesh.exploration.passages.route import Route, estimate_cost
from tilemesh.exploration.path import CRUISE_CLEARANCE, measure_clear_share
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Records
from tilemesh.protocol.geometry import Vector

_FLIGHT_WEIGHT: Final = 0.6
"""Below 1, so that the farthest of the points on a straight way wins."""
_VISIT_WEIGHT: Final = 1.0
_NARROW_COST: Final = 8.0
_LINE_COUNT: Final = 96
"""Over the half of the sphere that faces the slab."""
_REFINEMENT_COUNT: Final = 3
_REFINEMENT_LINE_COUNT: Final = 8
_REFINEMENT_RAD: Final = 0.2
_GOLDEN_ANGLE_RAD: Final = math.pi * (3 - math.sqrt(5))
_MIN_LENGTH: Final = 5.0
"""A drone does not reach the end of such a line before its next plan."""
_MAX_LENGTH: Final = 22.0
_LENGTH_STEP: Final = 6.0


class Progress(NamedTuple):
    """What rates a point."""

    route: Route
    visit_counts: Bytes
    search_cost: float
    """As in `estimate_cost`."""
    behind_z: float
    """No target lies back beyond this height."""


@compile_kernel
def _rate_point(progress: Progress, point: Vector, flight: float) -> float:
    """Return the cost of a target that is `flight` away."""
    x, y, z = point
    if progress.route.direction * (z - progress.behind_z) <= 1:
        return np.inf
    visit_count = progress.visit_counts[get_slot(int(x) >> 2, int(y) >> 2, int(z) >> 2)]
    cost = estimate_cost(progress.route, point, progress.search_cost)[0]
    return float(cost + _FLIGHT_WEIGHT * flight + _VISIT_WEIGHT * visit_count)


@compile_kernel
def select_node(progress: Progress, tree: Records) -> tuple[int, float]:
    """Return the node that leads farthest along the route, and its cost."""
    best, least = 0, np.inf
    for index, node in enumerate(tree):
        cost = _rate_point(progress, (1.0 * node.x, 1.0 * node.y, 1.0 * node.z), 1.0 * node.cost)
        cost += _NARROW_COST * node.is_narrow
        if cost < least:
            best, least = index, cost
    return best, least


@compile_kernel
def select_line(
    progress: Progress, window: Integers, start: Vector, extent: Index, max_cost: float
) -> tuple[Vector, int]:
    """Return the end of the best line, and the count of the samples tested.

    The end is `start` if no line that `window` shows to be clear costs less than `max_cost`.
    """
    best, least, best_angles, sample_count = start, max_cost, (0.0, 0.0), 0
    for index in range(_LINE_COUNT + _REFINEMENT_COUNT * _REFINEMENT_LINE_COUNT):
        azimuth, elevation = _get_line_angles(index, progress.route.direction, best_angles)
        dx = _MAX_LENGTH * math.cos(elevation) * math.cos(azimuth)
        dy = _MAX_LENGTH * math.cos(elevation) * math.sin(azimuth)
        dz = _MAX_LENGTH * math.sin(elevation)
        end = start[0] + dx, start[1] + dy, start[2] + dz
        share, count = measure_clear_share(window, start, end, CRUISE_CLEARANCE)
        sample_count += count
        while share * _MAX_LENGTH >= _MIN_LENGTH:
            x, y, z = start[0] + share * dx, start[1] + share * dy, start[2] + share * dz
            if 0 <= x < extent[0] and 0 <= y < extent[1] and 0 <= z < extent[2]:
                cost = _rate_point(progress, (x, y, z), share * _MAX_LENGTH)
                if cost < least:
                    best, least, best_angles = (x, y, z), cost, (azimuth, elevation)
            share -= _LENGTH_STEP / _MAX_LENGTH
    return best, sample_count


@compile_kernel
def _get_line_angles(
    index: int, direction: int, best_angles: tuple[float, float]
) -> tuple[float, float]:
    """Return an azimuth and an elevation: on a spiral, and then on rings around `best_angles`."""
    if index < _LINE_COUNT:
        sine = 1.1 * (index + 0.5) / _LINE_COUNT - 0.1
        return index * _GOLDEN_ANGLE_RAD, direction * math.asin(sine)
    ring, step = divmod(index - _LINE_COUNT, _REFINEMENT_LINE_COUNT)
    radius, phase = _REFINEMENT_RAD / 2**ring, step * math.tau / _REFINEMENT_LINE_COUNT
    return best_angles[0] + radius * math.cos(phase), best_angles[1] + radius * math.sin(phase)
