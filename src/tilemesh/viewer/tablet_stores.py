"""One tablet's files among those of a site, as a server or an export reads them."""

from pathlib import Path
from typing import Final

from tilemesh.nodes.tablet.store import MAX_RECORD_AGE_S, MapLayout
from tilemesh.replication.registers.writes import Namespace
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.owner import ForeignDataError
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.launches import list_launches
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import MapArchive
from tilemesh.viewer.marker_numbers import TabletSlot
from tilemesh.viewer.record_spans import read_record_spans
from tilemesh.viewer.sortie_coverage import SortieSchedule

_SHOWN_NAMESPACES: Final = (Namespace.MARKER, Namespace.SITE, Namespace.FINDING_STATE)


def open_served_annotations(
    tablet_directory: Path, layout: MapLayout, boot_id: int | None
) -> AnnotationStore:
    names = _list_tablet_names(tablet_directory)
    tablet = TabletSlot(names.index(tablet_directory.name), len(names))
    schedule = SortieSchedule(layout.sortie_number)
    return AnnotationStore(tablet_directory, layout.mission_id, boot_id, schedule, tablet)


def compare_other_tablets(archive: MapArchive, store: AnnotationStore) -> None:
    """Make the snapshots of a finished run say what other tablets have beyond this one."""
    if len(_list_tablet_names(store.directory)) == 1:
        return
    archive.lacks_other_markers = _may_lack_other_writes(store, archive.layout.mission_id)
    spans = read_record_spans(_get_run_directory(store.directory))
    end_s = max((span.last_s for span in spans.values()), default=0.0)
    if end_s > archive.get_last_status_time() + MAX_RECORD_AGE_S:
        archive.min_end_s = end_s


def watch_open_site(archive: MapArchive, store: AnnotationStore, is_open: bool) -> None:
    """A server without a node saves no write while the tablet runs, or can fly a further sortie."""
    opened_s = archive.get_last_status_time()
    store.expects_holders = lambda: is_open or archive.get_last_status_time() > opened_s


def is_site_open(tablet_directory: Path, last_status_s: float) -> bool:
    """Return whether the directory is a planned one, whose incident lasts beyond its records."""
    directory = _get_run_directory(tablet_directory)
    if not (directory.path / "configs").is_dir():
        return False
    plan, duration_s = directory.read_current_plan(), directory.read_scenario().duration_s
    return bool(plan.radio_time_s) and last_status_s < duration_s - MAX_RECORD_AGE_S


def find_next_sortie(tablet_directory: Path, layout: MapLayout) -> int | None:
    directory = _get_run_directory(tablet_directory)
    if not (directory.path / "scenario.json").exists():
        return None
    sorties = (launch.sortie for launch in list_launches(directory.read_scenario()))
    return next((s.number for s in sorties if s.has_logs and s.number > layout.sortie_number), None)


def list_longer_histories(tablet_directory: Path) -> list[int]:
    """Return the numbers of the directory's tablets whose first sortie precedes this tablet's."""
    names = _list_tablet_names(tablet_directory)
    if len(names) == 1:
        return []
    spans = read_record_spans(_get_run_directory(tablet_directory))
    own = spans.get(tablet_directory.name)
    return [names.index(name) for name, span in spans.items() if own and span.precedes(own)]


def _may_lack_other_writes(store: AnnotationStore, mission_id: str) -> bool:
    """Return whether another tablet's disk has further writes, or may have on another host."""
    directory, names = _get_run_directory(store.directory), _list_tablet_names(store.directory)
    for name in set(names) - {store.directory.name}:
        if directory.is_remote(name):
            if not store.has_covered_sortie(directory.read_current_plan().sortie.number):
                return True
            continue
        try:
            writes = AnnotationStore(directory.get_node_directory(name), mission_id).read_writes()
        except (ForeignDataError, *DATABASE_ERRORS):
            return True
        if not store.has_writes(w for w in writes.values() if w.key[0] in _SHOWN_NAMESPACES):
            return True
    return False


def _get_run_directory(tablet_directory: Path) -> RunDirectory:
    return RunDirectory(tablet_directory.parent.parent)


def _list_tablet_names(tablet_directory: Path) -> list[str]:
    """A tablet's directory can also be served without its plan."""
    directory = _get_run_directory(tablet_directory)
    if not (directory.path / "plan.json").exists():
        return [tablet_directory.name]
    plan = directory.read_plan()
    return plan.list_names(plan.tablet_ids)
