"""Plans, routes and exports of buildings with split levels, single rails and solid stairs."""

import math
from dataclasses import replace

import pytest
import trimesh

from testbed.viewer.box_maps import DRONE, ENTRANCE, BoxMap
from testbed.viewer.halls import fly_boxes, list_hall_boxes
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.floor_areas import find_interior, measure_areas
from tilemesh.viewer.floor_plan import compute_floor_plan
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.routing import DEFAULT_PERSON, RoutePlanner
from tilemesh.viewer.tablet_map import TabletMap


def mark_known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(scope="module")
def sunken_deck_run(tmp_path_factory):
    """Stairs lead to a floor at 3.5 m, whose part beyond x = 11 is at 3 m."""
    boxes = list_hall_boxes(16, 10, 6.5)
    boxes += [(0, 0, 3.25, 3, 10, 3.5), (3, 0, 3.25, 8.6, 8.5, 3.5), (8.6, 0, 3.25, 11, 10, 3.5)]
    boxes += [(3 + 0.28 * i, 8.5, 0, 3.28 + 0.28 * i, 10, 0.175 * (i + 1)) for i in range(20)]
    boxes += [(11, 0, 2.75, 16, 10, 3), (11, 0, 3, 11.3, 10, 3.34), (11.3, 0, 3, 11.6, 10, 3.17)]
    return fly_boxes(tmp_path_factory.mktemp("sunken_deck"), boxes)


def test_floor_export_includes_its_sunken_deck(sunken_deck_run, tmp_path):
    areas_m2 = []
    for floor in (0, 1):
        (path,) = export_map(sunken_deck_run, tmp_path / "map.ply", floor=floor)
        mesh = trimesh.load(path, process=False)
        x, _, z = mesh.triangles_center.T
        is_deck = (x > 12) & (abs(z - 3) < 0.1) & (mesh.face_normals[:, 2] > 0.8)
        areas_m2.append(mesh.area_faces[is_deck].sum())
    assert areas_m2[0] < 1
    assert areas_m2[1] > 32


def test_no_route_crosses_a_single_rail(tmp_path):
    rails = [(4.03, 1.0), (8.1, 0.9), (12.2, 1.05)]
    boxes = list_hall_boxes(16, 8, 3) + [(x, 0, z, x + 0.03, 8, z + 0.03) for x, z in rails]
    tablet_map = TabletMap(find_tablet_directory(fly_boxes(tmp_path, boxes)))
    snapshot, floor = tablet_map.archive.read_snapshot(math.inf), tablet_map.floors[0]
    for x, _ in rails:
        route = tablet_map.find_route(snapshot, DEFAULT_PERSON, floor, x + 1.5, 4, (x - 1.8, 4, 1))
        assert route.reason == "no_connection", x


@mark_known_bug("the map of thin treads with open risers is not walkable")
def test_stairs_with_open_risers_have_a_route(tmp_path):
    boxes = [*list_hall_boxes(12, 15, 6), (8.76, 0, 2.75, 12, 15, 3)]
    wall_ys = [2.85 + 3 * index for index in range(5)]
    for y in wall_ys:
        boxes.append((4, y, 0, 12, y + 0.15, 6))
        for step in range(17):
            x, z = 4 + 0.28 * step, (step + 1) * 3 / 17
            boxes.append((x, y - 1.3, z - 0.05, x + 0.28, y, z))
    tablet_map = TabletMap(find_tablet_directory(fly_boxes(tmp_path, boxes)))
    snapshot, floor = tablet_map.archive.read_snapshot(math.inf), tablet_map.floors[1]
    routes = [tablet_map.find_route(snapshot, DEFAULT_PERSON, floor, 11, y - 1.35) for y in wall_ys]
    assert [route.reason for route in routes].count("no_connection") < 2


def compute_hall_plan(top_m):
    """Return the volume and the ground plan of a hall that is 5.85 m high, with a gate of 3 m."""
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_wall(0, door_y=4, door_width_m=3)
    building.add_wall(11.5)
    for y in (0, 11.5):
        building.add_box((0, y, 0), (12, y + 0.5, 2.9))
    return building.volume, compute_floor_plan(building.volume, Floor(0, 0.0, top_m, range(0)))


@pytest.mark.parametrize("top_m", [6, 1.3])
def test_walkable_area_is_independent_of_a_split_level(top_m):
    assert measure_areas(find_interior(*compute_hall_plan(top_m), ENTRANCE)).walkable_m2 > 100


@pytest.mark.parametrize("top_m", [6, 1.3])
def test_drone_route_is_independent_of_a_split_level(top_m):
    volume, plan = compute_hall_plan(top_m)
    planner = RoutePlanner(volume, replace(DRONE, height_m=0.6))
    assert planner.find_route(ENTRANCE, plan, 8, 5, {}).reason is None


@pytest.mark.parametrize("start_x", [5.8, 5.95, 6.22, 6.4])
@pytest.mark.parametrize(("pipe_z", "reason"), [(1.3, "no_connection"), (1.9, None)])
def test_route_from_beside_a_pipe_begins_on_that_side(start_x, pipe_z, reason):
    building = BoxMap()
    building.add_box((6.05, 0, pipe_z), (6.2, 12, pipe_z + 0.1))
    planner, plan = RoutePlanner(building.volume, DEFAULT_PERSON), building.compute_plan(0)
    targets_x = (2, 10) if start_x < 6.1 else (10, 2)
    routes = [planner.find_route((start_x, 6.1, 0.95), plan, x, 6, {}) for x in targets_x]
    assert [route.reason for route in routes] == [None, reason]


def create_rail_map(gap_m, bottom_m=1.1):
    """Return a map with a barrier at x = 6.1 from `bottom_m` to 1.15 m, with a gap from y = 6."""
    building = BoxMap()
    for y0, y1 in ((0, 6), (6 + gap_m, 12)):
        building.add_box((6.1, y0, bottom_m), (6.15, y1, 1.15))
    return building


@pytest.mark.parametrize(("gap_m", "bottom_m"), [(1.0, 1.1), (0.5, 0)])
def test_gate_in_a_rail_and_gap_in_a_parapet_stay_open(gap_m, bottom_m):
    building = create_rail_map(gap_m, bottom_m)
    for y in (5.95, 6 + gap_m) * (bottom_m > 0):
        building.add_post(6.1, y, 1.15)
    assert building.find_route(DEFAULT_PERSON, 0, 10, 6).reason is None


def test_gate_whose_posts_are_not_mapped_stays_open():
    assert create_rail_map(1.0).find_route(DEFAULT_PERSON, 0, 10, 6).reason is None


def test_no_route_crosses_a_diagonal_rail():
    building = BoxMap()
    for step in range(48):
        x, y = step / 4, 11.75 - step / 4
        building.add_box((x + 0.05, y + 0.05, 1.1), (x + 0.2, y + 0.2, 1.15))
    assert building.find_route(DEFAULT_PERSON, 0, 10, 10).reason == "no_connection"


@pytest.mark.parametrize(
    "is_tread_mapped",
    [True, pytest.param(False, marks=mark_known_bug("a top tread without surface is not bridged"))],
)
def test_solid_stairs_have_a_route(is_tread_mapped):
    building = BoxMap(openings=[(1, 7, 8.5, 11)])
    building.add_stairs(1, 8, 10)
    if not is_tread_mapped:
        building.volume.crossings[33, 32:40, 1:7] = 0
    assert building.find_route(DEFAULT_PERSON, 1, 11, 3).reason is None
