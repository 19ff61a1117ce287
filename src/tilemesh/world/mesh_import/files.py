"""Reads a mesh file into textured triangles, in the file's own units and axes."""

import io
import logging
import re
from functools import partial
from pathlib import Path
from typing import Any, Final, NamedTuple

import DracoPy
import numpy as np
import trimesh
from numpy.typing import NDArray

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import MESH_SUFFIXES
from tilemesh.world.arrays import FloatArray
from tilemesh.world.coordinates import Axis
from tilemesh.world.host_limits import check_mesh_memory
from tilemesh.world.mesh_import.assets import AssetResolver, lift_image_limit
from tilemesh.world.mesh_import.collada_scene import ColladaScene
from tilemesh.world.mesh_import.colors import TextureBuilder
from tilemesh.world.mesh_import.formats import GLTF_SUFFIXES, count_declared_faces, normalize_file
from tilemesh.world.mesh_import.gltf import get_texture_mapping, has_deformation, read_document
from tilemesh.world.mesh_import.ply import read_ply_meshes
from tilemesh.world.mesh_import.polygons import retriangulate_concave_fans
from tilemesh.world.textures.texture import Texture

MAX_MESH_BYTES: Final = 512 * 2**20
MAX_FACE_COUNT: Final = 5_000_000

_TEXT_SUFFIXES: Final = (".dae", ".obj")
_EXPORT_HEADER: Final = b"ply\nformat binary_little_endian 1.0\ncomment mission_time_s "
"""Of the maps that every release exports, in metres with z up."""

# trimesh logs a traceback for every missing texture; MeshFile.missing_assets reports them instead.
logging.getLogger("trimesh").setLevel(logging.ERROR)


class MeshFile(NamedTuple):
    triangles: FloatArray
    """(face_count, 3, 3), each with a finite and non-zero area."""
    colors: NDArray[np.uint8]
    """The mean of each face."""
    texture: Texture | None
    scale: float | None
    """Metres per unit, if the format declares it."""
    up_axis: Axis | None
    resolution: float
    """The spacing of the coordinates if they are single-precision numbers, and otherwise 0."""
    missing_assets: list[str]
    notes: list[str]
    warnings: list[str]


class _Scene(NamedTuple):
    instances: list[tuple[FloatArray, Any]]
    """A 4 x 4 transform and a geometry, which is a Trimesh unless it has only points or lines."""
    unused_count: int = 0
    """Of the geometries that the file defines and does not place."""
    scale: float | None = None
    up_axis: Axis | None = None
    has_lines: bool = False
    has_ktx_textures: bool = False
    ignored_feature: str = ""
    """Names what would move vertices, and is not applied."""


@lift_image_limit()
def read_mesh_file(path: Path) -> MeshFile:
    """Raises ScenarioError if the file is unreadable, has no triangles or exceeds a limit."""
    suffix = path.suffix.lower()
    data = _read_bytes(path, suffix)
    declared_count = count_declared_faces(data, suffix)
    _check_face_count(path, declared_count)
    resolver = AssetResolver(path)
    try:
        scene = _load_scene(data, path, resolver)
        if scene.ignored_feature:
            raise ValueError(f"{scene.ignored_feature} are not supported; export without them")
        meshes = [item for item in scene.instances if len(getattr(item[1], "faces", ()))]
        triangles, textures = _flatten_instances(meshes, path)
        has_area = compute_area_vectors(triangles).any(axis=1)
        colors, texture = textures.build_texture(has_area)
    except ScenarioError:
        raise
    except MemoryError as error:
        raise ScenarioError(
            f"building.path: this process has too little memory to read {path}; decimate the mesh"
        ) from error
    except Exception as error:  # trimesh's parsers have no exception type of their own.
        cause = str(error) if isinstance(error, ValueError) else f"{type(error).__name__}: {error}"
        raise ScenarioError(
            f"building.path: cannot read {path} as {suffix[1:].upper()}: {cause}"
        ) from error
    if not has_area.any():
        raise ScenarioError(
            f"building.path: {path} has no triangles; it is empty, damaged or a point cloud"
        )
    notes, warnings = [], []
    has_lines = scene.has_lines or (suffix == ".obj" and re.search(rb"\n[lp] ", data))
    if len(meshes) < len(scene.instances) or has_lines:
        notes.append("the file's points and lines are ignored, since they have no surface")
    if scene.has_ktx_textures:
        notes.append("KTX2 textures are not read, so their colours are missing")
    if scene.unused_count:
        warnings.append(
            f"the file's scene omits {scene.unused_count:,} of the meshes that it defines"
        )
    if len(triangles) < declared_count:
        warnings.append(
            f"only {len(triangles):,} of the file's {declared_count:,} faces are readable"
        )
    is_text = suffix in _TEXT_SUFFIXES
    return MeshFile(
        triangles[has_area],
        colors,
        texture,
        scene.scale,
        scene.up_axis,
        0.0 if is_text else max(_measure_resolution(*instance) for instance in meshes),
        sorted(resolver.missing_names),
        notes,
        warnings,
    )


