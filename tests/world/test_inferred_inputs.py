"""Noisy poses must not change a recording's geometry."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.axes import assert_has_heights
from testbed.world.recording.bag_poses import read_inferred_keys
from testbed.world.recording.captures import open_world, render_capture, write_tum
from testbed.world.recording.walks import compute_camera_poses, render_straight_walk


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
