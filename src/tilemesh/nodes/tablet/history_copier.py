"""Copies the logs and checkpoints of ended sorties from the other tablets, and serves its own.

Archives only grow, so the tablets converge in any order, and nothing is stored about the progress.
The oldest sortie comes first: a checkpoint is larger than the logs from which it can be rebuilt.
"""

import math
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Generator
from contextlib import suppress
from itertools import accumulate, takewhile
from typing import Final

import msgspec
from msgspec.structs import replace

from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.archive.messages import MAX_SEGMENT_ENTRY_COUNT, Segment
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.history_messages import (
    MAX_TERM_COUNT,
    HistoryQuery,
    HistoryReply,
    HistoryRequest,
    LogQuery,
    SortieSummary,
)
from tilemesh.replication.checkpoint.records import ChunkRequest
from tilemesh.replication.checkpoint.store import MAX_RECORD_BYTES

_MIN_TIMEOUT_S: Final = 4.0
_MAX_ATTEMPT_COUNT: Final = 6
_QUERY_INTERVAL_S: Final = 30.0
_ROUTE_TIMEOUT_S: Final = 45.0
"""From a launch or a boot, until the relays have connected the tablets."""
_SEGMENT_BYTES: Final = 3000
"""A segment takes no further entry once its payloads have this size."""

_Job = Generator[tuple[int, HistoryQuery], HistoryReply, None]
"""Yields a sortie and a query, and resumes with the reply."""


