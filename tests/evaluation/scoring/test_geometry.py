"""The compiled geometry against independent brute-force computations."""

import numpy as np
import pytest
import trimesh

from tilemesh.evaluation.scoring.holes import HoleProbes
from tilemesh.evaluation.scoring.lattice import Lattice, count_cubes
from tilemesh.evaluation.scoring.point_set import (
    PointBatch,
    PointSet,
    create_voxel_lattice,
    match_points,
)
from tilemesh.evaluation.scoring.ray_tracing import RayTracer
from tilemesh.evaluation.scoring.true_surface import TrueSurface, sample_triangles
from tilemesh.evaluation.scoring.zones import group_floors
from tilemesh.graphics import triangles
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.building import Building, SlabHole

BOUNDS = ((0.0, 0.0, 0.0), (4.0, 4.0, 4.0))
CELLS = Lattice(BOUNDS[0], (8, 8, 8), 0.5)


def create_mesh(corners):
    vertices = np.array(corners, dtype=np.float32).reshape(-1, 3)
    faces = np.arange(len(vertices), dtype=np.int32).reshape(-1, 3)
    return vertices, faces


def create_true_surface(corners):
    vertices, faces = create_mesh(corners)
    building = Building(vertices, faces, np.zeros_like(faces, np.uint8), BOUNDS, (0.0,), (1, 1, 1))
    return TrueSurface(building, 0.5, 0.15)


def compute_distances(corners, points):
    closest = [
        trimesh.triangles.closest_point(np.tile(triangle, (len(points), 1, 1)), points)
        for triangle in np.float32(corners)
    ]
    return np.linalg.norm(np.array(closest) - points, axis=2).min(axis=0)


def test_closest_point_handles_degenerate_triangles():
    a, b, point = (0.0, 0.0, 0.0), (2.0, 0.0, 0.0), (1.0, 3.0, 0.0)
    assert triangles.find_closest_point(point, a, a, a)[0] == pytest.approx(10)
    assert triangles.find_closest_point(point, a, b, b)[0] == pytest.approx(9)
    assert triangles.find_closest_point(point, a, (0.5, 0.0, 0.0), b)[0] == pytest.approx(9)


def test_distances_to_true_surface_are_exact():
    random = np.random.default_rng(1)
    corners, points = random.uniform(0, 4, (12, 3, 3)), random.uniform(0, 4, (3000, 3))
    expected = compute_distances(corners, points)
    distances = create_true_surface(corners).measure_distances(points, 0.0)
    is_near = expected <= 0.15
    assert 100 < is_near.sum() < 2900
    np.testing.assert_allclose(distances[is_near], expected[is_near], atol=1e-6)
    assert (distances[~is_near] > 0.15).all()


def test_point_matches_are_exact():
    random = np.random.default_rng(2)
    corners, points = random.uniform(0, 4, (12, 3, 3)), PointSet(create_voxel_lattice(BOUNDS))
    lattice = points.voxels
    voxels = random.choice(count_cubes(lattice), 3000, replace=False)
    indices = np.stack(np.unravel_index(voxels, lattice.shape), axis=1)
    positions = lattice.origin + (indices + random.uniform(0.01, 0.99, indices.shape)) * 0.2
    points.add_points(PointBatch(voxels, positions, np.zeros((3000, 3)), np.zeros(3000), positions))
    vertices, faces = create_mesh(corners)
    surface = Surface(vertices, faces, np.uint8(vertices * 60))
    matches = points.match_surface(surface, 0.15)
    expected = compute_distances(corners, points.positions)
    assert sorted(matches.indices) == np.flatnonzero(expected <= 0.15).tolist()
    np.testing.assert_allclose(matches.distances_m, expected[matches.indices], atol=1e-6)
    offsets = matches.closest_points - points.positions[matches.indices]
    np.testing.assert_allclose(np.linalg.norm(offsets, axis=1), matches.distances_m, atol=1e-5)
    colors = surface.sample_colors(matches.faces, matches.closest_points)
    np.testing.assert_allclose(colors / 60, matches.closest_points, atol=0.03)
    unindexed = match_points(points.positions, surface, 0.15)
    for values, expected_values in zip(unindexed, matches, strict=True):
        np.testing.assert_array_equal(values, expected_values[matches.indices.argsort()])


