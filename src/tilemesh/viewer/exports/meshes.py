"""The coloured surface as a triangle mesh, in metres."""

from pathlib import Path
from typing import Any, Final

import numpy as np
import trimesh

from tilemesh.viewer.exports.content import ExportContent

_Z_UP_TO_Y_UP: Final = np.array([[1, 0, 0, 0], [0, 0, 1, 0], [0, -1, 0, 0], [0, 0, 0, 1]], float)


def write_ply(content: ExportContent, path: Path) -> None:
    surface = content.merge_surfaces()
    mesh = trimesh.Trimesh(
        surface.vertices, surface.faces, vertex_colors=surface.colors, process=False
    )
    data = trimesh.exchange.ply.export_ply(mesh)
    if any(offset := content.map.layout.site_offset):
        data = data.replace(b"\nelement", b"\ncomment site_offset_m %r %r %r\nelement" % offset, 1)
    path.write_bytes(data)


def write_glb(content: ExportContent, path: Path) -> None:
    """Vertices are z up; the node's transform turns them to glTF's y up."""
    content.check_surface()
    surface = content.merge_surfaces()
    srgb = np.arange(256) / 255
    linear = np.where(srgb <= 0.04045, srgb / 12.92, ((srgb + 0.055) / 1.055) ** 2.4)
    colors = np.round(linear * 255).astype(np.uint8)[surface.colors]  # glTF's COLOR_0 is linear.
    mesh = trimesh.Trimesh(surface.vertices, surface.faces, vertex_colors=colors, process=False)
    scene = trimesh.Scene(metadata=content.create_metadata())
    scene.add_geometry(mesh, node_name="map", geom_name="map", transform=_Z_UP_TO_Y_UP)
    scene.export(path, "glb", tree_postprocessor=_add_material)  # type: ignore[no-untyped-call]


def _add_material(document: dict[str, Any]) -> None:
    """Replace glTF's default material, which is metallic and one-sided."""
    matte = {"metallicFactor": 0, "roughnessFactor": 1}
    document["materials"] = [{"pbrMetallicRoughness": matte, "doubleSided": True}]
    document["meshes"][0]["primitives"][0]["material"] = 0
