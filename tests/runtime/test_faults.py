"""Every fault kind in both drivers. Assertions leave room for a slow host's lateness."""

import os

import numpy as np
import pytest

from testbed.runtime.fakes import (
    CountingReplica,
    IdleNode,
    create_sender,
    create_world,
    run_fake_mission,
)

both_drivers = pytest.mark.parametrize("mode", ["simulate", "run"])


def count_between(times, start_s, end_s):
    return np.count_nonzero((times > start_s) & (times < end_s))


def create_fault(kind, target="all", **keys):
    return {"at_s": 3, "duration_s": 3, "kind": kind, "target": target, **keys}


def create_leader(load):
    class Leader(IdleNode):
        def get_status(self):
            return {"leading": {self.node_id: load}}

    return Leader


@both_drivers
def test_crash_wipe_and_rollback_restart_with_the_right_disk(tmp_path, mode):
    faults = [
        create_fault("crash", "replicas", floors=[0], at_s=5.5, duration_s=1),
        create_fault("wipe", "replicas", floors=[1], at_s=5.5, duration_s=1),
        create_fault("rollback", "replicas", floors=[2], at_s=5.5, duration_s=1, rollback_s=3),
        create_fault("destroy", "tablet", at_s=5.5),
    ]
    run = run_fake_mission(
        tmp_path, dict.fromkeys(range(4), CountingReplica), create_world(9, 0, faults=faults), mode
    )
    row_counts, synced_counts = {}, {}
    for node_id in (1, 2, 3):
        first, second = run.list_events(node_id, "disk")
        assert first["boot"] != second["boot"]
        assert second["t"] >= 6.5
        row_counts[node_id] = second["row_count"]
        syncs = [r for r in run.list_events(node_id, "sync") if r["boot"] == first["boot"]]
        synced_counts[node_id] = syncs[-1]["row_count"]
    assert row_counts[1] - synced_counts[1] in (0, 4)
    assert row_counts[2] == 0
    assert 0 < row_counts[3] < synced_counts[3]
    assert len(run.list_events(0, "boot")) == 1
    assert not run.get_node_directory("tablet").exists()
    assert not list(run.path.glob("snapshot*"))
    assert [fault.nodes for fault in run.read_run().faults] == [
        ("replica-001",),
        ("replica-002",),
        ("replica-003",),
        ("tablet",),
    ]


@both_drivers
def test_pause_stops_a_node_and_then_delivers_its_buffer(tmp_path, mode):
    nodes = {4: create_sender(5, interval_s=0.02), 5: create_sender(0, interval_s=0.1)}
    world = create_world(8, faults=[create_fault("pause", "scouts", floors=[1])])
    run = run_fake_mission(tmp_path, nodes, world, mode)
    assert count_between(run.list_times(5, "frame"), 4, 5.99) == 0
    assert count_between(run.list_times(0, "frame"), 4, 5.99) == 0
    assert count_between(run.list_times(0, "frame"), 6, 8) > 0
    assert run.get_counters(5).frames_overflowed > 0
    assert len(run.list_events(5, "boot")) == 1
    assert run.read_run().worst_stall_share < 0.14  # The pause itself would be 0.15.


@both_drivers
def test_frame_in_flight_at_a_pause_arrives_after_the_pause(tmp_path, mode):
    world = create_world(8, faults=[create_fault("pause", "scouts", floors=[1])])
    times = run_fake_mission(tmp_path, {5: create_sender(0)}, world, mode).list_times(0, "frame")
    assert count_between(times, 4, 5.99) == 0 < count_between(times, 6, 8)


@both_drivers
def test_out_of_range_cuts_both_directions(tmp_path, mode):
    nodes = {0: create_sender(4, 6, interval_s=0.1), 6: create_sender(0, interval_s=0.1)}
    fault = create_fault("out_of_range", "hotspot_scouts", backlog_bytes=5000)
    run = run_fake_mission(tmp_path, nodes, create_world(8, faults=[fault]), mode)
    for node_id in (0, 6):
        times = run.list_times(node_id, "frame")
        assert count_between(times, 4, 6) == 0 < count_between(times, 6, 8)
    assert count_between(run.list_times(4, "frame"), 4, 6) > 0
    assert count_between(run.list_times(6, "sensor"), 4, 6) > 0


