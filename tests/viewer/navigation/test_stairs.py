"""A route up intact stairs survives the small gaps of their map, and crosses no known hole."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.viewer.box_maps import PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE, CELL_UNKNOWN
from tilemesh.viewer.routing import RoutePlanner
from tilemesh.viewer.tile_geometry import FLOOR, IS_UNDERSIDE

STRETCHER = replace(PERSON, width_m=1)
TREAD_PIXELS, TREAD_CELLS = np.s_[24:26, 42:48], np.s_[12, 21:24]
"""The ninth tread of `building`, whose top is at 1.95 m, in layer 3."""


@pytest.fixture
def building():
    building = BoxMap(openings=[(2, 10.5, 9.5, 12)])
    building.add_stairs(2, 10.5, 12)
    assert find_route(building).reason is None
    return building


def find_route(building):
    return building.verify_floor().find_route(STRETCHER, 1, 11, 5)


def hollow_tread(building):
    """Free the cells under the tread, down to the ground."""
    building.volume.cells[*TREAD_CELLS, 1:3] = CELL_FREE
    building.volume.crossings[*TREAD_PIXELS, 1:3] = 0


def test_stretcher_passes_a_patch_of_solid_stairs_that_has_no_surface(building):
    building.volume.crossings[24:26, 44:46, :5] = 0
    assert find_route(building).reason is None


def test_patch_through_which_the_ground_was_seen_closes_the_stairs(building):
    hollow_tread(building)
    building.volume.crossings[24:26, 44:46, 1:5] = 0
    assert find_route(building).reason == "no_connection"


@pytest.mark.parametrize(("cell_count", "reason"), [(1, None), (2, "no_connection")])
def test_one_unknown_cell_on_a_tread_does_not_close_the_stairs(building, cell_count, reason):
    building.volume.cells[*TREAD_CELLS, 4 : 4 + cell_count] = CELL_UNKNOWN
    assert find_route(building).reason == reason


def test_unknown_cells_on_level_floor_close_the_way():
    building = BoxMap()
    building.volume.cells[12, :, 1] = CELL_UNKNOWN
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


def test_underside_that_reaches_into_a_free_cell_carries_a_route(building):
    hollow_tread(building)
    building.volume.crossings[*TREAD_PIXELS, 3] = 0
    building.volume.crossings[*TREAD_PIXELS, 2, [FLOOR, IS_UNDERSIDE]] = 250, 1
    route = find_route(building)
    assert route.reason is None
    assert any(6 < route.points[index][0] < 6.5 for index in list_unverified_indices(route))


def list_unverified_indices(route):
    return [i for s in route.unverified_stretches for i in range(s.first_index, s.last_index + 1)]


def test_crack_in_a_slab_that_was_partly_seen_from_below_is_no_drop(building):
    building.volume.crossings[20:22, 19:22, 6] = 0
    building.volume.crossings[20, 20, 5] = 0
    planner = RoutePlanner(building.volume, PERSON)
    route = planner.find_route((3, 5.1, 3.5), building.compute_plan(1), 5.1, 5.1, {})
    assert (route.reason, route.drop_stretches) == (None, [])


def test_route_avoids_floor_that_was_seen_only_from_below(building):
    building.volume.crossings[38:48, 26:30, 6] = 0
    building.volume.crossings[38:41, 26:30, 6, FLOOR] = 77
    route = building.find_route(PERSON, 1, 11, 3)
    x, y = (4 * np.array(route.points)[:, :2]).astype(int).T
    assert route.reason is None
    assert not ((x > 41) & (y >= 26) & (y < 30)).any()


def test_top_tread_without_surface_does_not_close_the_stairs(building):
    building.volume.crossings[37, 42:48, :7] = 0
    assert find_route(building).reason is None
