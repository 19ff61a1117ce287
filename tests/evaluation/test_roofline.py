"""The report names the resource that a scenario makes scarce."""

import pytest

from tests.evaluation.conftest import TINY_MISSION
from tilemesh import api
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.run_evaluation import read_report
from tilemesh.runtime.run_directory import RunDirectory


def run_mission(output_directory, *overrides):
    settings = [*TINY_MISSION, "faults=[]", "duration_s=60", "drain_s=0", *overrides]
    return api.run_mission(api.load_scenario("demo", settings), output_directory).report


def test_flight_binds_a_mission_with_spare_capacity(mission):
    report = read_report(RunDirectory(mission.directory))
    assert report.roofline.until_s == report.time_to_usable_s
    expected = report.explored_s / report.time_to_usable_s
    assert report.roofline.resources["flight"].utilization == pytest.approx(expected, abs=1e-4)
    assert "channel" not in report.roofline.resources
    assert "The binding limit was the flight" in (mission.directory / "report.html").read_text()


@pytest.mark.parametrize(
    ("override", "expected", "label"),
    [
        ("radio.bitrate_kbit_s=5", "drone_radio", "radio"),
        ("swarm.compute_mflop_s=0.2", "chip", "chip"),
        ("swarm.flash_bytes=80000", "flash", "flash"),
    ],
)
def test_scarce_resource_binds(tmp_path, override, expected, label):
    roofline = run_mission(tmp_path, override).roofline
    assert roofline.binding == expected
    assert roofline.resources[expected].utilization > 0.5
    assert f"s {label}.</p><table>" in (tmp_path / "report.html").read_text()


def test_channel_carries_every_frame_if_all_nodes_are_in_range(tmp_path):
    radio = ("radio.shared_channel=true", "radio.channels=4", "radio.range_m=200")
    report = run_mission(tmp_path, *radio, "duration_s=10")
    expected = sum(report.air_bytes.values()) / (4 * report.end_s * 250_000 / 8)
    assert report.roofline.resources["channel"].utilization == pytest.approx(expected, rel=0.02)


def test_operations_accumulate_across_boots(mission):
    directory = RunDirectory(mission.directory)
    nodes = read_node_series(directory, directory.read_plan())
    (node,) = (node for node in nodes if len(node.final_records) == 2)
    assert node.operation_counts[-1] == sum(r.counters.operations for r in node.final_records)
