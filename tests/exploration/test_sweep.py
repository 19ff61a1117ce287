"""The first pass over open floors: how swaths spread, and who takes a lost scout's area."""

import numpy as np
import pytest

from testbed.exploration.flights import fly_until
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan, create_world
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.sectors import QUADRANTS, SEEN_OCTANTS, create_sector_grid
from tilemesh.exploration.sweep.swaths import Swaths


@pytest.mark.parametrize("shape", [(16, 16, 2), (3, 5, 2), (1, 1, 1)])
def test_window_carries_the_swaths_around_its_sender(shape):
    grid = create_sector_grid(create_plan(shape))
    for sector in range(0, grid.sector_count, 7):
        sender, receiver = Swaths(grid), Swaths(grid)
        sender.skip_sector(sector)
        receiver.merge_window(sector, sender.encode_window(sector) + b"\xff")
        assert not receiver.quadrants.any()
        receiver.merge_window(sector, sender.encode_window(sector))
        assert np.array_equal(receiver.quadrants, sender.quadrants & QUADRANTS)
        flags = np.zeros(grid.sector_count + 1, np.uint32)
        assert receiver.hide_foreign_swaths(flags)[sector] == SEEN_OCTANTS
        assert not sender.hide_foreign_swaths(flags).any()


def test_neighbours_sweep_a_lost_scouts_area_before_they_look_behind_things():
    size = "building.width_m=40", "building.depth_m=40", "building.floors=1"
    swarm = Swarm(create_world(*size, "swarm.drones=9"))
    lost_id, grid = swarm.plan.scout_ids[0], create_sector_grid(swarm.plan)
    sector = grid.find_sector(plan_first_goals(swarm.plan)[lost_id])
    del swarm.nodes[lost_id]
    scouts = swarm.list_drones()[swarm.plan.replica_count :]

    def is_swept():
        return all(node.navigation.table.swaths.quadrants[sector] for node in scouts)

    fly_until(swarm, is_swept, timeout_s=70)
    fly_until(swarm, swarm.is_at_rest, timeout_s=300)
    flags = np.bitwise_or.reduce([node.navigation.table.flags[:-1] for node in scouts])
    assert np.bitwise_count(flags & SEEN_OCTANTS).mean() > 0.85 * 8
