"""A drone's airframe, odometry and camera, as its node sees them: in estimated coordinates."""

import math
from collections.abc import Callable, Iterable

import numpy as np

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.protocol.capture import CapturePose
from tilemesh.protocol.geometry import Vector, compute_yaw_rotation
from tilemesh.protocol.hardware import FlightPhase, FlightState, SensorFrame
from tilemesh.world.arrays import convert_to_vector
from tilemesh.world.motion.flight import Flight
from tilemesh.world.motion.steering import Kinematics, Leg
from tilemesh.world.sensor.odometry import apply_pose_error
from tilemesh.world.world import World


class Capture(CapturePose, frozen=True, gc=False):
    def render_frame(self, world: World, node_id: int, noisy: bool = True) -> SensorFrame:
        pose = self.position, compute_rotation(self.yaw_rad)
        frame = world.render_frame_at(node_id, self.frame_index, self.t, pose, noisy)
        if noisy and world.has_pose_errors:
            return apply_pose_error(frame, self.position_error_m, self.yaw_error_rad)
        return frame


FlightRecord = Leg | Capture


class Drone:
    """The times `t` of successive calls must not decrease."""

    def __init__(
        self,
        world: World,
        node_id: int,
        boot_s: float = 0.0,
        past_legs: Iterable[Leg] = (),
        emit: Callable[[FlightRecord], None] = lambda record: None,
    ) -> None:
        """`past_legs` are from before `boot_s`. `emit` gets the records of a steered drone."""
        self._world, self._node_id, self._emit = world, node_id, emit
        self._kinematics = Kinematics(world)
        self._has_drift = world.has_pose_errors
        self._odometry = world.create_odometry(node_id)
        self._waypoint: tuple[Vector, float] | None = None
        self._frame_index, self._frame_s = 0, world.get_frame_time(node_id, 0)
        self._flown_index = 0
        self._pose_error: tuple[Vector, float] | None = None
        self._capture: Capture | None = None
        self._sensor_start_s, self._sensor_end_s = boot_s, world.scenario.duration_s
        self.shed_frame_count = 0
        """Frames that were taken while an earlier one waited for the node."""
        self.motion: Leg | Flight = world.flight_plan.flights[node_id]
        if world.is_steered(node_id):
            self.motion = self._kinematics.create_launch_leg(node_id)
        else:
            self._sensor_end_s = world.get_frame_time(node_id, len(world.get_frame_times(node_id)))
        for leg in past_legs:
            self._advance_sensors(leg.start_s)
            self.motion = leg
        self._advance_sensors(boot_s)

    @property
    def collision_s(self) -> float:
        """When the current command destroys the drone, or inf."""
        return self.motion.collision_s if isinstance(self.motion, Leg) else math.inf

    @property
    def next_frame_s(self) -> float:
        """From when `pop_frame` has a frame under the current command, or inf."""
        if self._capture is not None:
            return self._capture.t
        is_flying = self.motion.get_phase(self._frame_s) is FlightPhase.FLYING
        return self._frame_s if is_flying and self._frame_s < self._sensor_end_s else math.inf

    def pop_frame(self, t: float) -> SensorFrame:
        self._advance_sensors(t)
        capture, self._capture = self._capture, None
        if capture is None:
            raise ValueError(f"t is {t}, and next_frame_s is {self.next_frame_s}")
        if self._has_drift and self._waypoint is not None:  # The position controller's feedback.
            self.set_waypoint(t, *self._waypoint)
        return capture.render_frame(self._world, self._node_id)

    def estimate_position(self, t: float) -> Vector:
        x, y, z = self.motion.get_position(t)
        (error_x, error_y, error_z), _ = self._get_pose_error(t)
        return x + error_x, y + error_y, z + error_z

    def get_flight_state(self, t: float) -> FlightState:
        motion, flight_time_s = self.motion, self._world.scenario.swarm.flight_time_s or math.inf
        return FlightState(
            phase=motion.get_phase(t),
            yaw_rad=math.remainder(motion.get_yaw(t) + self._get_pose_error(t)[1], math.tau),
            remaining_s=max(flight_time_s - motion.get_flown_time(t), 0.0),
            has_autopilot=isinstance(motion, Flight),
        )

    def set_waypoint(self, t: float, position: Vector, yaw_rad: float) -> None:
        """The drone moves by the estimated offset, so it misses `position` by the pose error."""
        self._waypoint = position, yaw_rad
        offset = np.subtract(position, self.estimate_position(t))
        if self._has_drift:
            offset = compute_yaw_rotation(-self._odometry.yaw_error_rad) @ offset
        target = convert_to_vector(offset + self.motion.get_position(t))
        self._start_leg(t, target, yaw_rad - self._get_pose_error(t)[1])

    def land(self, t: float) -> None:
        self._advance_sensors(t)
        self._waypoint = None
        if self.motion.stop_phase is not FlightPhase.LANDED:
            self._start_leg(t, None, self.motion.get_yaw(t))

    def _start_leg(self, t: float, waypoint: Vector | None, yaw_rad: float) -> None:
        has_stopped = self.motion.get_phase(t) in (FlightPhase.EXHAUSTED, FlightPhase.DESTROYED)
        if isinstance(self.motion, Leg) and not has_stopped:
            self.motion = self._kinematics.create_leg(
                self.motion, float(t), waypoint, float(yaw_rad)
            )
            self._emit(self.motion)

    def _get_pose_error(self, t: float) -> tuple[Vector, float]:
        """Return the errors of position and yaw in the latest frame period in flight."""
        self._advance_sensors(t)
        if self._pose_error is None:
            noise_m, noise_rad = self._world.draw_pose_noise(self._node_id, self._flown_index)
            error_m = convert_to_vector(noise_m + self._odometry.position_error_m)
            self._pose_error = error_m, noise_rad + self._odometry.yaw_error_rad
        return self._pose_error

    def _advance_sensors(self, t: float) -> None:
        """Step the odometry and the camera through the frame periods in flight up to `t`."""
        while self._frame_s <= t:
            if self.motion.get_phase(self._frame_s) is FlightPhase.FLYING:
                self._flown_index, self._pose_error = self._frame_index, None
                if self._has_drift:
                    self._odometry.advance_to(self.motion.get_position(self._frame_s))
                if self._sensor_start_s <= self._frame_s < self._sensor_end_s:
                    self._capture_frame(self._frame_s)
            self._frame_index += 1
            self._frame_s = self._world.get_frame_time(self._node_id, self._frame_index)

    def _capture_frame(self, t: float) -> None:
        motion, odometry = self.motion, self._odometry
        errors = convert_to_vector(odometry.position_error_m), odometry.yaw_error_rad
        capture = Capture(self._frame_index, t, motion.get_position(t), motion.get_yaw(t), *errors)
        self.shed_frame_count += self._capture is not None
        self._capture = self._capture or capture
        if isinstance(motion, Leg):
            self._emit(capture)
