"""A scout's training set: the weighted mean of its samples in each texel that it has seen."""

import math
from typing import Final

import numpy as np

from tilemesh.model.appearance.blocks import CONFIDENCES
from tilemesh.model.appearance.layout import (
    BLOCK_TEXELS,
    CHILDREN,
    ENTRY_COUNT,
    FIRST_TEXEL_NODE,
    LEVEL_STARTS,
    NO_BLOCK,
    TEXEL_COUNT,
    get_layer_site,
    index_blocks,
)
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    MAX_WEIGHT,
    PATCH_COUNT,
    PATCH_UNITS,
    divide_rounded,
)
from tilemesh.model.kernel import Floats, Integers, Record, Records, as_int, compile_kernel

TEXELS_DTYPE: Final = np.dtype(
    [
        ("site", np.uint16),
        ("height", np.int16),  # Along the site's axis, in distance units from the tile's origin.
        ("chroma", np.int16, (2, PATCH_COUNT)),  # Orange and green, times `CHROMA_SCALE`.
        ("chroma_weights", np.uint8, PATCH_COUNT),
        ("luma", np.uint8, TEXEL_COUNT),
        ("weights", np.uint8, TEXEL_COUNT),
    ]
)
CHROMA_SCALE: Final = 64
SAMPLE_OPERATIONS: Final = 90
MEASURE_OPERATIONS: Final = 10 * TEXEL_COUNT

_MAX_NEW_BLOCKS: Final = 160
"""Per tile and frame."""
_MAX_SAMPLE_WEIGHT: Final = 15
_SAMPLE_LIMIT: Final = 12
"""A texel's weight is at most that of so many of its best samples, so that distant samples
never add up to the confidence of a close look."""
_SAME_SURFACE_HEIGHT: Final = 176


@compile_kernel
def _weigh_sample(
    camera: tuple[float, float, float], focal_length: float, axis: int, point: tuple[int, int, int]
) -> int:
    """Return a weight that falls with the pixel's footprint. `point` is (axis, u, v)."""
    height = point[0] / CELL_UNITS - camera[axis]
    u = point[1] / CELL_UNITS - camera[(axis + 1) % 3]
    v = point[2] / CELL_UNITS - camera[(axis + 2) % 3]
    square_distance = height * height + u * u + v * v + 1e-6
    cosine = max(abs(height) / math.sqrt(square_distance), 0.05)
    footprint_texels = square_distance * (BLOCK_TEXELS / focal_length) ** 2 / math.sqrt(cosine)
    return max(1, int(_MAX_SAMPLE_WEIGHT / (1 + footprint_texels) + 0.5))


@compile_kernel
def _add_sample(block: Record, sample: Record, texel: int, weight: int) -> None:
    limit, patch = _SAMPLE_LIMIT * weight, sample.key % PATCH_COUNT
    if block.weights[texel] > limit:
        return
    total, luma = block.weights[texel] + weight, as_int(block.luma[texel])
    block.luma[texel] = luma + divide_rounded(weight * (sample.luma - luma), total)
    block.weights[texel] = min(total, limit)
    total = block.chroma_weights[patch] + weight
    for channel, value in enumerate((sample.orange, sample.green)):
        difference = CHROMA_SCALE * value - block.chroma[channel, patch]
        block.chroma[channel, patch] += divide_rounded(weight * difference, total)
    block.chroma_weights[patch] = min(total, MAX_WEIGHT)


@compile_kernel
def accumulate_samples(
    blocks: Records, samples: Records, camera: tuple[float, float, float], focal_length: float
) -> Records:
    """Add one tile's `samples` to `blocks`, and return those followed by any new blocks.

    `camera` is in cells from the tile's origin, and `focal_length` in pixels.
    """
    indices = index_blocks(blocks)
    new_blocks, block_count = np.zeros(_MAX_NEW_BLOCKS, TEXELS_DTYPE), len(blocks)
    for sample in samples:
        site, patch = divmod(as_int(sample.key), PATCH_COUNT)
        axis, cell = site // CELL_COUNT >> 1, site % CELL_COUNT
        u, v = (patch >> 1) * PATCH_UNITS + sample.u, (patch & 1) * PATCH_UNITS + sample.v
        height = CELL_POSITIONS[cell, axis] * CELL_UNITS + PATCH_UNITS + sample.distance
        index = as_int(indices[site])
        for layer in range(1, 3 if index == NO_BLOCK else 1):
            other = as_int(indices[get_layer_site(site, layer)])
            if other != NO_BLOCK:
                block = blocks[other] if other < len(blocks) else new_blocks[other - len(blocks)]
                index = other if abs(block.height - height) < _SAME_SURFACE_HEIGHT else index
        if index == NO_BLOCK:
            if sample.weight == 0 or block_count == len(blocks) + _MAX_NEW_BLOCKS:
                continue
            block = new_blocks[block_count - len(blocks)]
            block.site, block.height = site, height
            index = indices[site] = block_count
            block_count += 1
        point = (
            height,
            CELL_POSITIONS[cell, (axis + 1) % 3] * CELL_UNITS + u,
            CELL_POSITIONS[cell, (axis + 2) % 3] * CELL_UNITS + v,
        )
        weight = _weigh_sample(camera, focal_length, axis, point) if sample.weight else 1
        texel = u * BLOCK_TEXELS // CELL_UNITS * BLOCK_TEXELS + v * BLOCK_TEXELS // CELL_UNITS
        block = blocks[index] if index < len(blocks) else new_blocks[index - len(blocks)]
        _add_sample(block, sample, texel, weight)
    if block_count == len(blocks):
        return blocks
    grown = np.empty(block_count, TEXELS_DTYPE)
    for index in range(block_count):
        grown[index] = blocks[index] if index < len(blocks) else new_blocks[index - len(blocks)]
    return grown


@compile_kernel
def measure_blocks(blocks: Records) -> tuple[Integers, Floats]:
    """Return each block's confidence, and the variance of its luma plus that of its chroma.

    Evidence grows with the square of the covered share, since a part tells little of the whole.
    """
    confidences, variances = np.empty(len(blocks), np.int64), np.empty(len(blocks), np.float32)
    for index, block in enumerate(blocks):
        root_sum = 0.0
        for entry in range(LEVEL_STARTS[-2], ENTRY_COUNT):
            weight = 0
            for child in range(4):
                weight += block.weights[CHILDREN[entry, child] - FIRST_TEXEL_NODE]
            root_sum += math.sqrt(weight)
        evidence = (root_sum / (ENTRY_COUNT - LEVEL_STARTS[-2])) ** 2
        confidences[index] = CONFIDENCES[min(int(evidence + 0.5), MAX_WEIGHT)]
        variances[index] = _compute_variance(block.luma, block.weights)
        for channel in range(2):
            variance = _compute_variance(block.chroma[channel], block.chroma_weights)
            variances[index] += variance / CHROMA_SCALE**2
    return confidences, variances


@compile_kernel
def _compute_variance(values: Records, weights: Records) -> float:
    total = square_sum = weight_sum = 0
    for index in range(len(values)):
        weight, value = as_int(weights[index]), as_int(values[index])
        total += weight * value
        square_sum += weight * value * value
        weight_sum += weight
    return (square_sum - total * total / max(weight_sum, 1)) / max(weight_sum, 1)
