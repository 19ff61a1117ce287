import json
import sqlite3
from contextlib import closing
from unittest.mock import ANY

import pytest
from typer.testing import CliRunner

from testbed.replication.clients import Client, create_read, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import FileDisk
from testbed.replication.fakes import flip_bit
from testbed.replication.recoveries import (
    move_to_directory,
    override_shard,
    recover_during_partition,
    stall_cluster,
)
from tilemesh.cli.main import app
from tilemesh.protocol.messages import Outcome, ReadReply, Status
from tilemesh.protocol.versions import remove_epoch, replace_epoch
from tilemesh.replication.sharding.override import diagnose_shard, write_override
from tilemesh.replication.storage import store
from tilemesh.runtime.disk import copy_database
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def list_versions(cluster):
    return [r.service.get_tile_version(0) for r in cluster.replicas.values() if r.service]


@pytest.mark.parametrize("restarts_survivor", [False, True])
@pytest.mark.parametrize(
    "faults", [("gone", "gone"), ("gone", "wipe"), ("wipe", "wipe"), ("gone", "crash")]
)
def test_override_restores_three_copies(faults, restarts_survivor):
    cluster = start_cluster(replica_count=9)
    client, survivor = Client(cluster), cluster.find_leader()
    client.write_versions(3)
    gone = []
    for fault, follower in zip(faults, cluster.list_followers(), strict=True):
        (cluster.crash_replica if fault == "crash" else cluster.replace_disk)(follower)
        gone.append(follower) if fault == "gone" else cluster.start_replica(follower)
    for witness in cluster.placement.witnesses[0][1:]:
        cluster.replace_disk(witness)
        gone.append(witness)
    if restarts_survivor:
        cluster.crash_replica(survivor)
        cluster.start_replica(survivor)
    cluster.run_for(150)
    assert cluster.find_leader() is None
    override_shard(cluster, gone)
    cluster.run_until(cluster.is_healthy, 15)
    version = replace_epoch(3, survivor)
    assert client.write_delta(2) == Outcome(ANY, Status.APPLIED, version)
    assert client.write_delta(3, base_version=version).version == version + 1


def test_override_is_void_once_the_shard_has_made_progress(cluster, client):
    leader = cluster.find_leader()
    override_shard(cluster, gone=cluster.list_followers())
    client.write_versions(1)
    cluster.isolate_replica(leader)
    cluster.run_for(60)
    assert cluster.list_infos()[leader].leader is None


def test_member_that_was_cut_off_restores_its_deltas_once(cluster, client):
    survivor, other = cluster.list_followers()
    cluster.isolate_replica(survivor)
    client.write_versions(3)
    cluster.run_for(15)
    cluster.allows_divergence = True
    override_shard(cluster, gone=set(cluster.replicas) - {survivor})
    cluster.run_for(5)
    cluster.cut_links.clear()
    cluster.run_for(30)
    assert cluster.get_status(other)["diverged_logs"] == 1
    assert len(list(store.read_log(cluster.replicas[other].disk.database, ~0))) == 3
    assert cluster.is_healthy()
    assert list_versions(cluster) == [replace_epoch(3, survivor)] * 3
    for node_id in cluster.replicas:
        cluster.crash_replica(node_id)
    cluster.start_all().run_for(40)
    assert list_versions(cluster) == [replace_epoch(3, survivor)] * 3


def test_override_that_an_idle_shard_did_not_need_expires(cluster):
    leader = cluster.find_leader()
    override_shard(cluster, gone=cluster.list_followers())
    cluster.run_for(40)
    cluster.isolate_replica(leader)
    cluster.run_for(60)
    assert cluster.get_group(leader).log.configuration.members != (leader,)


