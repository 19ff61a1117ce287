"""`tilemesh recover` on the directory of a cluster that runs."""

import json
import re
import shutil
import sqlite3

import pytest

from testbed.replication.clients import Client, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import FileDisk, damage_table
from testbed.replication.fakes import flip_bit
from testbed.replication.log_gaps import damage_entries
from testbed.replication.recoveries import (
    invoke_recover,
    move_to_directory,
    stall_cluster,
)
from tilemesh.protocol.messages import Status
from tilemesh.protocol.versions import EPOCH_COUNT, get_epoch, replace_epoch
from tilemesh.replication.storage import store
from tilemesh.runtime.disk import get_recovery_request_path
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def test_command_recovers_once_the_tablet_is_named_as_lost(tmp_path):
    move_to_directory(cluster := start_cluster(has_tablet=True), tmp_path, gone=(1,))
    result = invoke_recover(cluster, tmp_path, "--yes", "--lost=tablet")
    assert (result.exit_code, "has taken over" in result.output) == (0, True)


def test_command_refuses_while_a_member_runs_on_another_host(tmp_path):
    cluster = start_cluster(replica_count=5)
    local, remote, _ = cluster.get_configuration().members
    directory, get_name = move_to_directory(cluster, tmp_path), cluster.plan.get_node_name
    for name in ("configs", "telemetry"):
        (tmp_path / name).mkdir()
    directory.get_telemetry_path(get_name(local)).touch()
    lost_options = [f"--lost={get_name(n)}" for n in cluster.replicas.keys() - {local, remote}]
    options = ["--yes", *lost_options]

    refused = invoke_recover(cluster, tmp_path, *options)
    assert refused.exit_code == 1
    assert f"{get_name(remote)} runs on another host" in refused.output
    assert "has taken over" not in refused.output
    cluster.isolate_replica(local)
    cluster.allows_divergence = True
    accepted = invoke_recover(cluster, tmp_path, *options, f"--lost={get_name(remote)}")
    assert accepted.exit_code == 0
    assert f"{get_name(local)} has taken over" in accepted.output
    assert "100 scouts on other hosts are NOT counted" in accepted.output


def test_command_refuses_while_a_members_disk_cannot_be_opened(tmp_path, monkeypatch):
    move_to_directory(cluster := start_cluster(replica_count=5), tmp_path, gone=(3, 4, 5))
    open_database = RunDirectory.open_database

    def open_other_database(directory, name):
        if name == "replica-002":
            raise sqlite3.OperationalError("unable to open database file")
        return open_database(directory, name)

    monkeypatch.setattr(RunDirectory, "open_database", open_other_database)
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert result.exit_code == 1
    assert "replica-002 cannot be read (unable to open database file)" in result.output
    assert "has taken over" not in result.output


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

    declined = invoke_recover(cluster, tmp_path, answer="n\n")
    assert declined.exit_code == 1
    assert f"replica-{leader:03d} is gone" in declined.output
    assert "has 1 such acknowledged deltas" in declined.output
    cluster.run_for(30)
    assert cluster.find_leader() is None

    cluster.allows_divergence = True
    assert invoke_recover(cluster, tmp_path, "--yes").exit_code == 0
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
    result = invoke_recover(cluster, tmp_path, "--yes", *arguments)
    assert isinstance(result.exception, ScenarioError)
    assert cause in str(result.exception)


@pytest.mark.parametrize(
    ("replica_count", "has_tablet", "gone", "is_stalled"),
    [
        (3, True, (1,), True),
        (5, True, (4,), False),
        (3, False, (1,), True),
        (7, True, (6, 7), False),
        (5, True, (4, 5), True),
        (5, False, (4, 5), True),
        (5, True, (1, 2), True),
    ],
)
def test_command_recovers_exactly_the_shards_that_cannot_heal(
    tmp_path, replica_count, has_tablet, gone, is_stalled
):
    """All the other voters restart."""
    cluster = start_cluster(replica_count, has_tablet=has_tablet)
    move_to_directory(cluster, tmp_path, gone)
    cluster.run_for(0.5)
    result = invoke_recover(cluster, tmp_path, answer="n\n")
    assert ("Accept this loss?" in result.output) == is_stalled
    assert result.output.endswith("Nothing was changed.\n") != is_stalled
    cluster.run_for(60)
    assert (cluster.find_leader() is None) == is_stalled


def test_command_fails_if_one_shard_has_no_disk_and_recovers_the_others(tmp_path):
    cluster = start_cluster(replica_count=5, tile_count=5)
    move_to_directory(cluster, tmp_path, gone=cluster.placement.members[0])
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert result.exit_code == 1
    assert "has taken over" in result.output
    assert result.output.splitlines()[-1].startswith("Shards NOT recovered: 0")


@pytest.mark.parametrize(("gone", "exit_code"), [((2,), 0), ((2, 3), 1)])
def test_command_names_a_disk_with_a_damaged_header(tmp_path, gone, exit_code):
    cluster = start_cluster(replica_count=4)
    path = move_to_directory(cluster, tmp_path, gone).get_database_path("replica-001")
    cluster.crash_replica(1)
    cluster.replicas[1].disk.close()
    flip_bit(path, 63, 0)
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert "replica-001 is empty or damaged" in result.output
    assert (result.exit_code, "replica-003 has taken over" in result.output) == (
        exit_code,
        not exit_code,
    )


