"""The air against its rules and against theory, without the transceivers' medium access."""

import itertools
import math
import random

import numpy as np
import pytest

from tilemesh.kernels import compile_kernel
from tilemesh.network.transceiver.phy import (
    has_arrival,
    pop_arrival,
    sense_carrier,
    transmit_frame,
    tune_radio,
)
from tilemesh.protocol.radio import EVERY_NODE
from tilemesh.scenario.schema import Fault, RadioSection
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.channel import (
    end_frame,
    get_next_frame_time,
    power_off,
)
from tilemesh.world.radio.links import LinkFault, Links

FRAME_TIME_S = 266 / 31_250
SEND, SEND_IF_CLEAR, TUNE, POWER_OFF = range(4)


@compile_kernel
def run_steps(channel, steps):
    """Return each reception's (receiver, sender, time), and each frame's (sender, end)."""
    receptions, frames = [(0, 0, 0.0)][:0], [(0, 0.0)][:0]
    for t, action, node, argument in steps:
        while True:
            first, first_s = 0, math.inf
            for other in range(len(channel.radios)):
                if channel.radios[other].is_on and get_next_frame_time(channel, other) < first_s:
                    first, first_s = other, get_next_frame_time(channel, other)
            if first_s > t:
                break
            end_frame(channel, first, first_s)
            if has_arrival(channel, first, first_s):
                receptions.append((first, np.int64(pop_arrival(channel, first).sender), first_s))
        if action == TUNE:
            tune_radio(channel.radios[int(node)], t, int(argument))
        elif action == POWER_OFF:
            power_off(channel, int(node), t)
        elif action == SEND or not sense_carrier(channel, int(node), t, 0.0):
            signal = transmit_frame(channel, int(node), t, int(argument), 250)
            frames.append((int(node), signal.end_s))
    return receptions, frames


class Line:
    """Radios along the x axis, which do exactly what the steps say."""

    def __init__(self, *x_coordinates, shadowing_m=0.0, **radio):
        radio = RadioSection(**{"shared_channel": True, "channels": 2, "loss": 0, **radio})
        positions = np.array([(x, 0.0, 1.0) for x in x_coordinates])
        self.links = Links(radio, (np.zeros(0), 0.0, shadowing_m, 1), lambda t: positions)
        self.air = Air(radio, self.links, 10)
        for node_id in range(len(positions)):
            self.air.power_on(node_id, str(node_id))

    def run(self, *steps):
        self.links.update(0.0)
        steps = np.array([*sorted(steps, key=lambda step: step[0]), (1e9, POWER_OFF, 0, 0)], float)
        self.receptions, self.frames = run_steps(self.air._channel, steps)
        return self

    def list_senders(self, node_id):
        return [sender for receiver, sender, _ in self.receptions if receiver == node_id]

    def list_statuses(self, node_id):
        counters = self.air.get_counters(node_id)
        names = "received", "collided", "missed", "lost", "dropped"
        return [name for name in names for _ in range(counters[f"frames_{name}"])]


@pytest.mark.parametrize(
    ("sender_m", "interferer_m", "expected"),
    [
        (10, 12.59, "collided"),
        (10, 12.61, "received"),
        (39, 49, "collided"),
        (39, 50, "received"),
        (0, 0, "collided"),
    ],
)
def test_capture_needs_a_distance_ratio_of_1_26(sender_m, interferer_m, expected):
    line = Line(0, sender_m, -interferer_m)
    line.run((1, SEND, 1, 0), (1 + FRAME_TIME_S - 1e-6, SEND, 2, 1))
    assert line.list_statuses(0) == [expected]


@pytest.mark.parametrize(("distance_m", "expected"), [(19, ["received"]), (21, ["collided"] * 2)])
def test_carrier_sense_does_not_protect_from_a_hidden_terminal(distance_m, expected):
    line = Line(0, distance_m, -distance_m)
    line.run((1, SEND_IF_CLEAR, 1, 0), (1.004, SEND_IF_CLEAR, 2, 0))
    assert line.list_statuses(0) == expected


@pytest.mark.parametrize(
    ("offset_s", "channel", "is_clear"), [(0.00019, 0, True), (0.00021, 0, False), (0.004, 1, True)]
)
def test_carrier_is_sensed_on_its_channel_after_the_turnaround(offset_s, channel, is_clear):
    line = Line(0, 5, 30)
    line.run((0, TUNE, 2, channel), (1, SEND, 1, 0), (1 + offset_s, SEND_IF_CLEAR, 2, 1))
    assert len(line.frames) == 1 + is_clear
    assert line.list_statuses(0) == ["received"]


@pytest.mark.parametrize(("offset_s", "expected"), [(-1e-6, "missed"), (1e-6, "received")])
def test_radio_is_deaf_while_it_turns_to_sending(offset_s, expected):
    line = Line(0, 5).run((1, SEND, 1, 0), (1.0002 + FRAME_TIME_S + offset_s, SEND, 0, 1))
    assert (line.list_statuses(0), line.list_statuses(1)) == ([expected], ["received"])


