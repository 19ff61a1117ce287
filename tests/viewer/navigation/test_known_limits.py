"""Wrong answers that plans and routes still give. See docs/known-issues.md."""

from dataclasses import replace

import pytest

from testbed.viewer.box_maps import PERSON, BoxMap
from tilemesh.viewer.floor_plan import Space


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_route_over_an_unseen_tread_is_refused_or_flagged():
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    building.add_stairs(2, 7, 11)
    building.volume.crossings[24, 28:44] = 0
    route = building.verify_floor().find_route(PERSON, 1, 10, 2)
    assert route.reason or route.unverified_stretches


def test_unseen_patch_of_a_solid_deck_is_not_red():
    building = BoxMap()
    building.volume.crossings[20:22, 20, 5:7] = 0
    assert not (building.compute_plan(1).spaces == Space.HOLE).any()


@expect_failure("true floor in the red rim of a hole is no target")
def test_target_on_true_floor_beside_a_hole_has_a_route():
    building = BoxMap(openings=[(2, 8, 9.5, 10), (4, 2, 6, 4)])
    building.add_stairs(2, 8, 10)
    assert building.find_route(PERSON, 1, 6.2, 3).reason is None


@expect_failure("a gap in a tread with mapped ground under it counts as a hole")
def test_stretcher_passes_stairs_of_which_a_patch_is_unseen():
    building = BoxMap(openings=[(2, 10.5, 9.5, 12)])
    building.add_stairs(2, 10.5, 12)
    stretcher = replace(PERSON, width_m=1)
    if building.find_route(stretcher, 1, 11, 5).reason:
        pytest.fail("the whole stairs have no route")
    building.volume.crossings[24:26, 44:46, 1:5] = 0
    assert building.find_route(stretcher, 1, 11, 5).reason is None
