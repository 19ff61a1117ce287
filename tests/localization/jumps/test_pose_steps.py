"""Sudden errors that are too small for the speed limit, and sound flight that resembles them."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from testbed.localization.flights import DRIFT, build_flight_world
from testbed.localization.pose_steps import count_outcomes, list_flights
from tilemesh.localization.heading_check import HeadingCheck
from tilemesh.localization.localizer import Localizer
from tilemesh.localization.planes import PLANE_DTYPE
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import SensorFrame

NOISE = "sensor.attitude_noise_deg=0.5", "sensor.dropout=0.05", "sensor.outliers=0.005"
LATE_TURN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one turn of a planned flight is noticed after 10 s"
)
FORWARD = np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]])


@pytest.mark.parametrize("settings", [(), DRIFT, ("swarm.navigation=explore",)])
def test_every_step_of_half_a_metre_and_five_degrees_is_noticed(settings):
    world, random = build_flight_world(*NOISE, *settings, "seed=51"), np.random.default_rng(0)
    plan, counts = world.create_mission_plan(b""), Counter()
    for flight in list_flights(world, 110):
        counts.update(count_outcomes(plan, flight, random, errors=[(0.5, 5)]))
    assert counts["errors of each kind"] >= 6
    assert counts["missed 0.5 m and 5 degrees"] == counts["false alarms"] == 0
    assert counts["unverified frames"] < 0.02 * counts["frames"]


@pytest.mark.parametrize(
    ("settings", "timeout_s"),
    [
        ((), 20),
        pytest.param((), 10, marks=LATE_TURN),
        (DRIFT, 10),
        (("swarm.navigation=explore",), 10),
    ],
)
def test_every_turn_of_five_degrees_is_noticed_in_time(settings, timeout_s):
    world, random = build_flight_world(*NOISE, *settings, "seed=52"), np.random.default_rng(0)
    plan, counts = world.create_mission_plan(b""), Counter()
    for flight in list_flights(world, 110):
        counts.update(
            count_outcomes(plan, flight, random, errors=[(0, 5)], timeout_frames=2 * timeout_s)
        )
    assert counts["errors of each kind"] >= 6
    assert counts["missed 0 m and 5 degrees"] == counts["false alarms"] == 0
    assert counts["unverified frames"] < 0.02 * counts["frames"]


def list_suspicions(azimuths_deg):
    """Each frame has one wall."""
    check, wall, states = HeadingCheck(), np.zeros(1, PLANE_DTYPE), []
    for index, azimuth_rad in enumerate(np.radians(azimuths_deg)):
        wall["normal"] = np.cos(azimuth_rad), np.sin(azimuth_rad), 0
        check.check_walls(index / 2, wall, np.radians(0.5))
        states.append(check.suspected_s)
    return states


def test_turn_is_suspected_from_other_walls_and_dated_by_the_last_one_before_it():
    assert list_suspicions([10] * 6 + [105, 195, 285]) == [None] * 8 + [2.5]


def test_noisy_columns_after_a_turn_do_not_postpone_its_date():
    check, wall = HeadingCheck(), np.zeros(1, PLANE_DTYPE)
    sightings_deg = [(10, 0)] * 6 + [(12, 4)] * 20 + [(15, 0)] * 3
    for index, (azimuth_rad, sigma_rad) in enumerate(np.radians(sightings_deg)):
        wall["normal"] = np.cos(azimuth_rad), np.sin(azimuth_rad), 0
        wall["azimuth_variance"] = sigma_rad**2 / 4
        check.check_walls(index / 2, wall, np.radians(0.5))
    assert check.suspected_s == 2.5


def test_wing_at_a_small_angle_is_suspected_only_until_an_earlier_wall_is_seen_again():
    states = list_suspicions([10] * 6 + [15] * 4 + [10] * 4 + [15] * 8)
    assert states[9] is not None
    assert states[13:] == [None] * 9


def test_yaw_drift_among_noisy_walls_raises_no_suspicion():
    """Narrow columns say little for 40 s, while the yaw drifts by 2 degrees a minute."""
    random, check, wall = np.random.default_rng(0), HeadingCheck(), np.zeros(1, PLANE_DTYPE)
    for t in np.arange(0, 600, 0.5):
        sigma_rad = np.radians(4 if t % 50 > 10 else 0.2)
        azimuth_rad = np.radians(t / 30) + random.normal(0, sigma_rad)
        wall["normal"] = np.cos(azimuth_rad), np.sin(azimuth_rad), 0
        wall["azimuth_variance"] = sigma_rad**2 / 4
        check.check_walls(t, wall, np.radians(0.5))
        assert check.suspected_s is None


def test_walls_without_a_common_azimuth_raise_no_suspicion():
    assert not any(list_suspicions(np.random.default_rng(0).uniform(0, 360, 300)))
    assert not any(list_suspicions(np.arange(300) * 0.1))


def list_verified_states(odometry_xs, true_xs=None, waypoint_xs=None):
    """Fly along x. With `true_xs`, a wall at x = 9 comes into sight."""
    localizer, states = Localizer(TileGrid((0, 0, 0), (4, 1, 1)), (0,), speed_m_s=1), []
    for index, x in enumerate(odometry_xs):
        depth_m = np.inf if true_xs is None or true_xs[index] < 4 else 9 - true_xs[index]
        frame = SensorFrame(None, None, np.array([x, 2, 1.5]), FORWARD, (32, 32, 31.5, 23.5), 8)
        frame = replace(frame, depth=np.full((48, 64), depth_m, np.float32))
        localizer.record_waypoint(waypoint_xs and (waypoint_xs[index], 2, 1.5))
        localizer.correct_frame(index / 2, frame, tuple(frame.position))
        states.append(localizer.is_verified)
    return states


STEADY_XS = [0.5 * index for index in range(16)]
PAUSED_XS = [x - 0.45 * (x > 5) for x in STEADY_XS]


def test_step_against_the_command_unverifies_a_steered_scout_without_any_surface():
    assert all(list_verified_states(STEADY_XS, waypoint_xs=[12] * 16))
    assert list_verified_states(PAUSED_XS, waypoint_xs=[12] * 16) == [True] * 11 + [False] * 5


def test_pause_at_a_waypoint_is_no_jump():
    assert all(list_verified_states(PAUSED_XS, waypoint_xs=[5.05] * 12 + [12] * 4))


def test_pause_of_an_autopilot_counts_as_a_jump_unless_a_wall_shows_it():
    assert not list_verified_states(PAUSED_XS)[-1]
    assert list_verified_states(PAUSED_XS, true_xs=PAUSED_XS)[-1]
    assert not list_verified_states(PAUSED_XS, true_xs=STEADY_XS)[-1]
