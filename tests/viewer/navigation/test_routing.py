from dataclasses import replace
from itertools import pairwise, product

import numpy as np
import pytest

from testbed.viewer.box_maps import DRONE, FLOORS, PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED
from tilemesh.viewer.floor_plan import HEADROOM_ERROR_M, Space
from tilemesh.viewer.route_ends import mark_beyond_walls
from tilemesh.viewer.route_graph import NO_LINK, weigh_edge_extensions
from tilemesh.viewer.routing import BodySize, Hazard, RoutePlanner
from tilemesh.viewer.tile_geometry import OBSTACLE, rasterize_crossings


def test_route_passes_the_door_and_marks_it_as_the_tightest_spot():
    building = BoxMap()
    building.add_wall(6, door_y=8, door_width_m=1)
    route = building.verify_floor().find_route(PERSON, 0, 10.2, 2.2)
    assert route.reason is None
    assert route.points[0][:2] == (1.25, 1.25)
    assert route.points[-1][:2] == (10.25, 2.25)
    assert route.tightest.width_m == 1
    assert route.tightest.position[0] == pytest.approx(6.25, abs=0.25)
    assert 8 < route.tightest.position[1] < 9
    assert route.length_m > 15
    assert route.tiles[0] == 0
    assert 7 in route.tiles


@pytest.mark.parametrize("traveler", ["person", "drone"])
@pytest.mark.parametrize(("width_m", "reason"), [(1.0, None), (1.1, "no_connection")])
def test_width_must_fit_the_door(traveler, width_m, reason):
    building = BoxMap()
    building.add_wall(6, door_y=8, door_width_m=1)
    assert building.find_route(BodySize(traveler, width_m, 1), 0, 10, 3).reason == reason


@pytest.mark.parametrize(("height_m", "reason"), [(1.0, None), (1.5, "no_connection")])
def test_height_must_fit_under_a_beam(height_m, reason):
    building = BoxMap()
    building.add_box((6, 0, 1.3), (6.5, 12, 3))
    route = building.find_route(BodySize("person", 0.5, height_m), 0, 10, 3)
    assert route.reason == reason
    if reason is None:
        assert (
            route.tightest.headroom_m
            == route.min_headroom_m
            == pytest.approx(1.15 - HEADROOM_ERROR_M, abs=0.01)
        )


def test_drone_flies_through_a_hole_and_person_needs_stairs():
    building = BoxMap(openings=[(2, 8, 9.5, 10)])
    assert building.find_route(DRONE, 1, 10, 2).reason is None
    assert building.find_route(PERSON, 1, 10, 2).reason == "no_connection"
    building.add_stairs(2, 8, 10)
    route = building.find_route(PERSON, 1, 10, 2)
    assert route.points[-1][2] == pytest.approx(3.15, abs=0.01)
    assert max(abs(b[2] - a[2]) for a, b in pairwise(route.points)) < 0.45


def test_upper_floor_is_reachable_only_with_stairs():
    building = BoxMap(openings=[(2, 8, 9.5, 10)])
    assert building.list_reachable_floors() == [0]
    building.add_stairs(2, 8, 10)
    assert building.list_reachable_floors() == [0, 1]
    building.erase_box((0, 0, 0), (12, 12, 6))
    assert building.list_reachable_floors() == []


def test_person_does_not_cross_a_gap_or_a_narrow_ledge():
    building = BoxMap(openings=[(2, 8, 9.5, 10), (0, 4, 5, 5), (6, 4, 12, 5)])
    building.add_stairs(2, 8, 10)
    route = building.find_route(PERSON, 1, 10, 2)
    assert route.reason == "no_connection"
    assert route.closest_point == pytest.approx((10, 5.75, 3.15), abs=0.3)


