"""The way from anywhere to a landing at the entrance.

A drone flies there as to any other goal, so it uses what the swarm knows and gets around a
collapse. If that brings it no nearer, as in a maze without a cell map, it retraces its own flight
for a while.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.reachability import POINT_OPERATIONS, find_first_reachable
from tilemesh.exploration.targets import select_landing_site
from tilemesh.exploration.trail import Trail
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_LANDING_DISTANCE_M: Final = 1.5
_SITE_DISTANCE_M: Final = 0.5
_MAX_SITE_OFFSET_M: Final = 1.8
_MAX_LANDING_COUNT: Final = 4
_MAX_DROP_M: Final = 1.6
"""From the entrance's point to the ground of a site."""
_SITE_NODE_OPERATIONS: Final = 50
_APPROACH_DISTANCE_M: Final = 3.0
"""Nearer than this, a sector says too little, and the trail's first points lead on."""
_MIN_PROGRESS_M: Final = 1.0
_STALL_FLIGHT_M: Final = 30.0
"""After this flight without progress, the drone changes its method, and the limit doubles."""


class HomeRoute:
    def __init__(
        self, plan: MissionPlan, trail: Trail, charge: ChargeOperations, now: float
    ) -> None:
        self._plan, self._trail, self._charge = plan, trail, charge
        self._least_flight_s, self._progress_at = math.inf, now
        self._timeout_s = _STALL_FLIGHT_M / plan.navigation.speed_m_s
        self._is_retracing = False
        self._landing_count = 0
        self._site: Vector | None = plan.entrance

    @property
    def has_failed(self) -> bool:
        return self._landing_count >= _MAX_LANDING_COUNT

    def check_landing(self, position: Vector) -> bool:
        """Return whether to land now. A first landing can end down a staircase or in a hole."""
        tolerance_m = _SITE_DISTANCE_M if self._landing_count else _LANDING_DISTANCE_M
        if has_arrived := self._site is not None and math.dist(position, self._site) < tolerance_m:
            self._landing_count, self._site = self._landing_count + 1, None
        return has_arrived

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        voxels, entrance = pilot.voxels, self._plan.entrance
        position = voxels.convert_to_metres(voxels.point)
        self._record_progress(now, position)
        self._charge(POINT_OPERATIONS + 10 * len(tree))
        if self._landing_count and (site := self._select_site(pilot, tree)) >= 0:
            return site
        points = np.array([voxels.convert_to_voxels(entrance)])
        index, node = find_first_reachable(voxels.window, tree, voxels.point, points)
        if index == 0:
            return node
        if self._is_retracing or math.dist(position, entrance) < _APPROACH_DISTANCE_M:
            return self._trail.select_target(pilot, now, tree)
        return pilot.select_transit_target(now, tree, pilot.grid.find_sector(entrance))

    def _select_site(self, pilot: Pilot, tree: Records) -> int:
        """Return a node near the entrance with ground that the drone has seen, or -1.

        Without one, it lands blindly again once its flight has stalled.
        """
        voxels, (x, y, z) = pilot.voxels, self._plan.entrance
        lowest_z = math.floor(voxels.convert_to_voxels((x, y, z - _MAX_DROP_M))[2])
        goal = voxels.convert_to_voxels((x, y, z))
        self._charge(_SITE_NODE_OPERATIONS * len(tree))
        node = select_landing_site(voxels.window, voxels.labels, tree, goal, lowest_z)
        site = voxels.convert_to_metres(tree[["x", "y", "z"]][node].item())
        is_near = node >= 0 and math.dist(site, (x, y, z)) < _MAX_SITE_OFFSET_M
        self._site = site if is_near else (x, y, z) if self._is_retracing else None
        return node if is_near else -1

    def _record_progress(self, now: float, position: Vector) -> None:
        plan = self._plan
        flight_s = float(estimate_flight_s(plan, position, plan.entrance))
        if flight_s < self._least_flight_s - _MIN_PROGRESS_M / plan.navigation.speed_m_s:
            self._least_flight_s, self._progress_at = flight_s, now
        elif now > self._progress_at + self._timeout_s:
            self._least_flight_s, self._progress_at = flight_s, now
            self._is_retracing, self._timeout_s = not self._is_retracing, 2 * self._timeout_s
