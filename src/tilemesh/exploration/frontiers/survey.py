"""A scout's policy among rooms: fly to the best frontier of the cell map that others leave to it.

The sector policy still flies a scout to its first goal and to the tablet's regions, and explores a
garage, which is open enough for it, and a box that is too large for a cell map.
"""

import math
import random
from typing import Final

import numpy as np

from tilemesh.exploration import sectors
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.frontiers.cell_map import CellMap
from tilemesh.exploration.frontiers.cells import (
    CELL_VOXELS,
    SURFACE,
    TOUCHED,
    VISITED,
    get_cell_center,
)
from tilemesh.exploration.frontiers.cover import COVERED, LOW_WALL
from tilemesh.exploration.frontiers.router import CellRouter
from tilemesh.exploration.frontiers.routes import LEVEL_STEP_COST
from tilemesh.exploration.frontiers.selection import Scout, Selection, Weights, select_frontier
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.survey import Survey
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.mission import MissionPlan

_WEIGHTS: Final = Weights()
_DOOR_SEARCH_START_M: Final = 8.0
"""A door searcher needs this flight to tell whether the building has an outer wall."""
_ROOM_TIMEOUT_S: Final = 12.0
"""Without a room to explore, before a scout resumes a door search or a verification."""
_ROOM_CHECK_INTERVAL_S: Final = 5.0
_MIN_WALL_VALUE: Final = 0.3
_DOOR_REACH: Final = 30.0
_DEPLOYMENT_TIMEOUT_FACTOR: Final = 1.2
_DEPLOYMENT_MARGIN_S: Final = 7.0
_MAX_OUTDOOR_CLIMB_M: Final = 0.9
_CLAIM_AGE_SHARE: Final = 0.3
"""Scouts fly slower than they claim. Without this, two would each leave a frontier to the other."""
_CLAIM_TIE_S: Final = 3.0
"""The lead of the scout with the lower id. It exceeds the error of a claim that is some s old."""
_MAJOR_VALUE: Final = 0.4
_MAJOR_TIMEOUT_S: Final = 30.0
"""A scout verifies floor only after this long without a room to explore: one may yet open up."""
_MINOR_VALUE_SHARE: Final = 0.35
_ROOM_VALUE: Final = 1.0
_OUTDOOR_SHARE: Final = 0.07
"""While a covered frontier has `_ROOM_VALUE`, scouts follow each other there: it will branch."""
_RUIN_COVER_WEIGHTS: Final = (1.0, 0.55, 0.6, 0.05, 0.0)
"""A ruin with open sides has ways in at any height."""
_LOOK_AROUND_S: Final = 1.4
_ARRIVAL_COST: Final = 14
_SIGHT_COST: Final = 45
_VISIT_NODE_COST: Final = 20
_MAX_PLAN_INTERVAL_S: Final = 3.0
_MAX_UNBLOCK_COUNT: Final = 3
_IDLE_INTERVAL_S: Final = 3.0
_MAX_UNSEEN_SHARE: Final = 0.15


