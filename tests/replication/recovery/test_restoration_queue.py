"""A replica restores the superseded logs of one shard at a time."""

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.wire import RestoreRequest


def supersede_logs():
    """Return a cluster whose replica 1 recovers each shard alone, and the tiles' delta counts."""
    cluster = start_cluster(tile_count=3)
    cluster.cut_links = cluster.list_boundary_links({1})
    writers = [Writer(cluster) for _ in range(3)]
    cluster.run_until(lambda: len(cluster.merges) > 150, 300)
    for writer in writers:
        writer.is_stopped = True
    cluster.run_for(20)
    counts = [cluster.replicas[2].service.get_tile_version(tile) for tile in range(3)]
    cluster.allows_divergence = True
    for shard in range(3):
        cluster.get_group(1, shard).force_leadership(cluster.now)
    cluster.cut_links.clear()
    return cluster, counts


def count_deltas(cluster):
    return [remove_epoch(cluster.replicas[1].service.get_tile_version(tile)) for tile in range(3)]


def test_one_replay_is_in_memory_at_a_time():
    cluster, expected_counts = supersede_logs()
    replay_counts = set()

    def is_restored():
        for replica in cluster.replicas.values():
            shards = replica.service._shards.values()
            replay_counts.add(sum(shard._restorer.nbytes > 5000 for shard in shards))
        return count_deltas(cluster) == expected_counts

    cluster.run_until(is_restored, 60, step_s=0.05)
    assert max(replay_counts) == 1


def test_shard_whose_leader_stops_answering_blocks_no_other_and_stays_pending():
    cluster, expected_counts = supersede_logs()
    blocked_shards = []

    def block_first_shard(source, destination, message):
        if not isinstance(message, RestoreRequest):
            return True
        if message.delta_ids and not blocked_shards:
            blocked_shards.append(message.shard)
        return message.shard not in blocked_shards

    cluster.filter_message = block_first_shard
    cluster.run_for(90)
    (blocked_tile,) = cluster.placement.get_tiles(blocked_shards[0])
    assert count_deltas(cluster) == [
        0 if tile == blocked_tile else count for tile, count in enumerate(expected_counts)
    ]
    assert cluster.get_status(2)["is_restoring"]
    cluster.filter_message = lambda *_: True
    cluster.run_until(lambda: count_deltas(cluster) == expected_counts, 60)
    cluster.run_until(lambda: not cluster.sum_counter("is_restoring"), 30)
