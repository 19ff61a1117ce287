"""The state that all links of one node share."""

import random
from collections import Counter
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.mac.pacing import RateController
from tilemesh.network.packets import Packet

if TYPE_CHECKING:
    from tilemesh.network.link.link import Link


@dataclass(slots=True)
class LinkContext:
    node_id: int
    key: bytes
    frame_bytes: int
    bytes_per_s: float
    station_count: int
    random: random.Random
    buffer: PacketBuffer
    rate_controller: RateController
    counters: Counter[str] = field(default_factory=Counter)
    active_links: dict[int, "Link"] = field(default_factory=dict)
    """The links that have something to send or a timer."""
    unrouted_packets: list[Packet] = field(default_factory=list)
    """Packets handed back by links whose session ended."""
