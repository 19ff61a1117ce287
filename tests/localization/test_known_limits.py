"""Pose errors that remain; see journal/localization/bugs/pose-errors-that-remain.md."""

import math

import numpy as np
import pytest

from testbed.localization.flights import DRIFT, displace_scout, fly_scouts
from testbed.localization.planned_flights import create_world
from tilemesh.localization.localizer import Localizer


def test_slide_along_a_corridor_is_along_the_axis_that_the_scout_names(tmp_path):
    """It changes no depth image, so along that axis the radius assumes the declared odometry."""
    world, unnoticed_count = create_world(tmp_path, "straight_corridor", "duration_s=30"), 0
    for node_id in list(world.flight_plan.flights)[-4:]:
        for index in range(8):
            displace_scout(world, node_id, 20 + index / 2, offset_m=(-0.25, 0, 0))
        localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
        for index, t in enumerate(world.get_frame_times(node_id)):
            frame = localizer.correct_frame(t, world.render_frame(node_id, index))
        status = localizer.get_status()
        error_m = frame.position - world.flight_plan.flights[node_id].get_position(t)
        if status["is_verified"] and math.hypot(*error_m) > status["uncertainty_m"]:
            unnoticed_count += 1
            assert status["unconstrained_azimuth_deg"] in (179, 0, 1)
            assert math.hypot(*error_m[1:]) < status["uncertainty_m"]
    assert unnoticed_count > 0


def test_exact_poses_stay_exact_on_a_slope_with_a_coarse_sensor(tmp_path):
    sensor = "sensor.width=32", "sensor.height=24", "sensor.depth_noise=0.02"
    frames = fly_scouts(create_world(tmp_path, "slope_1_percent", *sensor, seed=33))
    assert frames.error_m.max() < 0.15


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Drift in a bent corridor is only partly corrected"
)
def test_drift_in_a_bent_corridor_is_corrected_to_20_cm(tmp_path):
    frames = fly_scouts(create_world(tmp_path, "bend_40_m", *DRIFT))
    assert np.quantile(frames.error_m, 0.9) < 0.2
