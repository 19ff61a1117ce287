"""Merges the markers of all hosts that ran the tablet, and their copies on replicas."""

import itertools
import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from tilemesh.replication.registers.holder import read_stored_writes
from tilemesh.replication.registers.writes import Write, is_operator_state
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.owner import ForeignDataError, check_owner, create_owner
from tilemesh.runtime.disk import connect_read_only
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.viewer.annotation_migration import read_replica_copies
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore

_FIRST_KEYED_PLAN_VERSION: Final = 4
"""Earlier releases have no tombstones, so a backup would restore deleted markers."""


def collect_markers(source_paths: Sequence[Path], output_directory: Path) -> None:
    """Where the order of two hosts' writes is unknown, both stay as versions."""
    output, sources = RunDirectory(output_directory), list(map(RunDirectory, sorted(source_paths)))
    plan = output.read_plan()
    names = plan.list_names(plan.tablet_ids)
    for name in names:
        _collect_tablet_markers(sources, output, name)
    merge_tablet_markers([output.get_node_directory(name) for name in names], plan.mission_id)


def merge_tablet_markers(tablet_directories: Sequence[Path], mission_id: str) -> None:
    """Give each tablet that has a directory the writes of all."""
    stores = [AnnotationStore(path, mission_id) for path in tablet_directories if path.is_dir()]
    for source, destination in itertools.permutations(stores, 2):
        if source.read_writes():
            destination.merge_store(source)


def _collect_tablet_markers(sources: list[RunDirectory], output: RunDirectory, name: str) -> None:
    mission_id = output.read_plan().mission_id
    store = AnnotationStore(output.get_node_directory(name), mission_id)
    telemetry = [read_complete_lines(source.get_telemetry_path(name)) for source in sources]
    writes = set(_iterate_copies(output))
    for source, lines in zip(sources, telemetry, strict=True):
        source_store = AnnotationStore(source.get_node_directory(name), mission_id)
        # Another source continues a backup's records, and so has seen all its writes.
        is_backup = any(len(o) > len(lines) and o[: len(lines)] == lines for o in telemetry)
        if not is_backup or source.read_plan_version() >= _FIRST_KEYED_PLAN_VERSION:
            writes.update(source_store.read_writes().values())
        if not is_backup and source_store.read_marker_list().is_damaged:
            _keep_damaged_file(source_store.directory, store.directory)
    if writes := writes.difference(store.read_writes().values()):
        store.directory.mkdir(exist_ok=True)
        store.merge_writes(sorted(writes))


def _iterate_copies(directory: RunDirectory) -> Iterator[Write]:
    """Skip damage, another mission's disk and the formats without markers."""
    plan = directory.read_plan()
    for node_id in plan.replica_ids:
        if not (path := directory.get_database_path(plan.get_node_name(node_id))).exists():
            continue
        with (
            suppress(ForeignDataError, *DATABASE_ERRORS),
            closing(connect_read_only(path)) as database,
        ):
            check_owner(database, create_owner(plan, node_id))
            yield from (w for w in read_stored_writes(database) if is_operator_state(w.key))
            yield from read_replica_copies(database)


def _keep_damaged_file(source: Path, destination: Path) -> None:
    """The quarantined file makes the page and the exports say that markers may be missing."""
    name = f"{DATABASE_NAME}.damaged"
    if not (destination / name).exists():
        path = source / name if (source / name).exists() else source / DATABASE_NAME
        shutil.copyfile(path, destination / name)
