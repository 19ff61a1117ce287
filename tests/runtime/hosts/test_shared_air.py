"""One air for several hosts on loopback: lost hosts, and forged or replayed messages."""

import signal
import socket
from collections import Counter
from contextlib import ExitStack, closing

import numpy as np
import pytest

from testbed.runtime.fakes import (
    create_hosts,
    create_options,
    create_world,
    wait_until,
)
from testbed.runtime.hosts import POSITIONS, Hosts
from tilemesh.hardware import Reception, Send, Tune, UdpRadio
from tilemesh.runtime.deployment.air_server import SILENCE_TIMEOUT_S, AirReply, AirRequest
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.stream import Stream
from tilemesh.runtime.faults.injector import FaultInjector
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.radio_port import CommandBatch, LimitError
from tilemesh.scenario.errors import ScenarioError


@pytest.mark.parametrize("lost_index", [0, 2], ids=["air_host", "other_host"])
@pytest.mark.parametrize("kind", ["kill", "pause", "cut"])
def test_lost_host_costs_only_its_nodes_and_rejoins(tmp_path, kind, lost_index):
    with closing(Hosts(tmp_path)) as hosts:
        for index in range(3):
            hosts.start_host(index)
        survivor_ids = [n for n in range(7) if hosts.config.node_hosts[n] != lost_index]
        hosts.wait_for_frames(range(7), 0)
        cut_path = hosts.cut_path.with_suffix(f".{lost_index}")
        begin_fault, end_fault = {
            "kill": (lambda: hosts.stop_host(lost_index), lambda: hosts.start_host(lost_index)),
            "pause": (
                lambda: hosts.signal_host(lost_index, signal.SIGSTOP),
                lambda: hosts.signal_host(lost_index, signal.SIGCONT),
            ),
            "cut": (cut_path.touch, cut_path.unlink),
        }[kind]
        begin_fault()
        lost_s = hosts.get_time() + SILENCE_TIMEOUT_S + 1
        hosts.wait_for_frames(survivor_ids, lost_s)
        hosts.wait_for_frames(survivor_ids, max(lost_s + 2, hosts.get_time() + 1))
        returned_s = hosts.read_last_frame_time(survivor_ids)
        end_fault()
        hosts.wait_for_frames(range(7), hosts.get_time())
    for node_id in survivor_ids:
        frames = hosts.run.list_events(node_id, "frame")
        senders = {r["tile"] % 100 for r in frames if lost_s < r["t"] <= returned_s}
        assert senders == set(survivor_ids) - {node_id}
        assert min(record["age_s"] for record in frames) >= 0
        assert len(hosts.run.list_events(node_id, "boot")) == 1
        report_counts = Counter(r["tile"] for r in hosts.run.list_events(node_id, "report"))
        sends = hosts.run.list_events(node_id, "send")
        assert {report_counts[r["sequence"]] for r in sends if r["t"] < lost_s} == {2}
        assert all(
            record.violation is None
            for record in hosts.run.read_telemetry(hosts.run.read_plan().get_node_name(node_id))
        )


def test_hosts_draw_the_same_targets_although_only_one_sees_a_collision(tmp_path):
    class Driver:
        def kill_node(self, node_id):
            assert node_id != 4

    faults = [{"at_s": 1 + n, "kind": "destroy", "target": "drones"} for n in range(6)]
    world, records = create_world(faults=faults), []
    for local_ids, lost_ids in ({0, 1, 2, 3}, ()), ({4, 5, 6}, {4}):
        path = tmp_path / str(len(records))
        mission = Mission(world, world.create_mission_plan(b""), path, create_options({}))
        mission.create_directory()
        injector = FaultInjector(mission, Driver(), local_ids, dict)
        injector.lost_ids.update(lost_ids)
        injector.advance(10)
        records.append(injector.records)
    assert records[0] == records[1]
    assert all(record.nodes for record in records[0])


class RecordingSocket(socket.socket):
    sent = b""

    def send(self, data):
        count = super().send(data)
        self.sent += data[:count]
        return count


class Bench:
    """The tablet's radio, which runs the air, and connections to its port."""

    def __init__(self, path, stack):
        (host,) = create_hosts(1)
        world = create_world(600, positions=POSITIONS)
        self.key = plan_deployment(world, [host], path, 0, create_options({})).key
        self.radio = stack.enter_context(closing(UdpRadio(path / "configs" / "tablet.json")))
        self.frames, self._address, self._stack = [], (host.address, host.base_port), stack

    def open_connection(self):
        connection = self._stack.enter_context(RecordingSocket())
        connection.connect(self._address)
        return connection

    def exchange_until(self, is_done):
        def exchange_once():
            events = self.radio.exchange([], POSITIONS[0])
            self.frames += [event.frame for event in events if isinstance(event, Reception)]
            return is_done()

        wait_until(exchange_once)

    def send_frame(self, stream, frame):
        batch = CommandBatch([Send(1, 0, frame, is_handshake=True)], 0)
        stream.send(AirRequest(0, False, [(4, "seed")], [(4, batch)], {4: POSITIONS[4]}))


@pytest.fixture
def bench(tmp_path):
    with ExitStack() as stack:
        yield Bench(tmp_path, stack)


def is_closed_by_peer(connection):
    try:
        while connection.recv(1 << 16, socket.MSG_DONTWAIT):
            pass
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


def test_forged_and_replayed_messages_change_nothing(bench):
    stream = Stream(bench.open_connection(), bench.key, AirReply)
    bench.send_frame(stream, b"first")
    bench.exchange_until(lambda: stream.receive() and bench.frames)
    recorded = stream.socket.sent
    generator = np.random.default_rng(1)
    for data in (recorded, recorded.replace(b"first", b"other"), generator.bytes(500), bytes(99)):
        connection = bench.open_connection()
        connection.send(data)
        bench.exchange_until(
            lambda c=connection: stream.send(AirRequest(0, False)) or is_closed_by_peer(c)
        )
    forger = Stream(bench.open_connection(), bytes(32), AirReply)
    bench.send_frame(forger, b"forged")
    bench.exchange_until(
        lambda: stream.send(AirRequest(0, False)) or forger.receive() or forger.is_closed
    )
    assert forger.received_count == 0
    bench.send_frame(stream, b"second")
    bench.exchange_until(lambda: len(bench.frames) > 1)
    stream.socket.send(recorded[16:])
    bench.exchange_until(lambda: is_closed_by_peer(stream.socket))
    end_s = bench.radio.get_time() + 0.5
    bench.exchange_until(lambda: bench.radio.get_time() > end_s)
    assert bench.frames == [b"first", b"second"]


def test_stream_refuses_its_own_messages(bench):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        stream = Stream(socket.create_connection(listener.getsockname()), bench.key, AirReply)
        with listener.accept()[0] as mirror:
            stream.send(AirReply(1.0))
            mirror.send(mirror.recv(100))
            wait_until(lambda: stream.receive() or stream.is_closed)
    assert stream.received_count == 0


@pytest.mark.parametrize(
    "commands",
    [[Tune(40)], [Send(0, 7, b"xx")], [Send(0, 1, bytes(249))], [Send(0, 1, b"xx")] * 17],
)
def test_driver_cannot_give_the_air_an_invalid_command(bench, commands):
    with pytest.raises(LimitError):
        bench.radio.exchange(commands, POSITIONS[0])


def test_second_radio_of_one_node_is_refused(bench, tmp_path):
    with pytest.raises(ScenarioError, match="cannot bind TCP"):
        UdpRadio(tmp_path / "configs" / "tablet.json")
