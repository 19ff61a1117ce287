"""Swarms that exceed the scope, so that no relay has a route to every other."""

import math
import random
from functools import partial

import pytest
from msgspec.structs import asdict

from testbed.mesh.simulation import (
    MeshTestbed,
    create_tower_plan,
    list_chain_positions,
    list_station_positions,
)
from tilemesh.network.discovery.destinations import SCOPE_SIZE
from tilemesh.network.link import frames
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import TrafficClass

FLOOR_COUNT = 16
REPLICA_IDS = range(1, 4 * FLOOR_COUNT + 1)


def create_tower(**options):
    plan = create_tower_plan(FLOOR_COUNT, 2)
    return MeshTestbed(list_station_positions(plan), plan=plan, **options)


def list_relays(testbed, predicate):
    """Return the relays whose x and floor satisfy `predicate`, the highest first."""
    positions = {node_id: testbed.get_position(node_id, 0) for node_id in REPLICA_IDS}
    node_ids = [n for n, (x, _, z) in positions.items() if predicate(x, testbed.plan.get_floor(z))]
    return sorted(node_ids, key=lambda node_id: -positions[node_id][2])


def split_wings(testbed, joined_floors):
    """Cut the links between the two halves of the tower, except on `joined_floors`."""
    left = list_relays(testbed, lambda x, floor: x < 32)
    right = list_relays(testbed, lambda x, floor: x > 32)
    joined = set(list_relays(testbed, lambda x, floor: floor in joined_floors))
    testbed.cut_between(set(left) - joined, right)
    testbed.cut_between(left, set(right) - joined)
    return left, right


def measure_exchange_s(testbed, source, destination, timeout_s):
    """Repeat a request every 2 s, and return the time until its reply."""
    start_s = testbed.now
    testbed.deliveries.clear()
    testbed.on_delivery = lambda node_id, sender, payload: (
        payload == b"request" and testbed.send(node_id, sender, b"reply", TrafficClass.CONTROL)
    )
    while not testbed.deliveries[source] and testbed.now < start_s + timeout_s:
        testbed.send(source, destination, b"request", TrafficClass.CONTROL)
        testbed.run_for(2)
    return testbed.now - start_s if testbed.deliveries[source] else math.inf


def test_messages_find_distant_stations_at_the_first_attempt():
    testbed = create_tower(shared_channel=True, channels=16)
    testbed.run_for(30)
    for node_id in REPLICA_IDS:
        mesh = testbed.get_mesh(node_id)
        assert SCOPE_SIZE - 2 <= sum(map(mesh.has_route, REPLICA_IDS)) <= SCOPE_SIZE + 2
        assert max(map(mesh.estimate_cost, REPLICA_IDS)) < math.inf
    generator = random.Random(1)
    pairs = {tuple(generator.sample(range(len(REPLICA_IDS) + 1), 2)) for _ in range(100)}
    for source, destination in sorted(pairs):
        assert testbed.send(source, destination, b"message", TrafficClass.CONTROL)
        testbed.run_for(0.1)
    testbed.run_for(5)
    received = {(source, n) for n, items in testbed.deliveries.items() for _, source, _ in items}
    assert received == pairs
    assert testbed.sum_counter("route_requests") == 0


def test_messages_leave_a_short_dead_end_at_the_first_attempt():
    testbed = create_tower()
    upper_left = list_relays(testbed, lambda x, floor: x < 32 and floor >= 8)
    testbed.cut_between(upper_left, list_relays(testbed, lambda x, floor: floor < 8))
    testbed.run_for(30)
    destinations = list_relays(testbed, lambda x, floor: x < 32 and floor < 2)
    for destination in destinations:
        assert testbed.send(upper_left[0], destination, b"message", TrafficClass.CONTROL)
    testbed.run_for(5)
    assert all(testbed.deliveries[destination] for destination in destinations)
    assert testbed.sum_counter("route_requests") == 0


