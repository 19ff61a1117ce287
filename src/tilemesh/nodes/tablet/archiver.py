"""Fetches every shard's log into the tablet's archive, before the drones' radios stop.

The tablet asks, so it alone sets the load. It uses spare air time, until a shard's backlog nears
the limit at which its leader would refuse deltas, or half of the radio time has passed.

A shard whose copies one collapse could destroy acknowledges only what a tablet has archived. It has
priority, and is the only kind that is archived without a radio time. In a building of one floor,
all shards are of that kind, so they get a small share while new geometry is waiting.
"""

import logging
import math
import sqlite3
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Final

from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.store import ArchiveStatus
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.admission.spread import needs_tablet_copy
from tilemesh.replication.archive.deadline import (
    compute_backlog_limit,
    compute_closing_time,
    compute_half_time,
)
from tilemesh.replication.archive.messages import (
    LOG_START,
    ArchiveNotice,
    ArchiveReply,
    ArchiveRequest,
    LogPosition,
)
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.history import SiteHistory

_EARLY_RATE_FRACTION: Final = 0.06
"""Of the bit rate, while the map grows slowly. Acknowledgements wait for the archive."""
_SPARE_RATE_FRACTION: Final = 0.2
_PRIORITY_RATE_FRACTION: Final = 0.4
_MAX_BURST_S: Final = 0.5
_MAX_REQUEST_COUNT: Final = 16
"""First attempts that await their reply. A silent shard does not count, so it blocks no other."""
_MIN_TIMEOUT_S: Final = 3.0
_PACKET_BYTES: Final = 100
_TYPICAL_ENTRY_BYTES: Final = 150
"""Of geometry. Appearance is larger, but is written only while there is spare air time."""
_PRIORITY_BACKLOG_FRACTION: Final = 0.75
_QUERY_INTERVAL_S: Final = 15.0
"""The feed reveals most new entries sooner."""
_SHORT_QUERY_INTERVAL_S: Final = 2.0
_SPREAD_DELAY_S: Final = 5.0
"""Members in flight mostly spread within this time, which costs less than the log's transfer."""
_NOTICE_LIFETIME_S: Final = 5.0
_VERIFY_INTERVAL_S: Final = 60.0
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _ShardProgress:
    retries: RetrySchedule
    end: LogPosition = LOG_START
    """Of the log that is being fetched, which after a recovery is not yet the latest one."""
    known_index: int = 0
    members: tuple[int, ...] = ()
    request_id: int | None = None
    requested_at: float = -math.inf
    extended_at: float = -math.inf
    source_id: int | None = None
    """Set after a reply with entries. The next request confirms them, and asks for more."""
    miss_count: int = 0
    """Requests since the leader's last reply."""
    withheld_at: float = math.inf
    """Since when the shard has reported that it withholds its acknowledgements."""
    noticed_at: float = -math.inf
    """When its leader last waited for an archive in order to apply entries."""
    is_blocked: bool = False
    """The last request has confirmed less than is archived, for lack of a checkpoint record."""


