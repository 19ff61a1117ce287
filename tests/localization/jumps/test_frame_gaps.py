"""Jumps of the odometry while no new frames arrive, and gaps without a jump."""

import math
from dataclasses import replace

import numpy as np
import pytest

from testbed.localization.flights import build_flight_world
from tilemesh.localization.localizer import Localizer


@pytest.fixture(scope="module")
def world():
    return build_flight_world("duration_s=55", "seed=7", "sensor.outliers=0.005")


def list_outcomes(world, jump_m, gap_count, *, tracks_position=False, repeats_frame=False):
    """Fly 16 gaps of `gap_count` frames, in each of which the odometry jumps by `jump_m`.

    A "wrong" pose is verified in any frame after the gap, so the scout would write from it.
    """
    outcomes = []
    for node_id in range(4, 8):
        times_s = world.get_frame_times(node_id)
        frames = [world.render_frame(node_id, index) for index in range(len(times_s))]
        for end_index in range(35, 81, 15):
            localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
            was_wrong = False
            for index in range(end_index - 30, end_index + 20):
                position = frames[index].position + np.multiply(jump_m, index >= end_index - 2)
                if not end_index - gap_count <= index < end_index:
                    frame = replace(frames[index], position=position)
                elif not repeats_frame:
                    if tracks_position:
                        localizer.track_position(times_s[index], tuple(position))
                    continue
                corrected = localizer.correct_frame(times_s[index], frame, tuple(frame.position))
                is_right = math.dist(corrected.position, frames[index].position) < 0.6
                was_wrong |= index >= end_index and localizer.is_verified and not is_right
            if was_wrong:
                outcomes.append("wrong")
            elif is_right and not localizer.is_lost:
                outcomes.append("right")
            else:
                outcomes.append(localizer.pose_state.name.lower())
    return outcomes


@pytest.mark.parametrize("repeats_frame", [False, True])
def test_no_jump_in_a_gap_of_3_s_is_trusted(world, repeats_frame):
    wrong_count = sum(
        list_outcomes(world, jump_m, 6, repeats_frame=repeats_frame).count("wrong")
        for jump_m in [(0, 2, 0), (-2, 0, 0), (0, 0, 1)]
    )
    assert wrong_count == 0


@pytest.mark.parametrize("jump_m", [(0, 2, 0), (-5, 0, 0)])
def test_current_position_shows_every_jump_in_a_gap_of_6_s(world, jump_m):
    outcomes = list_outcomes(world, jump_m, 12, tracks_position=True)
    assert "wrong" not in outcomes
    assert outcomes.count("right") >= 12


@pytest.mark.parametrize("gap_count", [1, 6, 12])
def test_gap_without_a_jump_leaves_the_pose_right(world, gap_count):
    assert set(list_outcomes(world, (0, 0, 0), gap_count, tracks_position=True)) == {"right"}


@pytest.mark.parametrize(("jump_m", "gap_count"), [((0, 2, 0), 12), ((-0.8, 0, 0), 20)])
def test_jump_in_a_long_gap_without_positions_is_noticed(world, jump_m, gap_count):
    assert "wrong" not in list_outcomes(world, jump_m, gap_count)


def test_gap_without_positions_or_a_jump_makes_no_scout_lost(world):
    assert set(list_outcomes(world, (0, 0, 0), 12)) == {"right"}
