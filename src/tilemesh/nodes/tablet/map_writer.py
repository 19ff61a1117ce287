"""Writes the tablet's database, verifies it, and replaces it when its damage is proven.

Views wait in memory until a commit of them has succeeded, so a full or failing disk only delays
them. No write stays in the open transaction between two calls, since the witness shares it.
"""

import logging
import sqlite3
from contextlib import closing, suppress
from typing import Final

import msgspec

from tilemesh.nodes.tablet.store import (
    FORMAT,
    MapLayout,
    StoredView,
    SwarmStatus,
    TabletStore,
    check_database,
)
from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.messages import ViewId
from tilemesh.replication.storage.failures import (
    DATABASE_ERRORS,
    Failure,
    copy_to_memory,
    diagnose_failure,
    drop_page_cache,
    read_schema,
)
from tilemesh.replication.storage.owner import OWNER, Owner, may_salvage
from tilemesh.replication.witness import VOTES

_CHECK_INTERVAL_S: Final = 15.0
_MAX_WHOLE_CHECK_BYTES: Final = 32_000_000
"""Of a larger database, each check reads the small tables and some rows of the others."""
_SCANNED_ROW_COUNTS: Final = {"views": 2048, "statuses": 256}
_THINNING_AGE_S: Final = 3600.0
_THINNED_STATUS_COUNT: Final = 64
_LOAD_ATTEMPT_COUNT: Final = 4
_logger = logging.getLogger(__name__)


