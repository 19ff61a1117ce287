"""Where replicas share computers, the loss of one takes neither a delta nor a quorum."""

import pytest
from msgspec.structs import replace

from testbed.replication import search
from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import Cluster
from testbed.replication.fakes import create_plan
from testbed.replication.hosts import check_hosts, create_cluster, create_hosted_plan, list_nodes
from tilemesh.protocol.messages import Status
from tilemesh.replication.wire import decode_message
from tilemesh.runtime.deployment.host_assignment import assign_hosts, list_host_warnings


def move_host_to_tile(cluster, host):
    """Make the replicas of `host` the nearest ones, on different floors.

    Any two of three replicas must be far enough apart for acknowledgements.
    """
    spacing_m = 6.0 if len(cluster.replicas) == 3 else 3.0
    for index, node_id in enumerate(sorted(cluster.replicas, key=cluster.plan.get_host)):
        x = 1.0 if cluster.plan.get_host(node_id) == host else 100.0
        cluster.replicas[node_id].position = x, 0.0, spacing_m * (index % 4)


def wait_for_acknowledgement(cluster, writer):
    count = len(writer.acknowledged_s)
    cluster.run_until(lambda: len(writer.acknowledged_s) > count + 1, 70)


@pytest.mark.parametrize(
    ("replica_count", "host_count"), [(3, 3), (3, 4), (4, 3), (5, 3), (7, 3), (12, 3), (24, 4)]
)
def test_writes_outlast_the_loss_of_each_host_in_turn(replica_count, host_count):
    cluster = create_cluster(
        create_hosted_plan(replica_count, host_count, placement="across_floors")
    ).start_all()
    writer = Writer(cluster, think_s=3.0)
    for host in [*range(host_count), 0]:
        move_host_to_tile(cluster, host)
        cluster.run_for(70)
        for node_id in list_nodes(cluster, host):
            cluster.replace_disk(node_id)
        wait_for_acknowledgement(cluster, writer)
        cluster.run_for(30)
        cluster.start_all()


@pytest.mark.parametrize("replica_count", [5, 6, 7, 9, 12])
@pytest.mark.parametrize("host", range(3))
def test_shard_starts_without_one_of_three_hosts(replica_count, host):
    cluster = create_cluster(create_hosted_plan(replica_count, 3))
    for node_id in cluster.nodes.keys() - list_nodes(cluster, host):
        cluster.start_replica(node_id)
    wait_for_acknowledgement(cluster, Writer(cluster))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a launch counts as a restart, so the first election needs three of four voters",
)
def test_three_replicas_on_three_hosts_start_without_the_tablets_host():
    test_shard_starts_without_one_of_three_hosts(replica_count=3, host=0)


@pytest.mark.parametrize("seed", range(20))
def test_random_faults_cause_no_acknowledgement_on_one_host(seed, monkeypatch):
    def create_search_plan(*arguments):
        plan = create_plan(*arguments)
        return replace(plan, node_hosts=tuple(assign_hosts(plan, 2 + seed % 2)))

    monkeypatch.setattr(search, "create_plan", create_search_plan)
    fault_search = search.SEARCH_TYPES[seed % 5](4 * seed)  # Any disks may be lost.
    cluster, transmit = fault_search.cluster, fault_search.cluster.transmit

    def check_and_transmit(source, destination, payload):
        check_hosts(cluster, decode_message(payload))
        transmit(source, destination, payload)

    cluster.transmit = check_and_transmit
    fault_search.run()


@pytest.mark.parametrize("replica_count", [3, 4, 6, 12])
@pytest.mark.parametrize("host", range(2))
def test_last_host_acknowledges_nothing_until_the_other_returns(replica_count, host):
    cluster = create_cluster(create_hosted_plan(replica_count, 2)).start_all()
    writer = Writer(cluster, think_s=3.0)
    wait_for_acknowledgement(cluster, writer)
    for node_id in list_nodes(cluster, host):
        cluster.crash_replica(node_id)
        cluster.run_for(30)
    cluster.run_for(60)
    cluster.start_all()
    wait_for_acknowledgement(cluster, writer)


def test_recovery_lets_the_last_host_write_alone():
    cluster = Cluster(create_hosted_plan(6, 2)).start_all()
    cluster.run_until(cluster.is_healed, 60)
    client, leader = Client(cluster), cluster.find_leader()
    client.write_versions(1)
    for node_id in list_nodes(cluster, 1 - cluster.plan.get_host(leader)):
        cluster.replace_disk(node_id)
    cluster.run_for(60)
    cluster.get_group(leader).force_leadership(cluster.now)
    cluster.run_until(cluster.find_leader, 60)
    version = client.write_delta(50, base_version=1).version  # A recovery makes scouts rebase.
    assert client.write_delta(51, version).status == Status.APPLIED


@pytest.mark.parametrize("replica_count", [3, 4, 5, 6, 7, 8, 9, 12, 20, 48])
def test_plan_warns_only_of_too_few_hosts(replica_count):
    warnings = {
        host_count: " ".join(list_host_warnings(create_hosted_plan(replica_count, host_count, 48)))
        for host_count in range(1, 7)
    }
    assert "loses the map" in warnings.pop(1)
    assert "failure stops their writes" in warnings.pop(2)
    if replica_count < 5:
        assert "before their first election" in warnings.pop(3)
    assert set(warnings.values()) == {""}
