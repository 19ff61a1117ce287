"""An input that is turned or moved keeps its own coordinates in keys and in a LAS export."""

import json

import laspy
import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.houses import create_house, create_world, write_mesh
from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    ROOM,
    create_scenario,
    read_required_keys,
    render_capture,
    render_lap,
    write_tum,
)
from testbed.world.recording.walks import compute_camera_poses
from tilemesh import api
from tilemesh.viewer.exports import export_map


def test_las_of_a_levelled_recording_has_the_axes_of_its_poses(tmp_path):
    capture = render_lap(pitch_rad=-0.35)
    origin, axes = capture.positions[0], capture.rotations[0]
    recorded = capture.transform_world(axes.inv(), -axes.inv().apply(origin))
    building = write_tum(tmp_path / "scan", recorded)
    scenario = create_scenario(building | read_required_keys(building), sensor={}, duration_s=6)
    api.run_mission(scenario, tmp_path / "run")
    export_map(tmp_path / "run", tmp_path / "map.las")
    points = axes.apply(np.array(laspy.read(tmp_path / "map.las").xyz)) + origin
    assert np.quantile(np.abs(points[:, None] - ROOM).min(axis=(1, 2)), 0.9) < 0.15


def test_keys_of_a_mesh_with_a_zone_prefix_are_in_its_coordinates(tmp_path):
    offset, bounds = np.array([32_691_000, 5_336_000, 0]), [[-1, -1, 0], [20, 14, 8]]
    world = create_world(
        write_mesh(tmp_path / "house.obj", create_house().apply_translation(offset)),
        f"building.search_bounds={(bounds + offset).tolist()}",
        f"building.entrance={np.add(offset, (2, 2, 1)).tolist()}",
    )
    assert (world.search_bounds[1], world.building.entrance) == ((20, 14, 8), (2, 2, 1))


@pytest.mark.parametrize("kind", ["mesh", "recording"])
def test_run_of_a_release_that_inferred_another_up_axis_is_scored_again(tmp_path, kind):
    if kind == "mesh":
        building = {"kind": kind, "path": str(write_mesh(tmp_path / "house.obj", create_house()))}
    else:
        building = write_tum(tmp_path / "scan", render_lap())
    assert_is_scored_without_key(tmp_path, building | {"scale": 1}, "up_axis", "y")


def assert_is_scored_without_key(tmp_path, building, key, value, notes=()):
    """The run is flown with `key`, and stored without it or a `building_digest`."""
    scenario = create_scenario(building | {key: value}, sensor={}, duration_s=3)
    expected = api.run_mission(scenario, tmp_path / "run").report
    paths = tmp_path / "run/scenario.json", tmp_path / "run/run.json"
    stored_scenario, run = documents = [json.loads(path.read_text()) for path in paths]
    stored_scenario["building"][key] = run["building_digest"] = None
    for path, document in zip(paths, documents, strict=True):
        path.write_text(json.dumps(document))
    if notes:
        path = tmp_path / "run/report.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"notes": notes}))
    report = api.evaluate_mission(tmp_path / "run").report
    assert report.reference_point_count == expected.reference_point_count
    assert report.recall_min == expected.recall_min


@pytest.mark.parametrize("offset_s", [0.0, 0.23])
def test_run_of_a_release_that_fitted_another_time_offset_is_scored_again(tmp_path, offset_s):
    capture = render_capture(*compute_camera_poses(np.arange(100) / 5))
    building = write_tum(tmp_path / "scan", capture)
    times_s = np.arange(-1, 21, 1 / 30)
    positions, rotations = compute_camera_poses(times_s)
    rows = np.column_stack([capture.times_s[0] + times_s + 0.2, positions, rotations.as_quat()])
    np.savetxt(tmp_path / "scan/groundtruth.txt", rows, fmt="%.6f")
    notes = [f"the frames agree with building.time_offset_s = {offset_s:.3f}: assuming so"]
    assert_is_scored_without_key(
        tmp_path, building, "time_offset_s", offset_s, notes if offset_s else []
    )
    api.evaluate_mission(tmp_path / "run")  # The replaced report must suffice too.


def test_run_of_a_release_that_used_another_camera_info_is_scored_again(tmp_path):
    writer = BagWriter(".mcap").add_robot(render_lap())
    writer.remove_topic("/camera/depth/camera_info")
    writer.list_messages("/camera/color/camera_info")[0].header.frame_id = "color"
    building = {"path": str(writer.write_bag(tmp_path))}
    assert_is_scored_without_key(
        tmp_path, building, "camera_info_topic", "/camera/color/camera_info"
    )


def test_run_of_a_release_that_followed_other_transforms_is_scored_again(tmp_path):
    writer, axes = BagWriter(".mcap").add_robot(render_lap()), Rotation.from_euler("x", 0.5)
    writer.add_transform("/tf_static", 0, "earth", "odom", axes.apply([0, 0, 6_371_000]), axes)
    building = {"path": str(writer.write_bag(tmp_path)), "up_axis": "z"}
    assert_is_scored_without_key(tmp_path, building, "world_frame", "earth")
