"""Finds the returns that lie below or above the floor around them in the same depth image.

A return's *relief* is its height above a reference, as a share of the camera's height above that
reference. The depth noise is the same share. The reference comes from a symmetric window of
the image, whose returns share the frame's pose error. So slopes, stairs and the foot of a wall have
no relief, a lone gap has a negative one, and a kerb or a low bar is a *bump*.

The limits on shares are those of `NOMINAL_NOISE`, and grow with `noise_scale`.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import Floats
from tilemesh.model.verification.depth_noise import NOMINAL_NOISE

GAP_M: Final = 0.15

_SINK_SHARE: Final = 0.9
"""The part of a ray's sinking that is measured, since a gap also lowers its reference."""
_MAX_SINK: Final = 4.5
"""In units of the noise. A deeper return is no better evidence, since it may be an outlier."""
_OUTLIER_DENSITY: Final = 0.005
"""Relative to the peak of the noise's density."""
_MIN_OUTLIER_SINK: Final = 2.5
_SINK_SAMPLE_COUNT: Final = 5
_MAX_PAIR_SHARE: Final = 0.97
_MAX_PLANAR_SPREAD: Final = 0.01
_MAX_PLANAR_RELIEF: Final = 0.035
"""A window whose pairs and centre are within these of its plane needs no second reference."""
_MAX_REFERENCE_ERROR: Final = 0.005
_MAX_CREASE_SPREAD: Final = 0.04
_CREASE_FACTOR: Final = 4.0
_MAX_CREASE_RELIEF: Final = 0.012
"""The foot of a ramp lies below both references, by this factor of the pairs' excess spread. At a
wall or a step they spread more, and the median height is right."""
_PAIR_TOLERANCE: Final = 0.018
_HEIGHT_TOLERANCE: Final = 0.025
"""Each is 2.5 standard deviations of its samples."""
_MIN_BUMP_RELIEF: Final = 0.035
_MIN_BUMP_M: Final = 0.05
_MAX_BUMP_VIEW_HEIGHT_M: Final = 2.2
"""Divided by `noise_scale`, the height from which 0.1 m is 4.5 standard deviations."""
_BUMP_REACH_PIXELS: Final = 3
_MAX_BUMP_SLOPE: Final = 2.0
"""Two returns of one object differ in depth by at most this many times their lateral distance."""
_ROW_REACH: Final = 2
_COLUMN_REACH: Final = 3
_WINDOW_SIZE: Final = (2 * _ROW_REACH + 1) * (2 * _COLUMN_REACH + 1)
_MIN_PAIR_COUNT: Final = 6


@compile_inline_kernel
def _collect_pairs(image: Floats, row: int, column: int, samples: Floats) -> int:
    """Fill `samples` with the values that are opposite each other; return the count of pairs."""
    (row_count, column_count), count = image.shape, 0
    column_reach = min(_COLUMN_REACH, column, column_count - 1 - column)
    for i in range(min(_ROW_REACH, row, row_count - 1 - row) + 1):
        for j in range(-column_reach if i else 1, column_reach + 1):
            first, second = image[row + i, column + j], image[row - i, column - j]
            samples[2 * count], samples[2 * count + 1] = first, second
            count += not np.isnan(first + second)
    return count


