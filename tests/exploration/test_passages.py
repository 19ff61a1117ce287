"""Passages through slabs: how tables merge, what a follower gains, and what overrules them."""

import math
import random

import numpy as np
import pytest

from testbed.exploration.openings import build_tower_world
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan
from tilemesh.exploration.blocks import FREE, OCCUPIED, THIN, get_bit, get_slot, has_state
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.passages.guide import PassageGuide
from tilemesh.exploration.passages.table import (
    LIFETIME_S,
    MAX_TABLE_BYTES,
    PASSAGE,
    PassageTable,
    encode_passages,
)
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


def deploy_swarm(world):
    """Return the swarm, and each drone's flight time to its first goal, where it is removed."""
    swarm, flight_times_s = Swarm(world), {}

    def remove_deployed_drones():
        for node in swarm.list_drones():
            if (navigator := node.navigation.navigator) and not navigator.is_deploying:
                launch_s = swarm.plan.get_launch_time_s(node.node_id)
                flight_times_s[node.node_id] = swarm.t - launch_s
                del swarm.nodes[node.node_id]
        return not swarm.list_drones()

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


def test_followers_climb_faster_than_their_cameras_can_see(tmp_path):
    swarm, flight_times_s = deploy_swarm(build_tower_world(tmp_path, 11))
    assert len(flight_times_s) == swarm.plan.drone_count
    assert measure_fastest_climb_m_s(swarm) > 0.7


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
