"""Integer operations on a tile's dense patches, shared by local training and by views.

`distances` and `weights` have the shape (row, patch) and `colors` (row, 3). A patch exists where
its weight is positive.
"""

from typing import Final

import numpy as np

from tilemesh.model.kernel import Bytes, Codes, Shorts, compile_kernel
from tilemesh.model.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    CELL_UNITS,
    DIRECTION_COUNT,
    MAX_DISTANCE,
    MAX_WEIGHT,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    ROW_COUNT,
    SITE_COUNT,
    SURFACE_BIAS,
    U_DOWN,
    V_DOWN,
    V_UP,
    clamp,
    divide_rounded,
    get_direction_sign,
)
from tilemesh.model.site_codes import CODE_MAXIMUMS, MASK

_MOVABLE_DISTANCE: Final = 80
"""A patch farther than this from its site's origin may move to the adjacent layer."""
_SAME_SURFACE_DISTANCE: Final = 100


@compile_kernel
def sum_weights(weights: Bytes, site: int) -> int:
    return int(np.int64(weights[site, 0]) + weights[site, 1] + weights[site, 2] + weights[site, 3])


@compile_kernel
def list_sites(weights: Bytes) -> Shorts:
    sites = np.empty(SITE_COUNT, np.int16)
    count = 0
    for site in range(SITE_COUNT):
        sites[count] = site
        count += sum_weights(weights, site) > 0
    return sites[:count]


@compile_kernel
def _measure_support(weights: Bytes, anchors: Codes, site: int) -> int:
    """Return how strongly a site and its lateral neighbours attract patches to their layer."""
    support = 2 * sum_weights(weights, site) + (2000 if anchors[site, MASK] else 0)
    for step in range(U_DOWN, V_UP + 1):
        neighbor = NEIGHBORS[site, step]
        support += sum_weights(weights, neighbor) + (200 if anchors[neighbor, MASK] else 0)
    return support


@compile_kernel
def consolidate_layers(distances: Shorts, weights: Bytes, colors: Shorts, anchors: Codes) -> None:
    """Join the two layers into which noise splits a surface near a cell face.

    The layer that `anchors` (a view's codes) uses wins, else the one with more evidence.
    """
    for site in list_sites(weights):
        for patch in range(PATCH_COUNT):
            distance, weight = np.int64(distances[site, patch]), np.int64(weights[site, patch])
            target = NEIGHBORS[site, AXIS_UP if distance > 0 else AXIS_DOWN]
            if weight == 0 or target == NO_SITE:
                continue
            moved = distance - CELL_UNITS if distance > 0 else distance + CELL_UNITS
            other, other_weight = np.int64(distances[target, patch]), weights[target, patch]
            if other_weight > 0 and abs(moved - other) > _SAME_SURFACE_DISTANCE:
                continue
            mean = divide_rounded(moved * weight + other * other_weight, weight + other_weight)
            if abs(mean) > CELL_UNITS - _MOVABLE_DISTANCE:
                continue
            stays = _measure_support(weights, anchors, site)
            mean_here = mean + distance - moved
            can_stay = abs(mean_here) <= CELL_UNITS - _MOVABLE_DISTANCE
            if can_stay and stays > _measure_support(weights, anchors, target):
                continue
            if sum_weights(weights, target) == 0:
                colors[target] = colors[site]
            distances[target, patch] = mean
            weights[target, patch] = min(weight + other_weight, MAX_WEIGHT)
            weights[site, patch] = 0


@compile_kernel
def find_crossing_weight(
    distances: Shorts, weights: Bytes, site: int, point: tuple[int, int, int], tolerance: int
) -> int:
    """Return the largest weight of a perpendicular patch within `tolerance` of `point`.

    `point` is (distance, u, v) in `site`, with u and v from the cell's centre.
    """
    direction, cell = divmod(np.int64(site), CELL_COUNT)
    along = point[0] + get_direction_sign(direction) * SURFACE_BIAS
    largest = 0
    for other in range(DIRECTION_COUNT):
        turn = ((other >> 1) - (direction >> 1)) % 3
        if turn == 0:
            continue
        u, v = (point[2], along) if turn == 1 else (along, point[1])
        patch = 2 * int(u >= 0) + int(v >= 0)
        distance = point[turn] - get_direction_sign(other) * SURFACE_BIAS
        other_site = other * CELL_COUNT + cell
        for _ in range(2):
            if abs(distances[other_site, patch] - distance) <= tolerance:
                largest = max(largest, np.int64(weights[other_site, patch]))
            other_site = NEIGHBORS[other_site, AXIS_UP if distance > 0 else AXIS_DOWN]
            distance += -CELL_UNITS if distance > 0 else CELL_UNITS
    return largest


@compile_kernel
def average_patches(distances: Shorts, weights: Bytes, site: int) -> int:
    """Return the mean distance of a site's patches."""
    total = count = 0
    for patch in range(PATCH_COUNT):
        if weights[site, patch] > 0:
            total += distances[site, patch]
            count += 1
    return clamp(divide_rounded(total, count), MAX_DISTANCE)


@compile_kernel
def get_patch_mask(weights: Bytes, site: int) -> int:
    mask = 0
    for patch in range(PATCH_COUNT):
        mask |= int(weights[site, patch] > 0) << patch
    return mask


@compile_kernel
def quantize_near_neighbors(codes: Codes, site: int, column: int, value: int, step: int) -> int:
    """Quantize `value`, repeating a preceding neighbour's code if it is within 3/4 of a step.

    Without this hysteresis, noise on a flat surface near a quantizer threshold costs a bit a site.
    """
    best = clamp(divide_rounded(value, step), CODE_MAXIMUMS[column])
    best_error = 3 * step // 4 + 1
    for side in (U_DOWN, V_DOWN):
        neighbor = NEIGHBORS[site, side]
        error = abs(codes[neighbor, column] * step - value)
        if codes[neighbor, MASK] and error < best_error:
            best, best_error = codes[neighbor, column], error
    return best


@compile_kernel
def quantize_sparsely(value: int, step: int, column: int) -> int:
    """Quantize `value` with a dead zone of 3/4 of a step."""
    magnitude = min((4 * abs(value) + step) // (4 * step), CODE_MAXIMUMS[column])
    return int(magnitude if value > 0 else -magnitude)


@compile_kernel
def create_patch_grid() -> tuple[Shorts, Bytes, Shorts]:
    return (
        np.zeros((ROW_COUNT, PATCH_COUNT), np.int16),
        np.zeros((ROW_COUNT, PATCH_COUNT), np.uint8),
        np.zeros((ROW_COUNT, 3), np.int16),
    )


@compile_kernel
def limit_sites(weights: Bytes, max_sites: int) -> None:
    """Remove the least observed sites beyond `max_sites`; ties keep the lower index."""
    sites = list_sites(weights)
    if len(sites) > max_sites:
        ranks = np.array([site - sum_weights(weights, site) * ROW_COUNT for site in sites])
        for index in np.argsort(ranks)[max_sites:]:
            weights[sites[index]] = 0
