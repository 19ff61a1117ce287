"""What a group needs from the replica that runs it."""

from collections import Counter
from collections.abc import Hashable, Sequence
from random import Random
from typing import Any, Protocol

from tilemesh.network.mesh import Mesh
from tilemesh.network.requests import RequestTimers
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.failure_detector import FailureDetector
from tilemesh.replication.raft.messages import Append


class Host(Protocol):
    """No message leaves before the writes that preceded it are synced."""

    node_id: int
    plan: MissionPlan
    flash_bytes_per_log_byte: float
    """As measured on this replica's own disk."""
    mesh: Mesh
    timers: RequestTimers
    detector: FailureDetector
    random: Random
    counters: Counter[str]
    can_store: bool
    is_flash_low: bool
    single_copy_s: float
    """When a group that this replica leads last lacked a second copy."""

    def get_floor(self) -> int: ...

    def measure_free_bytes(self) -> int: ...

    def is_radio_busy(self) -> bool: ...

    def send_message(
        self,
        destination: int,
        message: Message,
        traffic_class: TrafficClass = ...,
        *,
        key: Hashable | None = ...,
        priority: int = ...,
    ) -> None: ...

    def send_append(
        self, destinations: Sequence[int], append: Append[Any], traffic_class: TrafficClass
    ) -> None: ...
