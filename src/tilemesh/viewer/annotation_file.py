"""The format of `annotations.sqlite`, with its upgrade and its repair.

A reader of an earlier or damaged file gets a converted copy in memory, so a read-only run stays
readable. A writer replaces the file with that copy first.
"""

import fcntl
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from tilemesh.replication.registers.writes import Registers, Write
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
from tilemesh.runtime.disk import convert_os_error, quarantine_database, sync_path
from tilemesh.runtime.node_files import ANNOTATIONS_FORMAT as FORMAT
from tilemesh.viewer import annotation_migration as migration
from tilemesh.viewer.marker_numbers import NumberPool, find_last_number
from tilemesh.viewer.sortie_coverage import SortieCoverage

_SKIPPED_NUMBER_COUNT: Final = 1000
"""Damage may hide the highest numbers, so the next one is this far beyond those that remain."""


class Settings(msgspec.Struct):
    """What only this disk knows."""

    recovery_ids: list[int] = []
    min_id: int = 0
    """Every number that is issued without a quorum exceeds it."""
    saved_ids: frozenset[bytes] = frozenset()
    """Of the writes that a quorum has confirmed."""
    number_pool: NumberPool = msgspec.field(default_factory=NumberPool)
    coverage: SortieCoverage = msgspec.field(default_factory=SortieCoverage)


class Content(NamedTuple):
    registers: Registers
    settings: Settings
    needs_repair: bool = False


_WRITES: Final = RecordTable("writes", "slot", "id", Write)
_SETTINGS: Final = RecordTable("settings", "id", "slot", Settings)
_TABLES: Final = (_WRITES, _SETTINGS, OWNER)
_CONTENT_ERRORS: Final = (*DATABASE_ERRORS, msgspec.DecodeError)


class AnnotationFile:
    def __init__(self, path: Path, mission_id: str | None) -> None:
        self._path = path
        self._owner = Owner(mission_id, "tablet") if mission_id else None

    @convert_os_error()
    def read_content(self) -> Content:
        with ExitStack() as stack:
            return self._read_file(self._copy_interrupted_file(stack) or self._path)[0]

    @convert_os_error()
    def was_repaired(self) -> bool:
        return self._path.with_name(f"{self._path.name}.damaged").exists()

    @contextmanager
    def edit_content(self) -> Iterator[Content]:
        """Write the caller's changes to the content, in one transaction."""
        with self._lock_directory():
            content, is_current = self._read_file(self._path)
            stored_ids = set(content.registers.writes)
            yield content
            if is_current and self._update_file(content, stored_ids):
                return
            new_path = self._path.with_suffix(".new")
            new_path.unlink(missing_ok=True)
            self._write_content(new_path, content, set())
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
            return Content(Registers(), Settings()), False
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
        version = FORMAT.read_version(database)
        if self._owner:
            check_owner(database, self._owner)
        if version == FORMAT.version:
            check_structure(database, {table.schema for table in _TABLES})
            return _read_writes(database), True
        content = Content(Registers(), Settings())
        if version == 4:
            tables = *migration.VERSION_4_TABLES, _SETTINGS, OWNER
            check_structure(database, {table.schema for table in tables})
            settings = _SETTINGS.read(database, 0, 0) or Settings()
            return Content(Registers(migration.read_version_4(database)), settings), False
        check_structure(database, read_schema(database))
        if version:
            try:
                _read_plain_rows(database, content)
            except msgspec.DecodeError as error:
                raise CorruptRecordError(f"a row is corrupt: {error}") from error
        return content, False

    def _update_file(self, content: Content, stored_ids: set[bytes]) -> bool:
        """Return False if damage that no read shows, such as in the header, prevents the write."""
        try:
            self._write_content(self._path, content, stored_ids)
        except DATABASE_ERRORS as error:
            with closing(sqlite3.connect(self._path)) as database:
                if diagnose_failure(error, database, self._decode_database) is not Failure.DAMAGE:
                    raise
            return False
        return True

    def _write_content(self, path: Path, content: Content, stored_ids: set[bytes]) -> None:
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
                writes = content.registers.writes
                for write_id in stored_ids - writes.keys():
                    _WRITES.delete(database, 0, write_id)
                for write_id in sorted(writes.keys() - stored_ids):
                    _WRITES.write(database, 0, write_id, writes[write_id])


def _read_writes(database: sqlite3.Connection) -> Content:
    registers = Registers(write for _, write in _WRITES.scan(database, 0))
    return Content(registers, _SETTINGS.read(database, 0, 0) or Settings())


def _read_plain_rows(database: sqlite3.Connection, content: Content) -> None:
    """Add the rows of format version 1 to 3 to `content`."""
    for write in migration.read_plain_rows(database):
        content.registers.merge_write(write)
    content.settings.min_id, content.settings.recovery_ids = migration.read_plain_settings(database)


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
        for table in (*_TABLES, *migration.VERSION_4_TABLES):
            table.create(intact)
            table.copy_intact_records(damaged, intact)
        content = _read_writes(intact)._replace(needs_repair=True)
        for write in migration.read_version_4(intact):
            content.registers.merge_write(write)
        with suppress(*_CONTENT_ERRORS):
            _read_plain_rows(damaged, content)
    last_number = max(content.settings.min_id, find_last_number(content.registers))
    content.settings.min_id = last_number + _SKIPPED_NUMBER_COUNT
    content.settings.coverage.covered_numbers = frozenset()
    return content
