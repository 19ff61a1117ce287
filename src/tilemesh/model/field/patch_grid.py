"""Integer operations on a tile's dense patches, shared by local training and by views.

`distances` and `weights` have the shape (row, patch) and `colors` (row, 3). A patch exists where
its weight is positive.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_UNITS,
    MAX_DISTANCE,
    MAX_WEIGHT,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    ROW_COUNT,
    SITE_COUNT,
    U_DOWN,
    V_DOWN,
    V_UP,
    clamp,
    divide_rounded,
)
from tilemesh.model.field.site_codes import (
    CODE_MAXIMUMS,
    COLOR,
    DETAIL,
    DETAIL_STEPS,
    DISTANCE,
    DISTANCE_STEPS,
    MASK,
    QUANTIZER_STEPS,
)
from tilemesh.model.kernel import Bytes, Codes, Shorts, as_int

_MAX_LAYER_DISTANCE: Final = 176
"""A patch may belong to any layer whose origin is within this distance."""
_SAME_SURFACE_DISTANCE: Final = 100
_ANCHOR_SUPPORT: Final = 200


@compile_kernel
def create_patch_grid() -> tuple[Shorts, Bytes, Shorts]:
    return (
        np.zeros((ROW_COUNT, PATCH_COUNT), np.int16),
        np.zeros((ROW_COUNT, PATCH_COUNT), np.uint8),
        np.zeros((ROW_COUNT, 3), np.int16),
    )


@compile_kernel
def get_weight_words(weights: Bytes) -> NDArray[np.uint32]:
    """Return a view of `weights` with one word per site, which is zero if it has no patch."""
    return weights.reshape(-1).view(np.uint32)


@compile_kernel
def sum_weights(weights: Bytes, site: int) -> int:
    total = 0
    for patch in range(PATCH_COUNT):
        total += as_int(weights[site, patch])
    return total


@compile_kernel
def get_patch_mask(weights: Bytes, site: int) -> int:
    mask = 0
    for patch in range(PATCH_COUNT):
        mask |= as_int(weights[site, patch] > 0) << patch
    return mask


@compile_kernel
def average_patches(distances: Shorts, weights: Bytes, site: int) -> int:
    """Return the mean distance of a site's patches."""
    total = count = as_int(0)
    for patch in range(PATCH_COUNT):
        if weights[site, patch] > 0:
            total += distances[site, patch]
            count += 1
    return clamp(divide_rounded(total, count), as_int(MAX_DISTANCE))


@compile_kernel
def _measure_support(weights: Bytes, anchors: Codes, site: int) -> int:
    """Return how strongly a site and its lateral neighbours attract patches to their layer."""
    support = 2 * sum_weights(weights, site) + 10 * _ANCHOR_SUPPORT * (anchors[site, MASK] != 0)
    for step in range(U_DOWN, V_UP + 1):
        neighbor = as_int(NEIGHBORS[site, step])
        support += sum_weights(weights, neighbor) + _ANCHOR_SUPPORT * (anchors[neighbor, MASK] != 0)
    return as_int(support)


@compile_kernel
def consolidate_layers(distances: Shorts, weights: Bytes, colors: Shorts, anchors: Codes) -> None:
    """Join the two layers into which noise splits a surface near a cell face.

    The layer that `anchors` (a view's codes) uses wins, else the one with more evidence.
    """
    weight_words = get_weight_words(weights)
    for site in range(SITE_COUNT):
        if weight_words[site] == 0:
            continue
        for patch in range(PATCH_COUNT):
            if weights[site, patch] == 0:
                continue
            distance, weight = as_int(distances[site, patch]), as_int(weights[site, patch])
            target = as_int(NEIGHBORS[site, AXIS_UP if distance > 0 else AXIS_DOWN])
            moved = distance - CELL_UNITS if distance > 0 else distance + CELL_UNITS
            other, other_weight = as_int(distances[target, patch]), as_int(weights[target, patch])
            if target == NO_SITE or (other_weight and abs(moved - other) > _SAME_SURFACE_DISTANCE):
                continue
            mean = divide_rounded(moved * weight + other * other_weight, weight + other_weight)
            if abs(mean) > _MAX_LAYER_DISTANCE:
                continue
            can_stay = abs(mean + distance - moved) <= _MAX_LAYER_DISTANCE
            support = _measure_support(weights, anchors, site)
            if can_stay and support > _measure_support(weights, anchors, target):
                continue
            for channel in range(3 if sum_weights(weights, target) == 0 else 0):
                colors[target, channel] = colors[site, channel]
            distances[target, patch] = mean
            weights[target, patch] = min(weight + other_weight, MAX_WEIGHT)
            weights[site, patch] = 0


@compile_kernel
def _quantize_near_neighbors(codes: Codes, kind: int, site: int, column: int, value: int) -> int:
    """Quantize `value`, repeating a preceding neighbour's code if it is within 3/4 of a step.

    Without this hysteresis, noise on a flat surface near a quantizer threshold costs a bit a site.
    """
    step = QUANTIZER_STEPS[kind, column]
    best, best_error = clamp(divide_rounded(value, step), CODE_MAXIMUMS[column]), 3 * step // 4 + 1
    for side in (U_DOWN, V_DOWN):
        neighbor = NEIGHBORS[site, side]
        error = abs(codes[neighbor, column] * step - value)
        if codes[neighbor, MASK] and error < best_error:
            best, best_error = as_int(codes[neighbor, column]), error
    return best


@compile_kernel
def quantize_distance(codes: Codes, kind: int, distances: Shorts, weights: Bytes, site: int) -> int:
    mean = average_patches(distances, weights, site)
    return _quantize_near_neighbors(codes, kind, site, as_int(DISTANCE), mean)


@compile_kernel
def quantize_site(
    codes: Codes, kind: int, distances: Shorts, colors: Shorts, site: int, distance_code: int
) -> None:
    """Fill the row of a site whose mask is set. Detail has a dead zone of 3/4 of a step."""
    codes[site, DISTANCE] = distance_code
    step = DETAIL_STEPS[kind]
    for patch in range(PATCH_COUNT):
        if codes[site, MASK] >> patch & 1:
            detail = distances[site, patch] - distance_code * DISTANCE_STEPS[kind]
            magnitude = min((4 * abs(detail) + step) // (4 * step), CODE_MAXIMUMS[DETAIL])
            codes[site, DETAIL + patch] = magnitude if detail > 0 else -magnitude
    for channel in range(3 if QUANTIZER_STEPS[kind, COLOR] > 0 else 0):
        column, value = COLOR + channel, as_int(colors[site, channel])
        codes[site, column] = _quantize_near_neighbors(codes, kind, site, column, value)
