"""Finds the unseen space between a floor and a mapped surface above it, such as a fallen slab.

From above, such a void looks like a solid block, but a person may be in it.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.volume import Volume

MIN_SEALED_AREA_M2: Final = 30.0
"""Unknown space of this size within a building is no vehicle or solid stair."""
_MIN_OPEN_AREA_M2: Final = 12.0
"""Cars and heaps of rubble are smaller, and their mapped sides have gaps."""
_MIN_SEALED_HEIGHT_M: Final = 1.5
"""Lower space that is closed on all sides is a dock or a platform."""
_SLAB_M: Final = 0.5


def mark_covered_voids(volume: Volume, floor: Floor) -> NDArray[np.bool_]:
    """Mark the columns of cells of each void that adjoins free space, or has a room's size."""
    grid = volume.grid
    first, stop = (
        max(math.ceil((z_m - grid.origin[2]) / grid.cell_m - 1e-6), 0)
        for z_m in (floor.level_m + _SLAB_M / 2, floor.top_m - _SLAB_M)
    )
    cells = volume.cells[:, :, first:stop]
    is_occupied = cells == CELL_OCCUPIED
    is_unseen = (cells == CELL_UNKNOWN) & ~np.logical_or.accumulate(is_occupied, axis=2)
    heights_m = is_unseen.sum(axis=2) * is_occupied.any(axis=2) * grid.cell_m
    labels = ndimage.label(ndimage.binary_opening(heights_m > 0, np.ones((2, 2), bool)))[0]
    is_exposed = (is_unseen & ndimage.binary_dilation(cells == CELL_FREE)).any(axis=2)
    areas_m2, exposed_m2, high_m2 = (
        np.bincount(labels.ravel(), is_counted.ravel()) * grid.cell_m**2
        for is_counted in (labels > 0, is_exposed, heights_m >= _MIN_SEALED_HEIGHT_M)
    )
    is_void = ((areas_m2 >= _MIN_OPEN_AREA_M2) & (exposed_m2 > 0)) | (high_m2 >= MIN_SEALED_AREA_M2)
    return np.asarray(is_void[labels] & (labels > 0))
