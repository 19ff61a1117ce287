"""True jumps of the odometry that resemble flight."""

import math
from dataclasses import replace

import numpy as np
import pytest

from testbed.localization.flights import build_flight_world
from tilemesh.api import load_scenario
from tilemesh.localization.jump_detector import JumpDetector
from tilemesh.localization.localizer import Localizer
from tilemesh.world.world import build_world


def correct_flight(
    node_id, jump_index, jump_m, *overrides, frame_count=10, step_count=1, gap_count=0
):
    """Return `is_lost` and the last frame's error.

    The odometry jumps in `step_count` consecutive frames, after `gap_count` dropped frames.
    """
    overrides += (
        "building={floors=1, width_m=20, depth_m=20, stairwells=1}",
        *("swarm.drones=5", "swarm.replicas=3", "swarm.hotspot_drones=0"),
        *("faults=[]", "duration_s=60"),
    )
    world = build_world(load_scenario("demo", overrides))
    localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
    for index in range(jump_index - 22, jump_index + frame_count):
        if jump_index - gap_count <= index < jump_index:
            continue
        frame = world.render_frame(node_id, index)
        position = frame.position + np.array(jump_m) * np.clip(
            index - jump_index + 1, 0, step_count
        )
        t = world.get_frame_times(node_id)[index]
        corrected = localizer.correct_frame(t, replace(frame, position=position), tuple(position))
    return localizer.is_lost, math.dist(corrected.position, frame.position)


@pytest.mark.parametrize("jump_index", [28, 40, 64])
def test_jump_of_2_m_is_undone_or_stops_the_scout(jump_index):
    is_lost, error_m = correct_flight(5, jump_index, (0, 2, 0))
    assert is_lost or error_m < 0.6


@pytest.mark.parametrize(
    ("node_id", "jump_index", "jump_m"),
    [(4, 56, (0, 2, 0)), (5, 48, (3, 0, 0)), (5, 84, (0, 0, 1.5))],
)
def test_occluded_and_distant_points_do_not_refute_a_jump(node_id, jump_index, jump_m):
    _, error_m = correct_flight(node_id, jump_index, jump_m, "seed=5")
    assert error_m < 0.6


def test_ambiguous_jump_is_undone_and_stops_the_scout():
    is_lost, error_m = correct_flight(5, 64, (0, 2, 0), frame_count=2)
    assert is_lost
    assert error_m < 0.6


def test_burst_of_frames_does_not_hide_a_later_jump():
    detector = JumpDetector(1.0, lambda frame, jump: True)
    frame = build_flight_world().render_frame(4, 0)
    for index in range(61):
        t = 0.5 * (26 if 20 <= index < 26 else index) + 1e-3 * index
        position = np.array([0.5 * index, 2.0 * (index == 60), 1.0])
        jump = detector.measure_jump(t, replace(frame, position=position), tuple(position))
    assert jump == pytest.approx([0, 2, 0])


@pytest.mark.parametrize("jump_index", [24, 28, 32])
def test_jump_in_two_consecutive_frames_stops_the_scout(jump_index):
    is_lost, _ = correct_flight(4, jump_index, (0, 5, 0), step_count=2)
    assert is_lost


def test_jump_during_a_gap_in_the_frames_is_undone_or_stops_the_scout():
    is_lost, error_m = correct_flight(5, 62, (0, 2, 0), gap_count=6)
    assert is_lost or error_m < 0.6
