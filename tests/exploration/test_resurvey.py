"""A tablet's map becomes tours, which the scouts fly without trusting them."""

import numpy as np

from testbed.exploration.coverage import Coverage
from testbed.exploration.swarm import Swarm
from testbed.exploration.tours import CAMERA, create_cells, plan_briefed_mission
from testbed.exploration.worlds import create_plan, create_world
from tilemesh.exploration.resurvey.planner import plan_tours
from tilemesh.exploration.resurvey.tour import decode_tour
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN

SCOUTS = ("swarm.drones=9", "swarm.replicas=3")


def create_two_rooms():
    """One floor of 24 x 8 m, with a wall at x = 12 m whose door is at y = 6.5 m."""
    cells = np.full((48, 16, 6), CELL_OCCUPIED, np.uint8)
    cells[1:-1, 1:-1, 1:-1] = CELL_FREE
    cells[24, :12] = cells[24, 14:] = CELL_OCCUPIED
    return create_plan((6, 2, 1), drone_count=5, replica_count=3), cells


def list_leg_ends(tours):
    """Return the viewpoints' cells. The first leg of a tour ends at none."""
    return np.concatenate(
        [tour["cell"][tour["is_leg_end"]][1:] for tour in map(decode_tour, tours)]
    )


def test_tours_stay_in_free_cells_pass_the_door_and_leave_no_floor_out_of_range():
    plan, cells = create_two_rooms()
    tours, duration_s = plan_tours(plan, cells, np.ones(cells.shape, bool), CAMERA)
    waypoints = [decode_tour(tour)["cell"].astype(int) for tour in tours]
    assert len(tours) == 2
    assert all((cells[tuple(points.T)] == CELL_FREE).all() for points in waypoints)
    assert all(np.abs(np.diff(points, axis=0)).max() <= 4 for points in waypoints)
    near_wall = np.concatenate(waypoints)
    assert near_wall[np.abs(near_wall[:, 0] - 24) <= 2][:, 1].max() >= 10
    columns, viewpoints = np.argwhere(cells[..., 2] == CELL_FREE), list_leg_ends(tours)[:, :2]
    assert np.linalg.norm(columns[:, None] - viewpoints, axis=2).min(axis=1).max() < 12
    assert 20 < duration_s < 70


def test_tours_cover_only_the_targets_and_a_map_away_from_the_entrance_gives_none():
    plan, cells = create_two_rooms()
    is_target = np.zeros(cells.shape, bool)
    assert plan_tours(plan, cells, is_target, CAMERA) == ((), 0)
    is_target[32:] = True
    assert list_leg_ends(plan_tours(plan, cells, is_target, CAMERA)[0])[:, 0].min() > 24
    cells[:24] = CELL_UNKNOWN
    assert plan_tours(plan, cells, is_target, CAMERA) == ((), 0)


def test_tours_leave_the_outdoors_and_a_building_with_closed_doors_to_the_exploration():
    plan, cells = create_two_rooms()
    is_target = np.ones(cells.shape, bool)
    cells[25:-1, 1:-1, -1] = CELL_FREE  # The second room becomes a yard.
    assert list_leg_ends(plan_tours(plan, cells, is_target, CAMERA)[0])[:, 0].max() <= 24
    cells[..., -1] = cells[24] = CELL_OCCUPIED
    assert plan_tours(plan, cells, is_target, CAMERA) == ((), 0)


def test_scouts_skip_what_a_collapse_has_blocked_and_hit_nothing():
    cells = create_cells(create_world(*SCOUTS))
    world = create_world(*SCOUTS, 'faults=[{kind="collapse", at_s=0, floors=[1, 2]}]')
    swarm = Swarm(world, plan=plan_briefed_mission(world, cells))
    scouts = [swarm.nodes[node_id] for node_id in swarm.plan.scout_ids]
    swarm.run_until(lambda: False, 10)
    assert sum(node.navigation.navigator.has_tour for node in scouts) >= 5
    timeout_s = 2 * swarm.plan.sortie.briefing.duration_s
    assert swarm.run_until(
        lambda: not any(node.navigation.navigator.has_tour for node in scouts), timeout_s
    )
    assert swarm.collision_times_s == {}


def test_scouts_of_a_sortie_with_a_region_survey_it_and_land():
    world = create_world(*SCOUTS)
    swarm = Swarm(
        world, plan=plan_briefed_mission(world, create_cells(world), ((0, 0, 3), (16, 16, 6)))
    )
    coverage = Coverage(swarm)
    swarm.run_until(lambda: False, 10)
    assert swarm.run_until(swarm.is_at_rest, 70)
    is_seen, floors = (
        np.isfinite(coverage.measure_seen_times()),
        coverage.truth.reference_zones // 2,
    )
    assert is_seen[floors == 1].mean() > 0.9
    scout_heights_m = [c.position[2] for n in swarm.plan.scout_ids for c in swarm.nodes[n].captures]
    _, region_count, above_count = np.bincount(np.digitize(scout_heights_m, (3, 6)), minlength=3)
    assert above_count < region_count / 3