@pytest.mark.parametrize(("tune_s", "expected"), [(1.000199, "received"), (1.000201, "missed")])
def test_radio_is_deaf_while_it_retunes(tune_s, expected):
    line = Line(0, 5).run((1, TUNE, 1, 1), (1, SEND, 1, 0), (tune_s, TUNE, 0, 1))
    assert line.list_statuses(0) == [expected]


def test_only_a_broadcast_reaches_the_other_nodes_on_its_channel():
    line = Line(0, 5, 6, 7).run((0, TUNE, 3, 1), (1, SEND, 1, 0), (2, SEND, 1, EVERY_NODE))
    assert [len(line.list_statuses(node_id)) for node_id in range(4)] == [2, 0, 1, 0]


def test_power_loss_cuts_a_frame_short():
    line = Line(0, 5, 5)
    line.run((1, SEND, 1, 0), (1.002, POWER_OFF, 1, 0), (1.003, SEND_IF_CLEAR, 2, 0))
    assert (line.list_senders(0), line.list_statuses(0)) == ([2], ["received"])


def test_node_in_an_out_of_range_fault_neither_senses_nor_interferes():
    line, fault = Line(0, *[5] * 9), Fault(at_s=0, kind="out_of_range", target="all")
    line.links.add_fault(LinkFault(fault, frozenset({2})))
    line.run((1, SEND, 1, 0), *((1.002, SEND_IF_CLEAR, node_id, 0) for node_id in range(2, 10)))
    assert line.list_statuses(0) == ["received"]
    assert [sender for sender, _ in line.frames] == [1, 2]


@pytest.mark.parametrize(("load", "loss"), [(0.25, 0), (0.5, 0), (1, 0), (0.5, 0.3)])
def test_pure_aloha_peaks_at_18_percent(load, loss):
    generator = random.Random(1)
    gaps_s = (generator.expovariate(load / FRAME_TIME_S) for _ in range(20_000))
    steps = [(t, SEND, 1 + index % 50, 0) for index, t in enumerate(itertools.accumulate(gaps_s))]
    line = Line(0, *[10] * 50, loss=loss).run(*steps)
    goodput = len(line.receptions) * FRAME_TIME_S / steps[-1][0]
    assert goodput == pytest.approx((1 - loss) * load * math.exp(-2 * load), abs=0.006)


def test_receptions_follow_from_the_air_times():
    generator, node_ids = random.Random(2), range(12)
    line = Line(*(generator.uniform(0, 120) for _ in node_ids), shadowing_m=5.0)
    times = [(second + generator.uniform(0, 0.05), n) for second in range(40) for n in node_ids]
    line.run(*((t, SEND_IF_CLEAR if n % 2 else SEND, n, EVERY_NODE) for t, n in times))
    for receiver in node_ids:
        links = [line.links.get_link(sender, receiver) for sender in node_ids]
        expected = set()
        for sender, end_s in line.frames:
            if sender == receiver or links[sender].loss is None:
                continue
            own_offsets_s = [t - end_s for n, t in line.frames if n == receiver]
            if receiver % 2:
                assert not any(0.0002001 < offset < FRAME_TIME_S for offset in own_offsets_s)
            is_deaf = any(
                1e-8 < offset + FRAME_TIME_S < 2 * FRAME_TIME_S + 0.0001999
                for offset in own_offsets_s
            )
            if not is_deaf and not any(
                n != sender
                and abs(t - end_s) < FRAME_TIME_S - 1e-8
                and links[n].distance_m < 1.26 * links[sender].distance_m
                for n, t in line.frames
            ):
                expected.add((sender, end_s))
        assert {(sender, t) for n, sender, t in line.receptions if n == receiver} == expected
    statuses = {status for n in node_ids for status in line.list_statuses(n)}
    assert statuses == {
        "received",
        "collided",
    }


def test_own_budget_drops_frames_beyond_eight_behind_without_charge():
    line = Line(*[0] * 13, shared_channel=False).run(*((1, SEND, n, 0) for n in range(1, 13)))
    expected_s = [1 + count * FRAME_TIME_S for count in range(1, 11)]
    assert [t for _, _, t in line.receptions] == pytest.approx(expected_s)
    assert line.list_statuses(0).count("dropped") == 2
    assert sum(line.air.get_counters(0)["received_bytes"].values()) == 10 * 266


@pytest.mark.parametrize(("burst_frames", "mean_burst"), [(1, 1 / 0.7), (8, 8)])
def test_loss_share_and_burst_length(burst_frames, mean_burst):
    line = Line(0, 5, loss=0.3, burst_frames=burst_frames)
    line.run(*((t, SEND, 1, 0) for t in range(100_000)))
    received_s = {int(t) for _, _, t in line.receptions}
    losses = [t not in received_s for t in range(100_000)]
    bursts = [len(list(group)) for is_lost, group in itertools.groupby(losses) if is_lost]
    assert np.mean(losses) == pytest.approx(0.3, abs=0.015)
    assert np.mean(bursts) == pytest.approx(mean_burst, rel=0.05)
