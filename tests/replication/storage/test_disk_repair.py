"""Damage outside the records, repairs on a well-filled flash, and deleted mission stamps."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from testbed.replication.clients import Client
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import (
    count_deltas,
    find_page_offset,
    restart_from_file,
    restart_with_damaged_page,
    write_long_log,
)
from testbed.replication.fakes import flip_bit
from tilemesh.replication.storage import store
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.node_files import claim_node_files
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def start_follower_on_file(path):
    cluster = start_cluster()
    follower = cluster.list_followers()[0]
    restart_from_file(cluster, follower, path, cluster.replicas[follower].disk.create_image())
    cluster.run_for(8)
    cluster.run_until(cluster.is_healthy, 30)
    Client(cluster).write_versions(3)
    return cluster, follower


def test_flipped_bit_in_the_wal_header_is_repaired_before_a_crash(tmp_path):
    (tmp_path / "running").mkdir()
    cluster, _ = start_follower_on_file(tmp_path / "running/node.sqlite")
    flip_bit(tmp_path / "running/node.sqlite-wal", 16, 0)
    cluster.run_for(70)
    shutil.copytree(tmp_path / "running", tmp_path / "crashed")
    with closing(sqlite3.connect(tmp_path / "crashed/node.sqlite")) as database:
        assert count_deltas(database) == 3


def test_damaged_owner_page_is_detected_in_flight(tmp_path):
    cluster, follower = start_follower_on_file(tmp_path / "node.sqlite")
    database = cluster.replicas[follower].disk.database
    database.executescript("PRAGMA wal_checkpoint(TRUNCATE); BEGIN")
    flip_bit(tmp_path / "node.sqlite", find_page_offset(database, "owner"), 0)
    cluster.run_for(70)
    assert cluster.sum_counter("disk_errors") > 0


@pytest.mark.parametrize(
    ("name", "used_share"),
    [
        ("outcomes", 0.5),
        ("tiles", 0.55),
        ("log", 0.65),
        ("sqlite_autoindex_log_1", 0.8),
        ("shards", 0.75),
        ("sqlite_autoindex_shards_1", 0.6),
        ("checkpoint", 0.7),
        ("tiles", 0.75),
        ("tiles", 0.85),
    ],
)
def test_lone_replica_keeps_its_log_on_a_well_filled_flash(tmp_path, name, used_share):
    cluster, follower = write_long_log()
    expected = list(store.read_log(cluster.replicas[follower].disk.database, 0))
    cluster.isolate_replica(follower)
    restart_with_damaged_page(cluster, follower, tmp_path / "node.sqlite", name, used_share)
    cluster.run_for(60)
    cluster.crash_replica(follower)
    cluster.start_all().run_for(60)
    disk = cluster.replicas[follower].disk
    assert (len(expected) > 200, list(store.read_log(disk.database, 0))) == (True, expected)
    assert (disk.quarantined_bytes, cluster.get_status(follower).get("omitted_redo_logs")) == (
        0,
        None,
    )
    cluster.cut_links.clear()
    cluster.run_for(120)
    assert cluster.is_healthy() == (used_share <= 0.8)  # A fuller member leaves its shard.
    assert count_deltas(disk.database) > 200


def test_quarantined_file_stays_on_a_flash_with_room(tmp_path):
    cluster, follower = write_long_log()
    restart_with_damaged_page(cluster, follower, tmp_path / "node.sqlite", "tiles", 0.2)
    cluster.run_for(120)
    assert cluster.is_healthy()
    assert (tmp_path / "node.sqlite.damaged").exists()


def test_replica_with_three_quarters_of_its_flash_used_reopens_after_a_damaged_page(tmp_path):
    cluster, follower = write_long_log()
    path = tmp_path / "node.sqlite"
    restart_with_damaged_page(cluster, follower, path, "sqlite_autoindex_tiles_1", 0.75)
    cluster.run_for(120)
    assert cluster.is_healthy()


def test_database_without_flash_for_a_redo_log_starts_without_one(tmp_path):
    cluster, follower = write_long_log()
    image = cluster.replicas[follower].disk.create_image()
    restart_from_file(cluster, follower, tmp_path / "node.sqlite", image, len(image) * 4 // 3)
    cluster.run_for(120)
    assert cluster.is_healthy()
    assert cluster.get_status(follower)["omitted_redo_logs"] == 1
    assert cluster.replicas[follower].disk.measure_size() <= len(image) * 4 // 3


def test_replica_with_half_of_its_flash_used_is_refilled_after_a_wipe(tmp_path):
    cluster, follower = write_long_log()
    disk = cluster.replicas[follower].disk
    flash_bytes = 2 * len(disk.create_image() + disk.create_redo_image())
    cluster.crash_replica(follower)
    cluster.run_for(60)
    restart_from_file(cluster, follower, tmp_path / "node.sqlite", b"", flash_bytes)
    cluster.run_for(120)
    assert count_deltas(cluster.replicas[follower].disk.database) > 200


def test_plan_is_read_after_the_telemetry_directory_was_emptied(tmp_path):
    directory, plan = RunDirectory(tmp_path), start_cluster().plan
    directory.write_plan(plan)
    directory.stamp_plan(plan)
    claim_node_files(directory, plan, (1,))
    writer = LineWriter(directory.get_telemetry_path(plan.get_node_name(1)))
    for path in tmp_path.glob("telemetry/*"):
        path.unlink()
    writer.lines.append(b"{}")
    writer.flush()
    try:
        directory.read_plan()
    except ScenarioError as error:
        raise AssertionError(str(error)) from error


@pytest.mark.parametrize("names", [("shards", "log"), ("shards", "log", "checkpoint")])
def test_quarantined_file_with_several_damaged_tables_is_deleted(tmp_path, names):
    cluster, follower = write_long_log()
    disk, path = cluster.replicas[follower].disk, tmp_path / "node.sqlite"
    image, redo_image = bytearray(disk.create_image()), disk.create_redo_image()
    for name in names:
        image[find_page_offset(disk.database, name)] = 0
    restart_from_file(
        cluster, follower, path, image, int(len(image + redo_image) / 0.75), redo_image
    )
    cluster.run_for(120)
    assert not (tmp_path / "node.sqlite.damaged").exists()
    assert count_deltas(cluster.replicas[follower].disk.database) > 200
