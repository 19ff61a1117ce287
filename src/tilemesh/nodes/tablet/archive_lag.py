"""How long deltas wait for the archives, by the statuses of their leaders.

While they wait too long, every tablet withdraws its permit and accepts no refinements. Colour would
lengthen the logs, and its views take the same relays as the segments.
"""

from collections import defaultdict, deque
from typing import Final

from tilemesh.replication.archive.messages import MAX_SEGMENT_ENTRY_COUNT, ArchiveBacklog

_MAX_WAIT_S: Final = 20.0
_STALL_TIMEOUT_S: Final = 60.0
"""A shard whose archive has not advanced for this long lacks something other than air time."""


class ArchiveLag:
    def __init__(self) -> None:
        self._log_ends = defaultdict[int, deque[tuple[float, int]]](deque)
        """By shard, the times and commit indices of the reports that are not archived yet."""
        self._archived_indices: dict[int, tuple[float, int]] = {}
        """By shard, with the time since which entries have waited after that index."""

    def record_backlog(self, reported_at: float, shard: int, backlog: ArchiveBacklog) -> None:
        ends, index = self._log_ends[shard], backlog.archived_index
        if not ends or self._archived_indices[shard][1] != index:
            self._archived_indices[shard] = reported_at, index
        commit_index = index + backlog.entry_count
        while ends and ends[-1][1] > commit_index:  # A recovery has shortened the log.
            ends.pop()
        if not ends or ends[-1][1] < commit_index:
            ends.append((reported_at, commit_index))
        while ends and ends[0][1] <= index:
            ends.popleft()

    def is_excessive(self, now: float) -> bool:
        """Return whether more than one segment of entries has waited for `_MAX_WAIT_S`."""
        overdue_count = 0
        for shard, (advanced_at, index) in self._archived_indices.items():
            if now - advanced_at < _STALL_TIMEOUT_S:
                ends = (end for t, end in self._log_ends[shard] if now - t > _MAX_WAIT_S)
                overdue_count += max(ends, default=index) - index
        return overdue_count > MAX_SEGMENT_ENTRY_COUNT
