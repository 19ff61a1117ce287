"""Codes a set of cells as ascending 16-bit indices, or as a bitmap unless that is longer."""

from typing import Final

import numpy as np

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import CELL_SET_BYTES, CellSet, convert_to_mask, create_cell_set
from tilemesh.model.field.layout import CELL_COUNT

_TICK_BYTES: Final = 3


def encode_cell_set(cell_set: CellSet) -> bytes:
    """Return no bytes for an empty `cell_set`."""
    if 2 * cell_set.bit_count() >= CELL_SET_BYTES:
        return cell_set.to_bytes(CELL_SET_BYTES, "little")
    return np.flatnonzero(convert_to_mask(cell_set)).astype("<u2").tobytes()


def decode_cell_set(data: bytes) -> CellSet:
    if len(data) >= CELL_SET_BYTES:
        cell_set = int.from_bytes(data[:CELL_SET_BYTES], "little")
    else:
        cell_set = create_cell_set(np.frombuffer(data, "<u2", len(data) // 2) % CELL_COUNT)
    if encode_cell_set(cell_set) != data:
        raise MalformedDataError(f"{len(data)} bytes do not parse as a set of cells")
    return cell_set


def encode_timed_cell_set(cell_set: CellSet, tick: int) -> bytes:
    """Return no bytes for an empty `cell_set`."""
    return tick.to_bytes(_TICK_BYTES, "little") + encode_cell_set(cell_set) if cell_set else b""


def decode_timed_cell_set(data: bytes) -> tuple[CellSet, int]:
    return decode_cell_set(data[_TICK_BYTES:]), int.from_bytes(data[:_TICK_BYTES], "little")
