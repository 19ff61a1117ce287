"""Estimates how fast the odometry drifts, which no node is told.

While a wall or a slab stays in view, its offset by the odometry is a constant plus jitter plus the
drift's random walk. One scalar Kalman filter per pair of drift and jitter gives their likelihood.
"""

import math
from typing import Final

import numpy as np

from tilemesh.localization.planes import Doubles
from tilemesh.localization.pose_filter import SLAB, STATE_SIZE, WALL
from tilemesh.model.kernel import Record, Records, compile_kernel

OPERATIONS: Final = 6000
_DRIFTS_M: Final = np.array([0.001, 0.005, 0.01, 0.02, 0.04, 0.08])
"""Per root second. The first stands for no drift."""
_PRIOR: Final = np.array([0.45, 0.1, 0.2, 0.2, 0.04, 0.01])
_JITTERS_M: Final = np.array([0.007, 0.014, 0.022, 0.033, 0.05, 0.1])
_SHAPE: Final = (len(_DRIFTS_M), len(_JITTERS_M))
_TRACK_DTYPE: Final = np.dtype(
    [
        ("means", np.float64, _SHAPE),
        ("variances", np.float64, _SHAPE),
        ("likelihoods", np.float64, _SHAPE),
        ("point", np.float64, 3),  # the latest centre, from which `means` are measured
        ("seen_s", np.float64),
        ("id", np.int64),
    ]
)
_SLAB_TRACK: Final = 2
"""Tracks 0 and 1 follow walls at right angles to each other."""
_MAX_GAP_S: Final = 5.0
_MAX_STEP_M: Final = 0.5
_OUTLIER_DENSITY: Final = 0.05
_MIN_LIKELIHOOD: Final = 1e-12
"""Relative to the best hypothesis, so that the estimate can follow a change."""
_SLOPE_LIKELIHOOD: Final = 1e-5
"""A sloping floor looks like drift, so walls can outvote any evidence from slabs."""


class DriftEstimator:
    def __init__(self) -> None:
        self._tracks = np.zeros(3, _TRACK_DTYPE)
        self._tracks["likelihoods"] = 1
        self._posterior = _PRIOR.copy()
        self._position = np.zeros(3)
        self.nbytes = self._tracks.nbytes

    @property
    def drift_probability(self) -> float:
        return 1 - float(self._posterior[0])

    @property
    def drift_m(self) -> float:
        """The posterior's RMS, per axis and root second."""
        return math.sqrt(self._posterior @ _DRIFTS_M**2)

    def add_matches(self, now: float, step: Doubles, matches: Records, landmarks: Records) -> None:
        """`step` is the odometry's displacement with the corrected yaw."""
        self._position += step
        _update_tracks(self._tracks, now, self._position, matches, landmarks, self._posterior)


@compile_kernel
def _update_track(
    track: Record, now: float, position: Doubles, match: Record, landmark: Record
) -> None:
    offset_m = 0.0
    for axis in range(3):
        coordinate = position[axis] + match["center"][axis]
        offset_m += landmark["normal"][axis] * (coordinate - track["point"][axis])
        track["point"][axis] = coordinate
    is_new = track["id"] != match["id"] or abs(offset_m) > _MAX_STEP_M
    means, variances, likelihoods = track["means"], track["variances"], track["likelihoods"]
    elapsed_s, max_likelihood = now - track["seen_s"], 0.0
    for i in range(len(_DRIFTS_M)):
        for j in range(len(_JITTERS_M)):
            if is_new or elapsed_s > _MAX_GAP_S:
                means[i, j], variances[i, j] = 0, _JITTERS_M[j] ** 2
            else:
                variance = variances[i, j] + _DRIFTS_M[i] ** 2 * elapsed_s
                total, residual = variance + _JITTERS_M[j] ** 2, offset_m - means[i, j]
                density = math.exp(-(residual**2) / total / 2) / math.sqrt(math.tau * total)
                likelihoods[i, j] *= density + _OUTLIER_DENSITY
                # An outlier may be a step in the surface, so it restarts the filter.
                gain = 1 - density / (density + _OUTLIER_DENSITY) * (1 - variance / total)
                means[i, j] += gain * residual - offset_m
                variances[i, j] = gain * _JITTERS_M[j] ** 2
            max_likelihood = max(max_likelihood, likelihoods[i, j])
    for i in range(len(_DRIFTS_M)):
        for j in range(len(_JITTERS_M)):
            likelihoods[i, j] = max(likelihoods[i, j] / max_likelihood, _MIN_LIKELIHOOD)
    track["id"], track["seen_s"] = match["id"], now


@compile_kernel
def _update_tracks(
    tracks: Records,
    now: float,
    position: Doubles,
    matches: Records,
    landmarks: Records,
    posterior: Doubles,
) -> None:
    """Give each track one match, of its own landmark if possible, and set `posterior`."""
    for track_index in range(len(tracks)):
        best = -1
        for index in range(len(matches)):
            landmark = landmarks[matches[index]["id"] % STATE_SIZE]
            is_wall = landmark["kind"] == WALL and landmark["quadrant"] % 2 == track_index
            is_slab = landmark["kind"] == SLAB and track_index == _SLAB_TRACK
            if (is_wall or is_slab) and (best < 0 or landmark["id"] == tracks[track_index]["id"]):
                best = index
        if best >= 0:
            landmark = landmarks[matches[best]["id"] % STATE_SIZE]
            _update_track(tracks[track_index], now, position, matches[best], landmark)
    total = 0.0
    for i in range(len(_DRIFTS_M)):
        posterior[i] = _PRIOR[i]
        for track_index in range(len(tracks)):
            likelihood = _SLOPE_LIKELIHOOD * (track_index == _SLAB_TRACK)
            for j in range(len(_JITTERS_M)):
                likelihood += tracks[track_index]["likelihoods"][i, j]
            posterior[i] *= likelihood
        total += posterior[i]
    for i in range(len(_DRIFTS_M)):
        posterior[i] /= total
