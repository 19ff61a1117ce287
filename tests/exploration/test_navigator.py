"""What swarms do, flown by their own noisy frames. By default, a collision fails the test."""

import math
import random
import sys
import tracemalloc

import numpy as np
import pytest
import trimesh

from testbed.exploration.buildings import SITES
from testbed.exploration.flights import TOWER, fly_until
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan, create_scenario, create_world
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.navigator import Navigator
from tilemesh.exploration.pilot import estimate_pilot_bytes
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import SEEN_OCTANTS
from tilemesh.exploration.trail import TRAIL_BYTES
from tilemesh.exploration.warm_up import load_exploration_kernels
from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.building import Building
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import build_world, plan_world


def get_flags(swarm):
    """Return the union of the drones' sector flags."""
    tables = [node.navigation.table.flags[:-1] for node in swarm.list_drones()]
    return np.bitwise_or.reduce(tables)


def create_two_rooms(door_x):
    """Return closed rooms on both sides of a wall at y = 4 with a door of 0.8 x 2 m."""
    boxes = [
        ((0.1, 0.1, 0.1), (7.9, 7.9, 2.9)),
        ((0, 4, 0), (door_x, 4.1, 3)),
        ((door_x + 0.8, 4, 0), (8, 4.1, 3)),
        ((door_x, 4, 2.1), (door_x + 0.8, 4.1, 3)),
    ]
    mesh = trimesh.util.concatenate([trimesh.creation.box(bounds=box) for box in boxes])
    return Building(
        mesh.vertices.astype(np.float32),
        mesh.faces.astype(np.int32),
        np.zeros((len(mesh.faces), 3), np.uint8),
        bounds=((0, 0, 0), (8, 8, 3)),
        floor_levels_m=(0,),
        entrance=(1, 1, 1.25),
    )


@pytest.mark.parametrize("door_x", [2.0, 4.07, 6.13])
def test_one_scout_finds_and_passes_a_door(door_x):
    swarm = Swarm(plan_world(create_scenario("swarm.drones=4"), create_two_rooms(door_x)))
    fly_until(swarm, lambda: swarm.nodes[4].get_position()[1] > 4.3, timeout_s=60)


@pytest.mark.parametrize(
    ("name", "max_collision_count"), [("railing", 0), ("rebar", 1), ("cables", 0)]
)
def test_scouts_cross_a_hall_with_thin_obstacles(tmp_path, name, max_collision_count):
    """A drone can hit a single bar before it has seen any; see
    journal/testing/decisions/restored-node-tests.md."""
    swarm = Swarm(build_world(SITES[name](101).load_scenario(tmp_path)))
    fly_until(swarm, lambda: swarm.t >= 40, 40, max_collision_count)
    assert max(c.position[0] for node in swarm.list_drones() for c in node.captures) > 15


def test_survivor_explores_the_lost_scouts_floors_without_the_tablet_and_lands():
    swarm = Swarm(create_world("building.collapse=0", "building.floors=2"))
    fly_until(swarm, lambda: swarm.t >= 5, timeout_s=5)
    del swarm.nodes[0], swarm.nodes[4], swarm.nodes[5]
    fly_until(swarm, swarm.is_at_rest, timeout_s=400)
    seen_counts = np.bitwise_count(get_flags(swarm) & SEEN_OCTANTS).reshape(2, -1)
    assert seen_counts.mean(axis=1).min() > 0.85 * 8


def test_scouts_become_relays_where_replicas_are_too_few():
    swarm = Swarm(create_world(*TOWER, "swarm.drones=9"))

    def has_top_floor_uplink():
        return any(n.get_uplink() and n.get_position()[2] > 15 for n in swarm.list_drones())

    fly_until(swarm, has_top_floor_uplink, timeout_s=200)


def test_survivors_bridge_two_lost_floors():
    swarm = Swarm(create_world(*TOWER, "swarm.drones=14", "swarm.replicas=6"))
    fly_until(swarm, lambda: swarm.nodes[1].get_activity() == "relaying", timeout_s=150)
    fly_until(swarm, lambda: swarm.beacon_s - swarm.t <= 1, timeout_s=2)
    for node in swarm.list_drones():
        if 6 < node.get_position()[2] < 12:
            del swarm.nodes[node.node_id]
    fly_until(swarm, lambda: swarm.nodes[1].get_uplink() is None, timeout_s=1)
    fly_until(swarm, lambda: all(n.get_uplink() for n in swarm.list_drones()), timeout_s=90)


def test_scout_out_of_range_returns_before_its_battery_is_empty():
    swarm = Swarm(
        create_world(*TOWER, "swarm.drones=5", "swarm.flight_time_s=110", "radio.slab_penalty_m=30")
    )
    fly_until(swarm, lambda: not swarm.nodes[4].neighbours, timeout_s=80)
    fly_until(swarm, swarm.is_at_rest, timeout_s=200)
    assert swarm.nodes[4].neighbours


