"""Flies one drone through the space that it has seen, toward a sector or to a better view."""

import math
import random
from collections.abc import Callable
from typing import Final

import numpy as np

from tilemesh.exploration import targets
from tilemesh.exploration.arrays import Flags
from tilemesh.exploration.blocks import OUTDOORS, get_slot
from tilemesh.exploration.cost_field import BARRIER_COST, CostField, count_zones
from tilemesh.exploration.frontiers.cell_map import COST_BYTES
from tilemesh.exploration.frontiers.router import CellRouter
from tilemesh.exploration.outdoors import Outdoors
from tilemesh.exploration.passages.guide import PassageGuide
from tilemesh.exploration.path import Path
from tilemesh.exploration.reachability import (
    NODE_OPERATIONS,
    build_tree,
    trace_branch,
)
from tilemesh.exploration.sector_summary import summarize_sectors
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import get_sector, has_rooms
from tilemesh.exploration.sweep.swaths import MARK_OPERATIONS
from tilemesh.exploration.voxel_map import MAX_RANGE, VoxelMap, count_map_bytes
from tilemesh.model.kernel import ChargeOperations, Floats, Records
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame

SelectTarget = Callable[[float, Records], int]
"""(mission time, reachability tree) to the index of the node to fly to."""
SelectTurn = Callable[[float, float], float | None]
"""(yaw, horizontal field of view) to the next turn, or None to scan all around."""

_PLAN_INTERVAL_S: Final = 1.9
_TRANSIT_PLAN_INTERVAL_S: Final = 0.9
_FIELD_INTERVAL_S: Final = 9.0
_ARRIVAL_DISTANCE: Final = 2.5
_YAW_STEP_SHARE: Final = 0.94
"""Of the field of view, so that consecutive turns sample different directions."""
_CAUTION_S: Final = 40.0
"""For this long after it has seen a thin object, a drone flies only where its camera points."""
_GLANCE_SHARE: Final = 0.2
"""Of the field of view: how far a cautious drone looks to either side of its heading."""
_AHEAD_SHARE: Final = 0.33
"""Of the field of view: the largest angle between a cautious drone's yaw and its heading."""
_SWING_SHARE: Final = 0.35
"""Of the field of view: how far a drone looks to either side of its way through passages."""
_WINDOW_SECTORS: Final = 8
_MIN_TREE_SIZE: Final = 4
_ENCLOSED_TIMEOUT_S: Final = 4.0
_RAY_COUNT: Final = 110
_GOLDEN_ANGLE_RAD: Final = math.pi * (3 - math.sqrt(5))
_VIEW_RANGE_SHARE: Final = 0.85
_SWATH_SHARE: Final = 0.82
"""Of the range of a view. Farther out, one pass leaves too much unseen."""
_TRANSIT_WEIGHTS: Final = targets.TransitWeights()
_OPENING_SEARCH_WEIGHTS: Final = targets.TransitWeights(reversal=0.5, visit=6.0)
"""A drone that looks for an opening in a slab should not circle below its goal."""
_VIEW_WEIGHTS: Final = targets.ViewWeights()


def estimate_pilot_bytes(table: SectorTable) -> int:
    """Return the size of the voxel map, the cost fields and a path."""
    cost_bytes = 4 * count_zones(table.grid, table.flags)
    cost_bytes += COST_BYTES * len(table.cells.flags) if table.cells else 0
    return count_map_bytes(table.grid.mask_count) + cost_bytes + 46_000


