"""Each check passes on a correct record and fails on a record with the matching defect."""

import ast
import inspect
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from testbed.independent.check import main
from testbed.independent.examples import (
    REPLICAS,
    TILE,
    Example,
    create_entry,
    create_fault,
    create_read,
    create_record,
    create_submit,
)
from testbed.independent.observations import Observations
from testbed.independent.stored_logs import encode_delta_id
from testbed.independent.violations import CHECKS, find_violations


def create_unavailable_read(t):
    return create_record(t, "read", node="scout-005", status="unavailable", version=0)


def stall_reads(run):
    run.history.update({f"unavailable_{t}": create_unavailable_read(t) for t in (90, 270, 290)})


STALLS = [
    ("every_delta_resolved", lambda run: run.history.pop("ack_c")),
    ("reads_resume", stall_reads),
    ("three_copies", lambda run: run.keep_copies("c", 2)),
    ("tablet_current", lambda run: run.add_fault("wipe", ["tablet"], 85, 90)),
]
DEFECTS = [
    ("acknowledged_survives", lambda run: run.keep_copies("c", 0)),
    ("two_live_copies", lambda run: run.keep_copies("c", 1)),
    ("two_live_copies", lambda run: run.add_fault("pause", REPLICAS[1:], 55, 75)),
    ("replay_matches_stored_tiles", lambda run: setattr(run, "replay_error", "tile 7 differs")),
    ("applied_once", lambda run: run.add_entry(3, "a")),
    ("versions_consecutive", lambda run: run.keep_copies("a", 2)),
    ("versions_consecutive", lambda run: run.add_entry(2, "c")),
    ("replicas_agree", lambda run: run.log[0].update(digest="other")),
    ("acknowledged_version", lambda run: run.change("ack_a", version=2)),
    ("delta_ids_unique", lambda run: run.change("submit_c", delta="a")),
    ("outcomes_consistent", lambda run: run.change("refuse_b", delta="a")),
    ("outcomes_consistent", lambda run: run.change("ack_a", node="scout-005")),
    ("real_time_order", lambda run: run.change("submit_a", t=75)),
    ("evidence_resubmitted_once", lambda run: run.change("submit_c", replaces=["a"])),
    ("evidence_resubmitted_once", lambda run: run.change("submit_c", replaces=["b", "b"])),
    ("evidence_resubmitted_once", lambda run: run.change("submit_a", replaces=["b"])),
    ("rebase_has_newer_base", lambda run: run.change("submit_c", base_version=0)),
    ("rebase_base_current", lambda run: run.change("refuse_b", version=2)),
    ("base_age", lambda run: run.log[-1].update(base_version=0)),
    ("base_age", lambda run: run.log[-1].update(base_version=2)),
    ("refusal_reason", lambda run: run.change("refuse_b", reason="busy")),
    ("refusal_reason", lambda run: run.change("refuse_b", version=0)),
    ("refusal_reason", lambda run: run.change("refuse_b", version=3)),
    ("refused_not_applied", lambda run: run.add_entry(3, "b")),
    ("base_was_read", lambda run: run.change("submit_c", base_digest="view0")),
    ("base_was_read", lambda run: run.change("base_read", boot=2)),
    ("answers_name_version", lambda run: run.change("tablet_first", version=None)),
    ("reads_monotonic", lambda run: run.change("tablet_last", version=0, boot=2)),
    ("reads_follow_own_outcomes", lambda run: run.history.update(late=create_read(75, 1))),
    ("reads_follow_own_outcomes", lambda run: run.change("refuse_b", version=2)),
    ("restarted_reader_current", lambda run: run.restart_reader("tablet", 75, read_version=1)),
    ("restarted_reader_current", lambda run: run.restart_reader("scout-005", 75, read_version=1)),
    ("base_matches_view", lambda run: run.change("submit_c", base_quality=2)),
    ("base_matches_view", lambda run: run.change("submit_a", base_digest="view1")),
    ("reads_match_log", lambda run: run.change("tablet_last", digest="other")),
    ("reads_match_log", lambda run: run.change("tablet_last", version=3)),
    ("views_deterministic", lambda run: run.change("tablet_first", view_digest="other")),
    ("views_deterministic", lambda run: run.change("tablet_first", version=0, tile=TILE + 1)),
    ("reads_follow_submission", lambda run: run.change("tablet_last", t=56)),
    ("applied_was_submitted", lambda run: run.add_entry(3, "invented")),
    ("applied_was_submitted", lambda run: run.change("submit_a", sample_count=8)),
    ("no_node_stopped", lambda run: run.run["violations"].append("scout-004: out of memory")),
    ("every_delta_resolved", lambda run: run.history.pop("ack_c")),
    ("three_copies", lambda run: run.keep_copies("c", 2)),
    ("tablet_current", lambda run: run.history.pop("tablet_last")),
    ("tablet_current", lambda run: run.add_fault("wipe", ["tablet"], 85, 90)),
    ("reads_resume", lambda run: (stall_reads(run), run.time_out())),
    ("outage_blocks_answers", lambda run: run.add_fault("out_of_range", ["scout-004"], 65, 75)),
    ("outage_blocks_answers", lambda run: run.add_fault("destroy", ["tablet"], 75, None)),
    ("restart_changes_boot", lambda run: run.add_fault("crash", ["tablet"], 60, 65)),
]


