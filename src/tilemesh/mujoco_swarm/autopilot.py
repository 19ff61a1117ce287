"""The MAVLink side of a simulated autopilot. It does no I/O, and knows no physics.

It imitates the rules of PX4 and ArduCopter for a companion computer, and refuses what they
refuse. All vectors are north, east and down.
"""

import math
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from pymavlink.dialects.v20 import common as mavlink

PX4_HOLD: Final = 4 << 16 | 3 << 24
_PX4_LAND: Final = 4 << 16 | 6 << 24
_PX4_OFFBOARD: Final = 6 << 16
_COPTER_GUIDED, _COPTER_LOITER, _COPTER_LAND = 4, 5, 9
_OFFBOARD_LEAD_S: Final = 1.0
_LANDING_SPEED_M_S: Final = 0.6
_TAKE_OFF_SPEED_M_S: Final = 0.5
_LIFT_OFF_M: Final = 0.05
_LANDED_DELAY_S: Final = 0.5
_DISARM_DELAY_S: Final = 2.0
_CRASH_TILT_RAD: Final = math.radians(75)
_MAX_ARMING_TILT_RAD: Final = math.radians(30)
_FS_GCS_LAND: Final = 5
_MIN_STATION_TIMEOUT_S: Final = 5.0
_POSITION_AND_YAW_BITS: Final = 0b100_0000_0111


class Estimate(NamedTuple):
    position: NDArray[np.float64]
    velocity: NDArray[np.float64]
    roll_rad: float
    pitch_rad: float
    yaw_rad: float


class Target(NamedTuple):
    position: NDArray[np.float64]
    yaw_rad: float
    velocity: NDArray[np.float64] = np.zeros(3)
    acceleration: NDArray[np.float64] = np.zeros(3)


