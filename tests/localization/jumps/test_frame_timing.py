"""Late or repeated frames, a stopped clock and a fast flight are no jumps of the odometry."""

import math
from functools import cache

import numpy as np
import pytest

from testbed.localization.flights import build_flight_world
from testbed.runtime.platforms import create_drone_platform
from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.localization.localizer import Localizer
from tilemesh.world.motion.drone import Drone


def assert_poses_stay_exact(*overrides, get_indices=lambda index: (index, index, index)):
    """`get_indices` maps a frame's index to those of the clock, the frame and `get_position`."""
    plan = build_flight_world().create_mission_plan(b"")
    world = build_flight_world("duration_s=50", *overrides)
    for node_id in range(4, 8):
        driver = create_drone_platform(Drone(world, node_id))
        platform, times_s = CorrectedPlatform(driver, plan, 0), world.get_frame_times(node_id)
        empty_count = 0
        for clock_index, frame_index, position_index in map(get_indices, range(len(times_s))):
            driver.now, frame = times_s[position_index], world.render_frame(node_id, frame_index)
            corrected = platform.correct_frame(times_s[clock_index], frame)
            assert not platform.localizer.is_lost
            assert platform.localizer.drift_probability < 1
            if corrected.depth.any():
                assert math.dist(corrected.position, frame.position) < 0.15
            else:
                empty_count += 1
        assert empty_count <= 2


@pytest.mark.parametrize("delay_count", [2, 4, 10])
def test_late_frames_keep_their_poses(delay_count):
    def get_indices(index):
        return index, max(30, index - delay_count) if 30 < index < 60 else index, index

    assert_poses_stay_exact(get_indices=get_indices)


@pytest.mark.parametrize("is_position_frozen", [False, True])
def test_poses_stay_exact_after_a_repeated_frame(is_position_frozen):
    def get_indices(index):
        frame_index = 40 if 40 < index < 50 else index
        return index, frame_index, frame_index if is_position_frozen else index

    assert_poses_stay_exact(get_indices=get_indices)


@pytest.mark.parametrize("start_index", [0, 30])
def test_poses_stay_exact_while_the_clock_is_stopped(start_index):
    def get_indices(index):
        return max(min(index, start_index), index - 28), index, index

    assert_poses_stay_exact(get_indices=get_indices)


@pytest.mark.parametrize("speed_m_s", [1.5, 2, 3])
def test_poses_stay_exact_above_the_planned_speed(speed_m_s):
    assert_poses_stay_exact(f"swarm.speed_m_s={speed_m_s}")


@pytest.mark.parametrize("node_id", range(4, 8))
def test_stalls_of_the_host_give_no_correction(node_id):
    """A stall between the reads of the devices and of the clock pairs a pose with a later time."""
    world = build_flight_world("duration_s=90", "seed=7")
    times_s, flight = world.get_frame_times(node_id), world.flight_plan.flights[node_id]
    render_frame = cache(world.render_frame)
    for random in map(np.random.default_rng, range(10 * node_id, 10 * node_id + 10)):
        localizer = Localizer(world.grid, world.building.floor_levels_m, 1, odometry="exact")
        now, tracked_s, last_index = times_s[0], -math.inf, -1
        while now < times_s[0] + 40:
            stalls_s = random.uniform(0.2, random.choice([1.5, 10], 2)) * (random.random(2) < 0.02)
            read_s = now + 0.1 + stalls_s[0]
            now, position = read_s + stalls_s[1], tuple(flight.get_position(read_s))
            if (index := np.searchsorted(times_s, read_s) - 1) > last_index:
                last_index = index
                localizer.correct_frame(now, render_frame(node_id, index), position)
            if now >= tracked_s + 0.3:
                tracked_s = now
                localizer.track_position(now, position)
            assert not localizer.correction_m.any()
            assert not localizer.is_lost
