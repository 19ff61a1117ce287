"""The tablet starts on a disk that has no room for the index of its database's WAL."""

import errno

import pytest

from testbed.disk_calls import fail_calls
from testbed.viewer.clients import create_client
from testbed.viewer.freshness import TRUSTED_STATES, read_status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.clock import LiveClock


@pytest.mark.parametrize("navigation", ["planned", "explore"])
def test_stored_map_is_served_until_the_tablet_resumes(start_swarm, navigation):
    swarm, clock = start_swarm(f'swarm.navigation="{navigation}"'), LiveClock()
    swarm.wait_until(lambda: len(swarm.read_tablet_views()) > 3)
    versions = read_status(swarm)["tile_versions"]
    swarm.simulator.kill_node(TABLET_ID)
    swarm.run_for(3)
    with fail_calls("pwrite", range(10**9), errno.ENOSPC):
        swarm.simulator.start_node(TABLET_ID)
        swarm.run_for(2)
        clock.start_s = swarm.now
        clock.set_time(swarm.now)
        clock.storage_failure = swarm.get_node(TABLET_ID).get_storage_failure()
        client = create_client(swarm.mission.directory.path, clock=clock)
        status = client.get("/api/status?accepts_rollback=true").json()
        assert client.get("/api/status").status_code == 503
    assert "full" in status["storage_failure"]
    assert status["tile_versions"] == versions
    assert TRUSTED_STATES.isdisjoint(status["tile_states"])
    swarm.run_for(30)
    clock.set_time(swarm.now)
    clock.storage_failure = swarm.get_node(TABLET_ID).get_storage_failure()
    assert sum(client.get("/api/status").json()["tile_versions"]) > sum(versions)
