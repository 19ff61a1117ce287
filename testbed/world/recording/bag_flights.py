"""Writes flights with transform trees into ROS bags."""

import numpy as np
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import OPTICAL_AXES, open_world, render_capture

IDENTITY = Rotation.identity()


def create_flight(mount):
    """Return the capture and the body's rotations. The body weaves along x, near one heading."""
    t = np.arange(40) / 2
    positions = np.column_stack([1.5 + 0.25 * t, 3 + np.sin(t / 3), 1.5 + 0.2 * np.sin(t / 2)])
    bodies = Rotation.from_euler("z", 0.3 * np.sin(t / 2)[:, None])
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


def add_body(writer, capture, bodies, mount, world_frame="odom", namespace=""):
    camera_pose = (0, 0, 0), mount * OPTICAL_AXES
    writer.add_transform(f"{namespace}/tf_static", 0, "base_link", "camera", *camera_pose)
    for time_s, *pose in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_transform(f"{namespace}/tf", time_s, world_frame, "base_link", *pose)
    return writer
