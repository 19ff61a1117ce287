"""Lands a drone whose camera is silent, or disagrees with its autopilot about the pose."""

import logging
import math
import time
from typing import TYPE_CHECKING, Final

from tilemesh.adapters.config import SensorConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.protocol.hardware import FlightPhase, SensorFrame

if TYPE_CHECKING:  # They need their extras.
    from tilemesh.adapters.mavlink.flight import MavlinkFlight
    from tilemesh.adapters.ros.sensor import RosSensor

_POLL_INTERVAL_S: Final = 0.02
_MAX_OFFSET_M: Final = 0.5
_MAX_TURN_DEG: Final = 20
_MAX_DELAY_S: Final = 1.0
"""In flight, the two poses are from times that differ by up to this."""
_MAX_CONFLICT_COUNT: Final = 3
_THERMAL_WARNING_COUNT: Final = 10
_logger = logging.getLogger(__name__)


class SupervisedSensor:
    """It passes on only frames whose pose the autopilot confirms, and none during a take-off.

    A node steers from each frame's position, so it would stay just above the ground.
    """

    def __init__(
        self, sensor: "RosSensor", flight: "MavlinkFlight", config: SensorConfig, speed_m_s: float
    ) -> None:
        self._sensor, self._flight, self._config = sensor, flight, config
        self._speed_m_s, self._conflict_count, self._thermal_gap_count = speed_m_s, 0, 0

    def wait_until_ready(self, timeout_s: float) -> None:
        """Raise `DeviceError` unless both devices work and agree within `timeout_s`."""
        deadline, conflict = time.monotonic() + timeout_s, None
        while time.monotonic() < deadline:
            if (frame := self._sensor.read_sensor()) and not self._flight.describe_wait():
                conflict = self._describe_conflict(frame, checks_heading=True)
                conflict = conflict or self._sensor.thermal_problem
                if conflict is None:
                    return
            self._flight.get_flight_state()  # It shows that the node has not hung.
            time.sleep(_POLL_INTERVAL_S)
        problem = self._flight.describe_wait() or conflict or self._sensor.describe_silence()
        raise DeviceError(f"{problem} (startup_timeout_s is {timeout_s:g})")

    def read_sensor(self) -> SensorFrame | None:
        if self._flight.failure:
            return None
        if (frame := self._sensor.read_sensor()) is None:
            if self._sensor.silence_s > (timeout_s := self._config.timeout_s):
                problem = self._sensor.describe_silence()
                self._flight.record_failure(f"{problem} (sensor.timeout_s is {timeout_s:g})")
            return None
        self._report_thermal_problem()
        conflict = self._describe_conflict(frame)
        self._conflict_count = self._conflict_count + 1 if conflict else 0
        if conflict and self._conflict_count > _MAX_CONFLICT_COUNT:
            self._flight.record_failure(conflict)
        return frame if self._flight.is_following and not conflict else None

    def _report_thermal_problem(self) -> None:
        """The drone flies on, since the tablet shows which floor a thermal camera has searched."""
        problem = self._sensor.thermal_problem
        self._thermal_gap_count = self._thermal_gap_count + 1 if problem else 0
        if self._thermal_gap_count == _THERMAL_WARNING_COUNT:
            _logger.warning("%s. The drone maps, but finds no people meanwhile.", problem)

    def _describe_conflict(self, frame: SensorFrame, checks_heading: bool = False) -> str | None:
        """Only on the ground is the drone too steady for a delay to explain a turn."""
        state, config = self._flight.get_flight_state(), self._config
        is_flying = state.phase is FlightPhase.FLYING
        offset_m = math.dist(frame.position, self._flight.get_position())
        limit_m = _MAX_OFFSET_M + math.hypot(*config.camera_mount[:3])
        yaw_rad = math.atan2(frame.rotation[1, 2], frame.rotation[0, 2])
        turn_deg = abs(math.degrees(math.remainder(yaw_rad - state.yaw_rad, math.tau)))
        if offset_m > limit_m + is_flying * self._speed_m_s * _MAX_DELAY_S:
            difference = f"is {offset_m:.1f} m from the autopilot's position"
        elif turn_deg > _MAX_TURN_DEG and checks_heading and not is_flying:
            difference = f"looks {turn_deg:.0f} degrees away from the autopilot's heading"
        else:
            return None
        return (
            f"sensor.pose_topic: by {config.pose_topic}, the camera {difference}; expected the "
            "body's pose in the autopilot's local frame, as east, north and up, and a "
            "sensor.camera_mount that looks forward"
        )
