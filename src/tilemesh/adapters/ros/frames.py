"""Joins a depth image with its calibration, its colour and the pose at its exposure.

It does no I/O. Stamps are only compared with each other, so the publishers' clock may be anything.
"""

import dataclasses
import math
from collections import deque
from typing import Any, Final

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.adapters.config import SensorConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.ros.thermal import register_thermal
from tilemesh.camera.camera_info import CameraInfo, parse_camera_info
from tilemesh.camera.image_messages import decode_color, decode_depth
from tilemesh.camera.images import RgbdImage, normalize_depth, resize_image
from tilemesh.camera.mount import Mount, create_mount
from tilemesh.camera.trajectory import interpolate_poses
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import SensorSection

MAX_FRAME_AGE_S: Final = 0.5
"""Behind the newest pose. The node steers from a frame's position, so an older one is dropped."""
COLOR_COUNT: Final = 4
_MAX_COLOR_OFFSET_S: Final = 0.02
_MAX_THERMAL_OFFSET_S: Final = 0.15
"""Thermal cameras often have 9 Hz."""
_POSE_HISTORY_S: Final = 1.0
_INTEGER_UNIT_M: Final = 0.001
"""REP 118."""


class IncompleteFrameError(DeviceError):
    """A later message may complete the frame."""


def read_stamp(message: Any) -> float:
    return float(message.header.stamp.sec + 1e-9 * message.header.stamp.nanosec)


