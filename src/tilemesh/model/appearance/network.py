"""The shared network, which decodes features from coarse to fine, and its gradient.

Each level has one hidden layer. From a node's neighbours and the features around it, that layer
predicts a correction of the node's features. So a slope or an edge that continues from the
neighbours needs no features of its own. There are no biases: flat colour stays flat.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.layout import (
    ADJACENT_ENTRIES,
    ADJACENT_SIDES,
    CHILD_SIGNS,
    CHILDREN,
    ENTRY_COUNT,
    FEATURE_COUNT,
    LEVEL_COUNT,
    LEVEL_STARTS,
    LUMA_ROOT,
    NO_BLOCK,
    NODE_COUNT,
    SIDE_COUNT,
)
from tilemesh.model.kernel import Floats, Records, Shorts

_FEATURE_SIDE_COUNT: Final = 4
"""The neighbours that share an edge also contribute their first two features."""
_FIRST_OWN_INPUT: Final = SIDE_COUNT + 2 * _FEATURE_SIDE_COUNT
INPUT_COUNT: Final = _FIRST_OWN_INPUT + FEATURE_COUNT
HIDDEN_COUNT: Final = 16
SATURATION: Final = np.float32(16)
"""The activation clips to this magnitude, in colour levels."""

LAYER_DTYPE: Final = np.dtype(
    [
        ("inputs", "<f4", (INPUT_COUNT, HIDDEN_COUNT)),
        ("outputs", "<f4", (FEATURE_COUNT, HIDDEN_COUNT)),
    ]
)
LAYER_COUNT: Final = LEVEL_COUNT
"""Layer 0 refines chroma, and each other layer the luma of its level."""
ACTIVATION_DTYPE: Final = np.dtype(
    [
        ("features", np.float32, (ENTRY_COUNT, FEATURE_COUNT)),
        ("nodes", np.float32, NODE_COUNT),
        ("feature_gradients", np.float32, (ENTRY_COUNT, FEATURE_COUNT)),
        ("node_gradients", np.float32, NODE_COUNT),
        ("saturated_units", np.uint16, ENTRY_COUNT),
    ]
)
"""The state of a forward and a backward pass over one block."""
ENTRY_OPERATIONS: Final = 2 * (INPUT_COUNT + FEATURE_COUNT + 2) * HIDDEN_COUNT + 6 * INPUT_COUNT
"""One pass, forward or backward, over one entry."""


@compile_kernel
def select_layer(level: int, entry: int) -> int:
    return 0 if entry < LUMA_ROOT else level


@compile_kernel
def gather_inputs(
    activations: Records, adjacent: Shorts, index: int, entry: int, inputs: Floats
) -> None:
    block = activations[index]
    for position in range(_FIRST_OWN_INPUT):
        inputs[position] = 0
    for side in range(SIDE_COUNT):
        other_index = adjacent[index, ADJACENT_SIDES[entry, side]]
        if other_index != NO_BLOCK:
            other, other_entry = activations[other_index], ADJACENT_ENTRIES[entry, side]
            inputs[side] = other.nodes[other_entry] - block.nodes[entry]
            for feature in range(2 if side < _FEATURE_SIDE_COUNT else 0):
                inputs[SIDE_COUNT + 2 * side + feature] = other.features[other_entry, feature]
    for feature in range(FEATURE_COUNT):
        inputs[_FIRST_OWN_INPUT + feature] = block.features[entry, feature]


@compile_kernel
def _scatter_gradients(
    activations: Records, adjacent: Shorts, index: int, entry: int, gradients: Floats
) -> None:
    """The transpose of `gather_inputs`."""
    block = activations[index]
    for side in range(SIDE_COUNT):
        other_index = adjacent[index, ADJACENT_SIDES[entry, side]]
        if other_index != NO_BLOCK:
            other, other_entry = activations[other_index], ADJACENT_ENTRIES[entry, side]
            other.node_gradients[other_entry] += gradients[side]
            block.node_gradients[entry] -= gradients[side]
            for feature in range(2 if side < _FEATURE_SIDE_COUNT else 0):
                gradient = gradients[SIDE_COUNT + 2 * side + feature]
                other.feature_gradients[other_entry, feature] += gradient
    for feature in range(FEATURE_COUNT):
        block.feature_gradients[entry, feature] += gradients[_FIRST_OWN_INPUT + feature]


@compile_kernel
def run_forward(layers: Records, activations: Records, adjacent: Shorts, last_level: int) -> None:
    """Compute the nodes that the features of levels up to `last_level` give."""
    inputs, hidden = np.empty(INPUT_COUNT, np.float32), np.empty(HIDDEN_COUNT, np.float32)
    for block in activations:
        for feature in range(FEATURE_COUNT):
            block.nodes[1 + feature] = block.features[0, feature]
    for level in range(1, last_level + 1):
        for index, block in enumerate(activations):
            for entry in range(LEVEL_STARTS[level], LEVEL_STARTS[level + 1]):
                layer = layers[select_layer(level, entry)]
                gather_inputs(activations, adjacent, index, entry, inputs)
                for unit in range(HIDDEN_COUNT):
                    total = np.float32(0)
                    for position in range(INPUT_COUNT):
                        total += inputs[position] * layer.inputs[position, unit]
                    hidden[unit] = min(max(total, -SATURATION), SATURATION)
                saturated_units = 0
                for unit in range(HIDDEN_COUNT):
                    saturated_units |= (abs(hidden[unit]) == SATURATION) << unit
                block.saturated_units[entry] = saturated_units
                for child in range(4):
                    block.nodes[CHILDREN[entry, child]] = block.nodes[entry]
                for feature in range(FEATURE_COUNT):
                    output = block.features[entry, feature]
                    for unit in range(HIDDEN_COUNT):
                        output += hidden[unit] * layer.outputs[feature, unit]
                    for child in range(4):
                        block.nodes[CHILDREN[entry, child]] += CHILD_SIGNS[child, feature] * output


@compile_kernel
def compute_output_gradient(activations: Records, index: int, entry: int, feature: int) -> float:
    gradient = np.float32(0)
    for child in range(4):
        node_gradient = activations[index].node_gradients[CHILDREN[entry, child]]
        gradient += CHILD_SIGNS[child, feature] * node_gradient
    return gradient  # type: ignore[return-value]


@compile_kernel
def run_backward(layers: Records, activations: Records, adjacent: Shorts, last_level: int) -> None:
    """After `run_forward`, add what `node_gradients` imply to `feature_gradients`."""
    gradients, hidden = np.empty(INPUT_COUNT, np.float32), np.empty(HIDDEN_COUNT, np.float32)
    for level in range(last_level, 0, -1):
        for index, block in enumerate(activations):
            for entry in range(LEVEL_STARTS[level], LEVEL_STARTS[level + 1]):
                layer = layers[select_layer(level, entry)]
                for unit in range(HIDDEN_COUNT):
                    hidden[unit] = 0
                for feature in range(FEATURE_COUNT):
                    gradient = compute_output_gradient(activations, index, entry, feature)
                    block.feature_gradients[entry, feature] += gradient
                    for unit in range(HIDDEN_COUNT):
                        hidden[unit] += gradient * layer.outputs[feature, unit]
                for unit in range(HIDDEN_COUNT):
                    hidden[unit] *= np.float32(1 - (block.saturated_units[entry] >> unit & 1))
                for position in range(INPUT_COUNT):
                    total = np.float32(0)
                    for unit in range(HIDDEN_COUNT):
                        total += hidden[unit] * layer.inputs[position, unit]
                    gradients[position] = total
                _scatter_gradients(activations, adjacent, index, entry, gradients)
                for child in range(4):
                    block.node_gradients[entry] += block.node_gradients[CHILDREN[entry, child]]
    for block in activations:
        for feature in range(FEATURE_COUNT):
            block.feature_gradients[0, feature] += block.node_gradients[1 + feature]
