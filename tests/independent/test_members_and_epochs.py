"""The checker counts only members as copies, excuses only recent work, and knows recoveries."""

import json
import sqlite3
from contextlib import closing

import msgspec
import pytest

from testbed.independent import check
from testbed.independent.examples import (
    REPLICAS,
    Example,
    create_entry,
    create_read,
    create_submit,
)
from testbed.independent.observations import check_spread, read_memberships
from testbed.independent.stored_logs import read_original_versions
from testbed.independent.violations import find_violations
from testbed.independent.write_checks import check_base_age, check_refused_not_applied
from tilemesh.protocol.messages import DeltaId, Quality, RestoredDelta

EPOCH_START = 3_000_000


@pytest.mark.parametrize("is_destroyed", [False, True])
@pytest.mark.parametrize(
    ("shard", "start_s", "end_s", "is_violation"),
    [(0, 0, 100, False), (1, 0, 100, True), (0, 0, 50, True), (0, 80, 100, True)],
)
def test_second_copy_counts_only_on_a_member_at_the_time(
    shard, start_s, end_s, is_violation, is_destroyed
):
    run = Example()
    run.keep_copies("c", 1 if is_destroyed else 2)
    if is_destroyed:
        run.add_fault("destroy", [REPLICAS[1]], 500, None)
    observations = run.create_observations()
    observations.replica_count, observations.tile_shards = 9, {7: 0}
    observations.memberships = [(0, REPLICAS[::2], 0, 100), (shard, [REPLICAS[1]], start_s, end_s)]
    assert ("check_two_live_copies" in find_violations(observations)) == is_violation


def test_membership_extends_to_the_neighbouring_telemetry_records(tmp_path):
    path = tmp_path / "replica-001.jsonl"
    shards = {10: {}, 12: {"4": {"members": [1]}}, 14: {"4": {"members": [1]}}, 16: {}}
    lines = [json.dumps({"t": t, "status": {"shards": each}}) for t, each in shards.items()]
    path.write_text("\n".join([*lines, '{"t": 18, "sta']))
    assert list(read_memberships(path)) == [(4, {"replica-001"}, 10, 16)]


@pytest.mark.parametrize("node", ["tablet", REPLICAS[2]])
def test_recent_wipe_excuses_its_own_copy_and_no_older_stall(node):
    run = Example()
    run.time_out()
    run.add_fault("wipe", [node], 280, 290)
    run.keep_copies("c", 3 if node == "tablet" else 2)
    assert run.find_violations() == {}
    del run.history["refuse_b"]
    assert "check_every_delta_resolved" in run.find_violations()


@pytest.mark.parametrize(("destroyed_s", "is_violation"), [(35, False), (200, True)])
def test_destroyed_tablet_must_have_had_the_older_tiles(destroyed_s, is_violation):
    run = Example()
    del run.history["tablet_first"], run.history["tablet_last"]
    run.add_fault("destroy", ["tablet"], destroyed_s, None)
    assert ("check_tablet_current" in run.find_violations()) == is_violation


@pytest.mark.parametrize(("end_s", "exit_code"), [(100, 3), (300, 0)])
def test_run_whose_progress_is_unchecked_does_not_pass(monkeypatch, end_s, exit_code):
    run = Example()
    run.time_out(end_s)
    monkeypatch.setattr(check, "load_observations", lambda _: run.create_observations())
    assert check.main(["run"]) == exit_code


class RecoveredExample(Example):
    """A recovery loses `c`. Epoch 3 merges the tablet's view, and restores `c` from an archive."""

    def __init__(self):
        super().__init__()
        self.archive = [entry | {"archive": 1} for entry in self.log]
        self.keep_copies("c", 0)
        for count, delta, base_version in ((2, "0-00000007-2", 2), (3, "c", 1)):
            self.log += [
                create_entry(replica, EPOCH_START + count, delta) | {"base_version": base_version}
                for replica in REPLICAS
            ]
        self.history["epoch_read"] = create_read(90, 1, node="scout-005")
        self.change("epoch_read", version=EPOCH_START + 1)
        self.history["restored_read"] = create_read(95, EPOCH_START + 3, node="tablet")

    def create_observations(self):
        observations = super().create_observations()
        observations.epochs, observations.stored_log = {0, 3}, self.archive
        return observations


def restore_stale_delta(run):
    """No log and no acknowledgement has `d` within the limit."""
    run.history["submit_d"] = create_submit(61, "d", 0)
    run.log += [create_entry(r, EPOCH_START + 4, "d") | {"base_version": 0} for r in REPLICAS]


def acknowledge_in_later_epoch(run, submit_s, node):
    submit = create_submit(submit_s, "e", EPOCH_START + 3) | {"node": node}
    run.history["submit_e"] = submit
    run.history["ack_e"] = submit | {"event": "ack", "version": EPOCH_START + 4}
    run.log += [create_entry(replica, EPOCH_START + 4, "e") for replica in REPLICAS]


