"""One room gives the same map under any camera mount, world axes and shape of the tf tree."""

from copy import deepcopy

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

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

PORTRAIT = Rotation.from_euler("x", 90, degrees=True)


@pytest.mark.parametrize("world_frame", ["odom", "odom_ned", "map_aligned"])
@pytest.mark.parametrize(
    "mount",
    [
        PORTRAIT,
        Rotation.from_euler("y", 90, degrees=True),
        Rotation.from_euler("yz", [15, 90], degrees=True),
        *Rotation.random(3, rng=0),
    ],
)
def test_camera_mount_does_not_change_the_declared_up_axis(tmp_path, mount, world_frame):
    capture, bodies = create_flight(mount)
    axes = Rotation.from_euler("x", np.pi * (world_frame == "odom_ned"))
    recorded = capture.transform_world(axes)
    writer = add_body(create_writer(capture), recorded, axes * bodies, mount, world_frame)
    assert_has_poses(tmp_path, writer, capture)


def test_portrait_camera_that_only_pitches_needs_the_up_axis(tmp_path):
    bodies = Rotation.from_euler("y", 0.25 * np.sin(np.arange(40) / 2)[:, None])
    positions = create_flight(IDENTITY)[0].positions
    capture = render_capture(positions, bodies * PORTRAIT * OPTICAL_AXES)
    writer = add_body(create_writer(capture), capture, bodies, PORTRAIT)
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        open_world({"path": str(writer.write_bag(tmp_path))})


def test_portrait_camera_without_a_declaration_needs_the_up_axis(tmp_path):
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        open_world(write_tum(tmp_path, create_flight(PORTRAIT)[0]))


@pytest.mark.parametrize("latitude_deg", [0, 22, 60, -35])
def test_earth_frame_is_not_the_world(tmp_path, latitude_deg):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    axes = Rotation.from_euler("ZX", [204, 90 - latitude_deg], degrees=True)
    writer.add_transform("/tf_static", 0, "earth", "odom", axes.apply([0, 0, 6_371_000]), axes)
    assert_has_poses(tmp_path, writer, capture)


@pytest.mark.parametrize("parent", ["base_link", "camera"])
def test_odometry_of_a_sibling_or_child_frame_uses_the_static_transforms(tmp_path, parent):
    capture, bodies = create_flight(IDENTITY)
    writer, offset, turn = create_writer(capture), (0.1, 0, 0.5), Rotation.from_euler("z", 2)
    axes = OPTICAL_AXES.inv() if parent == "camera" else IDENTITY
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), OPTICAL_AXES)
    writer.add_transform("/tf_static", 0, parent, "lidar", axes.apply(offset), axes * turn)
    for time_s, position, body in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/odom", time_s, "lidar", position + body.apply(offset), body * turn)
    assert assert_has_poses(tmp_path, writer, capture).building.warnings == ()


def test_tf_of_another_robot_is_not_used(tmp_path):
    (capture, bodies), writer = create_flight(IDENTITY), BagWriter(".mcap")
    writer.add_images("/robot10/depth", "camera", capture.times_s, capture.depths_m, "16UC1")
    other = capture.transform_world(IDENTITY, (1, 2, 0))
    add_body(writer, other, bodies, PORTRAIT, namespace="/robot1")
    writer.add_transform("/robot1/tf", 0, "map", "odom", (5, 0, 0), IDENTITY)
    add_body(writer, capture, bodies, IDENTITY, namespace="/robot10")
    assert_has_poses(tmp_path, writer, capture)


def test_gimbal_joint_is_combined_with_the_pose_topic(tmp_path):
    joints = Rotation.from_euler("y", 0.3 * np.sin(np.arange(40) / 5)[:, None])
    capture, bodies = create_flight(joints)
    writer = create_writer(capture)
    for time_s, joint, *pose in zip(
        capture.times_s, joints, capture.positions, bodies, strict=True
    ):
        writer.add_transform("/tf", time_s, "base_link", "camera", (0, 0, 0), joint * OPTICAL_AXES)
        writer.add_pose("/local_position/pose", time_s, None, *pose)
    assert_has_poses(tmp_path, writer, capture)


def create_other_info(writer):
    info = deepcopy(writer.list_messages("/depth/camera_info")[0])
    info.header.frame_id, info.k[[0, 4]], info.p[[0, 5]] = "color", 55, 55
    return info


def test_camera_info_of_another_camera_is_refused(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    writer.messages.append((0, "/color/camera_info", create_other_info(writer)))
    writer.remove_topic("/depth/camera_info")
    with pytest.raises(ScenarioError, match="no calibrated camera_info that belongs"):
        open_world({"path": str(writer.write_bag(tmp_path))})


def test_shared_camera_info_topic_is_split_by_frame(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    writer.messages.append((capture.times_s[0], "/depth/camera_info", create_other_info(writer)))
    assert assert_has_poses(tmp_path, writer, capture).recording.frames[5].intrinsics[0] == 40


@pytest.mark.parametrize("index", [0, 17])
def test_damaged_image_affects_only_its_frame(tmp_path, index):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    writer.add_images("/color", "camera", capture.times_s, capture.colors, "rgb8; compressed jpeg")
    writer.list_messages("/depth/image_raw")[index].height = 0
    color = writer.list_messages("/color/image_raw/compressed")[17 - index]
    color.data = color.data[:300]
    world = assert_has_poses(tmp_path, writer, capture.select_frames(np.arange(40) != index))
    assert sum((frame.color == 128).all() for frame in world.recording.frames) == 1
    assert [text[:8] for text in world.building.warnings] == ["1 depth ", "1 frames"]


def test_missing_first_part_gets_a_warning(tmp_path):
    BagWriter(".bag").add_robot(create_flight(IDENTITY)[0]).write_bag(tmp_path, "part_1")
    assert "missing: part_0." in open_world({"path": str(tmp_path)}).building.warnings[0]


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


def test_own_camera_info_may_name_the_color_frame(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    writer.add_images("/color", "color", capture.times_s, capture.colors, "rgb8")
    writer.list_messages("/depth/camera_info")[0].header.frame_id = "color"
    assert_has_poses(tmp_path, writer, capture)


def test_single_bag_with_a_year_in_its_name_is_complete(tmp_path):
    BagWriter(".bag").add_robot(create_flight(IDENTITY)[0]).write_bag(tmp_path, "flight_2024")
    assert "missing" not in " ".join(open_world({"path": str(tmp_path)}).building.warnings)
