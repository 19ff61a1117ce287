"""A node's disk: one SQLite database in WAL mode, with one transaction open until `sync`.

Beside it, a replica has a redo log, which shares the flash, and a later sortie's checkpoint. A
tablet has an archive and a checkpoint for each sortie.
"""

import errno
import logging
import os
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import count, takewhile
from pathlib import Path
from typing import Final

from tilemesh.replication.storage.durable_tables import RedoConnection
from tilemesh.replication.storage.failures import (
    DATABASE_ERRORS,
    Failure,
    check_writable,
    create_error,
    diagnose_failure_in_place,
    read_schema,
)

PAGE_BYTES: Final = 4096
_WRITE_VERSION_OFFSET: Final = 18
"""In the database's header. SQLite opens a file read-only if this byte exceeds 2."""
_MAX_CHECKPOINT_PAGES: Final = 1000
_logger = logging.getLogger(__name__)


@contextmanager
def convert_os_error() -> Iterator[None]:
    """Nodes expect only `sqlite3.Error` from their disk."""
    try:
        yield
    except OSError as error:
        code = sqlite3.SQLITE_FULL if error.errno == errno.ENOSPC else sqlite3.SQLITE_IOERR
        raise create_error(code, str(error)) from error


class SqliteDisk:
    def __init__(
        self,
        path: Path,
        flash_bytes: int | None,
        use_fsync: bool,
        check_file: Callable[[], None] = lambda: None,
    ) -> None:
        """Open or create the database, after `check_file`. `flash_bytes` None means no limit.

        A file that SQLite cannot open for writing because of its content is quarantined. After
        any other failure, each use of `database` tries again.
        """
        self._path, self.flash_bytes, self._use_fsync = path, flash_bytes, use_fsync
        self._check_file = check_file
        self._request_path = get_recovery_request_path(path)
        self._database: sqlite3.Connection | None = None
        self._quarantined_bytes = self._size_bytes = 0
        self.redo_file = FlashFile(get_redo_path(path), use_fsync, self._resize_redo_file)
        self._shared_page_count: int | None = None
        """The limit of the database and the redo log together."""
        self._inodes: dict[str, int] = {}
        try:
            self._database = self._open_database()
        except DATABASE_ERRORS as error:
            _logger.warning("Cannot open %s, and will retry: %s", path, error)

    @property
    def database(self) -> sqlite3.Connection:
        if self._database is None:
            self._database = self._open_database()
        return self._database

    def open_file(self, name: str) -> "FlashFile":
        return FlashFile(self._path.with_suffix(f".{name}"), self._use_fsync, self._resize_file)

    def pop_recovery_request(self) -> bytes:
        """`tilemesh recover` repeats a request that fails here, and then reports the failure."""
        with suppress(OSError):
            payload = self._request_path.read_bytes()
            self._request_path.unlink()
            return payload
        return b""

    def quarantine(self) -> None:
        self.close()
        self._database = None
        quarantine_database(self._path, self._use_fsync)

    @convert_os_error()
    def open_quarantined(self, first_page: bytes) -> sqlite3.Connection | None:
        paths = list(takewhile(Path.exists, _iterate_quarantine_paths(self._path)))
        if not paths:
            return None
        with paths[-1].open("r+b") as file:
            file.write(first_page)
        return connect_read_only(paths[-1].absolute())

    def quarantine_redo_file(self) -> None:
        quarantine_database(get_redo_path(self._path), self._use_fsync)
        self._limit_size(self.database)

    @property
    def quarantined_bytes(self) -> int:
        return self._quarantined_bytes

    def delete_quarantined(self) -> None:
        with convert_os_error():
            for path in self._list_quarantined():
                path.unlink()
                _logger.warning("%s is deleted for its flash. The redo log replaces it.", path)
        self._limit_size(self.database)

    def _list_quarantined(self) -> list[Path]:
        return list(self._path.parent.glob(f"{self._path.name}*.damaged*"))

    @convert_os_error()
    def _open_database(self) -> sqlite3.Connection:
        self._check_file()
        database = sqlite3.connect(self._path, timeout=0, factory=RedoConnection)
        try:
            self._configure_database(database)
        except DATABASE_ERRORS as error:
            with closing(database):
                failure = diagnose_failure_in_place(error, database, read_schema)
            if failure is not Failure.DAMAGE and not (
                failure is Failure.PERMISSION and self._has_read_only_header()
            ):
                raise
            self.quarantine()
            return self._open_database()
        return database

    def _has_read_only_header(self) -> bool:
        """Call it only while the database is closed, since closing a file releases its locks."""
        with convert_os_error(), self._path.open("rb") as file:
            return file.read(_WRITE_VERSION_OFFSET + 1)[_WRITE_VERSION_OFFSET:] > b"\2"

    def _configure_database(self, database: sqlite3.Connection) -> None:
        execute = database.execute
        execute(f"PRAGMA synchronous = {'FULL' if self._use_fsync else 'OFF'}")
        execute(f"PRAGMA page_size = {PAGE_BYTES}")
        execute("PRAGMA journal_mode = WAL")
        check_writable(database)
        self._inodes = self._read_inodes()
        self._limit_size(database)
        execute("BEGIN")

    @convert_os_error()
    def _limit_size(self, database: sqlite3.Connection) -> None:
        self._quarantined_bytes = sum(path.stat().st_size for path in self._list_quarantined())
        execute = database.execute
        if self.flash_bytes is not None:
            # An eighth of the flash is left for the WAL, which is checkpointed at half of that.
            used_bytes = self._quarantined_bytes + self._measure_files()
            page_count = (self.flash_bytes - used_bytes) // PAGE_BYTES
            checkpoint_pages = max(1, min(_MAX_CHECKPOINT_PAGES, page_count // 16))
            self._shared_page_count = page_count - page_count // 8
            max_count = self._shared_page_count - _count_pages(self.redo_file.measure_size())
            execute("PRAGMA cache_size = -32")
            execute(f"PRAGMA max_page_count = {max(1, max_count)}")
            execute(f"PRAGMA wal_autocheckpoint = {checkpoint_pages}")
            execute(f"PRAGMA journal_size_limit = {checkpoint_pages * PAGE_BYTES}")

    def _resize_redo_file(self, old_bytes: int, new_bytes: int) -> None:
        """Move pages between the limits of the database and the redo log."""
        added_count, execute = (
            _count_pages(new_bytes) - _count_pages(old_bytes),
            self.database.execute,
        )
        if added_count and self._shared_page_count is not None:
            max_count = min(
                execute("PRAGMA max_page_count").fetchone()[0] - added_count,
                self._shared_page_count - _count_pages(new_bytes),
            )
            if added_count > 0 and execute("PRAGMA page_count").fetchone()[0] > max_count:
                raise create_error(
                    sqlite3.SQLITE_FULL, "the flash has no room for the redo log or a checkpoint"
                )
            execute(f"PRAGMA max_page_count = {max(1, max_count)}").fetchall()

    def _resize_file(self, old_bytes: int, new_bytes: int) -> None:
        """Take the pages from the limit of the database and the redo log."""
        if self._shared_page_count is not None:
            added_count = _count_pages(new_bytes) - _count_pages(old_bytes)
            redo_bytes = self.redo_file.measure_size()
            self._resize_redo_file(redo_bytes, redo_bytes + added_count * PAGE_BYTES)
            self._shared_page_count -= added_count

    def _measure_files(self) -> int:
        return sum(path.stat().st_size for path in list_node_files(self._path))

    def sync(self) -> None:
        self.database.commit()
        if self._read_inodes() != self._inodes:
            self._restore_files()
            raise sqlite3.OperationalError(f"{self._path} was deleted or replaced while in use")
        self.database.execute("BEGIN")

    def _read_inodes(self) -> dict[str, int]:
        """By suffix. SQLite goes on writing to files that no longer have a name."""
        inodes = {}
        for suffix in ("", "-wal"):
            with convert_os_error(), suppress(FileNotFoundError):
                inodes[suffix] = Path(f"{self._path}{suffix}").stat().st_ino
        return inodes

    def _restore_files(self) -> None:
        """Store the open database under its name again, since it may be the last copy."""
        path, copy_path = self._path, Path(f"{self._path}.restored")
        with convert_os_error():
            path.parent.mkdir(parents=True, exist_ok=True)
            with closing(sqlite3.connect(copy_path)) as copy:
                self.database.backup(copy)
            is_replaced = self._read_inodes().get("") not in (None, self._inodes[""])
            self.close()
            self._database = None
            if is_replaced:
                self._check_file()
                quarantine_database(path, self._use_fsync)
            for suffix in ("-wal", "-shm"):
                Path(f"{path}{suffix}").unlink(missing_ok=True)
            copy_path.replace(path)
            sync_path(path.parent)
        _logger.warning("%s was deleted or replaced while in use, and has been restored.", path)

    def close(self) -> None:
        """Close the database, which discards all writes since the last `sync`."""
        if self._database is not None:
            close_database(self._database, self._path)

    def measure_size(self) -> int:
        """Return the bytes of all files, or the previous result if a call fails."""
        paths = (self._path, Path(f"{self._path}-wal"), get_redo_path(self._path))
        with suppress(OSError):
            size_bytes = sum(path.stat().st_size for path in paths if path.exists())
            self._size_bytes = self._quarantined_bytes + size_bytes + self._measure_files()
        return self._size_bytes


class FlashFile:
    """Opened for each call, so that no write goes to a file that has lost its name."""

    def __init__(
        self, path: Path, use_fsync: bool, resize: Callable[[int, int], None] = lambda *_: None
    ) -> None:
        """`resize` is called with the old and the new size, and raises if the flash is full."""
        self._path, self._use_fsync, self._resize = path, use_fsync, resize
        self._is_name_synced = False

    def measure_size(self) -> int:
        with convert_os_error(), suppress(FileNotFoundError):
            return self._path.stat().st_size
        return 0

    def read(self, offset: int, size: int) -> bytes:
        with convert_os_error(), suppress(FileNotFoundError), self._path.open("rb", 0) as file:
            return os.pread(file.fileno(), size, offset)
        return b""

    def write(self, offset: int, data: bytes) -> None:
        size = self.measure_size()
        self._resize(size, reserved_size := max(size, offset + len(data)))
        try:
            self._write_data(offset, data, is_new=not size)
        except sqlite3.Error:
            with suppress(sqlite3.Error):
                size = self.measure_size()  # A part may have been written.
            self._resize(reserved_size, size)
            raise

    @convert_os_error()
    def _write_data(self, offset: int, data: bytes, is_new: bool) -> None:
        if is_new:
            self._is_name_synced = False
            self._path.touch()
        with self._path.open("r+b") as file:
            file.seek(offset)
            file.write(data)

    def truncate(self, size: int) -> None:
        if size < (old_size := self.measure_size()):
            with convert_os_error():
                os.truncate(self._path, size)
            self._resize(old_size, size)

    def sync(self) -> None:
        if self._use_fsync:
            with convert_os_error():
                sync_path(self._path)
                if not self._is_name_synced:
                    sync_path(self._path.parent)
            self._is_name_synced = True


def get_redo_path(database_path: Path) -> Path:
    return Path(f"{database_path}.redo")


def open_node_file(database_path: Path, name: str, use_fsync: bool = False) -> FlashFile:
    """Like `SqliteDisk.open_file`, for a node that is not running."""
    return FlashFile(database_path.with_suffix(f".{name}"), use_fsync)


def list_node_files(database_path: Path) -> list[Path]:
    """Return the archives and checkpoints beside a database."""
    patterns = (f"{database_path.stem}.{kind}*" for kind in ("archive", "checkpoint"))
    return [path for pattern in patterns for path in database_path.parent.glob(pattern)]


def _count_pages(size_bytes: int) -> int:
    return -(-size_bytes // PAGE_BYTES)


def close_database(database: sqlite3.Connection, path: Path) -> None:
    """Close a writable connection, and leave an empty WAL where SQLite deletes the file.

    Otherwise a copy of the directory over an earlier copy would keep the earlier WAL, whose pages
    SQLite reads in place of the newer ones.
    """
    database.close()
    with suppress(OSError):
        status = path.stat()
        (wal_path := Path(f"{path}-wal")).touch(exist_ok=False)
        wal_path.chmod(status.st_mode)  # Like SQLite, so that the database's owner can write it.
        os.chown(wal_path, status.st_uid, status.st_gid)


@contextmanager
def connect_writable(path: Path, timeout_s: float = 5.0) -> Iterator[sqlite3.Connection]:
    database = sqlite3.connect(path, timeout=timeout_s)
    try:
        yield database
    finally:
        close_database(database, path)


@convert_os_error()
def quarantine_database(path: Path, use_fsync: bool = True) -> Path:
    """Rename a closed database to the first unused of `NAME.damaged`, `NAME.damaged.1`, ...

    Returns that path, or raises `sqlite3.OperationalError`.
    """
    name = next(str(unused) for unused in _iterate_quarantine_paths(path) if not unused.exists())
    # Without its WAL, the database would open as an earlier state after a crash, under either
    # name. A WAL without its database is harmless, since SQLite deletes it.
    Path(f"{name}-wal").unlink(missing_ok=True)  # That of an interrupted call may be outdated.
    with suppress(OSError):  # There may be no WAL, and FAT has no links.
        os.link(f"{path}-wal", f"{name}-wal")
    for suffix in ("", "-wal", "-shm"):
        with suppress(FileNotFoundError):
            Path(f"{path}{suffix}").rename(name + suffix)
        Path(f"{path}{suffix}").unlink(missing_ok=True)  # A rename onto a link keeps both.
        if use_fsync:
            sync_path(path.parent)
    _logger.warning("%s is damaged. It is kept as %s, and a new one replaces it.", path, name)
    return Path(name)


def _iterate_quarantine_paths(path: Path) -> Iterator[Path]:
    return (Path(f"{path}.damaged{f'.{index}' if index else ''}") for index in count())


def sync_path(path: Path) -> None:
    """Make the content of a file, or the entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@convert_os_error()
def connect_read_only(path: Path, *, check_same_thread: bool = True) -> sqlite3.Connection:
    """Open a database in WAL mode, also where SQLite cannot create its `-wal` and `-shm` files.

    A database that lacks either file has no writer, and so needs no lock.
    """

    def connect(options: str) -> sqlite3.Connection:
        uri = f"{path.as_uri()}?{options}"
        return sqlite3.connect(uri, uri=True, check_same_thread=check_same_thread)

    has_wal, has_index = (Path(f"{path}{suffix}").exists() for suffix in ("-wal", "-shm"))
    if os.access(path.parent, os.W_OK) or (has_wal and has_index):
        return connect("mode=ro")
    if not has_wal:
        return connect("mode=ro&immutable=1")
    database = connect("mode=ro&vfs=unix-none")
    database.execute("PRAGMA locking_mode = EXCLUSIVE")  # Keeps the WAL's index in memory.
    return database


def is_database_open(path: Path) -> bool:
    """In WAL mode, a connection holds a shared lock on the file from its first read on."""
    with connect_writable(path, timeout_s=0) as database:
        try:
            database.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; ROLLBACK")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY:
                raise
            return True
    return False


def get_recovery_request_path(database_path: Path) -> Path:
    return database_path.with_name("recovery.request")


def copy_database(source: Path, destination: Path) -> None:
    """Copy the committed state of a database that may be in use."""
    with (
        closing(connect_read_only(source)) as reader,
        closing(sqlite3.connect(destination)) as writer,
    ):
        writer.execute("PRAGMA synchronous = OFF")
        reader.backup(writer)
