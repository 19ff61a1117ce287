"""What one subscription has sent and has yet to send, and which tiles go next.

A shard's new geometry waits for a fixed delay, and then travels together. All shards together keep
only a few seconds of the tablet's radio in flight, so under load tiles coalesce here, where the
best can still be chosen, and not in the relays' queues.
The state of each mapped tile is one row of an array, since a shard may have thousands of tiles.
"""

import bisect
import math
from array import array
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.feed_messages import (
    MAX_ACK_DELAY_S,
    FeedStatus,
    FeedViews,
    StoredVersion,
    count_view_bytes,
)
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import remove_epoch

MIN_GAIN_M2: Final = 0.1
"""Smaller changes travel as refinements."""

_RESYNC_GAIN_M2: Final = 4.0
"""A version that a restarted tablet lacks travels like at least this much new surface."""
_DELAY_PER_TILE_S: Final = 0.0014
"""Per tile of the map, at 250 kbit/s: all of them share the tablet's radio."""
_MIN_DELAY_S: Final = 0.5
_FULL_GAIN_M2_S: Final = 4.0
"""Per second of the delay. Under contention, a smaller gain waits proportionally longer."""
_COLOR_DELAY_FACTOR: Final = 5.0
"""Plain colour waits until the shard has had no large gain for this many delays."""
_SLOW_ROUND_TRIP_S: Final = 4.5
_MIN_TIMEOUT_S: Final = MAX_ACK_DELAY_S + 8
_MAX_TIMEOUT_S: Final = 40.0
_REORDER_S: Final = 3.0
"""A batch is lost if one that was sent this much later has been acknowledged."""
_MAX_REFINEMENT_WINDOW_BYTES: Final = 2500
"""Idle air time can be scarce. More would wait in the mesh, time out and be sent again."""
_FIRST_REFINEMENT_S: Final = 10.0
_REFINEMENT_INTERVAL_S: Final = 60.0
_REGION_INTERVAL_S: Final = 2.0
_QUIET_S: Final = 20.0
"""A tile that has not changed for this long is refined regardless of the interval."""
_LARGE_COLOR_GAIN: Final = 0.9
"""So is a tile whose appearance has gained this much."""
_PLAIN_COLOR_GAIN: Final = 0.01
_REMEASURE_INTERVAL_S: Final = 4.0
_SMALL_GAIN_M2: Final = 1.0
"""A tile with a smaller unsent gain is compared with the held view only once per interval."""
_MAX_TILES_PER_CALL: Final = 64
"""Bounds the time and the memory that one call takes in a large shard."""
_FIXED_BYTES: Final = 3000
_SENT_VIEW_BYTES: Final = 200
_SENT_BATCH_BYTES: Final = 400

_TILE_ROW: Final = np.dtype(
    [
        ("sent_version", np.uint32),  # Of the tablet's view once all batches have arrived.
        ("sent_quality", np.uint8),
        ("is_priority", np.bool_),
        ("is_pending", np.bool_),  # The latest version has not been sent at full quality.
        ("is_rejected", np.bool_),
        ("changed_s", np.float32),  # When the oldest unsent gain was applied.
        ("gain_m2", np.float32),  # NaN until the latest version is compared with the held view.
        ("color_gain", np.float32),  # See `AppearanceModel.measure_gain`.
        ("measure_after_s", np.float32),
        ("refine_after_s", np.float32),  # 0 until a view has been sent.
    ]
)


def compute_delay_s(plan: MissionPlan) -> float:
    """Return how long new geometry waits for more of its shard."""
    load = plan.grid.tile_count * 250 / plan.radio.bitrate_kbit_s
    return max(_MIN_DELAY_S, _DELAY_PER_TILE_S * load)


def _encode_mask(mask: NDArray[np.bool_]) -> bytes:
    return np.packbits(mask, bitorder="little").tobytes().rstrip(b"\0")


class FeedPriority(IntEnum):
    """Also the batch's priority in the mesh."""

    REFINEMENT = 0
    GEOMETRY = 2
    PRIORITY_REGION = 3


class SentBatch(NamedTuple):
    sent_s: float
    priority: FeedPriority
    message_bytes: int
    previous_versions: list[StoredVersion]


