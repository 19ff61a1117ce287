"""`collect` on two hosts that both ran a node, and on a backup of one."""

import json
import shutil
import sqlite3
from contextlib import closing

import msgspec
import pytest

from testbed.runtime.collection import (
    END_S,
    NAME,
    append_boot,
    hosts,  # noqa: F401
)
from tilemesh.nodes.tablet.node import create_map_layout
from tilemesh.nodes.tablet.store import CellChange, ChangedCell, SwarmStatus, TabletStore
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.versions import EPOCH_STRIDE
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.node_records import select_last_source
from tilemesh.runtime.json_files import write_checked_json
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import read_tablet_views
from tilemesh.viewer import annotations
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import MapArchive
from tilemesh.viewer.marker_collection import collect_markers

# ruff: noqa: F811


def open_markers(directory):
    return AnnotationStore(directory.get_node_directory("tablet"))


def copy_tablet(source, destination):
    paths = (directory.get_node_directory("tablet") for directory in (source, destination))
    shutil.copytree(*paths, dirs_exist_ok=True)


def collect_texts(output, old, new):
    copy_tablet(new, output)
    collect_markers([old.path, new.path], output.path)
    markers = open_markers(output).read_markers()
    assert len({marker.id for marker in markers}) == len(markers)
    return sorted(version.text for marker in markers for version in marker.list_versions())


def start_tablets(old, new, is_backup):
    append_boot(old, 1, range(0, 20, 2), "tablet")
    append_boot(new, 1 if is_backup else 2, range(0 if is_backup else 10, END_S, 2), "tablet")


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_backup", [False, True])
def test_uncopied_edit_stays_unless_the_other_host_has_seen_it(hosts, is_backup, is_deleted):
    output, old, new = hosts
    start_tablets(old, new, is_backup)
    marker = open_markers(old).add_marker(1, 0, (1, 1, 0), "victim", "first")
    copy_tablet(old, new)
    open_markers(old).update_marker(marker.id, text="old")
    if is_backup:
        copy_tablet(old, new)
    open_markers(new).update_marker(marker.id, text="new")
    if is_deleted:
        open_markers(new).delete_marker(marker.id)
    assert collect_texts(output, old, new) == ["new"] * (not is_deleted) + ["old"] * (not is_backup)


@pytest.mark.parametrize("is_backup", [False, True])
def test_markers_of_an_earlier_release_are_not_merged_by_id(hosts, is_backup):
    output, old, new = hosts
    start_tablets(old, new, is_backup)
    for directory, t, text in ((old, 1, "old"), (new, 11, "new")):
        path = directory.path / "plan.json"
        write_checked_json(path, json.loads(path.read_text()) | {"format_version": 3})
        path = directory.get_node_directory("tablet") / annotations.DATABASE_NAME
        with closing(sqlite3.connect(path)) as database:
            database.executescript(f"""
                CREATE TABLE markers (id INTEGER PRIMARY KEY AUTOINCREMENT, t REAL, floor INTEGER,
                    x REAL, y REAL, z REAL, kind TEXT, text TEXT);
                CREATE TABLE priority_region (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB);
                INSERT INTO markers VALUES (1, {t}, 0, 1, 1, 0, 'victim', '{text}');
                PRAGMA user_version = 1;
            """)
    assert collect_texts(output, old, new) == ["new"] + ["old"] * (not is_backup)
    assert len(open_markers(output).read_markers()) == 2 - is_backup


def write_boot(directory, name, boot, totals):
    """`totals` has, by time, the commit index of a replica or the version of the tablet's tile."""
    records = [
        Telemetry(
            t=t,
            node=name,
            boot=boot,
            status={"view_bytes": total}
            if name == "tablet"
            else {"shards": {0: {"commit_index": total}}},
            counters=Counters(),
        )
        for t, total in totals.items()
    ]
    directory.get_telemetry_path(name).write_bytes(msgspec.json.Encoder().encode_lines(records))
    directory.get_node_directory(name).mkdir()
    with closing(sqlite3.connect(directory.get_database_path(name))) as database, database:
        (store := TabletStore(database)).initialize(create_map_layout(directory.read_plan()))
        store.append_view(1, 0, max(totals.values()), 0, Quality(0), b"")


@pytest.mark.parametrize("name", ["tablet", NAME])
@pytest.mark.parametrize("spare_total", [5, 50])
def test_spare_is_selected_only_once_it_has_caught_up(hosts, name, spare_total):
    _, old, spare = hosts
    write_boot(old, name, 1, {t: min(t, 20) for t in range(0, END_S, 2)})
    write_boot(spare, name, 2, {40: 0, 42: 1, 44: spare_total})
    assert select_last_source([old, spare], name) is (spare if spare_total > 20 else old)


