"""Finds steps of the odometry that are flyable, but that the drone has probably not flown.

A steered drone flies toward its waypoint. Under an autopilot, the two adjacent steps predict a
step if they are equal. Neither is proof, so the tolerance follows the recent residuals.
"""

import itertools
import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.localization.planes import Doubles
from tilemesh.protocol.geometry import Vector

_MIN_JUMP_M: Final = 0.35
_NOISE_FACTOR: Final = 3.0
"""Of the residuals' upper quartile."""
_WINDOW_STEP_COUNT, _MIN_STEP_COUNT = 16, 4
_MAX_STEP_CHANGE_M: Final = 0.15
_MAX_CORNER_SHARE: Final = 0.6
"""Of a step: the offset that a route's corners often give."""
_MAX_INTERVAL_RATIO: Final = 1.2


class SuspectedJump(NamedTuple):
    trusted_s: float
    """The time of the last frame before it."""
    offset: Doubles
    """Horizontal. `MotionCheck` notices a vertical one, since a slab is nearly always in view."""


class StepPredictor:
    def __init__(self, speed_m_s: float) -> None:
        self._speed_m_s = speed_m_s
        self._positions: list[tuple[float, Vector]] = []
        self._waypoints: list[Vector | None] = [None]
        """At the latest frames. A command takes effect only once it has been computed."""
        self._residuals_m: list[float] = []
        self.waypoint: Vector | None = None
        """The latest that the node has commanded, in the odometry's coordinates."""

    def clear_positions(self) -> None:
        self._positions.clear()

    def check_position(self, now: float, position: Vector) -> SuspectedJump | None:
        """Call this once per frame, with the odometry's position at `now` if a waypoint is set."""
        self._positions = [*self._positions[-3:], (now, position)]
        self._waypoints = [*self._waypoints[-2:], self.waypoint]
        if len(self._positions) < 2 or self._speed_m_s == math.inf:
            return None
        jump = self._compare_with_commands() if self.waypoint else self._compare_with_steps()
        if jump is None:
            return None
        jump = jump._replace(offset=jump.offset[:2])
        residuals_m, length_m = sorted(self._residuals_m), math.hypot(*jump.offset.tolist())
        self._residuals_m = [*self._residuals_m[1 - _WINDOW_STEP_COUNT :], length_m]
        if len(residuals_m) < _MIN_STEP_COUNT:
            return None
        noise_m = residuals_m[3 * len(residuals_m) // 4]
        return jump if length_m > max(_MIN_JUMP_M, _NOISE_FACTOR * noise_m) else None

    def _compare_with_commands(self) -> SuspectedJump | None:
        """Return the latest step's offset from the nearest mixture of two commanded steps."""
        (start_s, start), (end_s, end) = self._positions[-2], self._positions[-1]
        if None in self._waypoints:
            return None
        reach_m, legs = self._speed_m_s * (end_s - start_s), np.array(self._waypoints) - start
        lengths_m = np.linalg.norm(legs, axis=1, keepdims=True)
        steps, offsets = legs * np.minimum(1, reach_m / (lengths_m + 1e-9)), []
        for first, second in itertools.pairwise(steps):
            change, offset = second - first, np.subtract(end, start) - first
            share = min(max(offset @ change / (change @ change + 1e-9), 0), 1)
            offsets.append(offset - share * change)
        return SuspectedJump(start_s, min(offsets, key=lambda offset: offset @ offset))

    def _compare_with_steps(self) -> SuspectedJump | None:
        """Return the offset of the last step but one from its neighbours, if those are equal."""
        if len(self._positions) < 4:
            return None
        times_s, positions = zip(*self._positions, strict=True)
        intervals_s = [end_s - start_s for start_s, end_s in itertools.pairwise(times_s)]
        before, step, after = np.diff(positions, axis=0)
        is_regular = max(intervals_s) < _MAX_INTERVAL_RATIO * min(intervals_s)
        if not is_regular or math.dist(before, after) > _MAX_STEP_CHANGE_M:
            return None
        offset = step - (before + after) / 2
        is_corner = math.hypot(*offset.tolist()) < _MAX_CORNER_SHARE * math.hypot(*before.tolist())
        return SuspectedJump(times_s[1], offset * (not is_corner))
