"""Scouts on their planned flights, each without any view of the shared map."""

import math
from dataclasses import replace

import numpy as np
import pytest

from testbed.localization.flights import DRIFT, build_flight_world, displace_scout, fly_scouts
from testbed.runtime.platforms import create_drone_platform
from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.localization.localizer import Localizer
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M
from tilemesh.world.motion.drone import Drone

SCOUT_IDS = range(4, 8)


@pytest.mark.parametrize("seed", [1, 2])
def test_drift_is_corrected_and_the_uncertainty_covers_the_rest(seed):
    frames = fly_scouts(build_flight_world(*DRIFT, f"seed={seed}", "sensor.attitude_noise_deg=0.5"))
    assert np.quantile(frames.error_m, 0.9) < 0.2 < 0.35 < np.quantile(frames.raw_error_m, 0.9)
    assert np.mean(frames.error_m <= frames.uncertainty_m.clip(BASE_UNCERTAINTY_M)) > 0.85
    assert np.median(frames.uncertainty_m) < 0.3
    assert not frames.is_lost.any()


@pytest.mark.parametrize("noise_m", [0, 0.02, 0.05])
def test_pose_noise_is_not_taken_for_drift(noise_m):
    frames = fly_scouts(build_flight_world(f"sensor.pose_noise_m={noise_m}"))
    assert frames.error_m.mean() < frames.raw_error_m.mean() + 0.01
    late_frames = frames[frames.t > 120]
    assert (late_frames.error_m == late_frames.raw_error_m).mean() > 0.7
    assert not frames.is_lost.any()


def test_sensor_that_sees_no_planes_reports_a_growing_uncertainty():
    frames = fly_scouts(build_flight_world(*DRIFT, "sensor.dropout=0.9"))
    assert np.mean(frames.error_m <= frames.uncertainty_m.clip(BASE_UNCERTAINTY_M)) > 0.9


def test_jump_of_the_odometry_is_undone():
    world = build_flight_world("duration_s=90")
    for node_id, offset_m in zip(SCOUT_IDS, [(1, 1, 0), (-1.5, 0.7, 0)] * 2, strict=True):
        displace_scout(world, node_id, 50, offset_m=offset_m)
    frames = fly_scouts(world)
    assert np.quantile(frames.error_m, 0.9) < 0.3 < 1.4 < np.quantile(frames.raw_error_m, 0.9)


@pytest.mark.parametrize("duration_s", [0.5, 3])
def test_jump_that_returns_leaves_no_error(duration_s):
    world = build_flight_world("duration_s=70")
    for node_id in SCOUT_IDS:
        displace_scout(world, node_id, 50, 50 + duration_s, offset_m=(4, -3, 0))
    frames = fly_scouts(world)
    assert frames.error_m[frames.t > 60].max() < 0.4


def test_arbitrary_depth_images_leave_the_pose_finite():
    world, random = build_flight_world(*DRIFT), np.random.default_rng(0)
    localizer = Localizer(world.grid, world.building.floor_levels_m)
    for index, t in enumerate(world.get_frame_times(4)):
        frame = world.render_frame(4, index)
        if index % 3 == 0:
            values = random.choice([0, np.inf, np.nan, -1, 1e-6, 3, 1e6], random.integers(1, 3))
            depth = random.choice(values, random.integers(1, 70, 2)).astype(np.float32)
            frame = replace(frame, depth=depth)
        assert np.isfinite(localizer.correct_frame(t, frame).position).all()
        assert math.isfinite(localizer.uncertainty_m)


def test_drone_holds_its_true_position_while_its_odometry_drifts():
    world = build_flight_world("sensor.pose_drift_m=0.04", "swarm.navigation=explore")
    plan, drone = world.create_mission_plan(b""), Drone(world, 4)
    driver = create_drone_platform(drone)
    platform, waypoint = CorrectedPlatform(driver, plan, 0), (11.0, 3.5, 1.6)
    platform.set_waypoint(waypoint, -2.4)  # Into the corner of the stairwell and the outer wall.
    while (t := drone.next_frame_s) < 149:
        driver.now = t
        platform.correct_frame(t, drone.pop_frame(t))
        driver.flight_command()
    assert math.dist(drone.motion.get_position(driver.now), waypoint) < 0.25
    assert math.dist(platform.get_position(), waypoint) < 0.15
    assert math.dist(driver.get_position(), waypoint) > 0.5


@pytest.mark.parametrize(("yaw_deg", "slide_m_s"), [(20, 0), (-60, 0), (0, 0.4)])
def test_scout_with_a_wrong_pose_is_lost_within_five_seconds(yaw_deg, slide_m_s):
    """The slide is slower than the speed limit, so only the depth images show it."""
    world = build_flight_world("duration_s=50", "sensor.attitude_noise_deg=0.5")
    for node_id in SCOUT_IDS:
        displace_scout(world, node_id, 40, yaw_rad=math.radians(yaw_deg))
        for step in range(10 if slide_m_s else 0):
            displace_scout(world, node_id, 39.5 + step / 2, offset_m=(slide_m_s / 2, 0, 0))
    frames = fly_scouts(world)
    for node_id in SCOUT_IDS:
        assert 40 <= frames.t[(frames.node_id == node_id) & frames.is_lost].min() < 45


def test_most_turns_of_eight_degrees_stop_a_scout_within_five_seconds():
    stopped_count = 0
    for start_s, yaw_deg in [(30, 8), (40, -8), (50, 8), (60, -8)]:
        world = build_flight_world(f"duration_s={start_s + 6}", "sensor.attitude_noise_deg=0.5")
        for node_id in SCOUT_IDS:
            displace_scout(world, node_id, start_s, yaw_rad=math.radians(yaw_deg))
        frames = fly_scouts(world)
        stopped_count += len(set(frames.node_id[frames.is_lost & (frames.t < start_s + 5)]))
        assert not frames.is_lost[frames.t < start_s].any()
    assert stopped_count >= 12


@pytest.mark.parametrize("yaw_deg", [25, -60])
def test_scout_turned_beyond_the_search_range_stays_lost(yaw_deg):
    world = build_flight_world("sensor.attitude_noise_deg=0.5")
    for node_id in SCOUT_IDS:
        displace_scout(world, node_id, 40, yaw_rad=math.radians(yaw_deg))
    frames = fly_scouts(world)
    assert frames.t.max() > 140
    assert frames.is_lost[frames.t > 45].all()
