"""The tablet's network, which restores decoded texels from those around them.

Sparse samples, quantization and averaging all blur a block and leave steps at its edges. The
network corrects one patch at a time, mirrored so that its block's corner comes first. No drone runs
it, and it is no part of the model hash.
"""

from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance.layout import BLOCK_TEXELS, NO_BLOCK, OFFSETS
from tilemesh.model.field.layout import PATCH_COUNT
from tilemesh.model.kernel import Floats, Records, Shorts

PATCH_TEXELS: Final = BLOCK_TEXELS // 2
_BORDER_TEXELS: Final = 3
_WINDOW_TEXELS: Final = PATCH_TEXELS + 2 * _BORDER_TEXELS
LUMA_INPUT_COUNT: Final = _WINDOW_TEXELS**2 + 2
CHROMA_INPUT_COUNT: Final = 2 * 9
"""These come first. The others say which patches exist and what was written of them."""
INPUT_COUNT: Final = LUMA_INPUT_COUNT + CHROMA_INPUT_COUNT + 3 * 9 + 1
OUTPUT_COUNT: Final = PATCH_TEXELS**2 + 2
_HIDDEN_COUNTS: Final = (192, 128, 128)
_WIDTHS: Final = (INPUT_COUNT, *_HIDDEN_COUNTS, OUTPUT_COUNT)
RESTORER_DTYPE: Final = np.dtype(
    [(f"layer_{i}", "<f4", _WIDTHS[i : i + 2]) for i in range(len(_WIDTHS) - 1)]
)
COLOR_SCALE: Final = 24
_MIRRORS: Final = [np.s_[..., :: 1 - 2 * u, :: 1 - 2 * v] for u, v in np.ndindex(2, 2)]


class BlockImages(NamedTuple):
    luma: Floats
    """(block, u, v), minus 128."""
    chroma: Floats
    """(block, 2, u, v), per patch."""


def add_border(images: Floats, adjacent: Shorts, width: int = 1, is_zero: bool = False) -> Floats:
    """Continue (block, ..., u, v) `images` in the adjacent blocks, else with edges or zeros."""
    widths = [(0, 0)] * (images.ndim - 2) + [(width, width)] * 2
    bordered = np.pad(images, widths) if is_zero else np.pad(images, widths, mode="edge")
    targets = {-1: slice(width), 0: slice(width, -width), 1: slice(-width, None)}
    sources = {-1: slice(-width, None), 0: slice(None), 1: slice(width)}
    for side, (i, j) in enumerate(OFFSETS.tolist()):
        (indices,) = np.nonzero(adjacent[:, side] != NO_BLOCK)
        edges = images[adjacent[indices, side], ..., sources[i], sources[j]]
        bordered[indices, ..., targets[i], targets[j]] = edges
    return bordered


def cut_windows(images: Floats, width: int) -> Floats:
    """Return one row for each patch of each block: the corner of its mirrored image."""
    corners = np.stack([images[mirror][..., :width, :width] for mirror in _MIRRORS], axis=1)
    return corners.reshape(len(images) * PATCH_COUNT, -1)


def list_patch_colors(images: BlockImages) -> Floats:
    """Return `images` in the layout of the network's outputs."""
    return np.hstack([cut_windows(images.luma, PATCH_TEXELS), cut_windows(images.chroma, 1)])


def build_inputs(
    images: BlockImages, site_lumas: Floats, states: Floats, adjacent: Shorts, step: int
) -> Floats:
    """`states` is (block, 3, u, v) per patch: is it observed, is it written, its fine features."""
    luma = cut_windows(add_border(images.luma, adjacent, _BORDER_TEXELS), _WINDOW_TEXELS)
    means = cut_windows(images.luma, PATCH_TEXELS).mean(axis=1, keepdims=True)
    chroma = cut_windows(add_border(images.chroma, adjacent), 3)
    chroma -= cut_windows(images.chroma, 1).repeat(9, axis=1)
    site_changes = (site_lumas - images.luma.mean(axis=(1, 2))).repeat(PATCH_COUNT)[:, None]
    colors = np.hstack([luma - means, means / 4, site_changes, 2 * chroma]) / COLOR_SCALE
    flags = cut_windows(add_border(states, adjacent, is_zero=True), 3)
    return np.hstack([colors, flags, np.full_like(means, step / 4)], dtype=np.float32)


def evaluate_layers(restorer: Records, inputs: Floats) -> list[Floats]:
    """Return the inputs of each layer, and then the outputs."""
    activations = [inputs]
    for index in range(len(_WIDTHS) - 1):
        outputs = activations[-1] @ restorer[f"layer_{index}"]
        activations.append(np.maximum(outputs, 0) if index < len(_HIDDEN_COUNTS) else outputs)
    return activations


def restore_images(restorer: Records, images: BlockImages, inputs: Floats) -> None:
    changes = COLOR_SCALE * evaluate_layers(restorer, inputs)[-1]
    for patch, mirror in enumerate(_MIRRORS):
        luma, chroma = np.split(changes[patch::PATCH_COUNT], [PATCH_TEXELS**2], axis=1)
        corner = images.luma[mirror][:, :PATCH_TEXELS, :PATCH_TEXELS]
        corner += luma.reshape(corner.shape)
        images.chroma[mirror][..., 0, 0] += chroma
