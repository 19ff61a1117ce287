"""Finds steps of the odometry that the drone cannot have flown."""

import math
from collections import deque
from typing import Final

import numpy as np

from tilemesh.localization.planes import Doubles

_WINDOW_FRAME_COUNT: Final = 16
_MARGIN_M: Final = 0.2
_NOISE_FACTOR: Final = 3


class JumpDetector:
    def __init__(self, speed_m_s: float) -> None:
        self._speed_m_s = speed_m_s
        self._position = self._step = self._jump = np.zeros(3)
        self._frame_s, self._interval_s = -math.inf, math.inf
        self._excesses_m: deque[float] = deque([math.inf], _WINDOW_FRAME_COUNT)

    def measure_jump(self, now: float, position: Doubles) -> Doubles | None:
        """Return the unexpected part of a step that is far above the speed limit and the noise."""
        interval_s, step = now - self._frame_s, position - self._position
        # A frame that was delivered late shortens the next interval.
        reach_m = self._speed_m_s * max(interval_s, self._interval_s)
        excess_m = max(0.0, math.hypot(*step.tolist()) - reach_m)
        is_jump = excess_m > _MARGIN_M + _NOISE_FACTOR * max(self._excesses_m)
        # A jump raises the noise threshold, which would hide the jump back.
        is_return = math.hypot(*(step - self._step + self._jump).tolist()) < excess_m - _MARGIN_M
        jump = step - self._step if is_jump or is_return else None
        if jump is None:
            self._step = step
        else:
            self._jump = np.zeros(3) if is_return else jump
        self._excesses_m.append(excess_m)
        self._position = position.copy()
        self._frame_s, self._interval_s = now, interval_s
        return jump
