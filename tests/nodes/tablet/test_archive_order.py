"""The order in which a tablet whose window is full requests the shards' logs."""

from unittest import mock

from tilemesh.nodes.tablet.archive_assignment import ArchiveAssignment
from tilemesh.replication.archive.messages import LOG_START, ArchiveReply, Segment
from tilemesh.replication.raft.messages import Entry


def test_shard_keeps_its_position_after_a_lost_segment(start_swarm):
    """Otherwise it waits until all other shards have caught up, which under load is never."""
    archiver = start_swarm("swarm.radio_time_s=600").get_node(0)._archiver
    first, second = list(archiver._shards)[:2]
    archiver.record_withholding(10, {first: False, second: False})
    archiver.record_index(10, first, 100)
    archiver.record_index(20, second, 100)
    archiver._send_request(30, first, has_priority=True)
    assert archiver._is_due(70, first)
    assert archiver._rank_request(70, first) < archiver._rank_request(70, second)


def test_tablet_asks_for_the_rest_of_a_leaderless_log_that_its_peer_fetches(start_swarm):
    """No status says that the log is longer, so only the reply does."""
    swarm = start_swarm("swarm.radio_time_s=600")
    archiver, survivor = swarm.get_node(0)._archiver, swarm.replica_ids[0]
    shard, progress = next(iter(archiver._shards.items()))
    archiver._send_request(10, shard, has_priority=True)
    progress.assignment = ArchiveAssignment(is_primary=True, is_fetching=False, peer_ids=(99,))
    segment = Segment(shard, LOG_START, (Entry(1, None),), 100)
    reply = ArchiveReply(progress.request_id, segment, 100, (survivor,), is_leader=False)
    with mock.patch.object(archiver._context, "send_message"):
        archiver.handle_message(11, survivor, reply)
    assert progress.end.index == 1
    assert archiver._is_due(60, shard)
