"""The operator's override from the replicas' disks, as `tilemesh recover` makes it.

The override is a record on the disk of the member with the most recent log. When that replica
finds it, it makes itself the only voter, and then recruits new members and witnesses.
"""

import sqlite3
from collections.abc import Collection, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.versions import EPOCH_COUNT
from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.epochs import get_term_epoch, is_own_epoch
from tilemesh.replication.raft.messages import Configuration, Incarnation
from tilemesh.replication.raft.voter_selection import has_several_hosts
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage import archives, store
from tilemesh.replication.witness import VOTES, WitnessRecord


@dataclass(frozen=True)
class ShardDiagnosis:
    shard: int
    configuration_version: tuple[int, int]
    members: tuple[int, ...]
    unread: tuple[int, ...]
    """Voters whose disks cannot be read here. They are taken to be unchanged."""
    gone: tuple[int, ...]
    """Voters without a disk."""
    empty: tuple[int, ...]
    """Voters that have lost the shard's state."""
    restarted: tuple[int, ...]
    """Voters that have kept it, but have restarted since the configuration named them."""
    survivor: int | None
    """The member with the most recent log, else any replica with a part of it, else None."""
    last_index: int
    voter_count: int
    has_quorum: bool
    """The remaining voters can decide, once all of them run and reach each other."""
    has_complete_log: bool
    """One of them can prove that its log holds every committed entry."""
    lacks_second_host: bool

    @property
    def lost_count(self) -> int:
        return len(self.gone) + len(self.empty)

    @property
    def is_stalled(self) -> bool:
        return self.lacks_second_host or not (self.has_quorum and self.has_complete_log)


class _Copy(NamedTuple):
    terms: list[int]
    """Of each entry, from index 0."""
    record: store.ShardRecord | WitnessRecord | None
    """None if it is missing, or if it or the log is damaged."""
    has_archive: bool = False
    configuration: Configuration | None = None
    """Of the stored record, even if the log is damaged."""

    @property
    def has_entries(self) -> bool:
        return self.has_archive or len(self.terms) > 1

    @property
    def log_end(self) -> tuple[int, int]:
        return self.terms[-1], len(self.terms) - 1


def diagnose_shard(
    plan: MissionPlan,
    shard: int,
    databases: Mapping[int, sqlite3.Connection],
    unread_ids: Collection[int] = (),
) -> ShardDiagnosis:
    """`databases` holds the disk of every node that still exists, except `unread_ids`, by id."""
    copies = {n: _read_copy(n, database, shard) for n, database in databases.items()}
    configuration: Configuration = max(
        [
            plan_shards(plan).create_configuration(shard),
            *(copy.configuration for copy in copies.values() if copy.configuration),
        ],
        key=lambda each: (each.version, not each.previous_voters),
    )
    responders = {
        n: Incarnation(n, c.record.copy_id, c.record.nonce) if c.record else Incarnation(n, -1, 0)
        for n, c in copies.items()
    }
    participants = reversed(configuration.list_participants())
    unread = {node.node_id: node for node in participants if node.node_id in unread_ids}
    responders |= unread
    present = [voter for voter in configuration.voters if voter.node_id in copies]
    intact = [voter for voter in present if quorum.is_intact(voter, responders[voter.node_id])]
    empty = tuple(voter.node_id for voter in present if voter not in intact)
    survivor = max(
        (r for r, copy in copies.items() if r in configuration.members or copy.has_entries),
        key=lambda r: (copies[r].log_end, r not in empty, r in configuration.members),
        default=None,
    )
    return ShardDiagnosis(
        shard,
        configuration.version,
        configuration.members,
        unread=tuple(unread),
        gone=tuple(v.node_id for v in configuration.voters if v.node_id not in responders),
        empty=empty,
        restarted=tuple(voter.node_id for voter in intact if voter != responders[voter.node_id]),
        survivor=survivor,
        last_index=0 if survivor is None else copies[survivor].log_end[1],
        voter_count=len(configuration.voters),
        has_quorum=quorum.is_quorum(configuration, responders.values()),
        has_complete_log=_has_complete_log(configuration, copies, responders),
        lacks_second_host=lacks_second_host(plan, configuration, {*databases, *unread_ids}),
    )


