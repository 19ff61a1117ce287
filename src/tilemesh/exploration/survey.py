"""A scout's policy: fly to a goal sector, take the best views around it, and choose another.

The goal is also the scout's claim. A sector belongs to the nearest claim, and is worth less to
the other scouts until that claim moves or expires.
"""

import math
import random
from typing import Final

import numpy as np

from tilemesh.exploration import goals
from tilemesh.exploration.cost_field import CostField
from tilemesh.exploration.deployment import estimate_flight_s, plan_first_goals
from tilemesh.exploration.knowledge import Knowledge
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sectors import ABANDONED, COMPLETE, MIN_SEEN_OCTANT_COUNT, SEEN_OCTANTS
from tilemesh.model.kernel import ChargeOperations, Floats, Records
from tilemesh.protocol.mission import MissionPlan

_FOREIGN_VALUE: Final = 0.2
_PRIORITY_VALUE: Final = 100.0
_PRIORITY_SECTORS_PER_SCOUT: Final = 2.0
_MIN_PRIORITY_SCOUT_COUNT: Final = 6
_STAY_SHARE: Final = 0.5
"""A scout prefers a view to its goal if it has this share of the utility of its recent flight."""
_UTILITY_MEMORY_S: Final = 20.0
_FUTILITY_HALF_LIFE_M: Final = 4.0
"""Each such flight to views that finish no octant halves the utility of further views."""
_FUTILITY_MEMORY_S: Final = 60.0
_MIN_STAY_UTILITY_M2: Final = 0.15
_MAX_STAY_UTILITY_M2: Final = 2.5
_MIN_UTILITY_M2: Final = 0.03
_GOAL_FIXED_COST_M: Final = 8.0
_NEAR_GOAL_M: Final = 7.0
_NEAR_GOAL_FLIGHT_M: Final = 25.0
"""The flight near a goal after which a scout gives it up."""
_TRANSIT_TIMEOUT_FACTOR: Final = 4.0
_YIELD_INTERVAL_S: Final = 10.0
_MAX_STEP_S: Final = 3.0
"""A longer time between two plans was spent on another task."""
_MAX_GOALS_PER_PLAN: Final = 2
_MAX_FAILED_GOAL_COUNT: Final = 64


