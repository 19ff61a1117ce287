"""Unseen space under a fallen slab is unknown and unexplored, and a solid platform is neither."""

import numpy as np
import pytest

from testbed.viewer.box_maps import ENTRANCE, BoxMap
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.readiness import assess_readiness
from tilemesh.viewer.voids import mark_covered_voids

HALL = Floor(0, 0.0, 6.0, range(0))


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


def build_covered_columns(layer_counts):
    """Return a volume with `layer_counts[x, y]` unknown cells between the floor and a surface."""
    volume = BoxMap().volume
    volume.cells = np.full((*layer_counts.shape, 12), CELL_UNKNOWN, np.uint8)
    np.put_along_axis(volume.cells, layer_counts[..., None] + 1, CELL_OCCUPIED, axis=2)
    return volume


@pytest.mark.parametrize(
    ("step_columns", "expected"), [(2, True), (3, True), (6, False), (9, False)]
)
def test_space_under_an_incline_is_a_void_only_if_it_is_steeper_than_a_ramp(step_columns, expected):
    layer_counts = np.zeros((40, 80), int)
    layer_counts[: 4 * step_columns] = np.arange(4, 0, -1).repeat(step_columns)[:, None]
    voids = mark_covered_voids(build_covered_columns(layer_counts), HALL)
    assert voids.any() == expected


def test_closed_space_under_a_tilted_slab_that_ends_above_the_floor_is_a_void():
    layer_counts = np.zeros((40, 40), int)
    layer_counts[:21, :20] = np.arange(4, 1, -1).repeat(7)[:, None]
    assert mark_covered_voids(build_covered_columns(layer_counts), HALL)[6, 6]


def test_closed_room_beside_a_ramp_is_a_void():
    layer_counts = np.zeros((40, 40), int)
    layer_counts[:28, :12] = np.arange(4, 0, -1).repeat(7)[:, None]
    layer_counts[:12, 12:24] = 4
    assert mark_covered_voids(build_covered_columns(layer_counts), HALL)[6, 18]


@pytest.mark.parametrize(("width_m", "expected"), [(1, False), (1.5, True)])
def test_thick_parapet_whose_outer_face_is_unseen_is_no_void(width_m, expected):
    layer_counts = np.zeros((80, 40), int)
    layer_counts[:, 10 : 10 + round(2 * width_m)] = 3
    volume = build_covered_columns(layer_counts)
    volume.cells[:, 9, 1:] = CELL_FREE
    assert mark_covered_voids(volume, HALL).any() == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a solid ramp")
def test_closed_void_under_a_slab_as_gentle_as_a_ramp_is_a_void():
    layer_counts = np.zeros((40, 40), int)
    layer_counts[:28, :30] = np.arange(4, 0, -1).repeat(7)[:, None]
    assert mark_covered_voids(build_covered_columns(layer_counts), HALL).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one exposed column is an opening")
def test_solid_ramp_with_one_stray_free_cell_is_no_void():
    layer_counts = np.zeros((40, 40), int)
    layer_counts[:28, :30] = np.arange(4, 0, -1).repeat(7)[:, None]
    volume = build_covered_columns(layer_counts)
    volume.cells[3, 30, 3] = CELL_FREE
    assert not mark_covered_voids(volume, HALL).any()
