"""One disk rebuilds a corrupt or missing log entry by itself."""

import random
import sqlite3

import pytest

from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import (
    DAMAGES,
    PAGE_BYTES,
    assert_all_replicas_are_intact,
    damage_entry,
    damage_table,
    restart_from_file,
)
from testbed.replication.log_gaps import recover_lone_log
from tilemesh.replication.sharding.diagnosis import diagnose_shard
from tilemesh.replication.storage import store
from tilemesh.replication.storage.parity import ParityTable


def write_hot_tile(max_base_age=16):
    """Return a cluster with 30 deltas on one tile, and those deltas."""
    cluster = start_cluster(max_base_age=max_base_age)
    Client(cluster).write_versions(30)
    cluster.run_for(2)
    return cluster, [d.submit for d in store.read_log(cluster.replicas[1].disk.database, 0)]


@pytest.mark.parametrize("max_base_age", [4, 16])
@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("index", [1, 3, 20, 31])
def test_recovery_of_a_lone_log_keeps_every_delta(index, damage, max_base_age):
    cluster, deltas = write_hot_tile(max_base_age)
    damage_entry(cluster.replicas[1].disk, index, damage)
    assert recover_lone_log(cluster) == deltas
    assert_all_replicas_are_intact(cluster, 30)


@pytest.mark.parametrize("table", ["outcomes", "tiles", "shards"])
def test_recovery_of_a_lone_log_needs_no_other_table(table):
    cluster, deltas = write_hot_tile()
    damage_entry(cluster.replicas[1].disk, 3)
    damage_table(cluster.replicas[1].disk, table)
    assert recover_lone_log(cluster) == deltas


@pytest.mark.parametrize(("padding_bytes", "delta_count"), [(300, 60), (60, 120), (20, 120)])
def test_recovery_of_a_lone_log_keeps_the_deltas_of_a_zeroed_page(
    tmp_path, padding_bytes, delta_count
):
    cluster = start_cluster(max_base_age=16)
    writer = Writer(cluster, padding_bytes=padding_bytes)
    cluster.run_until(lambda: len(cluster.merges) > delta_count, 400)
    writer.is_stopped = True
    cluster.run_for(5)
    disk = cluster.replicas[1].disk
    deltas = [delta.submit for delta in store.read_log(disk.database, 0)]
    (record,) = disk.database.execute("SELECT record FROM log WHERE log_index = 25").fetchone()
    disk.database.commit()
    disk.database.execute("VACUUM")  # Free pages may hold the record too.
    image = bytearray(disk.create_image())
    offset = image.index(record) // PAGE_BYTES * PAGE_BYTES
    image[offset : offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    cluster.cut_links = cluster.list_boundary_links({1})
    restart_from_file(cluster, 1, tmp_path / "node.sqlite", image)
    assert cluster.get_status(1)["repaired_entries"] > 5
    cluster.cut_links.clear()
    assert recover_lone_log(cluster) == deltas


def test_diagnosis_counts_the_entries_that_parity_rebuilds():
    cluster, _ = write_hot_tile()
    damage_entry(disk := cluster.replicas[1].disk, 3)
    diagnosis = diagnose_shard(cluster.plan, 0, {1: disk.database})
    assert (diagnosis.last_index, diagnosis.empty) == (31, ())


@pytest.mark.parametrize(
    "statement", ["UPDATE log_parity SET record = x'00'", "DROP TABLE log_parity"]
)
def test_corrupt_parity_and_that_of_an_earlier_format_are_rebuilt(statement):
    cluster, deltas = write_hot_tile()
    disk = cluster.replicas[1].disk
    disk.database.execute(statement)
    disk.sync()
    cluster.run_for(60)
    damage_entry(disk, 3)
    assert recover_lone_log(cluster) == deltas


@pytest.mark.parametrize("seed", range(5))
def test_parity_follows_appends_overwrites_and_truncations(seed):
    choose, table = random.Random(seed), ParityTable("log", "shard", "log_index", bytes)
    database, expected = sqlite3.connect(":memory:"), []
    table.create(database)
    table.parities.create(database)
    for _ in range(60):
        for _ in range(choose.randrange(1, 120)):
            expected.append(choose.randbytes(choose.randrange(40)) + bytes(choose.randrange(3)))
            table.write(database, 0, len(expected), expected[-1])
        first_index = choose.randint(1, len(expected))
        query = "DELETE FROM log WHERE log_index BETWEEN ? AND ?"
        database.execute(query, (first_index, first_index + choose.randrange(96)))
        index = choose.randint(1, len(expected))
        expected[index - 1] = choose.randbytes(9)
        table.write(database, 0, index, expected[index - 1])
        del expected[max(0, len(expected) - choose.randrange(45)) :]
        table.delete_from(database, 0, len(expected) + 1)
        table.repair_records(database, 0)
        assert list(table.scan(database, 0)) == list(enumerate(expected, 1))
