"""The tablet loses no view to a failed disk call, and finds and repairs damage by itself."""

import errno
import itertools
import sqlite3
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from testbed.disk_calls import PROTOTYPES, fail_calls
from testbed.replication.fakes import create_plan, flip_bit
from tilemesh.nodes.factory import initialize_node_disk
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import create_map_layout
from tilemesh.nodes.tablet.store import SwarmStatus, TabletStore
from tilemesh.protocol.messages import Quality, ViewId
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.storage.owner import Owner, write_owner
from tilemesh.replication.witness import initialize_witness
from tilemesh.runtime.disk import SqliteDisk, quarantine_database
from tilemesh.viewer.archive import MapArchive

PLAN = create_plan(tile_count=100)
LAYOUT = create_map_layout(PLAN)
DIGEST = 0x12345678


def open_disk(path):
    return closing(SqliteDisk(path, None, use_fsync=False))


def store_version(writer, t, tile, version):
    writer.append_view(t, tile, ViewId(version, DIGEST, Quality.FULL), b"view" * 50)
    writer.append_status(SwarmStatus(t, [], [], []))
    writer.sync()


def read_versions(path):
    with closing(sqlite3.connect(path)) as database:
        return {view.tile: view.version for view in TabletStore(database).read_views()}


def find_newest_row(path):
    """Return the offset of the tile number in the row of version 3 of tile 70."""
    return path.read_bytes().index(bytes([70, 3]) + DIGEST.to_bytes(4))


@pytest.fixture
def path(tmp_path):
    with open_disk(tmp_path / "node.sqlite") as disk:
        initialize_node_disk(TABLET_ID, PLAN, disk)
        writer = MapWriter(disk, LAYOUT)
        for version, tile in itertools.product((2, 3), (70, 71)):
            store_version(writer, version, tile, version)
    return tmp_path / "node.sqlite"


@pytest.mark.parametrize("name", PROTOTYPES)
def test_each_disk_call_may_fail(path, name):
    image = path.read_bytes()
    for index in itertools.count():
        for suffix in ("-wal", "-shm"):
            path.with_name(path.name + suffix).unlink(missing_ok=True)
        path.write_bytes(image)
        with fail_calls(name, {index}) as failures, open_disk(path) as disk:
            writer = MapWriter(disk, LAYOUT)
            store_version(writer, 20, 72, 1)
            writer.sync()
        assert {tile: view.version for tile, view in writer.newest_views.items()} == (
            read_versions(path)
        )
        assert read_versions(path) == {70: 3, 71: 3, 72: 1}
        assert not list(path.parent.glob("*.damaged"))
        if not any(failures):
            break
    assert index > 0


@pytest.mark.parametrize("offset", [-9, -8, -7, -6, -5, -4, -3, -2, -1, 0, 1, 2, 6, 100])
def test_running_tablet_repairs_a_damaged_view(path, offset):
    with open_disk(path) as disk:
        writer = MapWriter(disk, LAYOUT)
        flip_bit(path, find_newest_row(path) + offset, 0)
        writer.append_status(SwarmStatus(20, [], [], []))
        writer.sync()
    assert read_versions(path) == {70: 3, 71: 3}


def test_damaged_tile_number_does_not_expose_the_previous_view(path):
    flip_bit(path, find_newest_row(path), 0)
    assert read_versions(path) == {71: 3}


