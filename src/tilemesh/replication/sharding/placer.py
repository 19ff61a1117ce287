"""The leader's choice of its shard's members, witnesses and successor, from what the mesh knows.

The leadership moves to the landed replica nearest to the shard's tiles. The leader describes
the replicas in its scope, and `voter_ranking` chooses among them. Costs are in radio ranges.
No choice here affects safety.
"""

import math
from typing import Final

from tilemesh.network.mesh import Relay
from tilemesh.protocol.stations import estimate_distance, get_station
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.failure_detector import Suspicion
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.messages import MEMBER_COUNT, UNKNOWN_FLOOR
from tilemesh.replication.raft.reconfiguration import Reconfigurer, Target
from tilemesh.replication.sharding.placement import LOCAL_DISTANCE, rank_leaders
from tilemesh.replication.sharding.voter_ranking import (
    Candidate,
    Situation,
    choose_voters,
    compute_copy_cost,
)
from tilemesh.replication.storage.shard_log import ShardLog

_PLAN_INTERVAL_S: Final = 3.0
_REPAIR_INTERVAL_S: Final = 0.9
_MOVE_INTERVAL_S: Final = 12.0
_LANDING_TIMEOUT_S: Final = 40.0
_HOLD_DOWN_S: Final = 20.0
_WITNESS_MOVE_DISTANCE: Final = 1.5
"""This near to the tiles, also a leader that is not yet placed takes the witnesses around it."""
_ARRIVAL_DISTANCE: Final = 2.0
_OPERATIONS_PER_RELAY: Final = 400

_FLYING_COST: Final = 1.5
_FLYING_LEADER_COST: Final = 0.5
_HOP_COST: Final = 0.5
_MAX_HOP_COUNT: Final = 8.0
_SPREAD_COST: Final = 0.05
"""Breaks ties differently for each shard."""

_SPREAD_DELAY_S: Final = 4.0
"""Members in flight often spread out by themselves. After this long, a landed one is taken."""
_POSITION_AGE_S: Final = 12.0

