"""Compares the points of a scout's recent planes with views of the shared map."""

import math
from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np

from tilemesh.localization.planes import Doubles
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    DIRECTION_COUNT,
    PATCH_COUNT,
    SITE_COUNT,
    SURFACE_BIAS,
    get_cell_index,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import MASK, dequantize_patch
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Codes, Floats, Records, as_int, compile_kernel
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS, TileGrid

POINT_DTYPE: Final = np.dtype(
    [
        ("position", np.float32, 3),
        ("id", np.int32),  # its landmark, or 0
        ("direction", np.int8),  # -1 in an unused record
        ("is_structure", np.bool_),  # on a tall wall or a level slab, which rubble is not
    ]
)
AGREEMENT_DTYPE: Final = np.dtype(
    [
        ("map_point", np.float64, 3),  # where the view has the landmark `id`
        ("id", np.int64),
        ("match_count", np.int64),  # the points behind `map_point`
        ("agreement_count", np.int64),
        ("conflict_count", np.int64),
    ]
)
COMPARE_OPERATIONS: Final = 60_000
SEARCH_OPERATIONS: Final = 1_500_000
"""Per view."""

_MAX_GAP_M: Final = 0.4
"""A point farther than this from the view's surface belongs to another one."""
_BIN_M: Final = 0.25
_HALF_BIN_COUNT: Final = 15
"""The search covers 3.75 m each way, less than half the usual distance between columns."""
_YAW_STEP_RAD: Final = math.radians(2)
_HALF_YAW_COUNT: Final = 8
_MAX_SEARCH_POINT_COUNT: Final = 127
_MIN_SCORE: Final = 6.0
_MAX_RIVAL_SHARE: Final = 0.9
_MIN_STAY_SHARE: Final = 0.85


class PoseShift(NamedTuple):
    """A rotation about the vertical through `pivot`, followed by a translation."""

    pivot: Doubles
    yaw_rad: float
    translation: Doubles


def compare_view(grid: TileGrid, tile: int, view: TileView, points: Records) -> Records:
    """Return an `AGREEMENT_DTYPE` record for each direction."""
    origin, codes = np.array(grid.get_tile_origin(tile), float), view.codes.to_dense()
    return _compare_points(points, origin, grid.cell_m, codes, int(view.quality), view.codes.cells)


