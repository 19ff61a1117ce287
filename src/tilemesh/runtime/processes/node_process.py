"""The event loop of one node's process.

The node's time follows its events, not the scheduler: an event that the host runs slightly late
keeps its own mission time. Lateness beyond `_CATCH_UP_FRAMES` frames of air time is skipped and
counted as a stall, so a late node sends no burst that could overrun a receiver.
"""

import contextlib
import secrets
import select
import signal
import socket
from collections.abc import Iterator, Sequence
from multiprocessing.connection import Connection
from operator import attrgetter
from typing import Final

from tilemesh.protocol.hardware import Transmission
from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.clock import MissionClock
from tilemesh.runtime.processes.datagrams import MAX_DATAGRAM_BYTES, Datagram, DatagramCodec
from tilemesh.runtime.radio_budget import compute_frame_time

Address = tuple[str, int]

MAX_SLEEP_S: Final = 0.25
"""Wall seconds within which a sleeping node notices a change of the clock's speed."""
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
        is_history_durable: bool,
    ) -> None:
        self._mission, self._clock, self._supervisor = mission, clock, supervisor
        self._socket, self._addresses = radio_socket, addresses
        self._codec = DatagramCodec(mission.plan.key)
        self._catch_up_s = min(0.05, _CATCH_UP_FRAMES * compute_frame_time(mission.plan.radio))
        self._was_paused = False
        self._resumed_s = 0.0
        signal.signal(signal.SIGCONT, self._record_resume)
        self._now = self._radio_s = self._boot_s = max(0.0, clock.get_time())
        self._host = NodeHost(
            mission,
            node_id,
            self._now,
            seed=secrets.token_hex(),
            disk=mission.open_disk(node_id, use_fsync=True),
            transmit=self._send_frame,
            is_history_durable=is_history_durable,
        )
        self._host.run_tablet_hook(clock.get_time)

    def run(self) -> None:
        host, clock = self._host, self._clock
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        poller.register(self._supervisor, select.POLLIN)
        with contextlib.suppress(EOFError, ConnectionError):
            self._supervisor.send("ready")
            while host.violation is None:
                timeout_ms = 1000 * clock.get_timeout(host.wake_s, MAX_SLEEP_S)
                for descriptor, _ in poller.poll(timeout_ms):
                    if descriptor != self._socket.fileno():
                        link_fault = self._supervisor.recv()
                        self._mission.links.add_fault(link_fault)
                        host.notify_link_fault(link_fault)
                self._run_due_events()
        host.shut_down(self._now)

    def _run_due_events(self) -> None:
        host = self._host
        # Read before the check for a pause, so that frames of a pause meet the buffer's limit.
        datagrams = list(self._read_datagrams())
        clock_s = self._clock.get_time()
        if self._was_paused:
            self._was_paused = False
            datagrams += self._read_datagrams()  # The pause may have followed both reads.
            clock_s = self._clock.get_time()
            host.suspend(clock_s)
        earliest_s = clock_s - self._catch_up_s
        stall_s = earliest_s - max(host.wake_s, self._now)
        if stall_s > 0:
            self._clock.stall_s[host.node_id] += stall_s
        self._receive_frames(datagrams, clock_s)
        while host.wake_s <= clock_s:
            self._now = max(self._now, host.wake_s, earliest_s)
            host.advance(self._now)
        host.history.flush()

    def _receive_frames(self, datagrams: list[Datagram], clock_s: float) -> None:
        """Pass frames to the radio in the order of their mission times, not of their arrival."""
        for datagram in sorted(datagrams, key=attrgetter("sent_s")):
            sent_s = min(datagram.sent_s, clock_s)  # Another host's clock may be ahead.
            self._radio_s = max(self._radio_s, self._now, sent_s)
            self._host.receive(
                self._radio_s, datagram.sender, sent_s, datagram.frame, datagram.class_bytes
            )

    def _read_datagrams(self) -> Iterator[Datagram]:
        for _ in range(_MAX_DATAGRAMS_PER_WAKE):
            try:
                datagram = self._codec.decode(self._socket.recv(MAX_DATAGRAM_BYTES))
            except BlockingIOError:
                return
            except OSError:  # udp(7): `recv` may report the network error of an earlier `sendto`.
                continue
            if datagram is None:
                self._host.counters.datagrams_invalid += 1
            elif datagram.sent_s >= self._boot_s:
                yield datagram

    def _send_frame(self, sender: int, sent_s: float, transmission: Transmission) -> None:
        self._host.history.flush()
        recipients, frame, class_bytes = transmission
        sent_s = max(sent_s, self._resumed_s)  # A frame that a pause interrupted ends after it.
        data = self._codec.encode(Datagram(sender, sent_s, frame, class_bytes))
        for recipient in recipients:
            if recipient != sender:
                # An unreachable host is a lost frame, as on the air.
                with contextlib.suppress(OSError):
                    self._socket.sendto(data, self._addresses[recipient])

    def _record_resume(self, *_: object) -> None:
        self._was_paused, self._resumed_s = True, self._clock.get_time()
