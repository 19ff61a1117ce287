"""The tiles of each shard and its first voters: a function of the bounding box and the entrance.

Every tile belongs to one shard for the whole mission. The voters change later, by consensus.
"""

import functools
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tilemesh.network.mesh import Relay
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.messages import (
    MAX_VOTER_COUNT,
    MEMBER_COUNT,
    Configuration,
    Incarnation,
)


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
    """Split the grid into one compact block per replica.

    The replicas that launch first are likely to fly farthest, so they start with the far blocks.
    """
    grid, replica_count = plan.grid, plan.replica_count
    if replica_count < MEMBER_COUNT:
        raise ValueError(f"replica_count is {replica_count}; a shard needs {MEMBER_COUNT} replicas")
    centers = np.array([grid.get_tile_center(tile) for tile in range(grid.tile_count)])
    radio_centers = centers.copy()
    radio_centers[:, 2] += [plan.radio.slab_penalty_m * plan.get_floor(z) for z in centers[:, 2]]
    shard_count = min(replica_count, grid.tile_count)

    def compute_center(block: NDArray[np.intp]) -> Vector:
        x, y, z = centers[block].mean(axis=0).round(3).tolist()
        return x, y, z

    blocks = sorted(
        _bisect_tiles(np.arange(len(centers)), radio_centers, shard_count),
        key=lambda block: -round(plan.compute_radio_distance(plan.entrance, compute_center(block))),
    )
    tile_shards = np.empty(len(centers), dtype=int)
    for shard, block in enumerate(blocks):
        tile_shards[block] = shard
    offsets = range(min(replica_count, MAX_VOTER_COUNT))
    voter_ids = [
        tuple(1 + (shard * replica_count // shard_count + n) % replica_count for n in offsets)
        for shard in range(shard_count)
    ]
    return Placement(
        tuple(tile_shards.tolist()),
        tuple(tuple(sorted(block.tolist())) for block in blocks),
        tuple(map(compute_center, blocks)),
        tuple(node_ids[:MEMBER_COUNT] for node_ids in voter_ids),
        tuple(node_ids[MEMBER_COUNT:] for node_ids in voter_ids),
    )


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
        key=lambda relay: (plan.compute_radio_distance(center, relay.position), relay.node_id),
    )


def _bisect_tiles(
    tiles: NDArray[np.intp], centers: NDArray[np.float64], block_count: int
) -> list[NDArray[np.intp]]:
    """Split `tiles` recursively across their longest extent into blocks of equal size."""
    if block_count == 1:
        return [tiles]
    axes = np.argsort(np.ptp(centers[tiles], axis=0), kind="stable")
    tiles = tiles[np.lexsort(centers[tiles][:, axes].T)]
    first_count = block_count // 2
    split = len(tiles) * first_count // block_count
    return [
        *_bisect_tiles(tiles[:split], centers, first_count),
        *_bisect_tiles(tiles[split:], centers, block_count - first_count),
    ]
