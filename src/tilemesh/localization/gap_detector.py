"""Finds the intervals in which a flying drone got no new position, which can hide any jump."""

import math
import statistics
from collections import deque
from typing import Final

from tilemesh.protocol.geometry import Vector

MIN_GAP_S: Final = 1.9
"""The frames around a shorter interval overlap enough for the motion check."""
_GAP_FACTOR: Final = 2.5
"""Of the median interval between frames, for a slow sensor."""
_WINDOW_FRAME_COUNT: Final = 16
_MAX_GROUND_STEP_M: Final = 0.3


class GapDetector:
    def __init__(self, min_gap_s: float) -> None:
        self._min_gap_s = min_gap_s
        self._intervals_s: deque[float] = deque(maxlen=_WINDOW_FRAME_COUNT)
        self._position = self._frame_position = (math.inf, math.inf, math.inf)
        self._frame_s = self._observed_s = math.inf
        self._max_interval_s = 0.0
        """Between two new positions since the last frame."""

    def track_position(self, now: float, position: Vector, is_flying: bool) -> None:
        """A position that repeats in flight is that of a tracker which has stopped."""
        if not is_flying and math.dist(position, self._position) < _MAX_GROUND_STEP_M:
            self._observed_s = now
        elif position != self._position:
            self._record_observation(now)
        self._position = position

    def check_frame(self, now: float, position: Vector) -> bool:
        """Return whether there was a gap since the last frame that had a new `position`."""
        if position == self._frame_position:
            return False
        self._record_observation(now)
        if now > self._frame_s:
            self._intervals_s.append(now - self._frame_s)
        max_interval_s, self._max_interval_s = self._max_interval_s, 0.0
        self._frame_s, self._frame_position = now, position
        usual_interval_s = statistics.median(self._intervals_s or [0])
        return max_interval_s > max(self._min_gap_s, _GAP_FACTOR * usual_interval_s)

    def _record_observation(self, now: float) -> None:
        self._max_interval_s = max(self._max_interval_s, now - self._observed_s)
        self._observed_s = now
