import pytest

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import TABLET_ID


def test_deferred_work_waits_while_frames_are_ready_but_not_for_long(start_swarm):
    swarm = start_swarm("radio.loss=0")
    swarm.run_for(25)
    replica, now = swarm.get_node(1), swarm.now
    replica.poll(now)
    replica._service._deadline_s = now
    assert Mesh.send(replica._mesh, now, TABLET_ID, bytes(400), TrafficClass.FEED)

    assert replica.pop_transmission(now)
    assert replica.get_deadline() == pytest.approx(now + 0.04)

    assert Mesh.send(replica._mesh, now + 0.02, TABLET_ID, bytes(400), TrafficClass.FEED)
    assert replica.pop_transmission(now + 0.02)
    assert replica.get_deadline() == pytest.approx(now + 0.04)

    while replica.pop_transmission(now + 0.02):
        pass
    assert replica.get_deadline() <= now
