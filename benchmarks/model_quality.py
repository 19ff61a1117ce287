"""Measures map quality and coded sizes of the scene model, with no radio.

python benchmarks/model_quality.py demo --set merge.rule=mean --set merge.base=blank
"""

import argparse
from collections import Counter
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights, load_weights
from tilemesh.protocol.messages import Quality
from tilemesh.scenario.loader import load_scenario
from tilemesh.training.swarm import OfflineSwarm
from tilemesh.world.world import World, build_world

SCORE_NAMES = {
    "precision_min": "precision",
    "recall_min": "recall",
    "detail_precision_min": "detail precision",
    "detail_recall_min": "detail recall",
    "open_hole_share": "holes",
    "false_free_share": "false free",
    "free_recall": "free recall",
    "final_recall": "final recall",
    "f_score_10cm": "F@0.10",
    "color_psnr_db": "PSNR",
}


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenario", nargs="?", default="demo")
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="KEY=VALUE")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--until-s", type=float, help="default: the end of the first sweep")
    return parser


def load_world(arguments: argparse.Namespace) -> tuple[World, float]:
    """Return the world and the mission time at which its sensors stop."""
    world = build_world(load_scenario(arguments.scenario, arguments.overrides, arguments.seed))
    return world, arguments.until_s or world.flight_plan.sweep_end_s


def score_updates(world: World, truth: GroundTruth, updates: list[MapUpdate]) -> str:
    scorer = Scorer(world, truth)
    scorer.add_updates(updates)
    scores = scorer.finish(updates[0].t)
    values = ((label, getattr(scores, name)) for name, label in SCORE_NAMES.items())
    columns = [f"{label} {value:.3f}" for label, value in values if value is not None]
    return ", ".join([*columns, *(f"FAILS {failure}" for failure in scores.failures[:3])])


def report_views(
    world: World, truth: GroundTruth, model: SceneModel, states: Mapping[int, TileState], t: float
) -> None:
    for quality in Quality:
        views = {tile: model.build_view(state, quality) for tile, state in states.items()}
        sizes = [len(model.encode_view(view)) for view in views.values()]
        site_count = np.mean([view.codes.site_count for view in views.values()])
        print(f"{quality.name}: {np.mean(sizes):.1f} B a tile, {site_count:.0f} sites")
        if quality != Quality.EVIDENCE:
            updates = [
                MapUpdate(t, tile, model.extract_surface(world.grid, tile, view), view.cells)
                for tile, view in views.items()
            ]
            print("   ", score_updates(world, truth, updates))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--base-age", type=int, default=0, help="versions by which bases lag")
    parser.add_argument("--write-delay-s", type=float, default=12.0)
    parser.add_argument("--no-decoder", action="store_true", help="use the plain sum of levels")
    arguments = parser.parse_args()
    world, until_s = load_world(arguments)
    merge = world.scenario.merge
    weights = load_weights()
    if arguments.no_decoder:
        weights = replace(weights, decoder=Weights.create_untrained().decoder)
    model = SceneModel(merge.rule, weights=weights)
    quality = Quality.EVIDENCE if merge.base == "blank" else Quality.GEOMETRY
    swarm = OfflineSwarm(
        world, model, quality, arguments.base_age, arguments.write_delay_s, merge.send_redundant
    )
    totals = Counter[str]()
    for write in swarm.run_until(until_s):
        totals.update({"bases": 1, "base bytes": len(model.encode_view(write.base))})
        if write.payload:
            older, newer = (
                model.build_view(state, Quality.GEOMETRY)
                for state in swarm.versions[write.tile][-2:]
            )
            difference_bytes = len(model.encode_view(newer, older))
            totals.update({"deltas": 1, "delta bytes": len(write.payload)})
            totals.update({"difference bytes": difference_bytes})
    states = {tile: versions[-1] for tile, versions in swarm.versions.items()}
    means = ", ".join(f"{total / len(states):.1f} {name}" for name, total in totals.items())
    print(f"{len(states)} tiles in {until_s:.0f} s; per tile: {means}")
    report_views(world, GroundTruth(world), model, states, until_s)


if __name__ == "__main__":
    main()
