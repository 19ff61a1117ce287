"""Exact distances from points to a triangle mesh. Winding and watertightness do not matter."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.triangles import find_closest_point
from tilemesh.graphics.vectors import cross, dot, get_row, subtract
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.world.arrays import FloatArray

CLEARANCE_LEVELS: Final = 255
"""A voxel's clearance is stored in this many steps up to the truncation distance, rounded down."""

_ROUNDING_LEVELS: Final = 1e-9
"""Within this, the plane's distance is used, whose rounding is the same all along a flat wall."""
_MAX_ADVANCE_STEPS: Final = 24


@compile_kernel
def _get_corners(triangle: FloatArray) -> tuple[Vector, Vector, Vector]:
    return get_row(triangle, 0), get_row(triangle, 1), get_row(triangle, 2)


@compile_kernel
def _compute_normal(a: Vector, b: Vector, c: Vector) -> Vector:
    """Return the unit normal, or a zero vector for a degenerate triangle."""
    x, y, z = cross(subtract(b, a), subtract(c, a))
    length = math.sqrt(x * x + y * y + z * z)
    return (x / length, y / length, z / length) if length > 1e-12 else (0.0, 0.0, 0.0)


@compile_kernel
def rasterize_clearance(triangles: FloatArray, truncation: float, grid: NDArray[np.uint8]) -> None:
    """Lower each voxel of `grid` to its distance from `triangles`.

    Lengths are in voxels, and the centre of voxel (x, y, z) is the point (x, y, z).
    """
    scale = CLEARANCE_LEVELS / truncation
    low, high = np.empty(3, np.int64), np.empty(3, np.int64)
    for triangle in triangles:
        a, b, c = _get_corners(triangle)
        normal = _compute_normal(a, b, c)
        for axis in range(3):
            low[axis] = max(math.ceil(min(a[axis], b[axis], c[axis]) - truncation), 0)
            limit = math.floor(max(a[axis], b[axis], c[axis]) + truncation) + 1
            high[axis] = min(limit, grid.shape[axis])
        for x in range(low[0], high[0]):
            for y in range(low[1], high[1]):
                for z in range(low[2], high[2]):
                    point = (float(x), float(y), float(z))
                    # The distance to the plane is a cheap lower bound.
                    level = abs(dot(subtract(point, a), normal)) * scale
                    if level < grid[x, y, z]:
                        exact_level = math.sqrt(find_closest_point(point, a, b, c)[0]) * scale
                        if exact_level > level + _ROUNDING_LEVELS:
                            level = exact_level
                        if level < grid[x, y, z]:
                            grid[x, y, z] = int(level)


@compile_kernel
def measure_clearance(triangles: FloatArray, position: FloatArray) -> float:
    """Return the distance from `position` to the nearest of `triangles`."""
    point = (position[0], position[1], position[2])
    nearest = math.inf
    for triangle in triangles:
        a, b, c = _get_corners(triangle)
        box_distance = 0.0
        for axis in range(3):
            below = min(a[axis], b[axis], c[axis]) - point[axis]
            box_distance = max(box_distance, below, point[axis] - max(a[axis], b[axis], c[axis]))
        if box_distance < nearest:
            nearest = min(nearest, math.sqrt(find_closest_point(point, a, b, c)[0]))
    return nearest


def advance_sphere(
    triangles: FloatArray, start: FloatArray, end: FloatArray, radius_m: float
) -> FloatArray:
    """Move a sphere from `start` towards `end`; return `end`, or where it is about to collide."""
    position = start
    for _ in range(_MAX_ADVANCE_STEPS):
        step_m = measure_clearance(triangles, position) - radius_m
        remaining_m = math.dist(position, end)
        if step_m >= remaining_m:
            return end
        if step_m < 0.005:
            break
        position = position + (end - position) * ((step_m - 0.002) / remaining_m)
    return position
