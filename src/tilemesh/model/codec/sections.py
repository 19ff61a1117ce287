"""The framing of a delta or view that has several sections.

A payload with geometry alone is that section's bytes. Any other is a MessagePack map from `Section`
to bytes, in ascending order. The two cannot be confused: read as geometry, the first two bytes of
such a map select fixed-width fields and give the first cell a state that does not exist.
"""

from collections.abc import Iterable, Mapping
from enum import IntEnum
from typing import Final, TypeVar

import msgspec

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import (
    CELL_SET_BYTES,
)

MAX_FRAMING_BYTES: Final = 13
CELL_SECTION_BYTES: Final = CELL_SET_BYTES + 3
"""The most that a section with a set of cells adds to a payload, with its framing."""

_MIN_MAP_HEADER: Final = 0x80
_SECTION_LIMIT: Final = 0x40

_Value = TypeVar("_Value")


class Section(IntEnum):
    """Values are stored in logs, and must be below `_SECTION_LIMIT`."""

    GEOMETRY = 0
    RETRACTION = 1
    APPEARANCE = 2
    TIMES = 3
    THIN_CELLS = 4
    RETRACTION_TIMES = 5
    CLOSED_HOLES = 6
    POSE_ERROR = 7
    OPEN_HOLES = 8
    DOUBTED_CELLS = 9
    VERIFICATION = 16
    FINDINGS = 17


def join_sections(sections: Mapping[Section, bytes]) -> bytes:
    """Return the payload of the non-empty `sections`, which is empty if all of them are."""
    present = {section: data for section, data in sorted(sections.items()) if data}
    if present.keys() <= {Section.GEOMETRY}:
        return present.get(Section.GEOMETRY, b"")
    return msgspec.msgpack.encode(present)


def split_sections(payload: bytes, allowed: Iterable[Section]) -> dict[Section, bytes]:
    """Invert `join_sections`. Raises `MalformedDataError` for a section outside `allowed`."""
    if len(payload) < 2 or payload[0] < _MIN_MAP_HEADER or payload[1] >= _SECTION_LIMIT:
        return {Section.GEOMETRY: payload}
    sections = decode_msgpack(payload, dict[Section, bytes])
    if join_sections(sections) != payload or not sections.keys() <= set(allowed):
        raise MalformedDataError("a section is empty, repeated, out of order or not allowed")
    return sections


def decode_msgpack(data: bytes, value_type: type[_Value]) -> _Value:
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except msgspec.DecodeError as error:
        raise MalformedDataError(f"{len(data)} bytes do not parse: {error}") from error
