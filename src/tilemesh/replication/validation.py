"""Checks of a peer's message that its wire types cannot express.

A replica stores the terms and entries that it receives, so an impossible value would stop the shard
on every later start too. Members are trusted otherwise: a possible but false value is not detected.
"""

from collections.abc import Iterable
from typing import Final

from tilemesh.protocol.messages import Submit
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.epochs import TERM_LIMIT
from tilemesh.replication.raft.messages import (
    Append,
    AppendReply,
    Configuration,
    ContactQuery,
    ContactReport,
    Entry,
    GroupMessage,
    Heartbeat,
    PeerState,
    Probe,
    Vote,
    VoteRequest,
)
from tilemesh.replication.wire import GapQuery, GapReply

_MAX_SEQUENCE: Final = 2**30


def is_valid_peer_message(context: ReplicaContext, source: int, message: GroupMessage) -> bool:
    if message.group >= len(context.placement.members) or message.term >= TERM_LIMIT:
        return False
    if not _may_vote(context, source):
        return False
    match message:
        case Append(configuration=configuration, entries=entries, silent_ids=silent_ids):
            return (
                _are_terms_ordered(message, entries)
                and all(_is_valid_entry(context, message, entry) for entry in entries)
                and all(_may_vote(context, node_id) for node_id in silent_ids)
                and (not configuration or _is_valid_configuration(context, message, configuration))
            )
        case GapQuery(gap=gap):
            return 0 < gap.first_index < gap.end_index
        case GapReply(entries=entries):
            return all(_is_valid_entry(context, message, entry) for entry in entries)
        case ContactQuery(replica=replica) | ContactReport(replica=replica):
            return replica in context.plan.replica_ids
        case Heartbeat():
            return _are_terms_ordered(message, ())
        case VoteRequest(configuration_version=(term, _)) | Vote(log_end=(term, _)) if (
            term > message.term
        ):
            return False
        case PeerState(configuration=configuration):
            return _is_valid_configuration(context, message, configuration)
        case AppendReply(sender=sender) | Vote(sender=sender) | Probe(restarted=sender):
            return sender is None or sender.node_id == source
    return True


def _may_vote(context: ReplicaContext, node_id: int) -> bool:
    return node_id in context.plan.replica_ids or node_id in context.plan.tablet_ids


def _are_terms_ordered(
    message: Append[Submit] | Heartbeat, entries: Iterable[Entry[Submit]]
) -> bool:
    """Terms never fall along a log, and only index 0 has term 0."""
    terms = [message.previous_term, *(entry.term for entry in entries), message.term]
    return terms == sorted(terms) and terms.count(0) == (message.previous_index == 0)


def _is_valid_entry(context: ReplicaContext, append: GroupMessage, entry: Entry[Submit]) -> bool:
    submit, tile_shards = entry.command, context.placement.tile_shards
    return submit is None or (
        submit.tile < len(tile_shards) and tile_shards[submit.tile] == append.group
    )


def _is_valid_configuration(
    context: ReplicaContext, message: GroupMessage, configuration: Configuration
) -> bool:
    voter_ids = {voter.node_id for voter in configuration.voters}
    return (
        configuration.term <= message.term
        and configuration.sequence < _MAX_SEQUENCE
        and (configuration.sealed_end or (0, 0))[0] <= configuration.term
        and bool(configuration.members)
        and set(configuration.in_sync) <= set(configuration.members) <= voter_ids
        and all(member in context.plan.replica_ids for member in configuration.members)
        and all(_may_vote(context, node_id) for node_id in configuration.list_participant_ids())
    )
