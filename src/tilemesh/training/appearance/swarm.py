"""Trains and merges appearance from recorded samples, on finished geometry and with no radio."""

import itertools
import math
from collections.abc import Iterable, Iterator

from tilemesh.model.appearance.store import AppearanceStore
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality
from tilemesh.training.swarm import Observation, Write


def write_appearance(
    model: SceneModel, states: dict[int, TileState], observations: Iterable[Observation], step: int
) -> Iterator[Write]:
    """Update `states` as scouts would that write each tile as soon as they have trained it."""
    stores: dict[int, AppearanceStore] = {}

    def write_tiles(t: float, store: AppearanceStore) -> Iterator[Write]:
        while store.train_batch(t):
            pass
        for tile in [tile for tile in store.list_writable_tiles() if tile in states]:
            base = model.build_view(states[tile], Quality.EVIDENCE)
            delta = model.appearance.create_delta(store.take_features(tile), step, base)
            store.record_map_evidence(tile, delta.map_evidence)
            store.add_features(tile, delta.deferred_blocks)
            if delta.payload:
                states[tile] = model.merge_delta(states[tile], base, delta.payload)
            yield Write(t, tile, base, delta.payload)

    for (t, node_id), frame in itertools.groupby(observations, lambda item: item[:2]):
        store = stores[node_id] = stores.get(node_id) or model.appearance.create_store(step)
        for observation in frame:
            store.add_samples(t, *observation[2:])
        yield from write_tiles(t, store)
    for store in stores.values():
        while store.has_texels or states.keys() & store.list_writable_tiles():
            yield from write_tiles(math.inf, store)
