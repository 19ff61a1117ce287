"""`recover` on the survivor's host reads only that disk."""

import shutil
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest
from typer.testing import CliRunner

from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import FileDisk, damage_table, restart_with_damaged_page
from testbed.replication.log_gaps import damage_entries
from testbed.replication.recoveries import move_to_directory, override_shard, stall_cluster
from tilemesh.cli.main import app
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import EPOCH_COUNT, remove_epoch, replace_epoch
from tilemesh.replication.storage.store import OVERRIDES
from tilemesh.runtime.deployment import mission_time
from tilemesh.runtime.deployment.deployment import NodeConfig


def stop_follower(**options):
    cluster = start_cluster(has_tablet=True, **options)
    Client(cluster).write_versions(8)
    cluster.run_for(2)
    cluster.crash_replica(follower := cluster.list_followers()[0])
    return cluster, follower


def run_writer(cluster, duration_s):
    writer = Writer(cluster)
    cluster.run_for(duration_s)
    writer.is_stopped = True
    cluster.run_for(duration_s / 6)


def assert_takeover(cluster, survivor):
    lost_ids = cluster.replicas.keys() - {survivor}
    for node_id in lost_ids:
        cluster.replace_disk(node_id)
    cluster.allows_divergence = True
    cluster._commits.clear()
    override_shard(cluster, lost_ids, is_running=False, written_s=cluster.now)
    cluster.start_all().run_for(60)
    assert cluster.find_leader() is not None


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_follower_with_a_corrupt_entry_takes_over(is_corrupt):
    cluster, survivor = stop_follower()
    damage_entries(cluster.replicas[survivor], *[3] * is_corrupt)
    assert_takeover(cluster, survivor)


@pytest.mark.parametrize("absence_s", [0, 60])
def test_member_with_an_outdated_configuration_takes_over(absence_s):
    cluster, survivor = stop_follower()
    run_writer(cluster, absence_s)
    assert_takeover(cluster, survivor)


@pytest.mark.parametrize("loss", [0, 0.2])
@pytest.mark.parametrize("replica_count", [3, 4, 6, 9])
def test_outdated_member_does_not_depose_a_live_leader(replica_count, loss):
    cluster, follower = stop_follower(replica_count=replica_count)
    override_shard(cluster, cluster.replicas.keys() - {follower}, is_running=False)
    run_writer(cluster, 60)
    cluster.loss = loss
    cluster.start_all().run_for(60)
    assert cluster.get_group(cluster.find_leader()).log.epoch == 0
    assert OVERRIDES.read(cluster.replicas[follower].disk.database, 0, 0) is None


def test_member_that_missed_an_earlier_recovery_takes_over():
    cluster, survivor = stop_follower()
    cluster.allows_divergence = True
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(60)
    assert_takeover(cluster, survivor)


@pytest.mark.parametrize("table", ["outcomes", "tiles"])
def test_stopped_survivor_that_must_rebuild_its_tiles_takes_over(table):
    cluster, survivor = stop_follower()
    damage_table(cluster.replicas[survivor].disk, table)
    assert_takeover(cluster, survivor)


def test_stopped_survivor_with_a_damaged_page_takes_over(tmp_path):
    cluster, survivor = stop_follower()
    lost_ids = cluster.replicas.keys() - {survivor}
    for node_id in lost_ids:
        cluster.replace_disk(node_id)
    cluster.allows_divergence = True
    override_shard(cluster, lost_ids, is_running=False)
    restart_with_damaged_page(cluster, survivor, tmp_path / "node.sqlite", "tiles", 0.1)
    cluster.run_for(60)
    assert remove_epoch(cluster.replicas[cluster.find_leader()].service.get_tile_version(0)) == 8


@pytest.mark.parametrize("loss", [0, 0.2])
@pytest.mark.parametrize("replica_count", [3, 4, 6, 9])
def test_member_that_missed_a_recovery_does_not_depose_its_leader(replica_count, loss):
    cluster, follower = stop_follower(replica_count=replica_count)
    cluster.allows_divergence = True
    override_shard(cluster, cluster.replicas.keys() - {follower}, is_running=False)
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(60)
    epoch, cluster.loss = cluster.get_group(cluster.find_leader()).log.epoch, loss
    cluster.start_all().run_for(60)
    assert cluster.get_group(cluster.find_leader()).log.epoch == epoch
    assert OVERRIDES.read(cluster.replicas[follower].disk.database, 0, 0) is None


def test_disk_image_does_not_repeat_a_recovery_of_which_the_tablet_knows():
    cluster, survivor = stop_follower()
    lost_ids = cluster.replicas.keys() - {survivor}
    override_shard(cluster, lost_ids, is_running=False)
    image = cluster.replicas[survivor].disk.create_image()
    assert_takeover(cluster, survivor)
    cluster.replace_disk(survivor, image)
    cluster.cut_links = cluster.list_boundary_links(lost_ids)
    cluster.start_all().run_for(60)
    assert not cluster.get_group(survivor).leader


