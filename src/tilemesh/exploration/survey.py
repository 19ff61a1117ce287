"""A scout's policy: fly to a goal sector, take the best views around it, and choose another.

The goal is also the scout's claim. A sector belongs to the nearest claim, and is worth less to
the other scouts until that claim moves or expires.
"""

import math
import random
from collections.abc import Iterable
from typing import Final

import numpy as np

from tilemesh.exploration import goals
from tilemesh.exploration.arrays import Words
from tilemesh.exploration.cost_field import CostField
from tilemesh.exploration.deployment import is_perimeter_scout, plan_first_goals
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import (
    COMPLETE,
    ENTERED,
    OUTDOOR_COMPLETE,
    QUADRANTS,
    RESOLVED,
    has_rooms,
    is_finished,
)
from tilemesh.exploration.sweep.policy import Sweep
from tilemesh.model.kernel import ChargeOperations, Floats, Records
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_FOREIGN_VALUE: Final = 0.1
_OTHER_LAYER_VALUE: Final = 0.15
"""Of a view through a hole, since that floor has its own scouts."""
_MIN_GOAL_VALUE: Final = _FOREIGN_VALUE**2
_OUTDOOR_VIEW_VALUE: Final = 0.3
"""Of unknown space outdoors, to a scout whose goal is outdoors. To the others it has none."""
_OUTDOOR_GOAL_VALUES: Final = (0.4, 4.0)
"""To an ordinary scout, and to a perimeter scout."""
_DOOR_SEARCH_FLIGHT_M: Final = 12.0
"""A scout that knows no way in first flies this far toward the middle of the box."""
_MIN_GOAL_SCORE: Final = 0.012
"""In octants per voxel of flight. A scout leaves a lesser goal to nearer ones, and lands."""
_MAJOR_GOAL_SCORE: Final = 0.3
_MAJOR_UTILITY_M2: Final = 2.5
"""With only lesser goals and views, a scout may verify floor first."""
_STAY_SHARE: Final = 0.3
"""A scout prefers a view to its goal if it has this share of the utility of its recent flight."""
_UTILITY_MEMORY_S: Final = 20.0
_NO_PROGRESS_HALF_LIFE_M: Final = 4.0
"""Each such flight to views that finish no octant halves the utility of further views."""
_NO_PROGRESS_MEMORY_S: Final = 60.0
_MIN_STAY_UTILITY_M2: Final = 0.15
_MAX_STAY_UTILITY_M2: Final = 2.5
_MIN_UTILITY_M2: Final = 0.03
_GOAL_FIXED_COST_M: Final = 8.0
_NEAR_GOAL_M: Final = 7.0
_NEAR_GOAL_FLIGHT_M: Final = 14.0
"""The flight near a goal after which a scout gives it up."""
_TRANSIT_TIMEOUT_FACTOR: Final = 4.0
_YIELD_INTERVAL_S: Final = 10.0
_MAX_STEP_S: Final = 3.0
"""A longer time between two plans was spent on another task."""
_IDLE_INTERVAL_S: Final = 7.0
_MAX_GOALS_PER_PLAN: Final = 2


