"""Turns waypoints into setpoints that move at the plan's speed.

An autopilot flies to a distant setpoint at its own speed limit, which suits open air.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.hardware import MAX_YAW_RATE_RAD_S

_ACCELERATION_M_S2: Final = 4.0
_SETTLING_S: Final = 0.3
_MAX_LEAD_M: Final = 0.4
"""The setpoint waits for a drone that lags this far, which would otherwise cut corners."""


class Setpoint:
    def __init__(self, position: NDArray[np.float64], yaw_rad: float, speed_m_s: float) -> None:
        self.position, (self.velocity, self.acceleration) = position.copy(), np.zeros((2, 3))
        self.yaw_rad, self._speed_m_s = yaw_rad, speed_m_s

    def advance(
        self,
        interval_s: float,
        waypoint: NDArray[np.float64],
        yaw_rad: float,
        drone_position: NDArray[np.float64],
    ) -> None:
        offset = waypoint - self.position
        distance_m = math.hypot(*offset)
        braking_m_s = math.sqrt(_ACCELERATION_M_S2 * distance_m)  # At half of the acceleration.
        speed_m_s = min(self._speed_m_s, braking_m_s, distance_m / _SETTLING_S)
        change = offset * (speed_m_s / max(distance_m, 1e-9)) - self.velocity
        self.acceleration = _limit_length(change / max(interval_s, 0.1), _ACCELERATION_M_S2)
        self.velocity += self.acceleration * interval_s
        lead = self.position + self.velocity * interval_s - drone_position
        self.position = drone_position + _limit_length(lead, _MAX_LEAD_M)
        turn_rad = math.remainder(yaw_rad - self.yaw_rad, math.tau)
        self.yaw_rad += math.copysign(min(abs(turn_rad), MAX_YAW_RATE_RAD_S * interval_s), turn_rad)


def _limit_length(vector: NDArray[np.float64], max_length: float) -> NDArray[np.float64]:
    return vector * min(1.0, max_length / max(math.hypot(*vector), 1e-9))