@compile_inline_kernel
def _compute_center(samples: Floats, count: int, tolerance: float) -> float:
    """Sort `count` of `samples`, and average those within the share `tolerance` of their median.

    Beside an obstacle, the median itself lies above most of the floor's returns.
    """
    for index in range(1, count):
        value, position = samples[index], index
        while position and samples[position - 1] > value:
            samples[position], position = samples[position - 1], position - 1
        samples[position] = value
    median, total, inlier_count = samples[count // 2], 0.0, 0
    for index in range(count):
        is_inlier = abs(samples[index] - median) <= tolerance * abs(median)
        total, inlier_count = total + is_inlier * samples[index], inlier_count + is_inlier
    return total / inlier_count


@compile_inline_kernel
def _measure_return(
    heights: Floats, inverse_depths: Floats, row: int, column: int, samples: Floats, scale: float
) -> float:
    """Return the relief against the window's plane, or against its median height if that is less.

    The inverse depth of a plane is linear in the image. A step or a wall moves the plane only.
    """
    count = _collect_pairs(inverse_depths, row, column, samples)
    if count < _MIN_PAIR_COUNT:
        return math.nan
    for index in range(count):
        samples[index] = (samples[2 * index] + samples[2 * index + 1]) / 2
    plane = _compute_center(samples, count, scale * _PAIR_TOLERANCE)
    share = float(1 - plane / inverse_depths[row, column])
    spread = samples[count - 1 - count // 8] / plane - 1
    if spread < scale * _MAX_PLANAR_SPREAD and abs(share) < scale * _MAX_PLANAR_RELIEF:
        return share
    _collect_pairs(heights, row, column, samples)
    samples[2 * count] = heights[row, column]
    level = _compute_center(samples, 2 * count + 1, scale * _HEIGHT_TOLERANCE)
    other = float(1 - heights[row, column] / level) if level < 0 else -math.inf
    if abs(other - share) > scale * _MAX_REFERENCE_ERROR:
        share = min(max(0.0, min(share, other)), max(share, other))
    if share < 0 and spread < scale * _MAX_CREASE_SPREAD:
        excess = max(spread - scale * _MAX_PLANAR_SPREAD, 0)
        share = min(share + min(_CREASE_FACTOR * excess, _MAX_CREASE_RELIEF), 0)
    return share


@compile_kernel
def measure_relief(
    heights: Floats, inverse_depths: Floats, is_tested: NDArray[np.bool_], noise_scale: float
) -> Floats:
    """Return the relief of the returns that `is_tested`, and NaN for the others.

    `heights` are relative to the camera. Both images are NaN where there is no reading.
    """
    relief, samples = np.full(heights.shape, np.nan, np.float32), np.empty(_WINDOW_SIZE, np.float32)
    for row, column in np.ndindex(heights.shape):
        if is_tested[row, column]:
            relief[row, column] = _measure_return(
                heights, inverse_depths, row, column, samples, noise_scale
            )
    return relief


@compile_inline_kernel
def _compute_density(sink: float, mean: float) -> float:
    outlier_density = _OUTLIER_DENSITY * (abs(sink) > _MIN_OUTLIER_SINK)
    return math.exp(-((sink - mean) ** 2) / 2) + outlier_density


@compile_inline_kernel
def compute_gap_ratio(
    first: float,
    second: float,
    distance_m: float,
    row_spacing_m: float,
    ray_spacing_m: float,
    noise_scale: float,
) -> float:
    """Return the likelihood ratio of a gap against solid floor, for two adjacent returns of a row.

    `first` and `second` are their reliefs. If there is a gap, `first` is the first return of the
    row that enters it nearest to the camera. That ray sinks by its way to the gap's far side, as a
    share of `distance_m`. The spacings are those of the rays on the floor.
    """
    pair_share = (
        0.0 if math.isnan(second) else min(max(GAP_M / ray_spacing_m - 1, 0), _MAX_PAIR_SHARE)
    )
    noise = noise_scale * NOMINAL_NOISE
    first = min(-first / noise, _MAX_SINK)
    second = 0.0 if math.isnan(second) else min(-second / noise, _MAX_SINK)
    total, scale = 0.0, pair_share / _compute_density(second, 0)
    for index in range(_SINK_SAMPLE_COUNT):
        way_m = GAP_M - min(row_spacing_m, GAP_M) * (index + 0.5) / _SINK_SAMPLE_COUNT
        sink = min(_SINK_SHARE * way_m / distance_m / noise, _MAX_SINK)
        pair_ratio = scale * _compute_density(second, sink) + 1 - pair_share
        total += _compute_density(first, sink) * pair_ratio
    return total / _SINK_SAMPLE_COUNT / _compute_density(first, 0)


@compile_inline_kernel
def is_bump(relief: Floats, heights: Floats, row: int, column: int, noise_scale: float) -> bool:
    share = relief[row, column]
    return bool(
        share > noise_scale * _MIN_BUMP_RELIEF
        and -heights[row, column] * share / (1 - share) > _MIN_BUMP_M
    )


@compile_inline_kernel
def shows_low_bumps(height_m: float, noise_scale: float) -> bool:
    """Return whether a camera at `height_m` may clear a pixel of kerbs and low bars."""
    return noise_scale == 1 or noise_scale * height_m <= _MAX_BUMP_VIEW_HEIGHT_M


@compile_inline_kernel
def count_bumps(
    relief: Floats,
    heights: Floats,
    depth: Floats,
    row: int,
    column: int,
    focal_length: float,
    noise_scale: float,
) -> int:
    """Return the bumps near a return, itself included, that can be of the same object."""
    count, value, reach = 0, depth[row, column], _BUMP_REACH_PIXELS
    for i in range(max(row - reach, 0), min(row + reach + 1, relief.shape[0])):
        for j in range(max(column - reach, 0), min(column + reach + 1, relief.shape[1])):
            limit = _MAX_BUMP_SLOPE * value * max(abs(i - row), abs(j - column)) / focal_length
            count += abs(depth[i, j] - value) <= limit and is_bump(
                relief, heights, i, j, noise_scale
            )
    return count
