import numpy as np
import pytest

from testbed.viewer.box_maps import ENTRANCE, BoxMap
from tilemesh.protocol.geometry import CELL_FREE, TileGrid
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.readiness import assess_readiness
from tilemesh.viewer.tile_geometry import FLOOR


def assess_ground_floor(box_map):
    return assess_readiness(box_map.volume, box_map.compute_plan(0), ENTRANCE)


def test_unmapped_floor_is_not_explored_even_if_a_wall_is_mapped():
    box_map = BoxMap()
    box_map.erase_box((0, 0, 0), (12, 12, 6))
    assert assess_ground_floor(box_map).explored_share == 0
    box_map.add_wall(6)
    assert assess_ground_floor(box_map).explored_share == 0


def test_open_boundary_is_one_opening_with_all_the_space_behind_it():
    box_map = BoxMap()
    box_map.erase_box((4, 0, 0), (12, 12, 6))
    readiness = assess_ground_floor(box_map)
    assert readiness.explored_share == pytest.approx(1 / 3)
    (opening,) = readiness.openings
    assert opening.position == pytest.approx((4.25, 6, 0), abs=1)


@pytest.mark.parametrize("door_width_m", [0, 1])
def test_space_behind_a_wall_counts_only_through_a_door(door_width_m):
    box_map = BoxMap()
    box_map.add_wall(6, door_y=8, door_width_m=door_width_m)
    box_map.erase_box((6.5, 0, 0), (12, 12, 6))
    readiness = assess_ground_floor(box_map)
    assert readiness.is_complete == (door_width_m == 0)
    expected = [pytest.approx((6.75, 8.5, 0), abs=0.5)] if door_width_m else []
    assert [opening.position for opening in readiness.openings] == expected


def test_open_ground_outside_a_door_is_no_opening():
    box_map = BoxMap(openings=[(4.5, 0, 12, 12)])
    box_map.add_wall(4, door_y=5, door_width_m=2)
    box_map.erase_box((9, 0, 0), (12, 12, 6))
    readiness = assess_ground_floor(box_map)
    assert (readiness.explored_share, readiness.openings) == (1, [])


def test_areas_omit_the_ground_outside_and_the_air_around_an_upper_floor():
    box_map = BoxMap(openings=[(4.5, 0, 12, 12), (1, 5, 3, 7)])
    box_map.add_wall(4, door_y=5, door_width_m=2)
    box_map.volume.cells[9:, :, -1] = CELL_FREE  # No roof outside.
    box_map.volume.crossings[18:, :, -1] = 0
    assert assess_ground_floor(box_map).areas == (54, 49, 0)
    upper = assess_readiness(box_map.volume, box_map.compute_plan(1), ENTRANCE).areas
    assert (upper.mapped_m2, upper.hole_m2) == (54, 2.5**2 + 12 / 4)


def test_space_behind_a_low_obstacle_is_unexplored():
    box_map = BoxMap()
    box_map.add_box((5, 0, 0), (6, 12, 1.4))
    box_map.erase_box((6, 0, 0), (12, 12, 6))
    assert assess_ground_floor(box_map).explored_share == pytest.approx(0.5)


def test_entrance_is_no_opening():
    box_map = BoxMap()
    box_map.add_wall(1, door_y=1, door_width_m=2)
    box_map.erase_box((0, 0, 0), (1, 12, 6))
    assert assess_ground_floor(box_map).openings == []


@pytest.mark.parametrize(("wall_top_m", "is_complete"), [(4.2, True), (6, False)])
def test_sky_is_no_missing_ceiling_on_a_roof_deck(wall_top_m, is_complete):
    box_map = BoxMap()
    box_map.erase_box((0, 0, 5.5), (12, 12, 6))
    for offset_m in (0, 11.5):
        box_map.add_box((offset_m, 0, 3), (offset_m + 0.5, 12, wall_top_m))
        box_map.add_box((0, offset_m, 3), (12, offset_m + 0.5, wall_top_m))
    readiness = assess_readiness(box_map.volume, box_map.compute_plan(1), ENTRANCE)
    assert readiness.is_complete == is_complete


@pytest.mark.parametrize(("mapped_x", "is_complete"), [(9.5, True), (7, False)])
def test_air_beyond_a_parapet_is_no_opening_and_unmapped_roof_is_one(mapped_x, is_complete):
    box_map = BoxMap()
    box_map.add_box((9, 0, 3), (9.5, 12, 4.2))
    box_map.erase_box((0, 0, 5.5), (12, 12, 6))
    box_map.erase_box((mapped_x, 0, 0), (12, 12, 6))
    readiness = assess_readiness(box_map.volume, box_map.compute_plan(1), ENTRANCE)
    assert (readiness.is_complete, not readiness.openings) == (is_complete, is_complete)


