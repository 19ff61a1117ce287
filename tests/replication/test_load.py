import pytest

from tests.replication.clients import Writer
from tests.replication.cluster import start_cluster
from tilemesh.protocol.messages import Status
from tilemesh.replication.pacing import BacklogPacer
from tilemesh.replication.wire import Append, Entry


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


def test_idle_time_is_proportional_to_the_batch_duration():
    pacer = BacklogPacer()
    assert pacer.start_batch(10.0, 30) == 10.0
    assert pacer.start_batch(10.0, 30) > 10.0
    assert pacer.start_batch(10.1, 30) == pytest.approx(10.17)
    assert pacer.start_batch(10.2, 30) == 10.2


@pytest.mark.parametrize(
    ("commit_index", "unapplied_count", "expected_s"),
    [(1000, 1000, 12.0), (1000, 30, 10.0), (10, 1000, 10.0)],
    ids=["long_backlog_during_copy", "short_backlog_during_copy", "no_copy"],
)
def test_only_a_long_backlog_waits_for_a_copy(commit_index, unapplied_count, expected_s):
    pacer = BacklogPacer()
    pacer.note_append(10.0, Append(0, 1, 1, 0, 0, commit_index, (Entry(1, None),)))
    assert pacer.start_batch(10.0, unapplied_count) == expected_s


def test_new_member_stores_a_long_log_before_it_applies_it():
    cluster = start_cluster(replica_count=4, max_base_age=16)
    (learner,) = set(cluster.replicas) - set(cluster.placement.members[0])
    for _ in range(10):
        Writer(cluster, think_s=0.1, padding_bytes=100)
    cluster.run_until(lambda: len(cluster.merges) > 600, 200)
    cluster.replace_disk(cluster.list_followers()[0])
    shards = cluster.replicas[learner].service._shards
    cluster.run_until(lambda: 0 in shards and shards[0].log.last_index > 500, 70, step_s=0.01)
    assert shards[0].log.record.applied_index < 50
    cluster.run_until(cluster.is_healthy, 70)
    version = len(cluster.merges)
    cluster.run_until(lambda: cluster.replicas[learner].service.get_tile_version(0) >= version, 30)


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
