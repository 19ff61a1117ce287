"""The priority queue of one shard's feed to one tablet: what it holds, and which tiles go next.

The priority region goes first, then new geometry and markings by their area, and then small gains,
colour and observation times. The tablet's `Credit` paces each kind, and new geometry by its price.
Tiles coalesce here meanwhile, where the choice among them is still open. Rows are packed, since a
shard may have thousands.
"""

import bisect
import math
from array import array
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.nodes.feed_messages import (
    PACKET_OVERHEAD_BYTES,
    Credit,
    FeedPriority,
    FeedRequest,
    FeedViews,
    StoredVersion,
    estimate_batch_bytes,
)
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.versions import get_epoch, remove_epoch

MIN_GAIN_M2: Final = 0.1
"""Smaller changes travel as refinements."""
MAX_BATCH_BYTES: Final = 1000

_REQUIRED_GAIN_M2: Final = 4.0
"""A required view travels like at least this much new surface."""
_COLOR_DELAY_BYTES: Final = 6500
"""Plain colour waits until the credit since the shard's last large gain amounts to this."""
_MIN_COLOR_DELAY_S: Final = 2.5
_MIN_DELAY_S: Final = 0.5
"""New geometry waits this long for the other deltas of a scout's batch."""
_VIEW_BYTES: Final = 70
"""Of a typical view of new geometry, with its header."""
_DEMAND_HORIZON_S: Final = 4.0
"""A shard that sends more often states its gain in this time, so that the price rises early."""
_INCOMPLETE_WEIGHT: Final = 0.25
"""A tile that still grows will need another view, which costs nearly as much as the first."""
_MIN_GAIN_RATIO: Final = 0.12
"""A batch takes the tiles with at least this fraction of its largest gain."""
_MAX_PLAIN_CONTENTION: Final = 0.5
"""Above this, plain colour also waits until the whole map has stopped growing."""
_FIRST_REFINEMENT_S: Final = 10.0
_REFINEMENT_INTERVAL_S: Final = 60.0
_REGION_INTERVAL_S: Final = 2.0
_QUIET_S: Final = 20.0
"""A tile that has not changed for this long is refined regardless of the interval."""
_LARGE_COLOR_GAIN: Final = 0.9
"""So is a tile whose appearance has gained this much."""
_PLAIN_COLOR_GAIN: Final = 0.01
_SIGHTING_INTERVALS_S: Final = (1.0, 10.0)
"""Observation times wait this long for more of their shard: in a resurvey, and with a permit."""
_REMEASURE_INTERVAL_S: Final = 4.0
_SMALL_GAIN_M2: Final = 1.0
"""A tile with a smaller unsent gain is compared with the held view only once per interval."""
_MAX_TILES_PER_CALL: Final = 64
"""Bounds the time and the memory that one call takes in a large shard."""
_FIXED_BYTES: Final = 2500
_IS_COMPLETE: Final = 1
"""A view flag: nearly all of the tile's cells are known."""
_IS_APPEARANCE_DUE: Final = 2
"""A view flag: the tile's new geometry is sent at full quality."""

_TILE_ROW: Final = np.dtype(
    [
        ("sent_version", np.uint32),  # Of the tablet's view once all batches have arrived.
        ("sent_quality", np.uint8),
        ("sequence", np.uint32),  # Of its last batch; 0 once the tablet has said what it holds.
        ("is_priority", np.bool_),
        ("is_pending", np.bool_),  # The latest version has not been sent at full quality.
        ("is_required", np.bool_),  # After a loss, a restart or a recovery. It is sent whole.
        ("has_small_gain", np.bool_),  # At its last comparison with the held view.
        ("view_flags", np.uint8),  # Of its last comparison.
        ("is_sighted", np.bool_),  # Its observation time has not been sent.
        ("gain_m2", np.float16),  # NaN until the latest version is compared with the held view.
        ("color_gain", np.float16),  # See `AppearanceModel.measure_gain`.
        # Single precision resolves 1/16 s after a week.
        ("changed_at", np.float32),  # When the oldest unsent gain was applied.
        ("refine_at", np.float32),  # 0 until a view has been sent.
    ]
)


