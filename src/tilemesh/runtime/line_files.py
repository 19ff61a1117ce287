"""Append-only JSON Lines files: history and telemetry."""

import os
from collections.abc import Iterable
from pathlib import Path

import msgspec

from tilemesh.runtime.records import Telemetry
from tilemesh.runtime.run_directory import RunDirectory


class LineWriter:
    """Appends lines at each `flush`. Flushed lines survive SIGKILL; with fsync, a power cut."""

    def __init__(self, path: Path, use_fsync: bool = False) -> None:
        self._path = path
        self._use_fsync = use_fsync
        self.lines: list[bytes] = []
        """Lines that are not flushed yet, without terminators."""
        _truncate_torn_line(path)

    def flush(self) -> None:
        if not self.lines:
            return
        with self._path.open("ab") as file:
            file.write(b"\n".join(self.lines) + b"\n")
            if self._use_fsync:
                file.flush()
                os.fsync(file.fileno())
        self.lines.clear()


def _truncate_torn_line(path: Path) -> None:
    """Remove what a crash in the middle of an append left behind."""
    if path.exists():
        # After a power cut, blocks that were never written may read as zeros.
        intact = path.read_bytes().partition(b"\0")[0]
        os.truncate(path, intact.rfind(b"\n") + 1)


class TelemetryTail:
    """Follows the telemetry files that other processes append to."""

    def __init__(self, directory: RunDirectory, names: Iterable[str]) -> None:
        self._paths = {name: directory.get_telemetry_path(name) for name in names}
        self._offsets = dict.fromkeys(self._paths, 0)
        self._decoder = msgspec.json.Decoder(Telemetry)

    def read_latest(self) -> list[Telemetry]:
        """Return the newest record of each node that wrote one since the last call."""
        records = []
        for name, path in self._paths.items():
            if not path.exists():
                continue
            with path.open("rb") as file:
                file.seek(self._offsets[name])
                complete = file.read().partition(b"\0")[0].rpartition(b"\n")[0]
            if complete:
                self._offsets[name] += len(complete) + 1
                records.append(self._decoder.decode(complete.rpartition(b"\n")[2]))
        return records
