"""The replica's side of the tablet's feed.

Each changed tile is sent as a difference from the view that the tablet holds, in batches that fill
frames. New geometry goes first, and sooner the more surface it adds; colour and fine detail follow
while the tablet's radio has room. A tile has at most one view in flight.
"""

import math
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, Final, NamedTuple

from tilemesh.model.views import TileView
from tilemesh.nodes.feed_messages import FeedAck, FeedStatus, FeedViews, Holding, Subscribe
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.view_cache import CachedView, ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import CodedView, Quality
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.service import ReplicationService

_TICK_S: Final = 0.25
_SUBSCRIPTION_TIMEOUT_S: Final = 30.0
_VIEW_TIMEOUT_S: Final = 15.0
_CACHE_BYTES: Final = 160_000
_TILE_ENTRY_BYTES: Final = 200

_GEOMETRY_WINDOW: Final = 32
_REFINEMENT_WINDOW: Final = 8
_BATCH_BYTES: Final = 400
_VIEW_HEADER_BYTES: Final = 20
_VIEW_PRICE_M2_S: Final = 20.0
"""A tile waits this divided by its gain, in case more deltas follow."""
_BATCH_PRICE_M2_S: Final = 80.0
"""Due tiles wait for others of the shard until their gains times their waits add up to this."""
_MIN_GAIN_M2: Final = 0.1
_LARGE_GAIN_M2: Final = 10.0
_FIRST_REFINEMENT_S: Final = 10.0
_REFINEMENT_INTERVAL_S: Final = 60.0


class _Urgency(IntEnum):
    """Also the message's priority in the mesh."""

    REFINEMENT = 0
    SMALL_GAIN = 1
    LARGE_GAIN = 2
    PRIORITY_REGION = 3


@dataclass(slots=True)
class _PendingTile:
    changed_s: float
    """When the oldest unsent gain was applied."""
    gain_m2: float | None = None
    """None until the latest version has been compared with the tablet's view."""


class _SentView(NamedTuple):
    sent_s: float
    urgency: _Urgency
    entry: CachedView


@dataclass(slots=True)
class _Subscription:
    shard: int
    epoch: int
    min_index: int
    renewed_s: float
    priority_tiles: frozenset[int]
    accepts_refinements: bool = False
    holdings: dict[int, Holding] = field(default_factory=dict)
    pending: dict[int, _PendingTile] = field(default_factory=dict)
    in_flight: dict[int, _SentView] = field(default_factory=dict)
    refine_after_s: dict[int, float] = field(default_factory=dict)

    def note_sent_view(self, now: float, tile: int, sent: _SentView) -> None:
        self.in_flight[tile] = sent
        self.pending[tile].gain_m2 = 0.0
        if sent.entry.name.quality == Quality.FULL:
            self.refine_after_s[tile] = now + _REFINEMENT_INTERVAL_S
        else:
            self.refine_after_s.setdefault(tile, now + _FIRST_REFINEMENT_S)


