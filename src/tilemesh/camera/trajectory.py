"""Poses over time. A pose is a row `tx ty tz qx qy qz qw`; a row of NaN is an unknown pose."""

from collections.abc import Callable
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.transform import Rotation

IDENTITY_POSE: Final = np.array([0.0, 0, 0, 0, 0, 0, 1])
MAX_QUATERNION_NORM_ERROR: Final = 0.05
_MAX_TIME_DIFFERENCE_S: Final = 0.02
"""The default of the TUM benchmark's own association tool."""
_TIME_RESOLUTION_S: Final = 1e-6
_MAX_GAP_RANGE_S: Final = (0.25, 1.1)
_MAX_SPEED_M_S: Final = 20
_SMALL_STEP_M: Final = 0.1
_SMALL_TURN_RAD: Final = 0.05
_SMOOTHING_POINT_COUNT: Final = 61


def match_times(
    times_s: NDArray[np.float64], candidates_s: NDArray[np.float64], tolerance_s: float
) -> NDArray[np.int64]:
    """Return the index of the nearest of `candidates_s`, or -1 if it is beyond `tolerance_s`."""
    if len(candidates_s) == 0:
        return np.full(len(times_s), -1)
    order = np.argsort(candidates_s, kind="stable")
    ascending_s = candidates_s[order]
    indices = order[np.searchsorted(ascending_s[:-1] + np.diff(ascending_s) / 2, times_s)]
    return np.where(np.abs(candidates_s[indices] - times_s) <= tolerance_s, indices, -1)


def interpolate_poses(
    samples: NDArray[np.float64], times_s: NDArray[np.float64]
) -> NDArray[np.float64]:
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
    gaps_s = intervals_s[starts]
    steps_m, turns_rad = _measure_steps(poses[starts], poses[starts + 1])
    is_continuous = gaps_s <= np.clip(1.5 * np.quantile(intervals_s, 0.9), *_MAX_GAP_RANGE_S)
    is_continuous &= steps_m <= _SMALL_STEP_M + _MAX_SPEED_M_S * gaps_s
    # A tracker at rest may publish less often.
    is_small = (steps_m < _SMALL_STEP_M) & (turns_rad < _SMALL_TURN_RAD)
    is_continuous |= is_small & (gaps_s < 10 * np.median(intervals_s))
    fractions = (times_s[indices] - sample_times_s[starts]) / gaps_s
    interpolated = _blend_poses(poses[starts], poses[starts + 1], fractions)
    result[indices[is_continuous]] = interpolated[is_continuous]
    return result


def extend_poses(
    samples: NDArray[np.float64], times_s: NDArray[np.float64], is_stepwise: bool
) -> NDArray[np.float64]:
    """Return the poses of a transform that cannot lose tracking, such as a joint or a correction.

    It is known across any gap and beyond both ends. If `is_stepwise`, nothing is interpolated.
    """
    samples = samples[_find_valid_poses(samples[:, 1:])]
    if len(samples) == 0:
        return np.full((len(times_s), 7), np.nan)
    sample_times_s, first_indices = np.unique(samples[:, 0], return_index=True)
    poses = samples[first_indices, 1:]
    positions = np.interp(times_s + _TIME_RESOLUTION_S, sample_times_s, np.arange(len(poses)))
    starts = positions.astype(np.int64)
    if is_stepwise:
        return poses[starts]
    return _blend_poses(poses[starts], poses[np.ceil(positions).astype(np.int64)], positions % 1)


