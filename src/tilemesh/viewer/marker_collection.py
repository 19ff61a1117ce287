"""Merges the markers of all hosts that ran the tablet, and their copies on replicas."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from tilemesh.protocol.marker_messages import MarkerRecord, RecordSet
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.owner import ForeignDataError, check_owner, create_owner
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.store import MARKERS
from tilemesh.runtime.disk import connect_read_only
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.runtime.tablet_views import TABLET_NAME
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore
from tilemesh.viewer.marker_records import Marker

_FIRST_KEYED_PLAN_VERSION: Final = 4
"""Earlier releases have no tombstones, and each of their disks issues the same marker ids."""


def collect_markers(source_paths: Sequence[Path], output_directory: Path) -> None:
    """Where the order of two hosts' writes is unknown, both stay as markers."""
    output, sources = RunDirectory(output_directory), list(map(RunDirectory, sorted(source_paths)))
    mission_id = output.read_plan().mission_id
    store = AnnotationStore(output.get_node_directory(TABLET_NAME), mission_id)
    telemetry = [read_complete_lines(source.get_telemetry_path(TABLET_NAME)) for source in sources]
    records = list(_iterate_copies(output))
    unordered_markers: list[Marker] = []
    for source, lines in zip(sources, telemetry, strict=True):
        source_store = AnnotationStore(source.get_node_directory(TABLET_NAME), mission_id)
        has_keys = source.read_plan_version() >= _FIRST_KEYED_PLAN_VERSION
        if has_keys:
            records += source_store.read_records().values()
        # Another source continues a backup's records, and so has seen all its writes.
        if not any(len(other) > len(lines) and other[: len(lines)] == lines for other in telemetry):
            if not has_keys:
                unordered_markers += source_store.read_markers()
            if source_store.read_marker_list().is_damaged:
                _keep_damaged_file(source_store.directory, store.directory)
    if not (known_records := set(store.read_records().values())).issuperset(records):
        store.directory.mkdir(exist_ok=True)
        store.merge_records(records, known_records.union(records))
    store.add_missing_markers(unordered_markers)


def _iterate_copies(directory: RunDirectory) -> Iterator[MarkerRecord]:
    """Skip damage, another mission's disk and the formats without markers."""
    plan = directory.read_plan()
    for node_id in range(1, plan.replica_count + 1):
        if not (path := directory.get_database_path(plan.get_node_name(node_id))).exists():
            continue
        with (
            suppress(ForeignDataError, *DATABASE_ERRORS),
            closing(connect_read_only(path)) as database,
        ):
            check_owner(database, create_owner(plan, node_id))
            query = "SELECT key FROM markers WHERE slot = ?"
            for (key,) in database.execute(query, (RecordSet.MARKERS.value,)):
                with suppress(CorruptRecordError):
                    if record := MARKERS.read(database, RecordSet.MARKERS.value, key):
                        yield record


def _keep_damaged_file(source: Path, destination: Path) -> None:
    """The quarantined file makes the page and the exports say that markers may be missing."""
    name = f"{DATABASE_NAME}.damaged"
    if not (destination / name).exists():
        path = source / name if (source / name).exists() else source / DATABASE_NAME
        shutil.copyfile(path, destination / name)
