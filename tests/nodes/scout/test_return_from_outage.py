"""After an outage, the radios first carry what the map lacks."""

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR
from tilemesh.model.sampling.sample_store import _MIN_CACHE_BYTES
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.nodes.coverage_messages import (
    COMPLETE_LEVEL,
    PAGE_TILE_COUNT,
    Coverage,
    encode_levels,
)
from tilemesh.nodes.scout.evidence import PendingTile
from tilemesh.nodes.scout.node import _MEMORY_MARGIN_BYTES, _RETURN_RESERVE_BYTES
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.protocol.messages import ReadReply

LARGE_SITE = ("building.width_m=48", "building.depth_m=48")
RETURN_S = 400.0


def create_coverage(shard, level):
    return Coverage(shard, 0, encode_levels(np.full(PAGE_TILE_COUNT, level, np.uint8)))


@pytest.fixture
def returned_scout(start_swarm):
    """Has landed with old evidence on 40 tiles of each shard. The map lacks only shard 0."""
    swarm = start_swarm(*LARGE_SITE)
    scout = swarm.get_node(swarm.scout_ids[0])
    scout._context.send_message = lambda *_, **__: True
    for shard in range(len(swarm.placement.members)):
        coverage = create_coverage(shard, COMPLETE_LEVEL * (shard > 0))
        scout._forecast.handle_coverage(RETURN_S, coverage)
        for tile in swarm.placement.get_tiles(shard)[:40]:
            scout._evidence.pending[tile] = PendingTile(0, 0, 0, 10)
    return scout


def start_reads(scout, now):
    """Return the shard and the class of each read that is open after a tick at `now`."""
    scout._start_writes(now)
    writes, tile_shards = scout._writer._writes, scout._context.placement.tile_shards
    return [(tile_shards[tile], write.write_class) for tile, write in writes.items()]


def finish_reads(scout, now):
    scout._start_writes(now)
    for tile in scout._writer.list_tiles():
        del scout._writer._writes[tile], scout._evidence.pending[tile]


def count_refinements(reads):
    return sum(write_class is WriteClass.REFINEMENT for _, write_class in reads)


def test_old_evidence_on_mapped_tiles_is_written_one_batch_at_a_time(returned_scout):
    reads = start_reads(returned_scout, RETURN_S)
    assert (0, WriteClass.FRESH) in reads
    assert len({shard for shard, _ in reads} - {0}) == 1
    assert count_refinements(reads) == sum(shard != 0 for shard, _ in reads) == 16


@pytest.mark.parametrize(("has_permit", "pause_s"), [(False, 30), (True, 8)])
def test_refinements_pause_for_a_multiple_of_their_duration(
    returned_scout, monkeypatch, has_permit, pause_s
):
    monkeypatch.setattr("tilemesh.nodes.scout.write_schedule.has_permit", lambda _: has_permit)
    start_reads(returned_scout, RETURN_S)
    finish_reads(returned_scout, end_s := RETURN_S + 2)
    reads = start_reads(returned_scout, end_s + pause_s - 1)
    assert {shard for shard, _ in reads} == {0}
    assert count_refinements(start_reads(returned_scout, end_s + pause_s + 1)) == 16


def test_refinements_pause_briefly_while_memory_is_low(returned_scout):
    start_reads(returned_scout, RETURN_S)
    finish_reads(returned_scout, RETURN_S + 2)
    returned_scout._schedule.low_memory_s = RETURN_S + 2
    assert count_refinements(start_reads(returned_scout, RETURN_S + 6.5)) == 16


def test_contradiction_of_a_mapped_tile_is_no_refinement(returned_scout):
    for pending in returned_scout._evidence.pending.values():
        pending.is_contradicted, pending.novelty_m2 = True, 0.5
    assert count_refinements(start_reads(returned_scout, RETURN_S)) == 0


def test_coverage_ends_the_search_for_a_leader(start_swarm):
    swarm = start_swarm("sensor.width=32", "sensor.height=24")
    swarm.wait_until(lambda: swarm.list_deliveries(Coverage))
    _, leader, scout_id, coverage = swarm.list_deliveries(Coverage)[-1]
    scout = swarm.get_node(scout_id)
    route = scout._directory.get_route(coverage.shard)
    route.leader, route.timeout_count = None, 20
    route.candidates = [replica for replica in swarm.replica_ids if replica != leader]
    scout._writer._back_off(swarm.now, coverage.shard)
    assert not scout._writer.count_free_slots(coverage.shard, WriteClass.REGION)

    swarm.inject(leader, scout_id, coverage)
    assert route.target == leader
    assert scout._writer.count_free_slots(coverage.shard, WriteClass.REGION)


def test_leader_that_cannot_commit_broadcasts_no_coverage(start_swarm):
    swarm = start_swarm("sensor.width=32", "sensor.height=24", "duration_s=100")
    swarm.wait_until(lambda: swarm.list_deliveries(Coverage))
    _, leader, _, coverage = swarm.list_deliveries(Coverage)[-1]
    for replica in set(swarm.replica_ids) - {leader}:
        swarm.simulator.kill_node(replica)
    service = swarm.get_node(leader)._service
    swarm.wait_until(lambda: not service.get_shard_info(swarm.now, coverage.shard).connected)
    swarm.run_for(2)
    swarm.deliveries.clear()
    swarm.run_for(12)
    reply_times_s = {envelope.t for envelope in swarm.list_deliveries(ReadReply)}
    assert {envelope.t for envelope in swarm.list_deliveries(Coverage)} <= reply_times_s


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="working memory, margins, localization and the mesh leave under 1.5 MB of 2 MiB",
)
def test_scout_out_of_range_has_room_for_a_backlog_of_1_5_mb(start_swarm):
    fault = '{kind = "out_of_range", target = "scouts", count = 4, at_s = 1, duration_s = 30}'
    swarm = start_swarm(*FULL_SENSOR, f"faults=[{fault}]")
    swarm.run_for(10)
    scout = swarm.get_node(swarm.scout_ids[0])
    fixed_bytes = WORKING_MEMORY_BYTES + scout._context.nbytes
    fixed_bytes += _MEMORY_MARGIN_BYTES + _RETURN_RESERVE_BYTES + _MIN_CACHE_BYTES
    assert swarm.plan.memory_bytes - fixed_bytes >= 1_500_000
