"""The lockstep between one host's node processes and the air, one host interval at a time.

A node with work gets a `Grant`, and answers with a `NodeReport`. The air runs an interval once all
have answered for the one before, so the result does not depend on when a process was scheduled,
and one long call does not idle the others. Only a paused node, or one that exceeds the caller's
timeout, is left behind. It is *late* for the time by which that delays its commands or its next
call, so a long call costs nothing if the node's chip is charged for at least as long.
"""

import contextlib
import math
import select
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Final, Protocol

import msgspec

from tilemesh.protocol.radio import RadioCommand, RadioEvent
from tilemesh.runtime.processes.messages import MAX_DATAGRAM_BYTES, Grant, MessageCodec, NodeReport
from tilemesh.runtime.radio_port import CommandBatch

_REPEAT_INTERVAL_S: Final = 0.25
"""Wall seconds after which a grant is sent again, since a socket's buffer may have been full."""


class AirService(Protocol):
    """The methods of `world.radio.air.Air`, which may run on another host."""

    def power_on(self, node_id: int, seed: str) -> None: ...

    def power_off(self, node_id: int) -> None: ...

    def submit(
        self, node_id: int, commands: Iterable[RadioCommand], released_count: int
    ) -> None: ...

    def advance(self, until_s: float) -> dict[int, list[RadioEvent]]: ...

    def get_counters(self, node_id: int) -> dict[str, Any]: ...


@dataclass(slots=True)
class _Node:
    boot_seed: str
    wake_s: float = math.inf
    telemetry_s: float = math.inf
    is_running: bool = True
    """It is booting, or has a grant."""
    is_paused: bool = False
    due_s: float = math.inf
    """While it is running, the mission time from which it delays its transceiver."""
    grant: bytes = b""
    sent_wall_s: float = 0.0
    events: list[RadioEvent] = field(default_factory=list)


