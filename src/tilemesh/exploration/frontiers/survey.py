"""A scout's policy among rooms: fly to the best frontier of the cell map that others leave to it.

The sector policy still flies a scout to its first goal and to the tablet's regions, and explores a
garage, which is open enough for it, and a box that is too large for a cell map.
"""

import math
import random
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Mask
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.frontiers import routes
from tilemesh.exploration.frontiers.cell_map import CellMap
from tilemesh.exploration.frontiers.cells import (
    SURFACE,
    TOUCHED,
    VISITED,
    get_cell,
    get_cell_center,
)
from tilemesh.exploration.frontiers.cover import COVERED
from tilemesh.exploration.frontiers.selection import Scout, Weights, select_frontier
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import get_sector
from tilemesh.exploration.survey import Survey
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

_WEIGHTS: Final = Weights()
_DOOR_SEARCH_START_M: Final = 8.0
"""For this flight, a door searcher leaves the covered space at the entrance to the others."""
_DOOR_SEARCH_COVERED_WEIGHTS: Final = (0.1, 1.5)
"""During that flight and after it, where an outer wall has 1."""
_DEPLOYMENT_TIMEOUT_FACTOR: Final = 1.2
_CLAIM_AGE_SHARE: Final = 0.6
"""Scouts fly slower than they claim. Without this, two would each leave a frontier to the other."""
_CLAIM_TIE_S: Final = 1.0
"""The lead of the scout with the lower id."""
_MAJOR_VALUE: Final = 0.4
_LOOK_AROUND_S: Final = 1.4
_ARRIVAL_COST: Final = 10
_VISIT_NODE_COST: Final = 20
_STALL_DISTANCE: Final = 4.0
_STALL_TIMEOUT_S: Final = 4.0
_MAX_PLAN_INTERVAL_S: Final = 3.0
_MAX_BLOCKED_COUNT: Final = 64
_DETOUR_COST: Final = 30
_IDLE_INTERVAL_S: Final = 3.0
_NO_VOXELS: Final = np.zeros((0, 2), np.int64), (math.inf, math.inf, math.inf)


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
        self._costs = np.empty(0, np.uint16)
        """By cell. Between two plans, they are the costs to `_goal_cell`."""
        self._own_cell = self._goal_cell = self._home_cell = -1
        self._blocked_cells = np.empty(0, np.int64)
        """Their edges have led this scout nowhere, as after a collapse. The newest are last."""
        self._uses_cells = False
        self._is_door_searcher = self._is_perimeter or node_id == plan.scout_ids[0] + 1
        """Whether it first follows the outer walls, to find other ways in."""
        self._is_perimeter &= not table.may_have_cells
        self._launched_at = plan.get_launch_time_s(node_id)
        self._deployment_end_at = (
            self._launched_at + _DEPLOYMENT_TIMEOUT_FACTOR * self._transit_s + 7
        )
        self._stall_point: Vector = (0.0, 0.0, 0.0)
        self._moved_at = self._steered_at = 0.0
        self._arrived_at = math.inf

    def poll_work(self, now: float) -> bool:
        cells = self._table.cells
        if cells is None or not self._uses_cells:
            return super().poll_work(now)
        if self.goal is None and now >= self._idle_s:
            self._select_frontier(now, cells, None)
        return self.has_work

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        cells, is_linked = self._table.cells, pilot.linked_nodes
        is_deploying = self.is_deploying and now < self._deployment_end_at
        self._uses_cells = not (
            cells is None
            or is_linked is None
            or (is_deploying and not self._is_door_searcher)
            or self._has_new_region
            or len(self._table.reopened_sectors)
        )
        if cells is None or is_linked is None or not self._uses_cells:
            return super().select_target(pilot, now, tree)
        if not len(self._costs):
            self._costs = np.empty(len(cells.flags), np.uint16)
            self._home_cell = cells.find_cell(tuple(plan_first_goals(self._plan)[self._node_id]))
        self.is_deploying = self._has_views = self._has_major_views = False
        self._own_cell = _get_node_cell(cells, tree, int(is_linked.argmax()))
        self._check_progress(pilot, now, cells, tree, is_linked)
        self._select_frontier(now, cells, pilot)
        if self._goal_cell < 0:
            return 0
        self._fill_costs(cells, self._goal_cell, int(self._costs[self._goal_cell]) + _DETOUR_COST)
        pilot.plan_as_transit()
        return routes.select_route_node(cells.shape, self._costs, tree, is_linked)

    def _check_progress(
        self, pilot: Pilot, now: float, cells: CellMap, tree: Records, is_linked: Mask
    ) -> None:
        """Mark a goal that the scout has looked around from, or block a way that it cannot fly."""
        point, costs = pilot.voxels.point, self._costs
        is_resuming, self._steered_at = now > self._steered_at + _MAX_PLAN_INTERVAL_S, now
        if is_resuming or self._goal_cell < 0:
            self._stall_point, self._moved_at, self._arrived_at = point, now, math.inf
            return
        if math.dist(point, self._stall_point) > _STALL_DISTANCE:
            self._stall_point, self._moved_at = point, now
        max_cost = _ARRIVAL_COST if pilot.has_arrived else routes.LEVEL_STEP_COST
        is_at_goal = costs[self._own_cell] <= max_cost
        self._arrived_at = min(self._arrived_at, now) if is_at_goal else math.inf
        if now >= self._arrived_at + _LOOK_AROUND_S:
            self._moved_at, self._arrived_at = now, now - _LOOK_AROUND_S + 0.4
            cells.flags[self._goal_cell] |= VISITED
            for node in np.flatnonzero(is_linked & (tree["cost"] < _VISIT_NODE_COST)).tolist():
                cell = _get_node_cell(cells, tree, node)
                cells.flags[cell] |= VISITED * bool(costs[cell] <= routes.LEVEL_STEP_COST)
        elif now > self._moved_at + _STALL_TIMEOUT_S:
            self._moved_at = now
            node = routes.select_route_node(cells.shape, costs, tree, is_linked)
            cell = _get_node_cell(cells, tree, node)
            blocked = routes.list_next_cells(cells.flags, cells.shape, costs, cell) or [cell]
            self._blocked_cells = np.append(self._blocked_cells, blocked)[-_MAX_BLOCKED_COUNT:]

    def _select_frontier(self, now: float, cells: CellMap, pilot: Pilot | None) -> None:
        """Select and claim the goal. A landed scout has no `pilot`."""
        voxel_s = self._grid.voxel_m / self._plan.navigation.speed_m_s
        self._idle_s = now + _IDLE_INTERVAL_S
        self._fill_costs(cells, self._own_cell, routes.UNREACHED)
        if self._home_cell >= 0 and cells.flags[self._home_cell] & (TOUCHED | SURFACE):
            self._home_cell = -1
        others = cells.list_claimants(now)
        others = others[others != self._node_id]
        flights_s = cells.claim_flights_s[others] + _CLAIM_TIE_S * np.sign(others - self._node_id)
        flights_s -= (1 - _CLAIM_AGE_SHARE) * (now - cells.claimed_at[others])
        scout = Scout(
            *((pilot.voxels.window, pilot.voxels.point) if pilot else _NO_VOXELS),
            cells.find_cell(self._plan.entrance),
            self._goal_cell,
            self._home_cell,
            cells.claimed_cells[others].astype(np.int64),
            flights_s / voxel_s,
            self._salt,
        )
        selection = select_frontier(
            cells.flags, cells.shape, self._costs, scout, self._get_weights(now)
        )
        self._charge(selection.operation_count)
        self._goal_cell, self.goal = selection.goal, None
        self._has_major_goal = selection.max_value >= _MAJOR_VALUE
        if selection.goal < 0:
            return
        self.goal = get_sector(self._grid, *get_cell_center(cells.shape, selection.goal))
        cost = int(self._costs[selection.goal])
        cells.claim_cell(now, self._node_id, selection.goal, cost * voxel_s)
        if selection.cover == COVERED and cost <= _ARRIVAL_COST and not self._is_at_start(now):
            self._is_door_searcher = False

    def _is_at_start(self, now: float) -> bool:
        return (now - self._launched_at) * self._plan.navigation.speed_m_s < _DOOR_SEARCH_START_M

    def _get_weights(self, now: float) -> Weights:
        if not self._is_door_searcher:
            return _WEIGHTS
        covered = _DOOR_SEARCH_COVERED_WEIGHTS[not self._is_at_start(now)]
        return _WEIGHTS._replace(cover=(covered, 1.0, *_WEIGHTS.cover[2:]))

    def _fill_costs(self, cells: CellMap, source: int, max_cost: int) -> None:
        self._charge(
            routes.fill_costs(
                cells.flags, cells.shape, self._blocked_cells, source, max_cost, self._costs
            )
        )


def _get_node_cell(cells: CellMap, tree: Records, node: int) -> int:
    return get_cell(cells.shape, int(tree["x"][node]), int(tree["y"][node]), int(tree["z"][node]))
