"""When each tile of the tablet's map was observed, as its shard has said."""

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
    """Times are mission seconds; see `tile_blocks` for two special values."""

    def __init__(self, tile_count: int, status: SwarmStatus | None) -> None:
        self._times: Times = np.zeros((MAX_STOREY_COUNT + 1, tile_count), _DTYPE)
        """By storey and tile. The last row has the time of each held view's newest evidence."""
        self._encoded = status.tile_times if status else b""
        if self._encoded:
            self._times.flat[:] = np.frombuffer(zlib.decompress(self._encoded), _DTYPE)

    def encode(self) -> bytes:
        """Return `SwarmStatus.tile_times`."""
        self._encoded = self._encoded or zlib.compress(self._times.tobytes(), level=1)
        return self._encoded

    def get_evidence_time(self, tile: int) -> int:
        return int(self._times[_EVIDENCE_ROW, tile])

    def compute_observation_times(self) -> Times:
        """Return them by storey and tile."""
        return self._times[:MAX_STOREY_COUNT].copy()

    def record_evidence_time(self, tile: int, evidence_at: int) -> None:
        self._times[_EVIDENCE_ROW, tile], self._encoded = evidence_at, b""

    def record_observation(self, now: float, tile: int, observed_at: Sequence[int]) -> None:
        """`observed_at` is by storey, and for the held version."""
        for storey, t in enumerate(observed_at[:MAX_STOREY_COUNT]):
            credible_at = min(t, int(now)) if t <= now + _MAX_CLOCK_SKEW_S else UNKNOWN_TIME
            newest_at = max(credible_at, self._times[storey, tile], UNKNOWN_TIME)
            self._times[storey, tile] = NO_SURFACE if t == NO_SURFACE else newest_at
        self._encoded = b""
