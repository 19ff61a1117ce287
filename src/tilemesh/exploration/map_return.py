"""Decides when a scout with an unverified pose flies to the map, and where to.

The first sortie's entrance is mapped, so its scouts retrace their flight. A later sortie's entrance
may not be, so its scouts visit the plan's `match_positions` in turn.
"""

import math
from typing import Final

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_DELAY_S: Final = 8.0
"""A scout in mapped space finds its match sooner."""
_TOUR_DELAY_S: Final = 20.0
"""A tour begins in mapped space, and a flight back costs all of it."""
_RETRY_DELAY_S: Final = 30.0
"""Without a match at the last goal, the scout explores for this long, to see other surface. That
doubles each time."""
_ARRIVAL_DISTANCE_M: Final = 2.0
_DETOUR_FACTOR: Final = 2.0


class MapReturn:
    def __init__(self, plan: MissionPlan) -> None:
        self._plan, self._positions = plan, plan.sortie.match_positions
        self._start_s, self._retry_delay_s = math.inf, _RETRY_DELAY_S
        self._goal_index, self._goal_timeout_s = 0, math.inf
        self.has_failed = False
        """The scout has reached its last goal without a match, so it may land."""

    @property
    def is_unverified(self) -> bool:
        return self._start_s < math.inf

    @property
    def goal(self) -> Vector | None:
        """None stands for the way back to the entrance."""
        return self._positions[self._goal_index] if self._positions else None

    def record_pose(
        self, now: float, position: Vector, *, is_verified: bool, is_at_entrance: bool
    ) -> None:
        if is_verified:  # From now on, its own way is mapped.
            self._start_s, self._retry_delay_s, self.has_failed = math.inf, _RETRY_DELAY_S, False
            self._positions = ()
        elif not self.is_unverified:
            is_on_tour = bool(self._positions and self._plan.sortie.briefing.tours)
            self._start_s = now + (_TOUR_DELAY_S if is_on_tour else _DELAY_S)
        elif self.is_active(now) and self._advance_goal(now, position, is_at_entrance):
            self._start_s, self.has_failed = now + self._retry_delay_s, True
            self._retry_delay_s *= 2

    def is_active(self, now: float) -> bool:
        return now >= self._start_s

    def _advance_goal(self, now: float, position: Vector, is_at_entrance: bool) -> bool:
        """Return whether the last goal has been reached, or given up."""
        if (goal := self.goal) is None:
            return is_at_entrance
        if self._goal_timeout_s == math.inf:
            flight_s = float(estimate_flight_s(self._plan, position, goal))
            self._goal_timeout_s = now + _DELAY_S + _DETOUR_FACTOR * flight_s
        if now < self._goal_timeout_s and math.dist(position, goal) > _ARRIVAL_DISTANCE_M:
            return False
        self._goal_index = (self._goal_index + 1) % len(self._positions)
        self._goal_timeout_s = math.inf
        return self._goal_index == 0
