"""One drone's corrected pose, its uncertainty, and whether it is verified.

A pose is verified from a surveyed launch until a discontinuity: a restart, a gap in the positions,
a jump, or frames that contradict each other or the map. Only `PoseVerifier` verifies it again,
unless the walls refute a jump that was merely suspected.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Final, Literal, NamedTuple

import numpy as np

from tilemesh.localization import (
    coarse_points,
    consistency,
    drift_estimator,
    heading_check,
    landmarks,
    planes,
    pose_filter,
    relocalization,
    straightness,
)
from tilemesh.localization.gap_detector import MIN_GAP_S, GapDetector
from tilemesh.localization.jump_detector import JumpDetector
from tilemesh.localization.motion_check import MotionCheck
from tilemesh.localization.planes import Doubles
from tilemesh.localization.pose_filter import JITTER, STATE_SIZE, YAW, YAW_RATE
from tilemesh.localization.pose_verifier import Match, PoseVerifier
from tilemesh.localization.scan_matching import PoseShift
from tilemesh.localization.step_predictor import StepPredictor, SuspectedJump
from tilemesh.localization.wall_check import WallCheck
from tilemesh.model.field.layout import DIRECTION_COUNT
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records, ignore_operations
from tilemesh.protocol.geometry import TileGrid, Vector, compute_yaw_rotation
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import OdometryKind
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M, PoseState

StartKind = Literal["surveyed", "placed", "unsurveyed", "restart"]
"""A launch exactly at an entrance, roughly there, or elsewhere; or a boot at any later time."""

_EXACT_PROBABILITY: Final = 0.05
"""Below this probability of drift, a correction stops."""
_DRIFTING_PROBABILITY: Final = 0.95
"""Above this probability, drift counts as shown."""
_PROOF_PROBABILITY: Final = 0.995
"""Above this probability, drift overrules a declaration of exact odometry."""
_LIKELY_PROBABILITY: Final = 0.8
_STRAIGHT_PROBABILITY: Final = 0.9
_STRAIGHT_RADIUS_SHARE: Final = 0.6
_TENTATIVE_M: Final = 0.2
_TENTATIVE_PROBABILITY: Final = 0.65
"""Enough to start a small correction between straight walls, which does exact poses little harm."""
_MAX_EARLY_JITTER_M: Final = 0.03
"""With more jitter, exact poses often reach the thresholds below `_DRIFTING_PROBABILITY`."""
_MAX_PLANE_NOISE: Final = 2.5e-4
"""A pixel's relative noise over the root of the pixel count. More hides a slope of 1%."""
_COARSE_PROBABILITY: Final = 0.98
"""Above what such a slope gives exact poses."""
_DECLARED_DRIFT_PROBABILITY: Final = 0.3
"""Enough to correct odometry that is declared to drift."""
_STOP_PROBABILITY: Final = 0.5
_POINT_CAPACITY: Final = 1024
_OBJECT_BYTES: Final = 46_000
_YAW_RATE_SIGMA_RAD_S: Final = math.radians(2) / 60
_MIN_NOISE: Final = (0.025, math.radians(0.5))
"""Of one frame's position and attitude."""
_DRIFT_MARGIN: Final = 1.1
_RADIUS_FACTOR: Final = 1.9
"""The 90% radius over the RMS error."""
_RADIUS_MARGIN: Final = 1.2
"""For what the covariance omits: wrong matches, and the error of the shared map."""
_MIN_CORRECTION_M: Final = 0.05
_MIN_CORRECTION_RAD: Final = math.radians(0.3)
_MONITOR_INTERVAL_S: Final = 1.9
"""Odometry that shows no drift is checked only this often, except after a conflict."""
_RECENT_S: Final = 10.0
_EPSILON_S: Final = 0.01
_LOST_SCORE: Final = 2
_CONFLICT_TIMEOUT_S: Final = 30.0
"""A single conflict that is not repeated within this time is discarded."""
_MAX_DETECTION_DELAY_S: Final = 20.0
"""From the start of a wrong motion until the scout is lost."""
_MIN_CONFLICT_COUNT: Final = 2
_CERTAIN_WRONG_MOTION_COUNT: Final = 2
"""A collapse can look like one wrong motion. An error that ends by itself shows two."""
_JUMP_SIGMA_M: Final = 0.25
"""The error of assuming that the drone kept its velocity while the odometry jumped."""
_MATCH_SIGMA_M: Final = 0.06
_MATCH_SIGMA_RAD: Final = math.radians(0.6)
_DRIFTED_MAP_FACTOR: Final = 2
"""Of those two, unless the map's writers had exact odometry."""


