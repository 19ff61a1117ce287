"""Reconciles a replica's database with its redo log. Either one rebuilds the other.

Each step reads a bounded part of the files, and a power cut may end any step: the `Checkpoint` in
the database says which of the two is complete.
"""

import itertools
import logging
import math
import sqlite3
from collections import Counter
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from typing import Any, Final

import msgspec

from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage import migration, store
from tilemesh.replication.storage.durable_tables import (
    CHECKPOINT,
    Checkpoint,
    DurableTable,
    Phase,
    RedoConnection,
)
from tilemesh.replication.storage.failures import (
    DATABASE_ERRORS,
    Failure,
    diagnose_failure_in_place,
    drop_page_cache,
    is_full_disk,
    read_schema,
)
from tilemesh.replication.storage.owner import OWNER, create_owner, read_owner
from tilemesh.replication.storage.pages import create_first_page, read_root_pages
from tilemesh.replication.storage.records import CorruptRecordError, create_tag
from tilemesh.replication.storage.redo_log import Change, Frame, Position, RedoFile, RedoWriter

_COMMIT_FLASH_FRACTION: Final = 1 / 64
"""A replay commits after this part of the flash, so that the WAL stays within its eighth."""
_QUARANTINE_FLASH_FRACTION: Final = 1 / 4
"""Damaged files that an intact redo log makes redundant are kept while they take no more."""
_REBUILD_BYTES_PER_REDO_BYTE: Final = 3
"""The redo log and the rebuilt database together."""
_MIN_GARBAGE_BYTES: Final = 65_536
_NO_POSITION: Final = Position(-1)
_ROOT_PAGES_TABLE: Final = "sqlite_schema"
"""Names the frames that list the root pages of an upgraded database, which are not the default."""
_logger = logging.getLogger(__name__)


@dataclass
class _RedoSummary:
    """Of the frames before the first one that shows a hidden deletion."""

    size_bytes: int
    last_frame_end: Position = _NO_POSITION
    last_transaction_end: Position = _NO_POSITION
    """Of the last one without a missing frame. What follows it may be a torn write."""
    last_hole_offset: int = 0
    """Where the last damaged range before `last_transaction_end` ends; 0 if there is none."""
    has_hidden_deletion: bool = False
    is_salvaged: bool = False
    """It ends with the readable records of a damaged database, which may hold more."""
    truncations: list[Frame] = field(default_factory=list)
    """The deletions of ranges, which are as rare as a log's terms."""
    root_pages: dict[str, int] = field(default_factory=dict)

    @property
    def has_frames(self) -> bool:
        return self.last_frame_end != _NO_POSITION

    @property
    def is_intact(self) -> bool:
        return (
            not (self.last_hole_offset or self.is_salvaged)
            and 0 < self.last_transaction_end.offset == self.size_bytes
        )

    def has_deletions_of(self, position: Position) -> bool:
        """Only then may its records be mixed with those of a database at `position`."""
        end = self.last_frame_end
        return end.file_id == position.file_id and end.deletion_count >= position.deletion_count

    def is_truncated(self, frame: Frame, end_offset: int) -> bool:
        """Return whether a truncation before `end_offset` deletes the record of `frame`."""
        change = frame.change
        return any(
            frame.end.offset < end.offset <= end_offset
            and (truncation.table, truncation.owner) == (change.table, change.owner)
            and (isinstance(change.item, bytes) or change.item >= int(truncation.item))
            for _, end, _, _, truncation in self.truncations
        )


