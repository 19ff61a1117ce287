"""Aligns a scout's surface points with reference surface by point-to-plane ICP.

A fit counts only if it fixes every axis and the yaw: parallel walls fit any error along them.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.localization.consistency import NORMAL_SCALE, locate_patch
from tilemesh.localization.planes import Doubles
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    PATCH_COUNT,
    SITE_COUNT,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import MASK
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Codes, Floats, Records
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS, TileGrid, compute_yaw_rotation

DIRECTION_COLUMN, REACH_COLUMN = 3, 4
"""Of a reference patch, after its position. The reach is how far up and down it extends."""
MIN_FACING_COSINE: Final = 0.5
"""Between a point's normal and the direction of a patch that it may lie on."""

WIDE_GATES_M: Final = (0.6, 0.45, 0.3, 0.2, 0.15)
"""The largest residual that takes part in each iteration. The last defines the inliers."""
NARROW_GATES_M: Final = (0.12, 0.12, 0.15)
"""With wide gates, an unmapped step of a staircase draws the fit to the next step."""
_MAX_LATERAL_M: Final = 0.4
_COARSE_SLAB_FACTOR: Final = 3.5
"""Of that distance. A sensor that finds hardly any planes maps a slab only here and there."""
_MAX_COARSE_STRUCTURE_FRACTION: Final = 0.1
_CONFLICT_GAPS_M: Final = 0.3, 1.0
"""A point this far behind a patch contradicts it. A farther one is other surface."""
_DAMPING: Final = 0.3
"""In points. It keeps a fit from sliding along an axis that no surface fixes."""
_WALL_REACH_M: Final = 1.2
_FACET_REACH_M: Final = 0.3
_NEAR_FACET_WEIGHT, _FAR_FACET_WEIGHT = 0.2, 0.7
"""Of a conflict that is on no tall wall. Rubble may be newer than the map, which says little
against the odometry's pose. But rubble is all that tells two bays of a building apart."""


class PoseShift(NamedTuple):
    """A rotation about the vertical through `pivot`, followed by a translation."""

    pivot: Doubles
    yaw_rad: float
    translation: Doubles

    def transform_points(self, positions: Doubles) -> Doubles:
        rotated = (positions - self.pivot) @ compute_yaw_rotation(self.yaw_rad).T
        return np.asarray(rotated + self.pivot + self.translation)

    def measure_distance(self, other: "PoseShift") -> float:
        """Return the distance between the two shifts' images of this one's pivot."""
        return math.dist(self.pivot + self.translation, other.transform_points(self.pivot))


class Fit(NamedTuple):
    """Plain counts are of points on walls. A support is an information, in units of one point."""

    shift: PoseShift
    inlier_count: int
    conflict_count: float
    weak_support: float
    """Like the next one, along the horizontal direction that the inliers fix least."""
    weak_conflict_count: float
    vertical_support: float
    slab_conflict_count: int
    yaw_support_m2: float
    inlier_span_s: float
    """From the first frame with an inlier to the last."""


