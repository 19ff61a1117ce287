"""The order and binarization of a tile's symbols: cell states, then the occupied cells' sites.

`source` holds the content to encode, and is blank when decoding. `tile` starts blank and receives
each symbol as it is coded, so both directions see the same contexts. The flags of `regions` skip
what needs no symbols; a set flag whose region has no change is invalid.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec import contexts, regions
from tilemesh.model.codec.contexts import CELL_CHANGED, PADDED_CELLS, SITE_CHANGED, VALUE_COLUMNS
from tilemesh.model.codec.range_coder import code_bits, code_decision, select_contexts
from tilemesh.model.codec.regions import FIRST_ROWS, ROW_STARTS, SCAN_CELLS, SCAN_ORDER
from tilemesh.model.field.bit_budget import BUDGET_BITS, COLUMN_BITS, SITE_BITS, is_dense
from tilemesh.model.field.layout import (
    CELL_COUNT,
    DIRECTION_COUNT,
    PATCH_COUNT,
    SITE_COUNT,
    get_cell_index,
)
from tilemesh.model.field.site_codes import (
    CODE_MAXIMUMS,
    CODE_MINIMUMS,
    COLOR,
    COLUMN_COUNT,
    DELTA_KIND,
    DETAIL,
    FULL_MASK,
    MASK,
    QUANTIZER_STEPS,
    SiteCodes,
)
from tilemesh.model.kernel import Record, Records, as_int
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS

_CELL_ROW, _SITE_LAYER, _SITE_ROW, _CELL, _SITE, _DETAIL, _FIRST_VALUE = range(7)
_CONTEXT_COUNTS: Final = np.concatenate(
    [
        [regions.CELL_ROW_CONTEXTS, regions.SITE_REGION_CONTEXTS, regions.SITE_REGION_CONTEXTS],
        [contexts.CELL_CONTEXTS, contexts.SITE_CONTEXTS, contexts.DETAIL_CONTEXTS],
        contexts.VALUE_CONTEXTS,
    ]
)
_FIRST_CONTEXTS: Final = np.cumsum(_CONTEXT_COUNTS) - _CONTEXT_COUNTS
_UNARY_NODES: Final = 6
_RESIDUAL_NODES: Final = 2 + 2 * _UNARY_NODES
_FIRST_NODES: Final = np.cumsum([0, 1, 1, 1, 2, 17, 1 + _RESIDUAL_NODES] + [_RESIDUAL_NODES] * 4)
_DENSE_ROW_CELLS: Final = 3
"""After this many changed cells in a row, the next row has no flag. Sites need one change."""
_CELL_OPERATIONS: Final = 16
"""For each cell, coded or not: its default, its flag and the history."""
_DEFAULT_SITE_OPERATIONS: Final = 4 + 2 * COLUMN_COUNT
_CODED_SITE_OPERATIONS: Final = 12
_DENSE_MARKER: Final = 3
"""No cell has this state. It follows the first cell in the fixed-width form of dense content."""


@compile_kernel
def _select_symbol(coder: Record, network: Record, symbol: int) -> int:
    """Evaluate the contexts that were set for a `symbol` type, and return its first node."""
    select_contexts(coder, network, _FIRST_CONTEXTS[symbol], _CONTEXT_COUNTS[symbol])
    return as_int(_FIRST_NODES[symbol])


@compile_kernel
def _code_residual(
    coder: Record, network: Record, trace: Records, node: int, column: int, origin: int, value: int
) -> int:
    """Code `value` in unary from `origin`. The result is always in the range of `column`."""
    low, high = CODE_MINIMUMS[column], CODE_MAXIMUMS[column]
    result = max(low, min(high, origin))
    if not code_decision(coder, network, trace, node, value != result):
        return as_int(result)
    is_above = result == low
    if low < result < high:
        is_above = code_decision(coder, network, trace, node + 1, value > result)
    node += 2 + _UNARY_NODES * is_above
    for index in range(high - low):
        result += 1 if is_above else -1
        if result in (low, high):
            break
        unary_node = node + min(index, _UNARY_NODES - 1)
        if not code_decision(coder, network, trace, unary_node, value != result):
            break
    return as_int(result)


@compile_kernel
def _code_mask(coder: Record, network: Record, trace: Records, mask: int) -> int:
    node = _select_symbol(coder, network, as_int(_SITE))
    if not code_decision(coder, network, trace, node, mask != 0):
        return 0
    if code_decision(coder, network, trace, node + 1, mask == FULL_MASK):
        return FULL_MASK
    prefix = 1
    for patch in range(PATCH_COUNT - 1, -1, -1):
        if prefix in (8, 15):  # The mask is neither empty nor full, which implies its last bit.
            return 1 if prefix == 8 else 14
        bit = code_decision(coder, network, trace, node + 1 + prefix, mask >> patch & 1 != 0)
        prefix = 2 * prefix + bit
    return prefix & FULL_MASK


@compile_kernel
def _code_values(
    coder: Record,
    network: Record,
    trace: Records,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
    site: int,
) -> None:
    for index in range(len(VALUE_COLUMNS)):
        column = VALUE_COLUMNS[index]
        if QUANTIZER_STEPS[tile.kind, column] == 0:
            continue
        prediction = contexts.set_value_contexts(coder, tile, reference, history, site, index)
        node = _select_symbol(coder, network, _FIRST_VALUE + index)
        value = as_int(source.codes[site, column])
        value = _code_residual(coder, network, trace, node, column, prediction, value)
        tile.codes[site, column] = history.last_values[site // CELL_COUNT, column] = value
        history.last_residuals[column] = value - prediction
        history.activity[column] += (256 * (value != prediction) - history.activity[column]) >> 3
    if QUANTIZER_STEPS[tile.kind, DETAIL] == 0:
        return
    has_detail = False
    for patch in range(PATCH_COUNT):
        has_detail |= source.codes[site, DETAIL + patch] != 0
    contexts.set_detail_contexts(coder, tile, reference, history, site, as_int(PATCH_COUNT))
    node = _select_symbol(coder, network, as_int(_DETAIL))
    has_detail = code_decision(coder, network, trace, node, has_detail)
    history.activity[DETAIL] += (256 * has_detail - history.activity[DETAIL]) >> 3
    for patch in range(PATCH_COUNT if has_detail else 0):
        if tile.codes[site, MASK] >> patch & 1:
            contexts.set_detail_contexts(coder, tile, reference, history, site, patch)
            _select_symbol(coder, network, as_int(_DETAIL))
            column, origin = DETAIL + patch, as_int(0)
            value = as_int(source.codes[site, column])
            value = _code_residual(coder, network, trace, node + 1, column, origin, value)
            tile.codes[site, column] = value


@compile_kernel
def _code_flag(coder: Record, network: Record, trace: Records, symbol: int, flag: bool) -> bool:
    return code_decision(coder, network, trace, _select_symbol(coder, network, symbol), flag)


@compile_kernel
def _code_cell(coder: Record, network: Record, trace: Records, state: int) -> int:
    node = _select_symbol(coder, network, as_int(_CELL))
    if code_decision(coder, network, trace, node, state == CELL_OCCUPIED):
        return CELL_OCCUPIED
    is_free = code_decision(coder, network, trace, node + 1, state == CELL_FREE)
    return CELL_FREE if is_free else CELL_UNKNOWN


@compile_kernel
def _code_cell_slice(
    coder: Record,
    network: Record,
    trace: Records,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
    x: int,
) -> bool:
    """Code the cells at `x`. Return False if a flagged row has no change."""
    flags, changes = history.cell_row_flags, history.cell_row_changes
    needs_change = history.cell_row_needs_change
    for z in range(TILE_CELLS[2]):
        is_coded = changes[z] >= _DENSE_ROW_CELLS
        if not is_coded:
            flag = regions.set_cell_row_contexts(coder, source, tile, reference, history, x, z)
            is_coded = needs_change[z] = _code_flag(coder, network, trace, as_int(_CELL_ROW), flag)
        flags[z + 1], changes[z] = 2 * flags[z + 1] + is_coded, 0
    for y in range(TILE_CELLS[1]):
        for z in range(TILE_CELLS[2]):
            cell = get_cell_index(x, y, z)
            center = PADDED_CELLS[cell]
            if flags[z + 1] & 1:
                contexts.set_cell_contexts(coder, tile, reference, history, cell)
                tile.cells[center] = _code_cell(coder, network, trace, as_int(source.cells[center]))
                if regions.is_cell_changed(tile, reference, center):
                    history.change_flags[center], needs_change[z] = CELL_CHANGED, False
                    history.changed_cell_count += 1
                    changes[z] += 1
            elif tile.kind != DELTA_KIND:
                tile.cells[center] = reference.cells[center]
            history.occupied_counts[z] += tile.cells[center] == CELL_OCCUPIED
    coder.operation_count += _CELL_OPERATIONS * TILE_CELLS[1] * TILE_CELLS[2]
    return not needs_change.any()


@compile_kernel
def _copy_default_sites(coder: Record, tile: Record, reference: Record, history: Record) -> None:
    for cell in range(CELL_COUNT):
        if tile.cells[PADDED_CELLS[cell]] != CELL_OCCUPIED:
            continue
        coder.operation_count += 3 * DIRECTION_COUNT
        for site in range(cell, SITE_COUNT, CELL_COUNT):
            if reference.codes[site, MASK] != 0:
                history.site_counts[PADDED_CELLS[cell]] += 1
                for column in range(COLUMN_COUNT):
                    tile.codes[site, column] = reference.codes[site, column]
                coder.operation_count += _DEFAULT_SITE_OPERATIONS
    coder.operation_count += 3 * CELL_COUNT


@compile_kernel
def _code_site_row(
    coder: Record,
    network: Record,
    trace: Records,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
    row: int,
) -> None:
    for index in range(ROW_STARTS[row], ROW_STARTS[row + 1]):
        site, center = as_int(SCAN_ORDER[index]), SCAN_CELLS[index]
        if tile.cells[center] != CELL_OCCUPIED:
            continue
        if tile.codes[site, MASK] != 0:
            history.site_counts[center] -= 1
            for column in range(COLUMN_COUNT):
                tile.codes[site, column] = 0
        history.row_remainder -= 1
        contexts.set_site_contexts(coder, tile, reference, history, site)
        mask = _code_mask(coder, network, trace, as_int(source.codes[site, MASK]))
        tile.codes[site, MASK] = mask
        if mask != 0:
            history.site_counts[center] += 1
            _code_values(coder, network, trace, source, tile, reference, history, site)
        if regions.is_site_changed(coder, tile, reference, site):
            history.change_flags[center] |= SITE_CHANGED
            history.row_changes += 1
            history.row_needs_change = False
        coder.operation_count += _CODED_SITE_OPERATIONS


@compile_kernel
def _code_site_layer(
    coder: Record,
    network: Record,
    trace: Records,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
    layer: int,
) -> bool:
    """Code one layer of one direction. Return False if a flagged region has no change."""
    first_row, stop_row = FIRST_ROWS[layer], FIRST_ROWS[layer + 1]
    candidate_count, flag = regions.set_site_region_contexts(
        coder, source, tile, reference, history, first_row, stop_row - first_row
    )
    history.layer_remainder = candidate_count
    history.layer_changes = history.row_changes = 0
    if candidate_count == 0 or not _code_flag(coder, network, trace, as_int(_SITE_LAYER), flag):
        return True
    for row in range(first_row, stop_row):
        candidate_count, flag = regions.set_site_region_contexts(
            coder, source, tile, reference, history, row, as_int(1)
        )
        has_flag = history.row_needs_change = history.row_changes == 0
        history.layer_remainder -= candidate_count
        history.row_remainder, history.row_changes = candidate_count, 0
        if candidate_count == 0:
            continue
        if has_flag and not _code_flag(coder, network, trace, as_int(_SITE_ROW), flag):
            continue
        _code_site_row(coder, network, trace, source, tile, reference, history, row)
        if history.row_needs_change:
            return False
        history.layer_changes += history.row_changes
        history.changed_site_count += history.row_changes
    return bool(history.layer_changes > 0)


@compile_kernel
def code_with_contexts(
    coder: Record,
    network: Record,
    trace: Records,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
) -> bool:
    """Code a tile under the context model. Return False if a flagged region has no change."""
    for x in range(TILE_CELLS[0]):
        if not _code_cell_slice(coder, network, trace, source, tile, reference, history, x):
            return False
    if tile.kind == reference.kind:
        _copy_default_sites(coder, tile, reference, history)
    for layer in range(len(FIRST_ROWS) - 1):
        if not _code_site_layer(coder, network, trace, source, tile, reference, history, layer):
            return False
    return True


def count_fixed_width_bytes(kind: int, codes: SiteCodes) -> int:
    """Return an upper bound on the size of `codes` in fixed-width fields, with their header."""
    site_bits = int(min(SITE_BITS[kind] * codes.site_count, BUDGET_BITS[kind] + 8))
    return 4 + (2 * CELL_COUNT + SITE_COUNT + site_bits) // 8


@compile_kernel
def code_fixed_width(coder: Record, source: Record, tile: Record) -> bool:
    """Code a tile in fixed-width fields, which always fit a payload. Return False if invalid."""
    is_valid, has_flags, kind = True, False, as_int(tile.kind)
    for cell, padded_cell in enumerate(PADDED_CELLS):
        state = as_int(source.cells[padded_cell])
        symbol = _DENSE_MARKER if cell == 1 and is_dense(source.codes, kind) else state
        symbol = code_bits(coder, as_int(symbol), as_int(2))
        if cell == 1 and symbol == _DENSE_MARKER:
            has_flags, symbol = True, code_bits(coder, state, as_int(2))
        tile.cells[padded_cell] = symbol
        is_valid &= CELL_UNKNOWN <= symbol <= CELL_OCCUPIED
    for site in range(SITE_COUNT):
        if tile.cells[PADDED_CELLS[site % CELL_COUNT]] != CELL_OCCUPIED:
            continue
        is_present = code_bits(coder, as_int(source.codes[site, MASK] != 0), as_int(1))
        if not is_present:
            continue
        for column in range(COLUMN_COUNT):
            if has_flags and column in (DETAIL, COLOR):
                values = source.codes[site, column : COLOR if column == DETAIL else COLUMN_COUNT]
                is_present = code_bits(coder, as_int(values.any()), as_int(1))
            patch = column - DETAIL
            is_absent = 0 <= patch < PATCH_COUNT and not tile.codes[site, MASK] >> patch & 1
            if COLUMN_BITS[kind, column] and is_present and not is_absent:
                offset = source.codes[site, column] - CODE_MINIMUMS[column]
                value = code_bits(coder, offset, COLUMN_BITS[kind, column]) + CODE_MINIMUMS[column]
                tile.codes[site, column] = value
                is_valid &= value <= CODE_MAXIMUMS[column]
        is_valid &= tile.codes[site, MASK] != 0
    return is_valid and has_flags == is_dense(tile.codes, kind)
