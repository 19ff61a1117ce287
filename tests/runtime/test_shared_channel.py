"""The shared channel against its rules, against theory, and across the two drivers."""

import math
import random
import time

import pytest

from tests.runtime.fakes import (
    FRAME_TIME_S,
    IdleNode,
    create_sender,
    create_world,
    run_fake_mission,
)
from tilemesh.protocol.hardware import BROADCAST, Backoff, SendResult, Transmission
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.processes import channel_process
from tilemesh.runtime.processes.clock import MissionClock
from tilemesh.runtime.processes.stalls import SpeedGovernor, describe_overload
from tilemesh.world.radio.links import LinkFault
from tilemesh.world.radio.shared_channel import SharedChannel
from tilemesh.world.radio.transceiver import Reception, Send, SendEnd, Tune

SENSE_ONCE = Backoff((0,))


def create_line_world(x_coordinates, duration_s=10, faults=(), **radio):
    """Further nodes, which a world needs, are far out of range."""
    positions = [(float(x), 0.0, 1.0) for x in (*x_coordinates, *[9000] * (5 - len(x_coordinates)))]
    radio = {"shared_channel": True, "channels": 2, **radio}
    return create_world(duration_s, radio=radio, faults=faults, positions=positions)


class ChannelDriver:
    def __init__(self, *x_coordinates, **options):
        world = create_line_world(x_coordinates, **options)
        self.mission = Mission(world, world.create_mission_plan(b""), "", DEFAULT_OPTIONS)
        self.events = {node_id: [] for node_id in range(len(x_coordinates))}
        self.channel = SharedChannel(
            world.scenario.radio, self.mission.links, lambda n, event: self.events[n].append(event)
        )
        for node_id in self.events:
            self.channel.power_on(node_id, 0, str(node_id))

    def advance(self, until_s=1e9):
        while self.channel.next_event_s <= until_s:
            self.channel.run_next_event()

    def send_frame(self, t, sender, *recipients, frame=bytes(250), **options):
        self.advance(t)
        self.channel.submit_command(sender, Send(t, Transmission(recipients, frame, **options)))

    def tune_radio(self, t, node_id, channel, overhears=False):
        self.advance(t)
        self.channel.submit_command(node_id, Tune(t, channel, overhears))

    def list_events(self, node_id, event_type):
        self.advance()
        return [event for event in self.events[node_id] if isinstance(event, event_type)]

    def list_statuses(self, node_id):
        return [event.status.name for event in self.list_events(node_id, Reception)]


@pytest.mark.parametrize(
    ("sender_m", "interferer_m", "expected"),
    [
        (10, 12.59, "COLLIDED"),
        (10, 12.61, "RECEIVED"),
        (39, 49, "COLLIDED"),
        (39, 50, "RECEIVED"),
        (0, 0, "COLLIDED"),
    ],
)
def test_capture_needs_a_distance_ratio_of_1_26(sender_m, interferer_m, expected):
    driver = ChannelDriver(0, sender_m, -interferer_m)
    driver.send_frame(1, 1, 0)
    driver.send_frame(1 + FRAME_TIME_S - 1e-6, 2, 1)
    assert driver.list_statuses(0) == [expected]


@pytest.mark.parametrize(("distance_m", "expected"), [(19, "RECEIVED"), (21, "COLLIDED")])
def test_carrier_sense_does_not_protect_from_a_hidden_terminal(distance_m, expected):
    driver = ChannelDriver(0, distance_m, -distance_m)
    driver.send_frame(1, 1, 0, backoff=SENSE_ONCE)
    driver.send_frame(1.004, 2, 0, backoff=Backoff((0, 0)))
    assert driver.list_statuses(0) == [expected, expected]


@pytest.mark.parametrize(
    ("offset_s", "channel", "expected"),
    [(0.00019, 0, "SENT"), (0.00021, 0, "BUSY"), (0.004, 1, "SENT")],
)
def test_carrier_is_sensed_on_its_channel_after_the_turnaround(offset_s, channel, expected):
    driver = ChannelDriver(0, 5, 5)
    driver.send_frame(1, 1, 0)
    driver.send_frame(1 + offset_s, 2, frame=b"", channel=channel, backoff=SENSE_ONCE)
    assert [event.result.name for event in driver.list_events(2, SendEnd)] == [expected]
    assert driver.list_statuses(0) == ["RECEIVED"]


@pytest.mark.parametrize(("offset_s", "expected"), [(-1e-6, "MISSED"), (1e-6, "RECEIVED")])
def test_radio_is_deaf_while_it_turns_to_sending(offset_s, expected):
    driver = ChannelDriver(0, 5)
    driver.send_frame(1, 1, 0)
    driver.send_frame(1.0002 + FRAME_TIME_S + offset_s, 0, 1)
    assert (driver.list_statuses(0), driver.list_statuses(1)) == ([expected], ["RECEIVED"])


