import pytest

from testbed.replication.clients import Client, Writer, create_submit
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.fakes import create_plan
from testbed.replication.mutations import (
    FORGETFUL_TABLET_MUTATION,
    FORMER_VOTER_MUTATION,
    ONE_OLD_DISK_MUTATION,
)
from tilemesh.protocol.messages import Redirect, Status
from tilemesh.protocol.mission import TABLET_ID


def list_versions(cluster):
    return [r.service.get_tile_version(0) for r in cluster.replicas.values() if r.service]


def start_flying_cluster(replica_count):
    cluster = Cluster(create_plan(replica_count, placement="across_floors"))
    for replica in cluster.replicas.values():
        replica.position, replica.is_landed = (0.0, 0.0, 3.0 * (replica.node_id % 3)), False
    return cluster.start_all()


@pytest.mark.parametrize("replica_count", [3, 9])
def test_shard_only_votes_in_flight_and_serves_within_a_second_of_landing(replica_count):
    cluster = start_flying_cluster(replica_count)
    cluster.run_for(29.9)
    other_count = len(cluster.placement.create_configuration(0).voters) - 1
    assert cluster.message_counts == {"VoteRequest": other_count, "Vote": other_count}
    cluster.replicas[1].is_landed = True
    assert cluster.run_until(cluster.is_healthy, 5) <= 1.1
    assert cluster.find_leader() == 1
    assert cluster.message_counts["VoteRequest"] == other_count


@pytest.mark.parametrize("destroyed_ids", [[], [1], [1, 2, 3]])
def test_first_write_wakes_a_shard_in_flight_even_without_its_members(destroyed_ids):
    cluster = start_flying_cluster(12)
    cluster.run_for(10)
    for node_id in destroyed_ids:
        cluster.replace_disk(node_id)
    cluster.run_for(25)
    writer = Writer(cluster)
    cluster.run_until(lambda: writer.acknowledged_s, 30 if destroyed_ids else 4)


def test_dormant_shard_replaces_voters_before_it_loses_its_quorum():
    cluster = start_flying_cluster(16)
    for node_id in cluster.placement.witnesses[0]:
        cluster.replace_disk(node_id)
        cluster.run_for(20)
    cluster.run_until(cluster.is_healed, 20)


def test_first_leader_serves_within_a_second_of_the_start():
    cluster = Cluster(create_plan(replica_count=9)).start_all()
    assert cluster.run_until(cluster.is_healed, 5) <= 1
    assert cluster.find_leader() == cluster.placement.members[0][0]
    assert cluster.sum_counter("configurations") == 1


@pytest.mark.parametrize(
    ("replica_count", "destroyed_ids"), [(4, [1]), (4, [2]), (5, [3]), (6, [1, 2]), (9, [2, 3])]
)
def test_members_destroyed_before_the_first_contact_are_replaced(replica_count, destroyed_ids):
    cluster = Cluster(create_plan(replica_count))
    for node_id in cluster.replicas.keys() - destroyed_ids:
        cluster.start_replica(node_id)
    cluster.run_until(cluster.is_healthy, 30)
    assert Client(cluster).write_delta(1).status == Status.APPLIED


def test_launch_image_starts_no_second_group_with_those_that_missed_the_first():
    cluster = Cluster(create_plan(replica_count=5))
    launch_image = cluster.replicas[3].disk.create_image()
    for node_id in (1, 2, 3, 4):
        cluster.start_replica(node_id)
    cluster.run_until(cluster.is_healthy, 10)
    Client(cluster).write_versions(1)
    cluster.isolate_replica(1)
    cluster.isolate_replica(2)
    cluster.replace_disk(3, launch_image)
    cluster.replace_disk(4)
    cluster.start_all().run_for(60)
    assert cluster.get_group(3).log.term == 0


@pytest.mark.parametrize("seed", range(5))
def test_shard_acknowledges_within_10_s_of_its_leaders_crash(seed):
    cluster = start_cluster(seed=seed, delay_s=(0.03, 0.3))
    writers = [Writer(cluster) for _ in range(4)]
    cluster.run_for(10)
    cluster.crash_replica(cluster.find_leader())
    cluster.run_for(1)
    count = sum(len(writer.acknowledged_s) for writer in writers)
    cluster.run_until(lambda: sum(len(writer.acknowledged_s) for writer in writers) > count, 9)


def test_loss_and_delay_alone_cause_no_replacement():
    cluster = start_cluster(replica_count=4, loss=0.3, delay_s=(0.03, 1.0))
    Writer(cluster)
    cluster.run_for(600)
    assert cluster.sum_counter("replacements") == 0


def test_isolated_follower_does_not_depose_the_leader_when_it_returns(cluster):
    cluster.isolate_replica(cluster.list_followers()[0])
    cluster.run_for(40)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 10)
    assert cluster.sum_counter("elections") == 1


def test_member_that_alone_cannot_hear_the_leader_is_replaced_and_deposes_nobody():
    cluster = start_cluster(replica_count=9, delay_s=(0.02, 0.05))
    for _ in range(3):
        Writer(cluster)
    cluster.run_for(5)
    cluster.cut_links |= {(1, 2), (2, 1)}
    cluster.run_until(lambda: cluster.is_healthy() and 2 not in cluster.list_followers(), 20)
    assert cluster.sum_counter("elections") == 1


