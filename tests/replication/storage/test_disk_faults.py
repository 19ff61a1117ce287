import itertools
import sqlite3
from contextlib import closing

import pytest

from testbed.replication.clients import Client, Writer, create_read, create_submit
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.damage import (
    TABLE_DAMAGES,
    SmallFileDisk,
    assert_all_replicas_are_intact,
    damage_table,
)
from testbed.replication.fakes import FakeDisk, create_plan, flip_bit
from tilemesh.evaluation.audit.replica_logs import read_replica_logs
from tilemesh.protocol.messages import Outcome, ReadReply, Status
from tilemesh.replication.storage import store
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

HEADER_OFFSETS = (0, *range(16, 72), 95, 99)
"""Every field of SQLite's header; for the magic string and the last two fields, one byte."""


@pytest.mark.parametrize("damage", TABLE_DAMAGES)
@pytest.mark.parametrize("table", ["shards", "log", "outcomes", "tiles"])
def test_damaged_record_is_repaired_at_start(cluster, client, table, damage):
    client.write_versions(3)
    leader = cluster.find_leader()
    cluster.crash_replica(leader)
    damage_table(cluster.replicas[leader].disk, table, damage)
    cluster.start_all()
    assert_all_replicas_are_intact(cluster, 3)
    repair = "fetched_entries" if (table, damage) == ("log", "changed") else "state_resets"
    assert cluster.get_status(leader)[repair] == 1
    assert client.write_delta(2).version == 3


def test_corrupt_outcome_gives_no_answer_and_the_replica_heals(cluster, client):
    client.write_versions(3)
    leader = cluster.find_leader()
    damage_table(cluster.replicas[leader].disk, "outcomes")
    assert client.send_request(leader, create_submit(client.node_id, 0)) == []
    assert_all_replicas_are_intact(cluster, 3)
    assert client.write_delta(0).version == 1


def test_corrupt_tile_gives_no_read_and_the_replica_heals(cluster, client):
    client.write_versions(1)
    cluster.run_for(1)
    follower = cluster.list_followers()[0]
    cluster.crash_replica(follower)
    cluster.start_all().run_until(cluster.is_healthy, 10)
    damage_table(cluster.replicas[follower].disk, "tiles")
    assert client.send_request(follower, create_read()) == []
    assert_all_replicas_are_intact(cluster, 1)
    assert isinstance(client.send_request(follower, create_read())[0], ReadReply)


def test_record_under_another_key_fails_its_checksum(cluster, client):
    client.write_versions(2)
    database = cluster.replicas[1].disk.database
    database.execute(
        "UPDATE log SET record = (SELECT record FROM log WHERE log_index = 3) WHERE log_index = 2"
    )
    with pytest.raises(CorruptRecordError, match=r"\(0, 2\) of log"):
        list(store.read_log(database, 0))


def test_database_with_a_damaged_page_is_kept_and_refilled(cluster, client, tmp_path):
    client.write_versions(3)
    follower = cluster.list_followers()[0]
    image = bytearray(cluster.replicas[follower].disk.create_image())
    image[4096:] = b"\xff" * (len(image) - 4096)
    (tmp_path / "node.sqlite").write_bytes(image)
    cluster.crash_replica(follower)
    cluster.replicas[follower].disk = SmallFileDisk(tmp_path / "node.sqlite")
    cluster.start_all()
    assert_all_replicas_are_intact(cluster, 3)
    assert cluster.get_status(follower)["quarantines"] == 1
    assert (tmp_path / "node.sqlite.damaged").read_bytes()[4096:] == image[4096:]


def test_follower_with_a_full_disk_is_no_second_copy(cluster, client):
    full, crashed = cluster.list_followers()
    cluster.replicas[full].disk.limit_size(0)
    cluster.crash_replica(crashed)
    submit = create_submit(client.node_id, 1, padding_bytes=5000)
    assert client.send_request(cluster.find_leader(), submit, wait_s=30) == []
    assert cluster.get_status(full)["disk_errors"] > 0
    cluster.start_all().run_until(cluster.find_leader, 30)
    answers = client.send_request(cluster.find_leader(), submit, wait_s=3)
    assert answers[-1] == Outcome(submit.delta_id, Status.APPLIED, 1)


def test_replica_outlasts_a_disk_on_which_every_sync_fails(cluster, client):
    leader = cluster.find_leader()
    cluster.replicas[leader].disk.is_failing = True
    assert client.send_request(leader, create_submit(client.node_id, 0), wait_s=10) == []
    assert cluster.get_status(leader)["disk_errors"] > 1
    client.write_versions(2)
    cluster.replicas[leader].disk.is_failing = False
    assert_all_replicas_are_intact(cluster, 2)


