import itertools
import random

import numpy as np
import pytest

from tests.runtime.fakes import FRAME_TIME_S, create_sender, create_world, run_fake_mission
from tilemesh.protocol.hardware import BROADCAST
from tilemesh.protocol.mission import RadioSpec
from tilemesh.runtime.radio_budget import RadioBudget
from tilemesh.runtime.records import Counters
from tilemesh.world.radio.links import LossProcess

FRAMES_PER_S = 1 / FRAME_TIME_S


def count_air_bytes(counters):
    return sum(counters.sent_bytes.values()) + sum(counters.received_bytes.values())


def test_frame_arrives_after_its_air_time_and_is_charged_at_both_ends(tmp_path):
    run = run_fake_mission(tmp_path, {4: create_sender(0, 1, interval_s=1, frame_bytes=109)})
    sent_s = run.list_times(4, "send")[:10]
    for recipient in (0, 1):
        assert run.list_times(recipient, "frame") == pytest.approx(sent_s + 0.004, abs=1e-5)
        received = run.get_counters(recipient).received_bytes
        assert (received["delta"], received["link"]) == (10 * 99, 10 * 26)
    assert count_air_bytes(run.get_counters(4)) == 11 * 125
    assert count_air_bytes(run.get_counters(2)) == 0


def test_lost_frames_are_charged(tmp_path):
    run = run_fake_mission(tmp_path, {4: create_sender(0)}, create_world(radio={"loss": 0.3}))
    counters = run.get_counters(0)
    assert count_air_bytes(counters) == pytest.approx(10 * 31_250, abs=266)
    assert len(run.list_times(0, "frame")) == pytest.approx(0.7 * 10 * FRAMES_PER_S, rel=0.05)


@pytest.mark.parametrize(("range_m", "is_in_range"), [(36.1, True), (35.9, False)])
def test_range_counts_each_floor_boundary(tmp_path, range_m, is_in_range):
    run = run_fake_mission(
        tmp_path, {6: create_sender(0)}, create_world(1, radio={"range_m": range_m})
    )
    assert (count_air_bytes(run.get_counters(0)) > 0) == is_in_range


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_flooded_node_stays_within_its_bitrate_and_still_sends(tmp_path, mode):
    nodes = {0: create_sender(1), **dict.fromkeys((4, 5, 6), create_sender(0))}
    run = run_fake_mission(tmp_path, nodes, create_world(7), mode)
    end_s = run.read_run().end_s
    times = [*run.list_times(0, "frame"), *run.list_times(1, "frame")]
    frame_count = len(times)
    assert max(times) <= end_s + 0.1  # `end_s` is rounded, and read just before the clock stops.
    assert frame_count <= (max(times) + 1e-5) * FRAMES_PER_S
    assert len(run.list_times(1, "frame")) > 0
    counters = run.get_counters(0)
    assert counters.frames_dropped > 0
    assert 0 < counters.peak_radio_kbit_s <= 250
    if mode == "simulate":
        assert frame_count >= end_s * FRAMES_PER_S - 2
        assert len(run.list_times(1, "frame")) >= frame_count / 11
        assert counters.peak_radio_kbit_s == 250


def test_receiver_drops_frames_beyond_eight_behind_without_charge():
    budget = RadioBudget(RadioSpec())
    arrivals = [budget.reserve_receive(1, sender, 1, 250, ()) for sender in range(12)]
    assert arrivals[:10] == pytest.approx([1 + index * FRAME_TIME_S for index in range(10)])
    assert arrivals[10:] == [None, None]
    counters = Counters()
    budget.update_counters(1, counters)
    assert count_air_bytes(counters) == 10 * 266


def test_late_frames_use_past_idle_time_but_create_no_capacity():
    budget, counters = RadioBudget(RadioSpec()), Counters()
    budget.reserve_send(10, 250, ())
    first_s = 10 - 20 * FRAME_TIME_S
    late = [budget.reserve_receive(10, 1, first_s + FRAME_TIME_S, 250, ()) for _ in range(40)]
    assert all(arrival_s <= 10 + 1e-9 for arrival_s in late[:20])
    assert late[20] == pytest.approx(10 + 2 * FRAME_TIME_S)
    assert late[-1] is None
    budget.update_counters(10, counters)
    assert counters.peak_radio_kbit_s == pytest.approx(29 * FRAME_TIME_S / 5 * 250, abs=0.01)


@pytest.mark.parametrize(("burst_frames", "mean_burst"), [(1, 1 / 0.7), (8, 8)])
def test_loss_share_and_burst_length(burst_frames, mean_burst):
    process = LossProcess(burst_frames, random.Random(1))
    losses = [process.draw_loss(1, 0.3) for _ in range(100_000)]
    bursts = [len(list(group)) for is_lost, group in itertools.groupby(losses) if is_lost]
    assert np.mean(losses) == pytest.approx(0.3, abs=0.015)
    assert np.mean(bursts) == pytest.approx(mean_burst, rel=0.05)


@pytest.mark.parametrize(("duplicate", "reorder"), [(0, 0), (0.2, 0), (0, 0.2)])
def test_duplication_and_reordering(tmp_path, duplicate, reorder):
    world = create_world(radio={"duplicate": duplicate, "reorder": reorder})
    run = run_fake_mission(tmp_path, {4: create_sender(0)}, world)
    sequences = [record["sequence"] for record in run.list_events(0, "frame")]
    assert len(sequences) / len(set(sequences)) == pytest.approx(1 + duplicate, abs=0.04)
    first_copies = list(dict.fromkeys(sequences))
    assert (first_copies != sorted(first_copies)) == (reorder > 0)


@pytest.mark.parametrize("mode", ["simulate", "run"])
@pytest.mark.parametrize("shared_channel", [False, True])
def test_broadcast_reaches_and_charges_every_node_in_range(tmp_path, mode, shared_channel):
    world = create_world(3, radio={"range_m": 20, "shared_channel": shared_channel})
    run = run_fake_mission(tmp_path, {4: create_sender(*BROADCAST, interval_s=0.1)}, world, mode)
    for node_id in range(7):
        counters = run.get_counters(node_id)
        assert (counters.frames_received > 0) == (node_id in (0, 1, 2, 5))
        assert sum(counters.received_bytes.values()) == 266 * counters.frames_received


@pytest.mark.parametrize("shared_channel", [False, True])
def test_signal_strength_is_the_radio_distance_with_noise(tmp_path, shared_channel):
    world = create_world(radio={"shared_channel": shared_channel})
    run = run_fake_mission(tmp_path, {5: create_sender(0)}, world)
    distances_m = [record["distance_m"] for record in run.list_events(0, "frame")]
    assert np.mean(distances_m) == pytest.approx(3 + 15, abs=0.3)
    assert np.std(distances_m) == pytest.approx(3, abs=0.2)
