"""Finds what the tablet's map lacks once it has stopped growing, and what has changed.

Scouts announce what they have seen before it is saved. If one is then destroyed, or sheds samples,
the swarm believes in coverage that the map does not have. Only the tablet can tell. Likewise, a
scout that passes a fallen slab sees only a part of the damage, in sectors that count as explored.
"""

from collections import deque
from collections.abc import Callable
from typing import Final

import numpy as np
from scipy import ndimage

from tilemesh.exploration.arrays import Mask
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.model.kernel import Bytes
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_CHECK_INTERVAL_S: Final = 5.0
_QUIET_CHECK_COUNT: Final = 4
_QUIET_GROWTH: Final = 1.004
_ROUND_FLIGHT_M: Final = 60.0
_MAX_ROUND_COUNT: Final = 2
"""Per tile, since some frontiers cannot be resolved."""
_MIN_FRONTIER_CELLS: Final = 6
_MIN_BAY_CELLS: Final = 2
_MAX_GAP_SHARE: Final = 0.3
"""With more, an outage may be the cause, so the gaps of shards without contact wait."""
_MIN_REMOVED_CELLS: Final = 12
"""With fewer occupied cells that have become free, a tile is only being refined."""
_CHANGE_INTERVAL_S: Final = 60.0


class MapGaps:
    def __init__(self, plan: MissionPlan) -> None:
        self._grid, self._round_s = plan.grid, _ROUND_FLIGHT_M / plan.navigation.speed_m_s
        (width, depth, height), (x, y, z) = plan.grid.shape, TILE_CELLS
        self._cells = np.zeros((width, x, depth, y, height, z), np.uint8)
        self._round_counts = np.zeros(plan.grid.shape, np.uint8)
        self._epochs = np.zeros(plan.grid.shape, np.uint16)
        self._removed_counts = np.zeros(plan.grid.shape, np.int32)
        self._is_disputed = np.zeros(plan.grid.shape, np.bool_)
        """Known cells have become unknown after a recovery; see `model.field.restored_views`."""
        self._change_due_s = np.zeros(plan.grid.shape)
        """Per tile, from when a change can cause another survey."""
        self._change_check_s = 0.0
        self._known_counts = deque([0], _QUIET_CHECK_COUNT)
        self._check_s = float(estimate_flight_s(plan, plan.entrance, plan_first_goals(plan)).max())
        self._check_s += plan.sortie.start_s

    def record_cells(self, tile: int, cells: Bytes) -> None:
        x, y, z = self._grid.get_tile_index(tile)
        known = self._cells[x, :, y, :, z, :]
        self._removed_counts[x, y, z] += np.sum((known == CELL_OCCUPIED) & (cells == CELL_FREE))
        self._removed_counts[x, y, z] -= np.sum((known == CELL_FREE) & (cells == CELL_OCCUPIED))
        if self._epochs[x, y, z]:
            self._is_disputed[x, y, z] |= np.any((known != CELL_UNKNOWN) & (cells == CELL_UNKNOWN))
        known[:] = cells

    def record_epoch(self, tile: int, epoch: int) -> None:
        """A recovery may have lost what earlier rounds saved, so the tile gets its rounds again."""
        index = self._grid.get_tile_index(tile)
        if epoch > self._epochs[index]:
            self._epochs[index], self._round_counts[index] = epoch, 0

    def pop_due_tiles(
        self, now: float, has_contact: Callable[[int], bool] = lambda _: True
    ) -> list[int]:
        """Return the tiles to explore again now. `has_contact(tile)`: its shard answers."""
        return self._pop_changed_tiles(now) + self._pop_gap_tiles(now, has_contact)

    def has_changed(self, now: float, tile: int) -> bool:
        """Return whether `tile` has recently been due for a change, and not only for a gap."""
        return bool(now < self._change_due_s[self._grid.get_tile_index(tile)])

    def _pop_changed_tiles(self, now: float) -> list[int]:
        """Return disputed tiles, those around a removed surface, and those below that."""
        if now < self._change_check_s:
            return []
        self._change_check_s = now + _CHECK_INTERVAL_S
        is_changed = self._removed_counts >= _MIN_REMOVED_CELLS
        self._removed_counts[is_changed | (self._removed_counts < 0)] = 0
        is_due = ndimage.binary_dilation(is_changed, np.ones((3, 3, 1)))
        is_due[..., :-1] |= is_due[..., 1:]
        is_due = (is_due | self._is_disputed) & (now >= self._change_due_s)
        self._is_disputed &= ~is_due
        self._change_due_s[is_due] = now + _CHANGE_INTERVAL_S
        return list(map(int, np.flatnonzero(is_due.T)))

    def _pop_gap_tiles(self, now: float, has_contact: Callable[[int], bool]) -> list[int]:
        if now < self._check_s:
            return []
        self._check_s = now + _CHECK_INTERVAL_S
        self._known_counts.append(int(np.count_nonzero(self._cells)))
        if self._known_counts[-1] >= _QUIET_GROWTH * self._known_counts[0]:
            return []
        self._check_s, self._known_counts = now + self._round_s, deque([0], _QUIET_CHECK_COUNT)
        is_gap, is_bay = self._find_gaps()
        may_be_outage = is_gap.mean() > _MAX_GAP_SHARE
        is_gap = (is_gap | is_bay) & (self._round_counts < _MAX_ROUND_COUNT)
        if may_be_outage:
            for tile in np.flatnonzero(is_gap.T).tolist():
                is_gap[self._grid.get_tile_index(tile)] = has_contact(tile)
        self._round_counts += is_gap
        return list(map(int, np.flatnonzero(is_gap.T)))

    def _find_gaps(self) -> Mask:
        """Return two masks of tiles: the gaps with the unknown tiles behind them, and the bays.

        At a gap, free space opens widely into unknown space. A bay is a mostly unknown tile of the
        building with a narrow opening, as behind a parked car.
        """
        tiled, tile_axes = self._cells, (1, 3, 5)
        cells = tiled.reshape(np.multiply(self._grid.shape, TILE_CELLS))
        is_open = (cells == CELL_UNKNOWN) & ~ndimage.binary_dilation(cells == CELL_OCCUPIED)
        has_surface = (tiled == CELL_OCCUPIED).any(axis=tile_axes, keepdims=True)
        is_free = ((tiled == CELL_FREE) & has_surface).reshape(cells.shape)
        frontier = is_open & ndimage.binary_dilation(is_free)
        frontier_counts = frontier.reshape(tiled.shape).sum(axis=tile_axes)
        is_gap = frontier_counts >= _MIN_FRONTIER_CELLS
        is_unknown = (tiled == CELL_UNKNOWN).mean(axis=tile_axes) > 0.5
        is_bay = is_unknown & has_surface.squeeze(tile_axes) & (frontier_counts >= _MIN_BAY_CELLS)
        return np.stack(
            [ndimage.binary_dilation(is_gap, np.ones((3, 3, 1)), 2, is_unknown), is_bay]
        )
