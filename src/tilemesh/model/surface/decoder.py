"""The shared MLP, which decodes the distance, extent and colour of each patch from a view.

Its input is the patch's own features and those around it, and its output corrects the plain sum of
the two levels. As a shape prior it restores slopes that quantization flattened, and trims patches
at edges. Distances are in cells along the patch's outward direction.
"""

from typing import Final, NamedTuple

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    SITE_COUNT,
    SURFACE_BIAS,
    get_adjacent_patch,
    get_cell_index,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import COLOR, COLOR_STEPS, DETAIL, MASK, dequantize_patch
from tilemesh.model.kernel import Bytes, Codes, Floats, Integers, as_int
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS
from tilemesh.protocol.messages import Quality

INPUT_COUNT: Final = 64
HIDDEN_COUNT: Final = 48
OUTPUT_COUNT: Final = 10
OFFSET, SLOPE_U, SLOPE_V = range(3)
"""Outputs: the distance at the patch's centre, and its change across the patch."""
TRIMS: Final = 3
"""First of four outputs: the share of the patch to cut at u-, u+, v- and v+."""
COLORS: Final = 7
"""First of three outputs: the change of YCoCg, in units of `COLOR_SCALE`."""
COLOR_SCALE: Final = 128
MAX_TRIM: Final = 0.45

# The first input of each group. Groups of four are ordered u-, u+, v-, v+.
OPEN_EDGES: Final = 0  # Eight neighbours, the diagonals last: the surface does not continue.
_NEIGHBOR_GAP: Final = 8
_NEIGHBOR_COLOR: Final = 16  # The three sites nearest to the patch, by channel.
_IS_BORDER: Final = 25
_SECOND_OPEN: Final = 29  # Two patches away.
_SECOND_GAP: Final = 33
_HAS_CROSSING: Final = 37  # Four behind the patch, then four in front.
_CROSSING_GAP: Final = 45
_IS_FREE: Final = 53
_PATCH_HALF: Final = 57  # Along u and v.
_OWN_DETAIL: Final = 59
_FLAGS: Final = 60  # FULL quality, faces up, faces down, faces along y.
_GAP_SCALE: Final = 3
_COLOR_INPUT_CODES: Final = 4
_COLOR_INPUT_UNIT: Final = _COLOR_INPUT_CODES * COLOR_STEPS[Quality.FULL] / COLOR_SCALE

DECODER_DTYPE: Final = np.dtype(
    [
        ("hidden_weights", "<f4", (INPUT_COUNT, HIDDEN_COUNT)),
        ("hidden_biases", "<f4", HIDDEN_COUNT),
        ("output_weights", "<f4", (HIDDEN_COUNT, OUTPUT_COUNT)),
        ("output_biases", "<f4", OUTPUT_COUNT),
    ]
)

_STEPS: Final = np.array([(-1, 0), (1, 0), (0, -1), (0, 1), (-1, -1), (-1, 1), (1, -1), (1, 1)])
_MAX_STEP_CELLS: Final = 0.75
"""Adjacent patches whose distances differ by more belong to different surfaces."""
_MAX_REACH_CELLS: Final = 0.65
_CREASE_OVERLAP: Final = 0.3
"""In patches. It is hidden behind the other surface, and covers the errors of both."""


class Patches(NamedTuple):
    """The observed patches of one view, before decoding."""

    keys: Integers
    """site * PATCH_COUNT + patch"""
    centers: Floats
    """(patch, 3) along the direction's axis, u and v, in cells from the tile's origin."""
    colors: Floats
    """(patch, 3) YCoCg, with luma minus 128."""
    inputs: Floats


def evaluate_decoder(weights: np.ndarray, inputs: Floats) -> Floats:
    hidden = np.maximum(inputs @ weights["hidden_weights"] + weights["hidden_biases"], 0)
    outputs: Floats = hidden @ weights["output_weights"] + weights["output_biases"]
    return outputs


@compile_kernel
def limit_outputs(inputs: Floats, outputs: Floats) -> None:
    """Keep the decoder's outputs to what the view supports.

    Only open edges are trimmed, and those at a concave corner pass through the other surface. A
    colour stays between the site's own and its neighbours'.
    """
    for index in range(len(inputs)):
        for channel in range(3):
            low = high = 0.0
            for neighbor in range(3):
                change = inputs[index, _NEIGHBOR_COLOR + 3 * neighbor + channel] * _COLOR_INPUT_UNIT
                low, high = min(low, change), max(high, change)
            outputs[index, COLORS + channel] = max(low, min(high, outputs[index, COLORS + channel]))
        for side in range(4):
            trim = max(0.0, min(MAX_TRIM, outputs[index, TRIMS + side]))
            reach = (2 * (side & 1) - 1) * inputs[index, _CROSSING_GAP + 4 + side] / _GAP_SCALE
            if inputs[index, _HAS_CROSSING + 4 + side] and 0 < reach < _MAX_REACH_CELLS:
                trim = min(MAX_TRIM, 0.5 - 2 * reach - _CREASE_OVERLAP)
            outputs[index, TRIMS + side] = trim * inputs[index, OPEN_EDGES + side]


@compile_kernel
def _get_coordinate(codes: Codes, kind: int, site: int, patch: int) -> float:
    """Return a patch's position along its axis, in cells from the tile's origin."""
    direction, cell = site // CELL_COUNT, site % CELL_COUNT
    bias = get_direction_sign(direction) * SURFACE_BIAS
    distance = dequantize_patch(codes, kind, site, patch) + bias
    return float(CELL_POSITIONS[cell, direction >> 1] + 0.5 + distance / CELL_UNITS)


