"""Admission control and memory accounting for everything that one node's mesh holds.

A packet counts against a queue limit until its last fragment is first sent, and against the
memory limit until the next hop has confirmed all of it.
"""

from collections import Counter
from collections.abc import Hashable
from typing import Any, Final

from tilemesh.network.packets import CLASS_COUNT, IDLE_CLASSES, NO_NODE, PRIORITY_CLASSES, Packet
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import Role

MEMORY_LIMIT_BYTES: Final = {"scout": 60_000, "replica": 400_000, "tablet": 8_000_000}
CLASS_LIMIT_BYTES: Final = {"scout": 12_000, "replica": 32_000, "tablet": 64_000}
"""Limit on the waiting payload that a node originates in one traffic class."""

_RELAY_QUOTA_SHARE: Final = 0.15
"""Of the free memory: the waiting payload per neighbour and class at which it is told to stop."""
_FEED_QUOTA_BYTES: Final = 4_500
"""Less, so that the feed spreads over the relays. With one destination, it cannot deadlock."""
_MIN_QUOTA_BYTES: Final = 2_000
_PACKET_OVERHEAD_BYTES: Final = 400
_KEY_OVERHEAD_BYTES: Final = 160
_BACKPRESSURE_SHARE: Final = 0.7
_BULK_SHARE: Final = 0.92
"""Share of the memory limit above which only priority classes are admitted."""
_RELAY_RESERVE_BYTES: Final = 50_000
"""Kept for relayed packets, whose sender cannot be told that they were dropped."""
_FRAME_RESERVE_BYTES: Final = 13_000
"""For the copies of packets that are in the transceiver."""
_ALL_BULK_CLASSES: Final = (1 << CLASS_COUNT) - 1 & ~PRIORITY_CLASSES
_WRITE_CLASSES: Final = (TrafficClass.DELTA, TrafficClass.BASE, TrafficClass.BACKLOG)