def _load_scene(data: bytes, path: Path, resolver: AssetResolver) -> _Scene:
    if (suffix := path.suffix.lower()) == ".dae":
        document = ColladaScene(data, resolver, partial(_check_face_count, path))
        return _Scene(
            document.instances,
            document.unused_count,
            document.scale,
            document.up_axis,
            has_lines=document.has_line_strips,
            ignored_feature="parts with their own unit or up axis" * document.has_nested_asset,
        )
    if suffix == ".drc":
        decoded = DracoPy.decode(data)
        faces = getattr(decoded, "faces", None)
        mesh = trimesh.Trimesh(decoded.points, faces, vertex_colors=decoded.colors, process=False)
        return _Scene([(np.eye(4), mesh)])
    if suffix == ".ply":
        meshes = _Scene([(np.eye(4), mesh) for mesh in read_ply_meshes(data, resolver)])
        return (
            meshes._replace(scale=1.0, up_axis="z") if data.startswith(_EXPORT_HEADER) else meshes
        )
    data = normalize_file(data, suffix)
    scene = trimesh.load_scene(io.BytesIO(data), suffix[1:], resolver, process=False)
    placements = [scene.graph[node] for node in scene.graph.nodes_geometry]
    instances = [(transform, scene.geometry[name]) for transform, name in placements]
    if suffix not in GLTF_SUFFIXES:
        return _Scene(instances)
    for name, geometry in scene.geometry.items():
        if len(geometry.vertices) > 2 and not geometry.vertices.any():  # trimesh's placeholder.
            raise ValueError(f"the data of the mesh {name!r} is damaged")
        material = getattr(getattr(geometry, "visual", None), "material", None)
        image_name = material and get_texture_mapping(material).image_name
        if image_name and getattr(material, "baseColorTexture", None) is None:
            resolver.missing_names.add(image_name)
    gltf = read_document(data)
    return _Scene(
        instances,
        len(scene.geometry) - len({name for _, name in placements}),
        1.0,
        "y",
        has_ktx_textures="KHR_texture_basisu" in gltf.get("extensionsRequired", ()),
        ignored_feature="skins and morph weights" * has_deformation(gltf, data, resolver),
    )


def _measure_resolution(transform: FloatArray, mesh: trimesh.Trimesh) -> float:
    vertices = mesh.vertices[mesh.referenced_vertices]
    if not np.array_equal(vertices, vertices.astype(np.float32)):
        return 0.0
    spacing = np.spacing(np.float32(np.median(np.abs(vertices), axis=0).max()))
    return float(spacing * np.linalg.norm(transform[:3, :3], 2))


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
    if face_count:
        check_mesh_memory(face_count)


def _flatten_instances(
    instances: list[tuple[FloatArray, Any]], path: Path
) -> tuple[FloatArray, TextureBuilder]:
    """Return the triangles and colours of all instances."""
    suffix = path.suffix.lower()
    _check_face_count(path, sum(len(mesh.faces) for _, mesh in instances))
    triangles, textures = [np.empty((0, 3, 3))], TextureBuilder(is_gltf=suffix in GLTF_SUFFIXES)
    for transform, mesh in instances:
        vertices, faces = trimesh.transform_points(mesh.vertices, transform), np.asarray(mesh.faces)
        if not np.isfinite(vertices)[faces].all():
            raise ScenarioError(f"building.path: {path} has vertices that are NaN or infinite")
        if suffix == ".obj":
            faces = retriangulate_concave_fans(vertices, faces)
        if np.linalg.det(transform) < 0:
            faces = faces[:, ::-1]
        triangles.append(vertices[faces])
        textures.add_faces(mesh, faces)
    return np.concatenate(triangles), textures
