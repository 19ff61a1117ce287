"""A node that has just started refuses recorded beacons, by its mission time."""

from tilemesh.protocol.radio import EVERY_NODE


def test_restarted_replica_takes_no_destroyed_relay_for_a_neighbour(start_swarm):
    def record_transmission(now):
        if (send := pop_transmission(now)) and send.recipient == EVERY_NODE:
            frames.append(send.frame)
        return send

    swarm, frames = start_swarm(), []
    pop_transmission = swarm.get_node(2).pop_transmission
    swarm.get_node(2).pop_transmission = record_transmission
    swarm.run_for(5)
    swarm.simulator.kill_node(2)
    swarm.run_for(12)
    swarm.restart_node(1)
    assert frames
    for frame in frames:
        swarm.get_node(1).handle_radio_frame(swarm.now, frame, 1.0, 0.0)
    assert not swarm.get_node(1)._mesh.list_neighbours()
