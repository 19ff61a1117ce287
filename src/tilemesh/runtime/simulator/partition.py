"""Some of a simulation's nodes. They learn of the others only through the requests below."""

from collections import deque
from collections.abc import Callable
from typing import Any

import msgspec

from tilemesh.protocol.radio import RadioEvent
from tilemesh.runtime.host import NodeHost
from tilemesh.runtime.radio_port import CommandBatch
from tilemesh.world.motion.steering import Leg


class _Request(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class StartNode(_Request):
    node_id: int
    seed: str
    now: float


class KillNode(_Request):
    node_id: int


class PauseNode(_Request):
    node_id: int
    until_s: float


class RunNodes(_Request):
    """The only request that a `PartitionReport` answers."""

    until_s: float
    is_exchange: bool
    """Whether the nodes hand over their commands at `until_s`."""
    is_final: bool
    events: dict[int, list[RadioEvent]]
    radio_counters: dict[int, dict[str, Any]]


Request = StartNode | KillNode | PauseNode | RunNodes


class PartitionReport(msgspec.Struct, array_like=True, gc=False):
    """The output since the last report, by node id. Each node's items are in order."""

    batches: list[tuple[int, CommandBatch]] = []
    legs: list[tuple[int, Leg]] = []
    telemetry_lines: list[bytes] = []


class Partition:
    """Handles each request at once. `worker.Worker` offers the same methods from a process."""

    def __init__(self, create_host: Callable[[int, str], NodeHost]) -> None:
        self.now = 0.0
        self.hosts: dict[int, NodeHost] = {}
        self.output = PartitionReport()
        self._create_host = create_host
        self._reports: deque[PartitionReport] = deque()

    def send_request(self, request: Request) -> None:
        match request:
            case RunNodes():
                self._run_nodes(request)
            case StartNode(node_id, seed, now):
                self.now = now
                self.hosts[node_id] = host = self._create_host(node_id, seed)
                host.run_tablet_hook(lambda: self.now)
            case KillNode(node_id):
                self.hosts.pop(node_id).close()
            case PauseNode(node_id, until_s):
                self.hosts[node_id].suspend(until_s)

    def wait_until_idle(self) -> None:
        """Return once all requests are handled."""

    def pop_report(self) -> PartitionReport:
        return self._reports.popleft()

    def close(self) -> None:
        """End the nodes in order, unless a final request has."""
        for host in self.hosts.values():
            if not host.is_closed:
                host.shut_down(self.now)

    def _run_nodes(self, request: RunNodes) -> None:
        hosts, until_s = self.hosts, request.until_s
        for node_id, events in request.events.items():
            hosts[node_id].receive(self.now, events)
        for node_id, counters in request.radio_counters.items():
            hosts[node_id].set_radio_counters(counters)
        for host in [host for host in hosts.values() if host.wake_s < until_s]:
            host.run_until(until_s)
        self.now = until_s
        if request.is_exchange:
            self.output.batches = [
                (node_id, batch)
                for node_id, host in hosts.items()
                if (batch := host.pop_commands())
            ]
        if request.is_final:
            self.close()
        self._reports.append(self.output)
        self.output = PartitionReport()
