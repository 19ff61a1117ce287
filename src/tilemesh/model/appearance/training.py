"""Trains features on a scout's texels, by gradient descent through the frozen network.

The loss is the weighted squared error to the smoothest image near the texels. Levels join from
coarse to fine, so that most steps evaluate only a part of the tree. The coarse levels are rounded
and frozen before the finest joins, so the last steps continue from what they really give.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.appearance.blocks import (
    BLOCK_DTYPE,
    CONFIDENCE_WEIGHTS,
    MAX_FEATURE,
    STEP_FACTORS,
    WEIGHT_COLUMNS,
)
from tilemesh.model.appearance.layout import (
    BLOCK_TEXELS,
    CHILDREN,
    ENTRY_AREAS,
    ENTRY_COUNT,
    ENTRY_LEVELS,
    FEATURE_COUNT,
    FIRST_CHROMA_NODE,
    FIRST_TEXEL_NODE,
    LEVEL_COUNT,
    LEVEL_STARTS,
    LUMA_ROOT,
    NO_BLOCK,
    NODE_COUNT,
    OFFSETS,
    SAME_BLOCK,
    TEXEL_COUNT,
    find_adjacent_blocks,
)
from tilemesh.model.appearance.network import (
    ACTIVATION_DTYPE,
    ENTRY_OPERATIONS,
    run_backward,
    run_forward,
)
from tilemesh.model.appearance.texels import CHROMA_SCALE, MEASURE_OPERATIONS, measure_blocks
from tilemesh.model.field.layout import PATCH_COUNT, clamp
from tilemesh.model.kernel import Record, Records, Shorts

TARGET_DTYPE: Final = np.dtype(
    [
        ("values", np.float32, NODE_COUNT),
        ("weights", np.float32, NODE_COUNT),
        ("learning_rates", np.float32, (ENTRY_COUNT, FEATURE_COUNT)),  # 0 once frozen.
    ]
)

_GRIDS: Final = (
    (FIRST_TEXEL_NODE, BLOCK_TEXELS),
    (FIRST_CHROMA_NODE, 2),
    (FIRST_CHROMA_NODE + PATCH_COUNT, 2),
)
_STEP_COUNTS: Final = np.array([0, 3, 4, 2])
"""By the finest level that takes part."""
_LEARNING_RATE: Final = 1.2
_DAMPING: Final = 0.3
_SMOOTHNESS: Final = 0.55
"""Each adjacent texel pulls as samples of this weight would."""
_SMOOTHING_PASS_COUNT: Final = 6
_UNSEEN_WEIGHT, _HALF_SAMPLE_WEIGHT = 0.25, 2.5
"""Samples of one texel share their errors. Even weights also make the descent converge faster."""
_MOMENTUM: Final = 0.4
_ROUNDING_OFFSET: Final = 0.38
_MIN_ENTRY_GAIN: Final = 0.5
"""The price of the bits of an entry, in squared quantizer steps."""
_SETUP_OPERATIONS: Final = MEASURE_OPERATIONS + (30 + 40 * _SMOOTHING_PASS_COUNT) * NODE_COUNT
_UPDATE_OPERATIONS: Final = 50
"""Per entry and step, beside the network."""


@compile_kernel
def _smooth_grid(targets: Records, adjacent: Shorts, first_node: int, width: int) -> None:
    """Replace one grid's means by the smoothest image near them, which also fills unseen nodes."""
    area = width * width
    means = np.empty((len(targets), area), np.float32)
    for index, target in enumerate(targets):
        values, weights = target.values[first_node:], target.weights[first_node:]
        block_mean = (values[:area] * weights[:area]).sum() / max(weights[:area].sum(), 1e-3)
        for node in range(area):
            means[index, node] = values[node]
            values[node] = values[node] if weights[node] else block_mean
    links = np.empty((area, 4, 2), np.uint8)  # The block's side and the node of each neighbour.
    for node in range(area):
        for side in range(4):
            u, v = node // width + OFFSETS[side, 0], node % width + OFFSETS[side, 1]
            links[node, side, 0] = SAME_BLOCK if 0 <= u < width and 0 <= v < width else side
            links[node, side, 1] = first_node + u % width * width + v % width
    for _ in range(_SMOOTHING_PASS_COUNT):
        for index, target in enumerate(targets):
            for node in range(area):
                weight = target.weights[first_node + node]
                total, weight = weight * means[index, node], weight + 1e-6
                for side in range(4):
                    other = adjacent[index, links[node, side, 0]]
                    if other != NO_BLOCK:
                        value = targets[other].values[links[node, side, 1]]
                        total, weight = total + _SMOOTHNESS * value, weight + _SMOOTHNESS
                target.values[first_node + node] = total / weight
    for target in targets:
        for node in range(first_node, first_node + area):
            weight = target.weights[node]
            target.weights[node] = (weight + _UNSEEN_WEIGHT) / (weight + _HALF_SAMPLE_WEIGHT)


