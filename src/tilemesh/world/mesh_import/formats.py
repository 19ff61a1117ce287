"""The parts of each mesh format that trimesh ignores or misreads.

A file is rewritten into an equivalent one that trimesh reads correctly. Where that is impossible,
a ValueError names the feature, so that no geometry is silently lost.
journal/world/decisions/mesh-loading.md lists the cases.
"""

import re
from typing import Final

import numpy as np

from tilemesh.world.arrays import FloatArray
from tilemesh.world.mesh_import.colors import MISSING_UV, find_color_limit
from tilemesh.world.mesh_import.gltf import normalize_glb, normalize_gltf
from tilemesh.world.mesh_import.polygons import (
    create_fans,
    find_concave_quadrilaterals,
    retriangulate_concave_fans,
)
from tilemesh.world.mesh_import.text import convert_to_utf8, replace_decimal_commas

GLTF_SUFFIXES: Final = (".glb", ".gltf")

_OBJ_QUADRILATERAL: Final = re.compile(rb"\nf((?: ++\d\S*+){4}) *+(?=\n|$)")
_OBJ_POLYGON: Final = re.compile(rb"\nf((?: ++\d\S*+){5,}) *+(?=\n|$)")
_OBJ_VERTEX_COLOR: Final = re.compile(rb"(\nv(?: ++\S++){3})((?: ++\S++){3})")
_OBJ_CORNER_FORMATS: Final = (rb"\d+ ", rb"\d+//", rb"\d+/\d+ ", rb"\d+/\d+/")
_STL_HEADER_BYTES: Final = 84
_STL_FACE_BYTES: Final = 50


def count_declared_faces(data: bytes, suffix: str) -> int:
    """Return a lower bound on the face count of the formats that are slow to parse."""
    if suffix == ".obj":
        return data.count(b"\nf ")
    if suffix == ".stl":
        return data.count(b"outer loop") + data.count(b"OUTER LOOP")
    match = re.search(rb"element face (\d{1,20})", data[:4096]) if suffix == ".ply" else None
    return int(match[1]) if match else 0


def normalize_file(data: bytes, suffix: str) -> bytes:
    """Return the bytes to give to trimesh; raises ValueError if it would misread them."""
    return {
        ".glb": normalize_glb,
        ".gltf": lambda text: normalize_gltf(convert_to_utf8(text)),
        ".obj": _normalize_obj,
        ".stl": _normalize_stl,
    }[suffix](data)


def _normalize_obj(data: bytes) -> bytes:
    """Return one unindented statement per line, with spaces, absolute indices and no comments."""
    data = b"\n" + convert_to_utf8(data).replace(b"\r\n", b"\n")
    data = re.sub(rb"\n +", b"\n", data.translate(bytes.maketrans(b"\r\t", b"\n ")))
    data = re.sub(rb"\n#.*", b"", data).replace(b"\\\n", b" ")
    data = re.sub(rb"(\n[vf][^\n#]*+)#.*", rb"\1", data)
    if b"," in data:
        data = re.sub(rb"\nv.*", lambda match: replace_decimal_commas(match[0]), data)
    if b"\nsurf " in data:
        raise ValueError("free-form surfaces are not supported; export it as polygons")
    if re.search(rb"\nf (?:[^\n]* )?0\b", data):
        raise ValueError("a face has the vertex index 0, and indices start at 1")
    data = _resolve_relative_indices(data) if re.search(rb"\nf [^\n-]*+-", data) else data
    data = _split_concave_polygons(_rotate_concave_quadrilaterals(_unify_corner_formats(data)))
    return _scale_vertex_colors(data)


def _unify_corner_formats(data: bytes) -> bytes:
    """Write all corners as `v/vt` if their formats differ. trimesh takes one for each material."""
    if sum(bool(re.search(rb"\nf +" + item, data)) for item in _OBJ_CORNER_FORMATS) < 2:
        return data
    with_missing_uv = rb"\g<0>/%d" % (data.count(b"\nvt ") + 1)

    def rewrite_faces(match: re.Match[bytes]) -> bytes:
        without_normals = re.sub(rb"(?<= )(\d+(?:/\d+)?)\S*", rb"\1", match[0])
        return re.sub(rb" \d++(?!/)", with_missing_uv, without_normals)

    return re.sub(rb"(?:\nf .*)++", rewrite_faces, data) + b"\nvt %f %f" % ((MISSING_UV,) * 2)


