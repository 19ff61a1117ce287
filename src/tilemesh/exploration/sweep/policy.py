"""A scout's policy while large areas near it are unswept.

It takes the views that show much, and otherwise flies to the best gap between the swaths, also on
the next floor. So the area of a lost scout goes to whichever neighbour finishes first.
"""

import math
from typing import Final

from tilemesh.exploration import goals
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.sector_table import CLAIM_LIFETIME_S, SectorTable
from tilemesh.exploration.sectors import get_sector
from tilemesh.exploration.sweep import gaps
from tilemesh.model.kernel import ChargeOperations, Floats, Records
from tilemesh.protocol.mission import MissionPlan

_WEIGHTS: Final = gaps.GapWeights()
_CLAIM_FLIGHT_M: Final = 8.0
"""A claim counts for this flight from its last broadcast, or from its scout's planned arrival."""
_FOREIGN_VALUE: Final = 0.25
_OTHER_LAYER_VALUE: Final = 0.15
_MIN_GAP_AREA: Final = 1.5
_MIN_FIRST_AREA: Final = 3.0
"""In sectors. With less around its first goal, others have taken over a scout's area."""
_VIEW_FACTORS: Final = (2.2, 1.3)
"""A view must be this much better than the gap to end a flight there, and to follow a view."""
_NEAR_GOAL_M: Final = 7.0
_GAP_TIMEOUT_M: Final = 50.0
"""After this flight with gaps in one spot, a scout leaves them to the survey."""
_SAME_SPOT_SECTORS: Final = 1.5


class Sweep:
    def __init__(
        self, node_id: int, plan: MissionPlan, table: SectorTable, charge: ChargeOperations
    ) -> None:
        self._node_id, self._table, self._charge = node_id, table, charge
        self._speed_m_s = plan.navigation.speed_m_s
        self.gap = -1
        """The sector of the latest gap, or -1."""
        self._spot, self._spot_at, self._is_viewing = 0, -math.inf, True

    def is_first_goal_due(self, pilot: Pilot, now: float, goal: int) -> bool:
        """Return whether the scout's first `goal` is still ahead, and unswept."""
        table, grid = self._table, self._table.grid
        distance_m = math.dist(pilot.voxels.point[:2], grid.get_center(goal)[:2]) * grid.voxel_m
        values = self._compute_values(now, goal)
        area = gaps.measure_gap(grid, table.flags, table.swaths.quadrants, values, goal)
        return distance_m > _NEAR_GOAL_M and area >= _MIN_FIRST_AREA

    def select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        """Return the node to fly to, or -1 if no large area is left nearby."""
        table, grid, sector = self._table, self._table.grid, pilot.sector
        values, previous = self._compute_values(now, sector), self.gap
        self.gap, rate, count = gaps.select_gap(
            grid,
            table.flags,
            table.swaths.quadrants,
            values,
            sector,
            previous,
            _MIN_GAP_AREA,
            _WEIGHTS,
        )
        self._charge(gaps.SECTOR_OPERATIONS * count)
        if self.gap < 0:
            return -1
        if previous < 0 or math.dist(*map(grid.get_center, (self.gap, self._spot))) > (
            _SAME_SPOT_SECTORS * grid.side
        ):
            self._spot, self._spot_at = self.gap, now
        values *= _OTHER_LAYER_VALUE
        values.reshape(grid.shape[2], -1)[grid.get_layer(sector)] /= _OTHER_LAYER_VALUE
        flags = table.swaths.hide_foreign_swaths(table.flags)
        node, utility_m2 = pilot.select_viewpoint(tree, values, 0.0, flags)
        del values, flags
        gap_utility_m2 = rate * grid.side * grid.voxel_m
        self._is_viewing = utility_m2 >= _VIEW_FACTORS[self._is_viewing] * gap_utility_m2
        if self._is_viewing:
            x, y, z = tree[["x", "y", "z"]][node].tolist()
            table.claim_sector(now, self._node_id, get_sector(grid, x, y, z))
        else:
            table.claim_sector(now, self._node_id, self.gap)
            node = pilot.select_transit_target(now, tree, self.gap)
        is_late = (now - self._spot_at) * self._speed_m_s > _GAP_TIMEOUT_M
        if is_late or (not self._is_viewing and (pilot.is_goal_enclosed or sector == self.gap)):
            table.swaths.skip_sector(self.gap)
        return node

    def _compute_values(self, now: float, own_sector: int) -> Floats:
        table = self._table
        age_s = min(_CLAIM_FLIGHT_M / self._speed_m_s, CLAIM_LIFETIME_S)
        is_live = table.claim_expiry_s > now + CLAIM_LIFETIME_S - age_s
        is_live[self._node_id] = False
        claims = table.claimed_sectors[is_live]
        self._charge(goals.CLAIM_OPERATIONS * len(claims) + 4 * len(table.flags))
        return goals.compute_values(table.grid, claims, own_sector, _FOREIGN_VALUE)
