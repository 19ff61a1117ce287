"""Textures and decals as flat arrays, which compiled code can read."""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.pinhole import Pixels
from tilemesh.world.arrays import FloatArray, IndexArray


class WrapMode(IntEnum):
    REPEAT = 0
    CLAMP = 1
    MIRROR = 2


class ImageSet(NamedTuple):
    texels: Pixels
    """(texel_count, 4) RGBA of all images, each from its top row down."""
    layouts: IndexArray
    """(image_count, 5): the first texel, the height, the width, and the `WrapMode` of u and v."""


class Texture(NamedTuple):
    """A point's colour combines a bilinear sample of its face's image with its corners' colours."""

    images: ImageSet
    face_images: NDArray[np.int32]
    """(face_count,) indices into `images`; -1 for a face that has only corner colours."""
    corner_uvs: NDArray[np.float32]
    """(face_count, 3, 2). v points up."""
    corner_colors: Pixels
    """(face_count, 3, 3) RGB."""
    products: Pixels
    """(256, 256): the value of a channel, indexed by the corners' value and the image's."""


class Decals(NamedTuple):
    """Rectangular images that cover the surface in their plane. No two of them share a cell."""

    images: ImageSet
    image_indices: NDArray[np.int32]
    transforms: FloatArray
    """(decal_count, 3, 4): from a homogeneous point to u, v and its distance from the plane."""
    cells: NDArray[np.int32]
    """[x, y, z] from the origin: the index of the cell's decal plus one, or 0."""
    cell_m: float


class Target(NamedTuple):
    """A square of black and white cells, which a detailed map must reproduce."""

    points: FloatArray
    """(16, 3) cell centres, row by row."""
    bits: NDArray[np.uint8]
    """(16,): 1 for white."""


def create_image_set(
    images: Sequence[Pixels], wrap_modes: Sequence[tuple[int, int]] = ()
) -> ImageSet:
    """Join (height, width, 4) RGBA images, which repeat unless `wrap_modes` are given."""
    texels = np.concatenate([np.empty((0, 4), np.uint8), *(item.reshape(-1, 4) for item in images)])
    shapes = np.array([image.shape[:2] for image in images], np.int64).reshape(-1, 2)
    sizes = shapes.prod(axis=1)
    modes = np.array(wrap_modes or np.full_like(shapes, WrapMode.REPEAT), np.int64)
    return ImageSet(texels, np.column_stack([sizes.cumsum() - sizes, shapes, modes]))