def test_correct_run_passes():
    assert Example().find_violations() == {}


@pytest.mark.parametrize(("name", "inject_defect"), DEFECTS, ids=[name for name, _ in DEFECTS])
def test_check_detects_defect(name, inject_defect):
    run = Example()
    inject_defect(run)
    assert f"check_{name}" in run.find_violations()


@pytest.mark.parametrize(("name", "inject_stall"), STALLS, ids=[name for name, _ in STALLS])
def test_stall_shows_in_a_run_that_never_drains_unless_faults_never_pause(name, inject_stall):
    run = Example()
    run.time_out()
    assert run.find_violations() == {}
    inject_stall(run)
    assert set(run.find_violations()) == {f"check_{name}"}
    run.add_fault("pause", REPLICAS[:1], 280, 290)
    assert set(run.find_violations()) == {f"check_{name}"}
    run.add_fault("pause", REPLICAS[:1], 100, 170)
    assert run.find_violations() == {}


@pytest.mark.parametrize(("name", "inject_stall"), STALLS, ids=[name for name, _ in STALLS])
@pytest.mark.parametrize("stalled_tile", [TILE, TILE + 1])
def test_a_shard_without_a_quorum_excuses_only_its_own_tiles(name, inject_stall, stalled_tile):
    run = Example()
    run.time_out()
    inject_stall(run)
    observations = run.create_observations()
    observations.stalled_tiles = frozenset([stalled_tile])
    assert (f"check_{name}" in find_violations(observations)) == (stalled_tile != TILE)


def test_every_check_has_a_defect_and_a_promise():
    assert {f"check_{name}" for name, _ in DEFECTS} == set(CHECKS)
    promises = Path(__file__).with_name("promises.md").read_text()
    assert [name for name in CHECKS if f"`{name.removeprefix('check_')}`" not in promises] == []


@pytest.mark.parametrize(("destroyed_s", "is_violation"), [(50, True), (75, False)])
def test_only_a_later_disk_loss_excuses_a_single_copy(destroyed_s, is_violation):
    run = Example()
    run.keep_copies("c", 1)
    run.add_fault("destroy", REPLICAS[2:], destroyed_s, None)
    assert ("check_two_live_copies" in run.find_violations()) == is_violation


@pytest.mark.parametrize(("crashed_s", "is_violation"), [(52, True), (65, False)])
def test_only_a_later_crash_excuses_a_missing_outcome(crashed_s, is_violation):
    run = Example()
    del run.history["ack_c"]
    run.add_fault("crash", ["scout-004"], crashed_s, crashed_s + 1)
    assert ("check_every_delta_resolved" in run.find_violations()) == is_violation


@pytest.mark.parametrize("value", [0, 127, 128, 255, 256, 65535, 65536, 2**32 - 1])
def test_delta_id_is_encoded_as_messagepack(value):
    assert encode_delta_id(f"{value}-{value:08x}-{value}") == msgspec.msgpack.encode([value] * 3)


@pytest.mark.parametrize("defect", [None, "other_index", "other_record", "paused"])
def test_unapplied_copy_counts_only_if_identical_and_live(tmp_path, defect):
    delta = "4-0000abcd-1"
    other_value = (value := encode_delta_id(delta)) + b"x" * (defect == "other_record")
    rows = [(0, 5, b"crc0" + value + b"\xc1tagown0")]
    rows.append((0, 5 + (defect == "other_index"), b"crc1" + other_value + b"\xc1tagown1"))
    paths = {replica: tmp_path / replica for replica in REPLICAS[:2]}
    for path, row in zip(paths.values(), rows, strict=True):
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("CREATE TABLE log (shard, log_index, record)")
            database.execute("INSERT INTO log VALUES (?, ?, ?)", row)
    history = [create_submit(20, delta, 0), create_record(30, "ack", delta=delta, version=1)]
    run = {"faults": [create_fault("pause", REPLICAS[1:], 10, 40)] * (defect == "paused")}
    log = [create_entry(REPLICAS[0], 1, delta)]
    messages = CHECKS["check_two_live_copies"](Observations(history, log, None, 0, 3, run, paths))
    assert any(messages) == (defect is not None)


