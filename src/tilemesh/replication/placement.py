"""The first placement of tiles on replicas, a pure function of the mission plan.

Every tile belongs to one shard for the whole mission. A shard's members change later only
through its own log.
"""

import functools
import itertools
from collections.abc import Collection
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from tilemesh.protocol.mission import TABLET_ID, MissionPlan

MEMBER_COUNT: Final = 3

_UNREACHABLE_TILE_WEIGHT: Final = 0.01
_NEIGHBOUR_COUNT: Final = 14
_BALANCING_PASS_COUNT: Final = 4

# Costs are in radio ranges, the unit of `_compute_distances`.
_SECOND_LEADERSHIP_COST: Final = 1.0
_TABLET_NEIGHBOUR_LEADER_COST: Final = 0.5
_TABLET_NEIGHBOUR_FOLLOWER_COST: Final = 0.3
_MEMBERSHIP_COST: Final = 0.6
_FLOOR_POLICY_COST: Final = 4.0
_SECOND_COPY_COST: Final = 2.0
_OUT_OF_RANGE_COST: Final = 20.0
_FOLLOWER_LINK_WEIGHT: Final = 0.15
"""Followers rarely talk to each other, so the floor policy outranks a direct link between them."""

_Array = NDArray[np.float64]


@dataclass(frozen=True)
class Placement:
    tile_shards: tuple[int, ...]
    """The shard of each tile."""
    members: tuple[tuple[int, ...], ...]
    """The initial members of each shard, preferred leader first."""
    shard_tiles: tuple[tuple[int, ...], ...]

    def get_tiles(self, shard: int) -> tuple[int, ...]:
        return self.shard_tiles[shard]


@functools.lru_cache(maxsize=4)
def plan_shards(plan: MissionPlan) -> Placement:
    """Split the grid into one compact block per replica, and choose each block's members."""
    if plan.replica_count < MEMBER_COUNT:
        raise ValueError(
            f"replica_count is {plan.replica_count}; a shard needs {MEMBER_COUNT} replicas"
        )
    grid = plan.grid
    centers = np.array([grid.get_tile_center(tile) for tile in range(grid.tile_count)])
    stations = np.array([station.position for station in plan.stations[1:]], dtype=np.float64)
    is_reachable = np.zeros(len(centers), dtype=bool)
    for station in stations:
        is_reachable |= _compute_distances(plan, centers, station[None])[:, 0] <= 1
    weights = np.where(is_reachable, 1.0, _UNREACHABLE_TILE_WEIGHT)

    radio_centers = centers.copy()
    radio_centers[:, 2] += plan.radio.slab_penalty_m * _find_floors(plan, centers)
    shard_count = min(plan.replica_count, grid.tile_count)
    blocks = _bisect_tiles(np.arange(len(centers)), radio_centers, weights, shard_count)
    centroids = np.array([np.average(centers[b], axis=0, weights=weights[b]) for b in blocks])

    tile_shards = np.empty(len(centers), dtype=int)
    for shard, block in enumerate(blocks):
        tile_shards[block] = shard
    return Placement(
        tuple(tile_shards.tolist()),
        _choose_members(plan, stations, _compute_distances(plan, centroids, stations)),
        tuple(tuple(sorted(block.tolist())) for block in blocks),
    )


def rank_replacements(
    plan: MissionPlan, remaining: tuple[int, ...], shard: int, learners: Collection[int] = ()
) -> list[int]:
    """Order the other replicas by their suitability to join the `remaining` members.

    `learners` already receive a copy from the caller; a second copy would share that link.
    """
    stations = plan.stations
    floors = {plan.get_floor(stations[member].position[2]) for member in remaining}

    def compute_cost(replica: int) -> float:
        position = stations[replica].position
        distances = [
            plan.compute_radio_distance(position, stations[member].position) / plan.radio.range_m
            for member in remaining
        ]
        is_one_floor = floors == {plan.get_floor(position[2])}
        # The last term spreads the shards of one lost replica over several neighbours.
        return (
            sum(distances)
            + _OUT_OF_RANGE_COST * sum(distance > 1 for distance in distances)
            + _FLOOR_POLICY_COST * (is_one_floor != (plan.placement == "same_floor"))
            + _SECOND_COPY_COST * (replica in learners)
            + 0.1 * ((replica + shard) % MEMBER_COUNT)
        )

    others = (r for r in range(1, plan.replica_count + 1) if r not in remaining)
    return sorted(others, key=compute_cost)


