"""A route begins on its start's side of a wall, and ends on its target's side of a slab."""

import pytest

from testbed.viewer.box_maps import DRONE, PERSON, BoxMap
from tilemesh.viewer.routing import RoutePlanner


@pytest.mark.parametrize("body", [PERSON, DRONE])
@pytest.mark.parametrize("start_x", [6.22, 6.4])
def test_route_from_beside_a_thin_wall_begins_on_that_side(body, start_x):
    building = BoxMap()
    building.add_box((6.05, 0, 0), (6.2, 12, 2.9))
    planner, plan = RoutePlanner(building.volume, body), building.compute_plan(0)
    routes = [planner.find_route((start_x, 6.1, 1.15), plan, x, 6, {}) for x in (2, 10)]
    assert [route.reason for route in routes] == ["no_connection", None]


@pytest.mark.parametrize(("body", "z"), [(PERSON, 2.6), (PERSON, 2.85), (DRONE, 2), (DRONE, 2.85)])
def test_route_to_a_high_point_of_a_closed_room_does_not_end_on_the_floor_above(body, z):
    building = BoxMap(openings=[(1, 8, 8.5, 10)])
    building.add_stairs(1, 8, 10)
    building.add_wall(9)
    assert building.find_route(body, 1, 11, 3, z=3.15).reason is None
    assert building.find_route(body, 0, 11, 3, z=z).reason is not None


def test_drone_hovers_below_a_target_on_the_ceiling():
    assert BoxMap().find_route(DRONE, 0, 11, 3, z=2.85).points[-1][2] == 2.25
