"""Turns a tablet's map into the scouts' briefing, before a later launch."""

from collections.abc import Mapping
from typing import Final

import numpy as np

from tilemesh.exploration.resurvey.planner import plan_tours
from tilemesh.exploration.resurvey.viewpoints import Camera
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.briefing import Briefing
from tilemesh.protocol.geometry import TILE_CELLS, get_tile_slices
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_MAX_VIEW_MEMORY_SHARE: Final = 0.015
"""Of a drone's memory. That is 31 kB by default, or 8 s of the tablet's link for 240 drones."""


def create_briefing(plan: MissionPlan, views: Mapping[int, TileView], camera: Camera) -> Briefing:
    """`views` are by tile, and of `Quality.GEOMETRY`."""
    grid, model = plan.grid, SceneModel(plan.merge_rule)
    cells = np.zeros(np.multiply(grid.shape, TILE_CELLS), np.uint8)
    is_target, is_in_region = np.zeros(cells.shape, np.bool_), plan.mark_region_tiles()
    for tile, view in views.items():
        slices = get_tile_slices(grid, tile)
        cells[slices], is_target[slices] = view.cells, is_in_region[tile]
    flights_s = estimate_flight_s(plan, plan.entrance, grid.compute_tile_centers())
    coded_views, free_bytes = [], _MAX_VIEW_MEMORY_SHARE * plan.memory_bytes
    for tile in sorted(views, key=lambda tile: flights_s[tile]):
        data = model.encode_view(views[tile])
        if (free_bytes := free_bytes - len(data)) < 0:
            break
        coded_views.append((tile, data))
    return Briefing(tuple(coded_views), *plan_tours(plan, cells, is_target, camera))
