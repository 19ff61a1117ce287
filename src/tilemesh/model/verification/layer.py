"""The verdicts on a tile's floor, and their merge.

A verdict belongs to one pixel in one layer of cells: the layer that holds the floor's surface. A
tile state stores each verdict with its tick. A view has only the verdicts, in a dense array.
"""

from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import CellSet, convert_to_mask, create_cell_set
from tilemesh.model.field.layout import CELL_UNITS, SURFACE_BIAS
from tilemesh.model.kernel import Bytes, Integers
from tilemesh.protocol.geometry import TILE_CELLS

PIXELS_PER_CELL: Final = 2
TILE_PIXELS: Final = TILE_CELLS[0] * PIXELS_PER_CELL
SHAPE: Final = (TILE_PIXELS, TILE_PIXELS, TILE_CELLS[2])
VERDICT_COUNT: Final = TILE_PIXELS**2 * TILE_CELLS[2]
LAYER_BIAS_CELLS: Final = SURFACE_BIAS / CELL_UNITS
"""A floor belongs to the layer that holds the point this far below it, as its patch does."""
UPRIGHT_HEADROOM_M: Final = 1.8
STOOPED_HEADROOM_M: Final = 1.5
MERGE_OPERATIONS: Final = 30 * VERDICT_COUNT

_RECORD_DTYPE: Final = np.dtype([("key", "<u2"), ("tick", "<u4")])
"""A key is `index << _VERDICT_BITS | verdict`. Records ascend by index."""
_VERDICT_BITS: Final = 3


class Verdict(IntEnum):
    """A higher value is worse. `FLAT`, `UNEVEN` and `LOW` are verified."""

    UNVERIFIED = 0
    FLAT = 1
    """Supported, and free up to `UPRIGHT_HEADROOM_M`."""
    UNEVEN = 2
    """The same, with a step, a slope or an object that a person can step on."""
    LOW = 3
    """Flat, but free up to `STOOPED_HEADROOM_M` only."""
    CONFINED = 4
    """A surface reaches into the space of a person, or a bar is in an adjacent pixel."""
    BARRIER = 5
    """A bar, a rail or a post."""
    DROP = 6
    """Rays have passed through the floor."""


class Verdicts(NamedTuple):
    """The content of a delta. Its ticks are bounds, which favour the worse verdict in a merge."""

    values: Bytes
    """Of `SHAPE`. `UNVERIFIED` changes nothing."""
    first_tick: int
    """No evidence is older. It dates the verified pixels."""
    last_tick: int
    """No evidence is newer. It dates the other verdicts."""


def mark_verified(values: Bytes) -> NDArray[np.bool_]:
    return (values >= Verdict.FLAT) & (values <= Verdict.LOW)


def unpack_values(view_data: bytes) -> Bytes:
    """Return the read-only verdicts of a `TileView.verification`."""
    return np.frombuffer(view_data or bytes(VERDICT_COUNT), np.uint8).reshape(SHAPE)


def pack_values(values: Bytes) -> bytes:
    return values.tobytes() if values.any() else b""


def build_view_data(records: bytes) -> bytes:
    """Return the `TileView.verification` of a `TileState.verification`; empty without verdicts."""
    return records and pack_values(_expand_records(records)[0])


def check_records(records: bytes) -> bytes:
    """Return `records`, or raise `MalformedDataError`."""
    if len(records) % _RECORD_DTYPE.itemsize:
        raise MalformedDataError(f"{len(records)} bytes are no whole number of verdicts")
    indices, values = np.divmod(np.frombuffer(records, _RECORD_DTYPE)["key"], 1 << _VERDICT_BITS)
    if (indices >= VERDICT_COUNT).any() or (values > Verdict.DROP).any():
        raise MalformedDataError("a verdict has an index or a value out of range")
    return records


def merge_verdicts(records: bytes, verdicts: Verdicts) -> bytes:
    """Return `records` with `verdicts`. The newer verdict wins, and at equal ticks the worse."""
    ticks = np.where(mark_verified(verdicts.values), verdicts.first_tick, verdicts.last_tick)
    return _merge_values(records, verdicts.values, ticks * (verdicts.values > 0))


def combine_verdicts(first: Verdicts, second: Verdicts) -> Verdicts:
    """Return one delta's content for both, which is nowhere more favourable than their merge."""
    values = _expand_records(merge_verdicts(merge_verdicts(b"", first), second))[0]
    first_tick = min(first.first_tick, second.first_tick)
    return Verdicts(values, first_tick, max(first.last_tick, second.last_tick))


