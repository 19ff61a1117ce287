"""The assignment of nodes to hosts, which separates each shard's replicas where it can."""

from collections import Counter
from collections.abc import Sequence
from itertools import permutations
from typing import Final

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.sharding.placement import plan_shards

_MEMBER_WEIGHT: Final = 1000
"""Separating two members outranks separating any number of witnesses."""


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
    placement = plan_shards(plan)
    peers: dict[int, Counter[int]] = {r: Counter() for r in range(1, plan.replica_count + 1)}
    for members, witnesses in zip(placement.members, placement.witnesses, strict=True):
        for first, second in permutations(members + witnesses, 2):
            peers[first][second] += _MEMBER_WEIGHT if {first, second} <= set(members) else 1
    hosts: dict[int, int] = {}
    while len(hosts) < len(peers):
        replica = max(
            peers.keys() - hosts.keys(),
            key=lambda r: (sum(peers[r][peer] for peer in peers[r].keys() & hosts.keys()), -r),
        )
        conflict_counts: Counter[int] = Counter()
        for peer, host in hosts.items():
            conflict_counts[host] += peers[replica][peer]
        loads = Counter([0, *hosts.values()])
        hosts[replica] = min(range(host_count), key=lambda h: (conflict_counts[h], loads[h]))
    return dict(sorted(hosts.items()))