def test_region_is_visited_again_by_one_scout_each_time_it_is_marked():
    swarm = Swarm(create_world("building.floors=2"))
    tile = swarm.plan.grid.get_tile_id(3, 1, 1)
    sector = swarm.nodes[0].navigation.table.grid.find_sector((14, 6, 4.8))
    for _ in range(2):
        fly_until(swarm, swarm.is_at_rest, timeout_s=200)
        marked_s = swarm.t
        swarm.regions.mark_region(marked_s, [tile])
        fly_until(swarm, lambda: not swarm.is_at_rest(), timeout_s=1)
        fly_until(swarm, swarm.is_at_rest, timeout_s=60)
        (scout,) = (node for node in swarm.list_drones() if node.captures[-1].t > marked_s)
        assert int(scout.navigation.table.flags[sector] & SEEN_OCTANTS).bit_count() >= 6


@pytest.mark.parametrize(("name", "max_collision_count"), [("office", 0), ("home", 1)])
def test_swarm_enters_a_rotated_building_and_reaches_every_floor(
    tmp_path, name, max_collision_count
):
    swarm = Swarm(build_world(SITES[name](103).load_scenario(tmp_path)))
    building, scouts = swarm.world.building, swarm.list_drones()[swarm.plan.replica_count :]
    caster, floors, indoor_counts = RayCaster(building), set(), []

    def has_reached_every_floor():
        positions = np.array([node.get_position() for node in scouts])
        up, down = (
            caster.cast(positions, np.tile((0, 0, z), (len(scouts), 1)))[0] for z in (1, -1)
        )
        is_indoors = up + down < 12
        floors.update(map(swarm.plan.get_floor, positions[is_indoors, 2]))
        indoor_counts.append(is_indoors.sum())
        return len(floors) == len(building.floor_levels_m) and swarm.t >= 40

    fly_until(swarm, has_reached_every_floor, 100, max_collision_count)
    assert np.mean(indoor_counts[30:]) > 0.8 * len(scouts)


def test_every_drone_comes_to_rest_in_contact_behind_opaque_walls(tmp_path):
    swarm = Swarm(build_world(SITES["corridor"](101).load_scenario(tmp_path)))
    fly_until(swarm, lambda: not all(n.get_uplink() for n in swarm.list_drones()), timeout_s=60)

    def is_at_rest_in_contact():
        return swarm.is_at_rest() and all(node.get_uplink() for node in swarm.list_drones())

    fly_until(swarm, is_at_rest_in_contact, timeout_s=200)


def test_relays_keep_their_stations_while_the_tablet_is_off():
    swarm = Swarm(create_world(*TOWER, "swarm.drones=8", "swarm.replicas=6"))
    relays = swarm.list_drones()[:6]
    fly_until(swarm, lambda: all(n.get_activity() == "relaying" for n in relays), timeout_s=200)
    del swarm.nodes[0]
    assert not swarm.run_until(lambda: any(n.get_activity() != "relaying" for n in relays), 60)


@pytest.mark.fresh_process
def test_memory_is_within_its_account_in_the_largest_box():
    load_exploration_kernels()
    plan = create_plan((32, 32, 12), 1000, 200)
    SectorTable(plan, ignore_operations)  # The first goals are computed before the launch.
    images = np.full((48, 64), np.inf, np.float32), np.zeros((48, 64, 3), np.uint8)
    tracemalloc.start()
    table = SectorTable(plan, ignore_operations)
    navigator = Navigator(
        201, plan, table, random.Random(1), ignore_operations, 0, plan.entrance, False
    )
    held_bytes = 0
    for index in range(60):
        pose = (
            np.array([2 + index / 3, 2 + index / 3, 1 + index / 9]),
            compute_rotation(index * math.pi / 2),
        )
        navigator.handle_frame(index / 2, SensorFrame(*images, *pose, (32, 32, 31.5, 23.5), 6))
        sys._clear_type_cache()  # It keeps the names that Numba's dispatch looks up.
        held_bytes = max(held_bytes, tracemalloc.get_traced_memory()[0])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert 0.9 < held_bytes / (table.nbytes + TRAIL_BYTES + estimate_pilot_bytes(table)) <= 1
    assert peak_bytes - held_bytes <= WORKING_MEMORY_BYTES


@pytest.mark.parametrize("hotspot_count", [0, 6])
def test_every_floor_is_the_first_goal_of_a_steered_scout(hotspot_count):
    world = create_world(*TOWER, "swarm.drones=20", f"swarm.hotspot_drones={hotspot_count}")
    plan = world.create_mission_plan(b"")
    scouts = filter(world.is_steered, range(plan.replica_count + 1, plan.drone_count + 1))
    floors = {plan.get_floor(plan_first_goals(plan)[node_id][2]) for node_id in scouts}
    assert floors == set(range(6))
