"""Interprets `sensor_msgs/CameraInfo` as REP 104 specifies."""

import re
from typing import Any, Final, NamedTuple

from tilemesh.camera.images import scale_intrinsics
from tilemesh.camera.lens import Lens
from tilemesh.graphics.pinhole import Intrinsics
from tilemesh.scenario.errors import ScenarioError

_POLYNOMIAL_MODELS: Final = ("", "plumb_bob", "rational_polynomial", "radtan", "brown conrady")
_FISHEYE_MODELS: Final = ("equidistant", "fisheye", "kannala brandt4")


class CameraInfo(NamedTuple):
    """All sizes and intrinsics are those of the whole sensor, before cropping and binning."""

    raw_intrinsics: Intrinsics
    rectified_intrinsics: Intrinsics
    model: str
    coefficients: tuple[float, ...]
    shape: tuple[int, int]
    region: tuple[int, int, int, int]
    """The left column, the top row, the width and the height; a size of 0 means no cropping."""
    binning: tuple[int, int]
    """Of rows and of columns."""

    def create_lens(self, image_topic: str, shape: tuple[int, ...]) -> Lens | None:
        """Return the lens of images of `shape`, or None if the camera is not calibrated."""
        is_rectified = bool(re.search(r"(?<![a-z])(rect|undistort)", image_topic))
        is_rectified |= self.raw_intrinsics[0] == 0
        has_projection = is_rectified and self.rectified_intrinsics[0] > 0
        fx, fy, cx, cy = self.rectified_intrinsics if has_projection else self.raw_intrinsics
        if not (fx > 0 and fy > 0):
            return None
        left, top, width, height = self.region
        # An image of the sensor's full size is not cropped, whatever the region is for.
        if not (width and height) or shape[:2] == self.shape:
            left, top = 0, 0
            height = self.shape[0] or shape[0] * self.binning[0]
            width = self.shape[1] or shape[1] * self.binning[1]
        intrinsics = scale_intrinsics((fx, fy, cx - left, cy - top), (height, width), shape)
        is_fisheye = self.model in _FISHEYE_MODELS
        if is_rectified or not (is_fisheye or any(self.coefficients)):
            return Lens(intrinsics)
        is_supported = is_fisheye or self.model in _POLYNOMIAL_MODELS
        if not is_supported or any(self.coefficients[4 if is_fisheye else 8 :]):
            raise ScenarioError(
                f"{image_topic}: the distortion model {self.model!r} with {len(self.coefficients)} "
                "coefficients is not supported. If the images are rectified, set "
                "building.intrinsics, or for colour building.color_intrinsics"
            )
        return Lens(intrinsics, self.coefficients[: 4 if is_fisheye else 8], is_fisheye)


def parse_camera_info(message: Any) -> CameraInfo:
    k, p, d = (
        getattr(message, name).tolist() for name in ("KPD" if hasattr(message, "K") else "kpd")
    )
    return CameraInfo(
        (k[0], k[4], k[2], k[5]),
        (p[0], p[5], p[2], p[6]),
        message.distortion_model.lower(),
        tuple(d),
        (message.height, message.width),
        (message.roi.x_offset, message.roi.y_offset, message.roi.width, message.roi.height),
        (max(1, message.binning_y), max(1, message.binning_x)),
    )
