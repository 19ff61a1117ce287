"""Decides when a scout with an unverified pose flies back toward the entrance, which is mapped."""

import math
from typing import Final

_DELAY_S: Final = 8.0
"""A scout in mapped space finds its match sooner."""
_RETRY_DELAY_S: Final = 30.0
"""Without a match at the entrance, the scout explores for this long, to see other surface. That
doubles each time, since a later sortie's entrance may be far from the map."""


class MapReturn:
    def __init__(self) -> None:
        self._start_s, self._retry_delay_s = math.inf, _RETRY_DELAY_S
        self.has_failed = False
        """The scout has reached the entrance without a match, so it may land."""

    @property
    def is_unverified(self) -> bool:
        return self._start_s < math.inf

    def record_pose(self, now: float, *, is_verified: bool, is_at_entrance: bool) -> None:
        if is_verified:
            self._start_s, self._retry_delay_s, self.has_failed = math.inf, _RETRY_DELAY_S, False
        elif self.is_active(now) and is_at_entrance:
            self._start_s, self.has_failed = now + self._retry_delay_s, True
            self._retry_delay_s *= 2
        elif not self.is_unverified:
            self._start_s = now + _DELAY_S

    def is_active(self, now: float) -> bool:
        return now >= self._start_s
