"""Decides which trained blocks are worth their bytes, given the evidence that the map has.

Everything is in squared colour levels summed over texels, and a bit has the price at which the
quantizer step is optimal. So high-contrast surface gets a second look, and dull surface only one.
A *marking* is a block of high contrast, as on a sign or a person. The rest is *bulk*.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.layout import (
    ENTRY_AREAS,
    ENTRY_COUNT,
    FEATURE_COUNT,
    LUMA_ROOT,
    NO_BLOCK,
    TEXEL_COUNT,
    find_adjacent_blocks,
)
from tilemesh.model.field.cell_sets import CellSet, convert_to_mask
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.kernel import Bytes, Floats, Records, as_int

WRITE_BITS: Final = 800
"""What a write costs beside its payload."""

_BIT_PRICE: Final = 0.1 * TEXEL_COUNT
"""Times the squared quantizer step."""
_HALF_ERROR_WEIGHT: Final = 8.0
_SITE_COLOR_ERROR: Final = 60.0
"""The squared error per texel by which a site's own colour is worse than a block's mean."""
_FLAT_VARIANCE: Final = 1.0
_FLAT_SHARE: Final = 0.2
"""Where more of the blocks are flat, the others mostly show the edges of the geometry."""
_MARKING_VARIANCE: Final = 4000.0
_MARKING_CONTRAST: Final = 48
_MIN_CONTRAST: Final = 15
_VIEW_BITS: Final = 300
_BLOCK_BITS: Final = 8
_FEATURE_BITS: Final = 4.5


def find_textured_blocks(variances: Floats, weights: Bytes) -> NDArray[np.bool_]:
    """Return which blocks of texels are worth training."""
    is_textured = weights[variances < _FLAT_VARIANCE].sum() < _FLAT_SHARE * weights.sum()
    return np.asarray(is_textured | (variances >= _MARKING_VARIANCE))


def find_marking_candidates(variances: Floats) -> NDArray[np.bool_]:
    """Return which blocks of texels may be markings once they are trained."""
    return np.asarray(variances >= _MARKING_CONTRAST**2)


@compile_kernel
def _measure_luma_variances(blocks: Records) -> Floats:
    variances = np.zeros(len(blocks), np.float32)
    for index, block in enumerate(blocks):
        for entry in range(LUMA_ROOT, ENTRY_COUNT):
            for value in block.features[entry]:
                variances[index] += ENTRY_AREAS[entry] / TEXEL_COUNT * value * value
    return variances


def find_picture_blocks(blocks: Records, picture_cells: CellSet) -> NDArray[np.bool_]:
    return np.asarray(convert_to_mask(picture_cells)[blocks["site"] % CELL_COUNT])


def find_markings(blocks: Records, picture_cells: CellSet = 0) -> NDArray[np.bool_]:
    """Return the blocks of high luma contrast, and their neighbours that have some.

    Those in `picture_cells`, around a reported person, count whatever their contrast.
    """
    variances = _measure_luma_variances(blocks)
    is_near = dilate_mask(blocks, variances >= _MARKING_CONTRAST**2)
    is_marking = is_near & (variances >= _MIN_CONTRAST**2)
    return np.asarray(is_marking | find_picture_blocks(blocks, picture_cells))


@compile_kernel
def dilate_mask(blocks: Records, mask: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which `blocks` are in `mask`, or adjacent to one that is."""
    adjacent, result = find_adjacent_blocks(blocks), np.zeros(len(blocks), np.bool_)
    for index in range(len(blocks)):
        for other in adjacent[index]:
            result[index] |= other != NO_BLOCK and mask[other]
    return result


def measure_coverage(blocks: Records) -> float:
    """Return the number of blocks, each counted by how well it has been seen."""
    weights = blocks["weights"][:, 0].astype(np.float32)
    return float((weights / (weights + 2 * _HALF_ERROR_WEIGHT)).sum())


@compile_kernel
def _estimate_error_share(weight: int) -> float:
    """Return the share of a block's variance that so much evidence leaves unexplained."""
    return _HALF_ERROR_WEIGHT / (_HALF_ERROR_WEIGHT + weight)


@compile_kernel
def estimate_profits(blocks: Records, map_blocks: Records, step: int) -> Floats:
    """Return each block's reduction of the map's error in units of a bit's price, less its bits."""
    profits = np.zeros(len(blocks), np.float32)
    for index, block in enumerate(blocks):
        weight, map_weight = as_int(block.weights[0]), as_int(map_blocks[index].weights[0])
        if weight == 0:
            continue
        energy, bit_count = 0, float(_BLOCK_BITS)
        for entry in range(1, ENTRY_COUNT):
            for feature in range(FEATURE_COUNT):
                value = as_int(block.features[entry, feature])
                energy += ENTRY_AREAS[entry] * value * value
                bit_count += _FEATURE_BITS * (value != 0)
        share = _estimate_error_share(map_weight) - _estimate_error_share(map_weight + weight)
        gain = share * energy / (1 - _estimate_error_share(weight))
        gain += _SITE_COLOR_ERROR * TEXEL_COUNT * (map_weight == 0)
        profits[index] = gain / (_BIT_PRICE * step**2) - bit_count
    return profits


@compile_kernel
def measure_view_gain(blocks: Records, held_blocks: Records, step: int) -> float:
    """Return the squared quantizer steps between two views, per feature that must be sent."""
    energy, feature_count = 0, _VIEW_BITS / _FEATURE_BITS
    for index, block in enumerate(blocks):
        for entry in range(1, ENTRY_COUNT):
            for feature in range(FEATURE_COUNT):
                held = as_int(held_blocks[index].features[entry, feature])
                change = block.features[entry, feature] - held
                energy += ENTRY_AREAS[entry] * change * change
                feature_count += change != 0
    return energy / (TEXEL_COUNT * step**2 * feature_count)
