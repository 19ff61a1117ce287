"""Many hops: discovery, rerouting, partitions, and drones that move."""

import itertools
import math
import random
import sys

import networkx
import pytest
from msgspec.structs import replace

from testbed.mesh.simulation import (
    MeshTestbed,
    create_tower_plan,
    list_building_positions,
    list_chain_positions,
)
from testbed.mesh.topologies import DIAMOND
from tilemesh.network.discovery import beacons
from tilemesh.network.mesh import Mesh
from tilemesh.network.packets import Packet
from tilemesh.protocol.hardware import TrafficClass


def start_stream(testbed, source, destination, interval_s=0.25):
    """Send numbered messages; return the list to which each accepted payload is appended."""
    accepted = []

    def send_next():
        payload = len(accepted).to_bytes(4) * 25
        if testbed.send(source, destination, payload, TrafficClass.DELTA):
            accepted.append(payload)

    testbed.repeat(interval_s, send_next)
    return accepted


def get_received(testbed, node_id):
    return {payload for _, _, payload in testbed.deliveries[node_id]}


def warm_up(testbed, warm_up_s, is_discovered):
    """Run for `warm_up_s`, and then only until `is_discovered()`, which may take 15 s in all."""
    testbed.run_for(warm_up_s)
    while not is_discovered():
        assert testbed.now < 15
        testbed.run_for(0.1)


@pytest.mark.parametrize("warm_up_s", [3, 15])
@pytest.mark.parametrize("fault", ["crash", "unheard", "deaf"])
def test_messages_held_for_a_failed_relay_are_rerouted_within_four_seconds(fault, warm_up_s, radio):
    testbed = MeshTestbed(DIAMOND, **radio)

    def has_two_paths():
        pairs = {
            (node_id, neighbour.node_id)
            for node_id in (1, 2, 3)
            for neighbour in testbed.get_mesh(node_id).list_neighbours()
            if neighbour.tablet_cost < math.inf
        }
        return pairs >= {(3, 1), (3, 2), (1, 0), (2, 0)}

    warm_up(testbed, warm_up_s, has_two_paths)
    assert testbed.send(3, 0, b"held", TrafficClass.FEED)
    (relay,) = (n for n, link in testbed.get_mesh(3)._table.links.items() if link.queue.byte_count)
    if fault == "crash":
        testbed.crash_node(relay)
    else:
        testbed.links.cut_pairs.add((relay, 3) if fault == "unheard" else (3, relay))
    testbed.run_for(4)
    assert get_received(testbed, 0) == {b"held"}
    assert testbed.get_mesh(3).get_status()["down_links"] == [relay]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("warm_up_s", [0, 15])
def test_a_message_arrives_exactly_if_a_path_exists(seed, warm_up_s):
    generator = random.Random(seed)
    testbed = MeshTestbed(list_building_positions(floor_count=7), seed=seed)
    testbed.run_for(warm_up_s)
    for node_id in generator.sample(range(1, 29), 11):
        testbed.crash_node(node_id)
    graph = networkx.Graph()
    graph.add_nodes_from(testbed.hosts)
    for pair in itertools.combinations(testbed.hosts, 2):
        if generator.random() < 0.2:
            testbed.links.cut_pairs.update(generator.choices([pair, pair[::-1]], k=2))
        elif testbed.links.get_link(*pair).loss is not None:
            graph.add_edge(*pair)
    for source in testbed.hosts.keys() - {0}:
        start_stream(testbed, source, 0, interval_s=3)
    testbed.run_for(25)
    sources = {source for _, source, _ in testbed.deliveries[0]}
    connected = networkx.node_connected_component(graph, 0) - {0}
    assert sources == connected
    testbed.run_for(15)
    assert {n for n, host in testbed.hosts.items() if host.mesh.get_uplink()} == connected


