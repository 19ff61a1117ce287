"""Finds the buffered floor that may be an open grid of bars, seen from afar.

At a flat angle, the bars hide the gaps, but some rays end on their sides, below the surface. So
drops are scattered over a grid, while those of a hole or an edge lie to one side of sound floor.
"""

import itertools
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.sampling.plane_crossings import build_level_volume, locate_level_patches
from tilemesh.model.sampling.ray_votes import FLAT_VIEW_SCORE

_SEARCH_OPERATIONS: Final = 600_000
_RADIUS_COLUMNS: Final = 3
_QUADRANT: Final = np.pad(
    np.ones((_RADIUS_COLUMNS, _RADIUS_COLUMNS + 1, 3), np.bool_),
    ((0, _RADIUS_COLUMNS + 1), (0, _RADIUS_COLUMNS), (0, 0)),
)
"""Its four rotations cover the columns around the central one, three planes thick."""
_QUADRANT_COUNT: Final = 4
_SIDE_WEIGHTS: Final = (1, 1, 0, 0, 0)
_MARGIN_SHAPE: Final = (5, 5, 1)
_NEAR_SAMPLE_COUNT: Final = 16
"""A patch with this many samples has been seen from nearby, where rays pass between bars."""


def find_doubtful_patches(
    patches: Records, mapped: Records, charge_operations: ChargeOperations
) -> NDArray[np.intp]:
    """Return the indices of the sparsely seen `patches` at floor with drops in all quadrants."""
    indices, *columns = locate_level_patches(patches)
    is_drop = patches["drop_score"][indices] > FLAT_VIEW_SCORE
    if np.count_nonzero(is_drop) < _QUADRANT_COUNT:
        return indices[:0]
    charge_operations(_SEARCH_OPERATIONS)
    has_drop = build_level_volume(patches[indices[is_drop]])
    is_floor = ndimage.maximum_filter1d(build_level_volume(patches) | build_level_volume(mapped), 3)
    for axis, step in itertools.product((0, 1), (-1, 1)):  # A drop at an edge has an open side.
        has_drop &= ndimage.correlate1d(
            is_floor, _SIDE_WEIGHTS[::step], axis, np.uint8, "constant", cval=1
        ).astype(np.bool_)
    for turn_count in range(_QUADRANT_COUNT):
        is_floor &= ndimage.binary_dilation(has_drop, np.rot90(_QUADRANT, turn_count))
    is_doubtful = ndimage.maximum_filter(is_floor, _MARGIN_SHAPE)[*columns]
    return np.asarray(
        indices[is_doubtful & (patches["sample_count"][indices] < _NEAR_SAMPLE_COUNT)]
    )
