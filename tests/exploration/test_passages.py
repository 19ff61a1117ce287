"""Passages through slabs: how tables merge, what a follower gains, and what overrules them."""

import itertools
import math
import random

import numpy as np
import pytest

from testbed.exploration.openings import build_open_sided_world, build_tower_world
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan
from tilemesh.exploration import outdoors, sector_table
from tilemesh.exploration.blocks import FREE, OCCUPIED, THIN, get_bit, get_slot, has_state
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.passages import route
from tilemesh.exploration.passages.guide import PassageGuide
from tilemesh.exploration.passages.table import (
    LIFETIME_S,
    MAX_TABLE_BYTES,
    PASSAGE,
    PassageTable,
    encode_passages,
)
from tilemesh.exploration.passages.voxels import find_hints, find_passages
from tilemesh.exploration.sectors import create_sector_grid
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.model.kernel import ignore_operations

GRID = create_sector_grid(create_plan((32, 32, 3)))
BOX = (40, 40, 5), (60, 60, 25)
"""Through the slab at z = 15."""


def create_table():
    return PassageTable(GRID, ignore_operations)


def encode_box(start, stop, now=0.0, found_at=0.0, is_blocked=False):
    passages = np.zeros(1, PASSAGE)
    passages["start"], passages["stop"] = start, stop
    passages["found_at"], passages["is_blocked"] = found_at, is_blocked
    return encode_passages(now, passages)


def create_follower():
    table, voxels = create_table(), VoxelMap(GRID.origin_m, GRID.voxel_m, ignore_operations)
    voxels.point = 30.0, 50.0, 9.0
    table.merge_coded_passages(0, encode_box(*BOX), 0)
    return table, voxels, PassageGuide(table, voxels, ignore_operations)


def list_free_columns(voxels):
    return [x for x in range(30, 70) if has_state(voxels.window, FREE, x, 50, 15)]


def add_obstacle(voxels, length, is_thin=False):
    for x in range(48, 48 + length):
        slot = get_slot(x >> 2, 45 >> 2, 15 >> 2)
        voxels.window[slot, OCCUPIED] |= get_bit(x, 45, 15)
        voxels.window[slot, FREE] &= ~get_bit(x, 45, 15)
        voxels.labels[slot] |= THIN * is_thin


def test_repetitions_do_not_extend_the_lifetime_of_a_passage():
    tables = [create_table(), create_table()]
    tables[0].merge_coded_passages(0, encode_box(*BOX), 0)
    for now in range(int(LIFETIME_S)):
        sender, receiver = tables[now % 2], tables[1 - now % 2]
        receiver.merge_coded_passages(now, encode_passages(now, sender.list_passages(now)), now)
        assert len(receiver.list_passages(now)) == 1
    assert not any(len(table.list_passages(LIFETIME_S + 1)) for table in tables)


@pytest.mark.parametrize("is_warning_first", [False, True])
def test_warning_blocks_overlapping_passages_in_either_order(is_warning_first):
    table = create_table()
    messages = [encode_box(*BOX), encode_box((55, 55, 10), (70, 70, 20), is_blocked=True)]
    for data in messages[::-1] if is_warning_first else messages:
        table.merge_coded_passages(0, data, 0)
    assert set(table.list_passages(0)["is_blocked"]) == {True}


