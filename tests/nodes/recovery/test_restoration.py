"""What a recovered shard merges from the tablet's views and from replicas that return."""

import numpy as np

from testbed.nodes.recoveries import (
    SWARM,
    approve_stalls,
    find_busiest_shard,
    list_holders,
    measure_tablet_tiles,
    recover_without,
    require_precondition,
)
from testbed.replication.fakes import zero_redo_log
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.nodes.replica.node import estimate_min_memory_bytes
from tilemesh.protocol.geometry import CELL_OCCUPIED
from tilemesh.protocol.messages import Outcome, Status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.wire import RestoreReply, RestoreRequest


def read_tablet_cells(swarm, tiles):
    rows = {row.tile: row for row in swarm.read_tablet_views()}
    return np.array([swarm.model.decode_view(rows[t].data, rows[t].quality).cells for t in tiles])


def sum_weights(swarm, shard):
    nodes = map(swarm.get_node, swarm.replica_ids)
    leader = next(
        n for n in nodes if n.get_status()["shards"].get(shard, {}).get("role") == "leader"
    )
    states = map(leader._service.load_state, swarm.placement.get_tiles(shard))
    return sum(int(state.table["weights"].sum()) for state in states)


def test_tablet_merges_its_views_after_a_second_epoch(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=45", "drain_s=400")
    swarm.run_for(30)
    shard, members = find_busiest_shard(swarm)
    requests = []

    def drop_restore_requests(envelope):
        is_dropped = envelope.source == TABLET_ID and isinstance(envelope.message, RestoreRequest)
        if is_dropped and envelope.message.shard == shard:
            requests.append(envelope)
        return not is_dropped

    swarm.simulator.control._is_drained = lambda now: False
    swarm.accept_delivery = drop_restore_requests
    recover_without(swarm, members)
    swarm.run_for(15)
    require_precondition(requests, "the tablet sends its views")
    survivor = swarm.get_node(requests[-1].destination)
    survivor._service._shards[shard].group.force_leadership(swarm.now)
    swarm.accept_delivery = lambda envelope: True
    swarm.run_for(90)
    versions = {tile: name[0] for tile, name in swarm.read_tiles().items()}
    swarm.run_for(30)
    tablet_map = swarm.read_tablet_map()
    assert [t for t in swarm.placement.get_tiles(shard) if tablet_map[t][0] < versions[t]] == []


def test_restored_deltas_keep_a_hole_of_the_tablets_view_open(start_swarm):
    building = "seed=1", "building.width_m=24", "building.depth_m=24"
    faults = 'faults=[{at_s=60,kind="collapse"}]'
    drones = "swarm.replicas=7", "swarm.drones=15", "sensor.rate_hz=1"
    swarm = start_swarm(*building, *drones, faults, "duration_s=130", "drain_s=300")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(58)
    tiles = sorted(swarm.read_tablet_map().keys() & set(swarm.placement.get_tiles(0)))
    statuses = (swarm.get_node(n).get_status()["shards"].get(0) for n in swarm.replica_ids)
    absent_id = next(s for s in statuses if s and s["role"] == "leader")["members"][-1]
    swarm.simulator.kill_node(absent_id)
    was_occupied = read_tablet_cells(swarm, tiles) == CELL_OCCUPIED
    swarm.run_for(80)
    has_fallen = was_occupied & (read_tablet_cells(swarm, tiles) != CELL_OCCUPIED)
    require_precondition(has_fallen.sum() > 10, "the tablet shows the collapse")
    recover_without(swarm, list_holders(swarm, 0))
    swarm.run_for(25)
    swarm.simulator.start_node(absent_id)
    swarm.run_for(50)
    is_closed = has_fallen & (read_tablet_cells(swarm, tiles) == CELL_OCCUPIED)
    assert is_closed.sum() <= 0.04 * has_fallen.sum()


def test_restore_counts_evidence_once(start_swarm):
    swarm = start_swarm("swarm.replicas=7", "swarm.drones=10", "duration_s=25", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(60)
    shard, _ = find_busiest_shard(swarm)
    expected_weight, holder_ids = sum_weights(swarm, shard), list_holders(swarm, shard)
    recover_without(swarm, holder_ids)
    swarm.run_for(25)
    for node_id in holder_ids:
        swarm.simulator.start_node(node_id)
    swarm.run_for(60)
    assert sum_weights(swarm, shard) <= 1.1 * expected_weight


def test_refused_delta_is_not_restored(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=200")
    swarm.run_for(25)
    _, members = find_busiest_shard(swarm)
    swarm.accept_delivery = lambda envelope: (
        not (isinstance(envelope.message, Outcome) and envelope.message.status == Status.APPLIED)
    )
    swarm.run_for(5)
    for node_id in members:
        swarm.simulator.kill_node(node_id)
    swarm.accept_delivery = lambda envelope: True
    recover_without(swarm, ())
    swarm.run_for(30)
    for node_id in members:
        swarm.simulator.start_node(node_id)
    swarm.run_for(45)
    refused_ids = {refusal["delta"] for refusal in swarm.read_history("refuse")}
    applied_ids = {row.delta for row in replay_run(swarm.mission.directory.path).applied}
    assert refused_ids & applied_ids == set()


def test_restarted_tablet_dates_its_views_by_their_observation(start_swarm):
    swarm = start_swarm("duration_s=20", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(30)
    for node_id in swarm.scout_ids:
        swarm.simulator.kill_node(node_id)
    swarm.run_for(30)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(30)
    swarm.restart_node(TABLET_ID)
    swarm.run_for(1)
    assert 0 < max(swarm.get_node(TABLET_ID)._restorer._observed_s.values()) <= 30


def test_lone_survivor_with_a_corrupt_entry_restores_the_map_to_a_wiped_tablet(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=40", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(60)
    shard, (survivor, *_) = find_busiest_shard(swarm)
    expected = measure_tablet_tiles(swarm)
    for node_id in {*list_holders(swarm, shard), *swarm.scout_ids} - {survivor}:
        swarm.simulator.kill_node(node_id)
    disk = swarm.simulator.hosts[survivor]._disk
    disk.database.execute(
        "UPDATE log SET record = x'00' WHERE shard = ? AND log_index = 3", (shard,)
    )
    zero_redo_log(disk)
    disk.sync()
    swarm.restart_node(survivor)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(60)
    assert shard in {stall.shard for stall in approve_stalls(swarm)}
    swarm.run_for(70)
    measured = measure_tablet_tiles(swarm)
    tiles = expected.keys() & set(swarm.placement.get_tiles(shard))
    assert [t for t in tiles if np.any(measured.get(t, 0) < 0.95 * expected[t])] == []


def test_tile_is_outdated_while_a_returned_replica_restores_its_deltas(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=40", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(30)
    shard, members = find_busiest_shard(swarm)
    recover_without(swarm, members)
    swarm.run_for(60)
    withheld_tiles = set()

    def drop_restored_deltas(envelope):
        """Only the first request with deltas arrives, and the sender gets no reply to it."""
        message = envelope.message
        if isinstance(message, RestoreRequest) and message.shard == shard:
            withheld_tiles.update(command.tile for command in message.commands)
        return not (isinstance(message, RestoreReply) and message.shard == shard and withheld_tiles)

    def read_outdated_tiles():
        status = swarm.get_node(TABLET_ID)._store.status
        return set(status.outdated_tiles) & set(swarm.placement.get_tiles(shard))

    def read_counts():
        return {tile: remove_epoch(name[0]) for tile, name in swarm.read_tiles().items()}

    initial_tiles, swarm.accept_delivery = read_outdated_tiles(), drop_restored_deltas
    swarm.simulator.start_node(members[0])
    swarm.run_for(60)
    outdated_tiles, counts = read_outdated_tiles(), read_counts()
    swarm.accept_delivery = lambda envelope: True
    swarm.run_for(90)
    restored_tiles = {t for t, count in read_counts().items() if count > counts.get(t, 0)}
    require_precondition(restored_tiles - initial_tiles, "current tiles gain restored deltas")
    assert restored_tiles <= outdated_tiles
    assert read_outdated_tiles() <= initial_tiles


def recover_during_partition(swarm, until_s):
    while swarm.now < until_s:
        swarm.run_for(2)
        approve_stalls(swarm)
    statuses = (swarm.get_node(n).get_status() for n in swarm.replica_ids)
    require_precondition(any(any(s["log_epochs"].values()) for s in statuses), "a recovery")


def test_run_drains_only_once_the_other_side_of_a_recovery_is_restored(start_swarm):
    partition = 'faults=[{at_s=50, kind="partition", floors=[0], duration_s=150}]'
    drones = "swarm.replicas=9", "swarm.drones=12", "sensor.rate_hz=0.34"
    swarm = start_swarm("building.floors=3", *drones, partition, "duration_s=100", "drain_s=300")
    recover_during_partition(swarm, 110)
    swarm.drain()
    assert swarm.now > 200
    assert any(envelope.message.commands for envelope in swarm.list_deliveries(RestoreRequest))
    assert audit_run(swarm.mission.directory.path).violations == []


def test_restoration_of_all_shards_fits_the_smallest_memory(start_swarm):
    partition = 'faults=[{at_s=30, kind="partition", floors=[0], duration_s=80}]'
    building = "building.floors=3", "building.width_m=16", "building.depth_m=16"
    drones = "swarm.replicas=8", "swarm.drones=14", "sensor.rate_hz=0.5"
    memory = f"swarm.memory_bytes={estimate_min_memory_bytes(6)}"
    swarm = start_swarm(*building, *drones, memory, partition, "duration_s=110", "drain_s=250")
    recover_during_partition(swarm, 110)
    swarm.drain()
    requests = (e for e in swarm.list_deliveries(RestoreRequest) if e.message.commands)
    senders = {(e.source, e.message.shard) for e in requests if e.source != TABLET_ID}
    assert len(senders) > len({source for source, _ in senders})
    assert audit_run(swarm.mission.directory.path).violations == []
