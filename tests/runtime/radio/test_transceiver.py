"""The transceivers against their rules: what they may know, hold and send."""

import random
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import astuple

from testbed.runtime.fakes import IdleNode, create_sender, create_world, run_fake_mission
from tilemesh.network.transceiver.state import ACK_BYTES, PROBE_BYTES, SHORT_ACK_BYTES
from tilemesh.protocol.radio import (
    EVERY_NODE,
    QUEUE_FRAMES,
    Reception,
    Send,
    SendOutcome,
    SendReport,
    Tune,
)
from tilemesh.scenario.schema import RadioSection
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.links import Links

STEP_S = 0.0002
"""No longer than any frame, so that a trace sees each one."""
STEPS_PER_INTERVAL = 100


class TracedAir:
    """Transceivers along the x axis, with a record of every frame on the air."""

    def __init__(self, *x_coordinates, **radio):
        radio = RadioSection(**{"shared_channel": True, "channels": 2, "loss": 0, **radio})
        positions = np.array([(x, 0.0, 1.0) for x in x_coordinates])
        self.links = Links(radio, (np.zeros(0), 0.0, 0.0, 1), lambda t: positions)
        self.air = Air(radio, self.links, 10)
        self.node_ids = range(len(positions))
        self.signals = set()
        """(sender, start_s, end_s, length, channel, recipient)."""
        self.events, self._token_count = defaultdict(list), 0
        for node_id in self.node_ids:
            self.air.power_on(node_id, str(node_id))

    def send_frame(self, sender, recipient, length=248, channel=0):
        self._token_count += 1
        frame = self._token_count.to_bytes(length)
        send = Send(self._token_count, recipient, frame, 1 << channel, is_handshake=True)
        self.air.submit(sender, [send], 0)

    def run_intervals(self, interval_count, releases_frames=True):
        channel = self.air._channel
        for _ in range(interval_count):
            reception_counts = Counter()
            for _ in range(STEPS_PER_INTERVAL):
                for node_id, events in self.air.advance(self.air.now + STEP_S).items():
                    self.events[node_id] += events
                    reception_counts[node_id] += sum(isinstance(e, Reception) for e in events)
                for sender in channel.radios["outgoing_count"].nonzero()[0].tolist():
                    radio = channel.radios[sender]
                    signal = channel.outgoing[sender, radio["outgoing_index"]]
                    fields = signal[["start_s", "end_s", "length"]].item()
                    self.signals.add((sender, *fields, radio["channel"], signal["recipient"]))
            for node_id, count in reception_counts.items() if releases_frames else ():
                self.air.submit(node_id, [], count)

    def list_events(self, node_id, event_type):
        return [event for event in self.events[node_id] if isinstance(event, event_type)]

    def list_signals(self, sender):
        return sorted(signal for signal in self.signals if signal[0] == sender)

    def count_outcomes(self, node_id):
        return Counter(report.outcome for report in self.list_events(node_id, SendReport))


@pytest.mark.parametrize(
    ("shared_channel", "channel_count"), [(False, 2), (True, 1), (True, 2), (True, 16)]
)
def test_all_that_a_transceiver_sends_is_a_frame_under_the_rules_of_the_air(
    shared_channel, channel_count
):
    generator = random.Random(1)
    x_coordinates = [generator.uniform(0, 70) for _ in range(8)]
    radio = {"loss": 0.3, "shared_channel": shared_channel, "channels": channel_count}
    traced = TracedAir(*x_coordinates, **radio)
    channels = [n % min(2, channel_count) * shared_channel for n in traced.node_ids]
    sent_counts = Counter()
    for node_id in traced.node_ids:
        traced.air.submit(node_id, [Tune(channels[node_id])], 0)
    for _ in range(300):
        for sender in traced.node_ids:
            if sent_counts[sender] - traced.count_outcomes(sender).total() < QUEUE_FRAMES:
                peer = (sender + generator.choice([1, 2])) % 8
                recipient = EVERY_NODE if generator.random() < 0.1 else peer
                traced.send_frame(sender, recipient, generator.randrange(8, 249), channels[peer])
                sent_counts[sender] += 1
        traced.run_intervals(1)
    now, totals = traced.air.now, Counter()
    for node_id in traced.node_ids:
        signals, counters = traced.list_signals(node_id), traced.air.get_counters(node_id)
        totals.update({key: value for key, value in counters.items() if key.startswith("frames")})
        for _, start_s, end_s, length, *_ in signals:
            assert end_s - start_s == pytest.approx((length + 16) / 31_250)
        for first, second in pairwise(signals):
            gap_s = second[1] - first[2]
            assert gap_s > -1e-9
            if shared_channel:
                assert gap_s > 0.0002 - 1e-9 or (gap_s < 1e-9 and first[4] == second[4])
        air_bytes = sum(signal[3] + 16 for signal in signals if signal[2] < now)
        assert sum(counters["sent_bytes"].values()) == air_bytes
        assert air_bytes + sum(counters["received_bytes"].values()) <= (now + 0.1) * 31_250
        for reception in traced.list_events(node_id, Reception) if shared_channel else ():
            check_reception(traced, node_id, reception)
        if shared_channel:
            check_retunes(traced, node_id)
    assert (max(signal[4] for signal in traced.signals) > 1) == (channel_count > 2)
    received = {
        int.from_bytes(reception.frame)
        for node_id in traced.node_ids
        for reception in traced.list_events(node_id, Reception)
    }
    acknowledged = {
        report.token
        for node_id in traced.node_ids
        for report in traced.list_events(node_id, SendReport)
        if report.outcome == SendOutcome.DELIVERED and report.distance_m
    }
    assert len(acknowledged) > 200
    assert acknowledged <= received
    loss = totals["frames_lost"] / (totals["frames_lost"] + totals["frames_received"])
    assert loss == pytest.approx(0.3, abs=0.03)
    assert (totals["frames_collided"] > 0) == shared_channel


