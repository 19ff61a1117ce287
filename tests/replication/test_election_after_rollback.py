from tests.replication.clients import Client
from tests.replication.cluster import start_cluster
from tilemesh.replication.raft.messages import Append


def test_rolled_back_leader_is_not_elected_over_a_new_member_that_missed_its_configuration():
    cluster = start_cluster(replica_count=10, seed=1)
    client, leader = Client(cluster), cluster.find_leader()
    client.write_versions(1)
    cluster.run_for(5)
    old_image = cluster.replicas[leader].disk.create_image()
    assert client.write_delta(50, 1).version == 2
    old_configuration = cluster.get_configuration()
    old_voters, new_members = old_configuration.list_voter_ids(), []

    def crash_new_member(source, destination, message):
        """Crash it when it has the log, but not yet the configuration that names it."""
        configuration = getattr(message, "configuration", None)
        if (
            not new_members
            and configuration
            and set(configuration.in_sync) == {leader, destination}
            and destination not in old_voters
            and not cluster.get_group(destination)._is_voter()
        ):
            new_members.append(destination)
            cluster.schedule(0, cluster.crash_replica, destination)
        has_entries = isinstance(message, Append) and message.entries
        return not (has_entries and (new_members or destination in old_voters))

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
    cluster.replace_disk(leader, old_image)
    for node_id in (leader, *new_members):
        cluster.start_replica(node_id)
    cluster.run_for(60)
    assert cluster.get_group(leader).leader is None
