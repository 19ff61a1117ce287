"""The resources that all shards of one replica share."""

import math
import sqlite3
from collections import Counter
from collections.abc import Hashable, Sequence
from contextlib import suppress
from typing import Final, NamedTuple

from tilemesh.network.mesh import Mesh
from tilemesh.network.requests import RequestTimers
from tilemesh.protocol.hardware import Platform, TrafficClass
from tilemesh.protocol.messages import Message, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.raft.failure_detector import FailureDetector
from tilemesh.replication.raft.messages import UNKNOWN_FLOOR, Append, Probe, VoteRequest
from tilemesh.replication.raft.voter_selection import has_spare_witnesses
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage import store
from tilemesh.replication.storage.durable_tables import get_redo_writer
from tilemesh.replication.wire import encode_message

_BUSY_LOAD: Final = 0.4
_MAX_FREE_BYTES: Final = 2**32 - 1
_FLOOR_MARGIN_M: Final = 0.1
"""On a level slab, a replica rests about 0.3 m above its floor's level."""
_RESERVE_FLASH_FRACTION: Final = 1 / 16
_MAX_RESERVE_BYTES: Final = 2**20


class _Outgoing(NamedTuple):
    destinations: Sequence[int]
    payload: bytes
    traffic_class: TrafficClass
    key: Hashable | None
    priority: int
    is_request: bool
    """Its group repeats it until it is answered."""


class ReplicaContext:
    """Messages wait here until `flush` has synced the writes that preceded them."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, mesh: Mesh) -> None:
        self.node_id = node_id
        self.plan = plan
        self.placement = plan_shards(plan)
        self.mesh = mesh
        self.random = platform.random
        self.timers = RequestTimers(mesh)
        self.detector = FailureDetector(mesh, self.timers, self.plan.radio)
        self.nonce = platform.boot_id
        self.counters: Counter[str] = Counter()
        self.can_store = True
        self.is_flash_low = False
        """Leaders then send this replica no new delta. It needs the rest of its flash to stay in
        sync and serve reads: for terms, configurations, and the deltas that are on their way.
        """
        self.flash_bytes_per_log_byte = math.inf
        self.single_copy_s = -math.inf
        self.is_memory_low = False
        self.led_count = 1
        """How many shards this replica leads; at least 1."""
        self.restoration_queue: list[int] = []
        """The shards that have deltas to restore; see `Restorer`."""
        self.peak_writer_count = 0
        self.longest_wait_s = 0.0
        self.checkpoint = CheckpointCopy(node_id, plan, platform, mesh)
        self._disk = platform.disk
        self.get_position = platform.get_position
        self.charge_operations = platform.charge_operations
        self._outbox: list[_Outgoing] = []
        self._synced_change_count = -1

    @property
    def database(self) -> sqlite3.Connection:
        return self._disk.database

    def measure_flash_ratio(self, log_bytes: int) -> None:
        """Omit the root pages, which an empty database has too."""
        (root_count,) = self.database.execute("SELECT 1 + count(*) FROM sqlite_schema").fetchone()
        used_bytes = (self._read_pragma("page_count") - root_count) * self._read_pragma("page_size")
        if writer := get_redo_writer(self.database):
            used_bytes += writer.committed_position.offset
        self.flash_bytes_per_log_byte = used_bytes / max(1, log_bytes)

    def _read_pragma(self, name: str) -> int:
        return int(self.database.execute(f"PRAGMA {name}").fetchone()[0])

    def measure_free_bytes(self) -> int:
        return min(store.measure_free_bytes(self.database), _MAX_FREE_BYTES)

    def get_floor(self) -> int:
        """Return `UNKNOWN_FLOOR` if the pose error could put this landed replica on another floor.

        That happens on a sagging slab. A height that equals a level is configured, not measured.
        """
        z = self.get_position()[2]
        offsets_m = (abs(z - level_m) for level_m in self.plan.floor_levels_m[1:])
        if self.mesh.is_landed() and any(0 < offset_m < _FLOOR_MARGIN_M for offset_m in offsets_m):
            return UNKNOWN_FLOOR
        return self.plan.get_floor(z)

    def is_radio_busy(self) -> bool:
        """While this holds, a `poll` does one apply or one grant: about one frame's air time.

        A computing node starts no frame, and sends at most one between two polls.
        """
        return self.mesh.get_load() > _BUSY_LOAD

    def send_message(
        self,
        destination: int,
        message: Message,
        traffic_class: TrafficClass = TrafficClass.CONTROL,
        *,
        key: Hashable | None = None,
        priority: int = 2,
    ) -> None:
        payload = encode_message(message)
        is_request = isinstance(message, Append | Probe | VoteRequest)
        outgoing = _Outgoing((destination,), payload, traffic_class, key, priority, is_request)
        self._outbox.append(outgoing)

    def send_append(
        self, destinations: Sequence[int], append: Append[Submit], traffic_class: TrafficClass
    ) -> None:
        payload = encode_message(append)
        self._outbox.append(_Outgoing(destinations, payload, traffic_class, None, 0, False))

    def flush(self, now: float) -> None:
        """Sync, then send. If the sync raises `sqlite3.Error`, nothing is sent."""
        if self.database.total_changes != self._synced_change_count:
            self.sync_disk()
            self._synced_change_count = self.database.total_changes
        outbox, self._outbox = self._outbox, []
        for outgoing in outbox:
            self._transmit(now, outgoing)

    def sync_disk(self) -> None:
        if flash_bytes := self._disk.flash_bytes:
            # Free pages inside the database do not count, since the redo log cannot use them.
            page_count = self._read_pragma("max_page_count") - self._read_pragma("page_count")
            reserve_bytes = min(_RESERVE_FLASH_FRACTION * flash_bytes, _MAX_RESERVE_BYTES)
            self.is_flash_low = page_count * self._read_pragma("page_size") < reserve_bytes
        self._disk.sync()

    def renew_incarnation(self) -> None:
        self._outbox.clear()
        self._synced_change_count = -1  # A quarantine may replace the connection.
        self.nonce = self.random.getrandbits(32)

    def discard_unsynced(self) -> None:
        """Drop the writes and messages since the last `flush`, as a crash would."""
        self.renew_incarnation()
        with suppress(sqlite3.Error):  # `restart_transaction` tries again.
            self.database.rollback()

    def release_snapshot(self) -> None:
        """End a transaction that has only read, so that the next sees another process's writes."""
        if self.database.total_changes == self._synced_change_count:
            self.database.rollback()
            self.database.execute("BEGIN")

    def restart_transaction(self) -> None:
        self.database.rollback()
        self._disk.sync()

    def _transmit(self, now: float, outgoing: _Outgoing) -> None:
        destinations, payload, traffic_class, key, priority, is_request = outgoing
        is_limited = is_request and has_spare_witnesses(self.plan)
        if is_limited and not self.detector.admit_request(now, destinations[0]):
            return
        if len(destinations) == 1:
            self.mesh.send(now, destinations[0], payload, traffic_class, key=key, priority=priority)
        else:
            self.mesh.multicast(now, destinations, payload, traffic_class)
