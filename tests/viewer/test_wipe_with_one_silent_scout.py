"""The tablet restarts while one scout is out of range and others work on its floor."""

import pytest

from tests.nodes.conftest import start_swarm  # noqa: F401
from tests.viewer.test_missing_evidence import list_trusted_tiles, read_status
from tests.viewer.test_trust_gaps import format_dropout
from tilemesh.protocol.mission import TABLET_ID

# ruff: noqa: F811

FORGOTTEN_SCOUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one heard scout clears its floor of unheard ones"
)


@pytest.mark.parametrize("wipes_disk", [False, pytest.param(True, marks=FORGOTTEN_SCOUT)])
def test_tiles_near_a_silent_scout_stay_untrusted(start_swarm, wipes_disk):
    swarm = start_swarm("building.floors=1", "building.width_m=48", format_dropout(1))
    swarm.run_for(40)
    swarm.restart_node(TABLET_ID, wipes_disk=wipes_disk)
    swarm.run_for(45)
    assert len(list_trusted_tiles(swarm)) <= len(read_status(swarm)["tile_states"]) - 3
