"""The camera's pose on the tracked body, and its form in `building.camera_mount`."""

import warnings
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.transform import Rotation

from tilemesh.graphics.pinhole import compute_rotation


class Mount(NamedTuple):
    position: NDArray[np.float64] = np.zeros(3)
    """In metres."""
    rotation: NDArray[np.float64] = np.eye(3)
    """From the camera's optical axes to the body's."""

    def convert_to_key(self) -> tuple[float, ...]:
        rotation = Rotation.from_matrix(self.rotation @ compute_rotation(0).T)
        with warnings.catch_warnings(action="ignore"):  # At a gimbal lock, any solution will do.
            return (*self.position.tolist(), *rotation.as_euler("xyz", degrees=True).tolist())


def create_mount(key: Sequence[float]) -> Mount:
    """`key` is x, y, z, roll, pitch and yaw, as in REP 103 but in degrees."""
    rotation = Rotation.from_euler("xyz", key[3:], degrees=True).as_matrix()
    return Mount(np.array(key[:3], np.float64), rotation @ compute_rotation(0))
