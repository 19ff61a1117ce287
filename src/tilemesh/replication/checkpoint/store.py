"""One sortie's checkpoint in a file, which may lack any of its records.

    file   = digest, then an offset and a size for each tile, then the records
    record = CRC-32 over the mission, the sortie, the tile and the rest; a `TileCheckpoint`

Numbers have 4 bytes and are little-endian. A damaged record counts as missing.
"""

import struct
import zlib
from collections.abc import Iterable
from typing import Final

import msgspec

from tilemesh.protocol.hardware import FileOpener
from tilemesh.replication.checkpoint.records import Chunk, ChunkRequest, OriginList, TileCheckpoint

_WORD: Final = struct.Struct("<I")
_SLOT: Final = struct.Struct("<II")
MAX_RECORD_BYTES: Final = 2**17
_CHUNK_BYTES: Final = 4000
"""One is in flight at a time, so it sets the rate."""
_DECODER: Final = msgspec.msgpack.Decoder(TileCheckpoint)


class CheckpointFile:
    """Every method raises `sqlite3.Error` if the file fails."""

    def __init__(
        self, open_file: FileOpener, mission_id: str, sortie: int, tile_count: int
    ) -> None:
        self._file = open_file(f"checkpoint-{sortie}")
        self._identity, self._tile_count = f"{mission_id} {sortie}", tile_count

    def read_tile(self, tile: int) -> TileCheckpoint | None:
        record = self.read_record(tile)
        return _DECODER.decode(record[_WORD.size :]) if record else None

    def read_record(self, tile: int) -> bytes:
        """Return the intact record of `tile`, or no bytes."""
        if not 0 <= tile < self._tile_count:
            return b""
        slot = self._file.read(_WORD.size + tile * _SLOT.size, _SLOT.size)
        offset, size = _SLOT.unpack(slot.ljust(_SLOT.size, b"\0"))
        record = self._file.read(offset, min(size, MAX_RECORD_BYTES))
        return record if self._is_intact(tile, record) else b""

    def read_chunk(self, request: ChunkRequest) -> Chunk:
        record, offset = self.read_record(request.tile), request.offset
        return Chunk(request.tile, offset, len(record), record[offset : offset + _CHUNK_BYTES])

    def list_origins(self, tiles: Iterable[int]) -> OriginList:
        """Return as many as fit in a chunk, of the first of `tiles` that this file has."""
        origins, size_bytes = [], 0
        for checkpoint in filter(None, map(self.read_tile, tiles)):
            origins.append(checkpoint.origin)
            size_bytes += len(msgspec.msgpack.encode(checkpoint.origin))
            if size_bytes >= _CHUNK_BYTES:
                break
        return OriginList(tuple(origins))

    def write_tile(self, checkpoint: TileCheckpoint) -> None:
        data, tile = msgspec.msgpack.encode(checkpoint), checkpoint.origin.tile
        self.write_record(tile, self._compute_checksum(tile, data) + data)

    def write_record(self, tile: int, record: bytes) -> None:
        """Ignore a record that fails its checksum. It needs no sync, since it can be fetched."""
        if self._is_intact(tile, record):
            offset = max(self._file.measure_size(), _WORD.size + self._tile_count * _SLOT.size)
            self._file.write(offset, record)
            self._file.write(_WORD.size + tile * _SLOT.size, _SLOT.pack(offset, len(record)))

    def sync(self) -> None:
        self._file.sync()

    def mark_as_built(self, digest: int) -> None:
        """Record that the whole checkpoint of `digest` was built from this tablet's archive."""
        self._file.sync()
        self._file.write(0, _WORD.pack(digest))
        self._file.sync()

    def is_built(self, digest: int) -> bool:
        return self._file.read(0, _WORD.size) == _WORD.pack(digest)

    def _is_intact(self, tile: int, record: bytes) -> bool:
        return record[: _WORD.size] == self._compute_checksum(tile, record[_WORD.size :])

    def _compute_checksum(self, tile: int, data: bytes) -> bytes:
        return _WORD.pack(zlib.crc32(data, zlib.crc32(f"{self._identity} {tile}".encode())))
