"""Recordings that resemble another kind of input are read correctly or refused."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.axes import TIMES_S, TO_Y_UP, assert_has_heights
from testbed.world.recording.bag_flights import (
    IDENTITY,
    add_body,
    assert_has_poses,
    create_flight,
    create_writer,
)
from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import OPTICAL_AXES, open_world, render_capture, write_tum
from tilemesh.scenario.errors import ScenarioError


def test_y_up_bag_without_a_turn_needs_the_up_axis(tmp_path):
    bodies = Rotation.from_euler("z", 0.08 * np.sin(TIMES_S)[:, None])
    capture = render_capture(create_flight(IDENTITY)[0].positions, bodies * OPTICAL_AXES)
    recorded, flip = capture.transform_world(TO_Y_UP), Rotation.from_euler("x", np.pi)
    mount = flip * OPTICAL_AXES.inv()
    writer = add_body(create_writer(capture), recorded, recorded.rotations * flip, mount)
    keys = {"path": str(writer.write_bag(tmp_path))}
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        open_world(keys)
    assert_has_heights(open_world({**keys, "up_axis": "y"}), capture)


def test_repeated_static_frame_does_not_exclude_the_only_robot(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    local = capture.transform_world(IDENTITY, (-4, -3, 0))
    writer = add_body(create_writer(capture), local, bodies, IDENTITY, namespace="/drone")
    writer.add_transform("/drone/tf", 0, "map", "odom", (4, 3, 0), IDENTITY)
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), OPTICAL_AXES)
    for time_s, *pose in zip(local.times_s, local.positions, bodies, strict=True):
        writer.add_pose("/drone/odom", time_s, "base_link", *pose)
    assert_has_poses(tmp_path, writer, capture)


def test_global_odometry_beside_namespaced_tf_needs_the_pose_topic(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    other = capture.transform_world(IDENTITY, (1, 2, 0))
    writer = add_body(create_writer(capture), other, bodies, IDENTITY, namespace="/robot2")
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), OPTICAL_AXES)
    for time_s, *pose in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/odom", time_s, "base_link", *pose)
    keys = {"path": str(writer.write_bag(tmp_path))}
    with pytest.raises(ScenarioError, match=r"set building\.pose_topic"):
        open_world(keys)
    frames = open_world({**keys, "pose_topic": "/odom"}).recording.frames
    np.testing.assert_allclose(frames.positions, capture.positions, atol=1e-3)


def test_short_tracked_flight_ignores_the_setpoint_topic(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    capture = render_capture(capture.positions * 0.18 + (3, 2.5, 1.2), capture.rotations)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY, "vicon")
    for time_s, position, body in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/setpoint", time_s, None, position + 1, body)
    assert_has_poses(tmp_path, writer, capture)


@pytest.mark.parametrize(("axes", "climb_m"), [(TO_Y_UP, 0), (IDENTITY, 1.2)])
def test_upright_camera_that_pitches_keeps_its_up_axis(tmp_path, axes, climb_m):
    t = TIMES_S
    positions = np.column_stack([1.5 + 0.25 * t, 3 + 0.2 * np.sin(t / 2), 1 + climb_m * t / 20])
    bodies = Rotation.from_euler("ZY", np.column_stack([0.07 * np.sin(1.3 * t), 0.26 * np.sin(t)]))
    capture = render_capture(positions, bodies * OPTICAL_AXES)
    assert_has_heights(open_world(write_tum(tmp_path, capture.transform_world(axes))), capture)


def test_own_camera_info_may_name_the_color_frame(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    writer.add_images("/color", "color", capture.times_s, capture.colors, "rgb8")
    writer.list_messages("/depth/camera_info")[0].header.frame_id = "color"
    assert_has_poses(tmp_path, writer, capture)


def test_single_bag_with_a_year_in_its_name_is_complete(tmp_path):
    BagWriter(".bag").add_robot(create_flight(IDENTITY)[0]).write_bag(tmp_path, "flight_2024")
    assert "missing" not in " ".join(open_world({"path": str(tmp_path)}).building.warnings)
