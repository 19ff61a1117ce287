"""The tablet's database: every view that it has decoded, and the status of the swarm.

The tablet node is the only writer. The viewer and the scorer open the same file read-only.
Each view and status has a CRC-32, except in version 1. Readers skip those that fail it.
"""

import functools
import logging
import math
import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, suppress
from enum import IntEnum
from itertools import pairwise
from typing import Annotated, Any, Final, NamedTuple

import msgspec

from tilemesh.nodes.tablet.earlier_statuses import upgrade_status
from tilemesh.nodes.tablet.people import PersonCandidate
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid, Vector
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.pose_error import PoseState
from tilemesh.protocol.site import Site
from tilemesh.replication.storage import failures
from tilemesh.replication.storage.formats import DatabaseFormat
from tilemesh.replication.storage.owner import OWNER, Owner, write_owner
from tilemesh.replication.witness import VOTES

FORMAT_VERSION: Final = 4
"""Version 2 lacks the owner record and the index `view_tiles`. See also `earlier_statuses`."""
FORMAT: Final = DatabaseFormat("tablet", FORMAT_VERSION, (1, 2, 3))

MAX_RECORD_AGE_S: Final = 5.0
"""A running tablet stores a status every second. Of old ones, it keeps one in this time."""
_SCHEMA: Final = (
    "CREATE TABLE IF NOT EXISTS layout (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB)",
    "CREATE TABLE IF NOT EXISTS views (sequence INTEGER PRIMARY KEY, t REAL, tile INTEGER,"
    " version INTEGER, digest INTEGER, quality INTEGER, data BLOB)",
    "CREATE TABLE IF NOT EXISTS statuses (t REAL PRIMARY KEY, value BLOB)",
    # A second copy of each view's tile, which tells what a damaged row held.
    "CREATE INDEX IF NOT EXISTS view_tiles ON views (sequence, tile)",
)
_ADD_CHECKSUMS: Final = (
    "ALTER TABLE views ADD COLUMN checksum INTEGER",
    "ALTER TABLE statuses ADD COLUMN checksum INTEGER",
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
    is_exploring: bool = False
    """The drones steer themselves, so a priority region draws scouts."""
    site_rotation: Vector = (0.0, 0.0, 0.0)
    """A rotation vector. Applied after `site_offset`, it gives the axes of a recording's poses."""
    search_maximum: Vector | None = None
    """The far corner of the box to search. None stands for the end of the grid."""
    site: Site | None = None
    sortie_start_s: float = 0.0
    sortie_joined_at: float | None = None
    """When its scouts launched, if that was before its own logs began."""
    joined_sorties: tuple[tuple[int, float], ...] = ()
    """The number and the launch time of each later sortie whose scouts are among the drones."""
    earlier_sorties: tuple["MapLayout", ...] = ()
    """Each has its own shards and drones, to which the statuses of its time refer."""
    sortie_number: int = 0

    @property
    def sortie_launch_s(self) -> float:
        return self.sortie_start_s if self.sortie_joined_at is None else self.sortie_joined_at

    @property
    def valid_from_s(self) -> float:
        """When the last of its drones' sorties launched."""
        return max((self.sortie_start_s, *(launch_s for _, launch_s in self.joined_sorties)))

    def select_sortie(self, t: float, status: "SwarmStatus | None" = None) -> "MapLayout":
        """A tablet may get a plan before its launch, so `status` names the sortie that it is of."""
        layouts = [self, *reversed(self.earlier_sorties)]
        if status:
            layouts = [item for item in layouts if item.sortie_number == status.sortie_number]
        default = layouts[-1] if layouts else self
        return next((layout for layout in layouts if layout.valid_from_s <= t), default)

    def add_earlier_sorties(self, stored: "MapLayout") -> "MapLayout":
        layouts = *stored.earlier_sorties, msgspec.structs.replace(stored, earlier_sorties=())
        earlier = tuple(item for item in layouts if item.valid_from_s < self.valid_from_s)
        return msgspec.structs.replace(self, earlier_sorties=earlier)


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
    flight_code: int | None = None
    """See `protocol.flight_report`. None in databases that lack this field."""
    is_impaired: bool = False
    """See `DroneFlag.IMPAIRED`."""
    pose_state: PoseState = PoseState.VERIFIED
    order: FlightOrder = FlightOrder.NONE
    is_home: bool = False
    """See `DroneFlag.HOME`."""


class ShardStall(msgspec.Struct, frozen=True):
    """A shard that cannot commit. `viewer.api.recovery.StalledRegion` documents the fields."""

    shard: int
    since_s: float
    silent_members: list[str] = []
    survivor: str | None = None
    entry_count: int = 0
    is_survivor_current: bool = False
    lost_entry_count: int = 0
    recovery_id: int | None = None
    cause: str = "no_leader"


class CellChange(IntEnum):
    FREED = 0
    FREED_STABLE = 1
    """The cell had been occupied for long enough to count in a small area too."""
    FILLED = 2
    MOVED = 3
    """Its floor or ceiling has risen or sunk."""
    RIM = 4
    """It is still occupied, but borders on freed cells, so part of its surface may be gone."""


class ChangedCell(NamedTuple):
    cell_index: Annotated[int, msgspec.Meta(ge=0, lt=math.prod(TILE_CELLS))]
    """In its tile's flattened cells."""
    change: CellChange
    t: Annotated[float, msgspec.Meta(ge=0)]


class ArchiveStatus(msgspec.Struct, frozen=True):
    """`viewer.api.status.ArchiveProgress` documents the fields."""

    entry_count: int
    pending_count: int
    size_bytes: int
    is_complete: bool
    closing_s: float
    radio_end_s: float
    failure: str | None
    missing_sorties: list[int] = []
    missing_tiles: list[int] = []
    is_only_copy: bool = False


class SwarmStatus(msgspec.Struct, frozen=True):
    """What the tablet had heard from the swarm by mission time `t`."""

    t: float
    shard_contact_s: list[float | None]
    """Per shard, when a leader that could commit last reported."""
    outdated_tiles: list[int]
    """Tiles of which a shard has reported geometry that the tablet lacks."""
    positions: list[ReportedPosition]
    floor_contact_s: dict[int, float] = {}
    """By floor, when a drone was last heard on it."""
    stalls: list[ShardStall] = []
    tile_uncertainties: bytes = b""
    """By tile, the largest that a writer has reported, in `UNCERTAINTY_UNIT_M`; empty if none."""
    lost_s: dict[str, float] = {}
    """The lost scouts, in databases that lack `ReportedPosition.pose_state`."""
    floor_silence_s: dict[int, float] = {}
    """The last contact of each floor whose drones fell silent, until it is in contact again."""
    resync_deadline_s: float = 0.0
    """Until then, the restarted tablet is fetching versions that it may have served before."""
    marker_deadline_s: float = 0.0
    """Until then, the restarted tablet is fetching markers that its disk may lack."""
    unverified_tiles: list[int] = []
    """Those of which a lost or newer disk may have served a higher version. It has no deadline."""
    changed_cells: dict[int, list[ChangedCell]] = {}
    """By tile, the cells of the changes that any boot has found. It outlasts the views' history."""
    markers_read_at: float = math.inf
    """The tablet has every marker that any tablet had saved by then."""
    marker_recovery_id: int | None = None
    """Set while the holders have no quorum, and others are ready to replace them."""
    shard_synced_s: list[float | None] = []
    """Per shard, its last report of which the tablet has stored all views: None until there is one
    in this boot, and -inf from the loss of a view until the next."""
    withheld_shards: list[int] = []
    """Those that commit, but acknowledge nothing until their copies are spread over floors."""
    tile_times: bytes = b""
    """When each tile was observed; see `TileTimes`. Empty stands for no tile."""
    restarted_at: float | None = None
    """Since when the tablet has listened without a gap, unless it has since the launch."""
    archive: ArchiveStatus | None = None
    """None without `MissionPlan.radio_time_s`."""
    flight_order: bytes = b""
    """The code of the latest `IssuedOrder` that the tablet has heard or sent."""
    people: list[PersonCandidate] = []
    sortie_number: int = 0
    """Of the logs, to whose shards and drones it refers."""
    unmeasured_outage_at: float | None = None
    """The end of the last outage that no clock has measured. Earlier times may be too late."""
    superseded_versions: dict[int, int] = {}
    """By tile, a held version of which a later epoch has a successor that the tablet lacks."""
    incomplete_tiles: list[int] = []
    """Those that lack an archived delta."""

    def enter_sortie(self, layout: MapLayout, shard_count: int) -> "SwarmStatus":
        """Of an earlier sortie's status, keep only what is about the map."""
        if self.sortie_number == layout.sortie_number:
            return self
        return SwarmStatus(
            self.t,
            [None] * shard_count,
            [],
            [],
            tile_uncertainties=self.tile_uncertainties,
            changed_cells=self.changed_cells,
            tile_times=self.tile_times,
            people=self.people,
            unmeasured_outage_at=self.unmeasured_outage_at,
            superseded_versions=self.superseded_versions,
            sortie_number=layout.sortie_number,
        )


class TabletStore:
    """Queries over the tablet's database. The caller owns the connection and its transactions."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        self._version = FORMAT.read_version(database)
        self.damaged_views: dict[int, int | None] = {}
        """By sequence, the tile of each damaged view that `read_views` has skipped, if known."""
        self._corrected_sequences: dict[tuple[int, int], int] = {}
        """By its damaged sequence and its checksum, a view's sequence in the index."""

    @property
    def _checksum_column(self) -> str:
        return "CAST(checksum AS INTEGER)" if self._version >= 2 else "NULL"

    def check_structure(self) -> None:
        """Raise `sqlite3.DatabaseError` if a page is damaged."""
        (result,) = self._database.execute("PRAGMA quick_check(1)").fetchone()
        if result != "ok":
            raise sqlite3.DatabaseError(result)

    def initialize(self, layout: MapLayout) -> None:
        """Create the tables, or migrate them from an earlier version."""
        execute = self._database.execute
        for statement in _SCHEMA + (_ADD_CHECKSUMS if self._version < 2 else ()):
            execute(statement)
        FORMAT.write_version(self._database)
        write_owner(self._database, Owner(layout.mission_id, "tablet"))
        execute("INSERT OR REPLACE INTO layout VALUES (0, ?)", (msgspec.msgpack.encode(layout),))
        self._version = FORMAT_VERSION

    def append_view(
        self,
        t: float,
        tile: int,
        version: int,
        digest: int,
        quality: Quality,
        data: bytes,
        sequence: int | None = None,
    ) -> None:
        values = float(t), int(tile), int(version), int(digest), int(quality), data
        self._database.execute(
            "INSERT OR REPLACE INTO views VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            (sequence, *values, _compute_checksum(values)),
        )

    def append_status(self, status: SwarmStatus) -> None:
        values = float(status.t), msgspec.msgpack.encode(status)
        self._database.execute(
            "INSERT OR REPLACE INTO statuses VALUES (?, ?, ?)", (*values, _compute_checksum(values))
        )

    def thin_statuses(self, start_s: float, end_s: float, max_count: int) -> float:
        """Delete up to `max_count` that leave no gap over `MAX_RECORD_AGE_S`.

        Return the `start_s` of the next call.
        """
        query = "SELECT CAST(t AS REAL) FROM statuses WHERE t BETWEEN ? AND ? ORDER BY t LIMIT ?"
        times_s = [t for (t,) in self._database.execute(query, (start_s, end_s, max_count))]
        kept_s = times_s[0] if times_s else start_s
        for t, next_s in pairwise(times_s[1:]):
            if next_s - kept_s <= MAX_RECORD_AGE_S:
                self._database.execute("DELETE FROM statuses WHERE t = ?", (t,))
            else:
                kept_s = t
        return kept_s

    def scan_rows(self, table: str, after_id: int, max_count: int) -> int:
        """Read the pages of some rows, and return the `after_id` of the next call; 0 at the end."""
        blob = "data" if table == "views" else "value"
        query = f"SELECT rowid, CAST({blob} AS BLOB) FROM {table} WHERE rowid > ? LIMIT ?"
        row_ids = [row[0] for row in self._database.execute(query, (after_id, max_count))]
        return row_ids[-1] if len(row_ids) == max_count else 0

    def read_last_sequence(self) -> int:
        return self._database.execute("SELECT max(sequence) FROM views").fetchone()[0] or 0

    def read_layout(self) -> MapLayout:
        (value,) = self._database.execute("SELECT value FROM layout").fetchone()
        return msgspec.msgpack.decode(value, type=MapLayout)

    def read_views(self, after_sequence: int = 0) -> Iterator[StoredView]:
        """Yield views in order of arrival. A tile's version never decreases along it.

        A tile whose newest view is damaged is omitted, since its older views were superseded.
        """
        rows = self._read_view_rows("sequence > ?", after_sequence)
        is_consecutive = all(row[0] == n for n, row in enumerate(rows, after_sequence + 1))
        if self._version >= 3 and not is_consecutive:
            rows = self._correct_sequences(rows, after_sequence)
        views = {row[0]: _decode_view(row) for row in rows if _is_intact(row[1:7], row[7])}
        tiles = {row[0]: row[2] for row in rows}
        if self._version >= 3 and len(views) < len(rows):
            indexed_tiles = self._read_indexed_tiles(after_sequence)
            tiles = {n: tile if n in views else indexed_tiles.get(n) for n, tile in tiles.items()}
        self.damaged_views |= {n: tile for n, tile in tiles.items() if n not in views}
        is_newest_intact = {tile: sequence in views for sequence, tile in tiles.items()}
        if damaged_tiles := [tile for tile, is_intact in is_newest_intact.items() if not is_intact]:
            logging.getLogger(__name__).warning(
                "Tiles %s are damaged in the tablet's database, and are missing from the map "
                "until the tablet has fetched them again.",
                damaged_tiles,
            )
        return (view for view in views.values() if is_newest_intact[view.tile])

    def _read_indexed_tiles(self, after_sequence: int) -> dict[int, int]:
        query = "SELECT sequence, tile FROM views INDEXED BY view_tiles WHERE sequence > ?"
        return dict(self._database.execute(query, (after_sequence,)))

    def _correct_sequences(
        self, rows: list[tuple[Any, ...]], after_sequence: int
    ) -> list[tuple[Any, ...]]:
        """No checksum covers a row's sequence, so one that follows a gap is checked by the index.

        Otherwise a reader would take it as its cursor, and skip all later views.
        """
        indexed_tiles, corrected_rows = self._read_indexed_tiles(after_sequence), []
        unmatched = indexed_tiles.keys() - {row[0] for row in rows}
        last_sequence = after_sequence
        for sequence, *values in rows:
            if sequence != last_sequence + 1 and indexed_tiles.get(sequence) != values[1]:
                candidates = (n for n in unmatched if indexed_tiles[n] == values[1])
                key, indexed = (sequence, values[-1]), min(candidates, default=sequence)
                sequence = self._corrected_sequences.setdefault(key, indexed)
            if sequence > after_sequence:  # Otherwise an earlier call has returned the row.
                corrected_rows.append((last_sequence := sequence, *values))
        return corrected_rows

    def salvage_newest_views(self) -> dict[int, StoredView]:
        """Return, by tile, the newest views that are intact in a database with damaged pages."""
        sequences: dict[int, int] = {}
        for source in ("NOT INDEXED", "INDEXED BY view_tiles"):
            with suppress(*failures.DATABASE_ERRORS, TypeError):
                query = f"SELECT sequence, CAST(tile AS INTEGER) FROM views {source}"
                for sequence, tile in self._database.execute(query).fetchall():
                    sequences[tile] = max(sequence, sequences.get(tile, 0))
        views = self.salvage_views(sequences.values())
        return {view.tile: view for view in views if sequences.get(view.tile) == view.sequence}

    def salvage_views(self, sequences: Iterable[int]) -> Iterator[StoredView]:
        """Yield the views of `sequences` that are intact in a database with damaged pages."""
        for sequence in sequences:
            with suppress(*failures.DATABASE_ERRORS):
                rows = self._read_view_rows("sequence = ?", sequence)
                yield from (_decode_view(row) for row in rows if _is_intact(row[1:7], row[7]))

    def has_view(self, view: StoredView) -> bool:
        """Return whether `view` is stored intact."""
        rows = self._read_view_rows("sequence = ?", view.sequence)
        return any(row[:7] == view and _is_intact(row[1:7], row[7]) for row in rows)

    def _read_view_rows(self, condition: str, sequence: int) -> list[tuple[Any, ...]]:
        """Damage can change the type of a value to text, which might not decode."""
        return self._database.execute(
            "SELECT sequence, CAST(t AS REAL), CAST(tile AS INTEGER), CAST(version AS INTEGER),"
            " CAST(digest AS INTEGER), CAST(quality AS INTEGER), CAST(data AS BLOB),"
            f" {self._checksum_column} FROM views WHERE {condition} ORDER BY sequence",
            (sequence,),
        ).fetchall()

    def list_status_times(self, before_s: float) -> list[float]:
        query = "SELECT CAST(t AS REAL) FROM statuses WHERE t < ? ORDER BY t"
        return [t for (t,) in self._database.execute(query, (before_s,))]

    def read_status(self, at_s: float = float("inf")) -> SwarmStatus | None:
        """Return the last intact status at or before mission time `at_s`."""
        columns = f"CAST(t AS REAL), CAST(value AS BLOB), {self._checksum_column}"
        query = f"SELECT {columns} FROM statuses WHERE t <= ? ORDER BY t DESC"
        with closing(self._database.execute(query, (at_s,))) as rows:
            value = next((row[1] for row in rows if _is_intact(row[:2], *row[2:])), None)
        return None if value is None else _decode_status(value)

    def read_statuses(self) -> Iterator[SwarmStatus]:
        """Yield the intact statuses, the oldest first."""
        columns = f"CAST(t AS REAL), CAST(value AS BLOB), {self._checksum_column}"
        for row in self._database.execute(f"SELECT {columns} FROM statuses ORDER BY t"):
            if _is_intact(row[:2], *row[2:]):
                yield _decode_status(row[1])


def check_database(database: sqlite3.Connection, tables: Sequence[str] = ()) -> None:
    """Raise one of `DATABASE_ERRORS` unless the header, the schema and all pages are intact.

    `tables` limits the pages.
    """
    FORMAT.read_version(database)
    failures.check_structure(database, _build_known_schema(), tables)


@functools.cache
def _build_known_schema() -> set[str]:
    """Return the CREATE statements of all format versions, as SQLite stores them."""
    schema = {VOTES.schema, OWNER.schema}
    with closing(sqlite3.connect(":memory:")) as database:
        for statement in _SCHEMA + _ADD_CHECKSUMS:
            database.execute(statement)
            schema |= failures.read_schema(database)
    return schema


def _compute_checksum(values: tuple[object, ...]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(values))


class _StatusProbe(msgspec.Struct):
    shard_synced_s: msgspec.Raw = msgspec.Raw()
    """Earlier statuses lack it."""


def _decode_status(value: bytes) -> SwarmStatus:
    if msgspec.msgpack.decode(value, type=_StatusProbe).shard_synced_s:
        return msgspec.msgpack.decode(value, type=SwarmStatus)
    return msgspec.convert(upgrade_status(msgspec.msgpack.decode(value)), SwarmStatus)


def _decode_view(row: tuple[Any, ...]) -> StoredView:
    return StoredView(*row[:7])._replace(quality=Quality(row[5]))


def _is_intact(values: tuple[object, ...], checksum: int | None = None) -> bool:
    return None not in values if checksum is None else checksum == _compute_checksum(values)