def _scale_vertex_colors(data: bytes) -> bytes:
    """trimesh clips colours to 1."""
    colors = b"".join(match[2] for match in _OBJ_VERTEX_COLOR.finditer(data))
    if not colors or (limit := find_color_limit(np.fromstring(colors, sep=" "))) == 1:
        return data
    return _OBJ_VERTEX_COLOR.sub(
        lambda match: match[1] + b" %f %f %f" % tuple(float(x) / limit for x in match[2].split()),
        data,
    )


def _read_corner_positions(data: bytes, faces: list[bytes]) -> FloatArray:
    """Return one row for each corner of `faces`, which are the arguments of `f` statements."""
    vertices = np.fromstring(b" ".join(re.findall(rb"\nv((?: +\S+){3})", data)), sep=" ")
    indices = np.fromstring(re.sub(rb"/\S*", b"", b"".join(faces)), np.int64, sep=" ")
    return vertices.reshape(-1, 3)[indices - 1]


def _split_concave_polygons(data: bytes) -> bytes:
    """Replace each concave polygon of five or more corners with triangles."""
    if not (faces := _OBJ_POLYGON.findall(data)):
        return data
    corners, corner_counts = (
        b"".join(faces).split(),
        np.array([len(face.split()) for face in faces]),
    )
    fans, owners = create_fans(corner_counts)
    triangles = retriangulate_concave_fans(_read_corner_positions(data, faces), fans, corner_counts)
    for index in np.unique(owners[(triangles != fans).any(axis=1)]):
        rows = triangles[slice(*np.searchsorted(owners, [index, index + 1]))]
        faces[index] = b"\nf".join(b" %b %b %b" % tuple(corners[i] for i in row) for row in rows)
    replacements = iter(faces)
    return _OBJ_POLYGON.sub(lambda _: b"\nf" + next(replacements), data)


def _rotate_concave_quadrilaterals(data: bytes) -> bytes:
    """trimesh splits a quadrilateral at its first corner, whose diagonal must be inside."""
    if not (faces := _OBJ_QUADRILATERAL.findall(data)):
        return data
    for index in find_concave_quadrilaterals(_read_corner_positions(data, faces).reshape(-1, 4, 3)):
        first, *others = faces[index].split()
        faces[index] = b" ".join([b"", *others, first])
    replacements = iter(faces)
    return _OBJ_QUADRILATERAL.sub(lambda _: b"\nf" + next(replacements), data)


def _resolve_relative_indices(data: bytes) -> bytes:
    """An OBJ index of -1 is the last vertex before the face, not the last of the file."""
    counts = {b"v": 0, b"vt": 0, b"vn": 0}

    def resolve_corner(corner: bytes) -> bytes:
        return b"/".join(
            b"%d" % (count + 1 + int(index)) if index.startswith(b"-") else index
            for index, count in zip(corner.split(b"/"), counts.values(), strict=False)
        )

    lines = data.split(b"\n")
    for line_index, line in enumerate(lines):
        keyword, _, arguments = line.partition(b" ")
        if keyword in counts:
            counts[keyword] += 1
        elif keyword == b"f":
            lines[line_index] = b" ".join([keyword, *map(resolve_corner, arguments.split())])
    return b"\n".join(lines)


def _normalize_stl(data: bytes) -> bytes:
    """A binary file may start with "solid" too, so only its length identifies it."""
    face_count = int.from_bytes(data[_STL_HEADER_BYTES - 4 : _STL_HEADER_BYTES], "little")
    end = _STL_HEADER_BYTES + _STL_FACE_BYTES * face_count
    # Any other trailing bytes may be faces that `face_count` omits.
    if end <= len(data) and (len(data) < end + _STL_FACE_BYTES or not data[end:].strip(b"\0\r\n ")):
        return data[:end]
    return replace_decimal_commas(convert_to_utf8(data))
