from dataclasses import replace

import numpy as np
import pytest

from testbed.model.appearance.patterns import (
    CLOSE_POSITIONS,
    FLOOR,
    MODEL,
    WALL,
    map_geometry,
    measure_psnr,
    render_pattern,
    train_features,
    write_features,
)
from testbed.model.scenes import GRID, apply_frames, render_frames
from tilemesh.model.appearance import restoration
from tilemesh.model.appearance.blocks import Appearance, create_blocks, list_blocks
from tilemesh.model.appearance.layout import FIRST_TEXEL_NODE, NODE_COUNT, find_adjacent_blocks
from tilemesh.model.appearance.network import ACTIVATION_DTYPE, run_backward, run_forward
from tilemesh.model.appearance.training import build_targets, train_blocks
from tilemesh.model.field.views import TileView
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights, load_weights
from tilemesh.protocol.messages import Quality
from tilemesh.training.adam import Adam
from tilemesh.training.appearance.examples import Sweep, list_planes
from tilemesh.training.appearance.network import _add_example_gradients, train_layers
from tilemesh.training.appearance.restoration import train_restorer
from tilemesh.training.swarm import Observation


def test_backward_pass_matches_finite_differences():
    random, layers = np.random.default_rng(0), load_weights().appearance_layers
    adjacent = find_adjacent_blocks(create_blocks(np.arange(18)))
    activations = np.zeros(len(adjacent), ACTIVATION_DTYPE)
    features = random.normal(0, 12, activations["features"].shape)
    loss_weights = random.normal(size=(len(adjacent), NODE_COUNT))
    loss_weights[:, :FIRST_TEXEL_NODE] = 0

    def compute_loss(features):
        activations["features"] = features
        run_forward(layers, activations, adjacent, 3)
        return np.sum(activations["nodes"] * loss_weights)

    compute_loss(features)
    assert activations["saturated_units"].any()
    activations["node_gradients"] = loss_weights
    run_backward(layers, activations, adjacent, 3)
    errors = []
    for index in zip(*(random.integers(size, size=200) for size in features.shape), strict=True):
        step = np.zeros_like(features)
        step[index] = 0.01
        slope = (compute_loss(features + step) - compute_loss(features - step)) / 0.02
        errors.append(abs(slope - activations["feature_gradients"][index]))
    assert np.quantile(errors, 0.9) == pytest.approx(0, abs=0.02)


def test_pretraining_descends_on_the_error_of_quantized_features():
    observations, store = [], SampleStore(GRID)
    for frame in render_pattern([FLOOR, WALL], CLOSE_POSITIONS):
        store.add_frame(frame, lambda *fields: observations.append(Observation(0, 1, *fields)))
    planes = list(list_planes(Sweep({0: map_geometry()}, observations)))
    (layers, _), texels, errors = train_layers(planes, 3), planes[0][0], []
    blocks, _ = train_blocks(layers, texels, 8)
    optimizer = Adam(layers.view(np.float32), 0.004, 100)
    for _ in range(100):
        gradients = np.zeros_like(layers)
        errors.append(_add_example_gradients(layers, blocks, build_targets(texels), gradients))
        optimizer.take_step(gradients.view(np.float32))
    assert errors[-1] < 0.9 * errors[0]


def test_restoration_improves_a_coarse_map_of_a_pattern():
    state = write_features(
        map_geometry(), train_features(render_pattern([FLOOR, WALL], [(2, 2, 2.6)]))
    )
    plain_weights = replace(load_weights(), restorer=Weights.create_untrained().restorer)
    assert measure_psnr(state) > measure_psnr(state, SceneModel(weights=plain_weights)) + 0.15
    assert SceneModel(weights=plain_weights).model_hash == MODEL.model_hash


def test_restoration_invents_no_detail_on_flat_color():
    state = apply_frames(MODEL, MODEL.create_state(), render_frames([FLOOR, WALL], CLOSE_POSITIONS))
    geometry = MODEL.build_view(state, Quality.FULL).codes
    blocks = list_blocks(geometry)
    blocks["weights"], blocks["features"][:, 0] = 128, (78, -18, -24)  # The scene's colour.
    view = TileView(Quality.FULL, geometry, Appearance(6, blocks.tobytes()))
    texels = MODEL.extract_surface(GRID, 0, view).texture.texels
    assert texels.std(axis=(0, 1, 2)).max() < 4


def test_restorer_learns_a_correction_that_its_inputs_determine():
    inputs = np.random.default_rng(0).normal(size=(20_000, restoration.INPUT_COUNT))
    changes = np.hstack([0.5 * inputs[:, :16], np.zeros((len(inputs), 2))])
    _, gain_db = train_restorer([np.hstack([inputs, changes, np.ones_like(changes)])])
    assert gain_db > 4
