"""All archived entries of one shard. Each links to its predecessor, so they form a tree.

A position identifies its entry, so adding segments is idempotent and commutative. The tree branches
where a leader has replaced uncommitted entries, and where a recovery has shortened the log.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tilemesh.protocol.messages import Submit
from tilemesh.replication.archive.messages import (
    LOG_START,
    LogPosition,
    Segment,
    take_segment_entries,
)
from tilemesh.replication.raft.messages import Entry


class ArchivedLog(NamedTuple):
    entries: list[Entry[Submit]]
    """From index 1 on."""
    commit_index: int
    is_final: bool


class LogTree:
    def __init__(self) -> None:
        self._nodes: dict[LogPosition, tuple[LogPosition, Entry[Submit]]] = {}
        """With the predecessor. Only the entries that have a path to `LOG_START`."""
        self._leaves = {LOG_START}
        self._committed = {LOG_START}
        self._final_positions: set[LogPosition] = set()
        self._orphans: dict[LogPosition, list[Segment]] = defaultdict(list)
        """By `previous`, the segments behind a damaged record."""

    @property
    def end(self) -> LogPosition:
        """Of the current log: the one with the latest term."""
        return max(self._leaves)

    @property
    def is_closed(self) -> bool:
        """Whether it has every delta of the shard. Later terms may have added empty entries."""
        return bool(self._final_positions)

    @property
    def has_orphans(self) -> bool:
        return bool(self._orphans)

    def has_position(self, position: LogPosition) -> bool:
        return position == LOG_START or position in self._nodes

    def is_final(self, position: LogPosition) -> bool:
        return position in self._final_positions

    def has_segment(self, segment: Segment) -> bool:
        """Return whether adding `segment` would change nothing."""
        return segment in self._orphans.get(segment.previous, ()) or (
            self.has_position(segment.end)
            and self._find_ancestor(segment.end, segment.commit_index) in self._committed
            and (self.is_final(segment.end) or not segment.is_final)
        )

    def add_segment(self, segment: Segment) -> None:
        pending = [segment]
        while pending:
            segment = pending.pop()
            if self.has_position(segment.previous):
                pending += self._link_segment(segment)
            else:
                self._orphans[segment.previous].append(segment)

    def find_committed_end(self, position: LogPosition) -> LogPosition:
        """Return the last committed entry up to `position`."""
        while position not in self._committed:
            position = self._nodes[position][0]
        return position

    def list_logs(self) -> list[ArchivedLog]:
        """Return every branch whole, the current log first."""
        return [
            ArchivedLog(
                self.list_entries(leaf), self.find_committed_end(leaf).index, self.is_final(leaf)
            )
            for leaf in sorted(self._leaves, reverse=True)
        ]

    def list_committed_ends(self) -> list[LogPosition]:
        """Return the end of each committed log, the latest first. Only a recovery adds one."""
        ends = sorted(set(map(self.find_committed_end, self._leaves)), reverse=True)
        return [
            end
            for index, end in enumerate(ends)
            if all(self._find_ancestor(later, end.index) != end for later in ends[:index])
        ]

    def list_entries(self, end: LogPosition) -> list[Entry[Submit]]:
        return [self._nodes[position][1] for position in self._iterate_backwards(end)][::-1]

    def read_segment(self, shard: int, previous: LogPosition) -> Segment:
        """Return the next committed entries of the current log; none if it lacks `previous`."""
        end = self.find_committed_end(self.end)
        if self._find_ancestor(end, previous.index) != previous:
            return Segment(shard, LOG_START, (), 0)
        entries = take_segment_entries(self.list_entries(end)[previous.index :])
        is_final = previous.index + len(entries) == end.index and self.is_final(end)
        return Segment(shard, previous, entries, end.index, is_final)

    def list_term_ends(self) -> list[LogPosition]:
        """Return the last position of each term. They determine the positions of the tree."""
        return list({position.term: position for position in sorted(self._nodes)}.values())

    def list_missing_segments(self, shard: int, term_ends: Iterable[LogPosition]) -> list[Segment]:
        """Return, for each branch, all that a tree with `term_ends` lacks.

        A segment without entries still says what is committed, and whether the log is final.
        """
        indices, segments = {end.term: end.index for end in term_ends}, []
        for leaf in sorted(self._leaves, reverse=True):
            positions = self._iterate_backwards(leaf)
            start = next((p for p in positions if p.index <= indices.get(p.term, 0)), LOG_START)
            entries = tuple(self.list_entries(leaf)[start.index :])
            commit_index = self.find_committed_end(leaf).index
            segments.append(Segment(shard, start, entries, commit_index, self.is_final(leaf)))
        return segments

    def _link_segment(self, segment: Segment) -> list[Segment]:
        """Return the orphans that follow one of its entries."""
        previous, successors = segment.previous, list[Segment]()
        for entry in segment.entries:
            position = LogPosition(entry.term, previous.index + 1)
            if position not in self._nodes:
                self._nodes[position] = previous, Entry(entry.term, entry.command)
                self._leaves.discard(previous)
                self._leaves.add(position)
                successors += self._orphans.pop(position, ())
            previous = position
        for position in self._iterate_backwards(
            self._find_ancestor(previous, segment.commit_index)
        ):
            if position in self._committed:
                break
            self._committed.add(position)
        if segment.is_final:
            self._final_positions.add(previous)
        return successors

    def _find_ancestor(self, position: LogPosition, max_index: int) -> LogPosition:
        ancestors = (item for item in self._iterate_backwards(position) if item.index <= max_index)
        return next(ancestors, LOG_START)

    def _iterate_backwards(self, position: LogPosition) -> Iterator[LogPosition]:
        while position != LOG_START:
            yield position
            position = self._nodes[position][0]