class FrameAssembler:
    def __init__(self, config: SensorConfig, frame: LocalFrame, section: SensorSection) -> None:
        self._config, self._frame, self._section = config, frame, section
        self._mount = create_mount(config.camera_mount)
        self._poses: deque[tuple[float, ...]] = deque()
        self._colors: deque[Any] = deque(maxlen=2 * COLOR_COUNT)
        self._info: CameraInfo | None = None
        self._thermal_mount = create_mount(config.thermal_mount or config.camera_mount)
        self._thermals: deque[Any] = deque(maxlen=2 * COLOR_COUNT)
        self._thermal_info: CameraInfo | None = None
        self.thermal_problem: str | None = None
        """Why the last frame has no thermal image, although one is configured."""
        self._depth: Any = None
        self._used_stamp_s = math.nan

    @property
    def has_depth(self) -> bool:
        return self._depth is not None

    def add_pose(self, message: Any) -> None:
        stamp_s, poses = read_stamp(message), self._poses
        pose = message.pose.pose if self._config.pose_type == "Odometry" else message.pose
        point, turn = pose.position, pose.orientation
        if poses and stamp_s < poses[-1][0] - _POSE_HISTORY_S:  # The publisher's clock was set.
            poses.clear()
        if not poses or stamp_s > poses[-1][0]:
            poses.append((stamp_s, point.x, point.y, point.z, turn.x, turn.y, turn.z, turn.w))
        while len(poses) > 2 and poses[1][0] < stamp_s - _POSE_HISTORY_S:
            poses.popleft()

    def add_info(self, message: Any) -> None:
        self._info = parse_camera_info(message)

    def add_color(self, message: Any) -> None:
        self._colors.append(message)

    def add_thermal(self, message: Any) -> None:
        self._thermals.append(message)

    def add_thermal_info(self, message: Any) -> None:
        self._thermal_info = parse_camera_info(message)

    def set_depth(self, message: Any) -> None:
        self._depth = message

    def discard_depth(self) -> None:
        self._depth = None

    def pop_frame(self) -> SensorFrame:
        """Raise `DeviceError` for a depth image that cannot become a frame, or not yet."""
        depth, config = self._depth, self._config
        stamp_s = read_stamp(depth)
        if stamp_s == self._used_stamp_s:
            raise DeviceError(f"sensor.depth_topic: {config.depth_topic} repeats one stamp")
        pose = self._interpolate_pose(stamp_s)
        try:
            image = self._decode_image(depth, self._match_color(depth))
        except DeviceError:
            raise
        except ScenarioError as error:
            raise DeviceError(f"sensor: {error}") from error
        position, rotation = self._locate_camera(pose, self._mount)
        range_m = self._section.range_m
        frame = SensorFrame(
            image.depth, image.get_color(), position, rotation, image.intrinsics, range_m
        )
        if config.thermal_topic:
            frame = self._add_thermal(frame, stamp_s)
        self._depth, self._used_stamp_s = None, stamp_s
        return frame

    def _locate_camera(self, pose: Any, mount: Mount) -> tuple[Any, Any]:
        """Return its position and rotation in the mission's coordinates, from the body's `pose`."""
        body_rotation = self._frame.from_enu @ Rotation.from_quat(pose[3:]).as_matrix()
        position = self._frame.origin + self._frame.from_enu @ pose[:3]
        return position + body_rotation @ mount.position, body_rotation @ mount.rotation

    def _add_thermal(self, frame: SensorFrame, stamp_s: float) -> SensorFrame:
        """A thermal camera pauses to calibrate itself, so a frame does not depend on it."""
        config, last_s = self._config, self._poses[-1][0]
        messages = [item for item in self._thermals if read_stamp(item) <= last_s]
        message = min(messages, key=lambda item: abs(read_stamp(item) - stamp_s), default=None)
        try:
            if message is None or abs(read_stamp(message) - stamp_s) > _MAX_THERMAL_OFFSET_S:
                raise DeviceError(
                    f"sensor.thermal_topic: {config.thermal_topic} has no image within "
                    f"{_MAX_THERMAL_OFFSET_S} s of the depth image's stamp"
                )
            if self._thermal_info is None:
                raise DeviceError(
                    f"sensor.thermal_info_topic: {config.thermal_info_topic} has no message"
                )
            pose = self._locate_camera(
                self._interpolate_pose(read_stamp(message)), self._thermal_mount
            )
            thermal = register_thermal(config, message, self._thermal_info, pose, frame)
        except ScenarioError as error:
            self.thermal_problem = str(error)
            return frame
        self.thermal_problem = None
        return dataclasses.replace(frame, thermal=thermal)

    def _interpolate_pose(self, stamp_s: float) -> Any:
        """Nothing is extrapolated."""
        name = f"sensor.pose_topic: {self._config.pose_topic}"
        if not self._poses:
            raise IncompleteFrameError(f"{name} has no message")
        if (age_s := self._poses[-1][0] - stamp_s) < 0:
            raise IncompleteFrameError(f"{name} ends {-age_s:.2f} s before the depth image's stamp")
        if age_s > MAX_FRAME_AGE_S:
            raise DeviceError(
                f"sensor.depth_topic: {self._config.depth_topic} is {age_s:.2f} s behind "
                f"{self._config.pose_topic}; the limit is {MAX_FRAME_AGE_S} s, on one clock"
            )
        (pose,) = interpolate_poses(np.array(self._poses), np.array([stamp_s]))
        if not np.isfinite(pose).all():
            raise DeviceError(f"{name} has a gap, a jump or an invalid pose at the exposure")
        return pose

    def _match_color(self, depth: Any) -> Any:
        topic, stamp_s = self._config.color_topic, read_stamp(depth)
        if topic is None:
            return None
        color = min(self._colors, key=lambda item: abs(read_stamp(item) - stamp_s), default=None)
        if color is None or abs(read_stamp(color) - stamp_s) > _MAX_COLOR_OFFSET_S:
            raise IncompleteFrameError(
                f"sensor.color_topic: {topic} has no image within {_MAX_COLOR_OFFSET_S} s of the "
                "depth image's stamp"
            )
        if color.header.frame_id != depth.header.frame_id:
            raise DeviceError(
                f"sensor.color_topic: {topic} is in frame {color.header.frame_id!r}, and the depth "
                f"in {depth.header.frame_id!r}; expected depth that is registered to the colour"
            )
        return color

    def _decode_image(self, depth_message: Any, color_message: Any) -> RgbdImage:
        config, section = self._config, self._section
        name = f"sensor.camera_info_topic: {config.camera_info_topic}"
        if self._info is None:
            raise IncompleteFrameError(f"{name} has no message")
        pixels = decode_depth(depth_message, config.depth_topic)
        if (lens := self._info.create_lens(config.depth_topic, pixels.shape)) is None:
            raise DeviceError(f"{name} has no calibration")
        depth, color = lens.undistort_depth(normalize_depth(pixels, config.depth_topic)), None
        if color_message is not None:
            color = decode_color(color_message, topic := str(config.color_topic))
            color = (self._info.create_lens(topic, color.shape) or lens).undistort_image(color, 128)
        image = resize_image(
            RgbdImage(depth, color, lens.intrinsics), section.width, section.height
        )
        depth = image.depth * np.float32(_INTEGER_UNIT_M if pixels.dtype.kind == "u" else 1)
        rays = compute_pixel_rays(section.width, section.height, image.intrinsics)
        depth[depth * np.linalg.norm(rays, axis=1).reshape(depth.shape) > section.range_m] = np.inf
        return image._replace(depth=depth)
