"""One drone's corrected pose, its uncertainty, and whether the drone is lost."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Final

import numpy as np

from tilemesh.localization import (
    consistency,
    drift_estimator,
    landmarks,
    planes,
    pose_filter,
    relocalization,
    straightness,
)
from tilemesh.localization.jump_detector import JumpDetector
from tilemesh.localization.motion_check import MotionCheck
from tilemesh.localization.planes import Doubles
from tilemesh.localization.pose_filter import JITTER, STATE_SIZE, YAW, YAW_RATE
from tilemesh.model.field.layout import DIRECTION_COUNT
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records, ignore_operations
from tilemesh.protocol.geometry import TileGrid, Vector, compute_yaw_rotation
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality

EXACT_PROBABILITY: Final = 0.05
"""Below this probability of drift, the odometry counts as exact."""
MIN_RESTART_FLOWN_S: Final = 5.0
"""A boot this long after the launch is a restart."""
_DRIFTING_PROBABILITY: Final = 0.95
"""Above this probability, drift counts as shown."""
_WARNING_PROBABILITY: Final = 0.995
"""Higher, since one false alarm among all scouts makes the tablet warn."""
_DECISION_TIMEOUT_S: Final = 180.0
"""Of sensing. Time on the ground gives no evidence."""
_BLIND_TIMEOUT_S: Final = 45.0
_MIN_RESIDUAL_RATE_HZ: Final = 0.05
"""A sensor that sees fewer anchors again cannot decide whether there is drift."""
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
_SWARM_DRIFT_PROBABILITY: Final = 0.3
"""Enough to correct if the swarm as a whole has shown drift."""
_STOP_PROBABILITY: Final = 0.5
_POINT_CAPACITY: Final = 1024
_OBJECT_BYTES: Final = 38_000
_YAW_RATE_SIGMA_RAD_S: Final = math.radians(2) / 60
_RESTART_DRIFT_M_S: Final = 0.004
"""The position error assumed per second of flight before a restart."""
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
_SEARCH_DELAY_S: Final = 3.0
"""The frames of a shorter time look in too few directions to fix a pose."""
_MIN_CONFLICT_COUNT: Final = 2
_CERTAIN_WRONG_MOTION_COUNT: Final = 2
"""A collapse can look like one wrong motion. An error that ends by itself shows two."""
_MAX_MAP_CONFLICT_SHARE: Final = 0.1
"""Of the points that agree with the views."""
_MIN_DISPLACEMENT_RAD: Final = math.radians(4)
_MAX_VIEW_BYTES: Final = 28_000
_JUMP_SIGMA_M: Final = 0.25
"""The error of assuming that the drone kept its velocity while the odometry jumped."""
_FOUND_SIGMA_M: Final = 0.2
_FOUND_SIGMA_RAD: Final = math.radians(1.5)


class Localizer:
    """Leaves poses unchanged until the odometry has been shown to drift."""

    def __init__(
        self,
        grid: TileGrid,
        floor_levels_m: Sequence[float],
        speed_m_s: float = math.inf,
        flown_s: float = 0.0,
        charge_operations: ChargeOperations = ignore_operations,
    ) -> None:
        """`flown_s` is how long the odometry has run before the first frame."""
        self._grid, self._levels_m = grid, np.array(floor_levels_m, float)
        self._charge_operations = charge_operations
        self._state, self._covariance = np.zeros(STATE_SIZE), np.zeros((STATE_SIZE, STATE_SIZE))
        self._landmarks = np.zeros(STATE_SIZE, landmarks.LANDMARK_DTYPE)
        self._slopes = np.zeros((2, 3))
        self._drift = drift_estimator.DriftEstimator()
        self._motion_check = MotionCheck(charge_operations)
        self._jump_detector = JumpDetector(speed_m_s, self._motion_check.verify_jump)
        self._points, self._point_count = np.zeros(_POINT_CAPACITY, consistency.POINT_DTYPE), 0
        self._is_tile_used = np.zeros(grid.tile_count, bool)
        self._conflict_scores = [0] * DIRECTION_COUNT
        self._conflict_s = self._timeout_s = math.inf
        self._views: dict[int, TileView] = {}
        self._position: Doubles | None = None
        self._frame_s = self._alert_s = self._search_s = self._sensing_s = 0.0
        self.is_correcting = self.is_lost = self._has_jumped = self._was_drift_shown = False
        self._is_turned, self._wrong_motion_count, self._unexplained_count = False, 0, 0
        self.is_verified = flown_s <= MIN_RESTART_FLOWN_S
        """False after a restart, which forgets a loss and the correction, until the map agrees."""
        self._map_conflict_excess = 0.0
        self.shift_count = 0
        """How often the pose has proved to be another, which invalidates the earlier samples."""
        self.correction_m, self.correction_rad = np.zeros(3), 0.0
        """What to add to the odometry's position and yaw."""
        self.drift_probability = self._drift.drift_probability
        self.is_swarm_drifting: bool | None = None
        """The tablet's verdict on the evidence of all scouts, or None if there is none."""
        self._is_coarse = False
        self.uncertainty_m = 0.0
        """The radius that holds the true position with a probability of 90%, if the odometry
        drifts; 0 once drift has been ruled out."""
        arrays = self._state, self._covariance, self._landmarks, self._points, self._is_tile_used
        self.nbytes = sum(array.nbytes for array in arrays) + _OBJECT_BYTES
        self.nbytes += self._drift.nbytes + self._motion_check.nbytes
        self._reset_filter(_RESTART_DRIFT_M_S * flown_s, 0.0)
        pose_filter.predict_state(
            self._state, self._covariance, np.zeros(3), float(flown_s), 0.0, _MIN_NOISE
        )

    @property
    def is_drift_assumed(self) -> bool:
        """Whether drift is shown, or is more likely than not and the sensor cannot decide."""
        is_blind = self._drift.residual_count < _MIN_RESIDUAL_RATE_HZ * self._sensing_s
        is_undecidable = self._sensing_s > (_BLIND_TIMEOUT_S if is_blind else _DECISION_TIMEOUT_S)
        return self.drift_probability > (0.5 if is_undecidable else _WARNING_PROBABILITY)

    def mark_lost(self, now: float) -> None:
        """Distrust all frames so far, so that only the shared map can verify the pose."""
        self.is_lost = self._is_turned = True
        self._wrong_motion_count, self._unexplained_count = _CERTAIN_WRONG_MOTION_COUNT, 0
        self._conflict_s = 0.0
        self._search_s = now + _SEARCH_DELAY_S
        self.shift_count += 1

    @property
    def may_be_collapse(self) -> bool:
        """The drone is lost only by conflicts with the map, which a changed building causes too."""
        return self.is_lost and not self._wrong_motion_count

    @property
    def may_be_false_alarm(self) -> bool:
        """The drone is lost, but if its pose proves right, it has been right all the time."""
        explained_count = self._wrong_motion_count - self._unexplained_count
        return self.is_lost and explained_count < _CERTAIN_WRONG_MOTION_COUNT

    @property
    def contradicts_map(self) -> bool:
        """Whether the views since a restart are evidence against the unverified pose."""
        return self._map_conflict_excess > 0

    @property
    def is_displaced(self) -> bool:
        """Whether the odometry has had a sudden error that only the correction makes up for."""
        return self._has_jumped and (
            math.hypot(*self.correction_m) > consistency.MAX_GAP_M
            or abs(self.correction_rad) > _MIN_DISPLACEMENT_RAD
        )

    def mark_verified(self) -> None:
        self.is_verified = True
        self._clear_conflicts()

    def get_status(self) -> dict[str, Any]:
        return {
            "correction_m": self.correction_m.round(3).tolist(),
            "uncertainty_m": round(self.uncertainty_m, 3),
            "is_lost": self.is_lost,
            "is_verified": self.is_verified,
            "shift_count": self.shift_count,
        }

    def track_position(self, now: float, current_position: Vector) -> None:
        self._jump_detector.track_position(now, current_position)

    def correct_frame(
        self, now: float, frame: SensorFrame, current_position: Vector | None = None
    ) -> SensorFrame:
        """Register `frame`, and return it with the corrected pose, or else without readings.

        `current_position` is the odometry's at `now`, which is ahead of a late frame's.
        """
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
        if (trusted_s := self._motion_check.check_frame(now, frame, jump)) is not None:
            self._handle_wrong_motion(now, trusted_s)
        elif self._jump_detector.has_diverged:
            self._handle_wrong_motion(now, self._frame_s)
        is_exact = not (self.is_correcting or self.is_lost) and self._drift.drift_probability < 0.3
        is_exact &= self.is_verified
        if is_exact and self._alert_s < now < self._frame_s + _MONITOR_INTERVAL_S:
            return frame
        self._register_frame(float(now), frame)
        if self.is_lost and now >= self._search_s:
            self._search_pose()
        elif self._views and not self.is_verified and now >= self._search_s:
            self._search_s = now + _MONITOR_INTERVAL_S
            self._search_pose(allows_shift=False)
        if not self.is_correcting:
            return frame
        return replace(
            frame,
            position=frame.position + self.correction_m + self._state[JITTER : JITTER + 3],
            rotation=compute_yaw_rotation(self.correction_rad) @ frame.rotation,
        )

    def record_view(self, tile: int, view: TileView) -> None:
        """Compare the recent frames with a view of the shared map."""
        was_used, self._is_tile_used[tile] = self._is_tile_used[tile], True
        if view.quality == Quality.EVIDENCE or not view.codes.site_count:
            return
        self._charge_operations(consistency.COMPARE_OPERATIONS)
        since_s = self._conflict_s if self._conflict_s < math.inf else self._frame_s - _RECENT_S
        results = consistency.compare_view(self._grid, tile, view, self._points, since_s)
        self._score_conflicts(results, -math.inf, since_s)
        if not self.is_verified:
            self._record_unverified_view(tile, view)
        elif self._conflict_s < math.inf:
            self._store_view(tile, view)
        elif not was_used:  # A later view holds this scout's own surface.
            count = landmarks.observe_map_points(
                self._state, self._covariance, self._landmarks, self._levels_m, results
            )
            self._charge_operations(pose_filter.UPDATE_OPERATIONS * count)

    def verify_pose(self, now: float) -> None:
        """Verify the pose by the recorded views, once no frame starts a search any more."""
        is_doubtful = self.is_lost or not self.is_verified
        if is_doubtful and now > max(self._search_s, self._frame_s + _SEARCH_DELAY_S):
            self._search_pose(allows_shift=False)

    def _record_unverified_view(self, tile: int, view: TileView) -> None:
        self._charge_operations(consistency.COMPARE_OPERATIONS)
        results = consistency.compare_view(self._grid, tile, view, self._points, 0.0)
        # Slabs agree with any horizontal error.
        agreement_count = results["agreement_count"][:4].sum()
        self._map_conflict_excess += float(
            results["conflict_count"].sum() - _MAX_MAP_CONFLICT_SHARE * agreement_count
        )
        self._store_view(tile, view)

    def _handle_wrong_motion(self, now: float, trusted_s: float) -> None:
        """Become lost, and discard the doubtful points, whose error differs from the next ones'."""
        self.is_lost, self._conflict_s = True, min(self._conflict_s, trusted_s + _EPSILON_S)
        self._points["direction"][self._points["seen_s"] >= self._conflict_s] = -1
        self._search_s = now + _SEARCH_DELAY_S
        self._is_turned |= self._motion_check.is_turn
        self._wrong_motion_count += 1
        self._unexplained_count += self._motion_check.is_unexplained

    def _register_frame(self, now: float, frame: SensorFrame) -> None:
        state, covariance, position = self._state, self._covariance, np.array(frame.position, float)
        if self._position is None:
            self._position, self._frame_s = position, now
        step, drift_m = position - self._position, _DRIFT_MARGIN * self._drift.drift_m
        jitter_m, tilt_rad = map(max, _MIN_NOISE, self._drift.estimate_noise())
        self._motion_check.noise = jitter_m, tilt_rad
        pose_filter.predict_state(
            state, covariance, step, now - self._frame_s, drift_m, (jitter_m, tilt_rad)
        )
        self._sensing_s += min(now - self._frame_s, _RECENT_S)
        self._position, self._frame_s = position, now
        image = planes.fit_windows(frame)
        self._is_coarse = image.noise > _MAX_PLANE_NOISE * math.sqrt(image.depth.size)
        found = planes.extract_planes(image)
        matches = landmarks.observe_planes(
            state, covariance, self._landmarks, self._levels_m, position, found, self._slopes, now
        )
        self._drift.add_frame(now, position, image, found, matches)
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
        self._charge_operations(
            planes.PIXEL_OPERATIONS * min(frame.depth.size, planes.MAX_PIXEL_COUNT)
            + pose_filter.UPDATE_OPERATIONS * (1 + 2 * len(found))
            + drift_estimator.OPERATIONS
            + straightness.OPERATIONS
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
        elif probability < (EXACT_PROBABILITY if is_shown else _STOP_PROBABILITY):
            self.is_correcting = False
        self.correction_m = correction[:3] * self.is_correcting
        self.correction_rad = yaw_rad * self.is_correcting
        may_drift = self.is_correcting or probability >= EXACT_PROBABILITY
        unapplied_m = 0 if self.is_correcting else length_m
        radius_m = math.hypot(_RADIUS_MARGIN * radius_m, unapplied_m)
        self.uncertainty_m = radius_m * may_drift

    def _compute_min_probability(
        self, length_m: float, radius_m: float, is_straight: bool
    ) -> float:
        """Return the probability of drift above which a correction of `length_m` starts."""
        is_jittery = self._motion_check.noise[0] > _MAX_EARLY_JITTER_M
        if self._is_coarse and not self.is_swarm_drifting:
            return _COARSE_PROBABILITY
        if is_jittery or self.is_swarm_drifting is False:
            return _DRIFTING_PROBABILITY
        if self.is_swarm_drifting and not self._is_coarse:
            return _SWARM_DRIFT_PROBABILITY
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
                    self._points["is_structure"] &= (times_s <= trusted_s) | (times_s >= since_s)
                self._timeout_s = self._frame_s + _CONFLICT_TIMEOUT_S
            elif agreements[direction] > conflict_count:
                scores[direction] = max(scores[direction] - 1, 0)
        if any(conflicts) or any(scores) or self.is_lost:
            self._alert_s = self._frame_s + _RECENT_S
        if not self.is_lost and sum(scores) >= _LOST_SCORE:
            self.is_lost, self._search_s = True, self._conflict_s + _SEARCH_DELAY_S
        if not self.is_lost and (not any(scores) or self._frame_s > self._timeout_s):
            self._clear_conflicts()

    def _clear_conflicts(self) -> None:
        self.is_lost = self._is_turned = False
        self._wrong_motion_count = self._unexplained_count = 0
        self._conflict_s, self._conflict_scores = math.inf, [0] * DIRECTION_COUNT
        if self.is_verified:
            self.nbytes -= sum(view.nbytes for view in self._views.values())
            self._views.clear()

    def _store_view(self, tile: int, view: TileView) -> None:
        views = self._views
        self.nbytes -= sum(view.nbytes for view in views.values())
        views.pop(tile, None)
        views[tile] = view
        while (view_bytes := sum(view.nbytes for view in views.values())) > _MAX_VIEW_BYTES:
            del views[next(iter(views))]
        self.nbytes += view_bytes

    def _search_pose(self, *, allows_shift: bool = True) -> None:
        assert self._position is not None
        if self._sensing_s < _SEARCH_DELAY_S and not self.is_verified:
            return
        self._charge_operations(relocalization.SEARCH_OPERATIONS * (1 + len(self._views)))
        # After a restart no earlier point is trusted, except to measure a wrong motion.
        is_verifying = not (self.is_verified or (self._wrong_motion_count and self._conflict_s))
        since_s = 0.0 if is_verifying else self._conflict_s
        shift = relocalization.search_shift(
            self._grid, self._views, self._points, since_s, self._is_turned, is_verifying
        )
        # No timeout: a wrong pose can lead into unmapped space, where it contradicts nothing.
        if shift is None:
            return
        if shift.yaw_rad or shift.translation.any():
            if not allows_shift:
                self.is_lost = True  # A later frame's search applies the shift, if it still fits.
                self._conflict_s = min(self._conflict_s, self._frame_s)
                return
            lever = self._position + self.correction_m - shift.pivot
            turn_m = compute_yaw_rotation(shift.yaw_rad) @ lever - lever
            self._shift_pose(turn_m + shift.translation, shift.yaw_rad)
        self.is_verified |= is_verifying
        self._clear_conflicts()

    def _shift_pose(self, translation: Doubles, yaw_rad: float) -> None:
        self._state[:3] = self.correction_m + translation
        self._state[YAW] = self.correction_rad + yaw_rad
        self._reset_filter(_FOUND_SIGMA_M, _FOUND_SIGMA_RAD)
        self._has_jumped = self.is_correcting = True
        self.shift_count += 1
        self._update_correction()

    def _reset_filter(self, sigma_m: float, sigma_rad: float) -> None:
        """Discard all landmarks and points."""
        self._covariance[:] = 0
        sigmas = sigma_m, sigma_m, sigma_m, sigma_rad, _YAW_RATE_SIGMA_RAD_S
        self._covariance[:JITTER, :JITTER] = np.diag(np.square(sigmas))
        self._landmarks["kind"], self._points["direction"] = landmarks.UNUSED, -1
        self._is_tile_used[:] = False
