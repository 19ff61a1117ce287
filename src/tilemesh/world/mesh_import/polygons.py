"""Corrects the triangulation of concave polygons, such as a wall around a doorway.

trimesh and pycollada split every polygon into a fan of consecutive triangles, which covers the
concavities. Such a fan is planar and has triangles of both orientations; it is triangulated again
by ear clipping. All other faces stay as they are, and so does a fan of two triangles: files of
triangles have such pairs too.
"""

from typing import Final

import numpy as np
from numba import njit

from tilemesh.world.arrays import FloatArray, IndexArray, compute_area_vectors

_PLANARITY_TOLERANCE: Final = 0.01
"""A distance from a polygon's plane, relative to its size."""
_MIN_REVERSED_AREA_SHARE: Final = 1e-4
"""Rounded coordinates of collinear corners give reversed triangles of less area."""


def retriangulate_concave_fans(vertices: FloatArray, faces: IndexArray) -> IndexArray:
    """Return as many faces, in which each polygon keeps its rows."""
    triangles = vertices[faces]
    area_vectors = compute_area_vectors(triangles)
    starts = _find_fan_starts(triangles)
    ends = np.append(starts[1:], len(faces))
    normals = np.add.reduceat(area_vectors, starts)
    alignments = np.einsum("ij,ij->i", area_vectors, normals.repeat(ends - starts, axis=0))
    limits = -_MIN_REVERSED_AREA_SHARE * (normals**2).sum(axis=1)
    is_concave = (np.minimum.reduceat(alignments, starts) < limits) & (ends - starts > 2)
    faces = faces.copy()
    for fan in np.flatnonzero(is_concave):
        rows = faces[starts[fan] : ends[fan]]
        corners = np.append(rows[0, :2], rows[:, 2])
        outline = _project_outline(vertices[corners], normals[fan])
        if outline is not None and len(ears := _clip_ears(outline)) == len(rows):
            rows[:] = corners[ears]
    return faces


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


@njit(cache=True)
def _clip_ears(outline: FloatArray) -> IndexArray:
    """Return (corner_count - 2, 3) corner indices, or fewer if `outline` crosses itself."""
    ring = list(range(len(outline)))
    ears = np.empty((len(ring) - 2, 3), np.int64)
    ear_count = index = rejected_count = 0
    while len(ring) > 2 and rejected_count < len(ring):
        index %= len(ring)
        a, b, c = ring[index - 1], ring[index], ring[(index + 1) % len(ring)]
        if _is_ear(outline, ring, a, b, c):
            ears[ear_count, 0], ears[ear_count, 1], ears[ear_count, 2] = a, b, c
            ear_count, rejected_count = ear_count + 1, 0
            ring.pop(index)
        else:
            index, rejected_count = index + 1, rejected_count + 1
    return ears[:ear_count]


@njit(cache=True)
def _is_ear(outline: FloatArray, ring: list[int], a: int, b: int, c: int) -> bool:
    """A corner that coincides with a, b or c is the other side of a cut that leads to a hole."""
    turn = _measure_turn(outline, a, b, c)
    if turn <= 0:
        return turn == 0
    for corner in ring:
        first = _measure_turn(outline, a, b, corner)
        second = _measure_turn(outline, b, c, corner)
        third = _measure_turn(outline, c, a, corner)
        if min(first, second, third) >= 0 and (first > 0) + (second > 0) + (third > 0) > 1:
            return False
    return True


@njit(cache=True)
def _measure_turn(outline: FloatArray, a: int, b: int, c: int) -> float:
    """Return twice the signed area of a triangle, or 0 if its corners are collinear."""
    left = (outline[b, 0] - outline[a, 0]) * (outline[c, 1] - outline[a, 1])
    right = (outline[b, 1] - outline[a, 1]) * (outline[c, 0] - outline[a, 0])
    return float(left - right) if abs(left - right) > 1e-9 * (abs(left) + abs(right)) else 0.0
