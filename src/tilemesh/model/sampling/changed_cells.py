"""Finds where the building has changed, so that one frame there outvotes a patch.

The votes on a single patch must be cautious, since a thin post is often missed too. A large piece
of contradicted surface is no such accident, and what adjoins it has probably gone with it.
"""

from typing import Final

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.cell_sets import (
    CellMask,
)
from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_KEY, PATCH_COUNT
from tilemesh.model.kernel import Bytes, Records, as_int
from tilemesh.model.sampling.mapped_tile import IS_CHANGED
from tilemesh.model.sampling.ray_votes import RETRACTION_SCORE
from tilemesh.model.sampling.thin_returns import is_thin_patch
from tilemesh.protocol.geometry import TILE_CELLS

_MIN_CHANGED_PATCH_COUNT: Final = 14
"""In a cell and the 26 around it. The overhang along one edge of a slab has fewer."""
MIN_MISS_SCORE: Final = 6
_LEVEL_MISS_SCORE: Final = 20
"""Two frames. A deck is seen at a flat angle, so the third frame through it often has no vote."""
_CELL_OPERATIONS: Final = 27 * 4
_ADJACENT_CELLS: Final = sliding_window_view(
    np.pad(
        np.arange(CELL_COUNT, dtype=np.int16).reshape(TILE_CELLS), 1, constant_values=CELL_COUNT
    ),
    (3, 3, 3),
).reshape(CELL_COUNT, -1)
"""(cell, 27), with `CELL_COUNT` for those beyond the tile."""


@compile_kernel
def spread_contradictions(
    patches: Records, cell_flags: Bytes, thin_mask: CellMask
) -> tuple[int, int]:
    """Flag the changed cells, and contradict the missed `patches` in them, except thin ones.

    Return the number of those patches, and the operations.
    """
    counts, is_counted = np.zeros(CELL_COUNT + 1, np.int16), np.zeros(len(patches), np.bool_)
    spread_count, operation_count, is_growing = 0, 0, True
    while is_growing:
        is_growing = False
        for index in range(len(patches)):
            record = patches[index]
            if record["miss_score"] < MIN_MISS_SCORE or is_thin_patch(record, thin_mask):
                continue
            cell = as_int(record["key"]) // PATCH_COUNT % CELL_COUNT
            if cell_flags[cell] & IS_CHANGED and record["miss_score"] < RETRACTION_SCORE:
                record["miss_score"] = RETRACTION_SCORE
                spread_count += 1
            min_score = _LEVEL_MISS_SCORE if record["key"] >= FIRST_LEVEL_KEY else RETRACTION_SCORE
            if record["miss_score"] >= min_score and not is_counted[index]:
                is_counted[index] = is_growing = True
                for other in _ADJACENT_CELLS[cell]:
                    counts[other] += 1
                operation_count += _CELL_OPERATIONS
        for cell in range(CELL_COUNT if is_growing else 0):
            if counts[cell] >= _MIN_CHANGED_PATCH_COUNT:
                for other in _ADJACENT_CELLS[cell]:
                    cell_flags[other % CELL_COUNT] |= IS_CHANGED * (other < CELL_COUNT)
                operation_count += _CELL_OPERATIONS
        operation_count += 6 * len(patches) + 2 * CELL_COUNT
    return spread_count, operation_count
