"""Searches for the one pose at which a scout's points fit the reference surface.

Votes over all shifts in range propose a few poses. Each is refined, as is the odometry's own.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.localization.consistency import MAX_GAP_M, NORMAL_SCALE
from tilemesh.localization.planes import Doubles
from tilemesh.localization.scan_matching import (
    DIRECTION_COLUMN,
    NARROW_GATES_M,
    REACH_COLUMN,
    Fit,
    PoseShift,
    Reference,
)
from tilemesh.model.kernel import Bytes, Floats, Records
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M

SEARCH_OPERATIONS: Final = 3_000_000
"""Per view."""

_BIN_M: Final = 0.25
_HALF_BIN_COUNT: Final = 15
"""The search covers 3.75 m each way, less than half the usual distance between columns."""
_HALF_REPETITION_BIN_COUNT: Final = 48
_MIN_REPETITION_FRACTION: Final = 0.1
"""Of the score without a shift. The views cover only a part of the next bay."""
_YAW_STEP_RAD: Final = math.radians(2)
_HALF_YAW_COUNT: Final = 11
_PEAK_COUNT: Final = 4
_PEAK_RADIUS_BINS: Final = 2
_POINT_SPACING_M: Final = 0.4
"""Nearer points are one piece of evidence."""
_MAX_VOTER_COUNT: Final = 40
"""Per direction, so that the points of a rare one all vote."""
_MIN_SLAB_NORMAL: Final = 0.95 * NORMAL_SCALE
"""A steeper plane may be a flight of stairs, whose steps are not on it."""
_MAX_UNMOVED_RAD: Final = math.radians(1.2)
_MIN_TURN_SIGNAL_M: Final = 0.3
"""A yaw times the root of its support: four standard deviations of a point's residual."""
_MAX_SAME_POSE: Final = 0.3, math.radians(2.5)
_MIN_SUPPORT: Final = 2.7
_MIN_YAW_SUPPORT_M2: Final = 30.0
_MIN_SPAN_S: Final = 1.9
_MAX_CONFLICT_FRACTION: Final = 0.15
_MAX_WEAK_CONFLICT_FRACTION: Final = 0.3
_MAX_RIVAL_FRACTION: Final = 0.75
_MIN_REFUTING_COUNT: Final = 3
_MIN_SHIFT_SUPPORT: Final = 5.0


def search_pose(reference: Reference, points: Records) -> PoseShift | None:
    """Return the shift of `points` that the reference supports, or None unless it is unique.

    A pose far from the odometry's counts only if the reference contradicts the odometry's.
    """
    points = thin_points(points)
    walls = points[points["direction"] < 4]
    if len(walls) == 0:
        return None
    pivot = walls["position"].mean(axis=0, dtype=float)
    no_shift = PoseShift(pivot, 0.0, np.zeros(3))
    peaks = _list_peaks(walls, reference.patches, pivot, _search_rise(points, reference.patches))
    near_fit, *peak_fits = (reference.fit_points(points, start) for start in (no_shift, *peaks))
    unmoved_fit = reference.fit_points(points, no_shift, NARROW_GATES_M)
    fits = list(filter(_is_supported, (unmoved_fit, near_fit, *peak_fits)))
    if not fits:
        return None
    best = max(fits, key=_score_fit)
    for fit in fits:
        is_close = _score_fit(fit) > _MAX_RIVAL_FRACTION * _score_fit(best)
        if is_close and not is_same_pose(fit.shift, best.shift):
            return None
    if not is_unmoved(best.shift) and is_unmoved(best.shift._replace(yaw_rad=0.0)):
        is_turned = abs(best.shift.yaw_rad) * math.sqrt(best.yaw_support_m2) > _MIN_TURN_SIGNAL_M
        if not is_turned:
            return None
    if is_same_pose(best.shift, no_shift):
        return best.shift
    is_credible = best.weak_support >= _MIN_SHIFT_SUPPORT
    if not is_same_pose(best.shift, near_fit.shift):
        offset_m = best.shift.translation - near_fit.shift.translation
        is_above = math.hypot(*offset_m[:2]) < _MAX_SAME_POSE[0]
        is_credible &= is_above or (_is_refuted(near_fit) and _is_refuted(unmoved_fit))
    return best.shift if is_credible else None


