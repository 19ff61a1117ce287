"""Trains the appearance network together with the features that scouts would fit through it.

Each step fits and quantizes features as a scout does, which prices their bits, and then descends
on the error that remains. So the network learns to predict what is too dear to send.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.layout import (
    ENTRY_COUNT,
    ENTRY_LEVELS,
    FEATURE_COUNT,
    FIRST_TEXEL_NODE,
    LEVEL_COUNT,
    find_adjacent_blocks,
)
from tilemesh.model.appearance.network import (
    ACTIVATION_DTYPE,
    HIDDEN_COUNT,
    INPUT_COUNT,
    LAYER_COUNT,
    LAYER_DTYPE,
    SATURATION,
    compute_output_gradient,
    gather_inputs,
    run_backward,
    run_forward,
    select_layer,
)
from tilemesh.model.appearance.training import build_targets, train_blocks
from tilemesh.model.kernel import Records, Shorts
from tilemesh.training.adam import Adam

_BATCH_BLOCKS: Final = 300
_LEARNING_RATE: Final = 0.004
_STEPS: Final = (2, 3, 4, 6, 8)
_LINEAR_SCALE: Final = 1000
"""Hidden units whose inputs are divided by this never saturate."""


def train_layers(
    examples: Sequence[tuple[Records, Records]], step_count: int, is_linear: bool = False
) -> tuple[Records, float]:
    """Return the layers and their mean squared error.

    Each example is one scout's texels of a plane, and the texels of all scouts in the same blocks.
    """
    random = np.random.default_rng(0)
    parameters, scales = np.zeros((2, LAYER_COUNT), LAYER_DTYPE)
    parameters["inputs"] = random.normal(0, 0.15, parameters["inputs"].shape)
    scale = _LINEAR_SCALE if is_linear else 1
    scales["inputs"], scales["outputs"] = 1 / scale, scale
    optimizer, loss = Adam(parameters.view(np.float32), _LEARNING_RATE, step_count), 0.0
    for step in range(1, step_count + 1):
        layers = (parameters.view(np.float32) * scales.view(np.float32)).view(LAYER_DTYPE)
        gradients, block_count = np.zeros_like(layers), 0
        while block_count < _BATCH_BLOCKS:
            texels, true_texels = examples[int(random.integers(len(examples)))]
            blocks, _ = train_blocks(layers, texels, int(random.choice(_STEPS)))
            error = _add_example_gradients(layers, blocks, build_targets(true_texels), gradients)
            loss += (error - loss) / min(step, 5000)
            block_count += len(blocks)
        optimizer.take_step(gradients.view(np.float32) * scales.view(np.float32))
    return layers, loss


def _add_example_gradients(
    layers: Records, blocks: Records, targets: Records, gradients: Records
) -> float:
    activations, adjacent = np.zeros(len(blocks), ACTIVATION_DTYPE), find_adjacent_blocks(blocks)
    activations["features"] = blocks["features"]
    run_forward(layers, activations, adjacent, LEVEL_COUNT - 1)
    errors = (activations["nodes"] - targets["values"]) * (targets["weights"] > 0)
    errors[:, :FIRST_TEXEL_NODE] = 0
    weights = np.minimum(blocks["weights"][:, :1], 32) / 32  # The map keeps the better looks.
    activations["node_gradients"] = errors * weights
    run_backward(layers, activations, adjacent, LEVEL_COUNT - 1)
    _add_layer_gradients(layers, activations, adjacent, gradients)
    return float(np.mean(errors[:, FIRST_TEXEL_NODE:] ** 2))


@compile_kernel
def _add_layer_gradients(
    layers: Records, activations: Records, adjacent: Shorts, gradients: Records
) -> None:
    inputs, outputs = np.empty(INPUT_COUNT, np.float32), np.empty(FEATURE_COUNT, np.float32)
    for index in range(len(activations)):
        for entry in range(1, ENTRY_COUNT):
            layer_index = select_layer(ENTRY_LEVELS[entry], entry)
            layer, gradient = layers[layer_index], gradients[layer_index]
            gather_inputs(activations, adjacent, index, entry, inputs)
            for feature in range(FEATURE_COUNT):
                outputs[feature] = compute_output_gradient(activations, index, entry, feature)
            for unit in range(HIDDEN_COUNT):
                hidden = hidden_gradient = np.float32(0)
                for position in range(INPUT_COUNT):
                    hidden += inputs[position] * layer.inputs[position, unit]
                hidden = min(max(hidden, -SATURATION), SATURATION)
                for feature in range(FEATURE_COUNT):
                    gradient.outputs[feature, unit] += outputs[feature] * hidden
                    hidden_gradient += outputs[feature] * layer.outputs[feature, unit]
                for position in range(INPUT_COUNT if abs(hidden) < SATURATION else 0):
                    gradient.inputs[position, unit] += hidden_gradient * inputs[position]
