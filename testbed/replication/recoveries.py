"""Stalls a cluster, and applies the operator's recovery."""

from types import SimpleNamespace
from unittest import mock

import msgspec
from typer.testing import CliRunner

from testbed.replication.clients import Client, create_read
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import FileDisk
from tilemesh.cli.main import app
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.sharding.diagnosis import diagnose_shard
from tilemesh.replication.wire import ForceRecovery
from tilemesh.runtime import local_recovery
from tilemesh.runtime.run_directory import RunDirectory


def create_recovery(cluster, gone=(), shard=0):
    """Return what `tilemesh recover` makes of the disks of the replicas that are not `gone`."""
    databases = {n: r.disk.database for n, r in cluster.replicas.items() if n not in gone}
    diagnosis = diagnose_shard(cluster.plan, shard, databases)
    known_epoch = get_term_epoch(diagnosis.configuration_version[0])
    return diagnosis.survivor_report and ForceRecovery(diagnosis.survivor_report, known_epoch)


def send_recovery(cluster, recovery):
    """Leave `recovery` on its survivor's disk each second for 30 s, like `tilemesh recover`."""

    def leave_request():
        disk = cluster.replicas[recovery.report.sender.node_id].disk
        disk.recovery_request = msgspec.msgpack.encode([recovery])

    for delay_s in range(30):
        cluster.schedule(delay_s, leave_request)


def recover_shard(cluster, gone=()):
    send_recovery(cluster, create_recovery(cluster, gone))


def recover_stalled_shard(cluster, gone, delta_count):
    """Check that the shard waits for the operator, and then has its deltas and takes another."""
    cluster.run_for(120)
    assert not any(group.leader for group in cluster.list_groups().values())
    recover_shard(cluster, gone)
    cluster.run_until(cluster.find_leader, 120)
    client = Client(cluster)
    (reply,) = client.send_request(cluster.find_leader(), create_read(min_index=None))
    version = reply.view.version
    assert remove_epoch(version) == delta_count
    assert client.write_delta(50, base_version=version).version == version + 1


def invoke_recover(cluster, path, *arguments, answer=None):
    """Run `tilemesh recover`, whose waits pass in the cluster's time."""
    with mock.patch.object(local_recovery, "time", SimpleNamespace(sleep=cluster.run_for)):
        return CliRunner().invoke(app, ["recover", str(path), *arguments], input=answer)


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
            replica.disk = FileDisk(database_path, None, use_fsync=False)
            cluster.start_replica(node_id)
    return directory


def stall_cluster():
    """Return a cluster of which two members and the tablet are left, its client, and those two."""
    cluster = start_cluster(replica_count=5, has_tablet=True)
    client, survivors = Client(cluster), cluster.list_followers()
    client.write_versions(3)
    for node_id in cluster.replicas.keys() - survivors:
        cluster.replace_disk(node_id)
    cluster.crash_replica(TABLET_ID)
    cluster.start_replica(TABLET_ID)
    cluster.run_for(30)
    assert cluster.find_leader() is None
    cluster.allows_divergence = True
    return cluster, client, survivors


def recover_during_partition():
    """Return the cluster, its client, and the leaders of the earlier and of the later epoch."""
    cluster = start_cluster(replica_count=5)
    client, survivor = Client(cluster), cluster.list_followers()[0]
    leader, spare = (
        cluster.find_leader(),
        max(cluster.replicas.keys() - cluster.get_configuration().members),
    )
    for inside in (survivor, spare):
        for outside in cluster.replicas.keys() - {survivor, spare}:
            cluster.cut_links |= {(inside, outside), (outside, inside)}
    cluster.run_for(60)
    client.write_versions(1)
    cluster.allows_divergence = True
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.run_for(60)
    return cluster, client, leader, survivor


def heal_partition(cluster):
    """Return how many deltas the shard has applied afterwards."""
    cluster.cut_links.clear()
    cluster.run_for(60)
    return remove_epoch(cluster.replicas[cluster.find_leader()].service.get_tile_version(0))
