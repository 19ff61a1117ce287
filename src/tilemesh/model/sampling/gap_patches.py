"""The floor that another scout may have mapped where this one has seen a drop, to be voted on."""

from typing import Final

import numpy as np
from scipy import ndimage

from tilemesh.model.field.layout import CELL_COUNT, PATCH_COUNT
from tilemesh.model.kernel import Records
from tilemesh.model.sampling.mapped_tile import NO_PATCHES
from tilemesh.model.sampling.plane_crossings import COLUMN_SHAPE, locate_level_patches
from tilemesh.protocol.geometry import TILE_CELLS

FILL_OPERATIONS: Final = 200_000

_MAX_PLANE_OFFSET: Final = 2
_SEARCH_COLUMN_COUNT: Final = 11
"""The width of the square around a drop, which lies at the far side of its hole."""
_MAX_GAP_COLUMNS: Final = 3
"""From the nearest floor."""
_MIN_FLOOR_PATCH_COUNT: Final = 16
_DIRECTION_KEY_COUNT: Final = CELL_COUNT * PATCH_COUNT


def fill_gaps(surface: Records, drops: Records) -> Records:
    """Return the floors of `surface` that are level with `drops`, with the gaps there filled."""
    indices, xs, ys, planes = locate_level_patches(surface)
    drop_indices, drop_xs, drop_ys, drop_planes = locate_level_patches(drops)
    directions, parts = surface["key"][indices] // _DIRECTION_KEY_COUNT, [NO_PATCHES]
    levels = np.column_stack([drops["key"][drop_indices] // _DIRECTION_KEY_COUNT, drop_planes])
    for level in np.unique(levels, axis=0):
        is_floor = (directions == level[0]) & (np.abs(planes - level[1]) <= _MAX_PLANE_OFFSET)
        if np.count_nonzero(is_floor) < _MIN_FLOOR_PATCH_COUNT:
            continue
        sources, has_drop = np.full(COLUMN_SHAPE, -1), np.zeros(COLUMN_SHAPE, np.bool_)
        is_member = (levels == level).all(axis=1)
        sources[xs[is_floor], ys[is_floor]] = indices[is_floor]
        has_drop[drop_xs[is_member], drop_ys[is_member]] = True
        distances, nearest = ndimage.distance_transform_edt(sources < 0, return_indices=True)
        is_near = ndimage.maximum_filter(has_drop, _SEARCH_COLUMN_COUNT)
        x, y = np.nonzero(is_near & (distances <= _MAX_GAP_COLUMNS))
        patches = surface[sources[nearest[0, x, y], nearest[1, x, y]]]
        z = patches["key"] // PATCH_COUNT % TILE_CELLS[2]
        sites = level[0] * CELL_COUNT + np.ravel_multi_index((x // 2, y // 2, z), TILE_CELLS)
        patches["key"] = sites * PATCH_COUNT + 2 * (x % 2) + y % 2
        parts.append(patches)
    patches = np.concatenate(parts)
    return patches.take(np.unique(patches["key"], return_index=True)[1])