def _find_floors(plan: MissionPlan, points: _Array) -> NDArray[np.intp]:
    return np.maximum(0, np.searchsorted(plan.floor_levels_m, points[:, 2], side="right") - 1)


def _compute_distances(plan: MissionPlan, first: _Array, second: _Array) -> _Array:
    """Return all radio distances in ranges, rounded so that every processor agrees."""
    distances_m = np.linalg.norm(first[:, None] - second[None], axis=2)
    slab_counts = np.abs(_find_floors(plan, first)[:, None] - _find_floors(plan, second)[None])
    radio_distances_m = distances_m + plan.radio.slab_penalty_m * slab_counts
    return np.asarray(np.round(radio_distances_m / plan.radio.range_m, 6))


def _bisect_tiles(
    tiles: NDArray[np.intp], centers: _Array, weights: _Array, block_count: int
) -> list[NDArray[np.intp]]:
    """Split `tiles` recursively across their longest extent into blocks of equal weight."""
    if block_count == 1:
        return [tiles]
    is_heavy = weights[tiles] == weights[tiles].max()
    axes = np.argsort(np.ptp(centers[tiles[is_heavy]], axis=0), kind="stable")
    tiles = tiles[np.lexsort(centers[tiles][:, axes].T)]
    cumulative_weights = np.cumsum(weights[tiles])
    first_count = block_count // 2
    first_weight = cumulative_weights[-1] * first_count / block_count
    split = int(np.searchsorted(cumulative_weights, first_weight + 1e-6))
    split = min(max(split, first_count), len(tiles) - (block_count - first_count))
    return [
        *_bisect_tiles(tiles[:split], centers, weights, first_count),
        *_bisect_tiles(tiles[split:], centers, weights, block_count - first_count),
    ]


def _choose_members(
    plan: MissionPlan, stations: _Array, block_distances: _Array
) -> tuple[tuple[int, ...], ...]:
    """Assign leaders by a minimum-cost matching, then followers by repeated greedy choice."""
    replica_count = len(stations)
    tablet = np.array([plan.stations[TABLET_ID].position], dtype=np.float64)
    is_tablet_neighbour = _compute_distances(plan, tablet, stations)[0] <= 1
    leader_costs = block_distances**2 + _TABLET_NEIGHBOUR_LEADER_COST * is_tablet_neighbour
    _, slots = linear_sum_assignment(
        np.hstack([leader_costs, leader_costs + _SECOND_LEADERSHIP_COST])
    )
    leaders = slots % replica_count

    distances = _compute_distances(plan, stations, stations)
    link_costs = distances / 2 + _OUT_OF_RANGE_COST * (distances > 1)
    floors = _find_floors(plan, stations)
    options = []
    for shard, leader in enumerate(leaders):
        nearest = [r for r in np.argsort(distances[leader], kind="stable") if r != leader]
        pairs = np.array(list(itertools.combinations(nearest[:_NEIGHBOUR_COUNT], 2)))
        costs = (
            link_costs[leader]
            + block_distances[shard] / 2
            + _TABLET_NEIGHBOUR_FOLLOWER_COST * is_tablet_neighbour
        )[pairs].sum(axis=1) + _FOLLOWER_LINK_WEIGHT * link_costs[pairs[:, 0], pairs[:, 1]]
        is_one_floor = (floors[pairs] == floors[leader]).all(axis=1)
        costs += _FLOOR_POLICY_COST * (is_one_floor != (plan.placement == "same_floor"))
        options.append((pairs, costs))

    loads = 2 * np.bincount(leaders, minlength=replica_count)
    followers = [np.empty(0, dtype=int)] * len(leaders)
    for _ in range(_BALANCING_PASS_COUNT):
        for shard, (pairs, costs) in enumerate(options):
            loads[followers[shard]] -= 1
            followers[shard] = pairs[np.argmin(costs + _MEMBERSHIP_COST * loads[pairs].sum(axis=1))]
            loads[followers[shard]] += 1
    return tuple(
        (int(leader) + 1, *(int(follower) + 1 for follower in pair))
        for leader, pair in zip(leaders, followers, strict=True)
    )
