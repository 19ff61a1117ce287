"""When each tile of the tablet's map was observed, as its shard has said."""

import zlib
from collections.abc import Mapping, Sequence
from typing import Final

import numpy as np

from tilemesh.model.field.views import TileView
from tilemesh.nodes.floor_times import (
    STOREY_NUMBER_COUNT,
    StoreyTimes,
    compute_square_times,
    decode_times,
    list_numbers,
    split_square_times,
)
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.nodes.tile_blocks import MAX_STOREY_COUNT, NO_SURFACE, UNKNOWN_TIME, Times
from tilemesh.protocol.geometry import CELL_OCCUPIED

_DTYPE: Final = "<u4"
_EVIDENCE_ROW: Final = MAX_STOREY_COUNT
_OLDER_ROW: Final = _EVIDENCE_ROW + 1
"""From here on, each storey has a row for each number of its `older_sets`."""
_ROW_COUNT: Final = _OLDER_ROW + MAX_STOREY_COUNT * (STOREY_NUMBER_COUNT - 1)
_MAX_CHANGED_FRACTION: Final = 0.15
"""Of a tile's surface. A storey's time need not hold for that much; see `tile_blocks`."""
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
        indices = np.argwhere(self._get_older_rows().any(axis=1).T).tolist()
        return [(tile, storey, self._get_storey(tile, storey)) for tile, storey in indices]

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
                stored = self._get_storey(tile, storey)
                square_times = np.maximum(*map(compute_square_times, (stored, times)))
                times = split_square_times(stored.observed_at, square_times)
            self._set_storey(tile, storey, times)

    def has_earlier_times(self, tile: int, digest: int, start_s: float) -> bool:
        """Return whether the view of `digest` has a time before `start_s`."""
        times = self._times[:MAX_STOREY_COUNT, tile]
        is_earlier = (times > UNKNOWN_TIME) & (times < start_s)
        return self._digests.get(tile) == digest and bool(is_earlier.any())

    def transfer_times(self, tile: int, earlier: TileView, view: TileView, digest: int) -> None:
        """Let the times of `earlier` hold for its successor, if that changes little surface.

        What it adds or removes may come from a restored delta of any age, or from the loss of a
        newer one, so that floor has no time yet.
        """
        is_surface = view.cells == CELL_OCCUPIED
        is_changed = is_surface != (earlier.cells == CELL_OCCUPIED)
        if is_changed.sum() > _MAX_CHANGED_FRACTION * is_surface.sum():
            return
        self._digests[tile] = digest
        for storey in range(MAX_STOREY_COUNT):
            stored = self._get_storey(tile, storey)
            square_times = compute_square_times(stored)
            square_times[is_changed.any(axis=2).ravel()] = UNKNOWN_TIME
            self._set_storey(tile, storey, split_square_times(stored.observed_at, square_times))

    def _get_storey(self, tile: int, storey: int) -> StoreyTimes:
        numbers = self._get_older_rows()[storey, :, tile].tolist()
        return decode_times([int(self._times[storey, tile]), *numbers])[0]

    def _set_storey(self, tile: int, storey: int, times: StoreyTimes) -> None:
        self._times[storey, tile], *numbers = list_numbers(times)
        self._get_older_rows()[storey, :, tile], self._encoded = numbers, b""

    def _get_older_rows(self) -> Times:
        return self._times[_OLDER_ROW:].reshape(MAX_STOREY_COUNT, STOREY_NUMBER_COUNT - 1, -1)
