"""Evaluates a building's texture and decals at points of its faces."""

import math
from typing import Final

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.graphics.pinhole import Pixels
from tilemesh.kernels import compile_kernel
from tilemesh.model.surface.barycentric import compute_corner_weights
from tilemesh.world.arrays import IndexArray
from tilemesh.world.building import Building
from tilemesh.world.textures.texture import Decals, Texture, WrapMode

_DECAL_THICKNESS_M: Final = 0.002


def sample_true_colors(
    building: Building, face_indices: NDArray[np.int32], points: ArrayLike
) -> Pixels:
    """Return the (n, 3) RGB colours of `points`, each of which lies on its face."""
    if building.texture is None:
        return building.face_colors.take(face_indices, axis=0)
    points = np.ascontiguousarray(points, np.float32)
    weights = compute_corner_weights(building.vertices, building.faces, face_indices, points)
    colors = sample_texture(building.texture, face_indices, weights)
    if building.decals:
        blend_decals(building.decals, points, colors)
    return colors


@compile_kernel(fastmath=True)
def sample_texture(
    texture: Texture, face_indices: NDArray[np.int32], weights: NDArray[np.float32]
) -> Pixels:
    """Return the colours at the (n, 3) barycentric `weights` of the faces."""
    (texels, layouts), face_images, uvs, corner_colors, products = texture
    colors = np.empty((len(face_indices), 3), np.uint8)
    for index, face in enumerate(face_indices):
        a, b, c = weights[index, 0], weights[index, 1], weights[index, 2]
        for channel in range(3):
            value = a * corner_colors[face, 0, channel] + b * corner_colors[face, 1, channel]
            value += c * corner_colors[face, 2, channel]
            colors[index, channel] = max(0, min(255, int(value + 0.5)))
        if face_images[face] >= 0:
            u = a * uvs[face, 0, 0] + b * uvs[face, 1, 0] + c * uvs[face, 2, 0]
            v = a * uvs[face, 0, 1] + b * uvs[face, 1, 1] + c * uvs[face, 2, 1]
            texel = _sample_image(texels, layouts, face_images[face], u, v)
            for channel in range(3):
                colors[index, channel] = products[colors[index, channel], texel[channel]]
    return colors


@compile_kernel(fastmath=True)
def blend_decals(decals: Decals, points: NDArray[np.float32], colors: Pixels) -> None:
    (texels, layouts), image_indices, transforms, cells, cell_m = decals
    local = np.empty(3)
    for index in range(len(points)):
        x, y, z = points[index, 0], points[index, 1], points[index, 2]
        i, j, k = int(x / cell_m), int(y / cell_m), int(z / cell_m)
        if min(i, j, k) < 0 or i >= cells.shape[0] or j >= cells.shape[1] or k >= cells.shape[2]:
            continue
        decal = cells[i, j, k] - 1
        if decal < 0:
            continue
        for row in range(3):
            local[row] = transforms[decal, row, 0] * x + transforms[decal, row, 1] * y
            local[row] += transforms[decal, row, 2] * z + transforms[decal, row, 3]
        if 0 <= local[0] <= 1 and 0 <= local[1] <= 1 and abs(local[2]) < _DECAL_THICKNESS_M:
            texel = _sample_image(texels, layouts, image_indices[decal], local[0], local[1])
            opacity = texel[3] / 255
            for channel in range(3):
                value = (1 - opacity) * colors[index, channel] + opacity * texel[channel]
                colors[index, channel] = int(value + 0.5)


@compile_kernel(inline=True)
def _sample_image(
    texels: Pixels, layouts: IndexArray, image: int, u: float, v: float
) -> tuple[np.uint8, np.uint8, np.uint8, np.uint8]:
    """Return the bilinear RGBA sample of an image."""
    start, height, width = layouts[image, 0], layouts[image, 1], layouts[image, 2]
    left, right, x = _find_texels(u, width, layouts[image, 3])
    top, bottom, y = _find_texels(1 - v, height, layouts[image, 4])
    top, bottom = start + top * width, start + bottom * width
    # Unsigned indices avoid the check for a negative index.
    a, b = np.uint64(top + left), np.uint64(top + right)
    c, d = np.uint64(bottom + left), np.uint64(bottom + right)

    def mix_channel(channel: int) -> np.uint8:
        upper = (256 - x) * texels[a, channel] + x * texels[b, channel]
        lower = (256 - x) * texels[c, channel] + x * texels[d, channel]
        return np.uint8(((256 - y) * upper + y * lower + 2**15) >> 16)

    return mix_channel(0), mix_channel(1), mix_channel(2), mix_channel(3)


@compile_kernel(inline=True)
def _find_texels(coordinate: float, size: int, wrap_mode: int) -> tuple[int, int, int]:
    """Return the texels on both sides of `coordinate`, and the second's weight out of 256."""
    if wrap_mode != WrapMode.REPEAT:
        if wrap_mode == WrapMode.MIRROR:
            coordinate = 1 - abs(coordinate % 2 - 1)
        position = int(max(0.0, min(1.0, coordinate)) * 256 * size) + 128
        second = position >> 8
        return max(0, second - 1), min(second, size - 1), position & 255
    position = int((coordinate - math.floor(coordinate)) * 256 * size) + 128
    second = position >> 8
    return (second or size) - 1, second if second < size else 0, position & 255
