"""Pose error of scouts on their planned flights, with an instant shared map and no radio.

python -m benchmarks.localization SCENARIO [--set KEY=VALUE]... [--seeds N] [--scouts N] [--alone]
    [--shear X]

`--shear` adds that multiple of y to x, so that the building's walls are not at right angles.
"""

import argparse
import time
from dataclasses import replace

import numpy as np

from tilemesh.localization.localizer import Localizer
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import load_building, plan_world

WRITE_INTERVAL_FRAMES = 12
MIN_NOVELTY_M2 = 1


def shear_building(building, shear):
    matrix = np.array([[1, 0, 0], [shear, 1, 0], [0, 0, 1]], building.vertices.dtype)
    return replace(
        building,
        vertices=building.vertices @ matrix,
        bounds=tuple(map(tuple, (building.bounds @ matrix).tolist())),
        entrance=tuple((building.entrance @ matrix).tolist()),
        landings=tuple(tuple((landing @ matrix).tolist()) for landing in building.landings),
    )


class Scout:
    def __init__(self, world, states):
        self.grid, self.states, self.model = world.grid, states, SceneModel()
        self.localizer = Localizer(
            world.grid, world.building.floor_levels_m, odometry=world.scenario.declared_odometry
        )
        self.store = SampleStore(world.grid)

    def write_tiles(self, now):
        model, store = self.model, self.store
        for tile in [t for t in store.list_tiles() if store.get_novelty(t) > MIN_NOVELTY_M2]:
            state = self.states.get(tile) or model.create_state()
            base = model.build_view(state, Quality.GEOMETRY)
            self.localizer.record_view(now, tile, base)
            store.record_view(tile, base)
            if not self.localizer.is_verified:
                store.shed_samples(tile)
            elif payload := model.fit_delta(store.take_samples(tile), base).payload:
                self.states[tile] = model.merge_delta(state, base, payload)


def fly_scouts(world, scout_count, shares_map):
    """Yield one row of measurements for each frame."""
    node_ids = [n for n in world.flight_plan.flights if len(world.get_frame_times(n))]
    states = {}
    scouts = {n: Scout(world, states) for n in node_ids[:: max(1, len(node_ids) // scout_count)]}
    frames = [(t, n, index) for n in scouts for index, t in enumerate(world.get_frame_times(n))]
    for t, node_id, index in sorted(frames):
        scout, frame = scouts[node_id], world.render_frame(node_id, index)
        true_position = world.flight_plan.flights[node_id].get_position(t)
        localizer, start_s = scout.localizer, time.thread_time()
        corrected = localizer.correct_frame(t, frame)
        elapsed_s = time.thread_time() - start_s
        error_m = np.linalg.norm(corrected.position - true_position)
        yield (
            error_m,
            np.linalg.norm(frame.position - true_position),
            error_m <= max(localizer.uncertainty_m, BASE_UNCERTAINTY_M),
            localizer.is_correcting,
            localizer.is_lost,
            elapsed_s,
        )
        if shares_map:
            scout.store.add_frame(corrected)
            if (index + 1) % WRITE_INTERVAL_FRAMES == 0:
                scout.write_tiles(t)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--scouts", type=int, default=20, help="fly only about this many")
    parser.add_argument("--alone", action="store_true", help="without the shared map")
    parser.add_argument("--shear", type=float, default=0)
    arguments = parser.parse_args()
    for seed in range(1, arguments.seeds + 1):
        scenario = load_scenario(arguments.scenario, arguments.overrides, seed)
        world = plan_world(scenario, shear_building(load_building(scenario), arguments.shear))
        rows = np.array(list(fly_scouts(world, arguments.scouts, not arguments.alone)))
        errors_m, raw_errors_m, is_covered, is_correcting, is_lost, times_s = rows.T
        print(
            f"seed {seed}: p50, p90, p99 {np.quantile(errors_m, (0.5, 0.9, 0.99)).round(3)} m, "
            f"uncorrected p90 {np.quantile(raw_errors_m, 0.9):.3f} m; frames covered "
            f"{is_covered.mean():.1%}, corrected {is_correcting.mean():.1%}, lost "
            f"{is_lost.mean():.1%}; {1000 * times_s[1:].mean():.2f} ms per frame",
            flush=True,
        )


if __name__ == "__main__":
    main()
