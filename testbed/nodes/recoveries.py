"""Stalls shards of a `Swarm`, and approves the operator's recovery."""

import numpy as np
import pytest

from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.geometry import CELL_UNKNOWN
from tilemesh.protocol.mission import TABLET_ID

SWARM = ("swarm.replicas=5", "swarm.drones=9", "merge.send_redundant=true")


def approve_stalls(swarm):
    stalls = [stall for stall in read_stalls(swarm) if stall.recovery_id is not None]
    swarm.get_node(TABLET_ID).approve_recoveries([stall.recovery_id for stall in stalls])
    return stalls


def find_busiest_shard(swarm):
    """Return the shard with the longest log, and its members."""
    statuses = (swarm.get_node(n).get_status()["shards"] for n in swarm.replica_ids)
    items = (item for shards in statuses for item in shards.items())
    shard, status = max(items, key=lambda item: item[1]["applied_index"])
    return shard, status["members"]


def measure_tablet_tiles(swarm):
    """Return the known cells, the surface and the textured blocks of each tile."""
    rows = {row.tile: row for row in swarm.read_tablet_views()}
    views = {tile: swarm.model.decode_view(row.data, row.quality) for tile, row in rows.items()}
    return {
        tile: np.array(
            [
                np.count_nonzero(view.cells != CELL_UNKNOWN),
                view.evidence,
                np.count_nonzero(view.appearance.copy_blocks()["weights"][:, 0]),
            ]
        )
        for tile, view in views.items()
    }


def require_precondition(is_met, description):
    """Unlike `assert`, this is not taken for the expected failure."""
    if not is_met:
        pytest.fail(f"precondition not met: {description}")


def list_holders(swarm, shard):
    node_ids = sorted(swarm.simulator.hosts.keys() & swarm.replica_ids)
    copies = {n: swarm.get_node(n)._service._shards.get(shard) for n in node_ids}
    return [n for n, copy in copies.items() if copy and copy.log.last_index > 3]


def recover_without(swarm, node_ids):
    for node_id in node_ids:
        swarm.simulator.kill_node(node_id)
    swarm.run_for(55)
    stalls = approve_stalls(swarm)
    require_precondition(any(s.lost_entry_count for s in stalls), "a recovery drops entries")


def read_stalls(swarm):
    return TabletStore(swarm.simulator.hosts[TABLET_ID]._disk.database).read_status().stalls
