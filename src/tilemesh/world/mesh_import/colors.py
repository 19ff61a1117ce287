"""Collects the textures, vertex colours and materials of trimesh meshes into one `Texture`.

In glTF, a colour is the product of the texture, the vertex colour and the material's factor in
linear light, and only the texture is stored as sRGB. In the other formats all three are sRGB, and
the first that exists counts.
"""

import math
from typing import Any, Final

import numpy as np
from PIL.Image import Image
from trimesh.visual.color import linear_to_srgb, srgb_to_linear, to_rgba
from trimesh.visual.material import PBRMaterial

from tilemesh.graphics.pinhole import Pixels
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.mesh_import.gltf import TextureMapping, get_texture_mapping
from tilemesh.world.textures.sampling import sample_texture
from tilemesh.world.textures.texture import Texture, WrapMode, create_image_set

MAX_TEXEL_COUNT: Final = 2**26
"""Of all images together. Above it, all are reduced by the same factor."""

_DEFAULT_COLOR: Final = (170, 170, 170)
_MAX_REPEAT_COUNT: Final = 1e6
_FACE_SAMPLE_WEIGHTS: Final = (
    np.array(
        [(4, 1, 1), (1, 4, 1), (1, 1, 4), (2, 2, 2), (2.5, 2.5, 1), (2.5, 1, 2.5), (1, 2.5, 2.5)],
        np.float32,
    )
    / 6
)
"""Barycentric coordinates of the points that are averaged into a face's colour."""


class TextureBuilder:
    def __init__(self, is_gltf: bool) -> None:
        self._is_gltf = is_gltf
        self._images: dict[tuple[int, int, int], tuple[int, Image]] = {}
        """By `id` and wrap modes: the index and the image."""
        self._parts = [
            (np.empty(0, np.int32), np.empty((0, 3, 2), np.float32), np.empty((0, 3, 3), np.uint8))
        ]

    def add_faces(self, mesh: Any, faces: IndexArray) -> None:
        """Append `faces`, the triangulation of `mesh`."""
        image, material_color = _get_material(mesh.visual)
        shape = len(faces), 3, 3
        sources = [_get_attribute_colors(mesh, faces), material_color]
        image_index, uvs = -1, np.zeros((len(faces), 3, 2), np.float32)
        if image is not None and mesh.visual.uv is not None:
            mapping = (
                get_texture_mapping(mesh.visual.material) if self._is_gltf else TextureMapping()
            )
            key = id(image), *mapping.wrap_modes
            image_index, _ = self._images.setdefault(key, (len(self._images), image))
            corner_uvs = mesh.visual.uv[faces, :2].clip(-_MAX_REPEAT_COUNT, _MAX_REPEAT_COUNT)
            corner_uvs = mapping.transform_uvs(np.nan_to_num(corner_uvs))
            # Whole periods are removed, since single precision is too coarse far from 0.
            is_periodic = np.not_equal(mapping.wrap_modes, WrapMode.CLAMP)
            uvs[:] = corner_uvs - is_periodic * 2 * np.floor(corner_uvs[:, :1] / 2)
            sources.insert(0, 255)
        terms = [item for item in sources if item is not None]
        if self._is_gltf and terms:
            product = math.prod(np.divide(term, 255) for term in terms)
            terms = [np.rint(255 * linear_to_srgb(np.atleast_1d(product)))]
        colors = np.full(shape, terms[0] if terms else _DEFAULT_COLOR, np.uint8)
        self._parts.append((np.full(len(faces), image_index, np.int32), uvs, colors))

    def build_texture(self, is_kept: Any) -> tuple[Pixels, Texture | None]:
        """Return the kept faces' mean colours, and their texture unless each is uniform."""
        face_images, uvs, colors = (
            np.concatenate(arrays)[is_kept] for arrays in zip(*self._parts, strict=True)
        )
        if not self._images and (colors == colors[:, :1]).all():
            return colors[:, 0].copy(), None
        images = [image for _, image in self._images.values()]
        texel_count = sum(image.width * image.height for image in images)
        factor = math.ceil(math.sqrt(texel_count / MAX_TEXEL_COUNT))
        pixels = [np.asarray(item.convert("RGB").reduce(factor).convert("RGBA")) for item in images]
        linear = srgb_to_linear(np.arange(256) / 255)
        products = np.rint(255 * linear_to_srgb(np.outer(linear, linear))).astype(np.uint8)
        image_set = create_image_set(pixels, [key[1:] for key in self._images])
        texture = Texture(image_set, face_images, uvs, colors, products)
        return _compute_face_colors(texture), texture


def _compute_face_colors(texture: Texture) -> Pixels:
    faces = np.arange(len(texture.face_images), dtype=np.int32)
    sums = np.zeros((len(faces), 3), np.float32)
    for weights in _FACE_SAMPLE_WEIGHTS:
        sums += sample_texture(texture, faces, np.tile(weights, (len(faces), 1)))
    return np.rint(sums / len(_FACE_SAMPLE_WEIGHTS)).astype(np.uint8)


def _get_material(visual: Any) -> tuple[Any, Pixels | FloatArray | None]:
    """Return the material's image and its RGB colour; either may be None."""
    if visual.kind != "texture":
        return None, None
    material = visual.material
    if isinstance(material, PBRMaterial):
        if exact_factor := get_texture_mapping(material).color_factor:
            return material.baseColorTexture, 255.0 * np.clip(exact_factor[:3], 0, 1)
        factor = material.baseColorFactor
        return material.baseColorTexture, None if factor is None else factor[:3]
    if material.image is not None and material.image.format is None:
        return None, None  # trimesh's placeholder for UV coordinates without a material.
    return material.image, material.diffuse[:3]


def _get_attribute_colors(mesh: Any, faces: IndexArray) -> Any:
    """Return the RGB colours of the faces as (n, 1, 3) or of their corners as (n, 3, 3), if any."""
    visual = mesh.visual
    if visual.kind == "face":
        return visual.face_colors[:, None, :3]
    if visual.kind == "vertex":
        return visual.vertex_colors[faces, :3]
    if "color" in mesh.face_attributes:
        return to_rgba(mesh.face_attributes["color"])[:, None, :3]
    # Beside a material, trimesh keeps glTF's colours in the visual and all others in the mesh.
    for attributes in (getattr(visual, "vertex_attributes", {}), mesh.vertex_attributes):
        if "color" in attributes:
            return to_rgba(attributes["color"])[faces, :3]
    return None
