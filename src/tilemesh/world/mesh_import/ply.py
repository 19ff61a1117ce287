"""Rewrites a PLY file so that trimesh keeps its precision and reads faces of mixed sizes."""

import re
from collections.abc import Iterator
from itertools import islice
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.world.arrays import IndexArray
from tilemesh.world.mesh_import.text import convert_to_utf8, replace_decimal_commas

_PROPERTY: Final = re.compile(r"\n[ \t]*property\s+(?:list\s+(\w+)\s+)?(\w+)\s+(\w+)")
_TYPE_BYTES: Final = {"char": 1, "short": 2, "int": 4, "float": 4, "double": 8}


def normalize_ply(data: bytes) -> tuple[bytes, IndexArray | None]:
    """Return the file with its polygons split into fans, and their corner counts if it had any."""
    if not (match := re.search(rb"end_header *\r?\n", data)):
        raise ValueError("it has no end_header line")
    header, body = convert_to_utf8(data[: match.end()]).decode(), data[match.end() :]
    if "element tristrips" in header:
        raise ValueError("triangle strips are not supported; export it triangulated")
    header = header.replace("element edge", "element unused")
    if "format ascii" in header:
        # trimesh would round the digits of a georeferenced file to the declared type.
        header = re.sub(r"float(32)?(?= +[xyz]\s)", "double", header)
        body = replace_decimal_commas(re.sub(rb"\n\s*\n", b"\n", body.strip()))
        expected_count = sum(map(int, re.findall(r"\nelement\s+\w+\s+(\d+)", header)))
        if (line_count := body.count(b"\n") + 1) < expected_count:
            raise ValueError(f"it is truncated to {line_count:,} of {expected_count:,} elements")
        return _split_ascii_faces(header, body)
    return _split_mixed_faces(header, np.frombuffer(body, np.uint8))


def _split_ascii_faces(header: str, body: bytes) -> tuple[bytes, IndexArray | None]:
    """trimesh reads `texcoord` only for triangles, and separates a quadrilateral's two halves."""
    preamble, *elements = header.split("\nelement ")
    names = [element.split()[0] for element in elements]
    if "face" not in names:
        return header.encode() + body, None
    index = names.index("face")
    counts = [int(element.split()[1]) for element in elements]
    properties, lines = _PROPERTY.findall(elements[index]), body.split(b"\n")
    rows = slice(sum(counts[:index]), sum(counts[: index + 1]))
    if all(line.startswith(b"3 ") for line in lines[rows]):
        return header.encode() + body, None
    fans = [list(_split_ascii_face(line, properties)) for line in lines[rows]]
    corner_counts = np.array([len(fan) + 2 for fan in fans])
    lines[rows] = triangles = [row for fan in fans for row in fan]
    elements[index] = elements[index].replace(str(counts[index]), str(len(triangles)), 1)
    return "\nelement ".join([preamble, *elements]).encode() + b"\n".join(lines), corner_counts


def _split_ascii_face(line: bytes, properties: list[tuple[str, str, str]]) -> Iterator[bytes]:
    """Yield a row for each triangle of the polygon's fan."""
    words = iter(line.split())
    fields = [[*islice(words, int(float(next(words))) if item[0] else 1)] for item in properties]
    column = [item[2].startswith("vertex_ind") for item in properties].index(True)
    for last in range(2, corner_count := len(fields[column])):
        row = []
        for (length_type, _, _), values in zip(properties, fields, strict=True):
            if length_type:
                size = len(values) // corner_count
                row += [
                    b"%d" % (3 * size),
                    *values[:size],
                    *values[(last - 1) * size :][: 2 * size],
                ]
            else:
                row += values
        yield b" ".join(row)