class Pilot:
    def __init__(
        self,
        table: SectorTable,
        entrance: Vector,
        generator: random.Random,
        charge: ChargeOperations,
    ) -> None:
        self._table, self.grid = table, table.grid
        self._random, self._charge, self.is_mapping = generator, charge, False
        # Each drone has its own lattice, so a gap that is too narrow in one is open in another.
        x, y, z = (o - generator.random() * self.grid.voxel_m for o in self.grid.origin_m)
        self.voxels = VoxelMap((x, y, z), self.grid.voxel_m, charge, self.grid.mask_count)
        self._outdoors = Outdoors(self.grid, self.voxels.convert_to_voxels(entrance), charge)
        self.passages = PassageGuide(table.passages, self.voxels, charge)
        self.is_changing_floor = False
        """Whether the latest plan leads to another floor, where passages can help."""
        self._turned_rad = 0.0
        """The sum of the frames' fields of view. Less than a full turn can hide the outdoors."""
        self.has_clear_start = True
        """False from a start in flight until the first path: surface may be just out of view."""
        self._salt = generator.getrandbits(20)
        self._path: Path | None = None
        self._caution_s = self._plan_s = self._unenclosed_s = self._field_s = -math.inf
        self._field: CostField | None = None
        self._view_range = self._view_sine = 0.0
        self._is_in_transit = False
        self.has_seen_more = False
        """Whether the frames before the latest plan have finished an octant."""
        self.router: CellRouter | None = None
        """Exists if there is a cell map."""

    @property
    def sector(self) -> int:
        x, y, z = map(round, self.voxels.point)
        return get_sector(self.grid, x, y, z)

    @property
    def zone(self) -> int:
        x, y, z = (math.floor(coordinate) >> 2 for coordinate in self.voxels.point)
        is_outdoors = bool(self.voxels.labels[get_slot(x, y, z)] & OUTDOORS)
        return self.sector + is_outdoors * self.grid.sector_count

    @property
    def view_slope(self) -> float:
        """The steepest slope that is safely inside the camera's view."""
        return self._view_sine / math.sqrt(1 - self._view_sine**2)

    @property
    def is_goal_enclosed(self) -> bool:
        """Whether every way to the latest transit's goal crosses a barrier."""
        field = self._field
        return field is not None and field.costs[self.zone % len(field.costs)] >= BARRIER_COST

    @property
    def has_arrived(self) -> bool:
        return math.dist(self._target, self.voxels.point) < _ARRIVAL_DISTANCE

    @property
    def _target(self) -> Vector:
        return self._path.end if self._path else self.voxels.point

    def is_looking_ahead(self, now: float) -> bool:
        """Return whether the camera faces the direction of flight, as it does near thin objects."""
        return now < self._caution_s

    def steer(
        self,
        now: float,
        frame: SensorFrame,
        select_target: SelectTarget,
        select_turn: SelectTurn | None = None,
    ) -> tuple[Vector | None, float]:
        """Return the next waypoint, or None to keep the last one, and the next yaw."""
        self.voxels.add_frame(frame)
        (height, width), (fx, fy, _, _) = frame.depth.shape, frame.intrinsics
        self._view_range = _VIEW_RANGE_SHARE * min(frame.range_m / self.grid.voxel_m, MAX_RANGE)
        self._view_sine = 0.9 * math.sin(math.atan(height / 2 / fy))
        view_rad = 2 * math.atan(width / 2 / fx)
        self._turned_rad += view_rad
        waypoint = stop = None
        is_cautious = now < self._caution_s
        if self.is_changing_floor and self.passages.apply_passages(now, is_cautious=is_cautious):
            self._path, stop = None, self.voxels.point
        if self._path and now < self._plan_s and not self.has_arrived:
            waypoint = self._path.find_waypoint(self.voxels)
        waypoint = waypoint or self._plan_path(now, select_target) or stop
        yaw_rad = math.atan2(frame.rotation[1, 2], frame.rotation[0, 2])
        if self.voxels.has_seen_thin_object:
            self._caution_s = now + _CAUTION_S
        turn_rad = (select_turn and select_turn(yaw_rad, view_rad)) or _YAW_STEP_SHARE * view_rad
        if (heading_rad := self.passages.heading_rad) is not None:
            turn_rad = math.remainder(heading_rad - yaw_rad, math.tau)
            turn_rad += math.copysign(_SWING_SHARE * view_rad, turn_rad)
        if waypoint and self.is_looking_ahead(now):
            waypoint, turn_rad = self._look_ahead(waypoint, yaw_rad, view_rad)
        return waypoint and self.voxels.convert_to_metres(waypoint), yaw_rad + turn_rad

    def _look_ahead(
        self, waypoint: Vector, yaw_rad: float, view_rad: float
    ) -> tuple[Vector, float]:
        """Return the waypoint, or the position while it is out of view, and the turn toward it."""
        point = self.voxels.point
        dx, dy = waypoint[0] - point[0], waypoint[1] - point[1]
        if math.hypot(dx, dy) < 0.5:
            return waypoint, _YAW_STEP_SHARE * view_rad
        turn_rad = math.remainder(math.atan2(dy, dx) - yaw_rad, math.tau)
        if abs(turn_rad) > _AHEAD_SHARE * view_rad:
            return point, turn_rad
        return waypoint, turn_rad + math.copysign(_GLANCE_SHARE * view_rad, turn_rad)

    def start_mapping(self) -> None:
        """Count the frames from now on as coverage, and none of the earlier ones."""
        self.is_mapping = True
        self.voxels.forget_distant_voxels()

    def stop_mapping(self) -> None:
        self.is_mapping = False

    def forget_reopened_sectors(self) -> None:
        """Make the reopened sectors unknown again, if they are near enough to be in the map."""
        distances = self._table.measure_distances(self.sector, self._table.reopened_sectors)
        if (distances < _WINDOW_SECTORS).any():
            self.voxels.forget_distant_voxels()

    def plan_as_transit(self) -> None:
        """Make the plan that is being made expire as soon as that of a transit."""
        self._is_in_transit = True

    def discard_cost_field(self) -> None:
        """Make room for another, since two do not fit in the working memory."""
        self._field = None

    def select_transit_target(self, now: float, tree: Records, goal: int) -> int:
        """Return the node that leads toward the zone `goal`."""
        voxels, self._is_in_transit = self.voxels, True
        if (node := self._select_cell_target(now, tree, goal)) >= 0:
            return node
        if (node := self._select_passage_target(now, tree, goal)) >= 0:
            return node
        field, sector = self._field, self.sector
        is_current = now < self._field_s + _FIELD_INTERVAL_S and not self.is_goal_enclosed
        if field is None or field.source != goal or not is_current or self.zone >= len(field.costs):
            del field
            self.discard_cost_field()
            field = CostField(self.grid, self._table.flags, goal, self._salt, self._charge)
            self._field, self._field_s = field, now
        else:
            field.refresh_around(sector)
        self._charge(targets.TRANSIT_NODE_OPERATIONS * len(tree))
        return targets.select_transit_target(
            voxels.window,
            voxels.labels,
            voxels.visit_counts,
            tree,
            self.grid,
            self._table.flags,
            field.costs,
            self._target,
            _OPENING_SEARCH_WEIGHTS if self.is_changing_floor else _TRANSIT_WEIGHTS,
        )

    def _select_cell_target(self, now: float, tree: Records, goal: int) -> int:
        """Return a node on a way that a scout has seen, or -1."""
        if self.router is None or goal >= self.grid.sector_count:
            return -1
        if (node := self.router.select_sector_node(now, tree, self.grid, goal)) >= 0:
            self.discard_cost_field()
        return node

    def _select_passage_target(self, now: float, tree: Records, goal: int) -> int:
        """Return a node on the way through passages, or -1. Their routes know no walls."""
        grid = self.grid
        if max(goal, self.zone) >= grid.sector_count or self.router or has_rooms(self._table.flags):
            return -1
        center = grid.get_center(goal)
        if not self.passages.list_slabs(center[2]):
            return -1
        self.is_changing_floor = True
        if now >= self._caution_s:
            self.passages.add_seen_passages(now)
        if (node := self.passages.select_target(now, tree, center)) >= 0:
            self.discard_cost_field()
        return node

    def select_viewpoint(
        self, tree: Records, values: Floats, outdoor_value: float, flags: Flags | None = None
    ) -> tuple[int, float]:
        """Return the best viewpoint, and the m3 that it shows per metre, weighted by `values`."""
        indices = np.arange(_RAY_COUNT)
        sines = self._view_sine * (2 * (indices + 0.5) / _RAY_COUNT - 1)
        azimuths = indices * _GOLDEN_ANGLE_RAD + self._random.random()
        cosines = np.sqrt(1 - sines**2)
        rays = np.column_stack([cosines * np.cos(azimuths), cosines * np.sin(azimuths), sines])
        node, utility, operation_count = targets.select_viewpoint(
            self.voxels.window,
            self.voxels.labels,
            self.voxels.visit_counts,
            tree,
            self.grid,
            self._table.flags if flags is None else flags,
            values,
            rays,
            self._view_range,
            self._target,
            self._random.random(),
            _VIEW_WEIGHTS._replace(outdoor=outdoor_value),
        )
        self._charge(operation_count)
        return node, utility * 4 * math.pi * self._view_sine / _RAY_COUNT * self.grid.voxel_m**2

    def _record_cells(self, tree: Records) -> None:
        table = self._table
        if self.is_mapping and table.cells is None and table.may_have_cells and table.needs_cells:
            table.start_cells()
        if table.cells and self._turned_rad > 0.99 * math.tau:
            self.router = self.router or CellRouter(table.cells, table.cells.entrance, self._charge)
            self.router.record_tree(self.voxels, tree, is_mapping=self.is_mapping)

    def _plan_path(self, now: float, select_target: SelectTarget) -> Vector | None:
        voxels, grid, flags = self.voxels, self.grid, self._table.flags
        tree = build_tree(voxels.window, voxels.point, grid.extent)
        is_enclosed = len(tree) < _MIN_TREE_SIZE and now > self._unenclosed_s + _ENCLOSED_TIMEOUT_S
        if is_enclosed and (self.has_clear_start or self._turned_rad > math.tau):
            voxels.assume_free_surroundings(keeps_occupied=not self.has_clear_start)
            if not self.has_clear_start:
                self.has_clear_start, self._unenclosed_s = True, now
            tree = build_tree(voxels.window, voxels.point, grid.extent)
        if len(tree) < _MIN_TREE_SIZE:
            return None
        self.has_clear_start, self._unenclosed_s = True, now
        seen_octants = flags.astype(np.uint8)
        self._charge(len(flags) + NODE_OPERATIONS * len(tree))
        if self._turned_rad > 0.99 * math.tau:
            self._outdoors.label_blocks(voxels, tree, self._table)
            self._charge(
                summarize_sectors(
                    voxels.window, voxels.labels, voxels.point, grid, flags, self.is_mapping
                )
            )
            if self.is_mapping:
                radius = _SWATH_SHARE * self._view_range
                self._table.swaths.mark_around(voxels.window, voxels.point, radius)
                self._charge(MARK_OPERATIONS)
        self._record_cells(tree)
        self.has_seen_more = not np.array_equal(seen_octants, flags.astype(np.uint8))
        del seen_octants
        self._is_in_transit = self.is_changing_floor = False
        self.passages.heading_rad = self.passages.line = None
        points = trace_branch(tree, select_target(now, tree))
        line = self.passages.line
        self._path = Path(points if line is None else line, self._charge)
        self._plan_s = now + (_TRANSIT_PLAN_INTERVAL_S if self._is_in_transit else _PLAN_INTERVAL_S)
        return self._path.find_waypoint(voxels)
