"""The tablet's announcement, which beacons flood."""

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from tilemesh.network.mesh import Mesh


def list_announcements(testbed):
    return [host.mesh.get_announcement(0) for host in testbed.hosts.values()]


@pytest.mark.parametrize("frame_bytes", [32, 250])
def test_an_announcement_reaches_every_relay_and_scout(frame_bytes, radio):
    testbed = MeshTestbed(
        list_chain_positions(6), 1, lambda *_: (160.0, 5.0, 0.0), frame_bytes=frame_bytes, **radio
    )
    testbed.run_for(10)
    assert list_announcements(testbed) == [None] * 7
    for payload in b"first", bytes(testbed.get_mesh(0).max_announcement_bytes):
        testbed.call_mesh(0, Mesh.set_announcement, payload)
        testbed.run_for(20)
        assert list_announcements(testbed) == [payload] * 7
    assert testbed.get_mesh(5).get_uplink().node_id == 4


@pytest.mark.parametrize("change_count", [1, 5])
def test_a_restarted_tablet_replaces_the_announcement_of_its_earlier_boot(change_count):
    testbed = MeshTestbed(list_chain_positions(4))
    for index in range(change_count):
        testbed.call_mesh(0, Mesh.set_announcement, bytes([index]))
        testbed.run_for(10)
    testbed.start_node(0)
    testbed.call_mesh(0, Mesh.set_announcement, b"new boot")
    testbed.run_for(15)
    assert list_announcements(testbed) == [b"new boot"] * 4


def test_a_restarted_relay_learns_an_unchanged_announcement(radio):
    testbed = MeshTestbed(list_chain_positions(3), **radio)
    testbed.call_mesh(0, Mesh.set_announcement, b"nonce")
    testbed.run_for(60)
    testbed.start_node(2)
    testbed.run_for(6)
    assert testbed.get_mesh(2).get_announcement(0) == b"nonce"


def test_the_greatest_shared_value_reaches_every_node_and_outlasts_its_sender(radio):
    testbed = MeshTestbed(list_chain_positions(4), 1, lambda *_: (90.0, 5.0, 0.0), **radio)
    testbed.run_for(10)
    for node_id, value in (0, b"b"), (3, b"a"):
        testbed.get_mesh(node_id).raise_shared_value(value)
    testbed.call_mesh(0, Mesh.set_announcement, b"nonce")
    testbed.run_for(20)
    for node_id in 0, 2, 4:
        testbed.start_node(node_id)
    testbed.run_for(20)
    assert [host.mesh.get_shared_value() for host in testbed.hosts.values()] == [b"b"] * 5
    assert [testbed.get_mesh(n).get_announcement(0) for n in range(1, 5)] == [b"nonce"] * 4


def test_only_a_tablet_announces_and_only_a_few_bytes():
    testbed = MeshTestbed(list_chain_positions(2))
    with pytest.raises(ValueError, match="payload has 16 bytes"):
        testbed.call_mesh(0, Mesh.set_announcement, bytes(16))
    with pytest.raises(ValueError, match="only a tablet"):
        testbed.call_mesh(1, Mesh.set_announcement, b"x")