def test_triangle_samples_preserve_area_and_centroid():
    corners = np.random.default_rng(3).uniform(0, 2, (1, 3, 3))
    points, areas = sample_triangles(*create_mesh(corners))
    assert areas.sum() == pytest.approx(trimesh.triangles.area(corners)[0], rel=1e-5)
    np.testing.assert_allclose(points.mean(axis=0), corners[0].mean(axis=0), atol=1e-5)
    assert len(np.unique(points.round(6), axis=0)) == len(points) > 16


@pytest.mark.parametrize(("z", "is_occupied"), [(1.0, False), (1.1, False), (1.11, True)])
def test_cell_is_occupied_only_by_surface_deep_inside(z, is_occupied):
    surface = create_true_surface([[(-9, -9, z), (20, -9, z), (-9, 20, z)]])
    layers = surface.find_occupied_cells(CELLS, 0.1).reshape(CELLS.shape).sum(axis=(0, 1))
    assert layers.tolist() == [0, 0, 64 * is_occupied, 0, 0, 0, 0, 0]


def create_frame(position, depth):
    """Return a one-pixel frame that looks along +z."""
    depth = np.full((1, 1), depth, np.float32)
    color = np.full((1, 1, 3), 7, np.uint8)
    return SensorFrame(depth, color, np.array(position), np.eye(3), (1.0, 1.0, 0.0, 0.0), 2.0)


@pytest.mark.parametrize(
    ("depth", "layers", "point_count", "hole_s"),
    [
        (0.75, [0, 1], 1, np.inf),  # It ends on the face of layer 2.
        (1.0, [0, 1, 2], 1, np.inf),
        (np.inf, [0, 1, 2, 3, 4], 0, 3.0),
        (0.0, [], 0, np.inf),
    ],
)
def test_ray_crosses_cells_and_holes_up_to_its_end(depth, layers, point_count, hole_s):
    tracer = RayTracer(BOUNDS, CELLS, [SlabHole((0, 0), (1, 1), 2.0)])
    trace = tracer.trace_frames((t, create_frame((0.2, 0.2, 0.25), depth)) for t in (3.0, 4.0))
    assert trace.cells.tolist() == layers
    assert trace.points.times_s.tolist() == [3.0] * point_count
    assert trace.hole_times_s.tolist() == [hole_s]


def test_small_floors_join_their_smaller_neighbour():
    assert group_floors(np.array([1, 500, 10, 300, 0]), 0.02) == [(0, 1), (2, 3, 4)]
    assert group_floors(np.array([1, 500, 0]), 0.0) == [(0,), (1,), (2,)]


def test_blocked_probes_equal_a_test_of_every_face():
    holes = [SlabHole((0.5, 0.5), (3.5, 3.5), z) for z in (1.0, 3.0)]
    true_surface = create_true_surface([[(0, 0, 0), (4, 0, 0), (0, 4, 0)]])
    probes = HoleProbes(holes, np.ones(2, np.bool_), true_surface, CELLS)
    random = np.random.default_rng(4)
    corners = np.float32(random.uniform(0, 4, (40, 1, 3)) + random.uniform(-0.7, 0.7, (40, 3, 3)))
    expected = [
        index
        for index, bottom in enumerate(probes.bottoms.tolist())
        if any(
            triangles.intersects_vertical_segment(tuple(bottom), 0.7, *map(tuple, triangle))
            for triangle in corners.tolist()
        )
    ]
    vertices, faces = create_mesh(corners)
    assert 10 < len(expected) < len(probes.bottoms)
    assert probes.find_blocked_probes(Surface(vertices, faces, faces)).tolist() == expected
    assert len(probes.find_blocked_probes(Surface(vertices[:0], faces[:0], faces[:0]))) == 0
