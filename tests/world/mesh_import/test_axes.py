"""A mesh's up axis and unit come from its file or from keys. Otherwise it is refused."""

import re
import tomllib
from contextlib import suppress

import numpy as np
import pytest

from testbed.sample_data import get_sample_path
from testbed.world.houses import create_house, get_corners, load_declared_mesh, write_mesh
from testbed.world.mesh_corpus import KINDS, create_building, cut_openings
from testbed.world.mesh_sites import create_boxes, create_storeys
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP
from tilemesh.world.mesh_import.files import read_mesh_file
from tilemesh.world.mesh_import.loader import convert_to_world

UNITS_M = 1, 0.01, 0.001, 0.3048, 0.0254


def assert_has_true_corners(path, mesh, **keys):
    section = BuildingSection(kind="mesh", path=str(path), **keys)
    building = convert_to_world(section, read_mesh_file(path))
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=0.02)


def read_suggested_keys(path, **keys):
    with pytest.raises(ScenarioError, match=r"set building\.") as error:
        load_declared_mesh(path, **keys)
    return tomllib.loads(str(error.value).partition("[building]:\n")[2])


def create_hall(size_m, end_openings=(), far_openings=()):
    length_m, width_m, height_m = size_m
    return create_boxes(
        *((0, 0, z, length_m, width_m, z + 0.2) for z in (-0.2, height_m)),
        *((0, y, 0, length_m, y + 0.2, height_m) for y in (0, width_m - 0.2)),
        *cut_openings((0, 0, 0, 0.2, width_m, height_m), (1, 2), end_openings),
        *cut_openings((length_m - 0.2, 0, 0, length_m, width_m, height_m), (1, 2), far_openings),
    )


def create_roofless_flat():
    plans = [(0, 9.8, 14, 10), (0, 0, 14, 0.2), (13.8, 0, 14, 10), (0, 0, 0.2, 4.5)]
    plans += [(0, 5.5, 0.2, 10), (7, 0, 7.1, 4), (7, 6, 7.1, 10)]
    plans += [(x0, y, x1, y + 0.1) for y in (4, 5.9) for x0, x1 in ((0, 3), (4, 10), (11, 14))]
    return create_boxes(*((x0, y0, 0, x1, y1, 2.6) for x0, y0, x1, y1 in plans))


def create_garage_with_ribs():
    ribs = [(y, z) for z in range(3, 19, 3) for y in np.arange(0, 10, 1.5)]
    return create_boxes(
        *((0, 0, z - 0.3, 20, 10, z) for z in range(0, 19, 3)),
        *((x, y, 0, x + 0.5, y + 0.5, 18) for x in range(0, 20, 5) for y in (0, 5)),
        *((0, y, z - 0.9, 20, y + 0.15, z - 0.3) for y, z in ribs),
    )


def create_house_with_stair_hole():
    slab = cut_openings((0, 0, 2.7, 14, 11, 2.9), (0, 1), [((0.2, 2.4), (4, 5))])
    return create_hall((14, 11, 5.6)) + create_boxes(*slab)


DOOR, CORNER_WINDOW, GATE = ((0.8, 1.7), (0, 2.1)), ((0.2, 2.3), (0.9, 2.05)), ((4, 7), (0, 3.5))
# Each equals another building in another unit or with another axis up.
AMBIGUOUS_FILES = {
    "corner-window": (create_hall((40, 12, 20), [CORNER_WINDOW]), 1, "z"),
    "stair-hole": (create_house_with_stair_hole(), 1, "z"),
    "inverted": (create_storeys(2.6) + create_boxes((3, 0, 0, 4, 8, 0.5)), 1, "-z"),
    "inches": (create_storeys(7.6, slab_m=0.5).apply_scale((2, 2, 1)), 0.0254, "z"),
}


