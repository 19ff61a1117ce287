"""A robot's own parts are omitted, and real surface at a constant depth is not."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.mesh_sites import create_boxes
from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    INTRINSICS,
    OPTICAL_AXES,
    ROOM,
    open_world,
    render_capture,
    render_mesh,
    write_tum,
)
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.graphics.raycast import MeshRayCaster

PARTS = {
    "bumper": [(-0.2, 0.2, 0, 0.2, 0.22, 0.44)],
    "long deck": [(-0.3, 0.2, 0, 0.3, 0.22, 1)],
    "guards": [(-0.4, -0.15, 0.2, -0.15, -0.1, 0.35), (0.15, -0.15, 0.2, 0.4, -0.1, 0.35)],
    "mast": [(0.08, -0.6, 0.4, 0.12, 0.3, 0.44)],
}
"""Boxes in the camera's frame."""


def render_drive(height_m=0.5, pitch_rad=0.0, rest_count=0):
    """A ground robot rests, and then drives one lap."""
    angles = np.append(np.zeros(rest_count), np.linspace(0, 2 * np.pi, 80, endpoint=False))
    positions = np.column_stack([4 + 2 * np.cos(angles), 3 + 1.3 * np.sin(angles), 0 * angles])
    bodies = Rotation.from_euler("ZY", np.column_stack([angles + 1.6, pitch_rad + 0 * angles]))
    return render_capture(np.add(positions, (0, 0, height_m)), bodies * OPTICAL_AXES)


def add_noise(capture, seed, attitude_error_deg=0):
    """The attitude has both noise and a constant error of that size."""
    random = np.random.default_rng(seed)
    errors_deg = attitude_error_deg * random.normal((1, 0, 0), 0.4, (len(capture.times_s), 3))
    rotations = capture.rotations * Rotation.from_rotvec(errors_deg, degrees=True)
    depths_m = capture.depths_m * random.normal(1, 0.005, capture.depths_m.shape)
    return replace(capture, depths_m=depths_m, rotations=rotations)


@pytest.mark.parametrize(("is_bag", "rest_count"), [(True, 0), (False, 100)])
@pytest.mark.parametrize("part", PARTS)
def test_robot_in_view_is_omitted_and_the_room_is_kept(tmp_path, part, is_bag, rest_count):
    mesh, capture = create_boxes(*PARTS[part]), render_drive(rest_count=rest_count)
    rays = compute_pixel_rays(80, 60, INTRINSICS)
    part_m = MeshRayCaster(mesh.vertices, mesh.faces).cast(np.zeros(3), rays)[0].reshape(60, 80)
    capture = add_noise(replace(capture, depths_m=np.minimum(capture.depths_m, part_m)), 0)
    if is_bag:
        building = {"path": str(BagWriter(".mcap").add_robot(capture).write_bag(tmp_path))}
    else:
        building = write_tum(tmp_path, capture)
    world = open_world(building)
    frames, is_part = world.recording.frames, np.isfinite(part_m)
    assert (len(frames), world.building.warnings) == (80 + rest_count, ())
    assert np.abs(world.building.vertices[:, None] - ROOM).min(axis=(1, 2)).max() < 0.12
    for frame in frames[-1], frames.load_scout_frame(len(frames) - 1):
        assert not frame.depth[is_part].any()
        assert (frame.depth[~is_part] > 0).mean() > 0.98


@pytest.mark.parametrize("dropout", [0.3, 0.5, 0.7])
def test_robot_with_missing_readings_is_omitted(tmp_path, dropout):
    mesh, capture = create_boxes(*PARTS["bumper"]), render_drive()
    rays = compute_pixel_rays(80, 60, INTRINSICS)
    part_m = MeshRayCaster(mesh.vertices, mesh.faces).cast(np.zeros(3), rays)[0].reshape(60, 80)
    depths_m, is_part = np.minimum(capture.depths_m, part_m), np.isfinite(part_m)
    depths_m[is_part & (np.random.default_rng(1).random(depths_m.shape) < dropout)] = 0
    capture = add_noise(replace(capture, depths_m=depths_m), 0)
    frame = open_world(write_tum(tmp_path, capture)).recording.frames[-1]
    assert not frame.depth[is_part].any()
    assert (frame.depth[~is_part] > 0).mean() > 0.98


@pytest.mark.parametrize("attitude_error_deg", [0, 2, -2])
@pytest.mark.parametrize(("height_m", "pitch_rad"), [(0.12, 0), (0.5, 0), (0.3, 0.6), (1.2, 0.3)])
def test_floor_under_a_ground_robot_is_kept(tmp_path, height_m, pitch_rad, attitude_error_deg):
    capture = add_noise(render_drive(height_m, pitch_rad), 1, attitude_error_deg)
    keys = {"camera_mount": [0, 0, 0, 90, -90, 0], "time_offset_s": 0, "depth_scale": 5000}
    frames = open_world(write_tum(tmp_path, capture) | keys).recording.frames
    assert frames[3].depth.all()


@pytest.mark.parametrize("attitude_error_deg", [0, 1])
@pytest.mark.parametrize("yaw_deg", [0, 40, 90])
def test_wall_and_rail_beside_a_straight_track_are_kept(tmp_path, yaw_deg, attitude_error_deg):
    positions = np.column_stack([np.linspace(-5, 5, 60), np.zeros(60), np.full(60, 0.5)])
    cameras = Rotation.from_euler("Z", np.full((60, 1), yaw_deg), degrees=True) * OPTICAL_AXES
    mesh = create_boxes((-9, -0.4, 0, 9, 2, 2.5), (-9, 0.5, 0.7, 9, 0.53, 0.73))
    capture = render_mesh(mesh, render_capture(positions, cameras))
    capture = add_noise(capture, 2, attitude_error_deg)
    writer = BagWriter(".mcap").add_robot(capture, color=None)
    frames = open_world({"path": str(writer.write_bag(tmp_path))}).recording.frames
    assert len(frames) == 60
    np.testing.assert_array_equal(frames[30].depth > 0, capture.depths_m[30] > 0)
