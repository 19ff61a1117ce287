"""One drone's corrected pose, its uncertainty, and whether the drone is lost."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Final

import numpy as np

from tilemesh.localization import drift_estimator, map_registration, planes, pose_filter
from tilemesh.localization.map_registration import POINT_DTYPE, PoseShift
from tilemesh.localization.planes import Doubles
from tilemesh.localization.pose_filter import FACET, JITTER, STATE_SIZE, YAW, YAW_RATE
from tilemesh.model.field.layout import DIRECTION_COUNT
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records, compile_kernel, ignore_operations
from tilemesh.model.sampling.frame_sampling import classify_normal
from tilemesh.protocol.geometry import TileGrid, compute_yaw_rotation
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality

_POINT_CAPACITY: Final = 1024
_OBJECT_BYTES: Final = 3000
_YAW_RATE_SIGMA_RAD_S: Final = math.radians(2) / 60
_RESTART_DRIFT_M_S: Final = 0.004
"""The position error assumed per second of flight before a restart."""
_DRIFT_MARGIN: Final = 1.1
_RADIUS_FACTOR: Final = 1.9
"""The 90% radius over the RMS error."""
_MIN_CORRECTION_M: Final = 0.05
_MIN_CORRECTION_RAD: Final = math.radians(0.3)
_MONITOR_INTERVAL_S: Final = 1.9
"""Odometry that shows no drift is checked only this often."""
_LOST_SCORE: Final = 2
_MIN_SCORE: Final = -1
_MIN_CONFLICT_COUNT: Final = 3
_MAX_VIEW_BYTES: Final = 40_000
_FOUND_SIGMA_M: Final = 0.2
_FOUND_SIGMA_RAD: Final = math.radians(1.5)


class Localizer:
    """Leaves poses unchanged until the odometry has been shown to drift."""

    def __init__(
        self,
        grid: TileGrid,
        floor_levels_m: Sequence[float],
        flown_s: float = 0.0,
        charge_operations: ChargeOperations = ignore_operations,
    ) -> None:
        """`flown_s` is how long the odometry has run before the first frame."""
        self._grid, self._levels_m = grid, np.array(floor_levels_m, float)
        self._charge_operations = charge_operations
        self._state, self._covariance = np.zeros(STATE_SIZE), np.zeros((STATE_SIZE, STATE_SIZE))
        self._landmarks = np.zeros(STATE_SIZE, pose_filter.LANDMARK_DTYPE)
        self._drift = drift_estimator.DriftEstimator()
        self._points, self._point_count = np.zeros(_POINT_CAPACITY, POINT_DTYPE), 0
        self._is_tile_used = np.zeros(grid.tile_count, bool)
        self._conflict_scores = np.zeros(DIRECTION_COUNT, int)
        self._views: dict[int, TileView] = {}
        self._position: Doubles | None = None
        self._frame_s = 0.0
        self.is_correcting = self.is_lost = False
        self.shift_count = 0
        self.correction_m, self.correction_rad = np.zeros(3), 0.0
        """What to add to the odometry's position and yaw."""
        self.uncertainty_m = 0.0
        """The radius that holds the true position with a probability of 90%; 0 without drift."""
        arrays = self._state, self._covariance, self._landmarks, self._points, self._is_tile_used
        self.nbytes = sum(array.nbytes for array in arrays) + self._drift.nbytes + _OBJECT_BYTES
        self._reset_filter(_RESTART_DRIFT_M_S * flown_s, 0.0)
        pose_filter.predict_state(self._state, self._covariance, np.zeros(3), float(flown_s), 0.0)

    def get_status(self) -> dict[str, Any]:
        return {
            "correction_m": self.correction_m.round(3).tolist(),
            "uncertainty_m": round(self.uncertainty_m, 3),
            "is_lost": self.is_lost,
            "shift_count": self.shift_count,
        }

    def correct_frame(self, now: float, frame: SensorFrame) -> SensorFrame:
        """Register `frame`, and return it with the corrected pose."""
        is_exact = not (self.is_correcting or self.is_lost) and self._drift.drift_probability < 0.3
        if is_exact and now < self._frame_s + _MONITOR_INTERVAL_S:
            return frame
        self._register_frame(now, frame)
        if not self.is_correcting:
            return frame
        return replace(
            frame,
            position=frame.position + self.correction_m + self._state[JITTER : JITTER + 3],
            rotation=compute_yaw_rotation(self.correction_rad) @ frame.rotation,
        )

    def record_view(self, tile: int, view: TileView) -> bool:
        """Compare the recent frames with a view of the shared map.

        Returns whether the drone has found itself elsewhere, which invalidates its samples.
        """
        was_used, self._is_tile_used[tile] = self._is_tile_used[tile], True
        if view.quality == Quality.EVIDENCE or not view.codes.site_count:
            return False
        self._charge_operations(map_registration.COMPARE_OPERATIONS)
        results = map_registration.compare_view(self._grid, tile, view, self._points)
        self._score_conflicts(results)
        if self.is_lost or self._conflict_scores.max() > 0:
            self._store_view(tile, view)
        if self.is_lost:
            self._charge_operations(map_registration.SEARCH_OPERATIONS * len(self._views))
            if shift := map_registration.search_shift(self._grid, self._views, self._points):
                return self._apply_shift(shift)
        elif not was_used:  # A later view holds this scout's own surface.
            count = pose_filter.observe_map_points(
                self._state, self._covariance, self._landmarks, self._levels_m, results
            )
            self._charge_operations(pose_filter.UPDATE_OPERATIONS * count)
        return False

    def _register_frame(self, now: float, frame: SensorFrame) -> None:
        state, covariance, position = self._state, self._covariance, np.array(frame.position, float)
        if self._position is None:
            self._position, self._frame_s = position, now
        step, drift_m = position - self._position, _DRIFT_MARGIN * self._drift.drift_m
        pose_filter.predict_state(state, covariance, step, float(now - self._frame_s), drift_m)
        self._position, self._frame_s = position, now
        image = planes.fit_windows(frame)
        found = planes.extract_planes(image)
        matches = pose_filter.observe_planes(
            state, covariance, self._landmarks, self._levels_m, position, found, float(now)
        )
        self._drift.add_frame(float(now), position, image, found, matches)
        self._update_correction()
        camera = position + self.correction_m, compute_yaw_rotation(self.correction_rad)
        self._point_count = _add_points(self._points, self._point_count, found, matches, *camera)
        self._charge_operations(
            planes.PIXEL_OPERATIONS * min(frame.depth.size, planes.MAX_PIXEL_COUNT)
            + pose_filter.UPDATE_OPERATIONS * (1 + 2 * len(found))
            + drift_estimator.OPERATIONS
        )

    def _update_correction(self) -> None:
        x, y, z, yaw_rad, yaw_rate = self._state[:JITTER].tolist()
        variances = self._covariance.diagonal()[:JITTER].tolist()
        is_turning = yaw_rate**2 > 16 * variances[YAW_RATE] and abs(yaw_rad) > _MIN_CORRECTION_RAD
        probability = self._drift.drift_probability
        if self.shift_count or (is_turning and probability > 1e-3):
            probability = 1.0
        if probability > 0.8 and math.hypot(x, y, z) > _MIN_CORRECTION_M:
            self.is_correcting = True
        elif probability < 0.05:
            self.is_correcting = False
        self.correction_m = self._state[:3] * self.is_correcting
        self.correction_rad = yaw_rad * self.is_correcting
        may_drift = self.is_correcting or probability > 0.5
        self.uncertainty_m = _RADIUS_FACTOR * math.sqrt(sum(variances[:3])) * may_drift

    def _score_conflicts(self, results: Records) -> None:
        """Count, per direction, the views that contradict the frames minus those that agree."""
        conflict_counts, agreement_counts = results["conflict_count"], results["agreement_count"]
        is_conflict = conflict_counts >= _MIN_CONFLICT_COUNT + 3 * agreement_counts
        scores = self._conflict_scores + is_conflict - (agreement_counts > conflict_counts)
        self._conflict_scores = scores.clip(_MIN_SCORE, _LOST_SCORE)
        *walls, floor, ceiling = self._conflict_scores.tolist()
        # A fallen slab changes a floor or a ceiling, and a wrong height changes both.
        score = max(sum(max(wall, 0) for wall in walls) - 1, *walls, min(floor, ceiling))
        self.is_lost |= score >= _LOST_SCORE

    def _store_view(self, tile: int, view: TileView) -> None:
        views = self._views
        self.nbytes -= sum(view.nbytes for view in views.values())
        views.pop(tile, None)
        views[tile] = view
        while (view_bytes := sum(view.nbytes for view in views.values())) > _MAX_VIEW_BYTES:
            del views[next(iter(views))]
        self.nbytes += view_bytes

    def _apply_shift(self, shift: PoseShift) -> bool:
        assert self._position is not None
        self.is_lost, self._conflict_scores[:] = False, _MIN_SCORE
        if has_moved := bool(shift.yaw_rad or shift.translation.any()):
            lever = self._position + self.correction_m - shift.pivot
            turn_m = compute_yaw_rotation(shift.yaw_rad) @ lever - lever
            self._state[:3] = self.correction_m + turn_m + shift.translation
            self._state[YAW] = self.correction_rad + shift.yaw_rad
            self._reset_filter(_FOUND_SIGMA_M, _FOUND_SIGMA_RAD)
            self.is_correcting = True
            self.shift_count += 1
            self._update_correction()
        return has_moved

    def _reset_filter(self, sigma_m: float, sigma_rad: float) -> None:
        """Discard all landmarks and points."""
        self._covariance[:] = 0
        sigmas = sigma_m, sigma_m, sigma_m, sigma_rad, _YAW_RATE_SIGMA_RAD_S
        self._covariance[:JITTER, :JITTER] = np.diag(np.square(sigmas))
        self._landmarks["kind"], self._points["direction"] = pose_filter.UNUSED, -1
        self._is_tile_used[:] = False


@compile_kernel
def _add_points(
    points: Records,
    count: int,
    found: Records,
    matches: Records,
    camera: Doubles,
    rotation: Doubles,
) -> int:
    """Append the points of the planes `found` to the ring buffer; return the new total `count`."""
    for index, plane in enumerate(found):
        direction = classify_normal(planes.transform_vector(rotation, plane["normal"]))
        for row in range(planes.POINT_COUNT):
            point = points[count % len(points)]
            for axis, offset_m in enumerate(
                planes.transform_vector(rotation, plane["points"][row])
            ):
                point["position"][axis] = camera[axis] + offset_m
            point["id"], point["direction"] = matches[index]["id"], direction
            point["is_structure"] = matches[index]["kind"] != FACET
            count += 1
    return count
