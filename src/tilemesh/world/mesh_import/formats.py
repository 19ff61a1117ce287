"""The parts of each mesh format that trimesh ignores or misreads.

A file is rewritten into an equivalent one that trimesh reads correctly. Where that is impossible,
a ValueError names the feature, so that no geometry is silently lost. journal/mesh-loading.md lists
the cases.
"""

import io
import json
import re
from typing import Final, Literal
from xml.etree.ElementTree import iterparse

import collada
import numpy as np

Axis = Literal["x", "y", "z"]

_COLLADA_AXES: Final[dict[str, Axis]] = {"X_UP": "x", "Y_UP": "y", "Z_UP": "z"}
_GLTF_COMPRESSION_EXTENSIONS: Final = {
    "KHR_draco_mesh_compression",
    "EXT_meshopt_compression",
    "KHR_meshopt_compression",
}
_GLTF_INSTANCING_EXTENSION: Final = "EXT_mesh_gpu_instancing"
_STL_HEADER_BYTES: Final = 84
_STL_FACE_BYTES: Final = 50


def convert_to_utf8(text: bytes) -> bytes:
    """Drop a byte order mark and replace invalid bytes, which only names and comments can hold."""
    return text.decode("utf-8-sig", errors="replace").encode()


def count_declared_faces(data: bytes, suffix: str) -> int:
    """Return a lower bound on the face count of the formats that are slow to parse."""
    if suffix == ".obj":
        return data.count(b"\nf ")
    match = re.search(rb"element face (\d{1,20})", data[:4096]) if suffix == ".ply" else None
    return int(match[1]) if match else 0


def read_declarations(data: bytes, suffix: str) -> tuple[float | None, Axis | None]:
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


def normalize_file(data: bytes, suffix: str) -> bytes:
    """Return the bytes to give to trimesh; raises ValueError if it would misread them."""
    return {
        ".dae": _normalize_collada,
        ".glb": _normalize_glb,
        ".obj": _normalize_obj,
        ".ply": _normalize_ply,
        ".stl": _normalize_stl,
    }[suffix](data)


def _normalize_collada(data: bytes) -> bytes:
    """trimesh ignores every error, since exporters often write invalid materials and extras."""
    document = collada.Collada(io.BytesIO(data), ignore=[collada.DaeError])
    root = document.xmlnode
    if root.find(".//{*}ph") is not None:
        raise ValueError("polygons with holes are not supported; export it triangulated")
    for geometry in root.iterfind(".//{*}geometry"):
        has_indices = any((item.text or "").strip() for item in geometry.iterfind(".//{*}p"))
        if has_indices and geometry.get("id", "") not in document.geometries:
            raise ValueError(f"the geometry {geometry.get('id')!r} is damaged")
    for tag in ("instance_geometry", "instance_node"):
        for instance in root.iterfind(f".//{{*}}{tag}"):
            if not (url := instance.get("url", "#")).startswith("#"):
                raise ValueError(f"the reference {url!r} to another file is not supported")
    return data


def _normalize_glb(data: bytes) -> bytes:
    if not data.startswith(b"glTF"):
        raise ValueError("it does not start with 'glTF'")
    document = json.loads(data[20 : 20 + int.from_bytes(data[12:16], "little")])
    # Optional compression comes with uncompressed data; optional instancing has no equivalent.
    unsupported = _GLTF_COMPRESSION_EXTENSIONS & set(document.get("extensionsRequired", ()))
    unsupported |= {_GLTF_INSTANCING_EXTENSION} & set(document.get("extensionsUsed", ()))
    if unsupported:
        raise ValueError(f"the extension {min(unsupported)} is not supported; export without it")
    return data


def _normalize_obj(data: bytes) -> bytes:
    """Return one unindented statement per line, with spaces, absolute indices and no comments."""
    data = b"\n" + convert_to_utf8(data).replace(b"\r\n", b"\n")
    data = re.sub(rb"\n +", b"\n", data.translate(bytes.maketrans(b"\r\t", b"\n ")))
    data = re.sub(rb"\n#.*", b"", data).replace(b"\\\n", b" ")
    data = re.sub(rb"(\n[vf][^\n#]*+)#.*", rb"\1", data)
    return _resolve_relative_indices(data) if re.search(rb"\nf [^\n-]*+-", data) else data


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


def _normalize_ply(data: bytes) -> bytes:
    header, terminator, body = data.partition(b"end_header")
    if not terminator:
        raise ValueError("it has no end_header line")
    if b"format ascii" in header:
        expected_count = sum(map(int, re.findall(rb"\nelement\s+\w+\s+(\d+)", header)))
        if (line_count := body.rstrip().count(b"\n")) < expected_count:
            raise ValueError(f"it is truncated to {line_count:,} of {expected_count:,} elements")
    return convert_to_utf8(header) + terminator + body


def _normalize_stl(data: bytes) -> bytes:
    """A binary file may start with "solid" too, so only its length identifies it."""
    face_count = int.from_bytes(data[_STL_HEADER_BYTES - 4 : _STL_HEADER_BYTES], "little")
    is_binary = len(data) == _STL_HEADER_BYTES + _STL_FACE_BYTES * face_count
    return data if is_binary else convert_to_utf8(data)
