"""The leader's choice of its shard's members, witnesses and successor, from what the mesh knows.

The leadership moves to the landed replica nearest to the shard's tiles. That leader then takes
nearby members on other floors and hosts, and witnesses of which neither two adjacent floors nor
one host hold half. Costs are in radio ranges. No choice here affects safety.
"""

import math
from collections.abc import Callable, Iterable
from typing import Final

from tilemesh.network.mesh import Relay
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.admission.spread import is_spread
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.messages import MAX_VOTER_COUNT, MEMBER_COUNT
from tilemesh.replication.raft.reconfiguration import Reconfigurer, Target
from tilemesh.replication.sharding.placement import (
    LOCAL_DISTANCE,
    count_host_excess,
    count_useful_voters,
    estimate_distance,
    is_crowded,
    rank_leaders,
)
from tilemesh.replication.storage.shard_log import ShardLog

_PLAN_INTERVAL_S: Final = 3.0
_REPAIR_INTERVAL_S: Final = 0.9
_MOVE_INTERVAL_S: Final = 12.0
_HOLD_DOWN_S: Final = 20.0
_CANDIDATE_COUNT: Final = 24
_OPERATIONS_PER_RELAY: Final = 400

_FLYING_COST: Final = 1.5
_FLYING_LEADER_COST: Final = 0.5
_HOP_COST: Final = 0.5
_MAX_HOP_COUNT: Final = 8.0
_FLOOR_COST: Final = 3.0
_TABLET_COST: Final = 10.0
_CROWDING_COST: Final = 20.0
_MEMBER_MOVE_COST: Final = 0.6
_WITNESS_MOVE_COST: Final = 2.5
_FLYING_RECRUIT_COST: Final = 12.0
"""Neither the links nor the floor of a flying replica will last."""
_MAX_COPY_COST: Final = 1.5
"""Below `_FLOOR_COST`, so that even a long log ends up on three floors."""
_COPY_BYTES_PER_COST: Final = 100_000
_FROZEN_COST: Final = 1000.0
_SHARED_HOST_COST: Final = 10.0
_CRITICAL_HOST_COST: Final = 1.5 * _FROZEN_COST
"""For all members, or half of the voters, on one host. Only a replica that is down costs more."""
_SPREAD_COST: Final = 0.05
"""Breaks ties differently for each shard."""

_SPREAD_DELAY_S: Final = 4.0
"""Members in flight often spread out by themselves. After this long, a landed one is taken."""
_POSITION_AGE_S: Final = 12.0

_MOVE_ENTRY_COUNT: Final = 30
"""A move of the leadership costs as much as a detour of one range for this many entries."""
_LEADER_MOVE_RATIO: Final = 1.5
_LEADER_MOVE_DISTANCE: Final = 0.1
_OVERLOAD_PERCENT: Final = 85
_MAX_SUCCESSOR_LOAD_PERCENT: Final = 55
_OVERLOAD_DURATION_S: Final = 8.0
_MIN_OVERLOAD_ENTRY_COUNT: Final = 5
"""A shard with fewer new entries during an overload is not its cause."""
_MAX_LEADER_BACKLOG_COUNT: Final = 128
_TRANSFER_INTERVAL_S: Final = 6.0
_MAX_STEADY_S: Final = 20.0


def _choose_cheapest(
    chosen: list[int], candidates: list[int], count: int, compute_cost: Callable[[int], float]
) -> None:
    """Move `candidates` to `chosen` one at a time, until that has `count`."""
    while candidates and len(chosen) < count:
        chosen.append(min(candidates, key=compute_cost))
        candidates.remove(chosen[-1])


