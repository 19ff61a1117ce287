"""Where each drone flies first. Every node derives it from the box, the floors and the entrance.

Drones launch in the order of their ids, so the lower ids of each role get the farther goals.
"""

import functools
import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles, Flags
from tilemesh.exploration.sectors import create_sector_grid
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

_CLIMB_FACTOR: Final = 2.9
"""The expected flight distance per metre of height, with the detours to openings."""
_DETOUR_FACTOR: Final = 1.1
_SWATH_M: Final = 5.0
"""The floor area that a scout surveys per metre of flight."""
_MIN_SURVEY_SHARE: Final = 0.35
"""Of the mean survey time, for the scouts that arrive last."""
_STATION_SPREAD: Final = 0.8
"""Stations are drawn toward the middle, since links matter more than the box's corners."""


@functools.lru_cache(maxsize=2)
def plan_first_goals(plan: MissionPlan) -> Doubles:
    """Return, by node id, the entrance, the replicas' stations and the scouts' first goals."""
    stations, scout_count = _plan_stations(plan), plan.drone_count - plan.replica_count
    goals = [np.array([plan.entrance])]
    for points in (stations, _plan_areas(plan, scout_count)):
        goals.append(
            points[np.argsort(-estimate_flight_s(plan, plan.entrance, points), kind="stable")]
        )
    return np.concatenate(goals)


@functools.lru_cache(maxsize=2)
def plan_first_claims(plan: MissionPlan) -> Flags:
    """Return the sector of each first goal."""
    sectors = map(create_sector_grid(plan).find_sector, plan_first_goals(plan).tolist())
    return np.fromiter(sectors, np.uint16)


def estimate_flight_s(plan: MissionPlan, start: Vector, ends: Doubles | Vector) -> Doubles:
    offsets = np.subtract(ends, start) * (1, 1, _CLIMB_FACTOR)
    return np.asarray(np.linalg.norm(offsets, axis=-1) * _DETOUR_FACTOR / plan.navigation.speed_m_s)


def _list_sector_centers(plan: MissionPlan) -> Doubles:
    grid = create_sector_grid(plan)
    centers = np.array([grid.get_center(sector) for sector in range(grid.sector_count)])
    return np.asarray(centers * grid.voxel_m + grid.origin_m)


def _plan_stations(plan: MissionPlan) -> Doubles:
    """Spread the replicas evenly over each floor; too few serve the floors at the entrance."""
    points = _list_sector_centers(plan)
    points = points[points[:, 2] == points[0, 2]]
    middle = points.mean(axis=0)
    levels_m = sorted(plan.floor_levels_m, key=lambda z: abs(z + 1 - plan.entrance[2]))
    stations = []
    for index, level_m in enumerate(levels_m):
        count = len(range(index, plan.replica_count, len(levels_m)))
        for center in _partition_points(points, np.ones(len(points)), count):
            stations.append((*(middle + _STATION_SPREAD * (center - middle))[:2], level_m + 1))
    return np.array(stations).reshape(-1, 3)


def _plan_areas(plan: MissionPlan, scout_count: int) -> Doubles:
    """Return the centres of areas that are sized so that all scouts finish at the same time."""
    points, navigation = _list_sector_centers(plan), plan.navigation
    grid = create_sector_grid(plan)
    transit_s = estimate_flight_s(plan, plan.entrance, points)
    order = np.argsort(-transit_s, kind="stable")
    sector_s = (grid.side * grid.voxel_m) ** 2 / (_SWATH_M * navigation.speed_m_s)
    mean_survey_s = sector_s * len(points) / max(scout_count, 1)
    shares = np.full(len(points), 1 / len(points))
    for _ in range(30):
        arrival_s = transit_s.copy()
        arrival_s[order] += np.cumsum(shares[order]) * scout_count * navigation.launch_interval_s
        survey_s = mean_survey_s + shares @ arrival_s - arrival_s
        demands = 1 / np.maximum(survey_s, _MIN_SURVEY_SHARE * mean_survey_s)
        shares = (shares + demands / demands.sum()) / 2
    layer_shares = shares.reshape(grid.shape[2], -1)
    counts = np.diff(np.round(np.cumsum(layer_shares.sum(axis=1)) * scout_count), prepend=0)
    layers = zip(points.reshape(grid.shape[2], -1, 3), layer_shares, counts, strict=True)
    centers = [c for layer, share, n in layers for c in _partition_points(layer, share, int(n))]
    return np.array(centers).reshape(-1, 3)


def _partition_points(points: Doubles, weights: Doubles, count: int) -> list[Doubles]:
    """Return the centres of `count` nearly square parts of a layer that have equal weight."""
    if not count:
        return []
    extent = np.ptp(points[:, :2], axis=0) + 1
    axis = int(extent[1] > extent[0])
    strip_count = min(count, round(math.sqrt(count * extent[axis] / extent[1 - axis])))
    part_counts = np.array([len(range(i, count, strip_count)) for i in range(strip_count)])
    strips = _split_weights(points[:, axis], weights, part_counts)
    return [
        part @ points / part.sum()
        for strip, part_count in zip(strips, part_counts, strict=True)
        for part in _split_weights(points[:, 1 - axis], strip, np.ones(part_count))
    ]


def _split_weights(coordinates: Doubles, weights: Doubles, ratios: Doubles) -> Doubles:
    """Return one row of weights per ratio, for consecutive ranges of `coordinates`."""
    groups = np.unique(coordinates, return_inverse=True)[1]
    totals = np.bincount(groups, weights)
    limits = np.cumsum([0, *ratios]) / ratios.sum() * totals.sum()
    below = np.clip((limits[:, None] - np.cumsum(totals) + totals) / (totals + 1e-12), 0, 1)
    return np.asarray(np.diff(below, axis=0)[:, groups] * weights)
