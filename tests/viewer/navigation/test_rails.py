"""Mapped rails close routes. `test_verification` has those that the map lacks."""

import itertools

import numpy as np
import pytest

from testbed.viewer.box_maps import PERSON, BoxMap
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
def test_gate_between_two_posts_stays_open(slope, height_m):
    building = build_rail(slope, height_m, (6, 7), has_posts=True)
    assert building.find_route(PERSON, 0, 11, 6).reason is None
    assert not (building.compute_plan(0).spaces[:, 24:28] == Space.UNKNOWN).any()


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
