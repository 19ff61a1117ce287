"""Scores follow the frames really taken, and the task stays that of the planned sweep."""

import math

import numpy as np
import pytest

from testbed.evaluation.missions import TINY_MISSION
from testbed.nodes.swarm import build_small_world
from testbed.runtime.fakes import create_pilot, run_fake_mission
from tilemesh.evaluation.reports.diagnosis import measure_pose_error
from tilemesh.evaluation.reports.flight_causes import list_flight_causes
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.scoring import GroundTruth, Scorer
from tilemesh.evaluation.scoring.ground_truth import create_run_truth
from tilemesh.evaluation.scoring.visibility import Outage
from tilemesh.runtime.flight_log import resume_drone
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.inspection.checks import check_mission
from tilemesh.world.inspection.description import describe_mission
from tilemesh.world.world import build_world


def create_world(*overrides):
    settings = [*TINY_MISSION, "faults=[]", "swarm.hotspot_drones=0", "drain_s=0", *overrides]
    return build_world(load_scenario("field-demo", settings))


def test_task_depends_neither_on_the_navigation_nor_on_the_search_box():
    planned = GroundTruth(create_world("swarm.navigation=planned"))
    exploring = GroundTruth(create_world("building.search_bounds=[[-3, -5, 0], [15, 12, 8]]"))
    assert (exploring.world.grid.origin, exploring.world.grid.shape) == ((-4, -8, 0), (5, 5, 3))
    assert np.array_equal(planned.reference.positions, exploring.reference.positions)
    assert len(planned.seen_free_cells) == len(exploring.seen_free_cells)
    assert planned.compute_flight_bound() == exploring.compute_flight_bound() > 0


def test_steering_along_the_plan_explores_the_building_live_and_from_files(tmp_path):
    world = create_world()
    mission = Mission(world, world.create_mission_plan(b""), tmp_path, DEFAULT_OPTIONS)
    mission.directory.create(world.scenario, mission.plan)
    live = create_run_truth(world, mission.directory)
    drones = {node_id: resume_drone(mission, node_id, 0, False) for node_id in range(4, 9)}
    for step in range(1400):
        for node_id, drone in drones.items():
            flight, next_s = world.flight_plan.flights[node_id], (step + 1) / 20
            drone.set_waypoint(step / 20, flight.get_position(next_s), flight.get_yaw(next_s))
        if step % 100 == 0:
            live.visibility.trace_until(step / 20)
    explored_s = live.compute_explored_time(70, ())
    assert explored_s == pytest.approx(live.compute_flight_bound(), abs=3)
    assert explored_s == create_run_truth(world, mission.directory).compute_explored_time(70, ())


def test_frames_of_replicas_explore_nothing(tmp_path):
    world = create_world()
    mission = Mission(world, world.create_mission_plan(b""), tmp_path, DEFAULT_OPTIONS)
    mission.directory.create(world.scenario, mission.plan)
    resume_drone(mission, 1, 0, False).get_flight_state(5)
    visibility = create_run_truth(world, mission.directory).visibility
    seen = visibility.find_seen_times(5, ())
    assert np.isfinite(visibility.crossed_s).any()
    assert np.isinf(seen.cells_s).all()


def test_swarm_that_stays_at_the_entrance_has_explored_nothing_else(tmp_path):
    world = create_world("swarm.flight_time_s=20", "sensor.pose_drift_m=0.1")
    x, y, _ = world.building.entrance
    run = run_fake_mission(tmp_path, {4: create_pilot((x, y, -1)), 5: create_pilot(None)}, world)
    truth = create_run_truth(world, run)
    scores = Scorer(world, truth).finish(70)
    assert scores.explored_s is None is not scores.flight_bound_s
    is_crossed = np.isfinite(truth.visibility.crossed_s[truth.seen_free_cells])
    assert 0 < is_crossed.mean() < 0.2
    nodes = read_node_series(run, run.read_plan())
    assert 0.2 < measure_pose_error(world, truth.visibility.frames, nodes).p50 < 1
    causes = " ".join(list_flight_causes(world, run, run.read_run(), nodes, scores.explored_s))
    assert "batteries of 3 of 5 scouts" in causes
    assert "1 of 5 scouts were destroyed, on floors [0]" in causes


def test_report_says_that_the_duration_stopped_flying_scouts(tmp_path):
    world = build_small_world("swarm.navigation=explore", "duration_s=12", "drain_s=1")
    record, run = simulate(world, tmp_path / "run"), RunDirectory(tmp_path / "run")
    nodes = read_node_series(run, run.read_plan())
    for explored_s in (None, 10):
        assert "Raise duration_s" in next(list_flight_causes(world, run, record, nodes, explored_s))


def test_planned_exploration_ends_with_the_scouts():
    truth = GroundTruth(create_world("swarm.navigation=planned"))
    bound_s = truth.compute_flight_bound()
    for destroyed_s, expected_s in ((bound_s + 0.1, bound_s), (bound_s - 0.1, None)):
        outages = [Outage(node_id, "destroy", destroyed_s, math.inf) for node_id in range(4, 9)]
        assert truth.compute_explored_time(70, outages) == expected_s


def test_planned_trajectory_file_interpolates_to_the_true_flight(run_copy):
    flight = build_world(run_copy.read_scenario()).flight_plan.flights[8]
    rows = np.loadtxt(run_copy.path / "trajectories/scout-008.csv", delimiter=",", skiprows=1)
    times_s = np.linspace(0, 70, 1000)
    positions = np.transpose([np.interp(times_s, rows[:, 0], column) for column in rows.T[1:4]])
    np.testing.assert_allclose(positions, list(map(flight.get_position, times_s)), atol=1e-5)


def test_inspection_of_an_exploring_mission_promises_no_stations():
    world = create_world("radio.range_m=3")
    assert "choose their own positions" in dict(describe_mission(world))["Relays"]
    assert list(check_mission(world)) == []
