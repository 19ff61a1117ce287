"""The example driver runs one scout outside the harness, beside `tilemesh node`."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.commands import run_command, start_command
from tests.cli.test_run import TINY_SCENARIO
from tests.runtime.fakes import create_hosts
from tilemesh.hardware import run_node
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

DRIVER_PATH = Path(__file__).parents[2] / "examples" / "hardware_driver.py"


def test_example_driver_joins_a_running_mission(tmp_path):
    scenario_path, hosts_path, plan_path = (tmp_path / name for name in ("s.toml", "hosts", "plan"))
    scenario_path.write_text(TINY_SCENARIO)
    (host,) = create_hosts(1)
    hosts_path.write_text(f"{host.address}:{host.base_port}")
    # Compiles the kernels, which would otherwise take most of the mission.
    run_command("simulate", scenario_path, "--no-viewer", "--output", tmp_path / "warm-up")
    run_command(
        *("plan", scenario_path, "--hosts", hosts_path, "--output", plan_path),
        *("--start-in", 5, "--set", "duration_s=40"),
    )
    config_path = plan_path / "configs" / "host-0.json"
    config = json.loads(config_path.read_text())
    config["node_ids"].remove(5)
    config_path.write_text(json.dumps(config))
    with start_command("node", "--config", config_path, "--no-viewer") as others:
        subprocess.run([sys.executable, DRIVER_PATH, plan_path, "scout-005"], check=True)
        others.communicate()
    run_command("collect", plan_path, "--output", tmp_path / "run")
    history = RunDirectory(tmp_path / "run").read_history("scout-005")
    assert any(record["event"] == "ack" for record in history)
    assert run_command("audit", tmp_path / "run")[0] == 0
    with pytest.raises(ScenarioError, match="replica-001 to scout-005"):
        run_node(plan_path, "scout-006", hardware=None)
