"""A slide of the odometry that brings a wall nearer, so that no new image sees through a point."""

from dataclasses import replace

import numpy as np
import pytest

from tilemesh.localization.motion_check import MotionCheck
from tilemesh.model.kernel import ignore_operations
from tilemesh.protocol.hardware import SensorFrame


@pytest.mark.parametrize("step_m", [-0.2, 0, 0.2])
def test_slide_across_a_wall_is_noticed_in_both_directions(step_m):
    depth, rotation = (
        np.full((48, 64), 3, np.float32),
        np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]]),
    )
    frame = SensorFrame(depth, None, np.zeros(3), rotation, (32, 32, 31.5, 23.5), 6)
    check, results = MotionCheck(ignore_operations), []
    check.noise = 0.025, 0.01
    for index in range(16):
        position = np.array([step_m * max(0, index - 10), 0.01 * index, 1.5])
        results.append(check.check_frame(index / 2, replace(frame, position=position), None))
    assert any(trusted_s is not None for trusted_s in results) == (step_m != 0)
