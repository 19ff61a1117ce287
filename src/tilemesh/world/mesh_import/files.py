"""Reads a mesh file into triangles with one colour each, in the file's own units and axes."""

import io
import logging
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import trimesh
from numpy.typing import NDArray

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import MESH_SUFFIXES
from tilemesh.world.arrays import FloatArray, compute_area_vectors
from tilemesh.world.mesh_import.assets import AssetResolver
from tilemesh.world.mesh_import.colors import compute_face_colors
from tilemesh.world.mesh_import.formats import (
    Axis,
    count_declared_faces,
    normalize_file,
    read_declarations,
)
from tilemesh.world.mesh_import.polygons import retriangulate_concave_fans

MAX_MESH_BYTES: Final = 512 * 2**20
MAX_FACE_COUNT: Final = 5_000_000

_POLYGON_SUFFIXES: Final = (".dae", ".obj", ".ply")
_CAUSES_BY_MESSAGE: Final = {
    "PLY is unexpected length!": "it is truncated, or binary with faces of different corner "
    "counts; export it triangulated or as ASCII"
}

# trimesh logs a traceback for every missing texture; MeshFile.missing_assets reports them instead.
logging.getLogger("trimesh").setLevel(logging.ERROR)


class MeshFile(NamedTuple):
    triangles: FloatArray
    """(face_count, 3, 3), each with a finite and non-zero area."""
    colors: NDArray[np.uint8]
    scale: float | None
    """Metres per unit, if the format declares it."""
    up_axis: Axis | None
    missing_assets: list[str]


def read_mesh_file(path: Path) -> MeshFile:
    """Raises ScenarioError if the file is unreadable, has no triangles or exceeds a limit."""
    suffix = path.suffix.lower()
    data = _read_bytes(path, suffix)
    _check_face_count(path, count_declared_faces(data, suffix))
    resolver = AssetResolver(path)
    try:
        data = normalize_file(data, suffix)
        scene = trimesh.load_scene(io.BytesIO(data), suffix[1:], resolver, process=False)
        triangles, colors = _flatten_scene(scene, path)
        scale, up_axis = read_declarations(data, suffix)
    except ScenarioError:
        raise
    except Exception as error:  # trimesh's parsers have no exception type of their own.
        cause = str(error) if isinstance(error, ValueError) else f"{type(error).__name__}: {error}"
        raise ScenarioError(
            f"building.path: cannot read {path} as {suffix[1:].upper()}: "
            f"{_CAUSES_BY_MESSAGE.get(cause, cause)}"
        ) from error
    has_area = compute_area_vectors(triangles).any(axis=1)
    if not has_area.any():
        raise ScenarioError(
            f"building.path: {path} has no triangles; it is empty, damaged or a point cloud"
        )
    missing_assets = sorted(resolver.missing_names)
    return MeshFile(triangles[has_area], colors[has_area], scale, up_axis, missing_assets)


def _read_bytes(path: Path, suffix: str) -> bytes:
    if suffix not in MESH_SUFFIXES:
        raise ScenarioError(f"building.path: {path} must end in one of {', '.join(MESH_SUFFIXES)}")
    try:
        if (size := path.stat().st_size) > MAX_MESH_BYTES:
            raise ScenarioError(
                f"building.path: {path} has {size:,} bytes, and the limit is {MAX_MESH_BYTES:,}"
            )
        return path.read_bytes()
    except OSError as error:
        raise ScenarioError(f"building.path: cannot read {path}: {error.strerror}") from error


def _check_face_count(path: Path, face_count: int) -> None:
    if face_count > MAX_FACE_COUNT:
        raise ScenarioError(
            f"building.path: {path} has {face_count:,} faces, and the limit is "
            f"{MAX_FACE_COUNT:,}; decimate the mesh"
        )


def _flatten_scene(scene: trimesh.Scene, path: Path) -> tuple[FloatArray, NDArray[np.uint8]]:
    """Return the triangles and colours of every instance of a mesh, without points and lines."""
    suffix = path.suffix.lower()
    instances = [
        (transform, mesh)
        for transform, name in (scene.graph[node] for node in scene.graph.nodes_geometry)
        if isinstance(mesh := scene.geometry[name], trimesh.Trimesh) and len(mesh.faces)
    ]
    _check_face_count(path, sum(len(mesh.faces) for _, mesh in instances))
    triangles, colors = [np.empty((0, 3, 3))], [np.empty((0, 3), np.uint8)]
    for transform, mesh in instances:
        vertices, faces = trimesh.transform_points(mesh.vertices, transform), np.asarray(mesh.faces)
        if not np.isfinite(vertices)[faces].all():
            raise ScenarioError(f"building.path: {path} has vertices that are NaN or infinite")
        if suffix in _POLYGON_SUFFIXES:
            faces = retriangulate_concave_fans(vertices, faces)
        triangles.append(vertices[faces])
        colors.append(compute_face_colors(mesh, faces, is_gltf=suffix == ".glb"))
    return np.concatenate(triangles), np.concatenate(colors)
