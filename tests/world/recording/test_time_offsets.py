"""Noise in the poses is no time offset, and a true one is found at a constant rate of turn."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.recording import walks
from testbed.world.recording.bag_poses import compute_body_poses, read_inferred_keys
from testbed.world.recording.captures import OPTICAL_AXES, open_world, render_capture, write_tum


def compute_camera_poses(times_s):
    rotations = Rotation.from_euler("z", 1.2 * times_s[:, None] + 0.1) * OPTICAL_AXES
    return compute_body_poses(times_s)[0], rotations


def infer_keys(directory, seed, pose_noise, lag_s):
    random, times_s = np.random.default_rng(seed), np.arange(-1, 13, 0.05)
    capture = render_capture(*compute_camera_poses(np.arange(60) / 5))
    capture.depths_m *= random.normal(1, 0.01, capture.depths_m.shape)
    building = write_tum(directory, capture)
    positions, rotations = compute_camera_poses(times_s)
    shifts_m, turns_rad = random.normal(0, pose_noise, (2, *positions.shape))
    quaternions = (Rotation.from_rotvec(turns_rad) * rotations).as_quat()
    columns = [times_s + capture.times_s[0] - lag_s, positions + shifts_m, quaternions]
    np.savetxt(directory / "groundtruth.txt", np.column_stack(columns), "%.6f")
    return read_inferred_keys(open_world(building))


@pytest.mark.parametrize("seed", range(8))
def test_noisy_poses_get_no_time_offset(tmp_path, seed):
    assert infer_keys(tmp_path, seed, pose_noise=0.01, lag_s=0) == {}


@pytest.mark.parametrize("lag_s", [-0.05, 0.07])
def test_time_offset_is_found_at_a_constant_rate_of_turn(tmp_path, lag_s):
    keys = infer_keys(tmp_path, 0, pose_noise=0, lag_s=lag_s)
    assert keys == {"time_offset_s": pytest.approx(-lag_s, abs=0.015)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it moves the map by under 0.1 m")
def test_time_offset_of_15_ms_is_found(tmp_path):
    assert "time_offset_s" in infer_keys(tmp_path, 0, pose_noise=0, lag_s=0.015)


@pytest.mark.parametrize("seed", [0, 3])
@pytest.mark.parametrize("pose_noise", [0, 0.015])
def test_inferred_time_offset_is_near_the_true_one(tmp_path, pose_noise, seed):
    times_s = np.arange(-1, 21, 1 / 30)
    capture = render_capture(*walks.compute_camera_poses(np.arange(100) / 5))
    building = write_tum(tmp_path, capture)
    positions, rotations = walks.compute_camera_poses(times_s - 0.2)
    shifts_m, turns_rad = np.random.default_rng(seed).normal(0, pose_noise, (2, *positions.shape))
    quaternions = (Rotation.from_rotvec(turns_rad) * rotations).as_quat()
    columns = [times_s + capture.times_s[0], positions + shifts_m, quaternions]
    np.savetxt(tmp_path / "groundtruth.txt", np.column_stack(columns), "%.6f")
    offset_s = read_inferred_keys(open_world(building)).get("time_offset_s")
    assert offset_s in (None, pytest.approx(0.2, abs=0.1))


def compute_level_poses(times_s):
    angles_rad = times_s * np.pi / 10
    columns = 4 + 1.8 * np.cos(angles_rad), 3 + 1.2 * np.sin(angles_rad), np.full_like(times_s, 1.2)
    return np.column_stack(columns), walks.compute_camera_poses(times_s)[1]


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