class Survey:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        knowledge: Knowledge,
        generator: random.Random,
        charge: ChargeOperations,
    ) -> None:
        self._node_id, self._plan, self._knowledge = node_id, plan, knowledge
        self._grid, self._random, self._charge = knowledge.grid, generator, charge
        self.goal: int | None = int(knowledge.claimed_sectors[node_id])
        """None while nothing is left to explore."""
        self._transit_s = float(
            estimate_flight_s(plan, plan.entrance, plan_first_goals(plan)[node_id])
        )
        self._elapsed_s = self._near_s = self._planned_s = 0.0
        self._has_views = self._takes_views = False
        """Views do not distract a scout on the way to its first goal or to a priority region."""
        self._mean_utility_m2 = self._futile_s = 0.0
        self._yield_s = math.inf
        self._failed_goals: list[int] = []
        self._epoch, self._serves_priority = 0, False

    def has_work(self) -> bool:
        return self.goal is not None or self._has_views or self._epoch != self._knowledge.epoch

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        step_s, self._planned_s = min(now - self._planned_s, _MAX_STEP_S), now
        self._serve_priority_region(pilot, now)
        is_near_goal = self.goal is not None and self._is_near_goal(pilot, self.goal)
        self._takes_views |= is_near_goal
        self._mean_utility_m2 *= math.exp(-step_s / _UTILITY_MEMORY_S)
        self._futile_s *= 0 if pilot.has_seen_more else math.exp(-step_s / _FUTILITY_MEMORY_S)
        view, utility_m2 = self._select_view(pilot, now, tree) if self._takes_views else (0, 0.0)
        self._has_views = utility_m2 >= _MIN_UTILITY_M2
        if self.goal is not None:
            self._knowledge.claim_sector(now, self._node_id, self.goal)
        threshold_m2 = min(
            max(_STAY_SHARE * self._mean_utility_m2, _MIN_STAY_UTILITY_M2), _MAX_STAY_UTILITY_M2
        )
        if utility_m2 >= threshold_m2 or (self.goal is None and self._has_views):
            self._mean_utility_m2 += utility_m2 * step_s / _UTILITY_MEMORY_S
            self._futile_s += step_s
            return view
        self._elapsed_s += step_s
        self._near_s += step_s * (is_near_goal or self._near_s > 0)
        for _ in range(_MAX_GOALS_PER_PLAN):
            if self.goal is None:
                break
            if (node := self._approach_goal(pilot, now, tree, self.goal)) >= 0:
                return node
            self._select_goal(pilot, now)
        return view if self._has_views else 0

    def _select_view(self, pilot: Pilot, now: float, tree: Records) -> tuple[int, float]:
        """Discount the utility, which can promise what no frame shows, such as a heap's inside."""
        own_sector = pilot.sector if self.goal is None else self.goal
        values = self._compute_values(now, own_sector, _FOREIGN_VALUE)
        view, utility_m2 = pilot.select_viewpoint(tree, values)
        futile_m = self._futile_s * self._plan.navigation.speed_m_s
        return view, utility_m2 * 0.5 ** (futile_m / _FUTILITY_HALF_LIFE_M)

    def _is_near_goal(self, pilot: Pilot, goal: int) -> bool:
        (x, y, _), grid = pilot.voxels.point, self._grid
        distance_m = math.dist((x, y), grid.get_center(goal)[:2]) * grid.voxel_m
        return distance_m < _NEAR_GOAL_M and grid.get_layer(pilot.sector) == grid.get_layer(goal)

    def _approach_goal(self, pilot: Pilot, now: float, tree: Records, goal: int) -> int:
        """Return a node that shows more of `goal` or leads to it, or -1 if the goal is finished."""
        flags, speed_m_s = self._knowledge.flags, self._plan.navigation.speed_m_s
        if flags[goal] & COMPLETE or self._yields_goal(now, goal):
            return -1
        timeout_s = _NEAR_GOAL_FLIGHT_M / speed_m_s
        if (
            self._near_s > timeout_s
            or self._elapsed_s > 2 * timeout_s + _TRANSIT_TIMEOUT_FACTOR * self._transit_s
        ):
            self._abandon_goal(goal)
            return -1
        if self._is_near_goal(pilot, goal):
            values = np.zeros(len(flags), np.float32)
            values[goal] = 1
            node, utility_m2 = pilot.select_viewpoint(tree, values)
            if utility_m2 >= _MIN_UTILITY_M2:
                return node
            if self._contains_node(tree, goal):
                if int(flags[goal] & SEEN_OCTANTS).bit_count() >= MIN_SEEN_OCTANT_COUNT:
                    flags[goal] |= COMPLETE
                else:
                    self._abandon_goal(goal)
                return -1
        return pilot.select_transit_target(now, tree, goal)

    def _yields_goal(self, now: float, goal: int) -> bool:
        """Return, at intervals, whether a scout with a lower id has claimed the same spot."""
        knowledge = self._knowledge
        if now < self._yield_s:
            return False
        self._yield_s = now + _YIELD_INTERVAL_S
        distances = knowledge.measure_distances(goal, knowledge.claimed_sectors[: self._node_id])
        return bool((distances[knowledge.claim_expiry_s[: self._node_id] > now] < 2).any())

    def _abandon_goal(self, goal: int) -> None:
        flags = self._knowledge.flags
        flags[goal] |= COMPLETE if flags[goal] & ABANDONED else ABANDONED
        self._failed_goals = [*self._failed_goals[-_MAX_FAILED_GOAL_COUNT:], goal]

    def _contains_node(self, tree: Records, sector: int) -> bool:
        grid = self._grid
        (x, y, _), layer = grid.get_center(sector), grid.get_layer(sector)
        is_inside = np.maximum(np.abs(tree["x"] - x), np.abs(tree["y"] - y)) < grid.side / 2
        heights = tree["z"][is_inside]
        return bool(
            ((heights >= grid.layer_edges[layer]) & (heights < grid.layer_edges[layer + 1])).any()
        )

    def _select_goal(self, pilot: Pilot, now: float) -> None:
        grid, flags, sector = self._grid, self._knowledge.flags, pilot.sector
        costs = CostField(grid, flags, sector, 0, self._charge).costs
        self._charge(goals.SECTOR_OPERATIONS * len(costs))
        values = self._compute_values(now, sector, _FOREIGN_VALUE**3)
        values[self._failed_goals] = 0
        fixed_cost, salt = _GOAL_FIXED_COST_M / grid.voxel_m, self._random.getrandbits(20)
        goal = goals.select_goal(grid, flags, values, costs, fixed_cost, salt)
        self._yield_s = now + _YIELD_INTERVAL_S
        if goal == self.goal:
            return
        self.goal = goal if goal >= 0 else None
        self._transit_s = (
            min(float(costs[goal]), max(grid.extent))
            * grid.voxel_m
            / self._plan.navigation.speed_m_s
        )
        self._elapsed_s = self._near_s = 0.0
        self._takes_views = not self._knowledge.is_priority[goal]

    def _compute_values(self, now: float, own_sector: int, min_value: float) -> Floats:
        knowledge = self._knowledge
        is_live = knowledge.claim_expiry_s > now
        is_live[self._node_id] = False
        claims = knowledge.claimed_sectors[is_live]
        self._charge(goals.CLAIM_OPERATIONS * len(claims) + 4 * len(knowledge.flags))
        values = goals.compute_values(
            self._grid, knowledge.flags, claims, own_sector, _FOREIGN_VALUE, min_value
        )
        if self._serves_priority:
            values[knowledge.is_priority & (knowledge.flags < COMPLETE)] *= _PRIORITY_VALUE
        return values

    def _serve_priority_region(self, pilot: Pilot, now: float) -> None:
        """Turn to the priority region if few other scouts have claims that are nearer to it."""
        knowledge = self._knowledge
        if self._epoch != knowledge.epoch:
            self._epoch, self._serves_priority = knowledge.epoch, False
        sectors = np.flatnonzero(knowledge.is_priority).astype(np.uint16)
        sectors = sectors[knowledge.flags[sectors] < ABANDONED]
        if self._serves_priority or not len(sectors):
            return
        nearest = int(sectors[knowledge.measure_distances(pilot.sector, sectors).argmin()])
        claims = np.append(knowledge.claimed_sectors, np.uint16(pilot.sector))
        distances = knowledge.measure_distances(nearest, claims)
        own_distance = min(distances[self._node_id], distances[-1])
        rank = np.count_nonzero(distances[self._plan.replica_count + 1 :] < own_distance)
        if rank < _MIN_PRIORITY_SCOUT_COUNT + len(sectors) / _PRIORITY_SECTORS_PER_SCOUT:
            self._serves_priority, self._failed_goals = True, []
            self._select_goal(pilot, now)