def stall_in_directory(path):
    """Return a cluster with one replica on a disk in `path`, that replica, and its database."""
    cluster, _, (survivor, _) = stall_cluster()
    directory = move_to_directory(cluster, path, gone=cluster.replicas.keys() - {survivor})
    database_path = directory.get_database_path(cluster.plan.get_node_name(survivor))
    return cluster, cluster.replicas[survivor], database_path


def write_acknowledgements(path, records):
    lines = (json.dumps({"event": "ack", "tile": 0} | record) + "\n" for record in records)
    RunDirectory(path).get_history_path("scout-006").write_text("".join(lines))


def test_command_states_the_loss_but_refuses_a_stopped_survivor(tmp_path):
    cluster, survivor, path = stall_in_directory(tmp_path)
    cluster.crash_replica(survivor.node_id)
    survivor.disk.close()
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert result.exit_code == 1
    assert re.search(r"May be lost.*is not running.*Nothing was changed", result.output, re.DOTALL)
    survivor.disk = FileDisk(path, None, use_fsync=False)
    cluster.start_replica(survivor.node_id)
    cluster.run_for(60)
    assert not cluster.get_group(survivor.node_id).leader
    assert invoke_recover(cluster, tmp_path, "--yes").exit_code == 0
    assert cluster.get_group(survivor.node_id).leader


def test_command_fails_and_leaves_no_request_if_the_survivor_is_paused(tmp_path):
    cluster, survivor, path = stall_in_directory(tmp_path)
    survivor.paused_until_s = cluster.now + 100
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert (result.exit_code, "has not taken over" in result.output) == (1, True)
    assert not get_recovery_request_path(path).exists()
    cluster.run_for(100)
    assert not cluster.get_group(survivor.node_id).leader


def test_command_does_not_depose_a_leader_that_it_is_told_is_lost(cluster, tmp_path):
    move_to_directory(cluster, tmp_path)
    cluster.run_until(cluster.is_healthy, 30)
    lost_ids = cluster.find_leader(), cluster.list_followers()[0]
    lost_options = [f"--lost={cluster.plan.get_node_name(n)}" for n in lost_ids]
    assert invoke_recover(cluster, tmp_path, "--yes", *lost_options).exit_code == 1
    assert cluster.get_group(cluster.find_leader()).log.epoch == 0
    assert cluster.sum_counter("disk_errors") == 0


def test_files_that_were_copied_with_a_request_do_not_repeat_it(tmp_path):
    cluster, survivor, path = stall_in_directory(tmp_path)
    assert invoke_recover(cluster, tmp_path, "--yes", "--no-wait").exit_code == 0
    shutil.copytree(path.parent, tmp_path / "copy")
    cluster.run_until(lambda: cluster.get_group(survivor.node_id).leader, 2)
    cluster.crash_replica(survivor.node_id)
    survivor.disk.close()
    shutil.copytree(tmp_path / "copy", path.parent, dirs_exist_ok=True)
    assert get_recovery_request_path(path).exists()
    survivor.disk = FileDisk(path, None, use_fsync=False)
    cluster.isolate_replica(survivor.node_id)
    cluster.start_replica(survivor.node_id)
    cluster.run_for(30)
    assert not cluster.get_group(survivor.node_id).leader
    assert not get_recovery_request_path(path).exists()


@pytest.mark.parametrize(("free_count", "is_refused"), [(1, True), (5, True), (6, False)])
def test_command_refuses_a_shard_without_a_free_epoch(tmp_path, free_count, is_refused):
    cluster, survivor, _ = stall_in_directory(tmp_path)
    version = replace_epoch(3, EPOCH_COUNT - free_count)
    write_acknowledgements(tmp_path, [{"delta": "6-00000001-1", "version": version}])
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert (result.exit_code, "used up its epochs" in result.output) == (is_refused, is_refused)
    assert (cluster.get_group(survivor.node_id).log.epoch > get_epoch(version)) != is_refused


@pytest.mark.parametrize(
    ("max_base_age", "delta_count", "loses_outcomes"),
    [(4, 8, True), (4, 8, False), (16, 30, False)],
)
def test_command_counts_every_delta_that_a_gap_in_a_lone_log_costs(
    tmp_path, max_base_age, delta_count, loses_outcomes
):
    cluster = start_cluster(max_base_age=max_base_age)
    client = Client(cluster)
    client.write_versions(delta_count)
    cluster.run_for(2)
    for node_id in (2, 3):
        cluster.replace_disk(node_id)
    cluster.crash_replica(1)
    damage_entries(cluster.replicas[1], 3)
    if loses_outcomes:
        damage_table(cluster.replicas[1].disk, "outcomes")
    cluster.allows_divergence = True
    cluster._commits.clear()
    move_to_directory(cluster, tmp_path, gone=(2, 3))
    delta_ids = [create_submit(client.node_id, n).delta_id for n in range(delta_count)]
    write_acknowledgements(tmp_path, [{"delta": str(delta_id)} for delta_id in delta_ids])
    result = invoke_recover(cluster, tmp_path, "--yes")
    assert f"has {delta_count - 1} such acknowledged deltas" in result.output
    cluster.start_all().run_until(cluster.is_healthy, 30)
    cluster.run_for(30)
    kept_ids = [d.submit.delta_id for d in store.read_log(cluster.replicas[2].disk.database, 0)]
    assert kept_ids[0] == delta_ids[0]
