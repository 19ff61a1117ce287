"""The motion of a drone that its node steers, without a driver."""

import copy
import dataclasses
import math
from functools import cache

import numpy as np
import pytest
import trimesh

from tilemesh.protocol.hardware import FlightPhase
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.motion.collisions import find_contact
from tilemesh.world.motion.drone import Drone
from tilemesh.world.motion.steering import Leg
from tilemesh.world.triangle_tree import TriangleTree
from tilemesh.world.world import build_world

EXACT = ("sensor.pose_noise_m=0", "sensor.attitude_noise_deg=0")
DRIFT = ("sensor.pose_drift_m=0.05", "sensor.yaw_drift_deg_min=30", "sensor.pose_noise_m=0")


@cache
def create_world(*overrides):
    settings = ["faults=[]", "building.width_m=16", "building.depth_m=16", *overrides]
    return build_world(load_scenario("field-demo", settings))


def offset_entrance(world, *offset):
    return tuple(np.add(world.building.entrance, offset))


def measure_distance(building, point):
    triangles = building.vertices[building.faces].astype(float)
    triangles = triangles[((triangles.min(1) < point + 1) & (triangles.max(1) > point - 1)).all(1)]
    closest = trimesh.triangles.closest_point(triangles, np.tile(point, (len(triangles), 1)))
    return np.linalg.norm(closest - point, axis=1).min(initial=1)


def test_drone_waits_for_its_launch_and_keeps_its_speed_and_yaw_rate():
    world = create_world(*EXACT)
    drone = Drone(world, 9)
    drone.set_waypoint(0, offset_entrance(world, 0, 1, 0), 1.5 * math.pi)
    assert drone.get_flight_state(1.9) == (FlightPhase.WAITING, 0, 420, False)
    expected = FlightPhase.FLYING, -math.pi / 4, 419.75, False
    assert drone.get_flight_state(2.25) == pytest.approx(expected)
    assert drone.estimate_position(2.25) == pytest.approx(offset_entrance(world, 0, 0.25, 0))
    assert drone.estimate_position(9) == offset_entrance(world, 0, 1, 0)


def test_time_on_the_ground_is_free_and_an_empty_battery_stops_the_drone():
    world = create_world("swarm.flight_time_s=4", *EXACT)
    drone = Drone(world, 1)
    drone.land(0)
    drone.pop_frame(50)
    position, state = drone.estimate_position(100), drone.get_flight_state(100)
    descent_m = world.building.entrance[2] - position[2]
    assert (state.phase, drone.next_frame_s) == (FlightPhase.LANDED, math.inf)
    assert state.remaining_s == pytest.approx(4 - descent_m)
    assert measure_distance(world.building, np.array(position)) == pytest.approx(0.16, abs=1e-5)
    drone.set_waypoint(100, offset_entrance(world, 0, -20, 0), 0)
    assert drone.estimate_position(100 + descent_m) == pytest.approx(world.building.entrance)
    drone.set_waypoint(110, world.building.entrance, 0)
    expected = offset_entrance(world, 0, 2 * descent_m - 4, 0)
    assert drone.estimate_position(120) == pytest.approx(expected)
    assert drone.get_flight_state(120).phase is FlightPhase.EXHAUSTED


@pytest.mark.parametrize(("gap_m", "expected_z_m"), [(0.03, 3.159), (0.29, 3.048), (0.31, 0.16)])
def test_landing_passes_only_an_opening_wider_than_the_drone(gap_m, expected_z_m):
    boxes = [((0, 0, 2.8), (2 - gap_m / 2, 4, 3)), ((2 + gap_m / 2, 0, 2.8), (4, 4, 3))]
    mesh = trimesh.util.concatenate([trimesh.creation.box(bounds=box) for box in boxes])
    world = copy.copy(create_world())
    building = dataclasses.replace(
        world.building,
        vertices=np.float32(mesh.vertices),
        faces=np.int32(mesh.faces),
        bounds=((0, 0, 0), (4, 4, 6)),
    )
    world.building, world.get_triangle_tree = building, lambda t: TriangleTree(building)
    hover = Leg(((0.0, 2.0, 2.0, 4.5),) * 3, 0, 0, 420, FlightPhase.EXHAUSTED, 0, 0)
    drone = Drone(world, 1, 0, [hover])
    drone.land(0)
    assert drone.motion.get_position(10) == pytest.approx((2, 2, expected_z_m), abs=0.001)


