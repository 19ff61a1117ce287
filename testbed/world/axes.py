"""Axis conventions, and checks of the heights of a loaded site."""

import numpy as np
from scipy.spatial.transform import Rotation

TO_Y_UP = Rotation.from_matrix([[0, -1, 0], [0, 0, 1], [-1, 0, 0]])
TIMES_S = np.arange(40) / 2


def assert_has_heights(world, capture):
    heights_m = world.recording.frames.positions[:, 2]
    np.testing.assert_allclose(heights_m, capture.positions[:, 2], atol=0.01)
