"""The commands that fly a mission, with the real nodes on a tiny world."""

import json
import subprocess
import sys

import pytest

from testbed.cli.commands import TINY_SCENARIO, run_command
from testbed.runtime.fakes import create_hosts
from testbed.runtime.planned_time import MANUAL_START_S, run_host
from tilemesh.runtime.run_directory import RunDirectory


def read_report(directory):
    return json.loads((directory / "report.json").read_text())


@pytest.fixture
def scenario_path(tmp_path):
    (tmp_path / "tiny.toml").write_text(TINY_SCENARIO)
    return tmp_path / "tiny.toml"


def test_clean_run_exits_0_and_is_never_overwritten(scenario_path, tmp_path):
    arguments = ("run", scenario_path, "--output", tmp_path / "run", "--no-viewer")
    exit_code, output = run_command(*arguments, "--set", "duration_s=6")
    assert exit_code == 0, output
    report = read_report(tmp_path / "run")
    assert (report["mode"], report["process_count"]) == ("run", 6)
    exit_code, output = run_command(*arguments)
    assert exit_code == 2
    assert "already holds a run" in output
    assert read_report(tmp_path / "run") == report


def test_violation_exits_1(scenario_path, tmp_path):
    """The command would refuse so little memory, so its check is disabled."""
    code = "import tilemesh.api as a, tilemesh.cli.main as m; a.check_memory = id; m.main()"
    arguments = [
        *("simulate", scenario_path, "--output", tmp_path / "run", "--no-viewer"),
        *("--set", "swarm.memory_bytes=100000"),
    ]
    assert subprocess.run([sys.executable, "-c", code, *arguments], check=False).returncode == 1
    assert "swarm.memory_bytes is 100000" in read_report(tmp_path / "run")["violations"][0]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("run", "demo", "--set", "radio.los=0.5"), "radio.los"),
        (("run", "demo", "--speed", "nan"), "--speed"),
        (("simulate", "demo", "--set", "merge.rule=absent"), "error: merge.rule 'absent'"),
        (("inspect", "demo", "--set", "radio.model=absent"), "error: radio.model: 'absent'"),
        (("sweep", "demo", "--set", "merge.rule=prior,absent"), "error: merge.rule 'absent'"),
        (("node", "--config", "missing.json"), "missing.json"),
    ],
)
def test_bad_input_exits_2(arguments, message):
    exit_code, output = run_command(*arguments)
    assert exit_code == 2
    assert message in output


def test_planned_mission_is_flown_collected_and_audited(scenario_path, tmp_path):
    lines = [f"{host.address}:{host.base_port}\n" for host in create_hosts(1)]
    (tmp_path / "hosts").write_text("".join(lines))
    exit_code, output = run_command(
        *("plan", scenario_path, "--hosts", tmp_path / "hosts", "--output", tmp_path / "plan"),
        *("--start-in", MANUAL_START_S, "--set", "duration_s=40"),
    )
    assert exit_code == 0, output
    assert "two replicas on one host" in output
    assert "Ended at 40 s" in run_host(RunDirectory(tmp_path / "plan"))
    _, output = run_command("collect", tmp_path / "plan", "--output", tmp_path / "run")
    report = read_report(tmp_path / "run")
    assert report["violations"] == []
    assert report["deltas"]["acknowledged"] > 0
    assert run_command("replay", tmp_path / "run")[0] == 0
