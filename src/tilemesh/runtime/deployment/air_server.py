"""Runs the air for this host and for the hosts that have connected to it."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, Final

import msgspec
import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.radio import RadioEvent
from tilemesh.runtime.deployment.shared_clock import ClockReading, SharedClock
from tilemesh.runtime.deployment.stream import Stream, wait_for_input
from tilemesh.runtime.processes.clock import MAX_LAG_S, WallClock
from tilemesh.runtime.radio_port import CommandBatch
from tilemesh.world.radio.air import Air

SILENCE_TIMEOUT_S: Final = 2 * MAX_LAG_S
"""Wall seconds after which a host counts as lost."""
_COUNTER_INTERVAL_COUNT: Final = 50


class AirRequest(msgspec.Struct, array_like=True):
    """One host's part of the interval that ends at `until_s`."""

    until_s: float = 0.0
    is_awaited: bool = True
    """Whether the air waits for this host's next request."""
    power_changes: list[tuple[int, str | None]] = []
    """Node ids with the seed of a boot, or with None for a radio that is switched off."""
    batches: list[tuple[int, CommandBatch]] = []
    positions: dict[int, Vector] = {}
    clock: ClockReading | None = None


class AirReply(msgspec.Struct, array_like=True):
    until_s: float
    radios: dict[str, tuple[list[RadioEvent], dict[str, Any] | None]] = {}
    """By the seed of a boot: its events, and from time to time its counters."""
    clock: ClockReading | None = None
    refused_seeds: list[str] = []
    """Of the boots whose node another connected host runs."""
    has_planned_launch: bool = False
    """`tilemesh node` runs one of the air's hosts."""


@dataclass(slots=True, eq=False)
class _Client:
    stream: Stream[AirRequest] | None
    """None for this host."""
    until_s: float = 0.0
    is_awaited: bool = False
    refused_seeds: list[str] = field(default_factory=list)


class AirServer:
    def __init__(self, air: Air, clock: WallClock, shared_clock: SharedClock) -> None:
        self._air, self._clock, self._shared_clock = air, clock, shared_clock
        self._positions = np.array(air.links.arrays.positions)
        air.links.get_positions = lambda t: self._positions
        self._local = _Client(None)
        self._clients: dict[Stream[AirRequest], _Client] = {}
        self._radios: dict[int, tuple[_Client, str]] = {}
        """By node id: its host, and the seed of its boot."""
        self._interval_count = 0

    def list_streams(self) -> list[Stream[AirRequest]]:
        return list(self._clients)

    def add_client(self, stream: Stream[AirRequest]) -> None:
        self._clients[stream] = _Client(stream)
        stream.send(AirReply(self._air.now, clock=self._shared_clock.get_reading()))

    def stop(self) -> None:
        for client in [self._local, *self._clients.values()]:
            self._remove_client(client)

    def advance(self, start_s: float, request: AirRequest) -> AirReply:
        """Run one interval with `request` of this host, once the other hosts' have arrived."""
        if not self._radios:
            self._air.advance(start_s)
        self._apply_request(self._local, request)
        until_s = request.until_s
        while self._read_requests(until_s) and self._clock.get_lag(until_s) < MAX_LAG_S / 2:
            wait_for_input(self._clients)
        events, self._interval_count = self._air.advance(until_s), self._interval_count + 1
        reading = self._shared_clock.get_reading()
        replies: dict[_Client, AirReply] = defaultdict(lambda: AirReply(until_s, clock=reading))
        for node_id, (client, seed) in self._radios.items():
            has_counters = (self._interval_count + node_id) % _COUNTER_INTERVAL_COUNT == 0
            if has_counters or node_id in events:
                counters = self._air.get_counters(node_id) if has_counters else None
                replies[client].radios[seed] = events[node_id], counters
        clients = self._local, *self._clients.values()
        has_planned_launch = any(client.is_awaited for client in clients)
        for client in clients:
            replies[client].refused_seeds, client.refused_seeds = client.refused_seeds, []
            replies[client].has_planned_launch = has_planned_launch
        for stream, client in self._clients.items():
            stream.send(replies[client])
        return replies[self._local]

    def _read_requests(self, until_s: float) -> bool:
        """Return whether a request for the interval that ends at `until_s` is still missing."""
        for stream, client in list(self._clients.items()):
            for request in stream.receive():
                self._apply_request(client, request)
            if stream.is_closed or stream.get_silence_s() > SILENCE_TIMEOUT_S:
                self._remove_client(client)
        return any(c.is_awaited and c.until_s < until_s for c in self._clients.values())

    def _apply_request(self, client: _Client, request: AirRequest) -> None:
        client.until_s, client.is_awaited = request.until_s, request.is_awaited
        self._shared_clock.apply_reading(request.clock)
        for node_id, seed in request.power_changes:
            if node_id in self._radios and self._radios[node_id][0] is client:
                self._power_off(node_id)
            if seed is not None and node_id in self._radios:
                client.refused_seeds.append(seed)
            elif seed is not None:
                self._air.power_on(node_id, seed)
                self._radios[node_id] = client, seed
        for node_id, batch in request.batches:
            if node_id in self._radios and self._radios[node_id][0] is client:
                self._air.submit(node_id, *batch)
        if request.positions:
            self._positions[list(request.positions)] = list(request.positions.values())

    def _power_off(self, node_id: int) -> None:
        self._air.power_off(node_id)
        del self._radios[node_id]

    def _remove_client(self, client: _Client) -> None:
        for node_id in [n for n, (owner, _) in self._radios.items() if owner is client]:
            self._power_off(node_id)
        if client.stream is not None:
            client.stream.close()
            del self._clients[client.stream]