class FrontierSurvey(Survey):
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        table: SectorTable,
        generator: random.Random,
        charge: ChargeOperations,
    ) -> None:
        super().__init__(node_id, plan, table, generator, charge)
        self._own_cell = self._goal_cell = self._home_cell = -1
        self._uses_cells = self._is_mapping = False
        self._max_covered_value, self._major_at = _ROOM_VALUE, self._start_s
        self._is_door_searcher = self._is_perimeter or plan.scout_ids.index(node_id) in (1, 15)
        """Whether it follows the outer walls, to find other ways in."""
        self._may_search_doors, self._has_reached_wall = self._is_door_searcher, False
        self._is_perimeter &= not table.may_have_cells
        self._launched_at = plan.get_launch_time_s(node_id)
        self._deployment_s = _DEPLOYMENT_TIMEOUT_FACTOR * self._transit_s + _DEPLOYMENT_MARGIN_S
        self._arrived_at, self._arrival_z, self._steered_at = math.inf, 0.0, -math.inf
        self._checked_at = self._room_at = -math.inf
        self._unblock_count, self._speed_m_s = 0, plan.navigation.speed_m_s
        self._voxel_s = self._grid.voxel_m / self._speed_m_s

    def poll_work(self, now: float) -> bool:
        cells = self._table.cells
        if cells is None or not self._uses_cells:
            return super().poll_work(now) or self._start_last_resort(now)
        if self.goal is None and now >= self._idle_s:
            self._select_frontier(now, CellRouter(cells, self._own_cell, self._charge), None)
        return self.has_work

    def check_rooms(self, pilot: Pilot, now: float) -> bool:
        """Return whether a room has lately been open to explore, as after a door was found."""
        if pilot.router and pilot.is_mapping and now >= self._checked_at + _ROOM_CHECK_INTERVAL_S:
            self._checked_at = now
            if (
                self._rate_frontiers(now, pilot.router, pilot, _WEIGHTS).max_covered_value
                >= _ROOM_VALUE
            ):
                self._room_at = now
        return now < self._room_at + _ROOM_TIMEOUT_S

    def _start_last_resort(self, now: float) -> bool:
        """Start a cell map if the sector policy has ended with much of the box unseen."""
        table, grid = self._table, self._grid
        if table.cells is None and table.may_have_cells and (table.claim_expiry_s < now).all():
            flags = table.flags[: grid.shape[0] * grid.shape[1] * grid.roof_layer]
            if np.mean(flags & (sectors.TOUCHED | sectors.HEARSAY) == 0) > _MAX_UNSEEN_SHARE:
                table.start_cells()
        return table.cells is not None and self._is_mapping

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        router, self._is_mapping = pilot.router, pilot.is_mapping
        is_deploying = (
            self.is_deploying
            and self.goal is not None
            and now < self._launched_at + self._deployment_s
        )
        is_deploying &= not self._is_climbing_outdoors(pilot)
        self._uses_cells = not (
            router is None
            or not pilot.is_mapping
            or (is_deploying and not self._is_door_searcher)
            or self._has_new_region
            or len(self._table.reopened_sectors)
        )
        if router is None or not self._uses_cells:
            return super().select_target(pilot, now, tree)
        if self._own_cell < 0:
            x, y, z = plan_first_goals(self._plan)[self._node_id].tolist()
            z = self._plan.entrance[2] if self._is_door_searcher else z
            self._home_cell = router.cells.find_cell((x, y, z))
        self.is_deploying = self.is_sweeping = self._has_views = self._has_major_views = False
        self._own_cell = router.own_cell
        self._mark_visit(pilot, router, now, tree)
        self._select_frontier(now, router, pilot)
        if self._goal_cell < 0:
            return 0
        pilot.plan_as_transit()
        self._steered_at = now
        return router.select_node(now, tree, self._goal_cell)

    def _is_climbing_outdoors(self, pilot: Pilot) -> bool:
        """The sector policy would follow the outer wall to a goal on an upper floor."""
        height_m = pilot.voxels.convert_to_metres(pilot.voxels.point)[2] - self._plan.entrance[2]
        return pilot.zone >= self._grid.sector_count and height_m > _MAX_OUTDOOR_CLIMB_M

    def _mark_visit(self, pilot: Pilot, router: CellRouter, now: float, tree: Records) -> None:
        """Mark the goal once the scout has looked around from it.

        In the open, that also holds for the cells beside it. At a surface, as on narrow stairs,
        each step shows something new.
        """
        flags, costs, z = router.cells.flags, router.costs, pilot.voxels.point[2]
        if self._goal_cell < 0 or now > self._steered_at + _MAX_PLAN_INTERVAL_S:
            self._arrived_at = math.inf
            return
        is_narrow, cost = flags[self._goal_cell] & SURFACE, costs[router.own_cell]
        is_at_goal = pilot.has_arrived and cost <= _ARRIVAL_COST
        is_at_goal |= not is_narrow and cost <= LEVEL_STEP_COST
        if not is_at_goal:
            self._arrived_at = math.inf
        elif self._arrived_at > now or (is_narrow and abs(z - self._arrival_z) > 1):
            self._arrived_at, self._arrival_z = now, z
        elif now >= self._arrived_at + _LOOK_AROUND_S:
            router.record_progress(now)
            flags[self._goal_cell] |= VISITED
            for node in np.flatnonzero(router.linked_nodes & (tree["cost"] < _VISIT_NODE_COST)):
                cell = router.get_node_cell(tree, int(node))
                if costs[cell] <= LEVEL_STEP_COST and not flags[cell] & SURFACE:
                    flags[cell] |= VISITED

    def _select_frontier(self, now: float, router: CellRouter, pilot: Pilot | None) -> None:
        """Select and claim the goal. A landed scout has no `pilot`."""
        cells, self._idle_s = router.cells, now + _IDLE_INTERVAL_S
        if self._home_cell >= 0 and cells.flags[self._home_cell] & (TOUCHED | SURFACE):
            self._home_cell = -1
        weights = _WEIGHTS._replace(minor_value=_MINOR_VALUE_SHARE * self._max_covered_value)
        if self._is_door_searcher:
            weights = weights._replace(door_reach=_DOOR_REACH * self._has_reached_wall)
        elif self._table.is_open_sided:
            weights = weights._replace(cover=_RUIN_COVER_WEIGHTS)
        elif self._max_covered_value >= _ROOM_VALUE:
            weights = weights._replace(outdoor_share=_OUTDOOR_SHARE)
        selection = self._rate_frontiers(now, router, pilot, weights)
        if selection.max_value < _MAJOR_VALUE:
            self._give_up_near_goal(router, selection.goal)
        self._goal_cell, self.goal = selection.goal, None
        self._update_door_search(now, router, selection)
        if self._is_door_searcher or selection.max_covered_value >= _ROOM_VALUE:
            self._major_at = now
        self._has_major_goal = now < self._major_at + _MAJOR_TIMEOUT_S
        self._max_covered_value = selection.max_covered_value
        if selection.max_covered_value < _MAJOR_VALUE:
            self._unblock_cells(cells)
        if selection.goal < 0:
            return
        self.goal = sectors.get_sector(self._grid, *get_cell_center(cells.shape, selection.goal))
        cost = int(router.costs[selection.goal])
        cells.claim_cell(now, self._node_id, selection.goal, cost * self._voxel_s)

    def _rate_frontiers(
        self, now: float, router: CellRouter, pilot: Pilot | None, weights: Weights
    ) -> Selection:
        cells = router.cells
        router.fill_costs()
        scout = self._describe_scout(now, cells, pilot)
        selection = select_frontier(cells.flags, cells.shape, router.costs, scout, weights)
        self._charge(selection.operation_count)
        return selection

    def _update_door_search(self, now: float, router: CellRouter, selection: Selection) -> None:
        """A search ends in the rooms behind a door, and resumes once no room is left to explore."""
        has_wall = selection.max_wall_value >= _MIN_WALL_VALUE
        has_room = now < self._major_at + _ROOM_TIMEOUT_S
        if not self._is_door_searcher:
            self._is_door_searcher = self._may_search_doors and has_wall and not has_room
            self._has_reached_wall = False
            return
        cost = router.costs[selection.goal] if selection.goal >= 0 else math.inf
        if router.costs[router.cells.entrance] >= _DOOR_REACH:
            self._has_reached_wall |= bool(selection.cover == LOW_WALL and cost <= _SIGHT_COST)
            if self._has_reached_wall and selection.cover == COVERED and cost <= _ARRIVAL_COST:
                self._is_door_searcher = False
        is_at_start = now < self._launched_at + _DOOR_SEARCH_START_M / self._speed_m_s
        self._is_door_searcher &= has_wall or is_at_start

    def _give_up_near_goal(self, router: CellRouter, new_goal: int) -> None:
        """Mark a goal that proves useless from nearby, or it would attract scouts from afar."""
        if self._goal_cell < 0 or (cost := int(router.costs[self._goal_cell])) > _SIGHT_COST:
            return
        if new_goal < 0 or router.costs[new_goal] > cost + _ARRIVAL_COST:
            router.cells.flags[self._goal_cell] |= VISITED

    def _unblock_cells(self, cells: CellMap) -> None:
        """A scout without major work indoors tries again the ways on which it has stalled."""
        if len(cells.blocked_cells) and self._unblock_count < _MAX_UNBLOCK_COUNT:
            cells.blocked_cells = cells.blocked_cells[:0]
            self._unblock_count += 1

    def _describe_scout(self, now: float, cells: CellMap, pilot: Pilot | None) -> Scout:
        others, grid = cells.list_claimants(now), self._grid
        others = others[others != self._node_id]
        flights_s = cells.claim_flights_s[others] + _CLAIM_TIE_S * np.sign(others - self._node_id)
        flights_s -= (1 - _CLAIM_AGE_SHARE) * (now - cells.claimed_at[others])
        return Scout(
            window=pilot.voxels.window if pilot else np.zeros((0, 0), np.int64),
            point=pilot.voxels.point if pilot else (math.inf, math.inf, math.inf),
            entrance=cells.entrance,
            previous_goal=self._goal_cell,
            home=self._home_cell,
            roof_level=int(grid.layer_edges[grid.roof_layer]) // CELL_VOXELS + 1,
            claimed_cells=cells.claimed_cells[others].astype(np.int64),
            claim_costs=flights_s / self._voxel_s,
            salt=self._salt,
        )
