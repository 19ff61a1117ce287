"""A long catch-up stalls no shard."""

from itertools import pairwise

import pytest

from testbed.replication.clients import Client, Writer, create_read, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.fakes import FakeState
from tilemesh.replication.admission.grants import REDUNDANT_PRIORITY
from tilemesh.replication.raft.messages import Append
from tilemesh.replication.sharding.shard import Shard
from tilemesh.replication.storage import tiles


@pytest.fixture
def stalled_applies(monkeypatch):
    """The (replica, shard) pairs that apply nothing, as if their backlog took minutes."""
    stalled, has_entries = set(), Shard._has_entries_to_apply

    def has_entries_unless_stalled(self):
        return (self._context.node_id, self.log.group) not in stalled and has_entries(self)

    monkeypatch.setattr(Shard, "_has_entries_to_apply", has_entries_unless_stalled)
    monkeypatch.setattr(tiles, "TileState", FakeState)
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


def list_learners(cluster, shard):
    members = cluster.placement.members[shard]
    groups = cluster.list_groups(shard).items()
    return [node_id for node_id, group in groups if group.log.last_index and node_id not in members]


@pytest.mark.parametrize("destroyed", range(1, 7))
def test_shards_of_a_lost_replica_get_different_learners(destroyed):
    cluster = start_cluster(replica_count=6, tile_count=6)
    shards = [s for s, members in enumerate(cluster.placement.members) if destroyed in members]
    cluster.replace_disk(destroyed)
    cluster.run_until(lambda: all(cluster.is_healthy(shard) for shard in shards), 30)
    learners = {learner for shard in shards for learner in list_learners(cluster, shard)}
    assert len(learners) == min(len(shards), 3)


def test_learner_of_an_idle_shard_is_kept_until_the_swap():
    cluster = start_cluster(replica_count=6, max_base_age=16)
    for writer in start_writers(cluster, 5, 100, padding_bytes=1500):
        writer.is_stopped = True
    cluster.replace_disk(cluster.list_followers()[0])
    cluster.run_until(cluster.is_healthy, 30)
    assert len(list_learners(cluster, 0)) == 1


def test_member_with_a_backlog_slows_no_new_surface_and_starves_no_scout(stalled_applies):
    cluster = start_cluster(max_base_age=16)
    redundant_writers = start_writers(cluster, 30, 20, priority=REDUNDANT_PRIORITY)
    fresh_writer = Writer(cluster, priority=32)
    stalled_applies.add((cluster.list_followers()[0], 0))
    cluster.run_for(20)
    start_s = cluster.now
    cluster.run_for(70)
    assert count_acknowledgements([fresh_writer], start_s) > 0.7 * 70
    for writer in redundant_writers:
        assert max(b - a for a, b in pairwise([*writer.acknowledged_s, cluster.now])) < 45
    stalled_applies.clear()
    cluster.run_for(10)
    assert count_acknowledgements(redundant_writers, cluster.now - 5) > 10 * 5


def test_repair_under_redundant_writes_takes_30_s_and_starves_no_scout():
    cluster = start_cluster(replica_count=5, max_base_age=16)
    writers = start_writers(cluster, 30, 200, priority=REDUNDANT_PRIORITY)
    fresh_writer = Writer(cluster, priority=32)
    cluster.replace_disk(cluster.list_followers()[0])
    cluster.run_until(cluster.is_healthy, 30)
    start_s = cluster.now
    cluster.run_for(70)
    fresh_count = count_acknowledgements([fresh_writer], start_s)
    for writer in writers:
        assert count_acknowledgements([writer], start_s) < fresh_count
        assert max(b - a for a, b in pairwise([*writer.acknowledged_s, cluster.now])) < 45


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
