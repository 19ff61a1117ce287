"""Loads every replica's log and stored tiles, and every tablet's archive, grouped by tile."""

import sqlite3
import zlib
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field, replace
from typing import Final, Self

import msgspec

from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.protocol.messages import DeltaId, Quality, Submit
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import TileCheckpoint
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage import archives, store
from tilemesh.runtime.archive_files import read_archives, read_checkpoint
from tilemesh.runtime.lost_logs import open_lost_logs
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_REPLICAS_PER_TASK: Final = 4


class CheckpointState(Submit, frozen=True, tag=0):
    """Stands for the first version of a tile in a later sortie. `payload` is its snapshot."""


_FirstStates = Mapping[int, Sequence[CheckpointState]]
"""By shard."""


@dataclass
class TileLog:
    """What one replica holds of one tile."""

    submits: list[Submit] = field(default_factory=list)
    """In log order, including refused and uncommitted entries."""
    committed_count: int = 0
    """How many of `submits` the replica has processed."""
    log_end: tuple[int, int] = (0, 0)
    """The term and the index of the last entry in the shard's log."""
    stored: store.StoredTile | None = None
    shard: int = 0
    epoch_starts: dict[int, int] = field(default_factory=lambda: {0: 0})
    """For each epoch of the shard's log, how many of `submits` precede it."""
    applied_epoch: int = 0
    is_on_tablet: bool = False
    """An archive stores no tile, and does not count as one of a delta's two copies."""


@dataclass
class ReplicaLogs:
    tiles: dict[int, dict[str, TileLog]] = field(default_factory=lambda: defaultdict(dict))
    """By tile, then by replica name."""
    archives: dict[int, list[TileLog]] = field(default_factory=lambda: defaultdict(list))
    """By tile."""
    lost_logs: dict[int, list[TileLog]] = field(default_factory=lambda: defaultdict(list))
    """By tile, those of `runtime.lost_logs` that go beyond every archive."""
    epochs: Counter[int] = field(default_factory=Counter)
    """By shard, the highest that a replica has applied."""
    past_members: dict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    """By shard, the node ids that have been in sync. Disks of version 2 name none."""
    rebuilding: set[tuple[str, int]] = field(default_factory=set)
    """(replica, shard) pairs in which the replica has lost its state and not yet caught up."""
    replica_count: int = 0
    archive_names: set[str] = field(default_factory=set)
    checkpoint: dict[int, TileCheckpoint] = field(default_factory=dict)
    """By tile."""
    errors: dict[str, str] = field(default_factory=dict)
    """By replica name, for each disk that cannot be read."""

    def merge_logs(self, other: Self) -> None:
        """Add the logs of other replicas."""
        for tile, tile_logs in other.tiles.items():
            self.tiles[tile].update(tile_logs)
        for shard, node_ids in other.past_members.items():
            self.past_members[shard] |= node_ids
        self.rebuilding |= other.rebuilding
        self.replica_count += other.replica_count
        self.errors |= other.errors
        self.epochs |= other.epochs
        for tile, archived_logs in other.archives.items():
            self.archives[tile] += archived_logs

    def list_submits(self) -> list[Submit]:
        submits = (s for logs in self.tiles.values() for log in logs.values() for s in log.submits)
        return [submit for submit in submits if not isinstance(submit, CheckpointState)]

    def split_logs(self, tile: int) -> tuple[dict[str, TileLog], list[TileLog]]:
        """Return the current logs of `tile` by replica name, and the superseded ones."""
        current, superseded = {}, list(self.archives.get(tile, ()))
        for name, log in self.tiles.get(tile, {}).items():
            if self.epochs[log.shard] in (log.applied_epoch, max(log.epoch_starts)):
                current[name] = log
            else:
                superseded.append(log)
        return current, superseded


def list_replica_disks(directory: RunDirectory, plan: MissionPlan) -> list[str]:
    """Return the names of the replicas that have a disk, damaged or not.

    Raises `ScenarioError` if a later release wrote a disk, or if no disk has a known format.
    """
    all_names = plan.list_names(plan.replica_ids)
    names = [name for name in all_names if directory.get_database_path(name).exists()]
    unknown_count = 0
    for name in names:
        try:
            with closing(directory.open_database(name)) as database:
                store.is_initialized(database)
        except (store.LaterFormatError, sqlite3.DatabaseError) as error:
            unknown_count += isinstance(error, store.UnknownFormatError)
            if isinstance(error, store.LaterFormatError) or unknown_count == len(names):
                raise ScenarioError(f"{directory.get_database_path(name)}: {error}") from error
    return names


