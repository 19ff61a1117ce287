"""The tablet's part in consensus: it is a witness of the shards that have too few replicas.

It stores one record per shard in its own database, and never an entry.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Final

import msgspec

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import Disk, Platform
from tilemesh.protocol.messages import Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.group import Group
from tilemesh.replication.raft.log import DivergedLogError, Log
from tilemesh.replication.raft.messages import (
    Configuration,
    Entry,
    GroupMessage,
    Incarnation,
)
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.records import CorruptRecordError, RecordTable
from tilemesh.replication.validation import is_valid_peer_message
from tilemesh.replication.wire import DiskFailure


class WitnessRecord(msgspec.Struct, array_like=True):
    configuration: Configuration
    term: int = 0
    copy_id: int = 0
    nonce: int = 0
    applied_index: int = 0


VOTES: Final = RecordTable("votes", "shard", "slot", WitnessRecord)


def initialize_witness(disk: Disk, node_id: int, plan: MissionPlan) -> None:
    """Create the tablet's records before launch. A missing one never means a new shard."""
    VOTES.create(disk.database)
    for shard in VOTES.list_owners(disk.database):  # Those of an earlier sortie.
        VOTES.delete_from(disk.database, shard)
    placement = plan_shards(plan)
    for shard in placement.list_shards(node_id):
        VOTES.write(disk.database, shard, 0, WitnessRecord(placement.create_configuration(shard)))
    disk.sync()


class _WitnessLog(Log[Submit]):
    """A log that stays empty."""

    record: WitnessRecord
    stores_entries = False

    def __init__(self, context: ReplicaContext, shard: int) -> None:
        super().__init__(shard, context.random)
        self._context = context
        record = None
        with suppress(CorruptRecordError):
            record = VOTES.read(context.database, shard, 0)
        if record and record.configuration.term < context.placement.first_term:
            record = None  # It is of an earlier sortie.
        self.record = record or WitnessRecord(context.placement.create_configuration(shard))
        self.record.term = max(self.record.term, context.placement.first_term)
        self.incarnation = Incarnation(context.node_id, self.record.copy_id, context.nonce)
        self.record.nonce = context.nonce
        if record is None:
            self.renew_copy_id()
        self.save_record()

    def save_record(self) -> None:
        VOTES.write(self._context.database, self.group, 0, self.record)

    def read_entries(
        self, first_index: int, last_index: int
    ) -> Iterator[tuple[int, Entry[Submit]]]:
        return iter(())

    def estimate_entry_bytes(self, entry: Entry[Submit]) -> int:
        return 0

    def _write_entry(self, index: int, entry: Entry[Submit]) -> None:
        raise DivergedLogError(self.group, "the tablet is sent an entry")

    def _delete_entries(self, first_index: int) -> None:
        raise DivergedLogError(self.group, "the tablet has no entry to delete")


class WitnessService:
    """A disk error restarts it from its records, as a crash would. The tablet repairs the disk.

    It shares the connection with the map, so it leaves no write unsynced between two calls.
    """

    def __init__(
        self, node_id: int, plan: MissionPlan, platform: Platform, mesh: Mesh, now: float
    ) -> None:
        self._context = ReplicaContext(node_id, plan, platform, mesh)
        self.groups: dict[int, Group] = {}
        self._is_open = False
        self.poll(now)

    def handle_message(self, now: float, source: int, message: GroupMessage) -> None:
        context, group = self._context, self.groups.get(message.group)
        is_valid = is_valid_peer_message(context, source, message)
        if not (self._is_open and is_valid and source in context.plan.replica_ids):
            return
        context.detector.record_message(now, source, isinstance(message, DiskFailure))
        if isinstance(message, DiskFailure):
            return
        with self._restart_on_error():
            with suppress(DivergedLogError):
                group = group or self._open_group(now, message.group)
                group.handle_message(now, source, message)
                group.advance(now)
            context.flush(now)

    def poll(self, now: float) -> None:
        with self._restart_on_error():
            if not self._is_open:
                self._context.restart_transaction()
                self._open_disk(now)
            for group in self.groups.values():
                group.run_timers(now)
            self._context.flush(now)

    @contextmanager
    def _restart_on_error(self) -> Iterator[None]:
        try:
            yield
        except DATABASE_ERRORS:
            self.groups, self._is_open = {}, False
            self._context.discard_unsynced()

    def _open_disk(self, now: float) -> None:
        context = self._context
        VOTES.create(context.database)
        shards = set(context.placement.list_shards(context.node_id))
        shards.update(VOTES.list_owners(context.database))
        for shard in sorted(shards.intersection(range(len(context.placement.members)))):
            self._open_group(now, shard)
        context.flush(now)
        self._is_open = True

    def _open_group(self, now: float, shard: int) -> Group:
        self.groups[shard] = Group(self._context, _WitnessLog(self._context, shard), now)
        return self.groups[shard]
