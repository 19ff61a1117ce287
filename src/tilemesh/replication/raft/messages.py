"""Configurations, log entries, and the messages between the replicas of one group."""

from typing import Annotated, Final, Generic, Self, TypeVar

import msgspec

from tilemesh.protocol.messages import Message, Unsigned

MEMBER_COUNT: Final = 3
MAX_VOTER_COUNT: Final = 10
"""An even count survives the loss of any minority even while the other voters restart."""
UNKNOWN_FLOOR: Final = 2**16

Command = TypeVar("Command")
Members = Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=MEMBER_COUNT)]


class Incarnation(msgspec.Struct, frozen=True, array_like=True):
    """One start of one replica."""

    node_id: Unsigned
    copy_id: Unsigned
    """Changes when the replica knows that it has lost the group's state; 0 at launch."""
    nonce: Unsigned
    """Changes at every start; 0 in the configuration from before launch."""


Voters = Annotated[tuple[Incarnation, ...], msgspec.Meta(max_length=MAX_VOTER_COUNT)]


class Configuration(msgspec.Struct, frozen=True, array_like=True):
    term: Unsigned
    sequence: Unsigned
    members: Members
    """The voters that store the log, starting with the leader of `term`."""
    in_sync: Members
    """The members that store every committed entry. Empty until one can be committed."""
    voters: Voters
    previous_voters: Voters = ()
    """Set until this configuration is known to be committed, if it changes voters or reserves."""
    sealed_end: tuple[Unsigned, Unsigned] | None = None
    """If set, no entry commits, and none is committed after the one of this term and index."""
    reserves: Voters = ()
    """Former voters without a replacement. They break a tie between two halves of the voters."""
    previous_reserves: Voters = ()
    """The reserves of `previous_voters`."""

    @property
    def version(self) -> tuple[int, int]:
        return self.term, self.sequence

    @property
    def allows_commits(self) -> bool:
        return bool(self.in_sync) and self.sealed_end is None

    def get_voter(self, node_id: int) -> Incarnation | None:
        return next((voter for voter in self.voters if voter.node_id == node_id), None)

    def list_voter_ids(self) -> list[int]:
        return sorted({voter.node_id for voter in self.voters + self.previous_voters})

    def list_participants(self) -> tuple[Incarnation, ...]:
        """Return every incarnation that can count toward a quorum."""
        return self.voters + self.reserves + self.previous_voters + self.previous_reserves

    def list_participant_ids(self) -> list[int]:
        return sorted({participant.node_id for participant in self.list_participants()})

    def mark_committed(self) -> Self:
        return msgspec.structs.replace(self, previous_voters=(), previous_reserves=())

    def list_in_sync_voters(self) -> list[Incarnation]:
        return [voter for voter in self.voters if voter.node_id in self.in_sync]


class Entry(msgspec.Struct, Generic[Command], frozen=True, array_like=True):
    term: Unsigned
    command: Command | None
    """None in the first entry of a term."""


class GroupMessage(Message, frozen=True):
    group: Unsigned
    term: Unsigned


class Append(GroupMessage, Generic[Command], frozen=True, tag=33):
    """The leader's synced entries, its configuration, or neither. It asks for a reply."""

    round: Unsigned
    """Increases within a term, so a reply proves when it was written."""
    previous_index: Unsigned
    previous_term: Unsigned
    commit_index: Unsigned
    """The leader's `applicable_index`, which may be below its own commit index."""
    committed_sequence: Unsigned
    """Of the last configuration that was committed in this term."""
    configuration: Configuration | None
    entries: Annotated[tuple[Entry[Command], ...], msgspec.Meta(max_length=64)]
    silent_ids: Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=MAX_VOTER_COUNT)] = ()
    """With a configuration, the voters whose frames the leader has stopped hearing. Advisory."""


class Heartbeat(GroupMessage, frozen=True, tag=43):
    """Announces commits, and answers a probe. The fields are those of an `Append`."""

    previous_index: Unsigned
    previous_term: Unsigned
    commit_index: Unsigned
    committed_sequence: Unsigned
    nonce: Unsigned
    """The recipient replies only if this is not its own, with a `Probe`."""


class AppendReply(GroupMessage, frozen=True, tag=34):
    round: Unsigned
    match_index: Unsigned
    """The sender has synced the leader's log up to this index."""
    sequence: Unsigned
    """Of the sender's configuration; 0 if that is of another term."""
    sender: Incarnation | None
    """None if it is the incarnation that the configuration `sequence` names."""
    load_percent: Unsigned | None
    """Of the sender's radio. None if it has too many entries to apply to take the leadership."""
    floor: Unsigned
    """Where the sender is, or `UNKNOWN_FLOOR`."""
    can_store: bool = True
    """False while the sender's disk refuses writes."""
    free_bytes: Unsigned | None = None
    """Of the sender's disk. 0 if its flash is low, else None if it is in sync and needs no copy."""


class VoteRequest(GroupMessage, frozen=True, tag=35):
    """`term` is the term of the election; a pre-vote changes no state."""

    nonce: Unsigned
    is_pre_vote: bool
    configuration_version: tuple[Unsigned, Unsigned]
    silent_leader: Unsigned | None = None
    """The sender stands only because it cannot hear this leader. A voter that can refuses."""
    is_early: bool = False
    """The sender is dormant, and leads only once the group is needed. A voter stays dormant too."""


class Vote(GroupMessage, frozen=True, tag=36):
    """A granted vote. A refusal is silence, or a `PeerState` if the candidate is out of date."""

    nonce: Unsigned
    is_pre_vote: bool
    sender: Incarnation
    log_end: tuple[Unsigned, Unsigned]
    """The term and the index of the sender's last entry."""
    commit_index: Unsigned = 0
    """The highest that the sender's latest leader has announced to it since it started."""


class Probe(GroupMessage, frozen=True, tag=37):
    """Looks for the leader, which answers a follower with a `Heartbeat`; else see `PeerState`."""

    restarted: Incarnation | None
    """The sender, if it is recovering."""


class PeerState(GroupMessage, frozen=True, tag=38):
    """The sender does not lead the recipient."""

    configuration: Configuration
    is_leader: bool = False


class TransferLeadership(GroupMessage, frozen=True, tag=39):
    """Asks an in-sync follower to start an election at once."""


class ContactQuery(GroupMessage, frozen=True, tag=80):
    """Asks whether the recipient has heard `replica` within `max_age_ms`. The leader has not."""

    replica: Unsigned
    max_age_ms: Unsigned


class ContactReport(GroupMessage, frozen=True, tag=81):
    """The positive answer to a `ContactQuery`; there is no negative one. Advisory."""

    replica: Unsigned
