"""Tables whose changes go to the redo log too, in the same transaction."""

import sqlite3
from collections.abc import Iterator
from contextlib import suppress
from enum import IntEnum
from typing import Final

import msgspec

from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.records import (
    CorruptRecordError,
    Item,
    RecordTable,
    TaggedConnection,
    Value,
)
from tilemesh.replication.storage.redo_log import HEADER_BYTES, Change, Position, RedoWriter

_FRAME_OVERHEAD_BYTES: Final = HEADER_BYTES + 20
"""The header, the table's name and a short key."""


class Phase(IntEnum):
    CURRENT = 0
    """The database and the redo log up to the position hold the same records."""
    REBUILDING = 1
    """Only the redo log is complete."""
    REWRITING = 2
    """Only the database is complete."""


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    position: Position
    phase: Phase = Phase.CURRENT


CHECKPOINT: Final = RecordTable("checkpoint", "id", "slot", Checkpoint, is_tagged=False)


class RedoConnection(TaggedConnection):
    """Syncs the redo log before each commit, so the database is never ahead of it."""

    redo_writer: RedoWriter | None = None

    def commit(self) -> None:
        if self.redo_writer and (position := self.redo_writer.sync()):
            CHECKPOINT.write(self, 0, 0, Checkpoint(position))
        super().commit()
        if self.redo_writer:
            self.redo_writer.commit()

    def rollback(self) -> None:
        try:
            super().rollback()
        finally:
            if self.redo_writer:
                self.redo_writer.roll_back()


def get_redo_writer(database: sqlite3.Connection) -> RedoWriter | None:
    return database.redo_writer if isinstance(database, RedoConnection) else None


class DurableTable(RecordTable[Value]):
    """Change it only through these methods. A start undoes a deletion by any other statement."""

    def write(self, database: sqlite3.Connection, owner: int, item: Item, value: Value) -> None:
        record = self._encode(owner, item, value, self._get_tag(database))
        database.execute(self._insert, (owner, item, record))
        _log_change(database, Change(self.name, owner, item, record))

    def delete(self, database: sqlite3.Connection, owner: int, item: Item) -> None:
        super().delete(database, owner, item)
        _log_change(database, Change(self.name, owner, item, None))

    def delete_from(self, database: sqlite3.Connection, owner: int, first_item: int = 0) -> int:
        _log_change(database, Change(self.name, owner, first_item, None, is_range=True))
        return super().delete_from(database, owner, first_item)

    def apply_change(
        self, database: sqlite3.Connection, change: Change, row_id: int | None = None
    ) -> None:
        if change.record is not None:
            columns = f"rowid, {self._key_columns}, record"
            statement = f"INSERT OR REPLACE INTO {self.name} ({columns}) VALUES (?, ?, ?, ?)"
            database.execute(statement, (row_id, change.owner, change.item, change.record))
        else:
            statement = self._delete_from if change.is_range else self._delete
            database.execute(statement, (change.owner, change.item))

    def find_intact_row_id(
        self, database: sqlite3.Connection, owner: int, item: Item
    ) -> int | None:
        query = f"SELECT rowid, CAST(record AS BLOB) FROM {self.name} WHERE {self._key_condition}"
        row = database.execute(query, (owner, item)).fetchone()
        is_intact = row and self._is_intact(owner, item, row[1], self._get_tag(database))
        return row[0] if is_intact else None

    def read_max_row_id(self, database: sqlite3.Connection) -> int:
        return database.execute(f"SELECT max(rowid) FROM {self.name}").fetchone()[0] or 0

    def estimate_frame_bytes(self, database: sqlite3.Connection) -> int:
        """Return the size of the table's frames in a rewritten redo log."""
        query = f"SELECT total(length(record) + {_FRAME_OVERHEAD_BYTES}) FROM {self.name}"
        return int(database.execute(query).fetchone()[0])

    def scan_changes(self, database: sqlite3.Connection) -> Iterator[Change]:
        """Yield a change for each intact record. No cursor stays open in between."""
        query = f"SELECT rowid, {self._row_columns} FROM {self.name} WHERE rowid > ? LIMIT 1"
        row = (0,)
        while row := database.execute(query, row[:1]).fetchone():
            yield from self._convert_row(self._get_tag(database), *row[1:])

    def salvage_changes(self, damaged: sqlite3.Connection, tag: bytes) -> Iterator[Change]:
        """Like `scan_changes`, but rows behind a damaged page are found through the index."""
        query = f"SELECT {self._row_columns} FROM {self.name} WHERE rowid = ?"
        for row_id in self._scan_row_ids(damaged):
            rows = []
            with suppress(*DATABASE_ERRORS):
                rows = damaged.execute(query, (row_id,)).fetchall()
            for row in rows:
                yield from self._convert_row(tag, *row)

    def _scan_row_ids(self, damaged: sqlite3.Connection) -> Iterator[int]:
        scanned_id = 0
        for order in ("rowid", self._key_columns, "rowid DESC"):
            with suppress(*DATABASE_ERRORS):
                for (row_id,) in damaged.execute(f"SELECT rowid FROM {self.name} ORDER BY {order}"):
                    if order == "rowid":
                        scanned_id = row_id
                    if order == "rowid" or row_id > scanned_id:
                        yield row_id
                return

    def _convert_row(self, tag: bytes, owner: int, item: Item, record: bytes) -> Iterator[Change]:
        if self._is_intact(owner, item, record, tag):
            yield Change(self.name, owner, item, record)


class PartlyDurableTable(DurableTable[Value]):
    """The redo log has the defaults of `derived_fields`, and no frame if only they change."""

    def __init__(
        self, name: str, owner: str, item: str, value_type: type[Value], derived_fields: set[str]
    ) -> None:
        super().__init__(name, owner, item, value_type)
        self._defaults = {field: getattr(value_type(), field) for field in derived_fields}

    def write(self, database: sqlite3.Connection, owner: int, item: Item, value: Value) -> None:
        if get_redo_writer(database):
            previous = None
            with suppress(CorruptRecordError):
                previous = self.read(database, owner, item)
            tag = self._get_tag(database)
            change = self._create_change(owner, item, value, tag)
            if previous is None or change != self._create_change(owner, item, previous, tag):
                _log_change(database, change)
        RecordTable.write(self, database, owner, item, value)

    def _convert_row(self, tag: bytes, owner: int, item: Item, record: bytes) -> Iterator[Change]:
        if self._is_intact(owner, item, record, tag):
            yield self._create_change(owner, item, self._decode(owner, item, record), tag)

    def _create_change(self, owner: int, item: Item, value: Value, tag: bytes) -> Change:
        assert isinstance(value, msgspec.Struct)
        durable_value = msgspec.structs.replace(value, **self._defaults)
        return Change(self.name, owner, item, self._encode(owner, item, durable_value, tag))


def _log_change(database: sqlite3.Connection, change: Change) -> None:
    if writer := get_redo_writer(database):
        writer.append_change(change)
