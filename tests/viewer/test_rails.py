"""A rail that ends in the air continues unseen, and one that ends at a post does not."""

import itertools

import numpy as np
import pytest

from testbed.viewer.box_maps import DRONE, PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.routing import RoutePlanner


def build_rail(slope, height_m, gap, has_posts=False):
    """Return a map with a rail along x = 6 + slope * (y - 6), except for the y within `gap`."""
    building = BoxMap()
    ys = [y for y in np.arange(0.1, 12, 0.25) if not gap[0] < y < gap[1]]
    for y in ys:
        x = (6 + slope * (y - 6)) // 0.25 * 0.25 + 0.1
        building.add_box((x, y, height_m - 0.04), (x + 0.04, y + 0.04, height_m))
        if has_posts and gap[0] - 0.25 < y < gap[1] + 0.25:
            building.add_post(x, y, height_m)
    return building


@pytest.mark.parametrize("slope", [0, 0.2, -0.45, 0.7])
@pytest.mark.parametrize("height_m", [0.7, 0.9, 1.2])
@pytest.mark.parametrize("gap", [(6, 6.5), (5, 7.5), (9.5, 12)])
def test_no_route_crosses_the_unseen_part_of_a_rail(slope, height_m, gap):
    route = build_rail(slope, height_m, gap).find_route(PERSON, 0, 11, 6)
    assert route.reason == "no_connection"


@pytest.mark.parametrize("slope", [0, 0.2, -0.45, 0.7])
@pytest.mark.parametrize("height_m", [0.7, 0.9, 1.2])
def test_gate_between_two_posts_stays_open(slope, height_m):
    building = build_rail(slope, height_m, (6, 7), has_posts=True)
    assert building.find_route(PERSON, 0, 11, 6).reason is None
    assert not (building.compute_plan(0).spaces[:, 24:28] == Space.UNKNOWN).any()


def test_sloping_handrail_is_not_extended_across_the_landing():
    building = BoxMap()
    building.add_wall(8)
    for step in range(8):
        x, z = 6.1 - step / 4, 1.1 + 0.16 * step
        building.add_box((x, 6.1, z), (x + 0.04, 6.14, z + 0.04))
    assert (building.compute_plan(0).spaces[25:32] == Space.FREE).all()


def test_lower_edge_of_a_slab_is_no_rail():
    building = BoxMap()
    building.add_wall(9)
    building.add_box((2, 5, 1.5), (6, 7, 1.7))
    building.add_box((2, 4.8, 1.4), (6, 4.95, 1.49))
    assert (building.compute_plan(0).spaces[25:36] == Space.FREE).all()


@pytest.mark.parametrize("top_m", [0.95, 1.45])
@pytest.mark.parametrize("spacing_m", [0.75, 1.0])
def test_ragged_edge_of_a_slab_does_not_close_the_aisle_beside_it(top_m, spacing_m):
    """The model's slabs have single pixels that project from their edges."""
    building = BoxMap()
    building.add_box((4, 2, top_m - 0.15), (6.5, 12, top_m))
    for y in 2.05 + spacing_m * np.arange(3):
        building.add_box((6.5, y, top_m - 0.15), (6.6, y + 0.15, top_m))
    assert building.find_route(PERSON, 0, 10, 1).reason is None


@pytest.mark.parametrize("slope", [0, 0.2, -0.45])
@pytest.mark.parametrize("gap", [(3, 5), (3.25, 5.5), (3.5, 4.25)])
def test_rail_continues_to_a_slab_of_its_own_height(slope, gap):
    building = build_rail(slope, 1.2, gap)
    building.add_box((4, 0, 1.05), (8, 3, 1.2))
    assert building.find_route(PERSON, 0, 11, 6).reason == "no_connection"


def test_edge_of_a_slab_between_two_layers_does_not_close_the_aisle_beside_it():
    """A top that barely reaches into a layer leaves that layer's cells free."""
    building = BoxMap()
    building.add_box((4, 2, 1.42), (6.5, 12, 1.53))
    building.volume.cells[:, :, 3] = CELL_FREE
    for y in (2.05, 3.05, 4.05):
        building.add_box((6.5, y, 1.51), (6.6, y + 0.15, 1.62))
    assert building.find_route(PERSON, 0, 10, 1).reason is None


@pytest.mark.parametrize("height_m", [0.7, 0.9, 1.2])
def test_no_route_crosses_a_rail_beside_a_lower_platform(height_m):
    building = build_rail(0, height_m, (5, 7.5))
    building.add_box((6.5, 0, 0), (12, 12, 0.35))
    assert building.find_route(PERSON, 0, 11, 6).reason == "no_connection"


@pytest.mark.parametrize("edge_x", [5.5, 6, 6.25, 6.5, 6.75])
@pytest.mark.parametrize("step_m", [0.12, 0.2, 0.3])
def test_low_rail_closes_a_step_that_is_open_without_it(edge_x, step_m):
    ground_m = 0.15 + step_m * (edge_x < 6)
    reasons = []
    for building in (build_rail(0, ground_m + 0.55, (0, 0)), BoxMap()):
        building.add_box((edge_x, 0, 0), (12, 12, 0.15 + step_m))
        reasons.append(building.find_route(PERSON, 0, 11, 6).reason)
    assert [reason is None for reason in reasons] == [False, True]


