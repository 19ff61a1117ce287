"""Turns a branch of the reachability tree into waypoints that the current map shows to be safe."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles
from tilemesh.exploration.blocks import (
    FREE,
    OCCUPIED,
    find_narrow_vertices,
    find_passable_vertices,
    get_box_mask,
    get_slot,
)
from tilemesh.exploration.reachability import find_nearest_vertex
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.exploration.voxel_search import find_voxel_path
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers
from tilemesh.protocol.geometry import Vector

_MIN_CLEARANCE: Final = 0.9
"""Half the side of the cube around the drone that must be free, in voxels."""
CRUISE_CLEARANCE: Final = 1.7
"""The same for the cube that must hold no occupied voxel, except in a narrow passage."""
_MAX_NARROW_STEPS: Final = 8
_CORRIDOR_NODE_COUNT: Final = 5
SAMPLE_OPERATIONS: Final = 200
_CORRIDOR_NODE_OPERATIONS: Final = 64 * 26 * 6


class Path:
    def __init__(self, points: Doubles, charge: ChargeOperations) -> None:
        """`points` lead from the drone to its target, about one block apart."""
        self._points = points
        self.end: Vector = tuple(self._points[-1].tolist())
        self._charge = charge

    def find_waypoint(self, voxels: VoxelMap) -> Vector | None:
        """Return the farthest point to fly straight to, or None if a new path is needed."""
        nearest = int(np.square(self._points - voxels.point).sum(axis=1).argmin())
        ahead = self._points[min(nearest + 2, len(self._points) - 1) :]
        if waypoint := self._find_visible_point(voxels, ahead, CRUISE_CLEARANCE):
            return waypoint
        corridor = self._points[max(nearest - 1, 0) : nearest + _CORRIDOR_NODE_COUNT]
        vertices = self._search_corridor(voxels, corridor.astype(np.int64))[:_MAX_NARROW_STEPS]
        if not len(vertices):
            return None
        waypoint = self._find_visible_point(voxels, vertices[1:], _MIN_CLEARANCE)
        is_on_path = len(vertices) > 1 and math.dist(vertices[0], voxels.point) < 0.4
        return waypoint or tuple(vertices[int(is_on_path)].tolist())

    def _find_visible_point(
        self, voxels: VoxelMap, points: Doubles, clearance: float
    ) -> Vector | None:
        index, sample_count = _find_last_visible(voxels.window, voxels.point, points, clearance)
        self._charge(SAMPLE_OPERATIONS * sample_count)
        return tuple(points[index].tolist()) if index >= 0 else None

    def _search_corridor(self, voxels: VoxelMap, corridor: Integers) -> Doubles:
        """Return the vertices from the drone to the last point, through the points' blocks."""
        self._charge(_CORRIDOR_NODE_OPERATIONS * len(corridor))
        is_found, start = find_nearest_vertex(voxels.window, voxels.point)
        if not is_found or np.abs(corridor - start).max(axis=1).min() > 6:
            return np.empty((0, 3))
        blocks = np.vstack([corridor, start]) >> 2
        origin = 4 * blocks.min(axis=0) - 1
        costs = np.zeros(4 * blocks.max(axis=0) + 5 - origin, np.uint8)
        _fill_costs(voxels.window, blocks, origin, costs)
        source, target = (np.array([start, corridor[-1]]) - origin) @ costs.strides
        path = find_voxel_path(costs, source, target)
        vertices = np.stack(np.unravel_index(path, costs.shape), axis=1)
        return np.asarray(vertices + origin, np.float64)


@compile_kernel
def _fill_costs(window: Integers, blocks: Integers, origin: Integers, costs: Bytes) -> None:
    for index in range(len(blocks)):
        x, y, z = blocks[index, 0], blocks[index, 1], blocks[index, 2]
        passable = find_passable_vertices(window, x, y, z)
        narrow = find_narrow_vertices(window, x, y, z)
        x, y, z = 4 * x - origin[0], 4 * y - origin[1], 4 * z - origin[2]
        for bit in range(64):
            cost = (passable >> bit & 1) * (1 + 2 * (narrow >> bit & 1))
            costs[x + (bit & 3), y + (bit >> 2 & 3), z + (bit >> 4)] = cost


@compile_kernel
def _is_cube_clear(window: Integers, center: Vector, radius: float, requires_free: bool) -> bool:
    x, y, z = center
    start = math.floor(x - radius), math.floor(y - radius), math.floor(z - radius)
    stop = math.ceil(x + radius), math.ceil(y + radius), math.ceil(z + radius)
    for i in range(start[0] >> 2, stop[0] + 3 >> 2):
        for j in range(start[1] >> 2, stop[1] + 3 >> 2):
            for k in range(start[2] >> 2, stop[2] + 3 >> 2):
                slot = get_slot(i, j, k)
                blocked = ~window[slot, FREE] if requires_free else window[slot, OCCUPIED]
                if blocked and blocked & get_box_mask(i, j, k, start, stop):
                    return False
    return True


@compile_kernel
def measure_clear_share(
    window: Integers, start: Vector, end: Vector, clearance: float
) -> tuple[float, int]:
    """Return the share of a segment that is clear from `start` on, and the samples tested.

    The required clearance grows from the start, so that a drone can move away from an obstacle.
    """
    dx, dy, dz = end[0] - start[0], end[1] - start[1], end[2] - start[2]
    length, distance, sample_count = math.sqrt(dx * dx + dy * dy + dz * dz), 0.0, 0
    while distance < length:
        ahead = min(distance + (0.4 if distance < 6 else 1.0), length)
        share, radius = ahead / length, min(0.6 + 0.4 * ahead, clearance)
        center = start[0] + share * dx, start[1] + share * dy, start[2] + share * dz
        sample_count += 1
        if not (
            _is_cube_clear(window, center, min(radius, _MIN_CLEARANCE), True)
            and _is_cube_clear(window, center, radius, False)
        ):
            return distance / length, sample_count
        distance = ahead
    return 1.0, sample_count


@compile_kernel
def _find_last_visible(
    window: Integers, start: Vector, points: Doubles, clearance: float
) -> tuple[int, int]:
    """Return the index of the last point with a clear segment or -1, and the samples tested."""
    sample_count = 0
    for index in range(len(points) - 1, -1, -1):
        end = points[index, 0], points[index, 1], points[index, 2]
        share, count = measure_clear_share(window, start, end, clearance)
        sample_count += count
        if share == 1:
            return index, sample_count
    return -1, sample_count