@pytest.mark.parametrize(("tune_s", "expected"), [(1.000199, "RECEIVED"), (1.000201, "MISSED")])
def test_radio_is_deaf_while_it_retunes(tune_s, expected):
    driver = ChannelDriver(0, 5)
    driver.send_frame(1, 1, 0, channel=1)
    driver.tune_radio(tune_s, 0, 1)
    driver.send_frame(2, 0, 1, channel=0)
    assert (driver.list_statuses(0), driver.list_statuses(1)) == ([expected], ["RECEIVED"])


def test_address_filter_passes_other_frames_only_to_an_overhearing_node():
    driver = ChannelDriver(0, 5, 6, 7, 8)
    driver.tune_radio(0, 3, 0, overhears=True)
    driver.tune_radio(0, 4, 1, overhears=True)
    driver.send_frame(1, 1, 0)
    driver.send_frame(2, 1, *BROADCAST)
    assert [len(driver.list_statuses(node_id)) for node_id in range(5)] == [2, 0, 1, 2, 0]


@pytest.mark.parametrize(
    ("recipients", "aborts", "expected"),
    [((0,), True, "ABORTED"), ((0,), False, "SENT"), (BROADCAST, True, "SENT")],
)
def test_frame_that_names_the_node_can_abort_its_backoff(recipients, aborts, expected):
    driver = ChannelDriver(0, 5)
    driver.send_frame(1, 0, 1, backoff=Backoff((0,), 0.05, aborts))
    driver.send_frame(1.01, 1, *recipients)
    assert driver.list_statuses(0) == ["RECEIVED"]
    assert driver.list_events(0, SendEnd)[0].result.name == expected
    assert len(driver.list_statuses(1)) == (expected == "SENT")


def test_power_loss_cuts_a_frame_short():
    driver = ChannelDriver(0, 5, 5)
    driver.send_frame(1, 1, 0)
    driver.channel.power_off(1, 1.002)
    driver.send_frame(1.003, 2, 0, backoff=SENSE_ONCE)
    assert [(e.sender, e.status.name) for e in driver.list_events(0, Reception)] == [
        (2, "RECEIVED")
    ]


def test_node_in_an_out_of_range_fault_neither_senses_nor_interferes():
    driver = ChannelDriver(
        0, *[5] * 9, faults=[{"at_s": 0, "kind": "out_of_range", "target": "all"}]
    )
    driver.mission.links.add_fault(LinkFault(driver.mission.scenario.faults[0], frozenset({2})))
    driver.send_frame(1, 1, 0)
    for node_id in range(3, 10):
        driver.send_frame(1.002, node_id, 0, backoff=SENSE_ONCE)
    driver.send_frame(1.003, 2, 0, backoff=SENSE_ONCE)
    assert driver.list_statuses(0) == ["RECEIVED"]
    assert driver.list_events(2, SendEnd)[0].result == SendResult.SENT


@pytest.mark.parametrize(("load", "loss"), [(0.25, 0), (0.5, 0), (1, 0), (0.5, 0.3)])
def test_pure_aloha_peaks_at_18_percent(load, loss):
    driver, generator, t = ChannelDriver(0, *[10] * 50, loss=loss), random.Random(1), 0
    for index in range(20_000):
        t += generator.expovariate(load / FRAME_TIME_S)
        driver.send_frame(t, 1 + index % 50, 0)
    goodput = driver.list_statuses(0).count("RECEIVED") * FRAME_TIME_S / t
    assert goodput == pytest.approx((1 - loss) * load * math.exp(-2 * load), abs=0.006)


@pytest.mark.parametrize("max_lateness_s", [0, 0.01, 0.05])
def test_receptions_follow_from_the_actual_air_times_also_for_late_commands(max_lateness_s):
    generator = random.Random(2)
    x_coordinates = [generator.uniform(0, 120) for _ in range(12)]
    driver = ChannelDriver(*x_coordinates, shadowing_m=5)
    sends = [
        (t + generator.uniform(0, max_lateness_s), t, sender)
        for second in range(40)
        for sender in driver.events
        for t in [second + generator.uniform(0, 0.05)]
    ]
    for submit_s, t, sender in sorted(sends):
        driver.advance(submit_s)
        driver.send_frame(
            t, sender, *BROADCAST, backoff=Backoff((0.002,) * 2) if sender % 2 else None
        )
    ends = [(n, event) for n in driver.events for event in driver.list_events(n, SendEnd)]
    assert any(event.delay_s for _, event in ends) == (max_lateness_s > 0)
    frames = [(n, event.t) for n, event in ends if event.result == SendResult.SENT]
    for receiver in driver.events:
        links = [driver.mission.links.get_link(0, sender, receiver) for sender in driver.events]
        expected = set()
        for sender, end_s in frames:
            if sender == receiver or links[sender].loss is None:
                continue
            own_offsets_s = [t - end_s for n, t in frames if n == receiver]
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
                for n, t in frames
            ):
                expected.add((sender, end_s))
        receptions = driver.list_events(receiver, Reception)
        assert {(e.sender, e.t) for e in receptions if e.status.name == "RECEIVED"} == expected
    statuses = {status for node_id in driver.events for status in driver.list_statuses(node_id)}
    assert statuses == {"RECEIVED", "COLLIDED"}


