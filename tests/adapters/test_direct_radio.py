"""The UDP radio between nodes on loopback."""

import itertools
import random
import select
import socket
import sys
import threading
import time
from contextlib import ExitStack, suppress

import pytest
from msgspec.structs import replace

from testbed.cli.drivers import directory  # noqa: F401
from testbed.runtime.fakes import wait_until
from tilemesh.adapters.clock import UptimeClock
from tilemesh.adapters.config import RadioConfig
from tilemesh.adapters.direct_radio import DatagramLink, DirectRadio
from tilemesh.adapters.errors import DeviceError
from tilemesh.protocol.frame_radio import BROADCAST, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import EVERY_NODE, Reception, ResetPeer, Send, SendOutcome, SendReport
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH, BeaconKind, LaunchBeacon, encode_beacon

# ruff: noqa: F811

HANG_TIMEOUT_S = 120


class Endpoint:
    def __init__(self, directory, node_id, stack, x_m=0.0, **keys):
        plan, air = directory.read_plan(), directory.read_scenario().radio
        config, _ = load_config(directory.path / "configs" / f"{plan.get_node_name(node_id)}.json")
        self.link = DatagramLink(
            RadioConfig("udp", **keys), config, air, lambda: (x_m, 0, 0), stack
        )
        self.radio = DirectRadio(node_id, plan, self.link, UptimeClock(), stack)
        self.node_id, self.receptions, self.reports = node_id, [], []
        self.exchange(*(ResetPeer(peer, True) for peer in plan.node_ids if peer != node_id))

    def exchange(self, *commands):
        for event in self.radio.exchange_radio(list(commands)):
            (self.receptions if isinstance(event, Reception) else self.reports).append(event)
        return self

    def create_frame(self, number, is_broadcast=False):
        prefix = self.node_id | (0 if is_broadcast else 0x4000)
        return prefix.to_bytes(2) + bytes((0x40, number)).ljust(246)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def test_frames_arrive_despite_loss_and_no_faster_than_the_bit_rate(directory, stack):
    sender, receiver = (Endpoint(directory, n, stack, 5.0 * n, emulates_air=True) for n in (1, 2))
    frames, start_s = [sender.create_frame(number) for number in range(60)], time.monotonic()
    waiting, queued_count = list(range(60)), 0
    while waiting or queued_count:
        sends = [Send(n, 2, frames[n], 4) for n in waiting[: 16 - queued_count]]
        del waiting[: len(sends)]
        reports, sender.reports = sender.exchange(*sends).reports, []
        waiting += [item.token for item in reports if item.outcome is not SendOutcome.DELIVERED]
        queued_count += len(sends) - len(reports)
        receiver.exchange()
    wait_until(lambda: {item.frame for item in receiver.exchange().receptions} == set(frames))
    assert {item.distance_m for item in receiver.receptions} == {5}
    air_bytes = sum(sender.radio.get_counters()["sent_bytes"].values())
    assert air_bytes > 60 * (250 + FRAME_OVERHEAD_BYTES)
    assert air_bytes - 266 <= (time.monotonic() - start_s) * 250_000 / 8


@pytest.mark.parametrize("address", [None, "127.255.255.255"], ids=["unicast", "broadcast"])
def test_beacon_reaches_each_other_node_once_without_a_tablet(directory, stack, address):
    sender, *others = (Endpoint(directory, n, stack, broadcast_address=address) for n in (1, 2, 4))
    sender.exchange(Send(7, EVERY_NODE, sender.create_frame(1, True), 0b1111))
    sender.exchange(Send(8, EVERY_NODE, sender.create_frame(2, True), 0b1111))
    wait_until(lambda: all(len(other.exchange().receptions) >= 2 for other in others))
    assert all(sorted(item.frame[3] for item in other.receptions) == [1, 2] for other in others)
    assert not sender.exchange().receptions


def test_absent_and_distant_nodes_do_not_answer(directory, stack):
    sender = Endpoint(directory, 1, stack, emulates_air=True)
    distant = Endpoint(directory, 2, stack, 41.0, emulates_air=True)
    sender.exchange(*(Send(peer, peer, sender.create_frame(0)) for peer in (2, 3)))
    wait_until(lambda: len(sender.exchange().reports) == 2)
    assert {item.outcome for item in sender.reports} == {SendOutcome.UNANSWERED}
    assert not distant.exchange().receptions


