"""Joins a frame's depth and colour with the pixels of its thermal image."""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.protocol.hardware import SensorFrame

SHAPE: Final = (24, 32)
"""The detector's resolution. A thermal image of another size is resampled."""
OPERATIONS: Final = 260 * SHAPE[0] * SHAPE[1]

Floats = NDArray[np.float64]


class PixelGeometry(NamedTuple):
    """Each array starts with the axes of `SHAPE`, and is NaN for a pixel without a return."""

    points: Floats
    normals: Floats
    """Of unit length, towards the camera."""
    areas_m2: Floats
    """The surface that the pixel covers."""


def resample_image(image: NDArray[np.float32]) -> Floats:
    """Return the mean of each block's readings, or repeat the pixels of a coarser image."""
    is_reading = np.isfinite(image)
    sums, counts = _sum_blocks(np.where(is_reading, image, 0)), _sum_blocks(is_reading)
    return np.asarray(sums / np.where(counts > 0, counts, np.nan))


def _sum_blocks(values: NDArray[np.generic]) -> Floats:
    for axis, count in enumerate(SHAPE):
        starts = np.arange(count) * values.shape[axis] // count
        values = np.add.reduceat(values, starts, axis, np.float64)
    return np.asarray(values, np.float64)


def sample_colors(frame: SensorFrame, is_selected: NDArray[np.bool_]) -> Floats:
    """Return four RGB samples of each selected pixel, as (n, 4, 3)."""
    rows, columns = np.nonzero(is_selected)
    (height, width), offsets = frame.depth.shape, np.array([0.25, 0.75])
    sample_rows = ((rows[:, None] + offsets.repeat(2)) * height / SHAPE[0]).astype(int)
    sample_columns = ((columns[:, None] + np.tile(offsets, 2)) * width / SHAPE[1]).astype(int)
    return np.array(frame.color[sample_rows, sample_columns], np.float64)


def measure_pixels(frame: SensorFrame) -> PixelGeometry:
    depth = np.ascontiguousarray(frame.depth, np.float32)
    rotation, position = (np.array(item, np.float64) for item in (frame.rotation, frame.position))
    offsets = _unproject_pixels(depth, np.array(frame.intrinsics, np.float64)) @ rotation.T
    normals, areas_m2 = _measure_surface(offsets)
    return PixelGeometry(offsets + position, normals, areas_m2)


@compile_kernel
def _unproject_pixels(depth: NDArray[np.float32], intrinsics: Floats) -> Floats:
    """A pixel's depth is the median of four samples, which one outlier does not move far."""
    points, samples = np.full((SHAPE[0], SHAPE[1], 3), np.nan), np.empty(4)
    row_step, column_step = depth.shape[0] / SHAPE[0], depth.shape[1] / SHAPE[1]
    for row in range(SHAPE[0]):
        for column in range(SHAPE[1]):
            count = 0
            for sample in range(4):
                sample_row = int((row + 0.25 + sample // 2 / 2) * row_step)
                value = depth[sample_row, int((column + 0.25 + sample % 2 / 2) * column_step)]
                if 0 < value < np.inf:
                    index = count
                    while index and samples[index - 1] > value:
                        samples[index], index = samples[index - 1], index - 1
                    samples[index], count = value, count + 1
            if count >= 2:
                z = (samples[(count - 1) // 2] + samples[count // 2]) / 2
                x = ((column + 0.5) * column_step - 0.5 - intrinsics[2]) / intrinsics[0]
                y = ((row + 0.5) * row_step - 0.5 - intrinsics[3]) / intrinsics[1]
                points[row, column, 0], points[row, column, 1] = x * z, y * z
                points[row, column, 2] = z
    return points


@compile_kernel
def _measure_surface(offsets: Floats) -> tuple[Floats, Floats]:
    """Each tangent is the shorter of the two differences, so that none crosses a depth edge."""
    normals, areas_m2 = np.full(offsets.shape, np.nan), np.full(SHAPE, np.nan)
    tangents = np.empty((2, 3))
    for row in range(SHAPE[0]):
        for column in range(SHAPE[1]):
            tangents[:] = np.nan
            for axis in range(2):
                min_square = np.inf
                for sign in (-1, 1):
                    i, j = row + sign * (1 - axis), column + sign * axis
                    if not (0 <= i < SHAPE[0] and 0 <= j < SHAPE[1]):
                        continue
                    square = 0.0
                    for k in range(3):
                        square += (offsets[i, j, k] - offsets[row, column, k]) ** 2
                    if square < min_square:
                        min_square = square
                        for k in range(3):
                            tangents[axis, k] = sign * (offsets[i, j, k] - offsets[row, column, k])
            square = 0.0
            for k in range(3):
                a, b = (k + 1) % 3, (k + 2) % 3
                value = tangents[0, a] * tangents[1, b] - tangents[0, b] * tangents[1, a]
                normals[row, column, k], square = value, square + value**2
            areas_m2[row, column] = math.sqrt(square)
            for k in range(3):
                normals[row, column, k] /= areas_m2[row, column]
    return normals, areas_m2
