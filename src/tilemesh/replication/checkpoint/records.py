"""A checkpoint has one record for each tile. A record never changes, whoever copies it."""

from typing import Final

import msgspec

from tilemesh.model.field.tile_state import TileState
from tilemesh.protocol.messages import Message, Payload, Unsigned
from tilemesh.replication.storage import tile_records


class Origin(msgspec.Struct, frozen=True, array_like=True):
    """The version of an earlier sortie that a tile continues from; 0 for an unmapped tile.

    The records of a sortie without a manifest have further items, which are ignored.
    """

    tile: Unsigned
    sortie: Unsigned = 0
    version: Unsigned = 0
    digest: Unsigned = 0


class TileCheckpoint(msgspec.Struct, frozen=True, array_like=True):
    origin: Origin
    snapshot: bytes = b""
    """The deflated state; empty for an unmapped tile."""

    def load_state(self) -> TileState | None:
        if not self.snapshot:
            return None
        records = iter([tile_records.TileRecord(b"", self.snapshot)])
        return TileState.from_bytes(tile_records.restore_state(b"", records))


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


CheckpointMessage = ChunkRequest | Chunk
CHECKPOINT_MESSAGE_TYPES: Final = (ChunkRequest, Chunk)
