"""Joins and shortens the paths that `world.planning.path_forest` finds in the true free space."""

import math

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.planning.path_forest import AXIS_STEP_COST


@compile_kernel
def find_bridges(
    costs: NDArray[np.int32], owners: NDArray[np.int32], axis_offsets: IndexArray
) -> IndexArray:
    """Return the cheapest pair of face-adjacent voxels between each two adjacent Voronoi cells.

    Each row is (first voxel, second voxel, cost of the path between the two sources).
    """
    bridges = {-1: (0, 0, 0)}  # Numba infers the types from an item.
    bridges.clear()
    for first in range(len(owners)):
        if owners[first] < 0:
            continue
        for offset in axis_offsets:
            second = first + offset
            if owners[second] < 0 or owners[second] == owners[first]:
                continue
            key = min(owners[first], owners[second]) << 32 | max(owners[first], owners[second])
            cost = costs[first] + costs[second] + AXIS_STEP_COST
            if key not in bridges or cost < bridges[key][2]:
                bridges[key] = (first, second, cost)
    rows = np.empty((len(bridges), 3), np.int64)
    for row, bridge in enumerate(bridges.values()):
        rows[row, 0], rows[row, 1], rows[row, 2] = bridge
    return rows


@compile_kernel
def is_segment_clear(
    clearances: NDArray[np.uint8], level: float, radius: float, start: FloatArray, end: FloatArray
) -> bool:
    """Return True only if the whole segment is at least `radius` from the mesh.

    Lengths are in voxels, and `level` is the length of one unit of `clearances`. A point's
    clearance is at least that of the nearest voxel centre minus the distance to that centre.
    """
    delta_x, delta_y, delta_z = end[0] - start[0], end[1] - start[1], end[2] - start[2]
    step_count = int(2 * math.sqrt(delta_x**2 + delta_y**2 + delta_z**2)) + 1
    for step in range(step_count + 1):
        fraction = step / step_count
        x, y, z = (
            start[0] + fraction * delta_x,
            start[1] + fraction * delta_y,
            start[2] + fraction * delta_z,
        )
        i, j, k = int(x + 0.5), int(y + 0.5), int(z + 0.5)
        offset = math.sqrt((x - i) ** 2 + (y - j) ** 2 + (z - k) ** 2)
        # Samples are at most half a voxel apart.
        if clearances[i, j, k] * level - offset - 0.25 < radius:
            return False
    return True


@compile_kernel
def select_corners(
    clearances: NDArray[np.uint8], level: float, radius: float, path: FloatArray
) -> IndexArray:
    """Return the indices of the points of `path` that remain after taking clear shortcuts."""
    corners = [0]
    last = len(path) - 1
    while corners[-1] < last:
        anchor = corners[-1]
        reached, stride = anchor + 1, last - anchor
        while stride:
            candidate = min(reached + stride, last)
            if is_segment_clear(clearances, level, radius, path[anchor], path[candidate]):
                reached = candidate
            stride = 0 if reached == last else stride * 2 // 3
        corners.append(reached)
    return np.array(corners)
