"""The choice of a shard's members and witnesses: a pure function with ordered constraints.

Voters are chosen one at a time. Each is the candidate that violates the fewest constraints, taken
in order, and among those the cheapest. No choice here affects safety.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Final, NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.admission.spread import is_spread
from tilemesh.replication.raft.messages import MAX_VOTER_COUNT, MEMBER_COUNT
from tilemesh.replication.raft.reconfiguration import Target
from tilemesh.replication.raft.voter_selection import BASE_VOTER_COUNT

_MEMBER_MOVE_COST: Final = 0.6
_WITNESS_MOVE_COST: Final = 2.5
_MIN_QUORUM_GAIN: Final = 1.0
_MAX_COPY_COST: Final = 1.5
_COPY_BYTES_PER_COST: Final = 100_000

_Rank = tuple[float, ...]
"""Whether each constraint is violated, the most important first, and then the cost."""


class Candidate(NamedTuple):
    node_id: int
    floor: int
    cost: float
    """Of the path from the leader, in radio ranges."""
    is_landed: bool = True
    is_located: bool = True
    """It cannot have joined the leader's floor unnoticed."""
    is_usable: bool = True
    """As a member: it answers, and has room for the log."""
    missing_bytes: int = 0
    """Of the log."""
    has_failed: bool = False
    """It has stopped answering as a member, so it would soon be replaced as a witness too."""


class Situation(NamedTuple):
    leader: Candidate
    members: Collection[int]
    """Of the configuration."""
    previous: Target
    successor: Candidate | None = None
    """It becomes a member, to take over the leadership."""
    may_move_members: bool = True
    may_move_witnesses: bool = True
    """Without these two, a voter is replaced only for a constraint that ranks higher."""
    is_withholding: bool = False
    """Acknowledgements wait for members that one collapse cannot destroy."""
    repair_bytes: int | None = None
    """If a member is being replaced, how much of the log can be copied without a long outage."""


def choose_voters(
    plan: MissionPlan, situation: Situation, candidates: Sequence[Candidate]
) -> Target:
    """Witnesses move only if that spreads the voters further, or makes a quorum much nearer."""
    member_count, voters = _list_voters(plan, situation, candidates)
    if situation.may_move_witnesses:
        _, kept = _list_voters(plan, situation._replace(may_move_witnesses=False), candidates)
        if _rank_voters(plan, voters, _MIN_QUORUM_GAIN) >= _rank_voters(plan, kept, 0):
            voters = kept
    node_ids = tuple(voter.node_id for voter in voters)
    voter_count = _count_useful_voters([voter.floor for voter in voters])
    extra_ids = _choose_extra_witnesses(plan, situation, voters, candidates)
    return Target(node_ids[:member_count], node_ids[member_count:voter_count] + extra_ids)


def _choose_extra_witnesses(
    plan: MissionPlan,
    situation: Situation,
    voters: list[Candidate],
    candidates: Sequence[Candidate],
) -> tuple[int, ...]:
    """With these, a quorum outlasts a collapse, one more loss and a restart.

    A configuration costs about 10 kB of air. So they change only together with other voters, or to
    make the count complete.
    """
    floors = [voter.floor for voter in voters]
    if any(exceeds_floor_quota(floors[:index], floor) for index, floor in enumerate(floors)):
        return ()
    ranked = sorted(candidates, key=lambda item: _rank_witness(plan, situation, voters, item))
    previous_ids = {*situation.previous.members, *situation.previous.witnesses}
    kept = [item for item in ranked if item.node_id in previous_ids]
    landed = [item for item in ranked if item.is_landed or item in kept]
    kept_ids = _list_spread_witnesses(plan, voters, kept)
    if {*kept_ids, *(voter.node_id for voter in voters)} != previous_ids:
        return _list_spread_witnesses(plan, voters, landed)
    node_ids = _list_spread_witnesses(plan, voters, kept + landed)
    is_complete = len(voters) + len(node_ids) == MAX_VOTER_COUNT
    return node_ids if is_complete and situation.may_move_witnesses else kept_ids


def _list_spread_witnesses(
    plan: MissionPlan, voters: list[Candidate], candidates: list[Candidate]
) -> tuple[int, ...]:
    """Return the first that leave at most three voters on any two adjacent floors, and any host."""
    floors, voter_ids = [voter.floor for voter in voters], [voter.node_id for voter in voters]
    for item in candidates:
        if (
            len(voter_ids) < MAX_VOTER_COUNT
            and item.node_id not in (*voter_ids, *plan.tablet_ids)
            and not (item.has_failed or exceeds_floor_quota(floors, item.floor))
            and not count_host_excess(plan, voter_ids, item.node_id)
        ):
            floors.append(item.floor)
            voter_ids.append(item.node_id)
    return tuple(voter_ids[len(voters) :])


