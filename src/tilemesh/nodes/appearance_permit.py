"""Keeps bulk appearance off the air while the map's geometry is still growing.

Only a tablet sees all of the map, and a write on one floor loads the relays of the others. So its
announcement carries a permit, which is advisory.
"""

import math
from typing import Final

import numpy as np

from tilemesh.nodes.feed_messages import read_announcement
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.mission import MissionPlan

_PERMIT_LIFETIME_S: Final = 20.0
_INTERVAL_S: Final = 6.0
_MAX_CHANGE_FRACTION: Final = 0.012
"""Per interval, of the area on the largest floor."""
_MIN_FLOOR_FRACTION: Final = 0.25
_SMALL_FLOOR_QUIET_S: Final = 30.0
"""While one floor has less than that fraction of the area, scouts may be on their way to it."""
_MIN_LOST_AREA_M2: Final = 3.0
_COLLAPSE_QUIET_S: Final = 18.0
"""When a tile loses that much surface, more corrections of the map will follow."""
_RETURN_QUIET_S: Final = 12.0
"""The first views of a shard that has returned from an outage arrive within this time."""


def has_permit(context: NodeContext) -> bool:
    """Return whether a tablet has found that the map has stopped growing.

    A saturated channel also stops its growth, and has no air time for a permit.
    """
    if context.mesh.get_saturation():
        return False
    announcements = (read_announcement(context.mesh, n) for n in context.plan.tablet_ids)
    return any(announcement and announcement.credit.has_permit for announcement in announcements)


class PermitIssuer:
    """Follows the mapped area of each floor on the tablet."""

    def __init__(self, plan: MissionPlan, now: float) -> None:
        heights_m = plan.grid.compute_tile_centers()[:, 2].tolist()
        floors = np.searchsorted(plan.floor_levels_m[1:], heights_m)
        self._tile_floors = np.unique(floors, return_inverse=True)[1]
        self._tile_areas_m2 = np.zeros(plan.grid.tile_count)
        self._floor_areas_m2 = np.bincount(self._tile_floors, self._tile_areas_m2)
        self._changed_at = self._checked_at = now
        self._issued_at = -math.inf
        self._has_lost_surface = False

    def record_area(self, tile: int, area_m2: float) -> None:
        self._has_lost_surface |= self._tile_areas_m2[tile] - area_m2 >= _MIN_LOST_AREA_M2
        self._tile_areas_m2[tile] = area_m2

    def postpone_permit(self, now: float) -> None:
        self._changed_at = max(self._changed_at, now)

    def revoke_permit(self, now: float) -> None:
        """New geometry is known to be on its way, although the map has not grown yet."""
        if now - self._issued_at <= _PERMIT_LIFETIME_S:
            self._issued_at = -math.inf
            self.postpone_permit(now + _RETURN_QUIET_S)

    def check_permit(self, now: float) -> bool:
        if now >= self._checked_at + _INTERVAL_S:
            self._measure_growth(now)
        return now - self._issued_at <= _PERMIT_LIFETIME_S

    def _measure_growth(self, now: float) -> None:
        areas_m2 = np.bincount(self._tile_floors, self._tile_areas_m2)
        if np.abs(areas_m2 - self._floor_areas_m2).max() >= _MAX_CHANGE_FRACTION * areas_m2.max():
            self._changed_at = max(self._changed_at, now)
        if self._has_lost_surface:
            self._changed_at, self._has_lost_surface = now + _COLLAPSE_QUIET_S, False
        self._floor_areas_m2, self._checked_at = areas_m2, now
        has_small_floor = areas_m2.min() < _MIN_FLOOR_FRACTION * areas_m2.max()
        if now > self._changed_at + _SMALL_FLOOR_QUIET_S * has_small_floor:
            self._issued_at = now
