"""Tells the returns of bars and cables that are thinner than a pixel from the sensor's outliers.

Both lie in front of their neighbours. A bar's returns line up at one depth, whereas an outlier has
a random depth, and the pixels around it disprove it.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Floats

_REACH_PIXELS: Final = 4
_SLOPE: Final = 1.5
"""Two returns of one object differ in depth by at most this many times their lateral distance."""


@compile_kernel
def count_thin_support(depth: Floats, focal_length: float, background_factor: float) -> Bytes:
    """Return, for each thin return, how many others near it can be of the same object; else 0.

    `background_factor` is the least ratio between the depth on both sides of a return and its own.
    """
    height, width = depth.shape
    is_thin, counts = np.zeros(depth.shape, np.bool_), np.zeros(depth.shape, np.uint8)
    for row in range(1, height - 1):
        for column in range(1, width - 1):
            background = max(
                min(depth[row, column - 1], depth[row, column + 1]),
                min(depth[row - 1, column], depth[row + 1, column]),
            )
            is_thin[row, column] = 0 < background_factor * depth[row, column] < background
    for row, column in np.argwhere(is_thin):
        value = depth[row, column]
        for i in range(max(row - _REACH_PIXELS, 0), min(row + _REACH_PIXELS + 1, height)):
            for j in range(max(column - _REACH_PIXELS, 0), min(column + _REACH_PIXELS + 1, width)):
                offset = max(abs(i - row), abs(j - column))
                if offset and is_thin[i, j]:
                    limit = _SLOPE * value * offset / focal_length
                    counts[row, column] += abs(depth[i, j] - value) <= limit
    return counts
