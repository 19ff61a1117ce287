"""No node of an accepted scenario is stopped for its memory. `Swarm` asserts that at every step."""

import re
from contextlib import suppress

import pytest

from testbed.cli.commands import run_command
from testbed.nodes.swarm import SMALL_SCENARIO_PATH, build_small_world
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.inspection.memory import check_memory

EXPLORE = "swarm.navigation=explore"
LARGE_SENSOR = ("sensor.width=200", "sensor.height=150")
LARGE_BOX = "building.search_bounds=[[-104, -104, -1], [116, 116, 59]]"


def test_scout_leaves_room_for_a_large_sensor_frame(start_swarm):
    sensor = ("sensor.width=200", "sensor.height=150", "sensor.rate_hz=10")
    start_swarm(*sensor, "swarm.drones=4", "swarm.memory_bytes=1000000").run_for(20)


def test_restarted_replica_leaves_room_for_its_localizer(start_swarm):
    swarm = start_swarm("swarm.memory_bytes=900000", "building.width_m=24", "building.depth_m=24")
    swarm.run_for(35)
    frame = swarm.world.render_frame(swarm.scout_ids[0], 0)
    for replica in map(swarm.get_node, swarm.replica_ids):
        replica.handle_sensor_frame(swarm.now, frame)
        assert replica.get_memory_bytes() <= swarm.plan.memory_bytes


@pytest.mark.parametrize(
    ("overrides", "key"),
    [([EXPLORE], "navigation"), (LARGE_SENSOR, "sensor"), ([EXPLORE, *LARGE_SENSOR], "sensor")],
)
def test_refusal_names_a_memory_limit_that_suffices(start_swarm, overrides, key):
    with pytest.raises(ScenarioError, match=key) as error:
        check_memory(build_small_world(*overrides, "swarm.memory_bytes=800000"))
    required_bytes = re.search(r"at least ([\d,]+)", str(error.value))[1].replace(",", "")
    swarm = start_swarm(*overrides, f"swarm.memory_bytes={required_bytes}")
    check_memory(swarm.world)
    swarm.run_for(30)
    assert swarm.read_history("ack")


@pytest.mark.parametrize("command", ["inspect", "simulate"])
def test_commands_refuse_too_little_memory_for_exploring(tmp_path, command):
    exit_code, output = run_command(
        *(command, SMALL_SCENARIO_PATH, "--output", tmp_path / "output.png"),
        *("--set", EXPLORE, "--set", "swarm.memory_bytes=1000000"),
    )
    assert exit_code == 2
    assert "a drone needs at least" in output


def test_planned_swarm_with_little_memory_is_refused_or_flies(start_swarm):
    swarm = start_swarm("swarm.memory_bytes=500000")
    with suppress(ScenarioError):
        check_memory(swarm.world)
        swarm.run_for(20)


@pytest.mark.parametrize("drone_count", [4, 12])
def test_planned_swarm_flies_with_the_least_accepted_memory(start_swarm, drone_count):
    overrides = f"swarm.drones={drone_count}", "merge.send_redundant=true", "sensor.width=64"
    with pytest.raises(ScenarioError, match=r"swarm\.memory_bytes is 700,000") as error:
        check_memory(build_small_world(*overrides, "swarm.memory_bytes=700000"))
    required_bytes = re.search(r"at least ([\d,]+)", str(error.value))[1].replace(",", "")
    swarm = start_swarm(*overrides, f"swarm.memory_bytes={required_bytes}")
    check_memory(swarm.world)
    swarm.run_for(20)
    assert swarm.read_history("ack")


def test_leader_of_every_shard_fits_into_its_memory_in_a_large_box(start_swarm):
    crash = '{at_s=130, kind="crash", target="leaders", duration_s=20}'
    drones = ("swarm.drones=5", "sensor.rate_hz=1", "merge.send_redundant=true")
    start_swarm(LARGE_BOX, *drones, "duration_s=200", f"faults=[{crash}]").run_for(190)


def test_lone_scout_with_little_memory_stops_exploring_before_it_sheds(start_swarm):
    overrides = [
        *("swarm.navigation=explore", "swarm.drones=4", "swarm.memory_bytes=1300000"),
        *("building.width_m=64", "building.depth_m=64", "sensor.width=64", "sensor.height=48"),
        *("duration_s=200", 'faults=[{kind="out_of_range",target="scouts",at_s=1,duration_s=300}]'),
    ]
    swarm = start_swarm(*overrides)
    get_status = swarm.get_node(swarm.scout_ids[0]).get_status
    swarm.wait_until(lambda: get_status()["samples"]["shed"] > 50_000 or swarm.now > 190)
    assert get_status()["samples"]["shed"] <= 50_000 or get_status()["activity"] != "exploring"
