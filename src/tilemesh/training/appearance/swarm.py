"""Trains and merges appearance from recorded samples, on finished geometry and with no radio."""

import itertools
from collections.abc import Iterable, Iterator
from functools import cache

from tilemesh.model.appearance.store import AppearanceStore
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.kernel import Shorts
from tilemesh.model.sampling.mapped_tile import list_view_patches, scatter_patches
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality
from tilemesh.training.swarm import Observation, Write


def build_coverage(model: SceneModel, state: TileState) -> Shorts:
    view = model.build_view(state, Quality.GEOMETRY)
    return scatter_patches(list_view_patches(view.codes.to_dense(), int(view.quality)))


def write_appearance(
    model: SceneModel, states: dict[int, TileState], observations: Iterable[Observation], step: int
) -> Iterator[Write]:
    """Update `states` as scouts would that all wait, and then write their best tiles first."""
    get_coverage = cache(lambda tile: build_coverage(model, states.get(tile, model.create_state())))
    stores: dict[int, AppearanceStore] = {}
    for (t, node_id), frame in itertools.groupby(observations, lambda item: item[:2]):
        if node_id not in stores:
            stores[node_id] = model.appearance.create_store(step, get_coverage)
        for observation in frame:
            stores[node_id].add_samples(t, *observation[2:])
        while stores[node_id].train_batch(t):
            pass
    queues = []
    for store in stores.values():
        while store.train_batch():
            pass
        tiles = sorted(store.trained_tiles, key=lambda tile: -store.trained_tiles[tile].coverage)
        queues.append([(store, tile) for tile in tiles])
    for store, tile in filter(None, itertools.chain(*itertools.zip_longest(*queues))):
        features = store.take_features(tile)
        while len(features):
            base = model.build_view(states[tile], Quality.EVIDENCE)
            payload, _, features, *_ = model.appearance.create_delta(features, step, base)
            if payload:
                states[tile] = model.merge_delta(states[tile], base, payload)
            yield Write(0, tile, base, payload)