def test_first_contact_agrees_with_an_independent_distance():
    world, random = create_world(), np.random.default_rng(1)
    contact_count = 0
    for start in random.choice(world.flight_plan.flyable_points, 100):
        step = random.normal(0, 1.5, 3)
        fraction = find_contact(world.get_triangle_tree(0), tuple(start), tuple(start + step), 0.15)
        points = start + np.outer(np.linspace(0, min(fraction, 1), 16), step)
        distances_m = [measure_distance(world.building, point) for point in points]
        assert min(distances_m) > 0.15 - 1e-6
        assert (distances_m[-1] < 0.15 + 1e-6) == (fraction <= 1)
        contact_count += fraction <= 1
    assert 20 < contact_count < 90


def test_leg_meets_the_building_as_it_is_at_each_time():
    world = create_world("faults=[{at_s=20, kind='collapse', floors=[1]}]")
    hole = next(hole for hole in world.get_building(20).holes if hole not in world.building.holes)
    x, y = np.mean([hole.minimum_xy, hole.maximum_xy], axis=0)
    hover = Leg(((0.0, x, y, hole.z + 0.5),) * 3, 0, 0, 420, FlightPhase.EXHAUSTED, 0, 0)
    for command_s, collides in ((19, True), (19.9, False)):
        drone = Drone(world, 1, 0, [hover])
        drone.set_waypoint(command_s, (x, y, hole.z - 0.1), 0)
        assert math.isfinite(drone.collision_s) == collides


def test_waypoints_are_in_the_estimated_pose_and_drift_survives_a_restart():
    world, records = create_world(*DRIFT), []
    drone, waypoint = Drone(world, 1, emit=records.append), offset_entrance(world, 0, -30, 0)
    drone.set_waypoint(0, waypoint, 1)
    while (t := drone.next_frame_s) < 60:
        frame = drone.pop_frame(t)
        assert frame.position == pytest.approx(drone.estimate_position(t))
    assert math.atan2(frame.rotation[1, 2], frame.rotation[0, 2]) == pytest.approx(1, abs=0.02)
    assert math.dist(frame.position, waypoint) < 0.15
    assert math.dist(drone.motion.get_position(60), waypoint) > 0.5
    restarted = Drone(world, 1, 70, [record for record in records if isinstance(record, Leg)])
    assert restarted.estimate_position(80) == drone.estimate_position(80)


@pytest.mark.parametrize("navigation", ["explore", "planned"])
def test_node_gets_the_noisy_pose_of_its_latest_frame(navigation):
    world = create_world(f"swarm.navigation={navigation}")
    drone, position_errors_m, yaw_errors_rad = Drone(world, 20), [], []
    while (t := drone.next_frame_s) < 100:
        frame, yaw_rad = drone.pop_frame(t), drone.get_flight_state(t).yaw_rad
        assert drone.estimate_position(t) == pytest.approx(frame.position)
        if navigation == "explore":
            frame_yaw_rad = math.atan2(frame.rotation[1, 2], frame.rotation[0, 2])
            assert yaw_rad == pytest.approx(frame_yaw_rad, abs=1e-3)
        position = drone.motion.get_position(t + 0.25)
        position_errors_m.append(np.subtract(drone.estimate_position(t + 0.25), position))
        yaw_errors_rad.append(math.remainder(yaw_rad - drone.motion.get_yaw(t), math.tau))
    assert np.std(position_errors_m) == pytest.approx(0.02, rel=0.15)
    assert np.std(yaw_errors_rad) == pytest.approx(math.radians(0.5), rel=0.15)


def test_waypoint_is_missed_by_the_pose_error_and_a_landed_estimate_is_constant():
    world = create_world()
    drone, waypoint = Drone(world, 1), offset_entrance(world, 0, -1, 0)
    error_m = np.subtract(drone.estimate_position(5), drone.motion.get_position(5))
    drone.set_waypoint(5, waypoint, 0)
    assert drone.motion.get_position(10) == pytest.approx(waypoint - error_m)
    drone.land(10)
    assert (
        drone.estimate_position(20) == drone.estimate_position(30) != drone.motion.get_position(30)
    )


def test_autopilot_ignores_commands_and_reports_the_estimated_position():
    world = create_world("swarm.navigation=planned", *DRIFT)
    drone = Drone(world, 20)
    drone.set_waypoint(0, (0, 0, 0), 0)
    for index, t in enumerate(world.get_frame_times(20, 30)):
        frame, expected = drone.pop_frame(t), world.render_frame(20, index)
        assert np.array_equal(frame.depth, expected.depth)
        assert drone.estimate_position(t) == tuple(frame.position) == tuple(expected.position)
    assert drone.get_flight_state(30).has_autopilot


def test_replica_count_does_not_depend_on_the_building():
    world = create_world("radio.range_m=12", "radio.slab_penalty_m=5")
    assert len(world.flight_plan.stations) - 1 > 5 == world.create_mission_plan(b"").replica_count