def test_a_partition_stops_traffic_at_the_source_and_heals():
    testbed = MeshTestbed(list_building_positions(floor_count=6))
    accepted, local = start_stream(testbed, 24, 0), start_stream(testbed, 24, 9)
    testbed.run_for(5)
    testbed.cut_between(range(9), range(9, 25))
    testbed.run_for(20)
    accepted_count = len(accepted)
    testbed.run_for(10)
    assert len(accepted) - accepted_count < 25
    assert testbed.get_mesh(24).get_uplink() is None
    assert get_received(testbed, 9) >= set(local[-50:-10])
    testbed.links.cut_pairs.clear()
    testbed.deliveries.clear()
    testbed.run_for(5)
    assert testbed.deliveries[0]


def test_every_relay_learns_the_others_and_withdraws_a_dead_one(radio):
    positions = list_building_positions(floor_count=5)
    testbed = MeshTestbed(positions, **radio)
    testbed.crash_node(0)
    testbed.run_for(45)
    testbed.crash_node(10)
    testbed.run_for(25)
    for node_id, host in testbed.hosts.items():
        relays = [(*relay[:3], relay.cost < 8) for relay in host.mesh.list_relays()]
        assert relays == [(n, positions[n], True, n != 10) for n in range(1, 21) if n != node_id]
        assert host.mesh.estimate_cost(10) == math.inf


def test_a_late_offer_does_not_restore_the_route_to_a_dead_relay():
    testbed = MeshTestbed(list_chain_positions(4))
    testbed.run_for(20)
    testbed.crash_node(3)
    testbed.run_for(5)
    mesh = testbed.get_mesh(1)
    entry = mesh._neighbours.entries[2]
    columns = mesh._neighbours.destinations.columns
    offer = beacons.encode_routes([(3, entry.sequences[columns[3]], entry.costs[columns[3]])])
    assert mesh.estimate_cost(3) == 2
    testbed.run_for(45)
    body = beacons.encode_beacon(0, beacons.Beacon(entry.position, [], offer))
    flags, key = beacons.IS_RELAY | beacons.IS_LANDED, mesh._context.key
    sender = testbed.hosts[2]
    timestamp = sender.mesh._advertiser.replay_filter.create_timestamp(
        sender.read_clock(testbed.now)
    )
    frame = beacons.sign_broadcast(key, 2, flags, entry.sequences[columns[2]], timestamp, body)
    testbed.inject_frame(1, frame)
    assert entry.costs[columns[3]] < beacons.UNREACHABLE
    testbed.call_mesh(1, Mesh._update_routes)
    assert mesh.estimate_cost(3) == math.inf


def test_the_tablet_does_not_relay():
    testbed = MeshTestbed([(0.0, 0.0, 0.0), (-30.0, 0.0, 0.0), (30.0, 0.0, 0.0)])
    start_stream(testbed, 1, 2)  # Before any beacon, a replica tries the destination directly.
    for _ in range(150):
        assert testbed.get_mesh(1).estimate_cost(2) == math.inf
        testbed.run_for(0.1)
    assert not testbed.deliveries
    assert not testbed.send(1, 2, b"x", TrafficClass.CONTROL)
    assert testbed.get_mesh(1).estimate_cost(0) == 1


def test_replicas_reach_each_other_at_launch_before_any_beacon(radio):
    testbed = MeshTestbed([(0.0, 0.0, 0.0)] * 41, **radio)
    for replica in range(1, 41):
        assert testbed.send(replica, replica % 40 + 1, b"hello", TrafficClass.CONTROL)
    testbed.run_for(3)
    assert all(testbed.deliveries[replica] for replica in range(1, 41))
    assert not testbed.get_mesh(1).is_landed()


