"""The small holes that a scout has looked into, so that no concurrent, older delta closes them.

Such a hole holds no free cell, and a base without its floor has nothing to retract.
"""

from typing import Final

import numpy as np

from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    FIRST_LEVEL_SITE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
)
from tilemesh.model.field.site_codes import BLANK_CODES, FULL_MASK, MASK, SiteCodes
from tilemesh.model.field.small_holes import SITE_OPERATIONS, find_closed_holes
from tilemesh.model.kernel import ChargeOperations, Codes, Integers
from tilemesh.protocol.geometry import CELL_UNKNOWN

LEVEL_KEYS: Final = np.arange(FIRST_LEVEL_SITE * PATCH_COUNT, NO_SITE * PATCH_COUNT)


def select_hole_keys(
    keys: Integers, base: SiteCodes, delta: SiteCodes, charge_operations: ChargeOperations
) -> Integers:
    """Return those of the level `keys` in whose cells `base` and `delta` leave a small hole."""
    if len(keys) == 0:
        return keys
    cover, sites = BLANK_CODES.to_dense(), keys // PATCH_COUNT
    cover[sites, MASK] = FULL_MASK
    charge_operations(SITE_OPERATIONS * len(np.unique(sites)) + 100 * CELL_COUNT)
    cells = np.where(delta.cells == CELL_UNKNOWN, base.cells, delta.cells)
    cells.flags.writeable = False  # As a view's cells are, so that one compiled kernel serves both.
    hole_cells = find_closed_holes(cover, _join_masks(base, delta), cells)
    return keys.compress(np.isin(sites % CELL_COUNT, hole_cells))


def list_cover_keys(keys: Integers, base: SiteCodes, delta: SiteCodes) -> Integers:
    """Return the keys of both faces of a slab, in any near layer, that would cover `keys`."""
    faces = FIRST_LEVEL_SITE + keys[:, None] // PATCH_COUNT % CELL_COUNT + (0, CELL_COUNT)
    sites = np.hstack([faces, NEIGHBORS[faces, AXIS_DOWN], NEIGHBORS[faces, AXIS_UP]])
    masks = np.bitwise_or.reduce(_join_masks(base, delta)[sites, MASK], axis=1, keepdims=True)
    patches = keys[:, None] % PATCH_COUNT
    is_open = (masks >> patches & 1 == 0) & (sites != NO_SITE)
    return np.unique((sites * PATCH_COUNT + patches)[is_open])


def _join_masks(base: SiteCodes, delta: SiteCodes) -> Codes:
    codes = base.to_dense()
    codes[:, MASK] |= delta.to_dense()[:, MASK]
    return codes
