"""A scout's training set: the weighted mean of its samples in each texel that it has seen."""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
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
    SURFACE_BIAS,
    divide_rounded,
    get_direction_sign,
)
from tilemesh.model.kernel import Floats, Integers, Record, Records, as_int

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
SAMPLE_OPERATIONS: Final = 170
MEASURE_OPERATIONS: Final = 10 * TEXEL_COUNT

_MAX_NEW_BLOCKS: Final = 160
"""Per tile and frame."""
_MAX_SAMPLE_WEIGHT: Final = 15
_SAMPLE_LIMIT: Final = 6
"""A texel's weight is at most that of so many of its best samples, so that distant samples
never add up to the confidence of a close look."""
_SAME_SURFACE_HEIGHT: Final = 176
_CORNER_HEIGHT: Final = 36
"""The map's faces overshoot at corners, so a sample also colours a perpendicular face this near."""
_MAX_SQUARE_WEIGHT: Final = 140
"""Per four texels, so that only a look at the whole block gives the highest confidence."""


@compile_kernel
def _weigh_sample(
    camera: tuple[float, float, float], focal_length: float, axis: int, point: Integers
) -> int:
    """Return a weight that falls with the pixel's footprint. `point` is in distance units."""
    height = point[axis] / CELL_UNITS - camera[axis]
    u = point[(axis + 1) % 3] / CELL_UNITS - camera[(axis + 1) % 3]
    v = point[(axis + 2) % 3] / CELL_UNITS - camera[(axis + 2) % 3]
    square_distance = height * height + u * u + v * v + 1e-6
    cosine = max(abs(height) / math.sqrt(square_distance), 0.05)
    footprint_texels = square_distance * (BLOCK_TEXELS / focal_length) ** 2 / math.sqrt(cosine)
    return max(1, int(_MAX_SAMPLE_WEIGHT / (1 + footprint_texels) + 0.5))


@compile_kernel
def _add_sample(block: Record, sample: Record, u: int, v: int, weight: int) -> None:
    limit, patch = _SAMPLE_LIMIT * weight, 2 * (u // PATCH_UNITS) + v // PATCH_UNITS
    texel = u * BLOCK_TEXELS // CELL_UNITS * BLOCK_TEXELS + v * BLOCK_TEXELS // CELL_UNITS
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
def _locate_sample(sample: Record, point: Integers) -> tuple[int, int]:
    """Set `point` in distance units from the tile's origin; return the direction and the cell."""
    site, patch = divmod(as_int(sample.key), PATCH_COUNT)
    direction, cell = divmod(site, CELL_COUNT)
    axis = direction >> 1
    point[axis] = PATCH_UNITS + sample.distance + get_direction_sign(direction) * SURFACE_BIAS
    point[(axis + 1) % 3] = (patch >> 1) * PATCH_UNITS + sample.u
    point[(axis + 2) % 3] = (patch & 1) * PATCH_UNITS + sample.v
    for other_axis in range(3):
        point[other_axis] += CELL_POSITIONS[cell, other_axis] * CELL_UNITS
    return direction, cell


@compile_kernel
def accumulate_samples(
    blocks: Records, samples: Records, camera: tuple[float, float, float], focal_length: float
) -> Records:
    """Add one tile's `samples` to `blocks`, and return those followed by any new blocks.

    `camera` is in cells from the tile's origin, and `focal_length` in pixels.
    """
    indices = index_blocks(blocks)
    new_blocks, block_count = np.zeros(_MAX_NEW_BLOCKS, TEXELS_DTYPE), len(blocks)
    point = np.empty(3, np.int64)
    for sample in samples:
        own_direction, cell = _locate_sample(sample, point)
        for axis in range(3):
            is_own = axis == own_direction >> 1
            direction = 2 * axis + (camera[axis] * CELL_UNITS < point[axis])
            site = (own_direction if is_own else direction) * CELL_COUNT + cell
            u = point[(axis + 1) % 3] - CELL_POSITIONS[cell, (axis + 1) % 3] * CELL_UNITS
            v = point[(axis + 2) % 3] - CELL_POSITIONS[cell, (axis + 2) % 3] * CELL_UNITS
            u, v = min(max(u, 0), CELL_UNITS - 1), min(max(v, 0), CELL_UNITS - 1)
            index, limit = as_int(NO_BLOCK), _SAME_SURFACE_HEIGHT if is_own else _CORNER_HEIGHT
            for layer in range(3):
                other = as_int(indices[get_layer_site(site, layer)])
                if other != NO_BLOCK and index == NO_BLOCK:
                    block = (
                        blocks[other] if other < len(blocks) else new_blocks[other - len(blocks)]
                    )
                    if (is_own and layer == 0) or abs(block.height - point[axis]) < limit:
                        index = other
            if index == NO_BLOCK:
                if not (is_own and sample.weight) or block_count == len(blocks) + _MAX_NEW_BLOCKS:
                    continue
                block = new_blocks[block_count - len(blocks)]
                block.site, block.height = site, point[axis]
                index = indices[site] = block_count
                block_count += 1
            block = blocks[index] if index < len(blocks) else new_blocks[index - len(blocks)]
            weight = _weigh_sample(camera, focal_length, axis, point)
            if is_own and sample.weight:
                block.height += (point[axis] - block.height + 4) >> 3
            else:
                weight = max(1, weight // 2)
            _add_sample(block, sample, u, v, weight)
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
            root_sum += math.sqrt(min(weight, _MAX_SQUARE_WEIGHT))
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
