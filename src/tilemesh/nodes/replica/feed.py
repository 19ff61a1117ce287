"""The replica's side of the tablet's feed.

Each changed tile is sent as a difference from the last view that was sent, which is rebuilt from
the tile's history. New geometry goes first; colour and fine detail follow while the tablet's radio
has room. The tablet reports each view that it cannot use, and the next one is then sent whole.
"""

import math
from typing import Any, Final

from tilemesh.model.field.observation_times import get_observation_time
from tilemesh.model.field.views import TileView
from tilemesh.nodes.appearance_permit import PERMIT_LIFETIME_S
from tilemesh.nodes.feed_messages import (
    STATUS_INTERVAL_S,
    FeedAck,
    FeedStatus,
    FeedViews,
    StoredVersion,
    Subscribe,
    ViewMetadata,
    compute_window_bytes,
    count_view_bytes,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.replica.feed_schedule import (
    FeedPriority,
    Subscription,
    compute_delay_s,
)
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import CodedView, Quality, ViewId
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.service import ReplicationService

_TICK_S: Final = 0.25
_IDLE_TICK_S: Final = 1.0
_ANNOUNCEMENT_INTERVAL_S: Final = 5.0
_RESYNC_STATUS_INTERVAL_S: Final = 3.0
_SUBSCRIPTION_TIMEOUT_S: Final = 60.0
"""Without a route to the tablet, which subscribes again when the leader announces itself."""
_MARKING_GAIN_M2: Final = 4.0
"""A sign or a person travels like this much new surface."""
_FIXED_BYTES: Final = 4000
_STATUS_BYTES: Final = 200
_MIN_BATCH_BYTES: Final = 400
_MAX_BATCH_BYTES: Final = 900


class Feed:
    """Serves the tablet's subscriptions from this replica's committed state."""

    def __init__(self, context: NodeContext, service: ReplicationService) -> None:
        self._context = context
        self._service = service
        self._subscriptions: dict[int, Subscription] = {}
        self._view_counts = dict.fromkeys(FeedPriority, 0)
        self._view_bytes = dict.fromkeys(FeedPriority, 0)
        self._timeout_count = 0
        self._subscription_bytes = 0
        self._statuses: dict[int, tuple[float, bool]] = {}
        """By shard, when its status was last sent, and whether that had no pending tile."""
        self._status_s = self._reachable_s = self.deadline_s = -math.inf
        self.permit_s = -math.inf
        """When the tablet last reported that the map has stopped growing."""

    @property
    def nbytes(self) -> int:
        return _FIXED_BYTES + _STATUS_BYTES * len(self._statuses) + self._subscription_bytes

    def get_status(self) -> dict[str, Any]:
        return {
            "views": {priority.name.lower(): n for priority, n in self._view_counts.items()},
            "view_bytes": {priority.name.lower(): n for priority, n in self._view_bytes.items()},
            "timeouts": self._timeout_count,
            "pending": self.count_pending_tiles(),
        }

    def count_pending_tiles(self) -> int:
        return sum(s.count_pending_tiles() for s in self._subscriptions.values())

    def handle_subscribe(self, now: float, request: Subscribe) -> None:
        if self._redirect_if_led_elsewhere(now, request.shard):
            return
        subscription = self._subscriptions.get(request.shard)
        if subscription is None or subscription.epoch != request.epoch:
            context = self._context
            shard_count = len(context.placement.members)
            subscription = self._subscriptions[request.shard] = Subscription(
                shard=request.shard,
                epoch=request.epoch,
                min_index=request.min_index,
                tiles=context.placement.get_tiles(request.shard),
                window_bytes=compute_window_bytes(context.plan, shard_count),
                delay_s=compute_delay_s(context.plan),
                sequence=context.platform.random.getrandbits(31),
                is_resyncing=request.is_resyncing,
            )
            subscription.record_priority_tiles(request.priority_tiles)
            self._record_stored_versions(
                now, subscription, request.stored_versions, is_rejected=False
            )
            for tile in subscription.tiles:  # These have waited for the subscription.
                self._record_version(now - subscription.delay_s, subscription, tile)
        self._send_status(now, request.shard)
        self._reachable_s = self.deadline_s = now

    def handle_ack(self, now: float, ack: FeedAck) -> None:
        if self._redirect_if_led_elsewhere(now, ack.shard):
            return
        subscription = self._subscriptions.get(ack.shard)
        if subscription is not None and subscription.epoch != ack.epoch:
            subscription = None
        if subscription is not None:
            subscription.accepts_refinements = ack.accepts_refinements
            subscription.is_resyncing &= ack.is_resyncing
            self._resend_batches(now, subscription, subscription.record_ack(now, ack.sequences))
            self._record_stored_versions(now, subscription, ack.stored_versions, is_rejected=True)
            self.deadline_s = now
        if subscription is None or ack.requests_status:
            self._send_status(now, ack.shard)

    def record_change(self, now: float, tile: int) -> None:
        shard = self._context.placement.tile_shards[tile]
        subscription = self._subscriptions.get(shard)
        if subscription is not None:
            self._record_version(now, subscription, tile)
            self.deadline_s = min(self.deadline_s, now + _TICK_S)

    def poll(self, now: float) -> None:
        self.deadline_s = now + _IDLE_TICK_S
        self._subscription_bytes = 0
        has_route = self._context.mesh.estimate_cost(TABLET_ID) < math.inf
        if has_route:
            self._reachable_s = now
        elif now - self._reachable_s > _SUBSCRIPTION_TIMEOUT_S:
            self._subscriptions.clear()
        for shard, subscription in list(self._subscriptions.items()):
            # After a disk error, every tile reads as version 0 until the shard is open again.
            if self._redirect_if_led_elsewhere(now, shard):
                continue
            self._resend_batches(now, subscription, subscription.list_expired_batches(now))
            if subscription.count_pending_tiles():
                is_ready = has_route and self._can_serve(now, subscription)
                has_sent = is_ready and self._send_batch(now, subscription)
                self.deadline_s = min(self.deadline_s, now + (0.02 if has_sent else 2 * _TICK_S))
            self._subscription_bytes += subscription.count_bytes()
        if has_route and now >= self._status_s:
            self._status_s = now + _IDLE_TICK_S / 2
            self._push_statuses(now)

    def _redirect_if_led_elsewhere(self, now: float, shard: int) -> bool:
        if shard >= len(self._context.placement.members):
            return True
        info = self._service.get_shard_info(now, shard)
        if info is not None and info.leader in (None, self._context.node_id):
            return False
        self._subscriptions.pop(shard, None)
        redirect = self._service.create_redirect(shard)
        self._context.send_message(now, TABLET_ID, redirect, TrafficClass.CONTROL)
        return True

    def _can_serve(self, now: float, subscription: Subscription) -> bool:
        info = self._service.get_shard_info(now, subscription.shard)
        return info is not None and info.readable and info.applied_index >= subscription.min_index

    def _record_version(self, now: float, subscription: Subscription, tile: int) -> None:
        subscription.record_version(now, tile, self._service.get_tile_version(tile))

    def _record_stored_versions(
        self,
        now: float,
        subscription: Subscription,
        stored_versions: tuple[StoredVersion, ...],
        *,
        is_rejected: bool,
    ) -> None:
        """A late report only makes a view travel again, since the tablet's versions never fall."""
        for stored_version in stored_versions:
            if stored_version.tile in subscription:
                subscription.record_stored_version(stored_version, is_rejected)
                self._record_version(now, subscription, stored_version.tile)

    def _resend_batches(self, now: float, subscription: Subscription, sequences: list[int]) -> None:
        for sequence in sequences:
            self._timeout_count += 1
            for tile in subscription.revert_batch(sequence):
                self._record_version(now, subscription, tile)

    def _send_batch(self, now: float, subscription: Subscription) -> bool:
        """Send at most one message, so that the radio is served in between."""
        for tile in subscription.list_unmeasured_tiles(now):
            subscription.record_gain(now, tile, *self._measure_gains(subscription, tile))
        priority, tiles = subscription.select_tiles(now, self._context.mesh.get_contention())
        coded_views: list[CodedView] = []
        metadata: list[ViewMetadata] = []
        max_bytes = min(max(subscription.window_bytes, _MIN_BATCH_BYTES), _MAX_BATCH_BYTES)
        for tile in tiles:
            if count_view_bytes(coded_views) < max_bytes and (
                encoded := self._encode_view(subscription, tile, priority)
            ):
                coded_views.append(encoded[0])
                metadata.append(encoded[1])
        info = self._service.get_shard_info(now, subscription.shard)
        if info is None or not coded_views:
            return False
        sequence, is_refinement = subscription.sequence + 1, priority == FeedPriority.REFINEMENT
        message = FeedViews(
            sequence, info.applied_index, is_refinement, tuple(coded_views), tuple(metadata)
        )
        # One busy relay starves idle traffic, so it is used only where frames can collide, while
        # the map grows, and not for appearance, which has already waited for the geometry.
        is_idle = is_refinement and self._context.plan.radio.shared_channel
        is_idle = is_idle and now - self.permit_s > PERMIT_LIFETIME_S
        is_idle = is_idle and not subscription.has_color_gain(coded.tile for coded in coded_views)
        traffic_class = TrafficClass.APPEARANCE if is_idle else TrafficClass.FEED
        if not self._context.send_message(
            now, TABLET_ID, message, traffic_class, priority=priority
        ):
            return False
        subscription.record_batch(now, priority, message)
        self._view_counts[priority] += len(coded_views)
        self._view_bytes[priority] += sum(len(coded.data) for coded in coded_views)
        return True

    def _load_reference(
        self, subscription: Subscription, tile: int
    ) -> tuple[ViewId, TileView] | tuple[None, None]:
        """Return the tablet's view of `tile`, unless its state is gone or one was rejected."""
        held = subscription.get_sent_version(tile)
        if not held.version or subscription.is_rejected(tile):
            return None, None
        state = self._service.load_state(tile, held.version)
        if state is None:
            return None, None
        name = ViewId(held.version, state.digest, held.quality)
        return name, self._context.model.build_view(state, held.quality)

    def _measure_gains(self, subscription: Subscription, tile: int) -> tuple[float, float]:
        """Return what a view would gain in geometry and in appearance."""
        state, model = self._service.load_state(tile), self._context.model
        if state is None:
            return 0.0, 0.0
        _, reference = self._load_reference(subscription, tile)
        quality = Quality.GEOMETRY if reference is None else reference.quality
        view = model.build_view(state, quality)
        gain_m2 = model.measure_gain(view, reference)
        if state.appearance and quality != Quality.FULL:
            view = model.build_view(state, Quality.FULL)
        if view.appearance and model.appearance.has_new_markings(view, reference):
            gain_m2 += _MARKING_GAIN_M2
        return gain_m2, model.appearance.measure_gain(view, reference)

    def _encode_view(
        self, subscription: Subscription, tile: int, priority: FeedPriority
    ) -> tuple[CodedView, ViewMetadata] | None:
        state = self._service.load_state(tile)
        if state is None:
            return None
        quality = max(
            Quality.FULL
            if state.appearance or priority != FeedPriority.GEOMETRY
            else Quality.GEOMETRY,
            subscription.get_sent_version(tile).quality,
        )
        model = self._context.model
        view, version = model.build_view(state, quality), self._service.get_tile_version(tile)
        reference_name, reference = self._load_reference(subscription, tile)
        data = model.encode_view(view, reference)
        metadata = ViewMetadata(get_observation_time(state), *state.pose_error)
        return CodedView(tile, version, state.digest, quality, data, reference_name), metadata

    def _push_statuses(self, now: float) -> None:
        """The tablet does not poll: it subscribes to whichever leader it hears from."""
        context = self._context
        for shard in range(len(context.placement.members)):
            info = self._service.get_shard_info(now, shard)
            if info is None or info.leader != context.node_id or not info.connected:
                self._statuses.pop(shard, None)
                continue
            sent_s, was_current = self._statuses.get(shard, (-math.inf, False))
            subscription, interval_s = self._subscriptions.get(shard), STATUS_INTERVAL_S
            if subscription is None:
                interval_s = _ANNOUNCEMENT_INTERVAL_S
            elif subscription.is_resyncing:
                interval_s = _RESYNC_STATUS_INTERVAL_S
            elif not (was_current or subscription.count_pending_tiles()):
                interval_s = STATUS_INTERVAL_S / 2
            if now - sent_s >= interval_s:
                self._send_status(now, shard)

    def _send_status(self, now: float, shard: int) -> None:
        subscription = self._subscriptions.get(shard)
        info = self._service.get_shard_info(now, shard)
        if subscription is None:
            is_leader = info is not None and info.connected and info.leader == self._context.node_id
            status = FeedStatus(shard, 0, is_leader, 0, b"")
        else:
            status = subscription.create_status(
                info is not None and info.connected and self._can_serve(now, subscription),
                self._service.get_restoration_mask(now, shard),
            )
        self._statuses[shard] = now, not status.pending_count
        self._context.send_message(
            now, TABLET_ID, status, TrafficClass.CONTROL, key=("status", shard)
        )
