"""Furnished buildings of many kinds give their true geometry, or a refusal that names a key."""

from contextlib import suppress

import numpy as np
import pytest
import trimesh

from testbed.world.houses import get_corners, load_mesh, write_mesh
from testbed.world.mesh_corpus import KINDS, create_building, cut_openings
from testbed.world.mesh_sites import create_boxes, create_storeys, create_walls
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP
from tilemesh.world.mesh_import.files import read_mesh_file
from tilemesh.world.mesh_import.loader import _convert_to_world


def assert_has_true_corners(path, mesh):
    building = _convert_to_world(BuildingSection(kind="mesh", path=str(path)), read_mesh_file(path))
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=0.02)


def create_space_with_door(length_m, width_m, height_m):
    return create_boxes(
        *((0, 0, z, length_m, width_m, z + 0.2) for z in (-0.2, height_m)),
        *((0, y, 0, length_m, y + 0.2, height_m) for y in (0, width_m - 0.2)),
        (length_m - 0.2, 0, 0, length_m, width_m, height_m),
        *cut_openings((0, 0, 0, 0.2, width_m, height_m), (1, 2), [((0.8, 1.7), (0, 2.1))]),
    )


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("seed", "unit_m", "up_axis"), [(2, 0.001, "z"), (7, 0.3048, "y")])
def test_seeded_building_is_true_or_refused(tmp_path, kind, seed, unit_m, up_axis):
    mesh, _ = create_building(kind, seed)
    with suppress(ScenarioError):
        assert_has_true_corners(write_mesh(tmp_path / "site.ply", mesh, unit_m, up_axis), mesh)


@pytest.mark.parametrize(("unit_m", "up_axis"), [(1, "y"), (0.01, "z")])
@pytest.mark.parametrize("size_m", [(30, 4, 3), (36, 23, 14), (7, 5, 2.6), (4, 3.5, 30)])
def test_door_decides_the_up_axis_and_the_unit(tmp_path, size_m, unit_m, up_axis):
    mesh = create_space_with_door(*size_m)
    assert_has_true_corners(write_mesh(tmp_path / "site.ply", mesh, unit_m, up_axis), mesh)


def create_hall_with_corner_window(width_m, height_m, has_gate):
    window, gate = ((0.2, 2.3), (0.9, 2.05)), ((4, 7), (0, 3.5))
    return create_boxes(
        *((0, 0, z, 40, width_m, z + 0.2) for z in (-0.2, height_m)),
        *((0, y, 0, 40, y + 0.2, height_m) for y in (0, width_m - 0.2)),
        *cut_openings((0, 0, 0, 0.2, width_m, height_m), (1, 2), [window]),
        *cut_openings((39.8, 0, 0, 40, width_m, height_m), (1, 2), [gate] * has_gate),
    )


@pytest.mark.parametrize(
    ("width_m", "height_m", "has_gate"),
    [
        (12, 13, True),
        (12, 20, True),
        (12, 13, False),
        (16, 15, False),
        (8, 11, False),
        pytest.param(
            12,
            20,
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a door"),
        ),
    ],
)
def test_corner_window_does_not_turn_a_hall(tmp_path, width_m, height_m, has_gate):
    mesh = create_hall_with_corner_window(width_m, height_m, has_gate)
    with suppress(ScenarioError):
        assert_has_true_corners(write_mesh(tmp_path / "hall.ply", mesh), mesh)


def test_corner_window_does_not_contradict_a_wide_hall(tmp_path):
    mesh = create_hall_with_corner_window(20, 4, has_gate=True)
    assert_has_true_corners(write_mesh(tmp_path / "hall.ply", mesh), mesh)


@pytest.mark.xfail(strict=True, raises=ScenarioError, reason="it equals a door with x up")
def test_stair_hole_does_not_pass_for_a_door(tmp_path):
    mesh = create_boxes(
        *((0, 0, z, 14, 11, z + 0.2) for z in (-0.2, 5.6)),
        *((0, y, 0, 14, y + 0.2, 5.6) for y in (0, 10.8)),
        *((x, 0, 0, x + 0.2, 11, 5.6) for x in (0, 13.8)),
        *cut_openings((0, 0, 2.7, 14, 11, 2.9), (0, 1), [((0.2, 2.4), (4, 5))]),
    )
    assert_has_true_corners(write_mesh(tmp_path / "house.ply", mesh), mesh)


@pytest.mark.parametrize("up_axis", ["y", "z"])
@pytest.mark.parametrize("size_m", [(4, 3, 8), (6, 4, 7), (5, 2.5, 6)])
def test_short_shaft_without_a_door_needs_the_up_axis(tmp_path, size_m, up_axis):
    path = write_mesh(tmp_path / "shaft.ply", create_boxes((0, 0, 0, *size_m)), up_axis=up_axis)
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(path, scale=1)


@pytest.mark.parametrize("name", ["site.ply", "site.glb"])
def test_doors_that_contradict_the_axis_need_the_key(tmp_path, name):
    """The PLY is upside down, and the GLB has z up although its format declares y."""
    mesh = create_space_with_door(8, 6, 3).apply_scale(-1 if name == "site.ply" else 1)
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / name, mesh))


