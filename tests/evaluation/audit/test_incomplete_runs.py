"""A directory that lacks records, or is of another model or building, gets no verdict."""

import errno
import json
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from testbed.evaluation.histories import find_writer
from tilemesh.evaluation.audit import run_audit
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.evaluation.run_evaluation import evaluate_run
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.records import FaultRecord
from tilemesh.scenario.errors import ScenarioError


def add_fault(directory, kind, name, at_s, end_s):
    run = directory.read_run()
    fault = FaultRecord(index=2, kind=kind, target="all", at_s=at_s, end_s=end_s, nodes=(name,))
    directory.write_run(replace(run, faults=(*run.faults, fault)))


@pytest.mark.parametrize("check_run", [audit_run, replay_run])
@pytest.mark.parametrize("name", ["nodes", "nodes/replica-001", "nodes/tablet"])
def test_missing_disk_is_refused(run_copy, check_run, name):
    shutil.rmtree(run_copy.path / name)
    with pytest.raises(ScenarioError, match=r"node\.sqlite is missing"):
        check_run(run_copy.path)


def test_wipe_explains_a_missing_disk_only_without_a_restart(run_copy):
    run_copy.get_database_path("tablet").unlink()
    add_fault(run_copy, "wipe", "tablet", 10, 20)
    with pytest.raises(ScenarioError, match="is missing"):
        audit_run(run_copy.path)
    add_fault(run_copy, "wipe", "tablet", 60, 999)
    assert audit_run(run_copy.path).violations == []


@pytest.mark.parametrize("check_run", [audit_run, replay_run])
def test_disk_that_cannot_be_opened_is_not_reported_as_damaged(run_copy, check_run):
    run_copy.get_database_path("replica-001").unlink()
    run_copy.get_database_path("replica-001").mkdir()
    with pytest.raises(ScenarioError, match="cannot be read"):
        check_run(run_copy.path)


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda path: shutil.rmtree(path.parent), "history/ is missing"),
        (Path.unlink, "missing or empty"),
        (lambda path: path.write_bytes(b""), "missing or empty"),
        (lambda path: path.write_bytes(path.read_bytes()[:20]), "truncated"),
        (lambda path: path.write_bytes(bytes(8) + path.read_bytes()[8:]), "damaged"),
    ],
)
def test_incomplete_history_is_refused(run_copy, damage, message):
    damage(run_copy.get_history_path(find_writer(run_copy)))
    with pytest.raises(ScenarioError, match=message):
        audit_run(run_copy.path)


def test_directory_of_one_host_is_refused(run_copy):
    name = find_writer(run_copy)
    run_copy.get_history_path(name).unlink()
    run_copy.get_telemetry_path(name).unlink()
    for check_run in (audit_run, evaluate_run):
        with pytest.raises(ScenarioError, match=f"no record of {name}"):
            check_run(run_copy.path)


def test_running_mission_is_refused(run_copy, monkeypatch):
    def read_before_append(directory):
        history = read_history(directory)
        path.write_bytes(data)
        return history

    path = run_copy.get_history_path(find_writer(run_copy))
    path.write_bytes((data := path.read_bytes()).splitlines(keepends=True)[0])
    monkeypatch.setattr(run_audit, "read_history", read_before_append)
    with pytest.raises(ScenarioError, match="still writing"):
        audit_run(run_copy.path)


def test_run_without_its_replaced_host_is_scored_but_not_audited(run_copy, tmp_path):
    name = find_writer(run_copy)
    read = next(record for record in run_copy.read_history(name) if record["event"] == "read")
    read |= {"t": run_copy.read_run().end_s - 1, "boot": 1}
    run_copy.get_history_path(name).write_text(json.dumps(read) + "\n")
    last_line = run_copy.get_telemetry_path(name).read_text().splitlines(keepends=True)[-1]
    boot = run_copy.read_final_telemetry(name)[-1].boot
    run_copy.get_telemetry_path(name).write_text(last_line.replace(f'"boot":{boot}', '"boot":1'))
    (run_copy.path / "results").mkdir()
    (run_copy.path / "run.json").rename(run_copy.path / "results/host-0.json")
    collect_run([run_copy.path], tmp_path / "collected")
    with pytest.raises(ScenarioError, match=f"lacks boot {boot:08x} of {name}"):
        audit_run(tmp_path / "collected")
    report = evaluate_run(tmp_path / "collected")
    assert (report.valid, report.is_audited, report.violations) == (False, False, ())
    summary = " ".join(summarize_report(report))
    assert f"{name} did not run from 0 to" in summary
    assert "no broken promise" not in summary


@pytest.mark.parametrize("name", ["scores.jsonl", "report.json"])
def test_full_disk_keeps_the_earlier_result(run_copy, monkeypatch, name):
    def write_until_full(path, data):
        if name not in path.name:
            return write_bytes(path, data)
        write_bytes(path, data[:10])
        raise OSError(errno.ENOSPC, "No space left on device")

    expected, write_bytes = (run_copy.path / name).read_bytes(), Path.write_bytes
    monkeypatch.setattr(Path, "write_bytes", write_until_full)
    with pytest.raises(OSError, match="No space"):
        evaluate_run(run_copy.path)
    assert (run_copy.path / name).read_bytes() == expected
    assert not list(run_copy.path.glob(".*"))


def test_history_that_is_cut_at_a_line_end_gives_no_violation(run_copy):
    path = run_copy.get_history_path(find_writer(run_copy))
    path.write_bytes(path.read_bytes().splitlines(keepends=True)[0])
    with suppress(ScenarioError):
        assert audit_run(run_copy.path).violations == []


@pytest.mark.parametrize("line_index", [0, -1])
def test_history_that_lacks_one_line_is_refused(run_copy, line_index):
    path = run_copy.get_history_path(find_writer(run_copy))
    lines = path.read_bytes().splitlines(keepends=True)
    del lines[line_index]
    path.write_bytes(b"".join(lines))
    with pytest.raises(ScenarioError, match="lacks 1 of the records"):
        audit_run(run_copy.path)


def test_history_of_another_node_is_refused(run_copy):
    with run_copy.get_history_path(find_writer(run_copy)).open("ab") as file:
        file.write(run_copy.get_history_path("tablet").read_bytes())
    with pytest.raises(ScenarioError, match="has records of tablet"):
        audit_run(run_copy.path)


def test_history_of_another_mission_is_refused(run_copy):
    path = run_copy.get_history_path("tablet")
    path.write_text(path.read_text().replace(run_copy.read_plan().mission_id, "0123"))
    with pytest.raises(ScenarioError, match="of mission 0123"):
        audit_run(run_copy.path)