def _weigh_gains(rows: Any) -> Any:
    return rows["gain_m2"] * np.where(rows["view_flags"] & _IS_COMPLETE, 1.0, _INCOMPLETE_WEIGHT)


def _select_best_batch(gains_m2: NDArray[Any]) -> NDArray[np.intp]:
    """Return indices into `gains_m2`, which is not empty."""
    indices = np.argsort(-gains_m2, kind="stable")[: MAX_BATCH_BYTES // _VIEW_BYTES]
    return np.compress(gains_m2[indices] >= _MIN_GAIN_RATIO * gains_m2[indices[0]], indices)


class FeedQueue:
    def __init__(self, tiles: Sequence[int], *, has_history: bool, phase: float = 0.0) -> None:
        """`tiles` ascend. With `has_history`, the tablet may hold any part of them already.

        `phase`, from 0 to 1, shortens the first wait, so that shards that start together differ.
        """
        self.tiles = array("H", tiles)
        self.next_sequence = 1
        self._is_unreported = np.full(len(tiles), has_history)
        """The tablet has yet to say what it holds. Until then, only changes are sent."""
        self._has_row = np.zeros(len(tiles), np.bool_)
        """Both are by index into `tiles`. Most tiles of a large search box are never mapped."""
        self._rows: NDArray[Any] = np.zeros(0, _TILE_ROW)
        self._ready_at = dict.fromkeys(FeedPriority, -math.inf)
        """When the credit has paid for the last batch."""
        self._bytes_per_m2, self._accrued_at = 0.0, math.inf
        """What a gain may cost by now: the integral of 1 / price while new geometry has waited."""
        self._sent_at = -math.inf
        self._deficit_bytes = -phase * MAX_BATCH_BYTES
        """By how much the last batch of new geometry exceeded its estimate."""
        self._backlog_m2 = 0.0
        """The gain of the best batch that the last one left."""
        self._grown_at = self._sighting_at = self._remeasure_at = -math.inf

    def __contains__(self, tile: int) -> bool:
        index = bisect.bisect_left(self.tiles, tile)
        return index < len(self.tiles) and self.tiles[index] == tile

    @property
    def nbytes(self) -> int:
        return _FIXED_BYTES + self._rows.nbytes + 4 * len(self.tiles)

    @property
    def is_empty(self) -> bool:
        return not (self._rows["is_pending"].any() or self._rows["is_sighted"].any())

    def count_pending_tiles(self) -> int:
        return int(np.count_nonzero(self._rows["is_pending"]))

    def get_first_sequence(self) -> int:
        """See `FeedStatus.first_sequence`."""
        if self._is_unreported.any():
            return 0
        sequences = self._rows["sequence"]
        return int(sequences[sequences > 0].min(initial=self.next_sequence))

    def compute_outdated_mask(self) -> int:
        """Return a bit set over `tiles`: those that may have unsent new geometry."""
        gains_m2, is_outdated = (
            self._rows["gain_m2"].astype(np.float32),
            np.zeros_like(self._has_row),
        )
        is_outdated[self._has_row] = (gains_m2 >= MIN_GAIN_M2) | np.isnan(gains_m2)
        return int.from_bytes(np.packbits(is_outdated, bitorder="little").tobytes(), "little")

    def list_priority_tiles(self) -> list[int]:
        return [self.tiles[i] for i in np.flatnonzero(self._has_row)[self._rows["is_priority"]]]

    def list_unmeasured_tiles(self, now: float) -> list[int]:
        rows = self._rows
        if now >= self._remeasure_at:
            rows["has_small_gain"], self._remeasure_at = False, now + _REMEASURE_INTERVAL_S
        is_due = ~rows["has_small_gain"] | rows["is_priority"]
        return self._list_tiles(np.isnan(rows["gain_m2"]) & is_due)

    def is_pending(self, tile: int) -> bool:
        return bool(self._get_row(tile)["is_pending"])

    def is_required(self, tile: int) -> bool:
        return bool(self._get_row(tile)["is_required"])

    def is_appearance_due(self, tile: int) -> bool:
        """A tablet that has lost its map gets all geometry first, at a tenth of the bytes."""
        row = self._get_row(tile)
        return bool(row["view_flags"] & _IS_APPEARANCE_DUE and not row["is_required"])

    def measure_demand(self, now: float, tiles: Iterable[int]) -> tuple[int, int]:
        """Return `FeedViews.demand_m2` and `wait_s` of a batch of new geometry with `tiles`.

        The next batch gains what this one leaves, and as much new surface as this one has gained.
        """
        if not (tiles := list(tiles)):
            return 0, 0
        rows = [self._get_row(tile) for tile in tiles]
        since = max(self._sent_at, min(float(row["changed_at"]) for row in rows))
        gain_m2 = max(0.0, sum(float(_weigh_gains(row)) for row in rows) - self._backlog_m2)
        gain_m2 = max(1.0, gain_m2 + self._measure_backlog(tiles))
        interval_s = min(max(now - self._sent_at, _MIN_DELAY_S), _DEMAND_HORIZON_S)
        return round(gain_m2 * _DEMAND_HORIZON_S / interval_s), round(max(0.0, now - since))

    def get_sent_version(self, tile: int) -> StoredVersion:
        row = self._get_row(tile)
        return StoredVersion(tile, int(row["sent_version"]), Quality(int(row["sent_quality"])))

    def record_version(self, now: float, tile: int, version: int) -> None:
        """A blank tile counts as version 0 in any epoch, unless the tablet has a view of it."""
        if not (remove_epoch(version) or self._has_row[bisect.bisect_left(self.tiles, tile)]):
            return
        row, sent = self._get_row(tile), self.get_sent_version(tile)
        if not (remove_epoch(version) or sent.version):
            version = 0
        if float(row["gain_m2"]) < MIN_GAIN_M2:
            row["changed_at"] = now
        row["is_pending"] = version > 0 and (sent.version, sent.quality) < (version, Quality.FULL)
        row["is_required"] |= bool(sent.version) and get_epoch(sent.version) < get_epoch(version)
        row["gain_m2"] = 0.0 if sent.version >= version else math.nan

    def record_gain(
        self,
        now: float,
        tile: int,
        gain_m2: float,
        color_gain: float,
        is_complete: bool = True,
        is_appearance_due: bool = False,
    ) -> None:
        row = self._get_row(tile)
        gain_m2 = max(gain_m2, _REQUIRED_GAIN_M2 * row["is_required"])
        # A first view is never a refinement, since a status must show that the tile is mapped.
        gain_m2 = max(gain_m2, 2 * MIN_GAIN_M2 * (not row["sent_version"]))
        row["gain_m2"], row["color_gain"] = gain_m2, color_gain
        row["view_flags"] = _IS_COMPLETE * is_complete | _IS_APPEARANCE_DUE * is_appearance_due
        row["has_small_gain"] = gain_m2 < _SMALL_GAIN_M2
        self._grown_at = now if gain_m2 >= _SMALL_GAIN_M2 else self._grown_at

    def record_sighting(self, tile: int) -> None:
        if not self._is_unreported[bisect.bisect_left(self.tiles, tile)]:
            self._get_row(tile)["is_sighted"] = True

    def record_request(
        self, now: float, request: FeedRequest, get_version: Callable[[int], int]
    ) -> None:
        """Queue what the tablet lacks, unless a batch after `lost_sequence` has it."""
        stored_versions = {stored.tile: stored for stored in request.stored_versions}
        priority_tiles = set(request.priority_tiles)
        first_index = bisect.bisect_left(self.tiles, request.first_tile)
        for index in range(first_index, bisect.bisect_right(self.tiles, request.last_tile)):
            tile, was_unreported = self.tiles[index], self._is_unreported[index]
            version, stored = get_version(tile), stored_versions.get(tile)
            self._is_unreported[index] = False
            is_blank = not (remove_epoch(version) or stored or self._has_row[index])
            if is_blank and tile not in priority_tiles:
                continue
            row, sent = self._get_row(tile), self.get_sent_version(tile)
            row["is_priority"] = tile in priority_tiles
            if row["sequence"] > request.lost_sequence:
                continue
            stored = stored or StoredVersion(tile, 0, Quality.EVIDENCE)
            row["is_required"] |= (stored.version, stored.quality) < (sent.version, sent.quality)
            row["is_required"] |= request.is_resyncing and stored.version < version
            may_lack_time = row["sequence"] or (was_unreported and request.is_resyncing)
            row["is_sighted"] |= bool(stored.version and may_lack_time)
            row["sent_version"], row["sent_quality"] = stored.version, stored.quality
            row["sequence"] = 0
            self.record_version(now, tile, version)

    def record_batch(
        self, now: float, priority: FeedPriority, batch: FeedViews, credit: Credit
    ) -> None:
        self.next_sequence = batch.sequence + 1
        is_region = priority == FeedPriority.PRIORITY_REGION
        bytes_per_s = credit.priority_bytes_per_s if is_region else credit.bytes_per_s
        batch_bytes = estimate_batch_bytes(batch.views, len(batch.observations))
        if priority == FeedPriority.GEOMETRY:
            excess_bytes = batch_bytes - PACKET_OVERHEAD_BYTES - _VIEW_BYTES * len(batch.views)
            self._bytes_per_m2, self._deficit_bytes = 0.0, max(0, excess_bytes)
            self._sent_at = now
            self._backlog_m2 = self._measure_backlog([view.tile for view in batch.views])
        else:
            self._ready_at[priority] = now + batch_bytes / bytes_per_s
        if priority == FeedPriority.REFINEMENT and batch_bytes < MAX_BATCH_BYTES:
            self._sighting_at = now + _SIGHTING_INTERVALS_S[credit.has_permit]
        for observation in batch.observations:
            row = self._get_row(observation.tile)
            row["sequence"], row["is_sighted"] = batch.sequence, False
        for view in batch.views:
            row = self._get_row(view.tile)
            row["sent_version"], row["sent_quality"] = view.version, view.quality
            row["sequence"], row["is_pending"] = batch.sequence, view.quality < Quality.FULL
            may_lack_markings = row["is_pending"] and (row["is_required"] or row["color_gain"] > 0)
            row["gain_m2"], row["color_gain"] = math.nan if may_lack_markings else 0.0, 0.0
            row["is_required"] = row["is_sighted"] = False
            if view.quality == Quality.FULL:
                interval_s = _REGION_INTERVAL_S if row["is_priority"] else _REFINEMENT_INTERVAL_S
                row["refine_at"] = now + interval_s
            elif not row["refine_at"]:
                row["refine_at"] = now + _FIRST_REFINEMENT_S

    def select_tiles(
        self, now: float, credit: Credit, contention: float
    ) -> tuple[FeedPriority, list[int]]:
        """Return the first kind of tile that is due, best first; none while it has no credit."""
        priority, is_due, keys = self._find_due_rows(now, credit, contention)
        return priority, self._list_tiles(is_due, keys) if now >= self._ready_at[priority] else []

    def _find_due_rows(
        self, now: float, credit: Credit, contention: float
    ) -> tuple[FeedPriority, NDArray[np.bool_], NDArray[Any] | None]:
        rows, gains_m2 = self._rows, self._rows["gain_m2"].astype(np.float32)
        is_new, lacks_color = gains_m2 >= MIN_GAIN_M2, rows["sent_quality"] < int(Quality.FULL)
        is_refinable = np.minimum(rows["refine_at"], rows["changed_at"] + _QUIET_S) <= now
        is_refinable |= rows["color_gain"] >= _LARGE_COLOR_GAIN
        is_unsent, is_sighted = rows["is_pending"], rows["is_sighted"]
        is_due = is_sighted | is_unsent & (is_new | is_refinable | lacks_color)
        is_due &= rows["is_priority"]
        if is_due.any() and now >= self._ready_at[FeedPriority.PRIORITY_REGION]:
            return FeedPriority.PRIORITY_REGION, is_due, -np.nan_to_num(gains_m2)
        is_unsent, is_sighted = is_unsent & ~is_due, is_sighted & ~is_due
        values_m2 = np.where(is_unsent & is_new, _weigh_gains(rows), 0)
        if (is_due := self._select_geometry(now, values_m2, credit.price)).any():
            return FeedPriority.GEOMETRY, is_due, -values_m2
        color_delay_s = max(_MIN_COLOR_DELAY_S, _COLOR_DELAY_BYTES / credit.bytes_per_s)
        if now - self._grown_at < color_delay_s or not (
            credit.has_permit or contention <= _MAX_PLAIN_CONTENTION
        ):
            is_refinable &= rows["color_gain"] > 0
        is_due = is_unsent & is_refinable | is_sighted & (now >= self._sighting_at)
        gains = rows["color_gain"] + _PLAIN_COLOR_GAIN * lacks_color + np.nan_to_num(gains_m2)
        keys = np.where(is_unsent, -gains, -np.inf)  # An observation costs a few bytes.
        return FeedPriority.REFINEMENT, is_due & credit.accepts_refinements, keys

    def _select_geometry(
        self, now: float, gains_m2: NDArray[np.float32], price: float
    ) -> NDArray[np.bool_]:
        """Return the rows of the best batch, once it has waited for `price` times kB per m2."""
        is_selected = np.zeros(len(gains_m2), np.bool_)
        if not gains_m2.any():
            self._bytes_per_m2, self._accrued_at = 0.0, math.inf
            return is_selected
        indices = _select_best_batch(gains_m2)
        changed_at = float(self._rows["changed_at"][indices].min())
        if self._accrued_at == math.inf:
            self._accrued_at = changed_at
        self._bytes_per_m2 += 1000 * (now - self._accrued_at) / price
        self._accrued_at = now
        cost_bytes = PACKET_OVERHEAD_BYTES + _VIEW_BYTES * len(indices) + self._deficit_bytes
        is_paid = self._bytes_per_m2 * gains_m2[indices].sum() >= cost_bytes
        is_selected[indices] = is_paid and now - changed_at >= _MIN_DELAY_S
        return is_selected

    def _measure_backlog(self, sent_tiles: Sequence[int]) -> float:
        """Return the gain of the best batch of new geometry without `sent_tiles`."""
        rows = self._rows[~np.isin(np.asarray(self.tiles)[self._has_row], sent_tiles)]
        gains_m2 = _weigh_gains(rows[rows["is_pending"] & (rows["gain_m2"] >= MIN_GAIN_M2)])
        return float(gains_m2[_select_best_batch(gains_m2)].sum()) if len(gains_m2) else 0.0

    def _get_row(self, tile: int) -> Any:
        """Create the row if it is missing, which invalidates all rows returned earlier."""
        index = bisect.bisect_left(self.tiles, tile)
        row_index = np.count_nonzero(self._has_row[:index])
        if not self._has_row[index]:
            self._has_row[index] = True
            offset, data = row_index * _TILE_ROW.itemsize, self._rows.view(np.uint8)
            parts = data[:offset], np.zeros(_TILE_ROW.itemsize, np.uint8), data[offset:]
            self._rows = np.concatenate(parts).view(_TILE_ROW)
        return self._rows[row_index]

    def _list_tiles(self, mask: NDArray[np.bool_], keys: NDArray[Any] | None = None) -> list[int]:
        """Return the first tiles of `mask` by `keys`, by default the oldest change first."""
        (indices,) = mask.nonzero()
        if not len(indices):
            return []
        order = (self._rows["changed_at"] if keys is None else keys)[indices].argsort(kind="stable")
        indices = np.flatnonzero(self._has_row)[indices[order[:_MAX_TILES_PER_CALL]]]
        return [self.tiles[index] for index in indices.tolist()]
