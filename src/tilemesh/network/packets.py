"""Packets: a message with the envelope that takes it across the mesh.

    packet  = flags [source [gateway] cost] [destination [gateway] age bound] [detours] payload
    flags   = has_source, is_expendable, 2-bit kind, has_detours, has_destination, 2-bit priority
    detours = count, then that many node ids

The source and the destination are omitted where they are the ends of the link. The high bit of a
scout's id says that its gateway follows; otherwise the gateway is the nearer end of the link.
The cost is that of the path so far, from the source or its gateway.
The age is the time spent so far, so no field depends on synchronized clocks.
"""

import struct
from collections.abc import Hashable
from dataclasses import dataclass
from enum import IntEnum
from typing import TYPE_CHECKING, Final

from tilemesh.network.discovery.beacons import UNREACHABLE
from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.network.load import LoadMeter
from tilemesh.protocol.radio import TrafficClass

if TYPE_CHECKING:
    from tilemesh.network.link.link_context import LinkContext

MAX_MESSAGE_BYTES: Final = 16_384
MAX_PRIORITY: Final = 3
MAX_DETOUR_COUNT: Final = 6
MAX_PACKET_BYTES: Final = MAX_MESSAGE_BYTES + 13 + 2 * MAX_DETOUR_COUNT
CLASS_COUNT: Final = len(TrafficClass)
PRIORITY_CLASSES: Final = 1 << TrafficClass.CONTROL | 1 << TrafficClass.REPLICATION
IDLE_CLASSES: Final = 1 << TrafficClass.APPEARANCE
LIFETIMES_S: Final = (10.0, 10.0, 30.0, 20.0, 20.0, 30.0, 30.0, 30.0)
"""By traffic class: the age at which a queued packet is dropped."""
NO_NODE: Final = -1

_MAX_LIFETIME_S: Final = max(LIFETIMES_S)
_AGE_UNIT_S: Final = 0.125
_HAS_SOURCE: Final = 0x80
_IS_EXPENDABLE: Final = 0x40
_HAS_DESTINATION: Final = 0x04
_HAS_DETOURS: Final = 0x08
_KIND_SHIFT: Final = 4
_HAS_GATEWAY: Final = 0x8000


class PacketKind(IntEnum):
    DATA = 0
    KEEP_ALIVE = 1
    """From a scout, and empty. It keeps a link open, or tells a relay of the scout's gateway."""
    BACKPRESSURE = 2
    """The mask of the classes in which the neighbour must start no packet for relaying."""
    BEACON = 3
    """Between neighbours that lose each other's beacons: empty as a query, or else a beacon."""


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
    source_gateway: int = NO_NODE
    """If the source is a scout, the first relay after it."""
    destination_gateway: int = NO_NODE
    source_cost: int = 0
    """Of the reverse path to the source or its gateway: on arrival, from `upstream` on."""
    bound: int = UNREACHABLE
    """The cost to the destination that the last hop expected of this node."""
    next_bound: int = 0
    detours: tuple[int, ...] = ()
    """The relays that could not lower the bound, and to which this packet does not return."""
    key: Hashable | None = None
    is_expendable: bool = False
    """A newer one follows anyway, so a link acknowledgement suffices."""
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

    def is_expired(self, now: float, meter: LoadMeter) -> bool:
        """On a saturated channel a hop takes a second, and a retry would repeat all of them."""
        is_extended = meter.is_saturated and self.kind is PacketKind.DATA and not self.is_expendable
        lifetime_s = _MAX_LIFETIME_S if is_extended else LIFETIMES_S[self.traffic_class]
        return now - self.created_at > lifetime_s


