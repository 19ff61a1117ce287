"""A recording's slopes, floors, invalid depth and bounds."""

import numpy as np
import pytest
from PIL import Image
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from testbed.evaluation.maps import create_updates
from testbed.world.axes import assert_has_heights
from testbed.world.mesh_sites import create_boxes
from testbed.world.recording.bag_flights import IDENTITY, create_flight, create_writer
from testbed.world.recording.captures import (
    OPTICAL_AXES,
    ROOM,
    collect_scout_points,
    open_world,
    render_capture,
    render_lap,
    render_mesh,
    write_tum,
)
from tilemesh.camera.images import decode_image, normalize_depth
from tilemesh.evaluation.scoring import Scorer


def render_slope(site, is_camera_tilted=False):
    """Return a capture, with z up, of a site whose floor and most of whose faces lean."""
    tilt = Rotation.from_euler("y", {"room": -10, "deck": -3.4, "tunnel": 8}[site], degrees=True)
    boxes = {
        "room": [(-8, -4, 0, 8, 4, 3)],
        "deck": [(x, y, 0, x + 1.8, y + 4.5, 1.5) for x in range(-20, 20, 5) for y in (-7.5, 3)],
        "tunnel": [(x, y, 0, x + 0.3, y + 0.4, 3) for x in range(-20, 20, 2) for y in (-2, 1.6)],
    }[site]
    if site != "room":
        half_width_m = 8 if site == "deck" else 2
        boxes.append((-30, -half_width_m, 0, 30, half_width_m, 3))
    mesh = create_boxes(*boxes)
    mesh.vertices = tilt.apply(mesh.vertices)
    t = np.linspace(0, 1, 60)
    positions = tilt.apply(np.column_stack([10 * t - 5, 0.5 * np.sin(9 * t), 1.2 + 0 * t]))
    cameras = Rotation.from_euler("ZY", np.column_stack([18 * t, 0.1 + 0 * t])) * OPTICAL_AXES
    return render_mesh(
        mesh, render_capture(positions, tilt * cameras if is_camera_tilted else cameras)
    )


@pytest.mark.parametrize("site", ["room", "deck", "tunnel"])
def test_slope_under_a_level_camera_is_not_levelled(tmp_path, site):
    capture = render_slope(site)
    world = open_world(write_tum(tmp_path, capture))
    assert_has_heights(world, capture)
    assert not world.building.warnings


@pytest.mark.parametrize("site", ["room", "deck", "tunnel"])
def test_slope_under_a_ground_robot_is_not_levelled(tmp_path, site):
    capture = render_slope(site, is_camera_tilted=True)
    assert_has_heights(open_world(write_tum(tmp_path, capture)), capture)


def test_heights_are_in_the_frame_of_the_poses(tmp_path):
    """Poses that all are 0.15 m too low equal those of a site that is 0.15 m lower."""
    lowered = render_lap().transform_world(IDENTITY, (0, 0, -0.15))
    world = open_world(write_tum(tmp_path, lowered))
    assert_has_heights(world, lowered)
    assert world.building.floor_levels_m == pytest.approx([-0.25], abs=0.01)


def test_sloping_floor_between_plumb_walls_is_not_levelled(tmp_path):
    mesh = create_boxes((0, 0, 0, 8, 6, 3))
    mesh.vertices[:, 2] += 0.08 * (mesh.vertices[:, 0] - 4)
    capture = render_mesh(mesh, render_lap())
    assert_has_heights(open_world(write_tum(tmp_path, capture)), capture)


@pytest.mark.parametrize(("offset_m", "expected_levels_m"), [(0, [-0.1]), (3.5, [-0.1, 1.3])])
def test_low_platform_is_a_floor_only_under_the_camera(tmp_path, offset_m, expected_levels_m):
    t = np.linspace(0, 1, 80)
    y = 6 + offset_m * np.clip(4 * t - 1.5, 0, 1)
    positions = np.column_stack([2 + 6 * t, y, np.full_like(t, 2)])
    cameras = Rotation.from_euler("ZY", np.column_stack([20 * t, 0.4 + 0 * t])) * OPTICAL_AXES
    mesh = create_boxes((0, 0, 0, 10, 12, 3.5), (0, 0, 0, 10, 4, 1.4), (0, 8, 0, 10, 12, 1.4))
    capture = render_mesh(mesh, render_capture(positions, cameras))
    levels_m = open_world(write_tum(tmp_path, capture)).building.floor_levels_m
    assert levels_m == pytest.approx(expected_levels_m, abs=0.02)


