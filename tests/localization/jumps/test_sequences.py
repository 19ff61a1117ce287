"""Two jumps of the odometry within a few seconds."""

import math
from dataclasses import replace

import numpy as np
import pytest

from tilemesh.api import load_scenario
from tilemesh.localization.localizer import Localizer
from tilemesh.world.world import build_world

OVERRIDES = (
    "building={floors=1, width_m=20, depth_m=20, stairwells=1}",
    *("swarm.drones=5", "swarm.replicas=3", "swarm.hotspot_drones=0", "faults=[]", "duration_s=60"),
)


@pytest.mark.parametrize("jump_indices", [(60,), (54, 60)])
def test_each_jump_is_undone_or_stops_the_scout(jump_indices):
    world = build_world(load_scenario("demo", OVERRIDES))
    localizer = Localizer(world.grid, world.building.floor_levels_m, speed_m_s=1)
    for index in range(32, 79):
        frame, t = world.render_frame(5, index), world.get_frame_times(5)[index]
        position = frame.position + np.array([0, 2, 0]) * sum(index >= i for i in jump_indices)
        corrected = localizer.correct_frame(t, replace(frame, position=position), tuple(position))
    assert localizer.is_lost or math.dist(corrected.position, frame.position) < 0.6
