"""The state that all links of one node share."""

from collections import Counter, deque
from collections.abc import Container
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Final

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.load import LoadMeter
from tilemesh.network.packets import Packet
from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import Send

if TYPE_CHECKING:
    from tilemesh.network.link.link import Link

TABLET_CHANNEL: Final = 0

_MIN_SPLIT_CHANNEL_COUNT: Final = 4
_HASH_BLOCK_BYTES: Final = 64
_HASH_BLOCK_OPERATIONS: Final = 1_200


@dataclass(slots=True)
class LinkContext:
    node_id: int
    key: bytes
    frame_bytes: int
    bytes_per_s: float
    plan: MissionPlan
    channel_count: int
    platform: Platform
    buffer: PacketBuffer
    load_meter: LoadMeter
    counters: Counter[str] = field(default_factory=Counter)
    frame_delay: RoundTripEstimator = field(default_factory=lambda: RoundTripEstimator(0.0))
    """From a frame's command to its acknowledgement, on any link."""
    active_links: dict[int, "Link"] = field(default_factory=dict)
    """The links that have something to send or a timer."""
    unrouted_packets: deque[Packet] = field(default_factory=deque)
    """Packets that wait for a next hop, such as those of a link whose session ended."""
    broadcasts: deque[Send] = field(default_factory=deque)
    relaying_scouts: set[int] = field(default_factory=set)
    """Of this node and its neighbours."""
    tablet_ids: Container[int] = field(init=False)
    scout_ids: Container[int] = field(init=False)
    node_count: int = field(init=False)
    """Like `scout_ids`, it allows for the scouts that join in flight."""

    def __post_init__(self) -> None:
        """Every frame consults the roster."""
        plan = self.plan
        self.tablet_ids, self.scout_ids = plan.tablet_ids, plan.possible_scout_ids
        self.node_count = plan.id_limit

    @property
    def frame_time_s(self) -> float:
        return self.frame_bytes / self.bytes_per_s

    @property
    def has_one_shared_channel(self) -> bool:
        return self.plan.radio.shared_channel and self.channel_count == 1

    def charge_authentication(self, frame: bytes) -> None:
        """Charge the hash of the key's block and of `frame`."""
        self.platform.charge_operations(
            _HASH_BLOCK_OPERATIONS * (2 + len(frame) // _HASH_BLOCK_BYTES)
        )

    def is_router(self, node_id: int) -> bool:
        """Return whether `node_id` sends beacons: a tablet, a replica or a relaying scout."""
        return node_id not in self.scout_ids or node_id in self.relaying_scouts

    def get_channel(self, node_id: int) -> int:
        """Return the channel on which `node_id` listens. The tablets have their own.

        So do the scouts if there are enough, since they receive little but need every beacon.
        """
        if self.channel_count == 1 or node_id in self.tablet_ids:
            return TABLET_CHANNEL
        if self.channel_count < _MIN_SPLIT_CHANNEL_COUNT:
            return 1 + node_id % (self.channel_count - 1)
        return 1 if node_id in self.scout_ids else 2 + node_id % (self.channel_count - 2)
