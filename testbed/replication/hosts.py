"""Clusters whose replicas share hosts."""

import itertools

from msgspec.structs import replace

from testbed.replication.cluster import Cluster
from testbed.replication.fakes import create_plan
from tilemesh.protocol.messages import Outcome, Status
from tilemesh.runtime.deployment.host_assignment import assign_hosts


def create_hosted_plan(replica_count, host_count, tile_count=1, placement="same_floor"):
    plan = create_plan(replica_count, tile_count, placement=placement)
    return replace(plan, node_hosts=tuple(assign_hosts(plan, host_count)))


def check_hosts(cluster, message):
    if isinstance(message, Outcome) and message.status == Status.APPLIED:
        copies = itertools.product(cluster.replicas, range(len(cluster.placement.members)))
        holders = (n for n, shard in copies if cluster._has_delta(n, shard, message.delta_id))
        lost = (
            key[2] for key, ids in cluster._copies._lost_copies.items() if message.delta_id in ids
        )
        assert len(set(map(cluster.plan.get_host, (*holders, *lost)))) > 1, (
            "acknowledged on one host"
        )
    return True


def create_cluster(plan):
    cluster = Cluster(plan)
    cluster.filter_message = lambda source, destination, message: check_hosts(cluster, message)
    return cluster


def list_nodes(cluster, host):
    return [node_id for node_id in cluster.nodes if cluster.plan.get_host(node_id) == host]
