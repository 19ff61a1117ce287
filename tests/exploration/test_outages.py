"""After a passing outage, no drone keeps a role or waits for another one for good."""

from testbed.exploration.flights import TOWER, fly_until, is_deployed, run_outage
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_world
from testbed.mesh.topologies import create_pair


def test_idle_scouts_serve_a_region_after_an_outage():
    swarm = Swarm(create_world("building.floors=2"))
    scouts = swarm.list_drones()[swarm.plan.replica_count :]
    fly_until(swarm, swarm.is_at_rest, timeout_s=200)
    run_outage(swarm, 60)
    swarm.run_until(lambda: False, 40)
    assert [scout.get_activity() for scout in scouts] == ["idle"] * 3
    marked_s = swarm.t
    swarm.regions.mark_region(marked_s, [swarm.plan.grid.get_tile_id(3, 1, 1)])
    fly_until(swarm, lambda: any(s.captures[-1].t > marked_s + 5 for s in scouts), timeout_s=20)


def test_group_closes_a_gap_although_its_nearest_relay_cannot_fly():
    swarm = Swarm(create_world(*TOWER, "swarm.drones=7", "swarm.replicas=6"))
    del swarm.nodes[7]
    fly_until(swarm, lambda: is_deployed(swarm), timeout_s=200)
    swarm.run_until(lambda: False, 30)
    replicas = {swarm.plan.get_floor(n.get_position()[2]): n for n in swarm.list_drones()}
    spent_state = replicas[3].get_flight_state()._replace(remaining_s=0)
    replicas[3].get_flight_state = lambda: spent_state
    del swarm.nodes[replicas[1].node_id], swarm.nodes[replicas[2].node_id]

    def has_contact():
        return all(node.get_uplink() for node in swarm.list_drones())

    fly_until(swarm, lambda: not has_contact(), timeout_s=3)
    fly_until(swarm, lambda: has_contact() and swarm.is_at_rest(), timeout_s=300)
    assert not swarm.run_until(lambda: not has_contact(), 200)


def test_beacons_carry_a_blocked_search():
    testbed = create_pair(loss=0)
    for is_blocked in True, False:
        testbed.get_mesh(1).set_search_blocked(is_blocked)
        testbed.run_for(3)
        assert [n.is_search_blocked for n in testbed.get_mesh(0).list_neighbours()] == [is_blocked]
