"""Finds the cells in which level surface has risen or sunk between two views of a tile.

The code of unchanged surface can differ by one step between two views, and by two between GEOMETRY
views, whose codes follow their neighbours'. So a move of 0.1 m shows only between FULL views, and
otherwise one of 0.15 to 0.3 m.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.field.layout import CELL_UNITS, FIRST_LEVEL_SITE, PATCH_COUNT, SITE_COUNT
from tilemesh.model.field.site_codes import DETAIL, DISTANCE, DISTANCE_STEPS, MASK, QUANTIZER_STEPS
from tilemesh.model.field.views import TileView
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.messages import Quality

_MIN_PATCH_COUNT: Final = 3


def _compute_heights(view: TileView) -> NDArray[np.float64]:
    """Return them by (direction, x, y, z, patch), in distance units; infinite without surface."""
    codes = view.codes.to_dense()[FIRST_LEVEL_SITE:SITE_COUNT] * QUANTIZER_STEPS[view.quality]
    distances = codes[:, DISTANCE, None] + codes[:, DETAIL : DETAIL + PATCH_COUNT]
    heights = np.where(codes[:, MASK, None] >> np.arange(PATCH_COUNT) & 1, distances, np.inf)
    layers = np.arange(TILE_CELLS[2])[:, None]
    return np.asarray(heights.reshape(2, *TILE_CELLS, PATCH_COUNT) + CELL_UNITS * layers)


def mark_moved_cells(view: TileView, previous: TileView) -> NDArray[np.bool_]:
    """Mark the cells of `previous` whose surface is in `view` at another height, within a cell."""
    if view.codes == previous.codes or Quality.EVIDENCE in (view.quality, previous.quality):
        return np.zeros(TILE_CELLS, np.bool_)
    heights, old_heights = _compute_heights(view), _compute_heights(previous)
    with np.errstate(invalid="ignore"):
        gaps = np.abs(old_heights[:, :, :, :, None] - heights[:, :, :, None])
    shifts = np.fmin.reduce(gaps, axis=4)
    min_shift = DISTANCE_STEPS[view.quality] + DISTANCE_STEPS[previous.quality]
    min_shift += view.quality == previous.quality == Quality.GEOMETRY
    is_moved = (shifts >= min_shift) & (shifts < CELL_UNITS)
    return np.asarray((is_moved.sum(axis=-1) >= _MIN_PATCH_COUNT).any(axis=0))
