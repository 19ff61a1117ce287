"""Collects the textures, vertex colours and materials of trimesh meshes into one `Texture`.

In glTF, a colour is the product of the texture, the vertex colour and the material's factor in
linear light, and only the texture is stored as sRGB. In the other formats all three are sRGB, and
the first that exists counts.
"""

import math
from contextlib import closing
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from PIL.Image import Image
from trimesh.visual import TextureVisuals
from trimesh.visual.color import linear_to_srgb, srgb_to_linear, to_rgba
from trimesh.visual.material import PBRMaterial

from tilemesh.graphics.pinhole import Pixels
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.mesh_import.gltf import TextureMapping, get_texture_mapping
from tilemesh.world.textures.sampling import sample_texture
from tilemesh.world.textures.texture import Texture, WrapMode, create_image_set

MAX_TEXEL_COUNT: Final = 2**26
"""Of all images together. Above it, all are reduced by the same factor."""
MAX_IMAGE_PIXELS: Final = 16_384**2
MISSING_UV: Final = -np.inf
"""The texture coordinates of a face that has none, in a mesh whose other faces do."""

_MAX_UNIT_COLOR: Final = 2.0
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


def find_color_limit(values: NDArray[Any]) -> int:
    """Return the value of white. Writers use 1, 255 or 65,535 whatever the type's range is."""
    maximum = np.nanmax(values, initial=0)
    if values.dtype.kind == "f" and maximum <= _MAX_UNIT_COLOR:
        return 1
    return 255 if maximum <= _MAX_UNIT_COLOR * 255 else 65_535


def convert_to_bytes(colors: NDArray[Any]) -> Pixels:
    scaled = np.nan_to_num(colors * (255 / find_color_limit(colors)))
    return np.asarray(scaled.clip(0, 255).round(), np.uint8)


def apply_texture(mesh: Any, image: Image, uvs: FloatArray) -> None:
    mesh.visual = TextureVisuals(uvs, PBRMaterial(baseColorTexture=image))  # type: ignore[no-untyped-call]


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
        sources = [_get_attribute_colors(mesh, faces), material_color]
        colors, has_texture = self._combine_colors(sources, len(faces)), np.zeros(len(faces), bool)
        image_index, uvs = -1, np.zeros((len(faces), 3, 2), np.float32)
        if image is not None and mesh.visual.uv is not None:
            has_texture = (mesh.visual.uv[faces, 0] != MISSING_UV).all(axis=1)
        if has_texture.any():
            if image.width * image.height > MAX_IMAGE_PIXELS:
                raise ValueError(
                    f"a texture has {image.width:,} x {image.height:,} pixels, and the limit is "
                    f"{MAX_IMAGE_PIXELS:,} in all; scale it down"
                )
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
            colors[has_texture] = self._combine_colors([255, *sources], len(faces))[has_texture]
        self._parts.append((np.where(has_texture, image_index, -1).astype(np.int32), uvs, colors))

    def _combine_colors(self, sources: list[Any], face_count: int) -> Pixels:
        terms = [item for item in sources if item is not None]
        if self._is_gltf and terms:
            product = math.prod(np.divide(term, 255) for term in terms)
            terms = [np.rint(255 * linear_to_srgb(np.atleast_1d(product)))]
        return np.full((face_count, 3, 3), terms[0] if terms else _DEFAULT_COLOR, np.uint8)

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
        distinct = {id(item): item for item in images}
        pixels_by_id = {key: _reduce_image(item, factor) for key, item in distinct.items()}
        pixels = [pixels_by_id[id(item)] for item in images]
        linear = srgb_to_linear(np.arange(256) / 255)
        products = np.rint(255 * linear_to_srgb(np.outer(linear, linear))).astype(np.uint8)
        image_set = create_image_set(pixels, [key[1:] for key in self._images])
        texture = Texture(image_set, face_images, uvs, colors, products)
        return _compute_face_colors(texture), texture


def _reduce_image(image: Image, factor: int) -> Pixels:
    """Closes `image`, so that only one is in memory at its full size."""
    with closing(image):
        rgb_image = image if image.mode == "RGB" else image.convert("RGB")
        return np.asarray(rgb_image.reduce(factor).convert("RGBA"))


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
