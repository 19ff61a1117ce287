"""Connects the airframes to their autopilots' sockets and their cameras' topics, in real time."""

import contextlib
import math
import secrets
import socket
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from pymavlink.dialects.v20 import common as mavlink

from tilemesh.adapters.config import (
    DevicesConfig,
    FlightConfig,
    FrameConfig,
    RadioConfig,
    SensorConfig,
)
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.ros.dds import Participant
from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.mujoco_swarm.airframes import HALF_HEIGHT_M, STEP_S, Airframes
from tilemesh.mujoco_swarm.autopilot import Autopilot, Estimate
from tilemesh.mujoco_swarm.camera import CameraTopics, create_pose
from tilemesh.mujoco_swarm.physics_clock import PhysicsClock
from tilemesh.mujoco_swarm.renderer import Renderer
from tilemesh.protocol.geometry import Vector
from tilemesh.runtime.launch.clock import read_system_uptime
from tilemesh.scenario.schema import Scenario
from tilemesh.world.building import Building

LOOPBACK: Final = "127.0.0.1"
RADIO_CONFIG: Final = RadioConfig("udp", emulates_air=True)
_DOMAIN_ID: Final = 9
"""Not the default one, in which the user's own ROS nodes may run."""
_TICK_STEP_COUNT: Final = 5
_TICK_S: Final = _TICK_STEP_COUNT * STEP_S
_MAX_CAMERA_DELAY_S: Final = 0.2
"""The physics waits for a slower image, so that a slow host does not change the camera."""
_TIMEOUT_S: Final = 10.0
"""For all devices, in the time of the physics. They share a computer with all nodes."""
_STARTUP_TIMEOUT_S: Final = 120.0
_LEASE_S: Final = 600
"""DDS keeps wall time, so its subscribers must not forget the cameras during a stall."""
_MAX_PAD_DEPTH_M: Final = 1.25
_BODY_FROM_FRD: Final = np.diag([1.0, -1, -1])


class _UdpPort:
    """Like an autopilot's, it answers the last sender."""

    def __init__(self, stack: ExitStack) -> None:
        self._socket = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        self._socket.bind((LOOPBACK, 0))
        self._socket.setblocking(False)
        self.number, self._peer = self._socket.getsockname()[1], None
        self.protocol = mavlink.MAVLink(self, 1, mavlink.MAV_COMP_ID_AUTOPILOT1)
        self.protocol.robust_parsing = True

    def write(self, data: bytes) -> None:
        if self._peer:
            self._socket.sendto(data, self._peer)

    def read_messages(self) -> list[Any]:
        messages: list[Any] = []
        with contextlib.suppress(BlockingIOError):
            while True:
                data, self._peer = self._socket.recvfrom(4096)
                messages += self.protocol.parse_buffer(data) or ()
        return messages


class _Drone:
    def __init__(
        self,
        index: int,
        scenario: Scenario,
        origin: Vector,
        participant: Participant,
        stack: ExitStack,
    ) -> None:
        """Each has a local frame of its own. Every second autopilot is an ArduCopter."""
        self.random = np.random.default_rng([scenario.seed, index])
        self.port, prefix = _UdpPort(stack), f"/drone_{index}_{secrets.token_hex(4)}"
        frame = FrameConfig(origin, round(self.random.uniform(-180, 180)))
        flight = FlightConfig(
            "mavlink", f"udpout:{LOOPBACK}:{self.port.number}", timeout_s=_TIMEOUT_S
        )
        sensor = SensorConfig(
            "ros2",
            depth_topic=f"{prefix}/depth/image_rect",
            camera_info_topic=f"{prefix}/depth/camera_info",
            pose_topic=f"{prefix}/pose",
            color_topic=f"{prefix}/color/image_rect" if scenario.sensor.color else None,
            domain_id=_DOMAIN_ID,
            timeout_s=_TIMEOUT_S,
        )
        self.config = DevicesConfig(RADIO_CONFIG, frame, flight, sensor, _STARTUP_TIMEOUT_S)
        self.frame, self.topics = LocalFrame(frame), CameraTopics(participant, sensor)
        estimate = Estimate(np.zeros(3), np.zeros(3), 0, 0, 0)
        battery_s = scenario.swarm.flight_time_s or math.inf
        self.autopilot = Autopilot(
            self.port.protocol, index % 2 == 0, estimate, battery_s, _TIMEOUT_S
        )
        self.frame_at = self.random.uniform(0, 1 / scenario.sensor.rate_hz)
        self.rendering: Future[None] | None = None
        self.exposed_at = 0.0
        self.last_view: (
            tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.uint8]] | None
        ) = None
        """The pose, the distances and the colours. A drone on the ground sees them again."""