@pytest.mark.parametrize(
    ("submit_s", "node", "is_violation"),
    [(15, "scout-005", True), (55, "scout-004", True), (55, "scout-005", False)],
)
def test_only_the_other_side_may_write_after_a_later_epoch(submit_s, node, is_violation):
    run = RecoveredExample()
    acknowledge_in_later_epoch(run, submit_s, node)
    assert ("check_real_time_order" in run.find_violations()) == is_violation


@pytest.mark.parametrize(
    ("log_epochs", "refusal_version", "is_violation"),
    [
        ((0, 3), EPOCH_START + 1, False),
        ((0, 0), EPOCH_START + 1, True),
        ((3, 3), EPOCH_START + 1, True),
        ((0, 3), 1, True),
    ],
)
def test_only_a_superseded_log_may_have_applied_a_refused_delta(
    log_epochs, refusal_version, is_violation
):
    run = Example()
    run.change("refuse_b", version=refusal_version)
    run.add_entry(3, "b")
    observations = run.create_observations()
    observations.tile_shards, observations.database_paths = {7: 0}, dict.fromkeys(REPLICAS)
    observations._replica_epochs = {REPLICAS[i]: {(0, e)} for i, e in enumerate(log_epochs)}
    assert any(check_refused_not_applied(observations)) == is_violation


def test_recovered_run_passes():
    run = RecoveredExample()
    assert run.find_violations() == {}
    run.history["repeated_ack"] = run.history["ack_a"] | {"t": 99, "version": EPOCH_START + 1}
    assert run.find_violations() == {}


@pytest.mark.parametrize(
    ("name", "inject_defect"),
    [
        ("reads_match_log", lambda run: run.change("epoch_read", digest="state2")),
        ("reads_match_log", lambda run: run.change("epoch_read", version=2_000_001)),
        ("reads_match_log", lambda run: run.change("tablet_last", digest="other")),
        ("acknowledged_survives", lambda run: run.keep_copies("c", 0)),
        ("acknowledged_version", lambda run: run.archive.clear()),
        ("acknowledged_version", lambda run: run.change("ack_c", version=EPOCH_START + 1)),
        ("applied_once", lambda run: run.add_entry(EPOCH_START + 4, "a")),
        ("versions_consecutive", lambda run: run.add_entry(4, "d")),
        ("base_age", lambda run: run.change("submit_c", base_version=0)),
        ("base_age", restore_stale_delta),
        ("acknowledged_version", lambda run: run.log.append(create_entry(REPLICAS[0], 2, "d"))),
        ("applied_was_submitted", lambda run: run.history.pop("tablet_last")),
    ],
)
def test_check_detects_defect_after_a_recovery(name, inject_defect):
    run = RecoveredExample()
    inject_defect(run)
    assert f"check_{name}" in run.find_violations()


@pytest.mark.parametrize(
    ("original_version", "is_violation"), [(None, True), (2, True), (1, False)]
)
def test_disk_loss_excuses_no_restored_delta_that_was_stale(original_version, is_violation):
    run = RecoveredExample()
    restore_stale_delta(run)
    run.add_fault("wipe", [REPLICAS[0]], 70, 71)
    observations = run.create_observations()
    observations.list_original_versions = lambda _: [original_version] * bool(original_version)
    assert bool(list(check_base_age(observations))) == is_violation


def test_first_version_of_a_restored_delta_is_read_from_its_record(tmp_path):
    command = RestoredDelta(
        DeltaId(4, 255, 300), 0, 2, Quality.GEOMETRY, 200, 2**31, bytes(300), b"b", 3_000_005
    )
    with closing(sqlite3.connect(tmp_path / "node.sqlite")) as database, database:
        database.execute("CREATE TABLE log (shard, log_index, record)")
        record = bytes(4) + msgspec.msgpack.encode((1, command))
        database.execute("INSERT INTO log VALUES (0, 1, ?)", (record,))
    assert list(read_original_versions(tmp_path / "node.sqlite", str(command.delta_id))) == [
        3_000_005
    ]


@pytest.mark.parametrize("can_spread", [False, True])
def test_applied_delta_may_lack_its_acknowledgement_only_without_a_spread(can_spread):
    run = Example()
    run.time_out()
    del run.history["ack_c"]
    observations = run.create_observations()
    observations.can_spread = can_spread
    assert ("check_every_delta_resolved" in find_violations(observations)) == can_spread


@pytest.mark.parametrize(
    ("destroyed", "expected"), [(["replica-001"], True), (["replica-004"], False)]
)
def test_spread_is_judged_by_the_survivors_last_true_positions(tmp_path, destroyed, expected):
    plan = {"floor_levels_m": [0, 3], "placement": "across_floors", "replica_count": 4}
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    (tmp_path / "trajectories").mkdir()
    for number, z in enumerate((-0.1, 0.3, 2.9, 3.3), 1):
        text = f"t,x,y,z,yaw_deg\n0,1,1,4,0\n9,1,1,{z},0\n"
        (tmp_path / f"trajectories/replica-00{number}.csv").write_text(text)
    assert check_spread(tmp_path, [{"kind": "destroy", "nodes": destroyed}]) == expected
