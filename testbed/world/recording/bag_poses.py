"""Writes the poses of a tracked body into ROS bags."""

import re
import tomllib

import numpy as np
from scipy.spatial.transform import Rotation

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    OPTICAL_AXES,
    render_capture,
    render_lap,
)

LAP = render_lap()
START_S = LAP.times_s[0]


def compute_body_poses(times_s):
    """The body turns at a varying rate, and sways about both horizontal axes."""
    angles = times_s * np.pi / 6
    offsets = np.column_stack([1.6 * np.cos(angles), np.sin(angles), 0.2 * np.sin(3 * angles)])
    turns = [2 * angles + 0.4 * np.sin(times_s), 0.2 * np.sin(1.3 * times_s), 0.2 * np.cos(times_s)]
    return offsets + np.array([4, 3, 1.5]), Rotation.from_euler("ZYX", np.transpose(turns))


def render_flight(mount):
    positions, rotations = compute_body_poses(np.arange(60) / 5)
    rotation = Rotation.from_euler("xyz", mount[3:], degrees=True) * OPTICAL_AXES
    return render_capture(positions + rotations.apply(mount[:3]), rotations * rotation)


def write_flight(directory, mount, poses="/tf", has_static=False, lag_s=0.0, noise=0.0):
    """Return the building keys. The images' timestamps, not their log times, are `lag_s` late."""
    capture, writer = render_flight(mount), BagWriter(".mcap")
    capture.depths_m *= np.random.default_rng(1).normal(1, noise, capture.depths_m.shape)
    writer.add_images("/depth", "camera", capture.times_s + lag_s, capture.depths_m, "16UC1")
    writer.messages = [(time_s - lag_s, *rest) for time_s, *rest in writer.messages]
    if has_static:
        rotation = Rotation.from_euler("xyz", mount[3:], degrees=True) * OPTICAL_AXES
        writer.add_transform("/tf_static", START_S, "base_link", "camera", mount[:3], rotation)
    times_s = np.arange(-1, 13, 0.05)
    for time_s, *pose in zip(START_S + times_s, *compute_body_poses(times_s), strict=True):
        if poses == "/tf":
            writer.add_transform("/tf", time_s, "odom", "base_link", *pose)
        else:
            writer.add_pose(poses, time_s, "base_link", *pose)
    return {"path": str(writer.write_bag(directory))}


def read_inferred_keys(world):
    settings = re.findall(r"building\.(\w+ = .*): assuming", "\n".join(world.building.notes))
    return tomllib.loads("\n".join(settings))
