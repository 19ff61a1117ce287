"""The assignment of nodes to hosts, which separates each shard's replicas where it can."""

from collections import Counter
from itertools import permutations
from typing import Final

from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.replication.raft.voter_selection import (
    BASE_VOTER_COUNT,
    balance_hosts,
    find_critical_host,
    has_several_hosts,
)
from tilemesh.replication.sharding.placement import plan_shards

_MEMBER_WEIGHT: Final = 1000
"""Separating two members outranks separating any number of witnesses."""


def assign_hosts(plan: MissionPlan, host_count: int) -> list[int]:
    """Return each node's host index. Tablet 0 is on host 0, and host loads are even."""
    if host_count == len(plan.node_ids):
        return list(plan.node_ids)
    node_hosts = [0, *_color_replicas(plan, host_count).values()]
    node_counts = Counter(node_hosts)
    for _ in range(plan.drone_count - plan.replica_count):
        host = min(range(host_count), key=node_counts.__getitem__)
        node_counts[host] += 1
        node_hosts.append(host)
    return node_hosts + [number % host_count for number in range(1, len(plan.tablet_ids))]


def list_host_warnings(plan: MissionPlan) -> list[str]:
    """Describe what the loss of one host would cost beyond a single crash."""
    placement = plan_shards(plan)
    shards = range(len(placement.members))
    if not has_several_hosts(plan, range(1, plan.replica_count + 1)):
        return [
            f"all {len(shards)} shards have more than two replicas on one host, so the loss of "
            "its disk loses the map; list at least three hosts"
        ]
    critical_count = launch_count = 0
    for configuration in map(placement.create_configuration, shards):
        voter_ids = configuration.list_voter_ids()
        launch_count += find_critical_host(plan, voter_ids) is not None
        voter_ids = list(dict.fromkeys((*voter_ids, TABLET_ID)))[:BASE_VOTER_COUNT]
        voter_ids = balance_hosts(plan, voter_ids, configuration.members)
        critical_count += find_critical_host(plan, voter_ids) is not None
    if critical_count or launch_count:
        condition = "" if critical_count else " before their first election"
        return [
            f"{critical_count or launch_count} shards have at least half of their voters on one "
            f"host, so its failure{condition} stops their writes until it is restarted; "
            "list more hosts"
        ]
    return []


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
    # The tablet votes too, so its host gets the fewest replicas.
    offset = min(range(host_count), key=Counter(hosts.values()).__getitem__)
    return {replica: (host - offset) % host_count for replica, host in sorted(hosts.items())}
