"""The first placement of tiles on replicas, a pure function of the mission plan.

Every tile belongs to one shard for the whole mission. A shard's members change later only
through its own log. The tiles around a hotspot go round-robin to three nearby leaders' shards.
Those three also follow each other, so hot traffic needs no relay even after a failover.
"""

import functools
import itertools
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from tilemesh.protocol.mission import TABLET_ID, MissionPlan

MEMBER_COUNT: Final = 3

_UNREACHABLE_TILE_WEIGHT: Final = 0.01
_NEIGHBOUR_COUNT: Final = 14
_BALANCING_PASS_COUNT: Final = 4
_MIN_HOTSPOT_SCOUT_COUNT: Final = 16
"""Fewer scouts do not saturate one leader."""
_HOTSPOT_RADIUS_M: Final = 6.0
"""Tiles within this distance of a hotspot, at most one floor away, count as hot."""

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
_HOT_WEIGHT: Final = 4.0
"""A hotspot's distance to a follower counts this many times that of a block."""

_Array = NDArray[np.float64]
_Indices = NDArray[np.intp]


class _FollowerOptions(NamedTuple):
    pairs: _Indices
    """(option_count, 2) indices into the replicas' stations."""
    costs: _Array


@dataclass(frozen=True)
class Placement:
    tile_shards: tuple[int, ...]
    """The shard of each tile."""
    members: tuple[tuple[int, ...], ...]
    """The initial members of each shard, preferred leader first."""
    shard_tiles: tuple[tuple[int, ...], ...]
    hot_shards: frozenset[int]
    """The shards that share the tiles of a hotspot."""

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
    block_distances = _compute_distances(plan, centroids, stations)
    leaders = _choose_leaders(plan, stations, block_distances)
    options = [
        _list_follower_options(plan, stations, leader, distances)
        for leader, distances in zip(leaders, block_distances, strict=True)
    ]
    hot_groups = list(_list_hot_groups(plan, stations, centers, leaders))
    for hot_shards, hot_tiles in hot_groups:
        _distribute_tiles(tile_shards, hot_tiles, hot_shards)
        for shard in hot_shards:
            pair = leaders[[other for other in hot_shards if other != shard]]
            options[shard] = _FollowerOptions(pair[None], np.zeros(1))
    return Placement(
        tuple(tile_shards.tolist()),
        _choose_followers(plan, leaders, options),
        tuple(tuple(np.flatnonzero(tile_shards == shard).tolist()) for shard in range(shard_count)),
        frozenset(shard for hot_shards, _ in hot_groups for shard in hot_shards),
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


def _find_tablet_neighbours(plan: MissionPlan, stations: _Array) -> NDArray[np.bool_]:
    tablet = np.array([plan.stations[TABLET_ID].position], dtype=np.float64)
    return np.asarray(_compute_distances(plan, tablet, stations)[0] <= 1)


def _choose_leaders(plan: MissionPlan, stations: _Array, block_distances: _Array) -> _Indices:
    """Return each shard's leader as an index into `stations`, by a minimum-cost matching."""
    is_tablet_neighbour = _find_tablet_neighbours(plan, stations)
    costs = block_distances**2 + _TABLET_NEIGHBOUR_LEADER_COST * is_tablet_neighbour
    _, slots = linear_sum_assignment(np.hstack([costs, costs + _SECOND_LEADERSHIP_COST]))
    return np.asarray(slots % len(stations))


def _list_follower_options(
    plan: MissionPlan, stations: _Array, leader: int, tile_distances: _Array
) -> _FollowerOptions:
    """Return the cost of each pair of neighbours of `leader`. `tile_distances` is per station."""
    (distances,) = _compute_distances(plan, stations[[leader]], stations)
    nearest = np.array([r for r in np.argsort(distances, kind="stable") if r != leader])
    nearest = nearest[:_NEIGHBOUR_COUNT]
    first, second = np.triu_indices(len(nearest), 1)
    pairs = np.column_stack([nearest[first], nearest[second]])
    pair_distances = _compute_distances(plan, stations[nearest], stations[nearest])[first, second]
    costs = (
        _compute_link_costs(distances)
        + tile_distances / 2
        + _TABLET_NEIGHBOUR_FOLLOWER_COST * _find_tablet_neighbours(plan, stations)
    )[pairs].sum(axis=1) + _FOLLOWER_LINK_WEIGHT * _compute_link_costs(pair_distances)
    floors = _find_floors(plan, stations)
    is_one_floor = (floors[pairs] == floors[leader]).all(axis=1)
    costs += _FLOOR_POLICY_COST * (is_one_floor != (plan.placement == "same_floor"))
    return _FollowerOptions(pairs, costs)


def _compute_link_costs(distances: _Array) -> _Array:
    return np.asarray(distances / 2 + _OUT_OF_RANGE_COST * (distances > 1))


def _choose_followers(
    plan: MissionPlan, leaders: _Indices, options: list[_FollowerOptions]
) -> tuple[tuple[int, ...], ...]:
    """Balance the memberships by repeated greedy choice, and return each shard's node ids."""
    loads = 2 * np.bincount(leaders, minlength=plan.replica_count)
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


def _list_hot_groups(
    plan: MissionPlan, stations: _Array, centers: _Array, leaders: _Indices
) -> Iterator[tuple[list[int], _Indices]]:
    """Yield three shards and the hot tiles of each busy hotspot. No shard is yielded twice."""
    free_shards = {int(leader): shard for shard, leader in enumerate(leaders)}
    half_size_m = np.array(plan.grid.tile_size_m) / 2
    for hotspot in plan.hotspots:
        position = np.array([hotspot.position], dtype=np.float64)
        (distances,) = _compute_distances(plan, position, stations)
        nearest = int(distances.argmin())
        pairs, costs = _list_follower_options(plan, stations, nearest, _HOT_WEIGHT * distances)
        replicas = [nearest, *pairs[costs.argmin()].tolist()]
        if hotspot.scout_count < _MIN_HOTSPOT_SCOUT_COUNT or not free_shards.keys() >= {*replicas}:
            continue
        gaps_m = np.linalg.norm(np.maximum(0, np.abs(centers - position) - half_size_m), axis=1)
        floor_gaps = np.abs(_find_floors(plan, centers) - _find_floors(plan, position))
        tiles = np.flatnonzero((np.round(gaps_m, 6) < _HOTSPOT_RADIUS_M) & (floor_gaps <= 1))
        order = np.lexsort((np.round(gaps_m[tiles], 6), floor_gaps[tiles]))
        yield [free_shards.pop(replica) for replica in replicas], tiles[order]


def _distribute_tiles(tile_shards: _Indices, tiles: _Indices, shards: list[int]) -> None:
    """Move `tiles` to `shards` round-robin, except the last tile of a shard."""
    for tile, shard in zip(tiles, itertools.cycle(shards)):
        if np.count_nonzero(tile_shards == tile_shards[tile]) > 1:
            tile_shards[tile] = shard
