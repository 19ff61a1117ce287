"""Checksummed records in SQLite. SQLite itself does not detect a changed value."""

import math
import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import Final, Generic, TypeVar

import msgspec

from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.pages import Row, read_leaf_rows

_CHECKSUM_BYTES: Final = 4
_TAG_PREFIX: Final = b"\xc1tag"
_TAG_BYTES: Final = len(_TAG_PREFIX) + 4

Value = TypeVar("Value")
Item = int | bytes


class CorruptRecordError(sqlite3.DatabaseError):
    """A record fails its checksum, or one that must exist is missing."""


class TaggedConnection(sqlite3.Connection):
    """Appends `tag` to the records that it writes, and treats one with another tag as corrupt.

    So a page of another node's or mission's database passes for none of this one's. A record
    without a tag is of an earlier release. Any other connection reads all records.
    """

    tag = b""


def create_tag(identity: bytes) -> bytes:
    return _TAG_PREFIX + zlib.crc32(identity).to_bytes(_TAG_BYTES - len(_TAG_PREFIX))


def _find_tag(record: bytes) -> bytes:
    return record[-_TAG_BYTES:] if record[-_TAG_BYTES:].startswith(_TAG_PREFIX) else b""


class RecordTable(Generic[Value]):
    """Maps (owner, item) to a value. The checksum covers the table name and the key as well."""

    def __init__(
        self, name: str, owner: str, item: str, value_type: type[Value], is_tagged: bool = True
    ) -> None:
        self.name, self._is_tagged = name, is_tagged
        self._decoder = msgspec.msgpack.Decoder(value_type)
        self.schema = (
            f"CREATE TABLE {name} ({owner} INTEGER, {item}, record BLOB,"
            f" PRIMARY KEY ({owner}, {item}))"
        )
        self._key_columns = f"{owner}, {item}"
        key = f"{owner} = ? AND {item}"
        self._key_condition = f"{key} = ?"
        self._row_columns = f"{owner}, {item}, CAST(record AS BLOB)"
        self._insert = f"INSERT OR REPLACE INTO {name} VALUES (?, ?, ?)"
        self._select = f"SELECT CAST(record AS BLOB) FROM {name} WHERE {key} = ?"
        select = f"SELECT {item}, CAST(record AS BLOB) FROM {name} WHERE {key}"
        self._scan = f"{select} >= ? ORDER BY {item}"
        self._scan_backwards = f"{select} <= ? ORDER BY {item} DESC"
        self._select_next = f"{select} > ? ORDER BY {item} LIMIT 1"
        self._select_items = f"SELECT CAST({item} AS BLOB) FROM {name} WHERE {key} BETWEEN ? AND ?"
        self._select_indices = f"SELECT {item} FROM {name} WHERE {key} >= 0"
        self._select_owners = f"SELECT DISTINCT {owner} FROM {name} ORDER BY {owner}"
        self._delete_from = f"DELETE FROM {name} WHERE {key} >= ?"
        self._delete = f"DELETE FROM {name} WHERE {key} = ?"

    def create(self, database: sqlite3.Connection) -> None:
        database.execute(self.schema.replace("TABLE", "TABLE IF NOT EXISTS", 1))

    def write(self, database: sqlite3.Connection, owner: int, item: Item, value: Value) -> None:
        record = self._encode(owner, item, value, self._get_tag(database))
        database.execute(self._insert, (owner, item, record))

    def read(self, database: sqlite3.Connection, owner: int, item: Item) -> Value | None:
        row = database.execute(self._select, (owner, item)).fetchone()
        return None if row is None else self._decode(owner, item, row[0], self._get_tag(database))

    def read_intact_record(
        self, database: sqlite3.Connection, owner: int, item: Item
    ) -> bytes | None:
        """Return the stored bytes, or None if they are missing or corrupt."""
        (record,) = database.execute(self._select, (owner, item)).fetchone() or (None,)
        return record if self._is_intact(owner, item, record, self._get_tag(database)) else None

    def scan(
        self, database: sqlite3.Connection, owner: int, first_item: int = 0
    ) -> Iterator[tuple[Item, Value]]:
        for item, record in database.execute(self._scan, (owner, first_item)):
            yield item, self._decode(owner, item, record, self._get_tag(database))

    def scan_intact_backwards(
        self, database: sqlite3.Connection, owner: int, last_item: float = math.inf
    ) -> Iterator[tuple[int, Value]]:
        """Yield the integer items up to `last_item` that pass their checksum, the last first."""
        for item, record in database.execute(self._scan_backwards, (owner, last_item)):
            with suppress(CorruptRecordError):
                yield item, self._decode(owner, item, record, self._get_tag(database))

    def verify_records(self, database: sqlite3.Connection, owner: int) -> Iterator[int]:
        """Yield the size of each record once it is verified. The table may change meanwhile."""
        row = database.execute(self._select_next, (owner, -math.inf)).fetchone()
        while row is not None:
            self._decode(owner, row[0], row[1], self._get_tag(database))
            yield len(row[1])
            row = database.execute(self._select_next, (owner, row[0])).fetchone()

    def list_items(self, database: sqlite3.Connection, owner: int, prefix: bytes) -> list[bytes]:
        """Return the items in which a byte below 255 follows `prefix`."""
        rows = database.execute(self._select_items, (owner, prefix, prefix + b"\xff"))
        items = [item for (item,) in rows]
        if not all(isinstance(item, bytes) for item in items):
            raise CorruptRecordError(f"the index of the items of owner {owner} is damaged")
        return items

    def list_indices(self, database: sqlite3.Connection, owner: int) -> list[int]:
        """Return the integer items, whether or not their records are intact."""
        rows = database.execute(self._select_indices, (owner,))
        return [item for (item,) in rows if isinstance(item, int)]

    def has_items_from(self, database: sqlite3.Connection, owner: int, first_item: int) -> bool:
        """Corrupt records count too."""
        return database.execute(self._scan, (owner, first_item)).fetchone() is not None

    def list_owners(self, database: sqlite3.Connection) -> list[int]:
        rows = database.execute(self._select_owners)
        return [owner for (owner,) in rows if isinstance(owner, int)]

    def delete(self, database: sqlite3.Connection, owner: int, item: Item) -> None:
        database.execute(self._delete, (owner, item))

    def delete_from(self, database: sqlite3.Connection, owner: int, first_item: int = 0) -> int:
        """Delete and count the items from `first_item` on. SQLite orders blobs after integers."""
        return database.execute(self._delete_from, (owner, first_item)).rowcount

    def copy_intact_records(
        self, damaged: sqlite3.Connection, database: sqlite3.Connection
    ) -> None:
        """Copy each record that passes its checksum, and that the table or its index leads to."""
        row_ids: set[int] = set()
        for order in ("rowid", "rowid DESC", self._key_columns):
            with suppress(*DATABASE_ERRORS):
                rows = damaged.execute(f"SELECT rowid FROM {self.name} ORDER BY {order}")
                row_ids.update(row_id for (row_id,) in rows)
        query = f"SELECT * FROM {self.name} WHERE rowid = ?"
        for row_id in sorted(row_ids):
            try:
                (row,) = damaged.execute(query, (row_id,))
            except (sqlite3.Error, ValueError):
                continue
            row_ids.remove(row_id)
            self.copy_intact_row(database, row)
        if row_ids:
            for row in self._find_hidden_rows(damaged, row_ids):
                self.copy_intact_row(database, row)

    def _find_hidden_rows(self, damaged: sqlite3.Connection, row_ids: set[int]) -> list[Row]:
        """Return those of the unreadable `row_ids` that have the key which the index names."""
        columns, hidden_rows = self._key_columns, []
        with suppress(*DATABASE_ERRORS):
            query = f"SELECT rowid, {columns} FROM {self.name} ORDER BY {columns}"
            keys = {key for key in damaged.execute(query) if key[0] in row_ids}
            rows = read_leaf_rows(damaged.serialize())
            hidden_rows = [row[1:] for row in rows if row[:3] in keys]
        return hidden_rows

    def copy_intact_row(self, database: sqlite3.Connection, row: Row) -> None:
        try:
            self._decode(*row)
        except (CorruptRecordError, ValueError, TypeError):
            return
        database.execute(self._insert, row)

    def _compute_checksum(self, owner: int, item: Item, data: bytes) -> bytes:
        key = f"{self.name} {owner} {item!r}".encode()
        return zlib.crc32(data, zlib.crc32(key)).to_bytes(_CHECKSUM_BYTES)

    def _get_tag(self, database: sqlite3.Connection) -> bytes:
        return database.tag if self._is_tagged and isinstance(database, TaggedConnection) else b""

    def _encode(self, owner: int, item: Item, value: Value, tag: bytes) -> bytes:
        data = msgspec.msgpack.encode(value) + tag
        return self._compute_checksum(owner, item, data) + data

    def _is_intact(self, owner: int, item: Item, record: bytes | None, tag: bytes) -> bool:
        record = record or b""
        if tag and _find_tag(record) not in (tag, b""):
            return False
        checksum = self._compute_checksum(owner, item, record[_CHECKSUM_BYTES:])
        return record[:_CHECKSUM_BYTES] == checksum

    def _decode(self, owner: int, item: Item, record: bytes | None, tag: bytes = b"") -> Value:
        if record is None or not self._is_intact(owner, item, record, tag):
            raise CorruptRecordError(f"record ({owner}, {item!r}) of {self.name} is corrupt")
        return self._decoder.decode(record[_CHECKSUM_BYTES : len(record) - len(_find_tag(record))])
