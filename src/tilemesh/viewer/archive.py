"""Read-only access to the tablet's database, at any mission time.

Only committed views are visible, so a crash of the tablet cannot retract one that was served.
"""

import bisect
import math
import sqlite3
import threading
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView, SwarmStatus, TabletStore
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.runtime.disk import connect_read_only
from tilemesh.runtime.node_files import check_tablet_files
from tilemesh.runtime.run_directory import DATABASE_NAME, RunDirectory
from tilemesh.runtime.tablet_views import TABLET_NAME, check_model, select_tablet
from tilemesh.viewer.record_spans import read_record_span, read_record_spans, select_longest_record

MAX_MARKERS_AGE_S: Final = 20.0
_INDEX_ERROR_CODES: Final = (sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE)
_NO_INODE: Final = -1
"""Makes each read try to open the file in place of its copy."""


class SupersededView(StoredView):
    """Its floor counts as unverified: it lacks a saved delta, or all of a later epoch.

    It differs from the same `StoredView`, since caches have views as their keys.
    """

    __slots__ = ()
    __hash__ = StoredView.__hash__

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SupersededView) and super().__eq__(other)

    def __ne__(self, other: object) -> bool:
        return not self == other


@dataclass(frozen=True)
class Snapshot:
    """What the tablet held at one mission time."""

    t: float
    views: dict[int, StoredView]
    """The newest view of each mapped tile."""
    status: SwarmStatus | None
    storage_failure: str | None = None
    """Why the live tablet cannot store what it receives, including its contacts."""
    is_fetching_markers: bool = False
    """At the newest record, whatever `t` is: markers have no history."""
    has_stale_markers: bool = False
    """The tablet has not read a quorum of the markers' holders recently, or before it stopped."""
    lacks_damaged_views: bool = False
    """A tile is older or missing, since the view that it had at `t` may be a damaged one."""
    has_unverified_disk: bool = False
    """The live tablet cannot store a status, and `status` is from an earlier boot."""

    @property
    def may_lack_markers(self) -> bool:
        return self.is_fetching_markers or self.has_stale_markers

    @property
    def is_fetching_tiles(self) -> bool:
        """Whether the restarted tablet may have served higher versions than `views` have."""
        status = self.status
        return self.has_unverified_disk or bool(
            status and (self.t < status.resync_deadline_s or status.unverified_tiles)
        )

    @property
    def radius_codes(self) -> bytes:
        return self.status.tile_uncertainties if self.status else b""

    def get_version(self, tile: int) -> int:
        view = self.views.get(tile)
        return view.version if view else 0

    def is_mapped(self, tile: int) -> bool:
        """After a recovery, a tile without any delta has a version and a blank view too."""
        return remove_epoch(self.get_version(tile)) > 0

    def list_mapped_tiles(self) -> set[int]:
        return {tile for tile, view in self.views.items() if remove_epoch(view.version) > 0}

    def get_sequence(self, tile: int) -> int:
        view = self.views.get(tile)
        return view.sequence if view else 0


def find_tablet_directory(run_directory: Path, tablet: int | None = None) -> Path:
    """Raises ValueError unless `run_directory` holds a map that this release can decode.

    `tablet` is a tablet's number; None selects the lowest one that has the longest record.
    """
    directory = RunDirectory(run_directory)
    name = TABLET_NAME
    if (directory.path / "plan.json").exists():
        name = select_tablet(directory, tablet)
        if tablet is None:
            name = select_longest_record(read_record_spans(directory)) or name
    path = directory.get_database_path(name)
    if not path.is_file() and (directory.path / "plan.json").exists():
        raise ValueError(
            f"{name} has no disk in {run_directory}, as after its loss: {path} is missing"
        )
    if not path.is_file():
        raise ValueError(f"{run_directory} is not a run directory: {path} is missing")
    if directory.is_remote(name) and read_record_span(path) is None:
        raise ValueError(
            f"{run_directory} has only the tablet's launch disk: it has not started, or runs on "
            "another host. Use that host's directory, or `collect` them all"
        )
    plan = directory.read_plan()
    check_model(directory, SceneModel(plan.merge_rule))
    check_tablet_files(directory, plan, name)
    return path.parent


def _mark_superseded_views(
    views: dict[int, StoredView], status: SwarmStatus | None
) -> dict[int, StoredView]:
    if status is None:
        return views
    versions = status.superseded_versions.items()
    tiles = [tile for tile, version in versions if tile in views and views[tile].version == version]
    tiles += views.keys() & status.incomplete_tiles
    return views | {tile: SupersededView(*views[tile]) for tile in tiles} if tiles else views


def _has_stale_markers(status: SwarmStatus) -> bool:
    """No tablet saves a marker after the closing time."""
    end_s = min(status.t, status.archive.closing_s if status.archive else math.inf)
    return end_s - status.markers_read_at > MAX_MARKERS_AGE_S


