import numpy as np
import pytest

from testbed.runtime.fakes import FRAME_TIME_S, create_sender, create_world, run_fake_mission
from tilemesh.protocol.radio import EVERY_NODE

FRAMES_PER_S = 1 / FRAME_TIME_S
HOST_INTERVAL_S = 0.02


def count_air_bytes(counters):
    return sum(counters.sent_bytes.values()) + sum(counters.received_bytes.values())


def test_frame_arrives_at_an_exchange_with_its_age_and_is_charged_at_both_ends(tmp_path):
    run = run_fake_mission(tmp_path, {4: create_sender(0, interval_s=1, frame_bytes=109)})
    sent_s, frames = run.list_times(4, "send"), run.list_events(0, "frame")
    handled_s = np.array([record["t"] for record in frames])
    assert handled_s == pytest.approx(sent_s + 0.04, abs=1e-5)
    ended_s = handled_s - [record["age_s"] for record in frames]
    assert all((ended_s - sent_s >= 0.02 + 0.004) & (ended_s < handled_s))
    received = run.get_counters(0).received_bytes
    assert (received["delta"], received["link"]) == (10 * 99, 10 * 26)
    ack_bytes = 2 * (4 + 16)
    assert count_air_bytes(run.get_counters(4)) == 10 * (125 + ack_bytes)
    assert count_air_bytes(run.get_counters(0)) == 10 * (125 + ack_bytes)
    assert count_air_bytes(run.get_counters(2)) == 0
    assert run.get_counters(4).operations == 10 * 5_000


def test_lost_frames_are_charged(tmp_path):
    world = create_world(radio={"loss": 0.3})
    run = run_fake_mission(tmp_path, {4: create_sender(EVERY_NODE)}, world)
    air_s = 10 - HOST_INTERVAL_S  # From the first exchange on.
    assert count_air_bytes(run.get_counters(0)) == pytest.approx(air_s * 31_250, abs=266)
    assert len(run.list_times(0, "frame")) == pytest.approx(0.7 * 10 * FRAMES_PER_S, rel=0.05)


@pytest.mark.parametrize(("range_m", "is_in_range"), [(36.1, True), (35.9, False)])
def test_range_counts_each_floor_boundary(tmp_path, range_m, is_in_range):
    run = run_fake_mission(
        tmp_path, {6: create_sender(0)}, create_world(1, radio={"range_m": range_m})
    )
    assert (count_air_bytes(run.get_counters(0)) > 0) == is_in_range


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_flooded_node_stays_within_its_bitrate_and_still_sends(tmp_path, mode):
    nodes = {0: create_sender(EVERY_NODE), **dict.fromkeys((4, 5, 6), create_sender(EVERY_NODE))}
    run = run_fake_mission(
        tmp_path,
        nodes,
        create_world(
            7,
            positions=[(6.0, 6.0, 1.5)]
            + [(x, 6.0, 1.5) for x in (900, 900, 900, -30, 42)]
            + [(6.0, 42.0, 1.5)],
        ),
        mode,
    )
    end_s = run.read_run().end_s
    times, sent_count = run.list_times(0, "frame"), len(run.list_times(0, "report"))
    frame_count = len(times) + sent_count
    assert max(times) <= end_s + 0.1  # `end_s` is rounded, and read just before the clock stops.
    assert frame_count <= (max(times) + 1e-5) * FRAMES_PER_S
    assert sent_count > 0
    counters = run.get_counters(0)
    assert counters.frames_dropped > 0
    assert 0 < counters.peak_radio_kbit_s <= 250
    if mode == "simulate":
        # The node gets no frame from before its first exchange, or after its last.
        assert frame_count >= (end_s - 2 * HOST_INTERVAL_S) * FRAMES_PER_S - 2
        assert count_air_bytes(counters) >= 266 * (end_s * FRAMES_PER_S - 2)
        assert sent_count >= frame_count / 11
        assert counters.peak_radio_kbit_s == 250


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
    run = run_fake_mission(tmp_path, {4: create_sender(EVERY_NODE, interval_s=0.1)}, world, mode)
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
