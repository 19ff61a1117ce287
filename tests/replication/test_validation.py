import pytest

from tests.replication.clients import Writer, create_submit
from tests.replication.cluster import start_cluster
from tilemesh.replication.wire import (
    Append,
    Entry,
    Heartbeat,
    Membership,
    MembershipChange,
    RecoveryReport,
    ReportRequest,
)

LAST_TERM = 2**32 - 1


def create_append(log, entry):
    return Append(0, log.term, 1, log.last_index, log.last_term, log.last_index + 1, (entry,))


MESSAGE_FACTORIES = {
    "last_term": lambda log, nonce: ReportRequest(0, LAST_TERM, 1),
    "last_term_in_heartbeat": lambda log, nonce: Heartbeat(
        ((0, LAST_TERM, (1, 2, 3)),), (), 0, False, False
    ),
    "last_term_in_entry": lambda log, nonce: create_append(log, Entry(LAST_TERM, None)),
    "unknown_shard": lambda log, nonce: ReportRequest(2, 1, 1),
    "unknown_tile": lambda log, nonce: create_append(log, Entry(log.term, create_submit(9, 1, 2))),
    "tile_of_another_shard": lambda log, nonce: create_append(
        log, Entry(log.term, create_submit(9, 1, 1))
    ),
    "unknown_member_in_entry": lambda log, nonce: create_append(
        log, Entry(log.term, MembershipChange((1, 2, 3, 99)))
    ),
    "unknown_member_in_report": lambda log, nonce: RecoveryReport(
        0, log.term, nonce, (Membership(9, (1, 2, 3, 99)),), False, None, False
    ),
}


@pytest.mark.parametrize("name", MESSAGE_FACTORIES)
def test_impossible_peer_message_is_counted_and_dropped(name):
    cluster = start_cluster(tile_count=2)
    leader, (follower, _) = cluster.find_leader(), cluster.list_followers()
    service = cluster.replicas[follower].service
    message = MESSAGE_FACTORIES[name](service._shards[0].log, service._context.nonce)
    cluster.send_message(leader, follower, message)
    cluster.run_for(5)
    assert cluster.sum_counter("invalid_messages") == 1
    cluster.crash_replica(leader)
    writer = Writer(cluster)
    cluster.run_until(lambda: {tile for tile, _ in cluster.merges} == {0, 1}, 60)
    assert writer.acknowledged_s