class Autopilot:
    def __init__(
        self,
        sender: Any,
        is_px4: bool,
        estimate: Estimate,
        battery_s: float,
        setpoint_timeout_s: float = 1.0,
    ) -> None:
        """`sender` is a pymavlink `MAVLink`. Without setpoints for that timeout, PX4 lands.

        ArduCopter hovers, until its ground station failsafe acts after at least that timeout.
        """
        self._sender, self._is_px4, self._estimate = sender, is_px4, estimate
        self._control_mode = _PX4_OFFBOARD if is_px4 else _COPTER_GUIDED
        self._land_mode = _PX4_LAND if is_px4 else _COPTER_LAND
        self.mode = PX4_HOLD if is_px4 else _COPTER_LOITER
        self.is_armed = self.is_airborne = self.has_crashed = False
        self.max_setpoint_gap_s = 0.0
        """In the control mode, in the air."""
        self.parameters = {} if is_px4 else {"SYSID_MYGCS": 255, "FS_GCS_ENABLE": _FS_GCS_LAND}
        self.home_down_m = float(estimate.position[2])
        """It is locked, as after MAV_CMD_DO_SET_HOME, so arming does not move it."""
        self._station_at: float | None = None
        """The last heartbeat from SYSID_MYGCS."""
        self._reset_count = 0
        self._battery_s, self._flown_s = battery_s, 0.0
        self._setpoint_timeout_s = setpoint_timeout_s
        self._target: Target | None = None
        self._take_off_down_m: float | None = None
        self._ground_down_m = self._now = self._moved_at = self._stream_at = 0.0
        self._setpoint_at = -math.inf
        self._intervals_s = {mavlink.MAVLINK_MSG_ID_HEARTBEAT: 1.0}
        self._due_at: dict[int, float] = {}

    @property
    def is_guided(self) -> bool:
        """Whether the drone is in the air, and follows setpoints."""
        return self.is_airborne and self.mode == self._control_mode

    def handle_message(self, message: Any) -> None:
        station_id = self.parameters.get("SYSID_MYGCS", self.parameters.get("MAV_GCS_SYSID"))
        if message.get_type() == "HEARTBEAT" and message.get_srcSystem() == station_id:
            self._station_at = self._now
        if getattr(message, "target_system", None) != self._sender.srcSystem:
            return
        if message.get_type() == "SET_POSITION_TARGET_LOCAL_NED":
            self._handle_setpoint(message)
        elif message.get_type() == "COMMAND_LONG":
            self._sender.command_ack_send(message.command, self._execute_command(message))
        elif message.get_type() == "PARAM_REQUEST_READ" and message.param_id in self.parameters:
            name, kind = message.param_id, mavlink.MAV_PARAM_TYPE_INT16
            self._sender.param_value_send(name.encode(), self.parameters[name], kind, 2, 0xFFFF)

    def record_reset(self, step: NDArray[np.float64]) -> None:
        """The estimate has jumped. Only the current target follows, and no later setpoint."""
        self._reset_count, self._ground_down_m = (
            self._reset_count + 1,
            self._ground_down_m + step[2],
        )
        if self._target is not None:
            self._target = self._target._replace(position=self._target.position + step)
        if self._take_off_down_m is not None:
            self._take_off_down_m += step[2]

    def update_target(self, now: float, estimate: Estimate) -> Target | None:
        """Send the messages that are due, and return what to track. None stops the motors."""
        interval_s, self._now, self._estimate = now - self._now, now, estimate
        self._flown_s += interval_s * self.is_airborne
        if self.is_armed and self._measure_tilt() > _CRASH_TILT_RAD:
            self.has_crashed, self.is_armed, self.is_airborne = True, False, False
        if self.is_armed and self.mode != self._land_mode:
            self.is_airborne |= estimate.position[2] < self._ground_down_m - _LIFT_OFF_M
            is_lost = self.mode == _PX4_OFFBOARD and not self._has_setpoints()
            if is_lost or self._has_lost_station() or self._flown_s > self._battery_s:
                self.select_mode(self._land_mode)
        if self.mode == self._land_mode:
            self._detect_landing()
        self._send_streams()
        return self._move_target(interval_s) if self.is_armed else None

    def select_mode(self, mode: int) -> None:
        """Also stands for the operator's switch."""
        if mode != self.mode:
            self.mode, self._moved_at, self._take_off_down_m = mode, self._now, None
            self._target = None
            if self.is_airborne:
                self._target = Target(self._estimate.position, self._estimate.yaw_rad)

    def _has_setpoints(self) -> bool:
        return self._now < self._setpoint_at + self._setpoint_timeout_s

    def _has_lost_station(self) -> bool:
        if self._station_at is None or self.parameters["FS_GCS_ENABLE"] != _FS_GCS_LAND:
            return False
        return self._now - self._station_at > max(_MIN_STATION_TIMEOUT_S, self._setpoint_timeout_s)

    def _measure_tilt(self) -> float:
        return math.acos(math.cos(self._estimate.roll_rad) * math.cos(self._estimate.pitch_rad))

    def _handle_setpoint(self, message: Any) -> None:
        mask = message.type_mask
        if message.coordinate_frame != mavlink.MAV_FRAME_LOCAL_NED or mask & _POSITION_AND_YAW_BITS:
            return
        if not self._has_setpoints():
            self._stream_at = self._now
        if self.is_guided and self._take_off_down_m is None:
            self.max_setpoint_gap_s = max(self.max_setpoint_gap_s, self._now - self._setpoint_at)
        self._setpoint_at = self._now
        if self.mode == self._control_mode:
            self._take_off_down_m = None  # ArduCopter's climb ends, even on the ground.
            target = Target(
                np.array([message.x, message.y, message.z]),
                message.yaw,
                np.array([message.vx, message.vy, message.vz]) * (not mask >> 3 & 7),
                np.array([message.afx, message.afy, message.afz]) * (not mask >> 6 & 7),
            )
            self._target = target if self._is_px4 or self.is_airborne else None

    def _execute_command(self, message: Any) -> int:
        command, is_accepted = message.command, True
        if command == mavlink.MAV_CMD_SET_MESSAGE_INTERVAL:
            self._intervals_s[int(message.param1)] = message.param2 / 1e6
        elif command == mavlink.MAV_CMD_DO_SET_MODE:
            mode = int(message.param2)
            mode = mode << 16 | int(message.param3) << 24 if self._is_px4 else mode
            has_stream = self._has_setpoints() and self._now > self._stream_at + _OFFBOARD_LEAD_S
            is_accepted = bool(int(message.param1) & mavlink.MAV_MODE_FLAG_CUSTOM_MODE_ENABLED)
            if is_accepted := is_accepted and (mode != _PX4_OFFBOARD or has_stream):
                self.select_mode(mode)
        elif command == mavlink.MAV_CMD_COMPONENT_ARM_DISARM:
            is_accepted = self._arm_motors() if message.param1 == 1 else not self.is_airborne
            self.is_armed = message.param1 == 1 if is_accepted else self.is_armed
        elif command == mavlink.MAV_CMD_NAV_TAKEOFF and not self._is_px4:
            is_accepted = self.is_armed and self.mode == _COPTER_GUIDED and not self.is_airborne
            down_m = self.home_down_m - message.param7
            is_accepted &= bool(down_m < self._estimate.position[2])
            if is_accepted and self._take_off_down_m is None:
                self._take_off_down_m = down_m
                self._target = Target(self._estimate.position, self._estimate.yaw_rad)
        elif command == mavlink.MAV_CMD_DO_SET_HOME and message.param1 == 1:
            self.home_down_m = float(self._estimate.position[2])
        elif command == mavlink.MAV_CMD_NAV_LAND:
            self.select_mode(self._land_mode)
        else:
            return int(mavlink.MAV_RESULT_UNSUPPORTED)
        return int(mavlink.MAV_RESULT_ACCEPTED if is_accepted else mavlink.MAV_RESULT_FAILED)

    def _arm_motors(self) -> bool:
        if self._measure_tilt() > _MAX_ARMING_TILT_RAD or self._flown_s > self._battery_s:
            text = (
                b"PreArm: battery empty" if self._flown_s > self._battery_s else b"PreArm: leaning"
            )
            self._sender.statustext_send(mavlink.MAV_SEVERITY_CRITICAL, text)
            return False
        if not self.is_armed:
            self._ground_down_m, self._target = self._estimate.position[2], None
        return self.mode != self._land_mode

    def _detect_landing(self) -> None:
        if abs(self._estimate.velocity[2]) > _LANDING_SPEED_M_S / 4:
            self._moved_at = self._now
        if self._now > self._moved_at + _LANDED_DELAY_S:
            self.is_airborne, self._target = False, None
        self.is_armed &= self._now < self._moved_at + _LANDED_DELAY_S + _DISARM_DELAY_S

    def _move_target(self, interval_s: float) -> Target | None:
        """Between two setpoints, the target continues at their velocity."""
        if (target := self._target) is None:
            return None
        position, velocity = target.position.copy(), target.velocity
        if self.mode == self._land_mode:
            position[2], velocity = self._estimate.position[2], np.array([0, 0, _LANDING_SPEED_M_S])
        elif self._take_off_down_m is not None:
            position[2] = max(self._take_off_down_m, position[2] - _TAKE_OFF_SPEED_M_S * interval_s)
        elif self._now > self._setpoint_at + 0.25:
            return Target(position, target.yaw_rad)
        elif (
            not self.is_airborne
            and velocity[2] >= 0
            and position[2] > self._ground_down_m - _LIFT_OFF_M
        ):
            return None
        self._target = target._replace(position=position + velocity * interval_s)
        return target._replace(position=position, velocity=velocity)

    def _send_streams(self) -> None:
        for message_id, interval_s in self._intervals_s.items():
            if self._now >= (due_at := self._due_at.get(message_id, 0.0)):
                self._due_at[message_id] = max(due_at + interval_s, self._now)
                self._send_message(message_id)

    def _send_message(self, message_id: int) -> None:
        sender, estimate, time_ms = self._sender, self._estimate, int(self._now * 1000)
        if message_id == mavlink.MAVLINK_MSG_ID_HEARTBEAT:
            kind = (
                mavlink.MAV_AUTOPILOT_PX4 if self._is_px4 else mavlink.MAV_AUTOPILOT_ARDUPILOTMEGA
            )
            flags = mavlink.MAV_MODE_FLAG_CUSTOM_MODE_ENABLED
            flags |= mavlink.MAV_MODE_FLAG_SAFETY_ARMED * self.is_armed
            state = mavlink.MAV_STATE_ACTIVE if self.is_armed else mavlink.MAV_STATE_STANDBY
            sender.heartbeat_send(mavlink.MAV_TYPE_QUADROTOR, kind, flags, self.mode, state)
        elif message_id == mavlink.MAVLINK_MSG_ID_LOCAL_POSITION_NED:
            sender.local_position_ned_send(time_ms, *estimate.position, *estimate.velocity)
        elif message_id == mavlink.MAVLINK_MSG_ID_ATTITUDE:
            sender.attitude_send(time_ms, *estimate[2:], 0, 0, 0)
        elif message_id == mavlink.MAVLINK_MSG_ID_ODOMETRY and self._is_px4:
            frames = mavlink.MAV_FRAME_LOCAL_NED, mavlink.MAV_FRAME_BODY_FRD
            unknown = [math.nan] * 4, *[math.nan] * 6, *[[math.nan] * 21] * 2
            count = self._reset_count % 256
            sender.odometry_send(time_ms * 1000, *frames, *estimate.position, *unknown, count)
        elif message_id == mavlink.MAVLINK_MSG_ID_EXTENDED_SYS_STATE:
            state = mavlink.MAV_LANDED_STATE_ON_GROUND + self.is_airborne
            sender.extended_sys_state_send(mavlink.MAV_VTOL_STATE_UNDEFINED, state)
        elif message_id == mavlink.MAVLINK_MSG_ID_BATTERY_STATUS and self._battery_s < math.inf:
            percent = math.ceil(100 * max(0.0, 1 - self._flown_s / self._battery_s))
            # PX4 also reports a power module to which no battery is connected.
            for index, value in enumerate((percent, -1) if self._is_px4 else (percent,)):
                sender.battery_status_send(index, 0, 0, 0x7FFF, [0xFFFF] * 10, -1, -1, -1, value)