def test_node_that_is_not_accepted_is_rejected(directory, stack):
    sender, receiver = Endpoint(directory, 1, stack), Endpoint(directory, 2, stack)
    receiver.exchange(ResetPeer(1, False), Send(0, 1, receiver.create_frame(0)))
    wait_until(lambda: receiver.exchange().reports)
    send = Send(5, 2, sender.create_frame(0))
    while not sender.reports or sender.reports[-1].outcome is SendOutcome.UNANSWERED:
        sender.reports.clear()
        sender.exchange(send)
        wait_until(lambda: sender.exchange().reports)
    assert replace(sender.reports[0], attempt_count=0) == SendReport(5, SendOutcome.REJECTED)
    assert not receiver.exchange().receptions


def test_random_datagrams_do_not_stop_the_radio(directory, stack):
    sender, receiver = Endpoint(directory, 1, stack), Endpoint(directory, 2, stack)
    generator, frame = random.Random(1), sender.create_frame(9, True)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as noise_socket:
        for index in range(1500):
            prefix = bytes(12) + bytes((generator.randrange(16) << 4, generator.randrange(6)))
            data = prefix * (index % 3 > 0) + generator.randbytes(
                generator.choice((0, 2, 4, 30, 3000))
            )
            noise_socket.sendto(data, receiver.link.address)
            if index % 50 == 0:
                receiver.exchange()

    def has_received():
        sender.exchange(Send(0, EVERY_NODE, frame))
        wait_until(lambda: sender.exchange().reports)
        sender.reports.clear()
        return frame in [item.frame for item in receiver.exchange().receptions]

    wait_until(has_received)


def test_port_in_use_is_named(directory, stack):
    Endpoint(directory, 1, stack)
    with pytest.raises(DeviceError, match=r"radio: cannot bind UDP 127\."):
        Endpoint(directory, 1, stack)


@pytest.mark.parametrize("has_key", [True, False])
def test_a_drone_that_joins_is_reached_after_its_launch_beacon(directory, stack, has_key):
    plan, air = directory.read_plan(), directory.read_scenario().radio
    plan = replace(plan, navigation=replace(plan.navigation, mode="explore"))
    config, _ = load_config(directory.path / "configs" / "replica-001.json")
    link = DatagramLink(RadioConfig("udp"), config, air, lambda: (0, 0, 0), stack, plan)
    drone = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    drone.bind((link.address[0], 0))
    beacon = LaunchBeacon(joined_id := len(plan.node_ids), BeaconKind.REQUEST, PLANNED_LAUNCH, 0.0)
    frame = encode_beacon(plan if has_key else replace(plan, key=b"other"), beacon)
    drone.sendto(bytes(12) + frame, link.address)
    assert link.receive_frame(5).frame == frame
    for recipients in BROADCAST, (joined_id,):
        link.send_frame(Transmission(recipients, b"frame", (), 0))
        assert bool(select.select([drone], [], [], 0.2 + 5 * has_key)[0]) == has_key
        assert not has_key or drone.recv(100).endswith(b"frame")


def test_radio_stops_after_an_interrupt_at_any_return_within_an_exchange(directory):
    def interrupt_at_return(frame, event, argument):
        if event == "return" and next(return_indices) == index:
            raise KeyboardInterrupt
        return interrupt_at_return

    for index in itertools.count():
        stack, return_indices = ExitStack(), itertools.count()
        radio = Endpoint(directory, 1, stack).radio
        with suppress(KeyboardInterrupt):
            sys.settrace(interrupt_at_return)
            try:
                radio.exchange_radio([])
            finally:
                sys.settrace(None)
        time.sleep(0.05)  # The radio's thread asks for commands meanwhile.
        (thread := threading.Thread(target=stack.close, daemon=True)).start()
        thread.join(HANG_TIMEOUT_S)
        assert not thread.is_alive()
        if next(return_indices) <= index:
            break
    assert index > 0