@pytest.mark.parametrize("name", ["depth.png", "depth.pgm"])
def test_saturated_depth_is_no_reading(tmp_path, name):
    Image.fromarray(np.array([[65535, 5000]], np.uint16)).save(path := tmp_path / name)
    assert normalize_depth(decode_image(path, name), name).tolist() == [[0, 5000]]


def score_cropped_room(tmp_path, min_x_m, false_side_m=0.0):
    """Score the room's visible surface within the grid, and a false slab inside the bounds."""
    bounds = [[min_x_m, -0.2, -0.2], [4, 6.2, 3.2]]
    world = open_world(write_tum(tmp_path, render_lap(120)) | {"bounds": bounds})
    grid, scorer = world.grid, Scorer(world)
    triangles = create_boxes(ROOM.ravel()).subdivide_to_size(0.2).triangles
    centers = triangles.mean(axis=1)
    indices = (centers - grid.origin) // grid.tile_size_m
    is_mapped = ((indices >= 0) & (indices < grid.shape)).all(axis=1)
    is_mapped &= KDTree(collect_scout_points(world)[0]).query(centers)[0] < 0.08
    slab = create_boxes((1, 1, 1, 1 + false_side_m, 1 + false_side_m, 1.001))
    triangles = np.vstack([triangles[is_mapped], slab.subdivide_to_size(0.2).triangles])
    cells = np.zeros(scorer.truth.visibility.cells.shape, np.uint8)
    scorer.add_updates(create_updates(grid, 1, triangles, cells))
    return scorer.finish(10)


@pytest.mark.parametrize(
    "min_x_m",
    [
        -0.2,
        pytest.param(
            1.5,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the last tile extends past the bounds"
            ),
        ),
    ],
)
def test_exact_map_within_bounds_is_usable(tmp_path, min_x_m):
    scores = score_cropped_room(tmp_path, min_x_m)
    assert scores.precision_min > 0.99
    assert scores.time_to_usable_s is not None


@pytest.mark.parametrize(("min_x_m", "false_side_m"), [(-0.2, 2.45), (1.5, 1.75)])
def test_surface_outside_the_bounds_excuses_no_false_surface(tmp_path, min_x_m, false_side_m):
    assert score_cropped_room(tmp_path, min_x_m, false_side_m).time_to_usable_s is None


def test_gimbal_does_not_bridge_a_gap_in_the_localizer(tmp_path):
    joints = Rotation.from_euler("y", 0.3 * np.sin(np.arange(40) / 5)[:, None])
    capture, bodies = create_flight(joints)
    writer = create_writer(capture)
    writer.add_transform("/tf_static", 0, "odom", "base_link", (0, 0, 0), IDENTITY)
    for index, time_s in enumerate(capture.times_s):
        camera_pose = (0, 0, 0), joints[index] * OPTICAL_AXES
        writer.add_transform("/tf", time_s, "base_link", "camera", *camera_pose)
        if index not in range(15, 25):
            body_pose = capture.positions[index], bodies[index]
            writer.add_transform("/tf", time_s, "map", "odom", *body_pose)
    frames = open_world({"path": str(writer.write_bag(tmp_path))}).recording.frames
    expected = np.delete(capture.positions, range(15, 25), axis=0)
    np.testing.assert_allclose(frames.positions, expected, atol=1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for the roofs of cars")
def test_half_level_beside_the_path_is_a_floor(tmp_path):
    t = np.linspace(0, 1, 60)
    positions = np.column_stack([2 + 7 * t, 4 + 0 * t, 2.4 + 0 * t])
    cameras = Rotation.from_euler("ZY", np.column_stack([18 * t, 0.2 + 0 * t])) * OPTICAL_AXES
    mesh = create_boxes((0, 0, 0, 20, 8, 4.2), (10, 0, 0, 20, 8, 1.4))
    capture = render_mesh(mesh, render_capture(positions, cameras))
    levels_m = open_world(write_tum(tmp_path, capture)).building.floor_levels_m
    assert levels_m == pytest.approx([-0.1, 1.3], abs=0.02)
