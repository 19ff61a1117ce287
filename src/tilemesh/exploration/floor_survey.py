"""A scout's policy for verifying floor: visit its sectors, and look at the unfinished columns.

The tablet assigns the sectors: as a task, which precedes all exploration, or as an area for a scout
that has only minor exploration left.
"""

import math
import random
from collections.abc import Iterable
from typing import Final

import numpy as np

from tilemesh.exploration import floor_views
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.verification.store import VerificationStore
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_MIN_UTILITY: Final = 2.0
_MIN_TASK_UTILITY: Final = 0.01
"""Below this, a scout moves to its next sector, or ends."""
_LEAVE_UTILITY: Final = 2.5
"""The same while a sector is unvisited."""
_NEARLY_FINISHED_UTILITY: Final = 3.0
_VISIT_DISTANCE_M: Final = 3.5
_TARGET_VIEW_HEIGHT_M: Final = 1.2
_SECTOR_FLIGHT_M: Final = 12.0
_TRANSIT_FACTOR: Final = 2.5
_MARGIN_FLIGHT_M: Final = 30.0
"""These three give the timeout of a survey."""
_MAX_STEP_S: Final = 3.0
_TURN_SHARES: Final = np.array([-0.94, -0.6, -0.3, 0.3, 0.6, 0.94])
"""Of the field of view. Each turn moves the rays, so that a bar cannot stay between them."""
_AZIMUTHS_RAD: Final = np.arange(floor_views.AZIMUTH_COUNT) * math.tau / floor_views.AZIMUTH_COUNT


class FloorSurvey:
    def __init__(
        self,
        plan: MissionPlan,
        table: SectorTable,
        store: VerificationStore,
        generator: random.Random,
        charge: ChargeOperations,
    ) -> None:
        self._plan, self._table, self._store = plan, table, store
        self._random, self._charge = generator, charge
        self._sectors: list[int] = []
        self._unvisited_sectors: list[int] = []
        self._known_sectors: set[int] = set()
        """Those that are or were among the unvisited."""
        self._remaining_s: float | None = None
        self._planned_at = self._yaw_rad = 0.0
        self.is_task = self._is_viewing = False
        self.is_nearly_finished = False
        """The best view is worth less than new sectors would be."""

    @property
    def has_work(self) -> bool:
        return bool(self._sectors)

    def start_sectors(self, sectors: Iterable[int], *, is_task: bool = False) -> None:
        self._sectors = list(sectors)
        self._unvisited_sectors, self._remaining_s = self._sectors.copy(), None
        self._known_sectors = set(self._sectors)
        self.is_task = is_task and self.has_work
        self._is_viewing = self.is_nearly_finished = False

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        position = pilot.voxels.convert_to_metres(pilot.voxels.point)
        if self._remaining_s is None:
            self._remaining_s = self._estimate_timeout_s(position)
        self._remaining_s -= min(now - self._planned_at, _MAX_STEP_S)
        self._planned_at, goal = now, self._select_goal(pilot)
        node, utility, operation_count = floor_views.select_viewpoint(
            self._create_sight(pilot), self._list_needs(), tree, position, self._random.random()
        )
        self._charge(operation_count)
        min_utility = _MIN_TASK_UTILITY if self.is_task else _MIN_UTILITY
        self._is_viewing = utility >= (min_utility if goal is None else _LEAVE_UTILITY)
        self.is_nearly_finished = goal is None and utility < _NEARLY_FINISHED_UTILITY
        if self._remaining_s > 0 and self._is_viewing:
            return node
        if self._remaining_s > 0 and goal is not None:
            node = pilot.select_transit_target(now, tree, goal)
            if pilot.is_goal_enclosed:
                self._unvisited_sectors.remove(goal)
            return node
        self.start_sectors(())
        return 0

    def select_turn(self, pilot: Pilot, yaw_rad: float, view_rad: float) -> float | None:
        """Return the turn towards the most unfinished floor, or None to keep scanning."""
        self._yaw_rad = yaw_rad
        if not self._is_viewing:
            return None
        position = pilot.voxels.convert_to_metres(pilot.voxels.point)
        gains, count = floor_views.measure_gains(
            self._create_sight(pilot), self._list_needs(), position, 1.0
        )
        self._charge(floor_views.NEED_OPERATIONS * count)
        turns_rad = view_rad * (_TURN_SHARES + self._random.uniform(-0.05, 0.05))
        cosines = np.cos(_AZIMUTHS_RAD - (yaw_rad + turns_rad)[:, None])
        scores = ((cosines > math.cos(view_rad / 2)) + 0.1 * cosines) @ gains
        return float(turns_rad[scores.argmax()]) if gains.any() else None

    def _estimate_timeout_s(self, position: Vector) -> float:
        centers = [self._table.grid.get_center_m(sector) for sector in self._sectors]
        transit_s = float(estimate_flight_s(self._plan, position, np.array(centers)).min())
        flight_m = _MARGIN_FLIGHT_M + _SECTOR_FLIGHT_M * len(centers)
        return _TRANSIT_FACTOR * transit_s + flight_m / self._plan.navigation.speed_m_s

    def _select_goal(self, pilot: Pilot) -> int | None:
        """Return the nearest sector that the scout has not been at."""
        table, grid, point = self._table, self._table.grid, pilot.voxels.point

        def is_due(sector: int) -> bool:
            distance_m = math.dist(point[:2], grid.get_center(sector)[:2]) * grid.voxel_m
            is_on_layer = grid.get_layer(sector) == grid.get_layer(pilot.sector)
            return distance_m > _VISIT_DISTANCE_M or not is_on_layer

        viewpoints = np.add(self._store.targets["position"], (0, 0, _TARGET_VIEW_HEIGHT_M))
        target_sectors = set(map(grid.find_sector, viewpoints.tolist())) - self._known_sectors
        self._known_sectors |= target_sectors
        sectors = list(filter(is_due, [*self._unvisited_sectors, *sorted(target_sectors)]))
        self._unvisited_sectors = sectors
        if not sectors:
            return None
        return sectors[table.measure_distances(pilot.sector, np.array(sectors)).argmin()]

    def _create_sight(self, pilot: Pilot) -> floor_views.Sight:
        voxels, voxel_m = pilot.voxels, self._table.grid.voxel_m
        store = self._store
        return floor_views.Sight(
            voxels.window,
            voxels.origin_m,
            voxel_m,
            store.sweep_distance_m,
            pilot.view_slope,
            store.focal_length,
            store.pixel_m,
            pilot.is_looking_ahead(self._planned_at),
            self._yaw_rad,
        )

    def _list_needs(self) -> Records:
        needs, is_assigned = self._store.list_needs(), np.zeros(len(self._table.flags), np.bool_)
        is_assigned[self._sectors] = True
        return needs[floor_views.mark_assigned_needs(needs, self._table.grid, is_assigned)]
