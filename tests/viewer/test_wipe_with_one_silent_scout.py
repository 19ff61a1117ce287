"""The tablet restarts while one scout is out of range and others work on its floor."""

import pytest

from testbed.viewer.freshness import format_dropout, list_trusted_tiles, read_status
from tilemesh.protocol.mission import TABLET_ID


@pytest.mark.parametrize("wipes_disk", [False, True])
def test_tiles_near_a_silent_scout_stay_untrusted(start_swarm, wipes_disk):
    swarm = start_swarm("building.floors=1", "building.width_m=48", format_dropout(1))
    swarm.run_for(40)
    swarm.restart_node(TABLET_ID, wipes_disk=wipes_disk)
    swarm.run_for(45)
    assert len(list_trusted_tiles(swarm)) <= len(read_status(swarm)["tile_states"]) - 3


@pytest.mark.parametrize("silent_count", [1, 2])
def test_wipe_makes_no_unvisited_tile_trusted_until_the_scouts_return(start_swarm, silent_count):
    swarm = start_swarm("building.floors=1", "building.width_m=48", format_dropout(silent_count))
    swarm.run_for(45)  # The sensors have stopped.
    trusted_tiles = list_trusted_tiles(swarm)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    for _ in range(10):
        swarm.run_for(4)
        assert list_trusted_tiles(swarm) <= trusted_tiles
    swarm.drain()
    assert len(list_trusted_tiles(swarm)) == swarm.plan.grid.tile_count
