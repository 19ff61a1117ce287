"""A tablet asks a replica or a tablet for the entries that follow what it has of a shard."""

from collections.abc import Iterable
from typing import Annotated, Final, get_args

import msgspec

from tilemesh.protocol.messages import Message, Restored, Submit, Unsigned
from tilemesh.replication.raft.messages import Entry, Members

MAX_SEGMENT_ENTRY_COUNT: Final = 32
_SEGMENT_BYTES: Final = 4000
"""A segment takes no further entry once it has this size."""
_ENTRY_OVERHEAD_BYTES: Final = 32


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


def take_segment_entries(entries: Iterable[Entry[Submit]]) -> tuple[Entry[Submit], ...]:
    """Return the first of `entries` that fit in one segment."""
    selected, size_bytes = [], 0
    for entry in entries:
        selected.append(entry)
        size_bytes += _ENTRY_OVERHEAD_BYTES + (entry.command.payload_bytes if entry.command else 0)
        if size_bytes >= _SEGMENT_BYTES or len(selected) == MAX_SEGMENT_ENTRY_COUNT:
            break
    return tuple(selected)


class ArchiveBacklog(msgspec.Struct, frozen=True, array_like=True):
    """A leader's log, if all its acknowledgements wait for the archives."""

    archived_index: Unsigned
    """The leader knows that enough tablets have the entries up to here."""
    entry_count: Unsigned
    """Of the committed entries after that one."""


class ArchivedEnd(msgspec.Struct, frozen=True, array_like=True):
    """What one tablet has synced of a log; see `ArchiveRequest`."""

    tablet_id: Unsigned
    committed_end: LogPosition
    replayable_end: LogPosition | None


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


class ArchiveConfirmation(Message, frozen=True, tag=187):
    """Tells a leader what the sender, and the tablet that has forwarded it, have synced."""

    shard: Unsigned
    ends: Annotated[tuple[ArchivedEnd, ...], msgspec.Meta(max_length=2)]


class ForwardedSegment(Message, frozen=True, tag=183):
    """From a tablet that has synced `segment`, to the one that divides the shards with it."""

    segment: Segment
    end: ArchivedEnd
    leader_id: Unsigned
    """The replica to which the recipient confirms both copies."""


class ArchiveFailure(Message, frozen=True, tag=186):
    """Tells the other tablets that the sender cannot write its archive."""


TabletArchiveMessage = (
    ArchiveRequest | ArchiveReply | ArchiveNotice | ForwardedSegment | ArchiveFailure
)
ARCHIVE_MESSAGE_TYPES: Final = (*get_args(TabletArchiveMessage), ArchiveConfirmation)
