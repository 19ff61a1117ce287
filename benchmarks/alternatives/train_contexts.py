"""Trains the context model of voxel streaming on a building that no benchmark flies.

python -m benchmarks.alternatives.train_contexts
"""

from typing import Final

import numpy as np

from benchmarks.alternatives import voxel_codec
from benchmarks.alternatives.voxel_codec import (
    CONTEXT_COUNT,
    LOGIT_SCALE,
    REQUIRED,
    Occupancy,
    Stream,
)
from benchmarks.alternatives.voxel_map import VoxelMap
from benchmarks.alternatives.voxel_settings import VoxelSettings
from tilemesh.model.kernel import Codes, Integers, ignore_operations
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import World, build_world

_SEED: Final = 900_001
_OVERRIDES: Final = ("building.floors=4", "swarm.drones=64", "swarm.hotspot_drones=0")
_INTERVAL_S: Final = 25.0
_MIN_NEW_AREA_M2: Final = 2.0
_PASS_COUNT: Final = 5
_BACKOFF_BITS: Final = 5

History = list[Occupancy]
"""The successive demands of one scout in one tile."""


def collect_histories(world: World, node_id: int, settings: VoxelSettings) -> list[History]:
    flight = world.flight_plan.flights[node_id]
    voxel_map = VoxelMap(world.grid, settings, ignore_operations)
    histories: dict[int, History] = {}
    tiles: set[int] = set()
    snapshot_s = flight.arrival_s + _INTERVAL_S
    for index, t in enumerate(world.get_frame_times(node_id, flight.sweep_end_s)):
        if t >= flight.arrival_s:
            voxel_map.add_frame(world.render_frame(node_id, index), tiles.add)
        if t < snapshot_s:
            continue
        snapshot_s += _INTERVAL_S
        for tile in tiles:
            if voxel_map.measure_new_area(tile) >= _MIN_NEW_AREA_M2:
                demand = voxel_map.classify_tile(tile)
                histories.setdefault(tile, []).append(demand)
                voxel_map.set_sent(
                    tile, Occupancy(*(levels // np.uint8(REQUIRED) for levels in demand))
                )
    return list(histories.values())


def estimate_logits(counts: Integers) -> Codes:
    """Smooth each context toward all contexts with the same nearest neighbours."""
    grouped = counts.reshape(2, -1, 1 << _BACKOFF_BITS, 2)
    prior = grouped.sum(axis=1, keepdims=True) + 0.5
    smoothed = (grouped + 2 * prior / prior.sum(axis=-1, keepdims=True)).reshape(counts.shape)
    logits = LOGIT_SCALE * np.log(smoothed[..., 1] / smoothed[..., 0])
    return np.asarray(np.rint(logits).clip(-120, 120), np.int8)


def train_logits(histories: list[History], settings: VoxelSettings) -> Codes:
    """Alternate coding and counting, since the model decides the optional bits."""
    logits = np.zeros((2, CONTEXT_COUNT), np.int8)
    for pass_index in range(_PASS_COUNT):
        counts, byte_count = np.zeros((2, CONTEXT_COUNT, 2), np.int64), 0
        for history in histories:
            sent = voxel_codec.create_blank(settings.voxel_shape)
            for demand in history:
                stream = Stream(logits, counts=counts)
                sent = stream.code_occupancy(demand, sent)
                byte_count += stream.byte_count
        print(f"pass {pass_index}: {byte_count / sum(map(len, histories)):.1f} B per difference")
        logits = estimate_logits(counts)
    return logits


def main() -> None:
    settings = VoxelSettings()
    world = build_world(load_scenario("pollard", _OVERRIDES, _SEED))
    scouts = [n for n, flight in world.flight_plan.flights.items() if flight.role == "scout"]
    histories = [item for n in scouts for item in collect_histories(world, n, settings)]
    np.savez_compressed(
        voxel_codec.LOGITS_PATH,
        format_version=voxel_codec.FORMAT_VERSION,
        logits=train_logits(histories, settings),
    )


if __name__ == "__main__":
    main()