def test_survivor_that_is_rolled_back_to_its_takeover_catches_up():
    cluster, client, (survivor, _) = stall_cluster()
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.replicas[survivor].disk.sync()
    image = cluster.replicas[survivor].disk.create_image()
    cluster.run_for(30)
    version = client.write_delta(3, list_versions(cluster)[0]).version
    cluster.replace_disk(survivor, image)
    cluster.isolate_replica(survivor)
    cluster.start_replica(survivor)
    cluster.run_for(20)
    assert not cluster.get_group(survivor).leader
    cluster.cut_links.clear()
    cluster.run_for(40)
    assert list_versions(cluster) == [version] * 2
    assert cluster.sum_counter("diverged_logs") == 0


def test_command_recovers_once_the_tablet_is_named_as_lost(tmp_path):
    move_to_directory(start_cluster(has_tablet=True), tmp_path, gone=(1,))
    result = CliRunner().invoke(app, ["recover", str(tmp_path), "--yes", "--lost=tablet"])
    assert (result.exit_code, "takes over" in result.output) == (0, True)


def roll_back_to_override(**options):
    """Return the survivor's epoch before the rollback, and its group after an isolated start."""
    cluster, _, (survivor, _) = stall_cluster()
    override_shard(cluster, gone=cluster.replicas.keys() - {survivor}, **options)
    image = cluster.replicas[survivor].disk.create_image()
    cluster.run_for(30)
    epoch = cluster.get_group(survivor).log.epoch
    cluster.replace_disk(survivor, image)
    cluster.isolate_replica(survivor)
    cluster.start_replica(survivor)
    cluster.run_for(20)
    return epoch, cluster.get_group(survivor)


def test_override_on_a_rolled_back_disk_begins_another_epoch():
    epoch, group = roll_back_to_override(is_running=False)
    assert group.log.epoch != epoch


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a block image equals the disk of the first start"
)
def test_override_of_a_stopped_replica_is_not_used_again():
    _, group = roll_back_to_override(is_running=False)
    assert not group.leader


@pytest.mark.parametrize("is_running", [True, False])
def test_command_writes_an_override_for_one_boot(tmp_path, is_running):
    cluster, _, (survivor, _) = stall_cluster()
    directory = move_to_directory(cluster, tmp_path, gone=cluster.replicas.keys() - {survivor})
    replica, path = (
        cluster.replicas[survivor],
        directory.get_database_path(cluster.plan.get_node_name(survivor)),
    )
    if not is_running:
        cluster.crash_replica(survivor)
        replica.disk.close()
    CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"])
    replica.disk.close()
    replica.disk = FileDisk(path, None, use_fsync=False)
    cluster.start_replica(survivor)
    cluster.run_for(2)
    copy_database(path, tmp_path / "copy")
    cluster.run_for(20)
    assert bool(cluster.get_group(survivor).leader) != is_running
    replica.disk = FileDisk(tmp_path / "copy", None, use_fsync=False)
    cluster.isolate_replica(survivor)
    cluster.start_replica(survivor)
    cluster.run_for(20)
    assert not cluster.get_group(survivor).leader


def test_override_on_a_rolled_back_disk_is_not_used_again():
    _, group = roll_back_to_override()
    assert not group.leader


def test_member_that_archives_its_log_stays_an_intact_voter(cluster, client):
    survivor, other = cluster.list_followers()
    copy_id = cluster.get_group(other).log.incarnation.copy_id
    cluster.isolate_replica(survivor)
    client.write_versions(3)
    cluster.run_for(15)
    cluster.allows_divergence = True
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.cut_links.clear()
    cluster.run_until(lambda: cluster.get_status(other).get("diverged_logs"), 30)
    assert cluster.get_group(other).log.incarnation.copy_id == copy_id


def test_override_causes_no_disk_error_in_a_replica_that_has_read(cluster, client, tmp_path):
    directory = move_to_directory(cluster, tmp_path)
    cluster.run_until(cluster.is_healthy, 30)
    leader = cluster.find_leader()
    diagnosis = diagnose_shard(cluster.plan, 0, {leader: cluster.replicas[leader].disk.database})
    path = directory.get_database_path(cluster.plan.get_node_name(leader))
    with closing(sqlite3.connect(path)) as database, database:
        write_override(database, diagnosis)
    client.send_request(leader, create_submit(client.node_id, 0))
    assert cluster.sum_counter("disk_errors") == 0
    assert cluster.sum_counter("applied") > 0


