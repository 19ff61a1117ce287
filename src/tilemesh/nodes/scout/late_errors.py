"""Finds the tiles that a scout wrote between an error of its pose and the detection of that error.

Merged evidence never moves, so their error radius has to cover the displacement.
"""

import itertools
import math
from typing import Final

import numpy as np

from tilemesh.localization.localizer import Displacement
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M

_WRITE_COUNT: Final = 96
"""A scout writes one to two deltas a second."""
_CORNERS: Final = np.array(list(itertools.product((0, 1), repeat=3)))


class RecentWrites:
    """A ring buffer of written tiles, each with the time of the last frame in its delta."""

    def __init__(self) -> None:
        self._tiles, self._seen_s = np.zeros(_WRITE_COUNT, np.int32), np.full(_WRITE_COUNT, -np.inf)
        self._count = 0

    def record_write(self, tile: int, last_seen_s: float) -> None:
        index, self._count = self._count % _WRITE_COUNT, self._count + 1
        self._tiles[index], self._seen_s[index] = tile, last_seen_s

    def compute_radii(self, grid: TileGrid, displacement: Displacement) -> dict[int, float]:
        """Return the error radius of each tile that has evidence from the displaced pose."""
        radii_m, shift = {}, displacement.shift
        for tile in set(self._tiles[self._seen_s >= displacement.start_s].tolist()):
            corners = grid.get_tile_origin(tile) + _CORNERS * grid.tile_size_m
            distance_m = np.linalg.norm(shift.transform_points(corners) - corners, axis=1).max()
            radii_m[tile] = math.hypot(distance_m, BASE_UNCERTAINTY_M)
        return radii_m
