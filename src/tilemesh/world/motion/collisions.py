"""The first contact of a moving sphere with a building, found exactly and without time steps."""

import math
from typing import Final

from tilemesh.graphics.triangles import find_closest_point, interpolate_corners
from tilemesh.graphics.vectors import dot, get_row, multiply, subtract
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.world.triangle_tree import Float32Array, TriangleTree

_TOLERANCE_M: Final = 1e-7


def find_contact(tree: TriangleTree, start: Vector, end: Vector, radius_m: float) -> float:
    """Return the fraction of the segment at which a sphere first touches a triangle, or inf.

    A triangle that it touches at `start`, as after a collapse, counts only if it moves closer.
    """
    (x0, x1), (y0, y1), (z0, z1) = (sorted(pair) for pair in zip(start, end, strict=True))
    low = x0 - radius_m, y0 - radius_m, z0 - radius_m
    high = x1 + radius_m, y1 + radius_m, z1 + radius_m
    return _find_contact(tree.select_triangles(low, high), start, end, float(radius_m))


@compile_kernel
def _find_contact(triangles: Float32Array, start: Vector, end: Vector, radius_m: float) -> float:
    """The distance to a triangle is convex along a line, so Newton's method never overshoots."""
    backward, first_fraction = subtract(start, end), math.inf
    for triangle in triangles:
        a, b, c = get_row(triangle, 0), get_row(triangle, 1), get_row(triangle, 2)
        fraction = 0.0
        while fraction <= min(first_fraction, 1.0):
            center = subtract(start, multiply(backward, fraction))
            distance_m2, u, v = find_closest_point(center, a, b, c)
            distance_m = max(math.sqrt(distance_m2), _TOLERANCE_M)
            offset = subtract(center, interpolate_corners(a, b, c, u, v))
            approach_m = dot(offset, backward) / distance_m
            if approach_m <= _TOLERANCE_M:
                break
            if distance_m <= radius_m + _TOLERANCE_M:
                first_fraction = fraction
                break
            fraction += (distance_m - radius_m) / approach_m
    return first_fraction
