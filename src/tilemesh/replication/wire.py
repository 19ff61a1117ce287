"""The messages of the operator's recovery, and the coding of all messages."""

import functools
import operator
from collections.abc import Iterable, Iterator
from typing import Final

import msgspec
from msgspec.structs import replace

from tilemesh.protocol.messages import (
    DeltaId,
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
    Entry,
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


def compact_append(append: Append[Submit]) -> Append[Submit]:
    """XOR the header fields that a batch repeats with their previous values, to shorten them."""
    return replace(append, entries=tuple(_xor_headers(append.entries, is_compact=False)))


def expand_append(append: Append[Submit]) -> Append[Submit]:
    """Invert `compact_append`."""
    return replace(append, entries=tuple(_xor_headers(append.entries, is_compact=True)))


def _xor_headers(entries: Iterable[Entry[Submit]], *, is_compact: bool) -> Iterator[Entry[Submit]]:
    model_hash = 0
    scout_ids: dict[int, DeltaId] = {}
    for entry in entries:
        submit = entry.command
        if submit is None:
            yield entry
            continue
        scout, boot_id, sequence = msgspec.structs.astuple(submit.delta_id)
        previous = scout_ids.get(scout, DeltaId(scout, 0, 0))
        result = replace(
            submit,
            delta_id=DeltaId(scout, boot_id ^ previous.boot_id, sequence ^ previous.sequence),
            model_hash=submit.model_hash ^ model_hash,
        )
        original = result if is_compact else submit
        model_hash, scout_ids[scout] = original.model_hash, original.delta_id
        yield Entry(entry.term, result)


def encode_message(message: Message) -> bytes:
    return _ENCODER.encode(message)


def decode_message(payload: bytes) -> Message:
    """Raises `msgspec.DecodeError` unless `payload` is exactly one valid message."""
    message: Message = _DECODER.decode(payload)
    return message
