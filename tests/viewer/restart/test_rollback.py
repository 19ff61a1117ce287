"""The tablet returns with a disk from before a recovery."""

import shutil

import numpy as np

from testbed.nodes.recoveries import SWARM, find_busiest_shard, recover_without
from testbed.viewer.freshness import read_status, send_request
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.wire import RestoreReply
from tilemesh.runtime.disk import copy_database


def test_no_version_falls_while_the_tablet_merges_its_views_again(start_swarm, tmp_path):
    swarm = start_swarm(*SWARM, "duration_s=45", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(30)
    copy_database(path := swarm.mission.get_database_path(TABLET_ID), tmp_path / "old.sqlite")
    recover_without(swarm, find_busiest_shard(swarm)[1])
    swarm.run_for(60)
    versions = read_status(swarm)["tile_versions"]
    assert get_epoch(max(versions))
    swarm.simulator.kill_node(TABLET_ID)
    for file_path in path.parent.glob(f"{path.name}*"):
        file_path.unlink()
    shutil.copy(tmp_path / "old.sqlite", path)
    swarm.simulator.start_node(TABLET_ID)
    merged_s = swarm.now + 16
    swarm.accept_delivery = lambda e: swarm.now > merged_s or type(e.message) is not RestoreReply
    swarm.wait_until(lambda: send_request(swarm, "status").status_code == 200)
    assert np.greater_equal(read_status(swarm)["tile_versions"], versions).all()
