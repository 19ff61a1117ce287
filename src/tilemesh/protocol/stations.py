"""Where each replica is expected to land: a function of the box, the floors and the entrance.

Exploration sends the replicas there first, replication chooses the first members by it, and the
mesh forwards toward it.
"""

import functools
import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

Doubles = NDArray[np.float64]

_CLIMB_FACTOR: Final = 2.9
"""The expected flight distance per metre of height, with the detours to openings."""
_DETOUR_FACTOR: Final = 1.1
_STATION_SPREAD: Final = 0.8
"""Stations are drawn toward the middle, since links matter more than the box's corners."""
FLOOR_DISTANCE: Final = 0.4
"""What a slab takes from the range of a radio, in ranges."""


def plan_stations(plan: MissionPlan) -> Doubles:
    """Spread the replicas evenly over each floor; too few serve the floors at the entrance.

    Rows follow `plan.replica_ids`, which is the order of launch, so the farthest station is first.
    """
    grid = plan.grid
    points = np.array([grid.get_tile_center(tile) for tile in range(math.prod(grid.shape[:2]))])
    middle = points.mean(axis=0)
    levels_m = sorted(plan.floor_levels_m, key=lambda z: abs(z + 1 - plan.entrance[2]))
    stations = []
    for index, level_m in enumerate(levels_m):
        count = len(range(index, len(plan.replica_ids), len(levels_m)))
        for center in partition_points(points, np.ones(len(points)), count):
            stations.append((*(middle + _STATION_SPREAD * (center - middle))[:2], level_m + 1))
    return sort_farthest_first(plan, np.array(stations).reshape(-1, 3))


@functools.lru_cache(maxsize=4)
def plan_compact_stations(plan: MissionPlan) -> NDArray[np.float32]:
    return plan_stations(plan).astype(np.float32)


def get_station(plan: MissionPlan, replica_id: int) -> Vector:
    x, y, z = plan_compact_stations(plan)[plan.replica_ids.index(replica_id)].tolist()
    return x, y, z


def sort_farthest_first(plan: MissionPlan, points: Doubles) -> Doubles:
    return points[np.argsort(-estimate_flight_s(plan, plan.entrance, points), kind="stable")]


def estimate_flight_s(plan: MissionPlan, start: Vector, ends: Doubles | Vector) -> Doubles:
    offsets = np.subtract(ends, start) * (1, 1, _CLIMB_FACTOR)
    return np.asarray(np.linalg.norm(offsets, axis=-1) * _DETOUR_FACTOR / plan.navigation.speed_m_s)


def estimate_distance(plan: MissionPlan, first: Vector, second: Vector) -> float:
    """Return a distance in nominal radio ranges. It ranks positions, and says nothing of links."""
    floor_count = abs(plan.get_floor(first[2]) - plan.get_floor(second[2]))
    return math.dist(first, second) / plan.radio.range_m + FLOOR_DISTANCE * floor_count


def partition_points(points: Doubles, weights: Doubles, count: int) -> list[Doubles]:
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
