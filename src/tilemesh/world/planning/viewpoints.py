"""Chooses the points from which a full turn of the camera sees the building.

A lattice on each floor sees the open areas. A greedy set cover then adds viewpoints for the
surface that the lattice misses: behind obstacles, in small rooms and on stairs.
"""

import heapq
from collections.abc import Iterator
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.spatial import KDTree

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.planning.clearance import CLEARANCE_LEVELS
from tilemesh.world.planning.free_space import FreeSpace
from tilemesh.world.raycast import RayCaster

_MAX_RANGE_M: Final = 9.0
"""Occlusion, not range, limits what a longer-range sensor sees indoors."""
_LATTICE_SPACING_PER_RANGE: Final = 2 / 3
_LATTICE_REACH_PER_RANGE: Final = 0.95
_DETAIL_REACH_M: Final = 3.5
_HEIGHT_PER_STOREY: Final = 0.6
"""Above cars and furniture."""
_MAX_HEIGHT_PER_RANGE: Final = 0.45
_TARGETS_PER_BLOCK_FACE: Final = 2
_MIN_NEW_TARGETS: Final = 4
"""A candidate that sees fewer new targets is not selected."""
_OCCLUSION_TOLERANCE_M: Final = 0.02
_VIEWPOINTS_PER_BATCH: Final = 512


def select_viewpoints(
    space: FreeSpace, caster: RayCaster, sensor: SensorSection, random: np.random.Generator
) -> IndexArray:
    """Return the voxels of the viewpoints; there is at least one."""
    range_m = min(sensor.range_m, _MAX_RANGE_M)
    reach_m = range_m * _LATTICE_REACH_PER_RANGE
    max_slope = sensor.height / 2 / sensor.focal_length_pixels
    targets = _sample_targets(space, random)
    lattice = _select_lattice(space, range_m)
    seen = _compute_visibility(caster, space.sample_points[lattice], targets, reach_m, max_slope)
    missed = targets[np.bincount(seen.indices, minlength=len(targets)) == 0]
    visibility = _compute_visibility(
        caster, space.sample_points, missed, min(reach_m, _DETAIL_REACH_M), max_slope
    )
    useful = lattice[np.diff(seen.indptr) > 0]
    selected = np.union1d(useful, np.fromiter(_cover_targets(visibility), np.int64))
    return space.sample_voxels[selected if len(selected) else lattice]


def _sample_targets(space: FreeSpace, random: np.random.Generator) -> FloatArray:
    """Return points spread evenly over the surface that lies inside the bounds."""
    corners = space.triangles[:, 0]
    edges = space.triangles[:, 1:] - corners[:, None]
    cumulative_m2 = np.cumsum(np.linalg.norm(compute_area_vectors(space.triangles), axis=1))
    target_m2 = space.sample_spacing_m**2 / _TARGETS_PER_BLOCK_FACE
    faces = np.searchsorted(cumulative_m2, np.arange(target_m2 / 2, cumulative_m2[-1], target_m2))
    weights = random.random((len(faces), 2))
    weights = np.where(weights.sum(axis=1, keepdims=True) > 1, 1 - weights, weights)
    points: FloatArray = corners[faces] + np.einsum("ij,ijk->ik", weights, edges[faces])
    limit = space.origin + (np.array(space.clearances.shape) - 1) * space.voxel_m
    return points[np.flatnonzero(((points >= space.origin) & (points <= limit)).all(axis=1))]


def _select_lattice(space: FreeSpace, range_m: float) -> IndexArray:
    """Return the index of the best sample point in each lattice cell of each floor."""
    points = space.sample_points
    floors = space.get_floors(points)
    low = points[:, :2].min(axis=0) - space.sample_spacing_m / 2
    extent = points[:, :2].max(axis=0) + space.sample_spacing_m / 2 - low
    cell_counts = np.maximum(np.round(extent / (range_m * _LATTICE_SPACING_PER_RANGE)), 1)
    cells, fractions = np.divmod((points[:, :2] - low) / extent * cell_counts, 1)
    top_z = space.origin[2] + (space.clearances.shape[2] - 1.5) * space.voxel_m
    storeys_m = np.diff(space.floor_levels_m, append=top_z)
    heights_m = np.minimum(storeys_m * _HEIGHT_PER_STOREY, range_m * _MAX_HEIGHT_PER_RANGE)
    penalties_m = (
        np.linalg.norm((fractions - 0.5) * extent / cell_counts, axis=1)
        + 2 * np.abs(points[:, 2] - (space.floor_levels_m + heights_m)[floors])
        + 4 * (1 - space.clearances.flat[space.sample_voxels] / CLEARANCE_LEVELS)
    )
    keys = (floors * cell_counts[0] + cells[:, 0]) * cell_counts[1] + cells[:, 1]
    order = np.lexsort((penalties_m, keys))
    return order[np.unique(keys[order], return_index=True)[1]]


def _compute_visibility(
    caster: RayCaster, viewpoints: FloatArray, targets: FloatArray, reach_m: float, max_slope: float
) -> csr_array:
    """Return the (viewpoint, target) matrix of what a level camera sees in a full turn."""
    target_tree = KDTree(targets, balanced_tree=False)
    visible_pairs: list[NDArray[np.int32]] = []
    for start in range(0, len(viewpoints), _VIEWPOINTS_PER_BATCH):
        tree = KDTree(viewpoints[start : start + _VIEWPOINTS_PER_BATCH], balanced_tree=False)
        pairs = tree.sparse_distance_matrix(target_tree, reach_m, output_type="ndarray")
        rows, columns, distances_m = pairs["i"] + start, pairs["j"], pairs["v"]
        rises_m = np.abs(targets[columns, 2] - viewpoints[rows, 2])
        in_view = np.flatnonzero(rises_m < distances_m * max_slope / np.hypot(1, max_slope))
        rows, columns, distances_m = rows[in_view], columns[in_view], distances_m[in_view]
        origins = viewpoints[rows]
        limits = 1 - _OCCLUSION_TOLERANCE_M / distances_m
        is_visible = caster.cast(origins, targets[columns] - origins, limits)[1] < 0
        visible_pairs.append(np.array([rows[is_visible], columns[is_visible]], dtype=np.int32))
    rows, columns = np.concatenate(visible_pairs, axis=1)
    shape = len(viewpoints), len(targets)
    return csr_array((np.ones(len(rows), np.bool_), (rows, columns)), shape=shape)


def _cover_targets(visibility: csr_array) -> Iterator[int]:
    """Yield rows in the order of a greedy set cover, which re-evaluates gains lazily."""
    is_missed = np.ones(visibility.shape[1], np.bool_)
    offsets, gains = visibility.indptr.tolist(), np.diff(visibility.indptr).tolist()
    queue = [(-gain, row) for row, gain in enumerate(gains) if gain >= _MIN_NEW_TARGETS]
    heapq.heapify(queue)
    while queue:
        negated_gain, row = heapq.heappop(queue)
        columns = visibility.indices[offsets[row] : offsets[row + 1]]
        gain = int(np.count_nonzero(is_missed[columns]))
        if gain == -negated_gain:
            is_missed[columns] = False
            yield row
        elif gain >= _MIN_NEW_TARGETS:
            heapq.heappush(queue, (-gain, row))
