"""A tablet's watch over a later sortie: which tiles are yet to be seen, and when to send scouts.

A tour misses tiles if its scout is lost, or if a collapse has closed its way or hidden a surface.
"""

from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Mask
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.tile_blocks import NO_SURFACE, UNKNOWN_TIME
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_CHECK_INTERVAL_S: Final = 1.0
_ROUND_FLIGHT_M: Final = 30.0
_MAX_ROUND_COUNT: Final = 3
"""Some mapped surface can no longer be seen."""
_MAX_UNSEEN_SHARE: Final = 0.03
_FIRST_ROUND_SHARE: Final = 0.9
"""Of the planned duration, which is that of the longest tour, with every detour."""


class ResurveyProgress:
    def __init__(self, plan: MissionPlan) -> None:
        self._plan, self._start_s = plan, plan.sortie.start_s
        self.is_in_region = plan.mark_region_tiles()
        self._round_s = _ROUND_FLIGHT_M / plan.navigation.speed_m_s
        duration_s = _FIRST_ROUND_SHARE * plan.sortie.briefing.duration_s
        if not (duration_s or plan.sortie.region):  # The scouts explore as in the first sortie.
            flights_s = estimate_flight_s(plan, plan.entrance, plan.grid.compute_tile_centers())
            duration_s = float(flights_s.max()) + self._round_s
        self._round_at = self._start_s + duration_s
        self._timeout_at = self._round_at + self._round_s
        self._round_count = _MAX_ROUND_COUNT if plan.sortie.number else 0
        self._check_at = self._start_s
        self.is_active = plan.sortie.number > 0
        """Whether the sightings of this sortie are still more urgent than colour and floor."""

    def pop_due_tiles(self, now: float, times: TileTimes) -> list[int]:
        """Return the tiles to send scouts to now."""
        if now < self._check_at or not (self.is_active or self._round_count):
            return []
        self._check_at = now + _CHECK_INTERVAL_S
        is_mapped, is_unseen = self._find_unseen_tiles(times)
        is_complete = is_unseen.sum() <= _MAX_UNSEEN_SHARE * is_mapped.sum()
        self.is_active &= now < self._timeout_at and not (is_complete and is_mapped.any())
        if now < self._round_at or not self._round_count:
            return []
        self._round_at, self._round_count = now + self._round_s, self._round_count - 1
        if self._plan.sortie.region:  # No scout explores it unasked.
            is_unseen |= self.is_in_region & ~is_mapped
        return list(map(int, np.flatnonzero(is_unseen)))

    def _find_unseen_tiles(self, times: TileTimes) -> tuple[Mask, Mask]:
        """Return the region's tiles with surface, and those of them that are not seen again."""
        observed_at = times.compute_observation_times()
        has_surface = (observed_at != NO_SURFACE) & self.is_in_region
        is_old = observed_at < max(int(self._start_s), UNKNOWN_TIME + 1)
        return has_surface.any(axis=0), (has_surface & is_old).any(axis=0)
