"""Every unknown volume of the search box is listed, and no share exceeds what was seen."""

import json

import numpy as np
import pytest

from testbed.evaluation.missions import EXPLORING, TINY_MISSION
from testbed.viewer.box_maps import ENTRANCE, FLOORS, BoxMap
from tilemesh import api
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TileGrid
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer.floor_areas import find_interior, measure_areas
from tilemesh.viewer.floor_plan import Space
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.progress import measure_progress
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.tile_geometry import FLOOR


def test_unmapped_floor_is_one_unseen_space():
    box_map = BoxMap()
    box_map.erase_box((0, 0, 0), (12, 12, 6))
    progress = box_map.measure_progress(0)
    assert (progress.explored_share, progress.unexplored_area_m2) == (0, 144)
    (space,) = progress.unseen_spaces
    assert (space.minimum, space.maximum, space.volume_m3) == ((0, 0, 0), (12, 12, 3), 432)


def test_mapped_floor_is_complete():
    progress = BoxMap().measure_progress(0)
    assert (progress.is_complete, progress.explored_share, progress.openings) == (True, 1, [])


def test_open_boundary_is_one_opening_with_all_the_space_behind_it():
    box_map = BoxMap()
    box_map.erase_box((4, 0, 0), (12, 12, 6))
    progress = box_map.measure_progress(0)
    assert progress.explored_share == pytest.approx((3.5 + 0.5 / 3) / 12)
    (opening,) = progress.openings
    assert opening.position == pytest.approx((4.25, 6, 0), abs=1)


@pytest.mark.parametrize("door_width_m", [0, 0.6, 1])
@pytest.mark.parametrize("wall_x", [4, 9.5, 11])
@pytest.mark.parametrize("floors", [[0], [1], [0, 1]])
def test_wing_behind_a_wall_is_unseen_with_or_without_a_door(floors, wall_x, door_width_m):
    box_map = BoxMap()
    for floor in floors:
        for y0, y1 in ((0, 8), (8 + door_width_m, 12)):
            box_map.add_box((wall_x, y0, 3 * floor), (wall_x + 0.5, y1, 3 * floor + 3))
        box_map.erase_box((wall_x + 0.5, 0, 3 * floor), (12, 12, 3 * floor + 3))
    for floor in (0, 1):
        progress = box_map.measure_progress(floor)
        assert progress.is_complete == (floor not in floors)
        if floor in floors:
            assert progress.unexplored_area_m2 == 12 * (11.5 - wall_x)
            assert progress.explored_share <= (wall_x + 0.5) / 12 + 1e-9
            expected = [pytest.approx((wall_x + 0.75, 8.5, 3 * floor), abs=0.5)]
            assert [o.position for o in progress.openings] == expected * (door_width_m > 0)


def test_large_floor_is_not_complete_with_one_small_room():
    box_map = BoxMap()
    box_map.volume.grid = TileGrid((0, 0, 0), (18, 18, 2))
    box_map.volume.cells = np.tile(box_map.volume.cells, (6, 6, 1))
    box_map.volume.crossings = np.tile(box_map.volume.crossings, (6, 6, 1, 1))
    box_map.erase_box((40, 40, 0.5), (41, 41, 2.5))
    progress = box_map.measure_progress(0)
    assert progress.explored_share > 0.999
    assert not progress.is_complete


def test_room_whose_ceiling_is_unseen_is_not_explored():
    box_map = BoxMap()
    box_map.erase_box((6, 0, 2.5), (12, 12, 6))
    progress = box_map.measure_progress(0)
    assert not progress.is_complete
    assert progress.explored_share == pytest.approx(0.5 + 0.5 / 6)


@pytest.mark.parametrize("floor", [0, 1])
def test_slab_that_was_seen_from_one_side_explores_only_that_side(floor):
    box_map = BoxMap()
    codes = box_map.volume.crossings[:, :, 5:7]
    codes[:, :, 1 - floor] = 0  # The slab's underside is in layer 5, and its top in layer 6.
    assert box_map.measure_progress(floor).explored_share == 1
    assert box_map.measure_progress(1 - floor).explored_share == pytest.approx(1 / 3)


def test_seen_open_air_does_not_hide_an_unexplored_house():
    box_map = BoxMap(openings=[(0, 0, 12, 12)])
    box_map.add_box((0, 0, 0), (8, 8, 3))
    box_map.erase_box((0.5, 0.5, 0), (7.5, 7.5, 3))
    house_cell_count, ground_cell_count = 16 * 16 * 6, 24 * 24 - 16 * 16
    expected = 1 - 14 * 14 * 6 / (house_cell_count + ground_cell_count)
    assert box_map.measure_progress(0).explored_share == pytest.approx(expected)


def test_grid_beyond_the_search_box_does_not_count():
    box_map = BoxMap()
    box_map.erase_box((9, 0, 0), (12, 12, 6))
    assert measure_progress(box_map.volume, FLOORS[0], (9, 12, 6)).is_complete
    (space,) = measure_progress(box_map.volume, FLOORS[0], (10, 12, 6)).unseen_spaces
    assert space.volume_m3 == 1 * 12 * 3


def test_floor_at_the_top_of_the_search_box_needs_evidence():
    box_map = BoxMap()
    box_map.erase_box((0, 0, 3), (12, 12, 6))
    assert not measure_progress(box_map.volume, FLOORS[1], (12, 12, 3)).is_complete


