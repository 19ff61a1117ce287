"""The shared network, which decodes features from coarse to fine, and its gradient.

Each level has one hidden layer. From a node's neighbours and the features around it, that layer
predicts a correction of the node's features. So a slope or an edge that continues from the
neighbours needs no features of its own. There are no biases: flat colour stays flat.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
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
from tilemesh.model.kernel import Floats, Integers, Record, Records, Shorts, as_int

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
_LANE_COUNT: Final = 64
"""Entries that pass a layer together, so that its loops become vector instructions."""
_LAYER_STARTS: Final = np.array([1, LUMA_ROOT, *LEVEL_STARTS[2:]])
_LAYER_SIZES: Final = np.diff(_LAYER_STARTS)

_Buffers = tuple[Integers, Floats, Floats, Floats]
"""Each lane's (block, entry), and its inputs, hidden units and outputs as (value, lane)."""


@compile_kernel
def select_layer(level: int, entry: int) -> int:
    return 0 if entry < LUMA_ROOT else level


@compile_inline_kernel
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


@compile_inline_kernel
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


@compile_inline_kernel
def _clear_lanes(values: Floats) -> None:
    for row in range(len(values)):
        for lane in range(_LANE_COUNT):
            values[row, lane] = 0


@compile_inline_kernel
def _add_products(weights: Floats, inputs: Floats, outputs: Floats, lane_count: int) -> None:
    """Add (output, input) `weights` times (input, lane) `inputs` to (output, lane) `outputs`."""
    for row in range(len(outputs)):
        for column in range(len(inputs)):
            weight = weights[row, column]
            for lane in range(lane_count):
                outputs[row, lane] += inputs[column, lane] * weight


@compile_inline_kernel
def _assign_lanes(lanes: Integers, layer: int, start: int, block_count: int) -> int:
    """Fill `lanes` with the (block, entry) pairs of `layer` from `start` on, and count them."""
    first, end = _LAYER_STARTS[layer], _LAYER_STARTS[layer + 1]
    index, entry, count = start // (end - first), first + start % (end - first), 0
    while count < _LANE_COUNT and index < block_count:
        lanes[count, 0], lanes[count, 1] = index, entry
        index, entry = (index, entry + 1) if entry + 1 < end else (index + 1, first)
        count += 1
    return count


@compile_kernel
def _allocate_lanes() -> _Buffers:
    return (
        np.empty((_LANE_COUNT, 2), np.int64),
        np.empty((INPUT_COUNT, _LANE_COUNT), np.float32),
        np.empty((HIDDEN_COUNT, _LANE_COUNT), np.float32),
        np.empty((FEATURE_COUNT, _LANE_COUNT), np.float32),
    )


@compile_kernel
def run_forward(layers: Records, activations: Records, adjacent: Shorts, last_level: int) -> None:
    """Compute the nodes that the features of levels 1 to `last_level` give."""
    buffers = _allocate_lanes()
    for block in activations:
        for feature in range(FEATURE_COUNT):
            block.nodes[1 + feature] = block.features[0, feature]
    for layer in range(last_level + 1):
        for start in range(0, len(activations) * _LAYER_SIZES[layer], _LANE_COUNT):
            count = _assign_lanes(buffers[0], layer, start, len(activations))
            _run_lanes_forward(layers[layer], activations, adjacent, buffers, count)


@compile_inline_kernel
def _run_lanes_forward(
    layer: Record, activations: Records, adjacent: Shorts, buffers: _Buffers, lane_count: int
) -> None:
    lanes, inputs, hidden, outputs = buffers
    for lane in range(lane_count):
        gather_inputs(activations, adjacent, lanes[lane, 0], lanes[lane, 1], inputs[:, lane])
        for feature in range(FEATURE_COUNT):
            outputs[feature, lane] = inputs[_FIRST_OWN_INPUT + feature, lane]
    _clear_lanes(hidden)
    _add_products(layer.inputs.T, inputs, hidden, lane_count)
    for unit in range(HIDDEN_COUNT):
        for lane in range(lane_count):
            hidden[unit, lane] = min(max(hidden[unit, lane], -SATURATION), SATURATION)
    _add_products(layer.outputs, hidden, outputs, lane_count)
    for lane in range(lane_count):
        block, entry, saturated_units = activations[lanes[lane, 0]], lanes[lane, 1], 0
        for unit in range(HIDDEN_COUNT):
            saturated_units |= (abs(hidden[unit, lane]) == SATURATION) << unit
        block.saturated_units[entry] = saturated_units
        for child in range(4):
            value = block.nodes[entry]
            for feature in range(FEATURE_COUNT):
                value += CHILD_SIGNS[child, feature] * outputs[feature, lane]
            block.nodes[CHILDREN[entry, child]] = value


@compile_inline_kernel
def compute_output_gradient(activations: Records, index: int, entry: int, feature: int) -> float:
    gradient = np.float32(0)
    for child in range(4):
        node_gradient = activations[index].node_gradients[CHILDREN[entry, child]]
        gradient += CHILD_SIGNS[child, feature] * node_gradient
    return gradient  # type: ignore[return-value]


@compile_kernel
def run_backward(layers: Records, activations: Records, adjacent: Shorts, last_level: int) -> None:
    """After `run_forward`, add what `node_gradients` imply to `feature_gradients`."""
    buffers = _allocate_lanes()
    for layer in range(last_level, -1, -1):
        for start in range(0, len(activations) * _LAYER_SIZES[layer], _LANE_COUNT):
            count = _assign_lanes(buffers[0], layer, start, len(activations))
            _run_lanes_backward(layers[layer], activations, adjacent, buffers, count)
    for block in activations:
        for feature in range(FEATURE_COUNT):
            block.feature_gradients[0, feature] += block.node_gradients[1 + feature]


@compile_inline_kernel
def _run_lanes_backward(
    layer: Record, activations: Records, adjacent: Shorts, buffers: _Buffers, lane_count: int
) -> None:
    """`buffers` get the gradients of what they hold in `_run_lanes_forward`."""
    lanes, inputs, hidden, outputs = buffers
    for lane in range(lane_count):
        index, entry = lanes[lane, 0], lanes[lane, 1]
        for feature in range(FEATURE_COUNT):
            outputs[feature, lane] = compute_output_gradient(activations, index, entry, feature)
    _clear_lanes(hidden)
    _add_products(layer.outputs.T, outputs, hidden, lane_count)
    for lane in range(lane_count):
        saturated_units = as_int(activations[lanes[lane, 0]].saturated_units[lanes[lane, 1]])
        for unit in range(HIDDEN_COUNT if saturated_units else 0):
            hidden[unit, lane] *= np.float32(1 - (saturated_units >> unit & 1))
    _clear_lanes(inputs)
    _add_products(layer.inputs, hidden, inputs, lane_count)
    for lane in range(lane_count):
        index, entry = lanes[lane, 0], lanes[lane, 1]
        block = activations[index]
        for feature in range(FEATURE_COUNT):
            block.feature_gradients[entry, feature] += outputs[feature, lane]
        _scatter_gradients(activations, adjacent, index, entry, inputs[:, lane])
        for child in range(4):
            block.node_gradients[entry] += block.node_gradients[CHILDREN[entry, child]]
