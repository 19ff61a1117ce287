"""Tells damage of an SQLite database from the failures that leave its content intact.

No error code proves damage. SQLite reports a failed read (EIO) in a statement as `SQLITE_CORRUPT`,
and both a missing permission and a damaged header as `SQLITE_READONLY`.
"""

import os
import sqlite3
from collections.abc import Callable, Sequence, Set
from contextlib import closing
from enum import StrEnum
from typing import Final

DATABASE_ERRORS: Final = (sqlite3.Error, UnicodeDecodeError)
"""The second is raised when SQLite's message quotes a damaged schema."""
_READ_PASS_COUNT: Final = 4
"""A check reads some pages several times. A disk whose reads fail must fail these passes first."""


class Failure(StrEnum):
    """Each value completes a message to the user."""

    DAMAGE = "the file is damaged"
    FULL_DISK = "the disk is full"
    IO_ERROR = "the disk is full or failing"
    LOCK = "another program has locked the file"
    PERMISSION = "the file or its directory is missing or not writable"


_FAILURES: Final = {
    sqlite3.SQLITE_FULL: Failure.FULL_DISK,
    sqlite3.SQLITE_IOERR: Failure.IO_ERROR,
    sqlite3.SQLITE_BUSY: Failure.LOCK,
    sqlite3.SQLITE_LOCKED: Failure.LOCK,
    sqlite3.SQLITE_PROTOCOL: Failure.LOCK,
    sqlite3.SQLITE_PERM: Failure.PERMISSION,
    sqlite3.SQLITE_CANTOPEN: Failure.PERMISSION,
}


def diagnose_failure(
    error: Exception, database: sqlite3.Connection, check: Callable[[sqlite3.Connection], object]
) -> Failure:
    """Return the cause of `error`, one of `DATABASE_ERRORS`, and roll `database` back.

    `check` raises one of `DATABASE_ERRORS` for damaged content. It runs on a copy in memory, where
    no disk call can fail. So `DAMAGE` means that the file was read, and that its bytes are wrong.
    """

    def is_copy_damaged() -> bool:
        with closing(copy_to_memory(database)) as copy:
            try:
                check_writable(copy)
                check(copy)
            except DATABASE_ERRORS:
                return True
        return False

    return _diagnose_failure(error, database, is_copy_damaged)


def diagnose_failure_in_place(
    error: Exception, database: sqlite3.Connection, check: Callable[[sqlite3.Connection], object]
) -> Failure:
    """Like `diagnose_failure`, in constant memory, and blind to a header that forbids writes.

    `DAMAGE` means that `check` has failed twice, each time after all pages had been read. Reads
    that fail only during `check` can mislead it, which costs a replica no more than a rebuild.
    """

    def fails_check() -> bool:
        for _ in range(_READ_PASS_COUNT):
            _read_all_pages(database)
        try:
            check(database)
        except DATABASE_ERRORS as check_error:
            if _get_primary_code(check_error) in _FAILURES:
                raise
            return True
        return False

    return _diagnose_failure(error, database, lambda: fails_check() and fails_check())


def is_full_disk(error: Exception) -> bool:
    return _get_primary_code(error) == sqlite3.SQLITE_FULL


def create_error(code: int, message: str) -> sqlite3.OperationalError:
    error = sqlite3.OperationalError(message)
    error.sqlite_errorcode = code
    return error


def _diagnose_failure(
    error: Exception, database: sqlite3.Connection, is_damaged: Callable[[], bool]
) -> Failure:
    code = _get_primary_code(error)
    try:
        database.rollback()
        if code not in _FAILURES and is_damaged():
            return Failure.DAMAGE
    except sqlite3.Error as read_error:
        code = _get_primary_code(read_error)
        if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            return Failure.DAMAGE
    if code == sqlite3.SQLITE_READONLY:
        return Failure.PERMISSION
    return _FAILURES.get(code, Failure.IO_ERROR)


def _read_all_pages(database: sqlite3.Connection) -> None:
    """Like `copy_to_memory`, but the copy is discarded as it is written."""
    drop_page_cache(database)
    with closing(sqlite3.connect(f"file:{os.devnull}?nolock=1", uri=True)) as sink:
        sink.executescript(
            "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -32"
        )
        database.backup(sink, progress=_raise_if_locked)


def copy_to_memory(database: sqlite3.Connection) -> sqlite3.Connection:
    """Copy all pages. Unlike a statement, a backup reports a failed read as `SQLITE_IOERR`."""
    drop_page_cache(database)
    copy = sqlite3.connect(":memory:")
    database.backup(copy, progress=_raise_if_locked)
    return copy


def drop_page_cache(database: sqlite3.Connection) -> None:
    """Make the next statements read the file."""
    database.execute("PRAGMA shrink_memory")


def check_writable(database: sqlite3.Connection) -> None:
    """Only a write shows that SQLite has opened a file read-only. Commits an open transaction."""
    database.executescript("BEGIN; PRAGMA user_version = 0; ROLLBACK")


def read_schema(database: sqlite3.Connection) -> set[str]:
    rows = database.execute("SELECT CAST(sql AS BLOB) FROM sqlite_schema WHERE sql NOT NULL")
    return {statement.decode(errors="replace") for (statement,) in rows}


def check_structure(
    database: sqlite3.Connection, known_schema: Set[str], tables: Sequence[str] = ()
) -> None:
    """Raise one of `DATABASE_ERRORS` for a damaged page, index or CREATE statement.

    A damaged index can hide a row, which no checksum would show. `tables` limits the pages.
    """
    if unknown_statements := read_schema(database) - known_schema:
        raise sqlite3.DatabaseError(f"the schema has unknown statements: {unknown_statements}")
    for argument in tables or ("1",):
        (result,) = database.execute(f"PRAGMA integrity_check({argument})").fetchall()[0]
        if result != "ok":
            raise sqlite3.DatabaseError(result)


def _raise_if_locked(code: int, remaining_count: int, page_count: int) -> None:
    """`Connection.backup` would wait for a lock without a timeout."""
    if _FAILURES.get(code) is Failure.LOCK:
        raise create_error(code, "database is locked")


def _get_primary_code(error: Exception) -> int:
    code: int = getattr(error, "sqlite_errorcode", 0)
    return code & 0xFF
