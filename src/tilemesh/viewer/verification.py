"""Joins the scouts' verdicts with the mapped surface. Heights are in cells."""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.verification.columns import MARGIN_PIXELS
from tilemesh.model.verification.layer import (
    LAYER_BIAS_CELLS,
    STOOPED_HEADROOM_M,
    UPRIGHT_HEADROOM_M,
    Verdict,
    mark_verified,
)

CLAIM: Final = "Verified against bars of 20 mm and gaps of 0.15 m; that is no search for people"
_SIDE: Final = 2 * MARGIN_PIXELS + 1
_HEIGHT_TOLERANCE_M: Final = 0.2
"""Between a mapped floor and the surface that a verdict is about."""


def limit_verdicts(verdicts: NDArray[np.uint8], margins: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Unverify the pixels near a drop, and those within their margin of an unverified one.

    This is the one rule of plans and routes. A drop within `MARGIN_PIXELS` contradicts a verdict.
    `margins` has, in the shape of `verdicts`, how many pixels each verdict may be misplaced.
    """
    is_verified = mark_verified(verdicts)
    is_doubtful = ndimage.maximum_filter(verdicts == Verdict.DROP, (_SIDE, _SIDE, 3))
    for margin in np.unique(margins[is_verified & (margins > 0)]).tolist():
        size = 2 * margin + 1
        is_near = ndimage.maximum_filter(is_verified, (1, 1, 3))  # A slope changes its layer.
        is_inner = ndimage.minimum_filter(is_near, (size, size, 1), mode="constant")
        is_doubtful |= (margins == margin) & ~is_inner
    return np.where(is_verified & is_doubtful, 0, verdicts).astype(np.uint8)


def find_verdicts(
    verdicts: NDArray[np.uint8], floors: NDArray[np.floating], cell_m: float
) -> NDArray[np.uint8]:
    """Return the worst verdict at each of `floors`, whose first axes are x and y. NaN has none."""
    x, y, *_ = np.ix_(*map(np.arange, floors.shape))
    heights, tolerance = np.nan_to_num(floors) - LAYER_BIAS_CELLS, _HEIGHT_TOLERANCE_M / cell_m
    found = np.zeros(floors.shape, np.uint8)
    for offset in np.linspace(-tolerance, tolerance, 2 + int(2 * tolerance)):
        layers = np.floor(heights + offset).astype(int).clip(0, verdicts.shape[2] - 1)
        np.maximum(found, verdicts[x, y, layers], out=found)
    found[np.isnan(floors)] = Verdict.UNVERIFIED
    return found


def mark_verified_height(verdicts: NDArray[np.uint8], height_m: float) -> NDArray[np.bool_]:
    """Mark the verdicts that cover a person of `height_m`."""
    limits_m = np.where(verdicts == Verdict.LOW, STOOPED_HEADROOM_M, UPRIGHT_HEADROOM_M)
    return mark_verified(verdicts) & (height_m <= limits_m)
