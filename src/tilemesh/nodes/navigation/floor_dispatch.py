"""The tablet's division of the unverified floor among the scouts that ask for work.

Only the tablet knows which mapped floor is unverified. All of it is advisory: an assignment
expires, so the area of a destroyed scout passes to another.
"""

from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles
from tilemesh.model.field.layout import PATCH_AREA_M2
from tilemesh.model.field.views import TileView
from tilemesh.model.verification import layer
from tilemesh.model.verification.open_floor import mark_open_floor
from tilemesh.nodes.navigation.messages import FloorAssignment, FloorRequest
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_MIN_TILE_M2: Final = 1.5
_MAX_AREA_M2: Final = 64.0
_MIN_ROOF_HEIGHT_M: Final = 2.0
_ROOF_WEIGHT: Final = 0.15
"""Surface this far above the highest floor is mostly a roof: far to fly, and seldom walked on."""
_MAX_ROUND_COUNT: Final = 2
"""Per tile, since some floor cannot be verified. It gets them again when verified floor is lost."""
_MIN_LOST_M2: Final = 1.0
_FIXED_FLIGHT_M: Final = 8.0
_FLIGHT_PER_M2: Final = 0.3
_TIMEOUT_FLIGHT_M: Final = 60.0
_RESULT_DELAY_S: Final = 12.0
"""From the end of an assignment until the tablet has its verdicts."""


class FloorDispatcher:
    def __init__(self, plan: MissionPlan) -> None:
        self._plan, tile_count = plan, plan.grid.tile_count
        self._centers = plan.grid.compute_tile_centers()
        self._open_m2, self._verified_m2, self._blocked_until = np.zeros((3, tile_count))
        self._round_counts = np.zeros(tile_count, np.int64)
        self._assignments: dict[int, FloorAssignment] = {}
        """By scout."""

    def record_view(self, tile: int, view: TileView) -> None:
        grid, roof_m = self._plan.grid, self._plan.floor_levels_m[-1] + _MIN_ROOF_HEIGHT_M
        heights_m = grid.get_tile_origin(tile)[2] + grid.cell_m * np.arange(layer.SHAPE[2])
        weights = mark_open_floor(view) * np.where(heights_m < roof_m, 1, _ROOF_WEIGHT)
        self._open_m2[tile] = PATCH_AREA_M2 * weights.max(axis=2).sum()
        is_verified = layer.mark_verified(layer.unpack_values(view.verification))
        verified_m2 = PATCH_AREA_M2 * is_verified.sum()
        if verified_m2 < self._verified_m2[tile] - _MIN_LOST_M2:
            self._round_counts[tile], self._verified_m2[tile] = 0, verified_m2
        self._verified_m2[tile] = max(self._verified_m2[tile], verified_m2)

    def assign_floor(self, now: float, scout: int, request: FloorRequest) -> FloorAssignment:
        """Return the adjacent tiles with the most unverified floor per flight from the scout."""
        previous = self._assignments.pop(scout, None)
        if previous and request.finished_id == previous.assignment_id:
            self._blocked_until[list(previous.tiles)] = now + _RESULT_DELAY_S
        elif previous:  # The scout has not received it.
            self._blocked_until[list(previous.tiles)] = now
            self._round_counts[list(previous.tiles)] -= 1
        position = self._centers[min(request.tile, len(self._centers) - 1)]
        square_offset = np.multiply(self._plan.grid.tile_size_m, (0.5, 0.5, 0))
        flights_s = estimate_flight_s(self._plan, position, self._centers + square_offset)
        tiles = self._select_tiles(now, flights_s)
        assignment = FloorAssignment(request.finished_id + 1, tuple(tiles))
        if tiles:
            timeout_s = _TIMEOUT_FLIGHT_M / self._plan.navigation.speed_m_s
            self._blocked_until[tiles] = now + flights_s[tiles[0]] + timeout_s
            self._round_counts[tiles] += 1
            self._assignments[scout] = assignment
        return assignment

    def _select_tiles(self, now: float, flights_s: Doubles) -> list[int]:
        is_open = (self._round_counts < _MAX_ROUND_COUNT) & (self._blocked_until <= now)
        areas_m2 = self._open_m2 * (is_open & (self._open_m2 >= _MIN_TILE_M2))
        areas_m2 /= 1 + self._round_counts.clip(0)
        width, depth, _ = self._plan.grid.shape
        padded = np.pad(areas_m2.reshape(-1, depth, width), ((0, 0), (0, 1), (0, 1)))
        pairs_m2 = padded[:, 1:] + padded[:, :-1]
        squares_m2 = np.minimum((pairs_m2[..., 1:] + pairs_m2[..., :-1]).ravel(), _MAX_AREA_M2)
        flights_m = flights_s * self._plan.navigation.speed_m_s
        first = int(
            (squares_m2 / (flights_m + _FIXED_FLIGHT_M + _FLIGHT_PER_M2 * squares_m2)).argmax()
        )
        x, y, z = self._plan.grid.get_tile_index(first)
        tiles = [
            self._plan.grid.get_tile_id(x + i, y + j, z)
            for i, j in np.argwhere(padded[z, y : y + 2, x : x + 2].T).tolist()
        ]
        tiles.sort(key=lambda tile: -areas_m2[tile])
        totals_m2 = np.cumsum(self._open_m2[tiles])
        return tiles[: 1 + int(np.searchsorted(totals_m2, _MAX_AREA_M2))]
