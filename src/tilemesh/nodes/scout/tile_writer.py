"""A scout's conversations with shard leaders, at most one per tile.

    READ    fetch the base               -> SUBMIT with a fitted delta, unless nothing is new
    SUBMIT  send or offer the frozen delta -> done when its outcome is final

A read asks for a write grant only where writers compete: for a rebase, and with `send_redundant`.
A delta whose outcome is unknown is never dropped or changed.
"""

from dataclasses import dataclass
from typing import Final

from tilemesh.model.field.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import MIN_NOVELTY_M2, Delta, Evidence
from tilemesh.nodes.scout.revalidation import Revalidator
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.write_schedule import NoveltyForecast, WriteClass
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
)

_WRITE_BYTES: Final = 400
_TIMEOUT_S: Final = 2.0
_TIMEOUT_PER_HOP_S: Final = 0.5
_SLOW_RADIO_KBIT_S: Final = 50.0
"""Below this bit rate, timeouts grow with the frame time, or retries would fill the radios."""
_RETRY_DELAY_S: Final = 1.0
_QUEUED_RETRY_DELAY_S: Final = 7.0
_MAX_READ_ATTEMPT_COUNT: Final = 6
_SLOW_ROUND_TRIP_S: Final = 1.5
_MAX_ROUND_TRIP_S: Final = 5.0
_REMAINDER_M2: Final = 1.0
"""If a read explains most samples, a remainder smaller than this waits for more."""


@dataclass(slots=True)
class _Write:
    tile: int
    write_class: WriteClass
    started_s: float
    request: ReadRequest | None = None
    delta: Delta | None = None
    target: int = 0
    deadline_s: float = 0.0
    is_answered: bool = True
    """The target has replied since the last transmission, so the deadline is not a timeout."""
    timeout_count: int = 0
    is_payload_sent: bool = False


