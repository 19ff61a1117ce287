import gc
import itertools
import math
import random
import tracemalloc
from collections import Counter

import msgspec
import pytest

from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.fakes import FakeMesh, create_plan
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.stations import plan_stations
from tilemesh.replication.sharding.placement import plan_shards

POSITIONS = [(x, 2.0, 3.0 * floor) for floor in range(5, -1, -1) for x in (18.0, 10.0, 2.0)]
"""The last is at the only tile, and the initial voters are farthest from it."""


def count_floors(node_ids):
    return Counter(POSITIONS[node_id - 1][2] // 3 for node_id in node_ids)


@pytest.mark.parametrize("seed", range(20))
def test_tiles_and_initial_leaders_are_balanced_on_any_grid(seed):
    choose = random.Random(seed)
    grid = TileGrid((0.0, 0.0, 0.0), tuple(choose.randint(1, 12) for _ in range(3)))
    placement = plan_shards(msgspec.structs.replace(create_plan(choose.randint(3, 60)), grid=grid))
    shard_tiles = list(map(placement.get_tiles, range(len(placement.members))))
    sizes = list(map(len, shard_tiles))
    assert 0 < min(sizes) >= max(sizes) - 1
    assert sorted(itertools.chain(*shard_tiles)) == list(range(grid.tile_count))
    assert len({members[0] for members in placement.members}) == len(sizes)
    for shard, members in enumerate(placement.members):
        assert len(set(members)) == 3
        assert all(placement.tile_shards[tile] == shard for tile in placement.get_tiles(shard))


def create_tower_plan(floor_count, replica_count, side_tiles=16):
    return msgspec.structs.replace(
        create_plan(replica_count),
        grid=TileGrid((0.0, 0.0, 0.0), (side_tiles, side_tiles, floor_count)),
        floor_levels_m=tuple(3.0 * floor for floor in range(floor_count)),
        entrance=(0.0, 32.0, 1.0),
    )


@pytest.mark.parametrize(("floor_count", "replica_count"), [(3, 5), (1, 4), (12, 48), (12, 192)])
def test_first_members_are_balanced_in_range_and_on_different_floors(floor_count, replica_count):
    plan = create_tower_plan(floor_count, replica_count, 6 if replica_count < 10 else 16)
    placement, stations = plan_shards(plan), plan_stations(plan).tolist()
    assert max(Counter(itertools.chain(*placement.members)).values()) <= 5
    for members in placement.members:
        leader, *followers = positions = [stations[member - 1] for member in members]
        assert len({plan.get_floor(z) for *_, z in positions}) == min(3, floor_count)
        for follower in followers:
            slab_count = abs(plan.get_floor(leader[2]) - plan.get_floor(follower[2]))
            assert math.dist(leader, follower) + 15 * slab_count <= plan.radio.range_m


@pytest.mark.parametrize("pack_floor", range(3, 11))
def test_first_voters_keep_a_quorum_without_the_pack_that_flies_to_the_upper_floors(pack_floor):
    plan = create_tower_plan(12, 48)
    placement, stations = plan_shards(plan), plan_stations(plan).tolist()
    for members, witnesses in zip(placement.members, placement.witnesses, strict=True):
        floors = Counter(plan.get_floor(stations[n - 1][2]) for n in members + witnesses)
        assert max(floors[floor] + floors[floor + 1] for floor in floors) <= 3
        if min(plan.get_floor(stations[n - 1][2]) for n in members) > 3:
            assert sum(count for floor, count in floors.items() if floor >= pack_floor) <= 3


@pytest.mark.parametrize(("has_floor_shards", "max_floor_count"), [(True, 1), (False, 2)])
def test_a_shard_spans_floors_only_in_an_earlier_plan(has_floor_shards, max_floor_count):
    plan = msgspec.structs.replace(create_tower_plan(12, 48), has_floor_shards=has_floor_shards)
    floor_counts = [
        len({plan.get_floor(plan.grid.get_tile_center(tile)[2]) for tile in tiles})
        for tiles in map(plan_shards(plan).get_tiles, range(48))
    ]
    assert max(floor_counts) == max_floor_count


@pytest.mark.fresh_process
def test_placement_is_compact_and_its_size_is_accounted_for():
    plan = create_tower_plan(12, 200, 32)
    plan_shards(create_plan())
    tracemalloc.start()
    placement = plan_shards.__wrapped__(plan)
    gc.collect()
    traced_bytes, accounted_bytes = tracemalloc.get_traced_memory()[0], placement.nbytes
    del placement
    freed_bytes = traced_bytes - tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert 30_000 < freed_bytes <= accounted_bytes < 40_000


def test_fewer_than_three_replicas_are_refused():
    with pytest.raises(ValueError, match="replica_count is 2"):
        plan_shards(create_plan(2))


@pytest.mark.parametrize("seed", range(3))
def test_shard_moves_to_its_tiles_and_across_floors_without_a_long_pause(seed):
    cluster = start_cluster(len(POSITIONS), max_base_age=16, placement="across_floors", seed=seed)
    writer = Writer(cluster)
    cluster.run_for(10)
    cluster.land_replicas(POSITIONS)
    cluster.run_for(30)
    configuration = cluster.get_configuration()
    assert cluster.find_leader() == len(POSITIONS)
    assert count_floors(configuration.in_sync) == {0: 1, 1: 1, 2: 1}
    counts = count_floors(configuration.list_voter_ids())
    assert max(counts[floor] + counts[floor + 1] for floor in counts) <= 3
    assert max(b - a for a, b in itertools.pairwise([*writer.acknowledged_s, cluster.now])) < 5
    cluster.run_for(100)
    assert cluster.get_configuration() == configuration


def test_members_share_a_floor_if_the_plan_says_so():
    cluster = Cluster(msgspec.structs.replace(create_plan(len(POSITIONS)), placement="same_floor"))
    cluster.land_replicas(POSITIONS)
    cluster.start_all().run_for(40)
    assert count_floors(cluster.get_configuration().in_sync) == {0: 3}


def test_shard_far_from_every_replica_moves_only_once_it_is_written():
    cluster = start_cluster(replica_count=9)
    cluster.land_replicas([(200.0 - 19 * n, 0.0, 0.0) for n in range(1, 10)])
    cluster.run_for(30)
    assert cluster.get_configuration().sequence == 1
    Client(cluster).write_versions(12)
    cluster.run_until(lambda: cluster.find_leader() == 9, 15)


def test_a_flying_leader_near_its_tiles_replaces_distant_witnesses():
    cluster = Cluster(create_plan(len(POSITIONS), placement="across_floors"))
    leader, first_ids = cluster.placement.members[0][0], set(cluster.placement.witnesses[0])
    cluster.land_replicas(
        [(300.0 if n in first_ids else 2.0, 2.0, 3.0 * (n % 6)) for n in cluster.replicas]
    )
    cluster.replicas[leader].position, cluster.replicas[leader].is_landed = (2.0, 2.0, 1.0), False
    for node_id, replica in cluster.replicas.items():
        if node_id != leader and node_id not in first_ids:
            replica.position = (20.0, *replica.position[1:])
    Writer(cluster.start_all())
    cluster.run_for(20)
    assert cluster.find_leader() == leader
    assert first_ids.isdisjoint(cluster.get_configuration().list_voter_ids())


def test_a_member_whose_beacons_give_the_wrong_floor_does_not_block_acknowledgements(monkeypatch):
    cluster = Cluster(create_plan(5, placement="across_floors"))
    leader, misplaced, third = cluster.placement.members[0]
    heights_m = {leader: 3.0, misplaced: 5.95, third: 0.0}
    cluster.land_replicas([(2.0, 2.0, heights_m.get(n, 9.0)) for n in cluster.replicas])
    get_relay = FakeMesh.get_relay

    def get_misplaced_relay(mesh, node_id):
        relay = get_relay(mesh, node_id)
        return relay._replace(position=(2.0, 2.0, 6.0)) if node_id == misplaced else relay

    monkeypatch.setattr(FakeMesh, "get_relay", get_misplaced_relay)
    writer = Writer(cluster.start_all())
    cluster.run_until(lambda: len(writer.acknowledged_s) > 5, 30)
