"""The redo log and the database restore each other's records, and never a deleted one."""

import random
from collections import Counter

import msgspec
import pytest

from testbed.replication.clients import Client, Writer, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import (
    DAMAGES,
    PAGE_BYTES,
    assert_all_replicas_are_intact,
    damage_entry,
    damage_table,
    restart_from_file,
)
from testbed.replication.fakes import FakeDisk, PowerLossError, create_plan, zero_redo_log
from testbed.replication.log_gaps import recover_lone_log
from tilemesh.replication.sharding.diagnosis import diagnose_shard
from tilemesh.replication.storage import store
from tilemesh.replication.storage.disk_opener import DiskOpener
from tilemesh.replication.storage.durable_tables import get_redo_writer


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
    restart_from_file(cluster, 1, tmp_path / "node.sqlite", image, None, disk.create_redo_image())
    assert cluster.get_status(1)["quarantines"] == 1
    cluster.cut_links.clear()
    assert recover_lone_log(cluster) == deltas


def test_diagnosis_counts_an_entry_that_the_running_replica_has_restored():
    cluster, _ = write_hot_tile()
    cluster.isolate_replica(1)
    damage_entry(disk := cluster.replicas[1].disk, 3)
    cluster.run_for(25)
    diagnosis = diagnose_shard(cluster.plan, 0, {1: disk.database})
    assert (diagnosis.last_index, diagnosis.empty) == (31, ())


@pytest.mark.parametrize("damage", [zero_redo_log, lambda disk: disk.redo_file.truncate(0)])
def test_damaged_or_deleted_redo_log_is_rewritten_in_flight(damage):
    cluster, deltas = write_hot_tile()
    damage(disk := cluster.replicas[1].disk)
    cluster.run_for(60)
    damage_entry(disk, 3)
    assert recover_lone_log(cluster) == deltas


def open_disk(disk, nonce=1):
    disk.drop_unsynced()
    for _ in DiskOpener(disk, 1, create_plan(), nonce, Counter()).run_steps():
        pass
    disk.sync()
    return disk


def read_terms(disk):
    """By log index. Each write of these tests has its own term."""
    return {index: entry.term for index, entry in store.LOG.scan_intact_backwards(disk.database, 0)}


def change_log(disk, choose, terms):
    """Append to the log or truncate it, and return its new terms."""
    terms = dict(terms)
    for _ in range(choose.randrange(1, 4)):
        if choose.random() < 0.25:
            first_index = choose.randint(max(1, len(terms) - 20), len(terms) + 1)
            store.LOG.delete_from(disk.database, 0, first_index)
            terms = {index: term for index, term in terms.items() if index < first_index}
        for index in range(len(terms) + 1, len(terms) + choose.choice([2, 3, 30])):
            terms[index] = choose.getrandbits(32)
            submit = create_submit(9, index, padding_bytes=choose.choice([0, 20, 400]))
            store.LOG.write(disk.database, 0, index, store.StoredEntry(terms[index], submit))
    return terms


def write_history(choose, transaction_count=12):
    """Return a disk, and the terms of its log after each transaction."""
    disk, history = open_disk(FakeDisk()), [{}]
    for _ in range(transaction_count):
        history.append(change_log(disk, choose, history[-1]))
        disk.sync()
    return disk, history


@pytest.mark.parametrize("seed", range(10))
def test_each_file_alone_follows_appends_truncations_rollbacks_and_power_cuts(seed):
    choose = random.Random(seed)
    disk, expected = open_disk(FakeDisk()), {}
    for nonce in range(2, 30):
        terms = change_log(disk, choose, expected)
        outcome = choose.choice(["sync", "rollback", "power_cut"])
        if outcome == "sync":
            disk.sync()
            expected = terms
        elif outcome == "rollback":
            disk.drop_unsynced()
        else:
            disk.syncs_until_power_loss = 0
            with pytest.raises(PowerLossError):
                disk.sync()
            assert read_terms(open_disk(disk, nonce)) in (expected, terms)
            expected = read_terms(disk)
        assert read_terms(open_disk(FakeDisk(None, disk.create_redo_image()))) == expected
        assert read_terms(disk) == expected


