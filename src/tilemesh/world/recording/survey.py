"""Finds a recording's points, bounds and floor levels. A few wrong readings change none of them."""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from tilemesh.camera.images import compute_points_and_normals
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.recording.frames import RecordedFrames, sample_indices
from tilemesh.world.recording.source import track_progress
from tilemesh.world.sensor.camera import unproject_frame

MARGIN_M: Final = 0.1
"""Around the points, and below each floor's surface, so that noise stays on the right side."""
_POINT_SPACINGS_M: Final = (0.02, 0.04, 0.08)
_MAX_POINT_COUNT: Final = 2_000_000
"""Beyond it, the next larger spacing is used."""
_MERGE_BATCH_POINTS: Final = 500_000
_CUBE_M: Final = 0.2
_MAX_STRAY_CUBES: Final = 25
_MIN_STOREY_M: Final = 1.2
_MIN_ROOM_HEIGHT_M: Final = 2.1
_FLOOR_TOLERANCE_M: Final = 0.15
_MIN_FLOOR_SHARE: Final = 0.15
"""Of the largest floor's area. Smaller platforms are stair landings or furniture."""
_SUFFICIENT_FLOOR_AREA_M2: Final = 6.0

Points = NDArray[np.float32]


def collect_points(frames: RecordedFrames) -> Points:
    """Return the thinned points of all frames, in time linear in their number."""
    spacing_m, *larger_spacings_m = _POINT_SPACINGS_M
    batches, pending_count = [np.empty((0, 3), np.float32)], 0
    for index in track_progress(range(len(frames)), "Collecting points", len(frames)):
        batches.append(unproject_frame(frames.load_preview(index))[0])
        pending_count += len(batches[-1])
        if pending_count > max(_MERGE_BATCH_POINTS, len(batches[0])):
            if len(batches[0]) > _MAX_POINT_COUNT and larger_spacings_m:
                spacing_m = larger_spacings_m.pop(0)
            batches, pending_count = [_thin_points(np.concatenate(batches), spacing_m)], 0
    return _thin_points(np.concatenate(batches), spacing_m)


def find_extent(points: Points) -> FloatArray:
    """Return the minimum and maximum corner, ignoring small clusters that touch nothing else."""
    _, first_indices, cube_indices = np.unique(
        _compute_cube_keys(points, _CUBE_M), return_index=True, return_inverse=True
    )
    cubes = np.floor(points[first_indices] / _CUBE_M)
    pairs = KDTree(cubes).query_pairs(1, p=np.inf, output_type="ndarray")
    graph = coo_array((np.ones(len(pairs)), pairs.T), shape=(len(cubes), len(cubes)))
    _, labels = connected_components(graph, directed=False)
    sizes = np.bincount(labels)
    is_stray = sizes <= min(_MAX_STRAY_CUBES, 0.01 * sizes.max())
    points = points[~is_stray[labels][cube_indices]]
    return np.array([points.min(axis=0), points.max(axis=0)], np.float64)


