"""Checks of a peer's message that its wire types cannot express.

A replica stores the terms and entries that it receives, so an impossible value would stop the shard
on every later start too. Members are trusted otherwise: a possible but false value is not detected.
"""

from collections.abc import Callable, Iterable
from typing import Final

from tilemesh.protocol.messages import Message, Submit
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.wire import Append, Entry, GroupMessage, Heartbeat, RecoveryReport

_MAX_TERM_STEP: Final = 2**24
"""More than any mission's elections, and far from 2**32, beyond which no term can be sent."""


def is_valid_peer_message(
    context: ReplicaContext, message: Message, get_term: Callable[[int], int]
) -> bool:
    """`get_term` returns this replica's term in a shard, or 0 if it does not hold the shard."""

    def is_valid_term(shard: int, term: int) -> bool:
        return shard < len(context.placement.members) and term <= get_term(shard) + _MAX_TERM_STEP

    if isinstance(message, Heartbeat):
        return all(is_valid_term(shard, term) for shard, term, _ in message.leading)
    if not isinstance(message, GroupMessage) or not is_valid_term(message.shard, message.term):
        return False
    if isinstance(message, Append):
        return all(_is_valid_entry(context, message, entry) for entry in message.entries)
    if isinstance(message, RecoveryReport):
        return all(_are_replicas(context, each.members) for each in message.memberships)
    return True


def _is_valid_entry(context: ReplicaContext, append: Append, entry: Entry) -> bool:
    command, tile_shards = entry.command, context.placement.tile_shards
    if entry.term > append.term:
        return False
    if isinstance(command, Submit):
        return command.tile < len(tile_shards) and tile_shards[command.tile] == append.shard
    return command is None or _are_replicas(context, command.members)


def _are_replicas(context: ReplicaContext, node_ids: Iterable[int]) -> bool:
    return all(0 < node_id <= context.plan.replica_count for node_id in node_ids)
