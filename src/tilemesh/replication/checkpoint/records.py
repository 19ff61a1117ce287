"""A checkpoint has one record for each tile. A record never changes, whoever copies it."""

import zlib
from collections.abc import Iterable
from typing import Annotated, Final

import msgspec

from tilemesh.model.field.tile_state import TileState
from tilemesh.protocol.messages import DeltaId, Message, Payload, Unsigned
from tilemesh.replication.storage import tile_records

MAX_QUERY_TILE_COUNT: Final = 32


class Prefix(msgspec.Struct, frozen=True, array_like=True):
    """The first commands of a tile in one sortie's log, and the digest of the state after them."""

    sortie: Unsigned
    command_count: Unsigned
    digest: Unsigned


class Origin(msgspec.Struct, frozen=True, array_like=True):
    """The version of an earlier sortie that a tile continues from; 0 for an unmapped tile.

    The state includes a delta if and only if that is in one of `prefixes` or of `restored_ids`.
    """

    tile: Unsigned
    sortie: Unsigned = 0
    version: Unsigned = 0
    digest: Unsigned = 0
    prefixes: tuple[Prefix, ...] | None = ()
    """None once they or `restored_ids` would exceed a message."""
    restored_ids: tuple[DeltaId, ...] = ()
    """The deltas that a sortie has restored from an earlier one."""

    def includes(self, other: "Origin") -> bool:
        """Return whether this state is known to have every delta of `other`."""
        counts = {prefix.sortie: prefix.command_count for prefix in self.prefixes or ()}
        return (
            other.prefixes is not None
            and all(item.command_count <= counts.get(item.sortie, 0) for item in other.prefixes)
            and set(other.restored_ids) <= set(self.restored_ids)
        )


class TileCheckpoint(msgspec.Struct, frozen=True, array_like=True):
    origin: Origin
    snapshot: bytes = b""
    """The deflated state; empty for an unmapped tile."""

    def load_state(self) -> TileState | None:
        if not self.snapshot:
            return None
        records = iter([tile_records.TileRecord(b"", self.snapshot)])
        return TileState.from_bytes(tile_records.restore_state(b"", records))


def compute_checkpoint_digest(origins: Iterable[Origin]) -> int:
    """`origins` are in the order of their tiles."""
    return zlib.crc32(msgspec.msgpack.encode(list(origins)))


class OriginQuery(Message, frozen=True, tag=182):
    tiles: Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=MAX_QUERY_TILE_COUNT)]


class OriginList(Message, frozen=True, tag=183):
    """The first of the query's tiles that the sender has."""

    origins: Annotated[tuple[Origin, ...], msgspec.Meta(max_length=MAX_QUERY_TILE_COUNT)]


class ChunkRequest(Message, frozen=True, tag=184):
    tile: Unsigned
    offset: Unsigned
    has_priority: bool = False
    """Deltas or their acknowledgements wait for the record."""


class Chunk(Message, frozen=True, tag=185):
    """A part of a tile's record."""

    tile: Unsigned
    offset: Unsigned
    record_bytes: Unsigned
    """0 if the sender lacks the record."""
    data: Payload


CheckpointMessage = OriginQuery | ChunkRequest | Chunk
CHECKPOINT_MESSAGE_TYPES: Final = (OriginQuery, OriginList, ChunkRequest, Chunk)
