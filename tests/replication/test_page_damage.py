"""No single damaged page costs a replica its log, which may be the last copy."""

import functools
import sqlite3
from contextlib import closing
from unittest import mock

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import (
    PAGE_BYTES,
    FileDisk,
    count_deltas,
    find_page_offset,
    restart_from_file,
    restart_with_damaged_page,
    write_long_log,
)
from testbed.replication.fakes import PowerLossError
from testbed.replication.log_gaps import recover_lone_log
from tilemesh.replication.storage import store
from tilemesh.replication.storage.owner import ForeignDataError, Owner, check_owner, write_owner
from tilemesh.replication.storage.records import RecordTable


def write_log():
    cluster = start_cluster(max_base_age=16)
    writer = Writer(cluster, padding_bytes=60)
    cluster.run_until(lambda: len(cluster.merges) > 220, 900)
    writer.is_stopped = True
    cluster.run_for(5)
    return cluster


@functools.cache
def create_image():
    return write_log().replicas[1].disk.create_image()


def open_image(image):
    database = sqlite3.connect(":memory:")
    database.deserialize(bytes(image))
    database.execute("PRAGMA secure_delete = OFF")
    return database


def zero_pages(image, *offsets):
    image = bytearray(image)
    for offset in offsets:
        image[offset : offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    return image


def start_isolated(path, image):
    """Return the cluster in which replica 1 has started from `image`, and that one's entries."""
    cluster = start_cluster(max_base_age=16)
    cluster.isolate_replica(1)
    restart_from_file(cluster, 1, path, image)
    return cluster, list(store.read_entries(cluster.replicas[1].disk.database, 0))


def test_log_survives_each_zeroed_page(tmp_path):
    expected = list(store.read_entries(open_image(image := create_image()), 0))
    failed_pages = []
    for index in range(len(image) // PAGE_BYTES):
        damaged = zero_pages(image, index * PAGE_BYTES)
        if start_isolated(tmp_path / f"{index}.sqlite", damaged)[1] != expected:
            failed_pages.append(index + 1)
    assert (len(expected) > 220, failed_pages) == (True, [])


@pytest.mark.parametrize("name", ["sqlite_schema", "owner", "log"])
def test_recovery_of_a_lone_log_keeps_the_deltas_behind_a_zeroed_root_page(tmp_path, name):
    cluster = write_log()
    disk = cluster.replicas[1].disk
    deltas = [delta.submit for delta in store.read_log(disk.database, 0)]
    offset = 0 if name == "sqlite_schema" else find_page_offset(disk.database, name)
    cluster.isolate_replica(1)
    restart_from_file(cluster, 1, tmp_path / "node.sqlite", zero_pages(disk.create_image(), offset))
    cluster.cut_links.clear()
    assert recover_lone_log(cluster) == deltas


def test_entries_in_the_wal_survive_a_zeroed_first_page(tmp_path):
    (path := tmp_path / "running.sqlite").write_bytes(create_image())
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA journal_mode = WAL")
        store.LOG.write(database, 0, 2, store.StoredEntry(1, None))
        database.commit()
        expected = list(store.read_entries(database, 0))
        (tmp_path / "wal").write_bytes((tmp_path / "running.sqlite-wal").read_bytes())
        image = zero_pages(path.read_bytes(), 0)
    (tmp_path / "wal").rename(tmp_path / "node.sqlite-wal")
    assert start_isolated(tmp_path / "node.sqlite", image)[1] == expected


def zero_root_page(database, name):
    offset = 0 if name == "sqlite_schema" else find_page_offset(database, name)
    return zero_pages(database.serialize(), offset)


def reopen_file(cluster, path):
    """Like a new process, the new `FileDisk` knows only the files."""
    cluster.crash_replica(1)
    cluster.replicas[1].disk.close()
    cluster.replicas[1].disk = FileDisk(path, None, use_fsync=False)


@pytest.mark.parametrize("name", ["sqlite_schema", "owner", "log", "tiles"])
def test_salvage_is_repeated_after_a_power_cut(tmp_path, name):
    database, path = open_image(create_image()), tmp_path / "node.sqlite"
    (tmp_path / "node.sqlite.damaged").write_bytes(b"an earlier file")
    cluster = start_cluster(max_base_age=16)
    cluster.isolate_replica(1)
    cut_power = mock.patch.object(store, "salvage_records", side_effect=PowerLossError)
    with cut_power, pytest.raises(PowerLossError):
        restart_from_file(cluster, 1, path, zero_root_page(database, name))
    reopen_file(cluster, path)
    entries = store.read_entries(cluster.start_all().replicas[1].disk.database, 0)
    assert list(entries) == list(store.read_entries(database, 0))


def test_completed_salvage_is_not_repeated(tmp_path):
    path = tmp_path / "node.sqlite"
    cluster, _ = start_isolated(path, zero_root_page(open_image(create_image()), "tiles"))
    (disk := cluster.replicas[1].disk).database.execute("UPDATE owner SET record = x'00'")
    disk.sync()
    reopen_file(cluster, path)
    with mock.patch.object(store, "salvage_records") as salvage_records:
        cluster.start_all()
    salvage_records.assert_not_called()


@pytest.mark.parametrize("name", ["sqlite_schema", "sqlite_autoindex_owner_1", "tiles", "owner"])
def test_damaged_database_of_another_mission_is_not_salvaged(tmp_path, name):
    database = open_image(create_image())
    write_owner(database, Owner("another", "replica-001"))
    database.commit()
    assert start_isolated(tmp_path / "node.sqlite", zero_root_page(database, name))[1] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other page names the mission")
def test_database_of_another_mission_without_both_owner_pages_is_not_salvaged(tmp_path):
    database = open_image(create_image())
    write_owner(database, Owner("another", "replica-001"))
    database.commit()
    offsets = (find_page_offset(database, name) for name in ("owner", "sqlite_autoindex_owner_1"))
    image = zero_pages(database.serialize(), *offsets)
    assert start_isolated(tmp_path / "node.sqlite", image)[1] == []


@pytest.mark.parametrize("record_id", [0, 1])
def test_one_corrupt_owner_record_does_not_hide_another_mission(record_id):
    database = open_image(create_image())
    write_owner(database, owner := Owner("another", "replica-001"))
    database.execute("UPDATE owner SET record = x'00' WHERE id = ?", (record_id,))
    check_owner(database, owner)
    with pytest.raises(ForeignDataError):
        check_owner(database, Owner("expected", "replica-001"))


@pytest.mark.parametrize("is_free_list_lost", [False, True])
def test_free_pages_bring_back_no_deleted_record(is_free_list_lost):
    table = RecordTable("log", "shard", "log_index", bytes)
    database, intact = open_image(create_image()), sqlite3.connect(":memory:")
    database.execute("DELETE FROM log")
    for item_count, value in ((600, b"old" * 30), (200, b"new" * 30)):
        database.execute("DELETE FROM log")
        for item in range(item_count):
            table.write(database, 0, item, value)
        database.commit()
    image = zero_pages(database.serialize(), find_page_offset(database, "log"))
    assert b"old" * 30 in image
    if is_free_list_lost:
        image = zero_pages(image, PAGE_BYTES * (int.from_bytes(image[32:36]) - 1))
    table.create(intact)
    table.copy_intact_records(open_image(image), intact)
    expected = [] if is_free_list_lost else [b"new" * 30] * 200
    assert [value for _, value in table.scan(intact, 0)] == expected


def test_log_of_a_moved_shard_is_opened_without_its_record():
    cluster = start_cluster(replica_count=12, tile_count=4)
    node_id, shard = next(
        (node_id, shard)
        for node_id in cluster.replicas
        for shard in range(len(cluster.placement.members))
        if shard not in cluster.placement.list_shards(node_id)
    )
    cluster.crash_replica(node_id)
    store.LOG.write(
        (disk := cluster.replicas[node_id].disk).database, shard, 1, store.StoredEntry(1, None)
    )
    disk.sync()
    cluster.start_replica(node_id)
    assert shard in store.list_shards(disk.database)


NO_ROOM = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the log does not fit beside the quarantined file"
)


@pytest.mark.parametrize("used_share", [0.4, pytest.param(0.75, marks=NO_ROOM)])
def test_lone_replica_keeps_its_log_on_a_well_filled_flash(tmp_path, used_share):
    cluster, follower = write_long_log()
    cluster.isolate_replica(follower)
    restart_with_damaged_page(cluster, follower, tmp_path / "node.sqlite", "tiles", used_share)
    cluster.run_for(30)
    assert count_deltas(cluster.replicas[follower].disk.database) > 200
