"""Known issues of whole missions, each as the behaviour that is expected instead."""

import math

from tilemesh.protocol.mission import TABLET_ID


def test_planned_swarm_bridges_two_destroyed_floors(start_swarm):
    fault = '{at_s=40, kind="destroy", target="replicas", floors=[1, 2], count=2}'
    drones = ("swarm.drones=10", "swarm.replicas=5", "sensor.rate_hz=0.2")
    swarm = start_swarm("building.floors=5", *drones, "duration_s=200", f"faults=[{fault}]")
    swarm.run_for(190)
    survivor_ids = swarm.simulator.hosts.keys() & swarm.replica_ids
    costs = {n: swarm.get_node(n)._mesh.estimate_cost(TABLET_ID) for n in survivor_ids}
    assert math.inf not in costs.values()


def test_shards_answer_within_20_minutes_on_one_slow_lossy_channel(start_swarm):
    channel = ("radio.shared_channel=true", "radio.channels=1", "radio.loss=0.5")
    frames = ("radio.bitrate_kbit_s=10", "radio.frame_bytes=1400")
    swarm = start_swarm(*channel, *frames, "sensor.rate_hz=0.2", "duration_s=1200")
    swarm.run_for(1200)
    assert swarm.read_history("ack")
