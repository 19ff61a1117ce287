"""No order of starting nodes, and no restart, makes a drone fly that nobody has asked to."""

import shutil

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from testbed.cli.bench import Bench
from testbed.cli.drivers import SITE, ScriptedDriver
from testbed.runtime.fakes import create_hosts
from tilemesh.cli.main import app
from tilemesh.hardware import FlightPhase, LaunchError, run_node
from tilemesh.nodes.factory import create_node
from tilemesh.protocol.flight_order import NO_ORDER, FlightOrder
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

SCOUT = "scout-004"


@pytest.fixture
def bench(tmp_path):
    """Its swarm has flown for 4 s, and is off."""
    swarm = {"drones": 4, "navigation": "explore", "radio_time_s": 80}
    keys = {"duration_s": 9000, "building": {"kind": "site", **SITE}, "tablets": [{}]}
    world = build_world(parse_scenario({**keys, "swarm": swarm}))
    plan_deployment(world, create_hosts(1), tmp_path / "plan", 600)
    bench = Bench(RunDirectory(tmp_path / "plan"))
    bench.unused = RunDirectory(shutil.copytree(tmp_path / "plan", tmp_path / "unused"))
    for name in "tablet", "tablet-1", SCOUT:
        bench.start_node(name)
    bench.run_for(4)
    bench.stop_nodes()
    yield bench
    bench.stop_nodes()


def start_landed_drone(bench, name=SCOUT, **options):
    """Return the list of its waypoints."""
    driver, waypoints = bench.start_node(name, phase=FlightPhase.LANDED, **options), []
    driver.state = driver.state._replace(has_autopilot=False)
    driver.set_waypoint = lambda position, yaw_rad: waypoints.append(position)
    return waypoints


@pytest.mark.parametrize("has_records", [True, False])
def test_further_tablet_waits_for_the_new_launch_of_tablet_0(bench, has_records):
    waypoints = start_landed_drone(bench)
    bench.start_node("tablet-1", directory=None if has_records else bench.unused)
    bench.run_for(30)
    assert not waypoints
    bench.start_node("tablet", launch="new")
    bench.run_for(15)
    assert waypoints
    directory = bench.directory if has_records else bench.unused
    assert directory.read_plan().launch_id == bench.directory.read_plan().launch_id


def test_further_tablet_resumes_on_request(bench):
    bench.start_node("tablet-1", launch="resume")
    bench.run_for(6)
    assert bench.read_time("tablet-1") > 6


def test_later_sortie_implies_resume_only_until_its_launch(bench, tmp_path):
    bench.start_node("tablet", clock_s=200, launch="resume")
    bench.run_for(4)
    bench.stop_nodes()
    drones = RunDirectory(tmp_path / "drones")
    options = "--output", drones.path, "--start-in", 600, "--number", 1, "--no-map"
    arguments = list(map(str, ("sortie", bench.directory.path, *options)))
    CliRunner().invoke(app, arguments, catch_exceptions=False)
    launch_s = drones.read_current_plan().sortie.launch_s
    tablet = bench.start_node("tablet")
    bench.run_for(4)
    assert tablet.is_running
    bench.stop_nodes()
    waypoints = start_landed_drone(bench, "scout-008", directory=drones)
    bench.start_node("tablet", clock_s=bench.now + launch_s)
    with pytest.raises(LaunchError, match='launch="resume"'):
        bench.run_for(20)
    assert not waypoints


def test_order_to_land_from_the_countdown_holds_a_joining_scout(bench, tmp_path):
    drones = RunDirectory(tmp_path / "drones")
    scenario = bench.directory.read_scenario()
    swarm = replace(scenario.swarm, radio_time_s=8000)  # The sortie is still on.
    write_json(bench.directory.path / "scenario.json", replace(scenario, swarm=swarm))
    bench.directory.write_plan(replace(bench.directory.read_plan(), radio_time_s=8000))
    options = "--output", drones.path, "--drones", 1, "--start-in", 60, "--number", 1
    arguments = list(map(str, ("sortie", bench.directory.path, *options)))
    CliRunner().invoke(app, arguments, catch_exceptions=False)
    plan = drones.read_current_plan()
    launch_s = plan.joined[0].sortie.launch_s
    platform = NodePlatform("scout", "1", None, plan.entrance, 0.0)
    scout = create_node(plan.scout_ids[-1], plan, platform, launch_s)
    order = NO_ORDER.create_successor(launch_s - 30, FlightOrder.LAND)
    scout._mesh.raise_shared_value(order.encode())
    assert scout.get_flight_order() is FlightOrder.LAND


def test_drone_that_restarts_in_the_air_after_the_end_lands(bench):
    class StoppedDriver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if self.t > 10_010:
                raise ScenarioError("stopped")
            return super().receive_frame(timeout_s)

    with pytest.raises(ScenarioError, match="stopped"):
        run_node(bench.directory.path, SCOUT, driver := StoppedDriver(t=10_000.0))
    assert driver.landing_times_s[0] < 10_004
