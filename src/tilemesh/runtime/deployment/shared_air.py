"""One air for several hosts, which goes on when any of them is lost.

A host listens on the TCP port of its lowest node id. It uses the air of the lowest port that
answers, and runs the air itself while none below its own does. After each change, it sets up its
nodes' transceivers again and reports their queued frames as unanswered.
"""

import contextlib
import logging
import socket
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Final

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.radio import (
    RadioCommand,
    RadioEvent,
    ResetPeer,
    Send,
    SendOutcome,
    SendReport,
    Tune,
)
from tilemesh.runtime.deployment.address_book import AddressBook
from tilemesh.runtime.deployment.air_server import (
    SILENCE_TIMEOUT_S,
    AirReply,
    AirRequest,
    AirServer,
)
from tilemesh.runtime.deployment.shared_clock import SharedClock
from tilemesh.runtime.deployment.stream import Stream, wait_for_input
from tilemesh.runtime.processes.clock import MAX_LAG_S, WallClock
from tilemesh.runtime.processes.messages import Address
from tilemesh.runtime.radio_port import CommandBatch
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.radio.air import Air

_PROBE_INTERVAL_S: Final = 0.25
_PROBE_COUNT: Final = 16
"""Ports per round: the lowest half of this always, and the others in turn."""
_JOIN_TIMEOUT_S: Final = 10.0
_CLOCK_TIMEOUT_S: Final = 2.0
"""Wall seconds for which a starting host waits for another host's time."""
_ACCEPT_COUNT: Final = 16
_LOGGER: Final = logging.getLogger(__name__)


@dataclass(slots=True)
class _Radio:
    """What is needed to set up a transceiver again."""

    seed: str
    channel: int = 0
    accepted_ids: set[int] = field(default_factory=set)
    tokens: list[int] = field(default_factory=list)
    """Of the frames that have no report yet."""
    events: list[RadioEvent] = field(default_factory=list)
    counters: dict[str, Any] = field(default_factory=dict)
    earlier_counters: dict[str, Any] = field(default_factory=dict)
    """From the airs that it used before."""
    was_refused: bool = False


def bind_listener(address: Address) -> socket.socket:
    try:
        listener = socket.create_server(address)
    except OSError as error:
        raise ScenarioError(f"cannot bind TCP {address[0]}:{address[1]}: {error}") from error
    listener.setblocking(False)
    return listener


def derive_air_key(plan: MissionPlan) -> bytes:
    """Ids are per sortie, so the hosts of two sorties must not connect."""
    return plan.frame_key if plan.sortie.number else plan.key


