"""The tiles of each shard and its first voters: a function of the bounding box and the entrance.

Every tile belongs to one shard for the whole mission. The voters change later, by consensus.
"""

import functools
import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.network.mesh import Relay
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.messages import (
    MAX_VOTER_COUNT,
    MEMBER_COUNT,
    Configuration,
    Incarnation,
)

LOCAL_DISTANCE: Final = 0.4
"""The leadership moves at once to a replica this near to the shard's centre."""

_FLOOR_DISTANCE: Final = 0.4


@dataclass(frozen=True)
class Placement:
    tile_shards: tuple[int, ...]
    """The shard of each tile."""
    shard_tiles: tuple[tuple[int, ...], ...]
    centers: tuple[Vector, ...]
    """Of each shard's tiles."""
    members: tuple[tuple[int, ...], ...]
    """The initial members of each shard, the first leader first."""
    witnesses: tuple[tuple[int, ...], ...]

    def get_tiles(self, shard: int) -> tuple[int, ...]:
        return self.shard_tiles[shard]

    def create_configuration(self, shard: int) -> Configuration:
        voter_ids = sorted(self.members[shard] + self.witnesses[shard])
        voters = tuple(Incarnation(node_id, 0, 0) for node_id in voter_ids)
        return Configuration(0, 0, self.members[shard], (), voters)


@functools.lru_cache(maxsize=4)
def plan_shards(plan: MissionPlan) -> Placement:
    """Split the grid into one compact block per replica, and choose each block's voters.

    They are the replicas that are likely to land there. A wrong guess costs one move of the shard.
    """
    grid, replica_count = plan.grid, plan.replica_count
    if replica_count < MEMBER_COUNT:
        raise ValueError(f"replica_count is {replica_count}; a shard needs {MEMBER_COUNT} replicas")
    centers = np.array([grid.get_tile_center(tile) for tile in range(grid.tile_count)])
    radio_centers = centers / plan.radio.range_m
    radio_centers[:, 2] += [_FLOOR_DISTANCE * plan.get_floor(z) for z in centers[:, 2]]
    shard_count = min(replica_count, grid.tile_count)

    def compute_center(block: NDArray[np.intp]) -> Vector:
        x, y, z = centers[block].mean(axis=0).round(3).tolist()
        return x, y, z

    blocks = _bisect_tiles(np.arange(len(centers)), radio_centers, shard_count)
    tile_shards = np.empty(len(centers), dtype=int)
    for shard, block in enumerate(blocks):
        tile_shards[block] = shard
    block_centers = tuple(map(compute_center, blocks))
    goals = list(map(tuple, plan_first_goals(plan)[1 : replica_count + 1].tolist()))
    distances = [
        [_round_distance(plan, center, goal) for goal in goals] for center in block_centers
    ]
    _, leaders = linear_sum_assignment(np.square(distances))
    voter_ids = [_choose_voters(plan, goals, leader) for leader in leaders.tolist()]
    return Placement(
        tuple(tile_shards.tolist()),
        tuple(tuple(sorted(block.tolist())) for block in blocks),
        block_centers,
        tuple(node_ids[:MEMBER_COUNT] for node_ids in voter_ids),
        tuple(node_ids[MEMBER_COUNT:] for node_ids in voter_ids),
    )


def estimate_distance(plan: MissionPlan, first: Vector, second: Vector) -> float:
    """Return a distance in nominal radio ranges. It ranks positions, and says nothing of links."""
    floor_count = abs(plan.get_floor(first[2]) - plan.get_floor(second[2]))
    return math.dist(first, second) / plan.radio.range_m + _FLOOR_DISTANCE * floor_count


def rank_leaders(plan: MissionPlan, center: Vector, relays: Iterable[Relay]) -> list[Relay]:
    """Order the landed replicas by their distance from a shard's `center`.

    The leadership moves to the first, so clients look for it there.
    """
    return sorted(
        (
            relay
            for relay in relays
            if relay.is_landed and relay.cost < np.inf and 0 < relay.node_id <= plan.replica_count
        ),
        key=lambda relay: (estimate_distance(plan, center, relay.position), relay.node_id),
    )


def _choose_voters(plan: MissionPlan, goals: list[Vector], leader: int) -> tuple[int, ...]:
    """Return the node ids of `goals[leader]` and its neighbours, those of other floors first."""
    others = sorted(
        (index % len(goals) for index in range(leader + 1, leader + len(goals))),
        key=lambda index: _round_distance(plan, goals[leader], goals[index]),
    )
    nearest_by_floor: dict[int, int] = {}
    for index in (leader, *others):
        nearest_by_floor.setdefault(plan.get_floor(goals[index][2]), index)
    indices = dict.fromkeys([*nearest_by_floor.values()][:MEMBER_COUNT] + others)
    return tuple(index + 1 for index in indices)[:MAX_VOTER_COUNT]


def _round_distance(plan: MissionPlan, first: Vector, second: Vector) -> int:
    """Integers make every processor agree."""
    return round(100 * estimate_distance(plan, first, second))


def _bisect_tiles(
    tiles: NDArray[np.intp], centers: NDArray[np.float64], block_count: int
) -> list[NDArray[np.intp]]:
    """Split `tiles` recursively across their longest extent into blocks of equal size."""
    if block_count == 1:
        return [tiles]
    axes = np.argsort(np.ptp(centers[tiles], axis=0).round(6), kind="stable")
    tiles = tiles[np.lexsort(centers[tiles][:, axes].T)]
    first_count = block_count // 2
    split = len(tiles) * first_count // block_count
    return [
        *_bisect_tiles(tiles[:split], centers, first_count),
        *_bisect_tiles(tiles[split:], centers, block_count - first_count),
    ]
