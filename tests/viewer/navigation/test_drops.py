"""Shafts, holes in slopes and open edges, on the plan and on routes."""

import numpy as np
import pytest

from testbed.viewer.box_maps import ENTRANCE, PERSON, BoxMap
from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.floor_plan import WALKABLE_SPACES, Space, compute_floor_plan
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.measurement import resolve_end
from tilemesh.viewer.routing import RoutePlanner


def build_shaft(open_pixels, has_wall=True):
    """Return solid ground with a shaft from (5, 5) to (5.5, 5.5), in which no cell is free."""
    building = BoxMap(origin_z=-1.5)
    building.volume.crossings[:, :, :3] = 0
    building.volume.crossings[open_pixels][..., 3, :] = 0
    for y in (5, 5.25) * has_wall:
        for z in (-0.75, -0.5, -0.25):
            building.add_face((5, y, z), (5, y + 0.25, z), (5, y, z + 0.25))
    return building


@pytest.mark.parametrize(
    "open_pixels",
    [np.s_[20:22, 20:22], np.s_[20, 20], np.s_[:0]],
    ids=["open", "overhung", "closed"],
)
def test_shaft_is_red_and_a_route_beside_it_is_flagged(open_pixels):
    building = build_shaft(open_pixels)
    assert (building.compute_plan(0).spaces[20:22, 20:22] == Space.HOLE).all()
    building.add_box((4, 0, 0), (7, 5, 2.9))
    building.add_box((4, 6.25, 0), (7, 12, 2.9))
    assert building.find_route(PERSON, 0, 10, 6).drop_stretches


def test_shaft_is_at_least_as_deep_as_its_mapped_wall():
    building = build_shaft(np.s_[20:23, 20:23])
    end = resolve_end(building.volume, building.compute_plan(0), (5.4, 5.3, 0), (5.4, 3, 0))
    assert (end.kind, end.position[2]) == ("unmapped_bottom", pytest.approx(-0.75, abs=0.01))


def test_unseen_gap_is_unknown_and_routes_go_around_it():
    building = build_shaft(np.s_[20:22, 20:22], has_wall=False)
    assert (building.compute_plan(0).spaces[20:22, 20:22] == Space.UNKNOWN).all()
    route = building.find_route(PERSON, 0, 9.25, 9.25)
    assert np.abs(np.array(route.points)[:, :2] - 5.25).max(axis=1).min() - 0.25 >= 0.5
    assert not route.is_verified


def test_open_edge_of_a_raised_deck_is_red_and_its_stairs_are_not():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    building.add_box((8, 0, 0), (12, 12, 0.95))
    for step in range(3):
        building.add_box((6.5 + step / 2, 0, 0), (7 + step / 2, 3, 0.35 + 0.2 * step))
    spaces = building.compute_plan(0).spaces
    assert (spaces[31:34, 14:].T == (Space.FREE, Space.HOLE, Space.SLOPE)).all()
    assert np.isin(spaces[:, :10], WALKABLE_SPACES).all()


def test_hole_in_a_slope_is_widened_like_one_in_a_floor():
    building = BoxMap(openings=[(2, 4, 9.5, 10)])
    for x, y in np.ndindex(5, 12):
        if (x, y) != (2, 6):
            low = np.array([7 + x / 2, 4 + y / 2, 2.05 + 0.2 * x])
            building.add_box(low, np.add(low, (0.5, 0.5, 0.1)))
    spaces = building.compute_plan(1).spaces
    assert (spaces[31:35, 27:31] == Space.HOLE).all()
    assert (spaces[31:34, 26] == Space.SLOPE).all()


def test_unseen_pixel_at_the_foot_of_a_dock_is_no_hole():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    for step in range(4):
        building.add_box((6 + step / 2, 5, 0), (12, 12, 0.35 + 0.2 * step))
    building.volume.crossings[40, 19] = 0
    building.add_face((10, 5.01, 0), (10.25, 5.01, 0), (10, 5.01, 0.5))
    spaces = building.compute_plan(0).spaces
    assert spaces[40, 18:21].tolist() == [Space.FREE, Space.UNKNOWN, Space.HOLE]