@pytest.mark.parametrize("rail_x", [5.9, 6.1, 6.2])
@pytest.mark.parametrize("step_m", [0.12, 0.2, 0.3])
def test_low_rail_at_the_edge_of_a_step_is_blocked_on_the_plan(rail_x, step_m):
    building = BoxMap()
    building.add_box((6.25, 0, 0), (12, 12, 0.15 + step_m))
    building.add_box((rail_x, 0, 0.66), (rail_x + 0.04, 6, 0.7))
    is_blocked = np.isin(building.compute_plan(0).spaces, (Space.BLOCKED, Space.HOLE))
    assert is_blocked[int(4 * rail_x), :24].all()
    assert not is_blocked[:, 24:].any()


def test_no_route_crosses_a_rail_whose_top_is_partly_mapped_too_low():
    building = build_rail(0, 0.7, (5, 7))
    building.add_box((6.1, 5, 0.45), (6.14, 7, 0.55))
    assert building.find_route(PERSON, 0, 11, 6).reason == "no_connection"


@pytest.mark.parametrize("slope", [0, 0.2, -0.45, 0.7])
@pytest.mark.parametrize("gap", [(6, 6.8), (5, 7), (4, 6.25)])
def test_route_between_the_posts_of_a_railing_is_flagged(slope, gap):
    route = build_rail(slope, 1.1, gap, has_posts=True).find_route(PERSON, 0, 11, 6)
    assert route.railing_gap[1] == pytest.approx(np.mean(gap), abs=1.25)


@pytest.mark.parametrize(("last_y", "is_flagged"), [(11, True), (7, False)])
def test_route_avoids_a_row_of_posts_or_is_flagged(last_y, is_flagged):
    building = BoxMap()
    for y in np.arange(0.1, last_y, 1.5):
        building.add_post(6.1, y, 1.1)
    route = building.find_route(PERSON, 0, 11, 2)
    assert (route.reason, route.railing_gap is not None) == (None, is_flagged)
    assert is_flagged or max(y for _, y, _ in route.points) > 6.1


def test_drone_flies_over_the_span_between_two_posts():
    building = build_rail(0, 1.2, (5, 7), has_posts=True)
    planner = RoutePlanner(building.volume, DRONE)
    route = planner.find_route((4.25, 6.25, 1.25), building.compute_plan(0), 8.25, 6.25, {})
    assert (route.reason, route.railing_gap) == (None, None)
    assert all(abs(z - 1.2) > 0.5 for x, _, z in route.points if abs(x - 6.1) < 0.25)


def test_routes_through_a_door_and_along_railings_are_not_flagged():
    building = BoxMap()
    building.add_wall(3, door_y=5.2, door_width_m=1)
    for y in (5.1, 6.35):
        building.add_box((3.5, y, 1.1), (12, y + 0.04, 1.15))
        for x in np.arange(3.6, 12, 1.5):
            building.add_post(x, y, 1.15)
    route = building.find_route(PERSON, 0, 11, 5.7)
    assert (route.reason, route.railing_gap) == (None, None)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two stray patches of a riser look like a low rail"
)
def test_narrow_door_on_a_step_with_stray_patches_has_a_route():
    building = BoxMap()
    building.add_box((6, 0, 0), (12, 12, 0.38))
    building.add_wall(6, door_y=5, door_width_m=0.5)
    for y, top_m in ((5.05, 0.57), (5.3, 0.63)):
        building.add_box((6.01, y, 0), (6.05, y + 0.04, top_m))
    assert building.find_route(PERSON, 0, 11, 6).reason is None


@pytest.mark.parametrize("step_m", [0.28, 0.35])
@pytest.mark.parametrize("flanks_m", [(0.44,) * 4 + (0.9, 0.1, 0.82), (0.3,) * 5 + (0.9, 0.9)])
def test_no_route_crosses_a_low_rail_that_the_probe_lines_take_for_floor(step_m, flanks_m):
    """The probe lines meet patches at `flanks_m` along a rail of 0.62 m."""
    building, reasons = BoxMap(), []
    building.add_box((6.25, 0, 0), (12, 12, 0.15 + step_m))
    for _ in range(2):
        planner = RoutePlanner(building.volume, PERSON)
        reasons.append(planner.find_route((11, 6, 1.3), building.compute_plan(0), 2, 6, {}).reason)
        building.add_box((6.01, 0, 0.55), (6.04, 12, 0.77))
        for y, flank_m in zip(np.arange(0.05, 12, 0.25), itertools.cycle(flanks_m)):
            building.add_box((6.05, y, 0.1 + flank_m), (6.2, y + 0.15, 0.15 + flank_m))
    assert reasons == [None, "no_connection"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="single patches of a low rail look like noise"
)
def test_no_route_crosses_a_low_rail_of_which_only_single_patches_are_mapped():
    building = BoxMap()
    building.add_box((6.25, 0, 0), (12, 12, 0.45))
    for y in np.arange(0.05, 12, 1):
        building.add_box((6.01, y, 0.61), (6.05, y + 0.04, 0.67))
    assert building.find_route(PERSON, 0, 11, 6).reason is not None
