"""A tablet's archive of one sortie: an append-only file of segments, in the frames of the redo log.

Nothing is ever overwritten or truncated. A reader skips torn, damaged and foreign frames.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable
from typing import Final

import msgspec

from tilemesh.protocol.hardware import FileOpener
from tilemesh.replication.archive.log_tree import LogTree
from tilemesh.replication.archive.messages import Segment
from tilemesh.replication.storage.redo_log import Change, Position, RedoFile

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
        for frame in self._frames.scan_frames():
            if frame.change.table == _RECORD_NAME and frame.change.record:
                self._index_segment(_DECODER.decode(frame.change.record))

    def add_segment(self, segment: Segment) -> None:
        """Store and sync `segment`, unless it adds nothing."""
        if not self.trees[segment.shard].has_segment(segment):
            if self._file.measure_size() != self.size_bytes:
                self.repair_file()
            self._append_segments([segment])
            self._index_segment(segment)

    def repair_file(self) -> None:
        """Store everything again if the file has changed: the drones may be gone by now."""
        if zlib.crc32(self._file.read(0, self.size_bytes)) == self._checksum:
            self._measure_file()  # A failed write may have left a torn frame.
            return
        size_bytes, checksum = self.size_bytes, self._checksum
        try:
            self._measure_file()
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

    def _append_segments(self, segments: Iterable[Segment]) -> None:
        data = bytearray()
        for segment in segments:
            record = msgspec.msgpack.encode(segment)
            change = Change(_RECORD_NAME, segment.shard, segment.previous.index, record)
            data += self._frames.encode_frame(Position(0, self.size_bytes + len(data)), 0, change)
        self._file.write(self.size_bytes, bytes(data))
        self._file.sync()
        self.size_bytes += len(data)
        self._checksum = zlib.crc32(data, self._checksum)
