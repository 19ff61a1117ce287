"""What a scout has seen of a sign reaches the tablet before the mission counts as drained."""

import numpy as np
import pytest

from testbed.nodes.probes import TEXTURED
from tilemesh.model.appearance import training
from tilemesh.model.appearance.blocks import CONFIDENCE_WEIGHTS
from tilemesh.model.appearance.layout import LUMA_ROOT
from tilemesh.model.appearance.selection import find_markings
from tilemesh.protocol.messages import Quality


def list_marked_tiles(swarm):
    views = {v.tile: swarm.model.decode_view(v.data, v.quality) for v in swarm.read_tablet_views()}
    return {tile for tile, v in views.items() if find_markings(v.appearance.copy_blocks()).any()}


def count_shown_signs(swarm):
    grid, tiles, count = swarm.plan.grid, list_marked_tiles(swarm), 0
    for target in swarm.world.building.targets:
        indices = (np.subtract(target.points, grid.origin) // grid.tile_size_m).astype(int)
        count += any(grid.get_tile_id(*index) in tiles for index in indices.reshape(-1, 3).tolist())
    return count


@pytest.mark.parametrize("seed", [1, 2])
def test_scout_evicts_its_caches_before_unsent_markings(start_swarm, monkeypatch, seed):
    """A scout that is out of range needs memory until it has evicted its last cache entry."""
    fault = 'faults=[{at_s=1, kind="out_of_range", target="scouts", duration_s=75}]'
    counts = []
    for is_memory_low in (False, True):
        swarm = start_swarm(*TEXTURED, "swarm.drones=4", "duration_s=60", f"seed={seed}", fault)
        swarm.run_for(74)
        scout = swarm.get_node(swarm.scout_ids[0])
        frames = scout._evidence._store._recent_frames
        if is_memory_low:
            with monkeypatch.context() as patch:
                patch.setattr(scout, "get_memory_bytes", lambda held=frames: 10**7 * held.nbytes)
                scout._enforce_memory_limit(swarm.now)
            assert not scout._evidence.evict_cache_entry()
        swarm.drain()
        counts.append(count_shown_signs(swarm))
    assert counts[1] == counts[0] >= 3


def test_faint_marking_of_one_block_is_delivered_before_the_drain(start_swarm, monkeypatch):
    """Each batch of the scout's training yields one block of high contrast, as seen from afar."""
    swarm = start_swarm(*TEXTURED, "swarm.drones=4")
    store, expected_tiles = swarm.get_node(swarm.scout_ids[0])._appearance.store, set()
    train_blocks, pop_batch, tiles = training.train_blocks, store._pop_batch, []

    def pop_and_record_batch(*arguments):
        tiles.append(store._batches[-1][0])
        return pop_batch(*arguments)

    def train_one_marking(*arguments):
        blocks, operation_count = train_blocks(*arguments)
        blocks = blocks[blocks["weights"][:, 0] >= 32][:1]
        blocks["weights"], blocks["features"][:, LUMA_ROOT] = CONFIDENCE_WEIGHTS[3], 60
        expected_tiles.update(tiles[-1:] * len(blocks))
        return blocks, operation_count

    monkeypatch.setattr(store, "_pop_batch", pop_and_record_batch)
    monkeypatch.setattr(training, "train_blocks", train_one_marking)
    swarm.drain()
    assert len(expected_tiles) >= 5
    assert expected_tiles <= list_marked_tiles(swarm)


def test_plain_color_arrives_on_a_busy_channel_once_the_map_has_stopped_growing(start_swarm):
    swarm = start_swarm("radio.shared_channel=true", "duration_s=130")
    for node_id in swarm.replica_ids:
        swarm.get_node(node_id)._mesh.get_contention = lambda: 1.0
    swarm.run_for(130)
    assert np.mean([q == Quality.FULL for *_, q in swarm.read_tablet_map().values()]) > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="appearance is dropped before caches")
def test_scout_evicts_cached_views_before_unsent_appearance(start_swarm, monkeypatch):
    swarm = start_swarm(*TEXTURED, "swarm.drones=4")
    scout = swarm.get_node(swarm.scout_ids[0])
    swarm.run_for(25)
    store, get_memory_bytes = scout._appearance.store, scout.get_memory_bytes
    appearance_bytes = store.nbytes
    usage = iter([swarm.plan.memory_bytes])
    monkeypatch.setattr(scout, "get_memory_bytes", lambda: next(usage, get_memory_bytes()))
    scout._enforce_memory_limit(swarm.now)
    assert store.nbytes == appearance_bytes or not scout._evidence.evict_cache_entry()
