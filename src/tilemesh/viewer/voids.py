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
_MIN_WIDTH_M: Final = 1.5
"""Narrower space is the inside of a thick wall or parapet."""
_RAMP_WINDOW_CELLS: Final = 7
"""A ramp of up to 17% rises by at most one cell within this window, and a slab of 33% by two."""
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
    layer_counts = is_unseen.sum(axis=2) * is_occupied.any(axis=2)
    labels = ndimage.label(ndimage.binary_opening(layer_counts > 0, np.ones((2, 2), bool)))[0]
    is_exposed = (is_unseen & ndimage.binary_dilation(cells == CELL_FREE)).any(axis=2)
    width = max(2, round(_MIN_WIDTH_M / grid.cell_m))
    is_wide = ndimage.binary_opening(labels > 0, np.ones((width, width), bool))
    areas_m2, exposed_m2 = (
        np.bincount(labels.ravel(), is_counted.ravel()) * grid.cell_m**2
        for is_counted in (is_wide, is_exposed)
    )
    high_m2 = _measure_room_areas(labels, layer_counts, is_wide, grid.cell_m)
    is_void = ((areas_m2 >= _MIN_OPEN_AREA_M2) & (exposed_m2 > 0)) | (high_m2 >= MIN_SEALED_AREA_M2)
    return np.asarray(is_void[labels] & (labels > 0))


def _measure_room_areas(
    labels: NDArray[np.int32],
    layer_counts: NDArray[np.int_],
    is_wide: NDArray[np.bool_],
    cell_m: float,
) -> NDArray[np.float64]:
    """Return each label's area of at least `_MIN_SEALED_HEIGHT_M`, without that of a solid ramp.

    A ramp has the same area at each of `layer_counts`, so its low part predicts its high part.
    """
    highest = ndimage.maximum_filter(np.where(is_wide, layer_counts, 0), _RAMP_WINDOW_CELLS)
    lowest = ndimage.minimum_filter(
        np.where(is_wide, layer_counts, highest.max()), _RAMP_WINDOW_CELLS
    )
    first_high = math.ceil(_MIN_SEALED_HEIGHT_M / cell_m)
    areas_m2, gentle_m2 = np.zeros((2, labels.max() + 1, max(layer_counts.max(), first_high) + 1))
    np.add.at(areas_m2, (labels, layer_counts), is_wide * cell_m**2)
    np.add.at(gentle_m2, (labels, layer_counts), (is_wide & (highest - lowest <= 1)) * cell_m**2)
    ramp_m2 = gentle_m2[:, 1:first_high].min(axis=1, keepdims=True) if first_high > 1 else 0
    return np.asarray(np.maximum(areas_m2[:, first_high:] - ramp_m2, 0).sum(axis=1))
