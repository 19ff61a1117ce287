"""Each check of the audit and of replay fails on a run that was damaged in the matching way."""

import json
import sqlite3
from contextlib import closing, contextmanager

import msgspec
import pytest
from msgspec.structs import replace

from testbed.evaluation.histories import assert_violation, edit_history, is_ack
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.evaluation.history import read_history
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.messages import RestoredDelta, Submit
from tilemesh.replication.storage import store
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.records import FaultRecord

REPLICAS = ("replica-001", "replica-002", "replica-003")


@contextmanager
def open_disk(directory, name):
    with closing(sqlite3.connect(directory.get_database_path(name))) as database, database:
        yield database


def edit_log(directory, name, edit):
    """Replace the second delta of some tile with `edit(first, second)`, with a valid checksum."""
    with open_disk(directory, name) as database:
        shard, first_submits = store.list_shards(database)[0], {}
        for index, entry in list(store.read_entries(database, shard)):
            if not isinstance(submit := entry.command, Submit):
                continue
            if (first := first_submits.setdefault(submit.tile, submit)) is not submit:
                store.LOG.write(database, shard, index, replace(entry, command=edit(first, submit)))
                return
    pytest.fail("no tile has two deltas")


def erase_logs(directory, names):
    """The disks remain, since a directory that lacks one gets no verdict."""
    for name in names:
        with open_disk(directory, name) as database:
            database.executescript("DELETE FROM log; DELETE FROM tiles")


def is_read(record):
    return record["event"] == "read" and record["status"] == "ok" and record["version"] > 1


def is_rebase(record):
    return record["event"] == "submit" and record["replaces"]


def is_refusal(record):
    return record["event"] == "refuse"


def test_undamaged_run_is_clean(mission):
    audit, replay = audit_run(mission.directory), replay_run(mission.directory)
    assert audit.violations == replay.mismatches == []
    assert min(audit.acknowledged_count, audit.refused_count, audit.read_count) > 0
    assert len(replay.applied) >= 2 * audit.acknowledged_count


@pytest.mark.parametrize(
    ("is_target", "changes", "promise", "text"),
    [
        (is_read, {"digest": "00000000"}, 5, "with digest 00000000"),
        (is_read, {"view_digest": "00000000"}, 5, "decoded content"),
        (is_read, {"version": 9999}, 5, "which no log produces"),
        (is_read, {"tile": 9999}, 5, "outside the grid"),
        (is_read, {"version": None}, 3, "incomplete record"),
        (is_read, {"digest": None}, 3, "without a digest"),
        (is_ack, {"delta": "9-00000000-1"}, 1, "on no replica"),
        (is_ack, {"delta": "9-00000000-1"}, 2, "never submitted"),
        (is_ack, {"version": 9999}, 2, "but the log applies it as version"),
        (is_ack, {"version": 9999}, 4, "versions old"),
        (is_refusal, {"reason": ""}, 4, "without a final reason"),
        (is_refusal, {"version": 0}, 4, "refused as stale on a base only"),
        (is_refusal, {"version": 9999}, 5, "refused at version 9999"),
        (is_rebase, {"base_version": 9999}, 4, "had not read"),
        (is_rebase, {"base_digest": "00000000"}, 4, "was not fitted on its base"),
    ],
)
def test_changed_record_is_reported(run_copy, is_target, changes, promise, text):
    edit_history(run_copy, is_target, lambda record: [record | changes])
    assert_violation(run_copy, promise, text)


def test_version_that_goes_back_after_a_restart(run_copy):
    edit_history(run_copy, is_read, lambda r: [r, r | {"boot": 1, "version": r["version"] - 1}])
    assert_violation(run_copy, 3, "after version")


def test_restoration_without_a_recovery_excuses_no_other_version(run_copy, monkeypatch):
    ack = next(ack for ack in read_history(run_copy).acks.values() if ack.version == 1)
    model, convert_entry = SceneModel(), store.convert_entry

    def convert_restored_entry(entry):
        term, command = entry
        if isinstance(command, Submit) and str(command.delta_id) == ack.delta:
            base = model.encode_view(model.build_view(model.create_state(), command.base_quality))
            command = RestoredDelta(**msgspec.structs.asdict(command), base=base)
        return convert_entry(store.StoredEntry(term, command))

    monkeypatch.setattr(store, "convert_entry", convert_restored_entry)
    # The patch converts only the replicas' entries, so an archived copy would differ from them.
    (run_copy.get_node_directory("tablet") / "node.archive").unlink(missing_ok=True)
    assert audit_run(run_copy.path).violations == []
    edit_history(
        run_copy, lambda r: is_ack(r) and r["delta"] == ack.delta, lambda r: [r | {"version": 2}]
    )
    assert_violation(run_copy, 2, "acknowledged as version 2, but the log applies it as version 1")


def test_rebase_that_keeps_the_old_fit(run_copy):
    submits = read_history(run_copy).submits
    edit_history(
        run_copy, is_rebase, lambda r: [r | {"base_digest": submits[r["replaces"][0]].base_digest}]
    )
    assert_violation(run_copy, 4, "was not fitted on its base")


