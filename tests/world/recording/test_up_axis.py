"""The up axis comes from the format or a key. The camera's orientations can only veto it."""

from itertools import product

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.axes import TIMES_S, TO_Y_UP, assert_has_heights
from testbed.world.recording.bag_flights import IDENTITY, add_body, create_flight, create_writer
from testbed.world.recording.capture_corpus import MOTIONS, MOUNTS, SPACES, render_flight
from testbed.world.recording.captures import (
    OPTICAL_AXES,
    ROOM,
    assert_shows_room,
    collect_scout_points,
    open_world,
    read_required_keys,
    render_capture,
    render_lap,
    write_tum,
)
from testbed.world.recording.walks import render_straight_walk
from tilemesh.scenario.errors import ScenarioError

LAP = render_lap()
FLIGHTS = list(product(SPACES, MOUNTS, MOTIONS))


@pytest.mark.parametrize("seed", range(len(FLIGHTS)))
def test_seeded_flight_is_upright_or_refused_and_upright_with_its_key(tmp_path, seed):
    capture = render_flight(*FLIGHTS[seed], seed)
    world_index = np.random.default_rng(seed).integers(3)
    axes = [IDENTITY, TO_Y_UP, capture.rotations[0].inv()][world_index]
    origin = -axes.apply(capture.positions[0]) * (world_index == 2)
    building = write_tum(tmp_path, capture.transform_world(axes, origin))
    building |= {"camera_mount": [0, 0, 0, 90, -90, 0], "time_offset_s": 0, "depth_scale": 5000}
    expected = axes.apply((0, 0, 1))
    try:
        world = open_world(building)
    except ScenarioError as error:
        if "set building.up_axis" not in str(error):
            raise
        world = open_world(building | {"up_direction": expected.tolist()})
    up = Rotation.from_rotvec(world.building.site_rotation).apply((0, 0, 1))
    np.testing.assert_allclose(up, expected, atol=1e-6)


@pytest.mark.parametrize(("angle_deg", "up_axis"), [(-90, "y"), (90, "-y"), (180, "-z")])
def test_other_up_axis_is_refused_with_its_key(tmp_path, angle_deg, up_axis):
    capture = LAP.transform_world(Rotation.from_euler("x", angle_deg, degrees=True))
    building = write_tum(tmp_path, capture)
    keys = read_required_keys(building)
    assert keys == {"up_axis": up_axis}
    assert_shows_room(open_world(building | keys))


@pytest.mark.parametrize(("axes", "up_axis"), [(IDENTITY, "z"), (TO_Y_UP, "y")])
@pytest.mark.parametrize("roll_deg", [0, 90, -90])
def test_straight_walk_needs_the_up_axis(tmp_path, roll_deg, axes, up_axis):
    capture = render_straight_walk(2.4, 2.7, roll_deg)
    building = write_tum(tmp_path, capture.transform_world(axes))
    assert (read_required_keys(building)["up_axis"] == up_axis) == (roll_deg == 0)
    assert_has_heights(open_world(building | {"up_axis": up_axis}), capture)


def test_camera_that_descends_a_shaft_needs_the_up_axis(tmp_path):
    t = np.arange(20)
    positions = np.column_stack([1.5 + 0.2 * np.sin(t), np.full(20, 1.3), 9 - 0.3 * t])
    cameras = Rotation.from_euler("ZY", [(90, 90)] * 20, degrees=True) * OPTICAL_AXES
    capture = render_capture(positions, cameras, np.array([[0, 0, 0], [3, 2.7, 10]]))
    building = write_tum(tmp_path, capture)
    assert "up_axis" in read_required_keys(building)
    assert_has_heights(open_world(building | {"up_axis": "z"}), capture)


def test_downward_camera_that_turns_about_z_needs_no_key(tmp_path):
    world = open_world(write_tum(tmp_path, render_lap(pitch_rad=-np.pi / 2)))
    assert world.building.floor_levels_m == pytest.approx([-0.1], abs=0.01)