def test_relays_forward_in_flight_and_report_their_landing(radio):
    def get_position(node_id, t):
        return min(30.0 * node_id, node_id * t / 2), 0.0, 0.0

    testbed = MeshTestbed(list_chain_positions(5), 0, get_position, flying_ids=range(5), **radio)
    testbed.run_for(3)
    accepted = start_stream(testbed, 4, 0, interval_s=1)
    testbed.run_for(50)
    assert not any(relay.is_landed for relay in testbed.get_mesh(0).list_relays())
    testbed.run_for(30)
    assert len(get_received(testbed, 0)) >= 77 <= len(accepted)
    assert testbed.get_mesh(0).get_relay(4)[:3] == (4, (120.0, 0.0, 0.0), True)
    assert testbed.get_mesh(4).get_uplink().node_id == 3


def test_a_scout_bridges_a_gap_while_it_relays(radio):
    def get_position(scout, t):
        return 30.0, 0.0 if scout == 9 else 35.0, 0.0

    testbed = MeshTestbed([(0.0, 0.0, 0.0), (60.0, 0.0, 0.0)], 8, get_position, **radio)
    testbed.on_delivery = lambda node_id, source, payload: (
        source == 2 and testbed.send(node_id, 2, payload, TrafficClass.BASE)
    )
    start_stream(testbed, 1, 0)
    start_stream(testbed, 2, 1)
    testbed.run_for(20)
    assert not testbed.deliveries
    testbed.call_mesh(9, Mesh.set_relaying, True)
    testbed.run_for(5)
    assert testbed.deliveries[0]
    testbed.run_for(5)
    assert testbed.deliveries[2]
    assert testbed.get_mesh(2).get_gateway() == 9
    assert testbed.send(2, 9, b"gossip", TrafficClass.CONTROL)
    assert testbed.send(0, 9, b"order", TrafficClass.CONTROL)
    testbed.run_for(2)
    assert get_received(testbed, 9) == {b"gossip", b"order"}
    testbed.call_mesh(9, Mesh.set_relaying, False)
    testbed.run_for(5)
    assert testbed.get_mesh(1).get_uplink() is None
    assert not testbed.call_mesh(2, Mesh.is_attached)


def test_a_broadcast_reaches_every_node_in_range_once(radio):
    testbed = MeshTestbed(list_chain_positions(4), 3, loss=0, duplicate=1, **radio)
    payload = bytes(testbed.get_mesh(1).max_broadcast_bytes)
    testbed.run_for(10)
    assert testbed.call_mesh(1, Mesh.broadcast, payload)
    testbed.run_for(1)
    received = {n: [item[1:] for item in items] for n, items in testbed.deliveries.items()}
    assert received == {node_id: [(1, payload)] for node_id in (0, 2, 4, 5, 6)}
    with pytest.raises(ValueError, match="payload has 239 bytes"):
        testbed.call_mesh(1, Mesh.broadcast, payload + b"x")


def test_a_broadcast_for_scouts_is_sent_on_their_channel_only():
    testbed = MeshTestbed(list_chain_positions(4), 3, loss=0, shared_channel=True, channels=16)
    testbed.run_for(10)
    assert testbed.call_mesh(4, Mesh.broadcast, b"swath", testbed.scout_ids)
    testbed.run_for(1)
    assert set(testbed.deliveries) == {5, 6}


@pytest.mark.parametrize("warm_up_s", [5, 30])
def test_a_restarted_relay_carries_traffic_again_within_two_seconds(warm_up_s, radio):
    testbed = MeshTestbed(list_chain_positions(3), **radio)
    start_stream(testbed, 2, 0)
    testbed.run_for(warm_up_s)
    testbed.start_node(1)
    testbed.deliveries.clear()
    testbed.run_for(2)
    assert len(testbed.deliveries[0]) >= 4


@pytest.mark.parametrize("warm_up_s", [0, 15])
@pytest.mark.parametrize("losses", [{"loss": 0.5}, {"burst_frames": 4}])
def test_loss_alone_fails_no_link(losses, warm_up_s, radio):
    testbed = MeshTestbed(list_chain_positions(4), **losses, **radio)
    warm_up(testbed, warm_up_s, testbed.get_mesh(3).get_uplink)
    accepted = start_stream(testbed, 3, 0, interval_s=0.5)
    testbed.run_for(200)
    assert testbed.sum_counter("link_failures") == 0
    assert len(accepted) > 380
    assert get_received(testbed, 0) >= set(accepted[:-20])


