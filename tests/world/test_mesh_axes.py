"""One building gives the same geometry, or a refusal, in any unit and with any up axis."""

import numpy as np
import pytest

from testbed.world.houses import get_corners, load_mesh, write_mesh
from testbed.world.mesh_sites import create_boxes, create_storeys
from tilemesh.scenario.errors import ScenarioError


def create_roofless_flat():
    plans = [(0, 9.8, 14, 10), (0, 0, 14, 0.2), (13.8, 0, 14, 10), (0, 0, 0.2, 4.5)]
    plans += [(0, 5.5, 0.2, 10), (7, 0, 7.1, 4), (7, 6, 7.1, 10)]
    plans += [(x0, y, x1, y + 0.1) for y in (4, 5.9) for x0, x1 in ((0, 3), (4, 10), (11, 14))]
    return create_boxes(*((x0, y0, 0, x1, y1, 2.6) for x0, y0, x1, y1 in plans))


@pytest.mark.parametrize("up_axis", ["y", "z"])
@pytest.mark.parametrize("mesh", [create_roofless_flat(), create_storeys(*[2.6] * 8)])
def test_roofless_flat_and_tower_keep_their_up_axis(tmp_path, mesh, up_axis):
    building = load_mesh(write_mesh(tmp_path / "site.obj", mesh, up_axis=up_axis))
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)


@pytest.mark.parametrize("unit_m", [1, 0.01, 0.001, 0.3048, 0.0254])
@pytest.mark.parametrize("seed", range(3))
def test_metric_unit_is_inferred_and_any_other_is_refused(tmp_path, seed, unit_m):
    random = np.random.default_rng(seed)
    mesh = create_storeys(*random.uniform(2.1, 4.5, seed + 1))
    path = write_mesh(tmp_path / "site.obj", mesh, unit_m, random.choice(["y", "z"]))
    if unit_m in (0.3048, 0.0254):
        with pytest.raises(ScenarioError, match=r"set building\.scale"):
            load_mesh(path)
    else:
        np.testing.assert_allclose(get_corners(load_mesh(path)), mesh.bounds, atol=1e-3)


def test_tall_hall_is_read_in_metres_and_refused_in_centimetres(tmp_path):
    mesh = create_storeys(14).apply_scale((3, 3, 1))
    building = load_mesh(write_mesh(tmp_path / "hall.obj", mesh))
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)
    with pytest.raises(ScenarioError, match=r"set building\.scale"):
        load_mesh(write_mesh(tmp_path / "hall.obj", mesh, 0.01))


@pytest.mark.parametrize(
    ("size_m", "up_axis"),
    [
        ((4, 3, 30), "z"),
        ((4, 3, 30), "y"),
        ((30, 2, 3), "z"),
        ((30, 2, 3), "y"),
    ],
)
def test_shaft_or_narrow_corridor_needs_the_up_axis(tmp_path, size_m, up_axis):
    path = write_mesh(tmp_path / "site.obj", create_boxes((0, 0, 0, *size_m)), up_axis=up_axis)
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(path)


def test_declared_axis_is_checked_against_the_geometry(tmp_path):
    hall = create_storeys(3).apply_scale((2, 2, 1))
    with pytest.raises(ScenarioError, match=r"suggests z; set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / "hall.glb", hall))
    building = load_mesh(write_mesh(tmp_path / "house.glb", create_storeys(2.5, 2.5)))
    assert "building.up_axis" in building.warnings[0]
    tower = write_mesh(tmp_path / "tower.glb", create_storeys(*[2.6] * 8), up_axis="y")
    assert load_mesh(tower).warnings == ()


def test_hall_in_inches_is_refused(tmp_path):
    with pytest.raises(ScenarioError, match=r"set building\.scale"):
        load_mesh(write_mesh(tmp_path / "hall.obj", create_storeys(7.6), 0.0254), up_axis="z")
