"""A tablet's archive of one sortie: an append-only file of segments, in the frames of the redo log.

Nothing is ever overwritten or truncated. A reader finds every intact frame, and reports whether
other bytes may have held a segment. A flag marks the frame before which none has been lost.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Final

import msgspec

from tilemesh.protocol.hardware import FileOpener
from tilemesh.replication.archive.log_tree import LogTree
from tilemesh.replication.archive.messages import Segment
from tilemesh.replication.storage.redo_log import LAST_FLAG, Change, Position, RedoFile

_RECORD_NAME: Final = "segment"
_DECODER: Final = msgspec.msgpack.Decoder(Segment)


class Archive:
    """Every method raises `sqlite3.Error` if the file fails, and then leaves `trees` unchanged."""

    def __init__(self, open_file: FileOpener, mission_id: str, sortie: int) -> None:
        self._file = open_file(f"archive-{sortie}" if sortie else "archive")
        self._frames = RedoFile(self._file, f"{mission_id} {sortie}".encode())
        self.trees: dict[int, LogTree] = defaultdict(LogTree)
        """By shard. They hold only what has been synced."""
        self.segments: list[Segment] = []
        self.size_bytes = self._checksum = 0
        self._measure_file()
        if self.size_bytes:
            self._file.sync()  # Its writer may have been killed between a write and its sync.
        self.has_unreadable_bytes = False
        """Whether the file was opened with damage that no writer has repaired."""
        self._is_repaired, offset = False, 0
        for frame in self._frames.scan_frames():
            self.has_unreadable_bytes |= frame.start.offset != offset
            self.has_unreadable_bytes &= not frame.is_last
            offset = frame.end.offset
            if frame.change.table == _RECORD_NAME and frame.change.record:
                self._index_segment(_DECODER.decode(frame.change.record))
        self.has_unreadable_bytes |= offset != self.size_bytes

    def is_foreign(self) -> bool:
        """Return whether the file is whole, but of another mission or sortie."""
        return not self.segments and self._frames.starts_with_foreign_frames()

    def add_segment(self, segment: Segment) -> None:
        self.add_segments([segment])

    def add_segments(self, segments: Iterable[Segment]) -> bool:
        """Store and sync those that add something, and return whether any does."""
        new_segments = [item for item in segments if not self.trees[item.shard].has_segment(item)]
        if new_segments and self._file.measure_size() != self.size_bytes:
            self.repair_file()
        if new_segments:
            self._append_segments(new_segments)
        for segment in new_segments:
            self._index_segment(segment)
        return bool(new_segments)

    def list_open_shards(self, shards: Iterable[int]) -> list[int]:
        """Return those of `shards` whose logs are not final, or have a gap from damage."""
        return sorted(n for n in shards if self.trees[n].has_orphans or not self.trees[n].is_closed)

    def repair_file(self) -> None:
        """Store everything again if the file has changed: the drones may be gone by now."""
        size_bytes, checksum = self.size_bytes, self._checksum
        is_intact = zlib.crc32(self._file.read(0, size_bytes)) == checksum
        try:
            self._measure_file()  # A failed write may have left a torn frame.
            self._is_repaired |= not is_intact or self.size_bytes != size_bytes
            if not is_intact:
                self._append_segments(self.segments)
        except BaseException:
            self.size_bytes, self._checksum = size_bytes, checksum
            raise

    def _index_segment(self, segment: Segment) -> None:
        if not (tree := self.trees[segment.shard]).has_segment(segment):
            tree.add_segment(segment)
            self.segments.append(segment)

    def _measure_file(self) -> None:
        data = self._file.read(0, self._file.measure_size())
        self.size_bytes, self._checksum = len(data), zlib.crc32(data)

    def _append_segments(self, segments: Sequence[Segment]) -> None:
        data, is_whole = bytearray(), self._is_repaired and not self.has_unreadable_bytes
        for count, segment in enumerate(segments, 1):
            record = msgspec.msgpack.encode(segment)
            change = Change(_RECORD_NAME, segment.shard, segment.previous.index, record)
            flags = LAST_FLAG * (is_whole and count == len(segments))
            data += self._frames.encode_frame(
                Position(0, self.size_bytes + len(data)), flags, change
            )
        self._file.write(self.size_bytes, bytes(data))
        self._file.sync()
        self.size_bytes, self._is_repaired = self.size_bytes + len(data), False
        self._checksum = zlib.crc32(data, self._checksum)
