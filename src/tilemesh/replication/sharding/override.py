"""The operator's override for a shard that has lost its majority.

The override is a record on the disk of the member with the most recent log. When that replica
finds it, it declares its whole log committed and leads the new members without an election.
"""

import sqlite3
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.sharding.placement import plan_shards, rank_replacements
from tilemesh.replication.storage import store
from tilemesh.replication.wire import MembershipChange


@dataclass(frozen=True)
class ShardDiagnosis:
    shard: int
    members: tuple[int, ...]
    gone: tuple[int, ...]
    """Members without a disk."""
    empty: tuple[int, ...]
    """Members that have lost the shard's state and not caught up."""
    survivor: int | None
    """The member with the most recent log; None if all are gone."""
    last_index: int
    new_members: tuple[int, ...]

    @property
    def lost_count(self) -> int:
        return len(self.gone) + len(self.empty)


class _Copy(NamedTuple):
    last_term: int
    last_index: int
    is_intact: bool
    members: tuple[int, ...]


def diagnose_shard(
    plan: MissionPlan, shard: int, databases: Mapping[int, sqlite3.Connection]
) -> ShardDiagnosis:
    """`databases` holds the disk of every replica that still exists, by node id."""
    initial_members = plan_shards(plan).members[shard]
    copies = {r: _read_copy(database, shard, initial_members) for r, database in databases.items()}
    members = max(copies.values()).members if copies else initial_members
    present = tuple(member for member in members if member in copies)
    survivor = max(present, key=copies.__getitem__, default=None)
    gone = tuple(member for member in members if member not in copies)
    # Without a spare replica, a member that is gone stays listed, so a quorum remains two.
    spares = [replica for replica in rank_replacements(plan, present, shard) if replica in copies]
    return ShardDiagnosis(
        shard,
        members,
        gone,
        tuple(member for member in present if not copies[member].is_intact),
        survivor,
        0 if survivor is None else copies[survivor].last_index,
        (*present, *spares, *gone)[: len(members)],
    )


def write_override(database: sqlite3.Connection, diagnosis: ShardDiagnosis) -> None:
    """Write the override to the survivor's database. The caller commits."""
    if not store.is_initialized(database):
        store.create_tables(database)
    record = store.SHARDS.read(database, diagnosis.shard, 0)
    override = store.Override(diagnosis.new_members, record.applied_index if record else 0)
    store.OVERRIDES.write(database, diagnosis.shard, 0, override)


def pop_override(
    database: sqlite3.Connection, shard: int, applied_index: int
) -> MembershipChange | None:
    """Consume the override. It is void if the shard has made progress since it was written."""
    override = store.OVERRIDES.read(database, shard, 0)
    if override is None:
        return None
    store.OVERRIDES.delete(database, shard, 0)
    is_current = override.applied_index == applied_index
    return MembershipChange(override.members, is_forced=True) if is_current else None


def _read_copy(database: sqlite3.Connection, shard: int, members: tuple[int, ...]) -> _Copy:
    """A damaged log counts up to its first corrupt entry."""
    last_term = last_index = 0
    try:
        if shard not in store.list_shards(database):
            return _Copy(0, 0, False, members)
        for index, entry in store.read_entries(database, shard):
            last_term, last_index = entry.term, index
            if isinstance(entry.command, MembershipChange):
                members = entry.command.members
        is_intact = not store.read_shard_record(database, shard).has_lost_state
    except (sqlite3.DatabaseError, UnicodeDecodeError):
        is_intact = False
    return _Copy(last_term, last_index, is_intact, members)
