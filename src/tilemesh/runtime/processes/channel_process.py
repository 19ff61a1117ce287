"""The process that runs the shared channel, and through it the time of every node.

Collisions depend on 0.2 ms, and processes are scheduled far less exactly. So a node runs only up
to the time of its latest `Grant`, and answers each with a `NodeReport`. A node that is granted
time `t` cannot be on the air before `t + TURNAROUND_S`, and the channel goes no further until it
has the report. It can stop listening at `t`, so its own later receptions wait for the report too.
The result is that of the simulator, however late any process runs.

The channel waits only while it is less than `MAX_LAG_S` behind the mission clock. Beyond that it
proceeds, and may have to postpone a late node's frame, which counts as a stall of that node.
"""

import math
import select
import socket
from collections.abc import Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush
from multiprocessing.connection import Connection
from typing import Final

import msgspec

from tilemesh.protocol.hardware import TURNAROUND_S
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.processes.clock import MAX_SLEEP_S, MissionClock
from tilemesh.runtime.processes.datagrams import Address, DatagramCodec
from tilemesh.world.radio.shared_channel import SharedChannel
from tilemesh.world.radio.transceiver import RadioCommand, RadioEvent, ReceptionStatus, SendEnd

MAX_LAG_S: Final = 0.2
_MAX_GRANT_EVENTS: Final = 32
"""With frames of any allowed size, this many fit in one datagram."""
_MAX_QUEUED_EVENTS: Final = 4096
"""Per node. Only a paused one reaches it, long after its receive buffer has overflowed."""
_MAX_REPORT_BYTES: Final = 1 << 16
_STEP_S: Final = 0.0002
"""Wall seconds between steps while the channel proceeds without a report."""
_MAX_STEP_S: Final = 0.002
_CATCH_UP_RATE: Final = 2.0


class Grant(msgspec.Struct, array_like=True):
    """Lets one boot of a node run up to `until_s`, with its radio's events up to then."""

    boot_seed: str
    until_s: float
    events: list[RadioEvent]


class NodeReport(msgspec.Struct, array_like=True):
    """Announces a boot, or answers a grant. A `boot_seed` of None says that the node is down."""

    node_id: int
    boot_seed: str | None
    wake_s: float = math.inf
    commands: list[RadioCommand] = []


@dataclass(slots=True)
class _NodeState:
    boot_seed: str
    wake_s: float = math.inf
    """The time of its next timer, or of the first queued event that its code must see."""
    granted_s: float | None = None
    """The `wake_s` of the grant that it has not answered yet."""
    events: list[RadioEvent] = field(default_factory=list)


