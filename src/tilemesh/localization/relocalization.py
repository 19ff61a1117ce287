"""Searches for the pose of a lost scout, in its earlier points and in views of the shared map."""

import math
from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.localization.consistency import MAX_GAP_M, locate_patch
from tilemesh.localization.planes import (
    Doubles,
)
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    PATCH_COUNT,
    SITE_COUNT,
)
from tilemesh.model.field.site_codes import MASK
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Codes, Floats, Records
from tilemesh.protocol.geometry import TileGrid

SEARCH_OPERATIONS: Final = 2_000_000
"""Per view."""

_BIN_M: Final = 0.25
_HALF_BIN_COUNT: Final = 15
"""The search covers 3.75 m each way, less than half the usual distance between columns."""
_YAW_STEP_RAD: Final = math.radians(2)
_HALF_YAW_COUNT: Final = 11
_MAX_SEARCH_POINT_COUNT: Final = 127
_MIN_SCORE: Final = 6.0
_MIN_AXIS_VOTE_COUNT: Final = 4
_MIN_STAY_SCORE: Final = 4.0
_MIN_STAY_ALIGNED_SHARE: Final = 0.35
_MIN_ALIGNED_SHARE: Final = 0.6
"""Of the wall points. Some pose aligns fewer by chance, if the true one is out of range."""
_WALL_REACH_M: Final = 1.2
"""How far up and down the point of a tall wall stands for that wall."""
_MAX_RIVAL_SHARE: Final = 0.9
_MIN_STAY_SHARE: Final = 0.85
_MAX_STAY_YAW_COUNT: Final = 3
_MAX_TURN_SHARE: Final = 0.97
_MIN_TURN_RAD: Final = math.radians(5)


class PoseShift(NamedTuple):
    """A rotation about the vertical through `pivot`, followed by a translation."""

    pivot: Doubles
    yaw_rad: float
    translation: Doubles


def search_shift(
    grid: TileGrid,
    views: Mapping[int, TileView],
    points: Records,
    since_s: float,
    is_turned: bool,
    needs_both_axes: bool = False,
) -> PoseShift | None:
    """Return the shift that alone aligns the points from `since_s` on with the rest and `views`.

    It is exactly zero if they fit about as well where they are. `is_turned` says that the depth
    images have shown a wrong yaw, which may be outside the search's range. With
    `needs_both_axes`, parallel walls do not confirm a pose, since they fit any error along them.
    """
    is_used, is_new = points["direction"] >= 0, points["seen_s"] >= since_s
    trusted, points = points[is_used & ~is_new & points["is_structure"]], points[is_used & is_new]
    walls = points[points["direction"] < 4]
    if len(walls) == 0:
        return None
    walls = walls[:: math.ceil(len(walls) / _MAX_SEARCH_POINT_COUNT)].copy()
    reaches_m = np.full(len(trusted), _WALL_REACH_M, np.float32)
    patches = np.concatenate(
        [np.column_stack([trusted["position"], trusted["direction"], reaches_m])]
        + [
            _list_patches(
                np.array(grid.get_tile_origin(tile), float),
                grid.cell_m,
                view.codes.to_dense(),
                int(view.quality),
                view.codes.site_count,
            )
            for tile, view in views.items()
        ]
    )
    pivot, rise_m = walls["position"].mean(axis=0, dtype=float), _search_rise(points, patches)
    # By the roots, a long wall cannot outvote the column that fixes the position along it.
    votes = _count_votes(walls, patches, pivot, rise_m)
    scores = np.add(*np.sqrt(votes))
    yaw, x, y = map(int, np.unravel_index(scores.argmax(), scores.shape))
    best_score = scores[yaw, x, y]
    max_score = np.sqrt(np.bincount(walls["direction"] >> 1)).sum()
    stay_score = scores[_HALF_YAW_COUNT, _HALF_BIN_COUNT, _HALF_BIN_COUNT]
    min_score = max(_MIN_STAY_SHARE * best_score, math.sqrt(_MIN_STAY_ALIGNED_SHARE) * max_score)
    # A turn leaves nearby points aligned, so the evidence must exclude it.
    turn_scores = scores[np.abs(np.arange(len(scores)) - _HALF_YAW_COUNT) > _MAX_STAY_YAW_COUNT]
    may_be_turned = turn_scores.max() >= _MAX_TURN_SHARE * stay_score
    # Of thousands of shifts, zero is seldom the best by chance, even if few points overlap.
    is_aligned = stay_score >= max(_MIN_STAY_SCORE, min(best_score, min_score))
    stay_votes = votes[:, _HALF_YAW_COUNT, _HALF_BIN_COUNT, _HALF_BIN_COUNT]
    may_be_shifted = needs_both_axes and stay_votes.min() < _MIN_AXIS_VOTE_COUNT
    if is_aligned and not (may_be_turned or may_be_shifted):
        return PoseShift(pivot, 0.0, np.array([0, 0, rise_m]))
    peak = np.argwhere(scores > _MAX_RIVAL_SHARE * best_score)
    min_score = max(_MIN_SCORE, math.sqrt(_MIN_ALIGNED_SHARE) * max_score)
    if best_score < min_score or np.abs(peak[:, 1:] - (x, y)).max() > 2:
        return None
    # If the peak reaches the edge of the range, the true pose may be beyond it.
    is_at_edge = (peak == 0).any() or (peak == np.subtract(scores.shape, 1)).any()
    if is_at_edge or stay_score >= _MIN_STAY_SHARE * best_score:
        return None
    # Along parallel walls, the best shift only moves the points back to where most is mapped.
    if votes[:, yaw, x, y].min() < _MIN_AXIS_VOTE_COUNT:
        return None
    yaw_bins, x_bins, y_bins = peak.mean(axis=0) - np.array(scores.shape) // 2
    if is_turned and abs(yaw_bins) * _YAW_STEP_RAD < _MIN_TURN_RAD:
        return None  # After a turn by a right angle, a translation often aligns other walls.
    if max(abs(yaw_bins), abs(x_bins), abs(y_bins)) <= 1:  # Within the search's resolution.
        yaw_bins = x_bins = y_bins = 0.0
    translation = np.array([x_bins * _BIN_M, y_bins * _BIN_M, rise_m])
    return PoseShift(pivot, yaw_bins * _YAW_STEP_RAD, translation)


