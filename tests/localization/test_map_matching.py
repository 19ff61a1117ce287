"""A pose is verified only by a unique match with the map, which later frames confirm."""

import math

import pytest

from testbed.localization.flights import DRIFT, build_flight_world
from testbed.localization.map_matches import MappedWorld, displace_frame
from testbed.localization.planned_flights import create_world
from testbed.nodes.swarm import build_small_world
from tilemesh.localization.localizer import Localizer

NOISE = "sensor.attitude_noise_deg=0.5", "sensor.outliers=0.005"


@pytest.fixture(scope="module")
def mapped():
    return MappedWorld(build_flight_world(*NOISE, "seed=41"), 60)


def list_outcomes(mapped, start, *error, timeout_s=30):
    return [mapped.fly_scout(n, start, 40, *error, timeout_s=timeout_s) for n in mapped.scout_ids]


def count_verified(outcomes):
    """Every verified pose must be right."""
    verified = [outcome for outcome in outcomes if outcome.delay_s < math.inf]
    assert all(outcome.error_m < 0.3 and outcome.error_deg < 2.5 for outcome in verified)
    return len(verified)


def test_sound_restarted_scouts_are_verified_and_keep_their_samples(mapped):
    outcomes = list_outcomes(mapped, "restart")
    assert count_verified(outcomes) == len(outcomes)
    assert not any(outcome.is_shifted for outcome in outcomes)


@pytest.mark.parametrize(
    ("offset_m", "yaw_deg"), [((0.4, 0.3, 0), 5), ((0, -0.5, 0), -5), ((0, 0, 0), 3)]
)
def test_placement_error_is_corrected_before_the_pose_is_verified(mapped, offset_m, yaw_deg):
    outcomes = list_outcomes(mapped, "unsurveyed", offset_m, yaw_deg)
    assert count_verified(outcomes) >= 3
    assert all(outcome.is_shifted for outcome in outcomes if outcome.delay_s < math.inf)


def test_placed_pose_that_fits_the_map_needs_later_frames_too(mapped, monkeypatch):
    """A few frames can fit a placement that is off by 5 degrees, and a later sortie expects one."""
    outcomes = list_outcomes(mapped, "placed")
    assert count_verified(outcomes) >= 3
    assert not any(outcome.is_shifted for outcome in outcomes)
    monkeypatch.setattr("tilemesh.localization.relocalization.confirm_pose", lambda *_: False)
    assert count_verified(list_outcomes(mapped, "placed", timeout_s=10)) == 0


def test_error_that_only_the_map_shows_counts_for_all_earlier_writes(mapped):
    """The odometry is off from the first frame on, and the scout reads no view for 20 s."""
    world, displacements = mapped.world, []
    for node_id in mapped.scout_ids:
        localizer = Localizer(world.grid, world.building.floor_levels_m, 1, odometry="exact")
        for index, t in enumerate(world.get_frame_times(node_id, 70)):
            frame = displace_frame(mapped.render_frame(node_id, index), 0, (0.8, 0.8, 0), 0)
            localizer.correct_frame(t, frame)
            tiles = localizer.list_match_tiles(t) or [world.grid.find_nearest_tile(frame.position)]
            for tile in tiles if t > 20 else ():
                localizer.record_view(t, tile, mapped.get_view(tile))
            if localizer.displacement:
                displacements.append(localizer.displacement)
                break
    assert displacements
    assert all(displacement.start_s <= 0 for displacement in displacements)


@pytest.mark.parametrize("start", ["restart", "surveyed"])
@pytest.mark.parametrize(
    ("offset_m", "yaw_deg"), [((-2, 1.5, 0), 0), ((0, 0, 1), 0), ((1, 0, 0), 15)]
)
def test_error_within_the_search_range_is_found(mapped, start, offset_m, yaw_deg):
    assert count_verified(list_outcomes(mapped, start, offset_m, yaw_deg)) >= 2


@pytest.mark.parametrize("start", ["restart", "surveyed"])
@pytest.mark.parametrize(("offset_m", "yaw_deg"), [((0, 7.5, 0), 0), ((0, 0, 0), 90)])
def test_error_beyond_the_search_range_gives_no_wrong_pose(mapped, start, offset_m, yaw_deg):
    count_verified(list_outcomes(mapped, start, offset_m, yaw_deg, timeout_s=20))


@pytest.mark.parametrize("rise_m", [-3, 3])
def test_scout_that_is_one_floor_off_is_not_verified(mapped, rise_m):
    assert count_verified(list_outcomes(mapped, "restart", (0, 0, rise_m), timeout_s=20)) == 0


def test_floors_that_look_the_same_verify_no_restarted_scout(mapped, monkeypatch):
    """Every floor gets the views of the scout's own, so that nothing tells them apart."""
    node_id, grid, get_view = mapped.scout_ids[0], mapped.world.grid, mapped.get_view
    assert mapped.fly_scout(node_id, "restart", 40, timeout_s=20).delay_s < math.inf
    layer = int(mapped.world.flight_plan.flights[node_id].get_position(40)[2] // 3)

    def get_repeated_view(tile):
        return get_view(grid.get_tile_id(*grid.get_tile_index(tile)[:2], layer))

    monkeypatch.setattr(mapped, "get_view", get_repeated_view)
    assert mapped.fly_scout(node_id, "restart", 40, timeout_s=20).delay_s == math.inf


def test_map_from_drifting_odometry_verifies_restarted_scouts():
    mapped = MappedWorld(build_flight_world(*NOISE, *DRIFT, "seed=42"), 60)
    assert count_verified(list_outcomes(mapped, "restart")) >= 3


def test_parallel_walls_verify_no_pose(tmp_path):
    mapped = MappedWorld(create_world(tmp_path, "straight_corridor", "duration_s=40"), 40)
    node_id = mapped.scout_ids[-4]
    for offset_m in [(0, 0, 0), (1.5, 0, 0)]:
        assert mapped.fly_scout(node_id, "restart", 20, offset_m, timeout_s=10).delay_s == math.inf


def test_sensor_of_8_x_8_pixels_verifies_right_poses_only():
    mapped = MappedWorld(
        build_small_world("sensor.width=8", "sensor.height=8", "duration_s=80"), 40
    )
    assert count_verified(list_outcomes(mapped, "restart")) >= 3
    count_verified(list_outcomes(mapped, "restart", (1.2, 0, 0)))
