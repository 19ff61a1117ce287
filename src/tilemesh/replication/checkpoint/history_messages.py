"""A tablet asks another one for the logs and checkpoints of the sorties that have ended."""

from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Unsigned
from tilemesh.replication.archive.messages import LogPosition, Segment
from tilemesh.replication.checkpoint.records import Chunk, ChunkRequest

MAX_TERM_COUNT: Final = 512


class SortieSummary(msgspec.Struct, frozen=True, array_like=True):
    """What one tablet holds of one sortie."""

    log_digest: Unsigned
    shard_count: Unsigned
    checkpoint_tile_count: Unsigned


class LogQuery(msgspec.Struct, frozen=True, array_like=True, tag=0):
    shard: Unsigned
    term_ends: Annotated[tuple[LogPosition, ...], msgspec.Meta(max_length=MAX_TERM_COUNT)]
    """See `LogTree.list_term_ends`."""


HistoryQuery = LogQuery | ChunkRequest | None
"""None asks for the summaries."""


class HistoryRequest(Message, frozen=True, tag=215):
    request_id: Unsigned
    sortie: Unsigned
    query: HistoryQuery


class HistoryReply(Message, frozen=True, tag=216):
    """Only the field that answers the query is set."""

    request_id: Unsigned
    summaries: tuple[SortieSummary, ...] = ()
    """By sortie."""
    segments: tuple[Segment, ...] = ()
    chunk: Chunk | None = None