class DiskOpener:
    def __init__(
        self, disk: Disk, node_id: int, plan: MissionPlan, nonce: int, counters: Counter[str]
    ) -> None:
        """`nonce` becomes the file id if the redo log is rewritten."""
        self._disk, self._node_id, self._plan = disk, node_id, plan
        self._nonce, self._counters = nonce, counters
        self._flash_bytes = disk.flash_bytes or math.inf
        self._owner = create_owner(plan, node_id)
        self._redo_file = RedoFile(disk.redo_file, self._owner.encode_identity())
        self._tag = create_tag(self._owner.encode_identity())
        self._summary = _RedoSummary(0)

    @property
    def _database(self) -> RedoConnection:
        database = self._disk.database
        assert isinstance(database, RedoConnection)
        database.tag = self._tag  # A quarantine replaces the connection.
        return database

    def run_steps(self) -> Iterator[int]:
        """Yield the bytes of each step. At the end, the database's changes go to the redo log."""
        self._database.redo_writer = None
        yield from self._summarize_frames()
        yield from self._quarantine_damaged_database()
        yield from self._salvage_quarantined_database()
        checkpoint = self._read_checkpoint() or self._create_first_checkpoint()
        migration.upgrade_database(self._disk, self._node_id, self._plan)
        summary, position = self._summary, None
        is_replayable = checkpoint.phase != Phase.REWRITING and summary.has_deletions_of(
            checkpoint.position
        )
        if is_replayable and summary.last_hole_offset > checkpoint.position.offset:
            checkpoint = Checkpoint(checkpoint.position, Phase.REBUILDING)
        if is_replayable:
            position = yield from self._replay_frames(checkpoint)
        if checkpoint.phase == Phase.REBUILDING:
            self._finish_rebuild()
        if position is None or self._needs_compaction():
            yield from self._rewrite_frames()
        else:
            self._write_checkpoint(Checkpoint(position))
            self._redo_file.file.truncate(position.offset)
            self._database.redo_writer = RedoWriter(self._redo_file, position)

    def _summarize_frames(self) -> Iterator[int]:
        summary = self._summary = _RedoSummary(self._redo_file.file.measure_size())
        hole_offset, is_transaction_whole = 0, False
        for frame in self._redo_file.scan_frames():
            expected = (
                summary.last_frame_end if summary.has_frames else Position(frame.start.file_id)
            )
            if frame.start != Position(
                expected.file_id, frame.start.offset, expected.deletion_count
            ):
                summary.has_hidden_deletion = True
                return
            if frame.start != expected:
                hole_offset, is_transaction_whole = frame.start.offset, False
            is_transaction_whole |= frame.is_first
            if frame.is_last and is_transaction_whole:
                summary.last_transaction_end, summary.last_hole_offset = frame.end, hole_offset
            if frame.change.is_range:
                summary.truncations.append(frame)
            if frame.change.table == _ROOT_PAGES_TABLE and frame.change.record:
                summary.root_pages = msgspec.msgpack.decode(frame.change.record)
            summary.last_frame_end = frame.end
            yield frame.end.offset - frame.start.offset

    def _quarantine_damaged_database(self) -> Iterator[int]:
        database = self._database
        try:
            drop_page_cache(database)
            self._check_database(database)
        except DATABASE_ERRORS as error:
            if (
                diagnose_failure_in_place(error, database, self._check_database)
                is not Failure.DAMAGE
            ):
                raise
        else:
            return
        if position := self._find_salvage_position():
            yield from self._salvage_records(database, store.DURABLE_TABLES.values(), position)
        self._disk.quarantine()
        self._counters["quarantines"] += 1

    def _salvage_quarantined_database(self) -> Iterator[int]:
        """The driver has set aside a database whose first page is damaged, before any salvage.

        The file may also be from an earlier incident. If no deletion has followed it, its log
        entries are still right, since only a deletion precedes another value for one.
        """
        summary = self._summary
        is_needed = summary.has_frames and not (summary.is_intact or summary.is_salvaged)
        if not is_needed or summary.has_hidden_deletion or read_schema(self._database):
            return
        yield from self._salvage_through_first_page({})
        if summary.root_pages and not self._summary.is_salvaged:
            yield from self._salvage_through_first_page(summary.root_pages)

    def _salvage_through_first_page(self, root_pages: dict[str, int]) -> Iterator[int]:
        summary, end = self._summary, self._summary.last_frame_end
        first_page = create_first_page((table.schema for table in store.TABLES), root_pages)
        if (damaged := self._disk.open_quarantined(first_page)) is None:
            return
        with closing(damaged):
            position = _NO_POSITION
            with suppress(*DATABASE_ERRORS):
                damaged.execute("PRAGMA cache_size = -32")
                position = (CHECKPOINT.read(damaged, 0, 0) or Checkpoint(position)).position
            if (position.file_id, position.deletion_count) == (end.file_id, end.deletion_count):
                is_current = position.offset >= end.offset
                tables = store.DURABLE_TABLES.values() if is_current else [store.LOG]
                start = Position(end.file_id, summary.size_bytes, end.deletion_count)
                yield from self._salvage_records(damaged, tables, start)

    def _check_database(self, database: sqlite3.Connection) -> None:
        migration.check_database(database)
        if (
            OWNER.schema in read_schema(database)
            and not read_owner(database)
            and store.LOG.list_owners(database)
        ):
            checkpoint = self._read_checkpoint()
            if not (checkpoint and self._summary.has_deletions_of(checkpoint.position)):
                raise CorruptRecordError(
                    "neither the owner record nor the redo log names the owner"
                )

    def _read_checkpoint(self) -> Checkpoint | None:
        if CHECKPOINT.schema not in read_schema(self._database):
            return None
        try:
            return CHECKPOINT.read(self._database, 0, 0)
        except CorruptRecordError:
            return Checkpoint(_NO_POSITION, Phase.REWRITING)

    def _write_checkpoint(self, checkpoint: Checkpoint) -> None:
        CHECKPOINT.write(self._database, 0, 0, checkpoint)
        self._disk.sync()

    def _find_salvage_position(self) -> Position | None:
        """Return where to append a damaged database, if it is this owner's and may add records."""
        summary = self._summary
        with suppress(*DATABASE_ERRORS):
            if not summary.has_frames:
                is_own = (
                    store.is_initialized(self._database)
                    and read_owner(self._database) == self._owner
                )
                return Position(self._nonce, summary.size_bytes) if is_own else None
            checkpoint, end = self._read_checkpoint(), summary.last_frame_end
            if (
                checkpoint
                and not (summary.is_intact and checkpoint.position.offset <= end.offset)
                and not summary.has_hidden_deletion
                and checkpoint.position.file_id == end.file_id
                and checkpoint.position.deletion_count == end.deletion_count
            ):
                return Position(end.file_id, summary.size_bytes, end.deletion_count)
        return None

    def _salvage_records(
        self, damaged: sqlite3.Connection, tables: Iterable[DurableTable[Any]], position: Position
    ) -> Iterator[int]:
        """Append what SQLite can still read of a damaged database, if that fits."""
        writer = RedoWriter(self._redo_file, position)
        changes = (c for table in tables for c in table.salvage_changes(damaged, self._tag))
        try:
            yield from _append_changes(writer, changes)
        except sqlite3.Error as error:
            writer.roll_back()
            if not is_full_disk(error):
                raise
        yield from self._summarize_frames()
        self._summary.is_salvaged = True

    def _create_first_checkpoint(self) -> Checkpoint:
        """The database is empty, has never been started, or is of an earlier release."""
        summary, database = self._summary, self._database
        if summary.size_bytes and not summary.has_frames:  # It may be another mission's.
            self._disk.quarantine_redo_file()
        has_entries = store.is_initialized(database) and store.LOG.list_owners(database)
        if has_entries or not summary.has_frames:
            return Checkpoint(_NO_POSITION, Phase.REWRITING)
        max_bytes = self._flash_bytes - _REBUILD_BYTES_PER_REDO_BYTE * summary.size_bytes
        if summary.is_intact:
            max_bytes = min(max_bytes, _QUARANTINE_FLASH_FRACTION * self._flash_bytes)
        if self._disk.quarantined_bytes > max(0, max_bytes):
            self._disk.delete_quarantined()
        return Checkpoint(Position(summary.last_frame_end.file_id), Phase.REBUILDING)

    def _replay_frames(self, checkpoint: Checkpoint) -> Generator[int, None, Position | None]:
        """Repair the records before the checkpoint, and apply the frames after it.

        Returns the new position, or None if the redo log is damaged.
        """
        summary, database, position = self._summary, self._database, checkpoint.position
        is_rebuilding = checkpoint.phase == Phase.REBUILDING
        end = summary.last_frame_end if is_rebuilding else summary.last_transaction_end
        max_row_ids = {
            n: table.read_max_row_id(database) for n, table in store.DURABLE_TABLES.items()
        }
        repaired_offset = committed_offset = position.offset
        for frame in self._redo_file.scan_frames():
            if frame.end.offset > min(
                max(end.offset, repaired_offset), summary.last_frame_end.offset
            ):
                break
            yield frame.end.offset - frame.start.offset
            if (table := store.DURABLE_TABLES.get(frame.change.table)) is None:
                continue
            if frame.end.offset <= repaired_offset:
                self._repair_record(frame, repaired_offset, max_row_ids[table.name])
                continue
            table.apply_change(database, frame.change)
            position = frame.end
            uncommitted_bytes = position.offset - committed_offset
            if uncommitted_bytes > _COMMIT_FLASH_FRACTION * self._flash_bytes and (
                is_rebuilding or frame.is_last
            ):
                self._write_checkpoint(Checkpoint(position, checkpoint.phase))
                committed_offset = position.offset
        is_intact = position == summary.last_transaction_end and not summary.last_hole_offset
        return position if is_intact and not summary.has_hidden_deletion else None

    def _finish_rebuild(self) -> None:
        """Damage may hide the end of the redo log, so every shard starts with lost state."""
        for shard in store.list_shards(self._database):
            store.mark_state_lost(self._database, shard)
        if self._summary.has_hidden_deletion:  # The later frames stay for a repair by hand.
            self._write_checkpoint(Checkpoint(_NO_POSITION, Phase.REWRITING))
            self._disk.quarantine_redo_file()

    def _repair_record(self, frame: Frame, end_offset: int, max_row_id: int) -> None:
        """A row after `max_row_id` is from an earlier frame, which `frame` supersedes or deletes.

        A lost shard record is not restored: its shard starts as a new copy.
        """
        change, database = frame.change, self._database
        table = store.DURABLE_TABLES[change.table]
        if change.is_range or table is store.SHARDS:
            return
        row_id = table.find_intact_row_id(database, change.owner, change.item)
        is_restored = row_id is not None and row_id > max_row_id
        if change.record is None and is_restored:
            table.apply_change(database, change)
            self._counters["repaired_entries"] -= 1
        elif (
            change.record
            and (row_id is None or is_restored)
            and not self._summary.is_truncated(frame, end_offset)
        ):
            table.apply_change(database, change, row_id=max_row_id + frame.end.offset)
            self._counters["repaired_entries"] += not is_restored

    def _needs_compaction(self) -> bool:
        live_bytes = sum(
            t.estimate_frame_bytes(self._database) for t in store.DURABLE_TABLES.values()
        )
        garbage_bytes = self._summary.size_bytes - live_bytes
        free_bytes = store.measure_free_bytes(self._database)
        return garbage_bytes > min(live_bytes + _MIN_GARBAGE_BYTES, free_bytes)

    def _rewrite_frames(self) -> Iterator[int]:
        database, writer = self._database, RedoWriter(self._redo_file, Position(self._nonce))
        self._write_checkpoint(Checkpoint(writer.committed_position, Phase.REWRITING))
        self._redo_file.file.truncate(0)
        tables = store.DURABLE_TABLES.values()
        changes = (change for table in tables for change in table.scan_changes(database))
        layout = _list_layout_changes(database)  # At both ends, since one hole may hide either.
        try:
            yield from _append_changes(writer, itertools.chain(layout, changes, layout))
        except sqlite3.Error as error:
            writer.roll_back()
            if not is_full_disk(error):
                raise
            _logger.warning("%s has no flash for a redo log, and starts without one.", self._owner)
            self._counters["omitted_redo_logs"] += 1
            return
        self._write_checkpoint(Checkpoint(writer.committed_position))
        # Otherwise a damaged WAL could bring back a checkpoint with the previous file id.
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        database.redo_writer = writer


def _list_layout_changes(database: sqlite3.Connection) -> list[Change]:
    with closing(sqlite3.connect(":memory:")) as default:
        store.create_tables(default)
        is_default = read_root_pages(default) == (root_pages := read_root_pages(database))
    record = msgspec.msgpack.encode(root_pages)
    return [] if is_default else [Change(_ROOT_PAGES_TABLE, 0, 0, record)]


def _append_changes(writer: RedoWriter, changes: Iterable[Change]) -> Iterator[int]:
    for change in changes:
        writer.append_change(change)
        yield len(change.record or b"")
    writer.sync()
    writer.commit()
