"""The leader's choice of its shard's members, witnesses and successor, from what the mesh knows.

The leadership moves to the landed replica nearest to the shard's tiles. That leader then takes
nearby members on other floors, and witnesses of which no two adjacent floors hold a majority.
Costs are in radio ranges. No choice here affects safety.
"""

import math
from collections import Counter
from typing import Final

from tilemesh.network.mesh import Relay
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.leader import STANDBY_LAG_BYTES, Leader
from tilemesh.replication.raft.messages import MAX_VOTER_COUNT, MEMBER_COUNT
from tilemesh.replication.raft.reconfiguration import Reconfigurer, Target
from tilemesh.replication.sharding.placement import LOCAL_DISTANCE, estimate_distance, rank_leaders
from tilemesh.replication.storage.shard_log import ShardLog

_PLAN_INTERVAL_S: Final = 3.0
_REPAIR_INTERVAL_S: Final = 0.9
_MOVE_INTERVAL_S: Final = 12.0
_CANDIDATE_COUNT: Final = 24
_OPERATIONS_PER_RELAY: Final = 400

_FLYING_COST: Final = 1.5
_FLYING_LEADER_COST: Final = 0.5
_HOP_COST: Final = 0.5
_MAX_HOP_COUNT: Final = 8.0
_FLOOR_COST: Final = 3.0
_MEMBER_MOVE_COST: Final = 0.6
_WITNESS_MOVE_COST: Final = 1.5
_MAX_COPY_COST: Final = 1.5
"""Below `_FLOOR_COST`, so that even a long log ends up on three floors."""
_COPY_BYTES_PER_COST: Final = 100_000
_FROZEN_COST: Final = 1000.0
_SPREAD_COST: Final = 0.05
"""Breaks ties differently for each shard."""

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
        self._successor: int | None = None
        self._is_repairing = False
        self._overload_s = math.inf
        self._overload_index = 0

    def poll(self, now: float) -> None:
        members, witnesses = self._reconfigurer.target
        has_loss = any(
            self._reconfigurer.is_lost(now, replica) for replica in members[1:] + witnesses
        )
        if now - self._planned_s >= (_REPAIR_INTERVAL_S if has_loss else _PLAN_INTERVAL_S):
            self._planned_s = now
            self._plan_target(now)
        if now - self._transferred_s >= _TRANSFER_INTERVAL_S and self.leader.can_commit(now):
            successor = self._choose_successor(now)
            if successor is not None and not self.leader.is_configuration_pending:
                self._transferred_s = now
                self.leader.start_transfer(now, successor)

    def _plan_target(self, now: float) -> None:
        context, previous = self._context, self._reconfigurer.target
        relays = self._list_candidates(now)
        is_repairing = len(relays.keys() & self._log.configuration.members) < MEMBER_COUNT - 1
        may_move = now - self._moved_s >= _MOVE_INTERVAL_S
        if may_move or self._successor not in relays:
            self._successor = self._find_nearer_leader(relays)
        is_frozen = is_repairing or not may_move or not self._is_placed()
        floors = {n: context.plan.get_floor(relay.position[2]) for n, relay in relays.items()}
        floors[context.node_id] = context.plan.get_floor(context.get_position()[2])
        link_costs = {n: self._compute_link_cost(relay) for n, relay in relays.items()}
        nearest = sorted(link_costs, key=link_costs.__getitem__)[:_CANDIDATE_COUNT]
        chosen = [context.node_id]
        if self._successor and not is_repairing:
            chosen.append(self._successor)

        def compute_member_cost(replica: int) -> float:
            move_cost = _FROZEN_COST if is_frozen else _MEMBER_MOVE_COST
            is_down = context.peers.is_down(now, replica) and replica not in previous.members
            is_shared = any(floors[member] == floors[replica] for member in chosen)
            incumbents = self._log.configuration.members if is_repairing else previous.members
            return (
                link_costs[replica]
                + move_cost * (replica not in incumbents)
                + _FROZEN_COST * is_down
                + _MEMBER_MOVE_COST * (is_repairing and replica not in previous.members)
                + _FLOOR_COST * (is_shared != (context.plan.placement == "same_floor"))
                + self._compute_copy_cost(replica, is_repairing=is_repairing)
            )

        def compute_witness_cost(replica: int) -> float:
            floor = floors[replica]
            pair_count = 1 + counts[floor] + max(counts[floor - 1], counts[floor + 1])
            move_cost = _FROZEN_COST if is_frozen else _WITNESS_MOVE_COST
            return (
                link_costs[replica]
                + move_cost * (replica not in previous.members + previous.witnesses)
                + _FLOOR_COST * (2 * pair_count > MAX_VOTER_COUNT)
                + self._compute_copy_cost(replica, is_repairing=False)
            )

        candidates = sorted({*nearest, *relays.keys() & self.leader.followers.keys()} - {*chosen})
        while candidates and len(chosen) < MAX_VOTER_COUNT:
            counts = Counter(floors[voter] for voter in chosen)
            is_member = len(chosen) < MEMBER_COUNT
            best = min(candidates, key=compute_member_cost if is_member else compute_witness_cost)
            candidates.remove(best)
            chosen.append(best)
        target = Target(tuple(chosen[:MEMBER_COUNT]), tuple(chosen[MEMBER_COUNT:]))
        if list(map(set, target)) != list(map(set, previous)):
            self._moved_s = now
            self._reconfigurer.set_target(target)
        if is_repairing and not self._is_repairing and len(target.members) == MEMBER_COUNT:
            context.counters["replacements"] += 1
        self._is_repairing = is_repairing

    def _list_candidates(self, now: float) -> dict[int, Relay]:
        """A follower stays one until it is lost, even if the mesh knows nothing of it."""
        context, followers = self._context, self.leader.followers
        relays = {n: Relay(n, context.plan.entrance, False, math.inf) for n in followers}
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
            return _FLOOR_COST * max(0, missing_bytes / STANDBY_LAG_BYTES - 1)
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
            is_busy = load_percent is None or load_percent > _MAX_SUCCESSOR_LOAD_PERCENT
            if (
                own_distance > _LEADER_MOVE_RATIO * distance + _LEADER_MOVE_DISTANCE + copy_cost / 3
                and self._is_worth_moving(distance, own_distance - distance)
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