class Feed:
    """Serves the tablet's subscriptions from this replica's committed state."""

    def __init__(self, context: NodeContext, service: ReplicationService) -> None:
        self._context = context
        self._service = service
        self._subscriptions: dict[int, _Subscription] = {}
        self._acknowledged_views = ViewCache(context.model, _CACHE_BYTES)
        self._view_counts = dict.fromkeys(_Urgency, 0)
        self._view_bytes = dict.fromkeys(_Urgency, 0)
        self._timeout_count = 0
        self._subscription_bytes = 0
        self.deadline_s = math.inf

    @property
    def nbytes(self) -> int:
        return self._acknowledged_views.nbytes + self._subscription_bytes

    def get_status(self) -> dict[str, Any]:
        return {
            "views": {urgency.name.lower(): n for urgency, n in self._view_counts.items()},
            "view_bytes": {urgency.name.lower(): n for urgency, n in self._view_bytes.items()},
            "timeouts": self._timeout_count,
            "pending": sum(len(s.pending) for s in self._subscriptions.values()),
        }

    def handle_subscribe(self, now: float, request: Subscribe) -> None:
        if self._redirect_if_not_member(now, request.shard):
            return
        subscription = self._subscriptions.get(request.shard)
        if subscription is None or subscription.epoch != request.epoch:
            subscription = self._subscriptions[request.shard] = _Subscription(
                request.shard,
                request.epoch,
                request.min_index,
                now,
                frozenset(request.priority_tiles),
            )
            self._note_holdings(now, subscription, request.holdings)
            self._rescan_tiles(now, subscription)
        self._send_status(now, request.shard)
        self.deadline_s = now

    def handle_ack(self, now: float, ack: FeedAck) -> None:
        if self._redirect_if_not_member(now, ack.shard):
            return
        subscription = self._subscriptions.get(ack.shard)
        if subscription is not None and subscription.epoch != ack.epoch:
            subscription = None
        if subscription is not None:
            subscription.renewed_s = now
            subscription.accepts_refinements = ack.accepts_refinements
            self._note_holdings(now, subscription, ack.holdings)
            self.deadline_s = now
        if subscription is None or ack.requests_status:
            self._send_status(now, ack.shard)

    def note_change(self, now: float, tile: int) -> None:
        subscription = self._subscriptions.get(self._context.placement.tile_shards[tile])
        if subscription is not None:
            self._update_pending(now, subscription, tile)
            self.deadline_s = min(self.deadline_s, now + _TICK_S)

    def poll(self, now: float) -> None:
        self.deadline_s = math.inf
        self._subscription_bytes = 0
        for shard, subscription in list(self._subscriptions.items()):
            if now - subscription.renewed_s > _SUBSCRIPTION_TIMEOUT_S:
                del self._subscriptions[shard]
                continue
            self._expire_sent_views(now, subscription)
            if subscription.pending:
                has_sent = self._can_serve(now, subscription) and self._send_batch(
                    now, subscription
                )
                self.deadline_s = min(self.deadline_s, now + (0.02 if has_sent else 2 * _TICK_S))
            entry_count = len(subscription.holdings) + len(subscription.pending)
            self._subscription_bytes += entry_count * _TILE_ENTRY_BYTES + sum(
                len(sent.entry.data) + _TILE_ENTRY_BYTES for sent in subscription.in_flight.values()
            )

    def _redirect_if_not_member(self, now: float, shard: int) -> bool:
        if shard >= len(self._context.placement.members):
            return True
        if self._service.get_shard_info(now, shard) is not None:
            return False
        self._subscriptions.pop(shard, None)
        redirect = self._service.create_redirect(shard)
        self._context.send_message(now, TABLET_ID, redirect, TrafficClass.CONTROL)
        return True

    def _can_serve(self, now: float, subscription: _Subscription) -> bool:
        info = self._service.get_shard_info(now, subscription.shard)
        return info is not None and info.readable and info.applied_index >= subscription.min_index

    def _note_holdings(
        self, now: float, subscription: _Subscription, holdings: tuple[Holding, ...]
    ) -> None:
        tile_shards = self._context.placement.tile_shards
        for holding in holdings:
            tile = holding.tile
            if tile >= len(tile_shards) or tile_shards[tile] != subscription.shard:
                continue
            known = subscription.holdings.get(tile)
            if known is None or (holding.version, holding.quality) > (known.version, known.quality):
                subscription.holdings[tile] = holding
            sent = subscription.in_flight.get(tile)
            if sent is not None and _is_same_view(holding, sent.entry):
                self._acknowledged_views.store_entry(tile, subscription.in_flight.pop(tile).entry)
            self._update_pending(now, subscription, tile)

    def _rescan_tiles(self, now: float, subscription: _Subscription) -> None:
        for tile in self._context.placement.get_tiles(subscription.shard):
            self._update_pending(now, subscription, tile)

    def _update_pending(self, now: float, subscription: _Subscription, tile: int) -> None:
        """Keep `tile` pending exactly while the tablet lacks its latest view at full quality."""
        version = self._service.get_tile_version(tile)
        held = subscription.holdings.get(tile)
        if version == 0 or (held and (held.version, held.quality) >= (version, Quality.FULL)):
            subscription.pending.pop(tile, None)
            return
        pending = subscription.pending.setdefault(tile, _PendingTile(now))
        if pending.gain_m2 is not None and pending.gain_m2 < _MIN_GAIN_M2:
            pending.changed_s = now
        pending.gain_m2 = 0.0 if held and held.version >= version else None

    def _expire_sent_views(self, now: float, subscription: _Subscription) -> None:
        for tile, sent in list(subscription.in_flight.items()):
            if now - sent.sent_s > _VIEW_TIMEOUT_S:
                del subscription.in_flight[tile]
                self._timeout_count += 1
                self._acknowledged_views.discard_entry(tile)  # The next view is sent whole.
                self._update_pending(now, subscription, tile)

    def _send_batch(self, now: float, subscription: _Subscription) -> bool:
        """Send at most one message, so that the radio is served in between."""
        info = self._service.get_shard_info(now, subscription.shard)
        for tile, pending in subscription.pending.items():
            if pending.gain_m2 is None and tile not in subscription.in_flight:
                pending.gain_m2 = self._measure_gain(subscription, tile)
        urgency, tiles = _select_tiles(now, subscription)
        views: list[tuple[CodedView, CachedView]] = []
        for tile in tiles:
            if sum(len(coded.data) + _VIEW_HEADER_BYTES for coded, _ in views) >= _BATCH_BYTES:
                break
            if view := self._encode_view(subscription, tile, urgency):
                views.append(view)
        if info is None or not views:
            return False
        is_refinement = urgency == _Urgency.REFINEMENT
        message = FeedViews(info.applied_index, is_refinement, tuple(coded for coded, _ in views))
        if not self._context.send_message(
            now, TABLET_ID, message, TrafficClass.FEED, priority=urgency
        ):
            return False
        for coded, entry in views:
            subscription.note_sent_view(now, coded.tile, _SentView(now, urgency, entry))
            self._view_counts[urgency] += 1
            self._view_bytes[urgency] += len(coded.data)
        return True

    def _load_reference(self, subscription: _Subscription, tile: int) -> TileView | None:
        """Return the tablet's view of `tile`, if this replica still has it."""
        held, entry = subscription.holdings.get(tile), self._acknowledged_views.get_entry(tile)
        if held is None or entry is None or not _is_same_view(held, entry):
            return None
        return self._acknowledged_views.load_view(tile)

    def _measure_gain(self, subscription: _Subscription, tile: int) -> float:
        state, model = self._service.load_state(tile), self._context.model
        if state is None:
            return 0.0
        reference = self._load_reference(subscription, tile)
        quality = Quality.GEOMETRY if reference is None else reference.quality
        return model.measure_gain(model.build_view(state, quality), reference)

    def _encode_view(
        self, subscription: _Subscription, tile: int, urgency: _Urgency
    ) -> tuple[CodedView, CachedView] | None:
        state = self._service.load_state(tile)
        if state is None:
            return None
        held = subscription.holdings.get(tile)
        is_geometry = urgency in (_Urgency.SMALL_GAIN, _Urgency.LARGE_GAIN)
        quality = max(
            Quality.GEOMETRY if is_geometry else Quality.FULL,
            held.quality if held else Quality.EVIDENCE,
        )
        model = self._context.model
        view, reference = model.build_view(state, quality), self._load_reference(subscription, tile)
        coded = CodedView(
            tile,
            self._service.get_tile_version(tile),
            state.digest,
            quality,
            model.encode_view(view, reference),
            None if reference is None else self._acknowledged_views.get_name(tile),
        )
        return coded, self._acknowledged_views.create_entry(coded, view)

    def _send_status(self, now: float, shard: int) -> None:
        subscription = self._subscriptions.get(shard)
        if subscription is None:
            status = FeedStatus(shard, 0, False, 0, b"")
        else:
            info = self._service.get_shard_info(now, shard)
            pending = subscription.pending
            mask = sum(
                1 << bit
                for bit, tile in enumerate(self._context.placement.get_tiles(shard))
                if tile in pending and (pending[tile].gain_m2 or 0) >= _MIN_GAIN_M2
            )
            status = FeedStatus(
                shard,
                subscription.epoch,
                info is not None and info.connected and self._can_serve(now, subscription),
                len(pending),
                mask.to_bytes((mask.bit_length() + 7) // 8, "little"),
            )
        self._context.send_message(
            now, TABLET_ID, status, TrafficClass.CONTROL, key=("status", shard)
        )


def _is_same_view(holding: Holding, entry: CachedView) -> bool:
    return (holding.version, holding.quality) == (entry.name.version, entry.name.quality)


def _select_tiles(now: float, subscription: _Subscription) -> tuple[_Urgency, list[int]]:
    """Return the most urgent kind of tile that is due and within its window, best tile first."""
    priority_tiles, refinements, waiting_costs = [], [], {}
    for tile, pending in subscription.pending.items():
        if tile in subscription.in_flight:
            continue
        gain_m2, held = pending.gain_m2 or 0.0, subscription.holdings.get(tile)
        is_new = gain_m2 >= _MIN_GAIN_M2
        is_refinable = now >= subscription.refine_after_s.get(tile, 0.0)
        lacks_color = held is None or held.quality < Quality.FULL
        if tile in subscription.priority_tiles and (is_new or is_refinable or lacks_color):
            priority_tiles.append(tile)
        elif is_new and gain_m2 * (now - pending.changed_s) >= _VIEW_PRICE_M2_S:
            waiting_costs[tile] = gain_m2 * (now - pending.changed_s)
        elif is_refinable and (held is not None or not is_new):
            refinements.append(tile)
    if priority_tiles:
        return _Urgency.PRIORITY_REGION, priority_tiles
    refinement_count = sum(
        s.urgency == _Urgency.REFINEMENT for s in subscription.in_flight.values()
    )
    has_room = len(subscription.in_flight) - refinement_count < _GEOMETRY_WINDOW
    if has_room and sum(waiting_costs.values()) >= _BATCH_PRICE_M2_S:
        gains_m2 = {tile: subscription.pending[tile].gain_m2 or 0.0 for tile in waiting_costs}
        is_large = sum(gains_m2.values()) >= _LARGE_GAIN_M2
        tiles = sorted(gains_m2, key=gains_m2.__getitem__, reverse=True)
        return _Urgency.LARGE_GAIN if is_large else _Urgency.SMALL_GAIN, tiles
    can_refine = subscription.accepts_refinements and refinement_count < _REFINEMENT_WINDOW
    return _Urgency.REFINEMENT, [*waiting_costs, *refinements] if can_refine and refinements else []