_MOVE_ENTRY_COUNT: Final = 30
"""A move of the leadership costs as much as a detour of one range for this many entries."""
_DISPLACED_FLOOR_COUNT: Final = 2
"""A landed leader that gains this many floors moves at once, while its log is still short."""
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
        self._unrepaired_target: Target | None = None
        """During a repair, the target from before it."""
        self._overload_s = self._started_s = math.inf
        self._overload_index = 0

    def poll(self, now: float) -> None:
        self._started_s = min(self._started_s, now)
        members, witnesses = self._reconfigurer.target
        has_loss = any(self._is_unusable(now, replica) for replica in members[1:] + witnesses)
        has_priority = has_loss or self.leader.withheld_at <= now or self._unrepaired_target
        if now - self._planned_s >= (_REPAIR_INTERVAL_S if has_priority else _PLAN_INTERVAL_S):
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
        clients wait at a sealed log, or the log is still empty and the member has no route.
        """
        leader, configuration = self.leader, self._log.configuration
        followers = [n for n in configuration.in_sync if n in leader.followers]
        late_ids = [n for n in followers if leader.is_late(now, n)]
        is_awaited = configuration.sealed_end is not None and leader.has_waiting_clients
        is_missing = not (configuration.in_sync or self._context.mesh.has_route(member))
        return (
            is_missing
            or (member in late_ids and (is_awaited or len(late_ids) == len(followers) > 1))
            or leader.is_unresponsive(now, member)
            or self._reconfigurer.is_lost(now, member)
        )

    def _plan_target(self, now: float) -> None:
        context = self._context
        relays, members = self._list_relays(now), self._log.configuration.members
        candidates = {n: self._describe_replica(now, relay) for n, relay in relays.items()}
        is_repairing = sum(n in candidates and candidates[n].is_usable for n in members) < 2
        self._track_repair(is_repairing=is_repairing)
        previous = self._reconfigurer.target
        move_interval_s = context.timers.scale_timeout_by_saturation(_MOVE_INTERVAL_S)
        may_move = now - self._moved_s >= move_interval_s
        if may_move or self._successor not in relays:
            is_arriving = self._is_arriving(now)
            self._successor = None if is_arriving else self._find_nearer_leader(relays, candidates)
        may_move &= not is_repairing
        is_placed = self._is_placed()
        may_move_witnesses = now - self._moved_s >= move_interval_s and (
            is_placed or self._measure_own_distance() < _WITNESS_MOVE_DISTANCE
        )
        situation = Situation(
            Candidate(
                context.node_id,
                context.plan.get_floor(context.get_position()[2]),
                0,
                is_located=context.get_floor() != UNKNOWN_FLOOR,
            ),
            members,
            previous,
            None if is_repairing or self._successor is None else candidates[self._successor],
            may_move and is_placed and not self._awaits_landing(now, candidates),
            may_move_witnesses and (may_move or not self._log.configuration.in_sync),
            now - self.leader.withheld_at > _SPREAD_DELAY_S,
            self.leader.standby_lag_bytes if is_repairing else None,
        )
        target = choose_voters(
            context.plan, situation, [*candidates.values(), *self._list_tablets(now)]
        )
        if list(map(set, target)) != list(map(set, previous)):
            self._moved_s = now
            self._reconfigurer.set_target(target)

    def _track_repair(self, *, is_repairing: bool) -> None:
        """A member that replies again before it has been replaced stays, which saves a copy."""
        target, former_target = self._reconfigurer.target, self._unrepaired_target
        self._unrepaired_target = (former_target or target) if is_repairing else None
        if former_target is None or is_repairing:
            return
        if set(former_target.members) == set(self._log.configuration.members):
            self._reconfigurer.set_target(former_target)
        else:
            self._context.counters["replacements"] += 1

    def _awaits_landing(self, now: float, candidates: dict[int, Candidate]) -> bool:
        """The first members fly to the stations around the tiles, and are the best choice there."""
        members = (candidates.get(member) for member in self._log.configuration.members)
        is_flying = any(member and not member.is_landed for member in members)
        return is_flying and now - self._started_s < _LANDING_TIMEOUT_S

    def _is_arriving(self, now: float) -> bool:
        """A first leader that is about to land at its tiles would get the leadership back."""
        context = self._context
        return (
            context.placement.members[self._log.group][0] == context.node_id
            and not context.mesh.is_landed()
            and self._measure_own_distance() < _ARRIVAL_DISTANCE
            and now - self._started_s < _LANDING_TIMEOUT_S
        )

    def _list_tablets(self, now: float) -> list[Candidate]:
        plan, mesh = self._context.plan, self._context.mesh
        return [
            Candidate(tablet_id, plan.get_floor(plan.entrance[2]), 0)
            for tablet_id in plan.tablet_ids
            if mesh.has_route(tablet_id) or tablet_id in self.leader.followers
            if not self._reconfigurer.is_lost(now, tablet_id)
        ]

    def _list_relays(self, now: float) -> dict[int, Relay]:
        """A follower stays one until it is lost. Beyond the scope, its station is its position."""
        context, followers = self._context, self.leader.followers
        plan, mesh = context.plan, context.mesh
        relays = {relay.node_id: relay for relay in mesh.list_relays()}
        for node_id in followers.keys() - relays.keys() - set(plan.tablet_ids):
            relays[node_id] = Relay(node_id, get_station(plan, node_id), False, math.inf)
        context.charge_operations(_OPERATIONS_PER_RELAY * len(relays))
        return {
            node_id: relay
            for node_id, relay in sorted(relays.items())
            if node_id in plan.replica_ids
            and (node_id in followers or mesh.has_route(node_id))
            and not self._reconfigurer.is_lost(now, node_id)
        }

    def _describe_replica(self, now: float, relay: Relay) -> Candidate:
        """A report of a flying replica may be old, but replicas fly away from the entrance."""
        context, node_id = self._context, relay.node_id
        plan, position = context.plan, context.get_position()
        floor, own_floor = plan.get_floor(relay.position[2]), plan.get_floor(position[2])
        is_ahead = (floor - own_floor) * (own_floor - plan.get_floor(plan.entrance[2])) > 0
        is_heard = now - context.mesh.get_last_heard(node_id) < _POSITION_AGE_S
        is_known = context.mesh.get_relay(node_id) is not None
        is_member = node_id in self._reconfigurer.target.members + self._log.configuration.members
        progress = self.leader.followers.get(node_id)
        is_awaited = self.leader.withheld_at <= now and node_id in self._log.configuration.in_sync
        if progress and progress.floor == UNKNOWN_FLOOR:
            is_known = False
        elif is_awaited and progress and progress.floor is not None:
            floor = progress.floor  # Acknowledgements depend on this one, whatever beacons say.
        has_failed = self._is_unusable(now, node_id)
        return Candidate(
            node_id,
            floor,
            estimate_distance(plan, position, relay.position)
            + _HOP_COST * min(relay.cost, _MAX_HOP_COUNT)
            + _FLYING_COST * (not relay.is_landed)
            + _SPREAD_COST * ((node_id + self._log.group) % MEMBER_COUNT),
            relay.is_landed,
            is_known and (relay.is_landed or is_heard or is_ahead),
            not has_failed
            and self._reconfigurer.has_room(node_id)
            and (is_member or context.detector.get_suspicion(now, node_id) < Suspicion.DOWN),
            self._log.estimate_bytes_after(progress.match_index if progress else 0),
            has_failed,
        )

    def _measure_own_distance(self) -> float:
        distance = estimate_distance(self._context.plan, self._context.get_position(), self._center)
        return distance if self._context.mesh.is_landed() else distance + _FLYING_LEADER_COST

    def _is_placed(self) -> bool:
        """Return whether this replica is likely to remain the leader."""
        is_useful = self._log.record.outcome_count or self._measure_own_distance() < LOCAL_DISTANCE
        return self._successor is None and self._context.mesh.is_landed() and bool(is_useful)

    def _exceeds_move_threshold(self, distance: float, gain: float) -> bool:
        entry_count = self._log.last_index - self.leader.first_index
        return distance < LOCAL_DISTANCE or entry_count * gain >= _MOVE_ENTRY_COUNT

    def _is_displaced(self, successor: Relay) -> bool:
        """A witness may have started the shard during an outage, where no scout looks for it."""
        context = self._context
        own_floor, floor, tile_floor = (
            context.plan.get_floor(position[2])
            for position in (context.get_position(), successor.position, self._center)
        )
        floor_gain = abs(own_floor - tile_floor) - abs(floor - tile_floor)
        return context.mesh.is_landed() and floor_gain >= _DISPLACED_FLOOR_COUNT

    def _find_nearer_leader(
        self, relays: dict[int, Relay], candidates: dict[int, Candidate]
    ) -> int | None:
        own_distance = self._measure_own_distance()
        for relay in rank_leaders(self._context.plan, self._center, relays.values())[:1]:
            distance = estimate_distance(self._context.plan, relay.position, self._center)
            copy_cost = compute_copy_cost(candidates[relay.node_id])
            progress = self.leader.followers.get(relay.node_id)
            load_percent = progress.load_percent if progress else 0
            own_percent = max(_MAX_SUCCESSOR_LOAD_PERCENT, 100 * self._context.mesh.get_load())
            is_busy = load_percent is None or load_percent > own_percent
            if (
                own_distance > _LEADER_MOVE_RATIO * distance + _LEADER_MOVE_DISTANCE + copy_cost / 3
                and (
                    self._exceeds_move_threshold(distance, own_distance - distance)
                    or self._is_displaced(relay)
                )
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
