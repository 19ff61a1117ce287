"""Small meshes, and records of what their nodes send and receive."""

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from tilemesh.protocol.radio import EVERY_NODE, TrafficClass


def create_pair(frame_bytes=250, **radio):
    testbed = MeshTestbed(list_chain_positions(2), frame_bytes=frame_bytes, **radio)
    testbed.send(1, 0, b"opens the link", TrafficClass.CONTROL)
    testbed.run_for(3)
    while not all(host.mesh.list_neighbours() for host in testbed.hosts.values()):
        testbed.run_for(1)
    testbed.run_for(1)
    assert testbed.deliveries.pop(0)
    return testbed


def list_payloads(testbed, node_id):
    return [payload for _, _, payload in testbed.deliveries[node_id]]


def record_broadcasts(testbed, node_id):
    frames = []
    testbed.on_transmission = lambda sender, send: (
        (sender, send.recipient) == (node_id, EVERY_NODE) and frames.append(send.frame)
    )
    return frames


DIAMOND = [(0.0, 0.0, 0.0), (30.0, 10.0, 0.0), (30.0, -10.0, 0.0), (60.0, 0.0, 0.0)]
