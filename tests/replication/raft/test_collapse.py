"""A shard in a tower whose floors lose all their replicas."""

from collections import Counter

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import Cluster
from testbed.replication.fakes import FakeMesh, create_plan
from testbed.replication.writers import record_holders, wait_for_acknowledgement
from tilemesh.replication.raft.messages import Append, Probe, VoteRequest

FLOOR_COUNT = 9
EXCEEDS_MARGIN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a height error of over 0.1 m names the wrong floor"
)


def start_tower(seed):
    """Two replicas land on each floor. The only tile is on floor 0."""
    cluster = Cluster(create_plan(2 * FLOOR_COUNT, placement="across_floors"), seed=seed)
    cluster.land_replicas([(x, 2.0, 3.0 * floor) for floor in range(FLOOR_COUNT) for x in (2, 10)])
    writer = Writer(cluster.start_all())
    cluster.run_for(40)
    return cluster, writer


def get_floor(cluster, node_id):
    return cluster.plan.get_floor(cluster.replicas[node_id].position[2])


def list_witness_ids(cluster):
    configuration = cluster.get_configuration()
    return [n for n in configuration.list_voter_ids() if n not in configuration.members]


@pytest.mark.parametrize("first_floor", range(5))
def test_shard_outlasts_a_collapse_one_more_loss_and_a_restart(first_floor):
    cluster, writer = start_tower(seed=first_floor)
    floors = first_floor, first_floor + 1
    lost_ids = [n for n in cluster.replicas if get_floor(cluster, n) in floors]
    lost_id, restarted_id, *_ = (n for n in list_witness_ids(cluster) if n not in lost_ids)
    for node_id in (*lost_ids, lost_id, restarted_id):
        cluster.crash_replica(node_id)
    cluster.start_replica(restarted_id)
    cluster.run_until(cluster.is_healed, 60)
    wait_for_acknowledgement(cluster, writer)


@pytest.mark.parametrize("seed", range(3))
def test_witnesses_that_are_lost_with_a_member_are_replaced_within_15_s(seed, monkeypatch):
    monkeypatch.setattr(FakeMesh, "get_contention", lambda _: 1.0)
    cluster, _ = start_tower(seed)
    cluster.delay_s = 0.3, 1.2
    cluster.run_for(65)
    lost_ids = {cluster.list_followers()[0], *list_witness_ids(cluster)[:2]}
    log = cluster.get_group(cluster.find_leader()).log
    for node_id in lost_ids:
        cluster.crash_replica(node_id)
    cluster.run_until(lambda: lost_ids.isdisjoint(log.configuration.list_voter_ids()), 15)


def test_voters_without_a_route_are_asked_rarely_and_at_once_when_it_returns():
    cluster, writer = start_tower(seed=1)
    members, request_counts = cluster.get_configuration().members, Counter()
    cluster.crash_replica(members[0])
    cluster.cut_links = cluster.list_boundary_links(set(members))
    cluster.run_for(30)

    def count_request(source, destination, message):
        if isinstance(message, Append | Probe | VoteRequest) and destination not in members[1:]:
            request_counts[source, destination] += source in members
        return True

    cluster.filter_message = count_request
    cluster.run_for(60)
    assert 0 < max(request_counts.values()) <= 4
    cluster.cut_links = set()
    cluster.run_until(cluster.find_leader, 15)
    wait_for_acknowledgement(cluster, writer)


def test_unwritten_shard_that_is_led_from_a_distant_floor_moves_to_the_nearest_replica():
    cluster = Cluster(create_plan(9, placement="across_floors"))
    cluster.land_replicas([(30.0, 2.0, 3.0 * floor) for floor in range(8, -1, -1)])
    cluster.start_all().run_until(lambda: cluster.find_leader() == 9, 40)


def test_settled_voters_do_not_change_for_a_nearer_extra_witness():
    cluster, _ = start_tower(seed=1)
    configuration = cluster.get_configuration()
    assert len(configuration.voters) == 10
    farthest_id = max(list_witness_ids(cluster), key=lambda node_id: get_floor(cluster, node_id))
    cluster.replicas[farthest_id].position = 300.0, *cluster.replicas[farthest_id].position[1:]
    cluster.run_for(40)
    assert cluster.get_configuration() == configuration


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its disk may be old")
def test_shard_outlasts_a_restart_of_its_last_member_during_the_repair():
    cluster, writer = start_tower(seed=1)
    *lost_ids, last_id = cluster.get_configuration().members
    for node_id in lost_ids:
        cluster.crash_replica(node_id)
    cluster.run_for(2)
    cluster.crash_replica(last_id)
    cluster.start_replica(last_id)
    wait_for_acknowledgement(cluster, writer, timeout_s=90)


@pytest.mark.parametrize("sagging_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize(
    ("error_m", "other_floors"),
    [(-0.03, (2, 3)), (0.03, (0, 1)), pytest.param(-0.2, (2, 3), marks=EXCEEDS_MARGIN)],
)
def test_copy_on_a_sagging_slab_does_not_count_as_spread(sagging_index, error_m, other_floors):
    """It rests at 6 m, and its estimate names the floor that is two away from the farthest copy."""
    cluster = Cluster(create_plan(4, placement="across_floors"), has_tablet=False)
    other_ids = list(cluster.placement.members[0])
    heights_m = {other_ids.pop(sagging_index): 6 + error_m}
    heights_m |= {n: 3 * floor + 0.31 for n, floor in zip(other_ids, other_floors, strict=True)}
    (spare_id,) = cluster.replicas.keys() - heights_m.keys()
    cluster.land_replicas([(2.0, 2.0, heights_m.get(n, 15.31)) for n in cluster.replicas])
    holders, writer = record_holders(cluster), Writer(cluster.start_all())
    cluster.run_until(lambda: len(writer.acknowledged_s) > 5, 60)
    cluster.run_for(60)
    assert all(spare_id in holder_ids for holder_ids in holders)
    assert writer.acknowledged_s[-1] > cluster.now - 5
