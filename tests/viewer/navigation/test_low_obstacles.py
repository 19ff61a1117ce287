"""Low partitions, low voids and sloping beams, on the plan and on routes."""

from dataclasses import replace

import pytest

from testbed.viewer.box_maps import PERSON, BoxMap
from tilemesh.viewer.exports.occupancy_maps import mark_drivable_pixels
from tilemesh.viewer.floor_plan import HEADROOM_ERROR_M, Space
from tilemesh.viewer.routing import RoutePlanner


@pytest.mark.parametrize(
    ("height_m", "space"), [(0.2, Space.FREE), (0.55, Space.BLOCKED), (0.7, Space.BLOCKED)]
)
def test_partition_between_probe_lines_is_an_obstacle(height_m, space):
    building = BoxMap(origin_z=-0.1)
    building.add_box((6.15, 0, 0), (6.2, 12, 0.15 + height_m))
    plan = building.verify_floor().compute_plan(0)
    assert ((Space.FREE, space, Space.FREE) == plan.spaces[23:26].T).all()
    assert (mark_drivable_pixels(plan)[23:26].T == (True, False, True)).all()


def test_stray_low_patch_is_drivable():
    building = BoxMap()
    building.add_box((6.15, 5, 0), (6.2, 5.5, 0.35))
    assert mark_drivable_pixels(building.verify_floor().compute_plan(0)).all()


@pytest.mark.parametrize("height_m", [0.9, 1.1, 1.3])
def test_void_with_one_free_cell_is_low(height_m):
    building = BoxMap()
    building.add_box((6, 4, 0.15 + height_m), (9, 8, 1.49))
    assert building.get_space(0, 7.5, 6) == Space.LOW
    route = building.find_route(replace(PERSON, height_m=0.8), 0, 7.5, 6)
    assert route.min_headroom_m == pytest.approx(height_m - HEADROOM_ERROR_M, abs=0.01)


@pytest.mark.parametrize(("width_m", "floors"), [(0.75, [0]), (1, [0]), (1.25, [0, 1])])
def test_sloping_bridge_is_closed_like_a_level_one(width_m, floors):
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    building.add_stairs(2, 8.5, 8.5 + width_m)
    assert building.list_reachable_floors() == floors
    assert building.find_route(replace(PERSON, crosses_bridges=True), 1, 10, 2).drop_stretches


@pytest.mark.parametrize("origin_z", [0, -0.15, -0.3])
@pytest.mark.parametrize(("height_m", "reason"), [(0.5, None), (1.5, "start_closed")])
def test_route_from_a_void_begins_under_its_slab(origin_z, height_m, reason):
    building = BoxMap(origin_z=origin_z)
    building.add_box((5, 4, 1.25), (8, 7, 1.35))
    planner = RoutePlanner(building.volume, replace(PERSON, height_m=height_m))
    route = planner.find_route((6.6, 5.6, 0.45), building.compute_plan(0), 2, 2, {})
    assert route.reason == reason
    assert all(z < 0.2 for _, _, z in route.points)


@pytest.mark.parametrize("origin_z", [0, -0.15, -0.3])
@pytest.mark.parametrize("start_z", [0.15, 0.45])
def test_route_starts_near_the_ground_and_on_that_side_of_a_partition(origin_z, start_z):
    building = BoxMap(origin_z=origin_z)
    building.add_box((6.15, 0, 0), (6.2, 12, 1.2))
    planner, plan = RoutePlanner(building.volume, PERSON), building.compute_plan(0)
    reasons = [planner.find_route((5.9, 5.6, start_z), plan, x, 2, {}).reason for x in (2, 10)]
    assert reasons == [None, "no_connection"]


@pytest.mark.parametrize(
    ("heights_m", "reason"),
    [((0.3, 0.59), "no_connection"), ((0.2, 0.4), None), ((0.2, 0.4, 0.6), None)],
)
def test_rounded_edge_of_a_high_platform_is_no_stair(heights_m, reason):
    building = BoxMap()
    for step, height_m in enumerate(heights_m):
        building.add_box((6 + step / 4, 0, 0), (12, 12, 0.15 + height_m))
    assert building.find_route(PERSON, 0, 10, 3).reason == reason


@pytest.mark.parametrize("top_m", [0.85, 0.95])
def test_no_route_crosses_a_barrier_at_the_foot_of_a_tier(top_m):
    building = BoxMap()
    building.add_box((6, 0, 0), (12, 12, 0.45))
    building.add_box((6, 0, 0), (6.1, 12, top_m))
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"
