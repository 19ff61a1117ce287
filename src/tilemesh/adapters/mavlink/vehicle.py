"""What an autopilot has last said of its drone, in the mission's coordinates."""

import math
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from pymavlink.dialects.v20 import common as mavlink

from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.modes import MODES_BY_AUTOPILOT, MULTICOPTER_TYPES, Modes

POSE_MESSAGES: Final = ("LOCAL_POSITION_NED", "ATTITUDE")
STATE_MESSAGES: Final = ("HEARTBEAT", "EXTENDED_SYS_STATE")
_MAX_REORDERING_MS: Final = 2000
_POSITION_FLAGS: Final = mavlink.ESTIMATOR_POS_HORIZ_REL | mavlink.ESTIMATOR_POS_HORIZ_ABS
_PREDICTED_FLAGS: Final = (
    mavlink.ESTIMATOR_PRED_POS_HORIZ_REL | mavlink.ESTIMATOR_PRED_POS_HORIZ_ABS
)
"""Optical flow gives a position only above the ground."""
_MIN_RESET_M: Final = 0.2
_MAX_ACCELERATION_M_S2: Final = 10.0
"""With `_MIN_RESET_M`, bounds how far a flown step differs from the reported velocities."""


class Vehicle:
    def __init__(self, system_id: int, frame: LocalFrame) -> None:
        self._system_id, self._frame = system_id, frame
        self.received_at = dict.fromkeys((*STATE_MESSAGES, *POSE_MESSAGES), -math.inf)
        """A pose counts only if it is finite, has a new timestamp, and its estimator is valid."""
        self.accepted_at: dict[int, float] = {}
        """By command."""
        self.other_system_ids: set[int] = set()
        self.modes: Modes | None = None
        """None for an unsupported autopilot or airframe."""
        self.custom_mode, self.is_armed, self._is_on_ground = 0, False, True
        self.position, self.yaw_rad = frame.origin, 0.0
        self.has_valid_estimate, self.has_restarted = True, False
        self.parameters: dict[str, float] = {}
        self._batteries: dict[int, tuple[float, float]] = {}
        """By id, the charge and the remaining seconds."""
        self._motion: tuple[int, NDArray[np.float64]] | None = None
        """The time in milliseconds and the velocity at `position`."""
        self._reset_step: NDArray[np.float64] | None = None
        self._reset_count: int | None = None
        self.last_warning = self.last_result = ""
        self._boot_times_ms: dict[str, int] = {}

    @property
    def is_airborne(self) -> bool:
        return self.is_armed and not self._is_on_ground

    @property
    def is_in_control_mode(self) -> bool:
        return self.modes is not None and self.custom_mode == self.modes.control_mode

    @property
    def battery_fraction(self) -> float:
        return min((fraction for fraction, _ in self._batteries.values()), default=1.0)

    @property
    def battery_s(self) -> float:
        return min((seconds for _, seconds in self._batteries.values()), default=math.inf)

    def pop_reset_step(self) -> NDArray[np.float64] | None:
        """Return how far resets of the estimator have moved `position`; None without a reset."""
        step, self._reset_step = self._reset_step, None
        return step

    def handle_message(self, now: float, message: Any) -> None:
        kind = message.get_type()
        if kind == "BAD_DATA" or message.get_srcComponent() != mavlink.MAV_COMP_ID_AUTOPILOT1:
            return
        if message.get_srcSystem() != self._system_id:
            self.other_system_ids.add(message.get_srcSystem())
        elif kind in POSE_MESSAGES:
            self._handle_pose(now, kind, message)
        elif kind == "HEARTBEAT":
            self.received_at[kind], self.custom_mode = now, message.custom_mode
            self.is_armed = bool(message.base_mode & mavlink.MAV_MODE_FLAG_SAFETY_ARMED)
            is_multicopter = message.type in MULTICOPTER_TYPES
            self.modes = MODES_BY_AUTOPILOT.get(message.autopilot) if is_multicopter else None
        elif kind == "EXTENDED_SYS_STATE":
            self.received_at[kind] = now
            self._is_on_ground = message.landed_state == mavlink.MAV_LANDED_STATE_ON_GROUND
        elif kind == "ESTIMATOR_STATUS":
            flags = _POSITION_FLAGS | _PREDICTED_FLAGS * (not self.is_airborne)
            self.has_valid_estimate = bool(message.flags & flags)
        elif kind == "BATTERY_STATUS":  # -1 and 0 mean that the autopilot has no estimate.
            percent = message.battery_remaining
            remaining_s = getattr(message, "time_remaining", 0) or math.inf
            self._batteries[message.id] = percent / 100 if percent >= 0 else 1.0, remaining_s
        elif kind == "ODOMETRY":  # Only PX4 sends it.
            if self._reset_count not in (None, message.reset_counter):
                self._record_reset(np.zeros(3))
            self._reset_count = message.reset_counter
        elif kind == "PARAM_VALUE":
            self.parameters[message.param_id] = message.param_value
        elif kind == "STATUSTEXT" and message.severity <= mavlink.MAV_SEVERITY_WARNING:
            self.last_warning = repr(message.text)
        elif kind == "COMMAND_ACK" and message.command != mavlink.MAV_CMD_SET_MESSAGE_INTERVAL:
            self.last_result = f"result {message.result} for command {message.command}"
            if message.result == mavlink.MAV_RESULT_ACCEPTED:
                self.accepted_at[message.command] = now

    def _handle_pose(self, now: float, kind: str, message: Any) -> None:
        step_ms = message.time_boot_ms - self._boot_times_ms.get(kind, -1)
        self.has_restarted |= step_ms < -_MAX_REORDERING_MS
        if is_new := not -_MAX_REORDERING_MS <= step_ms <= 0:
            self._boot_times_ms[kind] = message.time_boot_ms
        values = (message.yaw,) if kind == "ATTITUDE" else (message.x, message.y, message.z)
        if not (is_new and np.isfinite(values).all()):
            return
        if kind == "ATTITUDE":
            self.received_at[kind], self.yaw_rad = now, self._frame.convert_yaw(message.yaw)
        elif self.has_valid_estimate:
            self.received_at[kind] = now
            velocity = self._frame.from_ned @ (message.vx, message.vy, message.vz)
            self._move_position(
                message.time_boot_ms, self._frame.convert_from_ned(values), velocity
            )

    def _move_position(
        self, time_ms: int, position: NDArray[np.float64], velocity: NDArray[np.float64]
    ) -> None:
        """A step that the velocity at neither of its ends explains is a reset."""
        if self._motion is not None:
            interval_s = (time_ms - self._motion[0]) / 1000
            errors = (
                position - self.position - v * interval_s for v in (self._motion[1], velocity)
            )
            error = min(errors, key=lambda item: math.hypot(*item))
            if math.hypot(*error) > _MIN_RESET_M + _MAX_ACCELERATION_M_S2 * interval_s**2 / 2:
                self._record_reset(error)
        self.position, self._motion = position, (time_ms, np.nan_to_num(velocity))

    def _record_reset(self, step: NDArray[np.float64]) -> None:
        self._reset_step = step if self._reset_step is None else self._reset_step + step
