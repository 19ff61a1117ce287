"""The report names the resource that a scenario makes scarce, or the other cause that it sets."""

import html
import re

import pytest
from msgspec.structs import replace

from testbed.evaluation.missions import EXPLORING, TINY_MISSION
from tilemesh import api
from tilemesh.evaluation.reports.bottleneck import find_bottleneck
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.reports.roofline import ResourceUse, Roofline
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.evaluation.run_evaluation import evaluate_run, read_report
from tilemesh.evaluation.scoring.scores import Failure, ScoreSample
from tilemesh.runtime.records import OutageRecord
from tilemesh.runtime.run_directory import RunDirectory


def run_mission(output_directory, *overrides):
    settings = [*TINY_MISSION, "faults=[]", "duration_s=60", "drain_s=0", *overrides]
    return api.run_mission(api.load_scenario("demo", settings), output_directory).report


def test_flight_binds_a_mission_with_spare_capacity(tmp_path):
    report = run_mission(tmp_path)
    assert report.roofline.until_s == report.time_to_usable_s
    expected = report.explored_s / report.time_to_usable_s
    assert report.roofline.resources["flight"].utilization == pytest.approx(expected, abs=1e-4)
    assert "channel" not in report.roofline.resources
    assert "The binding limit was the flight" in (tmp_path / "report.html").read_text()


def test_dropout_binds_only_if_the_map_is_late_after_it(mission):
    """The dropout ends 15 s after the scouts have seen enough, and a crash loses some of that."""
    report = read_report(RunDirectory(mission.directory))
    assert report.roofline.until_s == report.time_to_usable_s <= 55 + 10
    expected = report.explored_s / report.time_to_usable_s
    assert report.roofline.resources["flight"].utilization == pytest.approx(expected, abs=1e-4)
    is_late = report.time_to_usable_s > report.explored_s + 20
    cause = "an outage of 1 of 8 drones (out_of_range) for 30 s" if is_late else "the flight"
    assert f"The binding limit was {cause}" in (mission.directory / "report.html").read_text()


@pytest.mark.parametrize(
    ("overrides", "expected", "text"),
    [
        (["radio.bitrate_kbit_s=5"], "drone_radio", "the busiest drone's radio"),
        (["swarm.compute_mflop_s=0.2"], "chip", "the busiest drone's chip"),
        (["swarm.flash_bytes=80000"], "flash", "the fullest replica's flash"),
        ([*EXPLORING, "swarm.compute_mflop_s=1"], "chip", "the busiest drone's chip"),
        ([*EXPLORING, "radio.bitrate_kbit_s=5"], "channel", "the air time of all channels"),
    ],
)
def test_scarce_resource_binds(tmp_path, overrides, expected, text):
    roofline = run_mission(tmp_path, *overrides).roofline
    assert roofline.binding == expected
    assert roofline.resources[expected].utilization > 0.5
    page = html.unescape((tmp_path / "report.html").read_text())
    assert f"The binding limit was {text}" in page
    assert "POSE ERROR" not in page


@pytest.mark.parametrize(
    ("overrides", "expected", "text"),
    [
        (
            ["faults=[{at_s=5, kind='crash', target='tablet', duration_s=60}]", "drain_s=40"],
            "outage",
            "an outage of the tablet (crash) for 60 s, from 5 to 65 s.",
        ),
        (
            [*EXPLORING, "faults=[{at_s=8, kind='destroy', target='replicas', count=3}]"],
            "replicas",
            "the replicas: 3 of 3 were unavailable (destroy) from 8 s on.",
        ),
        (["radio.loss=0.92"], "mesh", "Of the hardware limits, none was reached."),
        (["sensor.pose_drift_m=0.3"], None, "none was reached. The map was inaccurate"),
    ],
)
def test_cause_other_than_a_resource_is_named(tmp_path, overrides, expected, text):
    roofline = run_mission(tmp_path, *overrides).roofline
    assert roofline.binding == expected
    assert text in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize(("kind", "end_s"), [("crash", 190), ("out_of_range", 400)])
def test_fault_that_the_swarm_survived_does_not_excuse_the_mesh(mission, kind, end_s):
    """A leader's crash heals by itself, and the map was usable before the scout returned."""
    node = "replica-001" if kind == "crash" else "scout-008"
    fault = replace(mission.report.faults[0], kind=kind, at_s=100, end_s=end_s, nodes=(node,))
    report = replace(mission.report, explored_s=100, time_to_usable_s=200, faults=(fault,))
    samples = [ScoreSample(195, (), None, (Failure(1, "recall", 0, 0.5, 0.9),))]
    plan = RunDirectory(mission.directory).read_plan()
    bottleneck = find_bottleneck(report, replace(report.roofline, until_s=200), plan, samples)
    assert "the mesh: the map was usable 100 s after the scouts" in bottleneck.explanation


