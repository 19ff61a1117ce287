"""Worlds with a full-size sensor, and scouts whose odometry jumps."""

import math

import numpy as np

from testbed.nodes.swarm import build_small_world
from tilemesh.localization.localizer import Localizer
from tilemesh.world.sensor.odometry import apply_pose_error

FULL_SENSOR = ("sensor.width=64", "sensor.height=48")
LARGE_FLOORS = ("building.width_m=24", "building.depth_m=24")
DRIFT = ("sensor.pose_drift_m=0.02", "sensor.yaw_drift_deg_min=1")


def build_flight_world(*overrides):
    return build_small_world(*FULL_SENSOR, *LARGE_FLOORS, "duration_s=150", *overrides)


def fly_scouts(world):
    """Return a record for each frame of the last four scouts, which share no map."""
    rows = []
    for node_id in list(world.flight_plan.flights)[-4:]:
        localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
        for index, t in enumerate(world.get_frame_times(node_id)):
            frame = world.render_frame(node_id, index)
            truth = world.flight_plan.flights[node_id].get_position(t)
            errors_m = [
                math.dist(f.position, truth) for f in (frame, localizer.correct_frame(t, frame))
            ]
            rows.append((node_id, t, *errors_m, localizer.uncertainty_m, localizer.is_lost))
    return np.rec.fromrecords(rows, names="node_id,t,raw_error_m,error_m,uncertainty_m,is_lost")


def displace_scout(world, node_id, start_s, end_s=float("inf"), offset_m=0, yaw_rad=0):
    """Move and turn the poses of a scout's frames from `start_s` to `end_s`."""
    render_frame_at = world.render_frame_at

    def render_displaced_frame(frame_node_id, index, t, pose, noisy=True):
        frame = render_frame_at(frame_node_id, index, t, pose, noisy)
        if not (noisy and frame_node_id == node_id and start_s <= t < end_s):
            return frame
        return apply_pose_error(frame, offset_m, yaw_rad)

    world.render_frame_at = render_displaced_frame
