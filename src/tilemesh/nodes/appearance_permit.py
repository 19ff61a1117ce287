"""Keeps bulk appearance off the air while the map's geometry is still growing.

Only the tablet sees all of the map, and a write on one floor loads the relays of the others. So the
tablet sends a permit to every relay, which broadcasts it. It is advisory, and expires.
"""

from typing import Final

import numpy as np

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.wire import encode_message

PERMIT_LIFETIME_S: Final = 20.0
_INTERVAL_S: Final = 6.0
_MAX_CHANGE_SHARE: Final = 0.012
"""Per interval, of the area on the largest floor."""
_MIN_FLOOR_SHARE: Final = 0.25
_SMALL_FLOOR_QUIET_S: Final = 30.0
"""While one floor has less than that share of the area, scouts may still be on their way to it."""


_MIN_LOST_AREA_M2: Final = 3.0
_COLLAPSE_QUIET_S: Final = 18.0
"""When a tile loses that much surface, more corrections of the map will follow."""


class AppearancePermit(Message, frozen=True, tag=50):
    is_broadcast: bool = False


def broadcast_permit(mesh: Mesh, now: float) -> None:
    mesh.broadcast(now, encode_message(AppearancePermit(is_broadcast=True)))


class PermitIssuer:
    """Follows the mapped area of each floor on the tablet."""

    def __init__(self, plan: MissionPlan, mesh: Mesh, now: float) -> None:
        self._mesh, self._replica_ids = mesh, plan.replica_ids
        heights_m = plan.grid.compute_tile_centers()[:, 2].tolist()
        floors = np.searchsorted(plan.floor_levels_m[1:], heights_m)
        self._tile_floors = np.unique(floors, return_inverse=True)[1]
        self._tile_areas_m2 = np.zeros(plan.grid.tile_count)
        self._floor_areas_m2 = np.bincount(self._tile_floors, self._tile_areas_m2)
        self._changed_s = self._checked_s = now
        self._has_lost_surface = False

    def record_area(self, tile: int, area_m2: float) -> None:
        self._has_lost_surface |= self._tile_areas_m2[tile] - area_m2 >= _MIN_LOST_AREA_M2
        self._tile_areas_m2[tile] = area_m2

    def poll(self, now: float) -> None:
        if now < self._checked_s + _INTERVAL_S:
            return
        areas_m2 = np.bincount(self._tile_floors, self._tile_areas_m2)
        if np.abs(areas_m2 - self._floor_areas_m2).max() >= _MAX_CHANGE_SHARE * areas_m2.max():
            self._changed_s = max(self._changed_s, now)
        if self._has_lost_surface:
            self._changed_s, self._has_lost_surface = now + _COLLAPSE_QUIET_S, False
        self._floor_areas_m2, self._checked_s = areas_m2, now
        has_small_floor = areas_m2.min() < _MIN_FLOOR_SHARE * areas_m2.max()
        if now > self._changed_s + _SMALL_FLOOR_QUIET_S * has_small_floor:
            broadcast_permit(self._mesh, now)
            payload = encode_message(AppearancePermit())
            relay_ids = {relay.node_id for relay in self._mesh.list_relays()}
            for node_id in sorted(relay_ids.union(self._replica_ids)):
                if self._mesh.may_reach(node_id):
                    self._mesh.send(now, node_id, payload, TrafficClass.FEED, key="permit")
