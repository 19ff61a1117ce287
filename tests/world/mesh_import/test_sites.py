"""Bounds, floors and the entrance of sites with outliers, low spaces, terrain and tunnels."""

import numpy as np
import pytest
import trimesh

from testbed.world.houses import load_mesh, write_mesh
from testbed.world.mesh_corpus import cut_openings
from testbed.world.mesh_sites import (
    create_boxes,
    create_climbing_tunnel,
    create_house_with_basement,
    create_sheet,
    create_storeys,
    create_terrain,
    create_triangle,
    create_walls,
)
from testbed.world.site_loading import load_site
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.planning.free_space import FreeSpace

PILES = [(x, y, -8, x + 0.4, y + 0.4, -0.3) for x in (0, 11.6) for y in (0, 7.6)]
CELLAR = [
    (0, 0, -0.3, 10.5, 8, 0),
    (10.5, 0, -0.3, 12, 6.5, 0),
    (8.7, 4.7, -1.7, 12, 8, -1.5),
    *((x, 4.7, -1.5, x + 0.3, 8, 0) for x in (8.7, 11.7)),
    *((8.7, y, -1.5, 12, y + 0.3, 0) for y in (4.7, 7.7)),
]
EARTH = [(x, -4, -3.3, x + 4, 12, 0) for x in (-4, 12)] + [
    (0, y, -3.3, 12, y + 4, 0) for y in (-4, 8)
]
SITES = {
    "low-storey": (create_storeys(1.3), [0]),
    "crawl-space": (create_storeys(0.7), [0]),
    "low-storey-without-slab": (create_storeys(1.3, has_ground_slab=False), [0]),
    "pancaked": (create_storeys(1.2, 0.9, 2.7), [0, 1.5, 2.7]),
    "thick-slabs": (create_storeys(3, 3, slab_m=0.9), [0, 3.9]),
    "small-cellar": (create_storeys(3, has_ground_slab=False) + create_boxes(*CELLAR), [-1.5, 0]),
    "terrain": (create_storeys(3) + create_terrain(), [0]),
    "basement": (create_house_with_basement() + create_terrain(), [-3, 0]),
    "basement-without-terrain": (create_house_with_basement(), [-3, 0]),
    "hilltop": (
        create_storeys(3)
        + create_terrain(lambda x, y: -np.hypot(x - x.clip(-1, 13), y - y.clip(-1, 9)) / 2),
        [0],
    ),
    "low-basement": (create_house_with_basement(1.4) + create_terrain(), [-1.4, 0]),
    "hillside": (create_storeys(3) + create_terrain(lambda x, y: -0.25 * x.clip(0)), [0]),
    "piles": (create_storeys(3) + create_terrain() + create_boxes(*PILES), [0]),
    "solid-terrain": (create_storeys(3) + create_boxes((-4, -4, -4, 16, 12, -0.1)), [0]),
    "basement-in-solid-terrain": (create_house_with_basement() + create_boxes(*EARTH), [-3, 0]),
    "wide-terrain": (
        create_storeys(3) + create_sheet([-900, 900], [-900, 900], lambda x, y: -0.1),
        [0],
    ),
    "no-ceiling": (create_walls(0, 2.7) + create_boxes((0, 0, -0.2, 12, 8, 0)), [0]),
}


@pytest.mark.parametrize("name", SITES)
def test_floors_are_found_and_only_the_building_is_swept(tmp_path, name):
    mesh, expected_levels_m = SITES[name]
    building = load_site(tmp_path, mesh)
    assert building.floor_levels_m == pytest.approx(expected_levels_m, abs=0.02)
    assert building.entrance == pytest.approx((-0.4, 3, 1.25), abs=1)
    assert building.entrance[2] == pytest.approx(1.25, abs=0.25)
    points = FreeSpace(building, 0.15).sample_points
    assert np.array_equal(points[:, :2], points[:, :2].clip(-0.1, (12.1, 8.1)))
    for level_m in expected_levels_m:
        assert (np.abs(points[:, 2] - level_m - 0.5) < 0.5).any()
    assert bool(building.warnings) == (name == "piles")


@pytest.mark.parametrize(
    "stray",
    [
        create_triangle((5000, 0, 0), (5001, 0, 0), (5000, 1, 0)),
        create_triangle((5, 4, -6), (6, 4, -6), (5, 5, -6)),
        create_triangle((12, 0, 0), (12, 0.5, 0), (40, 0, -700)),
        create_boxes((-80, 3, 20, -79, 4, 21), (3, 3, -40, 4, 4, -39)),
    ],
    ids=["far", "below", "spike", "cubes"],
)
def test_stray_faces_change_nothing_and_are_reported(tmp_path, stray):
    building = load_site(tmp_path, create_storeys(3) + stray)
    np.testing.assert_allclose(building.bounds, [(-1.25, -1.25, -0.25), (13.25, 9.25, 4.55)], 0.01)
    assert building.floor_levels_m == (0,)
    assert f"omit {len(stray.faces)} of" in building.warnings[0]


@pytest.mark.parametrize("step", [1, 2])
def test_winding_changes_nothing(tmp_path, step):
    mesh = SITES["low-basement"][0].copy()
    mesh.faces[::step] = mesh.faces[::step, ::-1]
    assert load_site(tmp_path, mesh).floor_levels_m == (-1.4, 0)