def _rank_voters(plan: MissionPlan, voters: list[Candidate], extra_cost: float) -> _Rank:
    """The cost is that of the farthest voter in a quorum, after the loss of a near one."""
    floors = [voter.floor for voter in voters]
    costs = sorted(voter.cost for voter in voters)
    return (
        sum(exceeds_floor_quota(floors[:index], floor) for index, floor in enumerate(floors)),
        sum(voter.node_id in plan.tablet_ids for voter in voters),
        costs[min(len(costs) // 2 + 1, len(costs) - 1)] + extra_cost,
    )


def _list_voters(
    plan: MissionPlan, situation: Situation, candidates: Sequence[Candidate]
) -> tuple[int, list[Candidate]]:
    """Return the count of members, and all voters with those first."""
    chosen = [situation.leader, *filter(None, [situation.successor])]

    def add_voters(
        count: int,
        eligible: Iterable[Candidate],
        compute_rank: Callable[[Candidate], _Rank],
    ) -> None:
        remaining = [candidate for candidate in eligible if candidate not in chosen]
        while remaining and len(chosen) < count:
            chosen.append(min(remaining, key=compute_rank))
            remaining.remove(chosen[-1])

    replicas = [candidate for candidate in candidates if candidate.node_id in plan.replica_ids]
    ranking = _MemberRanking(plan, situation, replicas)
    add_voters(MEMBER_COUNT, replicas, lambda item: ranking.compute_rank(chosen, item))
    member_count = len(chosen)
    add_voters(
        BASE_VOTER_COUNT, candidates, lambda item: _rank_witness(plan, situation, chosen, item)
    )
    return member_count, chosen


def exceeds_floor_quota(floors: Iterable[int], floor: int) -> bool:
    """Return whether one more voter on `floor` would make two adjacent floors hold four."""
    counts = Counter(floors)
    return 2 * (1 + counts[floor] + max(counts[floor - 1], counts[floor + 1])) >= BASE_VOTER_COUNT


def count_host_excess(plan: MissionPlan, voter_ids: Iterable[int], node_id: int) -> int:
    """Return by how many voters `node_id` would take its host past a minority of a full group."""
    host_count = 1 + sum(plan.get_host(voter) == plan.get_host(node_id) for voter in voter_ids)
    return max(0, host_count - (BASE_VOTER_COUNT - 1) // 2)


def compute_copy_cost(candidate: Candidate) -> float:
    return min(candidate.missing_bytes / _COPY_BYTES_PER_COST, _MAX_COPY_COST)


class _MemberRanking:
    def __init__(self, plan: MissionPlan, situation: Situation, replicas: list[Candidate]) -> None:
        self._plan, self._situation = plan, situation
        previous_ids = situation.previous.members
        members = [situation.leader, *(r for r in replicas if r.node_id in previous_ids)]
        was_spread = self._is_spread(members)
        can_spread = self._is_spread([situation.leader, *replicas])
        self._must_spread = situation.is_withholding and can_spread and not was_spread
        self._needs_spread = self._must_spread or (was_spread and situation.may_move_members)
        is_repairing = situation.repair_bytes is not None
        self._incumbent_ids = {*situation.members, *(() if is_repairing else previous_ids)}

    def compute_rank(self, chosen: list[Candidate], candidate: Candidate) -> _Rank:
        plan, situation, repair_bytes = self._plan, self._situation, self._situation.repair_bytes
        is_last, is_new = (
            len(chosen) == MEMBER_COUNT - 1,
            candidate.node_id not in self._incumbent_ids,
        )
        was_chosen = candidate.node_id in situation.previous.members
        hosts, host = {plan.get_host(m.node_id) for m in chosen}, plan.get_host(candidate.node_id)
        # Members in flight mostly spread out by themselves.
        shares_floor = any(member.floor == candidate.floor for member in chosen) and (
            candidate.is_landed or not was_chosen or self._must_spread
        )
        cost = candidate.cost + _MEMBER_MOVE_COST * is_new
        if repair_bytes is None:
            cost += compute_copy_cost(candidate)
        else:
            cost += _MEMBER_MOVE_COST * (not was_chosen)
            cost += _MAX_COPY_COST * max(0, candidate.missing_bytes / repair_bytes - 1)
        return (
            not candidate.is_usable,
            is_last and hosts == {host},
            is_last and self._needs_spread and not self._is_spread([*chosen, candidate]),
            is_new and not (situation.may_move_members or self._must_spread),
            repair_bytes is not None and candidate.missing_bytes > 2 * repair_bytes,
            is_new and not candidate.is_landed,
            host in hosts,
            shares_floor != (plan.placement == "same_floor"),
            cost,
        )

    def _is_spread(self, replicas: list[Candidate]) -> bool:
        """The floor of a flying replica will not last, so it counts only for a member."""
        leader_id, member_ids = self._situation.leader.node_id, self._situation.previous.members
        floors = [
            replica.floor
            for replica in replicas
            if replica.is_located
            and (replica.is_landed or replica.node_id in (leader_id, *member_ids))
        ]
        return is_spread(self._plan, floors)


def _rank_witness(
    plan: MissionPlan, situation: Situation, chosen: list[Candidate], candidate: Candidate
) -> _Rank:
    is_new = candidate.node_id not in situation.previous.members + situation.previous.witnesses
    return (
        count_host_excess(plan, (voter.node_id for voter in chosen), candidate.node_id),
        candidate.has_failed,
        is_new and not situation.may_move_witnesses,
        exceeds_floor_quota((voter.floor for voter in chosen), candidate.floor),
        is_new and not candidate.is_landed,
        candidate.node_id in plan.tablet_ids,
        candidate.cost + _WITNESS_MOVE_COST * is_new + compute_copy_cost(candidate),
    )


def _count_useful_voters(floors: Sequence[int]) -> int:
    """Return how many of the voters on `floors` to keep: not a last one that alone crowds them."""
    are_crowded = [exceeds_floor_quota(floors[:index], floor) for index, floor in enumerate(floors)]
    is_harmful = len(floors) == BASE_VOTER_COUNT and are_crowded[-1] and sum(are_crowded) == 1
    return len(floors) - is_harmful
