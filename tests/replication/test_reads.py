from testbed.replication.clients import create_read, create_submit
from tilemesh.protocol.messages import ReadReply, Redirect, Unavailable
from tilemesh.replication.raft.messages import AppendReply


def test_stale_follower_answers_only_readers_that_have_seen_nothing_newer(cluster, client):
    client.write_versions(1)
    cluster.run_for(1)
    follower = cluster.list_followers()[0]
    cluster.cut_links |= {(replica, follower) for replica in cluster.replicas}
    client.write_delta(1, base_version=1)
    (reply,) = client.send_request(follower, create_read(min_version=1))
    assert reply.view.version == 1
    assert client.send_request(follower, create_read(min_version=2)) == [Unavailable(1)]
    assert client.send_request(follower, create_read(min_index=3)) == [Unavailable(1)]


def test_confirmed_read_is_not_answered_by_a_deposed_leader(cluster, client):
    old_leader = cluster.find_leader()
    cluster.cut_links |= {(old_leader, replica) for replica in cluster.replicas}
    cluster.cut_links |= {(replica, old_leader) for replica in cluster.replicas}
    answers = client.send_request(old_leader, create_read(min_index=None), wait_s=20)
    assert not any(isinstance(answer, ReadReply) for answer in answers)
    assert not cluster.list_infos()[old_leader].connected


def test_follower_shows_no_entry_that_another_in_sync_member_may_lack(cluster, client):
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    cluster.filter_message = lambda _, __, message: not isinstance(message, AppendReply)
    client.send_request(leader, create_submit(client.node_id, 1))
    assert client.send_request(follower, create_read())[0].view.version == 0
    assert client.send_request(leader, create_read(min_index=None)) == []
    cluster.filter_message = lambda *_: True
    cluster.run_for(6)
    assert [reply.view.version for reply in client.inbox if isinstance(reply, ReadReply)] == [1]


def test_recovering_replica_answers_no_read(cluster, client):
    client.write_versions(1)
    restarted, other = cluster.list_followers()
    cluster.crash_replica(other)
    cluster.crash_replica(restarted)
    cluster.start_replica(restarted)
    cluster.run_for(10)
    (answer,) = client.send_request(restarted, create_read())
    assert isinstance(answer, Redirect)
    assert cluster.replicas[restarted].service.load_state(0) is None
