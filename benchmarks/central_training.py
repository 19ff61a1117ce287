"""Compares the federated map with central training on all frames, the bound on its quality.

The central model is fitted once, on every sample of every scout, with no radio, no redundancy
filter and no merging.

    python benchmarks/central_training.py demo --seed 2
"""

from model_quality import create_parser, load_world, report_views

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality
from tilemesh.training.swarm import OfflineSwarm
from tilemesh.world.world import World


def train_centrally(world: World, model: SceneModel, until_s: float) -> dict[int, TileState]:
    store = SampleStore(world.grid, keep_redundant=True)
    for node_id in world.flight_plan.flights:
        for index in range(len(world.get_frame_times(node_id, until_s))):
            store.add_frame(world.render_frame(node_id, index))
    blank = model.create_state()
    base = model.build_view(blank, Quality.EVIDENCE)
    return {
        tile: model.merge_delta(blank, base, payload)
        for tile in store.list_tiles()
        if (payload := model.fit_delta(store.take_samples(tile), base).payload)
    }


def main() -> None:
    world, until_s = load_world(create_parser(__doc__).parse_args())
    model, truth = SceneModel(world.scenario.merge.rule), GroundTruth(world)
    print(f"Central training on {until_s:.0f} s of frames")
    report_views(world, truth, model, train_centrally(world, model, until_s), until_s)
    swarm = OfflineSwarm(world, model)
    delta_count = sum(bool(write.payload) for write in swarm.run_until(until_s))
    print(f"Federated, {delta_count / len(swarm.versions):.1f} deltas a tile")
    states = {tile: versions[-1] for tile, versions in swarm.versions.items()}
    report_views(world, truth, model, states, until_s)


if __name__ == "__main__":
    main()