class HistoryCopier:
    def __init__(self, context: NodeContext, history: SiteHistory) -> None:
        self._context, self._history = context, history
        peer_ids = (n for n in context.plan.tablet_ids if n != context.node_id)
        self._query_times = dict.fromkeys(peer_ids, -math.inf)
        """By tablet, when its summaries are due."""
        self._copied_digests: dict[tuple[int, int], int] = {}
        """By tablet and sortie, the last `log_digest` of which this tablet has everything."""
        self._summaries: dict[int, tuple[int, SortieSummary]] = {}
        """Of this tablet's sorties, each with the count of segments that it covers."""
        self._timers = RequestTimers(context.mesh, _MIN_TIMEOUT_S)
        self._retries = RetrySchedule(self._timers)
        self._first_poll_at = math.inf
        self._job: _Job | None = None
        self._request: HistoryRequest | None = None
        self._peer_id, self._has_seen_radios_end = 0, False
        self._compared_counts = dict.fromkeys(self._query_times, 0)
        """By tablet, the sorties of which this tablet has copied all logs."""
        self._tried_tiles: dict[tuple[int, int, int], set[int]] = defaultdict(set)
        """By tablet, sortie and its `checkpoint_tile_count`, the records that were requested."""
        self._differing_sorties: dict[int, set[int]] = {}
        """By tablet."""

    @property
    def is_copying(self) -> bool:
        return self._request is not None and self._request.query is not None

    def list_connected_tablets(self) -> list[int]:
        return [n for n in self._query_times if self._context.mesh.estimate_cost(n) < math.inf]

    def list_uncompared_tablets(self) -> list[int]:
        """Return those that may have further logs of the earlier sorties."""
        sortie = self._context.plan.sortie.number
        return [n for n, count in self._compared_counts.items() if count < sortie]

    def awaits_logs(self, now: float) -> bool:
        """Return whether a tablet that has a route, or may soon get one, has yet to be compared."""
        sortie, connected_ids = self._context.plan.sortie, self.list_connected_tablets()
        self._first_poll_at = min(self._first_poll_at, now)
        is_early = now < max(self._first_poll_at, sortie.start_s) + _ROUTE_TIMEOUT_S
        return any(is_early or n in connected_ids for n in self.list_uncompared_tablets())

    def list_differing_sorties(self) -> set[int]:
        """Return those of which another tablet may have more."""
        return set[int]().union(*self._differing_sorties.values())

    def handle_message(
        self, now: float, source: int, message: HistoryRequest | HistoryReply
    ) -> None:
        if source not in self._query_times:
            return
        if isinstance(message, HistoryRequest):
            with suppress(sqlite3.Error):  # The sender turns to another tablet.
                reply = self._create_reply(now, message)
                self._context.send_message(now, source, reply, TrafficClass.BACKLOG, key="history")
        elif self._request and (source, message.request_id) == (
            self._peer_id,
            self._request.request_id,
        ):
            self._retries.record_reply(now)
            self._resume_job(now, message)

    def poll(self, now: float) -> None:
        """Call this only while there is spare air time."""
        if now >= self._context.plan.radio_end_s and not self._has_seen_radios_end:
            self._has_seen_radios_end = True
            self._query_times = dict.fromkeys(self._query_times, now)
        if self._request is None:
            self._start_job(now)
        elif now >= self._retries.due_at:
            if self._retries.attempt_count < _MAX_ATTEMPT_COUNT:
                self._send_request(now, self._request)
            else:
                self._end_job(now)

    def _count_ended_sorties(self, now: float) -> int:
        return self._context.plan.sortie.number + (now >= self._context.plan.radio_end_s)

    def _start_job(self, now: float) -> None:
        peer_ids = [n for n in self.list_connected_tablets() if now >= self._query_times[n]]
        if peer_ids and (sortie_count := self._count_ended_sorties(now)):
            self._peer_id = min(peer_ids, key=self._context.mesh.estimate_cost)
            self._job, self._retries = self._copy_history(sortie_count), RetrySchedule(self._timers)
            self._resume_job(now, None)

    def _resume_job(self, now: float, reply: HistoryReply | None) -> None:
        assert self._job is not None
        try:
            sortie, query = self._job.send(reply) if reply else next(self._job)
        except (StopIteration, sqlite3.Error):
            self._end_job(now)
            return
        self._request = HistoryRequest(self._context.platform.random.getrandbits(32), sortie, query)
        self._send_request(now, self._request)

    def _end_job(self, now: float) -> None:
        self._job = self._request = None
        self._query_times[self._peer_id] = now + _QUERY_INTERVAL_S

    def _send_request(self, now: float, request: HistoryRequest) -> None:
        peer_id = self._peer_id
        self._context.send_message(now, peer_id, request, TrafficClass.BACKLOG, key="history query")
        self._retries.record_attempt(now, peer_id)

    def _copy_history(self, sortie_count: int) -> _Job:
        reply = yield 0, None
        summaries = {
            sortie: summary
            for sortie, summary in enumerate(reply.summaries[:sortie_count])
            if summary.shard_count and sortie in self._history.plans
            if summary.log_digest != self._summarize_sortie(sortie).log_digest
            if summary.log_digest != self._copied_digests.get((self._peer_id, sortie))
        }
        present = self._context.plan.sortie.number
        self._differing_sorties[self._peer_id] = summaries.keys() - {present}
        for sortie, summary in summaries.items():
            for shard in range(summary.shard_count):
                yield from self._copy_log(sortie, shard)
            self._copied_digests[self._peer_id, sortie] = summary.log_digest
            self._differing_sorties[self._peer_id].discard(sortie)
        self._compared_counts[self._peer_id] = len(reply.summaries)
        for sortie, summary in enumerate(reply.summaries[:present]):
            if sortie in self._history.plans:
                yield from self._copy_starts(sortie, summary)

    def _copy_starts(self, sortie: int, summary: SortieSummary) -> _Job:
        """Fetch those that an archived log needs, and that the copied logs do not rebuild."""
        history = self._history
        tried_tiles = self._tried_tiles[self._peer_id, sortie, summary.checkpoint_tile_count]
        tiles = sorted(history.missing_starts[sortie])
        for tile in tiles if summary.checkpoint_tile_count else ():
            is_new = tile not in tried_tiles and history.needs_start(sortie, tile)
            if is_new and history.is_start_lost(sortie, tile):
                yield from self._copy_record(sortie, tile)
                tried_tiles.add(tile)

    def _copy_record(self, sortie: int, tile: int) -> _Job:
        record, record_bytes = b"", MAX_RECORD_BYTES
        while len(record) < record_bytes:
            reply = yield sortie, ChunkRequest(tile, len(record))
            if not (reply.chunk and reply.chunk.data):
                return
            record += reply.chunk.data
            record_bytes = min(record_bytes, reply.chunk.record_bytes)
        self._history.add_record(sortie, tile, record)

    def _copy_log(self, sortie: int, shard: int) -> _Job:
        tree, has_progress = self._history.open_archive(sortie).trees[shard], True
        while has_progress:
            term_ends = tuple(tree.list_term_ends()[:MAX_TERM_COUNT])
            reply, has_progress = (yield sortie, LogQuery(shard, term_ends)), False
            for segment in reply.segments:
                is_next = segment.shard == shard and tree.has_position(segment.previous)
                if is_next and self._history.add_segment(sortie, segment):
                    has_progress = True

    def _summarize_sortie(self, sortie: int) -> SortieSummary:
        history = self._history
        if sortie not in history.plans:  # Its scouts have only joined another.
            return SortieSummary(0, 0, 0)
        archive = history.open_archive(sortie)
        segment_count, summary = self._summaries.get(sortie, (None, None))
        if summary is None or segment_count != len(archive.segments):
            ends = [
                segment
                for shard, tree in sorted(archive.trees.items())
                for segment in tree.list_missing_segments(shard, tree.list_term_ends())
                if segment.previous.index or segment.is_final
            ]
            shard_count = max((segment.shard + 1 for segment in ends), default=0)
            summary = SortieSummary(zlib.crc32(msgspec.msgpack.encode(ends)), shard_count, 0)
            self._summaries[sortie] = len(archive.segments), summary
        missing_count = len(history.missing_starts[sortie])
        return replace(summary, checkpoint_tile_count=history.plan.grid.tile_count - missing_count)

    def _create_reply(self, now: float, request: HistoryRequest) -> HistoryReply:
        reply, sortie_count = HistoryReply(request.request_id), self._count_ended_sorties(now)
        match request.query:
            case None:
                summaries = tuple(map(self._summarize_sortie, range(sortie_count)))
                return replace(reply, summaries=summaries)
            case _ if request.sortie >= sortie_count or request.sortie not in self._history.plans:
                return reply
            case LogQuery(shard, term_ends):
                tree = self._history.open_archive(request.sortie).trees.get(shard)
                segments = tree.list_missing_segments(shard, term_ends) if tree else []
                with_entries = [_truncate_segment(item) for item in segments if item.entries]
                return replace(reply, segments=tuple(with_entries[:1] or segments))
            case ChunkRequest():
                file = self._history.open_checkpoint(request.sortie)
                return replace(reply, chunk=file.read_chunk(request.query))


def _truncate_segment(segment: Segment) -> Segment:
    entries = segment.entries[:MAX_SEGMENT_ENTRY_COUNT]
    sizes = accumulate(entry.command.payload_bytes if entry.command else 0 for entry in entries)
    count = 1 + len(list(takewhile(lambda size: size < _SEGMENT_BYTES, sizes)))
    entries = entries[:count]
    is_whole = len(entries) == len(segment.entries)
    return replace(segment, entries=entries, is_final=segment.is_final and is_whole)