def test_concurrent_overrides_keep_the_log():
    cluster, client, survivors = stall_cluster()
    for survivor in survivors:
        cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.run_for(30)
    assert list(map(remove_epoch, list_versions(cluster))) == [3, 3]
    assert client.write_delta(3, list_versions(cluster)[0]).status == Status.APPLIED


def test_reader_of_a_lost_version_reads_and_writes_again():
    cluster = start_cluster(replica_count=5)
    client, survivor = Client(cluster), cluster.list_followers()[0]
    cluster.isolate_replica(survivor)
    cluster.run_for(40)
    client.write_versions(3)
    for member in cluster.get_configuration().members:
        cluster.replace_disk(member)
    cluster.cut_links.clear()
    cluster.allows_divergence = True
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.run_until(cluster.find_leader, 60)
    cluster.run_for(2)
    (reply,) = client.send_request(cluster.find_leader(), create_read(min_version=3, min_index=4))
    assert reply.view.version == replace_epoch(0, survivor)
    assert client.write_delta(3, base_version=3).status == Status.STALE_BASE
    assert client.write_delta(4, reply.view.version).version == reply.view.version + 1


def test_shard_passes_the_epoch_of_a_recovery_that_only_a_reader_has_seen(cluster, client):
    client.write_versions(3)
    request = create_read(min_version=replace_epoch(1, 8))
    client.send_request(cluster.find_leader(), request, wait_s=40)
    (reply,) = client.send_request(cluster.find_leader(), request)
    assert reply.view.version > request.min_version
    assert remove_epoch(reply.view.version) == 3


def test_command_refuses_while_a_member_runs_on_another_host(tmp_path):
    cluster = start_cluster(replica_count=5)
    local, remote, _ = cluster.get_configuration().members
    directory, get_name = move_to_directory(cluster, tmp_path), cluster.plan.get_node_name
    for name in ("configs", "telemetry"):
        (tmp_path / name).mkdir()
    directory.get_telemetry_path(get_name(local)).touch()
    lost_options = [f"--lost={get_name(n)}" for n in cluster.replicas.keys() - {local, remote}]
    command = ["recover", str(tmp_path), "--yes", *lost_options]

    refused = CliRunner().invoke(app, command)
    assert refused.exit_code == 1
    assert f"{get_name(remote)} runs on another host" in refused.output
    assert "takes over" not in refused.output
    accepted = CliRunner().invoke(app, [*command, f"--lost={get_name(remote)}"])
    assert accepted.exit_code == 0
    assert f"{get_name(local)} takes over" in accepted.output
    assert "100 scouts on other hosts are NOT counted" in accepted.output


def test_command_refuses_while_a_members_disk_cannot_be_opened(tmp_path, monkeypatch):
    move_to_directory(start_cluster(replica_count=5), tmp_path, gone=(3, 4, 5))
    open_database = RunDirectory.open_database

    def open_other_database(directory, name):
        if name == "replica-002":
            raise sqlite3.OperationalError("unable to open database file")
        return open_database(directory, name)

    monkeypatch.setattr(RunDirectory, "open_database", open_other_database)
    result = CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"])
    assert result.exit_code == 1
    assert "replica-002 cannot be read (unable to open database file)" in result.output
    assert "takes over" not in result.output


