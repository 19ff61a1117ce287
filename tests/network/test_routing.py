"""Many hops: rerouting, partitions, landings, and scouts that move."""

import random

import networkx
import pytest

from tests.network.testbed import (
    Testbed,
    create_plan,
    list_building_positions,
    list_chain_positions,
)
from tilemesh.protocol.hardware import TrafficClass

DIAMOND = [(0.0, 0.0, 0.0), (30.0, 10.0, 0.0), (30.0, -10.0, 0.0), (60.0, 0.0, 0.0)]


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


@pytest.mark.parametrize("fault", ["crash", "unheard", "deaf"])
def test_messages_held_for_a_failed_relay_are_rerouted_within_four_seconds(fault):
    testbed = Testbed(create_plan(DIAMOND))
    testbed.cut_between([2], [3])
    testbed.run_for(3)
    testbed.cut_links.clear()
    if fault == "crash":
        testbed.crash_node(1)
    else:
        testbed.cut_links.add((1, 3) if fault == "unheard" else (3, 1))
    assert testbed.send(3, 0, b"held", TrafficClass.FEED)
    testbed.get_mesh(2).send(testbed.now, 3, b"", TrafficClass.CONTROL)
    testbed.run_for(4)
    assert get_received(testbed, 0) == {b"held"}
    assert testbed.get_mesh(3).get_status()["down_links"] == [1]


@pytest.mark.parametrize("seed", range(6))
def test_a_message_arrives_exactly_if_a_path_exists(seed):
    generator = random.Random(seed)
    plan = create_plan(list_building_positions(floor_count=7))
    testbed = Testbed(plan, seed=seed)
    dead = generator.sample(range(1, 29), 11)
    for node_id in dead:
        testbed.crash_node(node_id)
    graph = networkx.Graph()
    live = [node_id for node_id in range(29) if node_id not in dead]
    graph.add_nodes_from(live)
    for first in live:
        for second in live[: live.index(first)]:
            positions = plan.stations[first].position, plan.stations[second].position
            if generator.random() < 0.2:
                testbed.cut_between([first], [second])
            elif plan.compute_radio_distance(*positions) <= plan.radio.range_m:
                graph.add_edge(first, second)
    for source in live[1:]:
        start_stream(testbed, source, 0, interval_s=3)
    testbed.run_for(25)
    sources = {source for _, source, _ in testbed.deliveries[0]}
    assert sources == networkx.node_connected_component(graph, 0) - {0}


def test_a_partition_stops_traffic_at_the_source_and_heals():
    testbed = Testbed(create_plan(list_building_positions(floor_count=6)))
    accepted = start_stream(testbed, 24, 0)
    testbed.run_for(5)
    testbed.cut_between(range(9), range(9, 25))
    testbed.run_for(20)
    accepted_count = len(accepted)
    testbed.run_for(10)
    assert len(accepted) - accepted_count < 25
    testbed.cut_links.clear()
    testbed.deliveries.clear()
    testbed.run_for(5)
    assert testbed.deliveries[0]


def test_the_tablet_does_not_relay():
    testbed = Testbed(create_plan([(0.0, 0.0, 0.0), (-30.0, 0.0, 0.0), (30.0, 0.0, 0.0)]))
    assert not testbed.send(1, 2, b"x", TrafficClass.CONTROL)
    assert testbed.get_mesh(1).estimate_cost(2) == float("inf")
    assert testbed.get_mesh(1).estimate_cost(0) == 1


def test_a_relay_is_used_once_it_has_landed():
    testbed = Testbed(create_plan(list_chain_positions(3), landing_times=[0, 20, 5]))
    start_stream(testbed, 2, 0)
    testbed.run_for(19.9)
    assert testbed.counts["frames"] == 0
    testbed.run_for(2)
    assert testbed.deliveries[0]


