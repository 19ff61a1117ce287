import json

import pytest
from typer.testing import CliRunner

from tests.replication.clients import Client, create_submit
from tests.replication.cluster import start_cluster
from tests.replication.fakes import flip_bit
from tilemesh.cli.main import app
from tilemesh.protocol.messages import Status
from tilemesh.replication.sharding.override import diagnose_shard, write_override
from tilemesh.replication.storage import store
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def override_shard(cluster, gone=()):
    databases = {n: r.disk.database for n, r in cluster.replicas.items() if n not in gone}
    diagnosis = diagnose_shard(cluster.plan, 0, databases)
    write_override(databases[diagnosis.survivor], 0)
    cluster.replicas[diagnosis.survivor].disk.sync()


def move_to_directory(cluster, path, gone=()):
    """Put the plan and the disks into a run directory; the replicas go on using those files."""
    directory = RunDirectory(path)
    (path / "history").mkdir()
    directory.write_plan(cluster.plan)
    for node_id, replica in cluster.nodes.items():
        cluster.crash_replica(node_id)
        if node_id not in gone:
            database_path = directory.get_database_path(cluster.plan.get_node_name(node_id))
            database_path.parent.mkdir(parents=True)
            database_path.write_bytes(replica.disk.create_image())
            replica.disk = SqliteDisk(database_path, None, use_fsync=False)
            cluster.start_replica(node_id)
    return directory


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
    assert client.write_delta(2).version == 3
    assert client.write_delta(3, base_version=3).version == 4


def test_override_is_void_once_the_shard_has_made_progress(cluster, client):
    leader = cluster.find_leader()
    override_shard(cluster, gone=cluster.list_followers())
    client.write_versions(1)
    cluster.isolate_replica(leader)
    cluster.run_for(60)
    assert cluster.list_infos()[leader].leader is None


def test_member_with_entries_that_the_override_dropped_takes_the_survivors_log(cluster, client):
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
    assert [replica.service.get_tile_version(0) for replica in cluster.replicas.values()] == [0] * 3


def test_command_states_the_loss_before_it_changes_a_running_replica(tmp_path):
    cluster = start_cluster(replica_count=6)
    client, leader = Client(cluster), cluster.find_leader()
    survivor = cluster.list_followers()[0]
    client.write_versions(1)
    cluster.isolate_replica(survivor)
    assert client.write_delta(1, wait_s=10).status == Status.APPLIED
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
    assert client.write_delta(7, base_version=1).version == 2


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
        (3, True, (1,), False),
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