def search_shift(
    grid: TileGrid, views: Mapping[int, TileView], points: Records
) -> PoseShift | None:
    """Return the shift that alone aligns `points` with `views`, if there is one.

    It is exactly zero if the points fit about as well where they are.
    """
    walls = points[(points["direction"] >= 0) & (points["direction"] < 4)]
    if len(walls) == 0:
        return None
    walls = walls[:: math.ceil(len(walls) / _MAX_SEARCH_POINT_COUNT)].copy()
    patches = np.concatenate(
        [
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
    scores = np.add(*np.sqrt(_count_votes(walls, patches, pivot, rise_m)))
    yaw, x, y = map(int, np.unravel_index(scores.argmax(), scores.shape))
    best_score = scores[yaw, x, y]
    if best_score < _MIN_SCORE:
        return None
    if scores[_HALF_YAW_COUNT, _HALF_BIN_COUNT, _HALF_BIN_COUNT] >= _MIN_STAY_SHARE * best_score:
        return PoseShift(pivot, 0.0, np.array([0, 0, rise_m]))
    peak = np.argwhere(scores > _MAX_RIVAL_SHARE * best_score)
    if np.abs(peak[:, 1:] - (x, y)).max() > 2:
        return None
    yaw_bins, x_bins, y_bins = peak.mean(axis=0) - np.array(scores.shape) // 2
    translation = np.array([x_bins * _BIN_M, y_bins * _BIN_M, rise_m])
    return PoseShift(pivot, yaw_bins * _YAW_STEP_RAD, translation)


@compile_kernel
def _locate_patch(codes: Codes, kind: int, site: int, patch: int) -> float:
    """Return a patch's coordinate along its axis, in cells from the tile's origin."""
    direction, cell = divmod(site, CELL_COUNT)
    units = (
        dequantize_patch(codes, kind, site, patch) + get_direction_sign(direction) * SURFACE_BIAS
    )
    return float(CELL_POSITIONS[cell, direction >> 1] + 0.5 + units / CELL_UNITS)


@compile_kernel
def _compare_points(
    points: Records, origin: Doubles, cell_m: float, codes: Codes, kind: int, cells: Bytes
) -> Records:
    """A point conflicts with the view if it lies in free space or behind a surface."""
    results = np.zeros(DIRECTION_COUNT, AGREEMENT_DTYPE)
    local, cell = np.empty(3), np.empty(3, np.int64)
    for point in points:
        direction = as_int(point["direction"])
        is_inside = direction >= 0
        for axis in range(3):
            local[axis] = (point["position"][axis] - origin[axis]) / cell_m
            is_inside &= 0 <= local[axis] < TILE_CELLS[axis]
            cell[axis] = int(local[axis])
        if not is_inside:
            continue
        axis, sign, result = int(direction >> 1), get_direction_sign(direction), results[direction]
        patch = 2 * (local[(axis + 1) % 3] % 1 >= 0.5) + (local[(axis + 2) % 3] % 1 >= 0.5)
        gap_m, is_free = np.inf, True
        for layer in range(TILE_CELLS[axis]):
            cell[axis] = layer
            cell_index = get_cell_index(cell[0], cell[1], cell[2])
            if abs(layer + 0.5 - local[axis]) < 1:
                is_free &= cells[cell_index] == CELL_FREE
            site = direction * CELL_COUNT + cell_index
            if codes[site, MASK] >> patch & 1:
                offset_m = (_locate_patch(codes, kind, site, patch) - local[axis]) * cell_m
                gap_m = offset_m if abs(offset_m) < abs(gap_m) else gap_m
        if abs(gap_m) > _MAX_GAP_M:
            # The surface may be in the next tile, where this view says nothing.
            is_interior = 0 < local[axis] - sign * _MAX_GAP_M / cell_m < TILE_CELLS[axis]
            is_conflict = (is_free and is_interior) or 0 < sign * gap_m < np.inf
            result["conflict_count"] += is_conflict and point["is_structure"]
            continue
        result["agreement_count"] += point["is_structure"]
        if point["id"] and result["id"] in (0, as_int(point["id"])):
            result["id"] = point["id"]
            result["match_count"] += 1
            for other in range(3):
                coordinate = point["position"][other] + gap_m * (other == axis)
                mean = result["map_point"]
                mean[other] += (coordinate - mean[other]) / result["match_count"]
    return results


@compile_kernel
def _list_patches(
    origin: Doubles, cell_m: float, codes: Codes, kind: int, site_count: int
) -> Floats:
    """Return (site, 4): the mean position of each site's patches, and its direction."""
    rows, row_count = np.zeros((site_count, 4), np.float32), 0
    for site in range(SITE_COUNT):
        direction, cell = divmod(site, CELL_COUNT)
        count = 0
        for patch in range(PATCH_COUNT):
            if codes[site, MASK] >> patch & 1:
                count += 1
                rows[row_count, 3] = direction
                for step, half in enumerate((0, patch >> 1, patch & 1)):
                    axis = (direction // 2 + step) % 3
                    cells = CELL_POSITIONS[cell, axis] + 0.25 + 0.5 * half
                    cells = cells if step else _locate_patch(codes, kind, site, patch)
                    mean = rows[row_count, axis]
                    rows[row_count, axis] += (origin[axis] + cells * cell_m - mean) / count
        row_count += count > 0
    return rows


def _search_rise(points: Records, patches: Floats) -> float:
    """Return the vertical shift that puts most slab points on mapped slabs."""
    rises_m = np.linspace(-1.4, 1.4, 29)
    votes = np.zeros(len(rises_m))
    for direction in (4, 5):
        heights_m = np.sort(patches[patches[:, 3] == direction, 2])
        is_selected = (points["direction"] == direction) & points["is_structure"]
        shifted_m = points["position"][is_selected, 2][::8, None] + rises_m
        low, high = np.searchsorted(heights_m, [shifted_m - 0.1, shifted_m + 0.1])
        votes += np.sqrt((high - low).sum(axis=0))
    is_clear = votes.max() > 2 * votes[np.abs(rises_m) < _MAX_GAP_M / 2].max()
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
            if patch[3] != direction or abs(patch[2] - position[2] - rise_m) > _BIN_M:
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
