"""Jumps of the odometry while a frame is on its way to the node."""

import math

import numpy as np
import pytest

from testbed.localization.flights import build_flight_world, displace_scout
from testbed.runtime.platforms import create_drone_platform
from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.world.motion.drone import Drone


@pytest.mark.parametrize(("jump_m", "delay_s"), [(3.0, 0.1), (1.5, 0.1), (6.0, 0.1), (3.0, 0.7)])
def test_jump_between_exposure_and_delivery_is_undone(jump_m, delay_s):
    world, node_id, offset_m = build_flight_world("duration_s=30"), 4, np.array([jump_m, 0, 0])
    times_s = world.get_frame_times(node_id)
    jump_s = times_s[40] + 0.05
    displace_scout(world, node_id, jump_s, offset_m=offset_m)
    driver = create_drone_platform(Drone(world, node_id))
    get_true_position = driver.get_position
    driver.get_position = lambda: tuple(get_true_position() + offset_m * (driver.now >= jump_s))
    platform = CorrectedPlatform(driver, world.create_mission_plan(b""), 0)
    for index, exposure_s in enumerate(times_s):
        driver.now = exposure_s + delay_s
        platform.correct_frame(driver.now, world.render_frame(node_id, index))
    assert math.dist(platform.localizer.correction_m, -offset_m) < 0.5
    assert not platform.localizer.is_lost
