"""Compiled point, box and segment tests against one triangle.

Vectors are 3-tuples of float64, so that no test allocates. A triangle may be degenerate: three
equal corners represent a point.
"""

import math
from typing import Any, Final, Protocol

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.vectors import cross, dot, get_row, subtract
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector

CULLING_MARGIN_M: Final = 1e-3
"""Added to bounding-box tests, so that rounding never culls what the exact test accepts."""


class TriangleMesh(Protocol):
    @property
    def vertices(self) -> NDArray[Any]: ...

    @property
    def faces(self) -> NDArray[Any]: ...


def convert_mesh(mesh: TriangleMesh) -> tuple[NDArray[np.float32], NDArray[np.int32]]:
    """Return the vertices and faces in the one layout for which the kernels are compiled."""
    return (
        np.ascontiguousarray(mesh.vertices, dtype=np.float32),
        np.ascontiguousarray(mesh.faces, dtype=np.int32),
    )


@compile_kernel(inline=True)
def get_corners(
    vertices: NDArray[Any], faces: NDArray[Any], face: int
) -> tuple[Vector, Vector, Vector]:
    return (
        get_row(vertices, faces[face, 0]),
        get_row(vertices, faces[face, 1]),
        get_row(vertices, faces[face, 2]),
    )


@compile_kernel(inline=True)
def interpolate_corners(a: Vector, b: Vector, c: Vector, u: float, v: float) -> Vector:
    """Return `a + u * (b - a) + v * (c - a)`."""
    w = 1.0 - u - v
    return (
        w * a[0] + u * b[0] + v * c[0],
        w * a[1] + u * b[1] + v * c[1],
        w * a[2] + u * b[2] + v * c[2],
    )


@compile_kernel(inline=True)
def compute_bounds(a: Vector, b: Vector, c: Vector) -> tuple[Vector, Vector]:
    return (
        (min(a[0], b[0], c[0]), min(a[1], b[1], c[1]), min(a[2], b[2], c[2])),
        (max(a[0], b[0], c[0]), max(a[1], b[1], c[1]), max(a[2], b[2], c[2])),
    )


@compile_kernel
def compute_point_bounds(points: NDArray[Any]) -> tuple[Vector, Vector]:
    """Return the minimum and maximum corner; (inf, -inf) if `points` is empty."""
    low, high = (math.inf, math.inf, math.inf), (-math.inf, -math.inf, -math.inf)
    for index in range(len(points)):
        point = get_row(points, index)
        low, high = compute_bounds(low, point, point)[0], compute_bounds(high, point, point)[1]
    return low, high


@compile_kernel(inline=True)
def compute_squared_box_distance(point: Vector, low: Vector, high: Vector) -> float:
    offset = (
        max(low[0] - point[0], point[0] - high[0], 0.0),
        max(low[1] - point[1], point[1] - high[1], 0.0),
        max(low[2] - point[2], point[2] - high[2], 0.0),
    )
    return dot(offset, offset)


@compile_kernel(inline=True)
def _project_on_edge(projection: float, squared_length: float) -> float:
    return min(1.0, max(0.0, projection / squared_length)) if squared_length > 0.0 else 0.0


@compile_kernel
def find_closest_point(
    point: Vector, a: Vector, b: Vector, c: Vector
) -> tuple[float, float, float]:
    """Return the squared distance to the triangle, and the closest point's weights u and v."""
    ab, ac, ap = subtract(b, a), subtract(c, a), subtract(point, a)
    bb, bc, cc = dot(ab, ab), dot(ab, ac), dot(ac, ac)
    pb, pc = dot(ap, ab), dot(ap, ac)
    determinant = bb * cc - bc * bc
    u, v = pb * cc - pc * bc, pc * bb - pb * bc
    if determinant > 1e-10 * bb * cc and u >= 0.0 and v >= 0.0 and u + v <= determinant:
        u, v = u / determinant, v / determinant
        offset = subtract(point, interpolate_corners(a, b, c, u, v))
        return dot(offset, offset), u, v
    # The projection lies outside the triangle, so the closest point is on one of its edges.
    opposite = _project_on_edge(pc - pb + bb - bc, bb - 2.0 * bc + cc)
    best = (1e300, 0.0, 0.0)
    for u, v in (
        (_project_on_edge(pb, bb), 0.0),
        (0.0, _project_on_edge(pc, cc)),
        (1.0 - opposite, opposite),
    ):
        offset = subtract(point, interpolate_corners(a, b, c, u, v))
        if dot(offset, offset) < best[0]:
            best = (dot(offset, offset), u, v)
    return best


@compile_kernel(inline=True)
def _is_separating(axis: Vector, a: Vector, b: Vector, c: Vector, half_size: float) -> bool:
    radius = half_size * (abs(axis[0]) + abs(axis[1]) + abs(axis[2]))
    first, second, third = dot(axis, a), dot(axis, b), dot(axis, c)
    return min(first, second, third) > radius or max(first, second, third) < -radius


@compile_kernel
def intersects_cube(center: Vector, half_size: float, a: Vector, b: Vector, c: Vector) -> bool:
    """Test a triangle against an axis-aligned cube with the separating axis theorem."""
    a, b, c = subtract(a, center), subtract(b, center), subtract(c, center)
    edges = (subtract(b, a), subtract(c, b), subtract(a, c))
    if _is_separating(cross(edges[0], edges[1]), a, b, c, half_size):
        return False
    for axis in ((1.0, 0.0, 0.0), (0.0, 1.0, 0.0), (0.0, 0.0, 1.0)):
        if _is_separating(axis, a, b, c, half_size):
            return False
        for edge in edges:
            if _is_separating(cross(axis, edge), a, b, c, half_size):
                return False
    return True


@compile_kernel
def intersects_vertical_segment(
    bottom: Vector, length: float, a: Vector, b: Vector, c: Vector
) -> bool:
    """Test a triangle, edges included, against the segment that rises `length` from `bottom`."""
    ab, ac, ap = subtract(b, a), subtract(c, a), subtract(bottom, a)
    determinant = ab[0] * ac[1] - ab[1] * ac[0]
    if abs(determinant) < 1e-12:
        return False
    u = (ap[0] * ac[1] - ap[1] * ac[0]) / determinant
    v = (ab[0] * ap[1] - ab[1] * ap[0]) / determinant
    height = u * ab[2] + v * ac[2] - ap[2]
    return min(u, v) >= -1e-9 and u + v <= 1.0 + 1e-9 and 0.0 <= height <= length


def compute_area_vectors(triangles: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return each triangle's normal, with its area as the length."""
    edges = triangles[:, 1:] - triangles[:, :1]
    area_vectors: NDArray[np.float64] = np.cross(edges[:, 0], edges[:, 1]) / 2
    return area_vectors