def check_reception(traced, node_id, reception):
    (signal,) = (signal for signal in traced.signals if signal[2] == reception.t)
    sender, start_s, end_s, length, channel, recipient = signal
    assert (recipient, length - len(reception.frame)) in [(node_id, 2), (EVERY_NODE, 0)]
    link = traced.links.get_link(sender, node_id)
    assert link.loss is not None
    for other, other_start_s, other_end_s, _, other_channel, _ in traced.signals - {signal}:
        if other == node_id:
            assert other_end_s < start_s + 1e-9 or other_start_s > end_s + 0.0002 - 1e-9
        elif other_channel == channel and min(other_end_s - start_s, end_s - other_start_s) > 1e-9:
            assert traced.links.get_link(other, node_id).distance_m >= 1.26 * link.distance_m


def check_retunes(traced, node_id):
    """Between its frames on two channels, a radio retunes, and then turns around if it sends."""
    ends_s = {reception.t for reception in traced.list_events(node_id, Reception)}
    signals = [s for s in traced.signals if s[0] == node_id or s[2] in ends_s]
    for first, second in pairwise(sorted(signals, key=lambda signal: signal[1])):
        deaf_s = 0.0002 * (first[4] != second[4])
        deaf_s += 0.0002 * (second[0] == node_id and (first[0] != node_id or deaf_s > 0))
        assert second[1] - first[2] > deaf_s - 1e-9


def test_a_session_starts_after_a_retune_and_a_turnaround():
    traced = TracedAir(0, 5, channels=16)
    for _ in range(QUEUE_FRAMES):
        traced.send_frame(0, 1)
    traced.run_intervals(20)
    signals = sorted(traced.signals, key=lambda signal: signal[1])
    gaps_s = [second[1] - first[2] for first, second in pairwise(signals) if first[4] != second[4]]
    assert traced.count_outcomes(0) == {SendOutcome.DELIVERED: QUEUE_FRAMES}
    assert {signal[4] for signal in signals if signal[3] == 250} == {15}
    assert min(gaps_s) > 0.0004 - 1e-9


def test_a_lost_acknowledgement_in_a_session_costs_a_query_and_no_frame():
    traced = TracedAir(0, 5, channels=16)
    traced.send_frame(0, 1)
    while not traced.list_events(1, Reception):
        traced.events[1] += traced.air.advance(traced.air.now + STEP_S).get(1, [])
    traced.links.arrays.overrides[1, 0] = 2  # Every frame is lost, but its carrier is sensed.
    assert not traced.air.advance(traced.air.now + 0.002)
    traced.links.arrays.overrides[1, 0] = 0
    traced.run_intervals(2)
    assert traced.count_outcomes(0) == {SendOutcome.DELIVERED: 1}
    byte_counts = traced.air.count_air_bytes()
    assert byte_counts["retry"] == 0
    assert byte_counts["probe"] >= 2 * (PROBE_BYTES + 16)


@pytest.mark.parametrize("node_id", [0, 1])
def test_transceiver_in_a_session_cannot_tell_why_its_peer_is_silent(node_id):
    """Node 0 sends to node 1, and node 2 sends to `node_id` as soon as the peer falls silent."""
    peer_id = 1 - node_id

    def trace_node(silence_peer):
        traced = TracedAir(0, 5, 10, channels=16)
        for _ in range(QUEUE_FRAMES):
            traced.send_frame(0, 1)
        radios = traced.air._channel.radios
        while not (radios["channel"][:2].all() and radios["outgoing_count"][node_id]):
            traced.air.advance(traced.air.now + STEP_S)
        silence_peer(traced)
        traced.send_frame(2, node_id, length=8)
        traced.run_intervals(60)
        assert traced.count_outcomes(2) == {SendOutcome.DELIVERED: 1}
        assert radios["channel"][node_id] == 0
        return traced.list_signals(node_id)

    def cut_off_peer(traced):
        traced.links.cut_pairs.update([(peer_id, node_id), (peer_id, 2)])

    assert trace_node(cut_off_peer) == trace_node(lambda traced: traced.air.power_off(peer_id))


