"""Seeded recordings that have a second plausible up axis or unit."""

import pytest
from scipy.spatial.transform import Rotation

from testbed.world.axes import TO_Y_UP, assert_has_heights
from testbed.world.recording.captures import (
    open_world,
    render_lap,
    write_tum,
)
from testbed.world.recording.walks import render_straight_walk
from tilemesh.scenario.errors import ScenarioError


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="planar motion hides a mount's z")
def test_height_of_an_undeclared_mount_is_found(tmp_path):
    capture = render_lap()
    poses = capture.poses - (0, 0, 0.15, 0, 0, 0, 0)
    assert_has_heights(open_world(write_tum(tmp_path, capture, poses=poses)), capture)
