"""What the mesh does while the relays find their channel saturated."""

import math
from functools import partial

import pytest

from testbed.mesh.simulation import MeshTestbed
from tilemesh.protocol.radio import TrafficClass

RELAY_IDS, SCOUT_ID = range(1, 5), 5


def create_cluster(load_end_s):
    """Return four relays that fill one channel from 10 s to `load_end_s`, and a scout."""
    positions = [(0.0, 0.0, 0.0), *((4.0 * index, 4.0, 0.0) for index in RELAY_IDS)]
    testbed = MeshTestbed(positions, 1, lambda *_: (5.0, 10.0, 0.0), shared_channel=True)

    def send_message(source):
        if 10 < testbed.now < load_end_s and source in testbed.hosts:
            testbed.send(source, source % 4 + 1, bytes(900), TrafficClass.FEED)

    for source in RELAY_IDS:
        testbed.repeat(0.1, partial(send_message, source))
    return testbed


def test_a_scout_that_sends_nothing_learns_the_saturation_from_beacons():
    testbed = create_cluster(math.inf)
    testbed.run_for(10)
    scout = testbed.get_mesh(SCOUT_ID)
    assert scout.get_saturation() == 0
    testbed.run_for(20)
    sent_bytes = testbed.hosts[SCOUT_ID].sent_bytes
    testbed.run_for(15)
    assert testbed.hosts[SCOUT_ID].sent_bytes == sent_bytes
    assert scout.get_saturation() == pytest.approx(testbed.get_mesh(1).get_saturation(), abs=3)
    assert scout.get_saturation() > 3


def test_the_saturation_ends_with_the_load():
    testbed = create_cluster(30)
    testbed.run_for(30)
    assert testbed.get_mesh(SCOUT_ID).get_saturation() > 0
    testbed.run_for(70)
    assert [host.mesh.get_saturation() for host in testbed.hosts.values()] == [0] * 6


def test_a_scout_changes_its_gateway_on_a_saturated_channel_without_a_handshake():
    testbed = create_cluster(55)
    testbed.run_for(35)
    scout, sent_bytes = testbed.get_mesh(SCOUT_ID), testbed.hosts[SCOUT_ID].sent_bytes
    gateway = scout.get_gateway()
    testbed.crash_node(gateway)
    testbed.run_for(20)
    assert scout.get_gateway() not in (None, gateway)
    assert scout.is_attached(testbed.now)
    assert testbed.hosts[SCOUT_ID].sent_bytes == sent_bytes
    assert testbed.send(SCOUT_ID, 0, b"message", TrafficClass.DELTA)
    testbed.run_for(10)
    assert [payload for _, _, payload in testbed.deliveries[0]] == [b"message"]
