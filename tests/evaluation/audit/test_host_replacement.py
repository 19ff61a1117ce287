"""Verdicts on runs whose hosts were replaced, restored or not collected."""

import shutil
import sqlite3
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from testbed.evaluation.histories import find_writer
from testbed.evaluation.missions import TINY_MISSION
from tilemesh import api
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.runtime.records import OutageRecord
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer.exports import export_map


def test_boot_whose_later_records_were_lost_with_its_disk_gets_no_verdict(run_copy):
    name = find_writer(run_copy)
    records = list(run_copy.read_telemetry(name))
    kept_count = next(index for index, record in enumerate(records, 1) if record.history_count)
    last_record = records[kept_count - 1]
    for path, line_count in (
        (run_copy.get_telemetry_path(name), kept_count),
        (run_copy.get_history_path(name), last_record.history_count),
    ):
        path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:line_count]))
    outage = OutageRecord(name, "crash", last_record.t, None)
    run_copy.write_run(replace(run_copy.read_run(), outages=(outage,)))
    with pytest.raises(ScenarioError, match="incomplete"):
        audit_run(run_copy.path)


def test_replay_refuses_the_directory_of_one_host(run_copy):
    (run_copy.path / "configs").mkdir()
    (run_copy.path / "run.json").unlink()
    run_copy.get_telemetry_path("replica-001").unlink()
    shutil.rmtree(run_copy.path / "trajectories")
    with pytest.raises(ScenarioError, match="incomplete"):
        replay_run(run_copy.path)


def test_export_refuses_the_launch_disk_of_a_tablet_on_another_host(run_copy):
    (run_copy.path / "configs").mkdir()
    run_copy.get_telemetry_path("tablet").unlink()
    with closing(sqlite3.connect(run_copy.get_database_path("tablet"))) as database:
        database.executescript("DELETE FROM statuses; DELETE FROM views")
    with pytest.raises(ValueError, match="another host"):
        export_map(run_copy.path, run_copy.path / "map.ply")


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_versions_of_two_boots_are_ordered_unless_both_run(run_copy, is_concurrent):
    name = find_writer(run_copy)
    reads = [e for e in run_copy.read_history(name) if e["event"] == "read" and e["status"] == "ok"]
    newest = max(reads, key=lambda event: event["version"])
    oldest = min((e for e in reads if e["tile"] == newest["tile"]), key=lambda e: e["version"])
    assert oldest["version"] < newest["version"]
    (final,) = run_copy.read_final_telemetry(name)
    times_s = (0.0, newest["t"] + 0.01) if is_concurrent else (final.t + 1,)
    with run_copy.get_history_path(name).open("ab") as file:
        events = [oldest | {"t": t, "boot": final.boot + 1} for t in times_s]
        file.write(msgspec.json.Encoder().encode_lines(events))
    has_fallen = any("after version" in text for text in audit_run(run_copy.path).violations)
    assert has_fallen != is_concurrent


@pytest.mark.parametrize(
    ("kind", "duration_s", "remedy"), [("wipe", 5, "recover it"), ("pause", 500, "resume")]
)
def test_report_names_the_remedy_for_wiped_and_paused_replicas(tmp_path, kind, duration_s, remedy):
    fault = (
        f"faults=[{{at_s=20, kind='{kind}', target='replicas', count=3, duration_s={duration_s}}}]"
    )
    scenario = api.load_scenario("demo", [*TINY_MISSION, "duration_s=60", "drain_s=10", fault])
    stalls = api.run_mission(scenario, tmp_path).report.stalled_shards
    assert stalls
    assert all(remedy in stall.remedy for stall in stalls)