def encode_packet(packet: Packet, now: float, sender: int, recipient: int) -> bytes:
    flags, header = packet.kind << _KIND_SHIFT | packet.priority, b""
    flags |= _IS_EXPENDABLE * packet.is_expendable
    if packet.source != sender:
        flags |= _HAS_SOURCE
        header += _encode_address(packet.source, packet.source_gateway, sender)
        header += bytes((packet.source_cost,))
    if packet.destination != recipient:
        flags |= _HAS_DESTINATION
        header += _encode_address(packet.destination, packet.destination_gateway, recipient)
        age = min(255, int(max(0.0, now - packet.created_at) / _AGE_UNIT_S + 1e-6) + 1)
        header += bytes((age, packet.next_bound))
        if packet.detours:
            flags |= _HAS_DETOURS
            header += struct.pack(f">B{len(packet.detours)}H", len(packet.detours), *packet.detours)
    return bytes((flags,)) + header + packet.payload


def decode_packet(
    data: bytes, traffic_class: int, now: float, sender: int, context: "LinkContext"
) -> Packet:
    """Parse a reassembled packet that this node received from its neighbour `sender`."""
    recipient = context.node_id
    try:
        kind = _KINDS[data[0] >> _KIND_SHIFT & 3]
        packet = Packet(sender, recipient, traffic_class, b"", now, data[0] & 3, kind)
        packet.is_expendable = bool(data[0] & _IS_EXPENDABLE)
        if sender in context.scout_ids:
            packet.source_gateway = recipient
        is_routed = data[0] & (_HAS_SOURCE | _HAS_DESTINATION)
        offset = _decode_route(packet, data, context) if is_routed else 1
    except (IndexError, struct.error) as error:
        raise MalformedFrameError(f"packet envelope is invalid: {error}") from error
    if not 0 <= len(data) - offset <= MAX_MESSAGE_BYTES:
        raise MalformedFrameError(f"payload length {len(data) - offset} is out of range")
    packet.payload = data[offset:]
    packet.upstream = sender
    return packet


def _encode_address(node_id: int, gateway: int, implied_gateway: int) -> bytes:
    if gateway in (NO_NODE, implied_gateway):
        return node_id.to_bytes(2)
    return (node_id | _HAS_GATEWAY).to_bytes(2) + gateway.to_bytes(2)


def _decode_address(
    data: bytes, offset: int, gateway: int, context: "LinkContext"
) -> tuple[int, int, int]:
    """Return a node id, its gateway, which defaults to `gateway`, and the next offset."""
    node_id = data[offset] << 8 | data[offset + 1]
    if node_id & _HAS_GATEWAY:
        offset += 2
        node_id, gateway = node_id - _HAS_GATEWAY, data[offset] << 8 | data[offset + 1]
    if max(node_id, gateway) >= context.node_count:
        raise MalformedFrameError(f"node {max(node_id, gateway)} does not exist")
    return node_id, gateway if node_id in context.scout_ids else NO_NODE, offset + 2


def _decode_route(packet: Packet, data: bytes, context: "LinkContext") -> int:
    """Set the routing fields of `packet`, which names the link's ends. Return the next offset."""
    flags, offset = data[0], 1
    if flags & _HAS_SOURCE:
        address = _decode_address(data, offset, packet.source, context)
        packet.source, packet.source_gateway, offset = address
        packet.source_cost, offset = data[offset], offset + 1
    if flags & _HAS_DESTINATION:
        address = _decode_address(data, offset, packet.destination, context)
        packet.destination, packet.destination_gateway, offset = address
        packet.created_at -= data[offset] * _AGE_UNIT_S
        packet.bound = data[offset + 1]
        offset += 2
    if packet.source == packet.destination:
        raise MalformedFrameError(f"node {packet.source} is both source and destination")
    if flags & _HAS_DETOURS:
        if data[offset] > MAX_DETOUR_COUNT:
            raise MalformedFrameError(f"detour count {data[offset]} exceeds {MAX_DETOUR_COUNT}")
        packet.detours = struct.unpack_from(f">{data[offset]}H", data, offset + 1)
        offset += 1 + 2 * data[offset]
    return offset
