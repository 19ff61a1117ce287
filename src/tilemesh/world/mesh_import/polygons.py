"""Corrects the triangulation of concave polygons, such as a wall around a doorway.

trimesh and pycollada split every polygon into a fan of consecutive triangles, which covers the
concavities. Such a fan has triangles of both orientations; it is triangulated again by ear
clipping, as seen along its mean normal. Without the polygons' corner counts, only a planar fan of
three or more triangles is taken for one: files of triangles have pairs and folds too.
"""

from typing import Final

import numpy as np
from mapbox_earcut import triangulate_float64

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.arrays import FloatArray, IndexArray

_PLANARITY_TOLERANCE: Final = 0.01
"""A distance from a polygon's plane, relative to its size."""
_MIN_REVERSED_AREA_SHARE: Final = 1e-4
"""Rounded coordinates of collinear corners give reversed triangles of less total area."""


def create_fans(corner_counts: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return triangles as indices of the concatenated corners, and the polygon of each."""
    owners = np.repeat(np.arange(len(corner_counts)), np.maximum(corner_counts - 2, 0))
    first = (corner_counts.cumsum() - corner_counts)[owners]
    second = first + 1 + np.arange(len(owners)) - np.searchsorted(owners, owners)
    return np.column_stack([first, second, second + 1]), owners


def retriangulate_concave_fans(
    vertices: FloatArray, faces: IndexArray, corner_counts: IndexArray | None = None
) -> IndexArray:
    """Return as many faces, in which each polygon keeps its rows."""
    triangles = vertices[faces]
    area_vectors = compute_area_vectors(triangles)
    if corner_counts is None:
        starts = _find_fan_starts(triangles)
    else:
        row_counts = corner_counts[corner_counts > 2] - 2
        starts = row_counts.cumsum() - row_counts
    ends = np.append(starts[1:], len(faces))
    normals = np.add.reduceat(area_vectors, starts)
    alignments = np.einsum("ij,ij->i", area_vectors, normals.repeat(ends - starts, axis=0))
    limits = -_MIN_REVERSED_AREA_SHARE * (normals**2).sum(axis=1)
    is_concave = (np.add.reduceat(np.minimum(alignments, 0), starts) < limits) & (
        (ends - starts > 2) | (corner_counts is not None)
    )
    faces = faces.copy()
    for fan in np.flatnonzero(is_concave):
        rows = faces[starts[fan] : ends[fan]]
        corners = np.append(rows[0, :2], rows[:, 2])
        if corner_counts is None and not _is_planar(vertices[corners], normals[fan]):
            continue
        outline = _project_outline(vertices[corners], normals[fan])
        ears = corners[triangulate_float64(outline, np.array([len(outline)], np.uint32))].reshape(
            -1, 3
        )
        expected_area = np.linalg.norm(normals[fan])
        area = np.abs(compute_area_vectors(vertices[ears]) @ normals[fan]).sum() / expected_area
        # The areas differ if the outline crosses itself. Collinear corners leave empty rows.
        if np.isclose(area, expected_area, rtol=_PLANARITY_TOLERANCE):
            rows[: len(ears)], rows[len(ears) :] = ears, corners[0]
    return faces


def find_concave_quadrilaterals(corners: FloatArray) -> IndexArray:
    """Return the indices of the (count, 4, 3) outlines whose diagonal from corner 0 is outside."""
    normals = [compute_area_vectors(np.roll(corners, -index, axis=1)[:, :3]) for index in range(4)]
    is_folded = [(normals[index] * normals[index + 2]).sum(axis=1) < 0 for index in (0, 1)]
    return np.flatnonzero(is_folded[0] & ~is_folded[1])


def _find_fan_starts(triangles: FloatArray) -> IndexArray:
    """Triangle (a, c, d) continues (a, b, c) if it is coplanar and not its reverse side."""
    previous, current = triangles[:-1], triangles[1:]
    continues = (current[:, 0] == previous[:, 0]).all(axis=1)
    continues &= (current[:, 1] == previous[:, 2]).all(axis=1)
    continues &= (current[:, 2] != previous[:, 1]).any(axis=1)
    pairs = np.flatnonzero(continues)
    edges = np.concatenate([previous[pairs, 1:], current[pairs, 2:]], axis=1) - previous[pairs, :1]
    limits = _PLANARITY_TOLERANCE * np.linalg.norm(edges, axis=2).prod(axis=1)
    continues[pairs] = np.abs(np.linalg.det(edges)) <= limits
    return np.flatnonzero(np.append(True, ~continues))


def _is_planar(points: FloatArray, normal: FloatArray) -> bool:
    offsets = points - points[0]
    limit = _PLANARITY_TOLERANCE * np.abs(offsets).max() * np.linalg.norm(normal)
    return bool(np.abs(offsets @ normal).max() <= limit)


def _project_outline(points: FloatArray, normal: FloatArray) -> FloatArray:
    """Return counterclockwise (corner_count, 2) coordinates of `points`, seen along `normal`."""
    offsets = points - points[0]
    offsets -= np.outer((offsets * normal).sum(axis=1), normal) / (normal @ normal)
    axis = int(np.argmax(np.abs(normal)))
    columns = [(axis + 1) % 3, (axis + 2) % 3]
    return np.ascontiguousarray(offsets[:, columns if normal[axis] > 0 else columns[::-1]])
