"""The assignment of nodes to hosts, which separates each shard's replicas where it can."""

from collections import Counter
from collections.abc import Sequence

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.sharding.placement import plan_shards


def assign_hosts(plan: MissionPlan, host_count: int) -> list[int]:
    """Return each node's host index. The tablet is on host 0, and host loads are even."""
    node_hosts = [0, *_color_replicas(plan, host_count).values()]
    node_counts = Counter(node_hosts)
    for _ in range(plan.drone_count - plan.replica_count):
        host = min(range(host_count), key=node_counts.__getitem__)
        node_counts[host] += 1
        node_hosts.append(host)
    return node_hosts


def list_colocated_shards(plan: MissionPlan, node_hosts: Sequence[int]) -> list[int]:
    """Return the shards that have two initial members on one host."""
    return [
        shard
        for shard, members in enumerate(plan_shards(plan).members)
        if len({node_hosts[member] for member in members}) < len(members)
    ]


def _color_replicas(plan: MissionPlan, host_count: int) -> dict[int, int]:
    """Colour the graph of replicas that share a shard, the most constrained replica first."""
    peers: dict[int, set[int]] = {replica: set() for replica in range(1, plan.replica_count + 1)}
    for members in plan_shards(plan).members:
        for member in members:
            peers[member] |= set(members) - {member}
    hosts: dict[int, int] = {}
    while len(hosts) < len(peers):
        replica = max(
            peers.keys() - hosts.keys(),
            key=lambda r: (len({hosts[p] for p in peers[r] if p in hosts}), len(peers[r]), -r),
        )
        conflict_counts = Counter(hosts[peer] for peer in peers[replica] if peer in hosts)
        loads = Counter([0, *hosts.values()])
        hosts[replica] = min(range(host_count), key=lambda h: (conflict_counts[h], loads[h]))
    return dict(sorted(hosts.items()))
