"""Irregular transforms, unknown camera mounts, and clocks that differ."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_flights import add_body
from testbed.world.recording.bag_poses import (
    LAP,
    START_S,
    read_inferred_keys,
    render_flight,
    write_flight,
)
from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    OPTICAL_AXES,
    assert_shows_room,
    open_world,
    read_required_keys,
    render_capture,
    write_tum,
)
from tilemesh.camera.trajectory import IDENTITY_POSE, interpolate_poses
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.scenario.errors import ScenarioError


@pytest.mark.parametrize(
    ("poses", "mount", "lag_s"),
    [
        ("/odom", (0.12, 0, 0.05, 0, 15, 0), 0),
        ("/tf", (-0.2, 0.1, 0, 0, 35, 160), 0),
        ("/tf", (0, 0.1, -0.1, 5, -20, -70), 0.2),
    ],
)
def test_missing_mount_is_inferred_or_requested(tmp_path, poses, mount, lag_s):
    building = write_flight(tmp_path, mount, poses, lag_s=lag_s)
    world = open_world(building)
    assert_shows_room(world, has_color=False)
    assert world.building.warnings == ()
    keys = read_inferred_keys(world)
    assert keys["camera_mount"] == pytest.approx(mount, abs=0.11)
    assert keys.get("time_offset_s", 0) == pytest.approx(-lag_s, abs=0.005)
    world = open_world({**building, "camera_mount": mount, "time_offset_s": -lag_s})
    assert_shows_room(world, has_color=False)
    assert (read_inferred_keys(world), world.building.warnings) == ({}, ())


@pytest.mark.parametrize("lag_s", [0.15, -0.6, 3, -111.7, 20 - START_S])
def test_time_offset_is_inferred(tmp_path, lag_s):
    mount = 0.1, 0, 0, 0, 10, 0
    world = open_world(write_flight(tmp_path, mount, has_static=True, lag_s=lag_s))
    assert_shows_room(world, has_color=False)
    assert read_inferred_keys(world) == {"time_offset_s": pytest.approx(-lag_s, abs=0.005)}


def test_time_offset_is_inferred_from_noisy_depth(tmp_path):
    world = open_world(write_flight(tmp_path, (0,) * 6, has_static=True, lag_s=0.1, noise=0.01))
    assert read_inferred_keys(world) == {"time_offset_s": pytest.approx(-0.1, abs=0.01)}


def test_mount_of_a_tum_directory_is_inferred(tmp_path):
    mount = 0.2, 0, 0.1, 0, 12, 0
    poses = render_flight((0,) * 6).poses
    world = open_world(write_tum(tmp_path, render_flight(mount), poses=poses))
    assert_shows_room(world)


def test_clocks_that_the_frames_cannot_relate_need_the_key(tmp_path):
    capture = LAP.select_frames(slice(6))
    writer = BagWriter(".mcap").add_robot(capture, color=None)
    for image in writer.list_messages("/camera/depth/image_raw"):
        image.header.stamp.sec -= 100
    building = {"path": str(writer.write_bag(tmp_path))}
    with pytest.raises(ScenarioError, match=r"Set building\.time_offset_s"):
        open_world(building)
    frames = open_world({**building, "time_offset_s": 100}).recording.frames
    np.testing.assert_allclose(frames.positions, capture.positions, atol=1e-4)


@pytest.mark.parametrize("lag_s", [0, 0.15])
def test_map_from_frames_that_contradict_each_other_is_not_usable(tmp_path, lag_s):
    building = write_flight(tmp_path, (0,) * 6, has_static=True, lag_s=lag_s)
    world = open_world({**building, "time_offset_s": 0})
    measures = [failure.measure for failure in Scorer(world).score_map(0).failures]
    assert ("frame_conflict_share" in measures) == bool(lag_s)
    assert any("not usable" in warning for warning in world.building.warnings) == bool(lag_s)


@pytest.mark.parametrize(
    "corrections_m",
    [
        {0: 0.3, 1: 0},
        {0.5: 0, 0.6: 0.01, 0.7: 0.3, 0.8: 0.31, 7: -0.4, 7.1: 0},
    ],
    ids=["back-to-identity", "irregular"],
)
def test_correction_of_odometry_is_never_lost_tracking(tmp_path, corrections_m):
    times_s, shifts_m = START_S + np.array([*corrections_m]), np.array([*corrections_m.values()])
    indices = (np.searchsorted(times_s, LAP.times_s, "right") - 1).clip(min=0)
    positions = LAP.positions - np.outer(shifts_m[indices], [1, 0, 0])
    writer = BagWriter(".mcap").add_robot(replace(LAP, positions=positions))
    for time_s, shift_m in zip(times_s, shifts_m, strict=True):
        writer.add_transform("/tf", time_s, "map", "odom", (shift_m, 0, 0), Rotation.identity())
    world = open_world({"path": str(writer.write_bag(tmp_path))})
    assert_shows_room(world)
    assert world.building.warnings == ()


def test_tracker_may_pass_through_the_identity_but_not_jump_to_it():
    times_s = np.arange(10) / 10
    samples = np.column_stack([times_s, np.tile(IDENTITY_POSE, (10, 1))])
    samples[:, 1] = [-0.6, -0.4, -0.2, 0, 0.2, 0.4, 0.6, 0.8, 0, 0]
    is_lost = np.isnan(interpolate_poses(samples, times_s)[:, 0])
    assert np.flatnonzero(is_lost).tolist() == [8, 9]


def write_straight_flight(directory, has_static=False, lag_s=0):
    """The body keeps its attitude and its speed. The camera looks 20 degrees down."""
    positions = np.linspace((1, 3, 1.4), (5, 3, 1.4), 30)
    bodies, mount = Rotation.identity(30), Rotation.from_euler("y", 20, degrees=True)
    capture = render_capture(positions, bodies * mount * OPTICAL_AXES)
    writer = add_body(BagWriter(".mcap"), capture, bodies, mount)
    writer.add_images("/depth", "camera", capture.times_s + lag_s, capture.depths_m, "16UC1")
    writer.messages = [(t - lag_s * ("depth" in name), name, m) for t, name, m in writer.messages]
    if not has_static:
        writer.remove_topic("/tf_static")
    return {"path": str(writer.write_bag(directory))}


def test_missing_mount_that_a_straight_flight_does_not_determine_is_refused(tmp_path):
    assert "camera_mount" in read_required_keys(write_straight_flight(tmp_path))


def test_clock_offset_that_a_steady_flight_does_not_determine_is_refused(tmp_path):
    keys = read_required_keys(write_straight_flight(tmp_path, has_static=True, lag_s=100))
    assert keys == {"time_offset_s": pytest.approx(-100, abs=1)}
