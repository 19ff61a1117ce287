"""Reads the messages of one ROS 1, MCAP or SQLite file from its start to its last intact record.

No index is used: a recorder writes it last, so a file that a power loss cut short has none.
"""

import bz2
import mmap
import sqlite3
import struct
import sys
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import IO, Any, Final, NamedTuple

from lz4.frame import LZ4FrameDecompressor

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_ROS1_MAGIC: Final = b"#ROSBAG V2.0\n"
_MCAP_MAGIC: Final = b"\x89MCAP0\r\n"
_SQLITE_MAGIC: Final = b"SQLite format 3\0"
_ZSTD_MAGIC: Final = b"\x28\xb5\x2f\xfd"
_ROS1_MESSAGE, _ROS1_HEADER, _ROS1_CHUNK, _ROS1_CONNECTION = 2, 3, 5, 7
_MCAP_FOOTER, _MCAP_SCHEMA, _MCAP_CHANNEL, _MCAP_MESSAGE, _MCAP_CHUNK = 2, 3, 4, 5, 6
_DECOMPRESSORS: Final[dict[str, Callable[[], Any]]] = {
    "bz2": bz2.BZ2Decompressor,
    "lz4": LZ4FrameDecompressor,
    "zstd": zstd.ZstdDecompressor,
}
_BLOCK_BYTES: Final = 1 << 16
_MAX_TRAILING_ZERO_COUNT: Final = 16
"""An intact ROS 1 file ends with an integer, whose high bytes are zero."""
_MAX_SQLITE_GAP_ROWS: Final = 5000
_MAX_CHUNK_BYTES: Final = 1 << 30
_FORMAT_ERRORS: Final = (
    ValueError,
    KeyError,
    OSError,
    RuntimeError,
    struct.error,
    sqlite3.DatabaseError,
    zstd.ZstdError,
)


class Channel(NamedTuple):
    topic: str
    type_name: str
    """In the form of ROS 2, such as `sensor_msgs/msg/Image`."""
    encoding: str
    """`ros1` or `cdr` for ROS messages."""


class Record(NamedTuple):
    channel: Channel
    log_time_ns: int
    data: bytes | memoryview

    def get_payload(self) -> bytes:
        """Undo rosbag2's per-message compression. No CDR message starts like a zstd frame."""
        data = bytes(self.data)
        is_compressed = self.channel.encoding == "cdr" and data.startswith(_ZSTD_MAGIC)
        return zstd.decompress(data) if is_compressed else data


class StorageFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.damage = ""
        """After a whole pass of `read_records`, the first reason why messages may be missing."""
        self._copy: IO[bytes] | None = None
        if _read_magic(path).startswith(_ZSTD_MAGIC):
            self._copy = tempfile.NamedTemporaryFile()  # noqa: SIM115
            with zstd.open(path) as source:
                try:
                    while block := source.read1(_BLOCK_BYTES):
                        self._copy.write(block)
                except (EOFError, zstd.ZstdError) as error:
                    self.damage = str(error)
            self._copy.flush()

    def read_records(self) -> Iterator[Record]:
        path = Path(self._copy.name) if self._copy else self.path
        magic = _read_magic(path)
        try:
            if magic.startswith(_ROS1_MAGIC):
                yield from self._read_ros1(_map_file(path)[len(_ROS1_MAGIC) :], {})
            elif magic.startswith(_MCAP_MAGIC):
                data = _map_file(path)[len(_MCAP_MAGIC) :]
                if bytes(data[-len(_MCAP_MAGIC) :]) != _MCAP_MAGIC:
                    self._note_damage("it has no footer")
                yield from self._read_mcap(data, {}, {})
            elif magic == _SQLITE_MAGIC:
                yield from _read_sqlite(path)
            else:
                self._note_damage("it is no ROS 1 bag of version 2.0, MCAP file or SQLite database")
        except _FORMAT_ERRORS as error:
            self._note_damage(error)

    def _note_damage(self, cause: object) -> None:
        is_syntax_error = isinstance(cause, KeyError | struct.error | UnicodeError)
        self.damage = self.damage or ("a record is invalid" if is_syntax_error else str(cause))

    def _read_chunk(self, records: Iterator[Record]) -> Iterator[Record]:
        """Damage within a chunk does not affect the next one."""
        try:
            yield from records
        except _FORMAT_ERRORS as error:
            self._note_damage(error)

    def _read_ros1(
        self, data: memoryview, channels: dict[bytes, Channel], compression: str = ""
    ) -> Iterator[Record]:
        data, unread_count = _decompress(data, compression), 0
        while data:
            header_data, data = _split_field(data)
            header = _parse_ros1_header(header_data)
            (operation,) = header["op"]
            if operation == _ROS1_CHUNK:
                # The size of a chunk is 0 until the recorder completes it.
                size = struct.unpack_from("<I", data)[0] or len(data) * (not any(header["size"]))
                chunk, data = data[4 : 4 + size], data[4 + size :]
                if len(chunk) < size:
                    self._note_damage("it ends within a chunk")
                records = self._read_ros1(chunk, channels, header["compression"].decode())
                yield from self._read_chunk(records)
                unread_count -= 1
                continue
            content, data = _split_field(data)
            if operation == _ROS1_MESSAGE:
                seconds, nanoseconds = struct.unpack("<II", header["time"])
                yield Record(channels[header["conn"]], seconds * 10**9 + nanoseconds, content)
            elif operation == _ROS1_CONNECTION:
                type_name = _parse_ros1_header(content)["type"].decode()
                channels[header["conn"]] = _create_channel(header["topic"].decode(), type_name)
            elif operation == _ROS1_HEADER and header.get("encryptor"):
                raise ValueError("it is encrypted")
            elif operation == _ROS1_HEADER:
                unread_count = int.from_bytes(header["chunk_count"], "little")
                if not any(header["index_pos"]):
                    self._note_damage("it has no index")
        if unread_count > 0:
            self._note_damage(f"its last {unread_count} chunks are missing")

    def _read_mcap(
        self, data: memoryview, schemas: dict[int, str], channels: dict[int, Channel]
    ) -> Iterator[Record]:
        while data:
            operation, size = struct.unpack_from("<BQ", data)
            content, data = data[9 : 9 + size], data[9 + size :]
            if operation == _MCAP_CHUNK:
                yield from self._read_chunk(self._read_mcap_chunk(content, schemas, channels))
            if len(content) < size or operation == 0:
                raise ValueError("a record is incomplete")
            if operation == _MCAP_MESSAGE:
                channel_id, _, log_time_ns = struct.unpack_from("<HIQ", content)
                yield Record(channels[channel_id], log_time_ns, content[22:])
            elif operation == _MCAP_SCHEMA:
                name, _ = _split_field(content[2:])
                schemas[struct.unpack_from("<H", content)[0]] = str(name, "utf-8")
            elif operation == _MCAP_CHANNEL:
                channel_id, schema_id = struct.unpack_from("<HH", content)
                topic, rest = _split_field(content[4:])
                encoding = str(_split_field(rest)[0], "utf-8")
                type_name = schemas.get(schema_id, "")
                channels[channel_id] = _create_channel(str(topic, "utf-8"), type_name, encoding)
            elif operation == _MCAP_FOOTER:
                return

    def _read_mcap_chunk(
        self, content: memoryview, schemas: dict[int, str], channels: dict[int, Channel]
    ) -> Iterator[Record]:
        size, checksum = struct.unpack_from("<QI", content, 16)
        compression, rest = _split_field(content[28:])
        (stored_size,) = struct.unpack_from("<Q", rest)
        data = _decompress(rest[8 : 8 + stored_size], str(compression, "utf-8"))
        if len(data) != size:
            self._note_damage("a chunk is incomplete")
        elif checksum and zlib.crc32(data) != checksum:
            raise ValueError("a chunk fails its checksum")
        yield from self._read_mcap(data, schemas, channels)


