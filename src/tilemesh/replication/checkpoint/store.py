"""One sortie's checkpoint in a file, which may lack any of its records.

    file   = an unused number, then an offset and a size for each tile, then the records
    record = CRC-32 over the mission, the sortie, the tile and the rest; a `TileCheckpoint`

Numbers have 4 bytes and are little-endian. A damaged record counts as missing.
"""

import struct
import zlib
from collections.abc import Sequence
from typing import Final

import msgspec

from tilemesh.protocol.hardware import FileOpener
from tilemesh.replication.checkpoint.records import Chunk, ChunkRequest, Origin, TileCheckpoint

_WORD: Final = struct.Struct("<I")
_SLOT: Final = struct.Struct("<II")
MAX_RECORD_BYTES: Final = 2**17
_CHUNK_BYTES: Final = 4000
"""One is in flight at a time, so it sets the rate."""
_DECODER: Final = msgspec.msgpack.Decoder(TileCheckpoint)


class CheckpointFile:
    """Every method raises `sqlite3.Error` if the file fails."""

    def __init__(
        self,
        open_file: FileOpener,
        mission_id: str,
        sortie: int,
        tile_count: int,
        origins: Sequence[Origin] = (),
    ) -> None:
        """With the manifest's `origins`, a record of another state counts as damaged."""
        self._origins = origins
        self._file = open_file(f"checkpoint-{sortie}")
        self._identity, self._tile_count = f"{mission_id} {sortie}", tile_count

    def read_tile(self, tile: int) -> TileCheckpoint | None:
        record = self.read_record(tile)
        return _DECODER.decode(record[_WORD.size :]) if record else None

    def read_record(self, tile: int) -> bytes:
        """Return the intact record of `tile`, or no bytes."""
        if not 0 <= tile < self._tile_count:
            return b""
        offset, size = self._read_slot(tile)
        record = self._file.read(offset, min(size, MAX_RECORD_BYTES))
        return record if self._is_intact(tile, record) else b""

    def read_chunk(self, request: ChunkRequest) -> Chunk:
        record, offset = self.read_record(request.tile), request.offset
        return Chunk(request.tile, offset, len(record), record[offset : offset + _CHUNK_BYTES])

    def list_damaged_tiles(self) -> list[int]:
        """Return those whose slots name a record that is not intact."""
        tiles = range(self._tile_count)
        return [tile for tile in tiles if any(self._read_slot(tile)) and not self.read_record(tile)]

    def write_tile(self, checkpoint: TileCheckpoint) -> None:
        data, tile = msgspec.msgpack.encode(checkpoint), checkpoint.origin.tile
        self.write_record(tile, self._compute_checksum(tile, data) + data)

    def write_record(self, tile: int, record: bytes) -> bool:
        """Return False for a record that is not intact, which is ignored."""
        if not self._is_intact(tile, record):
            return False
        offset = max(self._file.measure_size(), _WORD.size + self._tile_count * _SLOT.size)
        self._file.write(offset, record)
        self._file.write(_WORD.size + tile * _SLOT.size, _SLOT.pack(offset, len(record)))
        return True

    def sync(self) -> None:
        self._file.sync()

    def _read_slot(self, tile: int) -> tuple[int, ...]:
        slot = self._file.read(_WORD.size + tile * _SLOT.size, _SLOT.size)
        return _SLOT.unpack(slot.ljust(_SLOT.size, b"\0"))

    def _is_intact(self, tile: int, record: bytes) -> bool:
        data = record[_WORD.size :]
        if record[: _WORD.size] != self._compute_checksum(tile, data):
            return False
        return not self._origins or _DECODER.decode(data).origin == self._origins[tile]

    def _compute_checksum(self, tile: int, data: bytes) -> bytes:
        return _WORD.pack(zlib.crc32(data, zlib.crc32(f"{self._identity} {tile}".encode())))
