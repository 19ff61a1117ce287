"""One hop: retransmission, fragmentation, queueing and lifetimes."""

import random
from functools import partial

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from testbed.mesh.topologies import create_pair, list_payloads
from tilemesh.network.mesh import Mesh
from tilemesh.network.packets import MAX_MESSAGE_BYTES
from tilemesh.network.scheduler import CLASS_WEIGHTS
from tilemesh.network.transceiver.state import BURST_FRAMES
from tilemesh.protocol.hardware import TrafficClass

HOST_INTERVAL_S = 0.02


@pytest.mark.parametrize("frame_bytes", [32, 127, 250, 1500])
@pytest.mark.parametrize(
    "faults",
    [{"loss": 0.5}, {"burst_frames": 4}, {"duplicate": 0.3, "reorder": 0.3}],
    ids=["heavy_loss", "bursts", "duplicates_and_reordering"],
)
def test_a_link_delivers_every_message_exactly_once(frame_bytes, faults, radio):
    testbed = create_pair(frame_bytes, **faults, **radio)
    idle_bytes = testbed.get_mesh(1).get_memory_bytes()
    generator = random.Random(frame_bytes)
    expected = {0: [], 1: []}
    classes = list(TrafficClass)[: TrafficClass.APPEARANCE]  # That one expires on a full radio.
    for _ in range(150):
        source = generator.randrange(2)
        payload = generator.randbytes(generator.randrange(4 * frame_bytes))
        if testbed.send(source, 1 - source, payload, generator.choice(classes)):
            expected[1 - source].append(payload)
        testbed.run_for(generator.choice([0, 0, frame_bytes / 1000]))
    testbed.run_for(20)
    assert len(expected[0]) > 50
    for node_id in 0, 1:
        assert sorted(list_payloads(testbed, node_id)) == sorted(expected[node_id])
    assert testbed.sum_radio_counter("frames_lost") > 0
    assert testbed.get_mesh(1).get_memory_bytes() == idle_bytes
    assert sum(testbed.get_mesh(1)._buffer.local_bytes) == 0


@pytest.mark.parametrize("size", [0, 1, MAX_MESSAGE_BYTES])
def test_extreme_message_sizes_arrive(size):
    testbed = create_pair(127)
    payload = random.Random(1).randbytes(size)
    assert testbed.send(1, 0, payload, TrafficClass.CATCH_UP)
    testbed.run_for(10)
    assert list_payloads(testbed, 0) == [payload]


@pytest.mark.parametrize(
    ("destination", "size", "priority", "message"),
    [
        (0, MAX_MESSAGE_BYTES + 1, 0, "payload has 16385 bytes"),
        (0, 1, 4, "priority is 4"),
        (1, 1, 0, "destination 1"),
        (2, 1, 0, "destination 2"),
    ],
)
def test_invalid_arguments_are_refused(destination, size, priority, message):
    with pytest.raises(ValueError, match=message):
        create_pair().send(1, destination, bytes(size), TrafficClass.FEED, priority=priority)


def test_small_messages_share_frames():
    testbed = create_pair(loss=0)
    frame_count = testbed.sum_counter("data_frames")
    for _ in range(100):
        testbed.send(1, 0, bytes(20), TrafficClass.CONTROL)
    testbed.run_for(1)
    assert len(testbed.deliveries[0]) == 100
    assert testbed.sum_counter("data_frames") == frame_count + 10


def test_a_keyed_message_replaces_its_queued_predecessor():
    testbed = create_pair()
    for payload in b"old", b"new":
        assert testbed.send(1, 0, payload, TrafficClass.FEED, key=7)
    assert testbed.get_mesh(1).is_queued(0, 7)
    testbed.run_for(3)
    assert list_payloads(testbed, 0) == [b"new"]
    assert not testbed.get_mesh(1).is_queued(0, 7)


def test_a_replacement_that_does_not_fit_keeps_its_predecessor():
    testbed = create_pair()
    assert testbed.send(1, 0, b"old", TrafficClass.FEED, key=7)
    while testbed.send(1, 0, bytes(4000), TrafficClass.FEED):
        pass
    assert not testbed.send(1, 0, bytes(8000), TrafficClass.FEED, key=7)
    testbed.run_for(5)
    assert b"old" in list_payloads(testbed, 0)


def test_higher_priority_goes_first_within_a_class():
    testbed = create_pair(loss=0)
    for priority in 0, 2, 3, 1:
        testbed.send(1, 0, bytes([priority]) * 300, TrafficClass.FEED, priority=priority)
    testbed.run_for(1)
    assert [payload[0] for payload in list_payloads(testbed, 0)] == [3, 2, 1, 0]


