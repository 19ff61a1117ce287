"""A radio over any IPv4 network. Nodes send to each other, so none depends on a third.

    datagram = the sender's position as three big-endian floats, frame

UDP has no signal strength, so the straight distance stands in for it. Only the choice of links
depends on that. The frames are authenticated, and the position is not.
"""

import fcntl
import logging
import math
import random
import select
import socket
import struct
import termios
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from queue import Empty, SimpleQueue
from typing import Final

from tilemesh.adapters.config import RadioConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.network.link.frames import get_sender
from tilemesh.network.transceiver.headers import ID_LIMIT
from tilemesh.protocol.devices import Clock
from tilemesh.protocol.frame_radio import BROADCAST, ReceivedFrame, SendResult, Transmission
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import RadioCommand, RadioEvent
from tilemesh.runtime.deployment.address_book import AddressBook
from tilemesh.runtime.deployment.node_config import NodeConfig, list_addresses
from tilemesh.runtime.launch.beacons import decode_beacon
from tilemesh.runtime.processes.messages import Address
from tilemesh.runtime.software_transceiver import SoftwareTransceiver
from tilemesh.scenario.schema import RadioSection

_POSITION: Final = struct.Struct(">fff")
_MAX_DATAGRAM_BYTES: Final = 2048
_SILENCE_WARNING_S: Final = 15.0
_PRESENCE_TIMEOUT_S: Final = 5.0
"""An IP address that was heard this recently needs no address resolution."""
_SEND_BUFFER_BYTES: Final = 4 << 20
"""The system lowers it to `net.core.wmem_max`."""
_INTEGER: Final = struct.Struct("i")
_logger = logging.getLogger(__name__)


class DatagramLink:
    """Sends and receives single frames, on one channel."""

    def __init__(
        self,
        config: RadioConfig,
        node_config: NodeConfig,
        air: RadioSection,
        get_position: Callable[[], Vector],
        stack: ExitStack,
        plan: MissionPlan | None = None,
    ) -> None:
        """`stack` closes the sockets. With `plan`, it also reaches drones that join in flight."""
        self._plan, self._joined_addresses = plan, dict[int, Address]()
        (self._node_id,) = node_config.node_ids
        self._get_position = get_position
        self._loss = air.loss if config.emulates_air else 0.0
        self._range_m = air.range_m if config.emulates_air else math.inf
        addresses = list_addresses(node_config)
        host = node_config.hosts[node_config.node_hosts[self._node_id]]
        self.address = host.bind_address, addresses[self._node_id][1]
        self._sockets = [stack.enter_context(_bind_socket(self.address, is_shared=False))]
        self._broadcast_address: Address | None = None
        if config.broadcast_address:  # The port below the tablet's is the same for all nodes.
            self._broadcast_address = config.broadcast_address, addresses[0][1] - 1
            shared_socket = _bind_socket(self._broadcast_address, is_shared=True)
            self._sockets.append(stack.enter_context(shared_socket))
        self._address_book = AddressBook(addresses)
        stack.callback(self._address_book.close)
        self.send_error: OSError | None = None
        self._heard_at: dict[str, float] = {}
        """By IP address."""
        self._sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
        self._buffer_bytes = self._sockets[0].getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)

    def tune_radio(self, channel: int, overhears: bool) -> None:
        pass

    def send_frame(self, transmission: Transmission) -> SendResult:
        """A datagram that the system refuses is lost, as one out of range would be."""
        book, node_ids = self._address_book, list(transmission.recipients)
        if transmission.recipients == BROADCAST:
            node_ids = [n for n in range(len(book.addresses)) if n != self._node_id]
            node_ids += self._joined_addresses
        addresses = [book.get_ip_address(n) for n in node_ids if n < len(book.addresses)]
        addresses += map(self._joined_addresses.get, node_ids)
        if transmission.recipients == BROADCAST and self._broadcast_address:
            addresses = [self._broadcast_address]
        datagram = _POSITION.pack(*self._get_position()) + transmission.frame
        random.shuffle(addresses)  # The silent ones share their half of the buffer.
        for address in filter(None, addresses):
            try:
                if self._has_room(address):
                    self._sockets[0].sendto(datagram, address)
            except OSError as error:
                self.send_error = error
        return SendResult.SENT

    def _has_room(self, address: Address) -> bool:
        """A datagram for an absent host stays in the send buffer until ARP gives up; see arp(7).

        Half of the buffer is therefore reserved for the hosts that have been heard.
        """
        silence_s = time.monotonic() - self._heard_at.get(address[0], -math.inf)
        if silence_s < _PRESENCE_TIMEOUT_S or address == self._broadcast_address:
            return True
        return _measure_queue_bytes(self._sockets[0]) < self._buffer_bytes // 2

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None:
        """It may return None early, for a datagram that is no frame for this node."""
        for ready_socket in select.select(self._sockets, [], [], timeout_s)[0]:
            try:
                datagram, source = ready_socket.recvfrom(_MAX_DATAGRAM_BYTES)
            except OSError:  # udp(7): `recv` may report the network error of an earlier datagram.
                continue
            frame = datagram[_POSITION.size :]
            is_shared = ready_socket is not self._sockets[0]
            if len(frame) < 2 or (is_shared and get_sender(frame) == self._node_id):
                continue  # A broadcast returns to its sender.
            if source[0] in self._heard_at or len(self._heard_at) < ID_LIMIT:
                self._heard_at[source[0]] = time.monotonic()
            if random.random() >= self._loss:
                distance_m = math.dist(_POSITION.unpack_from(datagram), self._get_position())
                if distance_m <= self._range_m:
                    self._record_address(frame, source)
                    return ReceivedFrame(frame, distance_m)
        return None

    def discard_frames(self) -> None:
        """Drop the datagrams that have waited since the bind, whose launch beacons are outdated."""
        for udp_socket in self._sockets:
            with suppress(OSError):
                while True:
                    udp_socket.recv(_MAX_DATAGRAM_BYTES)

    def _record_address(self, frame: bytes, source: Address) -> None:
        """A launch beacon is authenticated, and every node sends one when it starts."""
        plan, first_id = self._plan, len(self._address_book.addresses)
        beacon = decode_beacon(plan, frame) if plan else None
        if plan and beacon and first_id <= beacon.sender < plan.id_limit:
            self._joined_addresses[beacon.sender] = source


