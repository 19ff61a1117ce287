"""Reduces the textures, vertex colours and material of a trimesh mesh to one colour per face."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from trimesh.visual.color import linear_to_srgb, srgb_to_linear, to_rgba
from trimesh.visual.material import PBRMaterial

from tilemesh.world.arrays import FloatArray, IndexArray

_DEFAULT_COLOR: Final = (170, 170, 170)
_TEXTURE_SAMPLE_WEIGHTS: Final = (
    np.array(
        [(4, 1, 1), (1, 4, 1), (1, 1, 4), (2, 2, 2), (2.5, 2.5, 1), (2.5, 1, 2.5), (1, 2.5, 2.5)]
    )
    / 6
)
"""Barycentric coordinates of the texels that are averaged into a face's colour."""


def compute_face_colors(mesh: Any, faces: IndexArray, is_gltf: bool) -> NDArray[np.uint8]:
    """Return (face_count, 3) sRGB colours of `faces`, the triangulation of `mesh`.

    In glTF, a colour is the product of the texture, the vertex colour and the material's factor
    in linear light, and only the texture is stored as sRGB. In the other formats all three are
    sRGB, and the first that exists counts.
    """
    image, material_color = _get_material(mesh.visual)
    texture_colors = None
    if image is not None and mesh.visual.uv is not None:
        texture_colors = _sample_texture(np.asarray(image.convert("RGB")), mesh.visual.uv[faces])
        if is_gltf:
            texture_colors = 255 * srgb_to_linear(texture_colors / 255)
    sources = [texture_colors, _compute_attribute_colors(mesh, faces), material_color]
    terms = [np.full((len(faces), 3), item, np.float64) for item in sources if item is not None]
    if is_gltf and terms:
        terms = [np.rint(255 * linear_to_srgb(np.prod(np.divide(terms, 255), axis=0)))]
    return np.full((len(faces), 3), terms[0] if terms else _DEFAULT_COLOR, np.uint8)


def _get_material(visual: Any) -> tuple[Any, NDArray[np.uint8] | None]:
    """Return the material's image and its RGB colour; either may be None."""
    if visual.kind != "texture":
        return None, None
    material = visual.material
    if isinstance(material, PBRMaterial):
        factor = material.baseColorFactor
        return material.baseColorTexture, None if factor is None else factor[:3]
    if material.image is not None and material.image.format is None:
        return None, None  # trimesh's placeholder for UV coordinates without a material.
    return material.image, material.diffuse[:3]


def _compute_attribute_colors(mesh: Any, faces: IndexArray) -> Any:
    """Return each face's own RGB colour or the mean of its vertices', or None."""
    visual = mesh.visual
    if visual.kind == "face":
        return visual.face_colors[:, :3]
    if visual.kind == "vertex":
        return visual.vertex_colors[faces, :3].mean(axis=1)
    if "color" in mesh.face_attributes:
        return to_rgba(mesh.face_attributes["color"])[:, :3]
    # Beside a material, trimesh keeps glTF's colours in the visual and all others in the mesh.
    for attributes in (getattr(visual, "vertex_attributes", {}), mesh.vertex_attributes):
        if "color" in attributes:
            return to_rgba(attributes["color"])[faces, :3].mean(axis=1)
    return None


def _sample_texture(texels: NDArray[np.uint8], corner_uvs: FloatArray) -> FloatArray:
    """Return each face's mean colour. The texture repeats, and v points up."""
    height, width = texels.shape[:2]
    sums = np.zeros((len(corner_uvs), 3))
    for weights in _TEXTURE_SAMPLE_WEIGHTS:
        u, v = np.nan_to_num(weights @ corner_uvs).T
        sums += texels[(-v % 1 * height).astype(int) % height, (u % 1 * width).astype(int) % width]
    return sums / len(_TEXTURE_SAMPLE_WEIGHTS)
