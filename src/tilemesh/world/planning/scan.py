"""How fast a scout yaws, and how fast it may fly and still see all around its path."""

import math
from typing import Final, NamedTuple

from tilemesh.scenario.schema import SensorSection

_MAX_ADVANCE_PER_TURN_M: Final = 6.0
# Neither step divides a turn, so consecutive turns look in different directions.
_PREFERRED_YAW_PER_FRAME_RAD: Final = math.radians(50)
_MAX_YAW_PER_FRAME_RAD: Final = math.radians(80)
_PREFERRED_YAW_RATE_RAD_S: Final = math.radians(100)
_MAX_YAW_RATE_RAD_S: Final = math.radians(180)


class Scan(NamedTuple):
    yaw_rate_rad_s: float
    speed_m_s: float
    """While sweeping. It is below the swarm's speed only if the sensor cannot keep up."""

    @property
    def turn_s(self) -> float:
        return math.tau / self.yaw_rate_rad_s


def plan_scan(sensor: SensorSection, speed_m_s: float) -> Scan:
    """Return a scan in which a scout advances by at most the sensor's range during one turn."""
    view_share = min(1, sensor.fov_deg / 90)  # The steps assume 90 degrees.
    # A narrow, level camera sees the floor and the ceiling only in a thin ring near its range.
    advance_m = min(sensor.range_m, _MAX_ADVANCE_PER_TURN_M) * view_share**3
    rate_hz = sensor.rate_hz * view_share
    preferred = min(_PREFERRED_YAW_PER_FRAME_RAD * rate_hz, _PREFERRED_YAW_RATE_RAD_S)
    maximum = min(_MAX_YAW_PER_FRAME_RAD * rate_hz, _MAX_YAW_RATE_RAD_S)
    required = math.tau * speed_m_s / advance_m
    return Scan(
        yaw_rate_rad_s=min(max(preferred, required), maximum),
        speed_m_s=min(speed_m_s, advance_m * maximum / math.tau),
    )
