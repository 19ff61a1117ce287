"""Replaces several files of a planned directory atomically, under any interruption.

The new files are written to a staging directory, and one rename of that commits them. They are
then renamed into place, which needs no free space. `finish_update` repeats that step, and precedes
the start of every node.
"""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from tilemesh.runtime.disk import sync_path
from tilemesh.scenario.errors import ScenarioError

STAGING_NAME: Final = ".sortie.partial"
_COMMITTED_NAME: Final = ".sortie.committed"


@contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Wait until no other process updates `path`. The lock is not reentrant."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        with suppress(OSError):  # The file system has no locks.
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def open_staging_directory(path: Path) -> Iterator[Path]:
    """Yield an empty directory in `path`. What remains of it afterwards is deleted."""
    staging_path = path / STAGING_NAME
    if staging_path.exists():
        shutil.rmtree(staging_path)
    try:
        staging_path.mkdir()
        yield staging_path
    finally:
        shutil.rmtree(staging_path, ignore_errors=True)


def sync_tree(path: Path) -> None:
    for item in *path.rglob("*"), path:
        sync_path(item)


def commit_update(path: Path) -> None:
    """The caller holds `lock_directory`, and has synced the staged files."""
    (path / STAGING_NAME).rename(path / _COMMITTED_NAME)


def has_committed_update(path: Path) -> bool:
    try:
        return (path / _COMMITTED_NAME).exists()
    except OSError as error:
        raise ScenarioError(f"cannot read {path}: {error}") from error


def finish_update(path: Path) -> None:
    """Apply an update whose command was interrupted after the commit, if there is one."""
    if has_committed_update(path):
        with lock_directory(path):
            apply_update(path)


def apply_update(path: Path) -> None:
    """Like `finish_update`, for a caller that holds `lock_directory`."""
    committed_path = path / _COMMITTED_NAME
    if not has_committed_update(path):
        return
    try:
        sync_path(path)
        if (committed_path / "scenario.json").exists():  # No config has been moved yet.
            for config_path in path.glob("configs/*.json"):
                if not (committed_path / "configs" / config_path.name).exists():
                    config_path.unlink()
            sync_path(path / "configs")
            _move_entry(committed_path / "scenario.json", path / "scenario.json")
            sync_path(committed_path)
            sync_path(path)
        # Readers do not call `finish_update`, so the plans come last.
        for source in sorted(committed_path.iterdir(), key=lambda item: item.name == "sorties"):
            _move_entry(source, path / source.name)
        sync_path(path)
        committed_path.rmdir()
        sync_path(path)
    except OSError as error:
        raise ScenarioError(
            f"{path} has stored a new sortie, but cannot move its files out of {_COMMITTED_NAME}: "
            f"{error}. Correct that and start its nodes, which completes the move"
        ) from error


def _move_entry(source: Path, target: Path) -> None:
    if source.is_dir() and target.is_dir():
        for item in sorted(source.iterdir()):
            _move_entry(item, target / item.name)
        sync_path(target)
        source.rmdir()
    else:
        source.replace(target)