def test_table_stays_bounded_and_valid_under_random_bytes():
    table, generator = create_table(), random.Random(1)
    for index in range(600):
        x, y = 25 * (index % 25), 25 * (index // 25)
        table.merge_coded_passages(0, encode_box((x, y, 5), (x + 20, y + 20, 25)), 0)
        table.merge_coded_passages(0, generator.randbytes(generator.randrange(60)), 0)
    passages = table.list_passages(0)
    assert passages.nbytes == MAX_TABLE_BYTES
    heights = table.slab_heights[passages["slab"]]
    assert ((passages["start"][:, 2] < heights) & (heights < passages["stop"][:, 2])).all()


@pytest.mark.parametrize(
    ("pose_error", "expected"), [(0, range(41, 60)), (2.5, range(44, 57)), (math.inf, ())]
)
def test_follower_shrinks_a_passage_by_its_pose_error(pose_error, expected):
    _, voxels, guide = create_follower()
    guide.pose_error = pose_error
    guide.apply_passages(0, is_cautious=False)
    assert list_free_columns(voxels) == list(expected)


@pytest.mark.parametrize(
    ("length", "is_thin", "is_blocked"), [(4, False, True), (1, True, True), (1, False, False)]
)
def test_own_camera_overrules_a_passage(length, is_thin, is_blocked):
    table, voxels, guide = create_follower()
    guide.apply_passages(0, is_cautious=False)
    add_obstacle(voxels, length, is_thin)
    assert guide.apply_passages(0, is_cautious=False) == is_blocked
    assert table.list_passages(0)["is_blocked"].tolist() == [is_blocked]
    assert bool(list_free_columns(voxels)) != is_blocked
    assert not has_state(voxels.window, FREE, 48, 45, 15)


def test_drone_that_has_seen_a_thin_object_trusts_no_passage():
    _, voxels, guide = create_follower()
    guide.apply_passages(0, is_cautious=False)
    assert guide.apply_passages(0, is_cautious=True)
    assert not list_free_columns(voxels)


def fill_voxels(voxels, state, start, stop):
    for x, y, z in itertools.product(*map(range, start, stop)):
        masks = voxels.window[get_slot(x >> 2, y >> 2, z >> 2)]
        masks &= ~get_bit(x, y, z)
        masks[state] |= get_bit(x, y, z)


def create_opening(top):
    """Return a map with an opening in the slab at z = 15, which is seen up to `top`."""
    voxels = VoxelMap(GRID.origin_m, GRID.voxel_m, ignore_operations)
    voxels.point = 50.0, 50.0, 7.0
    fill_voxels(voxels, FREE, (25, 25, 2), (75, 75, 14))
    fill_voxels(voxels, OCCUPIED, (25, 25, 14), (75, 75, 16))
    fill_voxels(voxels, FREE, (40, 40, 14), (60, 60, top))
    return voxels


def list_passages(voxels):
    return find_passages(voxels.window, voxels.labels, voxels.point, GRID.extent, 15, 1)


def test_opening_is_a_hint_before_the_space_above_it_is_seen():
    voxels = create_opening(top=16)
    (hint,) = find_hints(voxels.window, voxels.labels, voxels.point, GRID.extent, 15, 1)
    assert (hint["start"][:2].tolist(), hint["stop"][:2].tolist()) == ([40, 40], [60, 60])
    assert not len(list_passages(voxels))


@pytest.mark.parametrize("has_panel", [False, True])
def test_follower_below_a_hanging_slab_heads_for_its_open_side(has_panel):
    voxels, table = create_opening(top=22), create_table()
    if has_panel:
        fill_voxels(voxels, OCCUPIED, (39, 39, 9), (60, 61, 14))
        fill_voxels(voxels, FREE, (40, 40, 10), (60, 60, 14))
    table.merge_coded_passages(0, encode_passages(0, list_passages(voxels)), 0)
    slabs, goal = np.array([0]), (50.0, 50.0, 24.0)
    passages, heights = table.list_passages(0), table.slab_heights[slabs]
    way = route.plan_route(passages, slabs, heights, goal, route.RouteWeights())
    _, index, (x, y, _) = route.estimate_cost(way, (45.0, 50.0, 5.0), 0.0)
    assert index >= 0
    assert (x > 60) == has_panel
    assert 40 < y < 60


def test_passage_above_a_hanging_slab_is_not_shared_without_a_way_in():
    voxels = create_opening(top=22)
    fill_voxels(voxels, OCCUPIED, (39, 39, 9), (61, 61, 14))
    fill_voxels(voxels, FREE, (40, 40, 10), (60, 60, 14))
    assert not len(list_passages(voxels))


@pytest.mark.parametrize(("top", "is_shared"), [(20, False), (24, True)])
def test_small_opening_is_shared_only_with_room_to_look_around_above_it(top, is_shared):
    voxels = create_opening(top)
    fill_voxels(voxels, OCCUPIED, (40, 40, 14), (60, 60, 16))
    fill_voxels(voxels, FREE, (45, 45, 14), (54, 54, 16))
    assert bool(len(list_passages(voxels))) == is_shared


def deploy_swarm(world, prepare=lambda swarm: None):
    """Return the swarm, and each drone's flight time to its first goal. Scouts end there."""
    swarm, flight_times_s = Swarm(world), {}
    prepare(swarm)

    def remove_deployed_drones():
        for node in swarm.list_drones():
            if (navigator := node.navigation.navigator) and not navigator.is_deploying:
                launch_s = swarm.plan.get_launch_time_s(node.node_id)
                flight_times_s.setdefault(node.node_id, swarm.t - launch_s)
                if not node.is_relay:
                    del swarm.nodes[node.node_id]
        return all(node.node_id in flight_times_s for node in swarm.list_drones())

    swarm.run_until(remove_deployed_drones, 90)
    return swarm, flight_times_s


def measure_fastest_climb_m_s(swarm):
    """Return the median, over the top floor's scouts, of the fastest 3 m of their climb."""
    speeds_m_s = []
    for node in swarm.launched_nodes[swarm.plan.replica_count + 1 :]:
        times_s, heights_m = np.array([(c.t, c.position[2]) for c in node.captures]).T
        if heights_m.max() > 12:
            is_higher = heights_m > heights_m[:, None] + 3
            durations_s = (times_s - times_s[:, None])[np.triu(is_higher)]
            speeds_m_s.append(3 / durations_s.min())
    return np.median(speeds_m_s)


@pytest.mark.parametrize("seed", [11, 12, 13])
def test_followers_climb_faster_than_their_cameras_can_see(tmp_path, seed):
    """The first drone knows the shaft, whose openings all hold the square from 5 to 8 m."""

    def teach_shaft(swarm):
        table = swarm.nodes[1].navigation.table
        x, y, _ = (np.subtract((5.4, 5.4, 0), table.grid.origin_m) / table.grid.voxel_m).astype(int)
        for z in table.passages.slab_heights[:4]:
            box = encode_box((x, y, z - 12), (x + 11, y + 11, z + 11))
            table.passages.merge_coded_passages(0, box, -math.inf)

    swarm, flight_times_s = deploy_swarm(build_tower_world(tmp_path, seed), teach_shaft)
    assert len(flight_times_s) == swarm.plan.drone_count
    assert measure_fastest_climb_m_s(swarm) > 0.7


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a passage that a drone finds speeds up no follower"
)
def test_followers_climb_faster_through_a_shaft_that_a_drone_has_found(tmp_path):
    swarm, _ = deploy_swarm(build_tower_world(tmp_path, 11))
    assert measure_fastest_climb_m_s(swarm) > 0.7


