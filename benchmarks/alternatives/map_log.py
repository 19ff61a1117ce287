"""The tablet's log of map changes, which the scorer reads during and after a run."""

import sqlite3
from contextlib import closing
from typing import Final, NamedTuple

from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import TABLET_NAME

FORMAT_VERSION: Final = 1


class MapRow(NamedTuple):
    """The whole content of `tile` from mission time `t` on, in the system's own format."""

    t: float
    tile: int
    data: bytes


def initialize_disk(node_id: int, plan: MissionPlan, disk: Disk) -> None:
    if node_id == TABLET_ID:
        disk.database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        disk.database.execute("CREATE TABLE changes (t REAL, tile INTEGER, data BLOB)")
        disk.database.execute("CREATE INDEX changes_by_time ON changes (t)")
        disk.database.execute("CREATE TABLE commits (t REAL PRIMARY KEY)")


def append_row(database: sqlite3.Connection, row: MapRow) -> None:
    database.execute("INSERT INTO changes VALUES (?, ?, ?)", row)


def commit_rows(disk: Disk, now: float) -> None:
    disk.database.execute("INSERT OR IGNORE INTO commits VALUES (?)", (now,))
    disk.sync()


def read_commit_time(directory: RunDirectory) -> float:
    """Return the time before which every change is committed."""
    with closing(directory.open_database(TABLET_NAME)) as database:
        return float(database.execute("SELECT coalesce(max(t), 0) FROM commits").fetchone()[0])


def read_rows(directory: RunDirectory, after_s: float, until_s: float) -> list[MapRow]:
    """Return each tile's last change in (`after_s`, `until_s`], in order of time."""
    with closing(directory.open_database(TABLET_NAME)) as database:
        rows = database.execute(
            "SELECT t, tile, data FROM changes WHERE rowid IN "
            "(SELECT max(rowid) FROM changes WHERE t > ? AND t <= ? GROUP BY tile) ORDER BY rowid",
            (after_s, until_s),
        )
        return [MapRow(*row) for row in rows]
