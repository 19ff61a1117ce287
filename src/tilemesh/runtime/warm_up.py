"""Loads the compiled kernels before node processes are forked, so that all share one copy."""

from typing import Final

from tilemesh.model.sampling import SampleStore, TileSamples
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.tile_state import TileState
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.placement import plan_shards
from tilemesh.world.world import World

_FRAME_COUNT: Final = 4


def warm_kernels(world: World, plan: MissionPlan) -> None:
    """Take a few frames of one scout through every stage from the sensor to the tablet."""
    plan_shards(plan)
    world.flight_plan.get_positions(0)
    scout = max(world.flight_plan.flights, key=lambda node_id: len(world.get_frame_times(node_id)))
    frame_count = len(world.get_frame_times(scout))
    model = SceneModel(plan.merge_rule)
    store = SampleStore(plan.grid, plan.send_redundant, lambda operation_count: None)
    for frame_index in range(0, frame_count, 1 + frame_count // _FRAME_COUNT):
        store.add_frame(world.render_frame(scout, frame_index))
    for tile in sorted(store.list_tiles(), key=store.get_novelty)[-2:]:
        samples = store.take_samples(tile)
        store.restore_samples(tile, samples)
        store.restore_samples(tile, samples)
        state = _merge_samples(model, samples)
        for quality in Quality:
            store.note_view(tile, model.build_view(state, quality))
            store.get_novelty(tile)


def _merge_samples(model: SceneModel, samples: TileSamples) -> TileState:
    state, reference = model.create_state(), None
    for quality in Quality:
        view = model.build_view(state, quality)
        model.measure_gain(view, reference)
        model.decode_view(model.encode_view(view), quality)
        reference = model.decode_view(model.encode_view(view, reference), quality, reference)
        model.fit_delta(samples, reference, keep_redundant=False)
        if payload := model.fit_delta(samples, reference, keep_redundant=True).payload:
            model.merge_delta(state, view, payload)
            state = model.merge_delta(TileState.from_bytes(state.to_bytes()), view, payload)
    return state
