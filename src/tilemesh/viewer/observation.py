"""When each part of the map was last observed. A later change of the building is not in the map."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Final

import numpy as np

from tilemesh.nodes.tablet.store import VISIT_DTYPE, StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS, TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor, list_layer_tiles
from tilemesh.viewer.tablet_map import TabletMap

OBSERVATION_TIMEOUT_S: Final = 45.0
_FLOOR_QUANTILE: Final = 0.1
"""Excludes the few tiles, such as those outside the walls, that no scout approaches."""


def _list_tile_times(grid: TileGrid, snapshot: Snapshot) -> list[float | None]:
    """Return when a scout last observed a part of each tile: 0 if unknown, None without surface.

    The arrival of a view says nothing about the age of its evidence, which the next status has.
    """
    visits = snapshot.status.tile_visits if snapshot.status else b""
    visits_s = np.frombuffer(visits, VISIT_DTYPE).tolist() or [0] * grid.tile_count
    times_s: list[float | None] = [None] * grid.tile_count
    for tile, view in snapshot.views.items():
        if view.quality != Quality.EVIDENCE and snapshot.is_mapped(tile):
            has_status = snapshot.status is not None and view.t < snapshot.status.t
            times_s[tile] = visits_s[tile] or (0.0 if has_status else None)
    return times_s


def _list_floor_visits(grid: TileGrid, snapshot: Snapshot, floor: Floor) -> dict[int, float]:
    """Return, by tile, when a scout on `floor` was last near; infinity if no layer is shared."""
    data, column_count = snapshot.status and snapshot.status.floor_visits, math.prod(grid.shape[:2])
    rows = np.frombuffer(data or b"", VISIT_DTYPE).reshape(-1, column_count)
    visits_s = rows[floor.index].tolist() if data else [math.inf] * column_count
    return {tile: visits_s[tile % column_count] for tile in list_layer_tiles(grid, floor.layers)}


def _has_floor_surface(tablet_map: TabletMap, view: StoredView, floor: Floor) -> bool:
    """Return whether `view` has an occupied cell from the slab of `floor` to its top."""
    cell_m, cells = tablet_map.grid.cell_m, tablet_map.get_geometry(view).cells
    bottoms_m = tablet_map.grid.get_tile_origin(view.tile)[2] + cell_m * np.arange(cells.shape[2])
    is_on_floor = (bottoms_m + 1.5 * cell_m > floor.level_m) & (bottoms_m < floor.top_m)
    return bool((cells[..., is_on_floor] == CELL_OCCUPIED).any())


def _is_open_to_another_floor(
    tablet_map: TabletMap, snapshot: Snapshot, tile: int, floor: Floor
) -> bool:
    """Return whether the column of `tile` is one space that extends above or below `floor`.

    In a sloping tunnel, a scout's height is often on another floor than the ground beneath it.
    """
    grid = tablet_map.grid
    x, y, _ = grid.get_tile_index(tile)
    layers = range(max(floor.layers.start - 1, 0), min(floor.layers.stop + 1, grid.shape[2]))
    views = (snapshot.views.get(grid.get_tile_id(x, y, layer)) for layer in layers)
    unknown_cells = np.full(TILE_CELLS, CELL_UNKNOWN)
    cells = np.dstack([tablet_map.get_geometry(v).cells if v else unknown_cells for v in views])
    is_free = cells == CELL_FREE
    has_space_below = np.logical_or.accumulate(is_free, axis=2)
    has_space_above = np.logical_or.accumulate(is_free[..., ::-1], axis=2)[..., ::-1]
    has_space_above[..., -1] |= layers.stop == grid.shape[2]  # The grid may end at a slab.
    if (has_space_below & has_space_above & (cells == CELL_OCCUPIED)).any():
        return False
    bottom_m = grid.origin[2] + layers.start * grid.tile_size_m[2]
    heights_m = bottom_m + grid.cell_m * (np.arange(cells.shape[2]) + 0.5)
    is_on_floor = (floor.level_m <= heights_m) & (heights_m < floor.top_m)
    return bool(is_free[..., ~is_on_floor].any())


def _list_floor_times(
    tablet_map: TabletMap, snapshot: Snapshot, floor: Floor, tile_times_s: list[float | None]
) -> dict[int, float]:
    """Return the times of the mapped tiles of `floor`.

    A shared tile that no scout of `floor` has visited may hold only another floor's surface.
    """
    times_s = {}
    for tile, visit_s in _list_floor_visits(tablet_map.grid, snapshot, floor).items():
        if (t := tile_times_s[tile]) is None:
            continue
        if visit_s or not t:
            times_s[tile] = min(t, visit_s)
        elif _has_floor_surface(tablet_map, snapshot.views[tile], floor):
            times_s[tile] = t if _is_open_to_another_floor(tablet_map, snapshot, tile, floor) else 0
    return times_s


def list_observation_times(tablet_map: TabletMap, snapshot: Snapshot) -> list[float | None]:
    """Return the time of each tile, for the one of its floors that was visited least recently."""
    times_s = _list_tile_times(tablet_map.grid, snapshot)
    for floor in tablet_map.floors:
        for tile, t in _list_floor_times(tablet_map, snapshot, floor, times_s).items():
            times_s[tile] = t
    return times_s


def compute_floor_observation_time(
    tablet_map: TabletMap, snapshot: Snapshot, floor: Floor
) -> float | None:
    """Return the time since which a tenth of the mapped tiles of `floor` are unobserved."""
    tiles = list_layer_tiles(tablet_map.grid, floor.layers)
    views = {tile: snapshot.views[tile] for tile in tiles if tile in snapshot.views}
    tile_times_s = _list_tile_times(tablet_map.grid, replace(snapshot, views=views))
    times_s = sorted(_list_floor_times(tablet_map, snapshot, floor, tile_times_s).values())
    return times_s[int(_FLOOR_QUANTILE * len(times_s))] if times_s else None


def find_priority_visit_time(
    grid: TileGrid, snapshot: Snapshot, floors: Sequence[Floor], region: PriorityRegion | None
) -> float | None:
    """A scout in the region's tiles may have been on another floor."""
    visit_s = snapshot.status.priority_visit_s if snapshot.status else None
    if visit_s is None or region is None:
        return visit_s
    visits_s = _list_floor_visits(grid, snapshot, floors[region.floor])
    return min(visit_s, max((visits_s.get(tile, 0) for tile in region.tiles), default=0))
