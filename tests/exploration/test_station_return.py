"""Replicas that have left their floors to search for contact spread out again."""

import pytest

from testbed.exploration.swarm import Node, Swarm
from tests.exploration.swarm import create_world
from tests.exploration.test_navigator import TOWER, fly_until
from tilemesh.protocol.stations import plan_stations


def list_floors(swarm):
    replicas = (node for n, node in swarm.nodes.items() if swarm.plan.get_role(n) == "replica")
    return [swarm.plan.get_floor(replica.get_position()[2]) for replica in replicas]


def is_deployed(swarm):
    planned_floors = [swarm.plan.get_floor(z) for _, _, z in plan_stations(swarm.plan)]
    activities = {swarm.nodes[n + 1].get_activity() for n in range(swarm.plan.replica_count)}
    return activities == {"relaying"} and list_floors(swarm) == planned_floors


def run_outage(swarm, duration_s):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Node, "list_neighbours", lambda self: [])
        patch.setattr(Node, "get_uplink", lambda self: None)
        swarm.run_until(lambda: False, duration_s)


@pytest.mark.parametrize(("start_s", "durations_s"), [(2, [60]), (100, [35]), (100, [70, 70])])
def test_replicas_return_to_their_floors_after_each_outage(start_s, durations_s):
    swarm = Swarm(create_world(*TOWER, "swarm.replicas=5", "swarm.flight_time_s=900"))
    del swarm.nodes[6]
    swarm.run_until(lambda: False, start_s)
    for duration_s in durations_s:
        run_outage(swarm, duration_s)
        assert not is_deployed(swarm)
        fly_until(swarm, lambda: is_deployed(swarm), timeout_s=120)
        assert not swarm.run_until(lambda: not is_deployed(swarm), 70)


def test_replica_that_bridges_lost_floors_stays():
    swarm = Swarm(create_world(*TOWER, "swarm.drones=7", "swarm.replicas=6"))
    del swarm.nodes[7]
    fly_until(swarm, lambda: is_deployed(swarm), timeout_s=200)
    swarm.run_until(lambda: False, 70)
    for node in swarm.list_drones():
        if 6 < node.get_position()[2] < 12:
            del swarm.nodes[node.node_id]

    def has_contact():
        return all(node.get_uplink() for node in swarm.list_drones())

    fly_until(swarm, lambda: not has_contact(), timeout_s=3)
    fly_until(swarm, lambda: has_contact() and swarm.is_at_rest(), timeout_s=150)
    bridge = swarm.nodes[2]
    assert swarm.nodes[1].get_uplink().node_id == bridge.node_id
    assert not swarm.run_until(lambda: bridge.get_activity() != "relaying", 300)