class SharedAir:
    def __init__(
        self,
        air: Air,
        key: bytes,
        listener: socket.socket,
        lower_addresses: AddressBook,
        clock: WallClock,
        get_positions: Callable[[float], Mapping[int, Vector]],
        *,
        min_time_s: float,
        is_awaited: bool = True,
    ) -> None:
        """`lower_addresses` are those of the node ids below this host's lowest, in order.

        With `is_awaited`, this host and the air wait for each other in every interval.
        """
        self.stall_s = 0.0
        """The mission time for which the air went on without this host."""
        self.has_planned_launch = False
        self._shared_clock = SharedClock(clock, min_time_s)
        self._server = AirServer(air, clock, self._shared_clock)
        self._key, self._listener = key, listener
        self._address_book, self._addresses = lower_addresses, lower_addresses.addresses
        self._clock, self._get_positions = clock, get_positions
        self._is_awaited = is_awaited
        self._radios: dict[int, _Radio] = {}
        self._request = AirRequest()
        self._now = self._replied_s = 0.0
        self._remote: Stream[AirReply] | None = None
        self._remote_index = len(self._addresses)
        self._probes: dict[int, Stream[AirReply]] = {}
        self._probed_s, self._probe_index = -_PROBE_INTERVAL_S, 0

    @property
    def lacks_outage(self) -> bool:
        return self._shared_clock.lacks_outage

    def close(self) -> None:
        """Close this process's descriptors, which ends no connection that another one holds."""
        self._listener.close()
        for stream in (self._remote, *self._probes.values(), *self._server.list_streams()):
            if stream is not None:
                stream.close()

    def synchronize_clock(
        self, has_other_hosts: bool = True, launch_s: float | None = None
    ) -> None:
        """Call this before any node starts, while the mission time may still decrease.

        `launch_s` is the sortie's, if only the system clock vouches for a later time.
        """
        deadline_s = time.monotonic() + _CLOCK_TIMEOUT_S * has_other_hosts
        while not self._shared_clock.is_synchronized and time.monotonic() < deadline_s:
            if -_JOIN_TIMEOUT_S < self._clock.get_lag(0.0) <= 0:  # The launch is imminent.
                break
            self.advance(0.0)
            wait_for_input(())
        if has_other_hosts and launch_s is not None:
            self._shared_clock.limit_time(launch_s)
        self._now = max(0.0, self._clock.get_time())

    def power_on(self, node_id: int, seed: str) -> None:
        self._radios[node_id] = _Radio(seed)
        self._request.power_changes.append((node_id, seed))

    def power_off(self, node_id: int) -> None:
        del self._radios[node_id]
        self._request.power_changes.append((node_id, None))
        self._drop_batches(node_id)

    def submit(self, node_id: int, commands: Iterable[RadioCommand], released_count: int) -> None:
        radio, batch = self._radios[node_id], CommandBatch(list(commands), released_count)
        self._request.batches.append((node_id, batch))
        for command in batch.commands:
            if isinstance(command, Send):
                radio.tokens.append(command.token)
            elif isinstance(command, Tune):
                radio.channel = command.channel
            elif command.is_accepted:
                radio.accepted_ids.add(command.peer)
            else:
                radio.accepted_ids.discard(command.peer)

    def get_counters(self, node_id: int) -> dict[str, Any]:
        """They are up to a second old."""
        radio = self._radios[node_id]
        return _add_counters(radio.earlier_counters, radio.counters)

    def advance(self, until_s: float) -> dict[int, list[RadioEvent]]:
        self._shared_clock.has_started |= until_s > 0
        self._find_air()
        for reply in self._remote.receive() if self._remote else ():
            self._apply_reply(reply)
        request, self._request = self._request, AirRequest()
        request.until_s, request.is_awaited = until_s, self._is_awaited
        request.positions = dict(self._get_positions(self._now))
        if self._remote is None:
            self._apply_reply(self._server.advance(self._now, request))
        else:
            self._exchange_with(self._remote, request)
        if self._now < _JOIN_TIMEOUT_S <= until_s and self._addresses and self._remote is None:
            _LOGGER.warning(
                "No other host's air answers, such as TCP %s:%d", *self._addresses[TABLET_ID]
            )
        self._now = until_s
        events = {node_id: radio.events for node_id, radio in self._radios.items() if radio.events}
        for node_id in events:
            self._radios[node_id].events = []
        return events

    def _exchange_with(self, remote: Stream[AirReply], request: AirRequest) -> None:
        self.stall_s += (request.until_s - self._now) * (self._replied_s >= request.until_s)
        request.clock = self._shared_clock.get_reading()
        remote.send(request)
        while self._is_awaited and self._replied_s < request.until_s and not remote.is_closed:
            if self._clock.get_lag(request.until_s) > 0.75 * MAX_LAG_S:
                self.stall_s += request.until_s - self._now
                break
            wait_for_input([remote])
            for reply in remote.receive():
                self._apply_reply(reply)
        if remote.is_closed or remote.get_silence_s() > SILENCE_TIMEOUT_S:
            self._change_air(None, len(self._addresses))

    def _apply_reply(self, reply: AirReply) -> None:
        self._replied_s, self.has_planned_launch = reply.until_s, reply.has_planned_launch
        if self._remote is not None:
            self._shared_clock.apply_reading(reply.clock)
        for radio in self._radios.values() if reply.radios else ():
            events, counters = reply.radios.get(radio.seed, ((), None))
            radio.events += events
            for event in events:
                if isinstance(event, SendReport):
                    radio.tokens.remove(event.token)
            radio.counters = counters or radio.counters
        for node_id, radio in self._radios.items() if reply.refused_seeds else ():
            if radio.seed in reply.refused_seeds:
                if not radio.was_refused:
                    _LOGGER.warning("Node %d has no radio while another host runs it", node_id)
                radio.was_refused = True
                self._claim_radio(node_id, radio)

    def _find_air(self) -> None:
        """Accept other hosts, and look for the air of a lower port."""
        with contextlib.suppress(OSError):
            for _ in range(_ACCEPT_COUNT):
                connection = self._listener.accept()[0]
                if self._remote is None:
                    self._server.add_client(Stream(connection, self._key, AirRequest))
                else:
                    connection.close()
        for index, probe in sorted(self._probes.items()):
            replies = probe.receive()
            reading = replies[-1].clock if replies and index < self._remote_index else None
            # An air that has yet to start takes this host's time from the probe first.
            if reading and (reading.has_started or not self._shared_clock.has_started):
                self._change_air(self._probes.pop(index), index)
            elif probe.is_closed or probe.received_count or probe.get_silence_s() > MAX_LAG_S:
                self._probes.pop(index).close()
        if self._remote_index and time.monotonic() - self._probed_s >= _PROBE_INTERVAL_S:
            self._probed_s, count = time.monotonic(), _PROBE_COUNT // 2
            self._probe_index += count
            indices = (*range(count), *range(self._probe_index, self._probe_index + count))
            for index in {index % self._remote_index for index in indices} - self._probes.keys():
                if (address := self._address_book.get_ip_address(index)) is None:
                    continue
                self._probes[index] = probe = Stream(socket.socket(), self._key, AirReply)
                probe.socket.connect_ex(address)
                probe.send(AirRequest(is_awaited=False, clock=self._shared_clock.get_reading()))

    def _change_air(self, remote: Stream[AirReply] | None, index: int) -> None:
        if self._remote is not None:
            self._remote.close()
        verb = "Lost" if remote is None else "Joined"
        host, port = self._addresses[min(index, self._remote_index)]
        _LOGGER.warning("%s the air of %s:%d at %.1f s", verb, host, port, self._now)
        self._server.stop()
        self._remote, self._remote_index, self._request = remote, index, AirRequest()
        for node_id, radio in self._radios.items():
            self._claim_radio(node_id, radio)

    def _claim_radio(self, node_id: int, radio: _Radio) -> None:
        radio.earlier_counters, radio.counters = self.get_counters(node_id), {}
        radio.events += (SendReport(token, SendOutcome.UNANSWERED) for token in radio.tokens)
        radio.tokens.clear()
        self._drop_batches(node_id)
        self._request.power_changes.append((node_id, radio.seed))
        peers = [ResetPeer(peer, True) for peer in radio.accepted_ids]
        self.submit(node_id, [Tune(radio.channel), *peers], 0)

    def _drop_batches(self, node_id: int) -> None:
        self._request.batches = [item for item in self._request.batches if item[0] != node_id]


def _add_counters(first: dict[Any, Any], second: dict[Any, Any]) -> dict[Any, Any]:
    total = first | second
    for name in first.keys() & second.keys():
        if isinstance(first[name], dict):
            total[name] = _add_counters(first[name], second[name])
        elif name == "peak_radio_kbit_s":
            total[name] = max(first[name], second[name])
        else:
            total[name] = first[name] + second[name]
    return total
