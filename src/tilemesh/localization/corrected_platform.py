"""A `Platform` in corrected coordinates, so that no other part of a node sees the odometry."""

import math
from dataclasses import replace
from typing import Final

import numpy as np

from tilemesh.localization.gap_detector import MIN_GAP_S
from tilemesh.localization.localizer import Localizer, StartKind
from tilemesh.model.field.views import TileView
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Disk, FlightPhase, FlightState, Platform, SensorFrame
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.pose_error import PoseState

_MAX_DISTANCE_M: Final = 1e5
"""From the entrance. A position beyond it is a tracker's error value."""
_TRACKING_INTERVAL_S: Final = 0.3
_MAX_LAUNCH_FLOWN_S: Final = 5.0
"""A boot in flight this long after the launch is a restart."""
_ENTRANCE_HEIGHT_M: Final = 2.0
"""Of the entrance's point above a drone that stands on the ground, at most."""
_PLACEMENT_RADIUS_M: Final = 2.0
"""A later sortie that launches this near its entrance knows its floor and its bay."""
_MAX_CALL_OPERATIONS: Final = 60e6
"""A slow chip reads no position for as long as this takes."""
_ENTRANCE_INTERVAL_S: Final = 8.0
"""Reads keep the way to the leader of the entrance's tile current, where restarted scouts meet."""