def test_evidence_of_an_applied_delta_is_resubmitted(run_copy):
    acks = {ack.tile: delta for delta, ack in read_history(run_copy).acks.items()}
    edit_history(run_copy, is_rebase, lambda r: [r | {"replaces": [acks[r["tile"]]]}])
    assert_violation(run_copy, 2, "without a final refusal")


def test_evidence_of_a_refused_delta_is_resubmitted_twice(run_copy):
    edit_history(run_copy, is_rebase, lambda r: [r, r | {"delta": "9-00000000-1"}])
    assert_violation(run_copy, 2, "submitted again in 2 deltas")


def test_delta_id_is_reused(run_copy):
    edit_history(run_copy, is_rebase, lambda r: [r, r | {"sample_count": r["sample_count"] + 1}])
    assert_violation(run_copy, 2, "two different contents")


def test_applied_delta_is_refused(run_copy):
    edit_history(run_copy, is_ack, lambda r: [r | {"event": "refuse", "reason": "stale_base"}])
    assert_violation(run_copy, 4, "refused, but also applied")


def test_applied_delta_was_never_submitted(run_copy):
    acks = read_history(run_copy).acks
    edit_history(run_copy, lambda r: r["event"] == "submit" and r["delta"] in acks, lambda r: [])
    assert_violation(run_copy, 5, "no client submitted it")


def test_single_copy_needs_a_later_disk_loss(run_copy):
    def record_loss(at_s):
        fault = FaultRecord(
            index=0, kind="destroy", target="replicas", at_s=at_s, end_s=None, nodes=REPLICAS[:1]
        )
        run_copy.write_run(replace(run_copy.read_run(), faults=(fault,)))

    erase_logs(run_copy, REPLICAS[:2])
    assert_violation(run_copy, 1, "is only on replica-003")
    record_loss(at_s=1)
    assert_violation(run_copy, 1, "is only on replica-003")
    record_loss(at_s=500)
    assert audit_run(run_copy.path).violations == []
    erase_logs(run_copy, REPLICAS[2:])
    assert_violation(run_copy, 1, "on no replica")


def test_replica_applied_a_delta_twice(run_copy):
    edit_log(run_copy, REPLICAS[0], lambda first, second: first)
    assert_violation(run_copy, 2, "replica-001 stores tile")
    assert "but its log produces version" in replay_run(run_copy.path).mismatches[0]


def test_replica_merged_a_stale_delta(run_copy):
    plan = json.loads((run_copy.path / "plan.json").read_text()) | {"max_base_age": 0}
    write_checked_json(run_copy.path / "plan.json", plan)
    assert_violation(run_copy, 4, "was acknowledged on a base")
    assert replay_run(run_copy.path).mismatches


def test_replicas_disagree(run_copy):
    edit_log(run_copy, REPLICAS[1], lambda _, s: replace(s, sample_count=s.sample_count + 1))
    assert_violation(run_copy, 2, "disagree")


def test_stored_tile_has_other_content(run_copy):
    with open_disk(run_copy, REPLICAS[1]) as database:
        first, second = list(store.read_tiles(database))[:2]
        other_content = store.TILES.read(database, second.tile, second.version)
        store.TILES.write(database, first.tile, first.version, other_content)
    (mismatch,) = replay_run(run_copy.path).mismatches
    assert mismatch.startswith(f"replica-002 stores tile {first.tile} with content")
    assert_violation(run_copy, 2, mismatch)


def test_log_differs_from_the_submission(run_copy):
    for name in REPLICAS:
        edit_log(run_copy, name, lambda _, s: replace(s, sample_count=s.sample_count + 1))
    assert_violation(run_copy, 2, "differs between the log and its submission")


def test_corrupt_disk(run_copy):
    with open_disk(run_copy, REPLICAS[2]) as database:
        database.execute("UPDATE log SET record = x'00' WHERE log_index = 2")
    assert_violation(run_copy, 2, "the disk of replica-003 cannot be read")


@pytest.mark.parametrize("version", [0, 2, 6])
def test_damaged_header_is_named_and_the_other_disks_are_checked(run_copy, version):
    with open_disk(run_copy, REPLICAS[2]) as database:
        database.execute(f"PRAGMA user_version = {version}")
    audit, replay = audit_run(run_copy.path), replay_run(run_copy.path)
    (mismatch,) = replay.mismatches
    assert f"replica-003 cannot be read: the header has format version {version}" in mismatch
    assert audit.violations == [f"promise 2: {mismatch}"]
    assert audit.replica_count == replay.replica_count >= 2


def test_every_violation_is_listed(run_copy):
    edit_history(
        run_copy,
        lambda record: record["event"] == "ack",
        lambda record: [record, *(record | {"delta": f"invented-{n}"} for n in range(150))],
    )
    assert sum("is on no replica" in text for text in audit_run(run_copy.path).violations) == 150


def test_tablet_stores_invented_content(run_copy):
    with open_disk(run_copy, "tablet") as database:
        tablet_store = TabletStore(database)
        first, *_, last = tablet_store.read_views()
        tablet_store.append_view(*last._replace(data=first.data)[1:])
    assert_violation(run_copy, 5, "the operator read tile")