class Survey:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        table: SectorTable,
        generator: random.Random,
        charge: ChargeOperations,
    ) -> None:
        self._node_id, self._plan, self._table = node_id, plan, table
        self._grid, self._salt, self._charge = table.grid, generator.getrandbits(20), charge
        self.goal: int | None = int(table.claimed_sectors[node_id])
        """The sector of `_zone`. None while nothing is left to explore."""
        self._is_outdoor_goal = False
        self.is_deploying = True
        """On the way to its first area, which has work even if the goal itself is finished."""
        self._is_perimeter = is_perimeter_scout(plan, node_id)
        self._own_zone = self._grid.find_sector(plan.entrance)
        self._start_s = self._idle_s = (
            plan.sortie.start_s + node_id * plan.navigation.launch_interval_s + _IDLE_INTERVAL_S
        )
        self._transit_s = float(
            estimate_flight_s(plan, plan.entrance, plan_first_goals(plan)[node_id])
        )
        self._elapsed_s = self._near_s = self._planned_s = 0.0
        self._has_views = self._takes_views = False
        """Views do not distract a scout on the way to its first goal or to a priority region."""
        self._mean_utility_m2 = self._no_progress_duration_s = 0.0
        self._planned_end_s = float(table.claim_expiry_s.max())
        self._yield_s, self._timed_out_goal = math.inf, -1
        self._has_new_region = self._has_major_views = False
        self._has_major_goal = True
        self._sweep, self.is_sweeping = Sweep(node_id, plan, table, charge), False

    @property
    def has_work(self) -> bool:
        return self.goal is not None or self._has_views or self._has_new_region

    @property
    def has_major_work(self) -> bool:
        is_assigned = self._has_new_region or len(self._table.reopened_sectors) > 0
        return self._has_major_goal or self._has_major_views or is_assigned

    def poll_work(self, now: float) -> bool:
        """Return whether there is any. An idle scout looks for a goal at intervals."""
        if self.goal is None and not self._has_views and now >= self._idle_s:
            self._select_goal(now)
        return self.has_work

    def start_region(self, sectors: Iterable[int]) -> None:
        self._table.reopen_sectors(sectors)
        self._has_new_region = True

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        step_s, self._planned_s = min(now - self._planned_s, _MAX_STEP_S), now
        self._own_zone = pilot.zone
        node = self._select_sweep_target(pilot, now, tree, step_s)
        self._has_new_region |= self.is_sweeping and node < 0 and not self.is_deploying
        self.is_sweeping = node >= 0
        if self.is_sweeping:
            return node
        if self._is_perimeter and self._own_zone >= self._grid.sector_count and now < self._start_s:
            self._is_outdoor_goal, self._idle_s = True, self._start_s + self._transit_s
        if self._has_new_region or (
            self._is_outdoor_goal and (now >= self._idle_s or self._table.is_open_sided)
        ):
            self._has_new_region, self.goal = False, None if self._has_new_region else self.goal
            pilot.discard_cost_field()
            self._select_goal(now)
        elif now >= self._idle_s and self.goal is not None:
            self._move_goal_indoors(now, self.goal)
        is_near_goal = self.goal is not None and self._is_near_goal(pilot, self.goal)
        self._takes_views |= is_near_goal
        self.is_deploying &= not is_near_goal
        self._mean_utility_m2 *= math.exp(-step_s / _UTILITY_MEMORY_S)
        self._no_progress_duration_s *= (
            0 if pilot.has_seen_more else math.exp(-step_s / _NO_PROGRESS_MEMORY_S)
        )
        view, utility_m2 = self._select_view(pilot, now, tree) if self._takes_views else (0, 0.0)
        self._has_views = utility_m2 >= _MIN_UTILITY_M2
        self._has_major_views = utility_m2 >= _MAJOR_UTILITY_M2
        if self.goal is not None:
            self._table.claim_sector(now, self._node_id, self.goal)
        threshold_m2 = min(
            max(_STAY_SHARE * self._mean_utility_m2, _MIN_STAY_UTILITY_M2), _MAX_STAY_UTILITY_M2
        )
        if utility_m2 >= threshold_m2 or (self.goal is None and self._has_views):
            self._mean_utility_m2 += utility_m2 * step_s / _UTILITY_MEMORY_S
            self._no_progress_duration_s += step_s
            self._is_perimeter &= self._own_zone >= self._grid.sector_count  # It has found a door.
            return view
        self._elapsed_s += step_s
        self._near_s += step_s * (is_near_goal or self._near_s > 0)
        for _ in range(_MAX_GOALS_PER_PLAN):
            if self.goal is None:
                break
            if (node := self._approach_goal(pilot, now, tree, self.goal)) >= 0:
                return node
            pilot.discard_cost_field()
            self._select_goal(now)
        return view if self._has_views else 0

    def _select_sweep_target(self, pilot: Pilot, now: float, tree: Records, step_s: float) -> int:
        """On open floors, return a node of the first pass while it lasts, and otherwise -1."""
        table, goal = self._table, self.goal
        if len(table.reopened_sectors) or not (pilot.is_mapping and table.has_open_floors):
            return -1
        if self.is_deploying and goal is not None:
            if self._grid.get_layer(goal) != self._grid.get_layer(pilot.sector):
                return -1
            if self._sweep.is_first_goal_due(pilot, now, goal):
                table.claim_sector(now, self._node_id, goal)
                node = pilot.select_transit_target(now, tree, goal)
                self._elapsed_s += step_s
                is_late = self._elapsed_s > _TRANSIT_TIMEOUT_FACTOR * self._transit_s
                if not (is_late or pilot.is_goal_enclosed):
                    return node
            self.is_deploying, self._has_new_region = False, True
        if (node := self._sweep.select_target(pilot, now, tree)) >= 0:
            self.goal, self._has_major_goal = self._sweep.gap, True
        return node

    def _move_goal_indoors(self, now: float, goal: int) -> None:
        """Among rooms, move a goal that is beyond the entrance floor's outer walls inside them."""
        self._idle_s, flags = now + _IDLE_INTERVAL_S, self._table.flags
        if has_rooms(flags) and not len(self._table.reopened_sectors):
            self.goal = goals.move_into_footprint(self._grid, flags, goal)

    def _select_view(self, pilot: Pilot, now: float, tree: Records) -> tuple[int, float]:
        """Discount the utility, which can promise what no frame shows, such as a heap's inside."""
        own_sector = pilot.sector if self.goal is None else self.goal
        values = self._compute_values(now, own_sector, _FOREIGN_VALUE) * _OTHER_LAYER_VALUE
        values.reshape(self._grid.shape[2], -1)[self._grid.get_layer(own_sector)] /= (
            _OTHER_LAYER_VALUE
        )
        view, utility_m2 = pilot.select_viewpoint(
            tree, values, _OUTDOOR_VIEW_VALUE * self._is_outdoor_goal
        )
        no_progress_m = self._no_progress_duration_s * self._plan.navigation.speed_m_s
        return view, utility_m2 * 0.5 ** (no_progress_m / _NO_PROGRESS_HALF_LIFE_M)

    def _is_near_goal(self, pilot: Pilot, goal: int) -> bool:
        (x, y, _), grid = pilot.voxels.point, self._grid
        distance_m = math.dist((x, y), grid.get_center(goal)[:2]) * grid.voxel_m
        low, high = sorted(map(grid.get_layer, (pilot.sector, goal)))
        return distance_m < _NEAR_GOAL_M and high - low < 2 and not grid.has_slab[low:high].any()

    def _approach_goal(self, pilot: Pilot, now: float, tree: Records, goal: int) -> int:
        """Return a node that shows more of `goal` or leads to it, or -1 if the goal is finished."""
        flags, speed_m_s = self._table.flags, self._plan.navigation.speed_m_s
        is_assigned = len(self._table.reopened_sectors) > 0
        if self._is_outdoor_goal:
            if flags[goal] & OUTDOOR_COMPLETE:
                return -1
        elif is_assigned:
            # A strip of the sector on this side of a wall has no frontier, and looks finished.
            if flags[goal] & COMPLETE:
                return -1
        elif is_finished(int(flags[goal])) and not self.is_deploying:
            return -1
        if not is_assigned and self._yields_goal(now, goal):
            return -1
        timeout_s = _NEAR_GOAL_FLIGHT_M / speed_m_s
        if self._near_s > timeout_s:
            self._abandon_goal(goal)
            return -1
        if self._elapsed_s > 2 * timeout_s + _TRANSIT_TIMEOUT_FACTOR * self._transit_s:
            if self._timed_out_goal == goal:  # The first time, it may only have lost its way.
                self._abandon_goal(goal)
            self._timed_out_goal, self._elapsed_s = goal, 0.0
            return -1
        if self._is_near_goal(pilot, goal):
            values = np.zeros(len(flags), np.float32)
            values[goal] = 1
            node, utility_m2 = pilot.select_viewpoint(tree, values, float(self._is_outdoor_goal))
            if utility_m2 >= _MIN_UTILITY_M2:
                return node
            if self._contains_node(tree, goal):
                self._abandon_goal(goal)
                return -1
        zone = goal + self._is_outdoor_goal * self._grid.sector_count
        node = pilot.select_transit_target(now, tree, zone)
        if not pilot.is_goal_enclosed:
            return node
        grid = self._grid
        if (
            pilot.zone < grid.sector_count
            or self._takes_views
            or self._elapsed_s * speed_m_s > _DOOR_SEARCH_FLIGHT_M
        ):
            return -1
        width, depth, _ = grid.shape
        middle = width // 2 + width * (depth // 2 + depth * grid.entrance_layer)
        return pilot.select_transit_target(now, tree, middle)

    def _yields_goal(self, now: float, goal: int) -> bool:
        """Return, at intervals, whether a scout with a lower id has claimed the same spot."""
        table = self._table
        if now < self._yield_s:
            return False
        self._yield_s = now + _YIELD_INTERVAL_S
        distances = table.measure_distances(goal, table.claimed_sectors[: self._node_id])
        return bool((distances[table.claim_expiry_s[: self._node_id] > now] < 2).any())

    def _abandon_goal(self, goal: int) -> None:
        flags = self._table.flags
        if self._is_outdoor_goal:
            flags[goal] |= OUTDOOR_COMPLETE
        else:
            flags[goal] |= RESOLVED * (flags[goal] // ENTERED & QUADRANTS or QUADRANTS)

    def _contains_node(self, tree: Records, sector: int) -> bool:
        grid = self._grid
        (x, y, _), layer = grid.get_center(sector), grid.get_layer(sector)
        is_inside = np.maximum(np.abs(tree["x"] - x), np.abs(tree["y"] - y)) < grid.side / 2
        heights = tree["z"][is_inside]
        return bool(
            ((heights >= grid.layer_edges[layer]) & (heights < grid.layer_edges[layer + 1])).any()
        )

    def _select_goal(self, now: float) -> None:
        """Select from the region while any of it is left."""
        grid, table = self._grid, self._table
        costs = CostField(grid, table.flags, self._own_zone, 0, self._charge).costs
        self._charge(2 * goals.SECTOR_OPERATIONS * len(costs))
        values = self._compute_values(now, self._own_zone % grid.sector_count, _MIN_GOAL_VALUE)
        own_layer = grid.get_layer(self._own_zone % grid.sector_count)
        bias = goals.GoalBias(
            own_layer if self.goal is None else grid.get_layer(self.goal),
            _OUTDOOR_GOAL_VALUES[self._is_perimeter] * (not table.is_open_sided),
            _GOAL_FIXED_COST_M / grid.voxel_m,
            0.0 if len(table.reopened_sectors) else _MIN_GOAL_SCORE,
            self._salt,
        )
        zone = goals.select_goal(grid, table.flags, values, self._list_claims(now), costs, bias)
        if zone < 0 and len(table.reopened_sectors):
            table.reopen_sectors(())
            del costs, values
            self._select_goal(now)
            return
        if not has_rooms(table.flags):  # Behind a door, a small frontier can hide much.
            bias = bias._replace(min_score=_MAJOR_GOAL_SCORE)
        self._has_major_goal = zone >= 0 and zone == goals.select_goal(
            grid, table.flags, values, self._list_claims(now), costs, bias
        )
        self.is_deploying = False
        self._yield_s, self._idle_s = now + _YIELD_INTERVAL_S, now + _IDLE_INTERVAL_S
        goal = (zone % grid.sector_count if zone >= 0 else None, zone >= grid.sector_count)
        if goal == (self.goal, self._is_outdoor_goal):
            return
        self.goal, self._is_outdoor_goal = goal
        distance_m = min(float(costs[zone]), sum(grid.extent)) * grid.voxel_m
        self._transit_s = distance_m / self._plan.navigation.speed_m_s
        self._elapsed_s = self._near_s = 0.0
        is_on_layer = grid.get_layer(zone % grid.sector_count) == own_layer
        self._takes_views = is_on_layer and not len(table.reopened_sectors)

    def _list_claims(self, now: float) -> Words:
        """Other floors' claims are seldom heard, so they stand until the planned end."""
        table, area = self._table, self._grid.shape[0] * self._grid.shape[1]
        is_live = table.claim_expiry_s > now
        if now < self._planned_end_s:
            is_elsewhere = (
                table.claimed_sectors // area != self._own_zone % len(table.flags[1:]) // area
            )
            is_live |= is_elsewhere & (table.claim_expiry_s > 0)
        is_live[self._node_id] = False
        return self._table.claimed_sectors[is_live]

    def _compute_values(self, now: float, own_sector: int, min_value: float) -> Floats:
        table, claims = self._table, self._list_claims(now)
        self._charge(goals.CLAIM_OPERATIONS * len(claims) + 4 * len(table.flags))
        values = goals.compute_values(self._grid, claims, own_sector, _FOREIGN_VALUE)
        np.maximum(values, min_value, out=values)
        if len(table.reopened_sectors):
            values[:] = 0
            values[table.reopened_sectors] = 1
        return values
