"""The map, the scouts and the audit after the operator's recovery, on real nodes."""

from collections import Counter

import pytest

from testbed.evaluation.histories import assert_violation, edit_history, is_ack
from testbed.nodes.recoveries import (
    SWARM,
    approve_stalls,
    find_busiest_shard,
    measure_tablet_tiles,
    read_stalls,
)
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.protocol.messages import Outcome, RestoredDelta, Status, Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.wire import RestoreRequest


def test_recovery_that_loses_deltas_keeps_the_map_and_takes_writes(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=210")
    swarm.run_for(45)
    for member in find_busiest_shard(swarm)[1]:
        swarm.simulator.kill_node(member)
    swarm.run_for(55)
    expected = measure_tablet_tiles(swarm)
    lossy_shards = {stall.shard for stall in approve_stalls(swarm) if stall.lost_entry_count}
    assert lossy_shards
    swarm.run_for(50)
    committed_ids = {  # The two survivors share a floor, so they withhold acknowledgements.
        str(envelope.message.delta_id)
        for envelope in swarm.list_deliveries(Outcome)
        if envelope.t > 100 and envelope.message.status in (Status.APPLIED, Status.WITHHELD)
    }
    new_tiles = {s["tile"] for s in swarm.read_history("submit") if s["delta"] in committed_ids}
    assert lossy_shards <= {swarm.placement.tile_shards[t] for t in new_tiles & expected.keys()}

    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(60)
    measured = measure_tablet_tiles(swarm)
    assert [tile for tile in expected if (measured[tile] < 0.9 * expected[tile]).any()] == []
    reads = [read for read in swarm.read_history("read") if read["status"] == "ok"]
    contents = {(read["tile"], read["version"], read["digest"]) for read in reads}
    assert len(contents) == len({content[:2] for content in contents})


def test_recovery_during_a_partition_loses_nothing(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=150")
    swarm.run_for(30)
    shard, members = find_busiest_shard(swarm)
    submits = swarm.list_deliveries(Submit)
    counts = Counter(
        e.source for e in submits if swarm.placement.tile_shards[e.message.tile] == shard
    )
    side = {*members, *(scout for scout, _ in counts.most_common(2))}
    swarm.accept_delivery = lambda e: (e.source in side) == (e.destination in side)
    swarm.run_for(70)
    assert approve_stalls(swarm)
    swarm.run_for(30)
    swarm.accept_delivery = lambda envelope: True
    swarm.run_for(20)
    swarm.drain()
    commands = [c for e in swarm.list_deliveries(RestoreRequest) for c in e.message.commands]
    restored_ids = {str(c.delta_id) for c in commands if isinstance(c, RestoredDelta)}
    assert len(restored_ids & {ack["delta"] for ack in swarm.read_history("ack")}) > 20
    assert audit_run(swarm.mission.directory.path).violations == []

    edit_history(
        swarm.mission.directory,
        lambda record: is_ack(record) and record["delta"] in restored_ids,
        lambda record: [record | {"event": "refuse", "reason": "malformed"}],
    )
    assert_violation(swarm.mission.directory, 4, "refused, but also applied")


def restart_lone_survivor(start_swarm):
    """Destroy two members of shard 0, and restart the third before it can seal its log."""
    swarm = start_swarm(*SWARM, "duration_s=150")
    swarm.run_for(30)
    statuses = (swarm.get_node(n).get_status()["shards"].get(0) for n in swarm.replica_ids)
    survivor, *others = next(s for s in statuses if s and s["role"] == "leader")["members"]
    for member in others:
        swarm.simulator.kill_node(member)
    swarm.restart_node(survivor)
    return swarm, survivor


def test_lone_survivor_that_restarts_is_reported_at_once_and_loses_nothing(start_swarm):
    swarm, survivor = restart_lone_survivor(start_swarm)
    swarm.run_for(20)
    assert 0 in {stall.shard for stall in approve_stalls(swarm)}
    swarm.run_for(30)
    assert swarm.get_node(survivor).get_status()["shards"][0]["connected"]
    assert 0 not in {stall.shard for stall in read_stalls(swarm)}
    assert swarm.read_history("ack")
    assert audit_run(swarm.mission.directory.path).violations == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restart cannot be told from a rollback"
)
def test_lone_survivor_that_restarts_resumes_without_the_operator(start_swarm):
    swarm, survivor = restart_lone_survivor(start_swarm)
    swarm.run_for(60)
    assert swarm.get_node(survivor).get_status()["shards"][0]["connected"]


def test_shard_without_flash_is_listed_as_stalled_until_it_saves_again(start_swarm, monkeypatch):
    full_shards = {0}
    is_out_of_flash = property(lambda self: self._log.group in full_shards)
    monkeypatch.setattr(WriteServer, "is_out_of_flash", is_out_of_flash)
    swarm = start_swarm(*SWARM)
    swarm.run_for(25)
    assert not read_stalls(swarm)
    swarm.run_for(35)
    stalls = [(stall.shard, stall.cause, stall.recovery_id) for stall in read_stalls(swarm)]
    assert stalls == [(0, "failing_disks", None)]
    full_shards.clear()
    swarm.run_for(15)
    assert not read_stalls(swarm)
