"""How completely a shard's tiles are mapped, which tells a scout what a read is likely to gain."""

import bisect
from enum import IntEnum
from typing import Annotated, Final

import msgspec
import numpy as np

from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes
from tilemesh.protocol.geometry import CELL_UNKNOWN
from tilemesh.protocol.messages import Message, Unsigned

PAGE_TILE_COUNT: Final = 96
_SHIFTS: Final = np.arange(0, 8, 2, dtype=np.uint8)
_MIN_KNOWN_SHARES: Final = (1e-9, 0.91, 0.975)


class CoverageLevel(IntEnum):
    BLANK = 0
    PARTIAL = 1
    NEARLY_COMPLETE = 2
    COMPLETE = 3


class Coverage(Message, frozen=True, tag=27):
    """Advisory: it travels with bases, and decides only when the scout reads other tiles."""

    shard: Unsigned
    page: Unsigned
    """Which `PAGE_TILE_COUNT` of the shard's tiles, in ascending order."""
    levels: Annotated[bytes, msgspec.Meta(max_length=PAGE_TILE_COUNT // len(_SHIFTS))]
    """Two bits per tile."""


def measure_level(view: TileView) -> CoverageLevel:
    known_share = np.count_nonzero(view.codes.cells != CELL_UNKNOWN) / len(view.codes.cells)
    return CoverageLevel(bisect.bisect(_MIN_KNOWN_SHARES, float(known_share)))


def encode_levels(levels: Bytes) -> bytes:
    groups = np.pad(levels, (0, -len(levels) % len(_SHIFTS))).reshape(-1, len(_SHIFTS))
    return bytes((groups << _SHIFTS).sum(axis=1).tolist())


def decode_levels(data: bytes) -> Bytes:
    return (np.frombuffer(data, np.uint8)[:, None] >> _SHIFTS & 3).astype(np.uint8).ravel()
