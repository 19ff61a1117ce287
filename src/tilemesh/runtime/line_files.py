"""Append-only JSON Lines files: history, telemetry and flight logs."""

import logging
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

import msgspec

from tilemesh.runtime.disk import sync_path
from tilemesh.runtime.records import Telemetry
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines

_logger = logging.getLogger(__name__)


class LineWriter:
    """Appends lines at each `flush`. Flushed lines survive SIGKILL; with fsync, a power cut."""

    def __init__(self, path: Path, use_fsync: bool = False) -> None:
        self._path = path
        self._use_fsync = use_fsync
        self.lines: list[bytes] = []
        """Lines that are not flushed yet, without terminators."""
        self.flushed_count = 0
        self._retry_offset: int | None = None
        """Where `lines` begin in the file, after a flush that may have written a part of them."""
        self._is_failing, self._may_be_torn = False, True
        with suppress(OSError):  # Otherwise `flush` repeats it.
            self._repair_file()

    def flush(self) -> bool:
        """Return False if the disk is full or failing. The lines then wait for the next call."""
        if not self.lines:
            return True
        try:
            self._write_lines()
        except OSError as error:
            if not self._is_failing:
                _logger.warning("Cannot write %s, and will retry: %s", self._path, error)
            self._is_failing = True
            return False
        self.flushed_count += len(self.lines)
        self.lines.clear()
        self._retry_offset, self._is_failing = None, False
        return True

    def _repair_file(self) -> None:
        if self._may_be_torn and self._path.exists():
            _remove_torn_tail(self._path)
        self._may_be_torn = False

    def _write_lines(self) -> None:
        self._repair_file()
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            if self._retry_offset is None:
                self._retry_offset = file.seek(0, os.SEEK_END)
            file.seek(self._retry_offset)
            file.write(b"\n".join(self.lines) + b"\n")
            if self._use_fsync:
                file.flush()
                os.fsync(file.fileno())
                if self._retry_offset == 0:  # fsync(2) does not cover a file's directory entry.
                    sync_path(self._path.parent)


def _remove_torn_tail(path: Path) -> None:
    """A crash in an append leaves a torn line. Whole lines after a zero byte are quarantined."""
    size_bytes, tail = _split_tail(path)
    if b"\n" in tail:
        with get_quarantine_path(path).open("ab") as quarantine:
            quarantine.write(tail)
        _logger.warning("%s is damaged. Its last lines are kept in %s.", path, quarantine.name)
    os.truncate(path, size_bytes)


def get_quarantine_path(path: Path) -> Path:
    return Path(f"{path}.damaged")


def read_damaged_tail(path: Path) -> bytes:
    """Return the lines that readers of `path` miss because of damage, quarantined or not."""
    quarantine_path = get_quarantine_path(path)
    quarantined = quarantine_path.read_bytes() if quarantine_path.exists() else b""
    tail = _split_tail(path)[1] if path.exists() else b""
    return quarantined + (tail if b"\n" in tail else b"")


def _split_tail(path: Path) -> tuple[int, bytes]:
    """Return the size of the complete lines, and the bytes after them."""
    size_bytes = _count_bytes(read_complete_lines(path))
    with path.open("rb") as file:
        file.seek(size_bytes)
        return size_bytes, file.read()


def _count_bytes(lines: list[bytes]) -> int:
    return sum(map(len, lines)) + len(lines)


class LineTail:
    """Follows a file that another process appends to."""

    def __init__(self, path: Path) -> None:
        self._path, self._offset = path, 0

    def read_new_lines(self) -> list[bytes]:
        """After a failed read, a later call returns the lines."""
        try:
            lines = read_complete_lines(self._path, self._offset)
        except OSError:
            return []
        self._offset += _count_bytes(lines)
        return lines


class TelemetryTail:
    """Follows the telemetry files that other processes append to."""

    def __init__(self, directory: RunDirectory, names: Iterable[str]) -> None:
        self._tails = [LineTail(directory.get_telemetry_path(name)) for name in names]
        self._decoder = msgspec.json.Decoder(Telemetry)

    def read_latest(self) -> list[Telemetry]:
        """Return the newest intact record of each node that wrote one since the last call."""
        return [record for records in self.read_newest_records(1) for record in records]

    def read_newest_records(self, count: int) -> list[list[Telemetry]]:
        """Return, by node, up to `count` intact records since the last call, the newest first."""
        return [
            list(islice(self._decode_lines(reversed(tail.read_new_lines())), count))
            for tail in self._tails
        ]

    def _decode_lines(self, lines: Iterable[bytes]) -> Iterator[Telemetry]:
        for line in lines:
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                yield self._decoder.decode(line)
