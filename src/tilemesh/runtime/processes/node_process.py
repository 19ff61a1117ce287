"""The event loop of one node's process.

The node's time follows its events, not the scheduler: an event that the host runs slightly late
keeps its own mission time. Lateness beyond `_CATCH_UP_FRAMES` frames of air time is skipped and
counted as a stall, so a late node sends no burst that could overrun a receiver.

On the shared channel, the node's time follows the grants of the channel process instead.
"""

import contextlib
import math
import secrets
import select
import signal
import socket
from collections.abc import Iterator, Sequence
from multiprocessing.connection import Connection
from operator import attrgetter
from typing import Final

import msgspec
import numpy as np

from tilemesh.protocol.hardware import Transmission
from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.channel_process import Grant, NodeReport
from tilemesh.runtime.processes.clock import MAX_SLEEP_S, MissionClock
from tilemesh.runtime.processes.datagrams import (
    MAX_DATAGRAM_BYTES,
    Address,
    Content,
    Datagram,
    DatagramCodec,
)
from tilemesh.runtime.radio_budget import compute_frame_time
from tilemesh.world.radio.transceiver import RadioCommand

_CATCH_UP_FRAMES: Final = 5
_MAX_DATAGRAMS_PER_WAKE: Final = 4096


class NodeProcess:
    """`supervisor` carries link faults. The process ends in order when its other end is closed."""

    def __init__(
        self,
        mission: Mission,
        node_id: int,
        clock: MissionClock,
        radio_socket: socket.socket,
        addresses: Sequence[Address],
        supervisor: Connection,
        report_socket: socket.socket | None,
        is_history_durable: bool,
    ) -> None:
        """`report_socket` leads to the channel process, if the mission has one."""
        self._mission, self._clock, self._supervisor = mission, clock, supervisor
        self._socket, self._addresses = radio_socket, addresses
        self._codec = DatagramCodec(mission.plan.key, Datagram)
        self._grant_codec = DatagramCodec(mission.plan.key, Grant)
        self._report_socket = report_socket
        self._commands: list[RadioCommand] = []
        self._seed = secrets.token_hex()
        self._catch_up_s = min(0.05, _CATCH_UP_FRAMES * compute_frame_time(mission.plan.radio))
        self._was_paused = False
        self._resumed_s = 0.0
        signal.signal(signal.SIGCONT, self._record_resume)
        self._now = self._radio_s = self._boot_s = max(0.0, clock.get_time())
        self._host = NodeHost(
            mission,
            node_id,
            self._now,
            seed=self._seed,
            disk=mission.open_disk(node_id, use_fsync=True),
            transmit=self._send_frame,
            submit_command=lambda _, command: self._commands.append(command),
            is_history_durable=is_history_durable,
        )
        self._host.run_tablet_hook(clock.get_time)

    def run(self) -> None:
        host, clock = self._host, self._clock
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        poller.register(self._supervisor, select.POLLIN)
        with contextlib.suppress(EOFError, ConnectionError):
            if self._report_socket is not None:
                self._send_report(self._report_socket)
            self._supervisor.send("ready")
            while host.violation is None:
                timeout_ms = None
                if self._report_socket is None:
                    timeout_ms = 1000 * clock.get_timeout(host.wake_s, MAX_SLEEP_S)
                for descriptor, _ in poller.poll(timeout_ms):
                    if descriptor != self._socket.fileno():
                        self._mission.links.add_fault(self._supervisor.recv())
                if self._report_socket is None:
                    self._run_due_events()
                else:
                    self._run_grant(self._report_socket)
        host.shut_down(self._now)

    def _run_grant(self, report_socket: socket.socket) -> None:
        grant = next(self._read_datagrams(self._grant_codec), None)
        if grant is None or grant.boot_seed != self._seed:
            return
        if self._was_paused:
            self._was_paused = False
            self._host.suspend(self._resumed_s)
        for event in grant.events:
            self._advance_host(math.nextafter(event.t, -math.inf))
            self._host.handle_radio_event(event)
        self._advance_host(grant.until_s)
        self._host.history.flush()
        self._send_report(report_socket)

    def _send_report(self, report_socket: socket.socket) -> None:
        for command in self._commands:  # A command that a pause interrupted applies after it.
            command.t = max(command.t, self._resumed_s)
        report = NodeReport(self._host.node_id, self._seed, self._host.wake_s, self._commands)
        report_socket.send(msgspec.msgpack.encode(report, enc_hook=np.generic.item))
        self._commands.clear()

    def _advance_host(self, until_s: float, earliest_s: float = 0.0) -> None:
        host = self._host
        while host.wake_s <= until_s:
            self._now = max(self._now, host.wake_s, earliest_s)
            host.advance(self._now)

    def _run_due_events(self) -> None:
        host = self._host
        # Read before the check for a pause, so that frames of a pause meet the buffer's limit.
        datagrams = list(self._read_datagrams(self._codec))
        clock_s = self._clock.get_time()
        if self._was_paused:
            self._was_paused = False
            datagrams += self._read_datagrams(self._codec)  # The pause may follow both reads.
            clock_s = self._clock.get_time()
            host.suspend(clock_s)
        earliest_s = clock_s - self._catch_up_s
        stall_s = earliest_s - max(host.wake_s, self._now)
        if stall_s > 0:
            self._clock.stall_s[host.node_id] += stall_s
        self._receive_frames(datagrams, clock_s)
        self._advance_host(clock_s, earliest_s)
        host.history.flush()

    def _receive_frames(self, datagrams: list[Datagram], clock_s: float) -> None:
        """Pass frames to the radio in the order of their mission times, not of their arrival."""
        for datagram in sorted(datagrams, key=attrgetter("sent_s")):
            if datagram.sent_s < self._boot_s:
                continue
            sent_s = min(datagram.sent_s, clock_s)  # Another host's clock may be ahead.
            self._radio_s = max(self._radio_s, self._now, sent_s)
            if datagram.position and datagram.sender in self._mission.remote_steered_ids:
                self._mission.positions.set_remote_position(datagram.sender, datagram.position)
            self._host.receive(
                self._radio_s, datagram.sender, sent_s, datagram.frame, datagram.class_bytes
            )

    def _read_datagrams(self, codec: DatagramCodec[Content]) -> Iterator[Content]:
        for _ in range(_MAX_DATAGRAMS_PER_WAKE):
            try:
                datagram = codec.decode(self._socket.recv(MAX_DATAGRAM_BYTES))
            except BlockingIOError:
                return
            except OSError:  # udp(7): `recv` may report the network error of an earlier `sendto`.
                continue
            if datagram is None:
                self._host.counters.datagrams_invalid += 1
            else:
                yield datagram

    def _send_frame(self, sender: int, sent_s: float, transmission: Transmission) -> None:
        self._host.history.flush()
        recipients, frame, class_bytes, _, _ = transmission
        sent_s = max(sent_s, self._resumed_s)  # A frame that a pause interrupted ends after it.
        positions = self._mission.positions
        position = (
            positions.get_position(sender, sent_s) if sender in positions.steered_ids else None
        )
        data = self._codec.encode(Datagram(sender, sent_s, frame, class_bytes, position))
        for recipient in recipients:
            if recipient != sender:
                # An unreachable host is a lost frame, as on the air.
                with contextlib.suppress(OSError):
                    self._socket.sendto(data, self._addresses[recipient])

    def _record_resume(self, *_: object) -> None:
        self._was_paused, self._resumed_s = True, self._clock.get_time()
