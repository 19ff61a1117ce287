"""Camera paths and their rendered frames."""

import numpy as np
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_poses import compute_body_poses
from testbed.world.recording.captures import (
    OPTICAL_AXES,
    render_capture,
)


def render_straight_walk(width_m, height_m, roll_deg):
    t = np.arange(20)
    positions = np.column_stack([1 + 0.3 * t, width_m / 2 + 0.2 * np.sin(t), np.full(20, 1.3)])
    angles_deg = np.column_stack([4 * np.sin(1.3 * t + 1), 2 * np.cos(t), np.full(20, roll_deg)])
    cameras = Rotation.from_euler("ZYX", angles_deg, degrees=True) * OPTICAL_AXES
    return render_capture(positions, cameras, np.array([[0, 0, 0], [10, width_m, height_m]]))


def compute_camera_poses(times_s):
    yaws_rad = 0.6 * times_s + 0.1 * np.sin(times_s)
    return compute_body_poses(times_s)[0], Rotation.from_euler(
        "z", yaws_rad[:, None]
    ) * OPTICAL_AXES
