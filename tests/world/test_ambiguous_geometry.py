"""Seeded meshes and recordings that have a second plausible up axis or unit."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.axes import TO_Y_UP, assert_has_heights
from testbed.world.houses import load_mesh, write_mesh
from testbed.world.mesh_sites import create_boxes, create_storeys
from testbed.world.recording.captures import (
    open_world,
    render_lap,
    write_tum,
)
from testbed.world.recording.walks import render_straight_walk
from tilemesh.scenario.errors import ScenarioError


@pytest.mark.parametrize("up_axis", ["y", "z"])
@pytest.mark.parametrize("seed", range(4))
def test_space_that_is_higher_than_wide_needs_the_up_axis(tmp_path, seed, up_axis):
    random = np.random.default_rng(seed)
    width_m = random.uniform(2, 3) * (seed + 1)
    height_m = width_m * random.uniform(1.3, 1.6)
    mesh = create_boxes((0, 0, 0, random.uniform(20, 25), width_m, height_m))
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / "hall.obj", mesh, up_axis=up_axis), scale=1)


@pytest.mark.parametrize("up_axis", ["y", "z"])
def test_narrow_house_needs_the_up_axis(tmp_path, up_axis):
    mesh = create_storeys(2.7, 2.7, 2.7).apply_scale((1, 0.5, 1))
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / "house.obj", mesh, up_axis=up_axis))


@pytest.mark.parametrize("axes", [Rotation.identity(), TO_Y_UP])
@pytest.mark.parametrize("roll_deg", [-90, 90])
@pytest.mark.parametrize("width_m", [1.6, 6])
def test_rolled_camera_without_a_turn_needs_the_up_axis(tmp_path, width_m, roll_deg, axes):
    capture = render_straight_walk(width_m, 2.7, roll_deg).transform_world(axes)
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        open_world(write_tum(tmp_path, capture))


@pytest.mark.parametrize("axes", [Rotation.identity(), TO_Y_UP])
@pytest.mark.parametrize("width_m", [1.6, 2.4, 6])
def test_upright_camera_without_a_turn_keeps_its_up_axis(tmp_path, width_m, axes):
    capture = render_straight_walk(width_m, 2.7, 0)
    assert_has_heights(open_world(write_tum(tmp_path, capture.transform_world(axes))), capture)


def test_rolled_y_up_camera_in_a_corridor_needs_the_up_axis(tmp_path):
    capture = render_straight_walk(2.4, 2.7, 90)
    capture = capture.transform_world(Rotation.from_euler("x", -90, degrees=True))
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        open_world(write_tum(tmp_path, capture))


@pytest.mark.parametrize("size_m", [(36, 14, 23), (30, 3, 4)])
def test_y_up_space_that_equals_a_z_up_one_needs_the_up_axis(tmp_path, size_m):
    path = write_mesh(tmp_path / "hall.obj", create_boxes((0, 0, 0, *size_m)), up_axis="y")
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(path, scale=1)


def test_hall_in_inches_with_thick_slabs_is_refused(tmp_path):
    path = write_mesh(tmp_path / "hall.obj", create_storeys(7.6, slab_m=0.5), 0.0254)
    with pytest.raises(ScenarioError, match=r"set building\.scale"):
        load_mesh(path, up_axis="z")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="planar motion hides a mount's z")
def test_height_of_an_undeclared_mount_is_found(tmp_path):
    capture = render_lap()
    poses = capture.poses - (0, 0, 0.15, 0, 0, 0, 0)
    assert_has_heights(open_world(write_tum(tmp_path, capture, poses=poses)), capture)
