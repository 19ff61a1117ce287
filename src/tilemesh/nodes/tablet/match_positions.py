"""Finds where a later sortie's scouts can match their poses with the map."""

import math
from collections.abc import Mapping
from typing import Final

import numpy as np

from tilemesh.model.field.layout import CELL_COUNT, CELL_POSITIONS
from tilemesh.model.field.views import TileView
from tilemesh.protocol.geometry import CELL_FREE, Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_MAX_POSITION_COUNT: Final = 4
_MIN_SPACING_M: Final = 5.0
_SIGHT_M: Final = 4.5
_MIN_SITE_COUNT: Final = 16
"""On upright surface across each horizontal axis, which a match must fix: about 4 square metres."""


def list_match_positions(plan: MissionPlan, views: Mapping[int, TileView]) -> tuple[Vector, ...]:
    """Return free positions with walls on both axes in sight, the nearest to the entrance first."""
    grid, candidates = plan.grid, list[Vector]()
    walls: tuple[list[Vector], list[Vector]] = [], []
    for tile, view in views.items():
        centers = grid.get_tile_origin(tile) + (CELL_POSITIONS + 0.5) * grid.cell_m
        directions, cells = np.divmod(view.codes.sites, CELL_COUNT)
        for axis, points in enumerate(walls):
            points += centers[cells[directions // 2 == axis]].tolist()
        if len(free := centers[view.cells.ravel() == CELL_FREE]):
            nearest = np.linalg.norm(free - free.mean(axis=0), axis=1).argmin()
            candidates.append(tuple(free[nearest].tolist()))
    wall_points = [np.reshape(points, (-1, 3)) for points in walls]
    reach_m = _SIGHT_M, _SIGHT_M, grid.tile_size_m[2] / 2
    positions = list[Vector]()
    for position in sorted(candidates, key=lambda p: estimate_flight_s(plan, plan.entrance, p)):
        counts = ((abs(points - position) < reach_m).all(axis=1).sum() for points in wall_points)
        is_apart = all(math.dist(position, other) >= _MIN_SPACING_M for other in positions)
        if is_apart and min(counts) >= _MIN_SITE_COUNT:
            positions.append(position)
        if len(positions) == _MAX_POSITION_COUNT:
            break
    return tuple(positions)
