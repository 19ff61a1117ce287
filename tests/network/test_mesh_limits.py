"""Forged and replayed frames, and the loss estimate of a link that fails."""

import math

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from testbed.mesh.topologies import create_pair, list_payloads, record_broadcasts
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.radio import SendOutcome, SendReport, TrafficClass


def test_forged_acknowledgement_drops_no_message():
    testbed = create_pair(loss=0)

    def forge_report(sender, send):
        if b"message" in send.frame:
            send.frame, testbed.on_transmission = bytes(len(send.frame)), lambda *_: None
            report = SendReport(send.token, SendOutcome.DELIVERED, 1)
            testbed.schedule(testbed.now, testbed.call_mesh, 1, Mesh.handle_send_report, report)

    testbed.on_transmission = forge_report
    testbed.send(1, 0, b"message", TrafficClass.DELTA)
    testbed.run_for(20)
    assert list_payloads(testbed, 0) == [b"message"]


def test_replayed_beacons_create_no_route_to_a_destroyed_relay():
    testbed = MeshTestbed(list_chain_positions(3), loss=0)
    frames = record_broadcasts(testbed, 2)
    testbed.run_for(60)
    testbed.crash_node(2)
    testbed.run_for(60)
    for frame in frames:
        testbed.inject_frame(1, frame)
        testbed.run_for(1)
        assert testbed.get_mesh(1).estimate_cost(2) == math.inf


def test_replayed_broadcast_is_not_delivered_again():
    testbed = create_pair(loss=0)
    frames = record_broadcasts(testbed, 1)
    testbed.call_mesh(1, Mesh.broadcast, b"message")
    testbed.run_for(60)
    testbed.inject_frame(0, next(frame for frame in frames if b"message" in frame))
    assert list_payloads(testbed, 0) == [b"message"]


def test_failed_frames_raise_the_loss_estimate():
    testbed = create_pair(loss=0)
    link = testbed.get_mesh(1)._table.links[0]
    initial_rate = link.loss_rate
    testbed.send(1, 0, b"message", TrafficClass.DELTA)
    send = testbed.call_mesh(1, Mesh.pop_transmission)
    testbed.call_mesh(1, Mesh.handle_send_report, SendReport(send.token, SendOutcome.UNANSWERED, 8))
    assert link.loss_rate > initial_rate


def test_restarted_node_refuses_replayed_beacons_before_it_hears_a_new_one():
    testbed = MeshTestbed(list_chain_positions(3), loss=0)
    frames = record_broadcasts(testbed, 2)
    testbed.run_for(20)
    testbed.crash_node(2)
    testbed.run_for(60)
    testbed.start_node(1, mission_s=testbed.now)
    testbed.inject_frame(1, frames[-1])
    assert not testbed.get_mesh(1).list_neighbours()
