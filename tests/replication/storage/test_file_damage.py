"""No damage to one of its two files costs a replica its log, which may be the last copy."""

import functools
import itertools
import random
import shutil
import sqlite3
import tracemalloc
from collections import Counter
from contextlib import closing
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from testbed.replication.clients import Writer, create_submit
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.damage import (
    PAGE_BYTES,
    FileDisk,
    find_page_offset,
    restart_from_file,
)
from testbed.replication.fakes import create_plan
from testbed.replication.log_gaps import recover_lone_log
from tilemesh.replication.storage import failures, store
from tilemesh.replication.storage.disk_opener import DiskOpener
from tilemesh.replication.storage.owner import ForeignDataError, Owner, check_owner, write_owner
from tilemesh.replication.storage.records import RecordTable, TaggedConnection, create_tag
from tilemesh.runtime.disk import get_redo_path


def write_log():
    cluster = start_cluster(max_base_age=16)
    writer = Writer(cluster, padding_bytes=60)
    cluster.run_until(lambda: len(cluster.merges) > 220, 900)
    writer.is_stopped = True
    cluster.run_for(5)
    return cluster


@functools.cache
def create_images():
    disk = write_log().replicas[1].disk
    return disk.create_image(), disk.create_redo_image()


def create_image():
    return create_images()[0]


def read_expected_entries():
    entries = list(store.read_entries(open_image(create_image()), 0))
    assert len(entries) > 220
    return entries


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


def start_isolated(path, image, redo_image=None, plan=None):
    """Return the cluster in which replica 1 has started from the images, and that one's entries."""
    cluster = Cluster(plan or create_plan())
    cluster.isolate_replica(1)
    redo_image = create_images()[1] if redo_image is None else redo_image
    restart_from_file(cluster, 1, path, image, redo_image=redo_image)
    return cluster, list(store.read_entries(cluster.replicas[1].disk.database, 0))


@pytest.mark.parametrize("file_index", [0, 1], ids=["database", "redo_log"])
def test_log_survives_each_zeroed_page(tmp_path, file_index):
    expected, failed_offsets = read_expected_entries(), []
    for offset in range(0, len(create_images()[file_index]), PAGE_BYTES):
        images = list(create_images())
        images[file_index] = zero_pages(images[file_index], offset)
        if start_isolated(tmp_path / f"{offset}.sqlite", *images)[1] != expected:
            failed_offsets.append(offset)
    assert failed_offsets == []


@pytest.mark.parametrize("file_index", [0, 1], ids=["database", "redo_log"])
@pytest.mark.parametrize("seed", range(20))
def test_log_survives_any_damage_to_one_file(tmp_path, file_index, seed):
    choose, images = random.Random(seed), list(create_images())
    image = images[file_index] = bytearray(images[file_index])
    for _ in range(choose.choice([1, 3, 100])):
        image[choose.randrange(len(image))] ^= 1 << choose.randrange(8)
    del image[choose.choice([0, choose.randrange(len(image)), *[len(image)] * 3]) :]
    _, entries = start_isolated(tmp_path / "node.sqlite", *images)
    assert entries == read_expected_entries()
    repaired_redo_image = get_redo_path(tmp_path / "node.sqlite").read_bytes()
    assert start_isolated(tmp_path / "empty.sqlite", b"", repaired_redo_image)[1] == entries


@pytest.mark.parametrize(
    "name", ["sqlite_schema", "tiles", "owner", "shards", "sqlite_autoindex_log_1"]
)
@pytest.mark.parametrize("offset", [0, 2 * PAGE_BYTES])
def test_damaged_database_fills_a_hole_in_the_redo_log(tmp_path, name, offset):
    image = zero_root_page(open_image(create_image()), name)
    _, entries = start_isolated(
        tmp_path / "node.sqlite", image, zero_pages(create_images()[1], offset)
    )
    assert entries == read_expected_entries()


@pytest.mark.parametrize("offset", [0, 16, 100, 103, *range(PAGE_BYTES - 900, PAGE_BYTES, 100)])
def test_flipped_bits_in_the_first_page_and_a_hole_in_the_redo_log_cost_no_entry(tmp_path, offset):
    image, redo_image = map(bytearray, create_images())
    image[offset] ^= 0x41
    _, entries = start_isolated(tmp_path / "node.sqlite", image, zero_pages(redo_image, PAGE_BYTES))
    assert entries == read_expected_entries()


