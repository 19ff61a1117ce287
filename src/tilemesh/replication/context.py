"""The resources that all shards of one replica share."""

import math
import sqlite3
from collections import Counter
from collections.abc import Hashable, Sequence
from contextlib import suppress
from typing import Final, NamedTuple

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import Platform, TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.replication.raft.peers import Peers
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.wire import encode_message

_BUSY_LOAD: Final = 0.4
_MAX_LAUNCH_RADIUS_M: Final = 2.0


class _Outgoing(NamedTuple):
    destinations: Sequence[int]
    payload: bytes
    traffic_class: TrafficClass
    key: Hashable | None
    priority: int


class ReplicaContext:
    """Messages wait here until `flush` has synced the writes that preceded them."""

    def __init__(
        self, node_id: int, plan: MissionPlan, platform: Platform, mesh: Mesh, now: float
    ) -> None:
        self.node_id = node_id
        self.plan = plan
        self.placement = plan_shards(plan)
        self.mesh = mesh
        self.random = platform.random
        self.peers = Peers(plan, mesh, now)
        self.nonce = platform.boot_id
        self.counters: Counter[str] = Counter()
        self.led_count = 1
        """How many shards this replica leads; at least 1."""
        self.learners: dict[int, int] = {}
        """By shard, the replicas to which this one is copying a log."""
        self.repair_count = 0
        """For how many shards this replica is sending, receiving or applying a long catch-up."""
        self.transfer_s = -math.inf
        """When this replica last began to hand over a shard."""
        self.peak_writer_count = 0
        self.longest_wait_s = 0.0
        self._disk = platform.disk
        self._get_position = platform.get_position
        flight_m = math.dist(plan.stations[TABLET_ID].position, plan.stations[node_id].position)
        self._launch_radius_m = min(flight_m / 3, _MAX_LAUNCH_RADIUS_M)
        self._outbox: list[_Outgoing] = []
        self._synced_change_count = -1

    @property
    def database(self) -> sqlite3.Connection:
        return self._disk.database

    def get_activation_s(self, replica: int) -> float:
        """Return when `replica` should have landed. Only timers depend on this."""
        return self.plan.stations[replica].landing_s

    def is_radio_busy(self) -> bool:
        """While this holds, a `poll` does one apply or one grant: about one frame's air time.

        A computing node starts no frame, and sends at most one between two polls.
        """
        return self.mesh.get_load() > _BUSY_LOAD

    def is_at_launch_point(self) -> bool:
        return self._measure_launch_distance() < self._launch_radius_m

    def has_departed(self) -> bool:
        """A replica takes part in no shard until this holds, and never flies back."""
        return self._measure_launch_distance() >= 2 * self._launch_radius_m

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
        self._outbox.append(_Outgoing((destination,), payload, traffic_class, key, priority))

    def multicast_message(
        self, destinations: Sequence[int], message: Message, traffic_class: TrafficClass
    ) -> None:
        self._outbox.append(
            _Outgoing(destinations, encode_message(message), traffic_class, None, 0)
        )

    def flush(self, now: float) -> None:
        """Sync, then send. If the sync raises `sqlite3.Error`, nothing is sent."""
        change_count = self.database.total_changes
        if change_count != self._synced_change_count:
            self.sync_disk()
            self._synced_change_count = change_count
        outbox, self._outbox = self._outbox, []
        for outgoing in outbox:
            self._transmit(now, outgoing)

    def sync_disk(self) -> None:
        self._disk.sync()

    def discard_unsynced(self) -> None:
        """Drop the writes and messages since the last `flush`, as a crash would."""
        self._outbox.clear()
        self._synced_change_count = -1  # A quarantine may replace the connection.
        self.nonce = self.random.getrandbits(32)
        with suppress(sqlite3.Error):  # `restart_transaction` tries again.
            self.database.rollback()

    def restart_transaction(self) -> None:
        self.database.rollback()
        self._disk.sync()

    def _measure_launch_distance(self) -> float:
        return math.dist(self._get_position(), self.plan.stations[TABLET_ID].position)

    def _transmit(self, now: float, outgoing: _Outgoing) -> None:
        destinations = []
        for destination in outgoing.destinations:
            if 0 < destination <= self.plan.replica_count:
                if now < self.get_activation_s(destination):
                    continue
                self.peers[destination].sent_s = now
            destinations.append(destination)
        _, payload, traffic_class, key, priority = outgoing
        if len(destinations) == 1:
            self.mesh.send(now, destinations[0], payload, traffic_class, key=key, priority=priority)
        elif destinations:
            self.mesh.multicast(now, destinations, payload, traffic_class)
