"""The promises hold while real processes fail under load, as the scenarios here schedule."""

import json
import subprocess
import tomllib
from pathlib import Path

import pytest

from testbed.independent.check import count_records, main
from testbed.independent.observations import TILEMESH_EXECUTABLE, load_observations
from testbed.independent.violations import find_violations
from testbed.independent.write_checks import is_restored
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.run_directory import RunDirectory

MAX_DESTROYED_REPLICA_COUNT = 2
"""Of five, as scheduled. The shards need a majority."""


def count_destroyed_replicas(observations):
    faults = (fault for fault in observations.run["faults"] if fault["kind"] == "destroy")
    names = {name for fault in faults for name in fault["nodes"]}
    names |= {collision["node"] for collision in observations.run["collisions"]}
    return sum(name.startswith("replica") for name in names)


def list_tiles_without_quorum(run_directory):
    stalls = json.loads((run_directory / "report.json").read_text())["stalled_shards"]
    assert all(stall["lacks_replicas"] for stall in stalls)
    placement = plan_shards(RunDirectory(run_directory).read_plan())
    return frozenset(tile for stall in stalls for tile in placement.get_tiles(stall["shard"]))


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


def run_processes(scenario_path, run_directory, speed):
    options = ["--output", run_directory, "--speed", str(speed), "--no-viewer"]
    result = subprocess.run(
        [TILEMESH_EXECUTABLE, "run", scenario_path, *options], capture_output=True, text=True
    )
    # Exit code 1 also means that a loaded host did not hold --speed, which breaks no promise.
    assert result.returncode in (0, 1), result.stderr
    assert json.loads((run_directory / "report.json").read_text())["violations"] == []
    return load_observations(run_directory)


@pytest.mark.parametrize("name", ["faults.toml", "field_faults.toml"])
def test_promises_and_progress_hold_while_processes_fail(tmp_path, capsys, name):
    run_directory, scenario_path = tmp_path / "run", Path(__file__).with_name(name)
    observations = run_processes(scenario_path, run_directory, speed=4)
    violations = find_violations(observations)
    if violations and count_destroyed_replicas(observations) > MAX_DESTROYED_REPLICA_COUNT:
        # A replica has also hit the building, so some shards have no quorum. The others must go on.
        observations.stalled_tiles = list_tiles_without_quorum(run_directory)
        assert observations.stalled_tiles
        assert observations.settled_s > 0
        assert find_violations(observations) == {}
    else:
        assert violations == {}
        assert observations.is_drained
        assert_writes_resumed(observations)
    assert_faults_hit_under_load(observations, scenario_path)

    forge_tablet_read(run_directory)
    assert main([str(run_directory)]) == 1
    assert "FAILED check_reads_match_log" in capsys.readouterr().out


def test_promises_hold_across_sorties_while_tablets_fail(tmp_path):
    scenario_path = Path(__file__).with_name("incident_faults.toml")
    observations = run_processes(scenario_path, tmp_path / "run", speed=10)
    assert find_violations(observations) == {}
    assert all(fault["nodes"] for fault in observations.run["faults"])
    assert count_records(observations)["ack"] >= 100
    assert any(origin.version for (origin,) in observations.sorties[1].origins.values())
    assert any(map(is_restored, observations.log))
