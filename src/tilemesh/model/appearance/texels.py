"""A scout's training set: its voxels, projected onto the faces that are closest to them."""

import math
from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.appearance.blocks import CONFIDENCES, MAX_BLOCKS
from tilemesh.model.appearance.layout import (
    BLOCK_TEXELS,
    CHILDREN,
    ENTRY_COUNT,
    FIRST_TEXEL_NODE,
    LEVEL_STARTS,
    NO_BLOCK,
    TEXEL_COUNT,
    get_layer_site,
)
from tilemesh.model.appearance.voxels import VOXEL_UNITS, unpack_key
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    CELL_COUNT,
    CELL_UNITS,
    DIRECTION_COUNT,
    MAX_WEIGHT,
    NEIGHBORS,
    PATCH_COUNT,
    PATCH_UNITS,
    ROW_COUNT,
    SURFACE_BIAS,
    divide_rounded,
    get_cell_index,
    get_direction_sign,
)
from tilemesh.model.kernel import Floats, Integers, Record, Records, Shorts, as_int
from tilemesh.model.sampling.mapped_tile import ABSENT

TEXELS_DTYPE: Final = np.dtype(
    [
        ("site", np.uint16),
        ("chroma", np.int16, (2, PATCH_COUNT)),  # Orange and green, times `CHROMA_SCALE`.
        ("chroma_weights", np.uint8, PATCH_COUNT),
        ("luma", np.uint8, TEXEL_COUNT),
        ("weights", np.uint8, TEXEL_COUNT),
    ]
)
CHROMA_SCALE: Final = 64
VOXEL_OPERATIONS: Final = 220
MEASURE_OPERATIONS: Final = 10 * TEXEL_COUNT

_MAX_GAP: Final = 80
_GAP_TOLERANCE: Final = 24
_BACK_FACE_GAP: Final = 40
"""Added for a face that a voxel was never seen from, such as the other side of a thin wall."""
_MAX_SQUARE_WEIGHT: Final = 140
"""Per four texels, so that only a look at the whole block gives the highest confidence."""


@compile_inline_kernel
def _add_voxel(block: Record, voxel: Record, u: int, v: int, weight: int) -> None:
    texel, patch = u * BLOCK_TEXELS + v, 2 * (2 * u // BLOCK_TEXELS) + 2 * v // BLOCK_TEXELS
    total, luma = block.weights[texel] + weight, as_int(block.luma[texel])
    block.luma[texel] = luma + divide_rounded(weight * (voxel.luma - luma), total)
    block.weights[texel] = min(total, MAX_WEIGHT)
    total = block.chroma_weights[patch] + weight
    for channel, value in enumerate((voxel.orange, voxel.green)):
        difference = CHROMA_SCALE * value - block.chroma[channel, patch]
        block.chroma[channel, patch] += divide_rounded(weight * difference, total)
    block.chroma_weights[patch] = min(total, MAX_WEIGHT)


@compile_inline_kernel
def _find_face(coverage: Shorts, position: tuple[int, int, int], direction: int) -> tuple[int, int]:
    """Return the site of `direction` whose patch is nearest to a voxel, and its distance."""
    axis, (x, y, z) = direction >> 1, position
    cell = get_cell_index(x // BLOCK_TEXELS, y // BLOCK_TEXELS, z // BLOCK_TEXELS)
    w, u, v = (x, y, z) if axis == 0 else (y, z, x) if axis == 1 else (z, x, y)
    u, v = u % BLOCK_TEXELS, v % BLOCK_TEXELS
    patch = 2 * (2 * u // BLOCK_TEXELS) + 2 * v // BLOCK_TEXELS
    distance = w % BLOCK_TEXELS * VOXEL_UNITS + VOXEL_UNITS // 2 - PATCH_UNITS
    distance -= get_direction_sign(direction) * SURFACE_BIAS
    nearest, min_gap = 0, as_int(ABSENT)
    for layer, offset in enumerate((0, -CELL_UNITS, CELL_UNITS)):
        site = get_layer_site(direction * CELL_COUNT + cell, layer)
        gap = abs(coverage[site, patch] + offset - distance)
        if gap < min_gap:
            nearest, min_gap = site, gap
    return nearest, min_gap


@compile_inline_kernel
def _get_block_site(coverage: Shorts, site: int) -> int:
    """Two sites that share a slope share the lower one's block, as in `blocks.list_blocks`."""
    lower, has_patch = as_int(NEIGHBORS[site, AXIS_DOWN]), False
    for patch in range(PATCH_COUNT):
        if coverage[lower, patch] != ABSENT:
            if coverage[site, patch] != ABSENT:
                return site
            has_patch = True
    return lower if has_patch else site


@compile_kernel
def project_voxels(voxels: Records, coverage: Shorts) -> Records:
    """Return the texels of the surface in `coverage`.

    The map's faces overshoot at edges, and clutter has faces of any direction. So a voxel colours
    its closest face, and others that are almost as close.
    """
    blocks, indices = np.zeros(MAX_BLOCKS, TEXELS_DTYPE), np.full(ROW_COUNT, NO_BLOCK, np.int16)
    sites, gaps = np.empty(DIRECTION_COUNT, np.int64), np.empty(DIRECTION_COUNT, np.int64)
    block_count = 0
    for voxel in voxels:
        position, weight, sides = unpack_key(as_int(voxel.key))
        min_gap = ABSENT + _BACK_FACE_GAP
        for direction in range(DIRECTION_COUNT):
            sites[direction], gaps[direction] = _find_face(coverage, position, direction)
            gaps[direction] += 0 if sides >> direction & 1 else _BACK_FACE_GAP
            min_gap = min(min_gap, gaps[direction])
        for direction in range(DIRECTION_COUNT):
            share = 1 - (gaps[direction] - min_gap) / _GAP_TOLERANCE
            if gaps[direction] > _MAX_GAP or share <= 0:
                continue
            site = _get_block_site(coverage, sites[direction])
            if indices[site] == NO_BLOCK and block_count < MAX_BLOCKS:
                indices[site], blocks[block_count].site = block_count, site
                block_count += 1
            if indices[site] != NO_BLOCK:
                u, v = position[((direction >> 1) + 1) % 3], position[((direction >> 1) + 2) % 3]
                texel = u % BLOCK_TEXELS, v % BLOCK_TEXELS
                share *= 1 - gaps[direction] / (2 * _MAX_GAP)
                _add_voxel(blocks[indices[site]], voxel, *texel, max(1, int(share * weight + 0.5)))
    return blocks[:block_count]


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


@compile_inline_kernel
def _compute_variance(values: Records, weights: Records) -> float:
    total = square_sum = weight_sum = 0
    for index in range(len(values)):
        weight, value = as_int(weights[index]), as_int(values[index])
        total += weight * value
        square_sum += weight * value * value
        weight_sum += weight
    return (square_sum - total * total / max(weight_sum, 1)) / max(weight_sum, 1)
