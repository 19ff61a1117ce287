"""Which replicas are holders."""

from collections import Counter
from collections.abc import Iterable
from typing import Final, NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import get_station
from tilemesh.replication.registers.messages import Configuration, Configurations

HOLDER_COUNT: Final = 5
_MIN_HOLDER_COUNT: Final = 3
_MAX_HOLDERS_PER_DOMAIN: Final = HOLDER_COUNT // 2
"""Then a majority outlasts the loss of one host or floor, and no majority is within one."""


class Candidate(NamedTuple):
    node_id: int
    floor: int
    cost: float


def join_configurations(first: Configurations, second: Configurations) -> Configurations:
    """Keep every proposal that follows the later of the two installed configurations."""
    installed = max(first[0], second[0])
    return tuple(sorted({c for c in (*first, *second) if c >= installed}))


def create_initial_configurations(plan: MissionPlan) -> Configurations:
    """Return the replicas whose stations are on the floors nearest to the entrance.

    Those for far floors fly in one pack, and every poll of them would cross the building.
    """
    floors = {n: plan.get_floor(get_station(plan, n)[2]) for n in plan.replica_ids}
    entrance_floor = plan.get_floor(plan.entrance[2])
    candidates = [Candidate(n, floor, abs(floor - entrance_floor)) for n, floor in floors.items()]
    return (Configuration(0, select_holders(plan, candidates)),)


def select_holders(plan: MissionPlan, candidates: Iterable[Candidate]) -> tuple[int, ...]:
    """Return the cheapest `candidates`, spread over hosts and floors as far as they allow.

    If a replica runs on another host than the tablets, every majority includes such a replica.
    """
    tablet_hosts = set(map(plan.get_host, plan.tablet_ids))
    host_counts, floor_counts = Counter(tablet_hosts), Counter[int]()

    def rank_candidate(candidate: Candidate) -> tuple[int, bool, float, int]:
        return (
            host_counts[plan.get_host(candidate.node_id)],
            floor_counts[candidate.floor] >= _MAX_HOLDERS_PER_DOMAIN,
            candidate.cost,
            candidate.node_id,
        )

    remaining, local_ids, remote_ids = set(candidates), list[int](), list[int]()
    for _ in range(min(HOLDER_COUNT, len(remaining))):
        remaining.remove(candidate := min(remaining, key=rank_candidate))
        host = plan.get_host(candidate.node_id)
        (local_ids if host in tablet_hosts else remote_ids).append(candidate.node_id)
        host_counts[host] += 1
        floor_counts[candidate.floor] += 1
    if not tablet_hosts.issuperset(map(plan.get_host, plan.replica_ids)):
        del local_ids[len(remote_ids) :]
    return tuple(sorted(local_ids + remote_ids))


def is_useful_size(
    members: tuple[int, ...], current_members: tuple[int, ...], *, has_loss: bool
) -> bool:
    """An even count tolerates no more failures than the odd one below it.

    With `has_loss`, one of `current_members` is gone for good, and any two holders are better.
    """
    count = len(members)
    if has_loss:
        return count >= 2
    return count == len(current_members) or (count >= _MIN_HOLDER_COUNT and count % 2 == 1)
