"""Hundreds of scouts wait at the entrance when the first replicas land."""

import math

from msgspec.structs import replace

from testbed.mesh.simulation import MeshTestbed, create_tower_plan
from tilemesh.protocol.hardware import FlightPhase, FlightState, TrafficClass
from tilemesh.protocol.mission import NavigationSpec

SCOUT_IDS = range(4, 304)


def test_a_crowd_of_scouts_does_not_silence_a_replica(radio):
    positions = [(0.0, 0.0, 0.0), (15.0, 0.0, 0.0), (15.0, 0.0, 3.0), (15.0, 5.0, 0.0)]
    testbed = MeshTestbed(positions, len(SCOUT_IDS), lambda *_: (1.0, 1.0, 1.0), **radio)
    served, accepted = set(), []

    def answer_request(node_id, source, payload):
        if payload == b"request":
            testbed.send(node_id, source, b"reply", TrafficClass.BASE, key=1)
        elif payload == b"reply":
            served.add(node_id)

    def send_request(scout):
        if scout not in served:
            testbed.send(scout, 1 + scout % 3, b"request", TrafficClass.DELTA, key=1)

    def send_entry():
        accepted.append(testbed.send(1, 2, bytes(100), TrafficClass.REPLICATION))

    testbed.on_delivery = answer_request
    for scout in SCOUT_IDS:
        testbed.repeat(3, lambda scout=scout: send_request(scout))
    testbed.run_for(3)
    testbed.repeat(0.1, send_entry)
    testbed.run_for(45)
    assert all(accepted)
    assert served == set(SCOUT_IDS)


def test_scouts_whose_links_always_await_confirmations_exclude_no_other_scout():
    testbed = MeshTestbed([(500.0, 0.0, 0.0), (0.0, 0.0, 0.0)], 70, lambda *_: (1.0, 1.0, 1.0))
    for scout in testbed.scout_ids:
        testbed.repeat(
            2, lambda scout=scout: testbed.send(scout, 1, b"write", TrafficClass.BACKLOG)
        )
    testbed.on_delivery = lambda node_id, source, _: (
        node_id == 1 and testbed.send(1, source, b"reply", TrafficClass.BASE)
    )
    testbed.run_for(45)
    assert all(testbed.deliveries[scout] for scout in testbed.scout_ids)


def test_scouts_at_the_end_of_a_long_launch_are_silent_until_they_fly():
    plan = replace(create_tower_plan(1, 1), navigation=NavigationSpec(launch_interval_s=40))
    testbed = MeshTestbed([(0.0, 0.0, 0.0), (9.0, 0.0, 0.0)], 2, plan=plan)
    for scout in testbed.scout_ids:
        testbed.hosts[scout].platform.get_flight_state = lambda: FlightState(
            FlightPhase.WAITING if testbed.now < 20 else FlightPhase.FLYING, 0, math.inf, True
        )
    testbed.run_for(19)
    assert [testbed.hosts[scout].sent_bytes > 0 for scout in testbed.scout_ids] == [True, False]
    testbed.run_for(4)
    assert [testbed.get_mesh(scout).get_gateway() for scout in testbed.scout_ids] == [1, 1]