class Placer:
    def __init__(
        self, context: ReplicaContext, log: ShardLog, leader: Leader, reconfigurer: Reconfigurer
    ) -> None:
        self._context = context
        self._log = log
        self.leader = leader
        self._reconfigurer = reconfigurer
        self._center = context.placement.centers[log.group]
        self._planned_s = self._moved_s = self._transferred_s = -math.inf
        self._blocked_s, self._steady_s = math.inf, -math.inf
        self._successor: int | None = None
        self._transfer_interval_s = _TRANSFER_INTERVAL_S / 2
        self._failed_s: dict[int, float] = {}
        self._is_repairing = False
        self._overload_s = math.inf
        self._overload_index = 0

    def poll(self, now: float) -> None:
        members, witnesses = self._reconfigurer.target
        has_loss = any(self._is_unusable(now, replica) for replica in members[1:] + witnesses)
        is_urgent = has_loss or self.leader.withheld_at <= now
        if now - self._planned_s >= (_REPAIR_INTERVAL_S if is_urgent else _PLAN_INTERVAL_S):
            self._planned_s = now
            self._plan_target(now)
        if self._check_steady(now) and now - self._transferred_s >= self._transfer_interval_s:
            successor = self._choose_successor(now)
            if successor is not None and not self.leader.is_configuration_pending:
                self._transferred_s = now
                self._transfer_interval_s *= 2  # Each attempt that fails has held up the writes.
                self.leader.start_transfer(now, successor)

    def _check_steady(self, now: float) -> bool:
        """A transfer is another outage, so it waits for as long as the last one has taken."""
        if self.leader.can_commit(now):
            self._blocked_s = math.inf
        else:
            self._blocked_s = min(self._blocked_s, now)
            self._steady_s = max(self._steady_s, now + min(now - self._blocked_s, _MAX_STEADY_S))
        return now > self._steady_s

    def _is_unusable(self, now: float, replica: int) -> bool:
        """A member that has failed as one stays unusable until it replies, or for a while."""
        leader = self.leader
        if replica in self._reconfigurer.target.members[1:] and self._has_failed(now, replica):
            self._failed_s[replica] = now
        failed_s, progress = self._failed_s.get(replica, -math.inf), leader.followers.get(replica)
        has_replied = progress is not None and progress.replied_s > failed_s
        is_held_down = now - failed_s < _HOLD_DOWN_S and not has_replied
        return is_held_down or self._reconfigurer.is_lost(now, replica)

    def _has_failed(self, now: float, member: int) -> bool:
        """A silent member gets time to return, unless this leader has the only other copy, or
        clients wait at a sealed log.
        """
        leader, configuration = self.leader, self._log.configuration
        followers = [n for n in configuration.in_sync if n in leader.followers]
        late_ids = [n for n in followers if leader.is_late(now, n)]
        is_awaited = configuration.sealed_end is not None and leader.has_waiting_clients
        return (
            (member in late_ids and (is_awaited or len(late_ids) == len(followers) > 1))
            or leader.is_unresponsive(now, member)
            or self._reconfigurer.is_lost(now, member)
        )

    def _locate_replicas(self, now: float, replicas: Iterable[int]) -> dict[int, int]:
        """Return the floors of this replica, and of those that cannot have joined it unnoticed.

        A report of a flying replica may be old, but replicas fly away from the entrance.
        """
        context, mesh = self._context, self._context.mesh
        own_floor = context.plan.get_floor(context.get_position()[2])
        outward = own_floor - context.plan.get_floor(context.plan.entrance[2])
        floors = {context.node_id: own_floor}
        for relay in filter(None, map(mesh.get_relay, set(replicas) - {context.node_id})):
            floor = context.plan.get_floor(relay.position[2])
            is_heard = now - mesh.get_last_heard(relay.node_id) < _POSITION_AGE_S
            if relay.is_landed or is_heard or (floor - own_floor) * outward > 0:
                floors[relay.node_id] = floor
        return floors

    def _needs_spread(self, floors: dict[int, int]) -> bool:
        return not is_spread(self._context.plan, floors.values())

    def _plan_target(self, now: float) -> None:
        context, previous = self._context, self._reconfigurer.target
        relays = self._list_candidates(now)
        usable_ids = {n for n in relays if not self._is_unusable(now, n)}
        usable_ids = set(filter(self._reconfigurer.has_room, usable_ids))
        is_repairing = len(usable_ids.intersection(self._log.configuration.members)) < 2
        may_move = now - self._moved_s >= _MOVE_INTERVAL_S
        if may_move or self._successor not in relays:
            self._successor = self._find_nearer_leader(relays)
        is_frozen = is_repairing or not may_move or not self._is_placed()
        floors = {n: context.plan.get_floor(relay.position[2]) for n, relay in relays.items()}
        floors[context.node_id] = context.plan.get_floor(context.get_position()[2])
        located = self._locate_replicas(now, relays)
        located = {n: f for n, f in located.items() if n in previous.members or relays[n].is_landed}
        is_held = (
            now - self.leader.withheld_at > _SPREAD_DELAY_S
            and self._needs_spread(self._locate_replicas(now, previous.members))
            and not self._needs_spread(located)
        )
        # `_SHARED_HOST_COST` exceeds `_FLOOR_COST`, and would undo the move that ended withholding.
        keeps_spread = (
            bool(context.plan.node_hosts)
            and not is_frozen
            and not self._needs_spread(self._locate_replicas(now, previous.members))
        )
        link_costs = {n: self._compute_link_cost(relay) for n, relay in relays.items()}
        nearest = sorted(link_costs, key=link_costs.__getitem__)[:_CANDIDATE_COUNT]
        flying_ids = {n for n, relay in relays.items() if not relay.is_landed}
        chosen = [context.node_id]
        if self._successor and not is_repairing:
            chosen.append(self._successor)

        def compute_member_cost(replica: int) -> float:
            move_cost = _FROZEN_COST if is_frozen and not is_held else _MEMBER_MOVE_COST
            is_down = replica not in usable_ids or (
                context.peers.is_down(now, replica) and replica not in previous.members
            )
            is_shared = any(floors[member] == floors[replica] for member in chosen)
            is_shared &= replica not in flying_ids.intersection(previous.members) or is_held
            is_packed = (is_held or keeps_spread) and len(chosen) == MEMBER_COUNT - 1
            is_packed = is_packed and self._needs_spread(
                {n: located[n] for n in (*chosen, replica) if n in located}
            )
            incumbents = self._log.configuration.members + previous.members * (not is_repairing)
            hosts, host = set(map(context.plan.get_host, chosen)), context.plan.get_host(replica)
            return (
                link_costs[replica]
                + move_cost * (replica not in incumbents)
                + _SHARED_HOST_COST * (host in hosts)
                + _CRITICAL_HOST_COST * (hosts == {host} and len(chosen) == MEMBER_COUNT - 1)
                + 2 * _FROZEN_COST * is_down
                + _FROZEN_COST * is_packed
                + _FLYING_RECRUIT_COST
                * (replica in flying_ids - {*incumbents} and not is_repairing)
                + _MEMBER_MOVE_COST * (is_repairing and replica not in previous.members)
                + _FLOOR_COST * (is_shared != (context.plan.placement == "same_floor"))
                + self._compute_copy_cost(replica, is_repairing=is_repairing)
            )

        def compute_witness_cost(replica: int) -> float:
            move_cost = _FROZEN_COST if is_frozen else _WITNESS_MOVE_COST
            move_cost += _FLYING_RECRUIT_COST * (replica in flying_ids)
            return (
                link_costs[replica]
                + move_cost * (replica not in previous.members + previous.witnesses)
                + _CRITICAL_HOST_COST * count_host_excess(context.plan, chosen, replica)
                + _CROWDING_COST * is_crowded([floors[voter] for voter in chosen], floors[replica])
                + (replica != TABLET_ID and self._compute_copy_cost(replica, is_repairing=False))
            )

        candidates = sorted({*nearest, *relays.keys() & self.leader.followers.keys()} - {*chosen})
        _choose_cheapest(chosen, candidates, MEMBER_COUNT, compute_member_cost)
        members = tuple(chosen)
        if self._can_reach_tablet(now):
            candidates.append(TABLET_ID)
            floors[TABLET_ID] = context.plan.get_floor(context.plan.entrance[2])
            link_costs[TABLET_ID] = _TABLET_COST
        _choose_cheapest(chosen, candidates, MAX_VOTER_COUNT, compute_witness_cost)
        voter_count = count_useful_voters([floors[voter] for voter in chosen])
        target = Target(members, tuple(chosen[len(members) : voter_count]))
        if list(map(set, target)) != list(map(set, previous)):
            self._moved_s = now
            self._reconfigurer.set_target(target)
        if is_repairing and not self._is_repairing and len(target.members) == MEMBER_COUNT:
            context.counters["replacements"] += 1
        self._is_repairing = is_repairing

    def _can_reach_tablet(self, now: float) -> bool:
        has_route = self._context.mesh.estimate_cost(TABLET_ID) < math.inf
        is_known = has_route or TABLET_ID in self.leader.followers
        return is_known and not self._reconfigurer.is_lost(now, TABLET_ID)

    def _list_candidates(self, now: float) -> dict[int, Relay]:
        """A follower stays one until it is lost, even if the mesh knows nothing of it."""
        context, followers = self._context, self.leader.followers
        relays = {n: Relay(n, context.plan.entrance, False, math.inf) for n in followers}
        relays.pop(TABLET_ID, None)
        for relay in context.mesh.list_relays():
            if 0 < relay.node_id <= context.replica_count:
                relays[relay.node_id] = relay
        context.charge_operations(_OPERATIONS_PER_RELAY * len(relays))
        return {
            node_id: relay
            for node_id, relay in relays.items()
            if (relay.cost < math.inf or node_id in followers)
            and not self._reconfigurer.is_lost(now, node_id)
        }

    def _compute_link_cost(self, relay: Relay) -> float:
        return (
            estimate_distance(self._context.plan, self._context.get_position(), relay.position)
            + _HOP_COST * min(relay.cost, _MAX_HOP_COUNT)
            + _FLYING_COST * (not relay.is_landed)
            + _SPREAD_COST * ((relay.node_id + self._log.group) % MEMBER_COUNT)
        )

    def _compute_copy_cost(self, replica: int, *, is_repairing: bool) -> float:
        """A repair takes the standby if the log is long, wherever that is."""
        progress = self.leader.followers.get(replica)
        missing_bytes = self._log.estimate_bytes_after(progress.match_index if progress else 0)
        if is_repairing:
            return _FLOOR_COST * max(0, missing_bytes / self.leader.standby_lag_bytes - 1)
        return min(missing_bytes / _COPY_BYTES_PER_COST, _MAX_COPY_COST)

    def _measure_own_distance(self) -> float:
        distance = estimate_distance(self._context.plan, self._context.get_position(), self._center)
        return distance if self._context.mesh.is_landed() else distance + _FLYING_LEADER_COST

    def _is_placed(self) -> bool:
        """Return whether this replica is likely to remain the leader."""
        is_useful = self._log.record.outcome_count or self._measure_own_distance() < LOCAL_DISTANCE
        return self._successor is None and self._context.mesh.is_landed() and bool(is_useful)

    def _is_worth_moving(self, distance: float, gain: float) -> bool:
        entry_count = self._log.last_index - self.leader.first_index
        return distance < LOCAL_DISTANCE or entry_count * gain >= _MOVE_ENTRY_COUNT

    def _find_nearer_leader(self, relays: dict[int, Relay]) -> int | None:
        own_distance = self._measure_own_distance()
        for relay in rank_leaders(self._context.plan, self._center, relays.values())[:1]:
            distance = estimate_distance(self._context.plan, relay.position, self._center)
            copy_cost = self._compute_copy_cost(relay.node_id, is_repairing=False)
            progress = self.leader.followers.get(relay.node_id)
            load_percent = progress.load_percent if progress else 0
            own_percent = max(_MAX_SUCCESSOR_LOAD_PERCENT, 100 * self._context.mesh.get_load())
            is_busy = load_percent is None or load_percent > own_percent
            if (
                own_distance > _LEADER_MOVE_RATIO * distance + _LEADER_MOVE_DISTANCE + copy_cost / 3
                and self._is_worth_moving(distance, own_distance - distance)
                and self._reconfigurer.has_room(relay.node_id)
                and not (is_busy and own_distance < 1)
            ):
                return relay.node_id
        return None

    def _choose_successor(self, now: float) -> int | None:
        loads = {
            member: progress.load_percent
            for member, progress in self.leader.followers.items()
            if member in self._log.configuration.in_sync and progress.load_percent is not None
        }
        if self._successor in loads:
            return self._successor
        best = min(loads, key=loads.__getitem__, default=None)
        if best is None or self._log.unapplied_count > _MAX_LEADER_BACKLOG_COUNT:
            return best
        has_room = loads[best] <= _MAX_SUCCESSOR_LOAD_PERCENT and self._reconfigurer.is_settled
        return best if self._check_overload(now, has_room=has_room) else None

    def _check_overload(self, now: float, *, has_room: bool) -> bool:
        if not has_room or 100 * self._context.mesh.get_load() < _OVERLOAD_PERCENT:
            self._overload_s = math.inf
        elif self._overload_s == math.inf:
            self._overload_s, self._overload_index = now, self._log.last_index
        elif now - self._overload_s >= _OVERLOAD_DURATION_S:
            self._overload_s = math.inf
            return self._log.last_index - self._overload_index >= _MIN_OVERLOAD_ENTRY_COUNT
        return False
