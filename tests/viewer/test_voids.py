"""Unseen space under a fallen slab is unknown and unexplored, and a solid platform is neither."""

import pytest

from tests.viewer.box_maps import ENTRANCE, BoxMap
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.readiness import assess_readiness


def assess_covered_space(side_m, height_m, has_opening):
    """Return the space at the middle of a walled square under a slab, and the floor's readiness."""
    building, stop_m = BoxMap(), 4.5 + side_m
    building.add_box((4, 4, 0), (stop_m + 0.5, stop_m + 0.5, height_m + 0.4))
    building.erase_box((4.5, 4.5, 0), (stop_m, stop_m, height_m))
    if has_opening:
        building.erase_box((4, 5, 0.5), (4.5, 6, height_m))
        building.volume.cells[8, 10:12, 1 : round(2 * height_m)] = CELL_FREE
    space = building.get_space(0, 4.5 + side_m / 2, 4.5 + side_m / 2)
    return space, assess_readiness(building.volume, building.compute_plan(0), ENTRANCE)


@pytest.mark.parametrize("side_m", [4, 6.5])
@pytest.mark.parametrize("height_m", [1, 1.5, 2])
def test_void_with_an_opening_is_unknown_and_unexplored(side_m, height_m):
    space, readiness = assess_covered_space(side_m, height_m, has_opening=True)
    assert (space, readiness.is_complete) == (Space.UNKNOWN, False)
    assert readiness.unexplored_area_m2 == pytest.approx(side_m**2, abs=1)
    (opening,) = readiness.openings
    assert opening.position == pytest.approx((4.75, 5.5, 0), abs=0.5)


def test_closed_room_within_a_hall_is_unknown_and_unexplored():
    space, readiness = assess_covered_space(6.5, 2, has_opening=False)
    assert (space, readiness.is_complete, len(readiness.openings)) == (Space.UNKNOWN, False, 1)


@pytest.mark.parametrize(
    ("side_m", "height_m", "has_opening"), [(6.5, 1, False), (5, 2, False), (3, 1.5, True)]
)
def test_platform_container_and_car_are_blocked(side_m, height_m, has_opening):
    space, readiness = assess_covered_space(side_m, height_m, has_opening)
    assert (space, readiness.is_complete) == (Space.BLOCKED, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a solid platform")
def test_closed_void_under_a_low_slab_is_unexplored():
    assert not assess_covered_space(7, 1, has_opening=False)[1].is_complete
