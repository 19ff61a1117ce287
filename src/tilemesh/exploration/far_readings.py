"""Interprets the zeros of a sensor that reads 0 beyond its range, as it does on a dark surface.

A *gap* is a run of zeros along the image's vertical. A dark object that stands on a floor, or hangs
from a ceiling, ends that surface's readings at its own distance. So a gap is free up to the nearer
of its two ends. An end is a *range edge* if its surface would leave the range within two pixels.

That leaves much space unknown in which a scout would find no surface. Such space is *crossed*: not
worth another look, but not flown through. See journal/exploration/decisions/far-readings.md.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats
from tilemesh.model.sampling.depth_filter import filter_depth
from tilemesh.protocol.hardware import SensorFrame

PIXEL_OPERATIONS: Final = 60
_BLOCKED_DEPTH_M: Final = 1e-3
"""The depth of a gap without evidence. A dropout keeps 0, so its neighbours stand in for it."""
_MIN_GAP_LENGTH: Final = 3
_EDGE_PIXEL_COUNT: Final = 2
"""The last reading within the range may be a dropout."""
_RANGE_TOLERANCE: Final = 0.05
_OVERHANG_FACTOR: Final = 0.8
"""Of the depth of an end that is no range edge. The floor is visible some way under a vehicle."""
_MIN_HEADROOM_M: Final = 2.0
"""A dark ceiling above a floor with a range edge is assumed to be this high, and the reverse."""
_MIN_RIM_M: Final = 0.08
"""The least visible thickness of a slab."""
_MIN_RIM_DEPTH_RATIO: Final = 1.06
_MAX_FLAT_DEPTH_RATIO: Final = 1.25
"""A gap between two ends of similar depth, neither a range edge, is probably a dark surface."""


def infer_gap_depths(frame: SensorFrame) -> Floats:
    """Return two images: the depths up to which the gaps are free, and crossed. Elsewhere 0."""
    (fx, fy, cx, cy), (x, y, z) = frame.intrinsics, frame.rotation[2].tolist()
    depth, is_rolled = frame.depth, abs(x) > abs(y)
    if is_rolled:
        depth, fx, fy, cx, cy, x, y = depth.T, fy, fx, cy, cx, y, x
    inverse_depth = filter_depth(np.array(depth, np.float32, order="C"), float(fx))
    depths = _fill_gaps(
        inverse_depth, np.array([fx, fy, cx, cy], float), np.array([x, y, z]), float(frame.range_m)
    )
    return depths.swapaxes(1, 2) if is_rolled else depths


@compile_kernel
def _is_range_edge(inverse_depths: Floats, row: int, step: int, min_inverse_depth: float) -> bool:
    """Return whether the surface that ends at `row` leaves the range in the direction `step`."""
    if not (0 <= row < len(inverse_depths) and 0 <= row - 2 * step < len(inverse_depths)):
        return False
    last, second, third = (
        inverse_depths[row],
        inverse_depths[row - step],
        inverse_depths[row - 2 * step],
    )
    expected = last - _EDGE_PIXEL_COUNT * max(min(second - last, third - second), 0)
    return bool(expected < (1 + _RANGE_TOLERANCE) * min_inverse_depth)


@compile_kernel
def _is_rim(inverse_depths: Floats, slopes: Doubles, row: int, step: int) -> bool:
    """Return whether the surface that ends at `row` is the side of an opening in a slab.

    Then it lies above the ceiling, or below the floor, that continues behind it.
    """
    other, end = row - step, inverse_depths[row]
    while 0 <= other < len(slopes) and inverse_depths[other] * _MIN_RIM_DEPTH_RATIO > end:
        other -= step
    if not (0 <= other < len(slopes) and slopes[other] * slopes[row] > 0):
        return False
    if inverse_depths[other] == 0:
        other += step
    return bool(abs(slopes[row] / end) - abs(slopes[other] / inverse_depths[other]) > _MIN_RIM_M)


@compile_kernel
def _compute_height_limit(end_rise_m: float, slope: float, is_edge: bool, is_rim: bool) -> float:
    """Return how far above or below the camera a ray with `slope` is free, in a gap with one end.

    Open sky cannot be told from a dark ceiling, but that is no lower than the top of a wall under
    it. The same holds for a dark floor.
    """
    if slope * end_rise_m > 0:
        return np.inf if is_rim else abs(end_rise_m)
    return (_MIN_HEADROOM_M - abs(end_rise_m)) * is_edge


@compile_kernel
def _fill_gaps(inverse_depth: Floats, intrinsics: Doubles, up: Doubles, range_m: float) -> Floats:
    (height, width), (fx, fy, cx, cy) = inverse_depth.shape, intrinsics
    depths, slopes = np.zeros((2, height, width), np.float32), np.empty(height)
    for column in range(width):
        values, x, stop = inverse_depth[:, column].copy(), (column - cx) / fx, -1
        for row in range(height):  # The rise per unit of depth.
            slopes[row] = up[0] * x + up[1] * (row - cy) / fy + up[2]
        while stop < height:
            start = stop = stop + 1
            while stop < height and values[stop] == 0:
                stop += 1
            if stop - start < _MIN_GAP_LENGTH:
                continue
            free_m, far_m, end_count = np.inf, 0.0, 0
            rise_m, is_edge, is_rim = 0.0, False, False
            for row, step in ((start - 1, 1), (stop, -1)):
                if 0 <= row < height:
                    ray_length = math.sqrt(1 + x * x + ((row + step - cy) / fy) ** 2)
                    is_edge = _is_range_edge(values, row, step, ray_length / range_m)
                    is_rim, rise_m = _is_rim(values, slopes, row, step), slopes[row] / values[row]
                    free_m = min(
                        free_m, (1 if is_edge or is_rim else _OVERHANG_FACTOR) / values[row]
                    )
                    far_m = max(far_m, np.inf if is_edge or is_rim else 1 / values[row])
                    end_count += 1
            is_flat = end_count != 1 and _OVERHANG_FACTOR * far_m < _MAX_FLAT_DEPTH_RATIO * free_m
            crossed_m = far_m if is_flat else np.inf
            for row in range(start, stop):
                limit_m = free_m
                if end_count < 2:
                    height_m = _compute_height_limit(rise_m, slopes[row], is_edge, is_rim)
                    limit_m = min(limit_m, height_m / max(abs(slopes[row]), 1e-6))
                depths[0, row, column] = max(limit_m, _BLOCKED_DEPTH_M)
                depths[1, row, column] = max(crossed_m, _BLOCKED_DEPTH_M)
    return depths
