"""Removes outliers from a depth image, and bridges single missing pixels for the plane fit."""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats

_MIN_TOLERANCE: Final = 0.06
_TOLERANCE_PIXELS: Final = 2
"""Two depths agree within the larger of that share and this many pixel widths."""
_MIN_SUPPORT: Final = 2
_LINE_STEPS: Final = ((0, 1), (1, 0), (1, 1), (1, -1))
_MAX_BRIDGED_STEP: Final = 0.15


@compile_kernel
def _is_supported(padded: Floats, row: int, column: int, relative_tolerance: float) -> bool:
    """Return whether two neighbours agree with a pixel, or lie on one line with it."""
    value, support = padded[row, column], 0
    tolerance = relative_tolerance * value
    for i, j in _LINE_STEPS:
        before, after = padded[row - i, column - j], padded[row + i, column + j]
        support += (abs(before - value) <= tolerance) + (abs(after - value) <= tolerance)
        if support >= _MIN_SUPPORT:
            return True
        if min(before, after) > value / 2 and abs(before + after - 2 * value) <= tolerance:
            return True
    return False


@compile_kernel
def filter_depth(depth: Floats, focal_length: float) -> Floats:
    """Set the outliers in `depth` to 0. Return the inverse depth, or 0, with gaps bridged."""
    height, width = depth.shape
    tolerance = max(_MIN_TOLERANCE, _TOLERANCE_PIXELS / focal_length)
    padded = np.zeros((height + 2, width + 2), np.float32)
    for row in range(height):
        for column in range(width):
            if depth[row, column] > 0:
                padded[row + 1, column + 1] = 1 / depth[row, column]
    inverse_depth = np.zeros((height, width), np.float32)
    for row in range(1, height + 1):
        for column in range(1, width + 1):
            value = padded[row, column]
            if value > 0 and not _is_supported(padded, row, column, tolerance):
                value = depth[row - 1, column - 1] = 0
            if not depth[row - 1, column - 1] > 0:
                min_step = _MAX_BRIDGED_STEP
                for i, j in _LINE_STEPS:
                    before, after = padded[row - i, column - j], padded[row + i, column + j]
                    if abs(before - after) < min_step * before:
                        min_step, value = abs(before - after) / before, (before + after) / 2
            inverse_depth[row - 1, column - 1] = value
    return inverse_depth
