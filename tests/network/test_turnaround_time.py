"""A frame that is shorter than the radio's turnaround time still arrives."""

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from tilemesh.protocol.hardware import TrafficClass


def count_deliveries(bitrate_kbit_s, frame_bytes):
    radio = {"bitrate_kbit_s": bitrate_kbit_s, "frame_bytes": frame_bytes}
    testbed = MeshTestbed(list_chain_positions(3), shared_channel=True, channels=16, **radio)
    testbed.run_for(15)
    for index in range(40):
        testbed.send(2, 0, bytes([index]) * 2000, TrafficClass.DELTA)
        testbed.run_for(0.5)
    testbed.run_for(5)
    return len({payload for _, _, payload in testbed.deliveries[0]})


@pytest.mark.parametrize(
    ("bitrate_kbit_s", "frame_bytes"), [(2000, 127), (6000, 250), (54_000, 250), (54_000, 1500)]
)
def test_faster_radio_delivers_every_message(bitrate_kbit_s, frame_bytes):
    assert count_deliveries(bitrate_kbit_s, frame_bytes) == 40