def test_idle_control_traffic_per_relay_does_not_grow_with_the_swarm():
    rates = []
    for floor_count in 13, 26:
        testbed = MeshTestbed(list_building_positions(floor_count))
        testbed.run_for(70)
        sent_bytes = sum(host.sent_bytes for host in testbed.hosts.values())
        testbed.run_for(20)
        sent_bytes = sum(host.sent_bytes for host in testbed.hosts.values()) - sent_bytes
        rates.append(sent_bytes / 20 / len(testbed.hosts))
    assert rates[1] < 1.25 * rates[0] < 80


def create_corridor(path, **radio):
    return MeshTestbed(list_chain_positions(8), 1, lambda _, t: path(t), **radio)


@pytest.mark.parametrize("warm_up_s", [0, 15])
def test_a_moving_scout_gets_replies_across_handovers(warm_up_s, radio):
    start_s = math.inf
    testbed = create_corridor(lambda t: (2.0 * max(0, t - start_s), 5.0, 0.0), **radio)
    warm_up(
        testbed,
        warm_up_s,
        lambda: all(testbed.get_mesh(n).estimate_cost(4) < math.inf for n in (1, 8)),
    )
    start_s = testbed.now
    testbed.on_delivery = lambda node_id, source, payload: (
        node_id == 4 and testbed.send(4, source, payload, TrafficClass.BASE)
    )
    accepted = start_stream(testbed, 8, 4)
    testbed.run_for(110)
    assert len(accepted) > 430
    assert get_received(testbed, 4) >= set(accepted[:-10])
    assert len(get_received(testbed, 8)) >= len(accepted) - 10


def send_reply_to_departed_scout(**options):
    testbed = MeshTestbed(
        list_chain_positions(8), 1, lambda _, t: (30.0 if t < 5 else 150.0, 5.0, 0.0), **options
    )
    testbed.run_for(3)
    testbed.send(8, 1, b"request", TrafficClass.CONTROL)
    testbed.run_for(2.01)
    assert testbed.send(1, 8, b"reply", TrafficClass.BASE)
    return testbed


def test_replies_follow_a_scout_that_abruptly_leaves_its_gateway(radio):
    testbed = send_reply_to_departed_scout(**radio)
    testbed.run_for(5)
    assert get_received(testbed, 8) == {b"reply"}


@pytest.mark.parametrize("seed", range(1, 13))
def test_notice_of_a_new_gateway_is_retransmitted_on_its_last_hop(seed):
    testbed = send_reply_to_departed_scout(seed=seed)
    testbed.run_for(10)
    assert get_received(testbed, 8) == {b"reply"}


@pytest.mark.parametrize("warm_up_s", [0, 15])
def test_a_scout_out_of_range_is_silent_and_reattaches(warm_up_s, radio):
    testbed = create_corridor(lambda t: (45.0, 5.0, 0.0), **radio)
    testbed.run_for(warm_up_s)
    testbed.cut_between([8], range(8))
    testbed.run_for(20)
    sent_bytes = testbed.hosts[8].sent_bytes
    testbed.run_for(60)
    assert not testbed.call_mesh(8, Mesh.is_attached)
    assert not testbed.send(8, 4, b"x", TrafficClass.DELTA)
    assert testbed.hosts[8].sent_bytes == sent_bytes
    testbed.links.cut_pairs.clear()
    testbed.run_for(4)
    assert testbed.call_mesh(8, Mesh.is_attached)
    testbed.run_for(1)
    gateway = testbed.hosts[testbed.get_mesh(8).get_gateway()]
    assert gateway.read_clock(testbed.now) - gateway.mesh.get_last_heard(8) < 5


