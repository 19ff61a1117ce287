"""What scouts learn of the map's coverage, and the gain that they predict from it."""

import numpy as np
import pytest
from msgspec.structs import replace

from testbed.nodes.probes import TEXTURED
from tilemesh.nodes.coverage_messages import (
    COMPLETE_LEVEL,
    PAGE_TILE_COUNT,
    UNKNOWN_CELL_COUNTS,
    Coverage,
    decode_levels,
    encode_levels,
    find_level,
    measure_level,
    measure_texture_level,
)
from tilemesh.nodes.scout.evidence import PendingTile
from tilemesh.protocol.messages import Quality, ReadReply
from tilemesh.protocol.mission import TABLET_ID

SMALL_SENSOR = "sensor.width=32", "sensor.height=24"


def measure_levels(swarm, envelope, measure=measure_level):
    service = swarm.get_node(envelope.source)._service
    return [
        measure(swarm.model.build_view(service.load_state(tile), Quality.EVIDENCE))
        for tile in swarm.placement.get_tiles(envelope.message.shard)
    ]


@pytest.mark.parametrize("tile_count", [1, 5, PAGE_TILE_COUNT])
def test_levels_survive_their_coding(tile_count):
    levels = np.random.default_rng(tile_count).integers(0, 16, tile_count, np.uint8)
    assert decode_levels(encode_levels(levels))[:tile_count].tolist() == levels.tolist()


def test_level_never_understates_the_unknown_cells():
    for count in range(UNKNOWN_CELL_COUNTS[0] + 1):
        level = find_level(count)
        assert UNKNOWN_CELL_COUNTS[level] >= count
        assert level == COMPLETE_LEVEL or UNKNOWN_CELL_COUNTS[level + 1] < count


@pytest.mark.parametrize("frame_bytes", [64, 250])
def test_broadcasts_match_the_map_and_end_with_the_reads(start_swarm, frame_bytes):
    swarm = start_swarm(*SMALL_SENSOR, f"radio.frame_bytes={frame_bytes}")
    swarm.drain()
    last = swarm.list_deliveries(Coverage)[-1]
    expected = measure_levels(swarm, last)
    assert decode_levels(last.message.levels)[: len(expected)].tolist() == expected
    assert max(expected) > COMPLETE_LEVEL / 2
    server = swarm.get_node(last.source)._coverage
    server.poll(swarm.now + 61)
    assert server.nbytes == 0


def test_distant_scout_gets_the_coverage_with_its_bases(start_swarm, monkeypatch):
    monkeypatch.setattr("tilemesh.nodes.replica.coverage._NEIGHBOUR_TIMEOUT_S", -1)
    swarm = start_swarm(*SMALL_SENSOR)
    for replica in swarm.replica_ids:
        swarm.get_node(replica)._coverage._broadcast_page = lambda now, page: None
    swarm.run_for(25)
    reply_times_s = {(e.t, e.destination) for e in swarm.list_deliveries(ReadReply)}
    envelopes = swarm.list_deliveries(Coverage)
    assert sum((e.t, e.destination) in reply_times_s for e in envelopes) > 0.8 * len(envelopes) > 0
    assert any(envelopes[-1].message.levels)


def test_tiles_of_an_earlier_sortie_count_as_blank(start_swarm):
    swarm = start_swarm(*SMALL_SENSOR)
    swarm.wait_until(lambda: any(any(e.message.levels) for e in swarm.list_deliveries(Coverage)))
    server = swarm.get_node(swarm.list_deliveries(Coverage)[-1].source)._coverage
    page = max(server._pages.values(), key=lambda page: page.levels.max())
    assert page.levels.any()
    server._context.plan = replace(swarm.plan, sortie=replace(swarm.plan.sortie, start_s=3600))
    page.versions[:] = 0
    server._measure_page(page, PAGE_TILE_COUNT)
    assert not page.levels.any()


def test_only_the_deltas_of_others_lower_the_predicted_gain(start_swarm):
    swarm = start_swarm()
    forecast, tile = swarm.get_node(swarm.scout_ids[0])._forecast, swarm.placement.get_tiles(0)[0]
    pending, gains_m2 = PendingTile(0, 0, 0, 10), []
    for level in range(COMPLETE_LEVEL + 1):
        forecast.handle_coverage(0, Coverage(0, 0, encode_levels(np.array([level], np.uint8))))
        gains_m2.append(forecast.predict_gain(tile, pending))
    assert gains_m2[0] == 10 > 20 * gains_m2[-1] > 0
    assert (np.diff(gains_m2) < 0).all()
    forecast.record_delta(tile, unknown_count=0)
    assert forecast.predict_gain(tile, pending) == 10


def test_scouts_drop_the_bulk_of_tiles_whose_texture_is_far_better(start_swarm):
    swarm = start_swarm(*TEXTURED, "duration_s=100")
    swarm.get_node(TABLET_ID)._feed.permits.check_permit = lambda now: False
    scout = swarm.get_node(swarm.scout_ids[0])
    writer, trained = scout._appearance, scout._appearance.store.trained_tiles
    swarm.wait_until(lambda: sum(4 < item.coverage < 80 for item in trained.values()) >= 2)
    tile, other = [t for t, item in trained.items() if 4 < item.coverage < 80][:2]
    shard = swarm.placement.tile_shards[tile]
    assert tile in writer._list_bulk_tiles()
    is_covered = np.array(swarm.placement.get_tiles(shard)) == tile
    levels = encode_levels((COMPLETE_LEVEL * is_covered).astype(np.uint8))
    scout._forecast.handle_coverage(swarm.now, Coverage(shard, 0, levels, is_texture=True))
    assert tile not in writer._list_bulk_tiles()
    writer._drop_covered_tiles()
    assert not (tile in trained and trained[tile].has_bulk)
    assert trained[other].has_bulk


def test_leader_announces_its_textures(start_swarm):
    swarm = start_swarm(*TEXTURED)
    swarm.drain()
    last = [e for e in swarm.list_deliveries(Coverage) if e.message.is_texture][-1]
    expected = measure_levels(swarm, last, measure_texture_level)
    assert decode_levels(last.message.levels)[: len(expected)].tolist() == expected
    assert max(expected) > 4
