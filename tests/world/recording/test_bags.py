import sqlite3
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    INTRINSICS,
    OPTICAL_AXES,
    assert_shows_room,
    collect_scout_points,
    create_scenario,
    open_world,
    read_required_keys,
    render_capture,
    render_lap,
    write_tum,
)
from tilemesh.api import run_mission
from tilemesh.scenario.errors import ScenarioError

LAP = render_lap()


def open_bag(writer, directory, **keys):
    return open_world({"path": str(writer.write_bag(directory)), **keys})


@pytest.mark.parametrize(
    ("suffix", "depth", "color", "poses"),
    [
        (".bag", "16UC1", "bgr8", "tf"),
        (".bag", "32FC1; compressedDepth", "bgr8; compressed jpeg", "odom"),
        (".db3", "32FC1", "rgb8; compressed png", "pose"),
        (".db3", "mono16", None, "tf"),
        (".mcap", "16UC1; compressedDepth png", "rgb8", "odom"),
        (".mcap", "16UC1; compressed png", "rgb8", "tf"),
    ],
)
def test_bag_shows_the_room(tmp_path, suffix, depth, color, poses):
    world = open_bag(BagWriter(suffix).add_robot(LAP, depth, color, poses), tmp_path)
    assert_shows_room(world, has_color=color is not None)
    assert world.building.warnings == ()


def test_bag_gives_the_frames_of_its_tum_form(tmp_path):
    building = write_tum(tmp_path / "tum", LAP, 1000) | {"depth_scale": 1000}
    expected = collect_scout_points(open_world(building))
    actual = collect_scout_points(open_bag(BagWriter(".mcap").add_robot(LAP), tmp_path))
    np.testing.assert_allclose(actual[0], expected[0], atol=1e-4)
    np.testing.assert_array_equal(actual[1], expected[1])


@pytest.mark.parametrize("suffix", [".db3", ".mcap"])
def test_storage_file_opens_without_its_metadata(tmp_path, suffix):
    directory = BagWriter(suffix).add_robot(LAP).write_bag(tmp_path)
    (directory / "metadata.yaml").unlink()
    assert_shows_room(open_world({"path": str(next(directory.iterdir()))}))


def test_sqlite_bag_without_message_definitions_opens(tmp_path):
    path = next(BagWriter(".db3").add_robot(LAP).write_bag(tmp_path).glob("*.db3"))
    with closing(sqlite3.connect(path)) as database:
        database.executescript(
            "DROP TABLE message_definitions; UPDATE schema SET schema_version = 3"
        )
    assert_shows_room(open_world({"path": str(path)}))


def test_directory_of_split_bags_is_one_recording(tmp_path):
    writer = BagWriter(".bag").add_robot(LAP)
    writer.write_bag(tmp_path, "part_9", slice(100))
    writer.write_bag(tmp_path, "part_10", slice(100, None))
    assert_shows_room(open_world({"path": str(tmp_path)}))
    writer.write_bag(tmp_path, "second_robot")
    with pytest.raises(ScenarioError, match="simultaneous recordings"):
        open_world({"path": str(tmp_path)})


@pytest.mark.parametrize("poses", ["tf", "odom"])
def test_chain_includes_the_interpolated_correction_of_odometry(tmp_path, poses):
    velocity = np.array([0.02, 0.01, 0])
    drifted = replace(LAP, positions=LAP.positions - np.outer(np.arange(60) / 5, velocity))
    writer = BagWriter(".mcap").add_robot(drifted, poses=poses)
    for elapsed_s in np.arange(-0.5, 14, 2):
        pose = elapsed_s * velocity, Rotation.identity()
        writer.add_transform("/tf", LAP.times_s[0] + elapsed_s, "map", "odom", *pose)
    path = str(writer.write_bag(tmp_path))
    assert_shows_room(open_world({"path": path}))
    positions = open_world({"path": path, "world_frame": "odom"}).recording.frames.positions
    np.testing.assert_allclose(positions, drifted.positions, atol=1e-4)
    with pytest.raises(ScenarioError, match="one of: camera_link, base_link, odom, map"):
        open_world({"path": path, "world_frame": "earth"})


def test_planar_odometry_without_tf_needs_the_camera_mount(tmp_path):
    writer = BagWriter(".bag").add_robot(LAP, poses=None)
    writer.remove_topic("/tf_static")
    for time_s, position, rotation in zip(LAP.times_s, LAP.positions, LAP.rotations, strict=True):
        writer.add_pose("/odom", time_s, "base_link", position, rotation * OPTICAL_AXES.inv())
    building = {"path": str(writer.write_bag(tmp_path))}
    keys = read_required_keys(building)
    assert keys == {"camera_mount": [0] * 6}
    assert_shows_room(open_world(building | keys))