def read_replica_logs(directory: RunDirectory, plan: MissionPlan) -> ReplicaLogs:
    """`plan` is that of one sortie."""
    existing_names = list_replica_disks(directory, plan)
    logs, states = ReplicaLogs(checkpoint=read_checkpoint(directory, plan)), defaultdict(list)
    for tile, record in logs.checkpoint.items():
        if snapshot := record.snapshot:
            state = CheckpointState(
                DeltaId(TABLET_ID, tile, 0), tile, 0, Quality.FULL, 0, 0, snapshot
            )
            states[plan_shards(plan).tile_shards[tile]].append(state)
            # A tablet shows this version even if its shard never starts.
            logs.archives[tile].append(TileLog([state], epoch_starts={plan.sortie.first_epoch: 0}))
    for disk_logs in map_in_workers(
        lambda name: _read_replica(directory, name, states),
        existing_names,
        chunk_size=_REPLICAS_PER_TASK,
    ):
        logs.merge_logs(disk_logs)
    tablet_archives = read_archives(directory, plan)
    for name, archive in tablet_archives.items():
        logs.merge_logs(_group_archive(name, archive, states))
        logs.archive_names.add(name)
    for shard, tree in open_lost_logs(directory, plan).trees.items():
        trees = [item.trees[shard] for item in tablet_archives.values() if shard in item.trees]
        for end in (*tree.list_committed_ends(), tree.end):
            if not any(other.has_position(end) for other in trees):
                entries = list(enumerate(tree.list_entries(end), 1))
                for tile, tile_log in _group_entries(shard, entries, 0, states).items():
                    logs.lost_logs[tile].append(tile_log)
    return logs


def _group_archive(name: str, archive: Archive, states: _FirstStates) -> ReplicaLogs:
    """A branch that a leader of the same epoch has replaced was never committed, and is omitted."""
    logs = ReplicaLogs()
    for shard, tree in archive.trees.items():
        branches = [(list(enumerate(log.entries, 1)), log.commit_index) for log in tree.list_logs()]
        (entries, commit_index), *other_branches = branches
        logs.epochs[shard] = _find_last_epoch(entries[:commit_index])
        for tile, tile_log in _group_entries(shard, entries, commit_index, states).items():
            logs.tiles[tile][name] = replace(tile_log, is_on_tablet=True)
        for other_entries, _ in other_branches:
            if _find_last_epoch(other_entries) < _find_last_epoch(entries):
                for tile, tile_log in _group_entries(shard, other_entries, 0, states).items():
                    logs.archives[tile].append(tile_log)
    return logs


def _read_replica(directory: RunDirectory, name: str, states: _FirstStates) -> ReplicaLogs:
    logs = ReplicaLogs()
    try:
        with closing(directory.open_database(name)) as database:
            tile_logs = _read_disk(database, name, logs, states)
    except (sqlite3.DatabaseError, UnicodeDecodeError, msgspec.DecodeError, zlib.error) as error:
        logs.errors[name] = f"the disk of {name} cannot be read: {error}"
        return logs
    logs.replica_count = 1
    for tile, tile_log in tile_logs.items():
        logs.tiles[tile][name] = tile_log
    return logs


def _find_last_epoch(entries: list[tuple[int, Entry[Submit]]]) -> int:
    return get_term_epoch(entries[-1][1].term) if entries else 0


def _group_entries(
    shard: int, entries: list[tuple[int, Entry[Submit]]], applied_index: int, states: _FirstStates
) -> dict[int, TileLog]:
    first_entries = [
        (1, Entry[Submit](e.term, s)) for _, e in entries[:1] for s in states.get(shard, ())
    ]
    epoch, applied_epoch = 0, _find_last_epoch(entries[:applied_index])
    tile_logs = {
        tile: TileLog(
            log_end=(entries[-1][1].term, len(entries)), shard=shard, applied_epoch=applied_epoch
        )
        for tile in {entry.command.tile for _, entry in first_entries + entries if entry.command}
    }
    for index, entry in first_entries + entries:
        if get_term_epoch(entry.term) != epoch:
            epoch = get_term_epoch(entry.term)
            for tile_log in tile_logs.values():
                tile_log.epoch_starts[epoch] = len(tile_log.submits)
        if entry.command:
            tile_log = tile_logs[entry.command.tile]
            tile_log.submits.append(entry.command)
            tile_log.committed_count += index <= applied_index
    return tile_logs


def _read_disk(
    database: sqlite3.Connection, name: str, logs: ReplicaLogs, states: _FirstStates
) -> dict[int, TileLog]:
    tile_logs: dict[int, TileLog] = defaultdict(TileLog)
    for shard in store.list_shards(database):
        record = store.read_shard_record(database, shard)
        if record.has_lost_state:
            logs.rebuilding.add((name, shard))
        logs.past_members[shard].update(record.past_members)
        entries = list(store.read_entries(database, shard))
        tile_logs.update(_group_entries(shard, entries, record.applied_index, states))
        logs.epochs[shard] = _find_last_epoch(entries[: record.applied_index])
        for key in archives.list_archives(database, shard):
            entries = list(archives.read_intact_entries(database, key))
            for tile, tile_log in _group_entries(shard, entries, 0, states).items():
                logs.archives[tile].append(tile_log)
    for stored in store.read_tiles(database):
        tile_logs[stored.tile].stored = stored
    return tile_logs