@pytest.mark.parametrize("copied_names", ["*", "node.sqlite"])
def test_files_that_were_copied_after_the_command_do_not_repeat_it(tmp_path, copied_names):
    cluster, _, (survivor, _) = stall_cluster()
    directory = move_to_directory(cluster, tmp_path, gone=cluster.replicas.keys() - {survivor})
    replica = cluster.replicas[survivor]
    path = directory.get_database_path(cluster.plan.get_node_name(survivor))

    def stop_survivor():
        cluster.crash_replica(survivor)
        replica.disk.close()

    def start_survivor():
        """Return whether it takes over."""
        replica.disk = FileDisk(path, None, use_fsync=False)
        cluster.start_replica(survivor)
        cluster.run_for(30)
        return bool(cluster.get_group(survivor).leader)

    stop_survivor()
    CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"])
    shutil.copytree(path.parent, tmp_path / "copy")
    assert start_survivor()
    stop_survivor()
    for copy_path in (tmp_path / "copy").glob(copied_names):
        shutil.copy2(copy_path, path.parent)
    cluster.isolate_replica(survivor)
    assert not start_survivor()


@pytest.mark.parametrize("is_recovered", [False, True])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_override_is_void_if_the_tablet_knows_of_a_later_leader(replica_count, is_recovered):
    cluster, follower = stop_follower(replica_count=replica_count)
    other_ids = cluster.replicas.keys() - {follower}
    override_shard(cluster, other_ids, is_running=False, written_s=cluster.now)
    if is_recovered:
        cluster.allows_divergence = True
        cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
        cluster.run_for(60)
    else:
        run_writer(cluster, 60)
    cluster.cut_links = cluster.list_boundary_links(other_ids)
    cluster.start_all().run_for(60)
    assert not cluster.get_group(follower).leader
    assert OVERRIDES.read(cluster.replicas[follower].disk.database, 0, 0) is None


@pytest.mark.parametrize(("elapsed_s", "expected_s"), [(50, 150), (-50, None)])
def test_command_writes_the_mission_time_of_its_host(tmp_path, monkeypatch, elapsed_s, expected_s):
    cluster, _, (survivor, _) = stall_cluster()
    directory = move_to_directory(cluster, tmp_path, gone=cluster.replicas.keys() - {survivor})
    for name in ("configs", "telemetry"):
        (tmp_path / name).mkdir()
    directory.get_telemetry_path(cluster.plan.get_node_name(survivor)).touch()
    empty_fields = {"node_ids": (), "key": b"", "hosts": (), "node_hosts": ()}
    config = NodeConfig(start_unix_s=1000, speed=3, flight_checksum_m=0, **empty_fields)
    (tmp_path / "configs/host-0.json").write_bytes(msgspec.json.encode(config))
    monkeypatch.setattr(mission_time, "time", SimpleNamespace(time=lambda: 1000 + elapsed_s))
    lost = [f"--lost={cluster.plan.get_node_name(n)}" for n in cluster.nodes.keys() - {survivor}]
    assert CliRunner().invoke(app, ["recover", str(tmp_path), "--yes", *lost]).exit_code == 0
    with closing(directory.open_database(cluster.plan.get_node_name(survivor))) as database:
        assert OVERRIDES.read(database, 0, 0).written_s == expected_s


def start_without_routes(cluster, node_id):
    """Unlike the real mesh, the fake one starts with a route to every node."""
    cluster.allows_divergence = True
    cluster.start_replica(node_id)
    cluster.replicas[node_id].mesh.routed_s.clear()


def stop_survivor_until_its_shard_has_healed(**options):
    cluster, follower = stop_follower(**options)
    other_ids = cluster.replicas.keys() - {follower}
    override_shard(cluster, other_ids, is_running=False, written_s=cluster.now)
    run_writer(cluster, 60)
    return cluster, follower


@pytest.mark.parametrize("replica_count", [3, 5, 9])
def test_isolated_survivor_does_not_take_over_a_shard_that_has_healed(replica_count):
    cluster, follower = stop_survivor_until_its_shard_has_healed(replica_count=replica_count)
    cluster.isolate_replica(follower)
    start_without_routes(cluster, follower)
    cluster.run_for(100)
    assert not cluster.get_group(follower).leader
    cluster.cut_links.clear()
    cluster.run_for(60)
    assert cluster.get_group(cluster.find_leader()).log.epoch == 0
    assert OVERRIDES.read(cluster.replicas[follower].disk.database, 0, 0) is None


