"""The mapped floor of a tile on which no scout has a verdict."""

from collections.abc import Sequence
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
_LEVEL_TOLERANCE_M: Final = 0.4
_OFF_LEVEL_WEIGHT: Final = 0.2


def weigh_heights(
    levels_m: Sequence[float], heights_m: NDArray[np.floating]
) -> NDArray[np.float64]:
    """Rubble and the tops of objects take longer to verify than a deck, and few routes use them."""
    offsets_m = np.abs(heights_m[:, None] - np.asarray(levels_m)).min(axis=1)
    return np.where(offsets_m < _LEVEL_TOLERANCE_M, 1, _OFF_LEVEL_WEIGHT)


def mark_open_floor(view: TileView) -> NDArray[np.bool_]:
    """Return a mask of `layer.SHAPE`. Floor needs a free cell above it, or the tile's top."""
    masks = view.codes.to_dense()[FIRST_LEVEL_SITE : FIRST_LEVEL_SITE + CELL_COUNT, MASK]
    is_free = np.ones(TILE_CELLS, np.bool_)
    is_free[..., :-_CLEARANCE_CELLS] = view.cells[..., _CLEARANCE_CELLS:] == CELL_FREE
    patches = (masks * is_free.ravel())[:, None] >> np.arange(PATCH_COUNT) & 1
    has_verdict = ndimage.maximum_filter(layer.unpack_values(view.verification) > 0, (1, 1, 3))
    return np.asarray(layer.convert_patches(patches > 0) & ~has_verdict)
