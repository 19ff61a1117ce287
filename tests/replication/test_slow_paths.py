"""A shard whose witnesses answer only rarely still elects a leader and keeps it."""

import pytest

from tests.replication.clients import Writer
from tests.replication.cluster import Cluster
from tests.replication.fakes import FakeMesh, create_plan


@pytest.mark.parametrize(
    ("cost", "retry_factor"), [(12, 1), (1, 12)], ids=["long_path", "saturated_channel"]
)
@pytest.mark.parametrize("seed", range(8))
def test_shard_with_rarely_answering_witnesses_takes_writes(seed, cost, retry_factor, monkeypatch):
    cluster = Cluster(create_plan(8), seed=seed, has_tablet=False)
    members, estimate_cost = cluster.placement.members[0], FakeMesh.estimate_cost

    def is_distant(source, destination):
        is_replica = {source, destination} <= cluster.replicas.keys()
        return is_replica and (source in members) != (destination in members)

    def estimate_path_cost(mesh, node_id):
        return estimate_cost(mesh, node_id) * (cost if is_distant(mesh._node_id, node_id) else 1)

    def get_last_heard(mesh, node_id):
        return -1e9 if is_distant(mesh._node_id, node_id) else mesh.heard_s.get(node_id, -1e9)

    monkeypatch.setattr(FakeMesh, "estimate_cost", estimate_path_cost)
    monkeypatch.setattr(FakeMesh, "get_last_heard", get_last_heard)
    monkeypatch.setattr(FakeMesh, "get_retry_factor", lambda _: retry_factor)
    cluster.filter_message = lambda source, destination, _: (
        not is_distant(source, destination) or cluster.random.random() < 0.3
    )
    cluster.start_all()
    writer = Writer(cluster)
    cluster.run_until(lambda: writer.acknowledged_s, 1200, step_s=2)