def explain_late_map(mission, utilizations=(), faults=(), outages=(), withholding_times_s=()):
    report = replace(mission.report, explored_s=100, time_to_usable_s=164, faults=faults)
    resources = {name: ResourceUse(share, "scout-004") for name, share in utilizations}
    samples = [ScoreSample(160, (), None, (Failure(1, "recall", 0, 0.5, 0.9),))]
    plan = RunDirectory(mission.directory).read_plan()
    return find_bottleneck(
        report, Roofline(164, resources), plan, samples, outages, withholding_times_s
    )


@pytest.mark.parametrize(("resource", "share"), [("chip", 0.8995), ("drone_radio", 0.576)])
def test_nearly_saturated_resource_is_a_possible_cause(mission, resource, share):
    binding, explanation = explain_late_map(mission, [(resource, share)])
    assert binding == "unknown"
    assert f"{share:.0%} used on scout-004" in explanation
    assert "none was reached" not in explanation


def test_fault_during_less_than_half_of_the_wait_is_a_possible_cause(mission):
    fault = replace(mission.report.faults[0], at_s=105, end_s=134)
    binding, explanation = explain_late_map(mission, faults=(fault,))
    assert binding == "unknown"
    assert f"out_of_range of {len(fault.nodes)} of the nodes at 105 s" in explanation


def test_outage_of_a_host_is_a_possible_cause(mission):
    bottleneck = explain_late_map(mission, outages=[OutageRecord("scout-004", "crash", 8, 45)])
    assert bottleneck.binding == "unknown"
    assert "scout-004 did not run from 8 to 45 s" in bottleneck.explanation


@pytest.mark.parametrize(("end_s", "expected"), [(150, "replicas"), (110, "unknown")])
def test_wait_for_copies_to_spread_is_not_blamed_on_the_mesh(mission, end_s, expected):
    binding, explanation = explain_late_map(mission, withholding_times_s=range(40, end_s + 1))
    assert binding == expected
    assert f"to spread over floors from 40 to {end_s} s" in explanation


def test_wait_of_an_instant_is_no_possible_cause(mission):
    assert explain_late_map(mission, withholding_times_s=[14.0, 14.25]).binding == "mesh"


@pytest.mark.parametrize("fault", ["kind='wipe'", "kind='rollback', rollback_s=50"])
def test_samples_from_before_the_loss_of_the_tablets_disk_are_kept(tmp_path, fault):
    faults = f"faults=[{{at_s=62, target='tablet', duration_s=1, {fault}}}]"
    report = run_mission(tmp_path, faults, "duration_s=90")
    (_, first_end_s), (second_start_s, _) = report.usable_intervals_s
    assert first_end_s == 55
    assert report.time_to_usable_s == second_start_s > 62
    assert report.roofline.binding == "outage"
    text = (tmp_path / "report.html").read_text()
    assert re.search(r"usable from \d+ to 55 s, until a \w+ fault of the tablet at 62 s", text)
    assert evaluate_run(tmp_path) == report


@pytest.mark.parametrize("earlier_intervals_s", [((50, 75),), ()])
def test_collapse_is_the_cause_of_a_map_with_closed_holes(mission, earlier_intervals_s):
    fault = replace(mission.report.faults[0], kind="collapse", at_s=80, end_s=80, nodes=())
    fault = replace(fault, note="slabs fell on floors [1]")
    intervals_s = (*earlier_intervals_s, (105, 300))
    report = replace(mission.report, explored_s=80, time_to_usable_s=105, faults=(fault,))
    report = replace(report, usable_intervals_s=intervals_s)
    samples = [ScoreSample(100, (), None, (Failure(3, "open_hole_share", None, 0.8, 0.9),))]
    plan = RunDirectory(mission.directory).read_plan()
    assert find_bottleneck(report, Roofline(105, {}), plan, samples) == (
        "collapse",
        "The binding limit was the collapse at 80 s: the map was usable 25 s later.",
    )
    summary = " ".join(summarize_report(report))
    assert "At 80 s, a collapse: slabs fell on floors [1]." in summary
    assert ("50 to 75 s, until the collapse at 80 s" in summary) == bool(earlier_intervals_s)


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


def test_flight_binds_despite_an_outage_that_delays_the_map_by_under_20_s(tmp_path):
    fault = "faults=[{at_s=38, kind='out_of_range', target='tablet', duration_s=10}]"
    report = run_mission(tmp_path, fault)
    assert report.explored_s < 48 <= report.time_to_usable_s <= report.explored_s + 20
    assert report.roofline.binding == "flight"
