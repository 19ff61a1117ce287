"""Steers one drone along the edges of the cell map, and around those that it cannot fly."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Mask
from tilemesh.exploration.frontiers import routes
from tilemesh.exploration.frontiers.cell_map import CellMap
from tilemesh.exploration.frontiers.cells import TOUCHED, get_cell
from tilemesh.exploration.frontiers.cover import find_sky_levels
from tilemesh.exploration.frontiers.probes import probe_openings
from tilemesh.exploration.frontiers.recording import NODE_OPERATIONS, link_nodes, record_blocks
from tilemesh.exploration.sectors import SectorGrid
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.model.kernel import ChargeOperations, Records

_STALL_DISTANCE: Final = 4.0
_NEAR_NODE_COST: Final = 6.0
_STALL_TIMEOUTS_S: Final = (5.0, 10.0)
"""While the way ends at a near node, and while it leads on."""
_MAX_PLAN_INTERVAL_S: Final = 3.0
"""A longer time between two plans was spent on another task."""
_MAX_BLOCKED_COUNT: Final = 64
_ARRIVAL_COST: Final = 6
_COLUMN_OPERATIONS: Final = 8


class CellRouter:
    def __init__(self, cells: CellMap, own_cell: int, charge: ChargeOperations) -> None:
        self.cells, self.own_cell, self._charge = cells, own_cell, charge
        self.costs = np.empty(len(cells.flags), np.uint16)
        """By cell: from the drone after `fill_costs`, and to the goal after `select_node`."""
        self.linked_nodes: Mask = np.zeros(0, np.bool_)
        """The nodes of the latest tree that stand for their cells."""
        self._point = self._stall_point = (0.0, 0.0, 0.0)
        self._moved_at = self._steered_at = -math.inf

    def record_tree(self, voxels: VoxelMap, tree: Records, *, is_mapping: bool) -> None:
        """Call this before each plan. Only a drone that `is_mapping` adds to the map."""
        cells, self._point = self.cells, voxels.point
        self.linked_nodes = link_nodes(cells.flags, cells.shape, tree, is_mapping)
        self._charge(NODE_OPERATIONS * len(tree))
        if is_mapping and not cells.has_own_records:  # The drone may have passed unrecorded doors.
            cells.has_own_records = True
            for node in np.flatnonzero(self.linked_nodes).tolist():
                cells.flags[self.get_node_cell(tree, node)] |= TOUCHED
        if is_mapping:
            self._charge(record_blocks(cells.flags, cells.shape, voxels.window, voxels.point))
            arguments = voxels.window, tree, self.linked_nodes, sum(voxels.point)
            self._charge(probe_openings(cells.flags, cells.shape, *arguments))
        self.own_cell = self.get_node_cell(tree, int(self.linked_nodes.argmax()))

    def get_node_cell(self, tree: Records, node: int) -> int:
        return get_cell(self.cells.shape, *tree[["x", "y", "z"]][node].item())

    def fill_costs(self) -> None:
        self._fill_costs(self.own_cell, -1)

    def select_node(self, now: float, tree: Records, goal: int) -> int:
        """Return the node that leads toward the cell `goal`."""
        cells = self.cells
        self._fill_costs(goal, self.own_cell)
        node = routes.select_route_node(cells.shape, self.costs, tree, self.linked_nodes)
        has_moved = math.dist(self._point, self._stall_point) > _STALL_DISTANCE
        if has_moved or now > self._steered_at + _MAX_PLAN_INTERVAL_S:
            self.record_progress(now)
        elif now > self._moved_at + _STALL_TIMEOUTS_S[int(tree["cost"][node] > _NEAR_NODE_COST)]:
            self.record_progress(now)
            cell = self.get_node_cell(tree, node)
            blocked = routes.list_next_cells(cells.flags, cells.shape, self.costs, cell) or [cell]
            cells.blocked_cells = np.append(cells.blocked_cells, blocked)[-_MAX_BLOCKED_COUNT:]
        self._steered_at = now
        return node

    def select_sector_node(self, now: float, tree: Records, grid: SectorGrid, sector: int) -> int:
        """Return the node that leads indoors to the middle of `sector`, or -1 if none is known."""
        cells = self.cells
        self.fill_costs()
        sky_levels = find_sky_levels(cells.flags, cells.shape, cells.entrance)
        self._charge(_COLUMN_OPERATIONS * len(cells.flags))
        layer = grid.get_layer(sector)
        heights = int(grid.layer_edges[layer]), int(grid.layer_edges[layer + 1])
        center = grid.get_center(sector)
        goal = routes.find_nearest_cell(
            cells.shape, self.costs, sky_levels, center, grid.side // 2, heights
        )
        if goal < 0 or self.costs[goal] <= _ARRIVAL_COST:
            return -1
        return self.select_node(now, tree, goal)

    def record_progress(self, now: float) -> None:
        self._stall_point, self._moved_at = self._point, now

    def _fill_costs(self, source: int, target: int) -> None:
        flags, shape, blocked = self.cells.flags, self.cells.shape, self.cells.blocked_cells
        self._charge(routes.fill_costs(flags, shape, blocked, source, target, self.costs))
