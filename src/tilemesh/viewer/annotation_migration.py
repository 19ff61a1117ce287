"""Converts the annotations of format versions 1 to 4, and their copies on replicas, to writes.

Versions 1 to 3 have plain rows: 2 added revisions and idempotency keys, and 3 recoveries. Version
4 has one record for each marker, which ends with its writers' revisions after an edit.
"""

import math
import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, Final, NamedTuple

import msgspec

from tilemesh.replication.registers.writes import Namespace, Write
from tilemesh.replication.storage.records import CorruptRecordError, RecordTable
from tilemesh.viewer.markers import (
    MarkerContent,
    MarkerValue,
    derive_creation_version,
    derive_key,
    encode_value,
)
from tilemesh.viewer.priority_register import REGION_KEY, encode_region


class _Record(NamedTuple):
    key: bytes
    version: int
    data: bytes


class _Settings(msgspec.Struct):
    priority_region: dict[str, Any] | None = None
    id_aliases: dict[int, bytes] = {}


_RECORDS: Final = RecordTable("marker_records", "slot", "key", _Record)
_REPLICA_RECORDS: Final = RecordTable("markers", "slot", "key", _Record)
_SETTINGS: Final = RecordTable("settings", "id", "slot", _Settings)
VERSION_4_TABLES: Final = (_RECORDS,)


def read_version_4(database: sqlite3.Connection) -> Iterator[Write]:
    settings = _SETTINGS.read(database, 0, 0) or _Settings()
    records = [record for _, record in _RECORDS.scan(database, 0)]
    for record in records:
        settings.id_aliases.pop(msgspec.msgpack.decode(record.data)[0], None)
    for record in records:
        aliases = [number for number, key in settings.id_aliases.items() if key == record.key]
        yield _convert_record(record, aliases)
    if settings.priority_region:
        yield _convert_region(settings.priority_region)


def read_replica_copies(database: sqlite3.Connection) -> Iterator[Write]:
    """Yield the intact markers in a replica database of version 6."""
    for (key,) in database.execute("SELECT key FROM markers WHERE slot = 0").fetchall():
        with suppress(CorruptRecordError):
            if record := _REPLICA_RECORDS.read(database, 0, key):
                yield _convert_record(record, [])


def read_plain_rows(database: sqlite3.Connection) -> Iterator[Write]:
    for row in database.execute("SELECT * FROM markers"):
        number, t, floor, x, y, z, kind, text = row[:8]
        revision, name = row[8:] or (1, None)
        content = MarkerContent(floor, (x, y, z), kind, text)
        value = MarkerValue(content, (number,), t, revision_offset=revision - 1)
        data = encode_value(msgspec.convert(msgspec.to_builtins(value), MarkerValue))
        # Each disk issued the same ids. No header holds a line break.
        key = derive_key(name or f"\n{number} {t}")
        yield Write(key, derive_creation_version(content), data)
    for (data,) in database.execute("SELECT value FROM priority_region"):
        yield _convert_region(msgspec.json.decode(data))


def read_plain_settings(database: sqlite3.Connection) -> tuple[int, list[int]]:
    """Return the last marker id and the approved recoveries."""
    execute = database.execute
    last_id = max((row[0] for row in execute("SELECT seq FROM sqlite_sequence")), default=0)
    has_recoveries = execute("SELECT 1 FROM sqlite_schema WHERE name = 'recoveries'").fetchall()
    rows = execute("SELECT id FROM recoveries") if has_recoveries else ()
    return last_id, [row[0] for row in rows]


def _convert_record(record: _Record, aliases: list[int]) -> Write:
    key, revision, data = record
    number, *fields = msgspec.msgpack.decode(data)
    history = fields.pop() if fields and isinstance(fields[-1], list) else []
    t, content = math.inf, None  # As the latest, a deleted marker takes no other's number.
    if fields:
        t, floor, position, kind, text, revision = fields
        content = MarkerContent(floor, tuple(position), kind, text)
    version = tuple(sorted({w: last_revision + 1 for w, last_revision in history}.items()))
    if not version:
        version = derive_creation_version(content) if content else ((0, 1),)
    offset = revision - sum(counter for _, counter in version)
    numbers = (number, *sorted(aliases))
    value = MarkerValue(content, numbers, t, revision_offset=offset)
    return Write(Namespace.MARKER.create_key(key), version, encode_value(value))


def _convert_region(fields: dict[str, Any]) -> Write:
    data = encode_region(fields.get("t", 0.0), {k: v for k, v in fields.items() if k != "write_id"})
    return Write(REGION_KEY, ((zlib.crc32(data), 1),), data)
