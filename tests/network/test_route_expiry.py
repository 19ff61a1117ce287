"""Routes to distant relays, across links that lose the beacons with routing tables."""

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from tilemesh.network.discovery import beacons
from tilemesh.network.link import frames
from tilemesh.protocol.radio import TrafficClass

NODE_COUNT = 7
LAUNCH_S = 15
MAX_SHORT_BEACON_BYTES = beacons.BEACON_OVERHEAD_BYTES + beacons.ROUTE_BYTES
"""With only the route to the tablet."""


def get_position(node_id, t):
    return min(30.0 * node_id, node_id * max(0.0, t - LAUNCH_S)), 0.0, 0.0


@pytest.mark.parametrize("lossy_links", [(), ((2, 1), (4, 3))], ids=["every_table", "lost_tables"])
def test_tablet_reaches_a_distant_relay_whose_messages_arrive(lossy_links):
    """Each of `lossy_links`, as (sender, recipient), loses the long beacons from the launch on."""
    positions, last_id = list_chain_positions(NODE_COUNT), NODE_COUNT - 1
    testbed = MeshTestbed(positions, 0, get_position, flying_ids=range(1, NODE_COUNT), loss=0)
    testbed.run_for(LAUNCH_S)
    inject_frame = testbed.inject_frame

    def drop_tables(node_id, frame, distance_m):
        is_table = frames.is_broadcast(frame) and len(frame) > MAX_SHORT_BEACON_BYTES
        if not (is_table and (frames.decode_prefix(frame)[0], node_id) in lossy_links):
            inject_frame(node_id, frame, distance_m)

    testbed.inject_frame = drop_tables
    testbed.run_for(60)
    for _ in range(10):
        testbed.send(last_id, 0, b"status", TrafficClass.CONTROL)
        testbed.send(0, last_id, b"subscribe", TrafficClass.CONTROL)
        testbed.run_for(3)
    assert (len(testbed.deliveries[0]), len(testbed.deliveries[last_id])) == (10, 10)
