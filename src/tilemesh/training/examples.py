"""Maps generated buildings to get training examples for the shipped weights.

Half of the buildings are rotated, shifted and scaled against the tile grid, since real sites are
not aligned with it. Sensor noise, damage and the scouts' write policy vary as well.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.transform import Rotation

from tilemesh.model.codec.tile_codec import NO_REFERENCE, Content
from tilemesh.model.field.site_codes import DELTA_KIND
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.surface import decoder
from tilemesh.model.surface.extraction import list_patches
from tilemesh.model.weights import Weights
from tilemesh.protocol.messages import Quality
from tilemesh.scenario.loader import load_scenario
from tilemesh.training.swarm import OfflineSwarm
from tilemesh.training.targets import measure_targets
from tilemesh.world.building import Building
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import World, build_world, create_grid

FIRST_SEED: Final = 1_000_000_000
"""Training buildings use this seed and the following ones."""

_DECODER_TILES: Final = 24


@dataclass
class Examples:
    contents: list[tuple[Content, Content]] = field(default_factory=list)
    """(content, reference) pairs for the range coder."""
    inputs: list[NDArray[np.float32]] = field(default_factory=list)
    """Decoder inputs, one array per view."""
    targets: list[NDArray[np.float32]] = field(default_factory=list)
    """Decoder outputs; NaN where there is no true surface to compare with."""


def build_training_world(seed: int, random: np.random.Generator, *overrides: str) -> World:
    settings = {
        "building.floors": 2,
        "building.width_m": random.choice([20, 24, 28, 32]),
        "building.depth_m": random.choice([24, 28, 32]),
        "building.floor_height_m": 3 if seed % 4 != 3 else round(random.uniform(2.6, 4.5), 2),
        "building.collapse": round(random.uniform(0.05, 0.5), 2),
        "swarm.drones": random.choice([10, 14]),
        "sensor.depth_noise": random.choice([0.005, 0.01, 0.01, 0.01, 0.02]),
        "sensor.pose_noise_m": random.choice([0.01, 0.02, 0.02, 0.02, 0.04]),
    }
    defaults = [f"{key}={value}" for key, value in settings.items()]
    return build_world(load_scenario("demo", [*defaults, *overrides], seed))


def misalign_swarm(swarm: OfflineSwarm, random: np.random.Generator) -> Building:
    """Rotate the swarm's frames and shift its grid; return the building as the swarm sees it."""
    building = swarm.world.building
    yaw_rad = random.choice([0, math.pi / 2, random.uniform(0, 2 * math.pi)])
    tilts_rad = random.normal(0, 0.15, 2) * (random.random() < 0.2)
    rotation = Rotation.from_euler("xyz", [*tilts_rad, yaw_rad]).as_matrix()
    corners = np.array(list(itertools.product(*zip(*building.bounds, strict=True)))) @ rotation.T
    bounds = tuple(corners.min(axis=0) - random.uniform(0, 3, 3)), tuple(corners.max(axis=0))
    swarm.grid = create_grid(bounds, random.choice([4, 4, random.uniform(2.5, 5)]))
    swarm.transform_frame = lambda frame: replace(
        frame, position=rotation @ frame.position, rotation=rotation @ frame.rotation
    )
    return replace(building, vertices=(building.vertices @ rotation.T).astype(np.float32))


def collect_examples(building_index: int) -> Examples:
    """Map one training building, and return its deltas, views and decoder examples."""
    seed = FIRST_SEED + building_index
    random = np.random.default_rng(seed)
    world = build_training_world(seed, random)
    model = SceneModel(weights=Weights.create_untrained())
    swarm = OfflineSwarm(
        world,
        model,
        base_quality=Quality.EVIDENCE if building_index % 5 == 4 else Quality.GEOMETRY,
        write_delay_s=random.choice([6, 12, 24]),
        keep_redundant=building_index % 7 == 6,
    )
    building = misalign_swarm(swarm, random) if building_index % 2 else world.building
    examples = Examples()
    for write in swarm.run_until(world.flight_plan.sweep_end_s):
        if write.payload:
            _, base, codes, *_ = model.decode_delta(write.payload, write.base)
            reference = Content(base.quality, base.codes)
            examples.contents.append((Content(DELTA_KIND, codes), reference))
    for versions in swarm.versions.values():
        examples.contents += _sample_view_pairs(model, versions, random)
    caster, grid = RayCaster(building), swarm.grid or world.grid
    for tile in random.permutation(list(swarm.versions))[:_DECODER_TILES].tolist():
        for quality in (Quality.GEOMETRY, Quality.FULL):
            patches = list_patches(model.build_view(swarm.versions[tile][-1], quality))
            if len(patches.keys) > 0:
                targets = measure_targets(patches, caster, grid, tile)
                if quality != Quality.FULL:
                    targets[:, decoder.COLORS :] = np.nan
                examples.inputs.append(patches.inputs)
                examples.targets.append(targets)
    return examples


def _sample_view_pairs(
    model: SceneModel, versions: list[TileState], random: np.random.Generator
) -> Iterator[tuple[Content, Content]]:
    """Yield views of one tile, each alone and relative to a view that the reader holds."""
    for quality in (*Quality, Quality.GEOMETRY, Quality.GEOMETRY):
        older, newer = np.sort(random.integers(1, len(versions) + 2, 2).clip(0, len(versions) - 1))
        older = max(0, newer - 1) if random.random() < 0.4 else older
        held_quality = quality if random.random() < 0.8 else Quality(int(random.integers(3)))
        if quality == Quality.FULL and random.random() < 0.5:
            held_quality = Quality.GEOMETRY
        content = Content(quality, model.build_view(versions[newer], quality).codes)
        yield content, NO_REFERENCE
        yield content, Content(held_quality, model.build_view(versions[older], held_quality).codes)