@pytest.mark.parametrize("has_tablet", [True, False])
def test_a_dead_end_is_bypassed_also_without_a_tablet(has_tablet):
    testbed = create_tower()
    left, right = split_wings(testbed, {0})
    if not has_tablet:
        testbed.crash_node(0)
    testbed.run_for(30)
    assert not testbed.get_mesh(left[0]).has_route(right[0])
    assert measure_exchange_s(testbed, left[0], right[0], 60) < 60
    for _ in range(3):
        testbed.run_for(30)
        assert measure_exchange_s(testbed, left[0], right[0], 4) <= 4


def test_delivery_resumes_on_the_long_way_after_a_collapse():
    testbed = create_tower()
    left, right = split_wings(testbed, {0, FLOOR_COUNT - 1})
    testbed.run_for(30)
    assert measure_exchange_s(testbed, left[2], right[2], 4) <= 4
    for node_id in list_relays(testbed, lambda x, floor: floor == FLOOR_COUNT - 1):
        testbed.crash_node(node_id)
    assert measure_exchange_s(testbed, left[2], right[2], 90) < 90


def test_a_partition_is_crossed_soon_after_it_heals():
    testbed = create_tower()
    upper = list_relays(testbed, lambda x, floor: floor >= 10)
    testbed.run_for(20)
    testbed.cut_between(upper, set(testbed.hosts) - set(upper))
    assert measure_exchange_s(testbed, REPLICA_IDS[-1], upper[0], 30) == math.inf
    assert measure_exchange_s(testbed, upper[-1], upper[0], 4) <= 4
    testbed.links.cut_pairs.clear()
    assert measure_exchange_s(testbed, REPLICA_IDS[-1], upper[0], 10) <= 10


def test_a_reply_to_a_distant_scout_follows_the_reverse_path():
    positions = list_chain_positions(SCOPE_SIZE + 9)
    testbed = MeshTestbed(positions, 1, lambda *_: (positions[-1][0], 5.0, 0.0))
    testbed.run_for(60)
    assert not testbed.get_mesh(0).has_route(len(positions) - 1)
    assert measure_exchange_s(testbed, len(positions), 0, 10) <= 10
    assert testbed.get_mesh(0).has_route(len(positions) - 1)
    assert testbed.sum_counter("route_requests") == 0


def test_a_dead_relay_loses_its_routes_and_messages_for_it_cause_little_traffic():
    testbed = create_tower()
    testbed.run_for(30)
    testbed.crash_node(1)
    testbed.run_for(45)
    assert not any(host.mesh.has_route(1) for host in testbed.hosts.values())
    sent_bytes = [sum(host.sent_bytes for host in testbed.hosts.values())]
    for source_ids in (), REPLICA_IDS[1::8]:
        for source in source_ids:
            testbed.send(source, 1, b"message", TrafficClass.CONTROL)
        testbed.run_for(20)
        sent_bytes.append(sum(host.sent_bytes for host in testbed.hosts.values()))
    assert sent_bytes[2] - sent_bytes[1] < 1.3 * (sent_bytes[1] - sent_bytes[0])
    assert not any(host.mesh.has_route(1) for host in testbed.hosts.values())


def lose_beacons(testbed, is_lost):
    """`is_lost` takes the sender and the receiver."""
    inject_frame = testbed.inject_frame
    testbed.inject_frame = lambda node_id, frame, distance_m: (
        (frames.is_broadcast(frame) and is_lost(frames.get_sender(frame), node_id))
        or inject_frame(node_id, frame, distance_m)
    )


def test_routes_to_a_dead_relay_end_although_its_withdrawal_does_not_arrive():
    testbed = create_tower()
    testbed.run_for(30)
    lose_beacons(testbed, lambda sender, receiver: (sender + receiver) % 2)
    testbed.run_for(10)
    testbed.crash_node(9)
    testbed.run_for(45)
    for _ in range(10):
        testbed.run_for(3)
        assert not any(host.mesh.has_route(9) for host in testbed.hosts.values())


