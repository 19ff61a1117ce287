"""Reads a mesh file into triangles with one colour each, in the file's own units and axes."""

import io
import logging
import re
from pathlib import Path, PureWindowsPath
from typing import Any, Final, Literal, NamedTuple
from xml.etree.ElementTree import iterparse

import numpy as np
import trimesh
from numpy.typing import NDArray
from trimesh.resolvers import FilePathResolver

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import MESH_SUFFIXES
from tilemesh.world.flight import FloatArray
from tilemesh.world.planning.clearance import compute_area_vectors

Axis = Literal["x", "y", "z"]

MAX_MESH_BYTES: Final = 512 * 2**20
MAX_FACE_COUNT: Final = 5_000_000

_ASSET_DIRECTORIES: Final = (
    ".",
    "textures",
    "materials/textures",
    "../textures",
    "../materials/textures",
)
_COLLADA_AXES: Final[dict[str, Axis]] = {"X_UP": "x", "Y_UP": "y", "Z_UP": "z"}
_DEFAULT_COLOR: Final = (170, 170, 170)
_TEXTURE_SAMPLE_WEIGHTS: Final = (
    np.array(
        [(4, 1, 1), (1, 4, 1), (1, 1, 4), (2, 2, 2), (2.5, 2.5, 1), (2.5, 1, 2.5), (1, 2.5, 2.5)]
    )
    / 6
)
"""Barycentric coordinates of the texels that are averaged into a face's colour."""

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


class _AssetResolver(FilePathResolver):
    """Finds materials and textures by file name, in any case, in the conventional directories."""

    def __init__(self, mesh_path: Path) -> None:
        super().__init__(str(mesh_path))
        self._directory = mesh_path.parent
        self.missing_names: set[str] = set()

    def get(self, name: str) -> bytes:
        reference = PureWindowsPath(name.strip())  # Splits at both kinds of separator.
        directories: list[str] = list(_ASSET_DIRECTORIES)
        if not reference.anchor and ".." not in reference.parts:
            directories.insert(0, reference.parent.as_posix())
        for directory in directories:
            for path in sorted((self._directory / directory).glob("*")):
                if path.name.casefold() == reference.name.casefold() and path.is_file():
                    return path.read_bytes()
        self.missing_names.add(reference.name)
        raise FileNotFoundError(name)


def read_mesh_file(path: Path) -> MeshFile:
    """Raises ScenarioError if the file is unreadable, has no triangles or exceeds a limit."""
    suffix = path.suffix.lower()
    data = _read_bytes(path, suffix)
    _check_face_count(path, _count_declared_faces(data, suffix))
    resolver = _AssetResolver(path)
    try:
        scene = trimesh.load_scene(io.BytesIO(data), suffix[1:], resolver, process=False)
        instances = [scene.graph[node] for node in scene.graph.nodes_geometry]
        instances = [item for item in instances if hasattr(scene.geometry[item[1]], "faces")]
        _check_face_count(path, sum(len(scene.geometry[name].faces) for _, name in instances))
        triangles, colors = _flatten_instances(scene, instances)
        scale, up_axis = _read_declarations(data, suffix)
    except ScenarioError:
        raise
    except Exception as error:  # trimesh's parsers have no exception type of their own.
        raise ScenarioError(
            f"building.path: {path} is not a valid {suffix[1:].upper()} file "
            f"({type(error).__name__}: {error})"
        ) from error
    if not np.isfinite(triangles).all():
        raise ScenarioError(f"building.path: {path} has vertices that are NaN or infinite")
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
        data = path.read_bytes()
    except OSError as error:
        raise ScenarioError(f"building.path: cannot read {path}: {error.strerror}") from error
    # trimesh would skip an OBJ vertex that follows a byte order mark. Only names can be non-ASCII.
    return data.decode("utf-8-sig", errors="replace").encode() if suffix == ".obj" else data


def _count_declared_faces(data: bytes, suffix: str) -> int:
    """Return a lower bound on the face count of the formats that are slow to parse."""
    if suffix == ".obj":
        return data.count(b"\nf ")
    match = re.search(rb"element face (\d{1,20})", data[:4096]) if suffix == ".ply" else None
    return int(match[1]) if match else 0


def _check_face_count(path: Path, face_count: int) -> None:
    if face_count > MAX_FACE_COUNT:
        raise ScenarioError(
            f"building.path: {path} has {face_count:,} faces, and the limit is "
            f"{MAX_FACE_COUNT:,}; decimate the mesh"
        )


def _read_declarations(data: bytes, suffix: str) -> tuple[float | None, Axis | None]:
    """Return the metres per unit and the up axis. Both glTF and COLLADA default to 1 and y."""
    if suffix not in (".glb", ".dae"):
        return None, None
    scale, up_axis = 1.0, _COLLADA_AXES["Y_UP"]
    for _, element in iterparse(io.BytesIO(data)) if suffix == ".dae" else ():
        tag = element.tag.rpartition("}")[2]
        if tag == "unit":
            scale = float(element.get("meter", 1))
        elif tag == "up_axis":
            up_axis = _COLLADA_AXES[str(element.text).strip()]
        elif tag == "asset":
            break
    if not 0 < scale < np.inf:
        raise ValueError(f"the unit is {scale} m")
    return scale, up_axis


def _flatten_instances(
    scene: trimesh.Scene, instances: list[Any]
) -> tuple[FloatArray, NDArray[np.uint8]]:
    triangles, colors = [np.empty((0, 3, 3))], [np.empty((0, 3), np.uint8)]
    for transform, name in instances:
        mesh = scene.geometry[name]
        if len(mesh.faces):
            triangles.append(trimesh.transform_points(mesh.vertices, transform)[mesh.faces])
            colors.append(np.full((len(mesh.faces), 3), _compute_face_colors(mesh), np.uint8))
    return np.concatenate(triangles), np.concatenate(colors)


def _compute_face_colors(mesh: Any) -> Any:
    """Return one RGB colour per face or for all, from the texture, the vertices or the material."""
    visual = mesh.visual
    if visual.kind in ("face", "vertex"):
        return visual.face_colors[:, :3]
    if visual.kind != "texture":
        return _DEFAULT_COLOR
    material = visual.material
    if isinstance(material, trimesh.visual.material.PBRMaterial):
        image, color = material.baseColorTexture, material.baseColorFactor
    else:
        image, color = material.image, material.diffuse
    if image is not None and visual.uv is not None:
        return _sample_texture(np.asarray(image.convert("RGB")), visual.uv[mesh.faces])
    if "color" in visual.vertex_attributes:
        return trimesh.visual.to_rgba(visual.vertex_attributes["color"])[mesh.faces, :3].mean(
            axis=1
        )
    return _DEFAULT_COLOR if color is None else color[:3]


def _sample_texture(texels: NDArray[np.uint8], corner_uvs: FloatArray) -> FloatArray:
    """Return each face's mean colour. The texture repeats, and v points up."""
    height, width = texels.shape[:2]
    sums = np.zeros((len(corner_uvs), 3))
    for weights in _TEXTURE_SAMPLE_WEIGHTS:
        u, v = np.nan_to_num(weights @ corner_uvs).T
        sums += texels[(-v % 1 * height).astype(int) % height, (u % 1 * width).astype(int) % width]
    return sums / len(_TEXTURE_SAMPLE_WEIGHTS)
