"""The promises hold while real processes fail under load, as the scenarios here schedule."""

import json
import subprocess
import tomllib
from pathlib import Path

import pytest

from testbed.independent.check import count_records, main
from testbed.independent.observations import TILEMESH_EXECUTABLE, load_observations
from testbed.independent.violations import find_violations

MAX_DESTROYED_REPLICA_COUNT = 2
"""Of five, as scheduled. The shards need a majority."""
CHECKS_THAT_NEED_A_QUORUM = {
    "check_every_delta_resolved",
    "check_reads_resume",
    "check_tablet_current",
}


def count_destroyed_replicas(observations):
    faults = (fault for fault in observations.run["faults"] if fault["kind"] == "destroy")
    names = {name for fault in faults for name in fault["nodes"]}
    names |= {collision["node"] for collision in observations.run["collisions"]}
    return sum(name.startswith("replica") for name in names)


def assert_faults_hit_under_load(observations, scenario_path):
    faults = [fault for fault in observations.run["faults"] if "index" in fault]
    scheduled_faults = tomllib.loads(scenario_path.read_text())["faults"]
    assert len(faults) == sum(f["count"] if "spread_s" in f else 1 for f in scheduled_faults)
    assert all(fault["nodes"] for fault in faults)
    counts = count_records(observations)
    assert counts["ack"] >= 100
    assert counts["rebased"] >= 1


def assert_writes_resumed(observations):
    faults = [fault for fault in observations.run["faults"] if "index" in fault]
    last_fault_s = max(fault["at_s"] for fault in faults if fault["target"] != "tablet")
    assert max(ack["t"] for ack in observations.select_events("ack")) > last_fault_s


def forge_tablet_read(run_directory):
    path = run_directory / "history" / "tablet.jsonl"
    lines = path.read_text().splitlines()
    read = next(record for record in map(json.loads, lines) if record["status"] == "ok")
    path.write_text("\n".join([*lines, json.dumps(read | {"version": 10**6})]) + "\n")


@pytest.mark.parametrize("name", ["faults.toml", "field_faults.toml"])
def test_promises_and_progress_hold_while_processes_fail(tmp_path, capsys, name):
    run_directory, scenario_path = tmp_path / "run", Path(__file__).with_name(name)
    options = ["--output", run_directory, "--speed", "4", "--no-viewer"]
    result = subprocess.run(
        [TILEMESH_EXECUTABLE, "run", scenario_path, *options], capture_output=True, text=True
    )
    # Exit code 1 also means that a loaded host did not hold --speed, which breaks no promise.
    assert result.returncode in (0, 1), result.stderr
    assert json.loads((run_directory / "report.json").read_text())["violations"] == []

    observations = load_observations(run_directory)
    violations = find_violations(observations)
    if violations and count_destroyed_replicas(observations) > MAX_DESTROYED_REPLICA_COUNT:
        # A replica has also hit the building, so some shards have no quorum.
        assert violations.keys() <= CHECKS_THAT_NEED_A_QUORUM
        shards = json.loads((run_directory / "report.json").read_text())["stalled_shards"]
        assert shards
        assert all(shard["lacks_replicas"] for shard in shards)
    else:
        assert violations == {}
        assert observations.is_drained
        assert_writes_resumed(observations)
    assert_faults_hit_under_load(observations, scenario_path)

    forge_tablet_read(run_directory)
    assert main([str(run_directory)]) == 1
    assert "FAILED check_reads_match_log" in capsys.readouterr().out
