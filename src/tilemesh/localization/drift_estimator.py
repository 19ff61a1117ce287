"""Estimates how fast the odometry drifts, which no node is told.

Anchors are surface points in the odometry's coordinates. When a later frame sees one again, its
residual has the variance of two frames' jitter plus that of a random walk over its age. This
assumes nothing about the building, so a sloping floor or a bent wall is not taken for drift.

A drone in transit soon loses sight of an anchor, so the height of a slab in view is tracked too.
That decides within seconds but assumes a flat slab, so the anchors can outvote it. Its normal
measures the attitude noise, which the anchors alone cannot tell from drift.
"""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.landmarks import SLAB
from tilemesh.localization.planes import (
    Doubles,
    WindowImage,
    is_on_plane,
    locate_pixel,
    transform_vector,
)
from tilemesh.model.kernel import Floats, Record, Records
from tilemesh.model.sampling.frame_sampling import classify_normal
from tilemesh.protocol.geometry import Vector

OPERATIONS: Final = 90_000
_DRIFTS_M: Final = np.array([0.001, 0.005, 0.01, 0.02, 0.04, 0.08])
"""Per root second. The first stands for no drift."""
_PRIOR: Final = np.array([0.45, 0.1, 0.2, 0.2, 0.04, 0.01])
_JITTERS_M: Final = np.tile([0.007, *np.geomspace(0.013, 0.1, 13)], 4)
_TILTS_RAD: Final = np.repeat(np.radians([0, 0.5, 1, 2]), len(_JITTERS_M) // 4)
"""The noise of the position and of the attitude in each hypothesis. An old anchor was seen from
farther away, so attitude noise would otherwise pass for drift. So would jitter between the values
of a coarser grid."""
_ANCHOR_DTYPE: Final = np.dtype(
    [
        ("position", np.float32, 3),
        ("normal", np.float32, 3),
        ("square_lever_m2", np.float32),
        ("seen_s", np.float32),
        ("due_s", np.float32),
        ("axis", np.int32),
    ]
)
_LEVEL_COUNT: Final = 7
_LEVEL_SIZE: Final = 24
"""Each level is a ring buffer that gets half as many anchors as the last, and keeps them longer."""
_MIN_AGE_S: Final = 0.4
_MAX_RESIDUAL_M: Final = 0.6
_OUTLIER_DENSITY: Final = 0.2
_WEIGHT: Final = 0.4
"""Of one residual's log-likelihood. Those of overlapping intervals share their random walk."""
_MIN_LOG_LIKELIHOOD: Final = -30.0
"""Relative to the best hypothesis, so that the estimate can follow a change."""
_SLAB_CHANNEL: Final = 3
"""Of the log-likelihoods; the others are the anchors' axes."""
_SLOPE_LIKELIHOOD: Final = 0.04
_SLAB_WAVINESS_RAD: Final = 0.002
_SLOPE_SIGMA_RAD: Final = 0.01
_SLOPE_NOISE_RAD: Final = 0.006
_SLOPE_GAIN: Final = 1 / 24
_TILT_OUTLIER_DENSITY: Final = 3.0


class DriftEstimator:
    def __init__(self) -> None:
        self._anchors = np.zeros(_LEVEL_COUNT * _LEVEL_SIZE, _ANCHOR_DTYPE)
        self._anchors["due_s"], self._frame_count = np.inf, 0
        self._log_likelihoods = np.zeros((4, len(_DRIFTS_M), len(_JITTERS_M)), np.float32)
        self._slab_filters = np.zeros((2, len(_DRIFTS_M), len(_JITTERS_M)), np.float32)
        self._slab_id, self._slab_z, self._slab_s = 0, math.inf, 0.0
        self._slab_tilt = 0.0, 0.0, 0.0
        self._slope_sums, self._slab_position = np.zeros(3), np.zeros(3)
        """The decaying weighted sums of the slab's slopes in x and y, and of their weights."""
        self._posterior = _PRIOR.copy()
        self.nbytes = (
            self._anchors.nbytes + self._log_likelihoods.nbytes + self._slab_filters.nbytes
        )

    @property
    def drift_probability(self) -> float:
        return 1 - float(self._posterior[0])

    @property
    def drift_m(self) -> float:
        """The RMS per axis and root second, given that there is drift: only then is it applied."""
        return math.sqrt(self._posterior[1:] @ _DRIFTS_M[1:] ** 2 / self._posterior[1:].sum())

    def estimate_noise(self) -> tuple[float, float]:
        """Return the posterior mean of one frame's position noise and attitude noise."""
        log_likelihoods = self._log_likelihoods.sum(axis=0)
        weights = np.exp(log_likelihoods - log_likelihoods.max()).sum(axis=0)
        weights /= weights.sum()
        return float(weights @ _JITTERS_M), float(weights @ _TILTS_RAD)

    def add_frame(
        self, now: float, position: Doubles, image: WindowImage, planes: Records, matches: Records
    ) -> None:
        self._track_slab(now, position, planes, matches)
        _test_anchors(self._anchors, now, position, image, self._log_likelihoods)
        _compute_posterior(self._log_likelihoods, self._posterior)
        self._posterior /= self._posterior.sum()
        self._frame_count += 1
        level = min((self._frame_count & -self._frame_count).bit_length(), _LEVEL_COUNT)
        start = (level - 1) * _LEVEL_SIZE + 3 * (self._frame_count >> level) % _LEVEL_SIZE
        _store_anchors(self._anchors, start, now, position, planes)

    def _track_slab(self, now: float, position: Doubles, planes: Records, matches: Records) -> None:
        slabs = [
            (landmark_id != self._slab_id, index, landmark_id)
            for index, (landmark_id, kind) in enumerate(matches.tolist())
            if kind == SLAB and landmark_id
        ]
        if slabs:
            is_new, index, self._slab_id = min(slabs)
            normal = planes["normal"][index]  # The distance along it is free of attitude noise.
            z = position[2] + normal @ planes["center"][index] / normal[2]
            rise_m = self._predict_rise(position, normal, planes["normal_variance"][index])
            step_m = _MAX_RESIDUAL_M if is_new else z - self._slab_z - rise_m
            _add_slab_step(self._slab_filters, self._log_likelihoods, step_m, now - self._slab_s)
            self._slab_z, self._slab_s = z, now
            tilt = normal[0], normal[1], planes["normal_variance"][index]
            if not is_new:
                _add_slab_tilt(self._log_likelihoods, self._slab_tilt, tilt)
            self._slab_tilt = tilt

    def _predict_rise(self, position: Doubles, normal: Doubles, normal_variance: float) -> float:
        """Update the slab's mean slope, and return its rise since the previous `position`."""
        weight = 1 / (normal_variance + _SLOPE_NOISE_RAD**2)
        self._slope_sums = (1 - _SLOPE_GAIN) * self._slope_sums + weight * normal / normal[2]
        step, self._slab_position = position - self._slab_position, position
        total_weight = self._slope_sums[2] + 1 / _SLOPE_SIGMA_RAD**2
        return float(-step[:2] @ self._slope_sums[:2] / total_weight)


@compile_kernel
def _compute_density(residual_m: float, variance: float) -> float:
    return math.exp(-(residual_m**2) / variance / 2) / math.sqrt(math.tau * variance)


@compile_kernel
def _add_slab_step(
    filters: Floats, log_likelihoods: Floats, step_m: float, elapsed_s: float
) -> None:
    """Update each hypothesis's Kalman filter: the slab's height above its latest measurement."""
    for i in range(len(_DRIFTS_M)):
        for j in range(len(_JITTERS_M)):
            variance = filters[1, i, j] + _DRIFTS_M[i] ** 2 * elapsed_s + _JITTERS_M[j] ** 2
            residual_m, gain = step_m - filters[0, i, j], 1.0
            if abs(step_m) < _MAX_RESIDUAL_M:
                density = _compute_density(residual_m, variance)
                log_likelihoods[_SLAB_CHANNEL, i, j] += math.log(density + _OUTLIER_DENSITY)
                # An outlier may be a step in the slab, so it restarts the filter.
                gain -= density / (density + _OUTLIER_DENSITY) * _JITTERS_M[j] ** 2 / variance
            filters[0, i, j], filters[1, i, j] = (gain - 1) * residual_m, gain * _JITTERS_M[j] ** 2


@compile_kernel
def _add_slab_tilt(log_likelihoods: Floats, previous: Vector, latest: Vector) -> None:
    """Weigh the attitude noises by two normals of one slab, each given as (x, y, variance)."""
    square_rad2 = (latest[0] - previous[0]) ** 2 + (latest[1] - previous[1]) ** 2
    for j, tilt_rad in enumerate(_TILTS_RAD):
        variance = 2 * (tilt_rad**2 + previous[2] + latest[2]) + _SLAB_WAVINESS_RAD**2
        density = math.exp(-square_rad2 / variance / 2) / (math.tau * variance)
        log_likelihoods[:_SLAB_CHANNEL, :, j] += _WEIGHT * math.log(density + _TILT_OUTLIER_DENSITY)


@compile_kernel
def _measure_square_lever(offset: Doubles, normal: Doubles) -> float:
    """Return the squared distance by which a radian of attitude error moves a point's plane."""
    square_range, distance_m = 0.0, 0.0
    for axis in range(3):
        square_range += offset[axis] ** 2
        distance_m += offset[axis] * normal[axis]
    return square_range - distance_m**2


@compile_kernel
def _store_anchors(
    anchors: Records, start: int, now: float, position: Doubles, planes: Records
) -> None:
    """Store the centre of the largest plane along each axis at `start` plus that axis."""
    for plane_index in range(len(planes) - 1, -1, -1):
        plane = planes[plane_index]
        axis = classify_normal((plane["normal"][0], plane["normal"][1], plane["normal"][2])) >> 1
        anchor = anchors[start + axis]
        anchor["seen_s"], anchor["due_s"], anchor["axis"] = now, now + _MIN_AGE_S, axis
        anchor["square_lever_m2"] = _measure_square_lever(plane["center"], plane["normal"])
        for index in range(3):
            anchor["position"][index] = position[index] + plane["center"][index]
            anchor["normal"][index] = plane["normal"][index]


@compile_kernel
def _measure_residual(anchor: Record, position: Doubles, image: WindowImage) -> float:
    """Return the distance to the parallel surface that `image` has at `anchor`, or inf."""
    point, normal, windows = anchor["position"], anchor["normal"], image.windows
    x, y, z = point[0] - position[0], point[1] - position[1], point[2] - position[2]
    row, column, _ = locate_pixel(image, (x, y, z))
    offset_m = normal[0] * x + normal[1] * y + normal[2] * z
    if row == 0 or offset_m >= 0:
        return np.inf
    a, b, c = transform_vector(image.unprojection.T, (normal[0], normal[1], normal[2]))
    seen_offset_m = (a * column + b * row + c) / windows[row, column, 0]
    plane = a / seen_offset_m, b / seen_offset_m, c / seen_offset_m
    is_parallel = is_on_plane(windows, row, column, plane, image.noise)
    return float(abs(seen_offset_m - offset_m)) if is_parallel else np.inf


@compile_kernel
def _test_anchors(
    anchors: Records,
    now: float,
    position: Doubles,
    image: WindowImage,
    log_likelihoods: Floats,
) -> None:
    """Add the residual of the oldest visible anchor along each axis."""
    for axis in range(3):
        best, age_s, residual_m = -1, 0.0, 0.0
        for index, anchor in enumerate(anchors):
            if anchor["axis"] == axis and anchor["due_s"] <= now and now - anchor["seen_s"] > age_s:
                distance_m = _measure_residual(anchor, position, image)
                if distance_m < _MAX_RESIDUAL_M:
                    best, age_s, residual_m = index, now - anchor["seen_s"], distance_m
        if best < 0:
            continue
        anchor = anchors[best]
        anchor["due_s"] = now + age_s
        square_lever_m2 = _measure_square_lever(anchor["position"] - position, anchor["normal"])
        square_lever_m2 += anchor["square_lever_m2"]
        for i, drift_m in enumerate(_DRIFTS_M):
            for j, jitter_m in enumerate(_JITTERS_M):
                variance = (
                    2 * jitter_m**2 + _TILTS_RAD[j] ** 2 * square_lever_m2 + drift_m**2 * age_s
                )
                density = _compute_density(residual_m, variance)
                log_likelihoods[axis, i, j] += _WEIGHT * math.log(density + _OUTLIER_DENSITY)


@compile_kernel
def _compute_posterior(log_likelihoods: Floats, posterior: Doubles) -> None:
    """Normalize `log_likelihoods`, and marginalize each axis's jitter."""
    for i in range(len(posterior)):
        posterior[i] = _PRIOR[i]
    for channel, values in enumerate(log_likelihoods):
        maximum = -np.inf
        for value in values.flat:
            maximum = max(maximum, value)
        for i in range(len(posterior)):
            likelihood = _SLOPE_LIKELIHOOD * (channel == _SLAB_CHANNEL)
            for j in range(len(_JITTERS_M)):
                values[i, j] = max(values[i, j] - maximum, _MIN_LOG_LIKELIHOOD)
                likelihood += math.exp(values[i, j])
            posterior[i] *= likelihood