@pytest.mark.parametrize("width_m", [0, 0.25, 0.5, 0.75, 1, 1.25, 1.5, 2])
def test_bridge_between_two_holes_is_closed_or_flagged_unless_it_is_wide(width_m):
    building = BoxMap(openings=[(2, 8, 9.5, 10), (0, 4, 12, 5)])
    building.add_stairs(2, 8, 10)
    if width_m:
        building.add_box((5, 4, 2.85), (5 + width_m, 5, 3.15))
    route = building.find_route(PERSON, 1, 10, 2)
    assert route.reason == ("no_connection" if width_m <= 1 else None)
    route = building.find_route(replace(PERSON, crosses_bridges=True), 1, 10, 2)
    assert route.reason == ("no_connection" if width_m < 0.5 else None)
    assert bool(route.drop_stretches) == (0.5 <= width_m <= 1.5)


def test_ledge_along_a_wall_and_narrow_open_stairs_are_flagged():
    building = BoxMap(openings=[(2, 8, 9.5, 10), (0.5, 4, 12, 5)])
    building.add_stairs(2, 8, 10)
    route = building.find_route(PERSON, 1, 10, 2)
    assert route.points[route.drop_stretches[0].first_index + 1][:2] == (0.5, 5.5)
    building = BoxMap(openings=[(2, 7, 9, 11)])
    building.add_stairs(2, 8.5, 9.5)
    assert building.find_route(PERSON, 1, 10, 2).reason == "no_connection"
    route = building.find_route(replace(PERSON, crosses_bridges=True), 1, 10, 2)
    assert 8.5 < route.points[route.drop_stretches[0].first_index + 1][1] < 9.5


def build_gallery():
    """Return stairs to a platform at 1.95 m, with room under it, which floor 0's plan shows."""
    building = BoxMap(openings=[(0, 0, 12, 12)])
    for step in range(9):
        building.add_box((2 + step / 2, 8, 0), (2.5 + step / 2, 10, 0.35 + 0.2 * step))
    building.add_box((6.5, 8, 1.85), (10, 10, 1.95))
    return building


@pytest.mark.parametrize(
    ("body", "z", "expected_z"),
    [(PERSON, None, 0.15), (PERSON, 1.95, 1.95), (PERSON, 1, 0.15), (DRONE, 1.95, 2.95)],
)
def test_height_of_a_target_selects_one_of_two_stacked_surfaces(body, z, expected_z):
    route = build_gallery().find_route(body, 0, 8.5, 9, z=z)
    assert route.points[-1][2] == pytest.approx(expected_z, abs=0.3)


def test_target_far_above_every_surface_has_no_route():
    assert build_gallery().find_route(PERSON, 0, 4, 3, z=2.9).reason is not None


def test_hazard_covers_every_surface_of_its_floor():
    building = BoxMap(openings=[(2, 8, 9.5, 10)])
    building.add_stairs(2, 8, 10)
    hazards = {7: Hazard((8, 9, 0.15), FLOORS[0]), 8: Hazard((1.25, 1.25, 3.15), FLOORS[1])}
    assert building.find_route(PERSON, 1, 10, 2, hazards).hazards == [7]


@pytest.mark.parametrize("opening_x", [2, 5], ids=["open", "covered"])
def test_hazard_covers_the_stairs_below_its_floor(opening_x):
    building = BoxMap(openings=[(opening_x, 8, 9.5, 10)])
    building.add_stairs(2, 8, 10)
    hazards = {8: Hazard((3, 9, 3.15), FLOORS[1])}
    assert building.find_route(replace(PERSON, height_m=1), 1, 10, 2, hazards).hazards == [8]


@pytest.mark.parametrize("corridor_x", [(0, 2), (9.5, 12)], ids=["start", "target"])
def test_width_includes_a_corridor_at_either_end(corridor_x):
    building = BoxMap()
    building.add_box((corridor_x[0], 0, 0), (corridor_x[1], 1, 2.9))
    building.add_box((corridor_x[0], 2, 0), (corridor_x[1], 3, 2.9))
    assert building.find_route(PERSON, 0, 9.9, 1.5).tightest.width_m == 0.75
    assert building.verify_floor().find_route(PERSON, 0, 9.9, 1.5).tightest.width_m == 1


