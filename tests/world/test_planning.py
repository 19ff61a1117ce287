import itertools

import numpy as np
import pytest
import trimesh
from scipy.spatial.distance import cdist
from skimage.graph import MCP_Geometric

from tilemesh.world.planning.clearance import (
    CLEARANCE_LEVELS,
    advance_sphere,
    measure_clearance,
    rasterize_clearance,
)
from tilemesh.world.planning.hotspots import apportion_zipf
from tilemesh.world.planning.path_forest import AXIS_STEP_COST, UNREACHED, compute_path_forest
from tilemesh.world.planning.tours import find_tour


@pytest.mark.parametrize("seed", range(5))
def test_clearance_matches_trimesh(seed):
    triangles = np.random.default_rng(seed).uniform(-2, 12, (4, 3, 3))
    points = np.argwhere(np.ones((10, 10, 10))).astype(np.float64)
    nearest = [trimesh.triangles.closest_point([item] * len(points), points) for item in triangles]
    expected = np.linalg.norm(nearest - points, axis=2).min(axis=0)
    actual = [measure_clearance(triangles, point) for point in points]
    np.testing.assert_allclose(actual, expected, atol=1e-6)
    grid = np.full((10, 10, 10), CLEARANCE_LEVELS, np.uint8)
    rasterize_clearance(triangles, 2.0, grid)
    errors = np.minimum(expected, 2) / 2 * CLEARANCE_LEVELS - grid.ravel()
    assert -1e-6 < errors.min() <= errors.max() < 1


def test_degenerate_triangles_count_as_segments_and_points():
    segment = np.array([[[0.0, 0, 0], [1, 0, 0], [2, 0, 0]]])
    assert measure_clearance(segment, np.array([1.5, 3, 4])) == pytest.approx(5)
    assert measure_clearance(np.zeros((1, 3, 3)), np.array([0.0, 3, 4])) == pytest.approx(5)


def test_sphere_stops_before_a_surface():
    floor = np.array([[[-9.0, -9, 0], [9, -9, 0], [0, 9, 0]]])
    start = np.array([0.0, 0, 2])
    assert advance_sphere(floor, start, np.array([1.0, 0, 1]), 0.2).tolist() == [1, 0, 1]
    assert 0.2 < advance_sphere(floor, start, np.array([1.0, 0, -1]), 0.2)[2] < 0.21


def test_forest_finds_shortest_paths():
    free = np.pad(np.random.default_rng(1).random((14, 12, 6)) < 0.3, 1)
    sources = np.flatnonzero(free)[[0, -1]]
    forest = compute_path_forest(free.astype(np.uint8), sources)
    starts = np.transpose(np.unravel_index(sources, free.shape))
    expected = MCP_Geometric(np.where(free, 1.0, -1.0)).find_costs(starts)[0].ravel()
    reached = forest.costs != UNREACHED
    assert np.array_equal(reached, np.isfinite(expected))
    np.testing.assert_allclose(forest.costs[reached] / AXIS_STEP_COST, expected[reached], rtol=0.02)
    for voxel in np.flatnonzero(reached).tolist():
        path = forest.trace_path(voxel)
        assert (path[0], path[-1]) == (sources[forest.owners[voxel]], voxel)
        assert free.flat[path].all()


@pytest.mark.parametrize("point_count", [1, 2, 3, 8])
def test_tour_is_nearly_optimal(point_count):
    points = np.random.default_rng(point_count).random((point_count, 2))
    distances = cdist(points, points)
    tour = find_tour(distances)
    assert sorted(tour) == list(range(point_count))
    orders = np.array([(0, *order) for order in itertools.permutations(range(1, point_count))])
    optimum = distances[orders[:, :-1], orders[:, 1:]].sum(axis=1).min()
    assert distances[tour[:-1], tour[1:]].sum() <= 1.05 * optimum


def test_zipf_shares_sum_to_the_total():
    assert apportion_zipf(50, 3, 1.0) == [27, 14, 9]
    assert apportion_zipf(7, 3, 0.0) == [3, 2, 2]
    assert apportion_zipf(1, 4, 2.0) == [1, 0, 0, 0]
