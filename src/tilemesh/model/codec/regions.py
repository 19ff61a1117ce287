"""Skip flags: the regions of a tile that need no symbols, and the contexts that predict them.

A tile starts as its *default*: the reference's cells for a view, and the reference's sites if both
have the same quality; otherwise blank. One flag says whether a region differs from the default. The
regions are rows of cells along y, layers of one direction's sites, and the rows of such a layer.
A row after one with changes has no flag and is always coded, since flags cost bytes in dense areas.
The *candidates* of a region are the sites of its occupied cells.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec.contexts import LOG_CLASSES, OUTSIDE, PADDED_CELLS, STRIDES
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    CELL_COUNT,
    CELL_POSITIONS,
    NEIGHBORS,
    SITE_COUNT,
    U_DOWN,
    get_cell_index,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import COLUMN_COUNT, DELTA_KIND, FULL_MASK, MASK
from tilemesh.model.kernel import Record, as_int
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS

CELL_ROW_CONTEXTS: Final = 6
SITE_REGION_CONTEXTS: Final = 9

_ALL, _IN_REFERENCE, _PARTIAL, _NEW_CELL, _EMPTY_CELL, _EXPOSED_EMPTY_CELL = range(6)
_FACING_FREE, _FACING_OUTSIDE, _CONTINUED, _NEAR_CHANGE, _AFTER_SITE, _AFTER_CHANGE = range(6, 12)
"""The classes of candidates, as indices of `history.region_counts`."""

_ROW_CELL_OPERATIONS: Final = 24
_SCANNED_SITE_OPERATIONS: Final = 3
_CANDIDATE_OPERATIONS: Final = 50


def _build_scan_order() -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Floors and ceilings first; within a direction by layer, then u, then v."""
    directions, cells = np.divmod(np.arange(SITE_COUNT), CELL_COUNT)
    layer, u, v = (CELL_POSITIONS[cells, (directions // 2 + turn) % 3] for turn in range(3))
    order = np.lexsort((v, u, layer, (directions + 2) % 6))
    row_starts = np.append(np.flatnonzero(v[order] == 0), SITE_COUNT)
    first_rows = np.append(np.flatnonzero(u[order][row_starts[:-1]] == 0), len(row_starts) - 1)
    return order, row_starts, first_rows


SCAN_ORDER, ROW_STARTS, FIRST_ROWS = _build_scan_order()
"""The sites in coding order; each row's first index in that order; each layer's first row."""
SCAN_CELLS: Final = PADDED_CELLS[SCAN_ORDER % CELL_COUNT]


@compile_kernel
def is_cell_changed(content: Record, reference: Record, padded_cell: int) -> bool:
    default = CELL_UNKNOWN if content.kind == DELTA_KIND else reference.cells[padded_cell]
    return bool(content.cells[padded_cell] != default)


@compile_kernel
def is_site_changed(coder: Record, content: Record, reference: Record, site: int) -> bool:
    if content.kind != reference.kind:
        return bool(content.codes[site, MASK] != 0)
    if content.codes[site, MASK] == 0:
        return bool(reference.codes[site, MASK] != 0)
    coder.operation_count += 2 * COLUMN_COUNT
    for column in range(COLUMN_COUNT):
        if content.codes[site, column] != reference.codes[site, column]:
            return True
    return False


@compile_kernel
def _pack_counts(first: int, second: int) -> int:
    return as_int(LOG_CLASSES[min(first, 256)] * 8 + LOG_CLASSES[min(second, 256)])


@compile_kernel
def set_cell_row_contexts(
    coder: Record, source: Record, tile: Record, reference: Record, history: Record, x: int, z: int
) -> bool:
    """Set the contexts of the flag of row (`x`, `z`), and return the flag to encode."""
    is_changed = False
    occupied = unknown = next_unknown = previous_unknown = previous_occupied = 0
    for y in range(TILE_CELLS[1]):
        center = PADDED_CELLS[get_cell_index(x, y, z)]
        is_changed |= is_cell_changed(source, reference, center)
        occupied += reference.cells[center] == CELL_OCCUPIED
        unknown += reference.cells[center] == CELL_UNKNOWN
        next_unknown += reference.cells[center + STRIDES[0]] == CELL_UNKNOWN
        previous_unknown += reference.cells[center - STRIDES[0]] == CELL_UNKNOWN
        previous_occupied += tile.cells[center - STRIDES[0]] == CELL_OCCUPIED
    coder.operation_count += _ROW_CELL_OPERATIONS * TILE_CELLS[1]
    contexts, changes, flags = coder.contexts, history.cell_row_changes, history.cell_row_flags
    contexts[0] = z * 8 + x
    contexts[1] = min(occupied, 7) * 8 + min(unknown, 7)
    contexts[2] = min(changes[z], 7) * 8 + min(previous_occupied, 7)
    contexts[3] = (flags[z] & 3) * 16 + (flags[z + 1] & 3) * 4 + (flags[z + 2] & 1) * 2
    contexts[3] += reference.kind > 0
    contexts[4] = _pack_counts(history.changed_cell_count, history.occupied_counts[z])
    contexts[5] = min(next_unknown, 7) * 8 + min(previous_unknown, 7)
    return is_changed


@compile_kernel
def _count_candidate(
    tile: Record, reference: Record, history: Record, site: int, preceding_site: int
) -> None:
    direction, center = site // CELL_COUNT, PADDED_CELLS[site % CELL_COUNT]
    front = center + STRIDES[direction >> 1] * get_direction_sign(direction)
    u, counts, cells = STRIDES[(direction >> 1) + 1], history.region_counts, tile.cells
    is_empty, is_exposed = history.site_counts[center] == 0, cells[front] != CELL_OCCUPIED
    counts[_ALL] += 1
    counts[_IN_REFERENCE] += reference.codes[site, MASK] != 0
    counts[_PARTIAL] += 0 < reference.codes[site, MASK] < FULL_MASK
    counts[_NEW_CELL] += reference.cells[center] != CELL_OCCUPIED
    counts[_EMPTY_CELL] += is_empty
    counts[_EXPOSED_EMPTY_CELL] += is_empty and is_exposed
    counts[_FACING_FREE] += cells[front] == CELL_FREE or reference.cells[front] == CELL_FREE
    counts[_FACING_OUTSIDE] += cells[front] == OUTSIDE
    counts[_CONTINUED] += is_exposed and cells[center + u] == CELL_OCCUPIED != cells[front + u]
    counts[_NEAR_CHANGE] += history.change_flags[center] | history.change_flags[front] != 0
    preceding_mask = tile.codes[preceding_site, MASK]
    counts[_AFTER_SITE] += preceding_mask != 0
    counts[_AFTER_CHANGE] += preceding_mask != reference.codes[preceding_site, MASK]


@compile_kernel
def _set_region_contexts(
    coder: Record, tile: Record, reference: Record, history: Record, first_site: int, is_row: bool
) -> None:
    contexts, counts = coder.contexts, history.region_counts
    direction, first_cell = divmod(first_site, CELL_COUNT)
    contexts[0] = direction * 8 + CELL_POSITIONS[first_cell, ((direction >> 1) + is_row) % 3]
    contexts[1] = _pack_counts(counts[_ALL], counts[_IN_REFERENCE])
    contexts[2] = _pack_counts(counts[_EMPTY_CELL], counts[_EXPOSED_EMPTY_CELL])
    contexts[3] = _pack_counts(counts[_NEW_CELL], counts[_FACING_FREE])
    contexts[4] = _pack_counts(counts[_AFTER_SITE], counts[_AFTER_CHANGE])
    contexts[5] = _pack_counts(counts[_PARTIAL], counts[_NEAR_CHANGE])
    contexts[6] = _pack_counts(counts[_FACING_OUTSIDE], counts[_CONTINUED])
    count = history.layer_remainder - counts[_ALL] if is_row else history.changed_cell_count
    contexts[7] = _pack_counts(history.layer_changes, count)
    contexts[8] = LOG_CLASSES[min(history.changed_site_count, 256)] * 8 + reference.kind * 2
    contexts[8] += tile.kind > 0


@compile_kernel
def set_site_region_contexts(
    coder: Record,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
    first_row: int,
    row_count: int,
) -> tuple[int, bool]:
    """Set the contexts of a row's or layer's flag. Return its candidate count and the flag."""
    start, stop = ROW_STARTS[first_row], ROW_STARTS[first_row + row_count]
    is_changed, is_row, counts = False, row_count == 1, history.region_counts
    for index in range(len(counts)):
        counts[index] = 0
    for index in range(start, stop):
        if tile.cells[SCAN_CELLS[index]] == CELL_OCCUPIED:
            site = as_int(SCAN_ORDER[index])
            is_changed = is_changed or is_site_changed(coder, source, reference, site)
            preceding_site = as_int(NEIGHBORS[site, U_DOWN if is_row else AXIS_DOWN])
            _count_candidate(tile, reference, history, site, preceding_site)
    coder.operation_count += len(counts) + _SCANNED_SITE_OPERATIONS * (stop - start)
    coder.operation_count += _CANDIDATE_OPERATIONS * counts[_ALL]
    if counts[_ALL] > 0:
        _set_region_contexts(coder, tile, reference, history, as_int(SCAN_ORDER[start]), is_row)
    return counts[_ALL], is_changed