def test_unseen_pixel_with_a_stray_vertical_patch_is_no_hole():
    building = build_shaft(np.s_[20, 20], has_wall=False)
    building.add_face((5, 5, -0.05), (5, 5.25, -0.05), (5, 5, 0.2))
    assert not (building.compute_plan(0).spaces == Space.HOLE).any()


def test_slab_just_above_mapped_ground_has_no_shaft():
    building = BoxMap(openings=[(0, 0, 12, 12)])
    for step in range(3):
        building.add_box((4 + step / 2, 0, 0), (4.5 + step / 2, 12, 0.35 + 0.2 * step))
    building.add_box((5.5, 0, 0.8), (12, 12, 0.95))
    building.volume.crossings[32, 20, 0] = 0
    building.add_face((8, 5, 0.25), (8, 5.25, 0.25), (8, 5, 0.45))
    assert (building.compute_plan(0).spaces[22:] == Space.SLOPE).all()


@pytest.mark.parametrize("size_m", [0.5, 1, 2.5])
@pytest.mark.parametrize(("has_edge", "space"), [(True, Space.HOLE), (False, Space.UNKNOWN)])
def test_hole_in_a_floor_at_the_bottom_of_the_grid_is_red(size_m, has_edge, space):
    building, size = BoxMap(origin_z=-0.25), round(4 * size_m)
    hole = np.s_[20 : 20 + size, 20 : 20 + size]
    building.volume.crossings[hole][:, :, 0] = 0
    building.volume.cells[10 : 10 + size // 2, 10 : 10 + size // 2, 0] = CELL_FREE
    for u in np.arange(5, 5 + size_m, 0.25)[: None if has_edge else 1]:
        building.add_face((5, u, -0.1), (5, u + 0.25, -0.1), (5, u, 0.1))
        if has_edge:
            building.add_face((u + 0.25, 5, -0.1), (u, 5, -0.1), (u, 5, 0.1))
    plan = compute_floor_plan(building.volume, Floor(0, 0.15, 3.0, range(0)))
    assert (plan.spaces[hole] == space).all()


@pytest.mark.parametrize("ground_level_m", [0.15, 3.15], ids=["floor", "sunken deck"])
def test_route_beside_a_red_hole_at_the_bottom_of_the_grid_is_flagged(ground_level_m):
    building = BoxMap(origin_z=-0.25)
    building.volume.crossings[20:22, 20:22, 0] = 0
    for u in (5, 5.25):
        building.add_face((5, u, -0.1), (5, u + 0.25, -0.1), (5, u, 0.1))
        building.add_face((u + 0.25, 5, -0.1), (u, 5, -0.1), (u, 5, 0.1))
    building.add_box((4, 0, 0.3), (7, 4.5, 2.9))
    building.add_box((4, 6, 0.3), (7, 12, 2.9))
    plan = compute_floor_plan(building.volume, Floor(0, 0.15, 3.0, range(0)))
    assert (plan.spaces[20:22, 20:22] == Space.HOLE).all()
    planner = RoutePlanner(building.volume, PERSON, ground_level_m)
    route = planner.find_route(ENTRANCE, plan, 10, 6, {})
    assert route.drop_stretches


def test_unseen_ground_around_a_building_at_the_bottom_of_the_grid_is_not_red():
    building = BoxMap(origin_z=-0.25)
    building.volume.crossings[44:, :, 0], building.volume.cells[22:, :, 0] = 0, CELL_FREE
    for y in np.arange(0, 12, 0.25):
        building.add_face((11, y, -0.1), (11, y + 0.25, -0.1), (11, y, 0.1))
    plan = compute_floor_plan(building.volume, Floor(0, 0.15, 3.0, range(0)))
    assert (plan.spaces[44:] == Space.UNKNOWN).all()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="stray upright patches look like a slab's edge"
)
def test_unseen_floor_with_stray_upright_patches_is_not_red():
    building = BoxMap(origin_z=-0.25)
    building.volume.crossings[20:23, 20:23, 0] = 0
    for y in (5, 5.25, 5.5):
        building.add_face((5.25, y, -0.2), (5.25, y + 0.25, -0.2), (5.25, y, 0.3))
    plan = compute_floor_plan(building.volume, Floor(0, 0.15, 3.0, range(0)))
    assert not (plan.spaces == Space.HOLE).any()
