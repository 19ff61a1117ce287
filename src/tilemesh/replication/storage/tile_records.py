"""The stored form of a tile's versions.

The record of a version holds the 16-bit words in which its state differs from the previous one, as
XORs, so one record leads forward or back. Every `SNAPSHOT_INTERVAL` versions it also holds the
whole state. Before the first snapshot, the differences start from the blank state. States vary in
length, and zeros at their end carry no meaning.
"""

import zlib
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

SNAPSHOT_INTERVAL: Final = 16

_WORD_DTYPE: Final = np.dtype("<u2")
_COMPRESSION_WINDOW_BITS: Final = -12
"""Raw deflate with a 4 kB window."""
_COMPRESSION_MEMORY_LEVEL: Final = 4


class TileRecord(msgspec.Struct, frozen=True, array_like=True):
    difference: bytes
    """The indices of the changed words, then their XORs."""
    snapshot: bytes
    """The deflated state, or empty."""


def _get_words(data: bytes, min_bytes: int) -> NDArray[np.uint16]:
    return np.frombuffer(data.ljust(min_bytes, b"\0"), _WORD_DTYPE)


def create_record(version: int, previous_data: bytes, data: bytes) -> TileRecord:
    record = create_difference(previous_data, data)
    if version % SNAPSHOT_INTERVAL:
        return record
    return TileRecord(record.difference, create_snapshot(data).snapshot)


def create_difference(previous_data: bytes, data: bytes) -> TileRecord:
    xors = _get_words(previous_data, len(data)) ^ _get_words(data, len(previous_data))
    indices = np.flatnonzero(xors != 0)
    return TileRecord(indices.astype(_WORD_DTYPE).tobytes() + xors[indices].tobytes(), b"")


def create_snapshot(data: bytes) -> TileRecord:
    compressor = zlib.compressobj(
        1, wbits=_COMPRESSION_WINDOW_BITS, memLevel=_COMPRESSION_MEMORY_LEVEL
    )
    return TileRecord(b"", compressor.compress(data) + compressor.flush())


def apply_differences(data: bytes, records: Iterable[TileRecord]) -> bytes:
    """Return the state at the other end of `records`, which start or end at the state `data`."""
    words = np.frombuffer(data, _WORD_DTYPE).copy()
    for record in records:
        indices, xors = np.frombuffer(record.difference, _WORD_DTYPE).reshape(2, -1)
        if len(indices) and indices[-1] >= len(words):
            words = np.pad(words, (0, int(indices[-1]) + 1 - len(words)))
        words[indices] ^= xors
    return words.tobytes()


def get_restore_range(version: int) -> range:
    """Return the versions whose records `restore_state` needs for `version`."""
    return range(max(1, version - version % SNAPSHOT_INTERVAL), version + 1)


def restore_state(blank_data: bytes, records: Iterator[TileRecord]) -> bytes:
    """Return the state of a version from the records of its `get_restore_range`."""
    first = next(records)
    if first.snapshot:
        return apply_differences(zlib.decompress(first.snapshot, _COMPRESSION_WINDOW_BITS), records)
    return apply_differences(blank_data, chain([first], records))
