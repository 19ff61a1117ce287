"""The contexts from which the range coder's network predicts each symbol of a tile.

A context reads only what the decoder already has: the reference, and the symbols coded so far.
Its value is below 64. Changing a context changes the format, and needs `tilemesh train`.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    DIRECTION_COUNT,
    NEIGHBORS,
    PATCH_COUNT,
    ROW_COUNT,
    U_DOWN,
    U_UP,
    V_DOWN,
    V_UP,
    clamp,
    divide_rounded,
    get_adjacent_patch,
)
from tilemesh.model.field.site_codes import (
    COLOR,
    COLUMN_COUNT,
    CONFIDENCE,
    DELTA_KIND,
    DETAIL,
    DISTANCE,
    MASK,
    QUANTIZER_STEPS,
    dequantize_patch,
)
from tilemesh.model.kernel import Record, as_int
from tilemesh.protocol.geometry import TILE_CELLS

_Y: Final = TILE_CELLS[2] + 3
"""The stride of y in a padded array of cells; `_X` is that of x."""
_X: Final = (TILE_CELLS[1] + 3) * _Y
STRIDES: Final = np.array([_X, _Y, 1, _X, _Y], np.int64)
"""By axis; x and y repeat, so that u and v are at `axis + 1` and `axis + 2`."""
PADDED_CELLS: Final = (CELL_POSITIONS + 2) @ STRIDES[:3]
"""Each cell's index in an array with two layers of padding below the tile and one above."""
PADDED_COUNT: Final = (TILE_CELLS[0] + 3) * _X
OUTSIDE: Final = 3
"""The state of a padding cell."""

CONTENT_DTYPE: Final = np.dtype(
    [
        ("kind", np.int64),
        ("codes", np.int8, (ROW_COUNT, COLUMN_COUNT)),
        ("cells", np.uint8, PADDED_COUNT),
    ]
)
HISTORY_DTYPE: Final = np.dtype(
    [
        ("changed_cell_count", np.int64),
        ("changed_site_count", np.int64),
        ("occupied_counts", np.int64, TILE_CELLS[2]),
        ("cell_row_flags", np.int64, TILE_CELLS[2] + 2),  # At z + 1; a bit per x, set if coded.
        ("cell_row_needs_change", np.int64, TILE_CELLS[2]),
        ("cell_row_changes", np.int64, TILE_CELLS[2]),  # In the latest row at each z.
        ("layer_changes", np.int64),  # In the latest layer of sites.
        ("layer_remainder", np.int64),  # Its candidates that are not coded yet.
        ("row_changes", np.int64),
        ("row_remainder", np.int64),
        ("row_needs_change", np.int64),  # It has a set flag, and no change yet.
        ("region_counts", np.int64, 12),  # Of the candidates in the latest layer or row.
        ("last_values", np.int64, (DIRECTION_COUNT, COLUMN_COUNT)),
        ("last_residuals", np.int64, COLUMN_COUNT),
        ("activity", np.int64, COLUMN_COUNT),  # A moving average of nonzero residuals, out of 256.
        ("site_counts", np.uint8, PADDED_COUNT),
        ("change_flags", np.uint8, PADDED_COUNT),  # CELL_CHANGED and SITE_CHANGED
    ]
)
"""Statistics of the symbols so far. A change is a difference from the default of `regions`."""
CELL_CHANGED: Final = 1
SITE_CHANGED: Final = 2

CELL_CONTEXTS: Final = 9
SITE_CONTEXTS: Final = 17
DETAIL_CONTEXTS: Final = 9
VALUE_COLUMNS: Final = np.array([CONFIDENCE, DISTANCE, COLOR, COLOR + 1, COLOR + 2])
VALUE_CONTEXTS: Final = np.array([6, 11, 7, 5, 4])
"""For each of `VALUE_COLUMNS`. Further contexts would cost operations and save almost no bytes."""
_PREDICTION_OPERATIONS: Final = 20
_ADJACENT_DETAIL_OPERATIONS: Final = 30
_MISSING: Final = 1000
"""The value of an absent site."""
LOG_CLASSES: Final = np.array([min(count.bit_length(), 7) for count in range(257)], np.int64)
"""The bit length of a count up to 256, capped at three bits."""


