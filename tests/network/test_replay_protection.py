"""Recorded broadcasts are refused, and new ones are accepted whatever the clocks show."""

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from testbed.mesh.topologies import list_payloads, record_broadcasts
from tilemesh.protocol.radio import TrafficClass


@pytest.mark.parametrize("node_id", [0, 1, 5], ids=["tablet", "relay", "scout"])
def test_beacons_that_were_recorded_elsewhere_add_no_neighbour(node_id):
    testbed = MeshTestbed(list_chain_positions(5), 1)
    frames = record_broadcasts(testbed, 4)
    testbed.run_for(30)
    frames = list(frames)
    testbed.run_for(12)
    for frame in frames:
        testbed.inject_frame(node_id, frame)
    assert 4 not in [neighbour.node_id for neighbour in testbed.get_mesh(node_id).list_neighbours()]


@pytest.mark.parametrize("node_ids", [(0,), (2,), (4,), (1, 2, 3), (0, 1, 2, 3)])
@pytest.mark.parametrize("fault", ["restart", "clock_step"])
def test_beacons_are_accepted_again_after_a_restart_or_a_clock_step(fault, node_ids, radio):
    testbed = MeshTestbed(list_chain_positions(4), 1, **radio)
    testbed.run_for(100)
    for node_id in node_ids:
        if fault == "restart":
            testbed.start_node(node_id)
        else:
            testbed.hosts[node_id].clock_offset_s += 3600
    testbed.run_for(40)
    replayed_count = testbed.sum_counter("replayed_frames")
    testbed.run_for(20)
    assert testbed.sum_counter("replayed_frames") == replayed_count
    for source, destination in (4, 3), (3, 0):
        assert testbed.send(source, destination, b"message", TrafficClass.DELTA)
        testbed.run_for(5)
        assert list_payloads(testbed, destination) == [b"message"]
