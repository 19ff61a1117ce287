"""Injects sudden pose errors into the flights of scouts that share no map."""

import copy
import math
from collections import Counter

import numpy as np

from testbed.exploration.swarm import Swarm
from testbed.localization.map_matches import displace_frame
from tilemesh.localization.gap_detector import MIN_GAP_S
from tilemesh.localization.localizer import Localizer

ERRORS = [(0.5, 5), (0.5, 0), (0, 5), (0.3, 3)]
"""Horizontal metres and degrees."""
ERROR_INTERVAL_FRAMES = 37
TIMEOUT_FRAMES = 20
MAX_ERROR_M, MAX_ERROR_DEG = 0.28, 2


def record_frames(node):
    """Return a list that receives the rows of `list_flights`."""
    flight, handle_frame = [], node.navigation.handle_sensor_frame

    def record_frame(t, frame):
        waypoint = node.drone._waypoint and node.drone._waypoint[0]
        flight.append((t, frame, node.get_position(), waypoint))
        handle_frame(t, frame)

    node.navigation.handle_sensor_frame = record_frame
    return flight


def list_flights(world, until_s):
    """Return each scout's rows of time, frame, odometry position and waypoint."""
    scout_ids = world.create_mission_plan(b"").scout_ids
    if not world.scenario.swarm.is_exploring:
        return [
            [
                (t, world.render_frame(n, index), None, None)
                for index, t in enumerate(world.get_frame_times(n, until_s))
            ]
            for n in scout_ids
        ]
    swarm = Swarm(world)
    flights = [record_frames(swarm.nodes[n]) for n in scout_ids]
    swarm.run_until(swarm.is_at_rest, until_s)
    return flights


def is_error_noticed(localizer, flight, offset_m, yaw_deg):
    """Return whether the scout ends unverified, or has corrected most of the error."""
    correction_m, correction_rad = localizer.correction_m, localizer.correction_rad
    for t, frame, position, waypoint in flight:
        displaced = displace_frame(frame, flight[0][1].position, offset_m, yaw_deg)
        position = position and tuple(position + displaced.position - frame.position)
        localizer.record_waypoint(waypoint)
        corrected = localizer.correct_frame(t, displaced, position)
        if localizer.is_lost:
            break
    error_m = math.dist(corrected.position, frame.position + correction_m)
    error_deg = abs(yaw_deg + math.degrees(localizer.correction_rad - correction_rad))
    return not localizer.is_verified or (error_m < MAX_ERROR_M and error_deg < MAX_ERROR_DEG)


def count_outcomes(plan, flight, random, errors=ERRORS, timeout_frames=TIMEOUT_FRAMES):
    """A flight ends at its first landing or false alarm."""
    odometry, counts = plan.navigation.odometry, Counter(flights=1)
    localizer = Localizer(plan.grid, plan.floor_levels_m, 1, odometry=odometry)
    gaps = np.flatnonzero(np.diff([row[0] for row in flight]) > MIN_GAP_S)
    flight = flight[: gaps[0] + 1] if len(gaps) else flight
    for index, (t, frame, position, waypoint) in enumerate(flight):
        is_due = index and index % ERROR_INTERVAL_FRAMES == 0 and localizer.is_verified
        if is_due and index + timeout_frames < len(flight):
            counts["errors of each kind"] += 1
            for distance_m, yaw_deg in errors:
                azimuth, sign = random.uniform(0, math.tau), random.choice((-1, 1))
                offset_m = distance_m * np.array([math.cos(azimuth), math.sin(azimuth), 0])
                rest = flight[index : index + timeout_frames]
                counts[f"missed {distance_m} m and {yaw_deg} degrees"] += not is_error_noticed(
                    copy.deepcopy(localizer), rest, offset_m, sign * yaw_deg
                )
        localizer.record_waypoint(waypoint)
        localizer.correct_frame(t, frame, position)
        counts["frames"] += 1
        counts["unverified frames"] += not localizer.is_verified
        if localizer.is_lost:
            counts["false alarms"] += 1
            break
    return counts