class ChannelProcess:
    """`supervisor` carries link faults. The process ends when its other end is closed."""

    def __init__(
        self,
        mission: Mission,
        clock: MissionClock,
        report_socket: socket.socket,
        addresses: Sequence[Address],
        supervisor: Connection,
    ) -> None:
        self._links, self._clock, self._supervisor = mission.links, clock, supervisor
        self._report_socket = report_socket
        self._grant_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._grant_socket.bind(("127.0.0.1", 0))
        self._addresses = addresses
        self._codec = DatagramCodec(mission.plan.key, Grant)
        self._decode_report = msgspec.msgpack.Decoder(NodeReport).decode
        self._channel = SharedChannel(mission.scenario.radio, mission.links, self._queue_event)
        self._nodes: dict[int, _NodeState] = {}
        self._wakes: list[tuple[float, int]] = []
        self._grants: list[tuple[float, int]] = []
        """Heaps of (`wake_s`, id) and (`granted_s`, id). Outdated entries are skipped."""
        self._now = self._forced_s = self._clock_s = 0.0
        self._counted_lag_s = 2 * MAX_LAG_S

    def run(self) -> None:
        sources: list[socket.socket | Connection] = [self._report_socket, self._supervisor]
        while True:
            self._read_reports()
            timeout_s = self._run_due_events()
            # Unlike `poll`, `select` has a resolution of microseconds.
            if self._supervisor in select.select(sources, (), (), timeout_s)[0]:
                try:
                    self._links.add_fault(self._supervisor.recv())
                except (EOFError, ConnectionError):
                    return

    def _read_reports(self) -> None:
        while True:
            try:
                data = self._report_socket.recv(_MAX_REPORT_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return
            if not data:  # The supervisor and all nodes have ended.
                return
            self._handle_report(self._decode_report(data))

    def _handle_report(self, report: NodeReport) -> None:
        node_id = report.node_id
        if report.boot_seed is None:
            if self._nodes.pop(node_id, None) is not None:
                self._channel.power_off(node_id, self._now)
            return
        node = self._nodes.get(node_id)
        if node is None:
            node = self._nodes[node_id] = _NodeState(report.boot_seed)
            self._channel.power_on(node_id, report.wake_s, report.boot_seed)
        node.granted_s, node.wake_s = None, math.inf
        event_times = [event.t for event in node.events if _needs_node(event)]
        self._schedule_wake(node_id, node, min([report.wake_s, *event_times]))
        for command in report.commands:
            self._channel.submit_command(node_id, command)

    def _queue_event(self, node_id: int, event: RadioEvent) -> None:
        node = self._nodes[node_id]
        if isinstance(event, SendEnd):
            self._clock.transmission_counts[event.delay_s > 0] += 1
            if event.delay_s:  # A longer delay than `MAX_LAG_S` may be that of a pause.
                self._clock.stall_s[node_id] += min(event.delay_s, MAX_LAG_S)
        elif len(node.events) >= _MAX_QUEUED_EVENTS:
            return
        node.events.append(event)
        if _needs_node(event) or len(node.events) >= _MAX_GRANT_EVENTS:
            self._schedule_wake(node_id, node, event.t)

    def _schedule_wake(self, node_id: int, node: _NodeState, t: float) -> None:
        if node.granted_s is None and t < node.wake_s:
            node.wake_s = t
            heappush(self._wakes, (t, node_id))

    def _run_due_events(self) -> float:
        """Return the wall seconds until more may be due, if no report arrives."""
        clock, channel, wakes = self._clock, self._channel, self._wakes
        clock_s = clock.get_time()
        elapsed_s, self._clock_s = max(0.0, clock_s - self._clock_s), clock_s
        # The step is bounded, so that the channel's own lateness does not make every node late.
        step_s = _CATCH_UP_RATE * min(elapsed_s, _MAX_STEP_S * clock.get_speed())
        self._forced_s = min(clock_s - MAX_LAG_S, max(self._forced_s, self._now) + step_s)
        while True:
            t = min(channel.next_event_s, wakes[0][0]) if wakes else channel.next_event_s
            if t > clock_s:
                return clock.get_timeout(t, MAX_SLEEP_S)
            if t > self._now and t > self._forced_s and t >= self._get_horizon():
                break
            if t == channel.next_event_s and t > self._forced_s and self._awaits_receiver(t):
                break
            self._now = max(self._now, t)
            if t == channel.next_event_s:
                channel.run_next_event()
            else:
                self._send_grant(*heappop(wakes))
        self._record_lag(clock_s - t)
        return max(_STEP_S, clock.get_timeout(t + MAX_LAG_S, MAX_SLEEP_S))

    def _record_lag(self, lag_s: float) -> None:
        """Count the growth of the lag beyond twice `MAX_LAG_S` as a stall of every node."""
        if lag_s > self._counted_lag_s:
            self._clock.stall_s += lag_s - self._counted_lag_s
        self._counted_lag_s = max(2 * MAX_LAG_S, lag_s, min(self._counted_lag_s, lag_s + MAX_LAG_S))

    def _get_horizon(self) -> float:
        """Return the earliest start of a frame of a node that the channel still waits for."""
        grants = self._grants
        while grants:
            granted_s, node_id = grants[0]
            node, horizon_s = self._nodes.get(node_id), granted_s + TURNAROUND_S
            if node is not None and node.granted_s == granted_s and horizon_s > self._now:
                return horizon_s
            heappop(grants)
        return math.inf

    def _awaits_receiver(self, t: float) -> bool:
        """Return whether a receiver of a frame that ends at `t` may have stopped listening."""
        return any(
            self._now - TURNAROUND_S < granted_s < t
            and (node := self._nodes.get(node_id)) is not None
            and node.granted_s == granted_s
            and self._channel.is_next_receiver(node_id)
            for granted_s, node_id in self._grants
        )

    def _send_grant(self, wake_s: float, node_id: int) -> None:
        node = self._nodes.get(node_id)
        if node is None or node.granted_s is not None or node.wake_s != wake_s:
            return
        events, node.events = node.events[:_MAX_GRANT_EVENTS], node.events[_MAX_GRANT_EVENTS:]
        grant = Grant(node.boot_seed, events[-1].t if node.events else self._now, events)
        node.granted_s = wake_s
        heappush(self._grants, (wake_s, node_id))
        self._grant_socket.sendto(self._codec.encode(grant), self._addresses[node_id])


def _needs_node(event: RadioEvent) -> bool:
    """Other events only change counters, and travel with the next grant."""
    return isinstance(event, SendEnd) or event.status is ReceptionStatus.RECEIVED