def test_damage_to_the_markers_of_a_replaced_tablet_is_reported(hosts):
    output, old, new = hosts
    start_tablets(old, new, is_backup=False)
    open_markers(old).add_marker(1, 0, (1, 1, 0), "victim", "Only here")
    path = old.get_node_directory("tablet") / annotations.DATABASE_NAME
    path.write_bytes(path.read_bytes().replace(b"Only here", b"Only hers"))
    assert collect_texts(output, old, new) == []
    assert open_markers(output).read_marker_list().is_damaged


def append_views(directory, *views):
    with closing(sqlite3.connect(directory.get_database_path("tablet"))) as database, database:
        for t, tile, version, quality in views:
            TabletStore(database).append_view(t, tile, version, 0, Quality(quality), b"")


def collect_tablet_views(output_directory, *sources):
    collect_run([source.path for source in sources], output_directory)
    views = read_tablet_views(RunDirectory(output_directory)).views
    return [(view.t, view.tile, view.version, view.quality) for view in views]


@pytest.fixture
def replaced_tablet(hosts):
    """Tile 0 ends at version 20 on the dead tablet, and at 5 on its later replacement."""
    _, old, spare = hosts
    write_boot(old, "tablet", 1, {t: min(t, 20) for t in range(0, 30, 2)})
    write_boot(spare, "tablet", 2, {40: 0, 42: 1, 44: 5})
    return old, spare


@pytest.mark.parametrize("step", [1, -1])
def test_each_tile_is_taken_from_the_tablet_with_its_newest_view(replaced_tablet, tmp_path, step):
    old, spare = replaced_tablet
    append_views(old, (5, 1, 2, 1), (6, 2, 4, 2), (9, 1, 3, 1))
    append_views(old, (10, 3, 7, 2), (11, 4, 9, 2), (12, 5, 6, 1))
    spare_views = [(41, 2, 4, 1), (42, 3, 8, 1), (43, 4, EPOCH_STRIDE + 2, 1), (44, 5, 6, 1)]
    append_views(spare, *spare_views)
    added_views = [(44.001, 0, 20, 0), (44.001, 1, 3, 1), (44.001, 2, 4, 2)]
    views = collect_tablet_views(tmp_path / "collected", *(old, spare)[::step])
    assert views == [(1, 0, 5, 0), *spare_views, *added_views]


@pytest.mark.parametrize("spare_codes", [None, b"", bytes([2, 7])])
def test_collected_tile_keeps_its_error_radius_and_changes(replaced_tablet, tmp_path, spare_codes):
    cells = {0: [ChangedCell(3, CellChange.FREED, 12.0)]}
    statuses = [SwarmStatus(28, [], [], [], tile_uncertainties=bytes([9, 7]), changed_cells=cells)]
    if spare_codes is not None:
        statuses.append(SwarmStatus(44, [], [], [], tile_uncertainties=spare_codes))
    for source, status in zip(replaced_tablet, statuses, strict=False):
        with closing(sqlite3.connect(source.get_database_path("tablet"))) as database, database:
            TabletStore(database).append_status(status)
    collect_tablet_views(tmp_path / "collected", *replaced_tablet)
    with closing(MapArchive(tmp_path / "collected/nodes/tablet")) as archive:
        assert archive.read_snapshot(25).get_version(0) == 5
        snapshot = archive.read_snapshot()
    assert snapshot.get_version(0) == 20
    assert snapshot.status.tile_uncertainties == bytes([9, 0 if spare_codes == b"" else 7])
    assert (snapshot.status.changed_cells, snapshot.status.outdated_tiles) == (cells, [0])


@pytest.mark.parametrize("is_last", [False, True])
def test_collection_does_not_hide_a_damaged_view(replaced_tablet, tmp_path, is_last, caplog):
    append_views(source := replaced_tablet[is_last], (45, 1, 3, 1))
    with closing(sqlite3.connect(source.get_database_path("tablet"))) as database, database:
        database.execute("UPDATE views SET digest = 1 WHERE tile = 1")
    views = collect_tablet_views(tmp_path / "collected", *replaced_tablet)
    assert views == [(1, 0, 5, 0)] + [(1.001, 0, 20, 0)] * (not is_last)
    assert ("Export from that source" in caplog.text) == is_last


def test_views_of_another_mission_are_not_collected(replaced_tablet, tmp_path):
    old, spare = replaced_tablet
    with closing(sqlite3.connect(old.get_database_path("tablet"))) as database, database:
        store = TabletStore(database)
        store.initialize(msgspec.structs.replace(store.read_layout(), mission_id="other"))
    assert collect_tablet_views(tmp_path / "collected", old, spare) == [(1, 0, 5, 0)]