def _split_mixed_faces(header: str, body: NDArray[np.uint8]) -> tuple[bytes, IndexArray | None]:
    """trimesh assumes that every row of a binary element is as long as the first."""
    is_big_endian = "binary_big_endian" in header
    preamble, *elements = header.split("\nelement ")
    blocks, corner_counts = [], None
    for index, element in enumerate(elements):
        name, row_count = element.split()[:2]
        properties = _PROPERTY.findall(element)
        sizes = np.array([list(map(_get_type_size, item[:2])) for item in properties]).reshape(
            -1, 2
        )
        end = int(row_count) * int(np.where(sizes[:, 0], sizes[:, 0], sizes[:, 1]).sum())
        block = body[:end]
        if sizes[:, 0].any() and 0 < end <= len(body):
            starts, lengths, end = _locate_values(body, int(row_count), sizes, is_big_endian)
            block = body[:end]
            if name == "face" and end <= len(body):
                column = [item[2].startswith("vertex_ind") for item in properties].index(True)
                if np.ptp(lengths, axis=0).any() or lengths[0, column] > 3:
                    corner_counts = lengths[:, column]
                    block = _encode_fans(body, starts, lengths, sizes, column, is_big_endian)
                    elements[index] = element.replace(row_count, str(len(block)), 1)
        if end > len(body):
            raise ValueError(f"it is truncated in the element {name!r}")
        blocks.append(block.tobytes())
        body = body[end:]
    if body.tobytes().strip(b"\0\r\n "):
        raise ValueError(f"it has {len(body):,} bytes more than its header declares")
    return b"".join(["\nelement ".join([preamble, *elements]).encode(), *blocks]), corner_counts


def _get_type_size(name: str) -> int:
    """Return the bytes of a type such as `uchar` or `float32`, or 0 for no type."""
    if bits := re.search(r"\d+", name):
        return int(bits[0]) // 8
    return _TYPE_BYTES[name.removeprefix("u")] if name else 0


@compile_kernel
def _locate_values(
    body: NDArray[np.uint8], row_count: int, sizes: IndexArray, is_big_endian: bool
) -> tuple[IndexArray, IndexArray, int]:
    """Return the [row, property] offsets and value counts, and the offset of the element's end.

    `sizes` has the bytes of each property's list length (0 for a scalar) and of one value.
    """
    starts = np.zeros((row_count, len(sizes)), np.int64)
    lengths, offset = np.ones_like(starts), 0
    for row in range(row_count):
        for column in range(len(sizes)):
            length_size, value_size = sizes[column]
            if not 0 <= offset <= len(body) - length_size:
                return starts, lengths, len(body) + 1
            length = 0 if length_size else 1
            for index in range(length_size):
                shift = 8 * (length_size - 1 - index if is_big_endian else index)
                length += int(body[offset + index]) << shift
            starts[row, column], lengths[row, column] = offset + length_size, length
            offset += length_size + lengths[row, column] * value_size
    return starts, lengths, offset


def _encode_fans(
    body: NDArray[np.uint8],
    starts: IndexArray,
    lengths: IndexArray,
    sizes: IndexArray,
    corner_column: int,
    is_big_endian: bool,
) -> NDArray[np.uint8]:
    """Return one row of bytes for each triangle of each polygon's fan."""
    corner_counts = lengths[:, corner_column]
    rows = np.repeat(np.arange(len(lengths)), np.maximum(corner_counts - 2, 0))
    fan_indices = np.arange(len(rows)) - np.searchsorted(rows, rows)
    fields = []
    for column, (length_size, value_size) in enumerate(sizes.tolist()):
        offsets = [starts[rows, column]]
        if length_size:
            per_corner = int(lengths[rows[0], column] // corner_counts[rows[0]])
            if (lengths[rows, column] != per_corner * corner_counts[rows]).any():
                raise ValueError("its faces have lists of varying length; export it as ASCII")
            prefix = (3 * per_corner).to_bytes(length_size, "big" if is_big_endian else "little")
            fields.append(np.tile(np.frombuffer(prefix, np.uint8), (len(rows), 1)))
            value_size *= per_corner
            offsets += [offsets[0] + (fan_indices + corner) * value_size for corner in (1, 2)]
        fields += [body[item[:, None] + np.arange(value_size)] for item in offsets]
    return np.hstack(fields)