def test_floor_is_not_reachable_if_the_stairs_end_on_a_landing():
    building = BoxMap(openings=[(0, 6, 12, 12)])
    building.add_stairs(2, 8, 10)
    building.add_box((9.5, 8, 2.85), (11, 10, 3.15))
    assert building.list_reachable_floors() == [0]


@pytest.mark.parametrize(("door_width_m", "expected"), [(0, []), (1, [0])])
def test_ground_outside_does_not_make_a_floor_reachable(door_width_m, expected):
    building = BoxMap(openings=[(0, 0, 5, 12)])
    building.add_wall(5, door_y=5, door_width_m=door_width_m)
    building.volume.cells[:10, :, -1] = CELL_FREE
    building.volume.crossings[:20, :, -1] = 0
    assert building.list_reachable_floors() == expected


def test_route_does_not_begin_beyond_a_crevice_beside_the_start():
    building = BoxMap()
    building.erase_box((1.5, 0, 0), (2, 12, 0.5))
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


@pytest.mark.parametrize(("distance_m", "expected"), [(0.5, [7]), (1.2, [7]), (1.5, [])])
def test_hazard_at_the_target_is_named_although_the_route_stops_short(distance_m, expected):
    hazards = {7: (8 + distance_m, 1.25, 0.15)}
    assert BoxMap().find_route(PERSON, 0, 8, 1.25, hazards).hazards == expected


def test_wide_person_climbs_stairs_with_an_open_side_and_noisy_treads():
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    building.add_stairs(2, 8.25, 9.5)
    for step in range(1, 14, 2):
        building.add_box((2 + step / 2, 8.75, 0), (2.25 + step / 2, 9, 0.75 + 0.2 * step))
    assert building.find_route(BodySize("person", 1, 1.8), 1, 10, 2).reason is None


def test_person_does_not_cross_a_railing_between_probe_lines():
    building = BoxMap()
    building.add_box((6.15, 0, 0), (6.2, 12, 0.95))
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


@pytest.mark.parametrize("body", [PERSON, DRONE])
def test_route_avoids_hazards_or_names_them(body):
    building = BoxMap()
    route = building.find_route(body, 0, 10, 1.25, {7: (6, 1.25, 0.15), 8: (3, 1.25, 3.15)})
    assert route.hazards == []
    assert min(np.hypot(x - 6, y - 1.25) for x, y, _ in route.points) >= 1.25
    building.add_wall(6, door_y=8, door_width_m=1)
    route = building.find_route(body, 0, 10, 1.25, {7: (6, 8.5, 0.15), 8: (6, 8.5, 3.15)})
    assert (route.reason, route.hazards) == (None, [7])


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("traveler", ["person", "drone"])
def test_stated_width_and_headroom_have_a_route(seed, traveler):
    random = np.random.default_rng(seed)
    building = BoxMap()
    for x, y in random.uniform((4, 0), (8, 11), (14, 2)):
        building.add_box((x, y, random.choice([0, 0, 1.6])), (x + 0.6, y + 0.6, 2.9))
    route = building.find_route(BodySize(traveler, 0.5, 1), 0, 10.25, 6.25)
    sizes = [(width_m, 1) for width_m in np.arange(route.tightest.width_m, 0, -0.25)]
    for size in [*sizes, (0.5, route.min_headroom_m)]:
        assert building.find_route(BodySize(traveler, *size), 0, 10.25, 6.25).reason is None


def test_person_does_not_climb_a_barrier_that_a_drone_flies_over():
    building = BoxMap()
    building.add_box((6, 0, 0), (7, 12, 0.9))
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"
    assert building.find_route(DRONE, 0, 10, 3).reason is None


@pytest.mark.parametrize("body", [PERSON, DRONE])
def test_unknown_space_is_never_crossed(body):
    building = BoxMap()
    building.erase_box((6, 0, 0.5), (6.5, 12, 2.5))
    assert building.find_route(body, 0, 10, 3).reason == "no_connection"


