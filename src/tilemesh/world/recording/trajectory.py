"""Poses over time. A pose is a row `tx ty tz qx qy qz qw`; a row of NaN is an unknown pose."""

from typing import Final

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.world.arrays import FloatArray, IndexArray

IDENTITY_POSE: Final = np.array([0.0, 0, 0, 0, 0, 0, 1])
MAX_QUATERNION_NORM_ERROR: Final = 0.05
_MAX_TIME_DIFFERENCE_S: Final = 0.02
"""The default of the TUM benchmark's own association tool."""
_MAX_GAP_RANGE_S: Final = (0.25, 1.1)
_MAX_SPEED_M_S: Final = 20
_SMALL_STEP_M: Final = 0.1
_SMALL_TURN_RAD: Final = 0.05


def match_times(times_s: FloatArray, candidates_s: FloatArray, tolerance_s: float) -> IndexArray:
    """Return the index of the nearest of `candidates_s`, or -1 if it is beyond `tolerance_s`."""
    if len(candidates_s) == 0:
        return np.full(len(times_s), -1)
    order = np.argsort(candidates_s, kind="stable")
    ascending_s = candidates_s[order]
    indices = order[np.searchsorted(ascending_s[:-1] + np.diff(ascending_s) / 2, times_s)]
    return np.where(np.abs(candidates_s[indices] - times_s) <= tolerance_s, indices, -1)


def interpolate_poses(samples: FloatArray, times_s: FloatArray) -> FloatArray:
    """Return the poses at `times_s`, given rows of a timestamp and a pose in any order.

    Nothing is interpolated across lost tracking, a gap in the samples or a jump. There, and
    beyond both ends, only a sample with nearly the same timestamp gives a pose.
    """
    sample_times_s, first_indices = np.unique(samples[:, 0], return_index=True)
    poses = _mark_lost_poses(samples[first_indices, 1:])
    nearest = match_times(times_s, sample_times_s, _MAX_TIME_DIFFERENCE_S)
    result = np.where(nearest[:, None] >= 0, poses[nearest], np.nan)
    starts = np.searchsorted(sample_times_s, times_s, side="right") - 1
    is_tracked = np.append(np.isfinite(poses[:, 0]), False)
    indices = np.flatnonzero(is_tracked[starts] & is_tracked[starts + 1])
    if len(indices) == 0:
        return result
    starts, intervals_s = starts[indices], np.diff(sample_times_s)
    gaps_s, steps = intervals_s[starts], poses[starts + 1, :3] - poses[starts, :3]
    rotations = Rotation.from_quat(poses[starts, 3:])
    turns = (rotations.inv() * Rotation.from_quat(poses[starts + 1, 3:])).as_rotvec()
    steps_m = np.linalg.norm(steps, axis=1)
    is_continuous = gaps_s <= np.clip(1.5 * np.median(intervals_s), *_MAX_GAP_RANGE_S)
    is_continuous &= steps_m <= _SMALL_STEP_M + _MAX_SPEED_M_S * gaps_s
    # A localizer may publish its small corrections only every few seconds.
    is_small = (steps_m < _SMALL_STEP_M) & (np.linalg.norm(turns, axis=1) < _SMALL_TURN_RAD)
    is_continuous |= is_small & (gaps_s < 10 * np.median(intervals_s))
    fractions = ((times_s[indices] - sample_times_s[starts]) / gaps_s)[:, None]
    quaternions = (rotations * Rotation.from_rotvec(fractions * turns)).as_quat()
    interpolated = np.hstack([poses[starts, :3] + fractions * steps, quaternions])
    result[indices[is_continuous]] = interpolated[is_continuous]
    return result


def compose_poses(outer: FloatArray, inner: FloatArray) -> FloatArray:
    """Return, row by row, the pose that applies `inner` and then `outer`."""
    result = np.full_like(inner, np.nan)
    if (is_known := np.isfinite(outer + inner).all(axis=1)).any():
        outer, inner = outer[is_known], inner[is_known]
        rotations = Rotation.from_quat(outer[:, 3:])
        result[is_known, :3] = outer[:, :3] + rotations.apply(inner[:, :3])
        result[is_known, 3:] = (rotations * Rotation.from_quat(inner[:, 3:])).as_quat()
    return result


def _mark_lost_poses(poses: FloatArray) -> FloatArray:
    """Replace with NaN what trackers write while they are lost.

    That is a value that is not finite, a zero quaternion, or the identity after any other pose.
    """
    is_identity = (poses == IDENTITY_POSE).all(axis=1)
    is_tracked = ~is_identity | np.logical_and.accumulate(is_identity)
    is_tracked &= np.isfinite(poses).all(axis=1)
    is_tracked &= np.abs(np.linalg.norm(poses[:, 3:], axis=1) - 1) <= MAX_QUATERNION_NORM_ERROR
    return np.where(is_tracked[:, None], poses, np.nan)