def test_separate_color_camera_is_registered_to_the_depth_camera(tmp_path):
    intrinsics, position = (50, 50, 79.5, 44.5), (0.1, 0, 0)
    rotation = Rotation.from_euler("y", 0.05)
    positions = LAP.positions + LAP.rotations.apply(position)
    colors = render_capture(positions, LAP.rotations * rotation, intrinsics=intrinsics).colors
    writer = BagWriter(".db3").add_robot(LAP, color=None)
    writer.add_images("/camera/color", "color", LAP.times_s, colors, "rgb8", intrinsics)
    writer.add_transform("/tf_static", 0, "camera_optical", "color", position, rotation)
    assert_shows_room(open_bag(writer, tmp_path))


@pytest.mark.parametrize("has_color_frames", [False, True])
def test_cameras_that_share_their_topics_keep_their_mounts_and_lenses(tmp_path, has_color_frames):
    writer = BagWriter(".mcap")
    for time_s, *pose in zip(LAP.times_s, LAP.positions, LAP.rotations, strict=True):
        writer.add_transform("/tf", time_s, "odom", "rig", *pose)
    for frame, angle_rad, intrinsics in ("a", 0.4, INTRINSICS), ("b", -2, (50, 50, 39.5, 29.5)):
        position, rotation = (0.1 * angle_rad, 0, 0), Rotation.from_euler("y", angle_rad)
        positions = LAP.positions + LAP.rotations.apply(position)
        capture = render_capture(positions, LAP.rotations * rotation, intrinsics=intrinsics)
        color_frame = frame + "_color" * has_color_frames
        for name in {frame, color_frame}:
            writer.add_transform("/tf_static", 0, "rig", name, position, rotation)
        writer.add_images("/depth", frame, LAP.times_s, capture.depths_m, "16UC1", intrinsics)
        writer.add_images("/color", color_frame, LAP.times_s, capture.colors, "rgb8", intrinsics)
    world = open_bag(writer, tmp_path)
    assert_shows_room(world, frame_count=120)
    assert world.building.warnings == ()


def test_topics_of_two_robots_are_listed_and_can_be_selected(tmp_path):
    writer = BagWriter(".mcap")
    for prefix, selection in ("a/", slice(30)), ("b/", slice(30, None)):
        capture = replace(LAP.select_frames(selection), times_s=LAP.times_s[:30])
        writer.add_robot(capture, poses="odom", prefix=prefix)
    path = str(writer.write_bag(tmp_path))
    topics = ["/a/camera/depth/image_raw", "/b/camera/depth/image_raw"]
    for keys in {}, {"depth_topic": "/depth"}:
        with pytest.raises(ScenarioError, match=f"depth_topic to one of: {', '.join(topics)}"):
            open_world({"path": path, **keys})
    assert_shows_room(open_world({"path": path, "depth_topic": topics}))


@pytest.mark.parametrize(
    ("topic", "message"),
    [
        ("/tf", "has no poses"),
        ("/camera/depth/camera_info", "set building.intrinsics"),
        ("/camera/depth/image_raw", "its topics are: /camera/depth/camera_info, /tf"),
    ],
)
def test_missing_topic_is_named(tmp_path, topic, message):
    writer = BagWriter(".bag").add_robot(LAP, color=None)
    writer.remove_topic(topic)
    with pytest.raises(ScenarioError, match=message):
        open_bag(writer, tmp_path)


def test_swarm_maps_a_bag_and_a_directory_together(tmp_path):
    building = write_tum(tmp_path / "tum", LAP.select_frames(slice(20)))
    bag_path = BagWriter(".db3").add_robot(LAP.select_frames(slice(20, None))).write_bag(tmp_path)
    building["path"] = [building["path"], str(bag_path)]
    world = open_world(building, swarm={"drones": 5})
    assert [len(run) for run in world.recording.scout_frames.values()] == [16, 32]
    assert_shows_room(world)
    with pytest.raises(ScenarioError, match="2 recordings need one scout each"):
        open_world(building, swarm={"drones": 4})
    report = run_mission(create_scenario(building, sensor={}), tmp_path / "run").report
    assert report.is_clean
    assert min(report.precision_min, report.recall_min) >= 0.9
