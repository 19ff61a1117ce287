"""One room gives the same map under any camera mount, world axes and shape of the tf tree."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from tests.world.recording.bag_writer import BagWriter
from tests.world.recording.captures import OPTICAL_AXES, open_world, render_capture

IDENTITY = Rotation.identity()


def create_flight(mount, yaw_rad=0.0):
    """Return the capture and the body's rotations. The body weaves along x, near one heading."""
    t = np.arange(40) / 2
    positions = np.column_stack([1.5 + 0.25 * t, 3 + np.sin(t / 3), 1.5 + 0.2 * np.sin(t / 2)])
    bodies = Rotation.from_euler("z", (yaw_rad + 0.3 * np.sin(t / 2))[:, None])
    return render_capture(positions, bodies * mount * OPTICAL_AXES), bodies


def create_writer(capture):
    writer = BagWriter(".mcap")
    writer.add_images("/depth", "camera", capture.times_s, capture.depths_m, "16UC1")
    return writer


def assert_has_poses(directory, writer, capture, **keys):
    world = open_world({"path": str(writer.write_bag(directory)), **keys})
    frames = world.recording.frames
    np.testing.assert_allclose(frames.positions, capture.positions, atol=1e-3)
    np.testing.assert_allclose(frames.rotations, capture.rotations.as_matrix(), atol=1e-3)
    return world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the image rows decide the up axis")
def test_portrait_camera_keeps_the_declared_up_axis(tmp_path):
    mount = Rotation.from_euler("x", 90, degrees=True)
    capture, bodies = create_flight(mount)
    writer = create_writer(capture)
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), mount * OPTICAL_AXES)
    for time_s, *pose in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_transform("/tf", time_s, "odom", "base_link", *pose)
    assert_has_poses(tmp_path, writer, capture)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only ancestors are searched")
def test_odometry_of_a_sibling_frame_uses_the_static_transforms(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    writer = create_writer(capture)
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), OPTICAL_AXES)
    writer.add_transform("/tf_static", 0, "base_link", "lidar", (0, 0, 0.5), IDENTITY)
    for time_s, position, body in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/odom", time_s, "lidar", np.add(position, (0, 0, 0.5)), body)
    assert_has_poses(tmp_path, writer, capture)
