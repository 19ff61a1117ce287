"""The tablet cannot tell a destroyed scout from one that maps on out of range."""

import pytest

from testbed.viewer.freshness import list_trusted_tiles

SILENT_SCOUT_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a destroyed scout equals one that is out of range"
)
DESTRUCTION = '{at_s = 35, kind = "destroy", target = "scouts", count = 1}'


@pytest.mark.parametrize("fault", ["", pytest.param(DESTRUCTION, marks=SILENT_SCOUT_BUG)])
def test_tiles_are_current_once_all_surviving_scouts_have_drained(start_swarm, fault):
    building = "building.floors=1", "building.width_m=40"
    swarm = start_swarm(*building, "duration_s=45", f"faults=[{fault}]")
    swarm.run_for(90)
    assert len(list_trusted_tiles(swarm)) == swarm.plan.grid.tile_count