@compile_kernel
def _pack_cells(content: Record, first: int, second: int, third: int) -> int:
    cells = content.cells
    return as_int(cells[first]) * 16 + as_int(cells[second]) * 4 + as_int(cells[third])


@compile_kernel
def set_cell_contexts(
    coder: Record, tile: Record, reference: Record, history: Record, cell: int
) -> None:
    contexts, center, flags = coder.contexts, PADDED_CELLS[cell], history.cell_row_flags
    y, z = CELL_POSITIONS[cell, 1], CELL_POSITIONS[cell, 2]
    occupied_eighths = 7 * history.occupied_counts[z] // max(cell // TILE_CELLS[2], 1)
    contexts[0] = _pack_cells(tile, center - _X, center - _Y, center - 1)
    contexts[1] = _pack_cells(tile, center - _X - _Y, center - _X + _Y, center - _X + 1)
    contexts[2] = _pack_cells(tile, center - _X - 1, center - _Y - 1, center - _Y + 1)
    contexts[3] = _pack_cells(tile, center - 2 * _X, center - 2 * _Y, center - 2)
    contexts[4] = _pack_cells(reference, center, center + _X, center + _Y)
    contexts[5] = _pack_cells(reference, center - _X, center - _Y, center - 1)
    contexts[6] = z * 8 + occupied_eighths
    contexts[7] = y * 8 + 4 * history.cell_row_needs_change[z] + 2 * (flags[z + 2] & 1)
    contexts[7] += flags[z] & 1
    changes = history.change_flags
    contexts[8] = reference.cells[center] * 16 + reference.cells[center + 1] * 4
    contexts[8] += 2 * changes[center - _X] + changes[center - _Y]


@compile_kernel
def _get_mask(content: Record, site: int) -> int:
    return as_int(content.codes[site, MASK])


