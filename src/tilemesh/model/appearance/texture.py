"""Decodes a view's appearance into texels. It runs where the map is shown, never on a drone."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance import restoration
from tilemesh.model.appearance.layout import (
    BLOCK_TEXELS,
    FIRST_CHROMA_NODE,
    FIRST_TEXEL_NODE,
    LEVEL_COUNT,
    LEVEL_STARTS,
    NO_BLOCK,
    ROOT_CHANNELS,
    find_adjacent_blocks,
    index_blocks,
)
from tilemesh.model.appearance.network import ACTIVATION_DTYPE, run_forward
from tilemesh.model.appearance.restoration import BlockImages, add_border
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    CELL_COUNT,
    CELL_POSITIONS,
    NEIGHBORS,
    PATCH_COUNT,
)
from tilemesh.model.field.site_codes import COLOR, COLOR_STEPS, MASK
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Floats, Integers, Records, Shorts
from tilemesh.model.weights import Weights
from tilemesh.protocol.geometry import TileGrid

RGB_FROM_YCOCG: Final = np.array([[1, 1, 1], [1, 0, -1], [-1, 1, -1]], np.float32)


class Texture(NamedTuple):
    origin: Floats
    """Of the tile, in world metres."""
    cell_m: float
    quad_blocks: Shorts
    """The block of each pair of faces, or `NO_BLOCK`."""
    block_sites: Integers
    texels: Bytes
    """(block, u, v, 3) RGB, with a border of one texel from the adjacent blocks."""

    def sample_colors(self, face_indices: NDArray[np.integer], points: Floats) -> Bytes:
        """Return the RGB at `points`. A face without a block gives black."""
        return _sample_texels(
            *self,
            np.require(face_indices, np.int64, ["C", "W"]),
            np.require(points, np.float32, ["C", "W"]),
        )

    def find_untextured_faces(self, face_indices: NDArray[np.integer]) -> Integers:
        """Return the positions in `face_indices` of the faces beyond `MAX_BLOCKS`."""
        return np.flatnonzero(self.quad_blocks[face_indices // 2] == NO_BLOCK)


def create_texture(
    grid: TileGrid, tile: int, view: TileView, quad_sites: Integers, weights: Weights
) -> Texture | None:
    if not (view.appearance and len(quad_sites)):
        return None
    blocks = view.appearance.copy_blocks()
    indices = index_blocks(blocks)
    own_blocks, lower_blocks = indices[quad_sites], indices[NEIGHBORS[quad_sites, AXIS_DOWN]]
    images, inputs = decode_images(view, weights.appearance_layers)
    restoration.restore_images(weights.restorer, images, inputs)
    return Texture(
        np.array(grid.get_tile_origin(tile), np.float32),
        float(grid.cell_m),
        np.where(own_blocks == NO_BLOCK, lower_blocks, own_blocks),
        blocks["site"].astype(np.int64),
        compose_texels(images, find_adjacent_blocks(blocks)),
    )


def decode_images(view: TileView, layers: Records) -> tuple[BlockImages, Floats]:
    """Return the images and the inputs of their restoration. Absent blocks get site colours."""
    blocks = view.appearance.copy_blocks()
    activations = np.zeros(len(blocks), ACTIVATION_DTYPE)
    activations["features"] = blocks["features"]
    is_written, codes = blocks["weights"][:, 0] > 0, view.codes.to_dense()[blocks["site"]]
    site_colors = codes[:, COLOR + ROOT_CHANNELS] * COLOR_STEPS[view.quality]
    activations["features"][~is_written, 0] = site_colors[~is_written]
    adjacent = find_adjacent_blocks(blocks)
    run_forward(layers, activations, adjacent, LEVEL_COUNT - 1)
    luma, chroma = np.split(activations["nodes"], [FIRST_TEXEL_NODE, FIRST_CHROMA_NODE], axis=1)[1:]
    images = BlockImages(luma.reshape(-1, BLOCK_TEXELS, BLOCK_TEXELS), chroma.reshape(-1, 2, 2, 2))
    states = np.empty((len(blocks), 3, PATCH_COUNT), np.float32)
    states[:, 0] = codes[:, [MASK]] >> np.arange(PATCH_COUNT) & 1
    states[:, 1] = is_written[:, None]
    states[:, 2] = blocks["features"][:, LEVEL_STARTS[2] : LEVEL_STARTS[3]].any(axis=2)
    return images, restoration.build_inputs(
        images, site_colors[:, -1], states.reshape(-1, 3, 2, 2), adjacent, view.appearance.step
    )


def compose_texels(images: BlockImages, adjacent: Shorts) -> Bytes:
    """Return `Texture.texels`."""
    centers = (np.arange(-1, BLOCK_TEXELS + 1) + 0.5) * 2 / BLOCK_TEXELS + 0.5
    interpolation = np.maximum(0, 1 - np.abs(centers[:, None] - np.arange(4))).astype(np.float32)
    chroma = interpolation @ add_border(images.chroma, adjacent) @ interpolation.T
    colors = np.stack([add_border(images.luma, adjacent), chroma[:, 0], chroma[:, 1]], axis=-1)
    return np.asarray((colors @ RGB_FROM_YCOCG + 128.5).clip(0, 255), np.uint8)


@compile_kernel
def _sample_texels(
    origin: Floats,
    cell_m: float,
    quad_blocks: Shorts,
    block_sites: Integers,
    texels: Bytes,
    face_indices: Integers,
    points: Floats,
) -> Bytes:
    colors, position = np.zeros((len(points), 3), np.uint8), np.empty(2, np.float32)
    for row in range(len(points)):
        block = quad_blocks[face_indices[row] // 2]
        if block == NO_BLOCK:
            continue
        direction, cell = divmod(block_sites[block], CELL_COUNT)
        for turn in range(2):
            axis = ((direction >> 1) + 1 + turn) % 3
            offset = (points[row, axis] - origin[axis]) / cell_m - CELL_POSITIONS[cell, axis]
            position[turn] = min(max(0.0, offset * BLOCK_TEXELS + 0.5), BLOCK_TEXELS + 0.999)
        u, v = int(position[0]), int(position[1])
        s, t = position[0] - u, position[1] - v
        for channel in range(3):
            low = (1 - t) * texels[block, u, v, channel] + t * texels[block, u, v + 1, channel]
            high = (1 - t) * texels[block, u + 1, v, channel]
            high += t * texels[block, u + 1, v + 1, channel]
            colors[row, channel] = (1 - s) * low + s * high + 0.5
    return colors