def test_leader_that_hears_nothing_is_replaced(cluster):
    old_leader = cluster.find_leader()
    cluster.cut_links |= {(replica, old_leader) for replica in cluster.replicas}
    cluster.run_until(lambda: cluster.find_leader() not in (None, old_leader), 25)


@pytest.mark.parametrize("wiped_count", [0, 1])
def test_whole_shard_restarts_after_a_power_cut(cluster, client, wiped_count):
    client.write_versions(3)
    leader = cluster.find_leader()
    for node_id in cluster.replicas:
        cluster.crash_replica(node_id)
    if wiped_count:
        cluster.replace_disk(leader)
    cluster.start_all().run_until(cluster.is_healthy, 10)
    assert list_versions(cluster) == [3] * 3


def test_wiped_replica_elects_no_member_that_lacks_an_acknowledged_delta(cluster, client):
    leader, (wiped, lagging) = cluster.find_leader(), cluster.list_followers()
    cluster.isolate_replica(lagging)
    client.write_versions(1)
    cluster.cut_links.clear()
    cluster.isolate_replica(leader)
    cluster.replace_disk(wiped)
    cluster.start_all().run_for(40)
    assert cluster.find_leader() is None
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 15)
    cluster.run_for(3)
    assert list_versions(cluster) == [1] * 3


def test_rolled_back_replica_does_not_help_the_leader_that_it_voted_out(cluster, client):
    old_leader, (first, second) = cluster.find_leader(), cluster.list_followers()
    images = {node_id: cluster.replicas[node_id].disk.create_image() for node_id in (first, second)}
    cluster.isolate_replica(old_leader)
    cluster.run_until(lambda: cluster.list_infos()[first].leader in (first, second), 8)
    new_leader = cluster.list_infos()[first].leader
    (outcome,) = client.send_request(new_leader, create_submit(client.node_id, 1))
    assert outcome.status == Status.APPLIED

    voter = first + second - new_leader
    cluster.cut_links.clear()
    cluster.isolate_replica(new_leader)
    cluster.replace_disk(voter, images[voter])
    cluster.start_all()
    assert cluster.list_infos()[old_leader].leader == old_leader
    assert client.send_request(old_leader, create_submit(client.node_id, 2), wait_s=20) == []


def test_two_empty_disks_stop_the_shard(cluster, client):
    client.write_versions(1)
    leader = cluster.find_leader()
    for follower in cluster.list_followers():
        cluster.replace_disk(follower)
    cluster.start_all().run_for(30)
    (answer,) = client.send_request(leader, create_submit(client.node_id, 5), wait_s=30)
    assert isinstance(answer, Redirect)
    assert cluster.find_leader() is None


def restart_tablet_beside_a_rollback():
    """The tablet is the only voter of the old leader's side that knows of its successor."""
    cluster = start_cluster(has_tablet=True)
    image = cluster.replicas[3].disk.create_image()
    cluster.isolate_replica(1)
    cluster.run_until(lambda: cluster.find_leader() == 2, 20)
    Client(cluster).write_versions(1)
    cluster.run_until(lambda: not cluster.get_group(1).leader, 90)
    cluster.cut_links.clear()
    cluster.isolate_replica(2)
    cluster.replace_disk(3, image)
    cluster.crash_replica(TABLET_ID)
    cluster.start_all().run_for(60)


def test_restarted_tablet_remembers_the_leader_that_it_elected(monkeypatch):
    restart_tablet_beside_a_rollback()
    monkeypatch.setattr(*FORGETFUL_TABLET_MUTATION)
    with pytest.raises(AssertionError, match="lacks a committed entry"):
        restart_tablet_beside_a_rollback()


def roll_back_former_voters():
    """Two former voters lose their tenure, and meet three that missed its end."""
    cluster = start_cluster(replica_count=15)
    images = {}

    def copy_disk_of_invitee(source, *_):
        if source in cluster.replicas.keys() - images:
            images[source] = cluster.replicas[source].disk.create_image()
        return True

    def replace_voters(node_ids):
        cluster.cut_links |= cluster.list_boundary_links(node_ids)
        cluster.run_for(40)
        assert cluster.is_healed()

    cluster.filter_message = copy_disk_of_invitee
    first_ids = set(cluster.get_configuration().list_voter_ids())
    stale_ids = {2, 3, min(first_ids - {1, 2, 3})}
    replace_voters(set(sorted(first_ids)[-2:]))
    former_voters = set(cluster.get_configuration().list_voter_ids()) - first_ids
    replace_voters(stale_ids)
    replace_voters(former_voters)
    Client(cluster).write_versions(1)
    for node_id in former_voters:
        cluster.replace_disk(node_id, images[node_id])
        cluster.start_replica(node_id)
    cluster.cut_links = cluster.list_boundary_links(stale_ids | former_voters)
    cluster.run_for(40)


def test_former_voters_with_old_disks_revive_no_old_configuration(monkeypatch):
    """The rule for two old disks would stop these two as well, but not a third."""
    monkeypatch.setattr(*ONE_OLD_DISK_MUTATION)
    roll_back_former_voters()
    monkeypatch.setattr(*FORMER_VOTER_MUTATION)
    with pytest.raises(AssertionError, match="lacks a committed entry"):
        roll_back_former_voters()
