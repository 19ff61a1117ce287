"""A driver's thermal images and detections, as they reach a node."""

import math
from dataclasses import replace

import numpy as np
import pytest

from testbed.findings import render_room
from testbed.nodes.swarm import build_small_world
from tilemesh.hardware import Detection
from tilemesh.runtime.driver_readings import ReadingFilter

FRAME = render_room([], 0.0)
BOX = 0.2, 0.1, 0.5, 0.9


@pytest.fixture(scope="module")
def plan():
    return build_small_world().create_mission_plan(bytes(32))


def filter_fields(plan, **fields):
    readings = ReadingFilter(plan, 6.0)
    return readings.filter_frame(replace(FRAME, **fields)), readings.invalid_count


def test_thermal_image_of_any_type_becomes_degrees_with_gaps(plan):
    frame, invalid_count = filter_fields(plan, thermal=[[20, 30.5], [math.inf, math.nan]])
    assert (frame.thermal.dtype, invalid_count) == (np.float32, 0)
    assert np.array_equal(frame.thermal, [[20, 30.5], [math.nan, math.nan]], equal_nan=True)


@pytest.mark.parametrize("image", [FRAME.thermal + 273.15, np.zeros((4, 4, 3)), np.zeros((0, 4))])
def test_image_that_is_no_grid_of_degrees_celsius_is_dropped(plan, image):
    frame, invalid_count = filter_fields(plan, thermal=image)
    assert (frame.thermal, invalid_count) == (None, 1)
    assert np.array_equal(frame.depth, FRAME.depth)


@pytest.mark.parametrize(
    ("detections", "expected", "expected_count"),
    [
        ([], (), 0),
        ([((-0.1, 0.1, 0.5, 1.2), 1)], (Detection((0, 0.1, 0.5, 1), 1),), 0),
        ([(BOX, 0.7), (BOX, 70), (BOX, math.nan)], (Detection(BOX, 0.7),), 2),
        ([((12, 5, 30, 40), 0.9), ((0.2, math.nan, 0.5, 0.9), 0.9)], None, 2),
    ],
    ids=["nobody", "past the edge", "bad confidence", "pixels"],
)
def test_invalid_detections_are_counted_and_search_nothing(
    plan, detections, expected, expected_count
):
    frame, invalid_count = filter_fields(plan, detections=detections)
    assert (frame.detections, invalid_count) == (expected, expected_count)
