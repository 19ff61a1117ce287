"""A run whose recording an earlier release read without keys is scored as it was flown."""

import json

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    OPTICAL_AXES,
    create_scenario,
    read_required_keys,
    render_lap,
    write_tum,
)
from tilemesh import api
from tilemesh.evaluation.flown_world import rebuild_world
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import build_world


def write_slam_world(directory):
    capture = render_lap(pitch_rad=-0.35)
    axes = capture.rotations[0].inv()
    capture = capture.transform_world(axes, -axes.apply(capture.positions[0]))
    keys = {"up_direction": axes.apply((0, 0, 1)).tolist(), "depth_scale": 1000, "time_unit": "ns"}
    return write_tum(directory, capture, 1000, time_scales=(1e9,) * 3), keys


def write_tilted_world(directory):
    tilt = Rotation.from_euler("y", 4, degrees=True)
    building = write_tum(directory, render_lap().transform_world(tilt, (80, 0, 0)))
    return building, {"up_direction": tilt.apply((0, 0, 1)).tolist()}


def write_bag_without_mount(directory):
    capture = render_lap()
    writer = BagWriter(".mcap")
    writer.add_images("/depth", "camera", capture.times_s, capture.depths_m, "16UC1")
    bodies = capture.rotations * OPTICAL_AXES.inv()
    for time_s, *pose in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/odom", time_s, "base_link", *pose)
    building = {"path": str(writer.write_bag(directory))}
    return building, read_required_keys(building)


@pytest.mark.parametrize(
    ("write_input", "has_digest"),
    [
        (write_slam_world, True),
        (write_slam_world, False),
        (write_tilted_world, True),
        (write_bag_without_mount, True),
    ],
)
def test_run_without_the_keys_gives_the_flown_frames(tmp_path, write_input, has_digest):
    building, keys = write_input(tmp_path)
    scenario = create_scenario(building | keys, sensor={}, duration_s=2)
    api.run_mission(scenario, tmp_path / "run")
    paths = tmp_path / "run/scenario.json", tmp_path / "run/run.json"
    stored_scenario, run = documents = [json.loads(path.read_text()) for path in paths]
    stored_scenario["building"] |= dict.fromkeys(keys)
    run["building_digest"] = run["building_digest"] if has_digest else None
    for path, document in zip(paths, documents, strict=True):
        path.write_text(json.dumps(document))
    actual, expected = rebuild_world(RunDirectory(tmp_path / "run")), build_world(scenario)
    np.testing.assert_allclose(
        actual.recording.frames.positions, expected.recording.frames.positions, atol=1e-3
    )
