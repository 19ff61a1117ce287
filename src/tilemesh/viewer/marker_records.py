"""A marker as a record, whose history tells a later write from a concurrent one on another disk.

`data` is the MessagePack array of a marker's fields, or of its id if it was deleted. After an edit
or a deletion, the history follows them.
"""

import dataclasses
import zlib
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Final, Literal

import msgspec
import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.marker_messages import MarkerRecord

_MAX_WRITER_COUNT: Final = 16
"""A write that has left the history counts as concurrent, so it is kept as a second marker."""

MarkerKind = Literal["victim", "hazard", "note"]
History = list[tuple[int, int]]
"""Each writer's id and last revision, the latest at the end. Creation is a content hash and 0."""


@dataclass(frozen=True)
class Marker:
    id: int
    """Never reused, so that a number on a printed plan keeps its meaning."""
    t: float
    floor: int
    position: Vector
    kind: MarkerKind
    text: str
    revision: int = 1
    """Increases with every change."""


def _encode_fields(fields: tuple[Any, ...]) -> bytes:
    return msgspec.msgpack.encode(fields, enc_hook=np.generic.item)


def encode_creation(key: bytes, marker: Marker) -> MarkerRecord:
    """With version 0, a retry on a wiped tablet loses against every earlier record."""
    return MarkerRecord(key, 0, _encode_fields(dataclasses.astuple(marker)))


def encode_revision(
    key: bytes, revision: int, marker: Marker | int, history: History
) -> MarkerRecord:
    """`marker` is an id for a tombstone."""
    if isinstance(marker, int):
        return MarkerRecord(key, revision, _encode_fields((marker, history)))
    fields = dataclasses.astuple(dataclasses.replace(marker, revision=revision))
    return MarkerRecord(key, revision, _encode_fields((*fields, history)))


def decode_id(record: MarkerRecord) -> int:
    return int(msgspec.msgpack.decode(record.data)[0])


def decode_marker(record: MarkerRecord) -> Marker | None:
    """Return None for a tombstone."""
    marker_id, *fields = msgspec.msgpack.decode(record.data)
    if len(fields) < 2:
        return None
    t, floor, position, kind, text, revision = fields[:6]
    return Marker(marker_id, t, floor, tuple(position), kind, text, revision)


def get_marker_content(marker: Marker) -> tuple[int, Vector, MarkerKind, str]:
    return marker.floor, marker.position, marker.kind, marker.text


def decode_history(record: MarkerRecord) -> History:
    """Return no entry for an edit by an earlier release."""
    if isinstance(history := msgspec.msgpack.decode(record.data)[-1], list):
        return [(writer_id, revision) for writer_id, revision in history]
    if record.version == 0 and (marker := decode_marker(record)):
        return [(zlib.crc32(_encode_fields(get_marker_content(marker))), 0)]
    return []


def extend_history(record: MarkerRecord, writer_id: int, revision: int) -> History:
    """The creation's entry always stays, since a retry may come at any time."""
    history = [entry for entry in decode_history(record) if entry[0] != writer_id]
    return [*history[:1], *history[1:][2 - _MAX_WRITER_COUNT :], (writer_id, revision)]


def includes_write(record: MarkerRecord, other: MarkerRecord) -> bool:
    """Return whether the disk that wrote `record` had seen the last write of `other`."""
    return covers_write(dict(decode_history(record)), other)


def covers_write(revisions: Mapping[int, int], record: MarkerRecord) -> bool:
    """Return whether `revisions`, by writer id, reach the last write of `record`."""
    last_entries = decode_history(record)[-1:]
    return all(revisions.get(writer_id, -1) >= revision for writer_id, revision in last_entries)