@pytest.mark.parametrize("body", [PERSON, DRONE])
def test_route_does_not_pass_between_diagonal_cells(body):
    building = BoxMap()
    for step in range(24):
        building.add_box((step / 2, 11.5 - step / 2, 0), (step / 2 + 0.5, 12 - step / 2, 2.9))
    assert building.find_route(body, 0, 10, 10).reason == "no_connection"


def test_route_does_not_start_behind_a_wall_near_the_entrance():
    building = BoxMap()
    building.add_wall(2)
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"
    building.erase_box((0, 0, 0), (2, 12, 3))
    assert building.find_route(PERSON, 0, 10, 3).reason == "start_closed"


def test_route_does_not_skip_a_gap_near_the_entrance():
    building = BoxMap()
    building.erase_box((2, 0, 0), (2.5, 12, 3))
    assert building.find_route(PERSON, 0, 10, 3).reason == "no_connection"


def test_each_bad_target_has_its_reason():
    building = BoxMap(openings=[(8, 8, 10, 10)])
    building.add_box((6, 2, 0), (7, 3, 3))
    building.add_box((2, 8, 1.3), (4, 10, 3))
    building.erase_box((9, 1, 0), (11, 3, 3))
    assert building.find_route(PERSON, 0, 6.5, 2.5).reason == "target_blocked"
    assert building.find_route(DRONE, 0, 6.5, 2.5).reason == "target_blocked"
    assert building.find_route(PERSON, 0, 10, 2).reason == "target_unknown"
    assert building.find_route(DRONE, 0, 10, 2).reason == "target_unknown"
    assert building.find_route(PERSON, 0, 3, 9).reason == "target_too_tight"
    assert building.find_route(PERSON, 1, 9, 9).reason == "target_unsupported"
    assert building.find_route(DRONE, 1, 9, 9).reason is None


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "body", [PERSON, BodySize("person", 1, 1.5), DRONE, BodySize("drone", 1, 1)]
)
def test_body_avoids_random_obstacles_and_unknown_cells(seed, body):
    random = np.random.default_rng(seed)
    building, boxes = BoxMap(), []
    for index, low in enumerate(random.uniform((3, 0, 0), (9, 11, 2), (12, 3))):
        high = low + random.uniform(0.2, 1, 3)
        (building.add_box if index % 2 else building.erase_box)(low, high)
        is_exact = index % 2 and body.traveler == "person"
        boxes.append((low, high) if is_exact else (np.floor(2 * low) / 2, np.ceil(2 * high) / 2))
    route = building.find_route(body, 0, 11, 6)
    assert route.reason is None
    below_m, above_m = (-0.75, 1.2) if body.traveler == "person" else (body.height_m / 2,) * 2
    for point, (low, high) in product(np.array(route.points), boxes):
        if low[2] < point[2] + above_m and high[2] > point[2] - below_m:
            assert np.abs(point - point.clip(low, high))[:2].sum() >= body.width_m / 2
    for point in route.points:
        low = np.subtract(point, (body.width_m / 2, body.width_m / 2, below_m)) / 0.5
        high = np.add(point, (body.width_m / 2, body.width_m / 2, above_m)) / 0.5
        cells = building.volume.cells[tuple(map(slice, low.astype(int), np.ceil(high).astype(int)))]
        assert cells.size
        assert (cells == CELL_FREE).all()


@pytest.mark.parametrize(("crack_pixels", "reason"), [(1, None), (2, "no_connection")])
def test_only_a_single_pixel_without_surface_is_bridged(crack_pixels, reason):
    building = BoxMap()
    building.add_wall(6, door_y=8, door_width_m=1)
    building.volume.crossings[24, 33 : 33 + crack_pixels, 0] = 0
    assert building.find_route(BodySize("person", 1.0, 1.5), 0, 10, 3).reason == reason


@pytest.mark.parametrize(
    ("gap", "reason"),
    [(np.s_[24, 35], None), (np.s_[24, 33:38], None), (np.s_[24:26, 33:38], "no_connection")],
)
def test_gap_of_one_pixel_does_not_close_stairs(gap, reason):
    building = BoxMap(openings=[(2, 7, 9.5, 11)])
    building.add_stairs(2, 8.25, 9.5)
    building.volume.crossings[gap] = 0
    assert building.find_route(BodySize("person", 1, 1.8), 1, 10, 2).reason == reason


