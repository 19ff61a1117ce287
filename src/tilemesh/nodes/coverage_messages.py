"""How completely a shard's tiles are mapped, which tells a scout what a read is likely to gain."""

import bisect
import math
from typing import Annotated, Final

import msgspec
import numpy as np

from tilemesh.model.appearance.selection import measure_coverage
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes
from tilemesh.protocol.geometry import CELL_UNKNOWN
from tilemesh.protocol.messages import Message, Unsigned

PAGE_TILE_COUNT: Final = 64
UNKNOWN_CELL_COUNTS: Final = (
    CELL_COUNT,
    340,
    290,
    240,
    195,
    155,
    120,
    90,
    66,
    48,
    34,
    23,
    15,
    9,
    4,
    0,
)
"""By coverage level, the most unknown cells that a tile has."""
NEARLY_COMPLETE_LEVEL: Final = 10
COMPLETE_LEVEL: Final = len(UNKNOWN_CELL_COUNTS) - 1
_SHIFTS: Final = np.array([0, 4], np.uint8)


class Coverage(Message, frozen=True, tag=27):
    """Advisory: it decides only when a scout reads the tiles."""

    shard: Unsigned
    page: Unsigned
    """Which `PAGE_TILE_COUNT` of the shard's tiles, in ascending order."""
    levels: Annotated[bytes, msgspec.Meta(max_length=PAGE_TILE_COUNT // len(_SHIFTS))]
    """Four bits per tile."""
    is_texture: bool = False
    """The levels are those of `measure_texture_level`, and not of `measure_level`."""


def find_level(unknown_count: int) -> int:
    return bisect.bisect(UNKNOWN_CELL_COUNTS, -unknown_count, key=lambda count: -count) - 1


def measure_level(view: TileView) -> int:
    return find_level(int(np.count_nonzero(view.codes.cells == CELL_UNKNOWN)))


def measure_texture_level(view: TileView) -> int:
    """Return the square root of the view's `selection.measure_coverage`, rounded down."""
    coverage = measure_coverage(view.appearance.copy_blocks()) if view.appearance else 0.0
    return min(math.isqrt(int(coverage)), COMPLETE_LEVEL)


def encode_levels(levels: Bytes) -> bytes:
    groups = np.pad(levels, (0, -len(levels) % len(_SHIFTS))).reshape(-1, len(_SHIFTS))
    return bytes((groups << _SHIFTS).sum(axis=1).tolist())


def decode_levels(data: bytes) -> Bytes:
    return (np.frombuffer(data, np.uint8)[:, None] >> _SHIFTS & 15).astype(np.uint8).ravel()
