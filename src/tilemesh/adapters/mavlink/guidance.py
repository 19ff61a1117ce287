"""Flies an autopilot to waypoints. It does no I/O and reads no clock.

    GROUNDED -> TAKING_OFF -> FLYING -> LANDING -> GROUNDED; any of them -> RELEASED

- MAVLink may lose any message, so each command is repeated until the autopilot's state shows it.
- A landing is completed before the next take-off, so a mode that this class has not asked for is
  the operator's, or that of the autopilot's failsafe. It then sends no command again.
- Neither autopilot moves the setpoints when its estimator resets the position, so this class does.
- After a failure it lands, and never takes off again.
"""

import math
from enum import Enum, auto
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from pymavlink.dialects.v20 import common as mavlink

from tilemesh.adapters.config import FlightConfig
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.failsafe import StationFailsafe
from tilemesh.adapters.mavlink.setpoints import Setpoint
from tilemesh.adapters.mavlink.vehicle import POSE_MESSAGES, Vehicle
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, FlightState
from tilemesh.protocol.mission import NavigationSpec

SETPOINT_INTERVAL_S: Final = 0.05
"""PX4 leaves Offboard below 2 Hz, and enters it only after a second of setpoints."""
_RATES_HZ: Final = {
    mavlink.MAVLINK_MSG_ID_LOCAL_POSITION_NED: 30,
    mavlink.MAVLINK_MSG_ID_ATTITUDE: 30,
    mavlink.MAVLINK_MSG_ID_EXTENDED_SYS_STATE: 5,
    mavlink.MAVLINK_MSG_ID_ESTIMATOR_STATUS: 5,
    mavlink.MAVLINK_MSG_ID_ODOMETRY: 5,
    mavlink.MAVLINK_MSG_ID_BATTERY_STATUS: 1,
}
_RATE_REQUEST_INTERVAL_S: Final = 5.0
_COMMAND_INTERVAL_S: Final = 0.25
_STATE_TIMEOUT_S: Final = 3.0
"""Added to `flight.timeout_s` for messages that may come only once a second."""
_TAKE_OFF_TIMEOUT_S: Final = 20.0
_MIN_TAKE_OFF_HEIGHT_M: Final = 0.4
_HEIGHT_TOLERANCE_M: Final = 0.15
_RESET_HOLD_S: Final = 1.0
"""For this long after a reset, a waypoint may stem from a frame with the earlier coordinates."""
_MAX_STEP_S: Final = 0.2
"""A longer interval between two polls is a stall of this process, not a silence of the device."""


class Stage(Enum):
    GROUNDED = auto()
    TAKING_OFF = auto()
    FLYING = auto()
    LANDING = auto()
    RELEASED = auto()