@pytest.mark.parametrize(
    ("mode", "one_way"), [("simulate", False), ("simulate", True), ("run", True)]
)
def test_partition_cuts_floors_from_the_rest(tmp_path, mode, one_way):
    nodes = {4: create_sender(5, interval_s=0.1), 5: create_sender(2, 4, interval_s=0.1)}
    fault = create_fault("partition", floors=[1], one_way=one_way)
    run = run_fake_mission(tmp_path, nodes, create_world(7, faults=[fault]), mode)
    assert count_between(run.list_times(4, "frame"), 4, 6) == 0
    assert count_between(run.list_times(2, "frame"), 4, 6) > 0
    assert (count_between(run.list_times(5, "frame"), 4, 6) > 0) == one_way
    assert run.read_run().faults[0].nodes == ("replica-002", "scout-005")


@both_drivers
def test_loss_fault_changes_only_the_targets_links(tmp_path, mode):
    fault = create_fault("loss", "tablet", loss=1.0)
    run = run_fake_mission(
        tmp_path, {4: create_sender(0, 1, interval_s=0.05)}, create_world(7, faults=[fault]), mode
    )
    assert count_between(run.list_times(0, "frame"), 4, 6) == 0
    assert run.get_counters(0).frames_lost > 0 == run.get_counters(1).frames_lost


@pytest.mark.parametrize(
    ("keys", "expected_ids"),
    [
        ({"target": "hottest_leader"}, [3]),
        ({"target": "leaders", "count": 2}, [1, 3]),
        ({"target": "replicas", "count": 3}, [1, 2, 3]),
        ({"target": "scouts", "count": 2, "floors": [0, 1]}, [4, 5]),
        ({"target": "scouts", "count": 2, "floors": [0], "fill_target": "hotspot_scouts"}, [4, 6]),
        ({"target": "all", "floors": [0]}, [0, 1, 4]),
        ({"target": "all"}, range(7)),
    ],
)
def test_targets(tmp_path, keys, expected_ids):
    world = create_world(7, faults=[create_fault("crash", **keys)])
    run = run_fake_mission(tmp_path, {1: create_leader(5), 3: create_leader(9)}, world)
    restarted_ids = [n for n in range(7) if len(run.list_events(n, "boot")) == 2]
    assert restarted_ids == list(expected_ids)
    assert run.read_run().valid


def test_hottest_leader_is_found_among_real_processes(tmp_path):
    world = create_world(4, faults=[create_fault("crash", "hottest_leader")])
    run = run_fake_mission(tmp_path, {1: create_leader(5), 3: create_leader(9)}, world, "run")
    assert run.read_run().faults[0].nodes == ("replica-003",)


def test_fault_that_hits_too_few_nodes_is_noted_and_none_is_invalid(tmp_path):
    faults = [create_fault("crash", "scouts", count=5), create_fault("crash", "leaders")]
    record = run_fake_mission(tmp_path, {}, create_world(4, faults=faults)).read_run()
    assert record.faults[0].note == "count is 5, but 3 nodes matched"
    assert not record.valid
    assert record.invalid_reasons == ("faults[1] (crash at 3 s) hit no node",)


@pytest.mark.parametrize(("drain_s", "end_reason"), [(0, "timeout"), (20, "drained")])
def test_fault_after_the_scenarios_end_makes_the_run_invalid(tmp_path, drain_s, end_reason):
    world = create_world(2, drain_s, faults=[create_fault("crash", at_s=30)])
    record = run_fake_mission(tmp_path, {}, world).read_run()
    assert (record.end_reason, record.valid) == (end_reason, False)
    assert record.invalid_reasons == (
        "faults[0] (crash at 30 s) hit no node: the run ended before it began",
    )


def test_fault_after_an_early_stop_is_only_noted(tmp_path):
    world = create_world(10, faults=[create_fault("crash")])
    record = run_fake_mission(tmp_path, {}, world, monitor=lambda t, telemetry: True).read_run()
    assert (record.faults[0].nodes, record.faults[0].note) == ((), "the run ended before it began")
    assert (record.end_reason, record.valid) == ("stopped", True)


def test_wipe_succeeds_while_a_reader_opens_the_database(tmp_path, monkeypatch):
    """SQLite creates a WAL file for a reader, such as the scorer, that arrives in between."""
    remove_directory, removed_paths = os.rmdir, []

    def open_then_remove(path, **keywords):
        for directory in tmp_path.glob("**/nodes/tablet"):
            (directory / "node.sqlite-wal").touch()
        remove_directory(path, **keywords)
        removed_paths.append(path)

    monkeypatch.setattr(os, "rmdir", open_then_remove)
    run = run_fake_mission(
        tmp_path, {}, create_world(9, 0, faults=[create_fault("wipe", "tablet")]), "simulate"
    )
    assert len(removed_paths) == 1
    assert len(run.list_events(0, "boot")) == 2
