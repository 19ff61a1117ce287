"""An append-only file with a second copy of every record that a replica cannot recompute.

A frame holds one change. Its checksum covers the owner's identity and the frame's offset, so a scan
finds each intact frame behind any damage, and never a misplaced or foreign one.
"""

import struct
import zlib
from collections.abc import Iterator
from typing import Final, NamedTuple

import msgspec

from tilemesh.protocol.hardware import File
from tilemesh.replication.storage.records import CorruptRecordError

MAX_CHANGE_BYTES: Final = 2**17
BUFFER_BYTES: Final = 4096

_MAGIC: Final = b"\xd7\x1e"
_PREFIX: Final = struct.Struct("<2sI")
"""The magic number and the checksum."""
_FIELDS: Final = struct.Struct("<IIBI")
"""The file id, the count of earlier deletions, the flags and the size of the change."""
HEADER_BYTES: Final = _PREFIX.size + _FIELDS.size
_FIRST_FLAG: Final = 1
LAST_FLAG: Final = 2
_FOREIGN_FRAME_COUNT: Final = 4


class Change(msgspec.Struct, frozen=True, array_like=True):
    table: str
    owner: int
    item: int | bytes
    record: bytes | None
    """None for a deletion."""
    is_range: bool = False
    """The deletion includes all higher items."""


class Position(msgspec.Struct, frozen=True, array_like=True):
    file_id: int
    """New whenever the file is rewritten."""
    offset: int = 0
    deletion_count: int = 0
    """Of the frames before `offset`. It shows whether damage has hidden a deletion."""


class Frame(NamedTuple):
    start: Position
    end: Position
    is_first: bool
    """Of its transaction, like `is_last`."""
    is_last: bool
    change: Change


_DECODER: Final = msgspec.msgpack.Decoder(Change)


class RedoFile:
    def __init__(self, file: File, identity: bytes) -> None:
        self.file = file
        self._identity_checksum = zlib.crc32(identity)

    def encode_frame(self, start: Position, flags: int, change: Change) -> bytes:
        data = msgspec.msgpack.encode(change)
        if len(data) > MAX_CHANGE_BYTES:
            raise ValueError(f"a {change.table} record has {len(data)} > {MAX_CHANGE_BYTES} bytes")
        body = _FIELDS.pack(start.file_id, start.deletion_count, flags, len(data)) + data
        return _PREFIX.pack(_MAGIC, self._compute_checksum(start.offset, body)) + body

    def scan_frames(self) -> Iterator[Frame]:
        """Yield the intact frames in order, with one frame and one buffer in memory."""
        reader, offset = _BufferedReader(self.file), 0
        while len(header := reader.read(offset, HEADER_BYTES)) == HEADER_BYTES:
            if frame := self._read_frame(reader, offset, header):
                yield frame
                offset = frame.end.offset
            else:
                index = reader.read(offset + 1, BUFFER_BYTES // 8).find(_MAGIC)
                offset += 1 + index if index >= 0 else BUFFER_BYTES // 8

    def starts_with_foreign_frames(self) -> bool:
        """Damage that spares the framing of several frames in a row spares one of them whole."""
        reader, offset = _BufferedReader(self.file), 0
        for _ in range(_FOREIGN_FRAME_COUNT):
            header = reader.read(offset, HEADER_BYTES)
            is_framed = len(header) == HEADER_BYTES and header.startswith(_MAGIC)
            if not is_framed or self._read_frame(reader, offset, header):
                return False
            offset += HEADER_BYTES + _FIELDS.unpack_from(header, _PREFIX.size)[-1]
        return True

    def _read_frame(self, reader: "_BufferedReader", offset: int, header: bytes) -> Frame | None:
        magic, checksum = _PREFIX.unpack_from(header)
        file_id, deletion_count, flags, size = _FIELDS.unpack_from(header, _PREFIX.size)
        if magic != _MAGIC or size > MAX_CHANGE_BYTES:
            return None
        body = reader.read(offset + _PREFIX.size, _FIELDS.size + size)
        if checksum != self._compute_checksum(offset, body):
            return None
        change, start = (
            _DECODER.decode(body[_FIELDS.size :]),
            Position(file_id, offset, deletion_count),
        )
        end = _advance_position(start, HEADER_BYTES + size, change)
        return Frame(start, end, bool(flags & _FIRST_FLAG), bool(flags & LAST_FLAG), change)

    def _compute_checksum(self, offset: int, body: bytes) -> int:
        return zlib.crc32(body, zlib.crc32(offset.to_bytes(8), self._identity_checksum))


class RedoWriter:
    """Appends one transaction at a time. It counts only once `sync` has flagged its last frame."""

    def __init__(self, redo_file: RedoFile, position: Position) -> None:
        self.redo_file = redo_file
        self.committed_position = self._position = position
        self._buffer = bytearray()
        self._last_change: Change | None = None

    def append_change(self, change: Change) -> None:
        self._encode_last_change(0)
        self._last_change = change
        if len(self._buffer) >= BUFFER_BYTES:
            self._write_buffer()

    def sync(self) -> Position | None:
        """Make the transaction durable, and return its end; None if it is empty."""
        if self._last_change is None:
            return None
        self._encode_last_change(LAST_FLAG)
        self._write_buffer()
        self.redo_file.file.sync()
        return self._position

    def commit(self) -> None:
        self.committed_position = self._position

    def roll_back(self) -> None:
        is_written = self._position != self.committed_position
        self._position, self._last_change = self.committed_position, None
        self._buffer.clear()
        if is_written:
            self.redo_file.file.truncate(self._position.offset)

    def verify_frames(self) -> Iterator[int]:
        """Yield the size of each committed frame, and raise `CorruptRecordError` if one is lost."""
        end, position = self.committed_position, Position(self.committed_position.file_id)
        frames = self.redo_file.scan_frames()
        while position != end:
            if (frame := next(frames, None)) is None or frame.start != position:
                raise CorruptRecordError(f"the redo log is damaged at offset {position.offset}")
            yield frame.end.offset - position.offset
            position = frame.end

    def _encode_last_change(self, flags: int) -> None:
        if change := self._last_change:
            flags |= _FIRST_FLAG * (self._position == self.committed_position)
            frame = self.redo_file.encode_frame(self._position, flags, change)
            self._buffer += frame
            self._position = _advance_position(self._position, len(frame), change)
            self._last_change = None

    def _write_buffer(self) -> None:
        self.redo_file.file.write(self._position.offset - len(self._buffer), bytes(self._buffer))
        self._buffer.clear()


class _BufferedReader:
    def __init__(self, file: File) -> None:
        self._file, self._offset, self._data = file, 0, b""

    def read(self, offset: int, size: int) -> bytes:
        if not self._offset <= offset <= self._offset + len(self._data) - size:
            self._offset, self._data = offset, self._file.read(offset, max(size, BUFFER_BYTES))
        return self._data[offset - self._offset : offset - self._offset + size]


def _advance_position(start: Position, frame_bytes: int, change: Change) -> Position:
    deletion_count = start.deletion_count + (change.record is None)
    return Position(start.file_id, start.offset + frame_bytes, deletion_count)
