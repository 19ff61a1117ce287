"""A node's disk: one SQLite database in WAL mode, with one transaction open until `sync`."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Final

_PAGE_BYTES: Final = 4096
_MAX_CHECKPOINT_PAGES: Final = 1000


class SqliteDisk:
    def __init__(self, path: Path, flash_bytes: int | None, use_fsync: bool) -> None:
        """Open or create the database. `flash_bytes` None means no limit.

        A file that SQLite cannot open is kept as `NAME.damaged`, and the node gets an empty disk.
        """
        self._path, self._wal_path = path, Path(f"{path}-wal")
        try:
            self._open_database(flash_bytes, use_fsync)
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorcode & 0xFF not in (sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CORRUPT):
                raise
            self.close()
            for file_path in self._list_files():
                file_path.replace(f"{file_path}.damaged")
            self._open_database(flash_bytes, use_fsync)

    def _open_database(self, flash_bytes: int | None, use_fsync: bool) -> None:
        self.database = sqlite3.connect(self._path)
        execute = self.database.execute
        execute(f"PRAGMA synchronous = {'FULL' if use_fsync else 'OFF'}")
        execute(f"PRAGMA page_size = {_PAGE_BYTES}")
        execute("PRAGMA journal_mode = WAL")
        if flash_bytes is not None:
            # An eighth of the flash is left for the WAL, which is checkpointed at half of that.
            page_count = flash_bytes // _PAGE_BYTES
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
        return sum(path.stat().st_size for path in self._list_files())

    def _list_files(self) -> list[Path]:
        return [path for path in (self._path, self._wal_path) if path.exists()]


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
