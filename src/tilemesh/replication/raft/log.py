"""One shard's Raft log on one replica, and the quorum rules that follow from it.

Writes join the disk's open transaction; the service syncs it before any message leaves.
A membership change replaces one member. Until it is known to be committed, a quorum is a
majority of the old members and of the new ones, so every quorum holds two of the old members.
"""

import bisect
import sqlite3
from collections.abc import Collection, Iterable, Iterator
from typing import Final

from tilemesh.protocol.messages import Submit
from tilemesh.replication.storage import store
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.store import ShardRecord
from tilemesh.replication.wire import Entry, Membership, MembershipChange

_ENTRY_OVERHEAD_BYTES: Final = 32
_BACKLOG_COUNT: Final = 24


class DivergedLogError(CorruptRecordError):
    """The leader contradicts this log: only after an override, or with two old disks at once."""

    def __init__(self, shard: int, cause: str) -> None:
        super().__init__(f"shard {shard} has diverged: {cause}")
        self.shard = shard


def estimate_entry_bytes(entry: Entry) -> int:
    command = entry.command
    return _ENTRY_OVERHEAD_BYTES + (len(command.payload) if isinstance(command, Submit) else 0)


def is_recoverable(memberships: Iterable[Membership], lost_replicas: Collection[int]) -> bool:
    """Return whether every past quorum of `memberships` has a member that has not lost state."""
    return all(sum(m in lost_replicas for m in each.members) <= 1 for each in memberships)


class ShardLog:
    def __init__(
        self, database: sqlite3.Connection, shard: int, initial_members: tuple[int, ...]
    ) -> None:
        """Load and verify the log. It ends before its first corrupt entry."""
        self.shard = shard
        self._database = database
        self.last_index = 0
        self.entry_bytes = 0
        """Bytes appended, an estimate of what a new member must receive."""
        self._term_starts = [0]
        self._terms = [0]
        self._memberships = [Membership(0, initial_members)]
        self._commit_index = 0
        self.record = self._load_record()
        self.is_repaired = False
        try:
            for _, entry in store.read_entries(database, shard):
                self._index_entry(entry)
        except CorruptRecordError:
            self.is_repaired = True
        if self.is_repaired or self.record.applied_index > self.last_index:
            store.LOG.delete_from(database, shard, self.last_index + 1)
            self.is_repaired = self.record.has_lost_state = True
        self.record.term = max(self.record.term, self.last_term)
        self.advance_commit(min(self.record.applied_index, self.last_index))

    @property
    def term(self) -> int:
        return self.record.term

    @property
    def last_term(self) -> int:
        return self._terms[-1]

    @property
    def commit_index(self) -> int:
        return self._commit_index

    @property
    def unapplied_count(self) -> int:
        """The committed entries that await their apply."""
        return self._commit_index - self.record.applied_index

    @property
    def has_backlog(self) -> bool:
        """Whether more entries await their apply than normal operation leaves."""
        return self.unapplied_count > _BACKLOG_COUNT

    @property
    def nbytes(self) -> int:
        return 80 * len(self._terms) + 200 * len(self._memberships)

    def save_record(self) -> None:
        store.SHARDS.write(self._database, self.shard, 0, self.record)

    def get_term(self, index: int) -> int:
        return self._terms[bisect.bisect_right(self._term_starts, index) - 1]

    def get_memberships(self) -> list[Membership]:
        """Return the last membership known to be committed, then the pending one, if any."""
        is_pending = self._memberships[-1].index > self._commit_index
        return self._memberships[-2:] if is_pending else self._memberships[-1:]

    def get_voters(self) -> set[int]:
        return {member for membership in self.get_memberships() for member in membership.members}

    def is_quorum(self, replicas: Collection[int]) -> bool:
        return all(
            2 * sum(member in replicas for member in membership.members) > len(membership.members)
            for membership in self.get_memberships()
        )

    def advance_commit(self, index: int) -> None:
        assert index <= self.last_index
        self._commit_index = max(self._commit_index, index)

    def has_entry(self, index: int, term: int) -> bool:
        """Return whether the log holds the leader's entry of `term` at `index`."""
        is_held = index <= self.last_index and self.get_term(index) == term
        if not is_held and index <= self._commit_index:
            raise DivergedLogError(self.shard, f"committed entry {index} is not of term {term}")
        return is_held

    def append_entry(self, entry: Entry) -> None:
        store.LOG.write(self._database, self.shard, self.last_index + 1, entry)
        self._index_entry(entry)

    def truncate_entries(self, first_index: int) -> None:
        """Delete the uncommitted entries from `first_index` on."""
        assert first_index > self._commit_index
        store.LOG.delete_from(self._database, self.shard, first_index)
        self.last_index = first_index - 1
        while self._term_starts[-1] >= first_index:
            del self._term_starts[-1], self._terms[-1]
        while self._memberships[-1].index >= first_index:
            del self._memberships[-1]

    def read_entries(self, first_index: int, last_index: int) -> Iterator[tuple[int, Entry]]:
        for index in range(first_index, last_index + 1):
            entry = store.LOG.read(self._database, self.shard, index)
            if entry is None:
                raise CorruptRecordError(f"entry {index} of shard {self.shard} is missing")
            yield index, entry

    def _load_record(self) -> ShardRecord:
        try:
            return store.read_shard_record(self._database, self.shard)
        except CorruptRecordError:
            return ShardRecord(has_lost_state=True)

    def _index_entry(self, entry: Entry) -> None:
        self.last_index += 1
        self.entry_bytes += estimate_entry_bytes(entry)
        if entry.term != self.last_term:
            self._term_starts.append(self.last_index)
            self._terms.append(entry.term)
        if isinstance(entry.command, MembershipChange):
            self._memberships.append(Membership(self.last_index, entry.command.members))
            if entry.command.is_forced:
                self.advance_commit(self.last_index)
