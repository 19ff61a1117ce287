"""A ROS 2 depth camera that faces a wall, on loopback."""

import math
import secrets
import threading
import time

import numpy as np

from tilemesh.adapters.config import SensorConfig
from tilemesh.adapters.ros.dds import Participant
from tilemesh.mujoco_swarm.camera import CameraTopics, create_pose
from tilemesh.protocol.geometry import compute_yaw_rotation

DOMAIN_ID = 9


def create_sensor_config(**keys):
    prefix = f"/test_{secrets.token_hex(4)}"
    topics = {f"{name}_topic": f"{prefix}/{name}" for name in ("depth", "camera_info", "pose")}
    return SensorConfig("ros2", **topics | {"domain_id": DOMAIN_ID} | keys)


class WallCamera:
    """It publishes from a thread. `get_estimate` returns its drone's north, east and down."""

    def __init__(self, config, get_estimate, shape=(48, 64), rate_hz=10, poses_per_frame=4):
        self._participant = Participant(config.domain_id, config.interface)
        self._topics, self._get_estimate = CameraTopics(self._participant, config), get_estimate
        self._shape, self._poses_per_frame = shape, poses_per_frame
        self._interval_s = 1 / rate_hz / poses_per_frame
        self.has_depth, self._is_closed = True, threading.Event()
        self._thread = threading.Thread(target=self._run_camera, daemon=True)
        self._thread.start()

    def close(self):
        self._is_closed.set()
        self._thread.join()

    def _run_camera(self):
        (height, width), count, due_s = self._shape, 0, time.monotonic()
        depth, color = np.full(self._shape, 3000, np.uint16), np.zeros((*self._shape, 3), np.uint8)
        intrinsics = width / 2, width / 2, (width - 1) / 2, (height - 1) / 2
        while not self._is_closed.wait((due_s := due_s + self._interval_s) - time.monotonic()):
            estimate, count = self._get_estimate(), count + 1
            stamp_s, (north, east, down) = count * self._interval_s, estimate.position
            rotation = compute_yaw_rotation(math.pi / 2 - estimate.yaw_rad)
            self._topics.poses.publish(
                create_pose(stamp_s, np.array([east, north, -down]), rotation)
            )
            if self.has_depth and count % self._poses_per_frame == 0:
                self._topics.publish_frame(stamp_s + self._interval_s / 2, depth, color, intrinsics)
