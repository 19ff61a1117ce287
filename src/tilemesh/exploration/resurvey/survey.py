"""A scout's policy in a later sortie: fly its tour, and then explore as in the first."""

import math
import random
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles
from tilemesh.exploration.frontiers.survey import FrontierSurvey
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.reachability import POINT_OPERATIONS, find_first_reachable
from tilemesh.exploration.resurvey.tour import decode_tour
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_MAX_START_DELAY_S: Final = 15.0
"""A scout whose first plan is later than this has restarted, and has lost its tour."""
_VISIT_DISTANCE_M: Final = 1.3
_LOOK_AHEAD_COUNT: Final = 5
_MIN_STEP_M: Final = 1.5
_STALL_FLIGHT_M: Final = 5.0
"""After this flight without progress, the scout leaves the planned way and finds its own."""
_SKIP_FLIGHT_M: Final = 12.0
"""With twice the estimated flight from there, it gives the viewpoint up."""
_DEPLOYMENT_LEG_COUNT: Final = 2
"""The leg on which the pose is matched, and the one to the first viewpoint."""
_MAX_STEP_S: Final = 3.0
_NODE_OPERATIONS: Final = 30


class TourSurvey(FrontierSurvey):
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        table: SectorTable,
        generator: random.Random,
        charge: ChargeOperations,
    ) -> None:
        super().__init__(node_id, plan, table, generator, charge)
        tours = plan.sortie.briefing.tours
        has_tours = len(tours) == len(plan.scout_ids)
        self._tour = decode_tour(tours[plan.scout_ids.index(node_id)] if has_tours else b"")
        """The part that is still ahead."""
        self._leg_count = 0
        self._toured_at: float | None = None
        self._least_flight_s, self._stalled_s, self._skip_s = math.inf, 0.0, math.inf
        if self.has_tour:
            self.goal = self._find_goal()
        elif self._is_idle:
            self.goal = None

    @property
    def has_tour(self) -> bool:
        return len(self._tour) > 0

    @property
    def _is_idle(self) -> bool:
        """In a sortie with a region, a scout flies only its tour and the tablet's tasks."""
        has_task = self.has_tour or len(self._table.reopened_sectors) > 0
        return self._plan.sortie.region is not None and not has_task

    @property
    def has_work(self) -> bool:
        return self.has_tour or (super().has_work and not self._is_idle)

    @property
    def has_major_work(self) -> bool:
        return self.has_tour or (super().has_major_work and not self._is_idle)

    def poll_work(self, now: float) -> bool:
        if self._toured_at is None and now > self._launched_at + _MAX_START_DELAY_S:
            self._tour = self._tour[:0]
        return self.has_tour or (not self._is_idle and super().poll_work(now))

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        """The tablet's task precedes the tour."""
        step_s = min(now - (self._toured_at or now), _MAX_STEP_S)
        if self._is_idle:
            self.goal, self.is_deploying = None, False
            return 0
        if not self.has_tour or len(self._table.reopened_sectors):
            return super().select_target(pilot, now, tree)
        self._toured_at, self._own_zone = now, pilot.zone
        position = pilot.voxels.convert_to_metres(pilot.voxels.point)
        self._stalled_s += step_s
        while self.has_tour and self._is_leg_finished(position):
            self._tour = self._tour[len(self._locate_leg()) :]
            self._least_flight_s, self._stalled_s, self._skip_s = math.inf, 0.0, math.inf
            self._leg_count += 1
        self.is_deploying = self.has_tour and self._leg_count < _DEPLOYMENT_LEG_COUNT
        if not self.has_tour:
            self.goal, self._has_new_region = None, True
            return self.select_target(pilot, now, tree)
        leg = self._locate_leg()
        self.goal = self._find_goal()
        self._table.claim_sector(now, self._node_id, self.goal)
        pilot.plan_as_transit()
        return self._follow_leg(pilot, now, tree, position, leg)

    def _find_goal(self) -> int:
        """Return the sector of the next viewpoint. The first leg ends at none."""
        grid, ends = self._plan.grid, self._tour["cell"][self._tour["is_leg_end"]]
        cell = ends[min(int(self._leg_count == 0), len(ends) - 1)]
        return self._grid.find_sector(((cell + 0.5) * grid.cell_m + grid.origin).tolist())

    def _locate_leg(self) -> Doubles:
        """Return the waypoints up to the end of the leg, in metres."""
        grid, count = self._plan.grid, 1 + int(self._tour["is_leg_end"].argmax())
        return np.asarray((self._tour["cell"][:count] + 0.5) * grid.cell_m + grid.origin)

    def _is_leg_finished(self, position: Vector) -> bool:
        is_near = math.dist(position, self._locate_leg()[-1]) < _VISIT_DISTANCE_M
        return is_near or self._stalled_s > self._skip_s

    def _follow_leg(
        self, pilot: Pilot, now: float, tree: Records, position: Vector, leg: Doubles
    ) -> int:
        plan, grid, voxels = self._plan, self._grid, pilot.voxels
        speed_m_s = plan.navigation.speed_m_s
        flights_s = estimate_flight_s(plan, position, leg)
        passed_count = int(flights_s.argmin())
        self._tour, leg = self._tour[passed_count:], leg[passed_count:]
        flight_s = (
            flights_s[passed_count] + np.linalg.norm(np.diff(leg, axis=0), axis=1).sum() / speed_m_s
        )
        if flight_s < self._least_flight_s - 0.5 / speed_m_s:
            self._least_flight_s, self._stalled_s = flight_s, 0.0
            self._skip_s = _SKIP_FLIGHT_M / speed_m_s + 2 * flights_s[-1]
        points = (leg[:_LOOK_AHEAD_COUNT] - voxels.origin_m) / grid.voxel_m
        self._charge(POINT_OPERATIONS * len(points) + _NODE_OPERATIONS * len(tree))
        index, node = find_first_reachable(voxels.window, tree, voxels.point, points[::-1].copy())
        reached = len(points) - 1 - index
        if reached == len(leg) - 1:
            return node
        layer, sectors = grid.get_layer(pilot.sector), list(map(grid.find_sector, leg.tolist()))
        if self._stalled_s > _STALL_FLIGHT_M / speed_m_s and sectors[-1] != pilot.sector:
            return pilot.select_transit_target(now, tree, sectors[-1])
        if any(grid.get_layer(sector) != layer for sector in sectors[:_LOOK_AHEAD_COUNT]):
            return pilot.select_transit_target(now, tree, sectors[: _LOOK_AHEAD_COUNT + 1][-1])
        if reached > 0 and math.dist(position, leg[reached]) > _MIN_STEP_M:
            return node
        point = points[min(max(reached, 0) + 1, len(points) - 1)].astype(np.float32)
        squares = sum(
            np.square(tree[axis] - value) for axis, value in zip("xyz", point, strict=True)
        )
        return int((np.sqrt(squares) + 0.2 * tree["cost"]).argmin())