def sample_surface(frames: RecordedFrames) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return world points, their unit normals on the camera's side, and the cameras' positions."""
    all_points, all_normals, origins = [], [], []
    for index in sample_indices(len(frames), 300):
        frame = frames.load_preview(index, min_side=32)
        points, normals = compute_points_and_normals(frame.depth, frame.intrinsics)
        is_valid = np.isfinite(points + normals).all(axis=2)
        all_points.append(points[is_valid] @ frame.rotation.T + frame.position)
        all_normals.append(normals[is_valid] @ frame.rotation.T)
        origins.append(np.broadcast_to(frame.position, all_points[-1].shape))
    return np.concatenate(all_points), np.concatenate(all_normals), np.concatenate(origins)


def find_floor_levels(frames: RecordedFrames, bounds: FloatArray) -> tuple[float, ...]:
    """Return a level for each large upward-facing surface above which the camera travelled."""
    points, normals, origins = sample_surface(frames)
    is_level = (normals[:, 2] > 0.9) & is_within_bounds(points, bounds)
    rays = _thin_points(np.hstack([points, origins], dtype=np.float32)[is_level], _CUBE_M)
    surfaces_m = _find_level_surfaces(rays)
    ascending_m = np.sort(surfaces_m)
    # Index 0 counts the cameras below every surface, as on a slope or over an unseen floor.
    positions = frames.positions[frames.positions[:, 2] >= bounds[0, 2]]
    indices = _find_surface_indices(positions, ascending_m, rays[:, :3])
    camera_counts = np.bincount(indices, minlength=len(surfaces_m) + 1)
    is_visited = camera_counts >= np.clip(0.02 * len(frames), 1, 20)
    visited_m = np.append(bounds[0, 2] + MARGIN_M, ascending_m)[is_visited].tolist()
    levels_m = {*visited_m, *surfaces_m[:1]} or {bounds[0, 2] + MARGIN_M}
    return tuple(sorted(round(float(level_m) - MARGIN_M, 3) for level_m in levels_m))


def is_within_bounds(points: NDArray[np.floating], bounds: FloatArray) -> NDArray[np.bool_]:
    return np.asarray(((points >= bounds[0]) & (points <= bounds[1])).all(axis=1))


def _find_surface_indices(
    positions: FloatArray, levels_m: FloatArray, points: Points
) -> IndexArray:
    """Return, counting from 1, the one of the ascending `levels_m` over which each position is.

    No storey fits under a low platform, such as the roofs of cars. A camera beside it, and nearer
    to the level below, is not over it.
    """

    def measure_distances(level_m: float) -> FloatArray:
        layer = points[np.abs(points[:, 2] - level_m) < _FLOOR_TOLERANCE_M]
        return np.asarray(KDTree(layer[:, :2]).query(positions[:, :2])[0])

    indices = np.searchsorted(levels_m, positions[:, 2])
    for index in range(len(levels_m), 1, -1):
        lower_m, upper_m = levels_m[index - 2 : index]
        if upper_m - lower_m < _MIN_ROOM_HEIGHT_M:
            is_beside = measure_distances(upper_m) > measure_distances(lower_m) + _CUBE_M
            indices[(indices == index) & is_beside] -= 1
    return indices


def _find_level_surfaces(rays: Points) -> list[float]:
    """Return the heights at which many `rays` end, the commonest first.

    Each row of `rays` is a point followed by its camera's position.
    """
    rays = rays[rays[:, 2].argsort()]
    heights_m = rays[:, 2].copy()

    def select_layer(index: np.intp) -> Points:
        return rays.compress(np.abs(heights_m - heights_m[index]) < _FLOOR_TOLERANCE_M, axis=0)

    def count_within(radius_m: float) -> IndexArray:
        ends = np.searchsorted(heights_m, heights_m + radius_m)
        return ends - np.searchsorted(heights_m, heights_m - radius_m)

    counts = count_within(_FLOOR_TOLERANCE_M)
    min_count = min(
        _MIN_FLOOR_SHARE * counts.max(initial=0), _SUFFICIENT_FLOOR_AREA_M2 / _CUBE_M**2
    )
    # A slope or a staircase has as much area just above and below a height as at it.
    is_candidate = (counts >= min_count) & (counts > 0.6 * count_within(3 * _FLOOR_TOLERANCE_M))
    surfaces_m = []
    while is_candidate.any():
        index = np.argmax(counts * is_candidate)
        drops_m = heights_m[index] - heights_m
        lower_counts = counts * (is_candidate & (drops_m > 0.4) & (drops_m < _MIN_STOREY_M))
        lower_index = lower_counts.argmax()
        if lower_counts.any() and _is_furniture(select_layer(index), select_layer(lower_index)):
            index = lower_index
        surfaces_m.append(float(np.median(select_layer(index)[:, 2])))
        is_candidate &= np.abs(heights_m - heights_m[index]) >= _MIN_STOREY_M
    return surfaces_m


def _is_furniture(upper: Points, lower: Points) -> bool:
    """Return whether the layer `upper` stands on the smaller layer `lower`, as desks do.

    A pit is small and compact instead, and a reflection is seen through the floor.
    """
    points, offsets = lower[:, :3], lower[:, 3:] - lower[:, :3]
    crossings = points + offsets * (upper[:, 2].mean() - points[:, 2:]) / offsets[:, 2:].clip(0.01)
    is_blocked = KDTree(upper[:, :3]).query(crossings)[0] < _CUBE_M * 0.7
    is_widespread = points.var(axis=0).sum() > upper[:, :3].var(axis=0).sum() / 2
    return bool(is_blocked.mean() < 0.6 and (is_widespread or len(lower) > len(upper) / 4))


def _compute_cube_keys(points: Points, spacing_m: float) -> IndexArray:
    """Cubes that are 2**21 spacings apart share a key."""
    cubes = np.floor(points / spacing_m).astype(np.int64) & (1 << 21) - 1
    return np.asarray(cubes[:, 0] << 42 | cubes[:, 1] << 21 | cubes[:, 2])


def _thin_points(points: Points, spacing_m: float) -> Points:
    """Keep the first point in each cube of `spacing_m`."""
    _, first_indices = np.unique(_compute_cube_keys(points, spacing_m), return_index=True)
    return points[first_indices]
