"""Wrong answers that plans and routes still give. The README lists them as known issues."""

import pytest

from testbed.viewer.box_maps import ENTRANCE, PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.readiness import assess_readiness


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_route_over_an_unseen_tread_is_refused_or_flagged():
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    building.add_stairs(2, 7, 11)
    building.volume.crossings[24, 28:44] = 0
    route = building.find_route(PERSON, 1, 10, 2)
    assert route.reason or route.ledge


def test_floor_is_not_complete_with_an_unmapped_wing_behind_a_narrow_door():
    building = BoxMap()
    building.add_wall(6, door_y=8.2, door_width_m=0.6)
    building.erase_box((6.5, 0, 0), (12, 12, 6))
    assert not assess_readiness(building.volume, building.compute_plan(0), ENTRANCE).is_complete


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


def test_floor_is_not_complete_with_a_sealed_flat_inside_its_outer_walls():
    building = BoxMap()
    building.add_box((5.5, 0, 3), (12, 12, 6))
    building.erase_box((6, 0.5, 3), (11.5, 11.5, 6))
    assert not assess_readiness(building.volume, building.compute_plan(1), ENTRANCE).is_complete


@expect_failure("a wing that is sealed on every storey looks like the outdoors")
def test_floor_is_not_complete_with_a_wing_that_is_sealed_on_every_storey():
    building = BoxMap()
    building.add_box((6, 0, 0), (6.5, 12, 6))
    building.erase_box((6.5, 0, 0), (12, 12, 6))
    assert not assess_readiness(building.volume, building.compute_plan(0), ENTRANCE).is_complete


@expect_failure("the earth beside a cellar looks like a sealed wing")
def test_cellar_under_half_of_a_building_is_complete():
    building = BoxMap()
    building.add_wall(6)
    building.erase_box((6.5, 0, 0), (12, 12, 3))
    assert assess_readiness(building.volume, building.compute_plan(0), (1, 1, 4)).is_complete
