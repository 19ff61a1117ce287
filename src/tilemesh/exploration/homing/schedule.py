"""When a drone leaves for home. The scouts go first, and the relays follow from the far end."""

import itertools
import math
from collections.abc import Iterable
from typing import Final

import numpy as np

from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import has_rooms
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_HOME_DISTANCE_M: Final = 2.5
"""From the entrance. The rest of 3 m is left for the error of the pose."""
_FARTHER_MARGIN_M: Final = 1.5
"""Exceeds the error of a reported position, so that no two relays wait for each other."""
_QUIET_S: Final = 8.0
"""A relay waits this long after the order, and after it has last heard a farther drone."""
_WAIT_FACTOR: Final = 2.0
_WAIT_MARGIN_S: Final = 30.0
_RETURN_FACTORS: Final = (1.4, 2.5)
"""Multiply the estimated flight home: on open floors, and among rooms."""
_RETURN_MARGIN_M: Final = 25.0
_DELIVERY_S: Final = 20.0
"""For a scout's last evidence, before its relays leave or its shards close."""
_FINALITY_S: Final = 5.0
"""After the closing time, for the tablets to hear that the logs are final."""
_MAX_EARLY_FRACTION: Final = 0.25
"""Of the radio time. No drone leaves more than this before the closing time."""


def is_home(plan: MissionPlan, position: Vector) -> bool:
    return math.dist(position, plan.entrance) < _HOME_DISTANCE_M


def estimate_return_s(plan: MissionPlan, position: Vector, table: SectorTable) -> float:
    """Return the time that nearly every flight home from `position` stays within."""
    flight_s = float(estimate_flight_s(plan, position, plan.entrance))
    factor = _RETURN_FACTORS[table.cells is not None or has_rooms(table.flags)]
    return factor * flight_s + _RETURN_MARGIN_M / plan.navigation.speed_m_s


def compute_departure_time(
    plan: MissionPlan, closing_at: float, position: Vector, return_s: float, *, is_relay: bool
) -> float:
    """Return when a drone leaves `position` at the end of its sortie; infinite without one.

    The relays on the tablets' floors stay until the logs are final, since they connect the
    entrances. With a `return_s` of 0, a drone works for as long as its evidence can be saved.
    """
    if plan.radio_time_s is None:
        return math.inf
    earliest_at = closing_at - _MAX_EARLY_FRACTION * plan.radio_time_s
    departure_at = max(min(plan.radio_end_s - return_s, closing_at), earliest_at)
    if not is_relay:
        return departure_at - min(_DELIVERY_S, (plan.radio_end_s - closing_at) / 3)
    floors = [plan.get_floor(z) for _, _, z in (plan.entrance, *plan.tablet_positions)]
    is_on_tablet_floor = min(floors) <= plan.get_floor(position[2]) <= max(floors)
    return closing_at + _FINALITY_S if is_on_tablet_floor else departure_at


class RelayDeparture:
    """Holds a recalled relay until the drones beyond it have passed, or should have long ago."""

    def __init__(self, plan: MissionPlan, now: float, position: Vector) -> None:
        self._plan, self._needed_at = plan, now
        low = np.array(plan.grid.origin)
        high = low + np.multiply(plan.grid.shape, plan.grid.tile_size_m)
        corners = np.array(list(itertools.product(*zip(low, high, strict=True))))
        self._return_s = float(estimate_flight_s(plan, position, plan.entrance))
        longest_s = float(estimate_flight_s(plan, plan.entrance, corners).max())
        self._timeout_at = now + _WAIT_FACTOR * (longest_s - self._return_s) + _WAIT_MARGIN_S
        self._has_left = False

    def check_due(self, now: float, heard_positions: Iterable[Vector]) -> bool:
        """`heard_positions` are those of the relays in range, and of the attached scouts."""
        plan = self._plan
        limit_s = self._return_s + _FARTHER_MARGIN_M / plan.navigation.speed_m_s
        if any(estimate_flight_s(plan, plan.entrance, p) > limit_s for p in heard_positions):
            self._needed_at = now
        self._has_left |= now >= min(self._needed_at + _QUIET_S, self._timeout_at)
        return self._has_left
