"""The operator's markers, priority region and recoveries. A write is on disk when it returns."""

import dataclasses
import sqlite3
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, Literal

import msgspec

from tilemesh.protocol.geometry import Vector

MAX_MARKER_COUNT: Final = 1000
DATABASE_NAME: Final = "annotations.sqlite"

_MIGRATIONS: Final = (
    (
        "CREATE TABLE markers (id INTEGER PRIMARY KEY AUTOINCREMENT, t REAL, floor INTEGER,"
        " x REAL, y REAL, z REAL, kind TEXT, text TEXT)",
        "CREATE TABLE priority_region (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB)",
    ),
    (
        "ALTER TABLE markers ADD COLUMN revision INTEGER NOT NULL DEFAULT 1",
        "ALTER TABLE markers ADD COLUMN idempotency_key TEXT",
    ),
    ("CREATE TABLE recoveries (id INTEGER PRIMARY KEY)",),
)
"""Element N upgrades format version N. Only writes upgrade, so a read-only run stays readable."""
FORMAT_VERSION: Final = len(_MIGRATIONS)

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
    revision: int = 1
    """Increases with every change."""


class RevisionConflictError(Exception):
    def __init__(self, marker: Marker, revision: int) -> None:
        super().__init__(f"marker {marker.id} has revision {marker.revision}, not {revision}")
        self.marker = marker


@dataclass(frozen=True)
class PriorityRegion:
    floor: int
    minimum: tuple[float, float]
    maximum: tuple[float, float]
    tiles: list[int]
    t: float = 0.0
    """The mission time at which it was marked."""


class AnnotationStore:
    """Safe across threads and processes. The file is created by the first write."""

    def __init__(self, tablet_directory: Path) -> None:
        self.directory = tablet_directory
        self._path = tablet_directory / DATABASE_NAME

    def read_markers(self) -> list[Marker]:
        return [_decode_marker(row) for row in self._read_rows("SELECT * FROM markers")]

    def add_marker(
        self,
        t: float,
        floor: int,
        position: Vector,
        kind: MarkerKind,
        text: str,
        idempotency_key: str | None = None,
    ) -> Marker:
        """If a marker was already added with `idempotency_key`, return it unchanged."""
        with self._open_transaction() as database:
            statement = "SELECT * FROM markers WHERE idempotency_key = ?"
            if row := database.execute(statement, (idempotency_key,)).fetchone():
                return _decode_marker(row)
            if database.execute("SELECT count(*) FROM markers").fetchone()[0] >= MAX_MARKER_COUNT:
                raise ValueError(f"the limit of {MAX_MARKER_COUNT} markers is reached")
            cursor = database.execute(
                "INSERT INTO markers VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, 1, ?)",
                (t, floor, *position, kind, text, idempotency_key),
            )
        assert cursor.lastrowid is not None
        return Marker(cursor.lastrowid, t, floor, position, kind, text)

    def update_marker(self, marker_id: int, revision: int | None = None, **changes: Any) -> bool:
        """Replace the `Marker` fields in `changes`, and return whether the marker exists."""
        with self._open_transaction() as database:
            if marker := _read_revision(database, marker_id, revision):
                marker = dataclasses.replace(marker, **changes)
                database.execute(
                    "UPDATE markers SET floor = ?, x = ?, y = ?, z = ?, kind = ?, text = ?,"
                    " revision = revision + 1 WHERE id = ?",
                    (marker.floor, *marker.position, marker.kind, marker.text, marker_id),
                )
        return marker is not None

    def delete_marker(self, marker_id: int, revision: int | None = None) -> None:
        with self._open_transaction() as database:
            if _read_revision(database, marker_id, revision):
                database.execute("DELETE FROM markers WHERE id = ?", (marker_id,))

    def read_priority_region(self) -> PriorityRegion | None:
        record = self.read_priority_record()
        return msgspec.convert(record, PriorityRegion) if record else None

    def read_priority_record(self) -> dict[str, Any] | None:
        """Return the region's fields, and a `write_id` that differs if it was marked again."""
        rows = self._read_rows("SELECT value FROM priority_region")
        return msgspec.json.decode(rows[0][0]) if rows else None

    def write_priority_region(self, region: PriorityRegion | None) -> None:
        with self._open_transaction() as database:
            statement = "INSERT OR REPLACE INTO priority_region VALUES (0, ?)"
            record = region and dataclasses.asdict(region) | {"write_id": uuid.uuid4()}
            database.execute(statement, (msgspec.json.encode(record),))

    def read_recovery_ids(self) -> list[int]:
        return [row[0] for row in self._read_rows("SELECT id FROM recoveries", min_version=3)]

    def add_recovery_id(self, recovery_id: int) -> None:
        with self._open_transaction() as database:
            database.execute("INSERT OR IGNORE INTO recoveries VALUES (?)", (recovery_id,))

    def _read_rows(self, statement: str, min_version: int = 1) -> list[sqlite3.Row]:
        if not self._path.exists():
            return []
        with closing(sqlite3.connect(self._path)) as database:
            has_table = self._read_version(database) >= min_version
            return database.execute(statement).fetchall() if has_table else []

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        with closing(sqlite3.connect(self._path)) as database:
            # With a rollback journal, only EXTRA makes a commit survive a power loss.
            database.execute("PRAGMA synchronous = EXTRA")
            with database:
                database.execute("BEGIN IMMEDIATE")
                for version in range(self._read_version(database), FORMAT_VERSION):
                    for statement in _MIGRATIONS[version]:
                        database.execute(statement)
                    database.execute(f"PRAGMA user_version = {version + 1}")
                yield database

    def _read_version(self, database: sqlite3.Connection) -> int:
        version: int = database.execute("PRAGMA user_version").fetchone()[0]
        if version > FORMAT_VERSION:
            raise ValueError(
                f"{self._path} has format version {version}; "
                f"this release reads up to {FORMAT_VERSION}"
            )
        return version


def _decode_marker(row: sqlite3.Row) -> Marker:
    marker_id, t, floor, x, y, z, kind, text, *revision = row[:9]  # Format version 1 has 8 columns.
    return Marker(marker_id, t, floor, (x, y, z), kind, text, *revision)


def _read_revision(
    database: sqlite3.Connection, marker_id: int, revision: int | None
) -> Marker | None:
    """Raises RevisionConflictError if `revision` is given and the marker has another."""
    row = database.execute("SELECT * FROM markers WHERE id = ?", (marker_id,)).fetchone()
    marker = _decode_marker(row) if row else None
    if marker and revision is not None and revision != marker.revision:
        raise RevisionConflictError(marker, revision)
    return marker