def smooth_poses(
    compute_poses: Callable[[NDArray[np.float64]], NDArray[np.float64]],
    times_s: NDArray[np.float64],
    radius_s: float,
) -> NDArray[np.float64]:
    """Return the poses at `times_s`, from a quadratic fit to those within `radius_s` of each.

    Unlike interpolation, it removes as much noise at a sample's time as between two samples.
    A pose is not smoothed if another one within `radius_s` is unknown.
    """
    steps = np.linspace(-1, 1, _SMOOTHING_POINT_COUNT)
    roots = np.cos(steps * np.pi / 2)  # Of a Hann window.
    weights = np.linalg.pinv(np.vander(steps, 3) * roots[:, None])[-1] * roots
    poses = compute_poses(np.add.outer(times_s, radius_s * steps).ravel())
    poses = poses.reshape(len(times_s), len(steps), 7)
    centers = poses[:, len(steps) // 2].copy()
    poses[..., 3:] *= np.sign((poses[..., 3:] * centers[:, None, 3:]).sum(axis=2, keepdims=True))
    smoothed = weights @ poses
    return np.where(np.isfinite(smoothed).all(axis=1, keepdims=True), smoothed, centers)


def measure_roughness(poses: NDArray[np.float64]) -> float:
    """Return the sum of the squared steps between the known poses, with a radian as a metre."""
    poses = poses[np.isfinite(poses[:, 0])]
    return float(np.square(_measure_steps(poses[:-1], poses[1:])).sum())


def measure_travel(samples: NDArray[np.float64]) -> float:
    """Return the path's length in steps of a second, in which jitter and jumps count little."""
    samples = samples[_find_valid_poses(samples[:, 1:])]
    _, indices = np.unique(samples[:, 0].round(), return_index=True)
    return float(np.linalg.norm(np.diff(samples[indices, 1:4], axis=0), axis=1).clip(max=0.5).sum())


def compose_poses(outer: NDArray[np.float64], inner: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return, row by row, the pose that applies `inner` and then `outer`."""
    result = np.full_like(inner, np.nan)
    if (is_known := np.isfinite(outer + inner).all(axis=1)).any():
        outer, inner = outer[is_known], inner[is_known]
        rotations = Rotation.from_quat(outer[:, 3:])
        result[is_known, :3] = outer[:, :3] + rotations.apply(inner[:, :3])
        result[is_known, 3:] = (rotations * Rotation.from_quat(inner[:, 3:])).as_quat()
    return result


def mirror_poses(poses: NDArray[np.float64], axis_index: int) -> NDArray[np.float64]:
    """Negate one axis of the world, and the y axis of the camera."""
    # A reflection is the negative of a half turn about its normal.
    outer, inner = (np.tile(np.eye(7)[3 + index], (len(poses), 1)) for index in (axis_index, 1))
    mirrored = compose_poses(outer, compose_poses(poses, inner))
    mirrored[:, :3] *= -1
    return mirrored


def _blend_poses(
    first: NDArray[np.float64], second: NDArray[np.float64], fractions: NDArray[np.float64]
) -> NDArray[np.float64]:
    rotations = Rotation.from_quat(first[:, 3:])
    turns = (rotations.inv() * Rotation.from_quat(second[:, 3:])).as_rotvec()
    quaternions = (rotations * Rotation.from_rotvec(fractions[:, None] * turns)).as_quat()
    return np.hstack([(first + fractions[:, None] * (second - first))[:, :3], quaternions])


def _measure_steps(
    first: NDArray[np.float64], second: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the distances and the angles between the rows of `first` and `second`."""
    norms = np.linalg.norm(first[:, 3:], axis=1) * np.linalg.norm(second[:, 3:], axis=1)
    cosines = np.abs((first[:, 3:] * second[:, 3:]).sum(axis=1)) / norms
    return np.linalg.norm(second[:, :3] - first[:, :3], axis=1), 2 * np.arccos(cosines.clip(max=1))


def _find_valid_poses(poses: NDArray[np.float64]) -> NDArray[np.bool_]:
    norm_errors = np.abs(np.linalg.norm(poses[:, 3:], axis=1) - 1)
    return np.asarray(np.isfinite(poses).all(axis=1) & (norm_errors <= MAX_QUATERNION_NORM_ERROR))


def _mark_lost_poses(poses: NDArray[np.float64]) -> NDArray[np.float64]:
    """Replace with NaN what trackers write while they are lost.

    That is a value that is not finite, a zero quaternion, or the identity after a jump to it.
    """
    poses = np.where(_find_valid_poses(poses)[:, None], poses, np.nan)
    is_identity = (poses == IDENTITY_POSE).all(axis=1)
    steps = np.column_stack(_measure_steps(poses[:-1], poses[1:]))
    limits = (_SMALL_STEP_M, _SMALL_TURN_RAD) + 2 * np.vstack([(0, 0), steps])[:-1]
    for first, end in np.flatnonzero(np.diff(np.pad(is_identity, 1))).reshape(-1, 2):
        if first and not (steps[first - 1] <= limits[first - 1]).all():
            poses[first:end] = np.nan
    return poses