def confirm_pose(reference: Reference, points: Records, shift: PoseShift) -> bool:
    """Return whether `points` alone support `shift`."""
    fit = reference.fit_points(thin_points(points), shift, NARROW_GATES_M)
    return _is_supported(fit) and is_same_pose(fit.shift, shift)


def is_unmoved(shift: PoseShift | None) -> bool:
    """Return whether there is a `shift`, and it is within the accuracy of the map."""
    if shift is None or abs(shift.yaw_rad) > _MAX_UNMOVED_RAD:
        return False
    return math.hypot(*shift.translation) <= BASE_UNCERTAINTY_M


def is_same_pose(shift: PoseShift, other: PoseShift) -> bool:
    max_distance_m, max_angle_rad = _MAX_SAME_POSE
    is_parallel = abs(shift.yaw_rad - other.yaw_rad) < max_angle_rad
    return is_parallel and shift.measure_distance(other) < max_distance_m


def _is_supported(fit: Fit) -> bool:
    return (
        min(fit.weak_support, fit.vertical_support) >= _MIN_SUPPORT
        and fit.yaw_support_m2 >= _MIN_YAW_SUPPORT_M2
        and fit.slab_conflict_count <= fit.vertical_support
        and fit.inlier_span_s >= _MIN_SPAN_S
        and fit.conflict_count <= _MAX_CONFLICT_FRACTION * fit.inlier_count
        and fit.weak_conflict_count <= _MAX_WEAK_CONFLICT_FRACTION * fit.weak_support
    )


def _is_refuted(fit: Fit) -> bool:
    min_count = _MIN_REFUTING_COUNT + _MAX_CONFLICT_FRACTION * fit.inlier_count
    min_weak_count = _MIN_REFUTING_COUNT + _MAX_WEAK_CONFLICT_FRACTION * fit.weak_support
    return fit.conflict_count >= min_count or fit.weak_conflict_count >= min_weak_count


def _score_fit(fit: Fit) -> float:
    """By the product, a long wall cannot outvote the column that fixes the position along it."""
    return math.sqrt(fit.inlier_count * fit.weak_support)