def test_backlogged_classes_share_the_radio_by_weight():
    testbed = create_pair(loss=0)
    for traffic_class in TrafficClass.FEED, TrafficClass.BACKLOG:
        while testbed.send(1, 0, bytes([traffic_class]) * 500, traffic_class):
            pass
    testbed.run_for(1)
    classes = [payload[0] for payload in list_payloads(testbed, 0)]
    ratio = classes.count(TrafficClass.FEED) / classes.count(TrafficClass.BACKLOG)
    expected = CLASS_WEIGHTS[TrafficClass.FEED] / CLASS_WEIGHTS[TrafficClass.BACKLOG]
    assert ratio == pytest.approx(expected, rel=0.35)


def test_a_full_class_does_not_refuse_or_delay_control_messages():
    """A hop takes two host intervals, and a third if a burst has just started on the air."""
    prompt_count = 0
    for seed in range(1, 101):
        testbed = create_pair(loss=0, seed=seed)
        while testbed.send(1, 0, bytes(8000), TrafficClass.CATCH_UP):
            pass
        testbed.run_for(0.1)
        assert testbed.send(1, 0, b"vote", TrafficClass.CONTROL)
        testbed.run_for(0.05)
        prompt_count += list_payloads(testbed, 0) == [b"vote"]
        testbed.run_for(HOST_INTERVAL_S)
        assert list_payloads(testbed, 0) == [b"vote"]
    assert prompt_count > 40


@pytest.mark.parametrize("phase_count", range(5))
def test_a_control_message_waits_only_for_the_burst_that_is_on_the_air(phase_count):
    """Whenever it is sent, it overtakes the 12 frames that wait in the transceiver."""
    for seed in range(1, 11):
        testbed, bulk_counts = create_pair(loss=0, seed=seed), []
        while testbed.send(1, 0, bytes(8000), TrafficClass.CATCH_UP):
            pass
        testbed.run_for(0.1 + phase_count * HOST_INTERVAL_S)
        assert testbed.send(1, 0, b"vote", TrafficClass.CONTROL)
        testbed.run_for(HOST_INTERVAL_S)  # The transceiver gets it now.
        count_frames = partial(testbed.sum_counter, "received_frames")
        first_count = count_frames()
        testbed.on_delivery = lambda *_, counts=bulk_counts, count=count_frames: counts.append(
            count()
        )
        testbed.run_for(4 * HOST_INTERVAL_S)
        assert list_payloads(testbed, 0) == [b"vote"]
        assert bulk_counts[0] - first_count - 1 <= BURST_FRAMES + 1


def test_a_control_message_crosses_an_idle_link_within_50_ms():
    for seed in range(1, 101):
        testbed = create_pair(loss=0, seed=seed)
        assert testbed.send(1, 0, b"vote", TrafficClass.CONTROL)
        testbed.run_for(0.05)
        assert list_payloads(testbed, 0) == [b"vote"]


def test_a_starved_message_expires():
    testbed = create_pair()
    start_s = testbed.now
    testbed.send(1, 0, b"stale", TrafficClass.REPLICATION)
    while testbed.send(1, 0, bytes(4000), TrafficClass.REPLICATION, priority=3):
        pass
    testbed.on_delivery = lambda *_: (
        testbed.now < start_s + 15
        and testbed.send(1, 0, bytes(4000), TrafficClass.REPLICATION, priority=3)
    )
    testbed.run_for(20)
    assert b"stale" not in list_payloads(testbed, 0)
    assert testbed.get_mesh(1).get_status()["drops"]["expired"] == 1


def test_frames_buffered_during_a_pause_are_void():
    testbed = create_pair(loss=0)
    frames = []
    testbed.on_transmission = lambda _, transmission: frames.append(transmission.frame)
    testbed.links.cut_pairs.add((1, 0))
    testbed.send(1, 0, b"late", TrafficClass.CONTROL)
    testbed.run_for(HOST_INTERVAL_S)
    testbed.hosts[0].clock_offset_s += 120
    assert testbed.call_mesh(0, Mesh.handle_frame, frames[0], 30, 120) == []


def test_multicast_reaches_direct_and_distant_destinations():
    positions = [*list_chain_positions(4), (30.0, 10.0, 0.0), (30.0, 20.0, 0.0)]
    testbed = MeshTestbed(positions)
    testbed.run_for(3)
    generator = random.Random(1)
    payloads = [generator.randbytes(generator.randrange(1, 900)) for _ in range(60)]
    for payload in payloads:
        assert testbed.call_mesh(1, Mesh.multicast, [3, 4, 5], payload, TrafficClass.REPLICATION)
        testbed.run_for(generator.choice([0, 0.5]))
    testbed.run_for(10)
    for node_id in 3, 4, 5:
        assert sorted(list_payloads(testbed, node_id)) == sorted(payloads)
