"""Moves a shard's leadership to a follower that can serve it better.

A transfer holds off new deltas until the successor stores the whole log, and then asks it to start
an election. A successor with a backlog ignores the request, and the transfer times out.
"""

import math
from typing import Final

from tilemesh.replication.admission.write_throttle import REPAIR_LAG
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.log import ShardLog
from tilemesh.replication.wire import TransferLeadership

_OVERLOAD: Final = 0.85
_MIN_LOAD_DIFFERENCE: Final = 0.3
_MIN_RETURN_LOAD: Final = 0.5
"""Below this load, a replica keeps the shards that it took over from their planned leader."""
_OVERLOAD_DURATION_S: Final = 8.0
_MIN_ENTRY_COUNT: Final = 5
"""A shard with fewer new entries during the overload is not its cause."""
_TRANSFER_TIMEOUT_S: Final = 2.5
_MAX_SILENCE_S: Final = 5.0
_TRANSFER_INTERVAL_S: Final = 5.0
"""The repair counts show the effect of one transfer before the next begins."""


class Balancer:
    def __init__(self, context: ReplicaContext, log: ShardLog, leader: Leader) -> None:
        self._context = context
        self._log = log
        self._leader = leader
        self._planned_leader = context.placement.members[log.shard][0]
        self._is_hot = log.shard in context.placement.hot_shards
        """The other members lead hot shards too, so only the planned leader is a better one."""
        self._is_failover = False
        """The planned leader has been down in this term, so it did not give the shard away."""
        self._overload_s = math.inf
        self._overload_index = 0
        self._successor: int | None = None
        self._timeout_s = 0.0

    def poll(self, now: float, *, is_swap_due: bool) -> None:
        leader = self._leader
        if planned := leader.followers.get(self._planned_leader):
            self._is_failover |= planned.is_recovering or self._is_silent(now, self._planned_leader)
        if leader.is_transferring:
            if now >= self._timeout_s:
                leader.is_transferring, self._successor = False, None
        elif leader.count_follower_lag(now) > REPAIR_LAG:
            self._overload_s = math.inf  # The copy would saturate any successor's radio as well.
            self._balance_repairs(now)
        elif is_swap_due:
            self._overload_s = math.inf  # A successor would start the wait for the swap again.
        else:
            self._balance_writes(now)

    def request_transfer(self, now: float) -> None:
        """Ask the successor to start an election once it holds the whole log."""
        log, leader = self._log, self._leader
        cannot_serve = log.unapplied_count > REPAIR_LAG and not leader.is_transferring
        if cannot_serve and (candidates := self._list_candidates(now)):
            self._start_transfer(now, self._context.random.choice(candidates))
        successor = self._successor
        progress = None if successor is None else leader.followers.get(successor)
        if successor is not None and progress and progress.counted_index == log.last_index:
            self._context.send_message(successor, TransferLeadership(log.shard, log.term))
            self._context.counters["transfers"] += 1
            self._successor = None

    def _balance_repairs(self, now: float) -> None:
        """The leader sends the copy, so a replica with several repairs hands one of them over."""
        context, leader = self._context, self._leader
        if now - context.transfer_s < _TRANSFER_INTERVAL_S:
            return
        for follower in self._list_candidates(now):
            if leader.followers[follower].repair_count + 1 < context.repair_count:
                self._start_transfer(now, follower)

    def _balance_writes(self, now: float) -> None:
        successor = self._choose_successor(now)
        if successor is None:
            self._overload_s = math.inf
        elif self._overload_s == math.inf:
            self._overload_s, self._overload_index = now, self._log.last_index
        elif now - self._overload_s >= _OVERLOAD_DURATION_S:
            self._overload_s = math.inf
            if self._log.last_index - self._overload_index >= _MIN_ENTRY_COUNT:
                self._start_transfer(now, successor)

    def _start_transfer(self, now: float, successor: int) -> None:
        self._leader.is_transferring, self._successor = True, successor
        self._context.transfer_s, self._timeout_s = now, now + _TRANSFER_TIMEOUT_S

    def _choose_successor(self, now: float) -> int | None:
        context, load = self._context, self._context.mesh.get_load()
        if load < _MIN_RETURN_LOAD:
            return None
        loads = {
            follower: context.peers[follower].load
            for follower in self._list_candidates(now)
            if not self._leader.followers[follower].repair_count
        }
        is_substitute = (self._is_failover or self._is_hot) and context.led_count > 1
        if is_substitute and loads.get(self._planned_leader, math.inf) < load:
            return self._planned_leader
        lowest_load = min(loads.values(), default=math.inf)
        if self._is_hot or load < _OVERLOAD or lowest_load > load - _MIN_LOAD_DIFFERENCE:
            return None
        return min(loads, key=loads.__getitem__)

    def _list_candidates(self, now: float) -> list[int]:
        """Return the members that are recovered, heard, and not far behind."""
        min_index = max(1, self._log.commit_index - REPAIR_LAG)
        return [
            follower
            for follower, progress in self._leader.followers.items()
            if progress.counted_index >= min_index
            and not self._is_silent(now, follower)
            and follower in self._log.get_memberships()[-1].members
        ]

    def _is_silent(self, now: float, follower: int) -> bool:
        return self._context.peers.get_silence_s(now, follower) >= _MAX_SILENCE_S
