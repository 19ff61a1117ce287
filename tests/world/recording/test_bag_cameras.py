"""`CameraInfo` by REP 104, and infinite depth by REP 117."""

from copy import deepcopy
from dataclasses import replace

import numpy as np
import pytest

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    ROOM,
    assert_shows_room,
    collect_scout_points,
    compute_surface_colors,
    open_world,
    render_lap,
)
from tilemesh.camera.lens import Lens
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.scenario.errors import ScenarioError

LAP = render_lap()
FINE_INTRINSICS = (110.0, 110.0, 79.5, 59.5)
INFO_TOPICS = "/camera/depth/camera_info", "/camera/color/camera_info"


def create_writer(capture, intrinsics, suffix=".mcap", **fields):
    """`fields` replace those of both cameras' CameraInfo."""
    writer = BagWriter(suffix).add_robot(capture)
    fx, fy, cx, cy = intrinsics
    matrix = np.array([[fx, 0, cx, 0], [0, fy, cy, 0], [0, 0, 1, 0]])
    fields |= {"k": matrix[:, :3].ravel(), "p": matrix.ravel()}
    for topic in INFO_TOPICS:
        (info,) = writer.list_messages(topic)
        for name, value in fields.items():
            setattr(info, name.upper() if len(name) == 1 and writer.is_ros1 else name, value)
    return writer


def set_region(info, *values):
    info.roi.x_offset, info.roi.y_offset, info.roi.width, info.roi.height = values


@pytest.mark.parametrize("binning", [1, 2])
def test_region_and_binning_are_applied(tmp_path, binning):
    # The principal point of LAP's images, on a sensor of which they are a window at (30, 8).
    intrinsics = 40 * binning, 40 * binning, 40 * binning + 29.5, 30 * binning + 7.5
    fields = {"width": 200, "height": 150, "binning_x": binning, "binning_y": binning}
    writer = create_writer(LAP, intrinsics, **fields)
    for topic in INFO_TOPICS:
        set_region(writer.list_messages(topic)[0], 30, 8, 80 * binning, 60 * binning)
    world = open_world({"path": str(writer.write_bag(tmp_path))})
    assert_shows_room(world)
    assert world.building.warnings == ()


def test_region_may_move_during_the_recording(tmp_path):
    depths_m = np.concatenate([LAP.depths_m[:30, :, :64], LAP.depths_m[30:, :, 16:]])
    writer = BagWriter(".mcap").add_robot(replace(LAP, depths_m=depths_m), color=None)
    (first,) = writer.list_messages(INFO_TOPICS[0])
    first.width = 80
    second = deepcopy(first)
    second.header = writer.list_messages("/camera/depth/image_raw")[30].header
    set_region(first, 0, 0, 64, 60)
    set_region(second, 16, 0, 64, 60)
    writer.messages.append((LAP.times_s[30], INFO_TOPICS[0], second))
    sensor = {"width": 64, "height": 60}
    world = open_world({"path": str(writer.write_bag(tmp_path))}, sensor=sensor)
    assert_shows_room(world, has_color=False)


def distort_brown(point):
    x, y, square = point.real, point.imag, abs(point) ** 2
    tangential = 0.02 * x * y - 0.02 * (square + 2 * x**2)
    tangential = tangential + 1j * (0.01 * (square + 2 * y**2) - 0.04 * x * y)
    return point * (1 - 0.2 * square + 0.07 * square**2) + tangential


def distort_fisheye(point):
    angle = np.arctan(abs(point))
    return point / abs(point) * angle * (1 + 0.1 * angle**2)


@pytest.mark.parametrize(
    ("suffix", "model", "coefficients", "distort"),
    [
        (".bag", "plumb_bob", [-0.2, 0.07, 0.01, -0.02, 0], distort_brown),
        (".db3", "equidistant", [0.1, 0, 0, 0], distort_fisheye),
        (
            ".mcap",
            "rational_polynomial",
            [0.4, 0, 0, 0, 0, 0.1, 0, 0],
            lambda point: point * (1 + 0.4 * abs(point) ** 2) / (1 + 0.1 * abs(point) ** 2),
        ),
    ],
)
def test_lens_distortion_is_removed(tmp_path, suffix, model, coefficients, distort):
    pixels = compute_pixel_rays(160, 120, FINE_INTRINSICS) @ [1, 1j, 0]
    points = pixels
    for _ in range(100):
        points = points - 0.5 * (distort(points) - pixels)
    rays = np.column_stack([points.real, points.imag, np.ones(len(points))])
    capture = render_lap(intrinsics=FINE_INTRINSICS, camera_rays=rays)
    fields = {"distortion_model": model, "d": np.array(coefficients, float)}
    writer = create_writer(capture, FINE_INTRINSICS, suffix, **fields)
    sensor = {"width": 160, "height": 120}
    world = open_world({"path": str(writer.write_bag(tmp_path))}, sensor=sensor)
    points, colors = collect_scout_points(world)
    # One pixel covers 0.055 m at the sensor's range.
    errors_m = np.abs(points[:, None] - ROOM).min(axis=(1, 2))
    assert errors_m.max() < 0.055
    assert np.quantile(errors_m, 0.9) < 0.002
    assert np.quantile(np.abs(colors.astype(int) - compute_surface_colors(points)), 0.9) < 8
    assert world.building.warnings == ()


def test_rectified_images_are_not_undistorted_again(tmp_path):
    writer = create_writer(LAP, (40, 40, 39.5, 29.5), d=np.array([-0.3, 0.1, 0, 0, 0]))
    writer.messages = [
        (t, name.replace("_raw", "_rect"), item) for t, name, item in writer.messages
    ]
    assert_shows_room(open_world({"path": str(writer.write_bag(tmp_path))}))


def test_unknown_distortion_model_is_refused(tmp_path):
    writer = create_writer(LAP, (40, 40, 39.5, 29.5), distortion_model="Mei", d=np.array([0.9]))
    with pytest.raises(ScenarioError, match=r"'mei'.*building\.intrinsics"):
        open_world({"path": str(writer.write_bag(tmp_path))})


def test_pixels_beyond_the_turning_point_of_the_polynomial_have_no_reading():
    depth = Lens((40, 40, 39.5, 29.5), (-0.5,)).undistort_image(np.ones((60, 80)), 0)
    assert (depth[30, 40], depth[30, 70], depth[30, 75], depth[0, 0]) == (1, 1, 0, 0)


def test_only_positive_infinity_is_free_and_only_within_the_range_of_the_camera(tmp_path):
    depths_m = np.where(LAP.depths_m > 4, np.inf, LAP.depths_m)
    depths_m[:, 0], depths_m[:, -1] = -np.inf, np.nan
    writer = BagWriter(".mcap").add_robot(replace(LAP, depths_m=depths_m), depth="32FC1")
    sensor = {"width": 80, "height": 60, "range_m": 20}
    world = open_world({"path": str(writer.write_bag(tmp_path))}, sensor=sensor)
    assert_shows_room(world)
    index = np.isposinf(depths_m).sum(axis=(1, 2)).argmax()
    frame = world.recording.frames[int(index)]
    np.testing.assert_array_equal(np.isinf(frame.depth), np.isposinf(depths_m[index]))
    assert not frame.depth[[0, -1]].any()
    assert frame.range_m == pytest.approx(4, abs=0.01)
