"""A real building with no model can be planned, audited and exported, but not simulated."""

import pytest

from testbed.cli.commands import run_command
from testbed.runtime.fakes import create_hosts
from testbed.runtime.planned_time import MANUAL_START_S, run_host
from tilemesh.api import evaluate_mission, run_mission
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario

SCENARIO = """
duration_s = 10
drain_s = 1
[building]
kind = "site"
search_bounds = [[-4, 0, -3], [12, 8, 3]]
floor_levels_m = [-3, 0]
entrance = [0, 1, 1]
[swarm]
drones = 4
"""


@pytest.fixture
def scenario_path(tmp_path):
    (tmp_path / "site.toml").write_text(SCENARIO)
    return tmp_path / "site.toml"


def test_site_is_planned_and_its_nodes_invent_no_map(tmp_path, scenario_path):
    (host,) = create_hosts(1)
    (tmp_path / "hosts").write_text(f"{host.address}:{host.base_port}")
    plan_path, run_path = tmp_path / "plan", tmp_path / "run"
    options = "--hosts", tmp_path / "hosts", "--output", plan_path, "--start-in", MANUAL_START_S
    assert run_command("plan", scenario_path, *options)[0] == 0
    plan = RunDirectory(plan_path).read_plan()
    assert (plan.grid.origin, plan.grid.tile_count) == ((-4, 0, -3), 16)
    assert (plan.floor_levels_m, plan.entrance) == ((-3, 0), (0, 1, 1))
    assert (plan.navigation.mode, plan.replica_count) == ("explore", 3)
    run_host(RunDirectory(plan_path))
    assert run_command("collect", plan_path, "--output", run_path)[0] == 0
    directory = RunDirectory(run_path)
    assert directory.read_run().violations == ()
    assert directory.read_telemetry("scout-004")
    assert not [item for item in directory.read_history("scout-004") if item["event"] == "submit"]
    with pytest.raises(ScenarioError, match="no model to score"):
        evaluate_mission(run_path)


@pytest.mark.parametrize("mode", ["run", "simulate"])
def test_site_is_not_flown_by_the_harness(tmp_path, scenario_path, mode):
    with pytest.raises(ScenarioError, match="no model to run or simulate"):
        run_mission(scenario_path, tmp_path / "run", mode=mode)
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ('building={kind="site"}', "requires building.search_bounds, building.floor_levels_m"),
        ("building.entrance=[20, 1, 1]", "entrance .* is outside"),
        ("building.floor_levels_m=[0, 3]", "must be within"),
        ("building.floor_levels_m=[0, -3]", "must be ascending"),
        ("building.path=site.glb", "path does not apply"),
        ("faults=[{at_s=1}]", "do not apply"),
    ],
)
def test_inconsistent_site_is_refused(scenario_path, override, message):
    with pytest.raises(ScenarioError, match=message):
        load_scenario(scenario_path, [override])