def test_sender_cannot_tell_why_it_hears_nothing():
    def trace_sender(prepare, distance_m=5):
        traced = TracedAir(0, distance_m, 200, 210)
        prepare(traced)
        traced.run_intervals(5, releases_frames=False)
        for _ in range(3):
            traced.send_frame(0, 1)
        traced.run_intervals(40, releases_frames=False)
        assert traced.count_outcomes(0) == {SendOutcome.UNANSWERED: 3}
        return traced.list_signals(0), [astuple(report)[1:] for report in traced.events[0]]

    def start_distant_traffic(traced):
        for _ in range(QUEUE_FRAMES):
            traced.send_frame(2, 3)

    expected = trace_sender(lambda traced: traced.air.power_off(1))
    assert trace_sender(start_distant_traffic, 41) == expected
    assert trace_sender(lambda traced: traced.air.submit(1, [Tune(1)], 0)) == expected
    assert trace_sender(lambda traced: traced.links.cut_pairs.add((0, 1))) == expected
    assert trace_sender(lambda traced: traced.links.cut_pairs.add((1, 0))) == expected


@pytest.mark.parametrize("shared_channel", [False, True])
def test_transceiver_acknowledges_only_what_it_has_room_for_and_forwards_nothing(shared_channel):
    traced = TracedAir(0, 30, -30, shared_channel=shared_channel)
    for sender in (1, 2):
        for _ in range(QUEUE_FRAMES):
            traced.send_frame(sender, 0, length=40)
    traced.run_intervals(100, releases_frames=False)
    held = {int.from_bytes(reception.frame) for reception in traced.list_events(0, Reception)}
    reports = traced.list_events(1, SendReport) + traced.list_events(2, SendReport)
    assert (len(held), len(reports)) == (QUEUE_FRAMES, 2 * QUEUE_FRAMES)
    assert set() < {r.token for r in reports if r.outcome == SendOutcome.DELIVERED} <= held
    assert {signal[3] for signal in traced.list_signals(0)} <= {SHORT_ACK_BYTES, ACK_BYTES}
    assert not traced.list_events(1, Reception) + traced.list_events(2, Reception)


@pytest.mark.parametrize("shared_channel", [False, True])
def test_restarted_transceiver_has_forgotten_its_frames(shared_channel):
    traced = TracedAir(0, 5, shared_channel=shared_channel)
    for _ in range(QUEUE_FRAMES):
        traced.send_frame(1, 0)
    traced.run_intervals(2)
    traced.air.power_off(1)
    traced.air.power_on(1, "second boot")
    expected = traced.events[0].copy(), traced.events[1].copy()
    traced.run_intervals(20)
    assert 0 < len(expected[0]) < QUEUE_FRAMES
    assert (traced.events[0], traced.events[1]) == expected


@pytest.mark.parametrize("interval_ms", [20, 50])
def test_node_exchanges_frames_only_once_in_each_host_interval(tmp_path, interval_ms):
    world, interval_s = create_world(2, radio={"host_interval_ms": interval_ms}), interval_ms / 1000
    run = run_fake_mission(tmp_path, {0: create_sender(4, frame_bytes=20)}, world)
    sent_s, reported_s = run.list_times(0, "send"), run.list_times(0, "report")
    assert reported_s / interval_s == pytest.approx(np.round(reported_s / interval_s))
    assert all(sent_s[QUEUE_FRAMES:] >= reported_s[: len(sent_s) - QUEUE_FRAMES])
    frames = run.list_events(4, "frame")
    for record in frames:
        exchange_s = (sent_s[record["sequence"] - 1] + 1e-6) // interval_s * interval_s + interval_s
        ended_s = record["t"] - record["age_s"]
        assert ended_s > exchange_s
        assert record["t"] >= (ended_s - 1e-4) // interval_s * interval_s + interval_s - 1e-6
    assert len(frames) > 100
    assert run.get_counters(4).operations == 5_000 * len(frames)


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_transceiver_stops_with_a_node_that_raises(tmp_path, mode):
    class FailingNode(IdleNode):
        def handle_radio_frame(self, now, frame, distance_m, age_s):
            if now > 1:
                raise ValueError

    nodes = {4: FailingNode, 0: create_sender(4, interval_s=0.1)}
    reports = run_fake_mission(tmp_path, nodes, create_world(3), mode).list_events(0, "report")
    assert [r["tile"] for r in reports if r["outcome"] == SendOutcome.DELIVERED] == [*range(1, 12)]


def test_restarted_node_gets_no_frame_from_before_its_boot(tmp_path):
    fault = {"at_s": 1, "kind": "crash", "target": "scouts", "floors": [0], "duration_s": 0.519}
    nodes = {0: create_sender(EVERY_NODE, frame_bytes=20)}
    run = run_fake_mission(tmp_path, nodes, create_world(2, faults=[fault]))
    frames = [record for record in run.list_events(4, "frame") if record["t"] > 1.5]
    assert min(record["t"] - record["age_s"] for record in frames) > 1.519