@pytest.mark.parametrize("returning_node", ["tablet", "empty_replica"])
def test_isolated_survivor_takes_over_once_it_reaches_another_node(returning_node):
    cluster, survivor = stop_follower()
    lost_ids = cluster.replicas.keys() - {survivor}
    for node_id in lost_ids:
        cluster.replace_disk(node_id)
    cluster.crash_replica(TABLET_ID)
    override_shard(cluster, lost_ids, is_running=False, written_s=cluster.now)
    start_without_routes(cluster, survivor)
    cluster.run_for(100)
    cluster.start_replica(TABLET_ID if returning_node == "tablet" else min(lost_ids))
    cluster.run_for(20)
    assert cluster.get_group(survivor).leader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node can tell it of the repair")
def test_survivor_beside_an_empty_replica_does_not_take_over_a_shard_that_has_healed():
    cluster, follower = stop_survivor_until_its_shard_has_healed(replica_count=5)
    cluster.replace_disk(neighbour := cluster.list_followers()[0])
    cluster.cut_links = cluster.list_boundary_links({follower, neighbour})
    start_without_routes(cluster, follower)
    cluster.start_all().run_for(30)
    assert not cluster.get_group(follower).leader


def start_survivor_of_a_healed_shard(*, restarts_tablet, has_clock, clock_offset_s=0):
    """Return whether it takes over, with only the tablet in reach."""
    cluster, follower = stop_follower()
    other_ids = cluster.replicas.keys() - {follower}
    written_s = cluster.now + clock_offset_s if has_clock else None
    override_shard(cluster, other_ids, is_running=False, written_s=written_s)
    run_writer(cluster, 60)
    cluster.cut_links = cluster.list_boundary_links(other_ids)
    if restarts_tablet:
        cluster.crash_replica(TABLET_ID)
    cluster.allows_divergence = True
    cluster.start_all().run_for(60)
    return bool(cluster.get_group(follower).leader)


def test_override_is_void_although_the_tablet_has_restarted_since_the_repair():
    assert not start_survivor_of_a_healed_shard(restarts_tablet=True, has_clock=True)


def test_override_from_a_host_with_a_reset_clock_is_void_after_a_repair():
    assert not start_survivor_of_a_healed_shard(restarts_tablet=False, has_clock=False)


AMBIGUOUS_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the repair seems to precede the command"
)


@pytest.mark.parametrize("offset_s", [pytest.param(50, marks=AMBIGUOUS_TIME), 300, 10**6])
def test_override_from_a_host_with_a_fast_clock_is_void_after_a_repair(offset_s):
    options = {"restarts_tablet": False, "has_clock": True, "clock_offset_s": offset_s}
    assert not start_survivor_of_a_healed_shard(**options)


@pytest.mark.parametrize("written_s", [None, 10**6])
@pytest.mark.parametrize("absence_s", [0, 60])
def test_wrong_clock_costs_at_most_one_repetition_of_the_command(absence_s, written_s):
    cluster, survivor = stop_follower()
    run_writer(cluster, absence_s)
    lost_ids = cluster.replicas.keys() - {survivor}
    for node_id in lost_ids:
        cluster.replace_disk(node_id)
    cluster.allows_divergence = True
    cluster._commits.clear()
    override_shard(cluster, lost_ids, is_running=False, written_s=written_s)
    cluster.start_all().run_for(60)
    if absence_s:
        override_shard(cluster, lost_ids, written_s=written_s)
        cluster.run_for(60)
    assert cluster.find_leader() is not None


def test_sixty_recoveries_of_a_stopped_survivor_find_an_epoch_each():
    cluster, survivor = stop_follower()
    lost_ids, epochs = cluster.replicas.keys() - {survivor}, set()
    for node_id in lost_ids:
        cluster.replace_disk(node_id)
    cluster.allows_divergence = True
    for _ in range(60):
        override_shard(cluster, lost_ids, is_running=False, written_s=cluster.now)
        cluster.start_replica(survivor)
        cluster.run_for(20)
        epochs.add(cluster.get_group(survivor).log.epoch)
        cluster.crash_replica(survivor)
    assert len(epochs) == 60


@pytest.mark.parametrize(("free_count", "expected_code"), [(1, 1), (15, 1), (16, 0)])
def test_command_refuses_a_shard_without_free_epochs(tmp_path, free_count, expected_code):
    cluster, _, (survivor, _) = stall_cluster()
    directory = move_to_directory(cluster, tmp_path, gone=cluster.replicas.keys() - {survivor})
    version = replace_epoch(3, EPOCH_COUNT - free_count)
    record = {"event": "ack", "tile": 0, "delta": "6-00000001-1", "version": version}
    directory.get_history_path("scout-006").write_bytes(msgspec.json.encode(record) + b"\n")
    result = CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"])
    assert (result.exit_code, "used up its epochs" in result.output) == (
        expected_code,
        expected_code,
    )
    cluster.run_for(30)
    assert (cluster.get_group(survivor).log.epoch > EPOCH_COUNT - free_count) != expected_code