@pytest.mark.parametrize("up_axis", ["y", "z"])
def test_gable_shows_the_up_axis(tmp_path, up_axis):
    section = [(0, 0), (9, 0), (0, 2.6), (9, 2.6), (4.5, 5.6)]
    mesh = trimesh.convex.convex_hull([(x, y, z) for x in (0, 12) for y, z in section])
    assert_has_true_corners(write_mesh(tmp_path / "house.ply", mesh, up_axis=up_axis), mesh)


def test_house_in_feet_with_thin_slabs_is_refused(tmp_path):
    path = write_mesh(tmp_path / "house.ply", create_storeys(2.6, 2.6, slab_m=0.05), 0.3048)
    with pytest.raises(ScenarioError, match=r"set building\.scale"):
        load_mesh(path)


def test_furniture_in_feet_does_not_pass_for_doors_in_metres(tmp_path):
    mesh, _ = create_building("apartment block", 205)
    with pytest.raises(ScenarioError, match="set building"):
        assert_has_true_corners(write_mesh(tmp_path / "block.ply", mesh, 0.3048), mesh)


@pytest.mark.parametrize("is_hollow", [True, False])
def test_deep_pit_or_pile_adds_no_floor(tmp_path, is_hollow):
    slab = cut_openings((0, 0, -0.3, 12, 8, 0), (0, 1), [((5, 6), (4, 5))] * is_hollow)
    pit = cut_openings((4.8, 3.8, -3, 6.2, 5.2, -0.3), (0, 1), [((5, 6), (4, 5))] * is_hollow)
    mesh = create_storeys(3, has_ground_slab=False)
    mesh += create_boxes(*slab, *pit, (4.8, 3.8, -3.2, 6.2, 5.2, -3))
    building = load_mesh(write_mesh(tmp_path / "hall.ply", mesh), up_axis="z", scale=1)
    assert building.floor_levels_m == (0,)
    assert building.entrance[2] > 0


def test_inverted_house_without_doors_needs_the_up_axis(tmp_path):
    mesh = create_storeys(2.6) + create_boxes((3, 3, 0, 5, 4, 0.5))
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / "house.ply", mesh.apply_scale(-1)))


def test_furniture_shows_that_x_is_up(tmp_path):
    mesh, _ = create_building("bungalow", 601)
    assert_has_true_corners(write_mesh(tmp_path / "upright.ply", mesh), mesh)
    mesh.vertices = mesh.vertices @ ROTATIONS_TO_Z_UP["x"]
    with pytest.raises(ScenarioError, match=r'set building\.up_axis to "." or "x"'):
        load_mesh(write_mesh(tmp_path / "house.ply", mesh))


def test_beams_do_not_pass_for_inverted_furniture(tmp_path):
    beams = create_boxes(*((x, 0, 2.4, x + width, 8, 3) for x, width in ((3, 0.3), (8, 1))))
    mesh = create_storeys(3) + beams
    assert_has_true_corners(write_mesh(tmp_path / "house.ply", mesh), mesh)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it equals a duct")
def test_inverted_house_without_doors_or_tables_needs_the_up_axis(tmp_path):
    mesh = create_storeys(2.6) + create_boxes((3, 0, 0, 4, 8, 0.5))
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / "house.ply", mesh.apply_scale(-1)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it equals a room in cm")
def test_hall_in_inches_with_thick_walls_and_no_door_is_refused(tmp_path):
    mesh = create_storeys(7.6, slab_m=0.5).apply_scale((2, 2, 1))
    with pytest.raises(ScenarioError, match=r"set building\.scale"):
        load_mesh(write_mesh(tmp_path / "hall.ply", mesh, 0.0254), up_axis="z")


def test_ribbon_windows_hide_neither_a_storey_without_a_slab_nor_piles(tmp_path):
    def create_storey(z):
        bands = (create_walls(z + low, z + high) for low, high in ((0, 0.8), (2.4, 3)))
        return trimesh.util.concatenate([*bands, create_boxes((0, 0, z + 3, 12, 8, z + 3.3))])

    path = write_mesh(tmp_path / "site.ply", create_storey(0) + create_storey(3.3))
    assert load_mesh(path, up_axis="z", scale=1).floor_levels_m[:2] == (0, 3.3)
    piles = [(x, y, -4, x + 0.4, y + 0.4, -0.3) for x in (0, 11.6) for y in (0, 7.6)]
    path = write_mesh(path, create_storey(0) + create_boxes((0, 0, -0.3, 12, 8, 0), *piles))
    with pytest.raises(ScenarioError, match=r"set building\.floor_levels_m"):
        load_mesh(path, up_axis="z", scale=1)


@pytest.mark.parametrize(("depth_m", "count"), [(4, 2), (2.5, 3), (3, 5), (25, 4)])
def test_piles_add_no_floor(tmp_path, depth_m, count):
    """They equal the columns of an open storey, so the key decides."""
    corners = [(x, y) for x in np.linspace(0, 11.6, count) for y in np.linspace(0, 7.6, count)]
    piles = create_boxes(*((x, y, -depth_m, x + 0.4, y + 0.4, -0.3) for x, y in corners))
    path = write_mesh(tmp_path / "hall.ply", create_storeys(3) + piles)
    with pytest.raises(ScenarioError, match=r"set building\.floor_levels_m"):
        load_mesh(path, up_axis="z", scale=1)
    for levels_m in ((0,), (-depth_m, 0)):
        building = load_mesh(path, up_axis="z", scale=1, floor_levels_m=levels_m)
        assert levels_m[0] - 1 < building.bounds[0][2] < levels_m[0] < building.entrance[2]
