"""Turns a depth image into surface voxels and crossed space."""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats, Integers, Shorts

_MAX_CURVATURE: Final = 0.07
"""Relative second difference of inverse depth up to which a pixel is smoothed."""


@compile_kernel
def _smooth_depth(depth: Floats, row: int, column: int) -> float:
    """Average inverse depth over the opposite neighbours that are collinear with the pixel."""
    center = total = 1 / depth[row, column]
    count = 1
    if 0 < row < depth.shape[0] - 1 and 0 < column < depth.shape[1] - 1:
        for i, j in ((0, 1), (1, 0), (1, 1), (1, -1)):
            first, second = 1 / depth[row + i, column + j], 1 / depth[row - i, column - j]
            if (
                min(first, second) > 0
                and abs(first + second - 2 * center) < _MAX_CURVATURE * center
            ):
                total += first + second
                count += 2
    return float(count / total)


@compile_kernel
def locate_returns(depth: Floats, rays: Floats, position: Floats) -> Floats:
    """Return each pixel's point, or NaN. `rays` is (row, column, 3), per metre of depth."""
    points = np.full((depth.size, 3), np.nan, np.float32)
    for row, column in np.ndindex(depth.shape):
        if 0 < depth[row, column] < np.inf:
            depth_m = _smooth_depth(depth, row, column)
            for axis in range(3):
                coordinate = position[axis] + rays[row, column, axis] * depth_m
                points[row * depth.shape[1] + column, axis] = coordinate
    return points


@compile_kernel
def list_crossed_points(
    depth: Floats, rays: Floats, position: Floats, range_m: float, step_m: float
) -> Floats:
    """Return points `step_m` apart on the free part of each ray."""
    points = np.empty((depth.size * (int(range_m / step_m) + 1), 3), np.float32)
    count = 0
    for row, column in np.ndindex(depth.shape):
        ray = rays[row, column]
        norm = np.sqrt(ray[0] ** 2 + ray[1] ** 2 + ray[2] ** 2)
        length_m = min(0.97 * depth[row, column] * norm, range_m) - 0.4 * step_m
        for step in range(int(length_m / step_m) + 1 if length_m > 0 else 0):
            for axis in range(3):
                points[count, axis] = position[axis] + ray[axis] * step * step_m / norm
            count += 1
    return points[:count]


@compile_kernel
def index_points(
    points: Floats, voxels_per_m: float, voxel_shape: Integers, grid_shape: Integers
) -> tuple[Integers, Shorts]:
    """Return each point's tile (-1 outside the grid) and its (x, y, z) voxel in that tile."""
    tiles, voxels = np.zeros(len(points), np.int64), np.zeros((len(points), 3), np.int16)
    for index in range(len(points)):
        for axis in range(2, -1, -1):
            coordinate, size = points[index, axis] * voxels_per_m, voxel_shape[axis]
            if not -0.5 < coordinate < size * grid_shape[axis] + 0.5:
                tiles[index] = -1
                break
            tile_index = min(int(coordinate / size), grid_shape[axis] - 1)
            voxels[index, axis] = min(int(coordinate) - tile_index * size, size - 1)
            tiles[index] = tiles[index] * grid_shape[axis] + tile_index
    return tiles, voxels


@compile_kernel
def list_distinct_tiles(tiles: Integers) -> list[int]:
    distinct = [-1]
    for index in range(len(tiles)):
        if (index == 0 or tiles[index] != tiles[index - 1]) and tiles[index] not in distinct:
            distinct.append(tiles[index])
    return distinct[1:]
