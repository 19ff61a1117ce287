"""A patterned floor in one tile, and scouts that look at it."""

from dataclasses import replace
from functools import cache, partial

import numpy as np

from testbed.model.scenes import GRID, apply_frames, create_floor, create_wall, render_frames
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality
from tilemesh.world.sensor.camera import unproject_frame

MODEL = SceneModel()
FLOOR, WALL = create_floor(0.15), create_wall(3.8)
CLOSE_POSITIONS = [(x, y, 1.4) for x in (1, 3) for y in (1, 3)]
STEP = 3


def compute_colors(points):
    """Random squares of 0.25 m at an angle to the grid, with a slow change of hue."""
    plane = points @ np.array([[0.9, 0.436], [-0.436, 0.9], [0.8, 0.0]])
    u, v = np.floor(plane / 0.25).astype(int).T % 32
    luma = np.random.default_rng(1).choice([50, 200], (32, 32))[u, v]
    return (luma[:, None] + np.outer(np.sin(points[:, 1]), [30, 0, -30])).astype(np.uint8)


def render_pattern(rectangles, positions, seed=0, **options):
    random, frames = np.random.default_rng(seed), []
    for frame in render_frames(rectangles, positions, seed, pose_noise_m=0, **options):
        color = np.zeros_like(frame.color)
        color[np.isfinite(frame.depth)] = compute_colors(unproject_frame(frame)[0])
        position = frame.position + random.normal(0, 0.02, 3)
        frames.append(replace(frame, color=color, position=position))
    return frames


@cache
def map_geometry():
    frames = render_pattern([FLOOR, WALL], CLOSE_POSITIONS)
    return apply_frames(MODEL, MODEL.create_state(), frames)


def train_features(frames, model=MODEL):
    samples = SampleStore(GRID)
    store = model.appearance.create_store(STEP, samples.estimate_surface)
    for frame in frames:
        samples.add_frame(frame, partial(store.add_samples, 0.0))
        while store.train_batch(0):
            pass
    while store.train_batch():
        pass
    return store.take_features(0)


def write_features(state, features, base_state=None):
    """Merge what `features` add to `base_state`, by default to `state`."""
    base = MODEL.build_view(base_state or state, Quality.EVIDENCE)
    while (delta := MODEL.appearance.create_delta(features, STEP, base)).payload:
        state, features = MODEL.merge_delta(state, base, delta.payload), delta.deferred_blocks
    return state


def measure_psnr(state, model=MODEL):
    surface = model.extract_surface(GRID, 0, MODEL.build_view(state, Quality.FULL))
    random = np.random.default_rng(0)
    faces = random.integers(len(surface.faces), size=20_000)
    corners = surface.vertices[surface.faces[faces]]
    points = np.einsum("nc,nck->nk", random.dirichlet([1, 1, 1], len(faces)), corners)
    colors = surface.sample_colors(faces, points.astype(np.float32))
    return 10 * np.log10(255**2 / np.mean((colors - compute_colors(points).astype(float)) ** 2))
