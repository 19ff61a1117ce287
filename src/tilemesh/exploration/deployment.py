"""Where each drone flies first. Every node derives it from the box, the floors and the entrance.

Drones launch in the order of their ids, so the lower ids of each role get the farther goals.
"""

import functools
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles, Words
from tilemesh.exploration.sectors import create_sector_grid
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import (
    estimate_flight_s,
    partition_points,
    plan_stations,
    sort_farthest_first,
)

_CLIMB_DELAY: Final = 0.3
"""More flight per metre of height, since the slowest climbers decide when a floor is done."""
_LAST_FLOOR_SHARE: Final = 0.15
"""More work for the top floor: its scouts wait for the way there, and get help from one side."""
_SWATH_M: Final = 5.0
"""The floor area that a scout surveys per metre of flight."""
_AREA_PER_SCOUT_M2: Final = 150.0
_PERIMETER_SHARES: Final = (0.08, 0.6)
_MIN_SURVEY_SHARE: Final = 0.35
"""Of the mean survey time, for the scouts that arrive last."""


@functools.lru_cache(maxsize=2)
def plan_first_goals(plan: MissionPlan) -> Doubles:
    """Return, by node id, the entrance, the replicas' stations and the scouts' first goals."""
    scout_count = plan.drone_count - plan.replica_count
    area_count = max(scout_count - plan.navigation.autopilot_count, 0)
    areas = sort_farthest_first(plan, _plan_areas(plan, area_count))
    unused_goals = np.tile(plan.entrance, (scout_count - area_count, 1))
    return np.concatenate(([plan.entrance], plan_stations(plan), areas, unused_goals))


@functools.lru_cache(maxsize=2)
def plan_first_claims(plan: MissionPlan) -> Words:
    """Return the sector of each first goal."""
    sectors = map(create_sector_grid(plan).find_sector, plan_first_goals(plan).tolist())
    return np.fromiter(sectors, np.uint16)


def _list_sector_centers(plan: MissionPlan) -> Doubles:
    grid = create_sector_grid(plan)
    sectors = range(grid.shape[0] * grid.shape[1] * grid.roof_layer)
    centers = np.array([grid.get_center(sector) for sector in sectors])
    return np.asarray(centers * grid.voxel_m + grid.origin_m)


def _plan_areas(plan: MissionPlan, scout_count: int) -> Doubles:
    """Return the centres of areas that are sized so that all scouts finish at the same time."""
    points, navigation = _list_sector_centers(plan), plan.navigation
    grid = create_sector_grid(plan)
    transit_s = estimate_flight_s(plan, plan.entrance, points)
    transit_s += _CLIMB_DELAY * np.abs(points[:, 2] - plan.entrance[2]) / navigation.speed_m_s
    order = np.argsort(-transit_s, kind="stable")
    sector_s = (grid.side * grid.voxel_m) ** 2 / (_SWATH_M * navigation.speed_m_s)
    mean_survey_s = sector_s * len(points) / max(scout_count, 1)
    works = 1 + _LAST_FLOOR_SHARE * (points[:, 2] > max(plan.floor_levels_m[-1], plan.entrance[2]))
    mean_survey_s *= works.mean()
    shares = np.full(len(points), 1 / len(points))
    for _ in range(30):
        arrival_s = transit_s.copy()
        arrival_s[order] += np.cumsum(shares[order]) * scout_count * navigation.launch_interval_s
        survey_s = mean_survey_s + shares @ arrival_s - arrival_s
        demands = works / np.maximum(survey_s, _MIN_SURVEY_SHARE * mean_survey_s)
        shares = (shares + demands / demands.sum()) / 2
    layer_shares = shares.reshape(grid.roof_layer, -1)
    least = int(scout_count >= grid.roof_layer)
    quotas = np.cumsum((layer_shares.sum(axis=1) * scout_count - least).clip(min=1e-9))
    counts = least + np.diff(
        np.round(quotas / quotas[-1] * (scout_count - least * len(quotas))), prepend=0
    )
    layers = zip(points.reshape(grid.roof_layer, -1, 3), layer_shares, counts, strict=True)
    centers = [c for layer, share, n in layers for c in partition_points(layer, share, int(n))]
    return np.array(centers).reshape(-1, 3)


def is_perimeter_scout(plan: MissionPlan, node_id: int) -> bool:
    """Return whether a scout looks for other ways in first. A small box has scouts to spare."""
    (width, depth, _), (x_m, y_m, _) = plan.grid.shape, plan.grid.tile_size_m
    area_m2 = width * x_m * depth * y_m * len(plan.floor_levels_m)
    spare_share = 1 - area_m2 / (_AREA_PER_SCOUT_M2 * (plan.drone_count - plan.replica_count))
    share, index = np.clip(spare_share, *_PERIMETER_SHARES), node_id - plan.replica_count
    return bool(int(index * share) > int((index - 1) * share))
