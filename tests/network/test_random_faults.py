"""Random traffic under random faults: no invented or very late message, no leak, and recovery."""

import math
import random

import pytest

from testbed.mesh.simulation import MeshTestbed, list_building_positions
from tilemesh.network.buffers import MEMORY_LIMIT_BYTES
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import TrafficClass

STATION_COUNT = 13
NODE_COUNT = 19
MAX_DELAY_S = 60


def get_scout_position(scout, t):
    return 32 + 45 * math.sin(scout + t / 9), 32.0, 4.5 + 4 * math.sin(2 * scout + t / 5)


def send_random_message(testbed, generator, sent):
    source = generator.randrange(NODE_COUNT)
    limit = NODE_COUNT if source < STATION_COUNT else STATION_COUNT
    destinations = [node_id for node_id in generator.sample(range(limit), 3) if node_id != source]
    if source not in testbed.hosts:
        return
    size = generator.choices([10, 300, 1500, 16_000], weights=[60, 30, 9, 1])[0]
    payload = generator.randbytes(generator.randint(8, size))
    traffic_class = generator.choice(list(TrafficClass))
    sent[payload] = source, destinations, testbed.now
    if generator.random() < 0.2:
        testbed.call_mesh(source, Mesh.multicast, destinations, payload, traffic_class)
    else:
        key, priority = generator.choice([None, 1]), generator.randrange(4)
        testbed.send(source, destinations[0], payload, traffic_class, key=key, priority=priority)


def inject_random_fault(testbed, generator):
    node_id = generator.randrange(NODE_COUNT)
    others = generator.sample(range(NODE_COUNT), 8)
    match generator.randrange(6):
        case 0:
            testbed.crash_node(node_id)
        case 1:
            testbed.start_node(node_id)
        case 2:
            testbed.links.cut_pairs |= {(node_id, other) for other in others}
        case 3:
            testbed.cut_between(others, set(range(NODE_COUNT)) - set(others))
        case 4:
            testbed.links.cut_pairs.clear()
        case 5 if node_id in testbed.hosts:
            testbed.hosts[node_id].clock_offset_s += generator.uniform(0, 20)  # As after a pause.


@pytest.mark.parametrize("seed", range(4))
def test_the_mesh_survives_random_faults(seed, radio):
    generator = random.Random(seed)
    testbed = MeshTestbed(
        list_building_positions(floor_count=3),
        NODE_COUNT - STATION_COUNT,
        get_scout_position,
        seed=seed,
        frame_bytes=generator.choice([64, 127, 250]),
        burst_frames=generator.choice([1, 4]),
        duplicate=0.1,
        reorder=0.1,
        **radio,
    )
    plan = testbed.plan
    sent = {}
    for _ in range(25):
        inject_random_fault(testbed, generator)
        for _ in range(40):
            send_random_message(testbed, generator, sent)
            testbed.run_for(0.025)
    testbed.links.cut_pairs.clear()
    for node_id in set(range(NODE_COUNT)) - testbed.hosts.keys():
        testbed.start_node(node_id)
    testbed.run_for(MAX_DELAY_S)

    for node_id, deliveries in testbed.deliveries.items():
        for delivered_at, source, payload in deliveries:
            expected_source, destinations, sent_at = sent[payload]
            assert source == expected_source
            assert node_id in destinations
            assert delivered_at - sent_at < MAX_DELAY_S
    assert sum(map(len, testbed.deliveries.values())) > 50
    for host in testbed.hosts.values():
        assert host.peak_memory_bytes < 1.4 * MEMORY_LIMIT_BYTES[plan.get_role(host.node_id)]
        assert 0 <= sum(host.mesh._buffer.local_bytes) < 50
        assert host.mesh.estimate_relay_delay_s() == 0
        assert all(
            not queue["relayed_bytes"] for queue in host.mesh.get_status()["queues"].values()
        )
    testbed.deliveries.clear()
    for replica in range(1, STATION_COUNT):
        assert testbed.send(replica, 0, b"recovered", TrafficClass.CONTROL)
    testbed.run_for(8)
    assert {source for _, source, _ in testbed.deliveries[0]} == set(range(1, STATION_COUNT))
