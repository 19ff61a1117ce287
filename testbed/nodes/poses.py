"""Queries of the pose state and the writes of a scout, and errors of its odometry."""

import math

from testbed.viewer.freshness import read_status

DISPLACEABLE_ODOMETRY = "sensor.pose_drift_m=1e-9", "sensor.odometry=exact"


def get_pose_status(swarm, node_id):
    return swarm.get_node(node_id).get_status()["pose"]


def list_write_times(swarm, node_id):
    name, records = swarm.plan.get_node_name(node_id), swarm.read_history("submit")
    return [r["t"] for r in records if r["node"] == name and r["sample_count"]]


def list_unverified_scouts(swarm):
    """Return the ids of the scouts that the tablet shows as not mapping."""
    names = {drone["name"] for drone in read_status(swarm)["drones"] if not drone["is_verified"]}
    return [scout for scout in swarm.scout_ids if swarm.plan.get_node_name(scout) in names]


def displace_odometry(swarm, node_id, frame_count, offset_m, yaw_deg=0):
    """Move and turn a drone's odometry after `frame_count` frames, for its flight commands too.

    The swarm needs `DISPLACEABLE_ODOMETRY`, and must not have run yet.
    """
    create_odometry = swarm.world.create_odometry

    def create_displaced_odometry(odometry_node_id):
        odometry = create_odometry(odometry_node_id)
        advance_to = odometry.advance_to

        def add_error():
            if odometry_node_id == node_id and odometry.step_count == frame_count:
                odometry.position_error_m = odometry.position_error_m + offset_m
                odometry.yaw_error_rad += math.radians(yaw_deg)

        def advance_with_error(position):
            advance_to(position)
            add_error()

        odometry.advance_to = advance_with_error
        add_error()
        return odometry

    swarm.world.create_odometry = create_displaced_odometry
    swarm.restart_node(node_id)


def measure_pose_error(swarm, node_id):
    platform = swarm.get_node(node_id)._context.platform
    driver = platform._platform
    true_position = driver.flight.drone.motion.get_position(driver.now)
    return math.dist(platform.get_position(), true_position)
