"""A long catch-up stalls no shard."""

import pytest

from tests.replication.clients import Client, Writer, create_read, create_submit
from tests.replication.cluster import start_cluster
from tilemesh.replication.raft.messages import Append
from tilemesh.replication.sharding.shard import Shard


@pytest.fixture
def stalled_applies(monkeypatch):
    """The (replica, shard) pairs that apply nothing, as if their backlog took minutes."""
    stalled, has_entries = set(), Shard._has_entries_to_apply

    def has_entries_unless_stalled(self):
        return (self._context.node_id, self.log.group) not in stalled and has_entries(self)

    monkeypatch.setattr(Shard, "_has_entries_to_apply", has_entries_unless_stalled)
    return stalled


def start_writers(cluster, writer_count, entry_count, **options):
    writers = [Writer(cluster, **options) for _ in range(writer_count)]
    cluster.run_until(lambda: len(cluster.merges) > entry_count, 300)
    return writers


def count_acknowledgements(writers, start_s):
    return sum(t > start_s for writer in writers for t in writer.acknowledged_s)


@pytest.mark.parametrize("seed", range(3))
def test_leader_crash_while_the_longest_log_is_unapplied_costs_under_10_s(stalled_applies, seed):
    cluster = start_cluster(replica_count=4, max_base_age=16, seed=seed, delay_s=(0.03, 0.3))
    leader, (destroyed, survivor) = cluster.find_leader(), cluster.list_followers()
    (learner,) = set(cluster.replicas) - {leader, destroyed, survivor}
    stalled_applies.add((learner, 0))
    writers = start_writers(cluster, 4, 256, priority=32)
    cluster.replace_disk(destroyed)
    cluster.run_until(cluster.is_healthy, 120)
    cluster.filter_message = lambda source, destination, message: (
        not (isinstance(message, Append) and (source, destination) == (leader, survivor))
    )
    logs = [cluster.replicas[n].service._shards[0].log for n in (learner, survivor)]
    cluster.run_until(lambda: logs[0].last_index > logs[1].last_index + 1, 3, step_s=0.01)
    cluster.crash_replica(leader)
    crash_s = cluster.now
    cluster.run_until(lambda: count_acknowledgements(writers, crash_s + 1), 10)
    assert cluster.find_leader() == survivor


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_repair_copies_only_the_end_of_a_long_log(role):
    cluster = start_cluster(replica_count=9, max_base_age=16)
    start_writers(cluster, 10, 600, think_s=0.1, padding_bytes=1000)
    cluster.delay_s = (0.3, 0.4)  # The whole log would take over a minute.
    cluster.replace_disk(cluster.find_leader() if role == "leader" else cluster.list_followers()[0])
    version = len(cluster.merges)
    cluster.run_until(cluster.is_healthy, 30)
    for member in cluster.get_configuration().members:
        assert cluster.replicas[member].service.get_tile_version(0) >= version


@pytest.mark.parametrize(("load", "expected_count"), [(0.9, 1), (0.1, 4)])
def test_replica_serves_a_busy_radio_after_each_apply(stalled_applies, load, expected_count):
    cluster = start_cluster(max_base_age=16)
    replica = cluster.replicas[cluster.list_followers()[0]]
    stalled_applies.add((replica.node_id, 0))
    start_writers(cluster, 10, 256, priority=32)
    stalled_applies.clear()
    replica.mesh.load = load
    record = replica.service._shards[0].log.record
    applied_index = record.applied_index
    replica.service._shards[0].advance(cluster.now, set())
    assert record.applied_index == applied_index + expected_count


def test_shards_take_turns_at_one_apply_per_poll_on_a_busy_radio(stalled_applies):
    cluster = start_cluster(tile_count=3, max_base_age=16)
    replica = cluster.replicas[1]
    shards = [s for s in replica.service._shards.values() if not s.group.leader]
    stalled_applies.update((replica.node_id, shard.log.group) for shard in shards)
    start_writers(cluster, 9, 90, priority=32)
    replica.mesh.load = 0.9
    stalled_applies.clear()
    replica.service._touched_shards = {shard.log.group: shard for shard in shards}
    start_indexes = [shard.log.record.applied_index for shard in shards]
    for expected_counts in ([1, 0], [1, 1], [2, 1]):
        replica.service._advance_shards(cluster.now)
        indexes = [shard.log.record.applied_index for shard in shards]
        assert [a - b for a, b in zip(indexes, start_indexes, strict=True)] == expected_counts


def test_leader_with_a_busy_radio_issues_a_grant_in_the_poll_after_its_last_apply(stalled_applies):
    cluster = start_cluster(max_base_age=16)
    leader = cluster.find_leader()
    replica = cluster.replicas[leader]
    stalled_applies.add((leader, 0))
    for client in (Client(cluster), Client(cluster)):
        client.send_request(leader, create_submit(client.node_id, 1))
    stalled_applies.clear()
    replica.mesh.load = 0.9
    request = create_read(write_priority=32)
    replica.service.handle_message(cluster.now, Client(cluster).node_id, request)
    for expected_counts in ((1, 0), (2, 0), (2, 1)):
        assert replica.service.get_deadline() <= cluster.now
        replica.service.poll(cluster.now)
        status = cluster.get_status(leader)
        assert (status["applied"], status.get("grants", 0)) == expected_counts