def test_leader_with_a_full_disk_is_replaced():
    cluster = start_cluster(replica_count=4)
    full = cluster.find_leader()
    cluster.replicas[full].disk.limit_size(2)
    writer = Writer(cluster, padding_bytes=1000)
    cluster.run_until(lambda: cluster.sum_counter("replacements"), 120)
    cluster.run_until(cluster.is_healthy, 10)
    assert full not in cluster.list_followers()
    cluster.run_for(50 - cluster.now)
    assert len(writer.acknowledged_s) > 30
    assert max(b - a for a, b in itertools.pairwise(writer.acknowledged_s)) < 10


@pytest.mark.parametrize("offset", HEADER_OFFSETS)
def test_replica_heals_any_flipped_bit_of_the_header(cluster, client, tmp_path, offset):
    client.write_versions(1)
    for bit in range(8):
        follower, path = cluster.list_followers()[0], tmp_path / f"{bit}.sqlite"
        replica = cluster.replicas[follower]
        cluster.crash_replica(follower)
        path.write_bytes(cluster.replicas[cluster.find_leader()].disk.create_image())
        SmallFileDisk(path).close()
        flip_bit(path, offset, bit)
        replica.disk = SmallFileDisk(path)
        cluster.start_all().run_until(cluster.is_healthy, 20)
        client.write_delta(bit + 1, base_version=bit + 1)
        assert_all_replicas_are_intact(cluster, bit + 2)


def test_files_of_an_unknown_format_are_all_kept_and_use_flash(cluster, client, tmp_path):
    client.write_versions(3)
    follower = cluster.list_followers()[0]
    disk = SmallFileDisk(tmp_path / "node.sqlite")
    for version in (0, 6, 0):
        cluster.crash_replica(follower)
        cluster.replicas[follower].disk = disk
        disk.database.execute(f"PRAGMA user_version = {version}")
        disk.sync()
        cluster.start_all()
        assert_all_replicas_are_intact(cluster, 3)
    for name, version in (("node.sqlite.damaged", 6), ("node.sqlite.damaged.1", 0)):
        with closing(sqlite3.connect(tmp_path / name)) as database:
            assert database.execute("PRAGMA user_version").fetchone() == (version,)
            assert len(list(store.read_log(database, 0))) == 3
    assert disk.database.execute("PRAGMA max_page_count").fetchone()[0] < 2**20 // 4096 * 7 // 8


def test_later_format_version_is_refused_and_left_alone():
    version = store.FORMAT_VERSION + 1
    cluster = start_cluster()
    Client(cluster).write_versions(1)
    cluster.crash_replica(1)
    disk = cluster.replicas[1].disk
    disk.database.execute(f"PRAGMA user_version = {version}")
    disk.database.execute(f"PRAGMA application_id = {store.FORMAT.compute_checksum(version)}")
    disk.sync()
    image = disk.create_image()
    with pytest.raises(ValueError, match=f"format version {version}"):
        cluster.start_replica(1)
    assert disk.create_image() == image


def test_replay_refuses_an_earlier_format_version(tmp_path):
    directory = RunDirectory(tmp_path)
    directory.get_node_directory("replica-001").mkdir(parents=True)
    with closing(sqlite3.connect(directory.get_database_path("replica-001"))) as database:
        database.execute("PRAGMA user_version = 1")
    with pytest.raises(ScenarioError, match=r"replica-001.* has format version 1"):
        read_replica_logs(directory, create_plan())


def test_readers_accept_an_empty_database():
    database = FakeDisk().database
    assert (store.list_shards(database), list(store.read_tiles(database))) == ([], [])


@pytest.mark.parametrize("term", [0, 1], ids=["unused", "used"])
def test_released_disk_is_upgraded_before_launch_and_left_alone_afterwards(term):
    cluster = Cluster(create_plan())
    for replica in cluster.replicas.values():
        store.SHARDS.write(replica.disk.database, 0, 0, (term, False, 0, 0, 0))
        replica.disk.database.execute("PRAGMA user_version = 2")
        replica.disk.database.execute("PRAGMA application_id = 0")
        replica.disk.sync()
    image = cluster.replicas[1].disk.create_image()
    if term:
        with pytest.raises(ValueError, match="finish this mission with the release that began it"):
            cluster.start_replica(1)
        assert cluster.replicas[1].disk.create_image() == image
    else:
        cluster.start_all().run_until(cluster.is_healed, 2)
