"""What the mesh does while the relays find their channel saturated."""

import math
from functools import partial

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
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


@pytest.mark.parametrize(
    ("traffic_class", "wait_s", "is_saturated"),
    [
        (TrafficClass.REPLICATION, 6, False),
        (TrafficClass.REPLICATION, 6, True),
        (TrafficClass.FEED, 18, False),
        (TrafficClass.FEED, 18, True),
    ],
)
def test_a_message_outlives_its_lifetime_only_on_a_saturated_channel(
    traffic_class, wait_s, is_saturated
):
    testbed = MeshTestbed(list_chain_positions(5), shared_channel=True)
    testbed.run_for(20)
    start_s = testbed.now
    for host in testbed.hosts.values():
        meter = host.mesh._context.load_meter
        meter.saturation, meter.update_load = 10.0 * is_saturated, lambda now: None

    def block_links():
        """Have the message wait for `wait_s` at node 3, and then at node 2."""
        for node_id, end_s in (3, start_s + wait_s), (2, start_s + 2 * wait_s):
            host = testbed.hosts[node_id]
            if testbed.now < end_s:
                link = host.mesh._table.get_link(node_id - 1)
                link.block_classes(host.read_clock(testbed.now), 1 << traffic_class)

    block_links()
    testbed.repeat(1, block_links)
    assert testbed.send(4, 0, b"message", traffic_class)
    testbed.run_for(2 * wait_s + 5)
    assert len(testbed.deliveries[0]) == is_saturated
