"""Log entries, the messages between replicas, and the coding of all messages."""

import functools
import operator
from collections.abc import Iterable, Iterator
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
    Submit,
    Unavailable,
    Unsigned,
)

Members = Annotated[tuple[Unsigned, ...], msgspec.Meta(min_length=1, max_length=8)]
_PER_SHARD: Final = msgspec.Meta(max_length=256)


class MembershipChange(Message, frozen=True, tag=32):
    """A log command that replaces one member."""

    members: Members
    is_forced: bool = False
    """Written by the operator's override: it counts as committed wherever it is stored."""


class Entry(msgspec.Struct, frozen=True, array_like=True):
    term: Unsigned
    command: Submit | MembershipChange | None
    """None in the first entry of a term."""


class Membership(msgspec.Struct, frozen=True, array_like=True):
    index: Unsigned
    """The log index of the change; 0 for the initial placement."""
    members: Members


class GroupMessage(Message, frozen=True):
    """A message between the members of one shard."""

    shard: Unsigned
    term: Unsigned


class Append(GroupMessage, frozen=True, tag=41):
    """Entries that the leader has synced. Without entries, it only asks for a reply."""

    round: Unsigned
    """Increases with every `Append` of a term, so a reply proves when it was written."""
    previous_index: Unsigned
    previous_term: Unsigned
    commit_index: Unsigned
    entries: Annotated[tuple[Entry, ...], msgspec.Meta(max_length=64)]
    """As `compact_entries` returns them."""


class AppendReply(GroupMessage, frozen=True, tag=34):
    round: Unsigned
    match_index: Unsigned
    """The sender has synced the leader's log up to this index."""
    uncommitted_count: Unsigned
    """How many of those entries the sender does not know to be committed."""
    is_recovering: bool
    repair_count: Unsigned = 0
    """For how many shards the sender is sending, receiving or applying a long catch-up."""


class VoteRequest(GroupMessage, frozen=True, tag=35):
    """`term` is the term of the election; a pre-vote changes no state."""

    nonce: Unsigned
    is_pre_vote: bool
    last_term: Unsigned
    last_index: Unsigned


class Vote(GroupMessage, frozen=True, tag=36):
    """A granted vote. A refusal is silence, or a `Report` if the candidate is out of date."""

    nonce: Unsigned
    is_pre_vote: bool
    is_recovering: bool
    has_lost_state: bool


class ReportRequest(GroupMessage, frozen=True, tag=37):
    """Sent by a recovering member. `nonce` is new at each start."""

    nonce: Unsigned


class RecoveryReport(GroupMessage, frozen=True, tag=38):
    """The sender's state at some time after the start that `nonce` names."""

    nonce: Unsigned
    memberships: Annotated[tuple[Membership, ...], msgspec.Meta(min_length=1, max_length=2)]
    """The last committed membership, then the pending one if there is one."""
    has_lost_state: bool
    leader_last_index: Unsigned | None
    """The sender's last log index if it leads `term`."""
    is_sufficient: bool
    """Other members need not be heard: the sender leads by the operator's override, or a quorum
    has confirmed, after the request, that the recipient is a learner and no member."""


class TransferLeadership(GroupMessage, frozen=True, tag=39):
    """Asks an up-to-date follower to start an election at once."""


class Heartbeat(Message, frozen=True, tag=40):
    """The only periodic message: one per pair of replicas, for all of their shards."""

    leading: Annotated[tuple[tuple[Unsigned, Unsigned, Members], ...], _PER_SHARD]
    """Shard, term and followers."""
    following: Annotated[tuple[tuple[Unsigned, Unsigned], ...], _PER_SHARD]
    """Shard and term."""
    load_percent: Unsigned
    has_disk_failure: bool
    requests_reply: bool


MESSAGE_TYPES: Final[tuple[type[Message], ...]] = (
    ReadRequest,
    ReadReply,
    Unavailable,
    Redirect,
    Release,
    Submit,
    OutcomeQuery,
    Outcome,
    Append,
    AppendReply,
    VoteRequest,
    Vote,
    ReportRequest,
    RecoveryReport,
    TransferLeadership,
    Heartbeat,
)

_ENCODER: Final = msgspec.msgpack.Encoder()
_DECODER: Final = msgspec.msgpack.Decoder(functools.reduce(operator.or_, MESSAGE_TYPES))


def compact_entries(entries: Iterable[Entry]) -> tuple[Entry, ...]:
    """XOR the header fields that a batch repeats with their previous values, to shorten them."""
    return tuple(_xor_headers(entries, is_compact=False))


def expand_entries(entries: Iterable[Entry]) -> Iterator[Entry]:
    """Invert `compact_entries`."""
    return _xor_headers(entries, is_compact=True)


def _xor_headers(entries: Iterable[Entry], *, is_compact: bool) -> Iterator[Entry]:
    model_hash = 0
    scout_ids: dict[int, DeltaId] = {}
    for entry in entries:
        submit = entry.command
        if not isinstance(submit, Submit):
            yield entry
            continue
        scout, boot_id, sequence = msgspec.structs.astuple(submit.delta_id)
        previous = scout_ids.get(scout, DeltaId(scout, 0, 0))
        result = msgspec.structs.replace(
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
