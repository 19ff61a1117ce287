"""The coloured surface as a triangle mesh, in metres."""

import json
from pathlib import Path
from typing import Any, Final

import numpy as np
import trimesh
from numpy.typing import NDArray
from PIL import Image, ImageColor
from trimesh.visual import TextureVisuals
from trimesh.visual.color import srgb_to_linear
from trimesh.visual.material import PBRMaterial

from tilemesh.graphics.pictures import join_surfaces
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.viewer.atlas import bake_atlas
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.markers import MARKER_COLORS, Marker

_Z_UP_TO_Y_UP: Final = np.array([[1, 0, 0, 0], [0, 0, 1, 0], [0, -1, 0, 0], [0, 0, 0, 1]], float)
_TILES_PER_ATLAS: Final = 128
_COLOR_ATTRIBUTE: Final = "_COLOR_0"
"""trimesh writes COLOR_0 in 8 bits only, so this attribute is renamed afterwards."""
_MIN_CEILING_M: Final = 2.0
_MAX_WALL_SLANT: Final = 0.5
"""The z component of a face's normal."""
_PIN_HEIGHT_M: Final = 1.5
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
    surface = content.merge_surfaces()
    comment = "".join(
        f"comment {key} {' '.join(map(json.dumps, np.ravel(value).tolist()))}\n"
        for key, value in content.create_metadata().items()
        if key not in ("markers", "may_lack_markers")
    )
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
    """Vertices are z up; the nodes' transform turns them to glTF's y up.

    A single floor is open from above, and has a pin for each marker.
    """
    content.check_surface()
    parts = [_create_divided_mesh(content)] if content.spacing_m else _bake_meshes(content)
    meshes = {f"map_{index}" if index else "map": mesh for index, mesh in enumerate(parts)}
    if content.is_single_floor:
        _remove_ceilings(content, parts)
        for marker in content.markers:
            name = marker.label if marker.label not in meshes else f"{marker.label}.{len(meshes)}"
            meshes[name] = _create_pin(marker, content.map.grid)
    path.write_bytes(_encode_scene(meshes, content.create_metadata()))


def encode_glb(surface: Surface) -> bytes:
    """Return one tile with its vertex colours, or nothing if it has no face."""
    mesh = _create_colored_mesh(surface.vertices, surface.faces, surface.colors)
    return _encode_scene({"map": mesh}, {}) if len(surface.faces) else b""


def _encode_scene(meshes: dict[str, trimesh.Trimesh], metadata: dict[str, Any]) -> bytes:
    scene = trimesh.Scene(metadata=metadata)
    for name, mesh in meshes.items():
        scene.add_geometry(mesh, node_name=name, geom_name=name, transform=_Z_UP_TO_Y_UP)
    return bytes(scene.export(None, "glb", tree_postprocessor=_set_materials))  # type: ignore[no-untyped-call]


def _remove_ceilings(content: ExportContent, parts: list[trimesh.Trimesh]) -> None:
    """Remove the undersides above the single floor, and the roof of the top floor."""
    floor, grid = content.floors[0], content.map.grid
    shape = np.multiply(grid.shape, TILE_CELLS)[:2]
    ceilings_m = np.full(shape, -np.inf if floor == content.map.floors[-1] else np.inf)
    columns = [
        ((mesh.triangles_center - grid.origin)[:, :2] // grid.cell_m).astype(int).clip(0, shape - 1)
        for mesh in parts
    ]
    for mesh, indices in zip(parts, columns, strict=True):
        is_underside = mesh.face_normals[:, 2] <= -_MAX_WALL_SLANT
        heights_m = mesh.triangles_center[is_underside, 2]
        np.maximum.at(ceilings_m, tuple(indices[is_underside].T), heights_m)
    for mesh, indices in zip(parts, columns, strict=True):
        heights_m, slopes = mesh.triangles_center[:, 2], mesh.face_normals[:, 2]
        min_roof_m = np.maximum(
            ceilings_m[*indices.T] - grid.cell_m, floor.level_m + _MIN_CEILING_M
        )
        is_overhead = heights_m > np.where(slopes < 0, floor.level_m, min_roof_m)
        mesh.update_faces(~is_overhead | (np.abs(slopes) < _MAX_WALL_SLANT))


def _create_pin(marker: Marker, grid: TileGrid) -> trimesh.Trimesh:
    """Return a cone that stands on its tip, within `grid`: a marker's height can be far outside."""
    corner = np.add(grid.origin, np.multiply(grid.shape, grid.tile_size_m))
    tip = np.clip(marker.position, grid.origin, corner)
    cone = trimesh.creation.cone(_PIN_HEIGHT_M / 5, _PIN_HEIGHT_M, sections=12)
    vertices = (cone.vertices - (0, 0, _PIN_HEIGHT_M)) * (1, -1, -1) + tip
    colors = np.tile(ImageColor.getrgb(MARKER_COLORS[marker.kind]), (len(vertices), 1))
    return _create_colored_mesh(vertices, cone.faces, colors)


def _create_divided_mesh(content: ExportContent) -> trimesh.Trimesh:
    surface = content.merge_surfaces()
    return _create_colored_mesh(surface.vertices, surface.faces, surface.colors)


def _create_colored_mesh(
    vertices: NDArray[Any], faces: NDArray[Any], colors: NDArray[Any]
) -> trimesh.Trimesh:
    """glTF's COLOR_0 is linear, and needs 16 bits to keep the dark tones of sRGB `colors` apart."""
    linear = np.round(65535 * srgb_to_linear(np.arange(256) / 255)).astype(np.uint16)
    attributes = {_COLOR_ATTRIBUTE: linear[np.insert(colors, 3, 255, axis=1)]}
    return trimesh.Trimesh(vertices, faces, vertex_attributes=attributes, process=False)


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
    materials = document.setdefault("materials", [])
    for mesh in document["meshes"]:
        (primitive,) = mesh["primitives"]
        if (accessor := primitive["attributes"].pop(_COLOR_ATTRIBUTE, None)) is not None:
            primitive["attributes"]["COLOR_0"], primitive["material"] = accessor, len(materials)
            document["accessors"][accessor]["normalized"] = True
            materials.append({"pbrMetallicRoughness": {}})
    for material in materials:
        material["pbrMetallicRoughness"] |= {"metallicFactor": 0, "roughnessFactor": 1}
        material["doubleSided"] = True
    for texture in document.get("textures", ()):
        document["samplers"] = [{"magFilter": _GL_LINEAR, "minFilter": _GL_LINEAR}]
        texture["sampler"] = 0
