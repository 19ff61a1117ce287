"""The messages of the operator's recovery, and the coding of all messages."""

import functools
import operator
from typing import Final

import msgspec

from tilemesh.protocol.messages import (
    Message,
    Outcome,
    OutcomeQuery,
    ReadReply,
    ReadRequest,
    Redirect,
    Release,
    Submit,
    Unavailable,
    Unsigned,
)
from tilemesh.replication.raft.messages import (
    Append,
    AppendReply,
    Configuration,
    Heartbeat,
    Incarnation,
    PeerState,
    Probe,
    TransferLeadership,
    Vote,
    VoteRequest,
)


class CopyQuery(Message, frozen=True, tag=40):
    """The tablet asks a replica what it has of a shard that does not answer."""

    shard: Unsigned


class CopyReport(Message, frozen=True, tag=41):
    shard: Unsigned
    sender: Incarnation
    configuration: Configuration
    log_end: tuple[Unsigned, Unsigned]
    """The term and the index of the sender's last entry."""
    has_leader: bool
    """The sender leads the shard, or is a member and follows a leader."""


class ForceRecovery(Message, frozen=True, tag=42):
    """The operator's override. It is void unless the recipient would still send `report`."""

    report: CopyReport


MESSAGE_TYPES: Final = (
    ReadRequest,
    ReadReply,
    Unavailable,
    Redirect,
    Release,
    Submit,
    OutcomeQuery,
    Outcome,
    Append[Submit],
    AppendReply,
    Heartbeat,
    VoteRequest,
    Vote,
    Probe,
    PeerState,
    TransferLeadership,
    CopyQuery,
    CopyReport,
    ForceRecovery,
)

_ENCODER: Final = msgspec.msgpack.Encoder()
_DECODER: Final = msgspec.msgpack.Decoder(functools.reduce(operator.or_, MESSAGE_TYPES))


def encode_message(message: Message) -> bytes:
    return _ENCODER.encode(message)


def decode_message(payload: bytes) -> Message:
    """Raises `msgspec.DecodeError` unless `payload` is exactly one valid message."""
    message: Message = _DECODER.decode(payload)
    return message
