"""Leads one drone through the known passages, and adds those that it sees on the way."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.passages import route, voxels
from tilemesh.exploration.passages.table import PassageTable
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import Vector

_WEIGHTS: Final = route.RouteWeights()
_SLAB_DISTANCE: Final = 13
"""The drone looks for passages in the slabs within this many voxels."""
_FINDER_MARGIN: Final = 1
_LOOK_DISTANCE: Final = 8.0
"""Nearer to a passage, the camera turns to the next one."""
_MIN_PROGRESS: Final = 5.0
_NEW_ROUTE_COST: Final = 40.0
"""A larger rise of the cost means another route, and no lack of progress."""
_STALL_FLIGHT: Final = 25.0
"""In voxels. After this flight without progress, a drone avoids the passage ahead."""
_STEPS: Final = (4.0, 10.0)
"""The least and the largest flight that one plan counts, so that hovering is no progress either."""
_SEARCH_WEIGHT: Final = 1.5
"""The farther a drone has searched for an opening, the farther it flies to a known one."""


class PassageGuide:
    def __init__(self, table: PassageTable, voxel_map: VoxelMap, charge: ChargeOperations) -> None:
        self._table, self._voxels, self._charge = table, voxel_map, charge
        self._point, self._flown = voxel_map.point, 0.0
        """The position at the latest plan, and the length of the flight between floors."""
        self._least_cost, self._progress_flown = math.inf, 0.0
        self._slab, self._slab_flown = -1, 0.0
        """The next slab to cross, and `_flown` when it became so."""
        self.heading_rad: float | None = None
        """Where the way continues, if the latest plan follows passages."""
        self.pose_error = 0.0
        """The radius that holds the drone's position, in voxels; inf if it is unverified."""

    def list_slabs(self, goal_z: float) -> range:
        """Return the slabs between the drone and `goal_z`, in the order of the flight."""
        z, heights = self._voxels.point[2], self._table.slab_heights
        direction = 1 if goal_z > z else -1
        first, last = np.searchsorted(heights, (z - direction, goal_z)) - (direction < 0)
        return range(first, last, direction)

    def apply_passages(self, now: float, *, is_cautious: bool) -> bool:
        """Mark the known passages as free in the voxel map, unless it shows an obstacle there.

        A cautious drone, or one with an unverified pose, removes the marks instead. Return whether
        any were removed, which outdates the waypoint.
        """
        voxel_map, passages = self._voxels, self._table.list_passages(now)
        window, point, block_count = voxel_map.window, voxel_map.point, len(passages)
        is_verified = self.pose_error < math.inf
        margin = self._margin if is_verified else 0
        if is_verified:
            block_count += voxels.block_passages(window, voxel_map.labels, point, passages, margin)
        is_trusted = is_verified and not is_cautious
        count, has_cleared = voxels.mark_passages(window, point, passages, margin, is_trusted)
        self._charge(voxels.BLOCK_OPERATIONS * (block_count + count))
        return has_cleared

    def add_seen_passages(self, now: float) -> None:
        voxel_map, heights = self._voxels, self._table.slab_heights
        is_near = np.abs(heights - voxel_map.point[2]) <= _SLAB_DISTANCE
        for slab in np.flatnonzero(is_near & (self.pose_error < math.inf)):
            self._charge(voxels.SLAB_OPERATIONS)
            passages = voxels.find_passages(
                voxel_map.window,
                voxel_map.labels,
                voxel_map.point,
                self._table.extent,
                heights[slab],
                _FINDER_MARGIN + self._margin,
            )
            passages["slab"], passages["found_at"], passages["heard_at"] = slab, now, -math.inf
            self._table.add_passages(now, passages)

    def select_target(self, now: float, tree: Records, goal: Vector) -> int:
        """Return the node on the way to `goal` on another floor, or -1 if no passage helps."""
        point, slabs = self._voxels.point, np.array(self.list_slabs(goal[2]))
        self._flown += min(max(math.dist(point, self._point), _STEPS[0]), _STEPS[1])
        self._point = point
        if slabs[0] != self._slab:
            self._slab, self._slab_flown = slabs[0], self._flown
        passages, heights = self._table.list_passages(now), self._table.slab_heights[slabs]
        way = route.plan_route(passages, slabs, heights, goal, _WEIGHTS)
        search_cost = _SEARCH_WEIGHT * (self._flown - self._slab_flown)
        cost, index, (x, y, _) = route.estimate_cost(way, point, search_cost)
        counts = np.diff(way.starts)
        self._charge(route.CROSSING_OPERATIONS * int(counts[1:] @ counts[:-1] + len(passages)))
        if index < 0 or not -_MIN_PROGRESS < cost - self._least_cost < _NEW_ROUTE_COST:
            self._least_cost, self._progress_flown = cost, self._flown
        elif self._flown > self._progress_flown + _STALL_FLIGHT:
            passages["is_avoided"][way.crossings["passage"][index]] = True
            self._least_cost = math.inf
        if index < 0:
            return -1
        if math.dist((x, y), point[:2]) < _LOOK_DISTANCE:
            x, y, _ = way.crossings["next"][index].tolist()
        if math.dist((x, y), point[:2]) >= _LOOK_DISTANCE:
            self.heading_rad = math.atan2(y - point[1], x - point[0])
        self._charge(route.CROSSING_OPERATIONS * int(counts[:2].max()) * len(tree))
        limits = -math.inf, *self._table.slab_heights.tolist(), math.inf
        behind_z, visit_counts = limits[slabs[0] + 1 - way.direction], self._voxels.visit_counts
        return route.select_route_target(way, tree, visit_counts, search_cost, float(behind_z))

    @property
    def _margin(self) -> int:
        return math.ceil(self.pose_error)