def test_an_idle_scout_only_keeps_its_link_alive(radio):
    testbed = create_corridor(lambda t: (35.0, 5.0, 1.0), **radio)
    testbed.run_for(120)
    host = testbed.hosts[testbed.get_mesh(8).get_gateway()]
    assert 0 <= host.read_clock(testbed.now) - host.mesh.get_last_heard(8) < 7
    assert testbed.hosts[8].sent_bytes / 120 < 30
    testbed.crash_node(8)
    testbed.run_for(45)
    assert host.read_clock(testbed.now) - host.mesh.get_last_heard(8) > 44


@pytest.mark.parametrize("warm_up_s", [3, 15])
def test_a_scout_reaches_a_replica_that_restarted(warm_up_s, radio):
    testbed = create_corridor(lambda t: (35.0, 5.0, 0.0), **radio)
    testbed.run_for(warm_up_s)
    testbed.start_node(1)
    testbed.send(8, 1, b"delta", TrafficClass.DELTA)
    testbed.run_for(2)
    assert get_received(testbed, 1) == {b"delta"}


def test_a_relay_with_many_queued_packets_survives_the_loss_of_its_routes():
    testbed = MeshTestbed(list_building_positions(floor_count=3), 600)
    mesh = testbed.get_mesh(1)
    for scout in testbed.scout_ids:
        testbed.crash_node(scout)
        packet = Packet(scout, 12, TrafficClass.DELTA, b"", 1e4, source_gateway=5, upstream=5)
        mesh._buffer.add_packet(0, packet)
        mesh._context.unrouted_packets.append(packet)
    testbed.hosts[1].clock_offset_s = 1e4
    testbed.cut_between([1], range(13))
    testbed.run_for(10)
    assert mesh.get_status()["drops"]["no_route"] >= 600
    assert mesh.estimate_relay_delay_s() == 0


COLD_START_RADIOS = [{"seed": n, "shared_channel": True, "channels": 16} for n in range(1, 41)]
xfail_without_routes = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a node accepts messages before it has a route"
)


@pytest.fixture
def skip_route_discovery(monkeypatch):
    """Starts the tests above without their wait for the first routes."""
    monkeypatch.setattr(
        sys.modules[__name__], "warm_up", lambda testbed, wait_s, _: testbed.run_for(wait_s)
    )


@xfail_without_routes
@pytest.mark.usefixtures("skip_route_discovery")
def test_loss_alone_fails_no_link_from_the_start():
    for radio in COLD_START_RADIOS:
        test_loss_alone_fails_no_link({"loss": 0.5}, 0, radio)


@xfail_without_routes
@pytest.mark.usefixtures("skip_route_discovery")
def test_moving_scout_gets_replies_from_the_start():
    for radio in COLD_START_RADIOS:
        test_a_moving_scout_gets_replies_across_handovers(0, radio)


@xfail_without_routes
@pytest.mark.usefixtures("skip_route_discovery")
def test_messages_are_rerouted_three_seconds_after_the_start():
    check = test_messages_held_for_a_failed_relay_are_rerouted_within_four_seconds
    for radio, fault in itertools.product(COLD_START_RADIOS, ("crash", "unheard", "deaf")):
        check(fault, 3, radio)


@pytest.mark.parametrize("height_m", [2.94, 3.0, 3.01, 5.999])
@pytest.mark.parametrize("entrance_height_m", [0.5, 0.93])
def test_a_position_in_a_beacon_stays_on_its_floor(height_m, entrance_height_m):
    plan = replace(create_tower_plan(3, 1), entrance=(0.0, 0.0, entrance_height_m))
    data = beacons.encode_position((1.0, 2.0, height_m), plan)
    _, _, decoded_m = beacons.decode_position(data, plan.entrance)
    assert plan.get_floor(decoded_m) == plan.get_floor(height_m)
    assert abs(decoded_m - height_m) <= 0.125
