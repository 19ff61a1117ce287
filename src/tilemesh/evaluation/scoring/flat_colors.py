"""The PSNR of the best map that has one colour per 0.5 m cell and facing direction.

A cell's colour is the mean of many true colours in it. The mean of its six or so reference points
alone would fit those points better than any map could.
"""

from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from tilemesh.evaluation.scoring.point_set import PointSet
from tilemesh.evaluation.scoring.scores import compute_psnr
from tilemesh.evaluation.scoring.thresholds import FLAT_COLOR_CELL_M
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.arrays import IndexArray
from tilemesh.world.raycast import RayCaster
from tilemesh.world.textures.sampling import sample_true_colors

_MAX_POINT_COUNT: Final = 100_000
"""Of a larger reference, a random subset of the cells is scored."""
_SAMPLES_PER_POINT: Final = 8
_MAX_FRAME_COUNT: Final = 120
_FRAME_SAMPLE_COLUMNS: Final = 80


class _Samples(NamedTuple):
    positions: NDArray[Any]
    normals: NDArray[Any]
    """Toward the observed side, of any length."""
    colors: NDArray[np.uint8]


def measure_mesh_flat_psnr(caster: RayCaster, reference: PointSet) -> float | None:
    """Cast rays from where each point was seen, to it and to random points of its cell."""
    origin, random = caster.building.bounds[0], np.random.default_rng(0)
    cells = _find_cells(reference.positions, origin)
    draws = random.random(2**16 + 1)[cells % (2**16 + 1)]
    is_selected = draws * len(reference) < _MAX_POINT_COUNT
    viewpoints = reference.viewpoints[is_selected]
    is_hit, points = _cast_rays(caster, viewpoints, reference.positions[is_selected])
    samples = [points]
    axes = np.eye(3)[np.abs(points.normals).argmax(axis=1)]
    slopes = points.normals / (points.normals * axes).sum(axis=1, keepdims=True)
    local_m = (points.positions - origin) % FLAT_COLOR_CELL_M
    for _ in range(_SAMPLES_PER_POINT):
        offsets = random.uniform(0, FLAT_COLOR_CELL_M, local_m.shape) - local_m
        offsets -= axes * (offsets * slopes).sum(axis=1, keepdims=True)
        samples.append(_cast_rays(caster, viewpoints[is_hit], points.positions + offsets)[1])
    return _compare_with_means(points, _join_samples(samples), origin)


def measure_recorded_flat_psnr(
    frames: Sequence[SensorFrame], reference: PointSet, origin: Vector
) -> float | None:
    """Sample the frames' pixels. A reference point is in the cell of the nearest sample."""
    indices = range(0, len(frames), len(frames) // _MAX_FRAME_COUNT + 1)
    samples = _join_samples([_sample_frame(frames[index]) for index in indices])
    if len(samples.positions) == 0:
        return None
    _, nearest = KDTree(samples.positions, balanced_tree=False).query(reference.positions)
    points = _Samples(samples.positions[nearest], samples.normals[nearest], reference.colors)
    return _compare_with_means(points, samples, origin)


def _cast_rays(
    caster: RayCaster, origins: NDArray[Any], targets: NDArray[Any]
) -> tuple[NDArray[np.bool_], _Samples]:
    """Return which rays hit the building, and their hits."""
    building, directions = caster.building, targets - origins
    distances, faces = caster.cast(origins, directions, max_distance=2)
    is_hit = faces >= 0
    faces, directions = faces[is_hit], directions[is_hit]
    positions = origins[is_hit] + distances[is_hit, None] * directions
    normals = compute_area_vectors(building.vertices[building.faces[faces]].astype(np.float64))
    normals[(normals * directions).sum(axis=1) > 0] *= -1
    return is_hit, _Samples(positions, normals, sample_true_colors(building, faces, positions))


def _sample_frame(frame: SensorFrame) -> _Samples:
    height, width = frame.depth.shape
    pixels = (slice(None, None, max(1, width // _FRAME_SAMPLE_COLUMNS)),) * 2
    rays = compute_pixel_rays(width, height, frame.intrinsics).reshape(height, width, 3)[pixels]
    depth = frame.depth[pixels][..., None]
    offsets = (rays * np.where((depth > 0) & np.isfinite(depth), depth, np.nan)) @ frame.rotation.T
    normals = np.cross(*np.gradient(offsets, axis=(0, 1)))
    is_valid = np.isfinite(offsets + normals).all(axis=2)
    colors = frame.color[pixels][is_valid]
    return _Samples(offsets[is_valid] + frame.position, normals[is_valid], colors)


def _join_samples(parts: Sequence[_Samples]) -> _Samples:
    return _Samples(*map(np.concatenate, zip(*parts, strict=True)))


def _find_cells(positions: NDArray[Any], origin: Vector) -> IndexArray:
    # The extra 1 mm keeps rounding from dividing a plane on a cell face between two cells.
    indices = np.floor((positions - origin + 1e-3) / FLAT_COLOR_CELL_M).astype(np.int64)
    return np.asarray((indices[:, 0] * 500_009 + indices[:, 1]) * 500_009 + indices[:, 2])


def _compare_with_means(points: _Samples, samples: _Samples, origin: Vector) -> float | None:
    """Each of `points` has the position and normal of one of `samples`."""

    def compute_keys(item: _Samples) -> IndexArray:
        directions = np.hstack([item.normals, -item.normals]).argmax(axis=1)
        return np.asarray(6 * _find_cells(item.positions, origin) + directions)

    keys, groups, counts = np.unique(compute_keys(samples), return_inverse=True, return_counts=True)
    means = np.column_stack([np.bincount(groups, channel) / counts for channel in samples.colors.T])
    errors = means[np.searchsorted(keys, compute_keys(points))] - points.colors
    return compute_psnr(np.square(errors))
