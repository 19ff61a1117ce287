"""The way that a drone has flown, which leads back to the entrance through any maze."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.reachability import POINT_OPERATIONS, find_first_reachable
from tilemesh.model.kernel import ChargeOperations, Floats, Records
from tilemesh.protocol.geometry import Vector

_CAPACITY: Final = 400
TRAIL_BYTES: Final = 12 * _CAPACITY
_SPACING_M: Final = 1.0
_START_DISTANCE_M: Final = 3.0
_START_COST: Final = 10.0
"""In voxels: with a dearer path to the entrance, a wall can be in between."""
_STALL_TIMEOUT_S: Final = 6.0
"""Without progress for this long, the trail is blocked or out of view."""
_DETOUR_POINT_COUNT: Final = 5


class Trail:
    def __init__(self, entrance: Vector, charge: ChargeOperations) -> None:
        self._points_m, self._count = np.empty((_CAPACITY, 3), np.float32), 1
        self._points_m[0], self._charge = entrance, charge
        self._progress = _CAPACITY, math.inf
        """The earliest point that has been in reach while retracing, and the least cost to it."""
        self._progress_s = self._planned_s = -math.inf
        self._mark = 0

    @property
    def is_before_mark(self) -> bool:
        """Whether retracing has led back to before the latest `mark_end`."""
        return self._progress[0] <= max(self._mark - 2 * _DETOUR_POINT_COUNT, 0)

    def mark_end(self) -> None:
        self._mark = self._count

    def get_latest_points(self, count: int) -> Floats:
        return self._points_m[: self._count][-count:]

    def is_at_start(self, position: Vector) -> bool:
        """Return whether retracing has ended, or the drone has never left the entrance."""
        has_way = self._progress < (0, _START_COST) or self._count == 1
        return has_way and math.dist(position, self._points_m[0]) < _START_DISTANCE_M

    def record_position(self, position: Vector) -> None:
        """A full trail drops every second point."""
        if math.dist(position, self._points_m[self._count - 1]) < _SPACING_M:
            return
        if self._count == _CAPACITY:
            self._count, self._mark, self._planned_s = _CAPACITY // 2, self._mark // 2, -math.inf
            self._points_m[: self._count] = self._points_m[::2]
        self._points_m[self._count] = position
        self._count += 1

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        """Return the node at the earliest point in reach, which skips the trail's loops."""
        voxels = pilot.voxels
        if now > self._planned_s + _STALL_TIMEOUT_S:
            self._progress, self._progress_s = (self._count, math.inf), now
        self._planned_s = now
        points = (self._points_m[: self._count] - voxels.origin_m) / pilot.grid.voxel_m
        self._charge(POINT_OPERATIONS * self._count + 10 * len(tree))
        index, node = find_first_reachable(voxels.window, tree, voxels.point, points)
        if (progress := (index, float(tree["cost"][node]))) < self._progress:
            self._progress, self._progress_s = progress, now
        if now < self._progress_s + _STALL_TIMEOUT_S and index <= self._progress[0]:
            return node
        goal = self._points_m[max(self._progress[0] - _DETOUR_POINT_COUNT, 0)]
        return pilot.select_transit_target(now, tree, pilot.grid.find_sector(goal.tolist()))
