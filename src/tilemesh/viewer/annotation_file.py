"""The format of `annotations.sqlite`, with its upgrade and its repair.

A reader of an earlier or damaged file gets a converted copy in memory, so a read-only run stays
readable. A writer replaces the file with that copy first.

Versions 1 to 3 have plain rows: 2 added revisions and idempotency keys, and 3 recoveries.
"""

import fcntl
import hashlib
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from tilemesh.protocol.marker_messages import KEY_BYTES, MarkerRecord
from tilemesh.replication.storage.failures import (
    DATABASE_ERRORS,
    Failure,
    check_structure,
    copy_to_memory,
    diagnose_failure,
    read_schema,
)
from tilemesh.replication.storage.formats import LaterFormatError
from tilemesh.replication.storage.owner import (
    OWNER,
    ForeignDataError,
    Owner,
    check_owner,
    write_owner,
)
from tilemesh.replication.storage.records import CorruptRecordError, RecordTable
from tilemesh.runtime.disk import quarantine_database, sync_path
from tilemesh.runtime.node_files import ANNOTATIONS_FORMAT as FORMAT

_SKIPPED_NUMBER_COUNT: Final = 1000
"""Damage may hide the highest ids, so the next one is this far beyond those that remain."""


class Settings(msgspec.Struct):
    priority_region: dict[str, Any] | None = None
    recovery_ids: list[int] = []
    min_id: int = 0
    min_revision: int = 0
    """Every new id and revision exceeds these. Another disk's records do not raise them."""
    copied_revisions: dict[int, int] = {}
    """By marker id, the revision that a replica holds."""
    id_aliases: dict[int, bytes] = {}
    """The key of each id that a retry has got on another disk, and that a merge has replaced."""
    is_resyncing: bool = False
    """The tablet has restarted or resumed, and replicas may hold records that it lacks."""
    recent_write_keys: set[bytes] = set()
    """Of the uncopied writes while resyncing that no boot or pause has followed."""
    merged_revisions: dict[bytes, dict[int, int]] = {}
    """By key and writer id, the last revision of a concurrent write that this disk has merged."""


class Content(NamedTuple):
    records: dict[bytes, MarkerRecord]
    """By key, in the encoding of `marker_records`."""
    settings: Settings
    needs_repair: bool = False


_RECORDS: Final = RecordTable("marker_records", "slot", "key", MarkerRecord)
_SETTINGS: Final = RecordTable("settings", "id", "slot", Settings)
_TABLES: Final = (_RECORDS, _SETTINGS, OWNER)
_CONTENT_ERRORS: Final = (*DATABASE_ERRORS, msgspec.DecodeError)


def derive_key(idempotency_key: str) -> bytes:
    return hashlib.blake2s(idempotency_key.encode(), digest_size=KEY_BYTES).digest()


