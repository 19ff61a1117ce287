"""Reads the archives and checkpoints in a run directory. `plan` is that of one sortie."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path

from tilemesh.nodes.tablet.sortie_start import format_numbers
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.messages import DeltaId
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.runtime.disk import open_node_file
from tilemesh.runtime.history_files import open_history
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def read_archives(directory: RunDirectory, plan: MissionPlan) -> dict[str, Archive]:
    """Return, by tablet name, the archives that are not empty."""
    names = plan.list_names(plan.tablet_ids)
    archives = {name: _read_archive(directory.get_database_path(name), plan) for name in names}
    return {name: archive for name, archive in archives.items() if archive.size_bytes}


def read_checkpoint(directory: RunDirectory, plan: MissionPlan) -> dict[int, TileCheckpoint]:
    """Return, by tile, the records that any remaining disk has, or that a tablet can rebuild."""
    tiles, number = dict[int, TileCheckpoint](), plan.sortie.number
    for name in plan.list_names((*plan.tablet_ids, *plan.replica_ids) if number else ()):
        with _report_failure(path := directory.get_database_path(name)):
            open_file = partial(open_node_file, path)
            file = CheckpointFile(open_file, plan.mission_id, number, plan.grid.tile_count)
            records = (file.read_tile(t) for t in range(plan.grid.tile_count) if t not in tiles)
            tiles |= {record.origin.tile: record for record in records if record}
    for name in plan.list_names(plan.tablet_ids if number else ()):
        with _report_failure(path := directory.get_database_path(name)):
            history = open_history(path, plan)
            history.stores_rebuilt_starts = False
            missing_tiles = [tile for tile in range(plan.grid.tile_count) if tile not in tiles]
            records = (history.read_start(number, tile) for tile in missing_tiles)
            tiles |= {record.origin.tile: record for record in records if record}
    return tiles


def list_archived_deltas(
    directory: RunDirectory, plan: MissionPlan, names: Iterable[str], shard: int
) -> Iterator[DeltaId]:
    """Yield those of `shard` that the tablets of `names` would restore after a recovery."""
    for name in names:
        with _report_failure(path := directory.get_database_path(name)):
            history, sortie = open_history(path, plan), plan.sortie.number
            for tile in plan_shards(plan).get_tiles(shard):
                if history.open_checkpoint(sortie).read_record(tile) or not sortie:
                    commands = (
                        s for log in history.get_logs(sortie, tile) for _, s in log.commands
                    )
                    yield from (submit.delta_id for submit in commands if submit.payload)


def describe_damaged_history(directory: RunDirectory, plan: MissionPlan) -> Iterator[str]:
    """Describe what the tablets have stored of the sortie, but cannot read or replay."""
    sortie = plan.sortie.number
    for name in plan.list_names(plan.tablet_ids):
        with _report_failure(path := directory.get_database_path(name)):
            history = open_history(path, plan)
            shards = format_numbers(history.list_open_shards(sortie)) if plan.radio_time_s else ""
            size_bytes = history.open_archive(sortie).size_bytes
            if shards and (
                history.is_archive_damaged(sortie)
                or size_bytes < _read_reported_size(directory, plan, name)
            ):
                yield f"{name} has a damaged archive of sortie {sortie}, in shards {shards}"
            if sortie and (tiles := history.open_checkpoint(sortie).list_damaged_tiles()):
                numbers = format_numbers(tiles)
                yield f"{name} has a damaged checkpoint of sortie {sortie}, in tiles {numbers}"


def collect_archives(sources: Iterable[RunDirectory], output: RunDirectory, name: str) -> None:
    """Add to a collected tablet's history what it had on the other hosts that ran it."""
    path = output.get_database_path(name)
    for plan in output.read_plan().list_logged_sorties() if path.parent.exists() else ():
        with _report_failure(path):
            history, sortie = open_history(path, plan), plan.sortie.number
            for source in sources:
                other = open_history(source.get_database_path(name), plan)
                history.open_archive(sortie).add_segments(other.open_archive(sortie).segments)
                history.add_checkpoint(other)


def _read_reported_size(directory: RunDirectory, plan: MissionPlan, name: str) -> int:
    """Return the size that the tablet's archive had by the end of the radios; 0 if unknown."""
    with suppress(*DATABASE_ERRORS), closing(directory.open_database(name)) as database:
        status = TabletStore(database).read_status(plan.radio_end_s)
        if status and status.archive and status.sortie_number == plan.sortie.number:
            return status.archive.size_bytes
    return 0


def _read_archive(database_path: Path, plan: MissionPlan) -> Archive:
    with _report_failure(database_path):
        return Archive(partial(open_node_file, database_path), plan.mission_id, plan.sortie.number)


@contextmanager
def _report_failure(database_path: Path) -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        raise ScenarioError(f"cannot read a file in {database_path.parent}: {error}") from error
