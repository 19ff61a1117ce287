"""Packets: a message with the envelope that takes it across the mesh.

    packet   = flags [source] [destination age] [gateway] [failures] payload
    flags    = has_source, 2-bit kind, has_failures, is_lateral, has_destination, 2-bit priority
    failures = count, then that many pairs of node ids

The source and the destination are omitted where they are the ends of the link. `gateway` is
present if either of them is a scout that is not on this link. The age grows by at least one unit
at each hop, so the lifetime also limits the hop count. No field depends on synchronized clocks.
"""

import struct
from collections.abc import Hashable
from dataclasses import dataclass
from enum import IntEnum
from typing import Final

from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import MissionPlan

MAX_MESSAGE_BYTES: Final = 16_384
MAX_PRIORITY: Final = 3
MAX_FAILURE_COUNT: Final = 255
MAX_PACKET_BYTES: Final = MAX_MESSAGE_BYTES + 9 + 4 * MAX_FAILURE_COUNT
CLASS_COUNT: Final = len(TrafficClass)
URGENT_CLASSES: Final = 1 << TrafficClass.CONTROL | 1 << TrafficClass.REPLICATION
LIFETIMES_S: Final = (10.0, 10.0, 30.0, 20.0, 20.0, 30.0, 30.0, 60.0)
"""By traffic class: the age at which a queued packet is dropped."""
NO_NODE: Final = -1

_AGE_UNIT_S: Final = 0.125
_HAS_SOURCE: Final = 0x80
_HAS_DESTINATION: Final = 0x04
_LATERAL: Final = 0x08
_HAS_FAILURES: Final = 0x10
_KIND_SHIFT: Final = 5
_ROUTE: Final = struct.Struct(">HB")
_EDGE: Final = struct.Struct(">HH")

Edge = tuple[int, int]


class PacketKind(IntEnum):
    DATA = 0
    POSITION = 1
    """A scout's keep-alive to its gateway."""
    UNREACHABLE = 2
    """Tells a source that a relay found no path to the node named in the payload."""
    DETACHED = 3
    """Tells a station that the source scout has left its range."""


_KINDS: Final = tuple(PacketKind)


@dataclass(slots=True, eq=False)
class Packet:
    source: int
    destination: int
    traffic_class: int
    payload: bytes
    created_at: float
    """On this node's clock."""
    priority: int = 0
    kind: PacketKind = PacketKind.DATA
    gateway: int = NO_NODE
    """The station next to the scout that is the source or the destination."""
    failures: tuple[Edge, ...] = ()
    """Planned links that this packet found down, and that later hops must route around."""
    is_lateral: bool = False
    """The last hop did not bring this packet closer to its destination."""
    multicast_id: int = 0
    """If positive, packets with this id have one payload, and their fragments are sent together."""
    key: Hashable | None = None
    upstream: int = NO_NODE
    """The neighbour from which a relayed packet arrived."""
    queued_at: float = 0.0
    next_hop: int = NO_NODE
    is_started: bool = False
    """A link has put a fragment into a frame."""
    is_waiting: bool = False
    """The packet counts against a queue limit: its last fragment has never been sent."""
    reference_count: int = 0
    """Unacknowledged frames that carry a fragment, plus one while fragments remain unsent."""

    def is_expired(self, now: float) -> bool:
        return now - self.created_at > LIFETIMES_S[self.traffic_class]


def encode_packet(
    packet: Packet, now: float, sender: int, recipient: int, station_count: int
) -> bytes:
    flags, header = packet.kind << _KIND_SHIFT | packet.priority, b""
    if packet.source != sender:
        flags |= _HAS_SOURCE
        header += packet.source.to_bytes(2)
    if packet.destination != recipient:
        flags |= _HAS_DESTINATION | (_LATERAL if packet.is_lateral else 0)
        age = min(255, int(max(0.0, now - packet.created_at) / _AGE_UNIT_S + 1e-6) + 1)
        header += _ROUTE.pack(packet.destination, age)
    if max(sender, recipient) < station_count <= max(packet.source, packet.destination):
        header += packet.gateway.to_bytes(2)
    if packet.failures and packet.destination != recipient:
        flags |= _HAS_FAILURES
        header += bytes((len(packet.failures),))
        header += b"".join(_EDGE.pack(*edge) for edge in packet.failures)
    return bytes((flags,)) + header + packet.payload


def decode_packet(
    data: bytes, traffic_class: int, now: float, sender: int, recipient: int, plan: MissionPlan
) -> Packet:
    """Parse a reassembled packet that `recipient` received from its neighbour `sender`."""
    station_count = len(plan.stations)
    try:
        kind = _KINDS[data[0] >> _KIND_SHIFT & 3]
        packet = Packet(sender, recipient, traffic_class, b"", now, data[0] & 3, kind)
        is_routed = data[0] & (_HAS_SOURCE | _HAS_DESTINATION)
        offset = _decode_route(packet, data, plan) if is_routed else 1
    except (IndexError, struct.error) as error:
        raise MalformedFrameError(f"packet envelope is invalid: {error}") from error
    if not 0 <= len(data) - offset <= MAX_MESSAGE_BYTES:
        raise MalformedFrameError(f"payload length {len(data) - offset} is out of range")
    if sender >= station_count:
        if packet.source != sender:
            raise MalformedFrameError(f"scout {sender} relayed a packet of node {packet.source}")
        packet.gateway = recipient
    packet.payload = data[offset:]
    packet.upstream = sender
    return packet


def _decode_route(packet: Packet, data: bytes, plan: MissionPlan) -> int:
    """Set the routing fields of `packet`, which names the link's ends. Return the next offset."""
    station_count, flags, offset = len(plan.stations), data[0], 1
    is_trunk = max(packet.source, packet.destination) < station_count
    if flags & _HAS_SOURCE:
        packet.source, offset = data[1] << 8 | data[2], 3
    if flags & _HAS_DESTINATION:
        packet.destination, age = _ROUTE.unpack_from(data, offset)
        packet.created_at -= age * _AGE_UNIT_S
        packet.is_lateral = bool(flags & _LATERAL)
        offset += _ROUTE.size
    lowest, highest = sorted((packet.source, packet.destination))
    if lowest == highest or lowest >= station_count or highest > plan.drone_count:
        raise MalformedFrameError(f"no route exists between nodes {lowest} and {highest}")
    if is_trunk and highest >= station_count:
        packet.gateway = data[offset] << 8 | data[offset + 1]
        offset += 2
        if packet.gateway >= station_count:
            raise MalformedFrameError(f"gateway {packet.gateway} is not a station")
    if flags & _HAS_FAILURES:
        start, offset = offset + 1, offset + 1 + data[offset] * _EDGE.size
        packet.failures = tuple(_EDGE.iter_unpack(data[start:offset]))
        if any(max(edge) >= station_count for edge in packet.failures):
            raise MalformedFrameError("a failed link names a node that is not a station")
    return offset