def lacks_second_host(plan: MissionPlan, configuration: Configuration, live_ids: Set[int]) -> bool:
    """Return whether `live_ids` could store two copies, but may not until a recovery."""
    replica_ids, in_sync = live_ids - {TABLET_ID}, configuration.in_sync
    needs_two_hosts = has_several_hosts(plan, in_sync or range(1, plan.replica_count + 1))
    return needs_two_hosts and len(replica_ids) > 1 and not has_several_hosts(plan, replica_ids)


def _has_complete_log(
    configuration: Configuration, copies: Mapping[int, _Copy], responders: Mapping[int, Incarnation]
) -> bool:
    if configuration.sealed_end and any(
        copies[voter.node_id].terms[configuration.sealed_end[1] :][:1]
        == [configuration.sealed_end[0]]
        for voter in configuration.voters
        if voter.node_id in copies
    ):
        return True
    in_sync = configuration.list_in_sync_voters()
    are_intact = [
        quorum.is_intact(v, responders[v.node_id]) for v in in_sync if v.node_id in copies
    ]
    return (
        not in_sync
        or any(responders.get(voter.node_id) == voter for voter in in_sync)
        or (
            len(are_intact) == len(in_sync)
            and any(are_intact)
            and quorum.has_current_disk(are_intact, len(in_sync))
        )
    )


def has_free_epochs(plan: MissionPlan, diagnosis: ShardDiagnosis, client_epoch: int) -> bool:
    """Return whether the survivor can skip the epochs that it must, and then begin its own."""
    known_epoch = max(client_epoch, get_term_epoch(diagnosis.configuration_version[0]))
    return known_epoch + 3 * plan.replica_count < EPOCH_COUNT


def write_override(
    database: sqlite3.Connection,
    diagnosis: ShardDiagnosis,
    client_epoch: int = 0,
    *,
    is_running: bool = True,
    token: int | None = None,
    written_s: float | None = None,
) -> None:
    """Write the override to the survivor's database. The caller commits."""
    if not store.is_initialized(database):
        store.create_tables(database)
    record = store.SHARDS.read(database, diagnosis.shard, 0) or store.ShardRecord()
    version = diagnosis.configuration_version
    known_epoch = max(client_epoch, get_term_epoch(version[0]))
    nonce = record.nonce if is_running else None
    is_state_lost = record.applied_index == store.UNKNOWN_APPLIED_INDEX
    applied_index = diagnosis.last_index if is_state_lost else record.applied_index
    override = store.Override(applied_index, version, known_epoch, nonce, token, written_s)
    store.OVERRIDES.write(database, diagnosis.shard, 0, override)


def is_override_valid(
    override: store.Override,
    node_id: int,
    replica_count: int,
    record: store.ShardRecord,
    *,
    has_heard_leader: bool,
) -> bool:
    """It is void if the shard has applied entries, been repaired or been recovered since.

    A newer configuration shows a repair, or another replica's recovery, only if this boot
    `has_heard_leader`, or of one after the command. Otherwise it may be the last one of the lost
    members, which the command could not read.

    A lower applied index only shows that damaged tiles are being rebuilt.
    """
    if override.nonce != record.nonce:
        return False
    configuration, version = record.configuration, override.configuration_version
    is_repaired = (
        has_heard_leader
        and configuration.version > version
        and configuration.allows_commits
        and configuration.members[0] != node_id
    )
    epoch = get_term_epoch(configuration.term)
    is_own_recovery = epoch > override.known_epoch and is_own_epoch(epoch, node_id, replica_count)
    is_recovered = epoch > get_term_epoch(version[0]) and (has_heard_leader or is_own_recovery)
    return record.applied_index <= override.applied_index and not (is_repaired or is_recovered)


def _read_copy(node_id: int, database: sqlite3.Connection, shard: int) -> _Copy:
    """A damaged log counts up to the first entry that parity cannot rebuild."""
    terms, configuration = [0], None
    with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
        if node_id == TABLET_ID:
            votes = VOTES.read(database, shard, 0)
            return _Copy(terms, votes, configuration=votes.configuration if votes else None)
        if shard in store.list_shards(database):
            with suppress(sqlite3.DatabaseError):
                configuration = store.read_shard_record(database, shard).configuration
            terms.extend(entry.term for entry in store.LOG.scan_repaired(database, shard))
            has_archive = bool(archives.list_archives(database, shard))
            return _Copy(
                terms, store.read_shard_record(database, shard), has_archive, configuration
            )
    return _Copy(terms, None, configuration=configuration)
