import numpy as np
import pytest

from tests.model.appearance.patterns import (
    CLOSE_POSITIONS,
    FLOOR,
    WALL,
    map_geometry,
    render_pattern,
)
from tests.model.scenes import GRID
from tilemesh.model.appearance.blocks import create_blocks
from tilemesh.model.appearance.layout import FIRST_TEXEL_NODE, NODE_COUNT, find_adjacent_blocks
from tilemesh.model.appearance.network import ACTIVATION_DTYPE, run_backward, run_forward
from tilemesh.model.appearance.training import build_targets, train_blocks
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.weights import load_weights
from tilemesh.training.adam import Adam
from tilemesh.training.appearance.examples import Sweep, list_planes
from tilemesh.training.appearance.network import _add_example_gradients, train_layers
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
