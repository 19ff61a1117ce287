"""Which nodes a configuration names as voters, and which as reserves.

No choice here affects safety. See journal/replication/bugs/outage-shrank-the-voters.md for the
alternatives.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from typing import Final

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.messages import (
    MAX_VOTER_COUNT,
    MEMBER_COUNT,
    Configuration,
    Incarnation,
    Voters,
)

BASE_VOTER_COUNT: Final = 8
"""At launch, and wherever the floors are too few to spread more voters."""


def split_participants(
    plan: MissionPlan,
    candidates: Sequence[Incarnation],
    members: Collection[int],
    current: Configuration,
    max_count: int,
) -> tuple[Voters, Voters]:
    """Return the voters and the reserves that follow `current`. `candidates` has the best first.

    The reserves are the most recently dropped voters. They never outnumber the voters: two voters
    survive no restart if most of their reserves are gone for good.
    """
    by_id: dict[int, Incarnation] = {}
    for node in (*candidates, *current.voters, *current.reserves):
        if len(by_id) < max_count:
            by_id.setdefault(node.node_id, node)
    voter_ids = [candidate.node_id for candidate in candidates[:max_count]]
    if len(voter_ids) == MEMBER_COUNT == len(by_id) - 1:
        # Both replicas must confirm each entry anyway, and three voters tolerate no restart beside
        # a loss. As one of two reserves, the tablet only helps the third replica to break a tie.
        voter_ids = [node_id for node_id in voter_ids if node_id not in plan.tablet_ids]
    voter_ids = balance_hosts(plan, voter_ids, members)
    reserves = tuple(node for node in by_id.values() if node.node_id not in voter_ids)
    return tuple(by_id[node_id] for node_id in sorted(voter_ids)), reserves[: len(voter_ids)]


def has_spare_witnesses(plan: MissionPlan) -> bool:
    """Return whether a silent voter can be replaced. Otherwise a group awaits its return."""
    return len(plan.replica_ids) > MAX_VOTER_COUNT


def has_several_hosts(plan: MissionPlan, node_ids: Iterable[int]) -> bool:
    hosts = map(plan.get_host, node_ids)
    first_host = next(hosts, None)
    return any(host != first_host for host in hosts)


def find_critical_host(plan: MissionPlan, voter_ids: Collection[int]) -> int | None:
    """Return a host that has at least half of `voter_ids`, so that its loss leaves no majority."""
    ((host, count),) = Counter(map(plan.get_host, voter_ids)).most_common(1)
    return host if 2 * count >= len(voter_ids) else None


def balance_hosts(
    plan: MissionPlan, voter_ids: Sequence[int], members: Collection[int]
) -> list[int]:
    """Omit the last witnesses on critical hosts, provided that no host is critical afterwards."""
    kept_ids = list(voter_ids)
    while (host := find_critical_host(plan, kept_ids)) is not None:
        witnesses = [n for n in kept_ids if plan.get_host(n) == host and n not in members]
        if not witnesses:
            return list(voter_ids)
        kept_ids.remove(witnesses[-1])
    return kept_ids
