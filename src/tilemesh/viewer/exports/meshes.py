"""The coloured surface as a triangle mesh, in metres."""

from pathlib import Path
from typing import Any, Final

import numpy as np
import trimesh
from PIL import Image
from trimesh.visual import TextureVisuals
from trimesh.visual.color import srgb_to_linear
from trimesh.visual.material import PBRMaterial

from tilemesh.evaluation.pictures import join_surfaces
from tilemesh.viewer.atlas import bake_atlas
from tilemesh.viewer.exports.content import ExportContent

_Z_UP_TO_Y_UP: Final = np.array([[1, 0, 0, 0], [0, 0, 1, 0], [0, -1, 0, 0], [0, 0, 0, 1]], float)
_TILES_PER_ATLAS: Final = 128
_GL_LINEAR: Final = 9729
_CHUNK_ROWS: Final = 2**14
_PLY_HEADER: Final = """ply
format binary_little_endian 1.0
{}element vertex {}
property float x
property float y
property float z
property uchar red
property uchar green
property uchar blue
property uchar alpha
element face {}
property list uchar int vertex_indices
end_header
"""


def write_ply(content: ExportContent, path: Path) -> None:
    """Write in chunks, since trimesh's exporter needs seven times the file's size in memory."""
    surface, offset = content.merge_surfaces(), content.map.layout.site_offset
    comment = "comment site_offset_m {!r} {!r} {!r}\n".format(*offset) if any(offset) else ""
    with path.open("wb") as file:
        file.write(_PLY_HEADER.format(comment, len(surface.vertices), len(surface.faces)).encode())
        for start in range(0, len(surface.vertices), _CHUNK_ROWS):
            rows = slice(start, start + _CHUNK_ROWS)
            positions = surface.vertices[rows].astype("<f4").view(np.uint8)
            colors = np.insert(surface.colors[rows], 3, 255, axis=1)
            file.write(np.hstack([positions, colors]).tobytes())
        for start in range(0, len(surface.faces), _CHUNK_ROWS):
            indices = surface.faces[start : start + _CHUNK_ROWS].astype("<i4").view(np.uint8)
            file.write(np.insert(indices, 0, 3, axis=1).tobytes())


def write_glb(content: ExportContent, path: Path) -> None:
    """Vertices are z up; the nodes' transform turns them to glTF's y up."""
    content.check_surface()
    scene = trimesh.Scene(metadata=content.create_metadata())
    meshes = [_create_divided_mesh(content)] if content.spacing_m else _bake_meshes(content)
    for index, mesh in enumerate(meshes):
        name = f"map_{index}" if index else "map"
        scene.add_geometry(mesh, node_name=name, geom_name=name, transform=_Z_UP_TO_Y_UP)
    scene.export(path, "glb", tree_postprocessor=_set_materials)  # type: ignore[no-untyped-call]


def _create_divided_mesh(content: ExportContent) -> trimesh.Trimesh:
    surface = content.merge_surfaces()
    linear = np.round(255 * srgb_to_linear(np.arange(256) / 255)).astype(np.uint8)
    colors = linear[surface.colors]  # glTF's COLOR_0 is linear.
    return trimesh.Trimesh(surface.vertices, surface.faces, vertex_colors=colors, process=False)


def _bake_meshes(content: ExportContent) -> list[trimesh.Trimesh]:
    surfaces, meshes = list(content.surfaces.values()), []
    for start in range(0, len(surfaces), _TILES_PER_ATLAS):
        source = join_surfaces(surfaces[start : start + _TILES_PER_ATLAS])
        vertices, faces, uvs, pixels = bake_atlas(source, content.map.grid)
        material = PBRMaterial(baseColorTexture=Image.fromarray(pixels))  # type: ignore[no-untyped-call]
        uvs[:, 1] = 1 - uvs[:, 1]  # trimesh's v points up.
        visual = TextureVisuals(uvs, material)  # type: ignore[no-untyped-call]
        meshes.append(trimesh.Trimesh(vertices, faces, visual=visual, process=False))
    return meshes


def _set_materials(document: dict[str, Any]) -> None:
    """Override glTF's defaults: metallic, one-sided, and mipmaps, which would mix the charts."""
    document["materials"] = document.get("materials") or [{"pbrMetallicRoughness": {}}]
    for material in document["materials"]:
        material["pbrMetallicRoughness"] |= {"metallicFactor": 0, "roughnessFactor": 1}
        material["doubleSided"] = True
    document["meshes"][0]["primitives"][0].setdefault("material", 0)
    for texture in document.get("textures", ()):
        document["samplers"] = [{"magFilter": _GL_LINEAR, "minFilter": _GL_LINEAR}]
        texture["sampler"] = 0