def test_a_restarted_relay_with_a_skewed_clock_carries_traffic_again():
    testbed = Testbed(create_plan(list_chain_positions(3)))
    start_stream(testbed, 2, 0)
    testbed.run_for(5)
    testbed.hosts[1].clock_offset_s = 1000.0
    testbed.start_node(1)
    testbed.deliveries.clear()
    testbed.run_for(2)
    assert len(testbed.deliveries[0]) >= 4


@pytest.mark.parametrize("radio", [{"loss": 0.5}, {"burst_frames": 4}])
def test_loss_alone_fails_no_link(radio):
    testbed = Testbed(create_plan(list_chain_positions(4)), **radio)
    accepted = start_stream(testbed, 3, 0, interval_s=0.5)
    testbed.run_for(200)
    assert testbed.sum_counter("link_failures") == 0
    assert get_received(testbed, 0) >= set(accepted[:-20])


def test_idle_stations_are_silent():
    testbed = Testbed(create_plan(list_building_positions()))
    testbed.run_for(10)
    frame_count = testbed.counts["frames"]
    testbed.run_for(60)
    assert testbed.counts["frames"] == frame_count


def create_corridor(scout_path, **radio):
    return Testbed(create_plan(list_chain_positions(8), 1), scout_path=scout_path, **radio)


def test_a_moving_scout_gets_replies_across_handovers():
    testbed = create_corridor(lambda _, t: (2.0 * t, 5.0, 0.0))
    testbed.on_delivery = lambda node_id, source, payload: (
        node_id == 4 and testbed.send(4, source, payload, TrafficClass.BASE)
    )
    accepted = start_stream(testbed, 8, 4)
    testbed.run_for(110)
    assert len(accepted) > 430
    assert get_received(testbed, 4) >= set(accepted[:-10])
    assert len(get_received(testbed, 8)) >= len(accepted) - 10


def test_replies_follow_a_scout_that_abruptly_leaves_its_gateway():
    testbed = create_corridor(lambda _, t: (30.0 if t < 5 else 150.0, 5.0, 0.0))
    testbed.run_for(3)
    testbed.send(8, 1, b"request", TrafficClass.CONTROL)
    testbed.run_for(2.01)
    assert testbed.send(1, 8, b"reply", TrafficClass.BASE)
    testbed.run_for(5)
    assert get_received(testbed, 8) == {b"reply"}


def test_a_scout_out_of_range_probes_cheaply_and_reattaches():
    testbed = create_corridor(lambda _, t: (45.0, 5.0, 0.0))
    testbed.cut_between([8], range(8))
    testbed.run_for(20)
    scout, air_bytes = testbed.get_mesh(8), testbed.hosts[8].air_bytes
    testbed.run_for(60)
    assert not scout.is_attached(testbed.now)
    assert not testbed.send(8, 4, b"x", TrafficClass.DELTA)
    assert (testbed.hosts[8].air_bytes - air_bytes) / 60 < 100
    testbed.cut_links.clear()
    testbed.run_for(4)
    assert scout.is_attached(testbed.now)


def test_an_idle_scout_only_reports_its_position():
    testbed = create_corridor(lambda _, t: (35.0, 5.0, 1.0))
    testbed.run_for(120)
    (drone,) = testbed.get_mesh(1).list_attached_drones()
    assert (drone.node_id, drone.position) == (8, (35.0, 5.0, 1.0))
    assert 0 <= testbed.now - drone.heard_s < 8
    assert testbed.hosts[8].air_bytes / 120 < 30
    testbed.crash_node(8)
    testbed.run_for(45)
    assert testbed.get_mesh(1).list_attached_drones() == []


def test_a_scout_reaches_a_replica_that_restarted():
    testbed = create_corridor(lambda _, t: (35.0, 5.0, 0.0))
    testbed.run_for(3)
    testbed.start_node(1)
    testbed.send(8, 1, b"delta", TrafficClass.DELTA)
    testbed.run_for(2)
    assert get_received(testbed, 1) == {b"delta"}
