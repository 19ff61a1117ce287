"""Registers the image of a thermal camera, which has its own lens, mount and exposure."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.adapters.config import SensorConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.camera.camera_info import CameraInfo
from tilemesh.camera.image_messages import decode_depth
from tilemesh.camera.images import project_points
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.model.findings.pixels import SHAPE as DETECTOR_SHAPE
from tilemesh.protocol.hardware import SensorFrame

_UNITS: Final = {"centikelvin": (0.01, -273.15), "kelvin": (1.0, -273.15), "celsius": (1.0, 0.0)}
"""The factor and the offset that give degrees Celsius."""
_PLAUSIBLE_MEDIAN_C: Final = (-60, 150)
_ZERO_KELVIN_C: Final = -273.0
"""An image of integers has 0 for a pixel without a reading."""


def register_thermal(
    config: SensorConfig,
    message: Any,
    info: CameraInfo,
    pose: tuple[NDArray[np.float64], NDArray[np.float64]],
    frame: SensorFrame,
) -> NDArray[np.float32]:
    """Return the temperature of each of `frame`'s points, and NaN for one that is not in view.

    `pose` is the thermal camera's position and rotation at its exposure. If its pixels are coarser
    than the detector's, the image has only as many, so that their area limits the searched floor.
    """
    topic, (factor, offset_c) = str(config.thermal_topic), _UNITS[str(config.thermal_unit)]
    image_c = decode_depth(message, topic).astype(np.float32) * factor + offset_c
    image_c[image_c < _ZERO_KELVIN_C] = np.nan
    if not _PLAUSIBLE_MEDIAN_C[0] < (median_c := np.nanmedian(image_c)) < _PLAUSIBLE_MEDIAN_C[1]:
        raise DeviceError(f"sensor.thermal_unit: {topic} would have a median of {median_c:.0f} C")
    if (lens := info.create_lens(topic, image_c.shape)) is None:
        raise DeviceError(
            f"sensor.thermal_info_topic: {config.thermal_info_topic} has no calibration"
        )
    height, width = frame.depth.shape
    depths_m = np.nan_to_num(frame.depth, posinf=0).reshape(-1, 1)
    points = compute_pixel_rays(width, height, frame.intrinsics) * depths_m @ frame.rotation.T
    points = (points + frame.position - pose[0]) @ pose[1]
    rows, columns, is_inside = project_points(points, lens.intrinsics, image_c.shape)
    values_c = lens.undistort_image(image_c, np.nan)[rows, columns]
    is_seen = is_inside & (depths_m[:, 0] > 0)
    registered = np.where(is_seen, values_c, np.nan).astype(np.float32).reshape(height, width)
    for axis, index in (0, 1), (1, 0):  # The intrinsics begin with fx and fy.
        size = registered.shape[axis]
        count = max(1, int(size * lens.intrinsics[index] / frame.intrinsics[index] + 1e-6))
        if count < min(size, DETECTOR_SHAPE[axis]):
            centers = (np.arange(count) + 0.5) * size / count
            registered = registered.take(centers.astype(int), axis)
    return registered
