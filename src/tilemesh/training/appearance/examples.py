"""Maps textured buildings to get training examples for the appearance weights."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance.layout import NO_BLOCK, index_blocks
from tilemesh.model.appearance.texels import project_voxels
from tilemesh.model.appearance.voxels import NO_VOXELS, accumulate_samples
from tilemesh.model.field.layout import CELL_COUNT, DIRECTION_COUNT
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.kernel import Records
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights
from tilemesh.training.appearance.photographs import PhotoPainter
from tilemesh.training.appearance.swarm import build_coverage
from tilemesh.training.examples import FIRST_SEED, build_training_world, misalign_swarm
from tilemesh.training.swarm import Observation, OfflineSwarm

_MIN_PLANE_BLOCKS: Final = 8
_DIRTY_SENSOR: Final = ("sensor.attitude_noise_deg=0.5", "sensor.dropout=0.05")


class Sweep(NamedTuple):
    states: dict[int, TileState]
    """The geometry at its end."""
    observations: list[Observation]


def record_sweep(swarm: OfflineSwarm, until_s: float) -> Sweep:
    swarm.observations = []
    deque(swarm.run_until(until_s), maxlen=0)
    return Sweep({tile: states[-1] for tile, states in swarm.versions.items()}, swarm.observations)


def create_training_swarm(building_index: int) -> OfflineSwarm:
    """Every other building has photographs in place of its generated textures."""
    seed = FIRST_SEED + building_index
    random = np.random.default_rng(seed)
    sensor = _DIRTY_SENSOR * (building_index % 4 < 3)
    world = build_training_world(seed, random, "building.textures=true", *sensor)
    swarm = OfflineSwarm(world, SceneModel(weights=Weights.create_untrained()))
    if building_index % 2:
        swarm.paint_frame = PhotoPainter(random).paint_frame
    if building_index % 3 == 1:
        misalign_swarm(swarm, random)
    return swarm


def record_training_sweep(building_index: int) -> Sweep:
    swarm = create_training_swarm(building_index)
    return record_sweep(swarm, swarm.world.flight_plan.sweep_end_s)


def project_samples(sweep: Sweep, observations: Iterable[Observation]) -> dict[int, Records]:
    """Return the texels of all `observations` together, on the geometry of `sweep`."""
    voxels, model = defaultdict[int, Records](lambda: NO_VOXELS), SceneModel()
    for item in observations:
        voxels[item.tile] = accumulate_samples(voxels[item.tile], *item[3:])
    return {
        tile: project_voxels(voxels[tile], build_coverage(model, sweep.states[tile]))
        for tile in voxels.keys() & sweep.states.keys()
    }


def list_planes(sweep: Sweep) -> Iterator[tuple[Records, Records]]:
    """Yield the examples that `train_layers` takes."""
    all_texels = project_samples(sweep, sweep.observations)
    for node_id in sorted({item.node_id for item in sweep.observations}):
        own = (item for item in sweep.observations if item.node_id == node_id)
        for tile, texels in project_samples(sweep, own).items():
            indices = index_blocks(all_texels[tile])[texels["site"]]
            for direction in range(DIRECTION_COUNT):
                is_kept = (texels["site"] // CELL_COUNT == direction) & (indices != NO_BLOCK)
                if np.count_nonzero(is_kept) >= _MIN_PLANE_BLOCKS:
                    yield texels[is_kept], all_texels[tile][indices[is_kept]]