@compile_kernel
def build_targets(texels: Records) -> Records:
    """Return the value and the weight of each node."""
    targets: Records = np.zeros(len(texels), TARGET_DTYPE)
    adjacent = find_adjacent_blocks(texels)
    for index, block in enumerate(texels):
        values, weights = targets[index].values, targets[index].weights
        for texel in range(TEXEL_COUNT):
            values[FIRST_TEXEL_NODE + texel] = block.luma[texel] - 128.0
            weights[FIRST_TEXEL_NODE + texel] = block.weights[texel]
        for node in range(2 * PATCH_COUNT):
            channel, patch = divmod(node, PATCH_COUNT)
            values[FIRST_CHROMA_NODE + node] = block.chroma[channel, patch] / CHROMA_SCALE
            weights[FIRST_CHROMA_NODE + node] = block.chroma_weights[patch]
    for first_node, width in _GRIDS:
        _smooth_grid(targets, adjacent, first_node, width)
    for target in targets:
        values, weights = target.values, target.weights
        for entry in range(ENTRY_COUNT - 1, 0, -1):
            for child in range(4):
                values[entry] += weights[CHILDREN[entry, child]] * values[CHILDREN[entry, child]]
                weights[entry] += weights[CHILDREN[entry, child]]
            values[entry] /= weights[entry]
    return targets


@compile_kernel
def _set_learning_rates(target: Record, block: Record) -> None:
    """Use the inverse of a bound on the curvature. Levels without evidence stay frozen at zero."""
    bounds = target.weights.copy()
    for entry in range(ENTRY_COUNT - 1, 0, -1):
        for child in range(4):
            bounds[entry] = max(bounds[entry], 4 * bounds[CHILDREN[entry, child]])
        area = ENTRY_AREAS[entry] if entry >= LUMA_ROOT else PATCH_COUNT
        rate = _LEARNING_RATE / (bounds[entry] + target.weights[entry] + _DAMPING * area)
        for feature in range(FEATURE_COUNT if block.weights[WEIGHT_COLUMNS[entry]] else 0):
            target.learning_rates[entry, feature] = rate
        if entry <= LUMA_ROOT:
            target.learning_rates[0, entry - 1] = rate


@compile_kernel
def _take_step(
    layers: Records, activations: Records, targets: Records, adjacent: Shorts, level: int
) -> None:
    """Descend on the error of the nodes that the levels up to `level` give."""
    run_forward(layers, activations, adjacent, level)
    for index, block in enumerate(activations):
        target = targets[index]
        for entry in range(LEVEL_STARTS[level + 1]):
            block.node_gradients[entry] = 0
            for feature in range(FEATURE_COUNT):
                block.feature_gradients[entry, feature] *= _MOMENTUM
            for child in range(4 if 0 < entry < LUMA_ROOT or ENTRY_LEVELS[entry] == level else 0):
                node = CHILDREN[entry, child]
                error = block.nodes[node] - target.values[node]
                block.node_gradients[node] = target.weights[node] * error
    run_backward(layers, activations, adjacent, level)
    for index, block in enumerate(activations):
        for entry in range(LEVEL_STARTS[level + 1]):
            for feature in range(FEATURE_COUNT):
                rate = targets[index].learning_rates[entry, feature]
                block.features[entry, feature] -= rate * block.feature_gradients[entry, feature]


@compile_inline_kernel
def _freeze_entry(activation: Record, target: Record, block: Record, entry: int, step: int) -> None:
    """Round an entry into `block`. It stays zero unless it gains enough to be worth its bits."""
    entry_step, gain = step * STEP_FACTORS[entry], 0.0
    for feature in range(FEATURE_COUNT):
        value = activation.features[entry, feature] / entry_step
        code = int(abs(value) + (_ROUNDING_OFFSET if entry else 0.5))
        code = clamp(code if value > 0 else -code, MAX_FEATURE // entry_step)
        block.features[entry, feature] = code * entry_step
        gain += value**2 - (value - code) ** 2
    for feature in range(FEATURE_COUNT):
        block.features[entry, feature] *= entry == 0 or gain >= _MIN_ENTRY_GAIN
        activation.features[entry, feature] = block.features[entry, feature]
        target.learning_rates[entry, feature] = 0


@compile_kernel
def train_blocks(layers: Records, texels: Records, step: int) -> tuple[Records, int]:
    """Return one block of quantized features for each of `texels`, and the operation count."""
    targets, (confidences, _) = build_targets(texels), measure_blocks(texels)
    blocks: Records = np.zeros(len(texels), BLOCK_DTYPE)
    activations: Records = np.zeros(len(texels), ACTIVATION_DTYPE)
    last_level = LEVEL_COUNT - 2
    for index, block in enumerate(blocks):
        block.site = texels[index].site
        for column in range(FEATURE_COUNT):
            block.weights[column] = CONFIDENCE_WEIGHTS[confidences[index], column]
            activations[index].features[0, column] = targets[index].values[1 + column]
        _set_learning_rates(targets[index], block)
        last_level = LEVEL_COUNT - 1 if block.weights[-1] else last_level
    adjacent, entry_step_count = find_adjacent_blocks(blocks), 0
    for level in range(1, last_level + 1):
        for _ in range(_STEP_COUNTS[level]):
            _take_step(layers, activations, targets, adjacent, level)
            entry_step_count += LEVEL_STARTS[level + 1] - 1
        end = ENTRY_COUNT if level == last_level else LEVEL_STARTS[level]
        for index, block in enumerate(blocks):
            for entry in range(end if level > 1 else 0):
                _freeze_entry(activations[index], targets[index], block, entry, step)
    step_operations = entry_step_count * (2 * ENTRY_OPERATIONS + _UPDATE_OPERATIONS)
    return blocks, len(blocks) * (_SETUP_OPERATIONS + step_operations)