@compile_kernel
def _list_patches(
    origin: Doubles, cell_m: float, codes: Codes, kind: int, site_count: int
) -> Floats:
    """Return (site, 5): the mean position of its patches, its direction and vertical reach."""
    rows, row_count = np.zeros((site_count, 5), np.float32), 0
    for site in range(SITE_COUNT):
        direction, cell = divmod(site, CELL_COUNT)
        count = 0
        for patch in range(PATCH_COUNT):
            if codes[site, MASK] >> patch & 1:
                count += 1
                rows[row_count, 3], rows[row_count, 4] = direction, cell_m / 2
                for step, half in enumerate((0, patch >> 1, patch & 1)):
                    axis = (direction // 2 + step) % 3
                    cells = CELL_POSITIONS[cell, axis] + 0.25 + 0.5 * half
                    cells = cells if step else locate_patch(codes, kind, site, patch)
                    mean = rows[row_count, axis]
                    rows[row_count, axis] += (origin[axis] + cells * cell_m - mean) / count
        row_count += count > 0
    return rows


def _search_rise(points: Records, patches: Floats) -> float:
    """Return the vertical shift that puts most slab points on mapped slabs."""
    rises_m = np.linspace(-1.4, 1.4, 29)
    votes = np.ones(len(rises_m))  # A product, since a fallen slab moves one direction only.
    for direction in (4, 5):
        heights_m = np.sort(patches[patches[:, 3] == direction, 2])
        is_selected = (points["direction"] == direction) & points["is_structure"]
        shifted_m = points["position"][is_selected, 2][-32:, None] + rises_m
        low, high = np.searchsorted(heights_m, [shifted_m - 0.1, shifted_m + 0.1])
        votes *= np.sqrt((high - low).sum(axis=0))
    is_clear = votes.max() > 2 * votes[np.abs(rises_m) < MAX_GAP_M / 2].max()
    return float(rises_m[votes.argmax()]) if is_clear else 0.0


@compile_kernel
def _count_votes(walls: Records, patches: Floats, pivot: Doubles, rise_m: float) -> Bytes:
    """Return (axis, yaw, x, y): the points along each axis that each shift aligns."""
    size = 2 * _HALF_BIN_COUNT + 1
    votes = np.zeros((2, 2 * _HALF_YAW_COUNT + 1, size, size), np.uint8)
    voters = np.zeros(votes.shape[1:], np.uint8)
    for index in range(len(walls)):
        position, direction = walls[index]["position"], walls[index]["direction"]
        x, y = position[0] - pivot[0], position[1] - pivot[1]
        for patch in patches:
            if patch[3] != direction or abs(patch[2] - position[2] - rise_m) > patch[4]:
                continue
            for yaw in range(len(voters)):
                angle = (yaw - _HALF_YAW_COUNT) * _YAW_STEP_RAD
                dx = patch[0] - pivot[0] - x * math.cos(angle) + y * math.sin(angle)
                dy = patch[1] - pivot[1] - x * math.sin(angle) - y * math.cos(angle)
                first_i = math.floor(dx / _BIN_M) + _HALF_BIN_COUNT
                first_j = math.floor(dy / _BIN_M) + _HALF_BIN_COUNT
                for i in range(max(first_i, 0), min(first_i + 2, size)):
                    for j in range(max(first_j, 0), min(first_j + 2, size)):
                        votes[direction >> 1, yaw, i, j] += voters[yaw, i, j] != index + 1
                        voters[yaw, i, j] = index + 1
    return votes
