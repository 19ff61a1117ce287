"""A tablet asks a replica for the entries that follow what it has archived of a shard."""

from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Restored, Submit, Unsigned
from tilemesh.replication.raft.messages import Entry, Members

MAX_SEGMENT_ENTRY_COUNT: Final = 32


class LogPosition(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Identifies an entry and all that precede it, by Raft's log matching."""

    term: Unsigned
    index: Unsigned


LOG_START: Final = LogPosition(0, 0)


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive entries of one log."""

    shard: Unsigned
    previous: LogPosition
    entries: Annotated[
        tuple[Entry[Submit | Restored], ...], msgspec.Meta(max_length=MAX_SEGMENT_ENTRY_COUNT)
    ]
    commit_index: Unsigned
    """The log is committed up to here, which may be before `previous` or after `end`."""
    is_final: bool = False
    """The shard has closed, and has committed no delta after `end`."""

    @property
    def end(self) -> LogPosition:
        if not self.entries:
            return self.previous
        return LogPosition(self.entries[-1].term, self.previous.index + len(self.entries))


class ArchiveRequest(Message, frozen=True, tag=180):
    shard: Unsigned
    request_id: Unsigned
    end: LogPosition
    """The sender has synced the log up to here."""
    committed_end: LogPosition
    """The last of those entries that it knows to be committed."""
    has_priority: bool
    can_store: bool = True
    """False while the sender's file fails, so that no acknowledgement waits for it."""
    replayable_end: LogPosition | None = None
    """Set if the sender lacks the checkpoint record of a later entry up to `committed_end`."""


class ArchiveReply(Message, frozen=True, tag=181):
    request_id: Unsigned
    segment: Segment
    last_index: Unsigned
    """Of the entries that the sender offers."""
    members: Members
    is_leader: bool
    leader_id: Unsigned | None = None
    """The sender's live leader, which acknowledges only what it knows to be archived."""


class ArchiveNotice(Message, frozen=True, tag=182):
    """The leader applies its entries up to `commit_index` only once a tablet has archived them."""

    shard: Unsigned
    commit_index: Unsigned


ARCHIVE_MESSAGE_TYPES: Final = (ArchiveRequest, ArchiveReply, ArchiveNotice)
