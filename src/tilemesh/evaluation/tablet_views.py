"""Reads the views that the tablet decoded from its radio."""

from contextlib import closing
from typing import Final, NamedTuple

from tilemesh.nodes.tablet_store import StoredView, TabletStore
from tilemesh.runtime.run_directory import RunDirectory

TABLET_NAME: Final = "tablet"


class TabletViews(NamedTuple):
    views: list[StoredView]
    complete_s: float
    """Every view that arrived before this time is committed."""


def read_tablet_views(directory: RunDirectory, after_sequence: int = 0) -> TabletViews:
    """A tablet whose disk a fault removed or emptied has no views."""
    if not directory.get_database_path(TABLET_NAME).exists():
        return TabletViews([], 0.0)
    with closing(directory.open_database(TABLET_NAME)) as database:
        if database.execute("PRAGMA user_version").fetchone() == (0,):
            return TabletViews([], 0.0)
        store = TabletStore(database)
        status = store.read_status()
        return TabletViews(list(store.read_views(after_sequence)), status.t if status else 0.0)
