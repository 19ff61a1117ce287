"""The tiles of each shard and its first voters: a function of the mission plan.

Every tile belongs to one shard for the whole mission. The voters change later, by consensus.
"""

import functools
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from tilemesh.network.mesh import Relay
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import FLOOR_DISTANCE, plan_stations
from tilemesh.protocol.stations import estimate_distance as estimate_distance
from tilemesh.replication.raft.epochs import get_first_term
from tilemesh.replication.raft.messages import (
    MEMBER_COUNT,
    Configuration,
    Incarnation,
)
from tilemesh.replication.raft.voter_selection import BASE_VOTER_COUNT
from tilemesh.replication.sharding.voter_ranking import count_host_excess, exceeds_floor_quota

LOCAL_DISTANCE: Final = 0.4
"""The leadership moves at once to a replica this near to the shard's centre."""

_OBJECT_BYTES: Final = 1550


class _Table:
    """Rows of one array, read as tuples."""

    def __init__(self, rows: NDArray[np.generic]) -> None:
        self.rows = rows

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, index: int) -> tuple[Any, ...]:
        return tuple(self.rows[index].tolist())

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return map(tuple, self.rows.tolist())


@dataclass(frozen=True)
class Placement:
    tile_shards: "array[int]"
    """The shard of each tile."""
    centers: _Table
    """Of each shard's tiles."""
    members: _Table
    """The initial members of each shard, the first leader first."""
    witnesses: _Table
    """The initial witnesses among the replicas. A tablet makes an odd count of voters even."""
    tablet_id: int
    first_term: int

    @property
    def nbytes(self) -> int:
        tables = self.centers, self.members, self.witnesses
        return _OBJECT_BYTES + 2 * len(self.tile_shards) + sum(t.rows.nbytes for t in tables)

    def get_tiles(self, shard: int) -> tuple[int, ...]:
        return tuple(np.flatnonzero(np.asarray(self.tile_shards) == shard).tolist())

    def list_shards(self, node_id: int) -> list[int]:
        """Return the shards of which `node_id` is an initial voter."""
        return [shard for shard in range(len(self.members)) if node_id in self._list_voters(shard)]

    def create_configuration(self, shard: int) -> Configuration:
        voters = tuple(Incarnation(node_id, 0, 0) for node_id in sorted(self._list_voters(shard)))
        return Configuration(self.first_term, 0, self.members[shard], (), voters)

    def _list_voters(self, shard: int) -> tuple[int, ...]:
        replicas = self.members[shard] + self.witnesses[shard]
        return replicas + (self.tablet_id,) * (len(replicas) % 2)


@functools.lru_cache(maxsize=4)
def plan_shards(plan: MissionPlan) -> Placement:
    """Split the grid into one compact block per replica, and choose each block's voters.

    The members are the replicas that are likely to land there. A wrong guess costs one move.
    """
    grid, replica_count = plan.grid, len(plan.replica_ids)
    if replica_count < MEMBER_COUNT:
        raise ValueError(f"replica_count is {replica_count}; a shard needs {MEMBER_COUNT} replicas")
    centers = grid.compute_tile_centers()
    radio_centers = centers / plan.radio.range_m
    floors = np.array([plan.get_floor(z) for z in centers[:, 2]])
    radio_centers[:, 2] += FLOOR_DISTANCE * floors

    def compute_center(block: NDArray[np.intp]) -> Vector:
        x, y, z = centers[block].mean(axis=0).round(3).tolist()
        return x, y, z

    goals = list(map(tuple, plan_stations(plan).tolist()))
    blocks = [
        block
        for tiles, block_count in _group_tiles(plan, floors, goals)
        for block in _bisect_tiles(tiles, radio_centers, block_count)
    ]
    tile_shards = np.empty(len(centers), dtype=int)
    for shard, block in enumerate(blocks):
        tile_shards[block] = shard
    block_centers = tuple(map(compute_center, blocks))
    distances = [
        [_round_distance(plan, center, goal) for goal in goals] for center in block_centers
    ]
    _, leaders = linear_sum_assignment(np.square(distances))
    shard_counts: Counter[int] = Counter()
    voter_ids = np.array(
        [_choose_voters(plan, goals, leader, shard_counts) for leader in leaders.tolist()],
        np.uint16,
    )
    return Placement(
        array("H", tile_shards.tolist()),
        _Table(np.array(block_centers)),
        _Table(voter_ids[:, :MEMBER_COUNT]),
        _Table(voter_ids[:, MEMBER_COUNT:]),
        plan.tablet_ids[0],
        get_first_term(plan),
    )


def rank_leaders(plan: MissionPlan, center: Vector, relays: Iterable[Relay]) -> list[Relay]:
    """Order the landed replicas by their distance from a shard's `center`.

    The leadership moves to the first, so clients look for it there.
    """
    return sorted(
        (
            relay
            for relay in relays
            if relay.is_landed and relay.cost < np.inf and relay.node_id in plan.replica_ids
        ),
        key=lambda relay: (estimate_distance(plan, center, relay.position), relay.node_id),
    )


def _choose_voters(
    plan: MissionPlan, goals: list[Vector], leader: int, shard_counts: Counter[int]
) -> list[int]:
    """Return the node ids of `goals[leader]`, of its neighbours on other floors, and of witnesses.

    The replicas for far floors fly in one pack, which one collapse can destroy. So the witnesses
    are replicas that land early. `shard_counts`, by replica, spreads them evenly.
    """
    floors = [plan.get_floor(goal[2]) for goal in goals]
    others = [index % len(goals) for index in range(leader + 1, leader + len(goals))]
    distances = [_round_distance(plan, goals[leader], goal) for goal in goals]
    entrance_floor = plan.get_floor(plan.entrance[2])
    chosen, node_ids = [leader], plan.replica_ids

    def rank_member(index: int) -> tuple[int, ...]:
        return (
            any(
                plan.get_host(node_ids[index]) == plan.get_host(node_ids[member])
                for member in chosen
            ),
            any(floors[index] == floors[member] for member in chosen),
            distances[index],
        )

    def rank_witness(index: int) -> tuple[int, ...]:
        return (
            count_host_excess(plan, (node_ids[voter] for voter in chosen), node_ids[index]),
            exceeds_floor_quota((floors[voter] for voter in chosen), floors[index]),
            abs(floors[index] - entrance_floor),
            shard_counts[index],
            distances[index],
        )

    while others and len(chosen) < BASE_VOTER_COUNT:
        chosen.append(min(others, key=rank_member if len(chosen) < MEMBER_COUNT else rank_witness))
        others.remove(chosen[-1])
    shard_counts.update(chosen)
    return [node_ids[index] for index in chosen]


def _round_distance(plan: MissionPlan, first: Vector, second: Vector) -> int:
    """Integers make every processor agree."""
    return round(100 * estimate_distance(plan, first, second))


def _group_tiles(
    plan: MissionPlan, floors: NDArray[np.intp], goals: list[Vector]
) -> list[tuple[NDArray[np.intp], int]]:
    """Return tiles with their shard count: by floor, if that gives shards of equal size."""
    counts = Counter(plan.get_floor(goal[2]) for goal in goals)
    groups = [(np.flatnonzero(floors == f), counts[f]) for f in range(len(plan.floor_levels_m))]
    sizes = {len(tiles) // count if count else 0 for tiles, count in groups}
    if plan.has_floor_shards and len(sizes) == 1 and 0 not in sizes:
        return groups
    return [(np.arange(len(floors)), min(len(goals), len(floors)))]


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