def _read_magic(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(len(_SQLITE_MAGIC))


def _map_file(path: Path) -> memoryview:
    """After a power loss, the blocks that were never written may read as zeros: omit those."""
    with path.open("rb") as file:
        data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    end = len(data)
    while not (block := bytes(data[max(0, end - _BLOCK_BYTES) : end]).rstrip(b"\0")):
        end -= _BLOCK_BYTES
    end = max(0, end - _BLOCK_BYTES) + len(block)
    return data[:end] if len(data) - end > _MAX_TRAILING_ZERO_COUNT else data


def _read_sqlite(path: Path) -> Iterator[Record]:
    # An immutable database needs no writable directory, but its write-ahead log is ignored.
    option = "mode=ro" if Path(f"{path}-wal").exists() else "immutable=1"
    uri = f"{path.resolve().as_uri()}?{option}"
    with closing(sqlite3.connect(uri, uri=True, check_same_thread=False)) as database:
        # With this, SQLite opens a file that is shorter than its header says.
        database.execute("PRAGMA writable_schema = ON")
        rows = database.execute("SELECT id, name, type, serialization_format FROM topics")
        channels = {topic_id: _create_channel(*fields) for topic_id, *fields in rows}
        for _, topic_id, log_time_ns, data in _read_message_rows(database):
            yield Record(channels[topic_id], log_time_ns, data)


def _read_message_rows(database: sqlite3.Connection) -> Iterator[tuple[int, int, int, bytes]]:
    """After a damaged page, look up each later row by its id, and then raise the first error."""
    query, last_id = "SELECT id, topic_id, timestamp, data FROM messages", 0
    try:
        for row in database.execute(f"{query} ORDER BY id"):
            last_id = row[0]
            yield row
    except sqlite3.DatabaseError:
        row_id = last_id
        while (row_id := row_id + 1) <= last_id + _MAX_SQLITE_GAP_ROWS:
            with suppress(sqlite3.DatabaseError):
                if row := database.execute(f"{query} WHERE id = ?", (row_id,)).fetchone():
                    last_id = row_id
                    yield row
        raise


def _create_channel(topic: str, type_name: str, encoding: str = "ros1") -> Channel:
    return Channel(topic, type_name.replace("/msg/", "/").replace("/", "/msg/"), encoding)


def _decompress(data: memoryview, compression: str) -> memoryview:
    """Of an incomplete stream, return the complete blocks."""
    if compression in ("", "none"):
        return data
    if compression not in _DECOMPRESSORS:
        raise ValueError(f"the compression {compression[:20]!r} is not supported")
    return memoryview(_DECOMPRESSORS[compression]().decompress(bytes(data), _MAX_CHUNK_BYTES))


def _split_field(data: memoryview) -> tuple[memoryview, memoryview]:
    """Return the field that a 32-bit length precedes, and the data after it."""
    end = 4 + int.from_bytes(data[:4], "little")
    if end > len(data):
        raise ValueError("a record is incomplete")
    return data[4:end], data[end:]


def _parse_ros1_header(data: memoryview) -> dict[str, bytes]:
    fields = {}
    while data:
        field, data = _split_field(data)
        name, _, value = bytes(field).partition(b"=")
        fields[name.decode()] = value
    return fields
