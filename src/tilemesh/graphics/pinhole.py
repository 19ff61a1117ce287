"""The pinhole camera model. Camera axes are x right, y down, z forward."""

import math

import numpy as np
from numpy.typing import NDArray

Pixels = NDArray[np.uint8]
Intrinsics = tuple[float, float, float, float]


def compute_rotation(yaw_rad: float, pitch_rad: float = 0) -> NDArray[np.float64]:
    """Return a camera-to-world rotation. Yaw turns from +x to +y; pitch is positive up."""
    cos_yaw, sin_yaw = math.cos(yaw_rad), math.sin(yaw_rad)
    cos_pitch, sin_pitch = math.cos(pitch_rad), math.sin(pitch_rad)
    return np.array(
        [
            [sin_yaw, sin_pitch * cos_yaw, cos_pitch * cos_yaw],
            [-cos_yaw, sin_pitch * sin_yaw, cos_pitch * sin_yaw],
            [0.0, -cos_pitch, sin_pitch],
        ]
    )


def compute_pixel_rays(width: int, height: int, intrinsics: Intrinsics) -> NDArray[np.float32]:
    """Return (height * width, 3) camera-frame rays with z = 1, row by row."""
    fx, fy, cx, cy = intrinsics
    x, y = np.meshgrid((np.arange(width) - cx) / fx, (np.arange(height) - cy) / fy)
    return np.stack([x.ravel(), y.ravel(), np.ones(x.size)], axis=1).astype(np.float32)
