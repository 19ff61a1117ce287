"""Local training: fits a tile's entries to a scout's samples and quantizes the result.

Each entry minimizes the weighted squared error to the samples plus, if the merge rule asks for it,
a prior that holds it at the base's value. Entries are independent, so the minimum has a closed
form. A delta lists only the patches that the scout observed, with only its own evidence.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field import patch_grid
from tilemesh.model.field.bit_budget import limit_precision
from tilemesh.model.field.layout import (
    BIT_COUNTS,
    CELL_COUNT,
    PATCH_COUNT,
    ROW_COUNT,
    SITE_COUNT,
    divide_rounded,
)
from tilemesh.model.field.site_codes import (
    BASE_WEIGHT,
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
from tilemesh.model.kernel import Bytes, Codes, Records, Shorts, as_int
from tilemesh.protocol.geometry import CELL_OCCUPIED

_CONFIDENCE_THRESHOLDS: Final = (3, 12)


@compile_kernel
def _scatter_samples(patches: Records) -> tuple[Shorts, Bytes, Shorts]:
    distances, weights, colors = patch_grid.create_patch_grid()
    for index in range(len(patches)):
        sample = patches[index]
        site, patch = divmod(as_int(sample["key"]), PATCH_COUNT)
        count = as_int(BIT_COUNTS[patch_grid.get_patch_mask(weights, site)])
        color = as_int(sample["luma"]) - 128, as_int(sample["orange"]), as_int(sample["green"])
        for channel in range(3):
            total = colors[site, channel] * count + color[channel]
            colors[site, channel] = divide_rounded(total, count + 1)
        distances[site, patch] = sample["distance"]
        weights[site, patch] = max(sample["weight"], 1)
    return distances, weights, colors


@compile_kernel
def fit_codes(
    patches: Records, free_cells: Bytes, base: Codes, base_kind: int, uses_prior: bool
) -> tuple[Codes, Bytes]:
    """Return the dense codes and the cell states of the delta from the view `base`."""
    distances, weights, colors = _scatter_samples(patches)
    patch_grid.consolidate_layers(distances, weights, colors, base)
    codes, cells = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8), free_cells.copy()
    kind = as_int(DELTA_KIND)
    for site in range(SITE_COUNT):
        mask = codes[site, MASK] = patch_grid.get_patch_mask(weights, site)
        if mask == 0:
            continue
        cells[site % CELL_COUNT] = CELL_OCCUPIED
        weight = patch_grid.sum_weights(weights, site) // BIT_COUNTS[mask]
        for threshold in _CONFIDENCE_THRESHOLDS:
            codes[site, CONFIDENCE] += weight >= threshold
        evidence = CONFIDENCE_WEIGHTS[codes[site, CONFIDENCE]]
        held_mask = base[site, MASK] if DISTANCE_STEPS[base_kind] > 0 else 0
        for patch in range(PATCH_COUNT):
            if uses_prior and held_mask >> patch & 1:
                total = BASE_WEIGHT * dequantize_patch(base, base_kind, site, patch)
                total += evidence * distances[site, patch]
                distances[site, patch] = divide_rounded(total, BASE_WEIGHT + evidence)
            distances[site, patch] -= base[site, DETAIL + patch] * DETAIL_STEPS[base_kind]
        code = patch_grid.quantize_distance(codes, kind, distances, weights, site)
        if held_mask != 0:
            held, step = base[site, DISTANCE] * DISTANCE_STEPS[base_kind], DISTANCE_STEPS[kind]
            if 4 * abs(patch_grid.average_patches(distances, weights, site) - held) <= 3 * step:
                code = held // step
        patch_grid.quantize_site(codes, kind, distances, colors, site, code)
    limit_precision(codes, kind)
    return codes, cells
