"""Which of a plan's floor a detector has seen from near enough to find a person on it."""

import functools
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.field.cell_sets import convert_to_mask
from tilemesh.model.findings.reports import read_findings
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid, get_tile_slices
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floor_plan import FloorPlan, list_source_tiles, mark_walkable
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL

_HEIGHT_TOLERANCE_M: Final = 0.1
"""A surface near the boundary of two layers may have its returns in either."""
_CACHED_VIEW_COUNT: Final = 1 << 14


def mark_searched_pixels(grid: TileGrid, snapshot: Snapshot, plan: FloorPlan) -> NDArray[np.bool_]:
    """Only walkable pixels can be searched."""
    is_searched = np.zeros(np.multiply(grid.shape, TILE_CELLS), np.bool_)
    for view in filter(None, map(snapshot.views.get, list_source_tiles(grid, plan.floor))):
        if (cells := _read_searched_cells(view.data)) is not None:
            is_searched[get_tile_slices(grid, view.tile)] = cells
    x, y = np.indices(plan.spaces.shape) // PIXELS_PER_CELL
    heights_m = plan.floor.level_m + plan.elevation_m - grid.origin[2]
    lower, upper = (
        ((heights_m + offset_m) // grid.cell_m)
        .astype(int)
        .clip(0, grid.shape[2] * TILE_CELLS[2] - 1)
        for offset_m in (-_HEIGHT_TOLERANCE_M, _HEIGHT_TOLERANCE_M)
    )
    is_walkable = mark_walkable(plan.spaces)
    return np.asarray(is_walkable & (is_searched[x, y, lower] | is_searched[x, y, upper]))


def has_searched_floor(snapshot: Snapshot) -> bool:
    """False as long as no drone with a detector has sent what it has seen."""
    return any(_read_searched_cells(view.data) is not None for view in snapshot.views.values())


@functools.lru_cache(_CACHED_VIEW_COUNT)
def _read_searched_cells(view_data: bytes) -> NDArray[np.bool_] | None:
    cells = read_findings(view_data).searched_cells
    return convert_to_mask(cells).reshape(TILE_CELLS) if cells else None
