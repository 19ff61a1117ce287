"""The queue delay on the path to a tablet, by which senders limit their load."""

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from testbed.mesh.topologies import DIAMOND
from tilemesh.network.discovery import beacons
from tilemesh.protocol.radio import TrafficClass


def test_a_queue_near_the_tablet_delays_every_node_behind_it_until_it_drains(radio):
    positions = [*list_chain_positions(4), (-30.0, 0.0, 0.0)]
    testbed = MeshTestbed(positions, 1, lambda *_: (100.0, 0.0, 0.0), **radio)

    def list_delays_s():
        return [testbed.get_mesh(node_id).get_path_delay_s(0) for node_id in range(6)]

    testbed.run_for(20)
    assert list_delays_s() == [0] * 6
    testbed.repeat(
        0.02, lambda: testbed.now < 45 and testbed.send(1, 0, bytes(900), TrafficClass.FEED)
    )
    testbed.run_for(25)
    tablet_s, queue_s, *behind_s, beside_s, scout_s = list_delays_s()
    assert 1.5 < queue_s < 5
    assert [*behind_s, scout_s] == pytest.approx([queue_s] * 3, rel=0.3)
    assert tablet_s == beside_s == 0
    testbed.run_for(35)
    assert max(list_delays_s()) < 0.01


@pytest.mark.parametrize("busy_relay", [1, 2])
def test_the_feed_avoids_the_relay_at_which_it_would_queue(busy_relay):
    testbed, first_hops = MeshTestbed(DIAMOND), []
    testbed.run_for(15)
    testbed.repeat(0.02, lambda: testbed.send(busy_relay, 0, bytes(900), TrafficClass.FEED))
    testbed.cut_between([1], [2])
    testbed.run_for(20)
    testbed.on_transmission = lambda sender, send: (
        sender == 3 and b"view" in send.frame and first_hops.append(send.recipient)
    )
    testbed.repeat(0.5, lambda: testbed.send(3, 0, b"view", TrafficClass.FEED))
    testbed.run_for(10)
    assert set(first_hops) == {3 - busy_relay}


@pytest.mark.parametrize(
    ("delays_s", "space", "expected_s"),
    [
        ([0.0, 0.01], 9, []),
        ([0.0, 3.0, 0.0], 9, [0.0, 3.0]),
        ([1.0, 3.0], 1, [1.0]),
        ([500.0], 9, [40.0]),
    ],
)
def test_a_beacon_carries_the_delay_to_each_tablet(delays_s, space, expected_s):
    routes, delays_s = beacons.encode_routes([(0, 5, 8)]), beacons.trim_delays(delays_s, space)
    body = beacons.encode_beacon(0, beacons.Beacon(bytes(6), [], routes, path_delays_s=delays_s))
    beacon = beacons.decode_beacon(0, bool(delays_s) * beacons.HAS_DELAYS, body)
    assert list(beacon.path_delays_s) == pytest.approx(expected_s, rel=0.05)
    assert beacon.routes == routes
