"""On a saturated channel, a shard repairs real losses but does not react to delays."""

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import Cluster
from testbed.replication.fakes import FakeMesh, create_plan


def start_saturated_tower(monkeypatch, seed):
    cluster = Cluster(create_plan(18, placement="across_floors"), seed=seed)
    cluster.land_replicas([(x, 2.0, 3.0 * floor) for floor in range(9) for x in (2, 10)])
    Writer(cluster.start_all())
    cluster.run_for(60)
    monkeypatch.setattr(FakeMesh, "get_saturation", lambda _: 10.0)
    monkeypatch.setattr(FakeMesh, "get_retry_factor", lambda _: 12.0)
    return cluster


@pytest.mark.parametrize("seed", range(2))
def test_member_whose_link_starves_for_10_s_stays(monkeypatch, seed):
    cluster = start_saturated_tower(monkeypatch, seed)
    configuration, member = cluster.get_configuration(), cluster.list_followers()[0]
    cluster.isolate_replica(member)
    cluster.run_for(10)
    cluster.cut_links.clear()
    cluster.run_for(30)
    assert cluster.get_configuration() == configuration


def test_destroyed_member_and_witness_are_replaced(monkeypatch):
    cluster = start_saturated_tower(monkeypatch, 1)
    configuration = cluster.get_configuration()
    witness = min(set(configuration.list_voter_ids()) - {0, *configuration.members})
    log = cluster.get_group(cluster.find_leader()).log
    for node_id in cluster.list_followers()[0], witness:
        cluster.crash_replica(node_id)
        cluster.run_until(lambda n=node_id: n not in log.configuration.list_voter_ids(), 150)


def test_distant_witnesses_are_replaced_late(monkeypatch):
    cluster = start_saturated_tower(monkeypatch, 1)
    configuration = cluster.get_configuration()
    for node_id in set(configuration.list_voter_ids()) - {0, *configuration.members}:
        cluster.replicas[node_id].position = (400.0, *cluster.replicas[node_id].position[1:])
    cluster.run_for(120)
    assert cluster.get_configuration() == configuration
    cluster.run_until(lambda: cluster.get_configuration() != configuration, 240)
