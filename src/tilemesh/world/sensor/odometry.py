"""The error that accumulates in a drone's dead-reckoned pose."""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import ArrayLike

from tilemesh.protocol.geometry import compute_yaw_rotation
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.arrays import FloatArray


class Odometry:
    """A random walk in position and a constant yaw rate error, stepped once per frame.

    Each displacement is integrated with the estimated yaw, so a yaw error bends the estimated
    trajectory.
    """

    def __init__(self, section: SensorSection, random: np.random.Generator) -> None:
        self.step_count = 0
        self.position_error_m: FloatArray = np.zeros(3)
        """The estimated position minus the true one."""
        self.yaw_error_rad = 0.0
        self._random = random
        self._position_step_m = section.pose_drift_m / math.sqrt(section.rate_hz)
        yaw_sigma_rad = math.radians(section.yaw_drift_deg_min) / 60 / section.rate_hz
        self._yaw_step_rad = random.spawn(1)[0].normal(0, yaw_sigma_rad)
        self._true_position: FloatArray | None = None

    def add_placement_error(
        self, entrance: ArrayLike, distance_m: float, angle_rad: float, random: np.random.Generator
    ) -> None:
        """Turn the estimate about `entrance`, and shift it horizontally, in drawn directions."""
        bearing_rad = random.uniform(0, math.tau)
        self.position_error_m = distance_m * np.array(
            [math.cos(bearing_rad), math.sin(bearing_rad), 0]
        )
        self.yaw_error_rad = angle_rad * int(random.choice([-1, 1]))
        self._true_position = np.array(entrance, dtype=np.float64)

    def advance_to(self, true_position: ArrayLike) -> None:
        """Add the error of one frame period that ends at `true_position`."""
        position = np.array(true_position, dtype=np.float64)
        step_m = self._random.normal(0, self._position_step_m, 3)
        if self._true_position is not None:
            displacement = position - self._true_position
            rotation = compute_yaw_rotation(self.yaw_error_rad + self._yaw_step_rad / 2)
            step_m += rotation @ displacement - displacement
            self.yaw_error_rad += self._yaw_step_rad
        self.position_error_m = self.position_error_m + step_m
        self._true_position = position
        self.step_count += 1


def apply_pose_error(
    frame: SensorFrame, position_error_m: ArrayLike, yaw_error_rad: float
) -> SensorFrame:
    """Return the frame with its estimated pose."""
    return replace(
        frame,
        position=np.add(frame.position, position_error_m),
        rotation=compute_yaw_rotation(yaw_error_rad) @ frame.rotation,
    )
