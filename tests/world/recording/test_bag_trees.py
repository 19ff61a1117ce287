"""A tf tree whose world is a child of the body, and one with a long joint."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_flights import (
    IDENTITY,
    assert_has_poses,
    create_flight,
    create_writer,
)
from testbed.world.recording.captures import OPTICAL_AXES, open_world
from tilemesh.scenario.errors import ScenarioError


@pytest.mark.parametrize("world_frame", ["odom", "vision", "map"])
def test_world_frame_may_be_a_descendant_of_the_body(tmp_path, world_frame):
    capture, bodies = create_flight(IDENTITY)
    writer = create_writer(capture)
    writer.add_transform("/tf_static", 0, "body", "camera", (0, 0, 0), OPTICAL_AXES)
    child, shift = ("odom", (2, -1, 0)) if world_frame == "map" else (world_frame, (0, 0, 0))
    if world_frame == "map":
        writer.add_transform("/tf_static", 0, "odom", "map", shift, IDENTITY)
    for time_s, position, body in zip(capture.times_s, capture.positions, bodies, strict=True):
        inverse_pose = body.inv().apply(-(position + shift)), body.inv()
        writer.add_transform("/tf", time_s, "body", child, *inverse_pose)
    assert_has_poses(tmp_path, writer, capture, world_frame=world_frame)
    (directory := tmp_path / "default").mkdir()
    with pytest.raises(ScenarioError, match=r"building\.world_frame"):
        open_world({"path": str(writer.write_bag(directory))})


@pytest.mark.parametrize("range_m", [0.6, 1.4])
def test_mast_on_the_base_is_a_joint(tmp_path, range_m):
    capture, bodies = create_flight(Rotation.identity(40))
    writer = create_writer(capture)
    lifts = np.outer(range_m * (1 - np.cos(np.arange(40) / 6)) / 2, (0, 0, 1))
    for index, time_s in enumerate(capture.times_s):
        writer.add_transform("/tf", time_s, "base_link", "camera", lifts[index], OPTICAL_AXES)
        writer.add_pose(
            "/pose", time_s, None, capture.positions[index] - lifts[index], bodies[index]
        )
    assert_has_poses(tmp_path, writer, capture)


def test_gimbal_is_no_tracker_if_the_world_is_a_child_of_the_body(tmp_path):
    joints = Rotation.from_euler("y", 0.3 * np.sin(np.arange(40) / 5)[:, None])
    capture, bodies = create_flight(joints)
    writer = create_writer(capture)
    for index, time_s in enumerate(capture.times_s):
        inverse = bodies[index].inv()
        writer.add_transform(
            "/tf", time_s, "body", "camera", (0, 0, 0), joints[index] * OPTICAL_AXES
        )
        writer.add_transform("/tf", time_s, "body", "rotor", (0, 0.2, 0), inverse)
        position = inverse.apply(-capture.positions[index])
        writer.add_transform("/tf", time_s, "body", "odom", position, inverse)
    path = str(writer.write_bag(tmp_path))
    for keys in ({}, {"world_frame": "rotor"}):
        with pytest.raises(ScenarioError, match=r"building\.world_frame"):
            open_world({"path": path, **keys})
    (directory := tmp_path / "odom").mkdir()
    assert_has_poses(directory, writer, capture, world_frame="odom")


def test_long_arm_beside_a_pose_topic_needs_the_key(tmp_path):
    capture, bodies = create_flight(Rotation.identity(40))
    writer, angles_rad = create_writer(capture), np.arange(40) / 10
    reaches = 0.8 * np.column_stack([np.sin(angles_rad), 0 * angles_rad, np.cos(angles_rad)])
    positions = capture.positions - bodies.apply(reaches)
    for index, time_s in enumerate(capture.times_s):
        writer.add_transform("/tf", time_s, "base_link", "camera", reaches[index], OPTICAL_AXES)
        writer.add_pose("/pose", time_s, None, positions[index], bodies[index])
    with pytest.raises(ScenarioError, match=r"set building\.pose_topic"):
        open_world({"path": str(writer.write_bag(tmp_path))})
    (directory := tmp_path / "topic").mkdir()
    assert_has_poses(directory, writer, capture, pose_topic="/pose")