@pytest.mark.parametrize("seed", range(10))
def test_older_database_catches_up_with_the_redo_log(seed):
    choose = random.Random(seed)
    disk, history = write_history(choose, 4)
    image, expected = disk.create_image(), history[-1]
    for _ in range(4):
        expected = change_log(disk, choose, expected)
        disk.sync()
    assert read_terms(open_disk(FakeDisk(image, disk.create_redo_image()), 2)) == expected


@pytest.mark.parametrize("seed", range(60))
def test_damage_to_both_files_never_mixes_two_histories(seed):
    choose = random.Random(seed)
    disk, history = write_history(choose)
    images = [bytearray(disk.create_image()), bytearray(disk.create_redo_image())]
    for image in images * choose.choice([1, 1, 5]):
        offset, size = choose.randrange(100, len(image)), choose.choice([1, PAGE_BYTES])
        image[offset : offset + size] = bytes(len(image[offset : offset + size]))
    terms = read_terms(open_disk(FakeDisk(bytes(images[0]), images[1]), 2))
    assert any(terms.items() <= state.items() for state in history) or is_within_transaction(
        terms, disk
    )


def is_within_transaction(terms, disk):
    """A rebuild may end before the last frame of a transaction."""
    state, redo_file, tag = {}, get_redo_writer(disk.database).redo_file, disk.database.tag
    for change in (frame.change for frame in redo_file.scan_frames()):
        if change.record is None:
            state = {index: term for index, term in state.items() if index < change.item}
        else:
            state[change.item] = msgspec.msgpack.decode(change.record[4:].removesuffix(tag))[0]
        if terms.items() <= state.items():
            return True
    return False


def test_repair_restores_no_deleted_record_and_no_earlier_value():
    disk = open_disk(FakeDisk())
    for index, term in [(1, 1), (2, 1), (3, 1), (2, 2)]:
        store.LOG.write(disk.database, 0, index, store.StoredEntry(term, None))
    store.LOG.delete(disk.database, 0, 3)
    disk.sync()
    disk.database.execute("DELETE FROM log")
    disk.sync()
    assert read_terms(open_disk(disk, 2)) == {1: 1, 2: 2}


@pytest.mark.parametrize("seed", range(10))
def test_repair_follows_writes_and_deletions_of_single_records(seed):
    choose, disk, expected = random.Random(seed), open_disk(FakeDisk()), {}
    for term in range(200):
        if choose.random() < 0.4:
            store.LOG.delete(disk.database, 0, index := choose.randrange(1, 12))
            expected.pop(index, None)
        else:
            expected[index := choose.randrange(1, 12)] = term
            store.LOG.write(disk.database, 0, index, store.StoredEntry(term, None))
    disk.database.execute(
        "UPDATE log SET record = x'00' WHERE rowid = (SELECT max(rowid) FROM log)"
    )
    disk.database.execute("DELETE FROM log WHERE log_index % 3 = 0")
    disk.sync()
    assert read_terms(open_disk(disk, 2)) == expected


def test_applied_index_adds_no_frame_and_a_term_does():
    disk = open_disk(FakeDisk())
    sizes = []
    for term, applied_index in [(1, 0), (1, 5), (2, 5)]:
        record = store.ShardRecord(term=term, applied_index=applied_index)
        store.SHARDS.write(disk.database, 0, 0, record)
        disk.sync()
        sizes.append(disk.redo_file.measure_size())
    assert sizes[0] == sizes[1] < sizes[2]
    rebuilt = open_disk(FakeDisk(None, disk.create_redo_image()))
    assert store.read_shard_record(rebuilt.database, 0).term == 2


def test_start_compacts_a_redo_log_of_mostly_deleted_records():
    disk, history = write_history(random.Random(1), 60)
    store.LOG.delete_from(disk.database, 0, 3)
    disk.sync()
    assert open_disk(disk, 2).redo_file.measure_size() < 1500
    expected = {index: history[-1][index] for index in (1, 2)}
    assert read_terms(open_disk(FakeDisk(None, disk.create_redo_image()))) == expected
