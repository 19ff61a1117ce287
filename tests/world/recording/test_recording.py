import json
import re

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from testbed.sample_data import get_sample_path
from testbed.world.recording.captures import open_world
from testbed.world.recording.tum_directory import BUILDING, write_recording
from tilemesh.api import evaluate_mission, run_mission
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.inspection.checks import check_mission
from tilemesh.world.raycast import RayCaster
from tilemesh.world.recording.tum import TumSource
from tilemesh.world.sensor.camera import unproject_frame
from tilemesh.world.world import build_world

INDEX_FILES = ["rgb.txt", "depth.txt", "groundtruth.txt"]


@pytest.fixture
def scenario_path(tmp_path):
    return write_recording(tmp_path)


def get_frame_index(frame):
    return round((frame.position[1] - 2) * 10)


def list_scout_frames(world):
    return [
        [world.render_frame(node_id, index) for index in range(len(world.get_frame_times(node_id)))]
        for node_id in (4, 5, 6)
    ]


def summarize_index(directory):
    source = TumSource(directory, load_scenario(directory / "scenario.toml").building)
    poses = source.compute_body_poses(source.times_s)
    indices = np.flatnonzero(np.isfinite(poses[:, 0]))
    images = [decode() for decode in source.read_images(indices)]
    return [
        (hash(image.depth.tobytes()), hash(image.color.tobytes()), pose.tolist())
        for image, pose in zip(images, poses[indices], strict=True)
    ]


def test_every_fifth_frame_is_held_out_and_the_rest_are_divided_into_runs(scenario_path):
    world = build_world(load_scenario(scenario_path))
    runs = [[get_frame_index(frame) for frame in run] for run in list_scout_frames(world)]
    assert [get_frame_index(frame) for frame in world.held_out_frames] == [4, 9, 14, 19]
    assert runs == [[0, 1, 2, 3, 5, 6], [7, 8, 10, 11, 12], [13, 15, 16, 17, 18]]
    assert world.create_mission_plan(b"key").replica_count == 3
    assert world.grid.cell_m == 0.25
    assert [*check_mission(world), *world.building.warnings] == []


def test_resized_frames_lie_on_the_recorded_surface_within_range(scenario_path):
    world = build_world(load_scenario(scenario_path))
    frame = list_scout_frames(world)[1][0]
    offsets = unproject_frame(frame)[0] - frame.position
    assert frame.depth.shape == (24, 32)
    assert np.isinf(frame.depth).any()
    assert np.linalg.norm(offsets, axis=1).max() <= 6
    assert np.quantile(abs(RayCaster(BUILDING).cast(frame.position, offsets)[0] - 1), 0.99) < 1e-3


@pytest.mark.parametrize(
    "rewrite",
    [
        lambda text: "\ufeff" + text,
        lambda text: text.replace("\n", "\r\n"),
        lambda text: text.replace("\n", "\r"),
        lambda text: text.replace(" ", "\t"),
        lambda text: text.replace(" ", ","),
        lambda text: text.replace("\n", "  \n\n "),
        lambda text: text.replace("/", "\\"),
        lambda text: text.rstrip(),
        lambda text: "\n".join(reversed(text.splitlines())),
        lambda text: text + text,
        lambda text: "timestamp value\n" + text,
        lambda text: re.sub(r"\.(?=\d)", ",", text),
        lambda text: re.sub(r"\.(?=\d)", ",", text).replace(" ", ";"),
    ],
    ids=[
        "bom",
        "crlf",
        "cr",
        "tabs",
        "commas",
        "blanks",
        "backslash",
        "no-newline",
        "reversed",
        "repeated",
        "header",
        "decimal-commas",
        "semicolons",
    ],
)
def test_index_files_read_the_same_however_they_are_saved(scenario_path, rewrite):
    directory = scenario_path.parent
    expected = summarize_index(directory)
    for name in INDEX_FILES:
        (directory / name).write_bytes(rewrite((directory / name).read_text()).encode())
    assert len(expected) == 20
    assert summarize_index(directory) == expected


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("groundtruth.txt", "1 0 0 0 0 0 1", "groundtruth.txt, line 1: expected the 8 numbers"),
        ("groundtruth.txt", "#\n1 0 0 x 0 0 0 1", "line 2: expected a number, got 'x'"),
        ("groundtruth.txt", "1 0 0 0 0 0 0 2", "the quaternion's norm is 2"),
        ("groundtruth.txt", "1 0 0 0 0 0 0 0", "no depth image has a tracked pose"),
        ("groundtruth.txt", "1 0 0 0 0 0 0 1", "and the poses 1.000 to 1.000 s"),
        ("groundtruth.txt", "n/a 0.5 0 0 0 0 0 1", "line 1: expected a number"),
        ("depth.txt", "# nothing", "depth.txt has no entries"),
        ("rgb.txt", "1 a.png\nx b.png", "rgb.txt, line 2: expected a number"),
        ("rgb.txt", "1305031453.011", "rgb.txt, line 1: expected 'timestamp filename'"),
        ("depth/3.png", "truncated", "cannot read the image"),
        ("rgb/3.png", None, "3.png"),
        ("groundtruth.txt", None, "groundtruth.txt"),
    ],
)
def test_bad_recording_names_the_cause(scenario_path, name, content, message):
    path = scenario_path.parent / name
    path.unlink()
    if content:
        path.write_text(content)
    with pytest.raises(ScenarioError, match=re.escape(message)):
        build_world(load_scenario(scenario_path))