@pytest.mark.parametrize("yaw_rad", [0.08, 0.3, 3])
@pytest.mark.parametrize("body", ["y-up", "phone"])
def test_bag_with_y_up_is_refused_with_its_key(tmp_path, body, yaw_rad):
    bodies = Rotation.from_euler("z", yaw_rad * np.sin(TIMES_S / 4)[:, None])
    capture = render_capture(create_flight(IDENTITY)[0].positions, bodies * OPTICAL_AXES)
    recorded = capture.transform_world(TO_Y_UP)
    mount = TO_Y_UP if body == "y-up" else Rotation.from_euler("x", np.pi) * OPTICAL_AXES.inv()
    bodies = recorded.rotations * (mount * OPTICAL_AXES).inv()
    writer = add_body(create_writer(capture), recorded, bodies, mount)
    building = {"path": str(writer.write_bag(tmp_path))}
    keys = read_required_keys(building)
    assert keys == {"up_axis": "y"}
    assert_has_heights(open_world(building | keys), capture)


@pytest.mark.parametrize("yaw_step_rad", [0.3, 0.002])
def test_world_of_a_tilted_first_camera_is_levelled_by_the_printed_keys(tmp_path, yaw_step_rad):
    capture = render_lap(pitch_rad=-0.6, yaw_step_rad=yaw_step_rad)
    axes = capture.rotations[0].inv()
    building = write_tum(tmp_path, capture.transform_world(axes, -axes.apply(capture.positions[0])))
    keys = read_required_keys(building)
    assert keys["up_direction"] == pytest.approx(axes.apply((0, 0, 1)), abs=0.002)
    heights_m = collect_scout_points(open_world(building | keys))[0][:, 2]
    assert np.quantile(heights_m, [0, 0.4]) == pytest.approx(-1.5, abs=0.02)


@pytest.mark.parametrize(("axis", "angle_deg"), [("y", 3), ("x", -5), ("y", 20)])
def test_tilted_world_is_levelled_only_by_the_key_of_its_warning(tmp_path, axis, angle_deg):
    tilt = Rotation.from_euler(axis, angle_deg, degrees=True)
    building = write_tum(tmp_path, tilted := LAP.transform_world(tilt))
    world = open_world(building)
    assert_has_heights(world, tilted)
    up_direction = (tilt.apply((0, 0, 1)).round(3) + 0).tolist()
    assert f"set building.up_direction = {up_direction}" in world.building.warnings[0]
    world = open_world(building | {"up_direction": up_direction})
    assert_has_heights(world, LAP)
    assert world.building.warnings == ()


@pytest.mark.parametrize("offset", [(80, 0, 0), (500_000, 5_400_000, 300)])
def test_levelling_keeps_the_site_within_its_bounds(tmp_path, offset):
    tilt = Rotation.from_euler("y", 3, degrees=True)
    capture, bounds = LAP.transform_world(tilt, offset), ROOM + offset + [[-1], [1]]
    keys = {"bounds": bounds.tolist(), "up_direction": tilt.apply((0, 0, 1)).tolist()}
    world = open_world(write_tum(tmp_path, capture) | keys)
    building, positions = world.building, world.recording.frames.positions
    np.testing.assert_allclose(np.ptp(building.vertices, axis=0), ROOM[1], atol=0.05)
    assert building.floor_levels_m[0] == pytest.approx(offset[2] - 0.3, abs=0.1)
    restored = Rotation.from_rotvec(building.site_rotation).apply(positions + building.site_offset)
    np.testing.assert_allclose(restored, capture.positions, atol=1e-3, rtol=0)


def test_one_refusal_lists_all_keys(tmp_path):
    capture = LAP.transform_world(Rotation.from_euler("x", -90, degrees=True))
    building = write_tum(tmp_path, capture, 1000, time_scales=(1e9,) * 3)
    keys = read_required_keys(building)
    assert keys == {"time_unit": "ns", "depth_scale": 1000, "up_axis": "y"}
    assert_shows_room(open_world(building | keys))


def test_climbing_downward_camera_needs_the_up_axis(tmp_path):
    t = TIMES_S
    positions = np.add((4, 3, 0.8), np.outer(t, (0, 0, 0.08)))
    angles_deg = np.column_stack([90 + 4 * np.sin(1.3 * t), 70 + 15 * np.sin(t)])
    bodies = Rotation.from_euler("ZY", angles_deg, degrees=True)
    capture = render_capture(positions, bodies * OPTICAL_AXES)
    assert "up_axis" in read_required_keys(write_tum(tmp_path, capture))