class ContendingNode(IdleNode):
    """CSMA with immediate acknowledgements. Its random draws are the same in both drivers."""

    def __init__(self, node_id, plan, platform, now):
        super().__init__(node_id, plan, platform, now)
        self.random, self.unacknowledged_sender = random.Random(node_id), None
        platform.tune_radio(1)

    def handle_radio_frame(self, now, frame, distance_m, age_s):
        super().handle_radio_frame(now, frame, distance_m, age_s)
        if len(frame) > 1:
            self.unacknowledged_sender = frame[0]
        if self.random.random() < 0.03:
            time.sleep(0.02)  # The process is late by more than two frames.

    def pop_transmission(self, now):
        self.platform.record_event("result", self.platform.get_send_result())
        sender, self.unacknowledged_sender = self.unacknowledged_sender, None
        if sender is not None:
            return Transmission((sender,), bytes([self.node_id]))
        backoff = Backoff((0,), 0.0003 + self.random.uniform(0, 0.08), aborts_on_receive=True)
        return Transmission((self.node_id ^ 1,), bytes([self.node_id]) * 250, backoff=backoff)


def test_late_processes_get_exactly_the_receptions_of_the_simulator(tmp_path, monkeypatch):
    def list_records(run, node_id):
        records = run.list_events(node_id, "frame") + run.list_events(node_id, "result")
        return [(r["t"], r["event"], r["tile"]) for r in records if r["t"] < 2]

    def is_complete(t, telemetry):
        return len(telemetry) == 8 and min(record.t for record in telemetry.values()) >= 2

    monkeypatch.setattr(channel_process, "MAX_LAG_S", 1000)  # The host's load must not matter.
    world, nodes = (
        create_line_world(range(0, 200, 25), 600),
        dict.fromkeys(range(8), ContendingNode),
    )
    simulated, launched = (
        run_fake_mission(tmp_path / mode, nodes, world, mode, monitor=is_complete)
        for mode in ("simulate", "run")
    )
    for node_id in nodes:
        assert list_records(launched, node_id) == list_records(simulated, node_id)
    assert {record["tile"] for record in launched.list_events(3, "result")} == {1, 2, 3}
    assert launched.get_counters(3).frames_collided > 0


def test_late_process_that_turns_to_sending_misses_the_end_of_a_frame(tmp_path, monkeypatch):
    class Sender(create_sender(2, interval_s=0.5)):
        next_s = 0.5

    class Receiver(create_sender(1, interval_s=1000)):
        next_s = 0.5001 + FRAME_TIME_S

        def poll(self, now):
            time.sleep(0.05)

    def is_complete(t, telemetry):
        return len(telemetry) == 5 and min(record.t for record in telemetry.values()) >= 2

    monkeypatch.setattr(channel_process, "MAX_LAG_S", 1000)
    world, nodes = create_line_world((0, 5, 10), 600), {1: Sender, 2: Receiver}
    run = run_fake_mission(tmp_path, nodes, world, "run", monitor=is_complete)
    assert run.list_events(2, "frame")[0]["sequence"] == 2


def test_many_postponed_transmissions_lower_the_speed_and_invalidate_a_run():
    clock = MissionClock(2)
    governor = SpeedGovernor(clock)
    clock.set_time(1, 1)
    clock.transmission_counts[0], clock.transmission_counts[1] = 940, 60
    governor.adjust_speed()
    assert clock.get_speed() < 0.9
    assert describe_overload(0, 0, 0.09, 1) is None
    assert "11.0% of the transmissions" in describe_overload(0, 0, 0.11, 1)


@pytest.mark.parametrize("mode", ["simulate", "run"])
@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_channel_continues_during_a_node_fault_and_the_node_returns(tmp_path, mode, kind):
    fault = {"at_s": 2, "kind": kind, "target": "scouts", "duration_s": 3}
    world = create_line_world((0, 100, 105, 300, 5), 8, faults=[fault])
    nodes = {1: create_sender(2, interval_s=0.1), 4: create_sender(0, interval_s=0.1)}
    run = run_fake_mission(tmp_path, nodes, world, mode)
    seconds = [set(run.list_times(node_id, "frame").astype(int)) for node_id in (0, 2)]
    assert seconds[0] & {0, 4, 6} == {0, 6}
    assert seconds[1] >= {0, 1, 2, 3, 4, 5, 6}


@pytest.mark.parametrize(
    ("options", "message"),
    [({"channel": 2}, "the channels are 0 to 1"), ({"backoff": Backoff(())}, "needs a window")],
)
def test_invalid_transmission_stops_only_its_node(tmp_path, options, message):
    class InvalidSender(IdleNode):
        def pop_transmission(self, now):
            return Transmission((0,), b"x", **options)

    run = run_fake_mission(tmp_path, {1: InvalidSender}, create_line_world((0, 5), 1))
    (violation,) = run.read_run().violations
    assert message in violation
