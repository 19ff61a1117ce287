"""Converts between the mission's coordinates and a drone's local frame.

MAVLink's axes are north, east and down, with the yaw clockwise from north. Those of ROS (REP 103)
are east, north and up.
"""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.adapters.config import FrameConfig
from tilemesh.protocol.geometry import compute_yaw_rotation


class LocalFrame:
    def __init__(self, config: FrameConfig) -> None:
        self.origin = np.array(config.origin, np.float64)
        self._heading_rad = math.radians(config.heading_deg)
        self.from_enu = compute_yaw_rotation(self._heading_rad)
        """Rotates a vector to the mission's axes; so does `from_ned`."""
        self.from_ned = self.from_enu @ np.array([[0.0, 1, 0], [1, 0, 0], [0, 0, -1]])

    def convert_from_ned(self, position: ArrayLike) -> NDArray[np.float64]:
        return np.asarray(self.origin + self.from_ned @ np.asarray(position))

    def convert_to_ned(self, position: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray((position - self.origin) @ self.from_ned)

    def convert_yaw(self, yaw_rad: float) -> float:
        """Convert a MAVLink yaw to the mission's, or back: the mapping is its own inverse."""
        return math.remainder(math.pi / 2 + self._heading_rad - yaw_rad, math.tau)
