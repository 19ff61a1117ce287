"""One shard on one replica: its Raft group, its state machine and its clients."""

import math
from collections import deque
from typing import Final

import msgspec

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import OutcomeQuery, ReadRequest, Redirect, Release, Status, Submit
from tilemesh.replication.admission.write_throttle import WriteThrottle, is_redundant_write
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.group import Group
from tilemesh.replication.raft.log import ShardLog
from tilemesh.replication.sharding.reads import ReadServer, send_unavailable
from tilemesh.replication.sharding.state_machine import StateMachine
from tilemesh.replication.storage.tiles import TileStore

ClientMessage = ReadRequest | Submit | OutcomeQuery | Release

_APPLY_BATCH_COUNT: Final = 4
"""Entries applied in one call, unless the radio is busy."""
_MAX_UNAPPLIED_COUNT: Final = 96
"""A new leader takes no write before it is this close, since it tracks each unapplied delta."""
_RATE_WINDOW_S: Final = 20
_FIXED_BYTES: Final = 6000


class Shard:
    def __init__(
        self, context: ReplicaContext, shard: int, tiles: TileStore, model: SceneModel, now: float
    ) -> None:
        self._context = context
        self._tiles = tiles
        self.log = ShardLog(context.database, shard, context.placement.members[shard])
        self._machine = StateMachine(context, self.log, tiles, model)
        self.group = Group(context, self.log, now)
        self._reads = ReadServer(context, self.log, tiles)
        self._writes: WriteServer | None = None
        self._throttle = WriteThrottle()
        self._applied_counts: deque[list[int]] = deque(maxlen=_RATE_WINDOW_S)
        """[second, deltas applied in it]."""

    @property
    def nbytes(self) -> int:
        write_bytes = self._throttle.nbytes + (self._writes.nbytes if self._writes else 0)
        return _FIXED_BYTES + self.group.nbytes + write_bytes

    @property
    def is_readable(self) -> bool:
        return not self.group.is_recovering and self.group.is_member

    @property
    def has_writers(self) -> bool:
        return self._writes is not None and bool(self._writes.grants)

    def count_recent_deltas(self, now: float) -> int:
        return sum(count for second, count in self._applied_counts if second > now - _RATE_WINDOW_S)

    def create_redirect(self, now: float) -> Redirect:
        is_unready = self.group.leader is not None and self._writes is None
        leader = None if is_unready else self.group.get_live_leader(now)
        return Redirect(self.log.shard, leader, self.group.list_members())

    def handle_request(self, now: float, client: int, request: ClientMessage) -> None:
        writes = self._get_write_server()
        if isinstance(request, Release):
            if writes:
                writes.grants.close_grant(now, client, request.tile)
        elif isinstance(request, ReadRequest) and (writes or self._is_local_read(request)):
            self._handle_read(now, client, request)
        elif writes and not isinstance(request, ReadRequest):
            writes.handle_delta(now, client, request)
        else:
            redirect = self.create_redirect(now)
            self._context.send_message(client, redirect, key=("redirect", self.log.shard))

    def run_timers(self, now: float) -> None:
        self.group.run_timers(now)
        if self._writes:
            self._context.counters["expired_grants"] += self._writes.grants.expire_writers(now)

    def advance(self, now: float, changed_tiles: set[int]) -> float:
        """Do the work that has become possible, and return when more of it is due."""
        self.group.advance(now)
        writes, leader, due_s = self._get_write_server(), self.group.leader, math.inf
        is_applying = self._has_entries_to_apply(now)
        if is_applying:
            self._apply_entries(now, changed_tiles)
        if leader:
            leader.run_confirmations(now)
            due_s = leader.send_entries(now)
        if writes and writes.grants and is_applying and self._context.is_radio_busy():
            return now
        if writes:
            if writes.issue_grant(now):
                due_s = now
                self._record_grant_peaks(writes)
            writes.notify_waiters()
        return now if self._has_entries_to_apply(now) else due_s

    def _has_entries_to_apply(self, now: float) -> bool:
        """A learner whose copy has been abandoned leaves its backlog unapplied."""
        if self.log.has_backlog and not self.group.is_member:
            return self.group.has_leader_contact(now)
        return self.log.unapplied_count > 0

    def _get_write_server(self) -> WriteServer | None:
        leader = self.group.leader
        if self._writes and self._writes.leader is not leader:
            self._writes = None
        unapplied_count = self.log.last_index - self.log.record.applied_index
        if leader and self._writes is None and unapplied_count <= _MAX_UNAPPLIED_COUNT:
            self._writes = WriteServer(
                self._context, self.log, leader, self._machine, self._tiles, self._reads
            )
        return self._writes

    def _is_local_read(self, request: ReadRequest) -> bool:
        return request.min_index is not None and not request.write_priority and self.is_readable

    def _handle_read(self, now: float, reader: int, request: ReadRequest) -> None:
        if request.min_index is None:
            # Followers may apply an entry before the leader, so the bound is its last index.
            leader, index = self.group.leader, self.log.last_index
            bounded = msgspec.structs.replace(request, min_index=index)
            if leader is None or not leader.confirm_index(
                index, lambda confirmed_s: self._handle_read(confirmed_s, reader, bounded)
            ):
                send_unavailable(self._context, reader, request)
        elif request.write_priority and self._writes:
            self._request_grant(now, self._writes, reader, request)
        else:
            self._reads.answer_request(reader, request)

    def _request_grant(
        self, now: float, writes: WriteServer, scout: int, request: ReadRequest
    ) -> None:
        """A scout whose redundant write is throttled asks again, like one that is queued."""
        if (
            not is_redundant_write(request)
            or not writes.leader.competes_with_repair(now)
            or writes.grants.is_holder(scout, request.tile)
            or writes.grants.is_waiting(scout, request.tile)
            or self._throttle.admit_write(now, scout)
        ):
            writes.request_grant(now, scout, request)
        else:
            self._context.counters["throttled_requests"] += 1
            send_unavailable(self._context, scout, request, is_queued=True)

    def _apply_entries(self, now: float, changed_tiles: set[int]) -> None:
        counts = self._applied_counts
        if not counts or counts[-1][0] != int(now):
            counts.append([int(now), 0])
        context = self._context
        batch_count = 1 if context.is_radio_busy() else _APPLY_BATCH_COUNT
        for index, submit, outcome in self._machine.apply_entries(batch_count):
            if outcome.status == Status.APPLIED and outcome.index == index:
                changed_tiles.add(submit.tile)
                counts[-1][1] += 1
                context.counters["applied"] += 1
            if self._writes:
                self._writes.handle_applied(submit, outcome)

    def _record_grant_peaks(self, writes: WriteServer) -> None:
        context, grants = self._context, writes.grants
        context.peak_writer_count = max(context.peak_writer_count, grants.peak_writer_count)
        context.longest_wait_s = max(context.longest_wait_s, grants.longest_wait_s)
