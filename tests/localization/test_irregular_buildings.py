"""A bend or a slope must not pass for drift."""

import numpy as np
import pytest

from tests.localization.buildings import BUILDINGS, HELD_OUT_BUILDINGS, write_scenario
from tests.localization.flights import DRIFT, fly_scouts
from tilemesh.nodes.feed_messages import BASE_UNCERTAINTY_M
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


def fly_building(directory, name, *overrides, seed=21):
    return fly_scouts(build_world(load_scenario(write_scenario(directory, name), overrides, seed)))


@pytest.mark.parametrize("name", BUILDINGS | HELD_OUT_BUILDINGS)
def test_exact_poses_stay_exact(tmp_path, name):
    frames = fly_building(tmp_path, name, "duration_s=100")
    assert np.quantile(frames.error_m, 0.9) < np.quantile(frames.raw_error_m, 0.9) + 0.01
    assert not frames.is_lost.any()


@pytest.mark.parametrize(
    "name", ["bend_40_m", "bend_150_m", "slope_1_percent", "s_bend", "helix", "tightly_bent_hall"]
)
def test_correction_of_drift_beats_none_and_the_uncertainty_covers_the_rest(tmp_path, name):
    frames = np.concatenate([fly_building(tmp_path, name, *DRIFT, seed=s) for s in (21, 22)])
    assert np.quantile(frames["error_m"], 0.9) < np.quantile(frames["raw_error_m"], 0.9)
    # A tile shows the largest radius of its writers, which covers more than each one's does.
    assert np.mean(frames["error_m"] <= frames["uncertainty_m"].clip(BASE_UNCERTAINTY_M)) > 0.8