def test_damaged_page_costs_a_starting_tablet_only_the_views_on_it(path):
    with open_disk(path) as disk:
        writer = MapWriter(disk, LAYOUT)
        for version, tile in itertools.product((4, 5), range(72)):
            store_version(writer, version, tile, version)
        root_pages = dict(disk.database.execute("SELECT name, rootpage FROM sqlite_schema"))
    image = path.read_bytes()
    for page in set(range(2, len(image) // 4096 + 1)) - {root_pages["views"]}:
        path.write_bytes(image)
        flip_bit(path, 4096 * (page - 1), 6)
        with open_disk(path) as disk:
            assert MapWriter(disk, LAYOUT).rebuild_count == 1
        versions = read_versions(path)
        assert set(versions.values()) == {5}
        assert len(versions) >= 72 - 4096 // 200
        with closing(MapArchive(path.parent)) as archive:
            earlier_views = archive.read_snapshot(at_s=4).views.values()
        assert sum(view.version == 4 for view in earlier_views) >= 72 - 4096 // 200


@pytest.mark.parametrize("name", ["view_tiles", "sqlite_autoindex_owner_1", "owner"])
def test_damaged_map_of_another_mission_is_not_salvaged(path, name):
    with open_disk(path) as disk:
        write_owner(disk.database, Owner("another", "tablet"))
        disk.sync()
        root_pages = dict(disk.database.execute("SELECT name, rootpage FROM sqlite_schema"))
    flip_bit(path, 4096 * (root_pages[name] - 1), 6)
    with open_disk(path) as disk:
        assert MapWriter(disk, LAYOUT).rebuild_count == 1
    assert read_versions(path) == {}


@pytest.mark.parametrize("is_own", [False, True])
def test_layout_names_the_mission_if_both_owner_pages_are_damaged(path, is_own):
    expected = read_versions(path)
    with open_disk(path) as disk:
        root_pages = dict(disk.database.execute("SELECT name, rootpage FROM sqlite_schema"))
    for name in ("owner", "sqlite_autoindex_owner_1"):
        flip_bit(path, 4096 * (root_pages[name] - 1), 6)
    layout = LAYOUT if is_own else msgspec.structs.replace(LAYOUT, mission_id="another")
    with open_disk(path) as disk:
        assert MapWriter(disk, layout).rebuild_count == 1
    assert expected
    assert read_versions(path) == (expected if is_own else {})


def test_tablet_that_cannot_open_its_disk_starts_once_it_can(start_swarm):
    swarm = start_swarm()
    swarm.wait_until(lambda: len(swarm.read_tablet_views()) > 5)
    views = swarm.read_tablet_views()
    with fail_calls("open", range(10**9)):
        swarm.restart_node(TABLET_ID)
        swarm.run_for(5)
    swarm.drain()
    assert swarm.read_tablet_views()[: len(views)] == views


@pytest.mark.parametrize("bit", [0, 7])
def test_tablet_starts_with_any_damaged_byte_of_its_schema(path, bit):
    image = path.read_bytes()
    for offset in range(int.from_bytes(image[105:107]), 4096):  # The cells of the first page.
        for file_path in path.parent.iterdir():
            file_path.unlink()
        path.write_bytes(image)
        flip_bit(path, offset, bit)
        with open_disk(path) as disk:
            store_version(MapWriter(disk, LAYOUT), 20, 72, 1)
            initialize_witness(disk, TABLET_ID, PLAN)
        assert read_versions(path)[72] == 1, offset


@pytest.mark.parametrize(
    ("indices", "restarts"),
    [(range(10**9), False), (range(10**9), True), (range(0, 10**9, 5), False)],
    ids=["full", "full at a restart", "intermittent"],
)
def test_swarm_outlasts_a_full_host_disk(start_swarm, indices, restarts):
    swarm = start_swarm()
    swarm.wait_until(lambda: len(swarm.read_tablet_views()) > 5)
    swarm.get_node(TABLET_ID)._store.sync()
    views = swarm.read_tablet_views()
    with fail_calls("pwrite", indices, errno.ENOSPC):
        if restarts:
            with closing(swarm.mission.directory.open_database("tablet")) as reader:
                TabletStore(reader)  # It keeps the WAL and its index, as a kill would.
                swarm.restart_node(TABLET_ID)
        swarm.run_for(5)
        failure = swarm.get_node(TABLET_ID).get_status()["storage_failure"]
    assert failure == "the disk is full" or indices.step > 1
    swarm.drain()
    assert swarm.read_tablet_views()[: len(views)] == views


def test_failed_commit_of_a_vote_loses_no_view(start_swarm):
    swarm = start_swarm()
    tablet = swarm.get_node(TABLET_ID)
    swarm.run_for(1)
    tablet._store.append_view(swarm.now, 0, ViewId(10**6, DIGEST, Quality.FULL), b"view")
    tablet._witness._is_open = False  # It then writes and commits its records.
    with fail_calls("pwrite", {0}) as failures:
        tablet._witness.poll(swarm.now)
    assert any(failures)
    tablet._store.sync()
    assert swarm.read_tablet_map()[0][0] == 10**6


@pytest.mark.parametrize("mission_id", [LAYOUT.mission_id, "other"], ids=["same key", "other key"])
def test_reader_does_not_mix_in_a_run_that_replaces_its_own(path, mission_id):
    with closing(MapArchive(path.parent)) as archive:
        assert len(archive.read_snapshot().views) == 2
        quarantine_database(path)
        with open_disk(path) as disk:
            writer = MapWriter(disk, replace(LAYOUT, mission_id=mission_id))
            for tile in range(9):
                store_version(writer, 1, tile, 1)
        with pytest.raises(sqlite3.OperationalError, match="now holds another run"):
            archive.read_snapshot()


def test_reader_serves_its_views_while_a_new_database_cannot_be_written(path):
    with closing(MapArchive(path.parent)) as archive, open_disk(path) as disk:
        snapshot = archive.read_snapshot()
        disk.quarantine()
        disk.sync()
        assert archive.read_snapshot() == snapshot


def test_tablet_starts_on_a_disk_without_any_room(start_swarm):
    swarm = start_swarm()
    swarm.simulator.kill_node(TABLET_ID)
    with fail_calls("pwrite", range(10**9), errno.ENOSPC):
        swarm.simulator.start_node(TABLET_ID)
    assert swarm.simulator.hosts[TABLET_ID]._has_node