class TileWriter:
    def __init__(
        self,
        context: NodeContext,
        evidence: Evidence,
        directory: ShardDirectory,
        forecast: NoveltyForecast,
        revalidator: Revalidator,
    ) -> None:
        self._context = context
        self._evidence = evidence
        self._directory = directory
        self._forecast = forecast
        self._revalidator = revalidator
        self._reader = TileReader(context, directory)
        self._writes: dict[int, _Write] = {}
        self.backlog_sent_bytes = 0
        """Coded deltas of the backlog, each counted once."""

    def __len__(self) -> int:
        return len(self._writes)

    @property
    def nbytes(self) -> int:
        return self._reader.nbytes + len(self._writes) * _WRITE_BYTES

    def count_active_writes(self, write_class: WriteClass) -> int:
        """Count the writes in `write class`, except those stalled on an unreachable shard."""
        return sum(
            w.write_class is write_class and w.timeout_count < 2 for w in self._writes.values()
        )

    def list_tiles(self) -> list[int]:
        return list(self._writes)

    def get_delta_bytes(self, tile: int) -> int:
        write = self._writes.get(tile)
        return write.delta.nbytes if write and write.delta else 0

    def can_start(self, now: float, tile: int, write_class: WriteClass) -> bool:
        """A shard gets one request at a time until it answers.

        A slow shard gets one per write class, since more would only lengthen its queues. Backlog is
        exempt: it is finite, and its grants go first.
        """
        route = self._directory.get_tile_route(tile)
        if tile in self._writes:
            return False
        writes = self._list_shard_writes(self._get_shard(tile))
        if route.timeout_count or route.min_index is None:
            return not writes
        is_slow = route.round_trip_s > _SLOW_ROUND_TRIP_S and write_class is not WriteClass.BACKLOG
        return not (is_slow and any(write.write_class is write_class for write in writes))

    def load_cached_base(self, tile: int) -> tuple[int, TileView] | None:
        return self._reader.load_cached_base(tile)

    def start_write(self, now: float, tile: int, write_class: WriteClass) -> None:
        pending = self._evidence.pending[tile]
        requests_grant = self._context.plan.send_redundant or bool(pending.replaces)
        priority = write_class.write_priority + min(
            90, int(2 * self._forecast.predict_novelty(pending))
        )
        self.start_read(now, tile, write_class, priority if requests_grant else 0)

    def start_read(
        self, now: float, tile: int, write_class: WriteClass, write_priority: int = 0
    ) -> None:
        """Fetch the base of `tile`. A delta follows if the scout's evidence calls for one."""
        request = self._reader.create_request(tile, write_priority)
        write = self._writes[tile] = _Write(tile, write_class, now, request)
        self._transmit(now, write, sends_payload=False)

    def query_outcome(self, now: float, delta: Delta, write_class: WriteClass) -> None:
        """Write a delta that was fitted on a cached base; the payload follows only if needed."""
        write = self._writes[delta.submit.tile] = _Write(
            delta.submit.tile, write_class, now, delta=delta
        )
        self._evidence.record_submit(delta)
        self._transmit(now, write, sends_payload=False)

    def suspend_writes(self) -> None:
        """Cancel reads when the link is lost. Sent deltas are offered once it is back."""
        self._writes = {tile: write for tile, write in self._writes.items() if write.delta}
        for write in self._writes.values():
            write.is_answered, write.deadline_s = True, 0.0

    def poll(self, now: float) -> None:
        for write in [write for write in self._writes.values() if now >= write.deadline_s]:
            if write.is_answered:
                self._transmit(now, write, sends_payload=False)
            elif self._context.mesh.is_queued(write.target, write.tile):
                write.deadline_s = now + _RETRY_DELAY_S
            else:
                self._handle_timeout(now, write)

    def handle_message(self, now: float, source: int, message: Message) -> None:
        match message:
            case ReadReply():
                self._handle_read_reply(now, message)
            case Outcome():
                self._handle_outcome(now, source, message)
            case Unavailable():
                self._handle_unavailable(now, source, message)
            case Redirect():
                self._handle_redirect(now, source, message)

    def _get_shard(self, tile: int) -> int:
        return self._context.placement.tile_shards[tile]

    def _list_shard_writes(self, shard: int) -> list[_Write]:
        return [write for write in self._writes.values() if self._get_shard(write.tile) == shard]

    def _find_read(self, request_id: int) -> _Write | None:
        return next(
            (w for w in self._writes.values() if w.request and w.request.request_id == request_id),
            None,
        )

    def _transmit(self, now: float, write: _Write, *, sends_payload: bool) -> None:
        message: ReadRequest | Submit | OutcomeQuery | None = write.request
        if write.delta is not None:
            submit = write.delta.submit
            message = (
                submit
                if sends_payload
                else OutcomeQuery(submit.delta_id, submit.tile, submit.base_version)
            )
        assert message is not None
        route = self._directory.get_tile_route(write.tile)
        write.target = route.target
        # Finishing a write frees a grant and memory, so it precedes new reads.
        traffic_class, priority = (
            write.write_class.traffic_class,
            write.write_class.mesh_priority + bool(write.delta),
        )
        is_queued = self._context.send_message(
            now, write.target, message, traffic_class, key=write.tile, priority=priority
        )
        write.is_answered = not is_queued
        if is_queued and isinstance(message, Submit) and not write.is_payload_sent:
            write.is_payload_sent = True
            if write.write_class is WriteClass.BACKLOG:
                self.backlog_sent_bytes += len(message.payload)
        hop_count = min(16.0, self._context.mesh.estimate_cost(write.target))
        backoff = 1 + 0.5 * min(write.timeout_count, 4) * self._context.platform.random.random()
        round_trip_s = max(route.round_trip_s, _TIMEOUT_PER_HOP_S * hop_count)
        backoff *= max(1.0, _SLOW_RADIO_KBIT_S / self._context.plan.radio.bitrate_kbit_s)
        write.deadline_s = now + backoff * (_TIMEOUT_S + round_trip_s)

    def _handle_timeout(self, now: float, write: _Write) -> None:
        write.timeout_count += 1
        self._directory.record_timeout(self._get_shard(write.tile), write.target)
        if write.request is not None and write.timeout_count >= _MAX_READ_ATTEMPT_COUNT:
            self._reader.record_unavailable(write.tile)
            del self._writes[write.tile]
        else:
            self._transmit(now, write, sends_payload=write.timeout_count == 1)

    def _handle_redirect(self, now: float, source: int, redirect: Redirect) -> None:
        self._directory.handle_redirect(source, redirect)
        for write in self._list_shard_writes(redirect.shard):
            if write.target == source and not write.is_answered:
                write.is_answered = True
                write.deadline_s = now + (_RETRY_DELAY_S if redirect.leader is None else 0.0)

    def _handle_unavailable(self, now: float, source: int, message: Unavailable) -> None:
        write = self._find_read(message.request_id)
        if write is None:
            return
        write.is_answered = True
        if message.queued:
            write.timeout_count = self._directory.get_tile_route(write.tile).timeout_count = 0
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
        route = self._directory.get_tile_route(tile)
        round_trip_s = min(now - write.started_s, _MAX_ROUND_TRIP_S)
        route.round_trip_s += 0.3 * (round_trip_s - route.round_trip_s)
        view = self._reader.accept_reply(reply)
        if view is not None:
            self._revalidator.record_read(tile, coded.version)
            if self._check_novelty(now, tile, view) or self._context.plan.send_redundant:
                write.delta = self._evidence.fit_delta(tile, coded.version, view)
        if write.delta is not None:
            self._evidence.record_submit(write.delta)
            self._transmit(now, write, sends_payload=True)
            return
        del self._writes[tile]
        if is_granted:
            self._context.send_message(
                now, write.target, Release(tile), TrafficClass.DELTA, priority=3
            )

    def _check_novelty(self, now: float, tile: int, view: TileView) -> bool:
        """Return whether the evidence on `tile` adds enough to `view`, or corrects enough of it."""
        pending_tiles = self._evidence.pending
        pending = pending_tiles.get(tile)
        before_m2 = pending.novelty_m2 if pending else 0.0
        self._evidence.record_view(now, tile, view)
        after_m2 = pending_tiles[tile].novelty_m2 if tile in pending_tiles else 0.0
        if pending is not None:
            self._forecast.record_read(pending, before_m2, after_m2)
        return after_m2 >= max(MIN_NOVELTY_M2, min(_REMAINDER_M2, before_m2 / 2))

    def _handle_outcome(self, now: float, source: int, outcome: Outcome) -> None:
        write = next(
            (
                w
                for w in self._writes.values()
                if w.delta and w.delta.submit.delta_id == outcome.delta_id
            ),
            None,
        )
        if write is None or write.delta is None:
            return
        if outcome.status == Status.BUSY:
            write.is_answered, write.deadline_s = True, now + 2 * _RETRY_DELAY_S
        elif outcome.status == Status.UNKNOWN:
            if source == write.target and not self._context.mesh.is_queued(source, write.tile):
                self._transmit(now, write, sends_payload=True)
        else:
            del self._writes[write.tile]
            self._directory.get_tile_route(write.tile).timeout_count = 0
            self._reader.record_version(write.tile, outcome.version)
            if outcome.status == Status.APPLIED:
                self._revalidator.record_own_version(write.tile, outcome.version)
            self._evidence.resolve_delta(write.delta, outcome)
