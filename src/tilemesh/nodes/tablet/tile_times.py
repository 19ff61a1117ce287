"""When each tile of the tablet's map was observed, as its shard has said."""

import math
import zlib
from collections.abc import Sequence
from typing import Final

import numpy as np

from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.nodes.tile_blocks import MAX_STOREY_COUNT, NO_SURFACE, UNKNOWN_TIME, Times

_DTYPE: Final = "<u4"
_EVIDENCE_ROW: Final = MAX_STOREY_COUNT
_MAX_CLOCK_SKEW_S: Final = 2.0
"""An observation time that is further in the future is from a wrong clock, and is ignored."""


class TileTimes:
    """Times are on the observers' clocks; see `tile_blocks` for two special values."""

    def __init__(self, tile_count: int, status: SwarmStatus | None) -> None:
        self._times: Times = np.zeros((MAX_STOREY_COUNT + 1, tile_count), _DTYPE)
        """By storey and tile. The last row has the time of each held view's newest evidence."""
        self._encoded = status.tile_times if status else b""
        if self._encoded:
            self._times.flat[:] = np.frombuffer(zlib.decompress(self._encoded), _DTYPE)
        self.clock_lead_s = status.clock_lead_s if status else 0

    def encode(self) -> bytes:
        """Return `SwarmStatus.tile_times`."""
        self._encoded = self._encoded or zlib.compress(self._times.tobytes(), level=1)
        return self._encoded

    def get_evidence_time(self, tile: int) -> int:
        return int(self._times[_EVIDENCE_ROW, tile])

    def compute_observation_times(self) -> Times:
        """Return them by storey and tile. Each observer is taken to have the fastest clock."""
        times = self._times[:MAX_STOREY_COUNT]
        earlier_times = np.maximum(times.astype(np.int64) - self.clock_lead_s, UNKNOWN_TIME)
        return np.where(times == NO_SURFACE, NO_SURFACE, earlier_times).astype(np.uint32)

    def record_evidence_time(self, now: float, tile: int, evidence_at: int) -> None:
        self._check_time(now, evidence_at)
        self._times[_EVIDENCE_ROW, tile], self._encoded = evidence_at, b""

    def record_observation(self, now: float, tile: int, observed_at: Sequence[int]) -> None:
        """`observed_at` is by storey, and for the held version."""
        for storey, t in enumerate(observed_at[:MAX_STOREY_COUNT]):
            credible_at = min(t, int(now)) if self._check_time(now, t) else UNKNOWN_TIME
            newest_at = max(credible_at, self._times[storey, tile], UNKNOWN_TIME)
            self._times[storey, tile] = NO_SURFACE if t == NO_SURFACE else newest_at
        self._encoded = b""

    def record_clock_lead(self, lead_s: int) -> None:
        self.clock_lead_s = min(max(lead_s, self.clock_lead_s), np.iinfo(_DTYPE).max)

    def _check_time(self, now: float, t: int) -> bool:
        """Return False if `t` is in the future, which shows how fast its clock is at least."""
        if is_future := t > now + _MAX_CLOCK_SKEW_S:
            self.record_clock_lead(math.ceil(t - now + _MAX_CLOCK_SKEW_S))
        return not is_future
