"""Relayed writes beside a relay whose own traffic fills its radio."""

import pytest

from testbed.mesh.simulation import MeshTestbed
from testbed.mesh.workloads import Workload
from tilemesh.protocol.hardware import TrafficClass

LEADER, FULL_RELAY, SOURCE, FOLLOWER = 1, 2, 3, 4
POSITIONS = [(500, 0, 0), (0, 0, 0), (35, 0, 0), (70, 0, 0), (35, -35, 0), (55, 33, 0), (17, 33, 0)]
"""The last two form an idle path that is one hop longer than the one through `FULL_RELAY`."""


@pytest.mark.parametrize(
    "is_relay_full",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a route takes no further hop to avoid a full relay",
            ),
        ),
    ],
)
def test_backlog_gets_a_tenth_of_the_bit_rate_while_a_path_is_idle(is_relay_full):
    workload = Workload(MeshTestbed([tuple(map(float, position)) for position in POSITIONS]))
    workload.add_flow(SOURCE, [LEADER], TrafficClass.BACKLOG, window=8)
    if is_relay_full:
        workload.add_flow(FULL_RELAY, [FOLLOWER], TrafficClass.CATCH_UP, window=40)
    workload.measure(30)
    assert workload.delivered_bytes[SOURCE] / 30 > 0.1 * workload.testbed.plan.radio.bytes_per_s
