"""Known states in which an acknowledged delta has fewer independent copies than intended."""

import pytest

from testbed.replication.clients import Writer, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.writers import record_holders
from tilemesh.replication.raft.messages import AppendReply


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a leader cannot know that a disk was lost while its confirmation was in flight",
)
def test_two_copies_exist_when_the_acknowledgement_leaves(cluster, client):
    leader, (wiped_id, isolated_id) = cluster.find_leader(), cluster.list_followers()
    cluster.isolate_replica(isolated_id)
    cluster.run_for(20)

    def wipe_after_confirmation(source, _, message):
        if source == wiped_id and isinstance(message, AppendReply) and message.match_index == 2:
            cluster.schedule(0, cluster.replace_disk, wiped_id)
        return True

    cluster.filter_message = wipe_after_confirmation
    holders = record_holders(cluster)
    client.send_request(leader, create_submit(client.node_id, 1))
    assert {leader} not in holders


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="writes go on while every reachable replica has landed on one floor",
)
def test_no_delta_is_acknowledged_while_one_floor_holds_every_copy():
    cluster = start_cluster(replica_count=5)
    writer = Writer(cluster)
    cluster.run_for(10)
    assert not writer.acknowledged_s