@dataclass(slots=True, kw_only=True)
class Subscription:
    shard: int
    epoch: int
    min_index: int
    tiles: Sequence[int]
    """The shard's tiles, ascending."""
    window_bytes: float
    delay_s: float
    sequence: int
    """Of the last batch. It starts at random, so that no other subscription's ack matches."""
    accepts_refinements: bool = False
    is_resyncing: bool = False
    batches: dict[int, SentBatch] = field(default_factory=dict)
    _grown_s: float = -math.inf
    _has_row: NDArray[np.bool_] = field(init=False)
    """By index into `tiles`. Most tiles of a large search box are never mapped."""
    _rows: NDArray[Any] = field(init=False)
    _round_trips: dict[FeedPriority, RoundTripEstimator] = field(init=False)

    def __post_init__(self) -> None:
        self.tiles = array("H", self.tiles)
        self._has_row, self._rows = np.zeros(len(self.tiles), np.bool_), np.zeros(0, _TILE_ROW)
        self._round_trips = {p: RoundTripEstimator(_SLOW_ROUND_TRIP_S) for p in FeedPriority}

    def __contains__(self, tile: int) -> bool:
        index = bisect.bisect_left(self.tiles, tile)
        return index < len(self.tiles) and self.tiles[index] == tile

    def count_bytes(self) -> int:
        batch_bytes = _SENT_BATCH_BYTES * len(self.batches)
        return (
            _FIXED_BYTES
            + self._rows.nbytes
            + self._has_row.nbytes
            + 2 * len(self.tiles)
            + batch_bytes
            + _SENT_VIEW_BYTES * self._count_sent_views()
        )

    def count_pending_tiles(self) -> int:
        return int(np.count_nonzero(self._rows["is_pending"])) + self._count_sent_views()

    def create_status(self, is_connected: bool, restoration_mask: int = 0) -> FeedStatus:
        """`restoration_mask` is a bit set over `tiles`: those whose restoration is pending."""
        gains_m2, is_outdated = self._rows["gain_m2"], np.zeros_like(self._has_row)
        is_outdated[self._has_row] = (gains_m2 >= MIN_GAIN_M2) | np.isnan(gains_m2)
        mask = int.from_bytes(_encode_mask(is_outdated), "little") | restoration_mask
        batches = {n: b for n, b in self.batches.items() if b.priority != FeedPriority.REFINEMENT}
        sent_tiles = [old.tile for batch in batches.values() for old in batch.previous_versions]
        return FeedStatus(
            self.shard,
            self.epoch,
            is_connected,
            max(self.count_pending_tiles(), restoration_mask.bit_count()),
            mask.to_bytes((mask.bit_length() + 7) // 8, "little"),
            tuple(batches),
            _encode_mask(np.isin(self.tiles, sent_tiles)),
        )

    def list_unmeasured_tiles(self, now: float) -> list[int]:
        rows = self._rows
        is_due = (rows["measure_after_s"] <= now) | rows["is_priority"]
        return self._list_tiles(np.isnan(rows["gain_m2"]) & is_due)

    def is_rejected(self, tile: int) -> bool:
        return bool(self._get_row(tile)["is_rejected"])

    def get_sent_version(self, tile: int) -> StoredVersion:
        row = self._get_row(tile)
        return StoredVersion(tile, int(row["sent_version"]), Quality(int(row["sent_quality"])))

    def record_stored_version(self, stored_version: StoredVersion, is_rejected: bool) -> None:
        row = self._get_row(stored_version.tile)
        row["sent_version"], row["sent_quality"] = stored_version.version, stored_version.quality
        row["is_rejected"] = is_rejected

    def record_priority_tiles(self, tiles: Iterable[int]) -> None:
        for tile in filter(self.__contains__, tiles):
            self._get_row(tile)["is_priority"] = True

    def has_color_gain(self, tiles: Iterable[int]) -> bool:
        return any(self._get_row(tile)["color_gain"] > 0 for tile in tiles)

    def record_gain(self, now: float, tile: int, gain_m2: float, color_gain: float) -> None:
        row = self._get_row(tile)
        gain_m2 = max(gain_m2, _RESYNC_GAIN_M2 * self.is_resyncing)
        row["gain_m2"], row["color_gain"] = gain_m2, color_gain
        row["measure_after_s"] = now + (_REMEASURE_INTERVAL_S if gain_m2 < _SMALL_GAIN_M2 else 0)
        self._grown_s = now if gain_m2 >= _SMALL_GAIN_M2 else self._grown_s

    def record_version(self, now: float, tile: int, version: int) -> None:
        """A blank tile counts as version 0 in any epoch, unless the tablet has a view of it."""
        if not (remove_epoch(version) or self._has_row[bisect.bisect_left(self.tiles, tile)]):
            return
        row, held = self._get_row(tile), self.get_sent_version(tile)
        if not (remove_epoch(version) or held.version):
            version = 0
        if row["gain_m2"] < MIN_GAIN_M2:
            row["changed_s"] = now
        row["is_pending"] = version > 0 and (held.version, held.quality) < (version, Quality.FULL)
        row["gain_m2"] = 0.0 if held.version >= version else math.nan

    def record_batch(self, now: float, priority: FeedPriority, message: FeedViews) -> None:
        previous = [self.get_sent_version(view.tile) for view in message.views]
        self.sequence = message.sequence
        self.batches[self.sequence] = SentBatch(
            now, priority, count_view_bytes(message.views), previous
        )
        for view in message.views:
            self.record_stored_version(StoredVersion(view.tile, view.version, view.quality), False)
            row = self._get_row(view.tile)
            row["is_pending"] = view.quality < Quality.FULL
            row["gain_m2"], row["color_gain"] = 0.0, 0.0
            if view.quality == Quality.FULL:
                interval_s = _REGION_INTERVAL_S if row["is_priority"] else _REFINEMENT_INTERVAL_S
                row["refine_after_s"] = now + interval_s
            elif not row["refine_after_s"]:
                row["refine_after_s"] = now + _FIRST_REFINEMENT_S

    def list_expired_batches(self, now: float) -> list[int]:
        return [
            sequence
            for sequence, (sent_s, priority, *_) in self.batches.items()
            if now - sent_s > self._get_timeout_s(priority)
        ]

    def record_ack(self, now: float, sequences: Iterable[int]) -> list[int]:
        """Remove the acknowledged batches, and return those that they have overtaken."""
        sent_s = dict.fromkeys(FeedPriority, -math.inf)
        for sequence in sequences:
            if batch := self.batches.pop(sequence, None):
                self._round_trips[batch.priority].add_sample(now - batch.sent_s)
                sent_s[batch.priority] = max(sent_s[batch.priority], batch.sent_s)
        return [n for n, b in self.batches.items() if b.sent_s + _REORDER_S < sent_s[b.priority]]

    def revert_batch(self, sequence: int) -> list[int]:
        """Assume that the tablet lacks a batch's views and all later ones; return the tiles."""
        previous = self.batches.pop(sequence).previous_versions
        for old in previous:
            sent = self.get_sent_version(old.tile)
            if (old.version, old.quality) < (sent.version, sent.quality):
                self.record_stored_version(old, self.is_rejected(old.tile))
        return [old.tile for old in previous]

    def select_tiles(self, now: float, contention: float) -> tuple[FeedPriority, list[int]]:
        """Return the first kind of tile that is due and within its window, best first."""
        rows, gains_m2 = self._rows, self._rows["gain_m2"]
        is_unsent = rows["is_pending"].copy()
        is_new = gains_m2 >= MIN_GAIN_M2
        is_refinable = np.minimum(rows["refine_after_s"], rows["changed_s"] + _QUIET_S) <= now
        is_refinable |= rows["color_gain"] >= _LARGE_COLOR_GAIN
        lacks_color = rows["sent_quality"] < int(Quality.FULL)
        is_priority = is_unsent & rows["is_priority"] & (is_new | is_refinable | lacks_color)
        if is_priority.any() and self._has_room(FeedPriority.PRIORITY_REGION):
            return FeedPriority.PRIORITY_REGION, self._list_tiles(is_priority)
        is_unsent &= ~is_priority
        is_new &= is_unsent
        ages_s = now - rows["changed_s"]
        min_gain_m2_s = contention * _FULL_GAIN_M2_S * self.delay_s**2
        is_due = is_new & (np.maximum(ages_s, self.delay_s) * gains_m2 >= min_gain_m2_s)
        if (ages_s[is_due] >= self.delay_s).any():
            has_room = self._has_room(FeedPriority.GEOMETRY)
            return FeedPriority.GEOMETRY, self._list_tiles(is_due, -gains_m2) if has_room else []
        if not (self.accepts_refinements and self._has_room(FeedPriority.REFINEMENT)):
            return FeedPriority.REFINEMENT, []
        gains = rows["color_gain"] + _PLAIN_COLOR_GAIN * lacks_color
        if now - self._grown_s < _COLOR_DELAY_FACTOR * self.delay_s:
            is_refinable &= rows["color_gain"] > 0
        if self.window_bytes < _MAX_REFINEMENT_WINDOW_BYTES:  # Many shards compete for the tablet.
            is_refinable &= (
                lacks_color | (gains >= _LARGE_COLOR_GAIN) | (rows["refine_after_s"] <= now)
            )
        # A refinement can wait long in the mesh, so it carries no new geometry.
        return FeedPriority.REFINEMENT, self._list_tiles(is_unsent & ~is_new & is_refinable, -gains)

    def _count_sent_views(self) -> int:
        return sum(len(batch.previous_versions) for batch in self.batches.values())

    def _get_timeout_s(self, priority: FeedPriority) -> float:
        min_timeout_s = _MIN_TIMEOUT_S * (2 if priority == FeedPriority.REFINEMENT else 1)
        return self._round_trips[priority].get_timeout_s(min_timeout_s, _MAX_TIMEOUT_S)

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
        order = (self._rows["changed_s"] if keys is None else keys)[indices].argsort(kind="stable")
        indices = np.flatnonzero(self._has_row)[indices[order[:_MAX_TILES_PER_CALL]]]
        return [self.tiles[index] for index in indices.tolist()]

    def _has_room(self, priority: FeedPriority) -> bool:
        """A priority region covers few shards, so each of them gets a larger window."""
        limit_bytes = self.window_bytes * (8 if priority == FeedPriority.PRIORITY_REGION else 1)
        if priority == FeedPriority.REFINEMENT:
            is_slow = self._round_trips[priority].smoothed_s > _SLOW_ROUND_TRIP_S
            is_slow = is_slow and not (self._rows["color_gain"] > 0).any()
            limit_bytes = 1 if is_slow else min(limit_bytes, _MAX_REFINEMENT_WINDOW_BYTES)
        return (
            sum(b.message_bytes for b in self.batches.values() if b.priority == priority)
            < limit_bytes
        )
