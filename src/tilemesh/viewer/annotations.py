"""The operator's markers and priority region. A write is on disk when its method returns."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Final, Literal

import msgspec

from tilemesh.protocol.geometry import Vector

FORMAT_VERSION: Final = 1
MAX_MARKER_COUNT: Final = 1000
DATABASE_NAME: Final = "annotations.sqlite"

_SCHEMA: Final = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS markers
    (id INTEGER PRIMARY KEY AUTOINCREMENT, t REAL, floor INTEGER, x REAL, y REAL, z REAL,
     kind TEXT, text TEXT);
CREATE TABLE IF NOT EXISTS priority_region (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""

MarkerKind = Literal["victim", "hazard", "note"]


@dataclass(frozen=True)
class Marker:
    id: int
    """Never reused, so that a number on a printed plan keeps its meaning."""
    t: float
    floor: int
    position: Vector
    kind: MarkerKind
    text: str


@dataclass(frozen=True)
class PriorityRegion:
    floor: int
    minimum: tuple[float, float]
    maximum: tuple[float, float]
    tiles: list[int]


class AnnotationStore:
    """Safe across threads and processes. The file is created by the first write."""

    def __init__(self, tablet_directory: Path) -> None:
        self._path = tablet_directory / DATABASE_NAME

    def read_markers(self) -> list[Marker]:
        return [
            Marker(marker_id, t, floor, (x, y, z), kind, text)
            for marker_id, t, floor, x, y, z, kind, text in self._read_rows("SELECT * FROM markers")
        ]

    def add_marker(
        self, t: float, floor: int, position: Vector, kind: MarkerKind, text: str
    ) -> Marker:
        with self._open_transaction() as database:
            if database.execute("SELECT count(*) FROM markers").fetchone()[0] >= MAX_MARKER_COUNT:
                raise ValueError(f"the limit of {MAX_MARKER_COUNT} markers is reached")
            cursor = database.execute(
                "INSERT INTO markers VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)",
                (t, floor, *position, kind, text),
            )
        assert cursor.lastrowid is not None
        return Marker(cursor.lastrowid, t, floor, position, kind, text)

    def update_marker(self, marker_id: int, kind: MarkerKind, text: str) -> bool:
        """Return whether the marker exists."""
        with self._open_transaction() as database:
            statement = "UPDATE markers SET kind = ?, text = ? WHERE id = ?"
            return database.execute(statement, (kind, text, marker_id)).rowcount > 0

    def delete_marker(self, marker_id: int) -> None:
        with self._open_transaction() as database:
            database.execute("DELETE FROM markers WHERE id = ?", (marker_id,))

    def read_priority_region(self) -> PriorityRegion | None:
        rows = self._read_rows("SELECT value FROM priority_region")
        return msgspec.json.decode(rows[0][0], type=PriorityRegion | None) if rows else None

    def write_priority_region(self, region: PriorityRegion | None) -> None:
        with self._open_transaction() as database:
            statement = "INSERT OR REPLACE INTO priority_region VALUES (0, ?)"
            database.execute(statement, (msgspec.json.encode(region),))

    def _read_rows(self, statement: str) -> list[sqlite3.Row]:
        if not self._path.exists():
            return []
        with closing(sqlite3.connect(self._path)) as database:
            return database.execute(statement).fetchall() if self._read_version(database) else []

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        with closing(sqlite3.connect(self._path)) as database:
            # With a rollback journal, only EXTRA makes a commit survive a power loss.
            database.execute("PRAGMA synchronous = EXTRA")
            if not self._read_version(database):
                database.executescript(_SCHEMA)
            with database:
                database.execute("BEGIN IMMEDIATE")
                yield database

    def _read_version(self, database: sqlite3.Connection) -> int:
        version: int = database.execute("PRAGMA user_version").fetchone()[0]
        if version > FORMAT_VERSION:
            raise ValueError(
                f"{self._path} has format version {version}; "
                f"this release reads up to {FORMAT_VERSION}"
            )
        return version
