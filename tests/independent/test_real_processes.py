"""The promises hold while real processes fail under load, as scheduled in faults.toml."""

import json
import subprocess
from pathlib import Path

from testbed.independent.observations import TILEMESH_EXECUTABLE, load_observations
from testbed.independent.violations import find_violations
from tests.independent.check import count_records, main

SCENARIO_PATH = Path(__file__).with_name("faults.toml")


def assert_faults_hit_under_load(observations):
    faults = observations.run["faults"]
    assert len(faults) == SCENARIO_PATH.read_text().count("[[faults]]")
    assert all(fault["nodes"] for fault in faults)
    counts = count_records(observations)
    assert counts["ack"] >= 100
    assert counts["rebased"] >= 1
    assert max(ack["t"] for ack in observations.select_events("ack")) > faults[-1]["at_s"]


def forge_tablet_read(run_directory):
    path = run_directory / "history" / "tablet.jsonl"
    lines = path.read_text().splitlines()
    read = next(record for record in map(json.loads, lines) if record["status"] == "ok")
    path.write_text("\n".join([*lines, json.dumps(read | {"version": 10**6})]) + "\n")


def test_promises_hold_while_processes_fail(tmp_path, capsys):
    run_directory = tmp_path / "run"
    options = ["--output", run_directory, "--speed", "4", "--no-viewer"]
    result = subprocess.run(
        [TILEMESH_EXECUTABLE, "run", SCENARIO_PATH, *options], capture_output=True, text=True
    )
    # Exit code 1 also means that a loaded host did not hold --speed, which breaks no promise.
    assert result.returncode in (0, 1), result.stderr
    assert json.loads((run_directory / "report.json").read_text())["violations"] == []

    observations = load_observations(run_directory)
    assert find_violations(observations) == {}
    assert observations.is_drained
    assert_faults_hit_under_load(observations)

    forge_tablet_read(run_directory)
    assert main([str(run_directory)]) == 1
    assert "FAILED check_reads_match_log" in capsys.readouterr().out
