"""Nothing acknowledged is lost when the radio time of a whole swarm ends."""

import shutil
from collections import Counter

import pytest

from testbed.missions.incidents import (
    create_recovering_options,
    keep_destroyed_logs,
    list_acknowledgement_times,
    patch_landings,
    read_last_status,
    simulate_incident,
)
from tilemesh.api import evaluate_mission
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.protocol.versions import get_epoch
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.run_directory import RunDirectory

CLOSING_S = 75


def check_nothing_is_lost(directory, min_acknowledged_count=100):
    audit = audit_run(directory.path)
    assert audit.violations == []
    assert (audit.acknowledged_lost, audit.archive_count) == (0, 1)
    assert audit.acknowledged_count >= min_acknowledged_count
    return audit


def count_entries(records):
    """Return, by shard, the highest index that the telemetry `records` report as committed."""
    indices = Counter()
    for record in records:
        indices |= {n: shard["commit_index"] for n, shard in record.status["shards"].items()}
    return indices


@pytest.fixture(scope="module")
def flat_run(tmp_path_factory):
    return simulate_incident(tmp_path_factory.mktemp("archive") / "run")


def test_the_archive_alone_passes_the_audit(flat_run):
    report = evaluate_mission(flat_run.path).report
    assert (report.violations, report.acknowledged_lost, report.shutdown_count) == ((), 0, 8)
    assert 0.8 < report.final_recall < 0.97  # It counts what the scouts saw after the closing time.
    assert read_last_status(flat_run, "tablet")["archive"]["is_complete"]
    assert CLOSING_S - 5 < list_acknowledgement_times(flat_run)[-1] < CLOSING_S + 10


def test_only_the_disks_at_the_entrance_remain(flat_run):
    shutdowns = flat_run.read_run().shutdowns
    assert [item.t for item in shutdowns] == [100 + 0.25 * index for index in range(8)]
    assert not all((item.entrance == 0) for item in shutdowns)
    for item in shutdowns:
        assert flat_run.get_node_directory(item.node).exists() == (item.entrance == 0)
        assert flat_run.read_final_telemetry(item.node)[-1].t <= item.t


def test_replay_reads_the_archive(flat_run):
    result = replay_run(flat_run.path)
    assert result.mismatches == []
    archived = {row.delta for row in result.applied if row.replica == "tablet"}
    assert len(archived) >= len(list_acknowledgement_times(flat_run))


def test_the_audit_counts_what_a_truncated_archive_lacks(flat_run, tmp_path):
    directory = RunDirectory(shutil.copytree(flat_run.path, tmp_path / "run"))
    path = directory.get_node_directory("tablet") / "node.archive"
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    audit = audit_run(directory.path)
    assert audit.acknowledged_lost > 10
    assert sum("is on no replica" in text for text in audit.violations) == audit.acknowledged_lost


@pytest.mark.parametrize(
    "faults",
    [
        [{"at_s": 73, "kind": "destroy", "target": "hottest_leader"}],
        [{"at_s": 70, "kind": "crash", "target": "leaders", "count": 3, "duration_s": 60}],
        [{"at_s": 60, "kind": "wipe", "target": "tablet", "duration_s": 2}],
        [{"at_s": 65, "kind": "rollback", "target": "tablet", "duration_s": 10, "rollback_s": 15}],
    ],
    ids=["leader destroyed", "no quorum", "tablet wiped", "tablet rolled back"],
)
def test_a_fault_near_the_end_loses_nothing(tmp_path, faults):
    check_nothing_is_lost(simulate_incident(tmp_path, faults=faults))


@pytest.mark.parametrize(("at_s", "min_count"), [(35, 10), (62, 101)])
def test_no_acknowledged_delta_is_lost_if_the_tablet_is_silent_until_the_end(
    tmp_path, at_s, min_count
):
    """Scouts write on, so some of their reads are of versions that only the lost disks had."""
    outage = {"at_s": at_s, "kind": "out_of_range", "target": "tablet", "duration_s": 100}
    with patch_landings(None):
        check_nothing_is_lost(simulate_incident(tmp_path, faults=[outage]), min_count)
    shutil.rmtree(tmp_path / "lost-logs")
    assert any(text.endswith("no log produces") for text in audit_run(tmp_path).violations)


def test_a_tablet_that_cannot_write_its_archive_stops_no_acknowledgement(tmp_path):
    def break_archive(node, node_directory, get_time):
        if node_directory.name == "tablet-1":
            (node_directory / "node.archive").symlink_to("/dev/full")

    options = RunOptions(tablet_hook=break_archive)
    directory = simulate_incident(tmp_path, options=options, tablets=[{}])
    assert read_last_status(directory, "tablet-1")["archive"]["failure"]
    (directory.get_node_directory("tablet-1") / "node.archive").unlink()
    check_nothing_is_lost(directory)
    assert list_acknowledgement_times(directory)[-1] > CLOSING_S - 5


def test_writes_stop_while_the_tablet_is_too_far_behind(tmp_path):
    """At 40 kbit/s, the logs of the outage alone would outlast the radio time."""
    outage = {"at_s": 5, "kind": "out_of_range", "target": "tablet", "duration_s": 68}
    directory = simulate_incident(tmp_path, "radio.bitrate_kbit_s=40", faults=[outage])
    check_nothing_is_lost(directory, min_acknowledged_count=20)
    records = [r for n in range(1, 6) for r in directory.read_telemetry(f"replica-{n:03d}")]
    early_records = [record for record in records if record.t < CLOSING_S - 10]
    assert count_entries(early_records) == count_entries(records)


def test_the_archive_follows_a_recovery(tmp_path):
    options = create_recovering_options(tmp_path)
    faults = [{"at_s": 50, "kind": "destroy", "target": "replicas", "count": 3}]
    overrides = "swarm.radio_time_s=190", "duration_s=195", "swarm.hotspot_drones=0"
    directory = simulate_incident(tmp_path, *overrides, options=options, faults=faults)
    assert read_last_status(directory, "tablet")["archive"]["is_complete"]
    assert any(get_epoch(row.version) for row in replay_run(tmp_path).applied)
    assert audit_run(tmp_path).acknowledged_lost == 0


def test_a_recovery_from_a_short_log_restores_the_archived_deltas(tmp_path):
    """Only the replicas that have missed 45 s survive, so the tablet alone has those deltas."""
    faults = [
        {"at_s": 25, "kind": "crash", "target": "replicas", "count": 2, "duration_s": 50},
        {"at_s": 70, "kind": "destroy", "target": "replicas", "count": 3},
    ]
    overrides = "swarm.radio_time_s=210", "duration_s=215"
    options = create_recovering_options(tmp_path)
    with keep_destroyed_logs():
        directory = simulate_incident(
            tmp_path, *overrides, "merge.send_redundant=false", options=options, faults=faults
        )
    check_nothing_is_lost(directory, min_acknowledged_count=50)
    rows = replay_run(tmp_path).applied
    assert sum(get_epoch(row.base_version) < get_epoch(row.version) for row in rows) > 40
