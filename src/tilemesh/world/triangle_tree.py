"""A spatial index of a building's triangles, for rendering and for collisions."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.world.building import Building

LEAF_TRIANGLES: Final = 8
GROUP_LEAVES: Final = 32

Float32Array = NDArray[np.float32]


class TriangleTree:
    """A two-level hierarchy of bounding boxes over spatially sorted triangles."""

    def __init__(self, building: Building) -> None:
        triangles = building.vertices[building.faces].astype(np.float32, copy=False)
        self.face_indices = _sort_spatially(triangles)
        """The building's face index of each triangle."""
        self.triangles = triangles[self.face_indices]
        self.leaf_boxes = _merge_boxes(self.triangles, LEAF_TRIANGLES)
        self.group_boxes = _merge_boxes(self.leaf_boxes, GROUP_LEAVES)

    def select_triangles(self, low: Vector, high: Vector) -> Float32Array:
        """Return a superset of the triangles that intersect a box, as (n, 3, 3) corners."""
        return _select_triangles(self.triangles, self.leaf_boxes, self.group_boxes, low, high)


def _sort_spatially(triangles: Float32Array) -> NDArray[np.int64]:
    """Order by size class, so that large triangles inflate few boxes, and then by Morton code."""
    minimum, maximum = triangles.min(axis=1), triangles.max(axis=1)
    centers = (minimum + maximum).astype(np.float64)
    centers -= centers.min(axis=0, initial=np.inf)
    cells = (centers * (0xFFFF / centers.max(initial=1e-9))).astype(np.int64)
    keys = np.digitize((maximum - minimum).max(axis=1), [3, 12]).astype(np.int64) << 48
    for bit in range(16):
        keys |= (cells >> bit & 1) @ np.array([1, 2, 4]) << 3 * bit
    return np.argsort(keys, kind="stable")


def _merge_boxes(point_sets: Float32Array, count: int) -> Float32Array:
    """Return the (minimum, maximum) corners of each `count` consecutive point sets."""
    starts = np.arange(0, len(point_sets), count)
    minimum = np.minimum.reduceat(point_sets.min(axis=1), starts)
    return np.stack([minimum, np.maximum.reduceat(point_sets.max(axis=1), starts)], axis=1)


@compile_kernel(inline=True)
def _overlaps_box(boxes: Float32Array, index: int, low: Vector, high: Vector) -> bool:
    overlaps = True
    for axis in range(3):
        overlaps &= boxes[index, 0, axis] <= high[axis] and boxes[index, 1, axis] >= low[axis]
    return overlaps


@compile_kernel
def _select_triangles(
    triangles: Float32Array,
    leaf_boxes: Float32Array,
    group_boxes: Float32Array,
    low: Vector,
    high: Vector,
) -> Float32Array:
    indices = [
        index
        for group in range(len(group_boxes))
        if _overlaps_box(group_boxes, group, low, high)
        for leaf in range(group * GROUP_LEAVES, min((group + 1) * GROUP_LEAVES, len(leaf_boxes)))
        if _overlaps_box(leaf_boxes, leaf, low, high)
        for index in range(leaf * LEAF_TRIANGLES, min((leaf + 1) * LEAF_TRIANGLES, len(triangles)))
    ]
    return np.asarray(triangles[np.array(indices)])
