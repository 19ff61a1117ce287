"""Reads PLY files. journal/world/decisions/mesh-readers.md says why no library does."""

import re
from typing import Any, Final, NamedTuple

import numpy as np
import trimesh
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.mesh_import.assets import AssetResolver
from tilemesh.world.mesh_import.colors import MISSING_UV, apply_texture, convert_to_bytes
from tilemesh.world.mesh_import.polygons import create_fans, retriangulate_concave_fans
from tilemesh.world.mesh_import.text import convert_to_utf8, replace_decimal_commas

_PROPERTY: Final = re.compile(r"\n[ \t]*property\s+(?:list\s+(\w+)\s+)?(\w+)\s+(\S+)")
_TYPE_NAMES: Final = {"char": "int8", "short": "int16", "int": "int32", "float": "float32"}
_UV_NAMES: Final = ("texture_u", "texture_v"), ("u", "v"), ("s", "t")
_COLOR_NAMES: Final = ("red", "green", "blue"), ("diffuse_red", "diffuse_green", "diffuse_blue")


class _Property(NamedTuple):
    values: NDArray[Any]
    """One for each row, or the concatenated lists."""
    lengths: IndexArray | None = None


_Element = dict[str, _Property]


def read_ply_meshes(data: bytes, resolver: AssetResolver) -> list[trimesh.Trimesh]:
    """Return the faces in the file's order, as a mesh for each texture. Raises ValueError."""
    if not (match := re.search(rb"end_header[ \t]*\r?\n", data)):
        raise ValueError("it has no end_header line")
    header = convert_to_utf8(data[: match.end()]).decode()
    if "element tristrips" in header:
        raise ValueError("triangle strips are not supported; export it triangulated")
    if not re.search(r"element\s+face\s+0*[1-9]", header):
        return []
    elements = _read_elements(header, data[match.end() :])
    vertex, face = elements["vertex"], elements["face"]
    lists = (name for name, item in face.items() if item.lengths is not None)
    indices, corner_counts = face[max(lists, key=lambda name: name.startswith("vertex_ind"))]
    assert corner_counts is not None
    vertices, indices = _stack_columns(vertex, ("x", "y", "z")).astype(float), indices.astype(int)
    if indices.min(initial=0) < 0 or indices.max(initial=0) >= len(vertices):
        raise ValueError(f"a face has a vertex index outside 0 to {len(vertices) - 1:,}")
    corners, owners = create_fans(corner_counts)
    if len(corners):  # In a file of triangles, its writer may have split polygons into fans.
        known_counts = corner_counts if (corner_counts != 3).any() else None
        corners = retriangulate_concave_fans(vertices[indices], corners, known_counts)
    colors = _stack_columns(vertex, *_COLOR_NAMES)
    vertex_colors = convert_to_bytes(colors) if len(colors) else None
    colors = _stack_columns(face, *_COLOR_NAMES)
    face_colors = convert_to_bytes(colors) if len(colors) and vertex_colors is None else None
    names = re.findall(r"(?i)\ncomment\s+TextureFile[ \t]+(.*\S)", header)
    uvs = _read_corner_uvs(vertex, face, indices, corner_counts)
    numbers = face["texnumber"].values[owners] if "texnumber" in face else np.zeros(len(owners))
    meshes = []
    for number in np.unique(numbers).astype(int):
        rows = numbers == number
        has_texture = len(uvs) and 0 <= number < len(names)
        image = resolver.open_image(names[number]) if has_texture else None
        # The corners of a vertex may differ in their texture coordinates.
        used, faces = np.unique((corners if image else indices[corners])[rows], return_inverse=True)
        vertex_indices = indices[used] if image else used
        mesh = trimesh.Trimesh(vertices[vertex_indices], faces.reshape(-1, 3), process=False)
        if image:
            apply_texture(mesh, image, uvs[used])
        if vertex_colors is not None:
            mesh.vertex_attributes["color"] = vertex_colors[vertex_indices]
        if face_colors is not None:
            mesh.face_attributes["color"] = face_colors[owners[rows]]
        meshes.append(mesh)
    return meshes


def _stack_columns(element: _Element, *alternatives: tuple[str, ...]) -> NDArray[Any]:
    """Return the first of `alternatives` that `element` has as columns, or an empty array."""
    for names in alternatives:
        if all(name in element for name in names):
            return np.column_stack([element[name].values for name in names])
    return np.empty((0, 0))


