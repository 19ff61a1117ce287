import pytest

from testbed.replication.clients import Client, Writer, create_read
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Redirect
from tilemesh.replication.raft.messages import Append
from tilemesh.replication.raft.reconfiguration import Target


def list_members(cluster):
    return cluster.list_infos()[cluster.find_leader()].members


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_destroyed_member_is_replaced_within_30_s_under_load(role):
    cluster = start_cluster(replica_count=5, loss=0.1)
    for _ in range(5):
        Writer(cluster, padding_bytes=300)
    cluster.run_until(lambda: len(cluster.merges) > 100 and cluster.is_healthy(), 130)
    destroyed = cluster.find_leader() if role == "leader" else cluster.list_followers()[0]
    cluster.replace_disk(destroyed)
    cluster.run_until(cluster.is_healthy, 30)
    version = len(cluster.merges)
    cluster.run_for(10)
    assert destroyed not in list_members(cluster)
    for member in list_members(cluster):
        assert cluster.replicas[member].service.get_tile_version(0) >= version > 100


@pytest.mark.parametrize("fault", ["destroy", "crash"])
def test_copy_finishes_when_the_catch_up_class_gets_no_air_time(fault):
    cluster = start_cluster(replica_count=4)
    for _ in range(5):
        Writer(cluster, padding_bytes=100)
    cluster.run_for(30)
    cluster.replicas[cluster.find_leader()].mesh.starved_class = TrafficClass.CATCH_UP
    cluster.crash_replica(cluster.list_followers()[0])
    if fault == "crash":
        cluster.run_for(30)
        cluster.start_all()
    cluster.run_until(cluster.is_healthy, 120 if fault == "destroy" else 40)


def test_member_wiped_right_after_a_swap_recovers():
    cluster = start_cluster(replica_count=4)
    Client(cluster).write_versions(3)
    absent, wiped = cluster.list_followers()
    cluster.crash_replica(absent)
    cluster.run_until(lambda: absent not in cluster.list_infos()[wiped].members, 100, step_s=0.005)
    cluster.replace_disk(wiped)
    cluster.start_all().run_until(cluster.is_healthy, 20)


def test_deposed_leader_does_not_end_a_learners_recovery():
    cluster = start_cluster(replica_count=4)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    (learner,) = set(cluster.replicas) - {leader, *followers}
    for follower in followers:
        cluster.isolate_replica(follower)
    cluster.replace_disk(learner)
    cluster.start_replica(learner)
    cluster.get_group(leader).reconfigurer.set_target(Target((leader, learner), ()))
    cluster.run_for(10)
    shard = cluster.replicas[learner].service._shards[0]
    assert shard.log.last_index == 1
    assert shard.log.record.has_lost_state
    assert not shard.is_readable
    assert not shard.group.is_connected(cluster.now)


def test_new_member_stores_and_applies_a_long_log_under_load():
    cluster = start_cluster(replica_count=4, max_base_age=16)
    (learner,) = set(cluster.replicas) - set(cluster.placement.members[0])
    for _ in range(10):
        Writer(cluster, think_s=0.1, padding_bytes=100)
    cluster.run_until(lambda: len(cluster.merges) > 600, 200)
    cluster.replace_disk(cluster.list_followers()[0])
    shards = cluster.replicas[learner].service._shards
    cluster.run_until(lambda: 0 in shards and shards[0].log.last_index > 500, 70, step_s=0.01)
    cluster.run_until(cluster.is_healthy, 70)
    version = len(cluster.merges)
    cluster.run_until(lambda: cluster.replicas[learner].service.get_tile_version(0) >= version, 30)


def test_short_crash_causes_no_copy():
    cluster = start_cluster(replica_count=4)
    Client(cluster).write_versions(5)
    cluster.crash_replica(cluster.find_leader())
    cluster.run_for(10)
    cluster.start_all().run_for(60)
    assert cluster.is_healed()
    assert cluster.get_group(4).log.last_index == 0


def test_next_candidate_is_tried_when_the_best_is_dead():
    cluster = start_cluster(replica_count=5)
    cluster.replace_disk(cluster.list_followers()[0])
    candidates = []

    def destroy_first_candidate(_, destination, message):
        is_new = destination not in (*cluster.placement.members[0], *candidates)
        if isinstance(message, Append) and message.entries and is_new:
            candidates.append(destination)
            if len(candidates) == 1:
                cluster.replace_disk(destination)
        return True

    cluster.filter_message = destroy_first_candidate
    cluster.run_until(cluster.is_healthy, 120)
    assert candidates[1] in list_members(cluster)


def test_copy_resumes_after_the_learners_crash():
    cluster = start_cluster(replica_count=4, delay_s=(0.2, 0.3))
    (learner,) = set(cluster.replicas) - set(cluster.placement.members[0])
    writers = [Writer(cluster, padding_bytes=1500) for _ in range(3)]
    cluster.run_until(lambda: len(cluster.merges) > 100, 200)
    for writer in writers:
        writer.is_stopped = True
    cluster.replace_disk(cluster.list_followers()[0])
    shards = cluster.replicas[learner].service._shards
    cluster.run_until(lambda: 0 in shards and shards[0].log.record.applied_index > 50, 100)
    assert shards[0].log.last_index < 90
    cluster.crash_replica(learner)
    cluster.start_replica(learner)
    cluster.run_until(cluster.is_healthy, 100)
    assert 0 < cluster.get_status(learner)["applied"] < len(cluster.merges) - 45


@pytest.mark.parametrize("fault", ["crash", "wipe", "partition"])
def test_replaced_member_that_returns_redirects(fault):
    cluster = start_cluster(replica_count=4)
    client, old_member = Client(cluster), cluster.list_followers()[0]
    {
        "crash": cluster.crash_replica,
        "wipe": cluster.replace_disk,
        "partition": cluster.isolate_replica,
    }[fault](old_member)
    cluster.run_for(100)
    cluster.cut_links.clear()
    cluster.start_all().run_for(10)
    (answer,) = client.send_request(old_member, create_read())
    assert isinstance(answer, Redirect)
    assert answer.members == list_members(cluster)
    assert old_member not in cluster.list_infos()
    assert cluster.sum_counter("elections") == 1


def test_member_that_is_replaced_while_it_hears_the_leader_stops_serving():
    cluster = start_cluster(replica_count=4, tile_count=4)
    old_member = cluster.list_followers()[0]
    cluster.cut_links |= {(old_member, replica) for replica in cluster.replicas}
    cluster.run_for(100)
    cluster.cut_links.clear()
    cluster.run_until(lambda: old_member not in cluster.list_infos(), 20)


@pytest.mark.parametrize("seed", range(4))
def test_member_is_replaced_although_the_overload_follows_the_leader(seed):
    cluster = start_cluster(replica_count=4, max_base_age=16, seed=seed)
    for _ in range(5):
        Writer(cluster, priority=32)
    cluster.run_for(5)
    cluster.replace_disk(cluster.list_followers()[0])

    def move_load_and_check_health():
        for node_id, replica in cluster.replicas.items():
            replica.mesh.load = 0.95 if node_id == cluster.find_leader() else 0.4
        return cluster.is_healthy()

    cluster.run_until(move_load_and_check_health, 30)
    cluster.run_until(lambda: move_load_and_check_health() and cluster.sum_counter("transfers"), 30)
