"""Inputs with z up that must be read upright or refused, and never with y up."""

from contextlib import suppress

import numpy as np
from scipy.spatial.transform import Rotation

from testbed.world.axes import TIMES_S, assert_has_heights
from testbed.world.recording.captures import OPTICAL_AXES, open_world, render_capture, write_tum
from tilemesh.scenario.errors import ScenarioError


def test_climbing_downward_camera_is_upright_or_refused(tmp_path):
    t = TIMES_S
    positions = np.add((4, 3, 0.8), np.outer(t, (0, 0, 0.08)))
    angles_deg = np.column_stack([90 + 4 * np.sin(1.3 * t), 70 + 15 * np.sin(t)])
    bodies = Rotation.from_euler("ZY", angles_deg, degrees=True)
    capture = render_capture(positions, bodies * OPTICAL_AXES)
    with suppress(ScenarioError):
        assert_has_heights(open_world(write_tum(tmp_path, capture)), capture)
