"""A node's disk: one SQLite database in WAL mode, with one transaction open until `sync`."""

import os
import sqlite3
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from typing import Final

_PAGE_BYTES: Final = 4096
_MAX_CHECKPOINT_PAGES: Final = 1000
_DAMAGE_CODES: Final = (
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_READONLY,
)
"""The last two are for an unknown schema format and an unknown write version in the header."""


class SqliteDisk:
    def __init__(self, path: Path, flash_bytes: int | None, use_fsync: bool) -> None:
        """Open or create the database. `flash_bytes` None means no limit.

        A file that SQLite cannot open for writing because of its content is quarantined.
        """
        self._path, self._flash_bytes, self._use_fsync = path, flash_bytes, use_fsync
        try:
            self._open_database()
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorcode & 0xFF not in _DAMAGE_CODES:
                raise
            self.quarantine()

    def quarantine(self) -> None:
        """Rename the database to the first unused of `NAME.damaged`, `NAME.damaged.1`, ..."""
        self.close()
        names = (f"{self._path}.damaged{f'.{index}' if index else ''}" for index in count())
        name = next(name for name in names if not Path(name).exists())
        # Without its WAL, the database would open as an earlier state after a crash. A WAL without
        # its database is harmless, since SQLite deletes it.
        for suffix in ("", "-wal", "-shm"):
            with suppress(FileNotFoundError):
                Path(f"{self._path}{suffix}").rename(name + suffix)
            if self._use_fsync:
                sync_path(self._path.parent)
        self._open_database()

    def _open_database(self) -> None:
        quarantined_paths = self._path.parent.glob(f"{self._path.name}.damaged*")
        self._quarantined_bytes = sum(path.stat().st_size for path in quarantined_paths)
        self.database = sqlite3.connect(self._path)
        execute = self.database.execute
        execute(f"PRAGMA synchronous = {'FULL' if self._use_fsync else 'OFF'}")
        execute(f"PRAGMA page_size = {_PAGE_BYTES}")
        execute("PRAGMA journal_mode = WAL")
        # Only a write shows that SQLite has opened the file read-only.
        self.database.executescript("BEGIN; PRAGMA user_version = 0; ROLLBACK")
        if self._flash_bytes is not None:
            # An eighth of the flash is left for the WAL, which is checkpointed at half of that.
            page_count = (self._flash_bytes - self._quarantined_bytes) // _PAGE_BYTES
            checkpoint_pages = max(1, min(_MAX_CHECKPOINT_PAGES, page_count // 16))
            execute("PRAGMA cache_size = -32")
            execute(f"PRAGMA max_page_count = {max(1, page_count - page_count // 8)}")
            execute(f"PRAGMA wal_autocheckpoint = {checkpoint_pages}")
            execute(f"PRAGMA journal_size_limit = {checkpoint_pages * _PAGE_BYTES}")
        execute("BEGIN")

    def sync(self) -> None:
        self.database.commit()
        self.database.execute("BEGIN")

    def close(self) -> None:
        """Close the database, which discards all writes since the last `sync`."""
        self.database.close()

    def measure_size(self) -> int:
        paths = (self._path, Path(f"{self._path}-wal"))
        return self._quarantined_bytes + sum(path.stat().st_size for path in paths if path.exists())


def sync_path(path: Path) -> None:
    """Make the content of a file, or the entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def connect_read_only(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)


def copy_database(source: Path, destination: Path) -> None:
    """Copy the committed state of a database that may be in use."""
    with (
        closing(connect_read_only(source)) as reader,
        closing(sqlite3.connect(destination)) as writer,
    ):
        writer.execute("PRAGMA synchronous = OFF")
        reader.backup(writer)
