"""A drone's depth camera and odometry, as the ROS 2 topics of a real driver."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.transform import Rotation

from tilemesh.adapters.config import SensorConfig
from tilemesh.adapters.ros.dds import CAMERA_INFO, IMAGE, POSE_TYPES, TYPESTORE, Participant
from tilemesh.graphics.pinhole import Intrinsics

_OPTICAL_FRAME: Final = "camera_optical_frame"


def _create_message(name: str, *fields: Any) -> Any:
    return TYPESTORE.types[name](*fields)


def _create_header(stamp_s: float, frame_id: str) -> Any:
    stamp = _create_message("builtin_interfaces/msg/Time", *divmod(round(stamp_s * 1e9), 10**9))
    return _create_message("std_msgs/msg/Header", stamp, frame_id)


def create_pose(
    stamp_s: float, position: NDArray[np.float64], rotation: NDArray[np.float64]
) -> Any:
    pose = _create_message(
        "geometry_msgs/msg/Pose",
        _create_message("geometry_msgs/msg/Point", *position.tolist()),
        _create_message("geometry_msgs/msg/Quaternion", *Rotation.from_matrix(rotation).as_quat()),
    )
    return _create_message(POSE_TYPES["PoseStamped"], _create_header(stamp_s, "odom"), pose)


def create_image(stamp_s: float, pixels: NDArray[Any]) -> Any:
    """`pixels` are RGB, metres as `float32`, or millimetres as `uint16`."""
    encoding = {"uint8": "rgb8", "uint16": "16UC1", "float32": "32FC1"}[pixels.dtype.name]
    header, data = _create_header(stamp_s, _OPTICAL_FRAME), pixels.ravel().view(np.uint8)
    return _create_message(IMAGE, header, *pixels.shape[:2], encoding, 0, pixels[0].nbytes, data)


def create_camera_info(stamp_s: float, shape: tuple[int, ...], intrinsics: Intrinsics) -> Any:
    fx, fy, cx, cy = intrinsics
    projection = np.array([[fx, 0, cx, 0], [0, fy, cy, 0], [0, 0, 1, 0]], np.float64)
    matrices = np.zeros(5), projection[:, :3].ravel(), np.eye(3).ravel(), projection.ravel()
    region = _create_message("sensor_msgs/msg/RegionOfInterest", 0, 0, 0, 0, False)
    header = _create_header(stamp_s, _OPTICAL_FRAME)
    return _create_message(CAMERA_INFO, header, *shape[:2], "plumb_bob", *matrices, 0, 0, region)


class CameraTopics:
    def __init__(self, participant: Participant, config: SensorConfig) -> None:
        self.poses = participant.advertise(config.pose_topic, POSE_TYPES[config.pose_type])
        self._infos = participant.advertise(config.camera_info_topic, CAMERA_INFO)
        self._depths = participant.advertise(config.depth_topic, IMAGE)
        self._colors = config.color_topic and participant.advertise(config.color_topic, IMAGE)

    def publish_frame(
        self, stamp_s: float, depth: NDArray[Any], color: NDArray[np.uint8], intrinsics: Intrinsics
    ) -> None:
        self._infos.publish(create_camera_info(stamp_s, depth.shape, intrinsics))
        if self._colors:
            self._colors.publish(create_image(stamp_s, color))
        self._depths.publish(create_image(stamp_s, depth))
