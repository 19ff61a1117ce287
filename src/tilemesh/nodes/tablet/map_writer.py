"""Writes the tablet's database, and replaces it when it is damaged.

The replicas hold everything that is in it, so the feed fills a replacement again.
"""

import sqlite3
from collections.abc import Callable
from typing import Final

from tilemesh.nodes.tablet.store import MapLayout, StoredView, SwarmStatus, TabletStore
from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.messages import ViewId

_CHECK_INTERVAL_S: Final = 15.0


class MapWriter:
    def __init__(self, disk: Disk, layout: MapLayout) -> None:
        self._disk, self._layout = disk, layout
        self.newest_views: dict[int, StoredView] = {}
        self.status: SwarmStatus | None = None
        self.rebuild_count = 0
        self._check_s = 0.0
        try:
            self._store = TabletStore(disk.database)
            self._store.check_structure()
            self._store.initialize(layout)
            self.newest_views = {view.tile: view for view in self._store.read_views()}
            self.status = self._store.read_status()
            self._sequence = self._store.read_last_sequence()
            disk.sync()
        except (sqlite3.DatabaseError, ValueError):
            self.newest_views, self._sequence = {}, 0
            self._rebuild_database()

    def append_view(self, t: float, tile: int, view_id: ViewId, data: bytes) -> None:
        self._sequence += 1
        self.newest_views[tile] = view = StoredView(
            self._sequence, t, tile, view_id.version, view_id.digest, view_id.quality, data
        )
        self._run_write(lambda: self._store.append_view(*view[1:], sequence=view.sequence))

    def append_status(self, status: SwarmStatus) -> None:
        self.status = status
        self._run_write(lambda: self._store.append_status(status))
        if status.t >= self._check_s:  # Appends alone never read the older pages.
            self._check_s = status.t + _CHECK_INTERVAL_S
            self._run_write(self._store.check_structure)

    def sync(self) -> None:
        self._run_write(self._disk.sync)

    def _run_write(self, write: Callable[[], None]) -> None:
        try:
            write()
        except sqlite3.OperationalError:
            raise  # A full or failing disk would not take a new database either.
        except sqlite3.DatabaseError:
            self._rebuild_database()

    def _rebuild_database(self) -> None:
        """Views keep their sequences, by which running readers find what is new."""
        self.rebuild_count += 1
        self._disk.quarantine()
        self._store = TabletStore(self._disk.database)
        self._store.initialize(self._layout)
        for view in self.newest_views.values():
            self._store.append_view(*view[1:], sequence=view.sequence)
        if self.status is not None:
            self._store.append_status(self.status)
        self._disk.sync()
