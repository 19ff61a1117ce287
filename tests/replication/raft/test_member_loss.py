"""Two of a shard's three members fail at once."""

import itertools

import pytest

from testbed.replication.clients import Client, Writer, create_read, create_submit
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.messages import Outcome, Redirect, Status

MEMBER_PAIRS = list(itertools.permutations((1, 2, 3), 2))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("pair", MEMBER_PAIRS)
@pytest.mark.parametrize(("replica_count", "is_distant"), [(5, False), (9, True)])
def test_three_copies_serve_again_within_30_s(replica_count, is_distant, pair, is_restarted):
    cluster = start_cluster(replica_count, delay_s=(0.03, 0.3))
    cluster.distant_ids = set(pair if is_distant else ())
    writers = [Writer(cluster) for _ in range(3)]
    cluster.run_for(15)
    fault_s = cluster.now
    cluster.replace_disk(pair[0])
    cluster.crash_replica(pair[1])
    if is_restarted:
        cluster.schedule(3, cluster.start_replica, pair[1])
    cluster.run_for(30)
    assert cluster.is_healthy()
    assert any(writer.acknowledged_s[-1] > fault_s + 1 for writer in writers)


@pytest.mark.parametrize("pair", [(1, 2), (2, 3)])
def test_two_members_that_were_only_cut_off_acknowledge_nothing_meanwhile(pair):
    cluster = start_cluster(replica_count=5)
    client = Client(cluster)
    cluster.cut_links = cluster.list_boundary_links(pair)
    submit = create_submit(client.node_id, 99)
    answers = client.send_request(pair[0], submit, wait_s=30)
    assert Outcome(submit.delta_id, Status.APPLIED, 1) not in answers
    client.write_versions(2)
    cluster.cut_links.clear()
    cluster.run_until(lambda: len(cluster.get_configuration().voters) == 5, 30)
    assert client.write_delta(99, base_version=2).version == 3


def test_any_three_voters_can_be_lost_again_and_again():
    cluster = start_cluster(replica_count=16)
    client = Client(cluster)
    for version in range(4):
        configuration = cluster.get_configuration()
        witness = max(set(configuration.list_voter_ids()) - set(configuration.members))
        for node_id in (*configuration.members[:2], witness):
            cluster.replace_disk(node_id)
        cluster.run_until(cluster.is_healed, 30)
        assert client.write_delta(version, version).version == version + 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_survivor_without_a_quorum_serves_reads_unless_it_has_restarted(
    cluster, client, is_restarted
):
    client.write_versions(2)
    survivor = cluster.find_leader()
    for follower in cluster.list_followers():
        cluster.replace_disk(follower)
    if is_restarted:
        cluster.crash_replica(survivor)
        cluster.start_replica(survivor)
    cluster.run_for(60)
    (answer,) = client.send_request(survivor, create_read())
    assert isinstance(answer, Redirect) if is_restarted else answer.view.version == 2
    assert isinstance(client.send_request(survivor, create_read(min_index=None))[0], Redirect)
