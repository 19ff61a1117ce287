"""What one subscription has sent and has yet to send, and which tiles go next.

Geometry is due once its new area times its wait reaches a price, which rises with the round trip
to the tablet. All shards together keep only a few seconds of the tablet's radio in flight, so
under load tiles coalesce here, where the best can still be chosen, and not in the relays' queues.
"""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import Final, NamedTuple

from tilemesh.nodes.feed_messages import Holding
from tilemesh.nodes.view_cache import CachedView
from tilemesh.protocol.messages import Quality

MIN_GAIN_M2: Final = 0.1
"""Smaller changes travel as refinements."""

_VIEW_PRICE_M2_S: Final = 20.0
_BATCH_PRICE_M2_S: Final = 80.0
"""Due tiles wait for others of the shard until their waiting costs add up to this."""
_IDLE_ROUND_TRIP_S: Final = 2.0
_MAX_PRICE_FACTOR: Final = 16.0
_FIRST_REFINEMENT_S: Final = 10.0
_REFINEMENT_INTERVAL_S: Final = 60.0
_TILE_ENTRY_BYTES: Final = 250


class Urgency(IntEnum):
    """Also the batch's priority in the mesh."""

    REFINEMENT = 0
    GEOMETRY = 2
    PRIORITY_REGION = 3


@dataclass(slots=True)
class PendingView:
    changed_s: float
    """When the oldest unsent gain was applied."""
    gain_m2: float | None = None
    """None until the latest version has been compared with the tablet's view."""


class SentBatch(NamedTuple):
    sent_s: float
    urgency: Urgency
    message_bytes: int
    views: dict[int, CachedView]


@dataclass(slots=True, kw_only=True)
class Subscription:
    shard: int
    epoch: int
    min_index: int
    renewed_s: float
    priority_tiles: frozenset[int]
    window_bytes: float
    sequence: int
    """Of the last batch. It starts at random, so that no other subscription's ack matches."""
    accepts_refinements: bool = False
    round_trip_s: float = 0.0
    holdings: dict[int, Holding] = field(default_factory=dict)
    pending: dict[int, PendingView] = field(default_factory=dict)
    """Tiles whose latest version the tablet does not hold at full quality."""
    batches: dict[int, SentBatch] = field(default_factory=dict)
    refine_after_s: dict[int, float] = field(default_factory=dict)

    def count_bytes(self) -> int:
        views = [view for batch in self.batches.values() for view in batch.views.values()]
        entry_count = len(self.holdings) + len(self.pending) + len(views)
        return entry_count * _TILE_ENTRY_BYTES + sum(len(view.data) for view in views)

    def list_unsent_tiles(self) -> list[int]:
        """Return the pending tiles that have no view in flight."""
        in_flight = {tile for batch in self.batches.values() for tile in batch.views}
        return [tile for tile in self.pending if tile not in in_flight]

    def note_version(self, now: float, tile: int, version: int) -> None:
        held = self.holdings.get(tile)
        if version == 0 or (held and (held.version, held.quality) >= (version, Quality.FULL)):
            self.pending.pop(tile, None)
            return
        pending = self.pending.setdefault(tile, PendingView(now))
        if pending.gain_m2 is not None and pending.gain_m2 < MIN_GAIN_M2:
            pending.changed_s = now
        pending.gain_m2 = 0.0 if held and held.version >= version else None

    def note_batch(self, sequence: int, batch: SentBatch) -> None:
        self.sequence = sequence
        self.batches[sequence] = batch
        for tile, view in batch.views.items():
            self.pending[tile].gain_m2 = 0.0
            if view.name.quality == Quality.FULL:
                self.refine_after_s[tile] = batch.sent_s + _REFINEMENT_INTERVAL_S
            else:
                self.refine_after_s.setdefault(tile, batch.sent_s + _FIRST_REFINEMENT_S)

    def pop_batch(self, now: float, sequence: int) -> dict[int, CachedView]:
        """Remove an acknowledged or expired batch, and return its views."""
        batch = self.batches.pop(sequence, None)
        if batch is None:
            return {}
        if batch.urgency != Urgency.REFINEMENT:
            self.round_trip_s += 0.5 * (now - batch.sent_s - self.round_trip_s)
        return batch.views

    def select_tiles(self, now: float) -> tuple[Urgency, list[int]]:
        """Return the most urgent kind of tile that is due and within its window, best first."""
        price_factor = min(_MAX_PRICE_FACTOR, max(1.0, self.round_trip_s / _IDLE_ROUND_TRIP_S) ** 2)
        priority_tiles, refinements, waiting_costs = [], [], {}
        for tile in self.list_unsent_tiles():
            pending, held = self.pending[tile], self.holdings.get(tile)
            is_new = (pending.gain_m2 or 0.0) >= MIN_GAIN_M2
            waiting_cost = (pending.gain_m2 or 0.0) * (now - pending.changed_s) / price_factor
            is_refinable = now >= self.refine_after_s.get(tile, 0.0)
            lacks_color = held is None or held.quality < Quality.FULL
            if tile in self.priority_tiles and (is_new or is_refinable or lacks_color):
                priority_tiles.append(tile)
            elif is_new and waiting_cost >= _VIEW_PRICE_M2_S:
                waiting_costs[tile] = waiting_cost
            elif is_refinable:
                refinements.append(tile)
        if priority_tiles and self._has_room(Urgency.PRIORITY_REGION):
            return Urgency.PRIORITY_REGION, priority_tiles
        due_tiles = sorted(waiting_costs, key=lambda tile: -(self.pending[tile].gain_m2 or 0.0))
        if sum(waiting_costs.values()) >= _BATCH_PRICE_M2_S:
            return Urgency.GEOMETRY, due_tiles if self._has_room(Urgency.GEOMETRY) else []
        can_refine = self.accepts_refinements and self._has_room(Urgency.REFINEMENT)
        return Urgency.REFINEMENT, due_tiles + refinements if can_refine else []

    def _has_room(self, urgency: Urgency) -> bool:
        """A priority region covers few shards, so each of them gets a larger window."""
        limit_bytes = self.window_bytes * (8 if urgency == Urgency.PRIORITY_REGION else 1)
        return (
            sum(b.message_bytes for b in self.batches.values() if b.urgency == urgency)
            < limit_bytes
        )
