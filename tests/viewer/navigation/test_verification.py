"""Plans and routes claim only the floor that scouts have verified."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.viewer.box_maps import DRONE, PERSON, BoxMap
from tilemesh.model.verification.layer import Verdict
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.routing import RoutePlanner
from tilemesh.viewer.tile_geometry import IS_UNDERSIDE


def list_stretch_bounds(route, stretches, axis=0):
    return [
        (route.points[s.first_index][axis], route.points[s.last_index][axis]) for s in stretches
    ]


def test_mapped_floor_without_verdicts_is_unverified():
    building = BoxMap()
    plan, route = building.compute_plan(0), building.find_route(PERSON, 0, 10, 1.25)
    assert (plan.spaces == Space.FREE).all()
    assert plan.is_unverified.all()
    assert not route.is_verified
    (stretch,) = route.unverified_stretches
    assert (stretch.first_index, stretch.last_index) == (0, len(route.points) - 1)
    assert stretch.length_m == pytest.approx(route.length_m, abs=0.01)
    assert route.unverified_tiles == [0, 1, 2]


def test_route_names_each_unverified_stretch_and_its_tiles():
    building = BoxMap().verify_floor()
    building.volume.verdicts[12:14, :, 0] = building.volume.verdicts[36, :, 0] = Verdict.UNVERIFIED
    route = building.find_route(PERSON, 0, 11, 1.25)
    assert list_stretch_bounds(route, route.unverified_stretches) == [(2.75, 3.75), (8.75, 9.5)]
    assert route.unverified_tiles == [0, 2]


def test_route_takes_a_detour_on_verified_floor():
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :40, 0] = Verdict.UNVERIFIED
    route = building.find_route(PERSON, 0, 11, 1.25)
    assert (route.is_verified, route.unverified_stretches, route.unverified_tiles) == (True, [], [])
    assert max(y for _, y, _ in route.points) > 10
    assert route.tightest.width_m == 2


def test_verified_route_does_not_skip_unverified_floor_at_its_start():
    building = BoxMap().verify_floor()
    building.volume.verdicts[:12, :12, 0] = Verdict.UNVERIFIED
    route = building.find_route(PERSON, 0, 11, 1.25)
    assert route.points[0][:2] == pytest.approx((1.25, 1.25), abs=0.3)
    assert route.unverified_stretches[0].first_index == 0


def test_unverified_way_around_a_hazard_precedes_a_verified_one_through_it():
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, 8:, 0] = Verdict.UNVERIFIED
    route = building.find_route(PERSON, 0, 11, 1.25, {1: (6.1, 1, 0.15)})
    assert (route.hazards, route.hazard_stretches, route.is_verified) == ([], [], False)


def test_route_names_where_it_passes_a_hazard():
    building = BoxMap()
    building.add_wall(6, door_y=5, door_width_m=1)
    route = building.find_route(PERSON, 0, 11, 5.5, {1: (6.25, 5.5, 0.15)})
    ((first_x, last_x),) = list_stretch_bounds(route, route.hazard_stretches)
    assert 4.5 < first_x < 6 < 6.5 < last_x < 8


def test_route_names_every_drop_beside_it():
    building = BoxMap(openings=[(3, 0, 4, 5), (3, 6.25, 4, 12), (8, 0, 9, 5), (8, 6.25, 9, 12)])
    planner = RoutePlanner(building.volume, replace(PERSON, crosses_bridges=True))
    route = planner.find_route((1, 5.7, 4), building.compute_plan(1), 11, 5.7, {})
    first, second = list_stretch_bounds(route, route.drop_stretches)
    assert first[0] < 3 < 4 < first[1] < second[0] < 8 < 9 < second[1]


@pytest.mark.parametrize(("height_m", "is_verified"), [(1.5, True), (1.8, False)])
def test_low_verdict_covers_only_a_stooped_person(height_m, is_verified):
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :, 0] = Verdict.LOW
    plan = building.compute_plan(0)
    assert (plan.spaces[24] == Space.LOW).all()
    assert (plan.headroom_m[24] == 1.5).all()
    route = building.find_route(replace(PERSON, height_m=height_m), 0, 11, 3)
    assert route.is_verified == is_verified
    assert not is_verified or route.min_headroom_m == 1.5


def test_headroom_over_uneven_floor_allows_for_a_beam_that_the_map_lacks():
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :, 0] = Verdict.UNEVEN
    plan, route = building.compute_plan(0), building.find_route(PERSON, 0, 11, 3)
    assert route.is_verified
    assert 1.8 < max(plan.headroom_m[24].max(), route.min_headroom_m) < 2.7 - 0.4


def test_no_route_is_verified_for_more_than_the_verified_height():
    route = BoxMap().verify_floor().find_route(replace(PERSON, height_m=2), 0, 11, 3)
    assert (route.reason, route.is_verified) == (None, False)


@pytest.mark.parametrize("start_x", [5.8, 6.4])
def test_bar_that_the_map_lacks_closes_routes_from_either_side(start_x):
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :, 0] = Verdict.BARRIER
    planner, plan = RoutePlanner(building.volume, PERSON), building.compute_plan(0)
    assert (plan.spaces[24] == Space.BLOCKED).all()
    targets_x = (2, 10) if start_x < 6.1 else (10, 2)
    routes = [planner.find_route((start_x, 6.25, 1.1), plan, x, 6, {}) for x in targets_x]
    assert [route.reason for route in routes] == [None, "no_connection"]


def test_drone_flies_over_a_bar_that_the_map_lacks_and_is_never_verified():
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :, 0] = Verdict.BARRIER
    route = building.find_route(DRONE, 0, 10, 3)
    assert (route.reason, route.is_verified, route.unverified_tiles) == (None, False, [])
    assert all(z > 2 for x, _, z in route.points if 6 <= x <= 6.5)


def test_hole_that_the_map_covers_is_red_once_rays_have_passed_through_it():
    building = BoxMap().verify_floor()
    building.volume.verdicts[20:22, 20:22, 0] = Verdict.DROP
    plan = building.compute_plan(0)
    assert (plan.spaces[19:23, 19:23] == Space.HOLE).all()
    assert not plan.is_verified[18:24, 18:24].any()
    building.add_box((4, 0, 0), (7, 5, 2.9))
    building.add_box((4, 6.25, 0), (7, 12, 2.9))
    route = building.find_route(PERSON, 0, 10, 6)
    assert route.drop_stretches
    assert all(y > 5.7 for x, y, _ in route.points if 5 <= x <= 5.5)


def test_floor_that_was_seen_only_from_below_is_unknown():
    building = BoxMap()
    building.volume.crossings[:24, :, 6] = 0
    assert building.volume.crossings[:24, :, 5, IS_UNDERSIDE].all()
    spaces = building.compute_plan(1).spaces
    assert (spaces[:25] == Space.UNKNOWN).all()
    assert (spaces[25:] == Space.FREE).all()


def test_verdict_on_another_surface_verifies_nothing():
    building = BoxMap()
    building.volume.verdicts[:, :, 2] = Verdict.FLAT
    assert not building.compute_plan(0).is_verified.any()


@pytest.mark.parametrize(("radius_code", "margin"), [(0, 0), (3, 0), (4, 1), (8, 1), (9, 2)])
def test_pose_uncertainty_shrinks_the_verified_floor_of_its_tile(radius_code, margin):
    building = BoxMap().verify_floor()
    building.volume.verdicts[24, :, 0] = Verdict.UNVERIFIED
    building.volume.radius_codes = bytes([0, 0, 0, 0, radius_code])
    is_verified = building.compute_plan(0).is_verified
    assert np.flatnonzero(~is_verified[:, 24]).tolist() == list(range(24 - margin, 25 + margin))
    assert np.flatnonzero(~is_verified[:, 8]).tolist() == [24]


@pytest.mark.parametrize("top_m", [0.55, 0.7])
def test_fallen_slab_does_not_inherit_the_verdict_of_the_floor_under_it(top_m):
    building = BoxMap().verify_floor()
    building.add_box((4, 4, 0.15), (8, 8, top_m))
    building.volume.crossings[16:32, 16:32, 0] = building.volume.crossings[0, 0, 0]
    for step, height_m in enumerate((0.3, 0.45)):  # Rubble leads up to it.
        building.add_box((3 + step / 2, 5, 0), (3.5 + step / 2, 7, height_m))
    is_verified = building.compute_plan(0).is_verified
    assert not is_verified[15:33, 15:33].any()
    assert is_verified[34:].all()
    route = building.find_route(PERSON, 0, 6, 6)
    assert route.unverified_stretches[-1].last_index == len(route.points) - 1


def test_route_is_flagged_beside_a_drop_verdict_on_a_pixel_without_floor():
    building = BoxMap()
    building.volume.crossings[20:22, 20:22, 0] = 0
    building.volume.verdicts[20:22, 20:22, 0] = Verdict.DROP
    building.add_box((4, 0, 0), (7, 5, 2.9))
    building.add_box((4, 6.25, 0), (7, 12, 2.9))
    assert building.get_space(0, 5.25, 5.25) == Space.HOLE
    assert building.find_route(PERSON, 0, 10, 6).drop_stretches


def test_route_names_the_unverified_length_that_is_on_steps():
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    assert building.find_route(PERSON, 0, 11, 1.25).unverifiable_m == 0
    building.add_stairs(2, 7, 11)
    route = building.find_route(PERSON, 1, 11, 9)
    assert 7.5 <= route.unverifiable_m < route.length_m - 4
