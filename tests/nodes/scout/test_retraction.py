"""A collapse that scouts see from out of range reaches the tablet after their return."""

import math

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR
from tilemesh.evaluation.scoring.true_surface import TrueSurface
from tilemesh.protocol.messages import Quality


def measure_fallen_floor(swarm):
    """Return the m2 of the upper deck on the tablet that are over 0.3 m from any true surface."""
    grid, area_m2 = swarm.plan.grid, 0.0
    truth = TrueSurface(swarm.world.get_building(math.inf), grid.cell_m, 0.3)
    for coded in {view.tile: view for view in swarm.read_tablet_views()}.values():
        view = swarm.model.decode_view(coded.data, Quality(coded.quality))
        surface = swarm.model.extract_surface(grid, coded.tile, view)
        corners = surface.vertices[surface.faces].astype(float)
        areas = np.cross(corners[:, 1] - corners[:, 0], corners[:, 2] - corners[:, 0])[:, 2] / 2
        centers = corners.mean(axis=1)
        is_deck = (areas > 0) & (np.abs(centers[:, 2] - swarm.plan.floor_levels_m[1]) < 0.2)
        area_m2 += areas[is_deck] @ (truth.measure_distances(centers[is_deck], 0.3) > 0.3)
    return area_m2


@pytest.mark.parametrize("has_views", [False, True])
def test_collapse_seen_from_out_of_range_is_retracted_after_landing(start_swarm, has_views):
    """The collapse also makes its witnesses lost, and no later frame ends that."""
    faults = [
        '{kind = "collapse", floors = [1], at_s = 70}',
        '{kind = "out_of_range", target = "scouts", count = 7, at_s = 60, duration_s = 100}',
        '{kind = "crash", target = "scouts", count = 7, at_s = 58, duration_s = 3}',
    ]
    swarm = start_swarm(
        *FULL_SENSOR,
        *("seed=2", "duration_s=150", "swarm.drones=10"),
        *("building.width_m=20", "building.depth_m=20", "building.stairwells=2"),
        f"faults=[{', '.join(faults[: 3 - has_views])}]",
    )
    swarm.run_for(159)
    assert measure_fallen_floor(swarm) > 20
    swarm.drain()
    assert measure_fallen_floor(swarm) < 0.25
    for scout in map(swarm.get_node, swarm.scout_ids):
        status = scout.get_status()
        assert (status["pose"]["is_lost"], status["samples"]["shed"]) == (False, 0)
