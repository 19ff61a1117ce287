"""Furniture, partitions, round openings and noisy poses must not change an input's geometry."""

from contextlib import suppress

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.axes import assert_has_heights
from testbed.world.houses import create_world, load_mesh, write_mesh
from testbed.world.mesh_files import encode_obj, measure_area, read_content
from testbed.world.mesh_sites import create_boxes, create_storeys
from testbed.world.recording.bag_poses import read_inferred_keys
from testbed.world.recording.captures import open_world, render_capture, write_tum
from testbed.world.recording.walks import compute_camera_poses, render_straight_walk
from tilemesh.evaluation.flown_world import _read_flown_mesh
from tilemesh.scenario.errors import ScenarioError


def assert_has_extents(path, mesh, unit_m=1.0):
    building = load_mesh(write_mesh(path, mesh, unit_m), bounds=((-2, -2, -1), (12, 12, 5)))
    np.testing.assert_allclose(np.ptp(building.vertices, axis=0), mesh.extents, atol=0.01)


@pytest.mark.parametrize("unit_m", [0.001, 0.3048])
@pytest.mark.parametrize("shelf_count", [0, 4])
def test_shelves_do_not_select_the_unit(tmp_path, shelf_count, unit_m):
    mesh = create_storeys(2.6, slab_m=0.2)
    for x in range(2, 2 + 2 * shelf_count, 2):
        mesh += create_boxes(*((x, 0.3, z, x + 1, 0.6, z + 0.02) for z in np.arange(1, 6) * 0.4))
    with suppress(ScenarioError):
        assert_has_extents(tmp_path / "house.obj", mesh, unit_m)


@pytest.mark.parametrize("corner_count", [8, 64])
def test_large_deck_keeps_its_round_opening(tmp_path, corner_count):
    step_rad = 2 * np.pi / corner_count
    angles_rad = 1.25 * np.pi - step_rad * (np.arange(corner_count + 1) % corner_count)
    opening = [(2 + np.cos(angle), 2 + np.sin(angle), 0) for angle in angles_rad]
    outline = [(0, 0, 0), (60, 0, 0), (60, 40, 0), (0, 40, 0), (0, 0, 0), *opening]
    mesh = read_content(tmp_path / "deck.obj", encode_obj(outline))
    assert measure_area(mesh) == pytest.approx(2400 - corner_count * np.sin(step_rad) / 2, abs=0.01)


@pytest.mark.parametrize("walls_y", [(4, 8), (3, 5, 7, 9)])
def test_apartment_block_stays_upright(tmp_path, walls_y):
    mesh = create_storeys(*[2.8] * 6, slab_m=0.2).apply_scale((20 / 12, 1.5, 1))
    mesh += create_boxes(*((1.2, y, 0, 20, y + 0.1, 18) for y in walls_y))
    with suppress(ScenarioError):
        assert_has_extents(tmp_path / "block.obj", mesh)


@pytest.mark.parametrize("length_m", [15, 18])
def test_bungalow_needs_no_up_axis(tmp_path, length_m):
    mesh = create_storeys(2.6, slab_m=0.2).apply_scale((length_m / 12, 1, 1))
    mesh += create_boxes(*((x, 0, 0, x + 0.1, 6.8, 2.6) for x in (4, 8, 12)))
    assert_has_extents(tmp_path / "bungalow.obj", mesh)


@pytest.mark.parametrize("seed", [0, 3])
@pytest.mark.parametrize("pose_noise", [0, 0.015])
def test_inferred_time_offset_is_near_the_true_one(tmp_path, pose_noise, seed):
    times_s = np.arange(-1, 21, 1 / 30)
    capture = render_capture(*compute_camera_poses(np.arange(100) / 5))
    building = write_tum(tmp_path, capture)
    positions, rotations = compute_camera_poses(times_s - 0.2)
    shifts_m, turns_rad = np.random.default_rng(seed).normal(0, pose_noise, (2, *positions.shape))
    quaternions = (Rotation.from_rotvec(turns_rad) * rotations).as_quat()
    columns = [times_s + capture.times_s[0], positions + shifts_m, quaternions]
    np.savetxt(tmp_path / "groundtruth.txt", np.column_stack(columns), "%.6f")
    offset_s = read_inferred_keys(open_world(building)).get("time_offset_s")
    assert offset_s in (None, pytest.approx(0.2, abs=0.1))


@pytest.mark.parametrize(("height_m", "world_roll_deg"), [(2.6, -90), (2.05, 0)])
@pytest.mark.parametrize("width_m", [4.5, 3.5])
def test_upright_camera_in_a_room_needs_no_up_axis(tmp_path, width_m, height_m, world_roll_deg):
    capture = render_straight_walk(width_m, height_m, 0)
    axes = Rotation.from_euler("x", world_roll_deg, degrees=True)
    assert_has_heights(open_world(write_tum(tmp_path, capture.transform_world(axes))), capture)


@pytest.mark.parametrize("low", [255, 30])
def test_earlier_run_keeps_its_clipped_vertex_colors(tmp_path, low):
    mesh, path = create_storeys(2.6), tmp_path / "site.obj"
    colors = np.random.default_rng(0).integers(low, 256, mesh.vertices.shape)
    with path.open("w") as file:
        np.savetxt(file, np.hstack([mesh.vertices, colors]), "v" + " %g" * 6)
        np.savetxt(file, mesh.faces + 1, "f %d %d %d")
    mesh.visual.face_colors = 255, 255, 255
    truth_path, world = write_mesh(tmp_path / "truth.ply", mesh), create_world(path)
    building = _read_flown_mesh(world.scenario, world.create_mission_plan(bytes(32)), truth_path)
    assert building.texture is None


def compute_level_poses(times_s):
    angles_rad = times_s * np.pi / 10
    columns = 4 + 1.8 * np.cos(angles_rad), 3 + 1.2 * np.sin(angles_rad), np.full_like(times_s, 1.2)
    return np.column_stack(columns), compute_camera_poses(times_s)[1]


def test_pose_noise_does_not_double_a_time_offset(tmp_path):
    times_s = np.arange(601) / 30
    capture = render_capture(*compute_level_poses(np.arange(100) / 5))
    building = write_tum(tmp_path, capture)
    positions, rotations = compute_level_poses(times_s - 0.2)
    noise = np.random.default_rng(23).normal(size=(len(times_s), 2, 3))
    quaternions = (Rotation.from_rotvec(noise[:, 1], degrees=True) * rotations).as_quat()
    columns = [times_s + capture.times_s[0], positions + 0.01 * noise[:, 0], quaternions]
    np.savetxt(tmp_path / "groundtruth.txt", np.column_stack(columns), "%.6f")
    offset_s = read_inferred_keys(open_world(building)).get("time_offset_s")
    assert offset_s in (None, pytest.approx(0.2, abs=0.1))