@pytest.mark.parametrize(
    "defect", [None, "not_stored", "drained", "later_version", "other_order", "other_state"]
)
def test_stalled_shard_may_keep_an_acknowledged_delta_unapplied(defect):
    version = 1 + (defect == "later_version")
    history = [create_submit(20, "a", 0), create_record(30, "ack", delta="a", version=version)]
    history.append(create_read(31, version, node="tablet"))
    run = {"end_reason": "drained" if defect == "drained" else "timeout", "end_s": 100}
    run |= {"faults": [create_fault("destroy", REPLICAS[1:], 31, None)], "violations": []}
    observations = Observations(history, [], None, 0, 3, run, {})
    deltas = {"not_stored": "", "other_order": "ba"}.get(defect, "a")
    observations.stored_log = [
        create_entry(REPLICAS[0], *item) | {"archive": 0} for item in enumerate(deltas, 1)
    ]
    if defect == "other_state":
        history[-1]["digest"] = "other"
    violations = find_violations(observations)
    assert ("check_acknowledged_version" in violations) == (defect not in (None, "other_state"))
    assert ("check_reads_match_log" in violations) == (defect not in (None, "other_order"))
    assert ("check_acknowledged_survives" in violations) == (defect in ("not_stored", "drained"))


@pytest.mark.parametrize(
    "change", [{}, {"digest": "other"}, {"version": 4}, {"tile": TILE + 1}, {"delta": "late"}]
)
def test_destroyed_entry_verifies_only_reads_of_its_own_state(change):
    run = Example()
    run.history["submit_d"] = create_submit(81, "d", 2)
    run.history["destroyed_read"] = create_read(85, 3, node="tablet")
    run.history["submit_late"] = create_submit(95, "late", 2)
    observations = run.create_observations()
    assert any(CHECKS["check_reads_match_log"](observations))
    observations.destroyed_entries = [create_entry(REPLICAS[0], 3, "d") | change]
    names = {"check_reads_match_log", "check_reads_follow_submission"}
    assert bool(names & find_violations(observations).keys()) == bool(change)


def test_double_loss_excuses_no_lost_delta():
    run = Example()
    run.add_fault("destroy", REPLICAS[1:], 75, None)
    run.keep_copies("c", 1)
    assert run.find_violations() == {}
    run.keep_copies("c", 0)
    assert "check_acknowledged_survives" in run.find_violations()


def test_standby_or_former_member_may_hold_only_a_prefix():
    run = Example()
    run.log.append(create_entry("replica-004", 1, "a"))
    assert run.find_violations() == {}
    run.log[-1] = create_entry("replica-004", 2, "c")
    assert "check_versions_consecutive" in run.find_violations()


def test_restarted_reader_may_lag_a_later_acknowledgement():
    run = Example()
    run.restart_reader("scout-005", 65, read_version=1)
    assert run.find_violations() == {}


def test_read_may_lag_another_scouts_acknowledgement():
    run = Example()
    run.history["stale_read"] = create_read(75, 1, node="scout-005")
    assert run.find_violations() == {}


def test_scout_may_submit_while_out_of_range():
    run = Example()
    run.add_fault("out_of_range", ["scout-004"], 55, 65)
    assert run.find_violations() == {}


def test_missing_run_directory_is_bad_input(tmp_path, capsys):
    with pytest.raises(SystemExit) as exit_info:
        main([str(tmp_path)])
    assert exit_info.value.code == 2
    assert "run.json" in capsys.readouterr().err


def test_checker_imports_only_the_standard_library():
    modules = set()
    package_directory = Path(inspect.getfile(find_violations)).parent
    for path in [Path(inspect.getfile(main)), *package_directory.glob("*.py")]:
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                modules.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                modules.add(node.module)
    external = {module for module in modules if not module.startswith("testbed.independent")}
    assert external
    assert {module.partition(".")[0] for module in external} <= sys.stdlib_module_names
