"""A failed disk call changes no stored byte, so it must cost no replica its database."""

import errno
import itertools
import sqlite3
from contextlib import closing

import pytest

from testbed.disk_calls import PROTOTYPES, fail_calls
from testbed.replication.clients import Client, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import SmallFileDisk, assert_all_replicas_are_intact
from testbed.replication.fakes import flip_bit
from tilemesh.replication.storage import store
from tilemesh.replication.storage.failures import Failure, diagnose_failure
from tilemesh.replication.storage.outcomes import OUTCOMES
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.runtime.disk import connect_read_only


@pytest.fixture
def paths(cluster, client, tmp_path):
    """Stop the replicas after three deltas, and store their disks in files."""
    client.write_versions(3)
    cluster.run_for(2)
    paths = {node_id: tmp_path / f"{node_id}.sqlite" for node_id in cluster.replicas}
    for node_id, path in paths.items():
        cluster.crash_replica(node_id)
        path.write_bytes(cluster.replicas[node_id].disk.create_image())
        cluster.replicas[node_id].disk = SmallFileDisk(path)
    cluster.start_all().run_until(cluster.is_healthy, 30)
    return paths


def restart_from_files(cluster, paths):
    for node_id, path in paths.items():
        cluster.crash_replica(node_id)
        cluster.replicas[node_id].disk.close()
        cluster.replicas[node_id].disk = SmallFileDisk(path)
    cluster.start_all()


def assert_nothing_was_discarded(cluster, directory):
    assert not list(directory.glob("*.damaged*"))
    assert cluster.sum_counter("state_resets") == 0
    for replica in cluster.replicas.values():
        assert len(list(store.read_log(replica.disk.database, 0))) == 3
        assert store.read_shard_record(replica.disk.database, 0).copy_id == 0


@pytest.mark.parametrize("name", PROTOTYPES)
def test_each_call_of_a_restart_may_fail(cluster, paths, tmp_path, name):
    for index in itertools.count():
        with fail_calls(name, {index}) as failures:
            restart_from_files(cluster, {1: paths[1]})
        cluster.run_until(cluster.is_healthy, 30)
        assert_nothing_was_discarded(cluster, tmp_path)
        if not any(failures):
            break
    assert index > 0


@pytest.mark.parametrize("step", [1, 2, 7, 19])
@pytest.mark.parametrize(
    ("name", "error_number"),
    [("pread", errno.EIO), ("pwrite", errno.EIO), ("pwrite", errno.ENOSPC), ("open", errno.EACCES)],
)
def test_calls_may_fail_on_all_replicas_at_once(
    cluster, client, paths, tmp_path, name, error_number, step
):
    with fail_calls(name, range(0, 10**9, step), error_number) as failures:
        restart_from_files(cluster, paths)
        cluster.run_for(10)
    assert any(failures)
    cluster.run_until(cluster.is_healthy, 60)
    assert_nothing_was_discarded(cluster, tmp_path)
    assert client.write_delta(3, base_version=3).version == 4


@pytest.mark.parametrize("expected", [Failure.FULL_DISK, Failure.LOCK, Failure.PERMISSION])
def test_failed_write_is_diagnosed(tmp_path, expected):
    path = tmp_path / "node.sqlite"
    with closing(sqlite3.connect(path)) as other:
        other.execute("CREATE TABLE rows (data)")
        is_read_only = expected is Failure.PERMISSION
        with closing(connect_read_only(path) if is_read_only else sqlite3.connect(path, 0)) as own:
            own.execute("PRAGMA max_page_count = 2")
            if expected is Failure.LOCK:
                other.execute("BEGIN EXCLUSIVE")
            with pytest.raises(sqlite3.Error) as raised:
                own.execute("INSERT INTO rows VALUES (zeroblob(9000))")
            assert diagnose_failure(raised.value, own, lambda _: None) is expected


def test_replica_retries_a_locked_database_instead_of_waiting(cluster, paths, tmp_path):
    follower = cluster.list_followers()[0]
    assert cluster.replicas[follower].disk.database.execute("PRAGMA busy_timeout").fetchone() == (
        0,
    )
    cluster.run_for(1)
    with closing(sqlite3.connect(paths[follower])) as other:
        other.execute("BEGIN IMMEDIATE")
        cluster.run_for(30)
    assert cluster.get_status(follower)["disk_errors"] > 5
    cluster.run_until(cluster.is_healthy, 60)
    assert_nothing_was_discarded(cluster, tmp_path)


