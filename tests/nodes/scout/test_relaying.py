"""Scouts on planned flights relay for the floors that have lost their replicas, and only then."""

import math

import pytest

from tilemesh.protocol.mission import TABLET_ID

TOWER = ("building.floors=5", "swarm.drones=15", "swarm.replicas=5", "sensor.rate_hz=0.2")


def start_tower(start_swarm, fault):
    return start_swarm(*TOWER, "duration_s=300", f"faults=[{{at_s=60, {fault}}}]")


def list_relaying_scouts(swarm):
    return [n for n in swarm.scout_ids if swarm.get_node(n)._mesh.is_relaying()]


@pytest.mark.parametrize("floors", [[0, 1], [1, 2], [2, 3], [1, 2, 3]], ids=str)
def test_scouts_relay_until_the_replicas_of_their_floors_return(start_swarm, floors):
    fault = f'kind="crash", target="replicas", floors={floors}, count=3, duration_s=130'
    swarm = start_tower(start_swarm, fault)
    swarm.run_for(180)
    survivor_ids = swarm.simulator.hosts.keys() & swarm.replica_ids
    for node_id in survivor_ids:
        costs = map(swarm.get_node(node_id)._mesh.estimate_cost, [TABLET_ID, *survivor_ids])
        assert math.inf not in costs
    assert 0 < len(list_relaying_scouts(swarm)) <= len(floors)
    swarm.run_for(60)
    assert list_relaying_scouts(swarm) == []


@pytest.mark.parametrize(
    "fault",
    [
        'kind="crash", target="tablet"',
        'kind="partition", floors=[2, 3]',
        'kind="out_of_range", target="scouts", count=4',
    ],
)
def test_no_scout_relays_while_every_floor_has_its_replica(start_swarm, fault):
    swarm = start_tower(start_swarm, f"{fault}, duration_s=80")
    swarm.wait_until(lambda: swarm.now >= 160 or bool(list_relaying_scouts(swarm)))
    assert list_relaying_scouts(swarm) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no planned scout leaves its floor")
def test_floors_that_have_lost_all_their_drones_are_bridged(start_swarm):
    swarm = start_tower(start_swarm, 'kind="destroy", target="drones", floors=[1, 2, 3], count=15')
    swarm.run_for(180)
    for node_id in swarm.simulator.hosts.keys() & swarm.replica_ids:
        assert swarm.get_node(node_id)._mesh.estimate_cost(TABLET_ID) < math.inf
