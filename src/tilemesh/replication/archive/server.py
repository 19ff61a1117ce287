"""A replica's side of the archive, for one shard: it serves the log, and limits its growth."""

import math
from typing import Final

from msgspec.structs import replace

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.admission.spread import needs_tablet_copy
from tilemesh.replication.archive.deadline import (
    COPY_COUNT,
    compute_backlog_limit,
    compute_closing_time,
)
from tilemesh.replication.archive.messages import (
    LOG_START,
    ArchiveBacklog,
    ArchivedEnd,
    ArchiveReply,
    ArchiveRequest,
    LogPosition,
    Segment,
    take_segment_entries,
)
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.group import Group
from tilemesh.replication.storage.shard_log import ShardLog

_TABLET_BYTES: Final = 200


class ArchiveServer:
    def __init__(self, context: ReplicaContext, log: ShardLog, group: Group) -> None:
        self._context, self._log, self._group = context, log, group
        self._archived_ends: dict[int, LogPosition] = {}
        """By tablet, what it has synced and knows to be committed. A lost disk lowers that."""
        self._replayable_ends: dict[int, LogPosition] = {}
        """By tablet, the part of that for which it also has the tiles' checkpoint records."""
        self._failing_ids: set[int] = set()
        """The tablets that cannot write their archives."""

    @property
    def nbytes(self) -> int:
        return _TABLET_BYTES * len(self._archived_ends)

    def is_closed(self, now: float) -> bool:
        """Return whether the radios are about to stop, so that the log takes no more commands."""
        return now >= compute_closing_time(self._context.plan)

    def accepts_deltas(self, now: float) -> bool:
        """Return whether a further delta can be archived in time."""
        backlog_bytes = self._log.estimate_bytes_after(self._find_archived_index())
        return backlog_bytes < compute_backlog_limit(self._context.plan, now)

    def has_entry(self, index: int) -> bool:
        """Return whether a tablet can replay this log up to `index` from its disk alone."""
        return index <= self._find_replayable_index()

    def list_connected_tablets(self) -> list[int]:
        """Return the tablets that have a route and can write their archives."""
        tablet_ids = set(self._context.plan.tablet_ids) - self._failing_ids
        return [n for n in tablet_ids if self._context.mesh.estimate_cost(n) < math.inf]

    def awaits_archive(self, index: int) -> bool:
        """Return whether the entry would end with the radios, if the tablets were cut off now."""
        return self._context.plan.radio_time_s is not None and index > self._find_archived_index()

    def find_acknowledgeable_index(self) -> int:
        """Return the index up to which no acknowledgement waits for a tablet."""
        has_radio_time = self._context.plan.radio_time_s is not None
        return self._find_archived_index() if has_radio_time else self._find_replayable_index()

    def measure_backlog(self) -> ArchiveBacklog | None:
        plan = self._context.plan
        if plan.radio_time_s is None and not needs_tablet_copy(plan):
            return None
        index = min(self.find_acknowledgeable_index(), self._log.commit_index)
        return ArchiveBacklog(index, self._log.commit_index - index)

    def record_end(self, end: ArchivedEnd) -> None:
        if end.tablet_id in self._context.plan.tablet_ids:
            self._archived_ends[end.tablet_id] = end.committed_end
            self._replayable_ends[end.tablet_id] = end.replayable_end or end.committed_end
            self._failing_ids.discard(end.tablet_id)

    def handle_request(self, now: float, tablet_id: int, request: ArchiveRequest) -> None:
        """A replica without a leader also sends uncommitted entries: readers may have seen some."""
        log, group, previous = self._log, self._group, self._find_common_position(request)
        self.record_end(ArchivedEnd(tablet_id, request.committed_end, request.replayable_end))
        if not request.can_store:
            self._failing_ids.add(tablet_id)
        is_connected = group.is_connected(now)
        last_index = log.commit_index if is_connected else log.last_index
        segment = Segment(log.group, LOG_START, (), 0)
        if previous is not None:
            # One entry lets a tablet find out whether its file still fails.
            end_index = last_index if request.can_store else min(last_index, previous.index + 1)
            entries = take_segment_entries(
                entry for _, entry in log.read_entries(previous.index + 1, end_index)
            )
            segment = Segment(log.group, previous, entries, log.commit_index)
        leader = group.leader if is_connected else None
        members = log.configuration.members
        leader_id = group.get_live_leader(now) if is_connected else None
        reply = ArchiveReply(
            request.request_id, segment, last_index, members, leader is not None, leader_id
        )
        if leader and self.is_closed(now) and segment.end.index == log.last_index:
            # Any later leader is elected after this confirmation, and thus after the closing time.
            final_reply = replace(reply, segment=replace(segment, is_final=True))
            leader.confirm_index(
                log.last_index, lambda _: self._send_reply(tablet_id, request, final_reply)
            )
            reply = replace(reply, is_leader=False)  # Until then, the tablet asks others too.
        self._send_reply(tablet_id, request, reply)

    def _get_index(self, end: LogPosition) -> int:
        """An end counts as 0 if a recovery has superseded its entry."""
        return end.index if self._has_position(end) else 0

    def _find_replayable_index(self) -> int:
        return max(map(self._get_index, self._replayable_ends.values()), default=0)

    def _has_position(self, position: LogPosition) -> bool:
        log = self._log
        return position.index <= log.last_index and log.get_term(position.index) == position.term

    def _find_archived_index(self) -> int:
        """Prefer the tablets in contact. If none is, the backlog grows until the writes stop."""
        ends = (self._archived_ends.get(n, LOG_START) for n in self.list_connected_tablets())
        indices = sorted(map(self._get_index, ends), reverse=True)
        return min([*indices[:COPY_COUNT], self._find_replayable_index()])

    def _find_common_position(self, request: ArchiveRequest) -> LogPosition | None:
        """Return None if the tablet is ahead. After a recovery, it gets the whole log again."""
        log = self._log
        for position in request.end, request.committed_end:
            if self._has_position(position):
                return position
        is_superseded = get_term_epoch(request.committed_end.term) < get_term_epoch(log.end[0])
        return LOG_START if is_superseded else None

    def _send_reply(self, tablet_id: int, request: ArchiveRequest, reply: ArchiveReply) -> None:
        traffic_class = TrafficClass.CATCH_UP if request.has_priority else TrafficClass.BACKLOG
        key = "archive", self._log.group
        self._context.send_message(tablet_id, reply, traffic_class, key=key, priority=0)
