"""The messages of the operator's recovery, and the coding of all messages."""

import functools
import operator
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import (
    DeltaId,
    Message,
    Outcome,
    OutcomeQuery,
    ReadReply,
    ReadRequest,
    Redirect,
    Release,
    Restored,
    Submit,
    Unavailable,
    Unsigned,
    Withdrawal,
)
from tilemesh.replication.archive.messages import ARCHIVE_MESSAGE_TYPES
from tilemesh.replication.checkpoint.history_messages import HistoryReply, HistoryRequest
from tilemesh.replication.checkpoint.records import CHECKPOINT_MESSAGE_TYPES
from tilemesh.replication.raft.messages import (
    Append,
    AppendReply,
    Configuration,
    ContactQuery,
    ContactReport,
    Entry,
    GroupMessage,
    Heartbeat,
    Incarnation,
    PeerState,
    Probe,
    TransferLeadership,
    Vote,
    VoteRequest,
)

MAX_RESTORE_COUNT: Final = 24
RESTORE_BATCH_BYTES: Final = 1500
"""A `RestoreRequest` takes no further command once its payloads have this size."""


class CopyQuery(Message, frozen=True, tag=40):
    """The tablet asks a replica what it has of a shard that does not answer."""

    shard: Unsigned
    epoch: Unsigned = 0
    """The highest of the shard that the tablet knows of."""


class CopyReport(Message, frozen=True, tag=41):
    shard: Unsigned
    sender: Incarnation
    configuration: Configuration
    log_end: tuple[Unsigned, Unsigned]
    """The term and the index of the sender's last entry."""
    has_leader: bool
    """The sender leads the shard, or is a member and follows a leader.

    A leader that waits for a second host does not count, since only a recovery ends that wait.
    """

    @property
    def state(self) -> tuple[int, int, Configuration, tuple[int, int]]:
        """What a recovery is bound to. A log with a gap has a copy id that its disk lacks."""
        return self.sender.node_id, self.sender.nonce, self.configuration, self.log_end


class ForceRecovery(Message, frozen=True, tag=42):
    """The operator's recovery, from a tablet or from `tilemesh recover`.

    It is void if the recipient has a leader, or another `state` than `report`, as after a restart.
    """

    report: CopyReport
    known_epoch: Unsigned = 0
    """The highest of the shard that the sender knows of. The recovery begins a later one."""


class RestoreReply(Message, frozen=True, tag=61):
    """Sent once the request's commands are committed and applied."""

    shard: Unsigned
    request_id: Unsigned
    versions: tuple[Unsigned, ...]
    """For each of the request's delta ids and then its commands; 0 if it is not applied."""


class RestoreRequest(Message, frozen=True, tag=60):
    """Asks a leader of `epoch` to apply `commands`, and whether it has applied `delta_ids`."""

    shard: Unsigned
    request_id: Unsigned
    epoch: Unsigned
    delta_ids: Annotated[tuple[DeltaId, ...], msgspec.Meta(max_length=MAX_RESTORE_COUNT)]
    commands: Annotated[tuple[Restored, ...], msgspec.Meta(max_length=MAX_RESTORE_COUNT)]
    source_epoch: Unsigned = 0
    """The last epoch of the superseded log. A refusal in a later one is final."""
    source_term: Unsigned = 0
    """The term of the superseded log's last entry."""
    uncommitted_ids: Annotated[tuple[DeltaId, ...], msgspec.Meta(max_length=MAX_RESTORE_COUNT)] = ()
    """Those of `commands` whose entries were beyond the commit index of the superseded log."""
    pending_mask: bytes = b""
    """Little-endian bit set over the shard's tiles: those that the sender has not finished."""

    def is_answered_by(self, reply: RestoreReply) -> bool:
        version_count = len(self.delta_ids) + len(self.commands)
        return (reply.request_id, len(reply.versions)) == (self.request_id, version_count)


class LogGap(msgspec.Struct, frozen=True, array_like=True):
    """Corrupt or missing entries of a log, and the intact one at `end_index` that follows them."""

    first_index: Unsigned
    end_index: Unsigned
    end_term: Unsigned


class GapQuery(GroupMessage, frozen=True, tag=70):
    gap: LogGap


class GapReply(GroupMessage, frozen=True, tag=71):
    gap: LogGap
    entries: tuple[Entry[Submit | Restored], ...]
    """The gap's last entries, the last first. A leader that lacks its end entry sends none."""


class DiskFailure(GroupMessage, frozen=True, tag=72):
    """Answers a peer's request while the disk is closed, since any frame is a sign of life.

    The peer then suspects the sender as if it had crashed, unless its disk works again.
    """


MESSAGE_TYPES: Final = (
    ReadRequest,
    ReadReply,
    Unavailable,
    Redirect,
    Release,
    Submit,
    OutcomeQuery,
    Outcome,
    Append[Submit | Restored],
    AppendReply,
    Heartbeat,
    VoteRequest,
    Vote,
    Probe,
    PeerState,
    TransferLeadership,
    ContactQuery,
    ContactReport,
    CopyQuery,
    CopyReport,
    ForceRecovery,
    GapQuery,
    GapReply,
    DiskFailure,
    RestoreRequest,
    RestoreReply,
    Withdrawal,
    *ARCHIVE_MESSAGE_TYPES,
    *CHECKPOINT_MESSAGE_TYPES,
    HistoryRequest,
    HistoryReply,
)

_ENCODER: Final = msgspec.msgpack.Encoder()
_DECODER: Final = msgspec.msgpack.Decoder(functools.reduce(operator.or_, MESSAGE_TYPES))


def encode_message(message: Message) -> bytes:
    return _ENCODER.encode(message)


def decode_message(payload: bytes) -> Message:
    """Raises `msgspec.DecodeError` unless `payload` is exactly one valid message."""
    message: Message = _DECODER.decode(payload)
    return message
