"""The order and binarization of a tile's symbols: cell states, then the occupied cells' sites.

`source` holds the content to encode, and is blank when decoding. `tile` starts blank and receives
each symbol as it is coded, so both directions see the same contexts.
"""

from typing import Final

import numpy as np

from tilemesh.model import contexts
from tilemesh.model.contexts import PADDED_CELLS
from tilemesh.model.kernel import Record, Records, as_int, compile_kernel
from tilemesh.model.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    MAX_SITES,
    PATCH_COUNT,
    SITE_COUNT,
)
from tilemesh.model.range_coder import code_bits, code_decision, select_contexts
from tilemesh.model.site_codes import (
    CODE_MAXIMUMS,
    CODE_MINIMUMS,
    COLOR,
    COLUMN_COUNT,
    CONFIDENCE,
    DETAIL,
    DISTANCE,
    MASK,
    QUANTIZER_STEPS,
)
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS

_CELL, _SITE, _DETAIL, _FIRST_VALUE = range(4)
_VALUE_COLUMNS: Final = np.array([CONFIDENCE, DISTANCE, COLOR, COLOR + 1, COLOR + 2])
_CONTEXT_COUNTS: Final = np.array(
    [contexts.CELL_CONTEXTS, contexts.SITE_CONTEXTS, contexts.DETAIL_CONTEXTS]
    + [contexts.VALUE_CONTEXTS] * len(_VALUE_COLUMNS)
)
_FIRST_CONTEXTS: Final = np.cumsum(_CONTEXT_COUNTS) - _CONTEXT_COUNTS
_UNARY_NODES: Final = 6
_RESIDUAL_NODES: Final = 2 + 2 * _UNARY_NODES
_FIRST_NODES: Final = np.cumsum([0, 2, 17, 1 + _RESIDUAL_NODES] + [_RESIDUAL_NODES] * 4)
_FULL_MASK: Final = 15
_FIXED_WIDTH_BITS: Final = np.array(
    [int(span).bit_length() for span in CODE_MAXIMUMS - CODE_MINIMUMS]
)


def _build_scan_order() -> np.ndarray:
    """Floors and ceilings first; within a direction by layer, then u, then v."""
    directions, cells = np.divmod(np.arange(SITE_COUNT), CELL_COUNT)
    layer, u, v = (CELL_POSITIONS[cells, (directions // 2 + turn) % 3] for turn in range(3))
    return np.lexsort((v, u, layer, (directions + 2) % 6))


_SCAN_ORDER: Final = _build_scan_order()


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
    if code_decision(coder, network, trace, node + 1, mask == _FULL_MASK):
        return _FULL_MASK
    prefix = 1
    for patch in range(PATCH_COUNT - 1, -1, -1):
        if prefix in (8, 15):  # The mask is neither empty nor full, which implies its last bit.
            return 1 if prefix == 8 else 14
        bit = code_decision(coder, network, trace, node + 1 + prefix, mask >> patch & 1 != 0)
        prefix = 2 * prefix + bit
    return prefix & _FULL_MASK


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
    for index in range(len(_VALUE_COLUMNS)):
        column = _VALUE_COLUMNS[index]
        if QUANTIZER_STEPS[tile.kind, column] == 0:
            continue
        prediction = contexts.set_value_contexts(coder, tile, reference, history, site, column)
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
def code_with_contexts(
    coder: Record,
    network: Record,
    trace: Records,
    source: Record,
    tile: Record,
    reference: Record,
    history: Record,
) -> bool:
    """Code a tile under the context model. Return False if it has more than `MAX_SITES` sites."""
    for cell in range(CELL_COUNT):
        padded_cell = PADDED_CELLS[cell]
        contexts.set_cell_contexts(coder, tile, reference, history, cell)
        node = _select_symbol(coder, network, as_int(_CELL))
        if code_decision(coder, network, trace, node, source.cells[padded_cell] == CELL_OCCUPIED):
            tile.cells[padded_cell] = CELL_OCCUPIED
            history.occupied_counts[cell % TILE_CELLS[2]] += 1
        elif code_decision(coder, network, trace, node + 1, source.cells[padded_cell] == CELL_FREE):
            tile.cells[padded_cell] = CELL_FREE
        history.change_count += tile.cells[padded_cell] != reference.cells[padded_cell]
    site_count = 0
    for site in _SCAN_ORDER:
        if tile.cells[PADDED_CELLS[site % CELL_COUNT]] != CELL_OCCUPIED:
            continue
        contexts.set_site_contexts(coder, tile, reference, history, site)
        mask = _code_mask(coder, network, trace, as_int(source.codes[site, MASK]))
        tile.codes[site, MASK] = mask
        history.change_count += mask != reference.codes[site, MASK]
        history.hit_rate += (256 * (mask != 0) - history.hit_rate) >> 3
        if mask != 0:
            site_count += 1
            if site_count > MAX_SITES:
                return False
            _code_values(coder, network, trace, source, tile, reference, history, site)
    return True


@compile_kernel
def code_fixed_width(coder: Record, source: Record, tile: Record) -> bool:
    """Code a tile in fixed-width fields, which always fit a payload. Return False if invalid."""
    is_valid, site_count = True, 0
    for padded_cell in PADDED_CELLS:
        tile.cells[padded_cell] = code_bits(coder, as_int(source.cells[padded_cell]), as_int(2))
        is_valid &= CELL_UNKNOWN <= tile.cells[padded_cell] <= CELL_OCCUPIED
    for site in range(SITE_COUNT):
        if tile.cells[PADDED_CELLS[site % CELL_COUNT]] != CELL_OCCUPIED:
            continue
        if not code_bits(coder, as_int(source.codes[site, MASK] != 0), as_int(1)):
            continue
        site_count += 1
        for column in range(COLUMN_COUNT):
            patch = column - DETAIL
            is_absent = 0 <= patch < PATCH_COUNT and not tile.codes[site, MASK] >> patch & 1
            if QUANTIZER_STEPS[tile.kind, column] > 0 and not is_absent:
                offset = source.codes[site, column] - CODE_MINIMUMS[column]
                value = code_bits(coder, offset, _FIXED_WIDTH_BITS[column]) + CODE_MINIMUMS[column]
                tile.codes[site, column] = value
                is_valid &= value <= CODE_MAXIMUMS[column]
        is_valid &= tile.codes[site, MASK] != 0
    return is_valid and site_count <= MAX_SITES
