"""A scout's conversations with shard leaders, at most one per tile.

    READ    fetch the base               -> SUBMIT with a fitted delta, unless nothing is new
    SUBMIT  send or offer the frozen delta -> done when its outcome is final

A delta whose acknowledgement is withheld frees its tile for later evidence; see `WithheldWrites`.

A read asks for a grant only where writers compete: for a rebase, a small gain, a crowded site
or `send_redundant`.
A delta whose outcome is unknown is never dropped or changed. Writes that start together share their
packets. After a timeout, one of them probes the shard and the others wait for its answer, and a
payload is repeated only when the leader asks for it: so congestion lowers the load.
"""

import math
from abc import ABC, abstractmethod
from collections import defaultdict
from dataclasses import dataclass
from typing import Final, Generic, TypeVar

from tilemesh.model.field.views import TileView
from tilemesh.network.load import compute_load_factor
from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.delta_ledger import DeltaLedger, FrozenDelta
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.withheld_writes import PackedDelta, WithheldWrites
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import (
    Message,
    Outcome,
    OutcomeQuery,
    ReadReply,
    ReadRequest,
    Redirect,
    Release,
    Status,
    Submit,
    Unavailable,
    Withdrawal,
)
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.deadline import compute_closing_time

_MAX_WRITE_COUNT: Final = 80
_MAX_BATCH_TILE_COUNT: Final = 16
_WRITE_BYTES: Final = 400
_ESTIMATOR_BYTES: Final = 160
_MIN_TIMEOUT_S: Final = 2.0
_MAX_TIMEOUT_S: Final = 12.0
_TIMEOUT_PER_HOP_S: Final = 0.5
_SLOW_RADIO_KBIT_S: Final = 50.0
"""Below this bit rate, timeouts grow with the frame time, or retries would fill the radios."""
_RETRY_DELAY_S: Final = 1.0
_BUSY_SHARE: Final = 0.25
"""Of the time for which the leader has been busy. Queries would otherwise fill a slow path."""
_PROMPT_ATTEMPT_COUNT: Final = 4
_MAX_PAUSE_S: Final = 60
_QUEUED_RETRY_DELAY_S: Final = 7.0
_MAX_PROMPT_REDIRECT_COUNT: Final = 2
_MAX_READ_ATTEMPT_COUNT: Final = 6
_INITIAL_ROUND_TRIP_S: Final = 0.5

_Delta = TypeVar("_Delta", bound=FrozenDelta)


@dataclass(slots=True, eq=False)
class _Write(Generic[_Delta]):
    tile: int
    write_class: WriteClass
    request: ReadRequest | None = None
    delta: _Delta | None = None
    packed: PackedDelta | None = None
    """Stands for a withheld `delta` that has been freed."""
    target: int = 0
    deadline_s: float = 0.0
    is_answered: bool = True
    """No reply is awaited, so the deadline is that of the next transmission and not a timeout."""
    timeout_count: int = 0
    is_payload_sent: bool = False
    is_committed: bool = False
    """The shard has applied the delta, and has withheld the acknowledgement."""
    committed_s: float = math.inf
    """When the scout learned that."""
    withdrawal_epoch: int = 0
    """If positive, the delta is withdrawn, and outcomes of earlier epochs are void."""
    busy_s: float = math.inf
    """When the leader first answered that it is busy."""
    first_request: tuple[int, float] | None = None
    """The target and the time of the first transmission since the last reply."""