class AnnotationFile:
    def __init__(self, path: Path, mission_id: str | None) -> None:
        self._path = path
        self._owner = Owner(mission_id, "tablet") if mission_id else None

    def read_content(self) -> Content:
        with ExitStack() as stack:
            return self._read_file(self._copy_interrupted_file(stack) or self._path)[0]

    def was_repaired(self) -> bool:
        return self._path.with_name(f"{self._path.name}.damaged").exists()

    @contextmanager
    def edit_content(self) -> Iterator[Content]:
        """Write the caller's changes to the content, in one transaction."""
        with self._lock_directory():
            content, is_current = self._read_file(self._path)
            stored_records = dict(content.records)
            yield content
            if is_current and self._update_file(content, stored_records):
                return
            new_path = self._path.with_suffix(".new")
            new_path.unlink(missing_ok=True)
            self._write_content(new_path, content, {})
            if content.needs_repair:
                quarantine_database(self._path)
            new_path.replace(self._path)
            sync_path(self._path.parent)

    @contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """SQLite's own lock would not outlast the replacement of the file."""
        try:
            with ExitStack() as stack:
                stack.callback(os.close, descriptor := os.open(self._path.parent, os.O_RDONLY))
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                yield
        except OSError as error:
            raise sqlite3.OperationalError(f"cannot write {self._path}: {error}") from error

    def _copy_interrupted_file(self, stack: ExitStack) -> Path | None:
        """Return a temporary copy if the file has a hot journal, which SQLite would roll back."""
        journal_path = self._path.with_name(f"{self._path.name}-journal")
        # After an OSError, as from a running writer's lock or a full disk, the file itself is read.
        with suppress(OSError), ExitStack() as lock_stack:
            if journal_path.stat().st_size:
                lock_stack.callback(os.close, descriptor := os.open(self._path.parent, os.O_RDONLY))
                fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
                directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
                for path in journal_path, self._path:
                    shutil.copyfile(path, directory / path.name)
                return directory / self._path.name
        return None

    def _read_file(self, path: Path) -> tuple[Content, bool]:
        """Also return whether the file is intact and of this format version."""
        if not path.exists():
            return Content({}, Settings()), False
        with closing(sqlite3.connect(path)) as database:
            try:
                database.execute("BEGIN")
                return self._decode_database(database)
            except DATABASE_ERRORS as error:
                if diagnose_failure(error, database, self._decode_database) is not Failure.DAMAGE:
                    raise
                return _salvage_content(database), False
            except ForeignDataError as error:
                raise ForeignDataError(f"{self._path}: {error}; move it elsewhere") from error

    def _decode_database(self, database: sqlite3.Connection) -> tuple[Content, bool]:
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version > FORMAT.version and not database.execute("PRAGMA application_id").fetchone()[0]:
            raise LaterFormatError(
                f"{self._path} has format version {version}; "
                f"this release reads up to {FORMAT.version}"
            )
        content, is_current = (
            Content({}, Settings()),
            FORMAT.read_version(database) == FORMAT.version,
        )
        if self._owner:
            check_owner(database, self._owner)
        known_schema = {table.schema for table in _TABLES} if is_current else read_schema(database)
        check_structure(database, known_schema)
        if is_current:
            return _read_records(database), True
        if version:
            try:
                _read_plain_rows(database, content)
            except msgspec.DecodeError as error:
                raise CorruptRecordError(f"the priority region is corrupt: {error}") from error
        return content, False

    def _update_file(self, content: Content, stored_records: dict[bytes, MarkerRecord]) -> bool:
        """Return False if damage that no read shows, such as in the header, prevents the write."""
        try:
            self._write_content(self._path, content, stored_records)
        except DATABASE_ERRORS as error:
            with closing(sqlite3.connect(self._path)) as database:
                if diagnose_failure(error, database, self._decode_database) is not Failure.DAMAGE:
                    raise
            return False
        return True

    def _write_content(
        self, path: Path, content: Content, stored_records: dict[bytes, MarkerRecord]
    ) -> None:
        with closing(sqlite3.connect(path)) as database:
            # With a rollback journal, only EXTRA makes a commit survive a power loss.
            database.execute("PRAGMA synchronous = EXTRA")
            if path == self._path:  # An empty journal overwrites the hot one of an earlier copy.
                database.execute("PRAGMA journal_mode = TRUNCATE")
            with database:
                database.execute("BEGIN IMMEDIATE")
                for table in _TABLES:
                    table.create(database)
                FORMAT.write_version(database)
                if self._owner:
                    write_owner(database, self._owner)
                _SETTINGS.write(database, 0, 0, content.settings)
                for key, record in content.records.items() - stored_records.items():
                    _RECORDS.write(database, 0, key, record)


def _read_records(database: sqlite3.Connection) -> Content:
    records = {record.key: record for _, record in _RECORDS.scan(database, 0)}
    return Content(records, _SETTINGS.read(database, 0, 0) or Settings())


def _read_plain_rows(database: sqlite3.Connection, content: Content) -> None:
    """Add the rows of format version 1 to 3 to `content`."""
    execute, settings = database.execute, content.settings
    for row in execute("SELECT * FROM markers"):
        marker_id, t, floor, x, y, z, kind, text = row[:8]
        revision, name = row[8:] or (1, None)
        key = derive_key(name or f"\n{marker_id}")  # No header holds a line break.
        data = msgspec.msgpack.encode((marker_id, t, floor, (x, y, z), kind, text, revision))
        content.records[key] = MarkerRecord(key, 0 if revision == 1 else revision, data)
    for (last_id,) in execute("SELECT seq FROM sqlite_sequence"):
        settings.min_id = last_id
    for (value,) in execute("SELECT value FROM priority_region"):
        settings.priority_region = msgspec.json.decode(value)
    if execute("SELECT 1 FROM sqlite_schema WHERE name = 'recoveries'").fetchall():
        settings.recovery_ids = [row[0] for row in execute("SELECT id FROM recoveries")]


def _salvage_content(database: sqlite3.Connection) -> Content:
    with ExitStack() as stack:
        intact = stack.enter_context(closing(sqlite3.connect(":memory:")))
        try:
            damaged = stack.enter_context(closing(copy_to_memory(database)))
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError:  # The header is damaged.
            damaged = stack.enter_context(closing(sqlite3.connect(":memory:")))
        damaged.execute("PRAGMA writable_schema = ON")  # Skips a damaged CREATE statement.
        for table in _TABLES:
            table.create(intact)
            table.copy_intact_records(damaged, intact)
        content = _read_records(intact)._replace(needs_repair=True)
        with suppress(*_CONTENT_ERRORS):
            _read_plain_rows(damaged, content)
    content.settings.merged_revisions = {}  # Damage may have taken a merged write's marker.
    ids = [msgspec.msgpack.decode(record.data)[0] for record in content.records.values()]
    content.settings.min_id = max([content.settings.min_id, *ids]) + _SKIPPED_NUMBER_COUNT
    return content
