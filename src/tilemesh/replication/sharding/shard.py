"""One shard on one replica: its Raft group, its state machine and its clients."""

import math
from collections import deque
from collections.abc import Iterable
from typing import Final

import msgspec

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import (
    OutcomeQuery,
    ReadRequest,
    Redirect,
    Release,
    Status,
    Submit,
    Withdrawal,
)
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.admission.apply_gate import ApplyGate
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.archive.server import ArchiveServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.group import Group
from tilemesh.replication.raft.messages import Append, GroupMessage, Heartbeat
from tilemesh.replication.restore.pending import PendingRestorations
from tilemesh.replication.restore.restorer import Restorer
from tilemesh.replication.sharding.diagnosis import lacks_second_host
from tilemesh.replication.sharding.gap_repair import GapRepair
from tilemesh.replication.sharding.launch import ElectionDelay
from tilemesh.replication.sharding.placer import Placer
from tilemesh.replication.sharding.reads import ReadServer, send_unavailable
from tilemesh.replication.sharding.state_machine import StateMachine
from tilemesh.replication.storage.shard_log import ShardLog
from tilemesh.replication.storage.tiles import TileStore
from tilemesh.replication.wire import (
    CopyReport,
    DiskFailure,
    ForceRecovery,
    GapQuery,
    GapReply,
    RestoreReply,
    RestoreRequest,
)

ClientMessage = ReadRequest | Submit | OutcomeQuery | Release

_APPLY_BATCH_COUNT: Final = 4
"""Entries applied in one call, unless the radio is busy."""
_MAX_UNAPPLIED_COUNT: Final = 96
"""A new leader takes no write before it is this close, since it tracks each unapplied delta."""
_ANNOUNCED_ENTRY_COUNT: Final = 12
"""A new leader spares the writers of this many last entries their timeouts at the former one."""
_REPAIR_PAUSE_S: Final = 6
_PAUSE_REPEAT_S: Final = 1.0
_MAX_PAUSED_COUNT: Final = 64
_RATE_WINDOW_S: Final = 20
_REPORT_INTERVAL_S: Final = 8.0
_FIXED_BYTES: Final = 6500
_MAX_DEFERRED_COUNT: Final = 24
_READ_BYTES: Final = 450
_LEADER_BYTES: Final = 4000