class Guidance:
    def __init__(
        self, sender: Any, config: FlightConfig, frame: LocalFrame, navigation: NavigationSpec
    ) -> None:
        """`sender` is a pymavlink `MAVLink`."""
        self.vehicle = Vehicle(config.system_id, frame)
        self.stage: Stage | None = None
        """None until the autopilot has sent each kind of message."""
        self.failure: str | None = None
        self._sender, self._config, self._frame = sender, config, frame
        self._navigation = navigation
        self._failsafe = StationFailsafe(sender, config.system_id, self.vehicle.parameters)
        self._held_until = 0.0
        self._waypoint: tuple[Vector, float] | None = None
        self._setpoint = self._create_setpoint()
        self._ground_z_m, self._climb_target, self._has_armed = 0.0, frame.origin, False
        self._is_landing_inherited = False
        """A landing from before this boot counts as done, since it may follow an order to land."""
        self._flown_s = self._now = self._stage_at = 0.0
        self._heartbeat_at = self._request_at = self._command_at = 0.0

    def handle_message(self, message: Any) -> None:
        self.vehicle.handle_message(self._now, message)

    def get_flight_state(self) -> FlightState:
        """After a failure no flight time is left, so the node gives up its work."""
        vehicle, total_s = self.vehicle, self._navigation.flight_time_s or math.inf
        charge_s = total_s * vehicle.battery_fraction if vehicle.battery_fraction else 0.0
        remaining_s = max(0.0, min(total_s - self._flown_s, charge_s, vehicle.battery_s))
        phase = FlightPhase.EXHAUSTED if self.failure else FlightPhase.LANDED
        if vehicle.is_airborne or self.stage in (Stage.TAKING_OFF, Stage.FLYING):
            phase = FlightPhase.FLYING
        if self._is_landing_inherited and not self.failure:
            phase = FlightPhase.LANDED
        remaining_s = 0.0 if self.failure else remaining_s
        return FlightState(phase, vehicle.yaw_rad, remaining_s, self.stage is Stage.RELEASED)

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        if self.failure is None and self._now >= self._held_until:
            if self._waypoint is None:
                self._climb_target = np.array(position, np.float64)
            self._waypoint = position, yaw_rad

    def land(self) -> None:
        self._waypoint, self._held_until = None, 0.0
        if self.stage in (Stage.TAKING_OFF, Stage.FLYING):
            self._enter_stage(Stage.LANDING)

    def record_failure(self, failure: str) -> None:
        self.failure = self.failure or failure
        self.land()

    def describe_silence(self) -> str | None:
        """Return why the autopilot's messages do not suffice to fly, if they do not."""
        vehicle, config = self.vehicle, self._config
        if vehicle.has_restarted and self.stage is not None:
            return f"flight: the autopilot on {config.connection} restarted, and lost frame.origin"
        for kind, received_at in vehicle.received_at.items():
            timeout_s = config.timeout_s + _STATE_TIMEOUT_S * (kind not in POSE_MESSAGES)
            if self._now - received_at > timeout_s:
                text = (
                    f"flight: no new {kind} from system {config.system_id} on {config.connection}"
                )
                if received_at > -math.inf:
                    text += f" for {timeout_s:g} s"
                if not vehicle.has_valid_estimate:
                    text += "; its estimator has no horizontal position"
                elif kind == "HEARTBEAT" and vehicle.other_system_ids:
                    text += f"; set flight.system_id to {min(vehicle.other_system_ids)}?"
                return text
            if vehicle.modes is None:
                return f"flight: {config.connection} is no multicopter with PX4 or ArduPilot"
        if self.stage is None and self._needs_station_failsafe():
            problem = self._failsafe.describe_problem()
            return problem and f"flight: the autopilot on {config.connection} {problem}"
        return None

    def _needs_station_failsafe(self) -> bool:
        return self.vehicle.modes is not None and not self.vehicle.modes.has_setpoint_failsafe

    def poll(self, interval_s: float) -> None:
        """Call this every `SETPOINT_INTERVAL_S`, after passing on the new messages."""
        interval_s = min(interval_s, _MAX_STEP_S)
        self._now += interval_s
        self._flown_s += interval_s * self.vehicle.is_airborne
        self._send_periodic_messages()
        if (step := self.vehicle.pop_reset_step()) is not None:
            self._handle_reset(step)
        silence = self.describe_silence()
        if self.stage is None and silence is None:
            self._select_first_stage()
        elif self.stage not in (None, Stage.RELEASED) and silence:
            self.record_failure(silence)
        if self.stage is Stage.GROUNDED:
            self._wait_on_ground()
        elif self.stage is Stage.TAKING_OFF:
            self._take_off(interval_s)
        elif self.stage is Stage.FLYING:
            self._follow_waypoint(interval_s)
        elif self.stage is Stage.LANDING:
            self._descend()

    def _handle_reset(self, step: NDArray[np.float64]) -> None:
        """A take-off continues to the same point in the building. In flight, the drone hovers."""
        self._setpoint = self._create_setpoint()
        self._climb_target, self._ground_z_m = self._climb_target + step, self._ground_z_m + step[2]
        if self._waypoint is None:
            return
        position, yaw_rad = self._waypoint[0] + step, self._waypoint[1]
        if self.stage is Stage.FLYING:
            position, yaw_rad = self.vehicle.position, self.vehicle.yaw_rad
            self._held_until = self._now + _RESET_HOLD_S
        self._waypoint = tuple(position.tolist()), yaw_rad

    def _select_first_stage(self) -> None:
        """After a restart in the air, the drone hovers until its node has a waypoint."""
        vehicle = self.vehicle
        self._setpoint, vehicle.has_restarted = self._create_setpoint(), False
        is_landing = vehicle.modes is not None and vehicle.custom_mode == vehicle.modes.landing_mode
        if vehicle.is_airborne and vehicle.is_in_control_mode:
            self._waypoint = tuple(vehicle.position.tolist()), vehicle.yaw_rad
            self._enter_stage(Stage.FLYING)
        elif vehicle.is_armed and (vehicle.is_in_control_mode or is_landing):
            self._enter_stage(Stage.LANDING)
            self._is_landing_inherited = True
        else:
            self._enter_stage(Stage.GROUNDED)

    def _wait_on_ground(self) -> None:
        vehicle, self._setpoint = self.vehicle, self._create_setpoint()
        if vehicle.is_armed:
            self._release_control("was armed by someone else")
            return
        self._send_setpoint()
        if self._waypoint is not None:
            x, y, self._ground_z_m = vehicle.position.tolist()
            z_m = max(self._climb_target[2], self._ground_z_m + _MIN_TAKE_OFF_HEIGHT_M)
            self._climb_target, self._has_armed = np.array([x, y, z_m]), False
            vehicle.last_warning = vehicle.last_result = ""
            self._enter_stage(Stage.TAKING_OFF)

    def _take_off(self, interval_s: float) -> None:
        vehicle, modes = self.vehicle, self.vehicle.modes
        assert modes is not None
        self._has_armed |= vehicle.is_armed
        height_m = vehicle.position[2] - self._ground_z_m
        if self._has_armed and not self._check_control():
            return
        if self._now > self._stage_at + _TAKE_OFF_TIMEOUT_S:
            reason = vehicle.last_warning or vehicle.last_result or "nothing"
            self.record_failure(
                f"flight: the autopilot on {self._config.connection} did not take off within "
                f"{_TAKE_OFF_TIMEOUT_S:g} s; it reported {reason}"
            )
        elif not vehicle.is_armed:
            self._send_setpoint()
            home_at = vehicle.accepted_at.get(mavlink.MAV_CMD_DO_SET_HOME, -math.inf)
            if modes.needs_take_off_command and home_at < self._stage_at:
                self._repeat_command(mavlink.MAV_CMD_DO_SET_HOME, 1)  # 1: the current position.
            elif vehicle.is_in_control_mode:
                self._repeat_command(mavlink.MAV_CMD_COMPONENT_ARM_DISARM, 1)
            else:
                flag = mavlink.MAV_MODE_FLAG_CUSTOM_MODE_ENABLED
                self._repeat_command(mavlink.MAV_CMD_DO_SET_MODE, flag, modes.control_parameter)
        elif modes.needs_take_off_command and not (
            vehicle.is_airborne and height_m > _MIN_TAKE_OFF_HEIGHT_M / 2
        ):  # A setpoint would end that command's climb.
            self._setpoint = self._create_setpoint()
            if not vehicle.is_airborne:
                self._repeat_command(mavlink.MAV_CMD_NAV_TAKEOFF, *[0] * 6, _MIN_TAKE_OFF_HEIGHT_M)
        else:
            setpoint = self._setpoint
            setpoint.advance(interval_s, self._climb_target, setpoint.yaw_rad, vehicle.position)
            self._send_setpoint()
            if vehicle.position[2] > self._climb_target[2] - _HEIGHT_TOLERANCE_M:
                self._enter_stage(Stage.FLYING)

    def _follow_waypoint(self, interval_s: float) -> None:
        if self._check_control() and self._waypoint is not None:
            position, yaw_rad = self._waypoint
            self._setpoint.advance(interval_s, np.array(position), yaw_rad, self.vehicle.position)
            self._send_setpoint()

    def _descend(self) -> None:
        vehicle, modes = self.vehicle, self.vehicle.modes
        if not vehicle.is_armed:
            # Until a later heartbeat, a command to arm may have taken effect.
            if vehicle.received_at["HEARTBEAT"] > self._stage_at + 2 * _COMMAND_INTERVAL_S:
                self._enter_stage(Stage.GROUNDED)
        elif not (vehicle.is_airborne or self.describe_silence()):  # A silent one may have climbed.
            self._repeat_command(mavlink.MAV_CMD_COMPONENT_ARM_DISARM, 0)
        elif vehicle.is_in_control_mode:
            # NaN keeps the yaw and the position.
            self._repeat_command(mavlink.MAV_CMD_NAV_LAND, 0, 0, 0, *[math.nan] * 4)
        elif modes is not None and vehicle.custom_mode != modes.landing_mode:
            self._check_control()

    def _check_control(self) -> bool:
        if not self.vehicle.is_armed:
            self._release_control("was disarmed")
        elif not self.vehicle.is_in_control_mode:
            self._release_control(f"changed to custom_mode {self.vehicle.custom_mode}")
        return self.stage is not Stage.RELEASED

    def _release_control(self, event: str) -> None:
        self._enter_stage(Stage.RELEASED)
        self.record_failure(
            f"flight: the autopilot on {self._config.connection} {event}, so the operator or its "
            "own failsafe has control"
        )

    def _enter_stage(self, stage: Stage) -> None:
        self.stage, self._stage_at, self._command_at = stage, self._now, self._now
        self._is_landing_inherited = False

    def _create_setpoint(self) -> Setpoint:
        return Setpoint(self.vehicle.position, self.vehicle.yaw_rad, self._navigation.speed_m_s)

    def _send_periodic_messages(self) -> None:
        """An autopilot forgets the rates when it restarts."""
        if self._now >= self._heartbeat_at:
            self._heartbeat_at = self._now + 1
            kinds = mavlink.MAV_TYPE_ONBOARD_CONTROLLER, mavlink.MAV_AUTOPILOT_INVALID
            self._sender.heartbeat_send(*kinds, 0, 0, mavlink.MAV_STATE_ACTIVE)
            if self._needs_station_failsafe():
                self._failsafe.send_messages()
        if self._now >= self._request_at and self.vehicle.modes:
            self._request_at = self._now + (_RATE_REQUEST_INTERVAL_S if self.stage else 1)
            for message_id, rate_hz in _RATES_HZ.items():
                self._send_command(mavlink.MAV_CMD_SET_MESSAGE_INTERVAL, message_id, 1e6 / rate_hz)

    def _repeat_command(self, command: int, *parameters: float) -> None:
        """An accepted command waits for the next heartbeat, or it could override the operator."""
        accepted_at = self.vehicle.accepted_at.get(command, -math.inf)
        is_accepted = accepted_at >= max(self._stage_at, self.vehicle.received_at["HEARTBEAT"])
        if self._now >= self._command_at and not is_accepted:
            self._command_at = self._now + _COMMAND_INTERVAL_S
            self._send_command(command, *parameters)

    def _send_command(self, command: int, *parameters: float) -> None:
        target = self._config.system_id, mavlink.MAV_COMP_ID_AUTOPILOT1
        self._sender.command_long_send(*target, command, 0, *(*parameters, *[0] * 7)[:7])

    def _send_setpoint(self) -> None:
        frame, setpoint = self._frame, self._setpoint
        self._sender.set_position_target_local_ned_send(
            int(self._now * 1000) % 2**32,
            self._config.system_id,
            mavlink.MAV_COMP_ID_AUTOPILOT1,
            mavlink.MAV_FRAME_LOCAL_NED,
            mavlink.POSITION_TARGET_TYPEMASK_YAW_RATE_IGNORE,
            *frame.convert_to_ned(setpoint.position).tolist(),
            *(setpoint.velocity @ frame.from_ned).tolist(),
            *(setpoint.acceleration @ frame.from_ned).tolist(),
            frame.convert_yaw(setpoint.yaw_rad),
            0,
        )
