"""Tells from the replicas' disks whether a shard can heal, and which survivor could recover it."""

import sqlite3
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from tilemesh.protocol.messages import DeltaId, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import Configuration, Entry, Incarnation
from tilemesh.replication.raft.voter_selection import has_several_hosts
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage import archives, store
from tilemesh.replication.wire import CopyReport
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
    """The member with the most recent log, else any replica with a part of it, else None.

    If a tablet has archived the log, a witness is enough.
    """
    survivor_report: CopyReport | None
    """What the boot that last wrote its disk would report without a leader; None if damaged."""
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
    record: store.ShardRecord | WitnessRecord | None = None
    """None if it is missing or damaged."""
    is_intact: bool = False
    """The record and the whole log can be read."""
    has_archive: bool = False

    @property
    def has_entries(self) -> bool:
        return self.has_archive or len(self.terms) > 1

    @property
    def log_end(self) -> tuple[int, int]:
        return self.terms[-1], len(self.terms) - 1

    def get_incarnation(self, node_id: int) -> Incarnation:
        """Return that of the last start, or one that matches no voter if the copy is damaged."""
        if self.record and self.is_intact:
            return Incarnation(node_id, self.record.copy_id, self.record.nonce)
        return Incarnation(node_id, -1, 0)

    def create_report(self, node_id: int, shard: int) -> CopyReport | None:
        if self.record is None:
            return None
        sender = Incarnation(node_id, self.record.copy_id, self.record.nonce)
        return CopyReport(shard, sender, self.record.configuration, self.log_end, has_leader=False)


def diagnose_shard(
    plan: MissionPlan,
    shard: int,
    databases: Mapping[int, sqlite3.Connection],
    unread_ids: Collection[int] = (),
    is_archived: bool = False,
) -> ShardDiagnosis:
    """`databases` holds the disk of every node that still exists, except `unread_ids`, by id."""
    copies = {n: _read_copy(plan, n, database, shard) for n, database in databases.items()}
    configuration: Configuration = max(
        [
            plan_shards(plan).create_configuration(shard),
            *(copy.record.configuration for copy in copies.values() if copy.record),
        ],
        key=lambda each: (each.version, not each.previous_voters),
    )
    responders = {node_id: copy.get_incarnation(node_id) for node_id, copy in copies.items()}
    participants = reversed(configuration.list_participants())
    unread = {node.node_id: node for node in participants if node.node_id in unread_ids}
    responders |= unread
    present = [voter for voter in configuration.voters if voter.node_id in copies]
    intact = [voter for voter in present if quorum.is_intact(voter, responders[voter.node_id])]
    empty = tuple(voter.node_id for voter in present if voter not in intact)
    candidates = [r for r, c in copies.items() if r in configuration.members or c.has_entries]
    if is_archived and not candidates:
        candidates = [r for r, copy in copies.items() if copy.record and r in plan.replica_ids]
    survivor = max(
        candidates,
        key=lambda r: (copies[r].log_end, r not in empty, r in configuration.members),
        default=None,
    )
    has_quorum = quorum.is_quorum(configuration, responders.values(), ())
    may_be_old = has_quorum and not quorum.is_quorum(
        configuration, responders.values(), plan.replica_ids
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
        survivor_report=copies[survivor].create_report(survivor, shard)
        if survivor is not None
        else None,
        last_index=0 if survivor is None else copies[survivor].log_end[1],
        voter_count=len(configuration.voters),
        has_quorum=has_quorum,
        has_complete_log=not may_be_old and _has_complete_log(configuration, copies, responders),
        lacks_second_host=lacks_second_host(plan, configuration, {*databases, *unread_ids}),
    )


def lacks_second_host(plan: MissionPlan, configuration: Configuration, live_ids: Set[int]) -> bool:
    """Return whether `live_ids` could store two copies, but may not until a recovery."""
    replica_ids, in_sync = live_ids - set(plan.tablet_ids), configuration.in_sync
    needs_two_hosts = has_several_hosts(plan, in_sync or plan.replica_ids)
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


def has_free_epoch(plan: MissionPlan, known_epoch: int) -> bool:
    """Return whether every replica can begin an epoch after `known_epoch`."""
    return known_epoch + len(plan.replica_ids) < plan.epoch_limit


def list_restorable_ids(databases: Iterable[sqlite3.Connection], shard: int) -> set[DeltaId]:
    """Return the deltas that a log or an archive holds before its first corrupt entry.

    A log does not restore a delta that was withdrawn after its last epoch.
    """
    copy_epochs, withdrawal_epochs = Counter[DeltaId](), Counter[DeltaId]()
    for entries in _read_logs(databases, shard):
        for term, submit in ((entry.term, entry.command) for entry in entries if entry.command):
            epochs = copy_epochs if submit.payload else withdrawal_epochs
            epoch = get_term_epoch(entries[-1].term if submit.payload else term)
            epochs[submit.delta_id] = max(epoch, epochs[submit.delta_id])
    return {delta for delta, epoch in copy_epochs.items() if epoch >= withdrawal_epochs[delta]}


def _read_logs(
    databases: Iterable[sqlite3.Connection], shard: int
) -> Iterator[list[Entry[Submit]]]:
    for database in databases:
        with suppress(sqlite3.Error, UnicodeDecodeError):
            for key in (shard, *archives.list_archives(database, shard)):
                entries: list[Entry[Submit]] = []
                with suppress(sqlite3.Error, UnicodeDecodeError):
                    entries.extend(entry for _, entry in store.read_entries(database, key))
                yield entries


def _read_copy(plan: MissionPlan, node_id: int, database: sqlite3.Connection, shard: int) -> _Copy:
    """A damaged log counts up to its first corrupt entry."""
    terms, record = [0], None
    with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
        if node_id in plan.tablet_ids:
            return _Copy(terms, VOTES.read(database, shard, 0), is_intact=True)
        if shard in store.list_shards(database):
            with suppress(sqlite3.DatabaseError):
                record = store.read_shard_record(database, shard)
            terms.extend(entry.term for _, entry in store.read_entries(database, shard))
            return _Copy(terms, record, True, bool(archives.list_archives(database, shard)))
    return _Copy(terms, record)
