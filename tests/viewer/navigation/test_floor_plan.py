import numpy as np
import pytest

from testbed.viewer.box_maps import BoxMap
from tilemesh.model.verification.layer import Verdict
from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.protocol.geometry import CELL_UNKNOWN, TileGrid
from tilemesh.viewer.floor_plan import HEADROOM_ERROR_M, Space, compute_floor_plan
from tilemesh.viewer.floors import Floor, list_floors, list_region_tiles
from tilemesh.viewer.tile_geometry import FLOOR, IS_UNDERSIDE, OBSTACLE


@pytest.mark.parametrize("origin_z", [0.0, -1.2])
def test_plan_classifies_each_kind_of_space(origin_z):
    building = BoxMap(openings=[(8, 8, 10, 10)], origin_z=origin_z)
    building.add_box((2, 2, 3), (4, 4, 4.4))  # A car.
    building.add_box((6, 2, 3), (6.5, 2.5, 6))  # A column.
    building.add_box((2, 8, 4.6), (4, 10, 6))  # A sagging ceiling.
    building.erase_box((9, 1, 3), (11, 3, 6))
    expected = {
        (6, 6): Space.FREE,
        (3, 3): Space.BLOCKED,
        (6.2, 2.2): Space.BLOCKED,
        (3, 9): Space.LOW,
        (9, 9): Space.HOLE,
        (10, 2): Space.UNKNOWN,
    }
    assert {point: building.get_space(1, *point) for point in expected} == expected
    headroom_m = building.compute_plan(1).headroom_m
    assert headroom_m[24, 24] == pytest.approx(2.7 - HEADROOM_ERROR_M, abs=0.01)
    assert headroom_m[12, 36] == pytest.approx(1.45 - HEADROOM_ERROR_M, abs=0.01)
    assert building.get_space(0, 9, 9) == Space.FREE


def test_open_space_above_a_low_roof_does_not_hide_the_room():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((4, 4, 1.6), (8, 8, 1.9))
    plan = compute_floor_plan(building.volume, Floor(0, 0, 6, range(2)))
    assert plan.spaces[24, 24] == Space.LOW


@pytest.mark.parametrize("is_verified", [False, True])
def test_last_pixel_before_unmapped_floor_is_unknown_unless_verified(is_verified):
    building = BoxMap()
    building.erase_box((6, 0, 0), (12, 12, 6))
    building.volume.crossings[8, 8] = 0  # A crack.
    spaces = (building.verify_floor() if is_verified else building).compute_plan(0).spaces
    assert (spaces[23] == (Space.FREE if is_verified else Space.UNKNOWN)).all()
    assert np.argwhere(spaces[:23] != Space.FREE).tolist() == [[8, 8]]


def test_hole_is_widened_by_one_pixel():
    plan = BoxMap(openings=[(8, 8, 10, 10)]).compute_plan(1)
    assert (plan.spaces == Space.HOLE).sum() * plan.pixel_m**2 == 2.5**2


def test_stairs_are_a_slope_on_both_floors():
    building = BoxMap(openings=[(2, 8, 9.5, 10)])
    building.add_stairs(2, 8, 10)
    assert building.get_space(0, 4, 9) == Space.SLOPE
    assert building.get_space(1, 7.5, 9) == Space.SLOPE
    assert building.get_space(1, 3, 9) == Space.HOLE


@pytest.mark.parametrize(("z0", "z1"), [(0, 0.5), (0.5, 1), (1, 1.5), (1.5, 2)])
def test_one_unknown_cell_from_floor_to_head_height_is_not_free(z0, z1):
    building = BoxMap()
    building.erase_box((5, 5, z0), (5.5, 5.5, z1))
    assert building.get_space(0, 5.2, 5.2) == Space.UNKNOWN


def test_free_cells_without_a_floor_surface_are_not_free():
    building = BoxMap()
    building.volume.crossings[:] = 0
    assert not building.compute_plan(0).spaces.any()


@pytest.mark.parametrize("seed", range(5))
def test_removing_evidence_never_makes_a_pixel_free(seed):
    random = np.random.default_rng(seed)
    building = BoxMap()
    for corner in random.uniform(0, (10, 10, 5), (25, 3)):
        building.add_box(corner, corner + random.uniform(0.1, 1, 3))
    was_free = [building.compute_plan(floor).spaces == Space.FREE for floor in (0, 1)]
    building.volume.cells[random.random(building.volume.cells.shape) < 0.05] = CELL_UNKNOWN
    for floor in (0, 1):
        is_free = building.compute_plan(floor).spaces == Space.FREE
        assert 0 < is_free.sum() < was_free[floor].sum()
        assert not (is_free & ~was_free[floor]).any()


def test_floors_that_do_not_align_with_tiles_span_several_layers():
    grid = TileGrid((-4, 0, -1), (3, 2, 3))
    floors = list_floors(MapLayout(grid, (0.0, 4.5), (0, 0, 1), (0,) * 18, 0))
    assert [list(floor.layers) for floor in floors] == [[0, 1], [1, 2]]
    assert list_region_tiles(grid, floors[1], (-9, 1), (1, 2)) == [6, 7, 12, 13]
    assert list_region_tiles(grid, floors[1], (-9, 1), (-5, 2)) == []


@pytest.mark.parametrize(
    "pixels",
    [np.s_[20:22, 20:22], np.s_[20:22, 20], np.s_[20:22, :2], np.s_[20, 20], np.s_[20:26, 0]],
    ids=["square", "two pixels", "at a wall", "pixel", "strip"],
)
@pytest.mark.parametrize(
    ("verdict", "expected_space"), [(Verdict.UNVERIFIED, Space.UNKNOWN), (Verdict.DROP, Space.HOLE)]
)
def test_gap_in_the_floor_is_a_hole_only_if_rays_have_passed(pixels, verdict, expected_space):
    building = BoxMap()
    building.volume.crossings[pixels][..., 5:7, :] = 0
    building.volume.crossings[pixels][..., 5:7, OBSTACLE] = 1
    building.volume.verdicts[pixels][..., 6] = verdict
    plan = building.compute_plan(1)
    assert np.all(plan.spaces[pixels] == expected_space)
    assert (plan.spaces == Space.HOLE).any() == (expected_space == Space.HOLE)


def test_gap_in_a_sparsely_seen_floor_is_unknown():
    """Every other row of pixels around the gap was seen only from below."""
    building = BoxMap()
    building.volume.crossings[15:26, 15:26:2, 6, FLOOR] = 0
    building.volume.crossings[:, :, 5, IS_UNDERSIDE] = 1
    building.volume.crossings[20:22, 20, 5:7, :] = 0
    building.volume.crossings[20:22, 20, 5:7, OBSTACLE] = 1
    plan = building.compute_plan(1)
    assert np.all(plan.spaces[20:22, 20] == Space.UNKNOWN)
    assert not (plan.spaces == Space.HOLE).any()
