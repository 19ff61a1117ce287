"""What a scout saw reaches the map, and stays there."""

import numpy as np

from tests.localization.flights import FULL_SENSOR
from tilemesh.protocol.messages import Quality


def measure_tile_areas(swarm):
    areas_m2 = np.zeros(swarm.plan.grid.tile_count)
    for coded in swarm.read_tablet_views():
        areas_m2[coded.tile] = swarm.model.decode_view(coded.data, Quality(coded.quality)).evidence
    return areas_m2


def test_backlog_on_an_old_cached_base_erases_no_surface(start_swarm):
    """Rays that pass just over a deck free its cells, and the cached base lacks that deck."""
    fault = '{kind = "out_of_range", target = "scouts", count = 4, at_s = 30, duration_s = 150}'
    swarm = start_swarm(*FULL_SENSOR, "duration_s=175", f"faults=[{fault}]")
    swarm.run_for(175)
    areas_m2 = measure_tile_areas(swarm)
    swarm.drain()
    assert areas_m2.sum() > 500
    assert (areas_m2 - measure_tile_areas(swarm)).max() < 1