@compile_kernel
def _classify_distance(content: Record, site: int) -> int:
    """Return 0 for an absent site, else 1 to 7 by its distance."""
    if content.codes[site, MASK] == 0:
        return 0
    distance = content.codes[site, DISTANCE] * QUANTIZER_STEPS[content.kind, DISTANCE]
    return 4 + max(-3, min(3, (distance + 24) // 48))


@compile_kernel
def _has_adjacent_layer(content: Record, site: int) -> int:
    below, above = NEIGHBORS[site, AXIS_DOWN], NEIGHBORS[site, AXIS_UP]
    return as_int(content.codes[below, MASK] | content.codes[above, MASK] != 0)


@compile_kernel
def _get_direction_mask(content: Record, cell: int) -> int:
    directions = 0
    for direction in range(DIRECTION_COUNT):
        directions |= as_int(content.codes[direction * CELL_COUNT + cell, MASK] != 0) << direction
    return directions


@compile_kernel
def set_site_contexts(
    coder: Record, tile: Record, reference: Record, history: Record, site: int
) -> None:
    direction, cell = site // CELL_COUNT, site % CELL_COUNT
    contexts, center, axis = coder.contexts, PADDED_CELLS[cell], direction >> 1
    forward = STRIDES[axis] * (1 - 2 * (direction & 1))
    u, v, front = STRIDES[axis + 1], STRIDES[axis + 2], center + forward
    left, down = as_int(NEIGHBORS[site, U_DOWN]), as_int(NEIGHBORS[site, V_DOWN])
    left_mask, down_mask = _get_mask(tile, left), _get_mask(tile, down)
    u_site = (axis + 1) % 3 * 2 * CELL_COUNT + cell
    v_site = (axis + 2) % 3 * 2 * CELL_COUNT + cell
    u_mask = _get_mask(tile, u_site) | _get_mask(tile, u_site + CELL_COUNT)
    v_mask = _get_mask(tile, v_site) | _get_mask(tile, v_site + CELL_COUNT)
    contexts[0] = min(history.row_remainder, 7) * 8 + min(history.row_changes, 2) * 2
    contexts[0] += 6 * history.row_needs_change
    contexts[0] += history.site_counts[center] > 0
    contexts[1] = left_mask * 4 + _get_mask(tile, as_int(NEIGHBORS[left, V_UP])) // 4
    contexts[2] = down_mask * 4 + _get_mask(tile, as_int(NEIGHBORS[left, V_DOWN])) // 4
    contexts[3] = (left_mask & 12) + (down_mask >> 1 & 1) + (down_mask >> 2 & 2) + 16 * axis
    contexts[4] = _pack_cells(tile, front, center - forward, center + u)
    contexts[5] = _pack_cells(tile, center - u, center - v, center + v)
    contexts[6] = _pack_cells(tile, front + u, front + v, front - u)
    contexts[7] = _get_direction_mask(tile, cell)
    contexts[8] = (
        _get_mask(tile, as_int(NEIGHBORS[site, AXIS_DOWN])) * 4
        + _has_adjacent_layer(tile, left) * 2
        + _has_adjacent_layer(tile, down)
    )
    contexts[9] = _classify_distance(tile, left) * 8 + _classify_distance(tile, down)
    contexts[10] = _get_mask(reference, site) * 4 + reference.cells[center]
    contexts[11] = (
        as_int(left_mask != _get_mask(reference, left))
        + 2 * as_int(down_mask != _get_mask(reference, down))
        + 4 * as_int(_get_mask(reference, as_int(NEIGHBORS[site, U_UP])) != 0)
        + 8 * as_int(_get_mask(reference, as_int(NEIGHBORS[site, V_UP])) != 0)
        + 16 * _has_adjacent_layer(reference, site)
        + 32 * as_int(contexts[7] & ~_get_direction_mask(reference, cell) != 0)
    )
    changes = history.change_flags
    nearby_changes = changes[center + u] | changes[center + v]
    contexts[12] = changes[center] * 16 + changes[front] * 4 + nearby_changes
    contexts[13] = _classify_distance(tile, v_site) * 8 + _classify_distance(
        tile, v_site + CELL_COUNT
    )
    contexts[14] = (
        as_int(u_mask & 3 != 0)
        + 2 * as_int(u_mask & 12 != 0)
        + 4 * as_int(v_mask & 5 != 0)
        + 8 * as_int(v_mask & 10 != 0)
        + 16 * as_int(tile.cells[front - v])
    )
    right_mask = _get_mask(reference, as_int(NEIGHBORS[site, U_UP]))
    up_mask = _get_mask(reference, as_int(NEIGHBORS[site, V_UP]))
    contexts[15] = (right_mask & 3) + (up_mask & 1) * 4 + (up_mask & 4) * 2
    contexts[15] += 16 * as_int(tile.cells[center + u + v])
    contexts[16] = (
        16 * as_int(tile.cells[center - forward + v])
        + (left_mask & ~_get_mask(reference, left) & 12)
        + (down_mask & ~_get_mask(reference, down) & 2) // 2
        + (down_mask & ~_get_mask(reference, down) & 8) // 4
    )


@compile_kernel
def _get_value(content: Record, site: int, column: int) -> int:
    return as_int(content.codes[site, column]) if content.codes[site, MASK] else _MISSING


@compile_kernel
def _get_reference_value(tile: Record, reference: Record, site: int, column: int) -> int:
    """Return the reference's value at the quantizer step of `tile`."""
    reference_step = QUANTIZER_STEPS[reference.kind, column]
    if reference_step == 0 or reference.codes[site, MASK] == 0:
        return _MISSING
    value = reference.codes[site, column] * reference_step
    return divide_rounded(value, QUANTIZER_STEPS[tile.kind, column])


@compile_kernel
def _get_adjacent_layer_value(tile: Record, site: int, column: int) -> int:
    """Return the value of the preceding layer at the lateral position of `site`."""
    value = _get_value(tile, as_int(NEIGHBORS[site, AXIS_DOWN]), column)
    if column == DISTANCE and value != _MISSING:
        return value - as_int(CELL_UNITS // QUANTIZER_STEPS[tile.kind, DISTANCE])
    return value


@compile_kernel
def _pack_residuals(first: int, second: int, prediction: int) -> int:
    high = 7 if first == _MISSING else 3 + max(-3, min(3, first - prediction))
    low = 7 if second == _MISSING else 3 + max(-3, min(3, second - prediction))
    return high * 8 + low


@compile_kernel
def _classify_site(tile: Record, history: Record, site: int) -> int:
    """Return 1 for a delta's site above the least confidence, or a view's pending change."""
    if tile.kind == DELTA_KIND:
        return as_int(tile.codes[site, CONFIDENCE] > 0)
    return as_int(history.row_needs_change)


@compile_kernel
def set_value_contexts(
    coder: Record, tile: Record, reference: Record, history: Record, site: int, index: int
) -> int:
    """Set the contexts of the value in `VALUE_COLUMNS[index]`, and return its prediction."""
    column, context_count = VALUE_COLUMNS[index], VALUE_CONTEXTS[index]
    direction, cell = site // CELL_COUNT, site % CELL_COUNT
    contexts, axis = coder.contexts, direction >> 1
    left_site, down_site = as_int(NEIGHBORS[site, U_DOWN]), as_int(NEIGHBORS[site, V_DOWN])
    left, down = _get_value(tile, left_site, column), _get_value(tile, down_site, column)
    upper_left = _get_value(tile, as_int(NEIGHBORS[left_site, V_UP]), column)
    lower_left = _get_value(tile, as_int(NEIGHBORS[left_site, V_DOWN]), column)
    reference_value = _get_reference_value(tile, reference, site, column)
    last = history.last_values[direction, column]
    prediction = reference_value if reference.kind == tile.kind else _MISSING
    for candidate in (down, left, reference_value, upper_left, lower_left, last):
        prediction = candidate if prediction == _MISSING else prediction
    coder.operation_count += _PREDICTION_OPERATIONS
    contexts[0] = _pack_residuals(left, down, prediction)
    contexts[1] = _pack_residuals(lower_left, upper_left, prediction)
    contexts[2] = (direction & 1) * 32 + 16 + max(-15, min(15, prediction))
    if column > DISTANCE:
        previous = history.last_residuals[DISTANCE if column == COLOR else column - 1]
        luma = history.last_residuals[COLOR] if column > COLOR + 1 else 0
        contexts[3] = _pack_residuals(previous, luma, as_int(0))
    else:
        center, stride = PADDED_CELLS[cell], STRIDES[axis]
        contexts[3] = _pack_cells(
            tile, center - stride, center + stride, center + STRIDES[axis + 1]
        )
    if context_count > 4:
        contexts[4] = direction * 8 + CELL_POSITIONS[cell, axis]
    if context_count > 5:
        mask = _get_mask(tile, site)
        contexts[5] = mask * 4 + 2 * as_int(mask == _get_mask(reference, site))
        contexts[5] += _classify_site(tile, history, site)
    if context_count > 6:
        contexts[6] = _pack_residuals(
            _get_value(tile, as_int(NEIGHBORS[left_site, U_DOWN]), column),
            _get_value(tile, as_int(NEIGHBORS[down_site, V_DOWN]), column),
            prediction,
        )
    if context_count > 7:
        contexts[7] = _pack_residuals(reference_value, last, prediction)
        contexts[8] = _pack_residuals(
            _get_adjacent_layer_value(tile, left_site, column),
            _get_adjacent_layer_value(tile, down_site, column),
            prediction,
        )
        has_changed = _has_changed_neighbor(tile, reference, left_site, down_site, column)
        contexts[9] = reference.kind * 16 + 8 * has_changed
        contexts[9] += LOG_CLASSES[history.activity[column] >> 1]
        contexts[10] = _pack_residuals(
            _get_reference_value(tile, reference, as_int(NEIGHBORS[site, U_UP]), column),
            _get_reference_value(tile, reference, as_int(NEIGHBORS[site, V_UP]), column),
            prediction,
        )
    return prediction


@compile_kernel
def _has_changed_neighbor(
    tile: Record, reference: Record, left: int, down: int, column: int
) -> bool:
    """Return whether either neighbour differs from the reference."""
    if _get_value(tile, left, column) != _get_reference_value(tile, reference, left, column):
        return True
    return _get_value(tile, down, column) != _get_reference_value(tile, reference, down, column)


@compile_kernel
def _has_detail(content: Record, site: int) -> int:
    codes = content.codes
    low, high = codes[site, DETAIL] | codes[site, DETAIL + 1], codes[site, DETAIL + 2]
    return as_int(low | high | codes[site, DETAIL + 3] != 0)


@compile_kernel
def _get_adjacent_detail(tile: Record, site: int, patch: int, u_step: int, v_step: int) -> int:
    """Return the detail at which `site` would continue the surface of an adjacent patch."""
    other_site, other_patch = get_adjacent_patch(site, patch, u_step, v_step)
    if not tile.codes[other_site, MASK] >> other_patch & 1:
        return _MISSING
    offset = dequantize_patch(tile.codes, tile.kind, other_site, other_patch)
    offset -= tile.codes[site, DISTANCE] * QUANTIZER_STEPS[tile.kind, DISTANCE]
    return divide_rounded(offset, QUANTIZER_STEPS[tile.kind, DETAIL])


@compile_kernel
def set_detail_contexts(
    coder: Record, tile: Record, reference: Record, history: Record, site: int, patch: int
) -> None:
    """Set the contexts of a patch's detail, or with `patch` = PATCH_COUNT of the nonzero flag."""
    contexts, zero = coder.contexts, as_int(0)
    left, down = as_int(NEIGHBORS[site, U_DOWN]), as_int(NEIGHBORS[site, V_DOWN])
    distance, column = as_int(tile.codes[site, DISTANCE]), DETAIL + patch % PATCH_COUNT
    mask, codes = _get_mask(tile, site), tile.codes
    contexts[0] = mask * 4 + patch % PATCH_COUNT if patch < PATCH_COUNT else mask
    contexts[1] = _pack_residuals(
        as_int(codes[site, DETAIL]), as_int(codes[site, DETAIL + 1]), zero
    )
    contexts[2] = (clamp(as_int(codes[site, DETAIL + 2]), as_int(3)) + 3) * 8 + patch
    contexts[3] = _pack_residuals(
        _get_value(tile, left, as_int(DISTANCE)), _get_value(tile, down, as_int(DISTANCE)), distance
    )
    contexts[4] = _pack_residuals(
        _get_value(tile, left, column), _get_value(tile, down, column), zero
    )
    contexts[5] = _pack_residuals(
        _get_reference_value(tile, reference, site, column),
        _get_reference_value(tile, reference, site, as_int(DISTANCE)) - distance
        if reference.codes[site, MASK]
        else _MISSING,
        zero,
    )
    contexts[6] = (
        _has_detail(tile, left)
        + 2 * _has_detail(tile, down)
        + 4 * _has_detail(reference, site)
        + 8 * as_int(mask == _get_mask(reference, site))
        + 16 * reference.kind
    )
    contexts[7] = site // (2 * CELL_COUNT) * 16 + LOG_CLASSES[history.activity[DETAIL] >> 1] * 2
    contexts[7] += _classify_site(tile, history, site)
    back = as_int(-1)
    contexts[8] = _pack_residuals(
        _get_adjacent_detail(tile, site, patch % PATCH_COUNT, back, zero),
        _get_adjacent_detail(tile, site, patch % PATCH_COUNT, zero, back),
        zero,
    )
    coder.operation_count += _ADJACENT_DETAIL_OPERATIONS