class Reference:
    """The surface of some views and of a scout's trusted points, and the views' free cells."""

    def __init__(self, grid: TileGrid, views: Mapping[int, TileView], points: Records) -> None:
        self._grid, self._views = grid, views
        is_wall = points["is_structure"] & (points["direction"] < 4)
        reaches_m = np.where(is_wall, _WALL_REACH_M, _FACET_REACH_M).astype(np.float32)
        patches = np.concatenate(
            [np.column_stack([points["position"], points["direction"], reaches_m])]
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
        self.patches: Floats = patches[np.argsort(patches[:, 0], kind="stable")]
        """In ascending x."""

    def fit_points(
        self, points: Records, shift: PoseShift, gates_m: Sequence[float] = WIDE_GATES_M
    ) -> Fit:
        """Refine `shift`, and count the evidence for and against the result."""
        positions, normals = points["position"].astype(float), points["normal"] / NORMAL_SCALE
        is_coarse = points["is_structure"].sum() < _MAX_COARSE_STRUCTURE_FRACTION * len(points)
        slab_factor = _COARSE_SLAB_FACTOR if is_coarse else 1.0
        for gate_m in gates_m:
            moved = shift.transform_points(positions)
            turned = normals @ compute_yaw_rotation(shift.yaw_rad).T
            residuals_m = _measure_residuals(moved, turned, self.patches, slab_factor)
            is_inlier = np.abs(residuals_m) < gate_m
            x, y, _ = (moved - shift.pivot - shift.translation).T
            jacobian = np.column_stack([turned, x * turned[:, 1] - y * turned[:, 0]])[is_inlier]
            covariance = np.linalg.inv(jacobian.T @ jacobian + _DAMPING * np.eye(4))
            step = covariance @ jacobian.T @ residuals_m[is_inlier]
            yaw_rad = shift.yaw_rad + float(step[3])
            shift = PoseShift(shift.pivot, yaw_rad, shift.translation + step[:3])
        is_wall = points["direction"] < 4
        # A point in front of a patch may be an unmapped object, unless it is in free space.
        is_hidden = np.isfinite(residuals_m) & (residuals_m > _CONFLICT_GAPS_M[0])
        is_free = self.are_free(moved) & self.are_free(moved - _CONFLICT_GAPS_M[0] * turned)
        is_conflict = is_hidden | (is_free & (np.abs(residuals_m) > _CONFLICT_GAPS_M[0]))
        is_near = math.hypot(*shift.translation) < WIDE_GATES_M[0]
        facet_weight = _NEAR_FACET_WEIGHT if is_near else _FAR_FACET_WEIGHT
        weights = np.where(points["is_structure"], 1, facet_weight) * (is_conflict & is_wall)
        variances, axes = np.linalg.eigh(covariance[:2, :2])
        times_s = points["seen_s"][is_inlier & is_wall]
        return Fit(
            shift,
            len(times_s),
            float(weights.sum()),
            1 / variances[1] - _DAMPING,
            float(weights @ (turned[:, :2] @ axes[:, 1]) ** 2),
            1 / covariance[2, 2] - _DAMPING,
            int((is_conflict & ~is_wall & points["is_structure"]).sum()),
            1 / covariance[3, 3] - _DAMPING,
            float(np.ptp(times_s)) if len(times_s) else 0.0,
        )

    def are_near(self, positions: Doubles, radius_m: float) -> NDArray[np.bool_]:
        """Return whether each position has a patch within `radius_m` along every axis."""
        bounds = np.searchsorted(self.patches[:, 0], positions[:, :1] + (-radius_m, radius_m))
        return np.array(
            [
                (np.abs(self.patches[start:stop, 1:3] - position[1:]) < radius_m).all(axis=1).any()
                for position, (start, stop) in zip(positions, bounds, strict=True)
            ],
            bool,
        )

    def are_free(self, positions: Doubles) -> NDArray[np.bool_]:
        tiles, cells = locate_cells(self._grid, positions)
        is_free = np.zeros(len(positions), bool)
        for tile, view in self._views.items():
            is_inside = tiles == tile
            is_free[is_inside] = view.cells[tuple(cells[is_inside].T)] == CELL_FREE
        return is_free


def locate_cells(
    grid: TileGrid, positions: Doubles | Floats
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return each position's tile, or -1 outside the grid, and its cell's indices in that tile."""
    indices, cells = np.divmod(((positions - grid.origin) // grid.cell_m).astype(int), TILE_CELLS)
    is_inside = ((indices >= 0) & (indices < grid.shape)).all(axis=1)
    return np.where(is_inside, grid.get_tile_id(*indices.T), -1), cells


def rank_wall_tiles(grid: TileGrid, points: Records) -> list[int]:
    return rank_tiles(grid, points["position"][points["direction"] < 4])


def rank_tiles(grid: TileGrid, positions: Doubles | Floats) -> list[int]:
    """Return the tiles of `positions`, the one with the most first."""
    tiles = locate_cells(grid, positions)[0]
    tiles, counts = np.unique(tiles[tiles >= 0], return_counts=True)
    return list(map(int, tiles[np.argsort(-counts, kind="stable")]))


@compile_kernel
def _measure_residuals(
    positions: Doubles, normals: Doubles, patches: Floats, slab_factor: float
) -> Doubles:
    """Return how far along its normal each point's nearest patch lies, or inf if it has none."""
    residuals_m = np.full(len(positions), np.inf)
    radius_m, xs = _CONFLICT_GAPS_M[1] + _MAX_LATERAL_M, patches[:, 0].copy()
    for index in range(len(positions)):
        position, normal, min_cost = positions[index], normals[index], np.inf
        first, last = np.searchsorted(xs, position[0] - radius_m), position[0] + radius_m
        for patch in patches[first:]:
            if patch[0] > last:
                break
            x, y, z = patch[0] - position[0], patch[1] - position[1], patch[2] - position[2]
            direction = int(patch[DIRECTION_COLUMN])
            cosine = get_direction_sign(direction) * normal[direction >> 1]
            if abs(y) > radius_m or cosine < MIN_FACING_COSINE:
                continue
            residual_m = normal[0] * x + normal[1] * y + normal[2] * z
            x, y = x - residual_m * normal[0], y - residual_m * normal[1]
            z, lateral_m = z - residual_m * normal[2], math.hypot(x, y)
            lateral_m /= slab_factor if direction >= 4 else 1
            is_beside = lateral_m > _MAX_LATERAL_M or abs(z) > patch[REACH_COLUMN]
            cost = abs(residual_m) + lateral_m + abs(z) / 2
            if not is_beside and abs(residual_m) < _CONFLICT_GAPS_M[1] and cost < min_cost:
                min_cost, residuals_m[index] = cost, residual_m
    return residuals_m


@compile_kernel
def _list_patches(
    origin: Doubles, cell_m: float, codes: Codes, kind: int, site_count: int
) -> Floats:
    """Return a reference patch for each site, at the mean position of its surface."""
    rows, row_count = np.zeros((site_count, 5), np.float32), 0
    for site in range(SITE_COUNT):
        direction, cell = divmod(site, CELL_COUNT)
        count = 0
        for patch in range(PATCH_COUNT):
            if codes[site, MASK] >> patch & 1:
                count += 1
                rows[row_count, DIRECTION_COLUMN] = direction
                rows[row_count, REACH_COLUMN] = 0.6 * cell_m
                for step, half in enumerate((0, patch >> 1, patch & 1)):
                    axis = (direction // 2 + step) % 3
                    cells = CELL_POSITIONS[cell, axis] + 0.25 + 0.5 * half
                    cells = cells if step else locate_patch(codes, kind, site, patch)
                    mean = rows[row_count, axis]
                    rows[row_count, axis] += (origin[axis] + cells * cell_m - mean) / count
        row_count += count > 0
    return rows
