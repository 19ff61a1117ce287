"""Completes the collected tablet's map from the other hosts that ran the tablet."""

import logging
import shutil
import sqlite3
import tempfile
from collections.abc import Sequence
from contextlib import closing
from itertools import chain
from operator import attrgetter

import msgspec

from tilemesh.nodes.tablet.store import StoredView, TabletStore, check_database
from tilemesh.protocol.messages import Quality
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.formats import LaterFormatError, UnknownFormatError
from tilemesh.runtime.run_directory import DATABASE_NAME, RunDirectory
from tilemesh.runtime.tablet_views import TABLET_NAME, group_views_by_tile

_logger = logging.getLogger(__name__)


def collect_views(sources: Sequence[RunDirectory], output: RunDirectory) -> None:
    """Replace each tile's views in `output` with those of a source that ends at a newer one.

    Views keep their arrival times, and so their ages. A damaged `output` stays unchanged, since
    a rewrite would hide the damage.
    """
    sources = [source for source in sources if source.get_telemetry_path(TABLET_NAME).exists()]
    if len(sources) < 2:
        return
    mission_id, tile_views, is_intact = _read_map(output)
    newer_views: dict[int, list[StoredView]] = {}
    for source in sorted(sources, key=attrgetter("path")):
        with tempfile.TemporaryDirectory(dir=output.path) as path:
            # SQLite creates or rewrites the index of the WAL, even for a reader.
            copy = RunDirectory(path)
            copy.get_node_directory(TABLET_NAME).mkdir(parents=True)
            for file in source.get_node_directory(TABLET_NAME).glob(f"{DATABASE_NAME}*"):
                shutil.copyfile(file, copy.get_database_path(TABLET_NAME).with_name(file.name))
            source_id, source_views, _ = _read_map(copy)
        for tile, views in source_views.items() if mission_id in (None, source_id) else ():
            if _get_rank(views) > _get_rank(newer_views.get(tile) or tile_views.get(tile, ())):
                newer_views[tile] = views
    if not newer_views:
        return
    if not is_intact:
        _logger.warning(
            "The last tablet's database is missing or damaged, and another source has newer views "
            "of %d tiles. Export from that source too.",
            len(newer_views),
        )
        return
    merged_views = chain.from_iterable((tile_views | newer_views).values())
    with closing(sqlite3.connect(output.get_database_path(TABLET_NAME))) as database, database:
        TabletStore(database).replace_views(sorted(merged_views, key=attrgetter("t")))


def _get_rank(views: Sequence[StoredView]) -> tuple[int, Quality]:
    """Return the last view's version and quality. A view of version 0 has no content."""
    return (views[-1].version, views[-1].quality) if views else (0, Quality.FULL)


def _read_map(directory: RunDirectory) -> tuple[str | None, dict[int, list[StoredView]], bool]:
    """Return the tablet's mission id, its views by tile, and whether its database is intact."""
    if not directory.get_database_path(TABLET_NAME).exists():
        return None, {}, False
    try:
        with closing(directory.open_database(TABLET_NAME)) as database:
            check_database(database)
            store = TabletStore(database)
            tile_views = group_views_by_tile(store.read_views())
            return store.read_layout().mission_id, tile_views, not store.damaged_views
    except (*DATABASE_ERRORS, LaterFormatError, UnknownFormatError, msgspec.DecodeError):
        return None, {}, False
