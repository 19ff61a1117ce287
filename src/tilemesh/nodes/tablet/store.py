"""The tablet's database: every view that it has decoded, and the status of the swarm.

The tablet node is the only writer. The viewer and the scorer open the same file read-only.
"""

import sqlite3
from collections.abc import Iterator
from typing import Final, NamedTuple

import msgspec

from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.messages import Quality

FORMAT_VERSION: Final = 1

_SCHEMA: Final = (
    "CREATE TABLE IF NOT EXISTS layout (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB)",
    "CREATE TABLE IF NOT EXISTS views (sequence INTEGER PRIMARY KEY, t REAL, tile INTEGER,"
    " version INTEGER, digest INTEGER, quality INTEGER, data BLOB)",
    "CREATE TABLE IF NOT EXISTS statuses (t REAL PRIMARY KEY, value BLOB)",
)


class MapLayout(msgspec.Struct, frozen=True):
    """The part of the mission plan that a reader needs to interpret the map."""

    grid: TileGrid
    floor_levels_m: tuple[float, ...]
    entrance: Vector
    tile_shards: tuple[int, ...]
    """The shard of each tile."""
    model_hash: int
    mission_id: str = ""
    """Tells the maps of different missions apart, without revealing the mission key."""
    drone_names: tuple[str, ...] = ()
    silence_timeout_s: float = 45.0
    """A drone unheard for longer is silent. The default fits databases that lack this field."""
    site_offset: Vector = (0.0, 0.0, 0.0)
    """Added to a position, it gives the coordinates of a georeferenced site."""


class StoredView(NamedTuple):
    sequence: int
    t: float
    """Mission time of arrival."""
    tile: int
    version: int
    digest: int
    quality: Quality
    data: bytes
    """The view, coded whole."""


class ReportedPosition(msgspec.Struct, frozen=True, array_like=True):
    name: str
    t: float
    """Mission time at which a relay last heard the drone."""
    position: Vector
    is_relay: bool | None = None
    """None in databases that lack this field."""
    is_revisited: bool = False
    """A scout has reported from near `position` since this drone fell silent."""


class SwarmStatus(msgspec.Struct, frozen=True):
    """What the tablet had heard from the swarm by mission time `t`."""

    t: float
    shard_contact_s: list[float | None]
    """Per shard, when a member that was in contact with a majority last reported."""
    outdated_tiles: list[int]
    """Tiles for which a replica has announced a newer version than the tablet holds."""
    positions: list[ReportedPosition]
    floor_contact_s: dict[int, float] = {}
    """By floor, when a scout was last heard on it."""
    joined_s: float = 0.0
    """When a drone was last added to `positions`."""


class TabletStore:
    """Queries over the tablet's database. The caller owns the connection and its transactions."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version > FORMAT_VERSION:
            raise ValueError(
                f"tablet database has format version {version}; "
                f"this release reads up to {FORMAT_VERSION}"
            )

    def initialize(self, layout: MapLayout) -> None:
        for statement in _SCHEMA:
            self._database.execute(statement)
        self._database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        self._database.execute(
            "INSERT OR IGNORE INTO layout VALUES (0, ?)", (msgspec.msgpack.encode(layout),)
        )

    def append_view(
        self, t: float, tile: int, version: int, digest: int, quality: Quality, data: bytes
    ) -> None:
        self._database.execute(
            "INSERT INTO views VALUES (NULL, ?, ?, ?, ?, ?, ?)",
            (t, tile, version, digest, quality, data),
        )

    def append_status(self, status: SwarmStatus) -> None:
        self._database.execute(
            "INSERT OR REPLACE INTO statuses VALUES (?, ?)",
            (status.t, msgspec.msgpack.encode(status)),
        )

    def read_layout(self) -> MapLayout:
        (value,) = self._database.execute("SELECT value FROM layout").fetchone()
        return msgspec.msgpack.decode(value, type=MapLayout)

    def read_views(self, after_sequence: int = 0) -> Iterator[StoredView]:
        """Yield views in order of arrival. A tile's version never decreases along it."""
        rows = self._database.execute(
            "SELECT * FROM views WHERE sequence > ? ORDER BY sequence", (after_sequence,)
        ).fetchall()
        for sequence, t, tile, version, digest, quality, data in rows:
            yield StoredView(sequence, t, tile, version, digest, Quality(quality), data)

    def read_status(self, at_s: float = float("inf")) -> SwarmStatus | None:
        """Return the last status at or before mission time `at_s`."""
        row = self._database.execute(
            "SELECT value FROM statuses WHERE t <= ? ORDER BY t DESC LIMIT 1", (at_s,)
        ).fetchone()
        return None if row is None else msgspec.msgpack.decode(row[0], type=SwarmStatus)
