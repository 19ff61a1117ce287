"""Wrong answers that plans and routes still give. The README lists them as known issues."""

import pytest

from testbed.viewer.box_maps import PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.floor_plan import Space


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_route_over_an_unseen_tread_is_refused_or_flagged():
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    building.add_stairs(2, 7, 11)
    building.volume.crossings[24, 28:44] = 0
    route = building.find_route(PERSON, 1, 10, 2)
    assert route.reason or route.ledge


@expect_failure("two unseen pixels amid a mapped deck look like an overhung hole")
def test_unseen_patch_of_a_solid_deck_is_not_red():
    building = BoxMap()
    building.volume.crossings[20:22, 20, 5:7] = 0
    assert not (building.compute_plan(1).spaces == Space.HOLE).any()


@expect_failure("true floor in the red rim of a hole is no target")
def test_target_on_true_floor_beside_a_hole_has_a_route():
    building = BoxMap(openings=[(2, 8, 9.5, 10), (4, 2, 6, 4)])
    building.add_stairs(2, 8, 10)
    assert building.find_route(PERSON, 1, 6.2, 3).reason is None


@expect_failure("the unseen span of a rail between two posts looks like a gate")
def test_no_route_crosses_a_span_of_rail_that_no_ray_has_hit():
    building = BoxMap()
    building.add_box((6.1, 0, 1.1), (6.15, 12, 1.15))
    for y in (4.9, 7):
        building.add_post(6.1, y, 1.15)
    building.volume.cells[12, 10:14, 2], building.volume.crossings[24, 20:28, 2] = CELL_FREE, 0
    assert building.find_route(PERSON, 0, 10, 6).reason == "no_connection"
