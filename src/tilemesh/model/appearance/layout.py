"""The feature levels of a block: the 8 x 8 texels on one site of the distance field.

A block is a tree of *nodes*, each the mean of a square of texels in one YCoCg channel. Luma is
divided down to texels, and chroma down to patches. An *entry* has three features. Entry 0 holds the
three roots. Any other entry refines the node with its index into four children: its features are
their contrast along u, along v and on the diagonal.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    NEIGHBORS,
    ROW_COUNT,
    U_DOWN,
    U_UP,
    V_DOWN,
    V_UP,
)
from tilemesh.model.kernel import Records, Shorts, as_int

BLOCK_TEXELS: Final = 8
"""Texels along one side of a block."""
TEXEL_COUNT: Final = BLOCK_TEXELS**2
ENTRY_COUNT: Final = 24
FEATURE_COUNT: Final = 3
NODE_COUNT: Final = 96
LUMA_ROOT: Final = 3
"""It follows the roots of orange and green. Feature `i` of entry 0 is node `1 + i`."""
FIRST_TEXEL_NODE: Final = ENTRY_COUNT
FIRST_CHROMA_NODE: Final = FIRST_TEXEL_NODE + TEXEL_COUNT
"""The four patches of orange, and then those of green."""
ROOT_CHANNELS: Final = np.array([1, 2, 0])
"""The YCoCg channel of each feature of entry 0."""

LEVEL_COUNT: Final = 4
"""With features for squares of 0.5, 0.25, 0.125 and 0.0625 m at the default cell size."""
LEVEL_STARTS: Final = np.array([0, 1, 4, 8, ENTRY_COUNT])
ENTRY_LEVELS: Final = np.repeat(np.arange(LEVEL_COUNT), np.diff(LEVEL_STARTS))
ENTRY_AREAS: Final = np.array([64, 64, 16, 4])[ENTRY_LEVELS]
"""The texels that each entry covers."""
CHILD_SIGNS: Final = np.array([[-1, -1, 1], [-1, 1, -1], [1, -1, -1], [1, 1, 1]], np.float32)
"""(child, feature). A child's index is `2 * u_half + v_half`."""

OFFSETS: Final = np.array([(-1, 0), (0, -1), (1, 0), (0, 1), (-1, -1), (-1, 1), (1, -1), (1, 1)])
"""(side, 2): the steps along u and v to the eight adjacent squares."""
SIDE_COUNT: Final = len(OFFSETS)
SAME_BLOCK: Final = SIDE_COUNT
NO_BLOCK: Final = -1

_GRIDS: Final = ((1, 1, 88), (2, 1, 92), (3, 1, 4), (4, 2, 8), (8, 4, 24))
"""Each square grid of entries: its first node, its width, and the first node of its children."""


def _build_tree() -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    children = np.zeros((ENTRY_COUNT, 4), np.int64)
    sides, entries = np.zeros((2, ENTRY_COUNT, SIDE_COUNT), np.int64)
    offsets = [*map(tuple, OFFSETS.tolist()), (0, 0)]
    for first, width, first_child in _GRIDS:
        for u, v in np.ndindex(width, width):
            entry = first + u * width + v
            corner = first_child + 4 * u * width + 2 * v
            children[entry] = corner + np.array([0, 1, 2 * width, 2 * width + 1])
            for side, (i, j) in enumerate(OFFSETS + np.array([u, v])):
                sides[entry, side] = offsets.index((i // width, j // width))
                entries[entry, side] = first + i % width * width + j % width
    # Unsigned indices avoid the check for a negative index.
    return children.astype(np.uint8), sides.astype(np.uint8), entries.astype(np.uint8)


CHILDREN, ADJACENT_SIDES, ADJACENT_ENTRIES = _build_tree()
"""(entry, child): its node. (entry, side): the side of the block that holds the adjacent entry, or
`SAME_BLOCK`, and that entry."""


@compile_kernel
def index_blocks(blocks: Records) -> Shorts:
    """Return the index in `blocks` of each site, or `NO_BLOCK`."""
    indices = np.full(ROW_COUNT, NO_BLOCK, np.int16)
    for index in range(len(blocks)):
        indices[blocks[index]["site"]] = index
    return indices


@compile_inline_kernel
def get_layer_site(site: int, layer: int) -> int:
    """Return `site` for `layer` 0, and the sites before and behind it for 1 and 2."""
    return as_int(NEIGHBORS[site, AXIS_DOWN if layer == 1 else AXIS_UP]) if layer else site


@compile_kernel
def find_adjacent_blocks(blocks: Records) -> Shorts:
    """Return (block, side) indices, or `NO_BLOCK`. A slope continues in the next layer."""
    indices = index_blocks(blocks)
    adjacent = np.full((len(blocks), SIDE_COUNT + 1), NO_BLOCK, np.int16)
    for index in range(len(blocks)):
        adjacent[index, SAME_BLOCK] = index
        for side in range(SIDE_COUNT):
            site = as_int(blocks[index]["site"])
            if OFFSETS[side, 0]:
                site = as_int(NEIGHBORS[site, U_UP if OFFSETS[side, 0] > 0 else U_DOWN])
            if OFFSETS[side, 1]:
                site = as_int(NEIGHBORS[site, V_UP if OFFSETS[side, 1] > 0 else V_DOWN])
            for layer in range(3):
                if adjacent[index, side] == NO_BLOCK:
                    adjacent[index, side] = indices[get_layer_site(site, layer)]
    return adjacent
