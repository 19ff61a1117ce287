"""The known collisions, which `test_navigator.py` tolerates so that it can check the flights."""

import pytest

from testbed.exploration.buildings import SITES
from testbed.exploration.swarm import Swarm
from tilemesh.world.world import build_world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a drone enters unseen obstacles")
@pytest.mark.parametrize(("name", "seed"), [("rebar", 101), ("home", 103)])
def test_no_drone_hits_a_bar_or_furniture(tmp_path, name, seed):
    swarm = Swarm(build_world(SITES[name](seed).load_scenario(tmp_path)))
    swarm.run_until(lambda: swarm.collision_times_s, 100)
    assert swarm.collision_times_s == {}
