"""A corrupt record costs a replica no other record, and is found while the replica runs."""

import itertools
import random

import pytest

from testbed.replication.clients import Client, Writer, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import assert_all_replicas_are_intact, damage_table
from testbed.replication.log_gaps import damage_entries, recover_lone_log
from tilemesh.protocol.messages import RestoredDelta, RestoredView
from tilemesh.replication.storage import store


def count_entries(replica, condition="shard = 0"):
    query = f"SELECT count(*) FROM log WHERE {condition}"
    return replica.disk.database.execute(query).fetchone()[0]


@pytest.fixture
def stopped_replicas(cluster, client):
    """Each has the leader's empty entry, and then eight deltas."""
    client.write_versions(8)
    cluster.run_for(2)
    for node_id in cluster.replicas:
        cluster.crash_replica(node_id)
    return list(cluster.replicas.values())


@pytest.mark.parametrize("start_interval_s", [0, 60])
@pytest.mark.parametrize(
    "indices",
    [
        *itertools.permutations([(2,), (3,), (4,)]),
        [(2, 4, 6), (3, 5, 7), (2, 3, 4, 5, 6, 7)],
        [(1,), (5,), (9,)],
        [(3,), (3,), ()],
    ],
)
def test_replicas_repair_each_other(cluster, client, stopped_replicas, indices, start_interval_s):
    for replica, damaged_indices in zip(stopped_replicas, indices, strict=True):
        damage_entries(replica, *damaged_indices)
        cluster.start_replica(replica.node_id)
        cluster.run_for(start_interval_s)
    assert_all_replicas_are_intact(cluster, 8)
    assert client.write_delta(8, base_version=8).version == 9


def test_missing_entries_are_fetched(cluster, stopped_replicas):
    for replica in stopped_replicas:
        damage_entries(replica, 2 * replica.node_id, statement="DELETE FROM log")
    assert_all_replicas_are_intact(cluster.start_all(), 8)
    assert cluster.sum_counter("state_resets") == 0


def test_replica_without_peers_keeps_its_records_and_answers_nothing(cluster, stopped_replicas):
    replica = stopped_replicas[0]
    damage_entries(replica, 3)
    cluster.start_replica(1)
    cluster.run_for(120)
    assert count_entries(replica) == 9
    assert len(list(store.TILES.scan(replica.disk.database, 0))) == 8
    assert not cluster.list_infos()[1].readable


def test_recovery_from_a_log_with_a_gap_archives_its_later_entries(cluster, stopped_replicas):
    damage_entries(stopped_replicas[0], 3)
    cluster.allows_divergence = True
    cluster._commits.clear()
    cluster.start_replica(1)
    cluster.get_group(1).force_leadership(cluster.now)
    cluster.run_for(2)
    commands = [entry.command for _, entry in store.LOG.scan(stopped_replicas[0].disk.database, ~0)]
    deltas = [command for command in commands if command and not isinstance(command, RestoredView)]
    assert sorted(delta.delta_id.sequence for delta in deltas) == [0, *range(2, 8)]
    assert sum(isinstance(command, RestoredView) for command in commands) == 1
    assert len(list(store.read_log(stopped_replicas[0].disk.database, 0))) == 1


def test_gap_among_entries_that_no_leader_has_is_discarded(cluster, client):
    client.write_versions(2)
    deposed = cluster.find_leader()
    cluster.cut_links = cluster.list_boundary_links({deposed})
    for sequence in (10, 11):
        client.send_request(deposed, create_submit(client.node_id, sequence), wait_s=0.2)
    cluster.crash_replica(deposed)
    assert count_entries(cluster.replicas[deposed]) == 5
    damage_entries(cluster.replicas[deposed], 4)
    cluster.cut_links = set()
    cluster.run_until(cluster.find_leader, 60)
    client.write_delta(2, base_version=2)
    assert_all_replicas_are_intact(cluster.start_all(), 3)