class MapWriter:
    def __init__(self, disk: Disk, layout: MapLayout) -> None:
        self._disk, self._layout = disk, layout
        self.newest_views: dict[int, StoredView] = {}
        self.status: SwarmStatus | None = None
        self.status_digests: dict[int, int] = {}
        """By tile, that of the view that was held at the time of the loaded status."""
        self.failure: Failure | None = None
        """Why the last `load` or `sync` failed."""
        self.is_loaded = False
        """Until then, nothing may be appended."""
        self.has_votes = False
        """The loaded database has the witness's table, which a new one at a launch has too."""
        self.rebuild_count = 0
        self._sequence = self._synced_sequence = 0
        self._unsynced_views: list[StoredView] = []
        self._synced_status: SwarmStatus | None = None
        self._is_initialized = False
        self._check_s = self._thinned_s = 0.0
        self._scanned_ids = dict.fromkeys(_SCANNED_ROW_COUNTS, 0)
        self.load()

    def get_stored_time(self) -> float:
        """Return the time of the last committed status, or 0."""
        return self._synced_status.t if self._synced_status else 0.0

    def load(self) -> None:
        """Read the database and set `is_loaded`, or set `failure`."""
        for _ in range(_LOAD_ATTEMPT_COUNT):
            try:
                self._load_database()
            except DATABASE_ERRORS as error:
                self.failure = self._handle_error(error)
            else:
                self.failure, self.is_loaded = None, True
                self.sync()
                return

    def append_view(self, t: float, tile: int, view_id: ViewId, data: bytes) -> None:
        self._sequence += 1
        self.newest_views[tile] = view = StoredView(
            self._sequence, t, tile, view_id.version, view_id.digest, view_id.quality, data
        )
        self._unsynced_views.append(view)

    def append_status(self, status: SwarmStatus) -> None:
        self.status = status
        if status.t >= self._check_s and not self.failure:
            self._check_s = status.t + _CHECK_INTERVAL_S
            try:
                self._verify_database(status.t)
            except DATABASE_ERRORS as error:
                self._handle_error(error)

    def sync(self) -> None:
        """Commit what has been appended, or set `failure` and keep it for the next call."""
        is_synced = not self._unsynced_views and self.status is self._synced_status
        if not self.is_loaded or (self._is_initialized and is_synced):
            return
        failure = self._write_changes()
        if failure is Failure.DAMAGE:
            failure = self._write_changes()
        if failure:
            newest_views = self.newest_views
            self._unsynced_views = [v for v in self._unsynced_views if newest_views[v.tile] is v]
            if not self.failure:
                _logger.warning("The tablet cannot store the map, and will retry: %s.", failure)
        self.failure = failure

    def _load_database(self) -> None:
        check_database(self._disk.database)
        self.has_votes = VOTES.schema in read_schema(self._disk.database)
        if FORMAT.read_version(self._disk.database):
            store = TabletStore(self._disk.database)
            if self._layout.valid_from_s:
                with suppress(msgspec.DecodeError, TypeError):  # The layout has no checksum.
                    self._layout = self._layout.add_earlier_sorties(store.read_layout())
            self._sequence = store.read_last_sequence()
            views = list(store.read_views())
            self.newest_views = {view.tile: view for view in views}
            self.status = self._synced_status = store.read_status()
            stored_s = self.get_stored_time()
            self.status_digests = {view.tile: view.digest for view in views if view.t <= stored_s}

    def _salvage_views(self) -> list[StoredView]:
        """Return the views for a new database. The swarm has only the newest, and may be gone."""
        earlier_views: list[StoredView] = []
        with suppress(*DATABASE_ERRORS), closing(copy_to_memory(self._disk.database)) as copy:
            store, owner = TabletStore(copy), Owner(self._layout.mission_id, "tablet")
            if may_salvage(copy, owner, lambda: store.read_layout().mission_id):
                views = self.newest_views = self.newest_views or store.salvage_newest_views()
                self._sequence = max([self._sequence, *(view.sequence for view in views.values())])
                stored_views = store.salvage_views(range(self._sequence))
                earlier_views = [view for view in stored_views if view.tile in views]
                self.status = self.status or store.read_status()
        return sorted({*earlier_views, *self._unsynced_views, *self.newest_views.values()})

    def _verify_database(self, now: float) -> None:
        """Appends alone never read the older pages."""
        database = self._disk.database
        drop_page_cache(database)
        query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        is_large = database.execute(query).fetchone()[0] > _MAX_WHOLE_CHECK_BYTES
        tables = ["layout", OWNER.name, *[VOTES.name] * (VOTES.schema in read_schema(database))]
        check_database(database, tables if is_large else ())
        store = TabletStore(database)
        for table, count in _SCANNED_ROW_COUNTS.items() if is_large else ():
            self._scanned_ids[table] = store.scan_rows(table, self._scanned_ids[table], count)
        for view in list(self.newest_views.values()):
            if view.sequence <= self._synced_sequence and not store.has_view(view):
                # A running reader that has skipped the damaged row reads only later ones.
                self._sequence += 1
                self.newest_views[view.tile] = copy = view._replace(sequence=self._sequence, t=now)
                self._unsynced_views += view, copy
        self._is_initialized = False  # The layout has no checksum, so it is written again.

    def _write_changes(self) -> Failure | None:
        try:
            if not self._disk.database.in_transaction:  # After an error.
                self._disk.sync()
            store = TabletStore(self._disk.database)
            if not self._is_initialized:
                store.initialize(self._layout)
            for view in self._unsynced_views:
                store.append_view(*view[1:], sequence=view.sequence)
            if self.status and self.status is not self._synced_status:
                store.append_status(self.status)
                if (end_s := self.status.t - _THINNING_AGE_S) > self._thinned_s:
                    count = _THINNED_STATUS_COUNT
                    self._thinned_s = store.thin_statuses(self._thinned_s, end_s, count)
            self._disk.sync()
        except DATABASE_ERRORS as error:
            return self._handle_error(error)
        self._unsynced_views, self._synced_status, self._is_initialized = [], self.status, True
        self._synced_sequence = self._sequence
        return None

    def _handle_error(self, error: Exception) -> Failure:
        """In a new database, views keep their sequences, by which readers find what is new."""
        with suppress(sqlite3.Error):
            failure = diagnose_failure(error, self._disk.database, check_database)
            if failure is Failure.DAMAGE:
                self._unsynced_views = self._salvage_views()
                self._synced_status, self._is_initialized = None, False
                self._disk.quarantine()
                self.rebuild_count += 1
            return failure
        return Failure.IO_ERROR
