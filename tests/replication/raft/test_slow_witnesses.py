"""A shard whose witnesses answer only rarely still elects a leader and keeps it."""

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import Cluster
from testbed.replication.fakes import FakeMesh, create_plan


def start_distant_shard(monkeypatch, seed, cost, retry_factor, delivery_rate):
    """Only `delivery_rate` of the messages between members and witnesses arrive."""
    cluster = Cluster(create_plan(8), seed=seed, has_tablet=False)
    members, estimate_cost = cluster.placement.members[0], FakeMesh.estimate_cost

    def is_distant(source, destination):
        is_replica = {source, destination} <= cluster.replicas.keys()
        return is_replica and (source in members) != (destination in members)

    def estimate_path_cost(mesh, node_id):
        return estimate_cost(mesh, node_id) * (cost if is_distant(mesh._node_id, node_id) else 1)

    def get_last_heard(mesh, node_id):
        return -1e9 if is_distant(mesh._node_id, node_id) else mesh.received_at.get(node_id, -1e9)

    monkeypatch.setattr(FakeMesh, "estimate_cost", estimate_path_cost)
    monkeypatch.setattr(FakeMesh, "get_last_heard", get_last_heard)
    monkeypatch.setattr(FakeMesh, "get_retry_factor", lambda _: retry_factor)
    cluster.filter_message = lambda source, destination, _: (
        not is_distant(source, destination) or cluster.random.random() < delivery_rate
    )
    return cluster.start_all()


@pytest.mark.parametrize(
    ("cost", "retry_factor"), [(12, 1), (1, 12)], ids=["long_path", "saturated_channel"]
)
@pytest.mark.parametrize("seed", range(8))
def test_shard_with_rarely_answering_witnesses_takes_writes(seed, cost, retry_factor, monkeypatch):
    cluster = start_distant_shard(monkeypatch, seed, cost, retry_factor, 0.3)
    writer = Writer(cluster)
    cluster.run_until(lambda: writer.acknowledged_s, 1200, step_s=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first quorums need far witnesses")
def test_shard_behind_a_saturated_channel_serves_its_own_floor_within_20_minutes(monkeypatch):
    cluster = start_distant_shard(monkeypatch, 1, 12, 12, 0.05)
    writer, filter_message = Writer(cluster), cluster.filter_message
    nearest_ids = dict.fromkeys(cluster.clients, cluster.placement.members[0][0])
    cluster.filter_message = lambda source, destination, message: filter_message(
        nearest_ids.get(source, source), nearest_ids.get(destination, destination), message
    )
    cluster.run_until(lambda: writer.acknowledged_s, 1200, step_s=2)
