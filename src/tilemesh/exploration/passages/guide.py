"""Leads one drone through the known passages, and adds those that it sees on the way."""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles
from tilemesh.exploration.passages import route, steering, voxels
from tilemesh.exploration.passages.table import PassageTable
from tilemesh.exploration.path import SAMPLE_OPERATIONS
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.model.kernel import ChargeOperations, Integers, Records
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
_AVOIDED_RADIUS: Final = 8.0
"""The passages this near to an avoided one are in the same opening."""
_LINE_BONUS: Final = 10.0
"""A node's cost underestimates the flight along its branch."""
_LINE_SPACING: Final = 3.0


class PassageGuide:
    def __init__(self, table: PassageTable, voxel_map: VoxelMap, charge: ChargeOperations) -> None:
        self._table, self._voxels, self._charge = table, voxel_map, charge
        self._point, self._flown = voxel_map.point, 0.0
        """The position at the latest plan, and the length of the flight between floors."""
        self._least_cost, self._progress_flown = math.inf, 0.0
        self._slab, self._slab_flown = -1, 0.0
        """The next slab to cross, and `_flown` when it became so."""
        self._avoided_points: list[Doubles] = []
        """Where the drone has found no way through that slab."""
        self.line: Doubles | None = None
        """If the latest plan is a straight flight, its points. They replace the node's branch."""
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
            self._avoided_points.clear()
        search_cost = _SEARCH_WEIGHT * (self._flown - self._slab_flown)
        way = self._plan_route(now, slabs, goal)
        cost, index, (x, y, _) = route.estimate_cost(way, point, search_cost)
        if index < 0 or not -_MIN_PROGRESS < cost - self._least_cost < _NEW_ROUTE_COST:
            self._least_cost, self._progress_flown = cost, self._flown
        elif self._flown > self._progress_flown + _STALL_FLIGHT:
            low, high = way.crossings[["low", "high"]][index].item()
            self._avoided_points.append(np.clip(point, low, high)[:2])
            self._least_cost = math.inf
        if index < 0:
            return -1
        self._set_heading((x, y), way.crossings["next"][index, :2].tolist())
        limits = -math.inf, *self._table.slab_heights.tolist(), math.inf
        behind_z = float(limits[slabs[0] + 1 - way.direction])
        progress = steering.Progress(way, self._voxels.visit_counts, search_cost, behind_z)
        return self._steer(progress, tree)

    def _find_hints(self, slab_z: int, goal_z: float) -> Records:
        """Return where the next slab is open. Hints are neither shared nor marked as free."""
        voxel_map, direction = self._voxels, 1 if goal_z > slab_z else -1
        self._charge(voxels.SLAB_OPERATIONS)
        window, labels, point = voxel_map.window, voxel_map.labels, voxel_map.point
        hints = voxels.find_hints(window, labels, point, self._table.extent, slab_z, direction)
        hints["slab"] = self._slab
        return hints

    def _plan_route(self, now: float, slabs: Integers, goal: Vector) -> route.Route:
        heights = self._table.slab_heights[slabs]
        hints = self._find_hints(int(heights[0]), goal[2])
        passages = np.concatenate([self._table.list_passages(now), hints])
        for point in self._avoided_points:
            nearest = np.clip(point, passages["start"][:, :2], passages["stop"][:, :2])
            is_near = np.linalg.norm(nearest - point, axis=1) < _AVOIDED_RADIUS
            passages = passages[~is_near | (passages["slab"] != self._slab)]
        way = route.plan_route(passages, slabs, heights, goal, _WEIGHTS)
        counts = np.diff(way.starts)
        self._charge(route.CROSSING_OPERATIONS * int(counts[1:] @ counts[:-1] + len(passages)))
        return way

    def _set_heading(self, *points: Sequence[float]) -> None:
        """Look toward the first of `points` that is not near."""
        x, y, _ = self._voxels.point
        for point in points:
            if math.dist(point, (x, y)) >= _LOOK_DISTANCE:
                self.heading_rad = math.atan2(point[1] - y, point[0] - x)
                return

    def _steer(self, progress: steering.Progress, tree: Records) -> int:
        window, point = self._voxels.window, self._voxels.point
        node, cost = steering.select_node(progress, tree)
        end, sample_count = steering.select_line(
            progress, window, point, self._table.extent, cost + _LINE_BONUS
        )
        crossing_count = int(np.diff(progress.route.starts)[:2].max())
        self._charge(
            route.CROSSING_OPERATIONS * crossing_count * (len(tree) + sample_count // 6)
            + SAMPLE_OPERATIONS * sample_count
        )
        if end != point:
            self.line = np.linspace(point, end, math.ceil(math.dist(point, end) / _LINE_SPACING))
        return node

    @property
    def _margin(self) -> int:
        return math.ceil(self.pose_error)
