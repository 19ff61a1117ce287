import functools
import itertools
import math

import numpy as np
import pytest
from scipy.spatial import KDTree

from testbed.world.flight_plans import list_sweepers, measure_coverage, measure_min_clearance
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.planning.flight_plan import plan_flights
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import build_world

TINY = ("building.floors=2", "building.width_m=12", "building.depth_m=12", "building.stairwells=1")
VARIANTS = {
    "demo": (),
    "heavy_collapse": ("building.collapse=0.8", "seed=2", "swarm.radius_m=0.3"),
    "tall_narrow": (*TINY, "building.floors=8", "swarm.drones=40", "seed=3"),
    "wide_low": ("building.floors=1", "building.width_m=70.3", "building.depth_m=21", "seed=4"),
    "fewer_scouts_than_floors": (*TINY, "building.floors=3", "swarm.drones=5", "seed=5"),
    "more_scouts_than_viewpoints": (*TINY, "swarm.drones=120", "seed=6"),
    "fast": ("swarm.speed_m_s=4", "seed=7"),
}


@functools.cache
def create_world(*overrides):
    return build_world(load_scenario("demo", overrides))


@pytest.fixture(params=VARIANTS)
def world(request):
    return create_world(*VARIANTS[request.param])


def list_reachable_stations(site, stations, failed_node):
    reached = [0]
    for node in reached:
        reached += [
            other
            for other, station in enumerate(stations)
            if other not in (failed_node, *reached)
            and site.compute_nominal_distance(stations[node].position, station.position)
            <= site.radio.range_m
        ]
    return reached


def test_paths_keep_the_radius_from_the_true_mesh(world):
    radius_m = world.scenario.swarm.radius_m
    assert radius_m <= measure_min_clearance(world.building, world.flight_plan) < radius_m + 0.02


def test_drones_launch_in_order_from_the_entrance_and_stay_in_bounds(world):
    swarm, flights = world.scenario.swarm, world.flight_plan.flights
    assert list(flights) == list(range(1, swarm.drones + 1))
    for node_id, flight in flights.items():
        assert flight.launch_s == (node_id - 1) * swarm.launch_interval_s
        assert flight.get_position(-5) == flight.get_position(flight.launch_s)
        assert flight.get_position(flight.launch_s) == pytest.approx(world.building.entrance)
        points = flight.keyframes[:, 1:]
        assert np.array_equal(points, points.clip(*world.building.bounds))


def test_no_drone_exceeds_the_speed_or_jumps_between_laps(world):
    times = np.arange(0, 600, 0.25)
    positions = np.array([world.flight_plan.get_positions(t) for t in times])
    speeds = np.linalg.norm(np.diff(positions, axis=0), axis=2) / 0.25
    assert speeds.max() == pytest.approx(world.scenario.swarm.speed_m_s)
    assert not speeds[:, 0].any()


def test_first_sweep_sees_every_floor(world):
    coverage = measure_coverage(world)
    assert len(coverage) == world.scenario.building.floors
    assert coverage.min() >= 0.9


def test_replicas_land_on_a_surface_and_stay(world):
    plan = world.flight_plan
    positions = np.array([station.position for station in plan.stations[1:]])
    drops_m = RayCaster(world.building).cast(positions, (0, 0, -1))[0]
    assert drops_m.max() < world.scenario.swarm.radius_m + 0.05
    assert len(np.unique(positions, axis=0)) == len(positions)
    for node_id, station in enumerate(plan.stations[1:], start=1):
        flight = plan.flights[node_id]
        assert flight.role == "replica"
        assert flight.get_position(station.landing_s) == station.position
        assert flight.get_position(station.landing_s + 1000) == station.position


