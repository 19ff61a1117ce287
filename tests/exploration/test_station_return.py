"""Replicas that have left their floors to search for contact spread out again."""

import pytest

from testbed.exploration.flights import TOWER, fly_until, is_deployed, run_outage
from testbed.exploration.swarm import Node, Swarm
from testbed.exploration.worlds import create_world
from tilemesh.protocol.hardware import FlightPhase, FlightState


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


@pytest.mark.parametrize(("waiting_s", "expected_ids"), [(0, {1, 2}), (3, {1, 2, 3})])
def test_replicas_that_wait_on_the_ground_fly_to_their_stations(
    waiting_s, expected_ids, monkeypatch
):
    """The driver reports `LANDED` until its first waypoint. Station 3 is beside the entrance."""
    swarm, commanded_ids = Swarm(create_world("building.floors=1", "building.depth_m=80")), set()

    def get_flight_state(node):
        phase = FlightPhase.WAITING if node.t < waiting_s else FlightPhase.LANDED
        return FlightState(phase, 0.0, 600.0, has_autopilot=not node.drone)

    monkeypatch.setattr(Node, "get_flight_state", get_flight_state)
    monkeypatch.setattr(Node, "get_position", lambda node: swarm.plan.entrance)
    monkeypatch.setattr(Node, "set_waypoint", lambda node, *_: commanded_ids.add(node.node_id))
    assert swarm.run_until(lambda: expected_ids <= commanded_ids, waiting_s + 3)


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
