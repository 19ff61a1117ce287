"""Pose errors that remain; see journal/localization/bugs/pose-errors-that-remain.md."""

import numpy as np
import pytest

from testbed.localization.flights import DRIFT, displace_scout, fly_scouts
from testbed.localization.planned_flights import create_world


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A slide along a corridor changes no depth image"
)
def test_slide_along_a_corridor_stops_the_scout_or_is_within_its_radius(tmp_path):
    world = create_world(tmp_path, "straight_corridor", "duration_s=40")
    for node_id in list(world.flight_plan.flights)[-4:]:
        for index in range(8):
            displace_scout(world, node_id, 20 + index / 2, offset_m=(-0.25, 0, 0))
    frames = fly_scouts(world)
    assert (frames.is_lost | (frames.error_m < 2 * frames.uncertainty_m))[frames.t > 30].all()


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