def test_mesh_survives_any_one_loss_and_reaches_every_sweep(world):
    site, stations = RadioSite(world), world.flight_plan.stations
    assert world.flight_plan.warnings == ()
    for failed_node in range(1, len(stations)):
        assert len(list_reachable_stations(site, stations, failed_node)) == len(stations) - 1
    for flight in list_sweepers(world.flight_plan):
        for t in np.arange(flight.arrival_s, flight.sweep_end_s, 2):
            position = flight.get_position(t)
            distances_m = [
                site.compute_nominal_distance(position, station.position)
                for station in stations[1:]
            ]
            assert min(distances_m) < 0.95 * site.radio.range_m


def test_replicas_are_added_only_if_the_scenario_gives_no_count():
    overrides = (*TINY, "building.floors=6", "swarm.drones=15")
    added, fixed = create_world(*overrides), create_world(*overrides, "swarm.replicas=3")
    assert len(added.flight_plan.stations) - 1 > 3
    assert added.flight_plan.warnings == ()
    assert len(fixed.flight_plan.stations) - 1 == 3
    assert "swarm.replicas" in fixed.flight_plan.warnings[0]


def test_scouts_finish_at_about_the_same_time_on_every_floor():
    sweepers = list_sweepers(create_world().flight_plan)
    ends_s = [flight.sweep_end_s for flight in sweepers]
    assert {flight.floor for flight in sweepers} == {0, 1, 2}
    assert max(ends_s) < min(1.1 * np.median(ends_s), 75)


def test_patrol_retraces_the_sweep():
    flight = list_sweepers(create_world().flight_plan)[0]
    assert flight.period_s > 10
    for offset_s in (0, 3.3, 7):
        expected = flight.get_position(flight.arrival_s + offset_s)
        for t in (flight.period_s - offset_s, 9 * flight.period_s + offset_s):
            assert flight.get_position(flight.arrival_s + t) == pytest.approx(expected)


def test_hotspot_scouts_circle_their_landings_in_zipf_shares():
    world = create_world("swarm.drones=40", "swarm.hotspot_drones=22")
    plan = world.flight_plan
    assert np.abs(np.subtract(plan.hotspots, world.building.landings[:3])).max() < 0.25
    flights = [flight for flight in plan.flights.values() if flight.is_hotspot]
    for t in (100, 100.7, 1000):
        distances_m, nearest = KDTree(plan.hotspots).query(
            [item.get_position(t) for item in flights]
        )
        assert np.bincount(nearest).tolist() == [12, 6, 4]
        assert 0.15 < distances_m.min() <= distances_m.max() < 1.25


def test_camera_is_level_and_yaws_smoothly():
    flight = list_sweepers(create_world().flight_plan)[0]
    rotations = [flight.get_pose(flight.launch_s + t)[1] for t in np.arange(0, 300, 0.5)]
    for first, second in itertools.pairwise(rotations):
        assert np.linalg.det(first) == pytest.approx(1)
        assert first[:, 1].tolist() == [0, 0, -1]
        assert math.degrees(math.acos(first[:, 2] @ second[:, 2])) == pytest.approx(50)


def test_compiled_positions_match_each_flight():
    plan = create_world().flight_plan
    for t in [-1, 0, *np.random.default_rng(0).uniform(0, 500, 50)]:
        expected = [plan.stations[0].position]
        expected += [flight.get_position(t) for flight in plan.flights.values()]
        np.testing.assert_allclose(plan.get_positions(t), expected, atol=1e-9)


def test_plan_ignores_everything_but_its_stated_inputs():
    world = create_world(*TINY)
    overrides = [*TINY, "radio.loss=0.6", "merge.max_base_age=2", "duration_s=20", "faults=[]"]
    plan = plan_flights(load_scenario("demo", overrides), world.building)
    assert plan.stations == world.flight_plan.stations
    for node_id, flight in plan.flights.items():
        expected = world.flight_plan.flights[node_id]
        assert np.array_equal(flight.keyframes, expected.keyframes)
        assert flight.launch_yaw_rad == expected.launch_yaw_rad
