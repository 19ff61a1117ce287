"""Finds the first hit of every pixel's ray by rasterization.

All rays of a frame share their origin, so whether a ray hits a triangle, and its inverse depth,
are linear in the pixel coordinates. The result equals `RayCaster.cast` on the same rays, at a
fraction of its cost (journal/world/decisions/sensor-rendering.md). Edges are inclusive, so two
triangles that share an edge leave no gap.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.vectors import cross, dot, multiply
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.world.arrays import FloatArray
from tilemesh.world.triangle_tree import GROUP_LEAVES, LEAF_TRIANGLES, Float32Array, TriangleTree

_EDGE_TOLERANCE_PIXELS: Final = 1e-6


class Rasterizer(TriangleTree):
    def rasterize(
        self,
        position: FloatArray,
        rotation: FloatArray,
        focal_pixels: float,
        range_m: float,
        inverse_depth: Float32Array,
    ) -> NDArray[np.int32]:
        """Return the (height, width) indices into `face_indices` of the nearest hits, or -1.

        `inverse_depth` is the depth buffer: it enters with each pixel's minimum, and is updated
        in place. The principal point is the image centre.
        """
        return _rasterize(
            self.triangles,
            self.leaf_boxes,
            self.group_boxes,
            position,
            rotation,
            float(focal_pixels),
            float(range_m),
            inverse_depth,
        )


@compile_kernel
def _rasterize(
    triangles: Float32Array,
    leaf_boxes: Float32Array,
    group_boxes: Float32Array,
    position: FloatArray,
    rotation: FloatArray,
    focal_pixels: float,
    range_m: float,
    inverse_depth: Float32Array,
) -> NDArray[np.int32]:
    height, width = inverse_depth.shape
    # Rows of the matrix that maps an offset from the camera to (column * z, row * z, z).
    projection = np.empty((3, 3))
    # Inward normals of the four sides of the view frustum.
    normals = np.empty((4, 3))
    for axis in range(3):
        forward = rotation[axis, 2]
        projection[0, axis] = focal_pixels * rotation[axis, 0] + (width - 1) / 2 * forward
        projection[1, axis] = focal_pixels * rotation[axis, 1] + (height - 1) / 2 * forward
        projection[2, axis] = forward
        normals[0, axis] = projection[0, axis] + forward
        normals[1, axis] = projection[1, axis] + forward
        normals[2, axis] = width * forward - projection[0, axis]
        normals[3, axis] = height * forward - projection[1, axis]
    hits = np.full((height, width), -1, np.int32)
    for group in range(len(group_boxes)):
        if not _is_box_visible(group_boxes, group, position, normals, range_m):
            continue
        for leaf in range(group * GROUP_LEAVES, min((group + 1) * GROUP_LEAVES, len(leaf_boxes))):
            if not _is_box_visible(leaf_boxes, leaf, position, normals, range_m):
                continue
            start = leaf * LEAF_TRIANGLES
            for index in range(start, min(start + LEAF_TRIANGLES, len(triangles))):
                a = _project_corner(triangles, index, 0, position, projection)
                b = _project_corner(triangles, index, 1, position, projection)
                c = _project_corner(triangles, index, 2, position, projection)
                if _is_triangle_visible(a, b, c, width, height, range_m):
                    _draw_triangle(a, b, c, index, inverse_depth, hits)
    return hits


@compile_kernel(inline=True)
def _is_box_visible(
    boxes: Float32Array, index: int, position: FloatArray, normals: FloatArray, range_m: float
) -> bool:
    distance_squared = 0.0
    for axis in range(3):
        low, high = boxes[index, 0, axis] - position[axis], boxes[index, 1, axis] - position[axis]
        distance_squared += max(low, -high, 0.0) ** 2
    is_visible = distance_squared <= range_m**2
    for side in range(4 if is_visible else 0):
        extent = 0.0
        for axis in range(3):
            corner = boxes[index, int(normals[side, axis] > 0), axis]
            extent += normals[side, axis] * (corner - position[axis])
        is_visible &= extent >= 0
    return is_visible


@compile_kernel(inline=True)
def _is_triangle_visible(
    a: Vector, b: Vector, c: Vector, width: int, height: int, range_m: float
) -> bool:
    """Return False if all projected corners are outside one side of the view frustum."""
    return (
        min(a[2], b[2], c[2]) < range_m
        and max(a[0] + a[2], b[0] + b[2], c[0] + c[2]) > 0
        and max(a[1] + a[2], b[1] + b[2], c[1] + c[2]) > 0
        and min(a[0] - width * a[2], b[0] - width * b[2], c[0] - width * c[2]) < 0
        and min(a[1] - height * a[2], b[1] - height * b[2], c[1] - height * c[2]) < 0
    )


@compile_kernel(inline=True)
def _project_corner(
    triangles: Float32Array, index: int, corner: int, position: FloatArray, projection: FloatArray
) -> Vector:
    x = triangles[index, corner, 0] - position[0]
    y = triangles[index, corner, 1] - position[1]
    z = triangles[index, corner, 2] - position[2]
    return (
        projection[0, 0] * x + projection[0, 1] * y + projection[0, 2] * z,
        projection[1, 0] * x + projection[1, 1] * y + projection[1, 2] * z,
        projection[2, 0] * x + projection[2, 1] * y + projection[2, 2] * z,
    )


@compile_kernel(inline=True)
def _clip_span(edge: Vector, row: int, first: float, last: float) -> tuple[float, float]:
    """Restrict the columns to those where edge . (column, row, 1) >= 0."""
    offset = edge[1] * row + edge[2]
    if edge[0] > 0:
        return max(first, -offset / edge[0] - _EDGE_TOLERANCE_PIXELS), last
    if edge[0] < 0:
        return first, min(last, -offset / edge[0] + _EDGE_TOLERANCE_PIXELS)
    return first, last if offset >= 0 else -1.0


@compile_kernel
def _draw_triangle(
    a: Vector,
    b: Vector,
    c: Vector,
    index: int,
    inverse_depth: Float32Array,
    hits: NDArray[np.int32],
) -> None:
    """Update the pixels that a triangle covers; its corners are (column * z, row * z, z)."""
    height, width = hits.shape
    top, bottom = 0.0, height - 1.0
    if min(a[2], b[2], c[2]) > 0:
        rows = a[1] / a[2], b[1] / b[2], c[1] / c[2]
        top = max(top, min(rows) - _EDGE_TOLERANCE_PIXELS)
        bottom = min(bottom, max(rows) + _EDGE_TOLERANCE_PIXELS)
    determinant = dot(a, cross(b, c))
    if top > bottom or abs(determinant) < 1e-9:
        return
    # Each edge function is a barycentric coordinate over the depth, so their sum is 1 / depth.
    u = multiply(cross(b, c), 1 / determinant)
    v = multiply(cross(c, a), 1 / determinant)
    w = multiply(cross(a, b), 1 / determinant)
    slope = u[0] + v[0] + w[0]
    for row in range(math.ceil(top), math.floor(bottom) + 1):
        first, last = _clip_span(u, row, 0.0, width - 1.0)
        first, last = _clip_span(v, row, first, last)
        first, last = _clip_span(w, row, first, last)
        if first > last:
            continue
        offset = (u[1] + v[1] + w[1]) * row + u[2] + v[2] + w[2]
        # Unsigned indices avoid the check for a negative index.
        for column in range(np.uint32(math.ceil(first)), np.uint32(math.floor(last) + 1)):
            value = np.float32(offset + slope * column)
            if value > inverse_depth[row, column]:
                inverse_depth[row, column] = value
                hits[row, column] = index
