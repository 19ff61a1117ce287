"""The summary of a failed mission opens with the failure and names its cause."""

import pytest
from msgspec.structs import replace

from testbed.evaluation.missions import EXPLORING, TINY_MISSION
from tilemesh import api
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.replication.raft.leader import Leader


def run_tiny_mission(output_directory, *overrides):
    settings = [*TINY_MISSION, "faults=[]", "duration_s=40", "drain_s=20", *overrides]
    report = api.run_mission(api.load_scenario("demo", settings), output_directory).report
    return report, "\n".join(summarize_report(report))


def test_clean_mission_has_no_diagnosis(mission):
    report = mission.report
    assert report.stalled_shards == report.full_disks == report.flight_causes == ()
    assert report.withholding_shards == ()
    assert summarize_report(report)[0].startswith("The tablet had a usable map")
    assert report.usable_intervals_s[-1][0] == report.time_to_usable_s


def test_summary_names_only_the_simplifications_in_force(mission, tmp_path):
    assert "no radio collisions, no shadowing" in "".join(summarize_report(mission.report))
    settings = ("radio.shared_channel=true", "radio.shadowing_m=5", "duration_s=10", "drain_s=0")
    report, summary = run_tiny_mission(tmp_path, *settings)
    assert "flight time, no textures, no attenuation by walls, no attitude noise" in summary
    assert report.frames_collided > 0 == mission.report.frames_collided


def test_violation_precedes_a_usable_map(mission):
    assert summarize_report(replace(mission.report, violations=("x",)))[0] == "VIOLATIONS (1): x."


def test_degraded_map_names_its_usable_interval(mission):
    report = replace(mission.report, time_to_usable_s=None, usable_intervals_s=((100, 300),))
    assert "usable from 100 to 300 s, and then degraded" in summarize_report(report)[0]


def test_stalled_shards_are_named_with_their_remedy(tmp_path):
    fault = "faults=[{at_s=15, kind='destroy', target='replicas', count=2}]"
    report, summary = run_tiny_mission(tmp_path, fault)
    assert report.stalled_shards
    for stall in report.stalled_shards:
        assert all(name in stall.cause for name in report.faults[0].nodes)
    assert "tilemesh recover DIR --shard" in summary
    assert "in transit" not in summary


@pytest.mark.parametrize(
    ("fault", "remedy"),
    [
        ("kind='crash', target='replicas', count=2", "restart replica-00"),
        ("kind='out_of_range', target='replicas', count=2", "it needs no recovery"),
    ],
)
def test_stall_that_can_heal_is_not_sent_to_the_lossy_recovery(tmp_path, fault, remedy):
    report, summary = run_tiny_mission(tmp_path, f"faults=[{{at_s=15, duration_s=99, {fault}}}]")
    assert report.stalled_shards
    assert all(remedy in stall.remedy for stall in report.stalled_shards)
    assert "tilemesh recover" not in summary


def test_lone_member_that_restarted_before_the_seal_is_sent_to_the_recovery(tmp_path):
    faults = (
        "faults=[{at_s=30, kind='destroy', target='replicas', count=2},"
        "{at_s=30.1, kind='crash', target='replicas', count=3, duration_s=2}]"
    )
    report, _ = run_tiny_mission(
        tmp_path, "swarm.drones=10", "swarm.replicas=5", "drain_s=60", faults
    )
    assert report.stalled_shards
    for stall in report.stalled_shards:
        assert "no other log is provably complete" in stall.cause
        assert f"tilemesh recover DIR --shard {stall.shard}" in stall.remedy


def test_drones_behind_destroyed_relays_are_named(tmp_path):
    fault = "faults=[{at_s=20, kind='destroy', target='replicas', floors=[0, 1], count=9}]"
    settings = (
        "building.floors=4",
        "swarm.drones=14",
        "swarm.replicas=8",
        "swarm.hotspot_drones=0",
    )
    report, summary = run_tiny_mission(tmp_path, *settings, "radio.slab_penalty_m=22", fault)
    assert report.roofline.binding == "range"
    assert not set(report.cut_off_nodes) & set(report.faults[0].nodes)
    assert f"CUT OFF: at the end, no relays joined {report.cut_off_nodes[0]}" in summary


def test_full_disks_are_named(tmp_path):
    report, summary = run_tiny_mission(tmp_path, "swarm.flash_bytes=80000")
    assert f"DISKS ARE FULL on {report.full_disks[0]}" in summary
    assert "no node exceeded a limit" not in summary


def test_withheld_acknowledgements_are_named(tmp_path, monkeypatch):
    monkeypatch.setattr(Leader, "list_copy_floors", lambda *_: [0])
    report, summary = run_tiny_mission(
        tmp_path, 'faults=[{at_s=1, kind="destroy", target="tablet"}]'
    )
    assert report.deltas.acknowledged == 0 < report.deltas.unresolved
    assert "WITHHELD ACKNOWLEDGEMENTS: one collapse could destroy every copy of " in summary
    assert f"shard {report.withholding_shards[0]}" in summary


def test_empty_batteries_are_named(tmp_path):
    assert "batteries" in run_tiny_mission(tmp_path, "swarm.flight_time_s=5")[1]


def test_exploring_scouts_that_land_on_their_reserve_blame_the_batteries(tmp_path):
    settings = ("swarm.flight_time_s=15", "building.width_m=30", "building.depth_m=30")
    report, summary = run_tiny_mission(tmp_path, *EXPLORING, *settings)
    assert report.flight_causes[0].startswith("The batteries of 5 of 5 scouts ran out")
    assert "sensors stopped" not in summary


def test_pose_error_is_not_reported_as_lost_data(tmp_path):
    report, summary = run_tiny_mission(tmp_path, "sensor.pose_drift_m=0.3")
    assert report.pose_error_m.p90 > 0.5
    assert "pose error" in summary
    assert "NO-LOSS" not in summary
