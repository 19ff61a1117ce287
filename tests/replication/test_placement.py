import itertools
import math
import random
from collections import Counter

import msgspec
import pytest

from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.mission import MissionPlan, PlannedHotspot, Station
from tilemesh.replication.sharding.placement import plan_shards, rank_replacements


def create_plan(floor_count=12, side_count=2, shape=None, placement="across_floors"):
    """Return a plan with a square grid of replicas, 24 m apart, on each floor."""
    offsets_m = [20.0 + 24 * index for index in range(side_count)]
    positions = [
        (x, y, 3.0 * floor + 0.2)
        for floor in range(floor_count)
        for x in offsets_m
        for y in offsets_m
    ]
    side_tiles = 4 + 6 * side_count
    return MissionPlan(
        key=b"",
        grid=TileGrid((0.0, 0.0, 0.0), shape or (side_tiles, side_tiles, floor_count)),
        floor_levels_m=tuple(3.0 * floor for floor in range(floor_count)),
        entrance=(0.0, 32.0, 1.0),
        replica_count=len(positions),
        stations=tuple(Station(position, 5.0) for position in [(0.0, 32.0, 1.0), *positions]),
        drone_count=5 * len(positions),
        placement=placement,
    )


def list_floors(plan, members):
    return {plan.get_floor(plan.stations[member].position[2]) for member in members}


@pytest.mark.parametrize(("floor_count", "side_count"), [(3, 1), (1, 2), (12, 2), (12, 4)])
def test_shards_are_balanced_and_their_members_are_in_range(floor_count, side_count):
    plan = create_plan(floor_count, side_count)
    placement = plan_shards(plan)
    sizes = Counter(placement.tile_shards)
    assert len(sizes) == plan.replica_count
    assert max(sizes.values()) - min(sizes.values()) <= 2
    assert max(Counter(members[0] for members in placement.members).values()) <= 2
    assert max(Counter(itertools.chain(*placement.members)).values()) <= 5
    for shard, members in enumerate(placement.members):
        assert len(set(members)) == 3
        assert all(placement.tile_shards[tile] == shard for tile in placement.get_tiles(shard))
        positions = [plan.stations[member].position for member in members]
        for first, second in itertools.combinations(positions, 2):
            assert plan.compute_radio_distance(first, second) <= plan.radio.range_m


def test_members_follow_the_floor_policy():
    across, same = create_plan(), create_plan(placement="same_floor")
    assert all(len(list_floors(across, members)) > 1 for members in plan_shards(across).members)
    assert all(len(list_floors(same, members)) == 1 for members in plan_shards(same).members)


def test_replica_that_is_already_a_learner_ranks_after_an_equally_near_one():
    plan = create_plan()
    remaining = plan_shards(plan).members[0][:2]
    best, second, *_ = rank_replacements(plan, remaining, 0)
    assert rank_replacements(plan, remaining, 0, learners=[best])[0] == second


def test_tiles_near_the_replicas_are_spread_when_most_of_the_grid_is_empty():
    plan = create_plan(floor_count=2, shape=(100, 100, 2))
    near_tiles = [
        tile
        for tile in range(plan.grid.tile_count)
        if math.dist(plan.grid.get_tile_center(tile)[:2], (32, 32)) < 30
    ]
    sizes = Counter(plan_shards(plan).tile_shards[tile] for tile in near_tiles)
    assert max(sizes.values()) < len(near_tiles) / 2


@pytest.mark.parametrize("seed", range(20))
def test_every_shard_has_tiles_on_any_grid(seed):
    choose = random.Random(seed)
    shape = (choose.randint(1, 9), choose.randint(1, 9), choose.randint(1, 3))
    plan = create_plan(choose.randint(3, 6), choose.randint(1, 3), shape)
    placement = plan_shards(plan)
    assert all(placement.shard_tiles)
    assert sorted(itertools.chain(*placement.shard_tiles)) == list(range(plan.grid.tile_count))


def test_best_replacement_is_in_range_of_both_remaining_members():
    plan = create_plan()
    for shard, (_, *remaining) in enumerate(plan_shards(plan).members):
        position = plan.stations[rank_replacements(plan, tuple(remaining), shard)[0]].position
        for member in remaining:
            assert plan.compute_radio_distance(position, plan.stations[member].position) <= 40


def test_fewer_than_three_replicas_are_refused():
    with pytest.raises(ValueError, match="replica_count is 2"):
        plan_shards(create_plan(2, 1))


def create_hotspot_plan(*scout_counts, **keywords):
    """Return a plan with a hotspot for each of `scout_counts`, on floors 6, 7 and so on."""
    hotspots = tuple(
        PlannedHotspot((18.0, 10.0, 19.4 + 3 * index), count)
        for index, count in enumerate(scout_counts)
    )
    return msgspec.structs.replace(create_plan(**keywords), hotspots=hotspots)


def test_hot_tiles_are_distributed_to_three_leaders_that_follow_each_other_in_range():
    plan = create_hotspot_plan(50)
    placement, position = plan_shards(plan), plan.hotspots[0].position
    tile_counts = Counter(
        placement.tile_shards[tile]
        for tile in range(plan.grid.tile_count)
        if math.dist(plan.grid.get_tile_center(tile), position) < 6
    )
    assert len(tile_counts) == 3
    assert placement.hot_shards == tile_counts.keys()
    assert max(tile_counts.values()) <= 2 * min(tile_counts.values())
    leaders = {placement.members[shard][0] for shard in tile_counts}
    assert all(set(placement.members[shard]) == leaders for shard in tile_counts)
    for leader in leaders:
        assert plan.compute_radio_distance(position, plan.stations[leader].position) <= 40


def test_hotspot_with_few_scouts_changes_nothing():
    assert plan_shards(create_hotspot_plan(15)) == plan_shards(create_plan())


@pytest.mark.parametrize("shape", [None, (5, 3, 7), (2, 2, 12)])
def test_adjacent_hotspots_leave_every_shard_with_tiles_and_three_members(shape):
    plan = create_hotspot_plan(50, 40, 30, 20, shape=shape)
    placement = plan_shards(plan)
    assert all(placement.shard_tiles)
    assert sorted(itertools.chain(*placement.shard_tiles)) == list(range(plan.grid.tile_count))
    assert all(len(set(members)) == 3 for members in placement.members)
