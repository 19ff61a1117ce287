"""The mapped floor of a tile on which no scout has a verdict."""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.layout import CELL_COUNT, FIRST_LEVEL_SITE, PATCH_COUNT
from tilemesh.model.field.site_codes import MASK
from tilemesh.model.field.views import TileView
from tilemesh.model.verification import layer
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS

OPERATIONS: Final = 40 * layer.VERDICT_COUNT
_CLEARANCE_CELLS: Final = 2


def mark_open_floor(view: TileView) -> NDArray[np.bool_]:
    """Return a mask of `layer.SHAPE`. Floor needs a free cell above it, or the tile's top."""
    masks = view.codes.to_dense()[FIRST_LEVEL_SITE : FIRST_LEVEL_SITE + CELL_COUNT, MASK]
    is_free = np.ones(TILE_CELLS, np.bool_)
    is_free[..., :-_CLEARANCE_CELLS] = view.cells[..., _CLEARANCE_CELLS:] == CELL_FREE
    patches = (masks * is_free.ravel())[:, None] >> np.arange(PATCH_COUNT) & 1
    has_verdict = ndimage.maximum_filter(layer.unpack_values(view.verification) > 0, (1, 1, 3))
    return np.asarray(layer.convert_patches(patches > 0) & ~has_verdict)