@pytest.mark.parametrize("offset", [0, 2 * PAGE_BYTES])
def test_upgraded_database_without_its_first_page_fills_a_hole_in_the_redo_log(tmp_path, offset):
    earlier, path = open_image(create_image()), tmp_path / "node.sqlite"
    earlier.execute("DROP TABLE checkpoint")
    RecordTable("log_parity", "shard", "stripe", bytes).create(earlier)
    store.FORMAT._replace(version=6).write_version(earlier)
    earlier.commit()
    RecordTable("overrides", "shard", "slot", bytes).create(earlier)
    earlier.execute("DROP TABLE markers")
    earlier.execute("DROP TABLE owner")
    earlier.commit()
    path.write_bytes(earlier.serialize())
    with closing(FileDisk(path, None, use_fsync=False)) as disk:
        list(DiskOpener(disk, 1, create_plan(), 0, Counter()).run_steps())
        default_offset = find_page_offset(open_image(create_image()), "checkpoint")
        assert find_page_offset(disk.database, "checkpoint") != default_offset
    image = zero_pages(path.read_bytes(), 0)
    redo_image = zero_pages(get_redo_path(path).read_bytes(), offset)
    _, entries = start_isolated(tmp_path / "copy.sqlite", image, redo_image)
    assert entries == read_expected_entries()


@pytest.mark.parametrize("is_first_page_zeroed", [False, True])
def test_rows_of_another_mission_do_not_pass_for_log_entries(tmp_path, is_first_page_zeroed):
    """A file system can expose a block of a deleted file after a power cut."""
    database = sqlite3.connect(":memory:", factory=TaggedConnection)
    database.deserialize(create_image())
    database.tag = create_tag(Owner("another", "replica-1").encode_identity())
    for index in range(150, 170):
        store.LOG.write(database, 0, index, store.StoredEntry(1, None))
    database.commit()
    image, redo_image = database.serialize(), create_images()[1]
    if is_first_page_zeroed:
        image, redo_image = zero_pages(image, 0), zero_pages(redo_image, PAGE_BYTES)
    assert start_isolated(tmp_path / "node.sqlite", image, redo_image)[1] == read_expected_entries()


def test_database_from_before_a_truncation_fills_no_hole_in_the_redo_log(tmp_path):
    path = tmp_path / "node.sqlite"
    cluster, entries = start_isolated(path, zero_pages(create_image(), 0))
    disk = cluster.replicas[1].disk
    store.LOG.delete_from(disk.database, 0, len(entries) - 9)
    store.LOG.write(disk.database, 0, len(entries) - 9, store.StoredEntry(9, None))
    disk.sync()
    disk.close()
    redo_image = zero_pages(get_redo_path(path).read_bytes(), PAGE_BYTES)
    path.unlink()
    get_redo_path(path).write_bytes(redo_image)
    with closing(FileDisk(path, None, use_fsync=False)) as disk:
        list(DiskOpener(disk, 1, create_plan(), 0, Counter()).run_steps())
        assert max(store.LOG.list_indices(disk.database, 0)) == len(entries) - 9
        assert store.LOG.read(disk.database, 0, len(entries) - 9).term == 9


@pytest.mark.parametrize("value_bytes", [0, 100, 4050, 4100, 9000])
def test_rows_behind_a_zeroed_root_page_are_read_from_their_pages(value_bytes):
    table, choose = RecordTable("writes", "slot", "id", bytes), random.Random(value_bytes)
    database, intact = sqlite3.connect(":memory:"), sqlite3.connect(":memory:")
    table.create(database)
    table.create(intact)
    expected = [(2**40 * index, choose.randbytes(value_bytes + index)) for index in range(200)]
    for item, value in expected:
        table.write(database, -1, item, value)
    database.commit()
    table.copy_intact_records(open_image(zero_root_page(database, "writes")), intact)
    assert list(table.scan(intact, -1)) == expected


def test_damaged_database_without_a_redo_log_is_salvaged_and_kept(tmp_path):
    image = zero_root_page(open_image(create_image()), "tiles")
    assert start_isolated(tmp_path / "node.sqlite", image, b"")[1] == read_expected_entries()
    assert (tmp_path / "node.sqlite.damaged").exists()


@pytest.mark.parametrize("name", ["sqlite_schema", "owner", "log"])
def test_recovery_of_a_lone_log_keeps_the_deltas_behind_a_zeroed_root_page(tmp_path, name):
    cluster = write_log()
    disk = cluster.replicas[1].disk
    deltas = [delta.submit for delta in store.read_log(disk.database, 0)]
    offset = 0 if name == "sqlite_schema" else find_page_offset(disk.database, name)
    cluster.isolate_replica(1)
    image = zero_pages(disk.create_image(), offset)
    restart_from_file(cluster, 1, tmp_path / "node.sqlite", image, None, disk.create_redo_image())
    cluster.cut_links.clear()
    assert recover_lone_log(cluster) == deltas


@pytest.mark.parametrize("suffix", ["", "-wal"])
def test_entries_in_the_wal_survive_a_zeroed_first_page_of_either_file(tmp_path, suffix):
    (tmp_path / "running").mkdir()
    cluster, _ = start_isolated(tmp_path / "running/node.sqlite", create_image())
    disk = cluster.replicas[1].disk
    store.LOG.write(disk.database, 0, 2, store.StoredEntry(1, None))
    disk.sync()
    expected = list(store.read_entries(disk.database, 0))
    shutil.copytree(
        tmp_path / "running", tmp_path / "crashed", ignore=lambda *_: ["node.sqlite-shm"]
    )
    path = tmp_path / "crashed/node.sqlite"
    damaged_path = Path(f"{path}{suffix}")
    damaged_path.write_bytes(zero_pages(damaged_path.read_bytes(), 0))
    assert start_isolated(path, path.read_bytes(), get_redo_path(path).read_bytes())[1] == expected


