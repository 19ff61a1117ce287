"""Finds the part of a mesh that is the site, without stray faces and distant open terrain.

A box is a (2, 3) array of its minimum and maximum corner.
"""

import itertools
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.mesh_import.survey import MIN_HEADROOM_M
from tilemesh.world.raycast import RayCaster

_MIN_SPIKE_RATIO: Final = 10
"""Of a triangle's two long edges to its base."""
_SAMPLE_COUNT: Final = 10_000
_CELLS_PER_SITE: Final = 20
_GRID_RADIUS_CELLS: Final = 60
_MAX_STRAY_SHARE: Final = 0.05
_STRAY_SHARE_PER_DISTANCE: Final = 0.02
"""A part is stray if it has less of the area than this, times its distance in site lengths."""
_MAX_UNCROPPED_LENGTH_M: Final = 100
_TERRAIN_MARGIN_M: Final = 10


def find_site_box(triangles: FloatArray) -> FloatArray:
    """Return the box without the tips of spikes and without small, distant parts, in any unit."""
    lows, highs, areas = _measure_without_spikes(triangles)
    samples = np.random.default_rng(0).choice(len(areas), _SAMPLE_COUNT, p=areas / areas.sum())
    low = np.quantile(lows[samples], _MAX_STRAY_SHARE, axis=0)
    high = np.quantile(highs[samples], 1 - _MAX_STRAY_SHARE, axis=0)
    length = (high - low).max()
    cells = np.floor((np.array([lows, highs]) - (low + high) / 2) * _CELLS_PER_SITE / length)
    parts = _label_boxes((cells + _GRID_RADIUS_CELLS).clip(0, 2 * _GRID_RADIUS_CELLS).astype(int))
    shares = (np.bincount(parts, areas) / areas.sum())[parts]
    is_main = shares >= min(_MAX_STRAY_SHARE, shares.max())
    gaps = np.maximum(lows[is_main].min(axis=0) - highs, lows - highs[is_main].max(axis=0))
    part_gaps = np.full(parts.max() + 1, np.inf)
    np.minimum.at(part_gaps, parts, gaps.max(axis=1))
    is_kept = is_main | (shares >= _STRAY_SHARE_PER_DISTANCE * part_gaps[parts] / length)
    return np.array([lows[is_kept].min(axis=0), highs[is_kept].max(axis=0)])


def find_contained_faces(triangles: FloatArray, box: FloatArray) -> NDArray[np.bool_]:
    """Return which faces are inside `box`, with a tolerance for single precision."""
    return np.asarray((np.abs(triangles - triangles.clip(box[0], box[1])) < 0.01).all(axis=(1, 2)))


def crop_open_terrain(triangles: FloatArray, caster: RayCaster, box: FloatArray) -> FloatArray:
    """Return the part of a large `box` that is near a wall or a ceiling."""
    if np.ptp(box, axis=0).max() <= _MAX_UNCROPPED_LENGTH_M:
        return box
    triangles = triangles[find_contained_faces(triangles, box)]
    normals, sizes_m = compute_area_vectors(triangles), np.ptp(triangles, axis=1)
    is_rim = (sizes_m[:, 2] < MIN_HEADROOM_M) & (sizes_m.max(axis=1) > _TERRAIN_MARGIN_M)
    is_wall = (np.hypot(normals[:, 0], normals[:, 1]) > np.abs(normals[:, 2])) & ~is_rim
    is_ceiling = caster.cast(triangles.mean(axis=1) - (0, 0, MIN_HEADROOM_M), (0, 0, -1))[1] >= 0
    corners = triangles[is_wall | is_ceiling].reshape(-1, 3)
    if not len(corners):
        return box
    return np.clip(
        box, corners.min(axis=0) - _TERRAIN_MARGIN_M, corners.max(axis=0) + _TERRAIN_MARGIN_M
    )


def _measure_without_spikes(triangles: FloatArray) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return each face's minimum, maximum and area. A spike counts as its base, with a capped area.

    A long strip keeps both of its ends, since each is the base of one of its triangles.
    """
    following = np.roll(triangles, -1, axis=1)
    lengths = np.linalg.norm(following - triangles, axis=2)
    opposite_lengths = np.roll(lengths, -1, axis=1)
    is_tip = lengths > _MIN_SPIKE_RATIO * opposite_lengths
    corners = np.where(is_tip[..., None], following, triangles)
    areas = np.linalg.norm(compute_area_vectors(triangles), axis=1)
    max_areas = (_MIN_SPIKE_RATIO * lengths.min(axis=1)) ** 2
    return corners.min(axis=1), corners.max(axis=1), np.minimum(areas, max_areas)


def _label_boxes(cells: IndexArray) -> IndexArray:
    """Return the connected component of each box; `cells` is (2, box_count, 3), inclusive."""
    cells = cells - cells.min(axis=(0, 1))
    limits = cells[0], cells[1] + 1
    differences = np.zeros(limits[1].max(axis=0) + 1, np.int64)
    for sides in itertools.product((0, 1), repeat=3):
        corners = tuple(limits[side][:, axis] for axis, side in enumerate(sides))
        np.add.at(differences, corners, (-1) ** sum(sides))
    is_covered = differences.cumsum(axis=0).cumsum(axis=1).cumsum(axis=2) > 0
    labels: IndexArray = ndimage.label(is_covered, np.ones((3, 3, 3)))[0][tuple(cells[0].T)]
    return labels