class MapArchive:
    """Every view that the tablet has stored. Thread-safe."""

    def __init__(self, tablet_directory: Path) -> None:
        self._path = path = (tablet_directory / DATABASE_NAME).resolve()
        self._lock = threading.Lock()
        self._views: list[StoredView] = []
        self._newest_views: dict[int, StoredView] = {}
        """By tile, among the first `_applied_count` of `_views`. Replaced, never modified."""
        self._applied_count = 0
        self._last_status: SwarmStatus | None = None
        self._is_superseded = False
        self.lacks_other_markers = False
        """Another tablet of the finished run may have markers that this one never got."""
        self.min_end_s = 0.0
        """Until when another tablet has recorded the finished run, if this one stopped earlier."""
        try:
            try:
                self._open_database()
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode not in _INDEX_ERROR_CODES:
                    raise
                self._open_copy()
            self._store.check_structure()
            self.layout = self._store.read_layout()
            self._read_changes()
        except DATABASE_ERRORS as error:
            raise ValueError(f"cannot read the tablet database {path}: {error}") from error

    def read_snapshot(self, at_s: float = math.inf) -> Snapshot:
        """Return the map at `at_s`, or at the last recorded time if that is earlier."""
        with self._lock:
            # While the tablet replaces a damaged file, the views in memory are served.
            with suppress(OSError, *DATABASE_ERRORS):
                if self._path.stat().st_ino != self._inode:
                    self._follow_replacement()
                self._read_changes()
            if self._is_superseded:
                raise sqlite3.OperationalError(
                    f"{self._path} now holds another run; start the viewer again"
                )
            last_status = self._last_status
            end_s = max(
                self._views[-1].t if self._views else 0.0,
                last_status.t if last_status else 0.0,
                self.min_end_s,
            )
            status = last_status if at_s >= end_s else self._store.read_status(at_s)
            self._apply_views(bisect.bisect_right(self._views, at_s, key=lambda view: view.t))
            return Snapshot(
                min(at_s, end_s),
                _mark_superseded_views(self._newest_views, status),
                status,
                is_fetching_markers=bool(last_status and end_s < last_status.marker_deadline_s),
                has_stale_markers=self.lacks_other_markers
                or bool(last_status and _has_stale_markers(last_status)),
                lacks_damaged_views=self._lacks_damaged_views(),
            )

    def list_views(self, after_sequence: int) -> list[StoredView]:
        """Return the views that `read_snapshot` has read, from after a sequence and in order."""
        with self._lock:
            return self._views[
                bisect.bisect(self._views, after_sequence, key=lambda v: v.sequence) :
            ]

    def list_status_times(self, before_s: float) -> list[float]:
        with self._lock:
            return self._store.list_status_times(before_s)

    def read_status_time(self, before_s: float) -> float | None:
        """Return the time of the last status before `before_s`."""
        with self._lock:
            status = self._store.read_status(math.nextafter(before_s, -math.inf))
            return status.t if status else None

    def get_first_view_time(self) -> float | None:
        with self._lock:
            return self._views[0].t if self._views else None

    def get_markers_read_time(self) -> float:
        return self._last_status.markers_read_at if self._last_status else math.inf

    def get_last_status_time(self) -> float:
        with self._lock:
            return self._last_status.t if self._last_status else -math.inf

    def close(self) -> None:
        self._database.close()

    def _lacks_damaged_views(self) -> bool:
        """A damaged view has no reliable time, so the sequences around it stand for that."""
        if not self._store.damaged_views:
            return False
        later_views = self._views[self._applied_count : self._applied_count + 1]
        next_sequence = later_views[0].sequence if later_views else math.inf
        tiles = {view.tile for view in self._views}
        held_sequences = {tile: view.sequence for tile, view in self._newest_views.items()}
        return any(
            tile is None or tile not in tiles or held_sequences.get(tile, 0) < n < next_sequence
            for n, tile in self._store.damaged_views.items()
        )

    def _read_changes(self) -> None:
        """The status is read first, so that it never vouches for a view that is not yet read."""
        status = self._store.read_status()
        self._views += self._store.read_views(self._views[-1].sequence if self._views else 0)
        self._last_status = status

    def _follow_replacement(self) -> None:
        """A rebuilt database has the same layout, and its views keep their sequences."""
        with closing(connect_read_only(self._path)) as database:
            store, known_views = TabletStore(database), {v.sequence: v for v in self._views}
            self._is_superseded |= store.read_layout() != self.layout or any(
                known_views.get(view.sequence, view) != view for view in store.read_views()
            )
            is_complete = store.read_last_sequence() >= max(known_views, default=0)
        if is_complete and not self._is_superseded:
            self._open_database()

    def _open_database(self) -> None:
        inode = self._path.stat().st_ino
        self._database = connect_read_only(self._path, check_same_thread=False)
        self._store, self._inode = TabletStore(self._database), inode

    def _open_copy(self) -> None:
        """Read a database that has no room for its WAL's index, and therefore no writer."""
        uri = f"{self._path.as_uri()}?mode=ro&vfs=unix-none"
        self._database = sqlite3.connect(":memory:", check_same_thread=False)
        with closing(sqlite3.connect(uri, uri=True)) as database:
            database.execute("PRAGMA locking_mode = EXCLUSIVE")  # Keeps that index in memory.
            database.backup(self._database)
        self._store, self._inode = TabletStore(self._database), _NO_INODE

    def _apply_views(self, view_count: int) -> None:
        if view_count < self._applied_count:
            self._newest_views, self._applied_count = {}, 0
        if added := self._views[self._applied_count : view_count]:
            views = {view.tile: view for view in added if view.version > 0}
            self._newest_views = self._newest_views | views
            self._applied_count = view_count