@pytest.mark.parametrize("name", ["tiles", "sqlite_autoindex_log_1"])
def test_log_outlasts_a_damaged_page_without_any_peer(cluster, paths, name, caplog):
    for node_id in paths:
        cluster.crash_replica(node_id)
    disk = cluster.replicas[1].disk
    root_pages = dict(disk.database.execute("SELECT name, rootpage FROM sqlite_schema"))
    disk.close()
    image = bytearray(paths[1].read_bytes())
    image[4096 * (root_pages[name] - 1)] ^= 0x20
    paths[1].write_bytes(image)
    cluster.replicas[1].disk = disk = SmallFileDisk(paths[1])
    cluster.start_replica(1)
    assert "1.sqlite is damaged. It is kept as" in caplog.text
    assert len(list(store.read_log(disk.database, 0))) == 3
    assert store.read_shard_record(disk.database, 0).has_lost_state
    assert_all_replicas_are_intact(cluster.start_all(), 3)


@pytest.mark.parametrize("bit", [0, 7])
def test_replica_starts_with_any_damaged_byte_of_its_schema(cluster, tmp_path, bit):
    replica, path = cluster.replicas[1], tmp_path / "node.sqlite"
    image = replica.disk.create_image()
    for offset in range(int.from_bytes(image[105:107]), 4096):  # The cells of the first page.
        path.write_bytes(image)
        flip_bit(path, offset, bit)
        with closing(SmallFileDisk(path)) as replica.disk:
            cluster.start_replica(1)
        assert cluster.get_status(1)["shards"], offset
        for file_path in tmp_path.iterdir():
            file_path.unlink()


@pytest.mark.parametrize("role", ["leader", "member", "witness"])
def test_voter_whose_disk_fails_in_an_idle_shard_is_replaced(role):
    cluster = start_cluster(replica_count=10)
    Client(cluster).write_versions(3)
    cluster.run_for(30)
    configuration = cluster.get_configuration()
    witnesses = set(configuration.list_voter_ids()) - set(configuration.members)
    failed = {
        "leader": cluster.find_leader(),
        "member": cluster.list_followers()[0],
        "witness": max(witnesses),
    }[role]
    cluster.replicas[failed].disk.is_failing = True
    cluster.run_until(
        lambda: cluster.is_healthy() and failed not in cluster.get_configuration().list_voter_ids(),
        180 if role == "witness" else 90,
    )


@pytest.mark.parametrize("replica_count", [3, 5, 10])
@pytest.mark.parametrize("role", ["leader", "member"])
def test_failed_disk_delays_a_write_about_as_long_as_a_crash(role, replica_count):
    def measure_delay(has_crashed):
        cluster = start_cluster(replica_count=replica_count)
        (client := Client(cluster)).write_versions(3)
        failed = cluster.find_leader() if role == "leader" else cluster.list_followers()[0]
        cluster.replicas[failed].disk.is_failing = True
        if has_crashed:
            cluster.crash_replica(failed)
        start_s, submit = cluster.now, create_submit(client.node_id, 3, base_version=3)
        while not any(getattr(message, "version", 0) == 4 for message in client.inbox):
            for node_id in cluster.replicas:
                cluster.send_message(client.node_id, node_id, submit)
            cluster.run_for(0.5)
            assert cluster.now < start_s + 60
        return cluster.now - start_s

    assert measure_delay(has_crashed=False) <= min(10, measure_delay(has_crashed=True) + 1)


def test_index_cell_without_a_key_counts_as_damage(tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "node.sqlite")) as database:
        database.execute(OUTCOMES.schema)
        rows = [(2, bytes([index + 1]), b"") for index in range(12)]
        database.executemany("INSERT INTO outcomes VALUES (?, ?, ?)", rows)
        database.commit()
    image, page_offset = bytearray(path.read_bytes()), 2 * 4096
    cell_offset = int.from_bytes(image[page_offset + 24 : page_offset + 26])  # The ninth cell.
    image[page_offset + cell_offset + 1] = 0  # The length of its header.
    path.write_bytes(image)
    with closing(sqlite3.connect(path)) as database, pytest.raises(CorruptRecordError):
        OUTCOMES.list_items(database, 2, b"")