def _read_corner_uvs(
    vertex: _Element, face: _Element, indices: IndexArray, corner_counts: IndexArray
) -> FloatArray:
    if "texcoord" not in face:
        uvs = _stack_columns(vertex, *_UV_NAMES)
        return uvs[indices] if len(uvs) else uvs
    values, lengths = face["texcoord"]
    assert lengths is not None
    uvs, is_complete = np.full((len(indices), 2), MISSING_UV), lengths == 2 * corner_counts
    uvs[is_complete.repeat(corner_counts)] = values[is_complete.repeat(lengths)].reshape(-1, 2)
    return uvs


def _read_elements(header: str, data: bytes) -> dict[str, _Element]:
    """The body is an array of bytes, or of numbers if the file is ASCII."""
    is_ascii, is_big_endian = "format ascii" in header, "binary_big_endian" in header
    if is_ascii:
        body = np.fromstring(replace_decimal_commas(data), sep=" ")
    else:
        body = np.frombuffer(data, np.uint8)
    elements, offset = {}, 0
    for declaration in re.split(r"\n[ \t]*element\s", header)[1:]:
        name, row_count = declaration.split()[0], int(declaration.split()[1])
        properties = _PROPERTY.findall(declaration)
        sizes = np.array(
            [
                [bool(kind) and (is_ascii or _get_dtype(kind).itemsize) for kind in item[:2]]
                for item in properties
            ],
            np.int64,
        ).reshape(-1, 2)
        if not 0 <= row_count <= len(body):
            raise ValueError(f"it is truncated in the element {name!r}")
        starts, list_lengths, offset = _locate_rows(body, offset, row_count, sizes, is_big_endian)
        if offset > len(body):
            raise ValueError(f"it is truncated in the element {name!r}")
        element, remaining_lengths = {}, iter(list_lengths)
        for (_, kind, key), (length_size, size) in zip(properties, sizes, strict=True):
            lengths, offsets = None, starts + length_size
            if length_size:
                lengths = next(remaining_lengths)
                offsets = (offsets - (lengths.cumsum() - lengths) * size).repeat(lengths)
                offsets += np.arange(len(offsets)) * size
            starts = starts + length_size + size * (1 if lengths is None else lengths)
            dtype = _get_dtype(kind).newbyteorder(">" if is_big_endian else "<")
            if not is_ascii:
                count = max(len(body) - size + 1, 0)
                values = np.ndarray(count, dtype, body, strides=1)[offsets]
            else:  # A georeferenced position has more digits than its declared type.
                values = body[offsets].astype(float if key in "xyz" else dtype)
            element[key] = _Property(values, lengths)
        elements[name] = element
    if len(body) > offset and (is_ascii or data[offset:].strip(b"\0\r\n ")):
        unit = "numbers" if is_ascii else "bytes"
        raise ValueError(f"it has {len(body) - offset:,} {unit} more than its header declares")
    return elements


def _get_dtype(name: str) -> np.dtype[Any]:
    """`name` is a PLY type, such as `uchar` or `float32`."""
    signed_name = name.removeprefix("u")
    return np.dtype(name.removesuffix(signed_name) + _TYPE_NAMES.get(signed_name, signed_name))


@compile_kernel
def _locate_rows(
    body: NDArray[Any], offset: int, row_count: int, sizes: IndexArray, is_big_endian: bool
) -> tuple[IndexArray, IndexArray, int]:
    """Return the rows' offsets, the [list, row] lengths, and the offset of the element's end.

    `sizes` has the size of each property's list length (0 for a scalar) and of one value.
    """
    starts = np.zeros(row_count, np.int64)
    lengths = np.zeros((np.count_nonzero(sizes[:, 0]), row_count), np.int64)
    for row in range(row_count):
        starts[row], list_index = offset, 0
        for length_size, value_size in sizes:
            if offset + length_size > len(body):
                return starts, lengths, len(body) + 1
            length = 0 if length_size else 1
            for index in range(length_size):
                shift = 8 * (length_size - 1 - index if is_big_endian else index)
                length += int(body[offset + index]) << shift
            if not 0 <= length <= len(body):
                return starts, lengths, len(body) + 1
            if length_size:
                lengths[list_index, row] = length
                list_index += 1
            offset += length_size + length * value_size
    return starts, lengths, offset