def zero_root_page(database, name):
    offset = 0 if name == "sqlite_schema" else find_page_offset(database, name)
    return zero_pages(database.serialize(), offset)


def open_files(path, step_count=None):
    """Return the entries of a start, or None if the power fails after `step_count` steps."""
    with closing(FileDisk(path, 2**19, use_fsync=False)) as disk:
        steps = DiskOpener(disk, 1, create_plan(), step_count or 0, Counter()).run_steps()
        if len(list(itertools.islice(steps, step_count))) == step_count:
            return None
        disk.sync()
        return list(store.read_entries(disk.database, 0))


@pytest.mark.parametrize(
    ("name", "has_hole"),
    [(name, False) for name in ("sqlite_schema", "owner", "log", "tiles")]
    + [("sqlite_schema", True), ("tiles", True), (None, True)],
)
def test_repair_is_repeated_after_a_power_cut_at_any_step(tmp_path, name, has_hole):
    image, redo_image = create_images()
    for step_count in itertools.count(1, 23):
        path = tmp_path / f"{step_count}.sqlite"
        path.write_bytes(zero_root_page(open_image(image), name) if name else image)
        get_redo_path(path).write_bytes(zero_pages(redo_image, *[PAGE_BYTES] * has_hole))
        Path(f"{path}.damaged").write_bytes(b"an earlier file")
        is_finished = open_files(path, step_count) is not None
        assert open_files(path) == read_expected_entries(), step_count
        if is_finished:
            break
    assert step_count > 400


def test_completed_rebuild_is_not_repeated(tmp_path):
    path = tmp_path / "node.sqlite"
    cluster, _ = start_isolated(path, zero_root_page(open_image(create_image()), "tiles"))
    (disk := cluster.replicas[1].disk).database.execute("UPDATE owner SET record = x'00'")
    disk.sync()
    copy_id = store.read_shard_record(disk.database, 0).copy_id
    cluster.crash_replica(1)
    disk.close()
    cluster.replicas[1].disk = disk = FileDisk(path, None, use_fsync=False)
    cluster.start_all()
    assert store.read_shard_record(disk.database, 0).copy_id == copy_id != 0


@pytest.mark.fresh_process
def test_long_log_is_rebuilt_in_steps_and_in_little_memory(tmp_path):
    cluster, entries = start_isolated(path := tmp_path / "node.sqlite", create_image())
    disk, entry = (
        cluster.replicas[1].disk,
        store.StoredEntry(9, create_submit(9, 0, padding_bytes=1000)),
    )
    for index in range(len(entries) + 1, 4001):
        store.LOG.write(disk.database, 0, index, entry)
    disk.sync()
    offset = find_page_offset(disk.database, "tiles")
    cluster.crash_replica(1)
    disk.close()
    path.write_bytes(zero_pages(path.read_bytes(), offset))
    cluster.replicas[1].disk = disk = FileDisk(path, 2**26, use_fsync=False)
    tracemalloc.start()
    try:
        with mock.patch.object(failures, "copy_to_memory", side_effect=AssertionError):
            cluster.start_replica(1)
            assert not cluster.get_status(1)["shards"]
            cluster.run_until(lambda: cluster.get_status(1)["shards"], 5)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < cluster.replicas[1].service.get_memory_bytes()
    assert cluster.get_group(1).log.last_index == 4000


@pytest.mark.parametrize("has_redo_log", [False, True])
@pytest.mark.parametrize(
    "names",
    [
        ("sqlite_schema",),
        ("sqlite_autoindex_owner_1",),
        ("tiles",),
        ("owner",),
        ("owner", "sqlite_autoindex_owner_1"),
    ],
)
def test_damaged_files_of_another_mission_are_kept_and_not_salvaged(tmp_path, names, has_redo_log):
    database, path = open_image(create_image()), tmp_path / "node.sqlite"
    offsets = (0 if name == "sqlite_schema" else find_page_offset(database, name) for name in names)
    redo_image = create_images()[1] * has_redo_log
    plan = msgspec.structs.replace(create_plan(), key=b"another mission")
    assert plan.mission_id != create_plan().mission_id
    assert start_isolated(path, zero_pages(create_image(), *offsets), redo_image, plan)[1] == []
    assert (tmp_path / "node.sqlite.damaged").exists()
    if has_redo_log:
        assert (tmp_path / "node.sqlite.redo.damaged").read_bytes() == redo_image


def test_database_of_another_mission_without_an_intact_owner_record_is_not_used(tmp_path):
    database = open_image(create_image())
    database.execute("UPDATE owner SET record = x'00'")
    database.commit()
    plan = msgspec.structs.replace(create_plan(), key=b"another mission")
    assert start_isolated(tmp_path / "node.sqlite", database.serialize(), plan=plan)[1] == []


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
