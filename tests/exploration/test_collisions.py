"""The known collisions, which `test_navigator.py` tolerates so that it can check the flights."""

import pytest

from testbed.exploration.buildings import SITES
from testbed.exploration.swarm import Swarm
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.world.world import build_world

COLLIDES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a drone enters unseen obstacles"
)


@pytest.mark.parametrize(
    ("name", "seed"), [pytest.param("rebar", 101, marks=COLLIDES), ("home", 103)]
)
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