def test_messages_reach_a_climbing_relay_although_most_beacons_are_lost():
    plan, generator = create_tower_plan(FLOOR_COUNT, 2), random.Random(1)
    positions = list_station_positions(plan)
    x, y, top_m = positions[1]
    testbed = MeshTestbed(
        positions, path=lambda _, t: (x, y, min(top_m, 21 + 0.35 * t)), flying_ids=[1], plan=plan
    )
    testbed.run_for(15)
    lose_beacons(testbed, lambda *_: generator.random() < 0.7)
    testbed.run_for(35)
    for source in REPLICA_IDS[-30:]:
        testbed.send(source, 1, b"message", TrafficClass.CONTROL)
        testbed.run_for(0.5)
    testbed.run_for(5)
    assert len({source for _, source, _ in testbed.deliveries[1]}) >= 28


def test_the_route_to_the_tablet_survives_the_loss_of_most_beacons():
    testbed, generator = create_tower(), random.Random(1)
    inject_frame = testbed.inject_frame
    testbed.run_for(20)
    testbed.inject_frame = lambda node_id, frame, distance_m: (
        (frames.is_broadcast(frame) and generator.random() < 0.85)
        or inject_frame(node_id, frame, distance_m)
    )
    testbed.run_for(10)
    testbed.crash_node(list_relays(testbed, lambda x, floor: floor == 1)[0])
    for _ in range(60):
        testbed.run_for(1)
        assert max(host.mesh.estimate_cost(0) for host in testbed.hosts.values()) < math.inf


class TwoTabletPlan(MissionPlan, frozen=True):
    """A scout has the lowest id, and the tablets' ids are neither first nor adjacent."""

    tablet_ids = (1, 6)
    replica_ids = (2, 3, 4, 5)
    scout_ids = (0,)


def test_each_of_two_tablets_has_routes_and_an_announcement_whatever_its_id():
    plan = TwoTabletPlan(**asdict(create_tower_plan(1, 1)))
    testbed = MeshTestbed([(60.0, 5.0, 0.0), *list_chain_positions(6)], plan=plan)
    for tablet_id in plan.tablet_ids:
        testbed.call_mesh(tablet_id, Mesh.set_announcement, bytes([tablet_id]))
    testbed.run_for(20)
    for tablet_id in plan.tablet_ids:
        assert measure_exchange_s(testbed, 0, tablet_id, 4) <= 4
        assert testbed.get_mesh(0).get_announcement(tablet_id) == bytes([tablet_id])
    assert measure_exchange_s(testbed, 1, 6, 4) <= 4
    assert [testbed.get_mesh(n).get_uplink().node_id for n in plan.replica_ids] == [1, 2, 5, 6]
    assert testbed.get_mesh(3).get_uplink(6).node_id == 4


def test_messages_for_many_dead_relays_do_not_displace_the_request_for_a_live_one():
    testbed = create_tower()
    left, right = split_wings(testbed, {0})
    dead_ids = left[1::2][:-2] + right[3::4][:-1]
    for node_id in dead_ids:
        testbed.crash_node(node_id)
        testbed.repeat(1, partial(testbed.send, left[-1], node_id, b"lost", TrafficClass.CONTROL))
    testbed.run_for(40)
    assert measure_exchange_s(testbed, left[0], right[0], 60) < 60
    assert testbed.sum_counter("route_requests") < 10 * len(dead_ids)


def test_messages_across_a_partition_stop_searching_for_a_detour():
    testbed, generator = create_tower(), random.Random(1)
    upper = list_relays(testbed, lambda x, floor: floor >= 10)
    lower = list_relays(testbed, lambda x, floor: floor < 3)
    testbed.run_for(20)
    testbed.cut_between(upper, set(testbed.hosts) - set(upper))

    def send_message():
        source, destination = generator.choice(lower), generator.choice(upper[:4])
        testbed.send(source, destination, b"message", TrafficClass.DELTA)

    testbed.repeat(0.1, send_message)
    testbed.run_for(25)
    detour_count = testbed.sum_counter("detours")
    testbed.run_for(20)
    assert testbed.sum_counter("detours") - detour_count < 2 * 200  # Two per message.
    testbed.links.cut_pairs.clear()
    assert measure_exchange_s(testbed, lower[-1], upper[0], 10) <= 10
