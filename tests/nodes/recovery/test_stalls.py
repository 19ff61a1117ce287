from testbed.nodes.recoveries import read_stalls
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.wire import ForceRecovery


def test_approved_recovery_resumes_writes_and_cannot_be_replayed(start_swarm):
    swarm = start_swarm(
        "swarm.replicas=5",
        "swarm.drones=8",
        "duration_s=300",
        "merge.send_redundant=true",
        'faults=[{at_s=15, kind="destroy", target="replicas", count=3}]',
    )
    swarm.run_for(70)
    stalls = read_stalls(swarm)
    assert len(stalls) == 5
    assert max(ack["t"] for ack in swarm.read_history("ack")) < 60

    swarm.get_node(TABLET_ID).approve_recoveries([stall.recovery_id for stall in stalls])
    swarm.run_for(40)
    assert read_stalls(swarm) == []
    recent_tiles = {view.tile for view in swarm.read_tablet_views() if view.t > 70}
    assert len({swarm.placement.tile_shards[tile] for tile in recent_tiles}) >= 4

    _, _, survivor, message = swarm.list_deliveries(ForceRecovery)[0]
    election_count = swarm.get_node(survivor).get_status()["elections"]
    swarm.inject(TABLET_ID, survivor, message)
    assert swarm.get_node(survivor).get_status()["elections"] == election_count


def test_shard_that_heals_is_never_listed(start_swarm):
    swarm = start_swarm(
        "swarm.replicas=5",
        "swarm.drones=8",
        "duration_s=100",
        'faults=[{at_s=15, kind="destroy", target="replicas", count=2}]',
    )
    swarm.run_for(15)
    swarm.wait_until(lambda: read_stalls(swarm) or swarm.now > 90)
    assert swarm.now > 90