def test_side_of_stairs_is_extended_with_a_falling_weight():
    building = BoxMap(openings=[(3, 8, 10.5, 10)])
    building.add_stairs(3, 8, 10)
    weights = weigh_edge_extensions(RoutePlanner(building.volume, PERSON)._graph, 1)[..., 0]
    assert weights[12:17, 32].tolist() == [0, 1, 2, 3, 4]
    assert not weights[:, 33:39].any()


def test_side_of_stairs_is_extended_across_steps_that_are_too_steep_to_walk():
    building = BoxMap(openings=[(3, 8, 10.5, 10)])
    building.add_stairs(3, 8, 10)
    graph = RoutePlanner(building.volume, PERSON)._graph
    graph.links[14:18, 32] = NO_LINK
    assert weigh_edge_extensions(graph, 1)[12:17, 32, 0].tolist() == [0, 1, 2, 3, 4]


def test_landing_that_the_plan_shows_as_a_drop_has_a_route_and_a_rim_has_none():
    building = build_gallery()
    building.add_box((0, 0, 2.85), (12, 4, 3.15))
    assert building.get_space(1, 8.5, 9) == building.get_space(1, 6, 3.9) == Space.HOLE
    assert building.find_route(PERSON, 1, 8.5, 9).points[-1][2] == pytest.approx(1.95, abs=0.01)
    assert building.find_route(PERSON, 1, 6, 3.9).reason == "target_unsupported"


@pytest.mark.parametrize(
    ("x", "y_range", "is_next_cell_occupied", "expected_pixel"),
    [
        (1.2, (1, 1.5), True, [2, 2]),
        (1.9, (1, 1.5), True, [4, 2]),
        (1.9, (1, 1.5), False, [3, 2]),
        (1.2, (1.4, 1.5), True, [2, 3]),
    ],
)
def test_wall_blocks_the_pixel_whose_centre_is_behind_it(
    x, y_range, is_next_cell_occupied, expected_pixel
):
    cells, crossings = np.full((3, 3, 1), CELL_FREE, np.uint8), np.zeros((6, 6, 1, 5), np.uint8)
    cells[1 : 2 + is_next_cell_occupied, 1] = CELL_OCCUPIED
    vertices = np.array([(x, y_range[0], 0), (x, y_range[0], 0.5), (x, y_range[1], 0)], float)
    rasterize_crossings(vertices, np.array([(0, 1, 2)], np.int32), cells, crossings)
    assert np.argwhere(crossings[:, :, 0, OBSTACLE]).tolist() == [expected_pixel]


@pytest.mark.parametrize(("has_wall", "reason"), [(True, None), (False, "no_connection")])
def test_unseen_pixel_at_the_foot_of_a_wall_does_not_make_a_ledge_a_bridge(has_wall, reason):
    building = BoxMap(openings=[(2, 8, 9.5, 10), (0, 4, 12, 5)])
    building.add_stairs(2, 8, 10)
    building.add_box((5, 4, 2.85), (6.25, 5, 3.15))
    if has_wall:
        building.add_box((4.5, 4, 2.85), (5, 5, 6))
    building.volume.crossings[20, 16:20] = 0
    assert building.find_route(PERSON, 1, 10, 2).reason == reason


def test_start_is_checked_only_against_anchors_within_its_radius(monkeypatch):
    lengths_m = []

    def record_lines(*arguments):
        lengths_m.extend(np.linalg.norm(arguments[5] - arguments[4], axis=1))
        return mark_beyond_walls(*arguments)

    monkeypatch.setattr("tilemesh.viewer.routing.mark_beyond_walls", record_lines)
    assert BoxMap().find_route(DRONE, 0, 10, 3).reason is None
    assert 0 < max(lengths_m) <= 3