@pytest.mark.parametrize("table", ["shards", "log", "outcomes", "tiles"])
def test_idle_replica_finds_and_repairs_a_corrupt_record(cluster, client, table):
    client.write_versions(3)
    cluster.run_for(5)
    disk = cluster.replicas[cluster.list_followers()[0]].disk
    damage_table(disk, table)
    cluster.run_for(30)
    assert list(getattr(store, table.upper()).scan(disk.database, 0))
    assert_all_replicas_are_intact(cluster, 3)


def test_vanished_outcome_does_not_let_a_delta_apply_twice(cluster, client):
    client.write_versions(3)
    damage_table(cluster.replicas[cluster.find_leader()].disk, "outcomes", "missing")
    assert client.send_request(cluster.find_leader(), create_submit(client.node_id, 2)) == []
    assert_all_replicas_are_intact(cluster, 3)
    assert client.write_delta(2).version == 3


@pytest.mark.parametrize("seed", range(6))
def test_no_delta_is_lost_to_overlapping_damage_and_restarts_under_load(seed):
    cluster, choose = start_cluster(replica_count=3 + seed % 3), random.Random(seed)
    writer, cluster.loss = Writer(cluster), 0.1
    cluster.run_until(lambda: len(writer.acknowledged_s) > 20, 120)
    for index in choose.sample(range(1, 16), 12):
        damage_entries(choose.choice(list(cluster.replicas.values())), index)
        if choose.random() < 0.3:
            for node_id in cluster.replicas:
                cluster.crash_replica(node_id)
        cluster.start_all().run_for(choose.uniform(0, 6))
    cluster.run_for(60)
    delta_count = len(writer.acknowledged_s)
    cluster.run_until(
        lambda: cluster.is_healthy() and len(writer.acknowledged_s) > delta_count, 120
    )
    for node_id in (cluster.find_leader(), *cluster.list_followers()):
        deltas = store.read_log(cluster.replicas[node_id].disk.database, 0)
        assert len({delta.submit.delta_id for delta in deltas}) > delta_count


def test_recovery_of_a_lone_log_keeps_the_deltas_after_its_gap():
    cluster = start_cluster(max_base_age=16)
    Client(cluster).write_versions(8)
    cluster.run_for(2)
    *deltas, view = recover_lone_log(cluster, 3)
    assert [delta.delta_id.sequence for delta in deltas] == [0, *range(2, 8)]
    assert view.payload == cluster.merges[0, 8].state.to_bytes()


@pytest.mark.parametrize("seed", range(6))
def test_each_delta_of_a_lone_log_is_restored_on_its_base_or_within_a_view(seed):
    cluster, choose = (
        start_cluster(tile_count=12, max_base_age=4 + 12 * (seed % 2)),
        random.Random(seed),
    )
    writers = [Writer(cluster) for _ in range(4)]
    cluster.run_until(lambda: cluster.get_group(1).log.last_index > 60, 300)
    for writer in writers:
        writer.is_stopped = True
    cluster.run_for(10)
    tiles = cluster.placement.get_tiles(0)
    commands = recover_lone_log(cluster, *choose.sample(range(1, 50), 1 + seed // 2))
    states = {key: merge.state.to_bytes() for key, merge in cluster.merges.items()}
    views = {c.tile: c for c in commands if isinstance(c, RestoredView)}
    assert len(views) <= 1 + seed // 2 < len(tiles)
    assert all(view.payload == states[tile, view.base_version] for tile, view in views.items())
    for delta in (c for c in commands if isinstance(c, RestoredDelta) and c.base_version):
        assert delta.base == states[delta.tile, delta.base_version]
    payloads = [command.payload for command in commands]
    for (tile, version), merge in cluster.merges.items():
        if tile in views:
            assert version <= views[tile].base_version
        else:
            assert payloads.count(merge.payload) == (tile in tiles)
