"""The leader's handling of deltas and write grants during one term.

A delta is acknowledged once it is applied here, and every in-sync member has confirmed its entry
to this leader after the request arrived and has not restarted since, as far as this leader knows.
That the entry is committed is not enough: its other holders may have lost their disks.

If those confirmations come from floors that one collapse can destroy, the answer is `WITHHELD`
until they spread or a tablet has archived the entry. So it is while a lost member's replacement is
catching up. Readers see the delta meanwhile, and its scout keeps the samples.
In a building of one floor or with a radio time, every delta waits for the archive. The leader then
acknowledges unasked, in the order of the log.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from msgspec.structs import replace

from tilemesh.protocol.messages import (
    DeltaId,
    Outcome,
    OutcomeQuery,
    ReadRequest,
    Restored,
    RestoredDelta,
    Status,
    Submit,
    Withdrawal,
)
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.admission.grants import Grants
from tilemesh.replication.admission.spread import is_spread, needs_tablet_copy
from tilemesh.replication.archive.server import ArchiveServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.messages import MEMBER_COUNT
from tilemesh.replication.sharding.reads import ReadServer, send_unavailable
from tilemesh.replication.sharding.state_machine import StateMachine
from tilemesh.replication.storage.shard_log import ShardLog
from tilemesh.replication.storage.store import OutcomeRecord
from tilemesh.replication.storage.tiles import TileStore
from tilemesh.replication.wire import RestoreReply, RestoreRequest

_MAX_PENDING_COUNT: Final = 48
_MAX_PENDING_COUNT_FOR_GRANTS: Final = 32
_MAX_QUEUED_BASE_COUNT: Final = 64
"""A grant waits for the radio here, where its base does not age, and not in the mesh."""
_CONGESTED_RELAY_DELAY_S: Final = 0.03
"""Above this, redundant writes yield to the traffic that passes through, such as a backlog."""
_CONGESTION_HOLD_S: Final = 1.4
"""Relayed traffic comes in bursts, and each gap would release every waiting grant."""
_MAX_WRITER_COUNT: Final = 300
"""Waiters and holders per replica, shared equally by the shards that it leads."""
_LOW_MEMORY_COUNT: Final = 8
_PENDING_BYTES: Final = 350
_MAX_ACKNOWLEDGEMENT_COUNT: Final = 32
"""Of the entries that one round of confirmations acknowledges unasked."""
_QUEUED_BASE_BYTES: Final = 430


@dataclass(slots=True)
class _PendingDelta:
    tile: int
    client: int | None
    """None for an inherited entry, until its scout asks again."""
    is_inherited: bool
    """The entry is of an earlier term."""


class WriteServer:
    def __init__(
        self,
        context: ReplicaContext,
        log: ShardLog,
        leader: Leader,
        machine: StateMachine,
        tiles: TileStore,
        reads: ReadServer,
        archive_server: ArchiveServer,
    ) -> None:
        self._context = context
        self._log = log
        self.leader = leader
        self._machine = machine
        self._tiles, self._versions = tiles, tiles.versions
        self._reads = reads
        self._archive_server = archive_server
        self._pending: dict[DeltaId, _PendingDelta] = {}
        self._pending_counts: Counter[int] = Counter()
        self._unanswered: list[tuple[int, ReadRequest]] = []
        self._queued_bases: list[tuple[int, ReadRequest]] = []
        self.congestion_end_s = -math.inf
        self._has_checked_spread = False
        self._withheld_clients: set[int] = set()
        self._unarchived_indices = range(0)
        """They include each delta that this leader has answered and that awaits the archive."""
        self.grants = Grants(
            context.plan.max_base_age, self._versions.__getitem__, self._pending_counts.__getitem__
        )
        for _, entry in log.read_entries(log.record.applied_index + 1, log.last_index):
            if isinstance(entry.command, Submit):
                self._add_pending(entry.command, None)

    @property
    def nbytes(self) -> int:
        return (
            self.grants.nbytes
            + len(self._pending) * _PENDING_BYTES
            + len(self._queued_bases) * _QUEUED_BASE_BYTES
        )

    @property
    def is_withholding(self) -> bool:
        """The wait for a tablet that is archiving does not count, since it is routine."""
        needs_tablet = bool(self._unarchived_indices) and needs_tablet_copy(self._context.plan)
        lacks_tablet = needs_tablet and not self._archive_server.list_connected_tablets()
        return lacks_tablet or self.leader.withheld_at < math.inf

    @property
    def is_out_of_flash(self) -> bool:
        """No delta is taken then, so that the members stay in sync and serve reads."""
        needs_two_copies = len(self._log.configuration.in_sync) > 1
        return self._context.is_flash_low or (
            needs_two_copies and not self.leader.has_flash_for_two_copies()
        )

    def hand_over_if_flash_is_low(self, now: float) -> None:
        leader, successors = self.leader, self.leader.list_followers_with_flash()
        is_idle = not (leader.is_transferring or leader.is_configuration_pending)
        if self._context.is_flash_low and successors and is_idle and leader.can_commit(now):
            leader.start_transfer(now, min(successors))

    def check_spread(self, now: float) -> bool:
        """Return whether deltas may be acknowledged, and set `leader.withheld_at` by that."""
        leader, self._has_checked_spread = self.leader, True
        may_acknowledge = is_spread(self._context.plan, leader.list_copy_floors())
        leader.withheld_at = math.inf if may_acknowledge else min(leader.withheld_at, now)
        return may_acknowledge

    def poll_spread(self, now: float) -> None:
        """Also check without a request: a new leader once, and any while members may be moving.

        A tablet's archive may be all that protects the acknowledged deltas, and a tablet fetches it
        only while the shard reports that it withholds.
        """
        leader, log = self.leader, self._log
        may_have_gathered = len(log.configuration.in_sync) == MEMBER_COUNT
        may_have_gathered &= not self._archive_server.has_entry(log.commit_index)
        is_due = may_have_gathered or not self._has_checked_spread
        is_due &= log.record.outcome_count > 0
        if leader.withheld_at < math.inf or (
            is_due and not leader.awaits_third_copy and leader.is_stored(leader.first_index)
        ):
            self.check_spread(now)

    def pop_released_clients(self, now: float) -> set[int]:
        """Return the scouts that got `WITHHELD`, once their deltas can be acknowledged."""
        leader, clients = self.leader, self._withheld_clients
        is_ready = clients and not leader.awaits_third_copy and leader.is_stored(leader.first_index)
        if not (is_ready and self.check_spread(now)):
            return set()
        self._withheld_clients = set()
        return clients

    def acknowledge_archived_deltas(self) -> None:
        """One round of confirmations serves all that a tablet has archived since the last call."""
        indices = self._unarchived_indices
        if not indices:
            return
        archived_count = self._archive_server.find_acknowledgeable_index() + 1 - indices.start
        due_indices = indices[: min(max(archived_count, 0), _MAX_ACKNOWLEDGEMENT_COUNT)]
        if due_indices and self.leader.confirm_index(
            due_indices[-1], lambda now: self._acknowledge_entries(now, due_indices)
        ):
            self._unarchived_indices = indices[len(due_indices) :]

    def handle_delta(self, now: float, client: int, delta: Submit | OutcomeQuery) -> None:
        outcome = self._machine.get_final_outcome(delta)
        pending = self._pending.get(delta.delta_id)
        is_known = pending is not None or (outcome is not None and outcome.index > 0)
        self._context.counters["duplicates_suppressed"] += is_known and isinstance(delta, Submit)
        if outcome is not None and outcome.status == Status.APPLIED:
            if self._archive_server.awaits_archive(outcome.index) and self.leader.is_stored(
                outcome.index
            ):
                self._acknowledge_delta(now, client, delta, outcome)  # The answer is not final.
            else:
                self._confirm_and_acknowledge(client, delta, outcome)
        elif get_epoch(delta.base_version) < self._log.epoch and not (
            outcome and outcome.index and get_epoch(outcome.version) == self._log.epoch
        ):
            self._handle_earlier_epoch(now, client, delta)
        elif outcome is not None:
            self._context.counters["refused"] += not is_known
            self.grants.close_grant(now, client, delta.tile)
            self._send_outcome(client, delta, outcome.status)
        elif pending is not None:
            pending.client = client
            self._send_outcome(client, delta, Status.BUSY)
        elif get_epoch(delta.base_version) != self._log.epoch or (
            not self._archive_server.accepts_deltas(now)
        ):
            self._send_outcome(client, delta, Status.BUSY)
        elif isinstance(delta, OutcomeQuery):
            status = Status.UNKNOWN if self._can_accept(client, delta) else Status.BUSY
            self._send_outcome(client, delta, status)
        elif self._can_accept(client, delta):
            self.grants.close_grant(now, client, delta.tile)
            self._add_pending(delta, client)
            self.leader.propose_command(delta)
        else:
            self._send_outcome(client, delta, Status.BUSY)

    def handle_restore(
        self, now: float, request: RestoreRequest, send_reply: Callable[[float, RestoreReply], None]
    ) -> None:
        """Ignore `request` if it cannot be taken now; its sender repeats it."""
        command_ids = tuple(command.delta_id for command in request.commands)
        if (
            request.epoch != self._log.epoch
            or not self._can_append(now)
            or not self._pending.keys().isdisjoint(command_ids)
        ):
            return
        for command in map(self._mark_if_in_view, request.commands):
            if self._was_refusable(command, request):
                self._context.counters["stale_restorations"] += 1
            elif self._is_restorable(command.delta_id, request.source_epoch):
                self._add_pending(command, None)
                self.leader.propose_command(command)
                self._context.counters["restored"] += 1
        request_id, delta_ids = request.request_id, request.delta_ids + command_ids

        def reply(now: float) -> None:
            versions = tuple(map(self._find_applied_version, delta_ids))
            send_reply(now, RestoreReply(self._log.group, request_id, versions))

        self.leader.confirm_index(self._log.last_index, reply)

    def handle_applied(self, now: float, submit: Submit, outcome: OutcomeRecord) -> None:
        pending = self._pending.pop(submit.delta_id, None)
        if pending is None:
            return
        self._pending_counts[pending.tile] -= 1
        if not self._pending_counts[pending.tile]:
            del self._pending_counts[pending.tile]
        self._context.counters["refused"] += outcome.status != Status.APPLIED
        if pending.client is None:
            return
        if outcome.status != Status.APPLIED:
            self._send_outcome(pending.client, submit, outcome.status)
        elif self._is_confirmed(pending, outcome.index):
            self._acknowledge_delta(now, pending.client, submit, outcome)
        else:
            self._confirm_and_acknowledge(pending.client, submit, outcome)

    def request_grant(self, now: float, scout: int, request: ReadRequest) -> None:
        grants, writer_count = self.grants, _MAX_WRITER_COUNT // self._context.led_count
        if grants.is_holder(scout, request.tile):
            if grants.renew_grant(now, scout, request):
                self._reads.answer_request(scout, request)
        elif grants.is_finished(now, scout, request):
            return
        elif grants.add_waiter(now, scout, request, self._limit_count(writer_count)):
            self._unanswered.append((scout, request))
        else:
            send_unavailable(self._context, scout, request)

    def issue_grant(self, now: float) -> bool:
        """Send the base of one new grant, and return whether there was one to issue."""
        if (
            not self.grants
            or self.leader.is_transferring
            or self.is_out_of_flash
            or len(self._pending) >= _MAX_PENDING_COUNT_FOR_GRANTS
            or self._is_base_queue_full()
            or not self._archive_server.accepts_deltas(now)
        ):
            return False
        is_congested = self._is_congested(now)
        grant = self.grants.pop_grant(now, self._reads.is_servable, is_congested=is_congested)
        if grant is not None:
            self._context.counters["grants"] += 1
            self._reads.answer_request(*grant)
            self._queued_bases.append(grant)
        return grant is not None

    def notify_waiters(self) -> None:
        """Tell the scouts whose latest request got no grant that it is queued."""
        for scout, request in self._unanswered:
            if self.grants.is_waiting(scout, request.tile):
                send_unavailable(self._context, scout, request, is_queued=True)
        self._unanswered.clear()

    def _handle_earlier_epoch(self, now: float, client: int, delta: Submit | OutcomeQuery) -> None:
        """A superseded log may have applied `delta`, so its refusal needs a log entry.

        Only a `Withdrawal` proves that the scout has no acknowledgement, and will accept none.
        """
        if pending := self._pending.get(delta.delta_id):
            pending.client = client
        if pending or not self._can_append(now):
            self._send_outcome(client, delta, Status.BUSY)
        elif isinstance(delta, Withdrawal) and delta.epoch == self._log.epoch:
            self.grants.close_grant(now, client, delta.tile)
            self._add_pending(command := delta.create_command(), client)
            self.leader.propose_command(command)
        else:
            self._send_outcome(client, delta, Status.EARLIER_EPOCH)

    def _can_append(self, now: float) -> bool:
        """Return whether the log takes a restored or a withdrawn delta now."""
        return (
            self._machine.epoch == self._log.epoch
            and len(self._pending) < self._limit_count(_MAX_PENDING_COUNT)
            and not self.leader.is_transferring
            and not self.is_out_of_flash
            and not self._archive_server.is_closed(now)
        )

    def _is_restorable(self, delta_id: DeltaId, source_epoch: int) -> bool:
        """The scout of a withdrawn delta accepts an acknowledgement only from a later epoch."""
        outcome = self._machine.find_outcome(delta_id)
        return outcome is None or (
            outcome.status != Status.APPLIED and get_epoch(outcome.version) <= source_epoch
        )

    def _was_refusable(self, command: Restored, request: RestoreRequest) -> bool:
        """Return whether the epoch of the sender's log may have refused `command` as stale.

        That needs no log entry. A later leader of that epoch lacked the sender's entry, which was
        thus never committed, and the delta was stale when this log left the epoch.
        """
        epoch = request.source_epoch
        if not (
            command.delta_id in request.uncommitted_ids
            and get_epoch(command.base_version) == epoch < self._log.epoch
            and request.source_term < self._log.find_last_term(epoch)
        ):
            return False
        end_count, _ = self._tiles.load_epoch_end(command.tile, epoch)
        return end_count - remove_epoch(command.base_version) > self._context.plan.max_base_age

    def _mark_if_in_view(self, command: Restored) -> Restored:
        if not isinstance(command, RestoredDelta):
            return command
        epoch = get_epoch(command.original_version)
        # A view of an epoch that the log lacks has not overruled the tile, so its deltas must.
        is_in_view = epoch in self._log.list_epochs() and any(
            get_epoch(version) == epoch and version >= command.original_version
            for version in self._machine.outcomes.list_view_versions(command.tile)
        )
        return replace(command, is_in_view=is_in_view)

    def _find_applied_version(self, delta_id: DeltaId) -> int:
        outcome = self._machine.find_outcome(delta_id)
        return outcome.version if outcome and outcome.status == Status.APPLIED else 0

    def _limit_count(self, max_count: int) -> int:
        return min(max_count, _LOW_MEMORY_COUNT) if self._context.is_memory_low else max_count

    def _is_congested(self, now: float) -> bool:
        if self._context.mesh.estimate_relay_delay_s() > _CONGESTED_RELAY_DELAY_S:
            self.congestion_end_s = now + _CONGESTION_HOLD_S
        return now < self.congestion_end_s

    def _is_base_queue_full(self) -> bool:
        """Only the bases of grants count: other reads have a lower priority in the mesh."""
        max_count = self._limit_count(_MAX_QUEUED_BASE_COUNT)
        if len(self._queued_bases) >= max_count:
            self._queued_bases = [g for g in self._queued_bases if self._reads.is_reply_queued(*g)]
        return len(self._queued_bases) >= max_count

    def _can_accept(self, client: int, delta: Submit | OutcomeQuery) -> bool:
        """A delta without a grant must neither outdate a granted base nor be stale on arrival."""
        if (
            len(self._pending) >= self._limit_count(_MAX_PENDING_COUNT)
            or self.leader.is_transferring
            or self.is_out_of_flash
        ):
            return False
        age = self._versions[delta.tile] + self._pending_counts[delta.tile] - delta.base_version
        return age <= self._context.plan.max_base_age and (
            self.grants.is_holder(client, delta.tile) or self.grants.has_room(delta.tile)
        )

    def _add_pending(self, submit: Submit, client: int | None) -> None:
        if submit.delta_id not in self._pending:
            self._pending[submit.delta_id] = _PendingDelta(submit.tile, client, client is None)
            self._pending_counts[submit.tile] += 1

    def _is_confirmed(self, pending: _PendingDelta, index: int) -> bool:
        """Every confirmation of an entry that this leader appended is later than its request."""
        return not pending.is_inherited and self.leader.is_stored(index)

    def _confirm_and_acknowledge(
        self, client: int, delta: Submit | OutcomeQuery, outcome: OutcomeRecord
    ) -> None:
        query = OutcomeQuery(delta.delta_id, delta.tile, delta.base_version)
        if not self.leader.confirm_index(
            outcome.index, lambda now: self._acknowledge_delta(now, client, query, outcome)
        ):
            self._send_outcome(client, query, Status.BUSY)

    def _acknowledge_entries(self, now: float, indices: range) -> None:
        for index, entry in self._log.read_entries(indices[0], indices[-1]):
            submit = entry.command
            if submit is None or isinstance(submit, Restored):
                continue
            client, outcome = submit.delta_id.node_id, self._machine.find_outcome(submit.delta_id)
            is_scout = client in self._context.plan.possible_scout_ids
            if is_scout and outcome and (outcome.status, outcome.index) == (Status.APPLIED, index):
                self._acknowledge_delta(now, client, submit, outcome)

    def _acknowledge_delta(
        self, now: float, client: int, delta: Submit | OutcomeQuery, outcome: OutcomeRecord
    ) -> None:
        """Every in-sync member has confirmed the entry, and reported its floor in that reply."""
        status = Status.WITHHELD
        has_copies = not self.leader.awaits_third_copy and self.check_spread(now)
        needs_tablet = needs_tablet_copy(self._context.plan)
        if (has_copies and not needs_tablet) or self._archive_server.has_entry(outcome.index):
            awaits_archive = self._archive_server.awaits_archive(outcome.index)
            status = Status.UNARCHIVED if awaits_archive else Status.APPLIED
        elif not needs_tablet and len(self._withheld_clients) < _MAX_PENDING_COUNT:
            self._withheld_clients.add(client)
        if status != Status.APPLIED and (needs_tablet or self._context.plan.radio_time_s):
            indices = outcome.index, *self._unarchived_indices[:1], *self._unarchived_indices[-1:]
            self._unarchived_indices = range(min(indices), max(indices) + 1)
        self._context.counters["withheld_outcomes"] += status == Status.WITHHELD
        version = replace_epoch(outcome.version, self._log.epoch)  # See `is_epoch_applied`.
        self._send_outcome(client, delta, status, version)

    def _send_outcome(
        self, client: int, delta: Submit | OutcomeQuery, status: Status, version: int | None = None
    ) -> None:
        version = self._versions[delta.tile] if version is None else version
        is_final = not (status in (Status.BUSY, Status.UNKNOWN) or status.is_withheld)
        self._context.send_message(
            client, Outcome(delta.delta_id, status, version), key=(delta.delta_id, is_final)
        )
