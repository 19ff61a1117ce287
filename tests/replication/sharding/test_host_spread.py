"""The preference for a third host does not undo the members' spread over floors."""

import pytest

from testbed.replication.clients import Writer
from testbed.replication.hosts import create_cluster, create_hosted_plan


@pytest.mark.parametrize("replica_count", [5, 7, 10])
@pytest.mark.parametrize("host", range(3))
def test_members_settle_if_only_one_replica_is_on_a_distant_floor(replica_count, host):
    cluster = create_cluster(create_hosted_plan(replica_count, 3, placement="across_floors"))
    distant_id = max(n for n in cluster.replicas if cluster.plan.get_host(n) == host)
    for node_id, replica in cluster.replicas.items():
        replica.position = 1.0, 0.0, 9.0 if node_id == distant_id else 3.0 * (node_id % 2)
    writer = Writer(cluster.start_all(), think_s=3.0)
    cluster.run_for(100)
    change_count = cluster.sum_counter("member_changes")
    acknowledged_count = len(writer.acknowledged_s)
    cluster.run_for(100)
    assert cluster.sum_counter("member_changes") - change_count == 0
    assert distant_id in cluster.get_configuration().in_sync
    assert len(writer.acknowledged_s) > acknowledged_count