class TileWriter(ABC, Generic[_Delta]):
    def __init__(
        self,
        context: NodeContext,
        ledger: DeltaLedger,
        directory: ShardDirectory,
        reader: TileReader,
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._directory = directory
        self._reader = reader
        self._writes: dict[int, _Write[_Delta]] = {}
        self._withheld: dict[int, WithheldWrites[_Write[_Delta]]] = {}
        """By shard."""
        self._replies: dict[int, ReadReply] = {}
        self._fitted_writes: list[_Write[_Delta]] = []
        """Their deltas wait for those of the other `_replies`, so as to share a packet."""
        self._round_trips: dict[int, RoundTripEstimator] = defaultdict(
            lambda: RoundTripEstimator(_INITIAL_ROUND_TRIP_S)
        )
        self._resume_s: dict[int, float] = {}
        """By shard, while its leader has asked for a pause, or the search for it backs off."""
        self.backlog_sent_bytes = 0
        """Coded deltas of the backlog, each counted once."""

    def __contains__(self, tile: int) -> bool:
        return tile in self._writes

    @property
    def nbytes(self) -> int:
        return (
            self._reader.nbytes
            + len(self._writes) * _WRITE_BYTES
            + sum(1 + len(withheld.writes) for withheld in self._withheld.values()) * _WRITE_BYTES
            + sum(withheld.packed_bytes for withheld in self._withheld.values())
            + (len(self._round_trips) + len(self._resume_s)) * _ESTIMATOR_BYTES
            + sum(_WRITE_BYTES + len(reply.view.data) for reply in self._replies.values())
        )

    @property
    def has_replies(self) -> bool:
        """While this holds, call `process_reply` instead of `poll` and `suspend_writes`."""
        return bool(self._replies)

    @property
    def has_withheld_deltas(self) -> bool:
        is_queried = any(write.packed for write in self._writes.values())
        return is_queried or not all(withheld.is_empty for withheld in self._withheld.values())

    def count_active_writes(self, write_class: WriteClass) -> int:
        """Count the writes in `write_class`, except those stalled on an unreachable shard."""
        return len(self._list_active_shards(write_class))

    def list_tiles(self) -> list[int]:
        return list(self._writes)

    def has_active_writes(self, shard: int | None) -> bool:
        """Refinements do not count, since they must not hold up other writes."""
        writes = () if shard is None else self._list_shard_writes(shard)
        return any(
            write.timeout_count < 2 and write.write_class is not WriteClass.REFINEMENT
            for write in writes
        )

    def list_deltas(self) -> list[_Delta]:
        """Return the deltas that the map may lack."""
        return [w.delta for w in self._writes.values() if w.delta and not w.is_committed]

    def list_unsent_deltas(self) -> list[_Delta]:
        """Return the deltas that no log can hold, since their payloads never left this scout."""
        return [w.delta for w in self._writes.values() if w.delta and not w.is_payload_sent]

    def list_withheld_deltas(self) -> list[_Delta]:
        """Return the committed deltas that await their acknowledgement, except queried ones."""
        return [w.delta for shard in self._withheld.values() for w in shard.writes if w.delta]

    def release_withheld_evidence(self) -> bool:
        """Free the evidence of the largest withheld delta; return False if none has any left."""
        delta = max(self.list_withheld_deltas(), key=lambda d: d.evidence_bytes, default=None)
        if delta is None or not delta.evidence_bytes:
            return False
        self._release_evidence(delta)
        return True

    def pack_withheld_deltas(self) -> bool:
        """Free all but each shard's oldest; return False if there were none."""
        has_packed = False
        for withheld in self._withheld.values():
            for write in [w for w in withheld.writes[1:] if not w.withdrawal_epoch]:
                if packed := self._pack_delta(write.delta) if write.delta else write.packed:
                    withheld.add_packed_delta(packed)
                withheld.writes.remove(write)
                has_packed = True
        return has_packed

    def get_delta_bytes(self, tile: int) -> int:
        write = self._writes.get(tile)
        return write.delta.nbytes if write and write.delta else 0

    def count_free_slots(self, shard: int, write_class: WriteClass) -> int:
        """A shard has one unanswered batch per write class, and one probe while it is silent."""
        if shard in self._resume_s:
            return 0
        writes = self._list_shard_writes(shard)
        is_silent = self._directory.get_route(shard).timeout_count > 0
        if any(is_silent or (w.write_class is write_class and not w.is_answered) for w in writes):
            return 0
        free_count = min(
            1 if is_silent else _MAX_BATCH_TILE_COUNT,
            write_class.window - self._count_window_writes(shard, write_class),
            _MAX_WRITE_COUNT - len(self._writes),
        )
        return max(0, free_count)

    def start_read(
        self, now: float, tile: int, write_class: WriteClass, write_priority: int = 0
    ) -> None:
        """Fetch the base of `tile`. A delta follows if the scout's evidence calls for one."""
        request = self._reader.create_request(tile, write_priority)
        write = self._writes[tile] = _Write(tile, write_class, request)
        self._transmit(now, write, sends_payload=False)

    def query_outcome(self, now: float, delta: _Delta, write_class: WriteClass) -> None:
        """Write a delta that was fitted on a cached base; the payload follows only if needed."""
        write = self._writes[delta.submit.tile] = _Write(
            delta.submit.tile, write_class, delta=delta
        )
        self._transmit(now, write, sends_payload=False)

    def record_leader(self, now: float, shard: int, leader: int) -> None:
        """End the search for the leader of `shard`, since `leader` has reported that it commits."""
        is_valid = shard < len(self._context.placement.members)
        is_valid &= leader in self._context.plan.replica_ids
        if not is_valid or self._directory.is_leader(shard, leader):
            return
        self._directory.record_leader(shard, leader)
        self._resume_s.pop(shard, None)
        self._retarget_writes(shard, leader, now)

    def evict_base(self) -> bool:
        return self._reader.evict_base()

    def suspend_writes(self) -> None:
        """Cancel reads when the link is lost. Sent deltas are offered once it is back."""
        self._writes = {tile: write for tile, write in self._writes.items() if not write.request}
        for write in self._writes.values():
            write.is_answered, write.deadline_s, write.first_request = True, -math.inf, None

    def poll(self, now: float) -> None:
        self._resume_s = {shard: t for shard, t in self._resume_s.items() if now < t}
        for write in [
            w for w in self._writes.values() if now >= w.deadline_s and not w.is_answered
        ]:
            if self._context.mesh.is_queued(write.target, write.tile):
                write.deadline_s = now + _RETRY_DELAY_S
            else:
                self._handle_timeout(now, write)
        for write in [w for w in self._writes.values() if now >= w.deadline_s]:
            shard = self._get_shard(write.tile)
            if shard in self._resume_s:
                continue
            probes = (w for w in self._list_shard_writes(shard) if now < w.deadline_s)
            probe = next(probes, None) if self._directory.get_route(shard).timeout_count else None
            if probe is None:
                self._transmit(now, write, sends_payload=False)
            else:
                write.timeout_count = max(write.timeout_count, probe.timeout_count)
        for shard in self._withheld.keys() - self._resume_s.keys():
            self._query_withheld(now, shard)

    def process_reply(self, now: float) -> None:
        """Fit at most one delta, so that the radio is served in between."""
        self._handle_read_reply(now, self._replies.pop(next(iter(self._replies))))
        while self._fitted_writes and not self._replies:
            write = self._fitted_writes.pop(0)
            if self._writes.get(write.tile) is write:
                self._transmit(now, write, sends_payload=True)

    def handle_message(self, now: float, source: int, message: Message) -> None:
        match message:
            case ReadReply() if write := self._find_read(message.request_id):
                self._record_answer(now, source, write)
                self._replies[write.tile] = message
            case Outcome():
                self._handle_outcome(now, source, message)
            case Unavailable():
                self._handle_unavailable(now, source, message)
            case Redirect():
                self._handle_redirect(now, source, message)

    def _query_withheld(self, now: float, shard: int) -> None:
        withheld = self._withheld[shard]
        if now < withheld.query_at or any(w.is_committed for w in self._list_shard_writes(shard)):
            return
        query_count = _MAX_BATCH_TILE_COUNT if withheld.is_released else 1
        while len(withheld.writes) < query_count and (packed := withheld.pop_packed_delta()):
            write = _Write[_Delta](
                packed.tile, WriteClass.BACKLOG, packed=packed, is_committed=True
            )
            withheld.writes.append(write)
        idle_writes: dict[int, _Write[_Delta]] = {}
        for write in withheld.writes:  # A tablet archives the oldest first.
            if write.tile not in self._writes:
                idle_writes.setdefault(write.tile, write)
        for write in list(idle_writes.values())[:query_count]:
            withheld.writes.remove(write)
            self._writes[write.tile] = write
            self._transmit(now, write, sends_payload=False)
        if withheld.is_released and withheld.is_empty:
            del self._withheld[shard]

    def _count_window_writes(self, shard: int, write_class: WriteClass) -> int:
        """Each neighbouring leader has its own redundant window, so a busy one idles no other."""
        if write_class is not WriteClass.REDUNDANT:
            return self.count_active_writes(write_class)
        window = self._get_window_key(shard)
        return sum(self._get_window_key(s) == window for s in self._list_active_shards(write_class))

    def _get_window_key(self, shard: int) -> int | None:
        is_neighbour = self._context.mesh.get_relay(self._directory.get_route(shard).target)
        return shard if is_neighbour else None

    def _list_active_shards(self, write_class: WriteClass) -> list[int]:
        """Return the shard of each write that `count_active_writes` counts."""
        writes = (w for w in self._writes.values() if w.write_class is write_class)
        shards = (self._get_shard(write.tile) for write in writes if write.timeout_count < 2)
        return [shard for shard in shards if shard not in self._resume_s]

    def _needs_grant(self, *, is_rebase: bool) -> bool:
        return is_rebase or self._context.plan.send_redundant

    def _get_shard(self, tile: int) -> int:
        return self._context.placement.tile_shards[tile]

    def _list_shard_writes(self, shard: int) -> list[_Write[_Delta]]:
        return [write for write in self._writes.values() if self._get_shard(write.tile) == shard]

    def _get_submit(self, write: _Write[_Delta]) -> Submit | None:
        if write.packed:
            return self._ledger.restore_submit(write.packed)
        return write.delta.submit if write.delta else None

    def _is_answered_by(self, write: _Write[_Delta], outcome: Outcome) -> bool:
        submit = self._get_submit(write)
        return submit is not None and submit.delta_id == outcome.delta_id

    def _find_read(self, request_id: int) -> _Write[_Delta] | None:
        return next(
            (w for w in self._writes.values() if w.request and w.request.request_id == request_id),
            None,
        )

    def _record_answer(self, now: float, source: int, write: _Write[_Delta]) -> None:
        """A late answer from the first target counts in full, and makes it the target again."""
        shard, first_request = self._get_shard(write.tile), write.first_request
        route, write.first_request = self._directory.get_route(shard), None
        if first_request is not None and first_request[0] == source:
            self._round_trips[shard].add_sample(min(now - first_request[1], _MAX_TIMEOUT_S))
            route.candidates.insert(0, source)
        if route.target == source:
            if route.timeout_count:
                self._resume_s.pop(shard, None)
            self._directory.record_answer(shard)

    def _transmit(self, now: float, write: _Write[_Delta], *, sends_payload: bool) -> None:
        message: ReadRequest | Submit | OutcomeQuery | None = write.request
        if submit := self._get_submit(write):
            query_fields = submit.delta_id, submit.tile, submit.base_version
            if write.withdrawal_epoch:
                message = Withdrawal(*query_fields, submit.model_hash, write.withdrawal_epoch)
            else:
                message = submit if sends_payload and write.delta else OutcomeQuery(*query_fields)
        assert message is not None
        route = self._directory.get_tile_route(write.tile)
        write.target = route.target
        write.first_request = write.first_request or (write.target, now)
        # Finishing a write frees a grant and memory, so it precedes new reads.
        traffic_class, priority = (
            write.write_class.traffic_class,
            write.write_class.mesh_priority + bool(write.delta),
        )
        self._context.send_message(
            now, write.target, message, traffic_class, key=write.tile, priority=priority
        )
        write.is_answered = False
        if isinstance(message, Submit) and not write.is_payload_sent:
            write.is_payload_sent = True
            if write.write_class is WriteClass.BACKLOG:
                self.backlog_sent_bytes += len(message.payload)
        cost = self._context.mesh.estimate_cost(write.target)
        min_timeout_s = _MIN_TIMEOUT_S + _TIMEOUT_PER_HOP_S * (cost if cost < math.inf else 0)
        min_timeout_s *= compute_load_factor(self._context.mesh.get_load())
        min_timeout_s = min(_MAX_TIMEOUT_S, min_timeout_s)
        round_trip = self._round_trips[self._get_shard(write.tile)]
        backoff = 1 + 0.5 * min(write.timeout_count, 4) * self._context.platform.random.random()
        backoff *= max(1.0, _SLOW_RADIO_KBIT_S / self._context.plan.radio.bitrate_kbit_s)
        backoff *= math.sqrt(self._context.mesh.get_retry_factor())
        write.deadline_s = now + backoff * round_trip.get_timeout_s(min_timeout_s, _MAX_TIMEOUT_S)

    def _handle_timeout(self, now: float, write: _Write[_Delta]) -> None:
        write.timeout_count += 1
        write.is_answered = True
        self._directory.record_timeout(self._get_shard(write.tile), write.target)
        self._back_off(now, self._get_shard(write.tile))
        if write.request is not None and write.timeout_count >= _MAX_READ_ATTEMPT_COUNT:
            self._reader.record_unavailable(write.tile)
            del self._writes[write.tile]

    def _handle_redirect(self, now: float, source: int, redirect: Redirect) -> None:
        """`source` has dropped the requests, so repeating them adds no load."""
        self._directory.handle_redirect(source, redirect)
        if source == redirect.leader:
            if self._directory.is_leader(redirect.shard, source):
                self._follow_leader(now, source, redirect)
            return
        for write in self._list_shard_writes(redirect.shard):
            if write.target != source or write.is_answered:
                continue
            route, write.first_request = self._directory.get_route(redirect.shard), None
            if (
                route.target == redirect.leader
                and route.timeout_count <= _MAX_PROMPT_REDIRECT_COUNT
            ):
                sends_payload = write.is_payload_sent and not write.timeout_count
                self._transmit(now, write, sends_payload=sends_payload)
            else:
                write.is_answered = True
                write.timeout_count += redirect.leader is None
                self._back_off(now, redirect.shard)
                write.deadline_s = now + (_RETRY_DELAY_S if redirect.leader is None else 0.0)

    def _back_off(self, now: float, shard: int) -> None:
        """After many failed attempts the shard is congested or down, and more would not help."""
        factor = self._context.mesh.get_retry_factor()
        excess_count = (
            self._directory.get_route(shard).timeout_count - _PROMPT_ATTEMPT_COUNT / factor
        )
        if excess_count > 0:
            pause_s = min(excess_count * _RETRY_DELAY_S, _MAX_TIMEOUT_S)
            self._resume_s[shard] = now + min(factor * pause_s, _MAX_PAUSE_S)

    def _follow_leader(self, now: float, leader: int, redirect: Redirect) -> None:
        """Reads that are paused are dropped, so that they occupy no slot."""
        self._resume_s[redirect.shard] = resume_s = now + min(redirect.pause_s, _MAX_PAUSE_S)
        if not redirect.pause_s and redirect.shard in self._withheld:
            self._withheld[redirect.shard].release_writes(now)
        for write in self._list_shard_writes(redirect.shard):
            if redirect.pause_s and write.request is not None:
                del self._writes[write.tile]
            elif redirect.pause_s or write.is_answered or write.target != leader:
                write.is_answered, write.deadline_s, write.first_request = True, resume_s, None

    def _retarget_writes(self, shard: int, leader: int, deadline_s: float) -> None:
        for write in self._list_shard_writes(shard):
            if write.tile not in self._replies and (write.is_answered or write.target != leader):
                write.is_answered, write.deadline_s, write.first_request = True, deadline_s, None

    def _handle_unavailable(self, now: float, source: int, message: Unavailable) -> None:
        write = self._find_read(message.request_id)
        if write is None:
            return
        write.is_answered = True
        if message.queued:  # Only the leader queues a read.
            self._directory.get_tile_route(write.tile).candidates.insert(0, source)
            self._record_answer(now, source, write)
            write.timeout_count = 0
            write.deadline_s = now + _QUEUED_RETRY_DELAY_S
        else:
            self._reader.record_unavailable(write.tile)
            self._directory.record_timeout(self._get_shard(write.tile), source)
            write.timeout_count += 1
            write.deadline_s = now + _RETRY_DELAY_S

    def _handle_read_reply(self, now: float, reply: ReadReply) -> None:
        coded = reply.view
        write = self._find_read(reply.request_id)
        if write is None or write.request is None or coded.tile != write.tile:
            return
        tile, is_granted = write.tile, write.request.write_priority > 0
        write.request, write.timeout_count = None, 0
        view = self._reader.accept_reply(reply)
        if view is not None:
            write.delta = self._fit_delta(now, tile, coded.version, view)
        if write.delta is not None:
            self._fitted_writes.append(write)
            return
        del self._writes[tile]
        if is_granted:
            self._context.send_message(
                now, write.target, Release(tile), TrafficClass.DELTA, key=tile, priority=3
            )

    @abstractmethod
    def _fit_delta(self, now: float, tile: int, version: int, base: TileView) -> _Delta | None:
        """Return a delta whose submission is recorded, or None if nothing is worth one."""

    @abstractmethod
    def _record_commit(self, delta: _Delta, version: int) -> None:
        """The shard has applied `delta` as `version`. Called once, at or before its outcome."""

    @abstractmethod
    def _resolve_delta(self, delta: _Delta, outcome: Outcome) -> None: ...

    @abstractmethod
    def _release_evidence(self, delta: _Delta) -> None:
        """Free what `delta` keeps in order to be fitted again, and zero its `evidence_bytes`."""

    def _pack_delta(self, delta: _Delta) -> PackedDelta:
        """`delta` is freed, and `_resolve_packed_delta` gets its outcome."""
        submit = delta.submit
        fields = submit.tile, submit.base_version, submit.sample_count
        return PackedDelta(submit.delta_id.sequence, *fields, 0)

    def _resolve_packed_delta(self, delta: PackedDelta, outcome: Outcome) -> None:
        self._ledger.record_outcome(self._ledger.restore_submit(delta), outcome)

    def _resolve_write(self, write: _Write[_Delta], outcome: Outcome) -> None:
        if write.packed:
            self._resolve_packed_delta(write.packed, outcome)
        elif write.delta:
            self._resolve_delta(write.delta, outcome)

    def _handle_outcome(self, now: float, source: int, outcome: Outcome) -> None:
        write = next((w for w in self._writes.values() if self._is_answered_by(w, outcome)), None)
        if write is None:
            if outcome.status == Status.APPLIED:
                self._finish_withheld_write(now, outcome)
            return
        self._record_answer(now, source, write)
        shard, epoch = self._get_shard(write.tile), get_epoch(outcome.version)
        is_void = epoch < write.withdrawal_epoch
        if outcome.status == Status.EARLIER_EPOCH and epoch > write.withdrawal_epoch:
            write.withdrawal_epoch = epoch
            self._transmit(now, write, sends_payload=False)
        elif outcome.status in (Status.BUSY, Status.EARLIER_EPOCH) or is_void:
            write.is_answered, write.busy_s = True, min(write.busy_s, now)
            delay_s = min(_RETRY_DELAY_S + _BUSY_SHARE * (now - write.busy_s), _MAX_TIMEOUT_S)
            write.deadline_s = now + delay_s + self._round_trips[shard].smoothed_s
        elif outcome.status == Status.UNKNOWN:
            if (
                write.delta
                and source == write.target
                and not self._context.mesh.is_queued(source, write.tile)
            ):
                self._transmit(now, write, sends_payload=True)
        else:
            self._finish_write(now, write, outcome)

    def _finish_withheld_write(self, now: float, outcome: Outcome) -> None:
        """Take an acknowledgement that the leader has sent unasked."""
        for shard, withheld in self._withheld.items():
            for write in withheld.writes:
                is_void = get_epoch(outcome.version) < write.withdrawal_epoch
                if self._is_answered_by(write, outcome) and not is_void:
                    withheld.remove_write(now, write)
                    if withheld.is_empty:
                        del self._withheld[shard]
                    self._reader.record_version(write.tile, outcome.version)
                    self._resolve_write(write, outcome)
                    return

    def _finish_write(self, now: float, write: _Write[_Delta], outcome: Outcome) -> None:
        shard, delta = self._get_shard(write.tile), write.delta
        del self._writes[write.tile]
        self._reader.record_version(write.tile, outcome.version)
        is_applied = outcome.status == Status.APPLIED or outcome.status.is_withheld
        if delta and is_applied and not write.is_committed:
            write.is_committed, write.committed_s = True, now
            self._record_commit(delta, outcome.version)
        if delta and outcome.status == Status.UNARCHIVED and delta.evidence_bytes:
            self._release_evidence(delta)  # If the radios stop first, this scout's does too.
        if outcome.status.is_withheld:
            write.timeout_count, write.busy_s = 0, math.inf
            closing_s = compute_closing_time(self._context.plan)
            self._withheld.setdefault(shard, WithheldWrites(now, closing_s)).add_write(now, write)
            return
        if write.is_committed and shard in self._withheld:
            self._withheld[shard].release_writes(now)
        self._resolve_write(write, outcome)