class Archiver:
    def __init__(
        self, context: NodeContext, directory: ShardDirectory, history: SiteHistory, now: float
    ) -> None:
        self._context, self._directory, self._history = context, directory, history
        timers, placement = RequestTimers(context.mesh, _MIN_TIMEOUT_S), context.placement
        self._shards = {
            shard: _ShardProgress(RetrySchedule(timers))
            for shard in sorted(set(placement.tile_shards))
        }
        self._led_shards: set[int] = set()
        self._archive: Archive | None = None
        self._failure: str | None = None
        self._budget_bytes, self._polled_at, self._verified_at = 0.0, now, now
        self._verify_archive(now)

    def get_status(self) -> ArchiveStatus | None:
        """Return None without a radio time, since the replicas then keep their logs."""
        if not self._context.plan.radio_time_s:
            return None
        shards = self._shards.values()
        return ArchiveStatus(
            entry_count=sum(shard.end.index for shard in shards),
            pending_count=sum(map(self._count_pending_entries, self._shards)),
            size_bytes=self._archive.size_bytes if self._archive else 0,
            is_complete=all(map(self._is_final, self._shards)),
            closing_s=compute_closing_time(self._context.plan),
            radio_end_s=self._context.plan.radio_end_s,
            failure=self._failure,
        )

    def is_drained(self, now: float) -> bool:
        status = self.get_status()
        return now >= self._context.plan.radio_end_s or not (status and status.pending_count)

    def record_index(self, shard: int, index: int) -> None:
        """Note that the shard's log has reached `index`, which includes its epoch."""
        progress = self._shards[shard]
        progress.known_index = max(progress.known_index, remove_epoch(index))

    def record_withholding(self, now: float, is_withholding: Mapping[int, bool]) -> None:
        """`is_withholding` has the shards whose leaders are in contact."""
        self._led_shards = set(is_withholding)
        for shard, progress in self._shards.items():
            withheld_at = min(progress.withheld_at, now)
            progress.withheld_at = withheld_at if is_withholding.get(shard) else math.inf

    def list_unarchived_shards(self, shards: Iterable[int]) -> list[int]:
        return [n for n in shards if self._count_pending_entries(n)]

    def handle_notice(self, now: float, source: int, notice: ArchiveNotice) -> None:
        """The next request goes to `source`, which also learns from it what is archived."""
        if (
            progress := self._shards.get(notice.shard)
        ) and source in self._context.plan.replica_ids:
            progress.known_index = max(progress.known_index, notice.commit_index)
            progress.noticed_at, progress.source_id = now, source

    def handle_reply(self, now: float, source: int, reply: ArchiveReply) -> None:
        """A late reply is archived too, but moves the position only if it continues from there."""
        segment, plan = reply.segment, self._context.plan
        progress = self._shards.get(segment.shard)
        if progress is None or self._archive is None or source not in plan.replica_ids:
            return
        self._budget_bytes -= sum(e.command.payload_bytes for e in segment.entries if e.command)
        tree = self._archive.trees[segment.shard]
        if not tree.has_segment(segment):
            try:
                self._archive.add_segment(segment)
            except sqlite3.Error as error:
                self._record_failure(error)
                return
            self._failure = None
        is_awaited = reply.request_id == progress.request_id
        is_next = is_awaited or segment.previous == progress.end
        if is_next and segment.entries and tree.has_position(segment.end):
            progress.end, progress.extended_at = segment.end, now
        if not is_awaited:
            return
        progress.request_id = None
        progress.retries.record_reply(now)
        progress.source_id = self._choose_source(source, reply) if segment.entries else None
        if reply.is_leader or reply.last_index > progress.known_index:
            progress.known_index = reply.last_index
        if reply.is_leader:
            progress.miss_count = 0
        if reply.last_index and all(member in plan.replica_ids for member in reply.members):
            progress.members = reply.members

    def poll(self, now: float, is_lightly_loaded: bool, has_spare_air_time: bool) -> None:
        if self._archive is None or now - self._verified_at >= _VERIFY_INTERVAL_S:
            self._verify_archive(now)
        plan = self._context.plan
        priority_shards = {shard for shard in self._shards if self._has_priority(now, shard)}
        fraction = _SPARE_RATE_FRACTION if has_spare_air_time else _EARLY_RATE_FRACTION
        if priority_shards:
            fraction = _PRIORITY_RATE_FRACTION
        if needs_tablet_copy(plan):
            priority_shards |= self._led_shards
            fraction = _PRIORITY_RATE_FRACTION if is_lightly_loaded else _EARLY_RATE_FRACTION
        bytes_per_s = fraction * plan.radio.bytes_per_s
        self._budget_bytes += bytes_per_s * (now - self._polled_at)
        self._budget_bytes = min(self._budget_bytes, bytes_per_s * _MAX_BURST_S)
        self._polled_at = now
        shards = self._shards if is_lightly_loaded and plan.radio_time_s else priority_shards
        due_shards = [shard for shard in shards if self._is_due(now, shard)]
        due_shards.sort(key=lambda n: (n not in priority_shards, self._shards[n].requested_at))
        for shard in due_shards:
            if self._budget_bytes <= 0 or self._count_requests(now) >= _MAX_REQUEST_COUNT:
                break
            self._send_request(now, shard, has_priority=shard in priority_shards)

    def _choose_source(self, source: int, reply: ArchiveReply) -> int:
        """A follower of a busy shard always has more entries, but its leader must learn of them."""
        leader_id, context = reply.leader_id, self._context
        if leader_id is None or leader_id not in context.plan.replica_ids:
            return source
        return leader_id if context.mesh.estimate_cost(leader_id) < math.inf else source

    def _count_pending_entries(self, shard: int) -> int:
        """The entries after a log's closing entry hold no update."""
        progress = self._shards[shard]
        return 0 if self._is_final(shard) else max(0, progress.known_index - progress.end.index)

    def _is_final(self, shard: int) -> bool:
        tree = self._archive.trees[shard] if self._archive else None
        return tree is not None and tree.is_final(tree.end)

    def _has_priority(self, now: float, shard: int) -> bool:
        plan, progress = self._context.plan, self._shards[shard]
        backlog_bytes = _TYPICAL_ENTRY_BYTES * (progress.known_index - progress.end.index)
        return (
            now - progress.withheld_at > _SPREAD_DELAY_S
            or now - progress.noticed_at < _NOTICE_LIFETIME_S
            or backlog_bytes > _PRIORITY_BACKLOG_FRACTION * compute_backlog_limit(plan, now)
            or now >= compute_half_time(plan)
        )

    def _is_due(self, now: float, shard: int) -> bool:
        plan, progress = self._context.plan, self._shards[shard]
        last_radio_end_s = plan.get_radio_end_s(plan.replica_ids[-1])
        if (self._is_final(shard) and not progress.is_blocked) or now >= last_radio_end_s:
            return False
        if progress.request_id is not None:
            return now >= progress.retries.due_at
        if progress.source_id is not None and now - progress.noticed_at < _NOTICE_LIFETIME_S:
            return True
        is_behind = progress.known_index > progress.end.index
        if is_behind and (progress.source_id is not None or not progress.miss_count):
            return True
        is_closed = now >= compute_closing_time(plan)
        polls_often = is_closed or is_behind or progress.source_id is not None
        polls_often |= progress.is_blocked
        polls_often |= needs_tablet_copy(plan) and now - progress.extended_at < _QUERY_INTERVAL_S
        interval_s = _SHORT_QUERY_INTERVAL_S if polls_often else _QUERY_INTERVAL_S
        return now - progress.requested_at >= interval_s

    def _count_requests(self, now: float) -> int:
        return sum(
            shard.retries.attempt_count == 1 and now < shard.retries.due_at
            for shard in self._shards.values()
        )

    def _send_request(self, now: float, shard: int, *, has_priority: bool) -> None:
        context, progress = self._context, self._shards[shard]
        if progress.request_id is None:
            progress.request_id = context.platform.random.getrandbits(12)
        end, committed_end, replayable_end = progress.end, LOG_START, LOG_START
        try:
            if self._archive:
                committed_end = self._archive.trees[shard].find_committed_end(end)
                replayable_end = self._history.find_replayable_end(shard, committed_end)
        except sqlite3.Error as error:
            self._record_failure(error)
        progress.is_blocked = replayable_end != committed_end
        request = ArchiveRequest(
            shard,
            progress.request_id,
            end,
            committed_end,
            has_priority,
            self._failure is None,
            replayable_end if progress.is_blocked else None,
        )
        target = self._choose_target(shard)
        context.send_message(now, target, request, TrafficClass.CONTROL, key=("archive", shard))
        progress.retries.record_attempt(now, target)
        progress.requested_at, progress.source_id = now, None
        progress.miss_count += 1
        self._budget_bytes -= 2 * _PACKET_BYTES

    def _choose_target(self, shard: int) -> int:
        """Without a leader, any replica may hold the only copy of an acknowledged delta."""
        progress, route = self._shards[shard], self._directory.get_route(shard)
        round_count, step = divmod(progress.miss_count, 3)
        if progress.source_id is not None or step == 0:
            return progress.source_id or route.target
        replica_ids = progress.members or route.members
        if step == 2:
            replica_ids = tuple(self._directory.list_search_order(shard))
        get_cost = self._context.mesh.estimate_cost
        replica_ids = tuple(n for n in replica_ids if get_cost(n) < math.inf) or replica_ids
        return replica_ids[round_count % len(replica_ids)]

    def _verify_archive(self, now: float) -> None:
        self._verified_at = now
        try:
            if self._archive is None:
                self._archive = self._history.open_archive(self._context.plan.sortie.number)
                for shard, progress in self._shards.items():
                    progress.end = self._archive.trees[shard].end
            else:
                self._archive.repair_file()
            self._failure = None
        except sqlite3.Error as error:
            self._record_failure(error)

    def _record_failure(self, error: sqlite3.Error) -> None:
        if self._failure is None:
            _logger.warning("The tablet cannot write its archive, and will retry: %s.", error)
        self._failure = str(error)
