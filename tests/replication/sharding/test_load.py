import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.messages import Status


def start_loaded_cluster(loads):
    """`loads` is for the leader, then its followers."""
    cluster = start_cluster(max_base_age=16)
    members = [cluster.find_leader(), *cluster.list_followers()]
    for member, load in zip(members, loads, strict=True):
        cluster.replicas[member].mesh.load = load
    return cluster, members


def test_leadership_moves_once_to_the_least_loaded_follower():
    cluster, members = start_loaded_cluster([0.95, 0.5, 0.2])
    writers = [Writer(cluster) for _ in range(5)]
    cluster.run_for(60)
    assert cluster.find_leader() == members[2]
    assert cluster.sum_counter("elections") == 2
    assert not any(writer.counts[Status.STALE_BASE] for writer in writers)


@pytest.mark.parametrize(("loads", "writer_count"), [([0.95, 0.9, 0.8], 5), ([0.95, 0.1, 0.1], 0)])
def test_leadership_stays_if_moving_it_gains_nothing(loads, writer_count):
    cluster, _ = start_loaded_cluster(loads)
    for _ in range(writer_count):
        Writer(cluster)
    cluster.run_for(60)
    assert cluster.sum_counter("elections") == 1


def test_busy_radio_sends_several_entries_in_one_append():
    cluster, _ = start_loaded_cluster([0.8, 0.8, 0.8])
    for _ in range(15):
        Writer(cluster)
    cluster.run_for(30)
    appends_per_follower = cluster.message_counts["Append"] / 2
    assert len(cluster.merges) > 2 * appends_per_follower


def test_shard_serves_again_after_every_member_has_lost_its_tiles():
    cluster = start_cluster()
    writers = [Writer(cluster) for _ in range(5)]
    cluster.run_until(lambda: len(cluster.merges) > 200, 100)
    for node_id, replica in cluster.replicas.items():
        cluster.crash_replica(node_id)
        replica.disk.database.execute("DELETE FROM tiles")
        replica.disk.sync()
    restart_s = cluster.start_all().now
    cluster.run_until(lambda: all(w.acknowledged_s[-1] > restart_s + 1 for w in writers), 20)


def test_shard_returns_to_the_nearest_replica_after_a_crash():
    cluster = start_cluster(tile_count=3, max_base_age=16)
    nearest = cluster.find_leader()
    for node_id, replica in cluster.replicas.items():
        replica.position = (2.0, 2.0 if node_id == nearest else 14.0, 1.0)
    for _ in range(9):
        Writer(cluster)
    cluster.crash_replica(nearest)
    for replica in cluster.replicas.values():
        replica.mesh.load = 0.6
    cluster.run_for(30)
    assert cluster.find_leader() not in (None, nearest)
    cluster.start_all().run_until(lambda: cluster.find_leader() == nearest, 30)