def thin_points(points: Records) -> Records:
    """Keep one point per voxel and direction."""
    points = points[(points["direction"] < 4) | (abs(points["normal"][:, 2]) > _MIN_SLAB_NORMAL)]
    keys = np.column_stack([points["position"] // _POINT_SPACING_M, points["direction"]])
    return points[np.unique(keys, axis=0, return_index=True)[1]]


def list_repetitions(reference: Reference, points: Records) -> list[Doubles]:
    """Return translations beyond the search's range with which the walls of `points` fit too."""
    walls = thin_points(points[points["is_structure"] & (points["direction"] < 4)])
    size = _HALF_REPETITION_BIN_COUNT
    scores = _score_shifts(walls, reference.patches, np.zeros(3), 0.0, (0, size))
    min_score = max(_MIN_REPETITION_FRACTION * scores[0, size, size], _MIN_SUPPORT**2)
    near = slice(size - _HALF_BIN_COUNT, size + _HALF_BIN_COUNT + 1)
    scores[:, near, near] = 0
    np.maximum(scores, scores[:, ::-1, ::-1].copy(), out=scores)  # A period has both signs.
    return [np.array([x, y, 0]) for _, x, y in _find_peaks(scores, min_score)]


def _list_peaks(walls: Records, patches: Floats, pivot: Doubles, rise_m: float) -> list[PoseShift]:
    scores = _score_shifts(walls, patches, pivot, rise_m, (_HALF_YAW_COUNT, _HALF_BIN_COUNT))
    peaks = _find_peaks(scores, _MIN_SUPPORT**2)
    return [PoseShift(pivot, yaw_rad, np.array([x, y, rise_m])) for yaw_rad, x, y in peaks]


def _score_shifts(
    walls: Records, patches: Floats, pivot: Doubles, rise_m: float, half_counts: tuple[int, int]
) -> NDArray[np.uint16]:
    """Return (yaw, x, y), with `half_counts` bins of yaw and of translation on each side of 0."""
    groups = (walls[walls["direction"] == direction] for direction in range(4))
    walls = np.concatenate([group[:: 1 + len(group) // _MAX_VOTER_COUNT] for group in groups])
    votes = _count_votes(walls, patches, pivot, rise_m, *half_counts)
    return np.asarray(votes.prod(axis=0, dtype=np.uint16))


def _find_peaks(scores: NDArray[np.uint16], min_score: float) -> list[tuple[float, float, float]]:
    """Return the yaw and translation of the highest peaks. Overwrites `scores`."""
    peaks: list[tuple[float, float, float]] = []
    while len(peaks) < _PEAK_COUNT and scores.max() >= min_score:
        indices = np.array(np.unravel_index(scores.argmax(), scores.shape))
        bins = indices - np.array(scores.shape) // 2
        yaw_rad, x, y = (bins * (_YAW_STEP_RAD, _BIN_M, _BIN_M)).tolist()
        peaks.append((yaw_rad, x, y))
        xs, ys = (
            slice(max(i - _PEAK_RADIUS_BINS, 0), i + _PEAK_RADIUS_BINS + 1) for i in indices[1:]
        )
        scores[:, xs, ys] = 0
    return peaks


def _search_rise(points: Records, patches: Floats) -> float:
    """Return the vertical shift that puts most slab points on mapped slabs."""
    rises_m = np.linspace(-1.4, 1.4, 29)
    votes = np.ones(len(rises_m))  # A product, since a fallen slab moves one direction only.
    for direction in (4, 5):
        heights_m = np.sort(patches[patches[:, DIRECTION_COLUMN] == direction, 2])
        is_selected = points["direction"] == direction
        shifted_m = points["position"][is_selected, 2][:, None] + rises_m
        low, high = np.searchsorted(heights_m, [shifted_m - 0.1, shifted_m + 0.1])
        votes *= np.sqrt((high - low).sum(axis=0))
    is_clear = votes.max() > 2 * votes[np.abs(rises_m) < MAX_GAP_M / 2].max()
    return float(rises_m[votes.argmax()]) if is_clear else 0.0


@compile_kernel
def _count_votes(
    walls: Records,
    patches: Floats,
    pivot: Doubles,
    rise_m: float,
    half_yaw_count: int,
    half_bin_count: int,
) -> Bytes:
    """Return (axis, yaw, x, y): the points along each axis that each shift aligns."""
    size = 2 * half_bin_count + 1
    votes = np.zeros((2, 2 * half_yaw_count + 1, size, size), np.uint8)
    voters = np.zeros(votes.shape[1:], np.uint8)
    angles = (np.arange(len(voters)) - half_yaw_count) * _YAW_STEP_RAD
    cosines, sines = np.cos(angles), np.sin(angles)
    for index in range(len(walls)):
        position, direction = walls[index]["position"], walls[index]["direction"]
        x, y = position[0] - pivot[0], position[1] - pivot[1]
        for patch in patches:
            is_level = abs(patch[2] - position[2] - rise_m) <= patch[REACH_COLUMN]
            if patch[DIRECTION_COLUMN] != direction or not is_level:
                continue
            for yaw in range(len(voters)):
                dx = patch[0] - pivot[0] - x * cosines[yaw] + y * sines[yaw]
                dy = patch[1] - pivot[1] - x * sines[yaw] - y * cosines[yaw]
                first_i = math.floor(dx / _BIN_M) + half_bin_count
                first_j = math.floor(dy / _BIN_M) + half_bin_count
                for i in range(max(first_i, 0), min(first_i + 2, size)):
                    for j in range(max(first_j, 0), min(first_j + 2, size)):
                        votes[direction >> 1, yaw, i, j] += voters[yaw, i, j] != index + 1
                        voters[yaw, i, j] = index + 1
    return votes
