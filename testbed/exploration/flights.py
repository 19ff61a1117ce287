"""Flies exploring swarms until a condition holds."""

import math

import pytest

from testbed.exploration.swarm import Node
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.stations import plan_stations

TOWER = ("building.floors=6", "building.collapse=0")


def fly_until(swarm, condition, timeout_s, max_collision_count=0):
    is_reached = swarm.run_until(condition, timeout_s)
    assert len(swarm.collision_times_s) <= max_collision_count
    assert is_reached, {node_id: node.get_activity() for node_id, node in swarm.nodes.items()}


def list_floors(swarm):
    replicas = (node for n, node in swarm.nodes.items() if swarm.plan.get_role(n) == "replica")
    return [swarm.plan.get_floor(replica.get_position()[2]) for replica in replicas]


def is_deployed(swarm):
    planned_floors = [swarm.plan.get_floor(z) for _, _, z in plan_stations(swarm.plan)]
    activities = {swarm.nodes[n + 1].get_activity() for n in range(swarm.plan.replica_count)}
    return activities == {"relaying"} and list_floors(swarm) == planned_floors


def list_returned(swarm):
    """Return the drones that have truly landed within 3 m of the entrance."""
    return [
        node
        for node in swarm.list_drones()
        if node.get_flight_state().phase is FlightPhase.LANDED
        and math.dist(node.drone.motion.get_position(swarm.t), swarm.plan.entrance) < 3
    ]


def are_all_home(swarm):
    return swarm.is_at_rest() and all(n.get_activity() == "home" for n in swarm.list_drones())


def run_outage(swarm, duration_s):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Node, "list_neighbours", lambda self: [])
        patch.setattr(Node, "get_uplink", lambda self: None)
        swarm.run_until(lambda: False, duration_s)