class CorrectedPlatform:
    def __init__(self, platform: Platform, plan: MissionPlan, flown_s: float) -> None:
        """`flown_s` is the time from the launch to this boot."""
        self._platform, self._plan = platform, plan
        state, position = platform.get_flight_state(), platform.get_position()
        has_run_since_launch = flown_s - platform.waited_s <= _MAX_LAUNCH_FLOWN_S
        self._is_launch = state.phase is FlightPhase.WAITING or has_run_since_launch
        self._start_position = position
        """The odometry's at the boot, and then on the ground until the first frame."""
        self._has_booted_in_flight = state.phase is FlightPhase.FLYING
        self._start_flight_m = plan.navigation.speed_m_s * flown_s * self._has_booted_in_flight
        """The farthest that the drone may have flown before `_start_position`."""
        self.entrance_tile = plan.grid.find_nearest_tile(plan.entrance)
        self._entrance_read_s: float | None = None
        self.has_restarted_before_map = False
        """After this boot, neither the tiles in sight nor the entrance were mapped."""
        self._waypoint: tuple[Vector, float] | None = None
        self._position: Vector = plan.entrance
        """The latest valid position of the odometry."""
        self._tracked_s = -math.inf
        self.localizer: Localizer | None = None
        """Exists from the first sensor frame on."""
        self.random, self.boot_id = platform.random, platform.boot_id
        self.is_launch_boot, self.waited_s = platform.is_launch_boot, platform.waited_s
        self.follows_unmeasured_outage = platform.follows_unmeasured_outage
        self.tune_radio, self.reset_radio_peer = platform.tune_radio, platform.reset_radio_peer
        self.charge_operations = platform.charge_operations
        self.record_event = platform.record_event

    @property
    def disk(self) -> Disk:
        return self._platform.disk

    @property
    def nbytes(self) -> int:
        return self.localizer.nbytes if self.localizer else 0

    @property
    def pose_state(self) -> PoseState:
        """A drone that has had no frame yet has nothing to verify."""
        return self.localizer.pose_state if self.localizer else PoseState.VERIFIED

    def correct_frame(self, now: float, frame: SensorFrame) -> SensorFrame:
        """Also renews the waypoint, whose odometry coordinates move with the correction.

        A frame without a valid pose becomes one without readings.
        """
        x, y, z = frame.position.tolist()
        is_rotation = (
            np.abs(frame.rotation).max() < 2 and abs(np.linalg.det(frame.rotation) - 1) < 0.1
        )
        if not (is_rotation and self._is_valid_position((x, y, z))):
            position, depth = np.array(self.get_position()), np.zeros_like(frame.depth)
            return replace(frame, depth=depth, position=position, rotation=np.eye(3))
        if self.localizer is None:
            navigation = self._plan.navigation
            self.localizer = Localizer(
                self._plan.grid,
                self._plan.floor_levels_m,
                navigation.speed_m_s if navigation.has_continuous_poses else math.inf,
                self._classify_start(),
                navigation.odometry,
                max(MIN_GAP_S, _MAX_CALL_OPERATIONS / (1e6 * self._plan.compute_mflop_s)),
                self.charge_operations,
            )
        was_correcting = self.localizer.is_correcting
        current_position = self._platform.get_position()
        is_valid = self._is_valid_position(current_position)
        frame = self.localizer.correct_frame(now, frame, current_position if is_valid else None)
        if self._waypoint and (was_correcting or self.localizer.is_correcting):
            self.set_waypoint(*self._waypoint)
        return frame

    def track_position(self, now: float) -> None:
        """Follow the odometry between frames. Call this at least twice a second."""
        if now < self._tracked_s + _TRACKING_INTERVAL_S:
            return
        self._tracked_s = now
        if not self._is_valid_position(position := self._platform.get_position()):
            return
        is_flying = self._platform.get_flight_state().phase is FlightPhase.FLYING
        if self.localizer:
            self.localizer.track_position(now, position, is_flying)
        elif not is_flying:
            self._start_position, self._start_flight_m = position, 0.0

    def list_match_tiles(self, now: float) -> list[int]:
        """Return the tiles that an unverified pose needs to be read."""
        if (localizer := self.localizer) is None:
            return []
        tiles = localizer.list_match_tiles(now)
        is_due = self._entrance_read_s is None or now > self._entrance_read_s + _ENTRANCE_INTERVAL_S
        is_needed = self.has_restarted_before_map or localizer.is_in_unmapped_space
        if is_due and is_needed and localizer.is_only_restarted:
            return list(dict.fromkeys([self.entrance_tile, *tiles]))
        return tiles

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        if (localizer := self.localizer) is None:
            return
        localizer.record_view(now, tile, view)
        if tile == self.entrance_tile:
            self._entrance_read_s = now
        if (
            self._entrance_read_s is not None
            and not self._plan.sortie.has_map  # Its drones may share a placement error.
            and localizer.is_only_restarted
            and localizer.is_in_unmapped_space
        ):
            self.has_restarted_before_map = True

    def _classify_start(self) -> StartKind:
        if not self._is_launch:
            return "restart"
        navigation = self._plan.navigation
        x, y, z = np.subtract(self._start_position, self._plan.entrance).tolist()
        has_map = self._plan.sortie.has_map
        radius_m = max(navigation.surveyed_radius_m, _PLACEMENT_RADIUS_M * has_map)
        is_near = math.hypot(x, y) <= radius_m + self._start_flight_m
        is_near &= abs(z) <= max(_ENTRANCE_HEIGHT_M, radius_m) + self._start_flight_m
        if not navigation.has_continuous_poses:
            return "surveyed"
        if not is_near:  # A clock that starts at the boot makes any restart look like the launch.
            return "restart" if self._has_booted_in_flight else "unsurveyed"
        return "placed" if has_map else "surveyed"

    def _is_valid_position(self, position: Vector) -> bool:
        return math.dist(position, self._plan.entrance) < _MAX_DISTANCE_M  # False for NaN.

    def get_position(self) -> Vector:
        if self._is_valid_position(position := self._platform.get_position()):
            self._position = position
        position = self._position
        if self.localizer and self.localizer.is_correcting:
            position = tuple((self.localizer.correction_m + position).tolist())
        return position

    def get_flight_state(self) -> FlightState:
        state = self._platform.get_flight_state()
        if self.localizer and self.localizer.is_correcting:
            yaw_rad = math.remainder(state.yaw_rad + self.localizer.correction_rad, math.tau)
            state = state._replace(yaw_rad=yaw_rad)
        return state

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        self._waypoint = position, yaw_rad
        if self.localizer and self.localizer.is_correcting:
            position = tuple((position - self.localizer.correction_m).tolist())
            yaw_rad -= self.localizer.correction_rad
        if self.localizer:
            self.localizer.record_waypoint(position)
        self._platform.set_waypoint(position, yaw_rad)

    def land(self) -> None:
        self._waypoint = None
        if self.localizer:
            self.localizer.record_waypoint(None)
        self._platform.land()
