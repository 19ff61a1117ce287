"""The packets that wait for one link, and their packing into frame bodies.

Within a traffic class, packets leave by priority and then oldest first. The age includes the
time spent at earlier hops, so a congested link is shared without regard to hop count. Packets
for the peer itself are queued apart, since backpressure applies only to those it must relay,
and to the idle classes.
"""

import bisect
from dataclasses import dataclass
from itertools import chain
from typing import Final

from tilemesh.network.link.fragments import MAX_RECORD_HEADER_BYTES, NUMBER_MASK, encode_record
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.session import Session
from tilemesh.network.packets import IDLE_CLASSES, Packet, encode_packet

_RELAY_OFFSET: Final = 8
"""Added to a traffic class for the subqueue of packets that the peer must relay."""
_ENVELOPE_BYTES: Final = 12
_MIN_SPACE_BYTES: Final = MAX_RECORD_HEADER_BYTES + 3


@dataclass(slots=True, eq=False)
class FrameBody:
    """The unit of retransmission: its bytes never change."""

    data: bytes
    """The records, and then the signed frame."""
    packets: list[Packet]
    class_bytes: dict[int, int]
    class_mask: int
    counter: int = 0
    has_fragment: bool = False
    rejection_count: int = 0
    queued_at: float = 0.0
    """When the transceiver last got it."""


class SendQueue:
    __slots__ = (
        "_buffer",
        "_context",
        "_peer",
        "_session",
        "_started",
        "_started_mask",
        "_subqueue_mask",
        "_subqueues",
        "byte_count",
    )

    def __init__(self, context: LinkContext, peer: int, session: Session) -> None:
        self._session = session
        self._context = context
        self._peer = peer
        self._buffer = context.buffer
        self._subqueues: dict[int, list[Packet]] = {}
        self._subqueue_mask = 0
        self._started: dict[int, tuple[Packet, bytes, int]] = {}
        self._started_mask = 0
        self.byte_count = 0

    def get_classes(self, blocked_classes: int = 0) -> int:
        """Return the mask of the classes that have a fragment to send."""
        relayed = self._subqueue_mask >> _RELAY_OFFSET & ~blocked_classes
        classes = self._started_mask | self._subqueue_mask & 0xFF | relayed
        return classes & ~(blocked_classes & IDLE_CLASSES)

    def add_packet(self, packet: Packet) -> None:
        packet.next_hop, packet.is_started = self._peer, False
        index = self._get_subqueue_index(packet)
        bisect.insort(self._subqueues.setdefault(index, []), packet, key=_get_rank)
        self._subqueue_mask |= 1 << index
        self.byte_count += len(packet.payload)

    def remove_packet(self, packet: Packet) -> None:
        """Remove a packet that has not been started."""
        index = self._get_subqueue_index(packet)
        self._subqueues[index].remove(packet)
        self.byte_count -= len(packet.payload)
        if not self._subqueues[index]:
            del self._subqueues[index]
            self._subqueue_mask &= ~(1 << index)
            if not self._subqueues:
                self._subqueues.clear()  # Frees the hash table.

    def drop_expired(self, now: float) -> None:
        packets = chain.from_iterable(self._subqueues.values())
        meter = self._context.load_meter
        for packet in [packet for packet in packets if packet.is_expired(now, meter)]:
            self.remove_packet(packet)
            self._buffer.remove_packet(packet, "expired")

    def pop_all(self) -> list[Packet]:
        """Empty the queue, and return the packets."""
        packets = [packet for packet, _, _ in self._started.values()]
        self._buffer.memory_bytes -= sum(len(data) for _, data, _ in self._started.values())
        packets += chain.from_iterable(self._subqueues.values())
        self._subqueues.clear()
        self._started.clear()
        self._subqueue_mask = self._started_mask = self.byte_count = 0
        return packets

    def has_started_packet(self) -> bool:
        return self._started_mask != 0

    def build_body(
        self, now: float, first_class: int, blocked_classes: int, space: int
    ) -> FrameBody:
        """Fill up to `space` bytes from `first_class`, and then from the others in order."""
        body = FrameBody(b"", [], {}, 0)
        skipped = IDLE_CLASSES & ~(1 << first_class)
        while space - len(body.data) >= _MIN_SPACE_BYTES and (
            classes := self.get_classes(blocked_classes) & ~skipped
        ):
            traffic_class = first_class if classes >> first_class & 1 else _get_lowest_bit(classes)
            if body.data and self._would_split(
                traffic_class, blocked_classes, space, len(body.data)
            ):
                break
            self._append_record(now, body, traffic_class, blocked_classes, space - len(body.data))
        return body

    def _would_split(self, traffic_class: int, blocked_classes: int, space: int, used: int) -> bool:
        """Return whether the last packet of the queue needs a further frame, which can hold it."""
        if self._started_mask >> traffic_class & 1:
            return False
        length = len(self._get_next_packet(traffic_class, blocked_classes).payload)
        return length == self.byte_count and space - used < length + _ENVELOPE_BYTES <= space

    def _append_record(
        self, now: float, body: FrameBody, traffic_class: int, blocked_classes: int, space: int
    ) -> None:
        """Add the next fragment of `traffic_class` to `body`, in at most `space` bytes."""
        if self._started_mask >> traffic_class & 1:
            packet, data, offset = self._started.pop(traffic_class)
            self._started_mask &= ~(1 << traffic_class)
            self._buffer.memory_bytes -= len(data)
            self.byte_count -= len(data) - offset
        else:
            packet, offset = self._get_next_packet(traffic_class, blocked_classes), 0
            self.remove_packet(packet)
            packet.is_started, packet.reference_count = True, 1
            data = encode_packet(packet, now, self._context.node_id, self._peer)
        numbers = self._session.fragment_numbers
        record, end = encode_record(traffic_class, data, offset, numbers[traffic_class], space)
        if offset or end < len(data):
            body.has_fragment = True
            numbers[traffic_class] = numbers[traffic_class] + 1 & NUMBER_MASK
        if end < len(data):
            self._started[traffic_class] = packet, data, end
            self._started_mask |= 1 << traffic_class
            self._buffer.memory_bytes += len(data)
            self.byte_count += len(data) - end
            packet.reference_count += 1
        else:
            self._buffer.mark_sent(now, packet)
            if not self._started:
                self._started.clear()  # Frees the hash table.
        body.packets.append(packet)
        envelope_bytes = max(0, min(end, len(data) - len(packet.payload)) - offset)
        body.class_bytes[traffic_class] = (
            body.class_bytes.get(traffic_class, 0) + end - offset - envelope_bytes
        )
        body.class_mask |= 1 << traffic_class
        body.data += record

    def _get_next_packet(self, traffic_class: int, blocked_classes: int) -> Packet:
        direct = self._subqueues.get(traffic_class)
        relayed = (
            None
            if blocked_classes >> traffic_class & 1
            else self._subqueues.get(traffic_class + _RELAY_OFFSET)
        )
        if direct and relayed:
            return min(direct[0], relayed[0], key=_get_rank)
        return (direct or self._subqueues[traffic_class + _RELAY_OFFSET])[0]

    def _get_subqueue_index(self, packet: Packet) -> int:
        return packet.traffic_class + (0 if packet.destination == self._peer else _RELAY_OFFSET)


def _get_lowest_bit(mask: int) -> int:
    return (mask & -mask).bit_length() - 1


def _get_rank(packet: Packet) -> tuple[int, float]:
    return -packet.priority, packet.created_at
