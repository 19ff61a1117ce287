"""Completes the collected tablet's map from the other hosts that ran the tablet."""

import logging
import shutil
import sqlite3
import tempfile
from collections.abc import Sequence
from contextlib import closing
from operator import attrgetter
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from tilemesh.nodes.tablet.store import FORMAT, StoredView, SwarmStatus, TabletStore, check_database
from tilemesh.protocol.messages import Quality
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.formats import LaterFormatError, UnknownFormatError
from tilemesh.runtime.run_directory import DATABASE_NAME, RunDirectory

_TIME_STEP_S: Final = 0.001
"""Orders the added views after all stored records, and their status after them."""
_logger = logging.getLogger(__name__)


class _Map(NamedTuple):
    views: dict[int, StoredView]
    """The newest of each tile."""
    status: SwarmStatus | None = None
    mission_id: str | None = None
    has_verified_checksums: bool = False

    def get_rank(self, tile: int) -> tuple[int, Quality]:
        """Return the tile's version and quality. A view of version 0 has no content."""
        view = self.views.get(tile)
        return (view.version, view.quality) if view else (0, Quality.FULL)


def collect_views(sources: Sequence[RunDirectory], output: RunDirectory, name: str) -> None:
    """Append to the tablet's database in `output` each view that is newer in one of `sources`.

    The maps of earlier times stay unchanged. So does a damaged database, since an added view could
    be older than a damaged one.
    """
    sources = [source for source in sources if source.get_telemetry_path(name).exists()]
    if len(sources) < 2:
        return
    last = _read_map(output, name)
    newer_maps: dict[int, _Map] = {}
    for source in sorted(sources, key=attrgetter("path")):
        other = _read_copied_map(source, name, output.path)
        for tile in other.views if last.mission_id in (None, other.mission_id) else ():
            if other.get_rank(tile) > newer_maps.get(tile, last).get_rank(tile):
                newer_maps[tile] = other
    if not newer_maps:
        return
    if not last.has_verified_checksums:
        _logger.warning(
            "The last tablet's database is missing, damaged or of format 1, and another source has "
            "newer views of %d tiles. Export from that source too.",
            len(newer_maps),
        )
        return
    views = [other.views[tile] for tile, other in newer_maps.items()]
    status = last.status or next((m.status for m in newer_maps.values() if m.status), None)
    t = max(status.t if status else 0, *(v.t for v in (*views, *last.views.values())))
    with closing(sqlite3.connect(output.get_database_path(name))) as database, database:
        store = TabletStore(database)
        for view in views:
            store.append_view(t + _TIME_STEP_S, *view[2:])
        if status:
            status = _merge_status(status, last, newer_maps)
            store.append_status(replace(status, t=t + 2 * _TIME_STEP_S))


def _merge_status(status: SwarmStatus, last: _Map, newer_maps: dict[int, _Map]) -> SwarmStatus:
    """Add the tiles' error radii and changes. An added version may not be current."""
    codes, changed_cells = bytearray(status.tile_uncertainties), dict(status.changed_cells)
    outdated_tiles = set(status.outdated_tiles)
    for tile, other in newer_maps.items():
        if other.get_rank(tile)[0] > last.get_rank(tile)[0]:
            outdated_tiles.add(tile)
        if other.status and (other_codes := other.status.tile_uncertainties):
            codes = codes or bytearray(len(other_codes))
            codes[tile] = max(codes[tile], other_codes[tile])
        if other.status and (other_cells := other.status.changed_cells.get(tile)):
            cells = {cell.cell_index: cell for cell in (*changed_cells.get(tile, ()), *other_cells)}
            changed_cells[tile] = sorted(cells.values())
    return replace(
        status,
        outdated_tiles=sorted(outdated_tiles),
        tile_uncertainties=bytes(codes),
        changed_cells=changed_cells,
    )


def _read_copied_map(source: RunDirectory, name: str, temporary_parent: Path) -> _Map:
    """Leave `source` unchanged: SQLite writes the index of a WAL even for a reader."""
    with tempfile.TemporaryDirectory(dir=temporary_parent) as path:
        copy = RunDirectory(path)
        copy.get_node_directory(name).mkdir(parents=True)
        for file in source.get_node_directory(name).glob(f"{DATABASE_NAME}*"):
            shutil.copyfile(file, copy.get_node_directory(name) / file.name)
        return _read_map(copy, name)


def _read_map(directory: RunDirectory, name: str) -> _Map:
    if not directory.get_database_path(name).exists():
        return _Map({})
    try:
        with closing(directory.open_database(name)) as database:
            check_database(database)
            store = TabletStore(database)
            views = {view.tile: view for view in store.read_views()}
            is_verified = FORMAT.read_version(database) >= 2 and not store.damaged_views
            return _Map(views, store.read_status(), store.read_layout().mission_id, is_verified)
    except (*DATABASE_ERRORS, LaterFormatError, UnknownFormatError, msgspec.DecodeError):
        return _Map({})
