"""Sets of a tile's cells. A set is an integer whose bit `cell` is 1 for each member."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.field.layout import CELL_COUNT

CELL_SET_BYTES: Final = CELL_COUNT // 8
ALL_CELLS: Final = (1 << CELL_COUNT) - 1

CellSet = int
CellMask = NDArray[np.bool_]


def create_cell_set(cells: NDArray[np.integer]) -> CellSet:
    return sum(1 << cell for cell in set(cells.tolist()))


def convert_to_mask(cell_set: CellSet) -> CellMask:
    data = np.frombuffer(cell_set.to_bytes(CELL_SET_BYTES, "little"), np.uint8)
    return np.unpackbits(data, bitorder="little").view(np.bool_)