class Displacement(NamedTuple):
    """The poses from `start_s` on were wrong, and `shift` corrects them."""

    start_s: float
    shift: PoseShift


class Localizer:
    """Leaves poses unchanged until the odometry is likely to drift, or has proved displaced."""

    def __init__(
        self,
        grid: TileGrid,
        floor_levels_m: Sequence[float],
        speed_m_s: float = math.inf,
        start: StartKind = "surveyed",
        odometry: OdometryKind = "unknown",
        min_gap_s: float = MIN_GAP_S,
        charge_operations: ChargeOperations = ignore_operations,
    ) -> None:
        """An infinite `speed_m_s` says that consecutive poses may be any distance apart."""
        self._start, self._odometry = start, odometry
        self._grid, self._levels_m = grid, np.array(floor_levels_m, float)
        self._charge_operations = charge_operations
        self._state, self._covariance = np.zeros(STATE_SIZE), np.zeros((STATE_SIZE, STATE_SIZE))
        self._landmarks = np.zeros(STATE_SIZE, landmarks.LANDMARK_DTYPE)
        self._slopes = np.zeros((2, 3))
        self._drift = drift_estimator.DriftEstimator()
        self._motion_check = MotionCheck(charge_operations)
        self._wall_check = WallCheck(charge_operations)
        self._heading_check = heading_check.HeadingCheck()
        self._is_turn_suspected = False
        """Set while that is the only reason that the pose is unverified."""
        self._step_predictor = StepPredictor(speed_m_s)
        self._suspected_jump: SuspectedJump | None = None
        """Set while it is the only reason that the pose is unverified."""
        self._jump_detector = JumpDetector(speed_m_s, self._motion_check.verify_jump)
        self._points, self._point_count = np.zeros(_POINT_CAPACITY, consistency.POINT_DTYPE), 0
        self._is_tile_used = np.zeros(grid.tile_count, bool)
        self._conflict_scores = [0] * DIRECTION_COUNT
        self._conflict_s = self._timeout_s = math.inf
        self._gap_detector = GapDetector(min_gap_s if speed_m_s < math.inf else math.inf)
        self._verifier: PoseVerifier | None = None
        self._position: Doubles | None = None
        self._frame_s = self._alert_s = self._mapped_s = 0.0
        """When the last frame was registered, until when each is, and when the last one came."""
        self.is_correcting = self.is_lost = self._has_jumped = self._was_drift_shown = False
        self._wrong_motion_count = 0
        self._doubt_s = self._query_s = math.inf
        """The first and the latest discontinuity since the pose was last verified."""
        self._is_error_undated = False
        """Only conflicts have shown the error, so it may be older than `_doubt_s`."""
        self.trusted_s = -math.inf
        """Before the latest discontinuity, the pose was right until this time."""
        self.shift_count = 0
        """How often the pose has proved to be another, which invalidates the earlier samples."""
        self.displacement: Displacement | None = None
        """Of the latest match, if it moved a pose that had been verified."""
        self.correction_m, self.correction_rad = np.zeros(3), 0.0
        """What to add to the odometry's position and yaw."""
        self.drift_probability = self._drift.drift_probability
        self._is_coarse = False
        self.uncertainty_m = 0.0
        """The radius that holds a verified position with a probability of 90%, if the odometry is
        as declared. It is 0 only for odometry that is declared exact, and needs no correction."""
        arrays = self._state, self._covariance, self._landmarks, self._points, self._is_tile_used
        self._fixed_bytes = sum(array.nbytes for array in arrays) + _OBJECT_BYTES
        self._fixed_bytes += (
            self._drift.nbytes + self._motion_check.nbytes + self._wall_check.nbytes
        )
        self._reset_filter(0.0, 0.0)
        if start != "surveyed":
            self._start_verification(-math.inf, -math.inf)

    @property
    def nbytes(self) -> int:
        return self._fixed_bytes + (self._verifier.nbytes if self._verifier else 0)

    @property
    def is_verified(self) -> bool:
        return self._verifier is None

    @property
    def pose_state(self) -> PoseState:
        if self.is_lost:
            return PoseState.LOST
        return PoseState.VERIFIED if self.is_verified else PoseState.UNVERIFIED

    @property
    def may_be_false_alarm(self) -> bool:
        """The pose is unverified, but has made at most one wrong motion."""
        return not self.is_verified and self._wrong_motion_count < _CERTAIN_WRONG_MOTION_COUNT

    @property
    def _was_always_right(self) -> bool:
        """Whether a pose that proves right has been so since it was last verified."""
        has_unmatched_span = self._verifier and self._verifier.unmatched_span_count
        return self.may_be_false_alarm and not has_unmatched_span

    def get_status(self) -> dict[str, Any]:
        """An unverified pose has no radius."""
        radius_m = round(max(self.uncertainty_m, BASE_UNCERTAINTY_M), 3)
        points = self._points[self._points["seen_s"] > self._frame_s - _RECENT_S]
        azimuth_rad = consistency.find_unconstrained_azimuth(points)
        return {
            "correction_m": self.correction_m.round(3).tolist(),
            "uncertainty_m": radius_m if self.is_verified else None,
            "unconstrained_azimuth_deg": azimuth_rad and round(math.degrees(azimuth_rad)) % 180,
            "is_lost": self.is_lost,
            "is_verified": self.is_verified,
            "shift_count": self.shift_count,
        }

    def track_position(self, now: float, current_position: Vector, is_flying: bool = True) -> None:
        self._jump_detector.track_position(now, current_position)
        self._gap_detector.track_position(now, current_position, is_flying)

    def record_waypoint(self, waypoint: Vector | None) -> None:
        """`waypoint` is in the odometry's coordinates, and None for a landing."""
        self._step_predictor.waypoint = waypoint

    def correct_frame(
        self, now: float, frame: SensorFrame, current_position: Vector | None = None
    ) -> SensorFrame:
        """Register `frame`, and return it with the corrected pose, or else without readings.

        `current_position` is the odometry's at `now`, which is ahead of a late frame's.
        """
        if current_position is not None:
            self._gap_detector.track_position(now, current_position, is_flying=True)
        if self._gap_detector.check_frame(now, tuple(frame.position.tolist())):
            self._start_verification(self._mapped_s + _EPSILON_S, self._mapped_s)
        jump = self._jump_detector.measure_jump(now, frame, current_position)
        if (pending_jump := self._jump_detector.pending_jump) is not None:
            position = frame.position + self.correction_m - pending_jump
            return replace(frame, depth=np.zeros_like(frame.depth), position=position)
        if self._jump_detector.may_hide_jump:
            self._motion_check.mark_step_unverified()
        if jump is not None:
            self._state[:3] -= jump
            self._covariance[:3, :3] += _JUMP_SIGMA_M**2 * np.eye(3)
            self._has_jumped = self.is_correcting = True
            self._start_verification(self._mapped_s + _EPSILON_S, self._mapped_s)
        self._mapped_s = now
        if (trusted_s := self._check_motion(now, frame, jump)) is not None:
            self._handle_wrong_motion(now, trusted_s)
        elif self._jump_detector.has_diverged:
            self._handle_wrong_motion(now, self._frame_s)
        self._check_step(now, frame, current_position)
        is_exact = self.is_verified and not self.is_correcting
        is_exact &= self._drift.drift_probability < _DECLARED_DRIFT_PROBABILITY
        if is_exact and self._alert_s < now < self._frame_s + _MONITOR_INTERVAL_S:
            return frame
        self._register_frame(float(now), frame)
        if match := self._match_pose(now):
            self._accept_match(match)
        if not self.is_correcting:
            return frame
        return replace(
            frame,
            position=frame.position + self.correction_m + self._state[JITTER : JITTER + 3],
            rotation=compute_yaw_rotation(self.correction_rad) @ frame.rotation,
        )

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        """Compare the recent frames with a view of the shared map, or keep it for a match."""
        was_used, self._is_tile_used[tile] = self._is_tile_used[tile], True
        if self.is_verified and view.quality != Quality.EVIDENCE and view.codes.site_count:
            self._charge_operations(consistency.COMPARE_OPERATIONS)
            since_s = self._conflict_s if self._conflict_s < math.inf else self._frame_s - _RECENT_S
            results = consistency.compare_view(self._grid, tile, view, self._points, since_s)
            self._score_conflicts(results, -math.inf, since_s)
            if self._conflict_s == math.inf and not was_used:  # Later views hold its own surface.
                count = landmarks.observe_map_points(
                    self._state, self._covariance, self._landmarks, self._levels_m, results
                )
                self._charge_operations(pose_filter.UPDATE_OPERATIONS * count)
        if self._verifier:
            self._verifier.record_view(now, tile, view)

    def list_match_tiles(self, now: float) -> list[int]:
        """Return the tiles whose views are due for the verification, the most useful first."""
        return self._verifier.list_due_tiles(now, self._select_points()) if self._verifier else []

    @property
    def is_match_pending(self) -> bool:
        """Whether a tile that has not been read or searched yet may still verify the pose."""
        is_pending = self._verifier and self._verifier.is_search_pending(self._frame_s)
        return bool(is_pending or self.list_match_tiles(-math.inf))

    def verify_pose(self, now: float) -> None:
        """Search without a new frame, as on the ground. Only a frame may move the pose."""
        match = self._match_pose(now) if now > self._mapped_s + MIN_GAP_S else None
        if match and not match.is_moved and self._was_always_right:
            self._accept_match(match)

    @property
    def is_only_restarted(self) -> bool:
        """Whether a restart is the only reason that the pose is unverified."""
        return self._start == "restart" and self._query_s == -math.inf

    @property
    def is_in_unmapped_space(self) -> bool:
        """Whether an unverified scout has read the tiles in sight, and none is mapped."""
        is_unmapped = self._verifier is not None and not self._verifier.has_views
        return is_unmapped and not self.list_match_tiles(-math.inf)

    def list_thinned_points(self) -> Records:
        return relocalization.thin_points(self._select_points())

    def compare_peer_points(self, peer_points: Records) -> None:
        """Verify the pose if it agrees with that of another restarted scout."""
        if not (self._verifier and self.is_only_restarted):
            return
        if match := self._verifier.match_peer_points(self._select_points(), peer_points):
            self._accept_match(match)

    def _check_motion(self, now: float, frame: SensorFrame, jump: Doubles | None) -> float | None:
        """If the frames contradict the odometry, return the time of one from before the error."""
        trusted_s = self._motion_check.check_frame(now, frame, jump)
        if trusted_s is not None or jump is not None:
            self._wall_check.clear_frames()
            self._step_predictor.clear_positions()
        step_s = self._wall_check.check_frame(
            now, frame, self._motion_check.noise, self._drift.drift_m
        )
        if step_s is None:
            return trusted_s
        self._motion_check.keep_latest_frame()
        self._step_predictor.clear_positions()
        return step_s

    def _check_step(self, now: float, frame: SensorFrame, current_position: Vector | None) -> None:
        """After a step that may be a jump, be unverified until the walls or the map confirm it."""
        predictor = self._step_predictor
        position = (predictor.waypoint and current_position) or tuple(frame.position.tolist())
        jump = predictor.check_position(now, position)
        if jump and not self._wall_check.refutes_jump(*jump):
            was_verified = self.is_verified
            self._start_verification(jump.trusted_s + _EPSILON_S, jump.trusted_s)
            self._suspected_jump = jump if was_verified else None
        elif self._suspected_jump and self._wall_check.refutes_jump(*self._suspected_jump):
            self._end_verification()

    def _check_headings(self, now: float, walls: Records, tilt_rad: float) -> None:
        """After a suspected turn, be unverified until earlier headings or the map confirm it."""
        check = self._heading_check
        check.check_walls(now, walls, tilt_rad)
        if check.is_alert:
            self._alert_s = max(self._alert_s, now + _MONITOR_INTERVAL_S)
        if check.suspected_s is not None and self.is_verified:
            self._start_verification(now - _EPSILON_S, check.suspected_s)
            self._doubt_s, self._is_turn_suspected = check.suspected_s + _EPSILON_S, True
        elif check.suspected_s is None and self._is_turn_suspected:
            self._end_verification()

    def _start_verification(self, doubt_s: float, trusted_s: float) -> PoseVerifier:
        """Match only the points from `doubt_s` on, since earlier ones may have another error."""
        self._suspected_jump, self._is_turn_suspected = None, False
        if self._verifier is None:
            anchor = None if self._position is None else self._position + self.correction_m
            self._verifier = PoseVerifier(
                self._grid, self._levels_m, anchor, self._charge_operations
            )
            self._query_s, self.trusted_s = doubt_s, trusted_s
        else:
            points = self._select_points()
            is_unmatched = self._start != "surveyed"
            points = points[points["seen_s"] < doubt_s]
            self._verifier.record_discontinuity(points if is_unmatched else None)
        self._doubt_s, self._query_s = min(self._doubt_s, doubt_s), max(self._query_s, doubt_s)
        self.trusted_s = min(self.trusted_s, trusted_s)
        return self._verifier

    def _end_verification(self) -> None:
        self._points["is_trusted"] &= (self._points["seen_s"] < self._doubt_s) | (
            self._points["seen_s"] >= self._query_s
        )
        self._verifier, self._doubt_s, self._start = None, math.inf, "surveyed"
        self.is_lost, self._wrong_motion_count, self._suspected_jump = False, 0, None
        self._is_turn_suspected = self._is_error_undated = False
        self._clear_conflicts()

    def _handle_wrong_motion(self, now: float, trusted_s: float) -> None:
        """Become lost, and discard the doubtful points, whose error differs from the next ones'."""
        self.is_lost, self._conflict_s = True, min(self._conflict_s, trusted_s + _EPSILON_S)
        self._points["direction"][self._points["seen_s"] >= self._conflict_s] = -1
        self._start_verification(self._conflict_s, now - _MAX_DETECTION_DELAY_S)
        self._query_s = now - _EPSILON_S
        self._wrong_motion_count += not self._motion_check.is_unexplained

    def _register_frame(self, now: float, frame: SensorFrame) -> None:
        state, covariance, position = self._state, self._covariance, np.array(frame.position, float)
        if self._position is None:
            self._position, self._frame_s = position, now
            if self._verifier and self._start == "placed":
                self._verifier.anchor, self._verifier.is_placed = position, True
        step, drift_m = position - self._position, _DRIFT_MARGIN * self._drift.drift_m
        jitter_m, tilt_rad = map(max, _MIN_NOISE, self._drift.estimate_noise())
        self._motion_check.noise = jitter_m, tilt_rad
        pose_filter.predict_state(
            state, covariance, step, now - self._frame_s, drift_m, (jitter_m, tilt_rad)
        )
        self._position, self._frame_s = position, now
        image = planes.fit_windows(frame)
        self._is_coarse = image.noise > _MAX_PLANE_NOISE * math.sqrt(image.depth.size)
        found = planes.extract_planes(image)
        matches = landmarks.observe_planes(
            state, covariance, self._landmarks, self._levels_m, position, found, self._slopes, now
        )
        self._drift.add_frame(now, position, image, found, matches)
        self._check_headings(now, found[matches["kind"] == landmarks.WALL], tilt_rad)
        self._update_correction()
        camera, rotation = position + self.correction_m, compute_yaw_rotation(self.correction_rad)
        pose = camera, rotation.T, self.uncertainty_m, image
        results = consistency.compare_frame(self._points, self._conflict_s, *pose)
        if trusted_s := max(results["conflict_s"].tolist()):  # Later points may share the error.
            results = consistency.compare_frame(self._points, trusted_s, *pose)
        self._score_conflicts(results, trusted_s, now - _EPSILON_S)
        self._point_count = consistency.add_points(
            self._points,
            self._point_count,
            found,
            matches,
            camera,
            rotation,
            self.uncertainty_m,
            now,
        )
        if image.depth.size <= coarse_points.MAX_PIXEL_COUNT:
            self._charge_operations(coarse_points.PIXEL_OPERATIONS * image.depth.size)
            blocks = coarse_points.extract_blocks(image)
            self._point_count = consistency.add_block_points(
                self._points, self._point_count, blocks, camera, rotation, now
            )
        if self._verifier:
            self._verifier.depths.add_frame(image, camera, rotation)
            self._verifier.record_heights(self._select_points())
        self._charge_operations(
            planes.PIXEL_OPERATIONS * min(frame.depth.size, planes.MAX_PIXEL_COUNT)
            + pose_filter.UPDATE_OPERATIONS * (1 + 2 * len(found))
            + drift_estimator.OPERATIONS
            + straightness.OPERATIONS
            + heading_check.OPERATIONS
            + consistency.COMPARE_OPERATIONS
        )

    def _update_correction(self) -> None:
        correction, square_error_m2, straight_weight = straightness.estimate_correction(
            self._state, self._covariance, self._landmarks
        )
        x, y, z, yaw_rad = correction.tolist()
        # A bend looks like a yaw rate, so the filter must show both the rate and straight walls.
        is_turning = self._state[YAW_RATE] ** 2 > 25 * self._covariance[YAW_RATE, YAW_RATE]
        is_straight = straight_weight > _STRAIGHT_PROBABILITY
        is_turning &= is_straight and abs(yaw_rad) > _MIN_CORRECTION_RAD
        probability = self._drift.drift_probability
        if self._has_jumped or (is_turning and probability > 1e-3):
            probability = 1.0
        self.drift_probability = probability
        self._was_drift_shown |= probability > _DRIFTING_PROBABILITY
        radius_m = _RADIUS_FACTOR * math.sqrt(square_error_m2)
        length_m = math.hypot(x, y, z)
        min_probability = self._compute_min_probability(length_m, radius_m, is_straight)
        is_shown = self._was_drift_shown or min_probability < _STOP_PROBABILITY
        if probability > min_probability and length_m > _MIN_CORRECTION_M:
            self.is_correcting = True
        elif probability < (_EXACT_PROBABILITY if is_shown else _STOP_PROBABILITY):
            self.is_correcting = False
        self.correction_m = correction[:3] * self.is_correcting
        self.correction_rad = yaw_rad * self.is_correcting
        may_drift = self._odometry != "exact" or probability > _PROOF_PROBABILITY
        unapplied_m = 0 if self.is_correcting else length_m
        radius_m = math.hypot(_RADIUS_MARGIN * radius_m, unapplied_m)
        self.uncertainty_m = radius_m * (may_drift or self.is_correcting)

    def _compute_min_probability(
        self, length_m: float, radius_m: float, is_straight: bool
    ) -> float:
        """Return the probability of drift above which a correction of `length_m` starts."""
        is_jittery = self._motion_check.noise[0] > _MAX_EARLY_JITTER_M
        is_declared = self._odometry == "drifting"
        if self._odometry == "exact":
            return _PROOF_PROBABILITY
        if self._is_coarse and not is_declared:
            return _COARSE_PROBABILITY
        if is_jittery:
            return _DRIFTING_PROBABILITY
        if is_declared and not self._is_coarse:
            return _DECLARED_DRIFT_PROBABILITY
        if is_straight and _STRAIGHT_RADIUS_SHARE * radius_m < length_m < _TENTATIVE_M:
            return _TENTATIVE_PROBABILITY
        # A correction beyond its own 90% radius is evidence of drift too.
        return _LIKELY_PROBABILITY if length_m > radius_m else _DRIFTING_PROBABILITY

    def _score_conflicts(self, results: Records, trusted_s: float, since_s: float) -> None:
        """Count, per direction, the comparisons that conflict minus those that agree.

        A first conflict puts the points from `since_s` in doubt, and trusts those to `trusted_s`.
        """
        scores, agreements = self._conflict_scores, results["agreement_count"].tolist()
        # A fallen slab changes a floor or a ceiling, and a wrong height changes both.
        agreements[4:] = [sum(agreements[4:])] * 2
        conflicts = results["conflict_count"].tolist()
        for direction, conflict_count in enumerate(conflicts):
            if conflict_count >= _MIN_CONFLICT_COUNT + 2 * agreements[direction]:
                scores[direction] += 1
                if self._conflict_s == math.inf:
                    self._conflict_s, times_s = since_s, self._points["seen_s"]
                    self._points["is_trusted"] &= (times_s <= trusted_s) | (times_s >= since_s)
                self._timeout_s = self._frame_s + _CONFLICT_TIMEOUT_S
            elif agreements[direction] > conflict_count:
                scores[direction] = max(scores[direction] - 1, 0)
        if any(conflicts) or any(scores) or self.is_lost:
            self._alert_s = self._frame_s + _RECENT_S
        if not self.is_lost and sum(scores) >= _LOST_SCORE:
            # Only a discontinuity dates the error. A conflict alone can have an old cause.
            dated_s = -math.inf if self.is_verified else self._conflict_s - _MAX_DETECTION_DELAY_S
            self._is_error_undated = self.is_verified
            self.is_lost = True
            self._start_verification(self._conflict_s, dated_s)
        if not self.is_lost and (not any(scores) or self._frame_s > self._timeout_s):
            self._clear_conflicts()

    def _clear_conflicts(self) -> None:
        self._conflict_s, self._conflict_scores = math.inf, [0] * DIRECTION_COUNT

    def _select_points(self) -> Records:
        """Return the points since the latest discontinuity."""
        points = self._points
        return points[(points["direction"] >= 0) & (points["seen_s"] >= self._query_s)]

    def _match_pose(self, now: float) -> Match | None:
        if not (self._verifier and self._verifier.is_search_due(now, self._frame_s)):
            return None
        points = self._points
        is_trusted = points["is_trusted"] & (points["seen_s"] < self._doubt_s)
        trusted_points = points[is_trusted & (points["direction"] >= 0)]
        return self._verifier.match_points(
            now, self._frame_s, self._select_points(), trusted_points
        )

    def _accept_match(self, match: Match) -> None:
        """Move to the match, unless a pose that the map or exact odometry anchors is as good."""
        assert self._position is not None
        is_exact = self._odometry == "exact"
        is_anchored = self._start == "surveyed" or (is_exact and self._start == "restart")
        self.shift_count += match.is_moved or not self._was_always_right
        is_displaced = match.is_moved and self._doubt_s > -math.inf
        start_s = -math.inf if self._is_error_undated else self._doubt_s
        self.displacement = Displacement(start_s, match.shift) if is_displaced else None
        self._end_verification()
        if match.is_moved or self._heading_check.is_alert:
            self._heading_check.clear_headings()
        if is_anchored and not match.is_moved:
            return
        position = match.shift.transform_points(self._position + self.correction_m)
        self._state[:3] = position - self._position
        self._state[YAW] = self.correction_rad + match.shift.yaw_rad
        factor = 1 if is_exact else _DRIFTED_MAP_FACTOR
        self._reset_filter(factor * _MATCH_SIGMA_M, factor * _MATCH_SIGMA_RAD)
        self._has_jumped = self.is_correcting = True
        self._update_correction()

    def _reset_filter(self, sigma_m: float, sigma_rad: float) -> None:
        """Discard all landmarks and points."""
        self._covariance[:] = 0
        sigmas = sigma_m, sigma_m, sigma_m, sigma_rad, _YAW_RATE_SIGMA_RAD_S
        self._covariance[:JITTER, :JITTER] = np.diag(np.square(sigmas))
        self._landmarks["kind"], self._points["direction"] = landmarks.UNUSED, -1
        self._is_tile_used[:] = False
