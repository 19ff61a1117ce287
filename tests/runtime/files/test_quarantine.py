"""A quarantined database keeps the commits that only its WAL holds."""

import shutil
import sqlite3
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest

from tilemesh.runtime import disk


class PowerLossError(Exception):
    pass


@pytest.mark.parametrize("sync_count", range(5))
def test_power_cut_separates_no_database_from_its_wal(tmp_path, monkeypatch, sync_count):
    path = tmp_path / "node.sqlite"
    with closing(sqlite3.connect(tmp_path / "source")) as database:
        database.executescript(
            "PRAGMA journal_mode = WAL; CREATE TABLE log (entry); INSERT INTO log VALUES (1)"
        )
        for suffix in ("", "-wal"):
            shutil.copy(f"{tmp_path}/source{suffix}", f"{path}{suffix}")
    with monkeypatch.context() as patch, suppress(PowerLossError):
        patch.setattr(disk, "sync_path", Mock(side_effect=[*[None] * sync_count, PowerLossError]))
        disk.quarantine_database(path)
    if path.exists():
        disk.quarantine_database(path)
    with closing(sqlite3.connect(path)) as database:
        database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE other (entry)")
        with closing(sqlite3.connect(f"{path}.damaged")) as damaged:
            tables = damaged.execute("SELECT name FROM sqlite_schema").fetchall()
            assert tables == [("log",)]
            assert damaged.execute("SELECT entry FROM log").fetchall() == [(1,)]
