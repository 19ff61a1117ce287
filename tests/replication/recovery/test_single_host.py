"""A shard that waits for a second host keeps its leader, but needs the operator's recovery."""

import pytest

from testbed.replication.clients import Client
from testbed.replication.cluster import Cluster
from testbed.replication.hosts import create_hosted_plan, list_nodes
from testbed.replication.recoveries import recover_shard
from tilemesh.protocol.messages import Status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.sharding.diagnosis import diagnose_shard
from tilemesh.replication.wire import ForceRecovery


def list_reports(cluster):
    services = filter(None, (replica.service for replica in cluster.replicas.values()))
    return [service._shards[0].create_report() for service in services if 0 in service._shards]


def detect_stall(cluster):
    """Return the verdicts of the tablet's survey and of `tilemesh recover`."""
    databases = {n: node.disk.database for n, node in cluster.nodes.items() if node.service}
    has_leader = any(report.has_leader for report in list_reports(cluster))
    return not has_leader, diagnose_shard(cluster.plan, 0, databases).is_stalled


@pytest.mark.parametrize("uses_tablet", [True, False])
@pytest.mark.parametrize(("replica_count", "host_count"), [(4, 2), (6, 2), (6, 3)])
def test_last_host_is_offered_a_recovery(replica_count, host_count, uses_tablet):
    cluster = Cluster(create_hosted_plan(replica_count, host_count), has_tablet=True).start_all()
    cluster.run_until(cluster.is_healed, 60)
    client = Client(cluster)
    client.write_versions(1)
    for host in range(1, host_count):
        assert detect_stall(cluster) == (False, False)
        for node_id in list_nodes(cluster, host):
            cluster.replace_disk(node_id)
        cluster.run_for(90)
    assert detect_stall(cluster) == (True, True)
    if uses_tablet:
        report = max(list_reports(cluster), key=lambda report: report.log_end)
        cluster.send_message(TABLET_ID, report.sender.node_id, ForceRecovery(report))
    else:
        recover_shard(cluster, gone=cluster.replicas.keys() - list_nodes(cluster, 0))
    cluster.run_for(60)
    assert detect_stall(cluster) == (False, False)
    version = client.write_delta(50, base_version=1).version
    assert client.write_delta(51, version).status == Status.APPLIED
