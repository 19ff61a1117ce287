"""The one point at which a tablet limits the feed: it divides a budget among the active shards.

The budget is a fraction of the radio's bit rate. It falls while batches arrive late, which also
covers a path that is slower than the tablet's own radio.
"""

from collections.abc import Collection
from typing import Final

from tilemesh.nodes.feed_messages import Credit, FeedViews, estimate_batch_bytes
from tilemesh.nodes.tablet.shard_feed import ShardFeed
from tilemesh.protocol.mission import RadioSpec

_INTERVAL_S: Final = 5.0
"""Each change of the credit costs a flood of beacons, and takes seconds to arrive."""
_MAX_BUDGET_FRACTION: Final = 0.5
_MIN_BUDGET_FRACTION: Final = 0.05
_BUDGET_STEP: Final = 0.05
_BUDGET_DECAY: Final = 0.7
_LATE_S: Final = 3.0
_MAX_LATE_FRACTION: Final = 0.25
_ACTIVE_S: Final = 20.0
"""A shard that has sent a batch this recently takes a part of the budget."""
_MIN_RATE_CHANGE: Final = 1.5
_MAX_GEOMETRY_VIEW_BYTES: Final = 60
"""The rest of a longer view is appearance that travels with a change of geometry."""
_REFINEMENT_LOAD_LIMIT: Final = 0.06
"""Refinements pause while geometry views take more than this fraction of the bit rate."""


class CreditController:
    def __init__(self, radio: RadioSpec, now: float) -> None:
        self._radio_bytes_per_s = radio.bytes_per_s
        self._budget_fraction = _MAX_BUDGET_FRACTION
        self._geometry_bytes = self._active_count = 0
        self._updated_at = now
        self._accepts_refinements = True
        self._rates: tuple[float, float] | None = None
        """As last announced."""

    def record_batch(self, batch: FeedViews) -> None:
        if not batch.is_refinement:
            max_bytes = _MAX_GEOMETRY_VIEW_BYTES * len(batch.views)
            self._geometry_bytes += min(estimate_batch_bytes(batch.views), max_bytes)

    def compute_credit(self, now: float, feeds: Collection[ShardFeed], has_permit: bool) -> Credit:
        if now - self._updated_at >= _INTERVAL_S or not self._active_count:
            self._measure_load(now, feeds)
        budget_bytes_per_s = self._budget_fraction * self._radio_bytes_per_s
        priority_count = sum(feed.has_priority_tiles for feed in feeds) or len(feeds)
        rates = budget_bytes_per_s / self._active_count, budget_bytes_per_s / priority_count
        if not self._rates or any(
            max(rate / previous, previous / rate) >= _MIN_RATE_CHANGE
            for rate, previous in zip(rates, self._rates, strict=True)
        ):
            self._rates = rates
        return Credit(*self._rates, self._accepts_refinements, has_permit)

    def _measure_load(self, now: float, feeds: Collection[ShardFeed]) -> None:
        active_count = sum(
            bool(now - feed.received_at < _ACTIVE_S or feed.outdated_tiles or feed.unverified_tiles)
            for feed in feeds
        )
        late_count = sum(feed.get_wait_s(now) > _LATE_S for feed in feeds)
        if late_count > max(1, _MAX_LATE_FRACTION * active_count):
            self._budget_fraction = max(_MIN_BUDGET_FRACTION, _BUDGET_DECAY * self._budget_fraction)
        else:
            self._budget_fraction = min(_MAX_BUDGET_FRACTION, self._budget_fraction + _BUDGET_STEP)
        geometry_limit = _REFINEMENT_LOAD_LIMIT * self._radio_bytes_per_s * (now - self._updated_at)
        self._accepts_refinements = self._geometry_bytes <= geometry_limit
        self._active_count, self._updated_at, self._geometry_bytes = max(1, active_count), now, 0
