import pytest

from testbed.replication.clients import Client, create_read
from testbed.replication.cluster import start_cluster
from tilemesh.replication.raft.messages import Append


def crash_new_member_and_replace_leader_disk(is_wiped, renews_copy_id=False):
    """Return the cluster 60 s after both restart, and the former leader's id."""
    cluster = start_cluster(replica_count=10, seed=1)
    client, leader = Client(cluster), cluster.find_leader()
    client.write_versions(1)
    cluster.run_for(5)
    old_image = cluster.replicas[leader].disk.create_image()
    assert client.write_delta(50, 1).version == 2
    old_configuration = cluster.get_configuration()
    old_voters, learners, new_members = old_configuration.list_voter_ids(), [], []

    def crash_new_member(source, destination, message):
        """Crash it when it has the log, but not yet the configuration that puts it in sync."""
        configuration = getattr(message, "configuration", None)
        if (
            not new_members
            and configuration
            and set(configuration.in_sync) == {leader, destination}
            and destination not in old_voters
        ):
            new_members.append(destination)
            cluster.schedule(0, cluster.crash_replica, destination)
        has_entries = isinstance(message, Append) and message.entries
        if has_entries and destination not in old_voters:
            learners.append(destination)
        return not has_entries or (not new_members and destination in learners[:1])

    cluster.filter_message = crash_new_member
    for follower in cluster.list_followers():
        cluster.isolate_replica(follower)
    cluster.distant_ids = set(old_voters) - set(old_configuration.members)
    cluster.run_until(
        lambda: new_members and not cluster.get_group(leader).leader.is_configuration_pending,
        100,
        0.05,
    )
    cluster.filter_message = lambda *_: True
    cluster.replace_disk(leader, None if is_wiped else old_image)
    for node_id in (leader, *new_members):
        cluster.start_replica(node_id)
    if renews_copy_id:
        cluster.get_group(new_members[0]).forget_votes()
    cluster.run_for(60)
    return cluster, leader


@pytest.mark.parametrize("is_wiped", [False, True], ids=["rollback", "wipe"])
def test_new_member_that_missed_its_configuration_restores_the_shard(is_wiped):
    cluster, _ = crash_new_member_and_replace_leader_disk(is_wiped)
    assert cluster.is_healthy()
    (reply,) = Client(cluster).send_request(cluster.find_leader(), create_read(min_index=None))
    assert reply.view.version == 2


def test_rolled_back_leader_is_not_elected_over_a_longer_log_with_a_new_copy_id():
    cluster, leader = crash_new_member_and_replace_leader_disk(is_wiped=False, renews_copy_id=True)
    assert cluster.get_group(leader).leader is None