class MujocoSwarm:
    def __init__(
        self, scenario: Scenario, building: Building, entrance: Vector, count: int, stack: ExitStack
    ) -> None:
        """The drones stand below `entrance`. `stack` closes their sockets and threads."""
        self._section, self._renderer = (section := scenario.sensor), Renderer(building)
        (depth_m,), _ = self._renderer.cast_rays(np.array(entrance), np.array([[0.0, 0, -1]]), 9)
        x, y, z = (
            entrance[0],
            entrance[1],
            entrance[2] - min(float(depth_m) - 0.01, _MAX_PAD_DEPTH_M),
        )
        yaws_rad = np.random.default_rng(scenario.seed).uniform(-math.pi, math.pi, count)
        self._airframes = Airframes(building, (x, y, z), yaws_rad)
        self._participant = Participant(_DOMAIN_ID, LOOPBACK, _LEASE_S)
        self._drones = [
            _Drone(index, scenario, (x, y, z + HALF_HEIGHT_M), self._participant, stack)
            for index in range(count)
        ]
        self.configs = [drone.config for drone in self._drones]
        self.autopilots = [drone.autopilot for drone in self._drones]
        self.contacts: dict[int, Vector] = {}
        """By index, where a drone first touched the building while it followed its node."""
        self.clock, self._start_s = PhysicsClock(), read_system_uptime()
        self.clock.advance_to(self._start_s)
        focal_px = section.focal_length_pixels
        self._intrinsics = focal_px, focal_px, (section.width - 1) / 2, (section.height - 1) / 2
        rays = compute_pixel_rays(section.width, section.height, self._intrinsics).astype(
            np.float64
        )
        self._ray_lengths = np.linalg.norm(rays, axis=1)
        self._body_rays = rays / self._ray_lengths[:, None] @ compute_rotation(0).T
        self._executor = stack.enter_context(ThreadPoolExecutor(count, "camera"))

    @property
    def time_s(self) -> float:
        return self._airframes.time_s

    def run_tick(self) -> None:
        """Wait until the next tick is due, and run it. Exposures fall between the poses."""
        for drone in self._drones:
            if drone.rendering and self.time_s > drone.exposed_at + _MAX_CAMERA_DELAY_S:
                drone.rendering.result()
                drone.rendering = None
        time.sleep(self.clock.advance_to(self._start_s + self.time_s))
        touching_indices = self._airframes.list_touching_drones()
        for index, drone in enumerate(self._drones):
            self._exchange_messages(index, drone)
            if index in touching_indices and drone.autopilot.is_guided:
                self.contacts.setdefault(index, tuple(self._airframes.positions[index].tolist()))
        for _ in range(_TICK_STEP_COUNT):
            self._airframes.advance()
            for index, drone in enumerate(self._drones):
                if drone.frame_at <= self.time_s:
                    self._start_exposure(index, drone)

    def _exchange_messages(self, index: int, drone: _Drone) -> None:
        airframes, frame = self._airframes, drone.frame
        position, rotation = airframes.positions[index], airframes.rotations[index]
        attitude = frame.from_ned.T @ rotation @ _BODY_FROM_FRD
        estimate = Estimate(
            frame.convert_to_ned(position),
            airframes.velocities[index] @ frame.from_ned,
            math.atan2(attitude[2, 1], attitude[2, 2]),
            -math.asin(max(-1.0, min(attitude[2, 0], 1.0))),
            math.atan2(attitude[1, 0], attitude[0, 0]),
        )
        for message in drone.port.read_messages():
            drone.autopilot.handle_message(message)
        target = drone.autopilot.update_target(self.time_s, estimate)
        airframes.is_powered[index] = target is not None
        if target is not None:
            airframes.target_positions[index] = frame.convert_from_ned(target.position)
            airframes.target_velocities[index] = frame.from_ned @ target.velocity
            airframes.target_accelerations[index] = frame.from_ned @ target.acceleration
            airframes.target_yaws_rad[index] = frame.convert_yaw(target.yaw_rad)
        offset = position - frame.origin + drone.random.normal(0, self._section.pose_noise_m, 3)
        pose = create_pose(self.time_s, offset @ frame.from_enu, frame.from_enu.T @ rotation)
        drone.topics.poses.publish(pose)

    def _start_exposure(self, index: int, drone: _Drone) -> None:
        """A camera that is still rendering skips a frame."""
        drone.frame_at += 1 / self._section.rate_hz
        if drone.rendering is None or (drone.rendering.done() and not drone.rendering.result()):
            pose = np.vstack([self._airframes.rotations[index], self._airframes.positions[index]])
            drone.exposed_at, random = self.time_s, drone.random.spawn(1)[0]
            drone.rendering = self._executor.submit(
                self._render_frame, drone, self.time_s, pose, random
            )

    def _render_frame(
        self, drone: _Drone, stamp_s: float, pose: NDArray[np.float64], random: np.random.Generator
    ) -> None:
        section = self._section
        if drone.last_view is None or np.abs(drone.last_view[0] - pose).max() > 1e-3:
            rays = self._body_rays @ pose[:3].T
            drone.last_view = pose, *self._renderer.cast_rays(pose[3], rays, section.range_m)
        _, distances_m, colors = drone.last_view
        depth = distances_m / self._ray_lengths * random.normal(1, section.depth_noise, len(colors))
        depth[random.random(len(depth)) < section.dropout] = np.nan
        pixels = depth.astype(np.float32)
        if section.far_reading == "none":
            pixels = np.nan_to_num(1000 * depth, posinf=0).round().clip(0, 65_534).astype(np.uint16)
        shape = section.height, section.width
        drone.topics.publish_frame(
            stamp_s, pixels.reshape(shape), colors.reshape(*shape, 3), self._intrinsics
        )
