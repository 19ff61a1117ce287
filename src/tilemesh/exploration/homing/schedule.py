"""When a drone leaves for home. The scouts go first, and the relays follow from the far end."""

import itertools
import math
from collections.abc import Iterable
from typing import Final

import numpy as np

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


def is_home(plan: MissionPlan, position: Vector) -> bool:
    return math.dist(position, plan.entrance) < _HOME_DISTANCE_M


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
