"""`recover` on the survivor's host reads only that disk."""

import pytest

from tests.replication.clients import Client, Writer
from tests.replication.cluster import start_cluster
from tests.replication.test_log_gaps import damage_entries
from tests.replication.test_override import override_shard
from tilemesh.replication.storage.store import OVERRIDES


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
    override_shard(cluster, lost_ids, is_running=False)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a recovery after the command"
)
def test_member_that_missed_an_earlier_recovery_takes_over():
    cluster, survivor = stop_follower()
    cluster.allows_divergence = True
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(60)
    assert_takeover(cluster, survivor)
