"""Fetches every shard's log into the tablet's archive, before the drones' radios stop.

The tablet asks, so it alone sets the load: a window of segments is in flight, the oldest entries
first. Acknowledgements wait for a shard's primary tablets, which fetch from the launch on. The
others copy from a tablet, in spare air time or after half of the radio time; see
`archive_assignment`.

Without a radio time, a shard is archived only if one collapse could destroy its copies.
"""

import logging
import math
import sqlite3
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Final

from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.feed_messages import TICK_COUNT, TICK_S, convert_to_tick
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.archive_assignment import ArchiveAssignment, assign_archives
from tilemesh.nodes.tablet.archive_lag import ArchiveLag
from tilemesh.nodes.tablet.store import ArchiveStatus
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.admission.spread import needs_tablet_copy
from tilemesh.replication.archive.deadline import (
    compute_closing_time,
    compute_half_time,
)
from tilemesh.replication.archive.messages import (
    LOG_START,
    ArchiveBacklog,
    ArchiveConfirmation,
    ArchivedEnd,
    ArchiveFailure,
    ArchiveNotice,
    ArchiveReply,
    ArchiveRequest,
    ForwardedSegment,
    LogPosition,
    Segment,
    TabletArchiveMessage,
)
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.history import SiteHistory

_WINDOW_COUNT: Final = 8
"""Segments in flight, except those of silent shards. More only lengthen the relays' queues."""
_SPARE_WINDOW_COUNT: Final = 3
"""A request that no acknowledgement waits for is sent only with fewer in flight."""
_MIN_TIMEOUT_S: Final = 3.0
_MAX_TIMEOUT_S: Final = 30.0
"""The lifetime of a reply in the mesh."""
_COPY_DELAY_S: Final = 45.0
"""A tablet leaves new entries to the one that fetches their shard for this long."""
_COPY_DELAY_FRACTION: Final = 0.25
"""Limits that delay, as a fraction of the time until the closing."""
_MAX_PEER_MISS_COUNT: Final = 2
_CONFIRMATION_TIMEOUT_S: Final = 8.0
_FAILURE_INTERVAL_S: Final = 10.0
_FAILURE_LIFETIME_S: Final = 35.0
_IDLE_QUERY_INTERVAL_S: Final = 60.0
"""While the leader's statuses report the length of its log."""
_QUERY_INTERVAL_S: Final = 15.0
_SHORT_QUERY_INTERVAL_S: Final = 2.0
_SPREAD_DELAY_S: Final = 5.0
"""Members in flight mostly spread within this time, which costs less than the log's transfer."""
_NOTICE_LIFETIME_S: Final = 5.0
_VERIFY_INTERVAL_S: Final = 60.0
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _ShardProgress:
    retries: RetrySchedule
    assignment: ArchiveAssignment = field(default_factory=ArchiveAssignment)
    end: LogPosition = LOG_START
    """Of the log that is being fetched, which after a recovery is not yet the latest one."""
    known_index: int = 0
    members: tuple[int, ...] = ()
    request_id: int | None = None
    requested_at: float = -math.inf
    extended_at: float = -math.inf
    behind_at: float = math.inf
    """Since when the oldest entry that this tablet lacks has been known."""
    peer_heard_at: float = -math.inf
    """When the peer last forwarded entries, or replied that it has no further ones."""
    peer_miss_count: int = 0
    """Requests to the peer since the last new entry."""
    backlog: ArchiveBacklog | None = None
    reported_at: float = -math.inf
    """When the leader reported `backlog`."""
    confirmed_at: float = -math.inf
    """When the leader was last sent `end`, by this tablet or through its peer."""
    forwarded_packet: tuple[int, Hashable] | None = None
    """The destination and the key of the last segment that this tablet has forwarded."""
    source_id: int | None = None
    """Set after a reply with entries. The next request goes there."""
    miss_count: int = 0
    """Requests since the leader's last reply."""
    withheld_at: float = math.inf
    """Since when the shard has reported that it withholds its acknowledgements."""
    noticed_at: float = -math.inf
    """When its leader last waited for an archive in order to apply entries."""
    is_blocked: bool = False
    """The last request has confirmed less than is archived, for lack of a checkpoint record."""

    @property
    def is_behind(self) -> bool:
        return self.known_index > self.end.index

    @property
    def awaits_peer(self) -> bool:
        return self.is_behind and not self.assignment.is_fetching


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
        self.lag = ArchiveLag()
        self._assigned_ids = [context.node_id]
        """The tablets among which the shards are assigned."""
        self._failure_times: dict[int, float] = {}
        """By tablet, when it last announced that it cannot write its archive."""
        self._round_trip = RoundTripEstimator(_MIN_TIMEOUT_S / 3)
        """Of all shards, whose segments wait in the same queues."""
        self._verified_at = now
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

    def record_index(self, now: float, shard: int, index: int) -> None:
        """Note that the shard's log has reached `index`, which includes its epoch."""
        progress = self._shards[shard]
        progress.known_index = max(progress.known_index, remove_epoch(index))
        if progress.is_behind:
            progress.behind_at = min(progress.behind_at, now)

    def record_backlog(self, reported_at: float, shard: int, backlog: ArchiveBacklog) -> None:
        progress = self._shards[shard]
        if reported_at <= progress.reported_at:
            return
        self.lag.record_backlog(reported_at, shard, backlog)
        progress.backlog, progress.reported_at = backlog, reported_at
        self.record_index(reported_at, shard, backlog.archived_index + backlog.entry_count)

    def record_withholding(self, now: float, is_withholding: Mapping[int, bool]) -> None:
        """`is_withholding` has the shards whose leaders are in contact."""
        self._led_shards = set(is_withholding)
        for shard, progress in self._shards.items():
            withheld_at = min(progress.withheld_at, now)
            progress.withheld_at = withheld_at if is_withholding.get(shard) else math.inf

    def list_unarchived_shards(self, shards: Iterable[int]) -> list[int]:
        return [n for n in shards if self._count_pending_entries(n)]

    def handle_message(self, now: float, source: int, message: TabletArchiveMessage) -> None:
        plan = self._context.plan
        if isinstance(message, ArchiveReply):
            if source in plan.replica_ids or source in plan.tablet_ids:
                self._handle_reply(now, source, message)
        elif isinstance(message, ArchiveNotice):
            if source in plan.replica_ids and message.shard in self._shards:
                self._handle_notice(now, source, message)
        elif source not in plan.tablet_ids:
            return
        elif isinstance(message, ArchiveFailure):
            self._failure_times[source] = now
        elif isinstance(message, ForwardedSegment):
            self._handle_forwarded_segment(now, message)
        elif self._archive and message.shard in self._shards:
            segment = self._archive.trees[message.shard].read_segment(message.shard, message.end)
            reply = ArchiveReply(message.request_id, segment, segment.commit_index, (), False)
            key = "archive reply", message.shard
            self._context.send_message(now, source, reply, TrafficClass.BACKLOG, key=key)

    def poll(self, now: float, has_spare_air_time: bool) -> None:
        if self._archive is None or now - self._verified_at >= _VERIFY_INTERVAL_S:
            self._verify_archive(now)
        self._update_assignments(now)
        is_late = now >= compute_half_time(self._context.plan)
        has_air_time = has_spare_air_time or is_late
        due_shards = [
            shard
            for shard in self._shards
            if self._needs_shard(now, shard, has_air_time) and self._is_due(now, shard)
        ]
        due_shards.sort(key=lambda shard: self._rank_request(now, shard))
        for shard in due_shards:
            is_urgent = self._shards[shard].assignment.is_primary or is_late
            window_count = _WINDOW_COUNT if is_urgent else _SPARE_WINDOW_COUNT
            if self._count_segments_in_flight(now) >= window_count:
                break
            self._send_request(now, shard, has_priority=is_urgent)

    def _update_assignments(self, now: float) -> None:
        """A tablet whose file fails asks the leaders itself, which tells them not to wait."""
        context, failure_times = self._context, self._failure_times
        node_id, may_reach = context.node_id, context.mesh.may_reach
        other_ids = [n for n in context.plan.tablet_ids if n != node_id and may_reach(n)]
        tablet_ids = [node_id]
        if self._failure is None:
            expired_at = now - _FAILURE_LIFETIME_S
            tablet_ids += [n for n in other_ids if failure_times.get(n, -math.inf) < expired_at]
        elif now - failure_times.get(node_id, -math.inf) >= _FAILURE_INTERVAL_S:
            failure_times[node_id] = now
            for tablet_id in other_ids:
                context.send_message(now, tablet_id, ArchiveFailure(), TrafficClass.CONTROL)
        if tablet_ids != self._assigned_ids:
            self._assigned_ids = tablet_ids
            assignments = assign_archives(context.plan, node_id, sorted(tablet_ids))
            for shard, progress in self._shards.items():
                progress.assignment = assignments[shard]

    def _handle_notice(self, now: float, source: int, notice: ArchiveNotice) -> None:
        """The next request goes to `source`, which also learns from it what is archived."""
        progress = self._shards[notice.shard]
        self.record_index(now, notice.shard, notice.commit_index)
        progress.noticed_at = now
        if progress.assignment.is_fetching:
            progress.source_id = source

    def _handle_reply(self, now: float, source: int, reply: ArchiveReply) -> None:
        """A late reply is archived too, but moves the position only if it continues from there."""
        segment, plan = reply.segment, self._context.plan
        progress = self._shards.get(segment.shard)
        if progress is None or not self._store_segment(segment):
            return
        self._round_trip.add_sample(
            min((convert_to_tick(now) - reply.request_id) % TICK_COUNT * TICK_S, _MAX_TIMEOUT_S)
        )
        is_awaited, old_end = reply.request_id == progress.request_id, progress.end
        if is_awaited or segment.previous == old_end:
            self._extend_log(now, segment)
        if not is_awaited and progress.end == old_end:
            if segment.is_final:
                self._share_segment(now, source, segment)
            return
        progress.request_id = None
        progress.retries.record_reply(now)
        if reply.is_leader or reply.last_index > progress.known_index:
            progress.known_index = reply.last_index
        if progress.end.index >= reply.last_index:
            progress.behind_at = math.inf
        if progress.is_behind:
            progress.behind_at = min(progress.behind_at, progress.requested_at)
        if source in plan.tablet_ids:
            if segment.end.index >= reply.last_index:
                progress.peer_heard_at = now
            if segment.entries and progress.assignment.is_primary:
                leader_id = self._directory.get_route(segment.shard).target
                self._send_confirmation(now, leader_id, segment.shard)
            return
        progress.peer_miss_count = 0
        progress.source_id = self._choose_source(source, reply) if segment.entries else None
        if reply.is_leader:
            progress.miss_count = 0
        if reply.last_index and all(member in plan.replica_ids for member in reply.members):
            progress.members = reply.members
        if segment.entries:
            self._share_segment(now, progress.source_id or source, segment)

    def _handle_forwarded_segment(self, now: float, message: ForwardedSegment) -> None:
        """After a gap, the sender is asked for the entries at once."""
        segment, progress = message.segment, self._shards.get(message.segment.shard)
        if progress is None or self._archive is None:
            return
        self.record_index(now, segment.shard, segment.end.index)
        if not self._archive.trees[segment.shard].has_position(segment.previous):
            progress.behind_at = progress.peer_heard_at = -math.inf
        elif self._store_segment(segment) and segment.end > progress.end:
            self._extend_log(now, segment)
            progress.peer_heard_at = now
            progress.behind_at = now if progress.is_behind else math.inf
            if message.leader_id in self._context.plan.replica_ids:
                self._send_confirmation(now, message.leader_id, segment.shard, message.end)

    def _store_segment(self, segment: Segment) -> bool:
        if self._archive is None:
            return False
        if not self._archive.trees[segment.shard].has_segment(segment):
            try:
                self._archive.add_segment(segment)
            except sqlite3.Error as error:
                self._record_failure(error)
                return False
            self._failure = None
        return True

    def _extend_log(self, now: float, segment: Segment) -> None:
        progress, archive = self._shards[segment.shard], self._archive
        if segment.entries and archive and archive.trees[segment.shard].has_position(segment.end):
            progress.end, progress.extended_at, progress.peer_miss_count = segment.end, now, 0

    def _share_segment(self, now: float, leader_id: int, segment: Segment) -> None:
        """Have the leader learn of it: through the peer if there is one, or else directly."""
        shard, progress = segment.shard, self._shards[segment.shard]
        if progress.assignment.is_primary and progress.assignment.peer_ids:
            message = ForwardedSegment(segment, self._find_archived_end(shard), leader_id)
            peer_id, key = progress.assignment.peer_ids[0], ("archive copy", shard, segment.end)
            self._context.send_message(now, peer_id, message, TrafficClass.CATCH_UP, key=key)
            progress.forwarded_packet, progress.confirmed_at = (peer_id, key), now
        elif segment.entries:
            self._send_confirmation(now, leader_id, shard)

    def _send_confirmation(
        self, now: float, leader_id: int, shard: int, *peer_ends: ArchivedEnd
    ) -> None:
        message = ArchiveConfirmation(shard, (self._find_archived_end(shard), *peer_ends))
        key = "archive confirmation", shard
        self._context.send_message(now, leader_id, message, TrafficClass.CONTROL, key=key)
        self._shards[shard].confirmed_at = now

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

    def _is_noticed(self, now: float, shard: int) -> bool:
        return now - self._shards[shard].noticed_at < _NOTICE_LIFETIME_S

    def _needs_shard(self, now: float, shard: int, has_air_time: bool) -> bool:
        """A shard that has never been heard of is probably dormant, and has no entries."""
        plan, is_primary = self._context.plan, self._shards[shard].assignment.is_primary
        if plan.radio_time_s:
            return has_air_time or (is_primary and self._shards[shard].known_index > 0)
        is_exposed = now - self._shards[shard].withheld_at > _SPREAD_DELAY_S
        is_exposed |= self._is_noticed(now, shard)
        is_exposed |= needs_tablet_copy(plan) and shard in self._led_shards
        return is_exposed and (is_primary or has_air_time)

    def _is_due(self, now: float, shard: int) -> bool:
        plan, progress = self._context.plan, self._shards[shard]
        last_radio_end_s = plan.get_radio_end_s(plan.replica_ids[-1])
        if (self._is_final(shard) and not progress.is_blocked) or now >= last_radio_end_s:
            return False
        if progress.request_id is not None:
            timeout_s = self._round_trip.get_timeout_s(_MIN_TIMEOUT_S, _MAX_TIMEOUT_S)
            return now >= max(progress.retries.due_at, progress.requested_at + timeout_s)
        if progress.awaits_peer:
            delay_s = min(_COPY_DELAY_S, _COPY_DELAY_FRACTION * (compute_closing_time(plan) - now))
            # The leader counts on an archive that this tablet has lost, or the map waits for it.
            has_loss = progress.backlog and progress.backlog.archived_index > progress.end.index
            if progress.assignment.is_primary and (has_loss or self._is_noticed(now, shard)):
                delay_s = min(delay_s, _NOTICE_LIFETIME_S)
            return now >= max(progress.behind_at, progress.peer_heard_at) + delay_s
        if progress.source_id is not None and self._is_noticed(now, shard):
            return True
        if progress.is_behind and (progress.source_id is not None or not progress.miss_count):
            return True
        return now - progress.requested_at >= self._compute_query_interval(now, shard)

    def _compute_query_interval(self, now: float, shard: int) -> float:
        """A leader that still reports a backlog is new, or has missed a confirmation."""
        progress = self._shards[shard]
        is_primary = progress.assignment.is_primary
        backlog = progress.backlog if shard in self._led_shards else None
        polls_often = now >= compute_closing_time(self._context.plan) or progress.is_behind
        polls_often |= is_primary and progress.is_blocked
        if backlog is None:
            polls_often |= progress.source_id is not None
        elif is_primary and backlog.entry_count:
            polls_often |= progress.reported_at > progress.confirmed_at + _CONFIRMATION_TIMEOUT_S
        if polls_often:
            return _SHORT_QUERY_INTERVAL_S
        if backlog is None:
            return _QUERY_INTERVAL_S
        return _IDLE_QUERY_INTERVAL_S + max(0, progress.extended_at - progress.requested_at)

    def _rank_request(self, now: float, shard: int) -> tuple[bool, bool, bool, float]:
        """First come entries that the map waits for, and last those that a peer may fetch."""
        progress = self._shards[shard]
        is_silent = progress.request_id is not None and shard not in self._led_shards
        return (
            not progress.assignment.is_primary,
            progress.awaits_peer,
            not self._is_noticed(now, shard),
            progress.behind_at if progress.is_behind and not is_silent else progress.requested_at,
        )

    def _count_segments_in_flight(self, now: float) -> int:
        """A forwarded one counts too, so that a slow peer slows the requests."""
        count = 0
        for shard, progress in self._shards.items():
            expects_reply = shard in self._led_shards or progress.retries.attempt_count == 1
            if progress.request_id is not None and expects_reply and not self._is_final(shard):
                count += not self._is_due(now, shard)
            if progress.forwarded_packet:
                count += self._context.mesh.is_queued(*progress.forwarded_packet)
        return count

    def _find_archived_end(self, shard: int) -> ArchivedEnd:
        progress, committed_end, replayable_end = self._shards[shard], LOG_START, LOG_START
        try:
            if self._archive:
                committed_end = self._archive.trees[shard].find_committed_end(progress.end)
                replayable_end = self._history.find_replayable_end(shard, committed_end)
        except sqlite3.Error as error:
            self._record_failure(error)
        progress.is_blocked = replayable_end != committed_end
        return ArchivedEnd(
            self._context.node_id, committed_end, replayable_end if progress.is_blocked else None
        )

    def _send_request(self, now: float, shard: int, *, has_priority: bool) -> None:
        """Its id is the time, so that a late reply measures the round trip too."""
        context, progress = self._context, self._shards[shard]
        progress.request_id, end = convert_to_tick(now), self._find_archived_end(shard)
        request = ArchiveRequest(
            shard,
            progress.request_id,
            progress.end,
            end.committed_end,
            has_priority,
            self._failure is None,
            end.replayable_end,
        )
        if progress.awaits_peer and progress.peer_miss_count < _MAX_PEER_MISS_COUNT:
            target = min(progress.assignment.peer_ids, key=context.mesh.estimate_cost)
            progress.peer_miss_count += 1
        else:
            target, progress.confirmed_at = self._choose_target(shard), now
            progress.miss_count += 1
        context.send_message(now, target, request, TrafficClass.CONTROL, key=("archive", shard))
        progress.retries.record_attempt(now, target)
        progress.requested_at, progress.source_id = now, None

    def _choose_target(self, shard: int) -> int:
        """Without a leader, any replica may hold the only copy of an acknowledged delta."""
        progress, route = self._shards[shard], self._directory.get_route(shard)
        round_count, step = divmod(progress.miss_count, 3)
        if shard in self._led_shards and progress.reported_at > progress.requested_at:
            step = 0  # The leader is alive, so only a message was lost.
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
