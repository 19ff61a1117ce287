"""The bit-parallel operations and the reachability tree, against dense arrays."""

import numpy as np
import pytest
from scipy import ndimage

from tilemesh.exploration import blocks
from tilemesh.exploration.reachability import build_tree

SHAPE = (24, 20, 16)
BLOCKS = list(np.ndindex(6, 5, 4))


def create_voxels(seed):
    """Return the free voxels, the occupied ones, and the window that holds them."""
    draws = np.random.default_rng(seed).random(SHAPE)
    free, occupied = draws > 0.15, draws < 0.01
    window = np.zeros((blocks.BLOCK_COUNT, 2), np.int64)
    for state, voxels in ((blocks.FREE, free), (blocks.OCCUPIED, occupied)):
        for x, y, z in np.argwhere(voxels).tolist():
            window[blocks.get_slot(x >> 2, y >> 2, z >> 2), state] |= blocks.get_bit(x, y, z)
    return free, occupied, window


def unpack_masks(masks_by_block):
    counts = np.zeros(SHAPE, int)
    for (x, y, z), mask in masks_by_block:
        bits = np.reshape([int(mask) >> bit & 1 for bit in range(64)], (4, 4, 4)).T
        counts[4 * x : 4 * x + 4, 4 * y : 4 * y + 4, 4 * z : 4 * z + 4] += bits
    return counts


@pytest.mark.parametrize("seed", range(3))
def test_masks_equal_dense_morphology(seed):
    free, occupied, window = create_voxels(seed)
    narrow = ndimage.maximum_filter(occupied, 4, mode="constant")
    for function, expected in (
        (blocks.find_passable_vertices, ndimage.minimum_filter(free, 2, mode="constant")),
        (blocks.find_narrow_vertices, narrow),
        (blocks.find_frontier_voxels, ndimage.binary_dilation(free) & ~free & ~narrow),
    ):
        assert np.array_equal(unpack_masks((b, function(window, *b)) for b in BLOCKS), expected)
    assert sum(map(blocks.count_bits, window[:, blocks.FREE].tolist())) == free.sum()


@pytest.mark.parametrize("seed", range(5))
def test_tree_holds_each_connected_vertex_once(seed):
    free, _, window = create_voxels(seed)
    labels, label_count = ndimage.label(ndimage.minimum_filter(free, 2, mode="constant"))
    largest = labels == 1 + np.bincount(labels.ravel())[1:].argmax()
    tree = build_tree(window, tuple(np.argwhere(largest)[0].astype(float)), SHAPE)
    masks = [((n["x"] >> 2, n["y"] >> 2, n["z"] >> 2), n["vertices"]) for n in tree]
    assert label_count > 10
    assert np.array_equal(unpack_masks(masks), largest)