def test_sealed_house_on_terrain_is_flown_from_inside(tmp_path):
    building = load_site(tmp_path, SITES["basement"][0] + create_boxes((0, 2, 0, 0.3, 4, 3)))
    assert building.entrance[:2] == pytest.approx((6, 4), abs=0.5)
    assert "no opening" in building.notes[-1]


def test_sealed_void_is_reported_and_leaves_the_entrance_at_the_door(tmp_path):
    plugs = create_boxes((10, 0, -0.3, 12, 8, 0))
    building = load_site(tmp_path, create_house_with_basement(1.3) + plugs)
    assert building.entrance[2] == pytest.approx(1.25, abs=0.1)
    assert "no opening for a drone" in building.notes[-1]


def test_storey_on_columns_is_swept(tmp_path):
    columns = [(x, y, 0, x + 0.4, y + 0.4, 3) for x in (-8, -3) for y in (0, 7)]
    mesh = create_storeys(3, 3) + create_boxes((-9, 0, 3, 0, 8, 3.3), *columns)
    points = FreeSpace(load_site(tmp_path, mesh), 0.15).sample_points
    assert np.linalg.norm(points - (-6, 4, 1), axis=1).min() < 0.6


def test_distant_building_is_kept(tmp_path):
    annex = create_storeys(3).apply_translation((60, 0, 0))
    building = load_site(tmp_path, create_storeys(3) + annex)
    assert (building.bounds[1][0], building.warnings) == (73.25, ())


def test_covered_space_without_a_floor_is_cut_with_a_warning_whose_key_keeps_it(tmp_path):
    mesh = create_storeys(1.3, 3, has_ground_slab=False)
    assert "floor_levels_m to start at 0.00" in load_site(tmp_path, mesh).warnings[0]
    building = load_site(tmp_path, mesh, floor_levels_m=(0, 1.6))
    assert building.warnings == ()
    assert FreeSpace(building, 0.15).sample_points[:, 2].min() < 1


def test_wing_without_a_slab_is_swept(tmp_path):
    wing = create_storeys(2.7, 3, has_ground_slab=False).apply_translation((0, 8, 0))
    points = FreeSpace(load_site(tmp_path, create_storeys(3) + wing), 0.15).sample_points
    assert np.linalg.norm(points - (6, 12, 1), axis=1).min() < 0.6


@pytest.mark.parametrize("rise_m", [1.5, 6, -6])
def test_climbing_tunnel_is_entered_and_swept_inside(tmp_path, rise_m):
    building = load_site(tmp_path, create_climbing_tunnel(rise_m), up_axis="z")
    x, y, z = np.vstack([building.entrance, FreeSpace(building, 0.15).sample_points]).T
    heights_m = z - x * rise_m / 30
    assert abs(x[0] - 15) > 14.5
    assert heights_m[0] == pytest.approx(1.25, abs=0.4)
    assert ((np.abs(y - 3) < 2) & (np.abs(heights_m - 1.5) < 1.5)).all()
    assert building.bounds[0][2] < min(0, rise_m)


@pytest.mark.parametrize("is_hollow", [True, False])
def test_deep_pit_or_pile_adds_no_floor(tmp_path, is_hollow):
    slab = cut_openings((0, 0, -0.3, 12, 8, 0), (0, 1), [((5, 6), (4, 5))] * is_hollow)
    pit = cut_openings((4.8, 3.8, -3, 6.2, 5.2, -0.3), (0, 1), [((5, 6), (4, 5))] * is_hollow)
    mesh = create_storeys(3, has_ground_slab=False)
    mesh += create_boxes(*slab, *pit, (4.8, 3.8, -3.2, 6.2, 5.2, -3))
    building = load_mesh(write_mesh(tmp_path / "hall.ply", mesh))
    assert building.floor_levels_m == (0,)
    assert building.entrance[2] > 0


def test_ribbon_windows_hide_neither_a_storey_without_a_slab_nor_piles(tmp_path):
    def create_storey(z):
        bands = (create_walls(z + low, z + high) for low, high in ((0, 0.8), (2.4, 3)))
        return trimesh.util.concatenate([*bands, create_boxes((0, 0, z + 3, 12, 8, z + 3.3))])

    path = write_mesh(tmp_path / "site.ply", create_storey(0) + create_storey(3.3))
    assert load_mesh(path).floor_levels_m[:2] == (0, 3.3)
    piles = [(x, y, -4, x + 0.4, y + 0.4, -0.3) for x in (0, 11.6) for y in (0, 7.6)]
    path = write_mesh(path, create_storey(0) + create_boxes((0, 0, -0.3, 12, 8, 0), *piles))
    with pytest.raises(ScenarioError, match=r"set building\.floor_levels_m"):
        load_mesh(path)


@pytest.mark.parametrize(("depth_m", "count"), [(4, 2), (2.5, 3), (3, 5), (25, 4)])
def test_piles_add_no_floor(tmp_path, depth_m, count):
    """They equal the columns of an open storey, so the key decides."""
    corners = [(x, y) for x in np.linspace(0, 11.6, count) for y in np.linspace(0, 7.6, count)]
    piles = create_boxes(*((x, y, -depth_m, x + 0.4, y + 0.4, -0.3) for x, y in corners))
    path = write_mesh(tmp_path / "hall.ply", create_storeys(3) + piles)
    with pytest.raises(ScenarioError, match=r"set building\.floor_levels_m"):
        load_mesh(path)
    for levels_m in ((0,), (-depth_m, 0)):
        building = load_mesh(path, floor_levels_m=levels_m)
        assert levels_m[0] - 1 < building.bounds[0][2] < levels_m[0] < building.entrance[2]
