"""Joins the scouts' verdicts with the mapped surface. Heights are in cells."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.verification.columns import MARGIN_PIXELS
from tilemesh.model.verification.layer import (
    LAYER_BIAS_CELLS,
    STOOPED_HEADROOM_M,
    UPRIGHT_HEADROOM_M,
    Verdict,
    mark_verified,
)
from tilemesh.viewer.raster_filters import list_window
from tilemesh.viewer.tile_geometry import TILE_CROSSINGS

CLAIM: Final = "Verified against bars of 20 mm and gaps of 0.15 m; that is no search for people"
_HEIGHT_TOLERANCE_M: Final = 0.2
"""Between a mapped floor and the surface that a verdict is about."""


@compile_kernel(nogil=True)
def limit_verdicts(verdicts: NDArray[np.uint8], margins: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Unverify the pixels near a drop, and those within their margin of an unverified one.

    This is the one rule of plans and routes. A drop within `MARGIN_PIXELS` contradicts a verdict.
    `margins` has, by column of tiles and layer, how many pixels each verdict may be misplaced.
    """
    limited, (column_count, row_count, layer_count) = verdicts.copy(), verdicts.shape
    for x, y in np.ndindex(column_count, row_count):
        tile_margins = margins[x // TILE_CROSSINGS[0], y // TILE_CROSSINGS[1]]
        for z in range(layer_count):
            if verdicts[x, y, z] == Verdict.DROP.value:
                _unverify_neighbors(limited, x, y, z)
            elif tile_margins[z] and _is_verified(verdicts[x, y, z]):
                limited[x, y, z] *= _is_inner(verdicts, x, y, z, tile_margins[z])
    return limited


@compile_inline_kernel
def _is_verified(verdict: int) -> bool:
    """`mark_verified` for one value."""
    return Verdict.FLAT.value <= verdict <= Verdict.LOW.value


@compile_inline_kernel
def _unverify_neighbors(verdicts: NDArray[np.uint8], x: int, y: int, z: int) -> None:
    for i in list_window(x, MARGIN_PIXELS, verdicts.shape[0]):
        for j in list_window(y, MARGIN_PIXELS, verdicts.shape[1]):
            for k in list_window(z, 1, verdicts.shape[2]):
                verdicts[i, j, k] *= not _is_verified(verdicts[i, j, k])


@compile_inline_kernel
def _is_inner(verdicts: NDArray[np.uint8], x: int, y: int, z: int, margin: int) -> bool:
    """Return whether all pixels within `margin` are verified. A slope changes its layer."""
    if min(x, y, verdicts.shape[0] - 1 - x, verdicts.shape[1] - 1 - y) < margin:
        return False
    for i in range(x - margin, x + margin + 1):
        for j in range(y - margin, y + margin + 1):
            is_verified = False
            for k in list_window(z, 1, verdicts.shape[2]):
                is_verified |= _is_verified(verdicts[i, j, k])
            if not is_verified:
                return False
    return True


def find_verdicts(
    verdicts: NDArray[np.uint8], floors: NDArray[np.floating], cell_m: float
) -> NDArray[np.uint8]:
    """Return the worst verdict at each of `floors`, whose first axes are x and y. NaN has none."""
    heights = (floors - LAYER_BIAS_CELLS).astype(np.float64).reshape(*floors.shape[:2], -1)
    tolerance = _HEIGHT_TOLERANCE_M / cell_m
    offsets = np.linspace(-tolerance, tolerance, 2 + int(2 * tolerance))
    return _find_worst_verdicts(verdicts, heights, offsets).reshape(floors.shape)


@compile_kernel(nogil=True)
def _find_worst_verdicts(
    verdicts: NDArray[np.uint8], heights: NDArray[np.float64], offsets: NDArray[np.float64]
) -> NDArray[np.uint8]:
    found = np.zeros(heights.shape, np.uint8)
    for x, y in np.ndindex(heights.shape[:2]):
        for z in range(heights.shape[2]):
            for index in range(0 if math.isnan(heights[x, y, z]) else len(offsets)):
                layer = min(max(int(heights[x, y, z] + offsets[index]), 0), verdicts.shape[2] - 1)
                found[x, y, z] = max(found[x, y, z], verdicts[x, y, layer])
    return found


def mark_verified_height(verdicts: NDArray[np.uint8], height_m: float) -> NDArray[np.bool_]:
    """Mark the verdicts that cover a person of `height_m`."""
    limit = Verdict.LOW if height_m <= STOOPED_HEADROOM_M else Verdict.UNEVEN
    return mark_verified(verdicts) & (verdicts <= limit.value) & (height_m <= UPRIGHT_HEADROOM_M)
