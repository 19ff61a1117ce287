"""The state that all links of one node share."""

import random
from collections import Counter, deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.mac.pacing import RateController
from tilemesh.network.packets import Packet
from tilemesh.protocol.hardware import Transmission

if TYPE_CHECKING:
    from tilemesh.network.link.link import Link


@dataclass(slots=True)
class LinkContext:
    node_id: int
    key: bytes
    frame_bytes: int
    bytes_per_s: float
    replica_count: int
    channel_count: int
    is_polled: bool
    frame_time_s: float
    random: random.Random
    buffer: PacketBuffer
    rate_controller: RateController
    counters: Counter[str] = field(default_factory=Counter)
    active_links: dict[int, "Link"] = field(default_factory=dict)
    """The links that have something to send or a timer."""
    unrouted_packets: list[Packet] = field(default_factory=list)
    """Packets handed back by links whose session ended."""
    poll_queue_length: int = 0
    broadcasts: deque[Transmission] = field(default_factory=deque)
    relaying_scouts: set[int] = field(default_factory=set)
    """Of this node and its neighbours."""

    def is_router(self, node_id: int) -> bool:
        """Return whether `node_id` sends beacons: the tablet, a replica or a relaying scout."""
        return node_id <= self.replica_count or node_id in self.relaying_scouts

    def get_channel(self, node_id: int) -> int:
        """Return the channel on which `node_id` listens. The tablet has one to itself."""
        return 1 + node_id % (self.channel_count - 1) if node_id and self.channel_count > 1 else 0
