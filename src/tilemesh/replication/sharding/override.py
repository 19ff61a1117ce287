"""The operator's override from the replicas' disks, as `tilemesh recover` makes it.

The override is a record on the disk of the member with the most recent log. When that replica
finds it, it makes itself the only voter, and then recruits new members and witnesses.
"""

import sqlite3
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.messages import Configuration
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage import store


@dataclass(frozen=True)
class ShardDiagnosis:
    shard: int
    members: tuple[int, ...]
    gone: tuple[int, ...]
    """Voters without a disk."""
    empty: tuple[int, ...]
    """Voters that have lost the shard's state."""
    survivor: int | None
    """The member with the most recent log, else any replica with a part of it, else None."""
    last_index: int
    voter_count: int

    @property
    def lost_count(self) -> int:
        return len(self.gone) + len(self.empty)

    @property
    def may_be_stalled(self) -> bool:
        """Whether no majority is left, or one member, which cannot lead once it has restarted."""
        lost_members = {*self.gone, *self.empty}.intersection(self.members)
        return len(lost_members) > 1 or 2 * self.lost_count >= self.voter_count


class _Copy(NamedTuple):
    log_end: tuple[int, int]
    record: store.ShardRecord | None
    """None if it is missing, or if it or the log is damaged."""


def diagnose_shard(
    plan: MissionPlan, shard: int, databases: Mapping[int, sqlite3.Connection]
) -> ShardDiagnosis:
    """`databases` holds the disk of every replica that still exists, by node id."""
    copies = {replica: _read_copy(database, shard) for replica, database in databases.items()}
    records = {replica: copy.record for replica, copy in copies.items() if copy.record}
    configuration: Configuration = max(
        [
            plan_shards(plan).create_configuration(shard),
            *(r.configuration for r in records.values()),
        ],
        key=lambda each: each.version,
    )
    gone = tuple(voter.node_id for voter in configuration.voters if voter.node_id not in copies)
    intact = {(replica, record.copy_id) for replica, record in records.items()}
    empty = tuple(
        voter.node_id
        for voter in configuration.voters
        if voter.node_id in copies and (voter.node_id, voter.copy_id) not in intact
    )
    survivor = max(
        (r for r, copy in copies.items() if r in configuration.members or copy.log_end[1]),
        key=lambda r: (copies[r].log_end, r not in empty, r in configuration.members),
        default=None,
    )
    last_index = 0 if survivor is None else copies[survivor].log_end[1]
    return ShardDiagnosis(
        shard, configuration.members, gone, empty, survivor, last_index, len(configuration.voters)
    )


def write_override(database: sqlite3.Connection, shard: int) -> None:
    """Write the override to the survivor's database. The caller commits."""
    if not store.is_initialized(database):
        store.create_tables(database)
    record = store.SHARDS.read(database, shard, 0)
    store.OVERRIDES.write(database, shard, 0, store.Override(record.applied_index if record else 0))


def pop_override(database: sqlite3.Connection, shard: int, applied_index: int) -> bool:
    """Consume the override. It is void if the shard has made progress since it was written."""
    override = store.OVERRIDES.read(database, shard, 0)
    if override is None:
        return False
    store.OVERRIDES.delete(database, shard, 0)
    return override.applied_index == applied_index


def _read_copy(database: sqlite3.Connection, shard: int) -> _Copy:
    """A damaged log counts up to its first corrupt entry."""
    log_end = (0, 0)
    try:
        if shard not in store.list_shards(database):
            return _Copy(log_end, None)
        for index, entry in store.read_entries(database, shard):
            log_end = (entry.term, index)
        return _Copy(log_end, store.read_shard_record(database, shard))
    except (sqlite3.DatabaseError, UnicodeDecodeError):
        return _Copy(log_end, None)