def _measure_queue_bytes(udp_socket: socket.socket) -> int:
    """Return the used part of the send buffer. SIOCOUTQ of udp(7) equals TIOCOUTQ."""
    return int(_INTEGER.unpack(fcntl.ioctl(udp_socket, termios.TIOCOUTQ, bytes(_INTEGER.size)))[0])


def _bind_socket(address: Address, is_shared: bool) -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_shared)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, True)
    udp_socket.setblocking(False)
    try:
        udp_socket.bind(address)
    except OSError as error:
        udp_socket.close()
        key = "radio.broadcast_address" if is_shared else "radio"
        raise DeviceError(f"{key}: cannot bind UDP {address[0]}:{address[1]}: {error}") from error
    return udp_socket


class DirectRadio:
    """Its transceiver runs in a thread, so that it acknowledges while the node computes."""

    def __init__(
        self, node_id: int, plan: MissionPlan, link: DatagramLink, clock: Clock, stack: ExitStack
    ) -> None:
        """`stack` ends the thread."""
        self._link, self._clock = link, clock
        self._transceiver = SoftwareTransceiver(
            node_id, plan, link, clock.get_time, has_channels=False
        )
        self.get_counters = self._transceiver.get_counters
        # An interrupt can leave a `threading.Condition` locked, but no `SimpleQueue`.
        self._commands, self._events = SimpleQueue[RadioCommand](), SimpleQueue[RadioEvent]()
        self._error: Exception | None = None
        self._is_open, self._warning_at = True, clock.get_time() + _SILENCE_WARNING_S
        self._thread = threading.Thread(target=self._run_transceiver, name="radio", daemon=True)
        self._thread.start()
        stack.callback(self._stop_thread)

    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]:
        for command in commands:
            self._commands.put(command)
        events: list[RadioEvent] = []
        with suppress(Empty):
            events.append(self._events.get(timeout=self._transceiver.interval_s))
        events += [self._events.get() for _ in range(self._events.qsize())]
        if self._error:
            raise self._error
        if self._transceiver.has_received:
            self._warning_at = math.inf
        elif self._clock.get_time() > self._warning_at:
            self._warning_at, (address, port), error = (
                math.inf,
                self._link.address,
                self._link.send_error,
            )
            cause = f"sending failed: {error}" if error else "check the hosts file and the firewall"
            _logger.warning("radio: no node has reached UDP %s:%d yet; %s", address, port, cause)
        return events

    def send_broadcast(self, frame: bytes) -> None:
        """Send `frame` at once, beside the transceiver. Any thread may call this."""
        self._link.send_frame(Transmission(BROADCAST, frame))

    def _run_transceiver(self) -> None:
        try:
            while self._is_open:
                commands = [self._commands.get() for _ in range(self._commands.qsize())]
                for event in self._transceiver.run_interval(commands, self._events.qsize()):
                    self._events.put(event)
        except Exception as error:
            self._error = error

    def _stop_thread(self) -> None:
        self._is_open = False
        self._thread.join()
