"""A shard's start: early votes, and one configuration that needs the first witnesses."""

import pytest

from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import Cluster
from testbed.replication.fakes import create_plan
from tilemesh.replication.raft.messages import Append, Vote, VoteRequest

FIRST_LEADER = 1


def start_flight(replica_count=16):
    """Return a cluster whose replicas have flown for 20 s, each on a floor of its own."""
    cluster = Cluster(create_plan(replica_count, placement="across_floors"))
    for node_id, replica in cluster.replicas.items():
        replica.position, replica.is_landed = (2.0, 2.0, 3.0 * ((node_id - 1) % 12)), False
    cluster.start_all().run_for(20)
    return cluster


def record_messages(cluster):
    messages = []
    cluster.filter_message = lambda _, to, message: messages.append((to, message)) or True
    return messages


def test_first_witnesses_are_needed_for_one_configuration_only():
    cluster = start_flight()
    first_ids = set(cluster.placement.witnesses[0])
    for node_id, replica in cluster.replicas.items():
        replica.is_landed = True
        if node_id in first_ids:
            replica.position = (400.0, 2.0, replica.position[2])
    messages = record_messages(cluster)
    cluster.run_for(20)
    assert cluster.is_healed()
    assert first_ids.isdisjoint(cluster.get_configuration().list_voter_ids())
    received = [message for to, message in messages if to in first_ids]
    assert len(received) == len(first_ids)
    assert all(isinstance(message, Append) and message.configuration for message in received)


def test_member_that_voted_and_was_destroyed_is_in_no_configuration_in_sync():
    cluster = start_flight()
    destroyed = cluster.placement.members[0][1]
    cluster.replace_disk(destroyed)
    cluster.run_for(15)
    for replica in cluster.replicas.values():
        replica.is_landed = True
    messages = record_messages(cluster)
    assert cluster.run_until(cluster.is_healthy, 10) <= 2
    configurations = [m.configuration for _, m in messages if isinstance(m, Append)]
    assert not any(destroyed in each.in_sync for each in configurations if each)


@pytest.mark.parametrize("restarted", [1, 2, 8])
def test_restart_after_the_early_votes_wakes_no_shard(restarted):
    cluster = start_flight()
    cluster.crash_replica(restarted)
    cluster.start_replica(restarted)
    messages = record_messages(cluster)
    cluster.run_for(10)
    assert not messages
    writer = Writer(cluster)
    cluster.run_until(lambda: writer.acknowledged_s, 6)


def test_first_leader_with_its_launch_disk_gets_no_second_vote_of_the_first_term():
    cluster = Cluster(create_plan(replica_count=9))
    image = cluster.replicas[FIRST_LEADER].disk.create_image()
    cluster.replicas[FIRST_LEADER].is_landed = False
    cluster.start_all().run_for(10)
    cluster.replicas[FIRST_LEADER].is_landed = True
    cluster.run_until(cluster.is_healed, 5)
    Client(cluster).write_versions(2)
    cluster.replace_disk(FIRST_LEADER, image)
    cluster.replicas[FIRST_LEADER].is_landed = False
    messages = []
    cluster.filter_message = lambda _, to, message: (
        messages.append((to, message)) or to != FIRST_LEADER or isinstance(message, Vote)
    )
    cluster.start_replica(FIRST_LEADER)
    cluster.run_for(10)
    assert any(isinstance(m, VoteRequest) and m.is_early for _, m in messages)
    assert not any(isinstance(m, Vote) and m.term == 1 for _, m in messages)
    cluster.filter_message = lambda *_: True
    cluster.run_until(cluster.is_healed, 30)
    assert cluster.replicas[cluster.find_leader()].service.get_tile_version(0) == 2