class PacketBuffer:
    """Counts the packets in all link queues of one node."""

    def __init__(self, role: Role) -> None:
        self.memory_bytes = 0
        self.relayed_write_bytes = 0
        self.blocks_idle_classes = False
        self.local_bytes = [0] * CLASS_COUNT
        self.drops: Counter[str] = Counter()
        self.set_role(role)
        self._relayed_bytes: dict[int, list[int]] = {}
        self._keyed_packets: dict[tuple[int, Hashable], Packet] = {}
        self._feed_packets: dict[Packet, None] = {}
        """Those that no next hop has acknowledged, in the order of their arrival."""
        self._sent_counts = [0] * CLASS_COUNT
        self._total_waits_s = [0.0] * CLASS_COUNT
        self._longest_waits_s = [0.0] * CLASS_COUNT

    def set_role(self, role: Role) -> None:
        self._memory_limit_bytes = self._role_limit_bytes = MEMORY_LIMIT_BYTES[role]
        self._class_limit_bytes = CLASS_LIMIT_BYTES[role]
        self._relay_reserve_bytes = _RELAY_RESERVE_BYTES if role == "replica" else 0

    def has_memory(self, byte_count: int, has_priority: bool) -> bool:
        limit = self._memory_limit_bytes * (1.0 if has_priority else _BULK_SHARE)
        return self.memory_bytes + byte_count <= limit

    def can_admit(self, packet: Packet) -> bool:
        byte_count = _get_packet_bytes(packet)
        if packet.upstream == NO_NODE:
            queued_bytes = self.local_bytes[packet.traffic_class]
            if queued_bytes and queued_bytes + len(packet.payload) > self._class_limit_bytes:
                return False
            byte_count += self._relay_reserve_bytes
        else:
            byte_count += _FRAME_RESERVE_BYTES
        return self.has_memory(byte_count, bool(PRIORITY_CLASSES >> packet.traffic_class & 1))

    def limit_growth(self, byte_count: int) -> None:
        """Let a replica's packets take at most `byte_count` more bytes."""
        self._memory_limit_bytes = min(self._role_limit_bytes, self.memory_bytes + byte_count)
        self._relay_reserve_bytes = min(_RELAY_RESERVE_BYTES, self._memory_limit_bytes // 8)

    def add_packet(self, now: float, packet: Packet) -> None:
        packet.queued_at = now
        packet.is_waiting = True
        self.memory_bytes += _get_packet_bytes(packet)
        self._count_waiting(packet, len(packet.payload))
        if packet.traffic_class == TrafficClass.FEED:
            self._feed_packets[packet] = None
        if packet.key is not None:
            self._keyed_packets[packet.destination, packet.key] = packet

    def mark_sent(self, now: float, packet: Packet) -> None:
        """Release the queue share of `packet`, whose last fragment is being sent."""
        if not packet.is_waiting:
            return
        packet.is_waiting = False
        self._count_waiting(packet, -len(packet.payload))
        traffic_class, wait_s = packet.traffic_class, now - packet.queued_at
        self._sent_counts[traffic_class] += 1
        self._total_waits_s[traffic_class] += wait_s
        self._longest_waits_s[traffic_class] = max(self._longest_waits_s[traffic_class], wait_s)

    def release_key(self, packet: Packet) -> None:
        """Let `packet`, which the next hop has acknowledged, no longer count as queued."""
        self._remove_from_indices(packet)
        self.memory_bytes -= _KEY_OVERHEAD_BYTES * (packet.key is not None)
        packet.key = None

    def remove_packet(self, packet: Packet, drop_cause: str | None = None) -> None:
        if packet.is_waiting:
            self._count_waiting(packet, -len(packet.payload))
        self.memory_bytes -= _get_packet_bytes(packet)
        self._remove_from_indices(packet)
        if drop_cause:
            self.drops[drop_cause] += 1

    def find_packet(self, destination: int, key: Hashable) -> Packet | None:
        return self._keyed_packets.get((destination, key))

    def measure_feed_wait_s(self, now: float, destination: int) -> float:
        """Return how long the oldest `FEED` packet for `destination` has been at this node."""
        waits_s = (now - p.queued_at for p in self._feed_packets if p.destination == destination)
        return next(waits_s, 0.0)

    def get_blocked_classes(self, neighbour: int, blocked_classes: int) -> int:
        """Return the classes in which `neighbour` must start no packet for relaying.

        Those in `blocked_classes` stay blocked until half of their quota is free.
        """
        free_bytes = self._memory_limit_bytes * _BACKPRESSURE_SHARE - self.memory_bytes
        quota_bytes = max(_MIN_QUOTA_BYTES, int(_RELAY_QUOTA_SHARE * free_bytes))
        mask = _ALL_BULK_CLASSES if free_bytes < 0 else IDLE_CLASSES * self.blocks_idle_classes
        for traffic_class, byte_count in enumerate(self._relayed_bytes.get(neighbour, ())):
            limit_bytes = _FEED_QUOTA_BYTES if traffic_class == TrafficClass.FEED else quota_bytes
            if byte_count > limit_bytes >> (blocked_classes >> traffic_class & 1):
                mask |= 1 << traffic_class
        return mask & ~(1 << TrafficClass.CONTROL)

    def get_queue_status(self) -> dict[str, Any]:
        """Return the depth and the waiting times of each traffic class that has been used."""
        status = {}
        for traffic_class in TrafficClass:
            relayed_bytes = sum(counts[traffic_class] for counts in self._relayed_bytes.values())
            if self._sent_counts[traffic_class] or self.local_bytes[traffic_class] or relayed_bytes:
                status[traffic_class.name.lower()] = {
                    "local_bytes": self.local_bytes[traffic_class],
                    "relayed_bytes": relayed_bytes,
                    "sent_count": self._sent_counts[traffic_class],
                    "total_wait_s": round(self._total_waits_s[traffic_class], 3),
                    "longest_wait_s": round(self._longest_waits_s[traffic_class], 3),
                }
        return status

    def _remove_from_indices(self, packet: Packet) -> None:
        self._feed_packets.pop(packet, None)
        if packet.key is not None and self.find_packet(packet.destination, packet.key) is packet:
            del self._keyed_packets[packet.destination, packet.key]

    def _count_waiting(self, packet: Packet, byte_count: int) -> None:
        if packet.upstream == NO_NODE:
            self.local_bytes[packet.traffic_class] += byte_count
            return
        self.relayed_write_bytes += byte_count * (packet.traffic_class in _WRITE_CLASSES)
        counts = self._relayed_bytes.setdefault(packet.upstream, [0] * CLASS_COUNT)
        counts[packet.traffic_class] += byte_count
        if not any(counts):
            del self._relayed_bytes[packet.upstream]


def _get_packet_bytes(packet: Packet) -> int:
    key_bytes = 0 if packet.key is None else _KEY_OVERHEAD_BYTES
    return _PACKET_OVERHEAD_BYTES + key_bytes + len(packet.payload)