def clear_cells(records: bytes, cells: CellSet, tick: int) -> bytes:
    """Unverify the floor in and beside `cells` as of `tick`, against older evidence too."""
    is_cleared = convert_to_mask(cells).reshape(TILE_CELLS)
    is_cleared = is_cleared.repeat(PIXELS_PER_CELL, 0).repeat(PIXELS_PER_CELL, 1)
    return _clear_pixels(records, is_cleared, tick)


def merge_view_values(records: bytes, view_values: Bytes, tick: int) -> bytes:
    """Return `records` with the verdicts of a view, whose evidence is of `tick` at the latest.

    They have no ticks of their own, so they verify nothing. They unverify every pixel on which they
    are less favourable, and add their hazards.
    """
    values, ticks = _expand_records(records)
    is_cleared = (view_values == Verdict.UNVERIFIED) | (view_values > values.clip(Verdict.FLAT))
    is_cleared &= (values <= Verdict.LOW) & (ticks <= tick)
    values[is_cleared], ticks[is_cleared] = Verdict.UNVERIFIED, tick
    hazards = view_values * (view_values > Verdict.LOW)
    return merge_verdicts(_pack_records(values, ticks), Verdicts(hazards, tick, tick))


def clear_patches(records: bytes, is_removed: NDArray[np.bool_], tick: int) -> bytes:
    """As `clear_cells`, for the patches of floor that are marked by (cell, patch)."""
    return _clear_pixels(records, convert_patches(is_removed), tick)


def convert_patches(is_marked: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return a mask of level patches, which is by (cell, patch), in `SHAPE`."""
    patches = is_marked.reshape(*TILE_CELLS, PIXELS_PER_CELL, PIXELS_PER_CELL)
    return patches.transpose(0, 3, 1, 4, 2).reshape(SHAPE)


def find_verified_cells(view_data: bytes) -> CellSet:
    """Return the cells for which `clear_cells` changes a `TileView.verification`."""
    is_verified = _dilate_pixels(mark_verified(unpack_values(view_data)))
    x_count, y_count, z_count = TILE_CELLS
    blocks = is_verified.reshape(x_count, PIXELS_PER_CELL, y_count, PIXELS_PER_CELL, z_count)
    return create_cell_set(np.flatnonzero(blocks.any(axis=(1, 3))))


def _dilate_pixels(is_marked: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Two scouts can assign one floor to adjacent layers."""
    return np.asarray(ndimage.maximum_filter(is_marked, 3, mode="constant"))


def _clear_pixels(records: bytes, is_cleared: NDArray[np.bool_], tick: int) -> bytes:
    values, ticks = _expand_records(records)
    is_cleared = _dilate_pixels(is_cleared) & (values <= Verdict.LOW) & (ticks <= tick)
    values[is_cleared], ticks[is_cleared] = Verdict.UNVERIFIED, tick
    return _pack_records(values, ticks)


def _merge_values(records: bytes, new_values: Bytes, new_ticks: Integers) -> bytes:
    values, ticks = _expand_records(records)
    is_worse = np.where(values == Verdict.UNVERIFIED, new_values > Verdict.LOW, new_values > values)
    is_taken = (new_ticks > ticks) | ((new_ticks == ticks) & (ticks > 0) & is_worse)
    values[is_taken], ticks[is_taken] = new_values[is_taken], new_ticks[is_taken]
    return _pack_records(values, ticks)


def _expand_records(records: bytes) -> tuple[Bytes, Integers]:
    rows = np.frombuffer(records, _RECORD_DTYPE)
    values, ticks = np.zeros(VERDICT_COUNT, np.uint8), np.zeros(VERDICT_COUNT, np.int64)
    indices = rows["key"] >> _VERDICT_BITS
    values[indices], ticks[indices] = rows["key"] % (1 << _VERDICT_BITS), rows["tick"]
    return values.reshape(SHAPE), ticks.reshape(SHAPE)


def _pack_records(values: Bytes, ticks: Integers) -> bytes:
    indices = np.flatnonzero(ticks)
    rows = np.empty(len(indices), _RECORD_DTYPE)
    rows["key"], rows["tick"] = indices << _VERDICT_BITS | values.flat[indices], ticks.flat[indices]
    return rows.tobytes()