def test_command_states_the_loss_before_it_changes_a_running_replica(tmp_path):
    cluster = start_cluster(replica_count=6)
    client, leader = Client(cluster), cluster.find_leader()
    survivor = cluster.list_followers()[0]
    client.write_versions(1)
    cluster.isolate_replica(survivor)
    assert client.write_delta(1, wait_s=5).status == Status.APPLIED
    directory = move_to_directory(cluster, tmp_path, gone=cluster.get_configuration().members)
    cluster.cut_links.clear()
    records = (
        {"event": "ack", "tile": 0, "delta": str(create_submit(client.node_id, n).delta_id)}
        for n in range(2)
    )
    directory.get_history_path("scout").write_text("".join(json.dumps(r) + "\n" for r in records))

    declined = CliRunner().invoke(app, ["recover", str(tmp_path)], input="n\n")
    assert declined.exit_code == 1
    assert f"replica-{leader:03d} is gone" in declined.output
    assert "has 1 such acknowledged deltas" in declined.output
    cluster.run_for(30)
    assert cluster.find_leader() is None

    cluster.allows_divergence = True
    assert CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"]).exit_code == 0
    cluster.run_until(cluster.is_healthy, 15)
    version = replace_epoch(1, survivor)
    assert client.write_delta(7, base_version=version).version == version + 1


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--shard", "0"], "no member or witness of shard 0 is gone"),
        (["--shard", "4"], "--shard is 4"),
        (["--lost", "replica-009"], "names no replica"),
    ],
)
def test_command_refuses_bad_input(cluster, tmp_path, arguments, cause):
    move_to_directory(cluster, tmp_path)
    result = CliRunner().invoke(app, ["recover", str(tmp_path), "--yes", *arguments])
    assert isinstance(result.exception, ScenarioError)
    assert cause in str(result.exception)


@pytest.mark.parametrize(
    ("replica_count", "has_tablet", "gone", "is_stalled"),
    [
        (3, True, (1,), True),
        (5, True, (4,), False),
        (3, False, (1,), True),
        (5, True, (4, 5), False),
        (5, False, (4, 5), True),
        (5, True, (1, 2), True),
    ],
)
def test_command_overrides_exactly_the_shards_that_cannot_heal(
    tmp_path, replica_count, has_tablet, gone, is_stalled
):
    """All the other voters restart."""
    cluster = start_cluster(replica_count, has_tablet=has_tablet)
    move_to_directory(cluster, tmp_path, gone)
    cluster.run_for(0.5)
    result = CliRunner().invoke(app, ["recover", str(tmp_path)], input="n\n")
    assert ("Accept this loss?" in result.output) == is_stalled
    assert result.output.endswith("Nothing was changed.\n") != is_stalled
    cluster.run_for(60)
    assert (cluster.find_leader() is None) == is_stalled


def test_command_fails_if_one_shard_has_no_disk_and_recovers_the_others(tmp_path):
    cluster = start_cluster(replica_count=5, tile_count=5)
    move_to_directory(cluster, tmp_path, gone=cluster.placement.members[0])
    result = CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"])
    assert result.exit_code == 1
    assert "takes over" in result.output
    assert result.output.splitlines()[-1].startswith("Shards NOT recovered: 0")


@pytest.mark.parametrize(("gone", "exit_code"), [((2,), 0), ((2, 3), 1)])
def test_command_names_a_disk_with_a_damaged_header(tmp_path, gone, exit_code):
    cluster = start_cluster(replica_count=4)
    path = move_to_directory(cluster, tmp_path, gone).get_database_path("replica-001")
    cluster.replicas[1].disk.close()
    flip_bit(path, 63, 0)
    result = CliRunner().invoke(app, ["recover", str(tmp_path), "--yes"])
    assert "replica-001 is empty or damaged" in result.output
    assert (result.exit_code, "replica-003 takes over" in result.output) == (
        exit_code,
        not exit_code,
    )


def test_delta_that_a_later_epoch_refuses_is_not_restored():
    cluster, client, _, survivor = recover_during_partition()
    *_, outcome = client.send_request(survivor, create_submit(client.node_id, 0))
    cluster.cut_links.clear()
    cluster.run_for(60)
    applied_count = remove_epoch(cluster.replicas[survivor].service.get_tile_version(0))
    assert (outcome.status, applied_count) != (Status.STALE_BASE, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each side confirms its own index")
def test_reader_that_lost_its_state_gets_no_earlier_epoch():
    _, client, leader, survivor = recover_during_partition()
    replies = [client.send_request(n, create_read(min_index=None))[-1] for n in (survivor, leader)]
    versions = [reply.view.version for reply in replies if isinstance(reply, ReadReply)]
    assert versions == sorted(versions)
