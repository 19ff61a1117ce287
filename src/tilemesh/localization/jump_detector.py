"""Finds steps of the odometry that the drone has not flown.

A step above the speed limit is only suspect: frames can be late, and the flight controller sets the
speed. The depth image decides, or else the next step.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import Final

import numpy as np

from tilemesh.localization.planes import Doubles
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame

_WINDOW_FRAME_COUNT: Final = 16
_MARGIN_M: Final = 0.2
_NOISE_FACTOR: Final = 3
_MAX_LEARNED_SPEED_M_S: Final = 5.0
"""Keeps a diverging odometry or a burst of frames from raising the speed limit."""
_MIN_DIVERGENCE_M: Final = 2.0
"""Above the steps within a burst of frames, whose intervals are near 0."""
_MIN_TRACKING_INTERVAL_S: Final = 0.25
_MAX_TRACKING_INTERVAL_S: Final = 0.5
"""A longer one is a stall of the node."""
_GAP_FACTOR: Final = 1.5
"""Of the median interval between frames."""
_MAX_STEP_CHANGE_M: Final = 0.8
"""A jump against the direction of flight changes the step without making it longer."""
_MIN_DENSE_PIXEL_COUNT: Final = 24 * 18
"""Sparser rays miss stairs, and the conflicts that follow would confirm a reversal as a jump."""


class JumpDetector:
    def __init__(
        self, speed_m_s: float, verify_jump: Callable[[SensorFrame, Doubles], bool | None]
    ) -> None:
        """`verify_jump` returns whether a frame's depths confirm a jump, or None if undecided."""
        self._speed_m_s, self._verify_jump = speed_m_s, verify_jump
        self._position = self._step = self._jump = self._total_jump = np.zeros(3)
        self._step_before_change: Doubles | None = None
        """Set if the last step differs from it by over `_MAX_STEP_CHANGE_M`."""
        self._rotation = np.zeros((3, 3))
        self._frame_s, self._interval_s = -math.inf, math.inf
        self._lag_m = 0.0
        """The distance that the drone had flown between the last frame's exposure and delivery."""
        self._delivery_position: Vector | None = None
        self._excesses_m: deque[float] = deque([math.inf], _WINDOW_FRAME_COUNT)
        self._intervals_s: deque[float] = deque(maxlen=_WINDOW_FRAME_COUNT)
        self.may_hide_jump = False
        """Whether the last step spans a gap in the frames, or is irregular and was not undone."""
        self._tracked: tuple[float, Doubles] | None = None
        """The time and value of the latest change of the odometry's current position."""
        self._tracked_velocity = self._tracked_jump = np.zeros(3)
        self._stall_s = 0.0
        """The stall before the tracked position, which may have been measured at its start."""
        self.pending_jump: Doubles | None = None
        """A suspected jump that the next frame decides. Until then the pose is unknown."""
        self.has_diverged = False
        """Whether the last step followed a suspected jump and was too fast for any flight."""

    def track_position(self, now: float, current_position: Vector) -> None:
        """Sum the odometry's jumps since the last frame, which a gap in the frames would hide."""
        position = np.array(current_position, float)
        if self._tracked is None:
            self._tracked = now, position
        interval_s, step = now - self._tracked[0], position - self._tracked[1]
        if not step.any() or now < self._tracked[0] + _MIN_TRACKING_INTERVAL_S:
            return
        jump = step - self._tracked_velocity * interval_s
        # Even a reversal of the flight changes the step by less.
        reach_m = self._speed_m_s * (interval_s + self._stall_s)
        if math.hypot(*jump.tolist()) > 2 * (reach_m + _MARGIN_M):
            self._tracked_jump = self._tracked_jump + jump
        else:
            self._tracked_velocity = _limit_length(step / interval_s, self._speed_m_s)
        self._tracked = now, position
        self._stall_s = max(interval_s - _MAX_TRACKING_INTERVAL_S, 0.0)

    def measure_jump(
        self, now: float, frame: SensorFrame, current_position: Vector | None
    ) -> Doubles | None:
        """Return what to subtract from the odometry, whose position at `now` is also given."""
        position = np.array(frame.position, float)
        self.has_diverged = self.may_hide_jump = False
        is_repeated = (position == self._position).all() and (
            frame.rotation == self._rotation
        ).all()
        if is_repeated and self.pending_jump is None:
            return None  # The next step may span all repetitions.
        # A stopped clock measures no interval, and a late frame shortens the next one.
        interval_s = now - self._frame_s or self._interval_s
        step, was_pending = position - self._position, self.pending_jump is not None
        self._intervals_s.append(interval_s)
        median_interval_s = statistics.median(self._intervals_s)
        is_long = math.hypot(*step.tolist()) > self._speed_m_s * median_interval_s + _MARGIN_M
        is_gap = interval_s > _GAP_FACTOR * median_interval_s
        is_abrupt = self._check_step_change(step, frame.depth.size)
        # The last frame may have been exposed before a stall that delayed its delivery.
        stall_s = self._interval_s - median_interval_s if self._interval_s < math.inf else 0.0
        flight_s = max(interval_s + stall_s, interval_s, self._interval_s, median_interval_s)
        jump = self._take_tracked_jump(now, position, current_position)
        if jump is None or was_pending or not is_gap or self._verify_jump(frame, jump) is False:
            jump = self._classify_step(frame, step, flight_s)
        if flight_s > _GAP_FACTOR * median_interval_s:
            # `_step` predicts the next step, which spans no gap.
            self._step = _limit_length(self._step, self._speed_m_s * median_interval_s)
        self.may_hide_jump = is_gap or was_pending or ((is_long or is_abrupt) and jump is None)
        self.may_hide_jump &= self._speed_m_s < math.inf
        if jump is not None:
            self._step_before_change = None
            self._total_jump = self._total_jump + jump
            self._excesses_m[-2 if was_pending else -1] = 0.0  # A jump is no sample of the noise.
        if current_position is not None:  # It may or may not share the frames' jumps.
            positions = position, position - self._total_jump
            max_lag_m = self._lag_m + self._compute_max_lag_growth(current_position, interval_s)
            self._lag_m = min(max_lag_m, *(math.dist(current_position, p) for p in positions))
        self._delivery_position = current_position
        self._position, self._rotation = position, frame.rotation.copy()
        self._frame_s, self._interval_s = now, interval_s
        return jump

    def _check_step_change(self, step: Doubles, pixel_count: int) -> bool:
        """Return whether a change of the step may be a jump, and not a reversal of the flight.

        A sparse sensor waits for the next step, in which only a jump restores the earlier velocity.
        """
        is_changed = math.dist(step, self._step) > _MAX_STEP_CHANGE_M
        if pixel_count >= _MIN_DENSE_PIXEL_COUNT:
            return is_changed
        before = self._step_before_change
        self._step_before_change = self._step if is_changed else None
        return before is not None and math.dist(step, before) < math.dist(step, self._step)

    def _take_tracked_jump(
        self, now: float, position: Doubles, current_position: Vector | None
    ) -> Doubles | None:
        """Return the jump of `current_position` since the last frame, if `position` has it."""
        if current_position is None:
            self._tracked, self._tracked_jump = None, np.zeros(3)
            return None
        if self._tracked:
            due_s = self._tracked[0] + _MIN_TRACKING_INTERVAL_S
            self.track_position(max(now, due_s), current_position)
        jump, self._tracked_jump = self._tracked_jump, np.zeros(3)
        self._tracked = now, np.array(current_position, float)
        length_m = math.hypot(*jump.tolist())
        is_shared = math.dist(position, current_position) < length_m / 2
        return jump if is_shared and length_m > _MAX_STEP_CHANGE_M else None

    def _compute_max_lag_growth(self, current_position: Vector, interval_s: float) -> float:
        """Exclude a jump that `current_position` already has and the frames do not have yet."""
        if self._delivery_position is None:
            return math.inf
        distance_m = math.dist(current_position, self._delivery_position)
        tolerance_m = _MARGIN_M + _NOISE_FACTOR * max(self._excesses_m)
        if distance_m <= self._speed_m_s * interval_s + tolerance_m:
            return distance_m
        return self._speed_m_s * max(0.0, interval_s - self._interval_s)

    def _classify_step(
        self, frame: SensorFrame, step: Doubles, interval_s: float
    ) -> Doubles | None:
        pending_jump, self.pending_jump = self.pending_jump, None
        is_late = pending_jump is None and self._lag_m > _MARGIN_M
        distance_m = math.hypot(*step.tolist()) - self._lag_m * is_late
        excess_m = max(0.0, distance_m - self._speed_m_s * interval_s)
        is_suspect = excess_m > _MARGIN_M + _NOISE_FACTOR * max(self._excesses_m)
        self._excesses_m.append(excess_m)
        jump = step - self._step
        # A jump raises the noise threshold, which would hide the jump back.
        last_jump = self._jump if pending_jump is None else pending_jump
        if math.hypot(*(jump + last_jump).tolist()) < excess_m - _MARGIN_M and last_jump.any():
            if pending_jump is not None:
                return None
            if self._verify_jump(frame, jump) is not False:
                self._jump = np.zeros(3)
                return jump
        elif pending_jump is not None:
            is_jump = self._verify_jump(frame, pending_jump)
            is_sustained = excess_m > max(_MARGIN_M, self._excesses_m[-2] / _NOISE_FACTOR)
            is_too_fast = distance_m > max(_MIN_DIVERGENCE_M, _MAX_LEARNED_SPEED_M_S * interval_s)
            self.has_diverged = is_too_fast and is_jump is not False
            if is_jump or (is_jump is None and not is_sustained):
                self._step, self._jump = step, pending_jump
                return pending_jump
        elif excess_m > _MARGIN_M and (is_jump := self._verify_jump(frame, jump)) is not False:
            if is_jump:
                self._jump = jump
                return jump
            if is_suspect:
                self.pending_jump = jump
                return None
        if excess_m > _MARGIN_M and math.hypot(*jump.tolist()) < _MARGIN_M:  # A steady velocity.
            speed_m_s = distance_m / interval_s
            if speed_m_s <= _MAX_LEARNED_SPEED_M_S:
                self._speed_m_s = max(self._speed_m_s, speed_m_s)
        self._step = step
        return None


def _limit_length(vector: Doubles, max_length: float) -> Doubles:
    length = math.hypot(*vector.tolist())
    return vector * (max_length / length) if length > max_length else vector
