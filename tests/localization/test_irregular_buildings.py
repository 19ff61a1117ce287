"""A bend or a slope must not pass for drift."""

import numpy as np
import pytest

from testbed.localization.buildings import BUILDINGS, HELD_OUT_BUILDINGS
from testbed.localization.flights import DRIFT, fly_scouts
from testbed.localization.planned_flights import create_world
from testbed.pose_errors import measure_coverage
from tilemesh.localization.consistency import POINT_DTYPE
from tilemesh.localization.relocalization import search_pose
from tilemesh.localization.scan_matching import Reference
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.uncertainty import find_unconstrained_axis


def explore_building(directory, name, *overrides):
    settings = "swarm.navigation=explore", "duration_s=100", "drain_s=20", *overrides
    simulate(create_world(directory, name, *settings), directory / "run")
    return measure_coverage(directory / "run")


@pytest.mark.parametrize("name", BUILDINGS | HELD_OUT_BUILDINGS)
def test_exact_poses_stay_exact(tmp_path, name):
    frames = fly_scouts(create_world(tmp_path, name, "duration_s=100"))
    assert np.quantile(frames.error_m, 0.9) < np.quantile(frames.raw_error_m, 0.9) + 0.01
    assert not frames.is_lost.any()


@pytest.mark.parametrize(
    "name", ["bend_40_m", "bend_150_m", "slope_1_percent", "s_bend", "helix", "tightly_bent_hall"]
)
def test_correction_of_drift_beats_none_and_the_uncertainty_covers_the_rest(tmp_path, name):
    worlds = [create_world(tmp_path, name, *DRIFT, seed=seed) for seed in (21, 22)]
    frames = np.concatenate([fly_scouts(world) for world in worlds])
    assert np.quantile(frames["error_m"], 0.9) < np.quantile(frames["raw_error_m"], 0.9)
    # A tile shows the largest radius of its writers, which covers more than each one's does.
    assert np.mean(frames["error_m"] <= frames["uncertainty_m"].clip(BASE_UNCERTAINTY_M)) > 0.8


@pytest.mark.parametrize(
    ("name", "seed", "overrides"),
    [
        ("wavy_hall", 2, ["sensor.attitude_noise_deg=0"]),
        ("helix", 2, ["sensor.width=32", "sensor.height=24", "sensor.depth_noise=0.02"]),
    ],
)
def test_wavy_wall_is_no_yaw_rate_and_a_slope_is_no_drift(tmp_path, name, seed, overrides):
    frames = fly_scouts(create_world(tmp_path, name, *overrides, seed=seed))
    assert frames.error_m.max() < 0.15


def test_lost_scout_is_not_shifted_along_a_corridor():
    grid, points = TileGrid((0, 0, 0), (1, 1, 1)), np.zeros(80, POINT_DTYPE)
    points["direction"], points["is_structure"] = 2, True
    points["position"][:, 0] = np.tile(np.arange(40) / 10, 2)
    points["position"][40:] += (2.5, 0.6, 0)
    points["normal"], points["seen_s"][40:] = (0, 127, 0), np.arange(40)
    assert search_pose(Reference(grid, {}, points[:40]), points[40:]) is None


def test_tablet_shows_no_uncertainty_after_a_mission_without_drift(tmp_path):
    shown_m, _ = explore_building(tmp_path, "helix")
    assert max(shown_m) == BASE_UNCERTAINTY_M


def test_uncertainty_on_the_tablet_covers_the_error_in_a_bend(tmp_path):
    shown_m, is_covered = explore_building(tmp_path, "bend_40_m", *DRIFT)
    assert np.concatenate(is_covered).mean() > 0.9
    assert np.median(shown_m) < 0.8


def test_tablet_names_the_axis_that_no_wall_of_a_corridor_faces(tmp_path):
    simulate(create_world(tmp_path, "straight_corridor", "duration_s=30"), tmp_path / "run")
    tablet_map = TabletMap(find_tablet_directory(tmp_path / "run"))
    grid, snapshot = tablet_map.grid, tablet_map.archive.read_snapshot()
    axes = {}
    for tile in snapshot.views:
        if tablet_map.get_geometry(snapshot.views[tile]).evidence_m2 > 10:
            axis = find_unconstrained_axis(grid, snapshot, tile, tablet_map.get_geometry)
            axes.setdefault(grid.get_tile_index(tile)[0], set()).add(axis)
    assert axes[min(axes)] == {None}
    assert axes[4] == axes[5] == {"x"}
