"""Local training: fits a tile's entries to a scout's samples and quantizes the change.

A delta lists only the patches that the scout observed, with only its own evidence.
"""

from typing import Final

import numpy as np

from tilemesh.model import patch_grid
from tilemesh.model.kernel import Bytes, Codes, Records, Shorts, compile_kernel
from tilemesh.model.layout import (
    CELL_COUNT,
    MAX_SITES,
    PATCH_COUNT,
    ROW_COUNT,
    divide_rounded,
    get_adjacent_patch,
)
from tilemesh.model.site_codes import (
    COLOR,
    COLOR_STEPS,
    COLUMN_COUNT,
    CONFIDENCE,
    CONFIDENCE_WEIGHTS,
    DELTA_KIND,
    DETAIL,
    DETAIL_STEPS,
    DISTANCE,
    DISTANCE_STEPS,
    MASK,
    dequantize_patch,
)
from tilemesh.protocol.geometry import CELL_OCCUPIED

_EDGE_MARGIN: Final = 32
_CROSSING_TOLERANCE: Final = 44


@compile_kernel
def _scatter_samples(patches: Records) -> tuple[Shorts, Bytes, Shorts]:
    distances, weights, colors = patch_grid.create_patch_grid()
    for index in range(len(patches)):
        sample = patches[index]
        site, patch = divmod(np.int64(sample["key"]), PATCH_COUNT)
        count = sum([int(weights[site, other] > 0) for other in range(PATCH_COUNT)])
        color = (
            np.int64(sample["luma"]) - 128,
            np.int64(sample["orange"]),
            np.int64(sample["green"]),
        )
        for channel in range(3):
            total = colors[site, channel] * count + color[channel]
            colors[site, channel] = divide_rounded(total, count + 1)
        distances[site, patch] = sample["distance"]
        weights[site, patch] = max(sample["weight"], 1)
    return distances, weights, colors


@compile_kernel
def _is_explained(distances: Shorts, weights: Bytes, sample: Records) -> bool:
    """Return whether a better observed patch passes close to the mean of `sample`."""
    site, patch = divmod(np.int64(sample["key"]), PATCH_COUNT)
    weight = np.int64(sample["weight"])
    u_step = int(sample["u"] > 127 - _EDGE_MARGIN) - int(sample["u"] < _EDGE_MARGIN)
    v_step = int(sample["v"] > 127 - _EDGE_MARGIN) - int(sample["v"] < _EDGE_MARGIN)
    for u, v in ((u_step, 0), (0, v_step)):
        other_site, other_patch = get_adjacent_patch(site, patch, u, v)
        is_level = abs(distances[other_site, other_patch] - sample["distance"]) < 64
        if is_level and weights[other_site, other_patch] > 2 * max(weight, 1):
            return True
    u, v = 128 * (patch >> 1) + sample["u"] - 128, 128 * (patch & 1) + sample["v"] - 128
    point = (np.int64(sample["distance"]), np.int64(u), np.int64(v))
    crossing = patch_grid.find_crossing_weight(distances, weights, site, point, _CROSSING_TOLERANCE)
    return bool(crossing > 2 * weight)


@compile_kernel
def fit_codes(patches: Records, base: Codes, base_kind: int, uses_prior: bool) -> Codes:
    """Return the dense codes of the delta that fits `patches`, starting from the view `base`."""
    distances, weights, colors = _scatter_samples(patches)
    for index in range(len(patches)):
        if _is_explained(distances, weights, patches[index]):
            site, patch = divmod(np.int64(patches[index]["key"]), PATCH_COUNT)
            weights[site, patch] = 0
    patch_grid.consolidate_layers(distances, weights, colors, base)
    patch_grid.limit_sites(weights, MAX_SITES)
    codes = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8)
    for site in patch_grid.list_sites(weights):
        mask = codes[site, MASK] = patch_grid.get_patch_mask(weights, site)
        count = sum([mask >> patch & 1 for patch in range(PATCH_COUNT)])
        weight = patch_grid.sum_weights(weights, site) // count
        codes[site, CONFIDENCE] = int(weight >= 3) + int(weight >= 12)
        evidence = CONFIDENCE_WEIGHTS[codes[site, CONFIDENCE]]
        for patch in range(PATCH_COUNT):
            if uses_prior and base_kind > 0 and base[site, MASK] >> patch & 1:
                prior = CONFIDENCE_WEIGHTS[base[site, CONFIDENCE]]
                total = prior * dequantize_patch(base, base_kind, site, patch)
                total += evidence * distances[site, patch]
                distances[site, patch] = divide_rounded(total, prior + evidence)
        mean, step = (
            patch_grid.average_patches(distances, weights, site),
            DISTANCE_STEPS[DELTA_KIND],
        )
        code = patch_grid.quantize_near_neighbors(codes, site, DISTANCE, mean, step)
        codes[site, DISTANCE] = code
        for patch in range(PATCH_COUNT):
            if weights[site, patch] > 0:
                codes[site, DETAIL + patch] = patch_grid.quantize_sparsely(
                    distances[site, patch] - code * step, DETAIL_STEPS[DELTA_KIND], DETAIL
                )
        for channel in range(3):
            codes[site, COLOR + channel] = patch_grid.quantize_near_neighbors(
                codes, site, COLOR + channel, colors[site, channel], COLOR_STEPS[DELTA_KIND]
            )
    return codes


@compile_kernel
def classify_cells(free_cells: Bytes, codes: Codes) -> Bytes:
    """Return the cell states of a delta."""
    cells = free_cells.copy()
    for site in np.flatnonzero(codes[:, MASK]):
        cells[site % CELL_COUNT] = CELL_OCCUPIED
    return cells
