"""Joins the scouts' verdicts with the mapped surface. Heights are in cells."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.kernel import as_int
from tilemesh.model.verification.columns import MARGIN_PIXELS, MAX_STEP_M
from tilemesh.model.verification.layer import (
    LAYER_BIAS_CELLS,
    STOOPED_HEADROOM_M,
    UPRIGHT_HEADROOM_M,
    Verdict,
    mark_verified,
)
from tilemesh.viewer.raster_filters import list_window
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, FLOOR, IS_UNDERSIDE, TILE_CROSSINGS

CLAIM: Final = "Verified against bars of 20 mm and gaps of 0.15 m; that is no search for people"
_HEIGHT_TOLERANCE_M: Final = 0.2
"""Between a mapped floor and the surface that a verdict is about."""
_DEBRIS_HEIGHTS_M: Final = (0.15, STOOPED_HEADROOM_M - 0.3)
"""A surface this far above a verified one contradicts its verdict."""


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
                _unverify_neighbors(limited, x, y, z, MARGIN_PIXELS)
            elif tile_margins[z] and _is_verified(verdicts[x, y, z]):
                limited[x, y, z] *= _is_inner(verdicts, x, y, z, tile_margins[z])
    return limited


@compile_kernel(nogil=True)
def unverify_buried_floor(
    verdicts: NDArray[np.uint8], crossings: NDArray[np.uint8], cell_m: float
) -> None:
    """Unverify each floor that has mapped surface in a person's space, and the pixels beside it.

    No ray passes through buried floor, so it stays in the map, and keeps its verdict.
    """
    buried = []
    for x, y, z in np.ndindex(verdicts.shape):
        radius = int(verdicts[x, y, z] != Verdict.UNEVEN.value)  # Flat floor has no step beside it.
        if _is_verified(as_int(verdicts[x, y, z])) and _is_buried(
            crossings, x, y, z, radius, cell_m
        ):
            buried.append((x, y, z))
    for x, y, z in buried:
        _unverify_neighbors(verdicts, x, y, z, 1)


@compile_inline_kernel
def _find_top(line: NDArray[np.uint8], low: float, high: float) -> float:
    """Return the lowest surface that faces up between `low` and `high`, or NaN."""
    for z in range(max(int(low), 0), min(int(high) + 1, len(line))):
        top = z + (line[z, FLOOR] - 1) / CROSSING_STEPS
        if line[z, FLOOR] and not line[z, IS_UNDERSIDE] and low <= top <= high:
            return float(top)
    return math.nan


@compile_inline_kernel
def _is_buried(
    crossings: NDArray[np.uint8], x: int, y: int, z: int, radius: int, cell_m: float
) -> bool:
    """Return whether debris lies within `radius` of the lowest floor that layer `z` can mean."""
    low, tolerance = z + LAYER_BIAS_CELLS, _HEIGHT_TOLERANCE_M / cell_m
    floor = _find_top(crossings[x, y], low - tolerance, low + 1 + tolerance)
    if math.isnan(floor):
        return False
    low, high = floor + _DEBRIS_HEIGHTS_M[0] / cell_m, floor + _DEBRIS_HEIGHTS_M[1] / cell_m
    is_found = False
    for i in list_window(x, radius, crossings.shape[0]):
        for j in list_window(y, radius, crossings.shape[1]):
            is_found |= not math.isnan(
                _find_top(
                    crossings[i, j], low, high if (i, j) == (x, y) else floor + MAX_STEP_M / cell_m
                )
            )
    return is_found


@compile_inline_kernel
def _is_verified(verdict: int) -> bool:
    """`mark_verified` for one value."""
    return Verdict.FLAT.value <= verdict <= Verdict.LOW.value


@compile_inline_kernel
def _unverify_neighbors(verdicts: NDArray[np.uint8], x: int, y: int, z: int, radius: int) -> None:
    for i in list_window(x, radius, verdicts.shape[0]):
        for j in list_window(y, radius, verdicts.shape[1]):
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
    heights = floors.astype(np.float64).reshape(*floors.shape[:2], -1)
    return _find_all_verdicts(verdicts, heights, float(cell_m)).reshape(floors.shape)


@compile_kernel(nogil=True)
def _find_all_verdicts(
    verdicts: NDArray[np.uint8], heights: NDArray[np.float64], cell_m: float
) -> NDArray[np.uint8]:
    found = np.zeros(heights.shape, np.uint8)
    for x, y in np.ndindex(heights.shape[:2]):
        for z in range(heights.shape[2]):
            if not math.isnan(heights[x, y, z]):
                found[x, y, z] = find_verdict(verdicts, x, y, heights[x, y, z], cell_m)
    return found


@compile_inline_kernel
def find_verdict(verdicts: NDArray[np.uint8], x: int, y: int, floor: float, cell_m: float) -> int:
    """Return the worst verdict of the pixel (x, y) that can be about a surface at `floor`."""
    found, last = 0, verdicts.shape[2] - 1
    height, tolerance = floor - LAYER_BIAS_CELLS, _HEIGHT_TOLERANCE_M / cell_m
    for z in range(
        min(max(int(height - tolerance), 0), last), min(max(int(height + tolerance), 0), last) + 1
    ):
        found = max(found, as_int(verdicts[x, y, z]))
    return found


def mark_verified_height(verdicts: NDArray[np.uint8], height_m: float) -> NDArray[np.bool_]:
    """Mark the verdicts that cover a person of `height_m`."""
    limit = Verdict.LOW if height_m <= STOOPED_HEADROOM_M else Verdict.UNEVEN
    return mark_verified(verdicts) & (verdicts <= limit.value) & (height_m <= UPRIGHT_HEADROOM_M)