@pytest.mark.parametrize("pose", ["NaN NaN NaN NaN NaN NaN NaN", "0 0 0 0 0 0 0"])
def test_tracking_gap_skips_its_frame_alone(scenario_path, pose):
    directory = scenario_path.parent
    expected = summarize_index(directory)[1:]
    lines = (directory / "groundtruth.txt").read_text().splitlines()
    lines[1:3] = [f"{line.split()[0]} {pose}" for line in lines[1:3]]
    (directory / "groundtruth.txt").write_text("\n".join(lines))
    assert summarize_index(directory) == expected
    assert "1 of 20 depth" in build_world(load_scenario(scenario_path)).building.warnings[0]


def test_eight_bit_depth_is_refused(scenario_path):
    Image.new("L", (96, 72), 100).save(scenario_path.parent / "depth" / "0.png")
    with pytest.raises(ScenarioError, match="16-bit"):
        build_world(load_scenario(scenario_path))


def test_frame_limit_is_enforced(scenario_path, monkeypatch):
    monkeypatch.setattr("tilemesh.world.recording.tum.MAX_FRAME_COUNT", 19)
    with pytest.raises(ScenarioError, match="limit of 19 images"):
        build_world(load_scenario(scenario_path))


@pytest.mark.parametrize(
    ("override", "warning"),
    [
        ("swarm.drones=30", "8 scouts get no frame"),
        ("duration_s=1", "11 frames are not mapped"),
        ("duration_s=1", "The first sweep ends at"),
    ],
)
def test_inspection_names_a_wrong_setting(scenario_path, override, warning):
    world = build_world(load_scenario(scenario_path, [override]))
    assert any(warning in text for text in (*check_mission(world), *world.building.warnings))


@pytest.mark.parametrize("intrinsics", [None, (15, 15, 47.5, 35.5), (48, 48, 200, 35.5)])
def test_missing_or_wrong_intrinsics_are_refused(scenario_path, intrinsics):
    with pytest.raises(ScenarioError, match=r"building\.intrinsics"):
        open_world({"path": str(scenario_path.parent), "intrinsics": intrinsics})


def test_sample_recording_is_consistent(scenario_path):
    overrides = [
        f"building.path={get_sample_path('rgbd/rgbd_dataset_freiburg1_desk')}",
        "building.intrinsics=[517.3, 516.5, 318.6, 255.3]",
    ]
    world = build_world(load_scenario(scenario_path, overrides))
    assert (len(world.recording.frames), len(world.held_out_frames)) == (32, 6)
    assert world.building.floor_levels_m == pytest.approx([-0.1], abs=0.1)
    assert [*check_mission(world), *world.building.warnings] == []


def test_swarm_maps_a_recording(scenario_path):
    output_directory = scenario_path.parent / "run"
    run_mission(scenario_path, output_directory, mode="simulate")
    report = json.loads((output_directory / "report.json").read_text())
    assert (report["valid"], report["violations"]) == (True, [])
    assert report["time_to_usable_s"] is not None
    assert min(report["precision_min"], report["recall_min"]) >= 0.9

    directory = RunDirectory(output_directory)  # The first release put the floor at the bottom.
    plan = directory.read_plan()
    directory.write_plan(replace(plan, floor_levels_m=(plan.grid.origin[2],)))
    assert evaluate_mission(output_directory).report.final_recall == report["final_recall"]
