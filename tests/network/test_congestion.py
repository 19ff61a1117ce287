"""Saturated radios: goodput, fairness, control latency and memory, all in virtual time."""

import gc
import math
import tracemalloc

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from testbed.mesh.workloads import Workload, create_feed, create_hotspot
from tilemesh.network.buffers import MEMORY_LIMIT_BYTES
from tilemesh.protocol.hardware import TrafficClass


@pytest.mark.parametrize(("loss", "min_goodput"), [(0.3, 17_000), (0.5, 11_000)])
def test_the_feed_fills_the_tablet_radio_and_is_shared_fairly(loss, min_goodput):
    result = create_feed(loss=loss, seed=11).measure(25)
    assert result["goodput_B_s"] > min_goodput
    assert result["jain_index"] > 0.9
    assert result["link_failures"] == result["drops"] == 0


def test_a_replica_under_fifty_senders_still_sends_and_answers_quickly():
    workload = create_hotspot(frame_bytes=250, seed=11)
    workload.measure(30)
    assert workload.delivered_bytes[1] / 30 > 5_000
    assert min(workload.delivered_bytes[scout] for scout in workload.testbed.scout_ids) > 0
    assert workload.delivered_bytes.total() / 30 > 15_000
    latencies_s = sorted(workload.latencies_s[TrafficClass.CONTROL])
    assert latencies_s[len(latencies_s) * 9 // 10] < 0.6


def test_backpressure_around_a_ring_does_not_deadlock():
    angles = [2 * math.pi * index / 7 for index in range(7)]
    ring = [(35 * math.cos(angle), 35 * math.sin(angle), 0.0) for angle in angles]
    workload = Workload(MeshTestbed([(500.0, 0.0, 0.0), *ring]))
    for index in range(7):
        workload.add_flow(index + 1, [(index + 3) % 7 + 1], TrafficClass.CATCH_UP, window=40)
    workload.measure(30)
    assert workload.delivered_bytes.total() / 30 > 15_000
    assert workload.testbed.sum_counter("link_failures") == 0


def measure_mesh_bytes(testbed, node_id):
    """Return the traced bytes that are freed with one node's mesh."""
    gc.collect()
    before = tracemalloc.get_traced_memory()[0]
    testbed.hosts[node_id].mesh = None
    gc.collect()
    return before - tracemalloc.get_traced_memory()[0]


def create_hotspot_testbed():
    return MeshTestbed([(0.0, 0.0, 0.0), (5.0, 0.0, 0.0)], 200, lambda *_: (1.0, 1.0, 1.0))


@pytest.mark.fresh_process
@pytest.mark.parametrize(
    ("create_testbed", "node_ids"),
    [
        (lambda: create_hotspot(frame_bytes=250).testbed, (1, 2, 3, 4)),
        (lambda: create_feed(floor_count=4, frame_bytes=127).testbed, (1, 2, 5, 16)),
        (create_hotspot_testbed, (1, 2)),
        (lambda: MeshTestbed([(30.0, 0.0, 0.0)] * 41, 1), (1, 41)),
    ],
    ids=["hotspot", "feed", "crowd", "launch"],
)
def test_memory_accounting_covers_traced_memory(create_testbed, node_ids):
    tracemalloc.start()
    try:
        testbed = create_testbed()
        testbed.run_for(5)
        for node_id in node_ids:
            accounted_bytes = testbed.get_mesh(node_id).get_memory_bytes()
            traced_bytes = measure_mesh_bytes(testbed, node_id)
            assert traced_bytes <= accounted_bytes < 1.5 * traced_bytes + 30_000
            limit_bytes = MEMORY_LIMIT_BYTES[testbed.plan.get_role(node_id)]
            assert testbed.hosts[node_id].peak_memory_bytes <= limit_bytes
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("traffic_class", "is_counted"),
    [
        (TrafficClass.DELTA, True),
        (TrafficClass.BASE, True),
        (TrafficClass.BACKLOG, True),
        (TrafficClass.REPLICATION, False),
        (TrafficClass.FEED, False),
        (TrafficClass.CATCH_UP, False),
    ],
)
def test_relay_delay_counts_only_the_traffic_of_writes(traffic_class, is_counted):
    testbed = MeshTestbed(list_chain_positions(3))
    testbed.run_for(3)
    for _ in range(10):
        assert testbed.send(0, 2, bytes(400), traffic_class)
    delays_s = []
    while len(testbed.deliveries[2]) < 10:
        testbed.run_for(0.01)
        delays_s.append(testbed.get_mesh(1).estimate_relay_delay_s())
    assert (max(delays_s) > 0) == is_counted
    testbed.run_for(2)
    assert testbed.get_mesh(1).estimate_relay_delay_s() == 0


@pytest.mark.parametrize("channels", [1, 16])
@pytest.mark.parametrize("radius_m", [5, 30], ids=["in_range", "hidden"])
def test_fifty_senders_at_three_times_the_capacity_keep_the_goodput(channels, radius_m):
    options = {"shared_channel": True, "channels": channels}
    saturated, overloaded = (
        create_hotspot(radius_m, load, **options).measure(15)["goodput_B_s"] for load in (0.5, 1.5)
    )
    assert overloaded > max(6_000, 0.8 * saturated)


def test_appearance_fills_an_idle_link_and_yields_to_geometry(radio):
    workload = Workload(MeshTestbed([(0.0, 0.0, 0.0), (9.0, 0.0, 0.0), (0.0, 9.0, 0.0)], **radio))
    workload.add_flow(1, [0], TrafficClass.APPEARANCE, window=10)
    assert workload.measure(10)["goodput_B_s"] > 6_000
    workload.add_flow(2, [0], TrafficClass.FEED, window=20)
    workload.testbed.run_for(5)
    workload.delivered_bytes.clear()
    workload.testbed.run_for(10)
    assert workload.delivered_bytes[2] > max(100_000, 10 * workload.delivered_bytes[1])


def test_sessions_keep_hidden_senders_from_destroying_each_other_s_frames():
    workload = create_hotspot(radius_m=30, shared_channel=True, channels=16, seed=11)
    result = workload.measure(15)
    assert result["goodput_B_s"] > 12_000
    assert result["collided_%"] < 5
