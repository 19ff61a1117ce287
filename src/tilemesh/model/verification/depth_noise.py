"""Estimates a sensor's depth noise from its own images.

The inverse depth of a plane is linear in the image, so its second difference is noise. Edges and
rough surface only add to that, so the estimate is a low quantile over the recent frames.
"""

import math
from typing import Final

import numpy as np

from tilemesh.model.kernel import Floats

NOMINAL_NOISE: Final = 0.01
"""The standard deviation, as a share of the depth, for which all thresholds are stated."""
_MAX_NOMINAL_SCALE: Final = 1.2
"""A lower estimate is within the error of the estimate, and within the thresholds' margins."""
_FRAME_COUNT: Final = 32
_MIN_SAMPLE_COUNT: Final = 100
_MEDIAN_RESIDUAL: Final = 0.6745 * math.sqrt(1.5)
"""Of a return against the mean of two others, in standard deviations of one."""


class NoiseEstimator:
    def __init__(self) -> None:
        self._frame_scales = np.empty(0, np.float32)
        self.scale = 1.0
        """The noise in units of `NOMINAL_NOISE`, and at least 1."""
        self.min_scale = 1.0
        """The lowest `scale` from a full window of frames. A large grating looks like noise."""
        self._has_full_window = False

    def add_frame(self, depth: Floats, max_depth_m: float) -> None:
        """Update `scale` from the returns within `max_depth_m`."""
        rows = np.where((depth[::2] > 0) & (depth[::2] < max_depth_m), depth[::2], np.nan)
        residuals = np.abs(rows[:, 1:-1] * (1 / rows[:, :-2] + 1 / rows[:, 2:]) / 2 - 1)
        residuals = residuals[np.isfinite(residuals)]
        if len(residuals) < _MIN_SAMPLE_COUNT:
            return
        residuals.partition(middle := len(residuals) // 2)
        frame_scale = residuals[middle] / (_MEDIAN_RESIDUAL * NOMINAL_NOISE)
        self._frame_scales = np.append(self._frame_scales[1 - _FRAME_COUNT :], frame_scale)
        scale = float(np.sort(self._frame_scales)[len(self._frame_scales) // 4])
        self.scale = scale if scale > _MAX_NOMINAL_SCALE else 1.0
        self.min_scale = min(self.min_scale, self.scale) if self._has_full_window else self.scale
        self._has_full_window = len(self._frame_scales) == _FRAME_COUNT
