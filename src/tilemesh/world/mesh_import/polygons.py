"""Corrects the triangulation of concave polygons, such as a wall around a doorway.

trimesh and pycollada split every polygon into a fan of consecutive triangles, which covers the
concavities. Such a fan is planar and has triangles of both orientations; it is triangulated again
by ear clipping. All other faces stay as they are, and so does a fan of two triangles: files of
triangles have such pairs too. OBJ and DAE quadrilaterals are corrected where they are parsed, and
`includes_pairs` is for a PLY file with polygons.
"""

from typing import Final

import numpy as np
from mapbox_earcut import triangulate_float64

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.arrays import FloatArray, IndexArray

_PLANARITY_TOLERANCE: Final = 0.01
"""A distance from a polygon's plane, relative to its size."""
_MIN_REVERSED_AREA_SHARE: Final = 1e-4
"""Rounded coordinates of collinear corners give reversed triangles of less area."""


def retriangulate_concave_fans(
    vertices: FloatArray, faces: IndexArray, includes_pairs: bool = False
) -> IndexArray:
    """Return as many faces, in which each polygon keeps its rows."""
    triangles = vertices[faces]
    area_vectors = compute_area_vectors(triangles)
    starts = _find_fan_starts(triangles)
    ends = np.append(starts[1:], len(faces))
    normals = np.add.reduceat(area_vectors, starts)
    alignments = np.einsum("ij,ij->i", area_vectors, normals.repeat(ends - starts, axis=0))
    limits = -_MIN_REVERSED_AREA_SHARE * (normals**2).sum(axis=1)
    is_concave = (np.minimum.reduceat(alignments, starts) < limits) & (
        (ends - starts > 2) | includes_pairs
    )
    faces = faces.copy()
    for fan in np.flatnonzero(is_concave):
        rows = faces[starts[fan] : ends[fan]]
        corners = np.append(rows[0, :2], rows[:, 2])
        outline = _project_outline(vertices[corners], normals[fan])
        if outline is None:
            continue
        ears = corners[triangulate_float64(outline, np.array([len(outline)], np.uint32))].reshape(
            -1, 3
        )
        area = np.linalg.norm(compute_area_vectors(vertices[ears]), axis=1).sum()
        # The areas differ if the outline crosses itself. Collinear corners leave empty rows.
        if np.isclose(area, np.linalg.norm(normals[fan]), rtol=_PLANARITY_TOLERANCE):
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


def _project_outline(points: FloatArray, normal: FloatArray) -> FloatArray | None:
    """Return counterclockwise (corner_count, 2) coordinates, or None unless `points` is planar."""
    offsets = points - points[0]
    limit = _PLANARITY_TOLERANCE * np.abs(offsets).max() * np.linalg.norm(normal)
    if np.abs(offsets @ normal).max() > limit:
        return None
    axis = int(np.argmax(np.abs(normal)))
    columns = [(axis + 1) % 3, (axis + 2) % 3]
    return np.ascontiguousarray(offsets[:, columns if normal[axis] > 0 else columns[::-1]])