class Shard:
    def __init__(
        self, context: ReplicaContext, shard: int, tiles: TileStore, model: SceneModel, now: float
    ) -> None:
        self._context = context
        self._tiles = tiles
        self.log = ShardLog(context, shard)
        self._machine = StateMachine(context, self.log, tiles, model)
        self.group = Group(context, self.log, now)
        self._election_delay = (
            ElectionDelay(context, shard, self.log.configuration, now)
            if self.group.is_dormant
            else None
        )
        self._reads = ReadServer(context, self.log, tiles)
        self.archive_server = ArchiveServer(context, self.log, self.group)
        self._apply_gate = ApplyGate(context, self.log, self.archive_server)
        self._restorer = Restorer(context, self.log, model)
        self.pending_restorations = PendingRestorations()
        self._gap_repair = GapRepair(context, self.log, now)
        self._writes: WriteServer | None = None
        self._deferred_reads: dict[tuple[int, int], ReadRequest] = {}
        """By client and tile."""
        self._paused_s: dict[int, float] = {}
        """By scout, when it was last told to wait."""
        self._placer: Placer | None = None
        self._report_s = now
        self._applied_counts: deque[list[int]] = deque(maxlen=_RATE_WINDOW_S)
        """[second, deltas applied in it]."""

    @property
    def nbytes(self) -> int:
        write_bytes = _LEADER_BYTES + self._writes.nbytes if self._writes else 0
        return (
            _FIXED_BYTES
            + self.group.nbytes
            + self._machine.outcomes.nbytes
            + self._restorer.nbytes
            + self.archive_server.nbytes
            + write_bytes
            + _READ_BYTES * (len(self._deferred_reads) + len(self._paused_s) // 4)
        )

    @property
    def is_readable(self) -> bool:
        return not self.group.is_recovering and self.group.is_member and self.log.is_epoch_applied

    @property
    def is_withholding(self) -> bool:
        writes = self._get_current_write_server()
        return writes is not None and (writes.is_withholding or self._apply_gate.lacks_tablet)

    @property
    def is_restoring(self) -> bool:
        return not self._restorer.is_idle

    @property
    def is_out_of_flash(self) -> bool:
        writes = self._get_current_write_server()
        return writes is not None and writes.is_out_of_flash

    @property
    def has_writers(self) -> bool:
        return self._writes is not None and bool(self._writes.grants)

    def count_recent_deltas(self, now: float) -> int:
        return sum(count for second, count in self._applied_counts if second > now - _RATE_WINDOW_S)

    def create_redirect(self, now: float) -> Redirect:
        if self._election_delay and self.group.is_dormant:
            first = self._election_delay.list_candidates(now)[0]
            leader = None if first == self._context.node_id else first
            return Redirect(self.log.group, leader, self.log.configuration.members)
        self.group.record_waiting_client(now)
        is_unready = self.group.leader is not None and self._writes is None
        leader = None if is_unready else self.group.get_live_leader(now)
        configuration = self.log.configuration
        return Redirect(self.log.group, leader, configuration.members, configuration.sequence)

    def create_report(self) -> CopyReport:
        log, group = self.log, self.group
        has_leader = bool(group.is_dormant or group.leader or (group.follower and group.is_member))
        if not (group.is_dormant or log.configuration.allows_commits):
            context = self._context
            replica_ids = context.plan.replica_ids
            live_ids = {n for n in replica_ids if context.mesh.estimate_cost(n) < math.inf}
            live_ids.add(context.node_id)
            has_leader &= not lacks_second_host(context.plan, log.configuration, live_ids)
        return CopyReport(log.group, log.incarnation, log.configuration, log.end, has_leader)

    def handle_request(self, now: float, client: int, request: ClientMessage) -> None:
        if isinstance(request, ReadRequest):
            self.group.record_client_epoch(
                now, get_epoch(max(request.min_version, request.min_index or 0))
            )
        elif isinstance(request, Withdrawal):
            self.group.record_client_epoch(now, request.epoch)
        elif not isinstance(request, Release):
            self.group.record_client_epoch(now, get_epoch(request.base_version))
        if self._election_delay and client not in self._context.plan.tablet_ids:
            self._election_delay.record_client(now)
            self.run_timers(now)
        writes = self._get_write_server()
        if isinstance(request, Release):
            if writes:
                writes.grants.close_grant(now, client, request.tile)
        elif (
            writes and self._pause_client(now, client, writes) and isinstance(request, ReadRequest)
        ):
            return
        elif isinstance(request, ReadRequest) and (writes or self._is_local_read(request)):
            self._handle_read(now, client, request)
        elif writes and not isinstance(request, ReadRequest):
            writes.handle_delta(now, client, request)
        elif isinstance(request, ReadRequest) and self._can_defer_read():
            self._deferred_reads[client, request.tile] = request
        else:
            redirect = self.create_redirect(now)
            self._context.send_message(client, redirect, key=("redirect", self.log.group))

    def handle_recovery(self, now: float, recovery: ForceRecovery) -> None:
        report = self.create_report()
        if report.state == recovery.report.state and not report.has_leader:
            self.group.record_client_epoch(now, recovery.known_epoch)
            self.group.force_leadership(now)

    def handle_restore(
        self, now: float, source: int, message: RestoreRequest | RestoreReply
    ) -> None:
        tiles = self._context.placement.get_tiles(self.log.group)
        if isinstance(message, RestoreReply):
            self._restorer.handle_reply(now, message)
        elif (writes := self._get_write_server()) and all(
            c.tile in tiles for c in message.commands
        ):
            if message.epoch == self.log.epoch:
                self.pending_restorations.record_request(now, source, message)
            writes.handle_restore(
                now, message, lambda t, reply: self._send_restore(t, source, reply)
            )

    def handle_peer_message(self, now: float, source: int, message: GroupMessage) -> None:
        if isinstance(message, GapQuery):
            self._gap_repair.handle_query(source, message, is_leader=bool(self.group.leader))
        elif isinstance(message, GapReply):
            self._gap_repair.handle_reply(now, source, message)
        elif isinstance(message, DiskFailure):
            if self.group.leader:
                self.group.leader.poll_followers(now, 0)
        elif self.log.gap and isinstance(message, Append | Heartbeat):
            if message.term >= self.log.term:  # Its entries would replace those after the gap.
                self._gap_repair.leader = source
        else:
            self.group.handle_message(now, source, message)

    def run_timers(self, now: float) -> None:
        group = self.group
        self._gap_repair.send_query(now)
        if self._election_delay and group.is_dormant:
            if not self._election_delay.is_over(now):
                if now >= self._election_delay.early_vote_s:
                    group.collect_early_votes(now)
                return
            rank = self._election_delay.list_candidates(now).index(self._context.node_id)
            group.start_launch(now, rank)
        self._election_delay = None
        group.run_timers(now)
        if placer := self._get_placer():
            placer.poll(now)
            if self._paused_s and self.log.configuration.sealed_end is None:
                self._announce_leadership(self._paused_s)
                self._paused_s.clear()
                placer.leader.has_paused_clients = False
        if now >= self._report_s and group.needs_operator(now):
            self._report_s = now + _REPORT_INTERVAL_S
            report = self.create_report()
            for tablet_id in self._context.plan.tablet_ids:
                self._context.send_message(tablet_id, report, key=("copy", self.log.group))
        if writes := self._get_current_write_server():
            writes.poll_spread(now)
            self._announce_leadership(writes.pop_released_clients(now))
            writes.acknowledge_archived_deltas()
            writes.hand_over_if_flash_is_low(now)
            self._context.counters["expired_grants"] += writes.grants.expire_writers(now)

    def advance(self, now: float, changed_tiles: set[int]) -> float:
        """Do the work that has become possible, and return when more of it is due."""
        due_s = self.group.advance(now)
        if self.group.leader:
            self.log.discard_gaps()
            self._apply_gate.advance(now, self.group.leader)
        writes, leader = self._get_write_server(), self.group.leader
        if self._deferred_reads and not self.group.is_candidate:
            reads, self._deferred_reads = self._deferred_reads, {}
            for (client, _), request in reads.items():
                self.handle_request(now, client, request)
        is_applying = self._has_entries_to_apply()
        if is_applying:
            self._apply_entries(now, changed_tiles)
        if restore_request := self._restorer.poll(now):
            target = self._choose_restore_target(now)
            self._restorer.record_attempt(now, target)
            self._send_restore(now, target, restore_request)
        if leader:
            leader.run_confirmations(now)
            due_s = min(due_s, leader.send_entries(now))
        due_s = min(due_s, max(now, self._restorer.deadline_s))
        if writes and writes.grants and is_applying and self._context.is_radio_busy():
            return now
        if writes:
            if writes.issue_grant(now):
                due_s = now
                self._record_grant_peaks(writes)
            elif writes.congestion_end_s > now:
                due_s = min(due_s, writes.congestion_end_s)
            writes.notify_waiters()
        return now if self._has_entries_to_apply() else due_s

    def _has_entries_to_apply(self) -> bool:
        return self.log.unapplied_count > 0 and self._machine.request_checkpoint()

    def _choose_restore_target(self, now: float) -> int:
        """Only a member watches the leader, so the others try each member in turn."""
        leader, attempt_count = (
            self.group.get_live_leader(now),
            self._restorer.retries.attempt_count,
        )
        if leader and (self.group.is_member or attempt_count % 2 == 0):
            return leader
        members = self.log.configuration.members
        return members[attempt_count // 2 % len(members)]

    def _send_restore(
        self, now: float, destination: int, message: RestoreRequest | RestoreReply
    ) -> None:
        if destination == self._context.node_id:
            self.handle_restore(now, destination, message)
        else:
            key = type(message).__name__, self.log.group
            self._context.send_message(destination, message, TrafficClass.DELTA, key=key)

    def _get_placer(self) -> Placer | None:
        leader, reconfigurer = self.group.leader, self.group.reconfigurer
        if leader is None or reconfigurer is None:
            self._placer = None
            self._paused_s.clear()
        elif self._placer is None or self._placer.leader is not leader:
            self._placer = Placer(self._context, self.log, leader, reconfigurer)
        return self._placer

    def _get_current_write_server(self) -> WriteServer | None:
        """Return None for that of an ended term, whose followers need not match the log."""
        return self._writes if self._writes and self._writes.leader is self.group.leader else None

    def _get_write_server(self) -> WriteServer | None:
        leader, self._writes = self.group.leader, self._get_current_write_server()
        unapplied_count = self.log.last_index - self.log.record.applied_index
        if leader and self._writes is None and unapplied_count <= _MAX_UNAPPLIED_COUNT:
            self._writes = WriteServer(
                self._context,
                self.log,
                leader,
                self._machine,
                self._tiles,
                self._reads,
                self.archive_server,
            )
            self._announce_leadership(self._list_last_writers())
        return self._writes

    def _pause_client(self, now: float, client: int, writes: WriteServer) -> bool:
        """Return whether a scout must wait for a repair."""
        is_tablet = client in self._context.plan.tablet_ids
        is_sealed = bool(self.log.configuration.sealed_end) and not is_tablet
        writes.leader.has_paused_clients |= is_sealed
        if is_sealed and now - self._paused_s.get(client, -math.inf) > _PAUSE_REPEAT_S:
            self._announce_leadership([client], _REPAIR_PAUSE_S)
            if len(self._paused_s) < _MAX_PAUSED_COUNT:
                self._paused_s[client] = now
        return is_sealed

    def _list_last_writers(self) -> set[int]:
        log = self.log
        entries = log.read_entries(max(1, log.last_index - _ANNOUNCED_ENTRY_COUNT), log.last_index)
        return {entry.command.delta_id.node_id for _, entry in entries if entry.command}

    def _announce_leadership(self, clients: Iterable[int], pause_s: int = 0) -> None:
        log, context = self.log, self._context
        members, sequence = log.configuration.members, log.configuration.sequence
        redirect = Redirect(log.group, context.node_id, members, sequence, pause_s)
        for client in sorted(clients):
            if client in context.plan.possible_scout_ids:
                context.send_message(client, redirect, key=("redirect", log.group))

    def _can_defer_read(self) -> bool:
        """A candidate will lead within one round trip, which is less than a redirect costs."""
        return self.group.is_candidate and len(self._deferred_reads) < _MAX_DEFERRED_COUNT

    def _is_local_read(self, request: ReadRequest) -> bool:
        return request.min_index is not None and not request.write_priority and self.is_readable

    def _handle_read(self, now: float, reader: int, request: ReadRequest) -> None:
        leader = self.group.leader
        if leader and request.min_index is None:
            index = leader.max_read_index
            bounded = msgspec.structs.replace(request, min_index=index)
            if not leader.confirm_index(
                index, lambda confirmed_s: self._handle_read(confirmed_s, reader, bounded)
            ):
                send_unavailable(self._context, reader, request)
        elif request.write_priority and self._writes:
            self._writes.request_grant(now, reader, request)
        else:
            self._reads.answer_request(reader, request)

    def _apply_entries(self, now: float, changed_tiles: set[int]) -> None:
        counts = self._applied_counts
        if not counts or counts[-1][0] != int(now):
            counts.append([int(now), 0])
        context, epoch = self._context, self._machine.epoch
        batch_count = 1 if context.is_radio_busy() else _APPLY_BATCH_COUNT
        for index, submit, outcome in self._machine.apply_entries(batch_count):
            if outcome.status == Status.APPLIED and outcome.index == index:
                changed_tiles.add(submit.tile)
                counts[-1][1] += 1
                context.counters["applied"] += 1
            if self._writes:
                self._writes.handle_applied(now, submit, outcome)
        if self._machine.epoch != epoch:  # It is a part of every version.
            changed_tiles.update(context.placement.get_tiles(self.log.group))

    def _record_grant_peaks(self, writes: WriteServer) -> None:
        context, grants = self._context, writes.grants
        context.peak_writer_count = max(context.peak_writer_count, grants.peak_writer_count)
        context.longest_wait_s = max(context.longest_wait_s, grants.longest_wait_s)