def test_no_drone_hovers_at_open_sides_that_only_another_has_found(tmp_path, monkeypatch):
    """There is no cell map, as in a larger garage."""
    monkeypatch.setattr(sector_table, "has_memory_for_cells", lambda plan: False)
    monkeypatch.setattr(outdoors, "_OPEN_SIDE_FLIGHT", 0)

    def set_open_sided(swarm):
        swarm.nodes[1].navigation.table.is_open_sided = True

    swarm, flight_times_s = deploy_swarm(build_open_sided_world(tmp_path), set_open_sided)
    assert len(flight_times_s) == swarm.plan.drone_count


def test_followers_with_uncorrected_drift_hit_no_rim(tmp_path):
    drift = "sensor.pose_drift_m=0.05", "sensor.yaw_drift_deg_min=2"
    swarm, _ = deploy_swarm(build_tower_world(tmp_path, 12, *drift))
    assert swarm.broadcast_air_bytes["Passages"]
    assert swarm.collision_times_s == {}


def test_followers_stop_within_seconds_when_a_collapse_plugs_their_shaft(tmp_path):
    """Those that are in the shaft, or directly below it, cannot see the slab in time."""
    swarm, flight_times_s = deploy_swarm(build_tower_world(tmp_path, 13, collapse_s=20))
    assert max(swarm.collision_times_s.values(), default=0) < 23
    upper_ids = np.flatnonzero(plan_first_goals(swarm.plan)[:, 2] > 6).tolist()
    assert set(upper_ids) <= {*flight_times_s, *swarm.collision_times_s}