@pytest.mark.parametrize("door_width_m", [0, 0.6])
def test_glimpse_through_a_narrow_door_is_an_opening(door_width_m):
    box_map = BoxMap()
    box_map.add_wall(6, door_y=8.2, door_width_m=door_width_m)
    box_map.erase_box((6.5, 0, 0), (12, 12, 6))
    box_map.volume.cells[13:16, 16:18, 1:4] = CELL_FREE
    readiness = assess_ground_floor(box_map)
    assert (readiness.is_complete, len(readiness.openings)) == (not door_width_m, door_width_m > 0)


def test_large_floor_is_not_complete_with_an_unexplored_door():
    box_map = BoxMap()
    volume = box_map.volume
    volume.grid = TileGrid((0, 0, 0), (12, 12, 2))
    volume.cells = np.tile(volume.cells, (4, 4, 1))
    volume.crossings = np.tile(volume.crossings, (4, 4, 1, 1))
    for y0, y1 in ((0, 20), (21, 48)):
        box_map.add_box((40, y0, 0), (40.5, y1, 2.9))
    box_map.erase_box((40.5, 0, 0), (48, 48, 6))
    assert not assess_ground_floor(box_map).is_complete


def test_room_whose_floor_continues_beyond_its_mapped_ceiling_is_not_complete():
    box_map = BoxMap(openings=[(6, 0, 12, 12)])
    box_map.erase_box((6, 0, 2.5), (12, 12, 6))
    box_map.erase_box((10, 0, 0), (12, 12, 6))
    readiness = assess_ground_floor(box_map)
    assert (readiness.is_complete, len(readiness.openings)) == (False, 1)


def test_flat_that_was_glimpsed_up_its_own_stairs_is_an_opening():
    box_map = BoxMap()
    box_map.add_box((5.5, 0, 3), (12, 12, 6))
    box_map.erase_box((6, 0.5, 3), (11.5, 11.5, 6))
    box_map.add_box((10.5, 5, 3), (11.5, 7, 3.9))
    box_map.volume.cells[22, 10:14, 8] = CELL_FREE
    readiness = assess_readiness(box_map.volume, box_map.compute_plan(1), ENTRANCE)
    assert not readiness.is_complete
    assert readiness.openings[0].position == pytest.approx((11, 6, 3), abs=1.5)


def build_sealed_wing(floor, wall_x):
    """Return a map in which `floor` is unknown beyond a wall, and the other floor is mapped."""
    box_map = BoxMap()
    box_map.add_box((wall_x, 0, 3 * floor), (wall_x + 0.5, 12, 3 * floor + 3))
    box_map.erase_box((wall_x + 0.5, 0, 3 * floor), (12, 12, 3 * floor + 3))
    return box_map


@pytest.mark.parametrize("floor", [0, 1])
@pytest.mark.parametrize("wall_x", [4, 8.5])
def test_sealed_wing_in_line_with_the_rooms_of_another_storey_is_unexplored(floor, wall_x):
    box_map = build_sealed_wing(floor, wall_x)
    sealed, other = (
        assess_readiness(box_map.volume, box_map.compute_plan(index), ENTRANCE)
        for index in (floor, 1 - floor)
    )
    assert (sealed.is_complete, other.is_complete) == (False, True)
    assert sealed.unexplored_area_m2 == pytest.approx(12 * (11.5 - wall_x))
    (opening,) = sealed.openings
    assert opening.position == pytest.approx((wall_x + 0.75, 6, 3 * floor), abs=1)


@pytest.mark.parametrize("floor", [0, 1])
def test_sealed_space_smaller_than_a_flat_counts_as_solid(floor):
    box_map = build_sealed_wing(floor, 9.5)
    assert assess_readiness(box_map.volume, box_map.compute_plan(floor), ENTRANCE).is_complete


def test_roof_of_a_lower_wing_is_no_sealed_wing_once_open_air_is_seen_above_it():
    box_map = build_sealed_wing(1, 4)
    box_map.volume.cells[14:, 8:16, 8:10] = CELL_FREE
    assert assess_readiness(box_map.volume, box_map.compute_plan(1), ENTRANCE).is_complete


def test_parapet_over_a_door_is_blocked_and_no_opening():
    box_map = BoxMap(openings=[(0, 0, 4.5, 12)])
    box_map.erase_box((0, 0, 5.5), (12, 12, 6))
    box_map.erase_box((0, 0, 2.5), (4, 12, 6))
    box_map.add_wall(4, door_y=4, door_width_m=4)
    box_map.add_box((4, 0, 2.1), (4.5, 12, 4.2))
    box_map.volume.crossings[16:18, :, 5:, FLOOR] = 0  # The probe lines miss its narrow top.
    assert box_map.get_space(1, 4.1, 6) == Space.BLOCKED
    assert assess_readiness(box_map.volume, box_map.compute_plan(1), ENTRANCE).is_complete
