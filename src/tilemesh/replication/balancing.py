"""Moves the leadership of a busy shard off a saturated radio."""

import math
from typing import Final

from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.leader import Leader
from tilemesh.replication.log import ShardLog
from tilemesh.replication.wire import TransferLeadership

_OVERLOAD: Final = 0.85
_MIN_LOAD_DIFFERENCE: Final = 0.3
_OVERLOAD_DURATION_S: Final = 8.0
_MIN_ENTRY_COUNT: Final = 5
"""A shard with fewer new entries during the overload is not its cause."""
_TRANSFER_TIMEOUT_S: Final = 2.5
_MAX_SILENCE_S: Final = 5.0


class Balancer:
    def __init__(self, context: ReplicaContext, log: ShardLog, leader: Leader) -> None:
        self._context = context
        self._log = log
        self._leader = leader
        self._overload_s = math.inf
        self._overload_index = 0
        self._successor: int | None = None
        self._timeout_s = 0.0

    def poll(self, now: float) -> None:
        if self._leader.is_transferring:
            if now >= self._timeout_s:
                self._leader.is_transferring, self._successor = False, None
            return
        successor = self._choose_successor(now)
        if successor is None:
            self._overload_s = math.inf
        elif self._overload_s == math.inf:
            self._overload_s, self._overload_index = now, self._log.last_index
        elif now - self._overload_s >= _OVERLOAD_DURATION_S:
            self._overload_s = math.inf
            if self._log.last_index - self._overload_index >= _MIN_ENTRY_COUNT:
                self._leader.is_transferring, self._successor = True, successor
                self._timeout_s = now + _TRANSFER_TIMEOUT_S

    def request_transfer(self) -> None:
        """Ask the successor to start an election once it holds the whole log."""
        log, successor = self._log, self._successor
        progress = None if successor is None else self._leader.followers.get(successor)
        if successor is not None and progress and progress.counted_index == log.last_index:
            self._context.send_message(successor, TransferLeadership(log.shard, log.term))
            self._context.counters["transfers"] += 1
            self._successor = None

    def _choose_successor(self, now: float) -> int | None:
        peers, load = self._context.peers, self._context.mesh.get_load()
        if load < _OVERLOAD:
            return None
        candidates = [
            follower
            for follower, progress in self._leader.followers.items()
            if progress.counted_index > 0
            and peers[follower].load <= load - _MIN_LOAD_DIFFERENCE
            and peers.get_silence_s(now, follower) < _MAX_SILENCE_S
            and follower in self._log.get_memberships()[-1].members
        ]
        return min(candidates, key=lambda follower: peers[follower].load, default=None)