@pytest.mark.parametrize("has_opening", [False, True])
@pytest.mark.parametrize("side_m", [1.5, 3, 4, 6.5])
@pytest.mark.parametrize("height_m", [1, 1.5, 2])
def test_void_under_a_slab_is_listed_and_unknown_on_the_plan(side_m, height_m, has_opening):
    box_map, stop_m = BoxMap(), 4.5 + side_m
    box_map.add_box((4, 4, 0), (stop_m + 0.5, stop_m + 0.5, height_m + 0.4))
    box_map.erase_box((4.5, 4.5, 0), (stop_m, stop_m, height_m))
    if has_opening:
        box_map.erase_box((4, 5, 0.5), (4.5, 6, height_m))
        box_map.volume.cells[8, 10:12, 1 : round(2 * height_m)] = CELL_FREE
    assert box_map.get_space(0, 4.5 + side_m / 2, 4.5 + side_m / 2) == Space.UNKNOWN
    progress = box_map.measure_progress(0)
    assert progress.unexplored_area_m2 == pytest.approx(side_m**2, abs=1)
    assert not progress.is_complete
    expected = [pytest.approx((4.75, 5.5, 0), abs=0.5)] * has_opening
    assert [opening.position for opening in progress.openings] == expected


@pytest.mark.parametrize("step_columns", [2, 3, 6, 9])
def test_space_under_an_incline_is_listed_whatever_its_slope(step_columns):
    box_map = BoxMap()
    layer_counts = np.arange(3, 0, -1).repeat(step_columns)[:24]
    for x, layer_count in enumerate(layer_counts):
        box_map.volume.cells[x, :, 1 : layer_count + 1] = CELL_UNKNOWN
        box_map.volume.cells[x, :, layer_count + 1] = CELL_OCCUPIED
    (space,) = box_map.measure_progress(0).unseen_spaces
    assert space.volume_m3 == layer_counts.sum() * 24 * 0.125


@pytest.mark.parametrize("seed", range(20))
def test_floors_account_for_every_large_unknown_volume(seed):
    random = np.random.default_rng(seed)
    box_map = BoxMap(origin_z=-random.uniform(0.1, 1.5))
    cells = box_map.volume.cells
    for _ in range(random.integers(1, 8)):
        corner = random.integers(0, np.subtract(cells.shape, 2))
        cells[tuple(map(slice, corner, corner + random.integers(2, 9, 3)))] = CELL_UNKNOWN
    levels_m = [0, *np.sort(random.uniform(1, 6, 2)), box_map.grid.origin[2] + 9]
    levels_m[2] = max(levels_m[2], levels_m[1] + 1)
    floors = [Floor(index, *levels_m[index : index + 2], range(0)) for index in range(3)]
    parts = [measure_progress(box_map.volume, floor) for floor in floors]
    listed_m3 = sum(space.volume_m3 for part in parts for space in part.unseen_spaces)
    assert listed_m3 == np.count_nonzero(cells == CELL_UNKNOWN) * 0.125
    assert all(part.explored_share < 1 for part in parts if part.unseen_spaces)


def test_share_follows_the_recall_of_a_flown_mission_from_below(tmp_path):
    overrides = [*TINY_MISSION, *EXPLORING, "duration_s=45", "drain_s=0", "faults=[]"]
    directory = api.run_mission(load_scenario("demo", overrides), tmp_path / "run").directory
    tablet_map = TabletMap(directory / "nodes" / "tablet")
    rows = []
    for sample in map(json.loads, (directory / "scores.jsonl").read_text().splitlines()):
        snapshot = tablet_map.archive.read_snapshot(sample["t"])
        for floor, score in zip(tablet_map.floors, sample["floors"], strict=True):
            rows.append((tablet_map.get_progress(snapshot, floor), score["recall"]))
    assert any(0.2 < recall < 0.8 for _, recall in rows)
    assert all(-0.2 < progress.explored_share - recall <= 0 for progress, recall in rows)
    assert not any(progress.is_complete for progress, recall in rows if recall < 0.97)


def test_areas_omit_the_ground_outside_and_the_air_around_an_upper_floor():
    box_map = BoxMap(openings=[(4.5, 0, 12, 12), (1, 5, 3, 7)])
    box_map.add_wall(4, door_y=5, door_width_m=2)
    box_map.volume.cells[9:, :, -1] = CELL_FREE  # No roof outside.
    box_map.volume.crossings[18:, :, -1] = 0
    ground, upper = (
        measure_areas(find_interior(box_map.volume, box_map.compute_plan(floor), ENTRANCE))
        for floor in (0, 1)
    )
    assert ground == (54, 49, 0)
    assert (upper.mapped_m2, upper.hole_m2) == (54, 2.5**2 + 12 / 4)


def test_parapet_over_a_door_is_blocked():
    box_map = BoxMap(openings=[(0, 0, 4.5, 12)])
    box_map.erase_box((0, 0, 5.5), (12, 12, 6))
    box_map.erase_box((0, 0, 2.5), (4, 12, 6))
    box_map.add_wall(4, door_y=4, door_width_m=4)
    box_map.add_box((4, 0, 2.1), (4.5, 12, 4.2))
    box_map.volume.crossings[16:18, :, 5:, FLOOR] = 0  # The probe lines miss its narrow top.
    assert box_map.get_space(1, 4.1, 6) == Space.BLOCKED


@pytest.mark.parametrize("layers", [0, slice(5, 7)], ids=["floor", "ceiling"])
def test_gap_in_the_surface_of_occupied_cells_leaves_a_floor_incomplete(layers):
    box_map = BoxMap()
    box_map.volume.crossings[20:24, 20:24, layers] = 0
    progress = box_map.measure_progress(0)
    assert (progress.is_complete, progress.unmapped_area_m2) == (False, 1)
