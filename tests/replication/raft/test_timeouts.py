"""How soon a loss is noticed, and how consensus behaves while replies are slow."""

from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import start_cluster
from tilemesh.replication.raft.messages import Append, AppendReply, TransferLeadership
from tilemesh.replication.wire import encode_message


def congest_radios(cluster):
    for replica in cluster.replicas.values():
        replica.mesh.load = 0.8


def test_survivor_that_is_no_neighbour_learns_of_its_leaders_loss_from_another_shard():
    cluster = start_cluster(replica_count=5, tile_count=5, has_tablet=True)
    leader, (follower, survivor) = cluster.find_leader(4), cluster.list_followers(4)
    cluster.distant_ids = {survivor}
    for _ in range(10):
        Writer(cluster)
    cluster.run_for(30)
    assert cluster.get_configuration(4).members == (leader, follower, survivor)
    cluster.replace_disk(leader)
    cluster.replace_disk(follower)
    cluster.run_until(lambda: cluster.get_group(survivor, 4).leader, 10)


def test_false_report_of_a_distant_leader_causes_no_election():
    cluster = start_cluster(replica_count=5, delay_s=(1.5, 2.0))
    leader = cluster.find_leader()
    cluster.distant_ids = {leader}
    Writer(cluster, timeout_s=10)
    cluster.run_for(60)
    election_count = cluster.sum_counter("elections")
    for _ in range(6):
        for follower in cluster.list_followers():
            cluster.replicas[follower].service._context.detector.record_report(cluster.now, leader)
        cluster.run_for(10)
    assert (cluster.find_leader(), cluster.sum_counter("elections")) == (leader, election_count)


def test_congested_leader_backs_off_and_keeps_a_member_whose_replies_are_lost():
    cluster = start_cluster(replica_count=5)
    congest_radios(cluster)
    configuration, (member, _) = cluster.get_configuration(), cluster.list_followers()
    append_times_s = []

    def drop_replies(source, destination, message):
        if isinstance(message, Append) and destination == member:
            append_times_s.append(cluster.now)
        return not (isinstance(message, AppendReply) and source == member)

    cluster.filter_message = drop_replies
    writer = Writer(cluster)
    cluster.run_for(50)
    assert len(append_times_s) <= 12
    cluster.filter_message = lambda *_: True
    cluster.run_until(lambda: writer.acknowledged_s, 15)
    assert cluster.get_configuration() == configuration


def test_leader_is_replaced_at_once_if_clients_wait():
    cluster = start_cluster(replica_count=5)
    for _ in range(5):
        Writer(cluster)
    cluster.run_for(30)
    leader = cluster.find_leader()
    cluster.replace_disk(leader)
    cluster.run_until(cluster.find_leader, 10)


def test_repaired_shard_serves_for_some_seconds_before_it_transfers_its_leadership():
    cluster = start_cluster(replica_count=5)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    Client(cluster).write_versions(5)
    cluster.land_replicas([(2, 2 if n > 3 else 30, 1) for n in cluster.replicas])
    transfer_times_s = []

    def record_transfer(source, destination, message):
        if isinstance(message, TransferLeadership):
            transfer_times_s.append(cluster.now)
        return True

    cluster.filter_message, cluster.delay_s = record_transfer, (0.5, 0.6)
    cluster.replace_disk(leader)
    cluster.replace_disk(followers[0])
    cluster.run_until(cluster.find_leader, 40)
    repaired_s = cluster.now
    cluster.run_until(lambda: transfer_times_s, 30)
    assert transfer_times_s[0] - repaired_s > 5


def test_copy_completes_over_a_path_that_loses_every_large_batch():
    cluster = start_cluster(replica_count=4, max_base_age=16)
    writer = Writer(cluster, think_s=0.1, padding_bytes=200)
    cluster.run_until(lambda: len(cluster.merges) > 40, 100)
    writer.is_stopped = True
    cluster.filter_message = lambda _, __, message: len(encode_message(message)) < 1000
    cluster.replace_disk(cluster.list_followers()[0])
    cluster.run_until(lambda: not cluster.is_healthy(), 20)
    cluster.run_until(cluster.is_healthy, 120)
