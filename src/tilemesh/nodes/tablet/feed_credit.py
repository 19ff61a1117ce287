"""A tablet's part of the admission control: it fits the shards' demand to the mesh's capacity.

New geometry gets a price, and refinements an equal rate for each active shard. Each sender lowers
both by the delay on its own path; see `congestion_price`.
"""

import math
from collections.abc import Collection
from typing import Final, NamedTuple

from tilemesh.nodes.feed_messages import Credit, FeedViews, estimate_batch_bytes
from tilemesh.nodes.tablet.feed_capacity import CapacityEstimator
from tilemesh.nodes.tablet.shard_feed import ShardFeed
from tilemesh.protocol.mission import RadioSpec

_INTERVAL_S: Final = 5.0
"""Each change of the credit costs a flood of beacons, and takes seconds to arrive."""
_ACTIVE_S: Final = 20.0
"""A shard that has sent a batch this recently takes a part of the budget."""
_MIN_RATE_CHANGE: Final = 1.5
_PRICE_INTERVAL_S: Final = 3.0
_MIN_PRICE_CHANGE: Final = 1.15
_MAX_DEMAND_S: Final = 60.0
_MIN_DEMAND_S: Final = 3.0
"""A batch's gain counts for at least this long, so that a growing map leaves air time to writes."""
_DEMAND_WAIT_COUNT: Final = 2.0
_USED_DEMAND_FRACTION: Final = 0.85
"""Shards send less than they state. The delay factor corrects what remains."""
_RESYNC_GAIN_M2: Final = 250.0
"""Of a full batch, which is expected of a shard that has yet to answer a restarted tablet."""
_PERMIT_SHARE: Final = 0.25
"""Of the budget, for geometry once the map has stopped growing."""
_REFINEMENT_SHARE: Final = 0.5
"""Of the budget, so that colour alone never fills the queues."""
_MAX_GEOMETRY_VIEW_BYTES: Final = 60
"""The rest of a longer view is appearance that travels with a change of geometry."""
_REFINEMENT_LOAD_LIMIT: Final = 0.06
"""Refinements pause while geometry views take more than this fraction of the bit rate,
unless the map has stopped growing."""


class _Demand(NamedTuple):
    """A shard's last batch of new geometry, and the price at its arrival."""

    gain_m2: int
    received_at: float
    wait_s: float
    price: float

    def estimate_gain(self, now: float, price: float) -> float:
        """Return the next batch's gain, which fades to 0 once that is overdue at `price`."""
        wait_s = self.wait_s * min(1.0, price / self.price)
        duration_s = min(_MIN_DEMAND_S + _DEMAND_WAIT_COUNT * wait_s, _MAX_DEMAND_S)
        remaining_s = max(0.0, self.received_at + duration_s - now)
        return self.gain_m2 * min(1.0, remaining_s / (1 + min(wait_s, duration_s / 2)))


class CreditController:
    def __init__(self, radio: RadioSpec, now: float) -> None:
        self._radio_bytes_per_s = radio.bytes_per_s
        self.capacity = CapacityEstimator(radio, now)
        self._geometry_bytes = self._active_count = 0
        self._updated_at = now
        self.is_geometry_light = True
        """Views of new geometry leave room for other transfers."""
        self._rates: tuple[float, float] | None = None
        """As last announced."""
        self._price, self._priced_at = 1.0, -math.inf
        self._demands: dict[int, _Demand] = {}
        """By shard."""

    def record_batch(self, now: float, batch: FeedViews) -> None:
        self.capacity.record_batch(now, batch)
        if batch.demand_m2:
            self._demands[batch.shard] = _Demand(batch.demand_m2, now, batch.wait_s, self._price)
        if not batch.is_refinement:
            max_bytes = _MAX_GEOMETRY_VIEW_BYTES * len(batch.views)
            self._geometry_bytes += min(estimate_batch_bytes(batch.views), max_bytes)

    def compute_credit(self, now: float, feeds: Collection[ShardFeed], has_permit: bool) -> Credit:
        if now - self._updated_at >= _INTERVAL_S or not self._active_count:
            self._measure_load(now, feeds)
        self.capacity.update_estimate(now)
        budget_bytes_per_s = self.capacity.bytes_per_s
        priority_count = sum(feed.has_priority_tiles for feed in feeds) or len(feeds)
        rates = (
            _REFINEMENT_SHARE * budget_bytes_per_s / self._active_count,
            budget_bytes_per_s / priority_count,
        )
        if not self._rates or any(
            max(rate / previous, previous / rate) >= _MIN_RATE_CHANGE
            for rate, previous in zip(rates, self._rates, strict=True)
        ):
            self._rates = rates
        if now - self._priced_at >= _PRICE_INTERVAL_S:
            demand_m2 = _USED_DEMAND_FRACTION * self._sum_demands(now, feeds)
            demand_m2 /= _PERMIT_SHARE if has_permit else 1
            price = max(1.0, 1000 * demand_m2 / budget_bytes_per_s)
            if max(price / self._price, self._price / price) >= _MIN_PRICE_CHANGE:
                self._price, self._priced_at = price, now
        return Credit(*self._rates, self.is_geometry_light or has_permit, has_permit, self._price)

    def _sum_demands(self, now: float, feeds: Collection[ShardFeed]) -> float:
        unanswered_count = sum(
            now < feed.get_resync_deadline() and feed.shard not in self._demands for feed in feeds
        )
        gains_m2 = (demand.estimate_gain(now, self._price) for demand in self._demands.values())
        return sum(gains_m2) + _RESYNC_GAIN_M2 * unanswered_count

    def _measure_load(self, now: float, feeds: Collection[ShardFeed]) -> None:
        active_count = sum(
            bool(now - feed.received_at < _ACTIVE_S or feed.outdated_tiles or feed.unverified_tiles)
            for feed in feeds
        )
        geometry_limit = _REFINEMENT_LOAD_LIMIT * self._radio_bytes_per_s * (now - self._updated_at)
        self.is_geometry_light = self._geometry_bytes <= geometry_limit
        self._active_count, self._updated_at, self._geometry_bytes = max(1, active_count), now, 0