@compile_kernel
def _find_nearest(
    codes: Codes, kind: int, site: int, patch: int, coordinate: float
) -> tuple[int, float]:
    """Return the layer at or next to `site` whose patch is nearest to `coordinate`, and the gap."""
    nearest, least = as_int(NO_SITE), _MAX_STEP_CELLS
    for other in (site, as_int(NEIGHBORS[site, AXIS_DOWN]), as_int(NEIGHBORS[site, AXIS_UP])):
        if codes[other, MASK] >> patch & 1:
            gap = _get_coordinate(codes, kind, other, patch) - coordinate
            if abs(gap) < abs(least):
                nearest, least = other, gap
    return nearest, least if nearest != NO_SITE else 0.0


@compile_kernel
def _describe_neighbors(
    codes: Codes, kind: int, site: int, patch: int, coordinate: float, row: Floats
) -> None:
    """Fill the inputs from the same direction's patches, up to two steps away."""
    sign = get_direction_sign(site // CELL_COUNT)
    for index in range(len(_STEPS)):
        u, v = _STEPS[index, 0], _STEPS[index, 1]
        column, other_patch = get_adjacent_patch(site, patch, u, v)
        other, gap = _find_nearest(codes, kind, column, other_patch, coordinate)
        row[OPEN_EDGES + index] = other == NO_SITE and column != NO_SITE
        row[_NEIGHBOR_GAP + index] = 4 * sign * gap
        is_outward = u in (0, 2 * (patch >> 1) - 1) and v in (0, 2 * (patch & 1) - 1)
        if other != NO_SITE and is_outward:
            for channel in range(3):
                change = codes[other, COLOR + channel] - codes[site, COLOR + channel]
                slot = 3 * (abs(u) + 2 * abs(v) - 1) + channel
                row[_NEIGHBOR_COLOR + slot] = max(-2, min(2, change / _COLOR_INPUT_CODES))
        if index < 4:
            row[_IS_BORDER + index] = column == NO_SITE
            column, other_patch = get_adjacent_patch(column, other_patch, u, v)
            other, gap = _find_nearest(codes, kind, column, other_patch, coordinate)
            row[_SECOND_OPEN + index] = other == NO_SITE
            row[_SECOND_GAP + index] = 2 * sign * gap


@compile_kernel
def _describe_edges(
    codes: Codes, cells: Bytes, kind: int, direction: int, center: Floats, row: Floats
) -> None:
    """Fill the inputs from perpendicular patches behind and in front, and from free cells."""
    axis, sign = direction >> 1, get_direction_sign(direction)
    halves = np.empty(3, np.int64)
    for turn in (1, 2):
        halves[(axis + turn) % 3] = int(2 * center[turn])
    for depth in range(3):
        halves[axis] = int(2 * center[0] + sign * (depth - 0.5))
        if not 0 <= halves[axis] < 2 * TILE_CELLS[axis]:
            continue
        cell = get_cell_index(halves[0] >> 1, halves[1] >> 1, halves[2] >> 1)
        for side in range(4):
            other_axis = (axis + 1 + (side >> 1)) % 3
            site = (2 * other_axis + (side & 1)) * CELL_COUNT + cell
            patch = 2 * (halves[(other_axis + 1) % 3] & 1) + (halves[(other_axis + 2) % 3] & 1)
            other, gap = _find_nearest(codes, kind, site, patch, float(center[1 + (side >> 1)]))
            slot = 4 * min(depth, 1) + side
            if other != NO_SITE and not row[_HAS_CROSSING + slot]:
                row[_HAS_CROSSING + slot], row[_CROSSING_GAP + slot] = 1, _GAP_SCALE * gap
            neighbor = NEIGHBORS[site, AXIS_UP if side & 1 else AXIS_DOWN]
            if depth == 0 and neighbor != NO_SITE:
                row[_IS_FREE + side] = cells[neighbor % CELL_COUNT] == CELL_FREE


@compile_kernel
def list_patches(codes: Codes, cells: Bytes, kind: int) -> tuple[Integers, Floats, Floats, Floats]:
    """Return the fields of `Patches`."""
    keys = np.empty(SITE_COUNT * PATCH_COUNT, np.int64)
    count = 0
    for key in range(len(keys)):
        keys[count] = key
        count += codes[key // PATCH_COUNT, MASK] >> key % PATCH_COUNT & 1
    centers, colors = np.empty((count, 3), np.float32), np.empty((count, 3), np.float32)
    inputs = np.zeros((count, INPUT_COUNT), np.float32)
    for index in range(count):
        site, patch = keys[index] // PATCH_COUNT, keys[index] % PATCH_COUNT
        direction, cell, row = site // CELL_COUNT, site % CELL_COUNT, inputs[index]
        coordinate = centers[index, 0] = _get_coordinate(codes, kind, site, patch)
        for turn in (1, 2):
            half = patch >> (2 - turn) & 1
            centers[index, turn] = CELL_POSITIONS[cell, ((direction >> 1) + turn) % 3] + 0.25
            centers[index, turn] += half / 2
            row[_PATCH_HALF + turn - 1] = 2 * half - 1
        for channel in range(3):
            colors[index, channel] = codes[site, COLOR + channel] * COLOR_STEPS[kind]
        _describe_neighbors(codes, kind, site, patch, coordinate, row)
        _describe_edges(codes, cells, kind, direction, centers[index], row)
        row[_OWN_DETAIL] = max(
            -2, min(2, get_direction_sign(direction) * codes[site, DETAIL + patch])
        )
        flags = kind == Quality.FULL.value, direction == 4, direction == 5, direction >> 1 == 1
        for offset, flag in enumerate(flags):
            row[_FLAGS + offset] = flag
    return keys[:count], centers, colors, inputs
