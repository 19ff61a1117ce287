"""When each tile of the tablet's map was observed, as its shard has said."""

import zlib
from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from tilemesh.nodes.floor_times import STOREY_NUMBER_COUNT, StoreyTimes, decode_times, list_numbers
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.nodes.tile_blocks import MAX_STOREY_COUNT, NO_SURFACE, UNKNOWN_TIME, Times

_DTYPE: Final = "<u4"
_EVIDENCE_ROW: Final = MAX_STOREY_COUNT
_OLDER_ROW: Final = _EVIDENCE_ROW + 1
"""From here on, each storey has a row for each number of its `older_sets`."""
_ROW_COUNT: Final = _OLDER_ROW + MAX_STOREY_COUNT * (STOREY_NUMBER_COUNT - 1)
_MAX_CLOCK_SKEW_S: Final = 2.0
"""An observation time that is further in the future is from a wrong clock, and is ignored."""


class TileTimes:
    """Times are mission seconds; see `tile_blocks` for two special values."""

    def __init__(
        self, tile_count: int, status: SwarmStatus | None, digests: Mapping[int, int] | None = None
    ) -> None:
        """`digests` has, by tile, that of the view to which the times of `status` apply."""
        self._digests: dict[int, int | None] = dict(digests or {})
        self._times: Times = np.zeros((_ROW_COUNT, tile_count), _DTYPE)
        """By row and tile: the storeys' times, that of the newest evidence, and the older floor."""
        self._encoded = status.tile_times if status else b""
        if self._encoded:
            times = np.frombuffer(zlib.decompress(self._encoded), _DTYPE)
            self._times.flat[: len(times)] = times

    def encode(self) -> bytes:
        """Return `SwarmStatus.tile_times`."""
        self._encoded = self._encoded or zlib.compress(self._times.tobytes(), level=1)
        return self._encoded

    def get_evidence_time(self, tile: int) -> int:
        return int(self._times[_EVIDENCE_ROW, tile])

    def compute_observation_times(self) -> Times:
        """Return them by storey and tile."""
        return self._times[:MAX_STOREY_COUNT].copy()

    def list_older_floor(self) -> list[tuple[int, int, StoreyTimes]]:
        """Return the tile, the index and the times of each storey that has `older_sets`."""
        rows = self._get_older_rows()
        items = []
        for tile, storey in np.argwhere(rows.any(axis=1).T).tolist():
            (times,) = decode_times(
                [int(self._times[storey, tile]), *rows[storey, :, tile].tolist()]
            )
            items.append((tile, storey, times))
        return items

    def record_evidence_time(self, tile: int, evidence_at: int) -> None:
        self._times[_EVIDENCE_ROW, tile], self._encoded = evidence_at, b""

    def record_observation(
        self, now: float, tile: int, observed_at: Sequence[int], digest: int | None = None
    ) -> None:
        """`observed_at` is for the held view, which may have older floor than the one before.

        While its `digest` is unchanged, a later time stays: a new leader, as after a launch, does
        not know of the sightings that changed nothing.
        """
        is_unchanged = digest is not None and self._digests.get(tile) == digest
        self._digests[tile] = digest

        def limit_time(t: int) -> int:
            credible_at = min(t, int(now)) if t <= now + _MAX_CLOCK_SKEW_S else UNKNOWN_TIME
            return NO_SURFACE if t == NO_SURFACE else max(credible_at, UNKNOWN_TIME)

        for storey, (t, sets) in enumerate(decode_times(observed_at)):
            times = StoreyTimes(limit_time(t), tuple((limit_time(t), bits) for t, bits in sets))
            if is_unchanged and NO_SURFACE != times.observed_at < self._times[storey, tile]:
                continue
            self._times[storey, tile], *numbers = list_numbers(times)
            self._get_older_rows()[storey, :, tile] = numbers
        self._encoded = b""

    def _get_older_rows(self) -> Times:
        return self._times[_OLDER_ROW:].reshape(MAX_STOREY_COUNT, STOREY_NUMBER_COUNT - 1, -1)
