"""Flights among bars and furniture, in which no drone may collide."""

import pytest

from testbed.exploration.buildings import SITES
from testbed.exploration.swarm import Swarm
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.world.world import build_world


@pytest.mark.parametrize(("name", "seed"), [("rebar", 101), ("home", 103)])
def test_no_drone_hits_a_bar_or_furniture(tmp_path, name, seed):
    swarm = Swarm(build_world(SITES[name](seed).load_scenario(tmp_path)))
    swarm.run_until(lambda: swarm.collision_times_s, 100)
    assert swarm.collision_times_s == {}


def test_scouts_that_restart_in_flight_hit_no_surface_beside_them(tmp_path):
    swarm = Swarm(build_world(SITES["home"](1).load_scenario(tmp_path, "faults=[]", "seed=1")))
    swarm.run_until(lambda: False, 10)
    for _ in range(5):
        for node in swarm.list_drones():
            if not node.is_relay and node.get_flight_state().phase is FlightPhase.FLYING:
                node.start_navigation()
        swarm.run_until(lambda: False, 5)
    assert swarm.collision_times_s == {}