def check_needs_both_keys(path, mesh, scale, up_axis):
    stored = mesh.copy()
    stored.vertices = mesh.vertices @ ROTATIONS_TO_Z_UP[up_axis]
    write_mesh(path, stored, scale)
    assert set(read_suggested_keys(path)) == {"up_axis", "scale"}
    assert set(read_suggested_keys(path, up_axis=up_axis)) == {"scale"}
    assert set(read_suggested_keys(path, scale=scale)) == {"up_axis"}
    assert_has_true_corners(path, mesh, up_axis=up_axis, scale=scale)


@pytest.mark.parametrize("name", AMBIGUOUS_FILES)
def test_ambiguous_mesh_is_refused_without_keys_and_right_with_them(tmp_path, name):
    check_needs_both_keys(tmp_path / "site.ply", *AMBIGUOUS_FILES[name])


@pytest.mark.parametrize(("seed", "kind"), list(enumerate(KINDS)))
def test_seeded_building_is_refused_without_keys_and_right_with_them(tmp_path, seed, kind):
    random = np.random.default_rng(seed)
    path = tmp_path / f"site{random.choice(['.obj', '.ply', '.stl', '.drc'])}"
    scale, up_axis = float(random.choice(UNITS_M)), str(random.choice(list(ROTATIONS_TO_Z_UP)))
    check_needs_both_keys(path, create_building(kind, seed)[0], scale, up_axis)


@pytest.mark.parametrize("kind", KINDS)
def test_seeded_building_that_declares_its_axis_is_right_or_refused(tmp_path, kind):
    mesh, _ = create_building(kind, 7)
    with suppress(ScenarioError):
        assert_has_true_corners(write_mesh(tmp_path / "site.glb", mesh, up_axis="y"), mesh)


@pytest.mark.parametrize("up_axis", ["y", "z"])
@pytest.mark.parametrize("unit_m", UNITS_M)
def test_refusal_suggests_keys_that_are_ready_to_paste(tmp_path, unit_m, up_axis):
    path = write_mesh(tmp_path / "house.stl", create_house(), unit_m, up_axis)
    assert read_suggested_keys(path) == {"up_axis": up_axis, "scale": unit_m}
    with pytest.raises(ScenarioError, match=re.escape("10.0 x 8.0 m and 6.2 m high")):
        load_declared_mesh(path)


def test_suggested_keys_fit_the_sample_tunnel():
    path = get_sample_path("meshes/tunnel_intersection/meshes/Tunnel_Intersection.obj")
    assert read_suggested_keys(path) == {"up_axis": "z", "scale": 0.01}


def test_single_triangle_gets_a_suggestion(tmp_path):
    (path := tmp_path / "slab.obj").write_text("v 0 0 0\nv 4 0 0\nv 0 3 0\nf 1 2 3\n")
    assert read_suggested_keys(path)["up_axis"] == "z"


@pytest.mark.parametrize(
    "mesh",
    [
        create_hall((8, 6, 3), [DOOR]),
        create_hall((4, 3.5, 30), [DOOR]),
        create_storeys(3).apply_scale((2, 2, 1)),
        create_storeys(2.5, 2.5),
        create_roofless_flat(),
    ],
    ids=["room", "shaft", "hall", "house", "roofless"],
)
def test_geometry_vetoes_a_false_declaration_and_the_key_decides(tmp_path, mesh):
    path = write_mesh(tmp_path / "site.glb", mesh)
    with pytest.raises(ScenarioError, match=r"suggests z; set building\.up_axis"):
        load_declared_mesh(path)
    assert_has_true_corners(path, mesh, up_axis="z")


@pytest.mark.parametrize(
    "mesh",
    [
        create_storeys(*[2.6] * 8),
        create_roofless_flat(),
        create_garage_with_ribs(),
        create_house_with_stair_hole(),
        create_hall((40, 20, 4), [CORNER_WINDOW], [GATE]),
        create_hall((4, 3.5, 30), [DOOR]),
    ],
    ids=["tower", "roofless", "ribs", "stair-hole", "corner-window", "shaft"],
)
def test_true_declaration_needs_no_key(tmp_path, mesh):
    assert_has_true_corners(write_mesh(tmp_path / "site.glb", mesh, up_axis="y"), mesh)
