"""One group's durable state on one replica: its log, its term and its configuration."""

import bisect
from abc import ABC, abstractmethod
from array import array
from collections.abc import Iterator
from random import Random
from typing import Any, Final, Generic, Protocol

from msgspec.structs import replace

from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import Command, Configuration, Entry, Incarnation

_BACKLOG_COUNT: Final = 24
_MARK_BYTES: Final = 2000
_COPY_ID_LIMIT: Final = 2**16


class DivergedLogError(Exception):
    """The leader contradicts this log within one epoch: only with two old disks at once."""

    def __init__(self, group: int, cause: str) -> None:
        super().__init__(f"group {group} has diverged: {cause}")
        self.group = group


class Record(Protocol):
    term: int
    copy_id: int
    applied_index: int
    configuration: Configuration


class Log(ABC, Generic[Command]):
    """A subclass provides the storage, whose writes are synced before any message leaves."""

    record: Record
    incarnation: Incarnation
    stores_entries = True
    """False on a tablet, which votes and never leads."""

    def __init__(self, group: int, random: Random) -> None:
        self.group = group
        self._random = random
        self.last_index = 0
        self.commit_index = 0
        self.applicable_index = 0
        """The last committed entry that may be applied. Only a leader decides to raise it."""
        self.announced_commit = (0, 0)
        """The term and the commit index of the latest leader, whether or not the entry is here."""
        self._term_starts = [0]
        self._terms = [0]
        self._marks = array("I")
        """The index at which each further `_MARK_BYTES` were reached."""
        self._unmarked_bytes = 0

    @abstractmethod
    def save_record(self) -> None: ...

    @abstractmethod
    def read_entries(
        self, first_index: int, last_index: int
    ) -> Iterator[tuple[int, Entry[Command]]]: ...

    @abstractmethod
    def estimate_entry_bytes(self, entry: Entry[Command]) -> int: ...

    @abstractmethod
    def _write_entry(self, index: int, entry: Entry[Command]) -> None: ...

    @abstractmethod
    def _delete_entries(self, first_index: int) -> None: ...

    def archive_entries(self, first_index: int) -> None:
        """Keep a copy of the log, and delete at least the entries from `first_index` on."""
        raise DivergedLogError(self.group, f"entry {first_index} cannot be archived")

    @property
    def term(self) -> int:
        return self.record.term

    @property
    def epoch(self) -> int:
        return get_term_epoch(self.record.term)

    @property
    def is_configuration_superseded(self) -> bool:
        """Whether the configuration is of an earlier epoch than the term."""
        return get_term_epoch(self.configuration.term) < self.epoch

    @property
    def configuration(self) -> Configuration:
        return self.record.configuration

    @property
    def end(self) -> tuple[int, int]:
        """The term and the index of the last entry."""
        return self._terms[-1], self.last_index

    @property
    def unapplied_count(self) -> int:
        """The applicable entries that await their apply."""
        return self.applicable_index - self.record.applied_index

    @property
    def has_backlog(self) -> bool:
        """Whether more entries await their apply than normal operation leaves."""
        return self.unapplied_count > _BACKLOG_COUNT

    @property
    def nbytes(self) -> int:
        return 80 * len(self._terms) + 5 * len(self._marks)

    def renew_copy_id(self) -> None:
        """Disown whatever earlier incarnations have stored and promised."""
        self.record.copy_id = self._random.randrange(1, _COPY_ID_LIMIT)
        self.incarnation = replace(self.incarnation, copy_id=self.record.copy_id)
        self.save_record()

    def store_configuration(self, configuration: Configuration) -> None:
        """Keep `configuration` if it is newer, or the same one and known to be committed."""
        ranks = [(c.version, not c.previous_voters) for c in (configuration, self.configuration)]
        if ranks[0] > ranks[1]:
            self.record.configuration = configuration
            self.save_record()

    def get_term(self, index: int) -> int:
        return self._terms[bisect.bisect_right(self._term_starts, index) - 1]

    def list_epochs(self) -> set[int]:
        return set(map(get_term_epoch, self._terms))

    def find_last_term(self, epoch: int) -> int:
        """Return the term of the last entry of `epoch`, or 0."""
        return max((term for term in self._terms if get_term_epoch(term) == epoch), default=0)

    def is_superseded(self, index: int) -> bool:
        """Return whether entry `index` is of an earlier epoch, so that the leader may lack it."""
        return 0 < index <= self.last_index and get_term_epoch(self.get_term(index)) < self.epoch

    def estimate_bytes_after(self, index: int) -> int:
        return _MARK_BYTES * (len(self._marks) - bisect.bisect_right(self._marks, index))

    def find_index_before(self, byte_count: int) -> int:
        """Return an index that about `byte_count` bytes follow; 0 if the log is shorter."""
        mark = len(self._marks) - 1 - byte_count // _MARK_BYTES
        return self._marks[mark] if mark >= 0 else 0

    def advance_commit(self, index: int) -> None:
        assert index <= self.last_index
        self.commit_index = max(self.commit_index, index)

    def advance_applicable_index(self, index: int) -> None:
        """`index` is applied on this disk, or a leader has announced it."""
        self.advance_commit(index)
        self.applicable_index = max(self.applicable_index, index)

    def has_entry(self, index: int, term: int) -> bool:
        """Return whether the log holds the leader's entry of `term` at `index`."""
        is_held = index <= self.last_index and self.get_term(index) == term
        if not is_held and index <= self.commit_index:
            raise DivergedLogError(self.group, f"committed entry {index} is not of term {term}")
        return is_held

    def append_entry(self, entry: Entry[Command]) -> None:
        self._write_entry(self.last_index + 1, entry)
        self._index_entry(entry)

    def truncate_entries(self, first_index: int) -> None:
        """Delete the uncommitted entries from `first_index` on."""
        assert first_index > self.commit_index
        self._delete_entries(first_index)
        self.last_index = first_index - 1
        while self._term_starts[-1] >= first_index:
            del self._term_starts[-1], self._terms[-1]
        del self._marks[bisect.bisect_left(self._marks, first_index) :]

    def _index_entry(self, entry: Entry[Command]) -> None:
        self.last_index += 1
        size_bytes = self._unmarked_bytes + self.estimate_entry_bytes(entry)
        mark_count, self._unmarked_bytes = divmod(size_bytes, _MARK_BYTES)
        self._marks.extend([self.last_index] * mark_count)
        if entry.term != self._terms[-1]:
            self._term_starts.append(self.last_index)
            self._terms.append(entry.term)


AnyLog = Log[Any]