class Exchange:
    def __init__(self, air: AirService, key: bytes, sockets: Mapping[int, socket.socket]) -> None:
        self.air = air
        self.report_socket, self._report_reader = socket.socketpair(type=socket.SOCK_SEQPACKET)
        """Shared by all nodes. Unlike a datagram socket, it loses nothing when it is full."""
        self._report_reader.setblocking(False)
        self._late_s: dict[int, float] = defaultdict(float)
        self._sockets = sockets
        self._addresses = {node_id: item.getsockname() for node_id, item in sockets.items()}
        self._codec = MessageCodec(key, Grant)
        self._decode_report = msgspec.msgpack.Decoder(NodeReport).decode
        self._poller = select.poll()
        self._poller.register(self._report_reader, select.POLLIN)
        self._nodes: dict[int, _Node] = {}
        self._start_s = self._end_s = 0.0
        self._until_s: float | None = None
        """The end of the current interval, until the air has run it."""
        self._awaited_ids: set[int] = set()
        """Nodes that have yet to report on an earlier interval."""
        self._granted_ids: set[int] = set()
        """Nodes that are running the current one."""
        self._early_batches: dict[int, CommandBatch] = {}
        """Of the nodes that have finished it. The air gets them for the next."""

    def close_reader(self) -> None:
        self._report_reader.close()

    def add_node(self, node_id: int, boot_seed: str) -> None:
        self.air.power_on(node_id, boot_seed)
        self._nodes[node_id] = _Node(boot_seed, due_s=self._start_s)
        self._awaited_ids.add(node_id)

    def remove_node(self, node_id: int) -> None:
        if node_id in self._nodes:
            self._late_s[node_id] = self.get_late_time(node_id)
            del self._nodes[node_id]
            self.air.power_off(node_id)
        self._awaited_ids.discard(node_id)
        self._granted_ids.discard(node_id)
        self._early_batches.pop(node_id, None)

    def get_counters(self, node_id: int) -> dict[str, Any]:
        return self.air.get_counters(node_id) if node_id in self._nodes else {}

    def get_late_time(self, node_id: int) -> float:
        """Return the mission seconds of all boots, including those of an unanswered grant."""
        node = self._nodes.get(node_id)
        return self._late_s[node_id] + (max(0.0, self._start_s - node.due_s) if node else 0.0)

    def set_paused(self, node_id: int, is_paused: bool) -> None:
        if (node := self._nodes.get(node_id)) is None:
            return
        self._late_s[node_id] = self.get_late_time(node_id)
        node.is_paused = is_paused
        node.due_s = self._start_s if node.is_running and not is_paused else math.inf
        if is_paused:
            self._awaited_ids.discard(node_id)
        elif node.is_running:
            self._awaited_ids.add(node_id)

    def send_grants(self, start_s: float, until_s: float) -> None:
        """A node that is still running gets its grant when it reports."""
        skipped_s = start_s - self._end_s  # It counts as the host's stall, not as the nodes'.
        self._start_s, self._until_s, self._end_s = start_s, until_s, until_s
        for node_id, node in self._nodes.items():
            if node.is_running:
                node.due_s += skipped_s
                self._repeat_grant(node_id, node)
            else:
                self._send_grant(node_id, node)

    def collect_reports(self, timeout_s: float, should_stop: Callable[[], bool]) -> None:
        """Wait for the reports of earlier intervals."""
        deadline_s = time.monotonic() + timeout_s
        self._read_reports()
        while self._awaited_ids and (remaining_s := deadline_s - time.monotonic()) > 0:
            if not self._poller.poll(1000 * min(remaining_s, _REPEAT_INTERVAL_S)):
                if should_stop():
                    break
                for node_id in self._awaited_ids:
                    self._repeat_grant(node_id, self._nodes[node_id])
            self._read_reports()
        self._awaited_ids.clear()

    def advance_air(self, until_s: float) -> None:
        """End the interval. Its grants become those that `collect_reports` waits for."""
        for node_id, events in self.air.advance(until_s).items():
            self._nodes[node_id].events += events
        for node_id, batch in self._early_batches.items():
            self.air.submit(node_id, *batch)
        self._awaited_ids.update(n for n in self._granted_ids if not self._nodes[n].is_paused)
        self._early_batches.clear()
        self._granted_ids.clear()
        self._until_s = None

    def _send_grant(self, node_id: int, node: _Node) -> None:
        until_s = self._until_s
        if until_s is not None and (node.events or node.wake_s < until_s) and not node.is_paused:
            counters = self.air.get_counters(node_id) if node.telemetry_s < until_s else None
            grant = Grant(node.boot_seed, self._start_s, until_s, node.events, counters)
            node.grant, node.events, node.is_running = self._codec.encode(grant), [], True
            node.due_s, node.sent_wall_s = until_s, time.monotonic()
            self._granted_ids.add(node_id)
            self._sockets[node_id].sendto(node.grant, self._addresses[node_id])

    def _repeat_grant(self, node_id: int, node: _Node) -> None:
        is_overdue = time.monotonic() >= node.sent_wall_s + _REPEAT_INTERVAL_S
        if node.grant and is_overdue and not node.is_paused:
            node.sent_wall_s = time.monotonic()
            self._sockets[node_id].sendto(node.grant, self._addresses[node_id])

    def _read_reports(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                data = self._report_reader.recvmsg(MAX_DATAGRAM_BYTES)[0]
                self._apply_report(self._decode_report(data))

    def _apply_report(self, report: NodeReport) -> None:
        node_id, node = report.node_id, self._nodes.get(report.node_id)
        if node is None or node.boot_seed != report.boot_seed:
            return
        node.wake_s, node.telemetry_s, node.is_running = report.wake_s, report.telemetry_s, False
        if report.batch is None:
            node.due_s = max(node.due_s, report.blocked_until_s)
        self._late_s[node_id], node.due_s = self.get_late_time(node_id), math.inf
        self._awaited_ids.discard(node_id)
        if report.is_stopped:
            self.remove_node(node_id)
        elif node_id in self._granted_ids:
            self._granted_ids.remove(node_id)
            if report.batch is not None:
                self._early_batches[node_id] = report.batch
        else:
            if report.batch is not None:
                self.air.submit(node_id, *report.batch)
            self._send_grant(node_id, node)
