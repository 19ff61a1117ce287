"""The tablet's subscription to one shard: confirm an index, subscribe, acknowledge, fail over."""

import math
from collections import deque
from typing import Final

from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.feed_messages import (
    MAX_ACK_DELAY_S,
    STATUS_INTERVAL_S,
    FeedAck,
    FeedStatus,
    FeedViews,
    StoredVersion,
    Subscribe,
    compute_window_bytes,
    count_view_bytes,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.view_restorer import find_held_epoch
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Message, Quality, ReadRequest, Redirect, ViewId
from tilemesh.protocol.stations import estimate_flight_s
from tilemesh.protocol.versions import remove_epoch, replace_epoch

_SILENCE_S: Final = 1.5 * STATUS_INTERVAL_S
"""The tablet polls only a shard whose leader has sent no status for this long."""
_FLIGHT_MARGIN: Final = 1.5
_MAX_UNACKNOWLEDGED_BYTES: Final = 1500
_REFINEMENT_ACK_DELAY_S: Final = 1.0
"""The round trip of refinements sets their window."""
_MISSED_POLL_LIMIT: Final = 2
_REDIRECT_DELAY_S: Final = 0.5
"""For each earlier redirect or timeout since the last answer."""
_MAX_REDIRECT_DELAY_S: Final = 5.0
_MAX_TIMEOUT_S: Final = 10.0
_MAX_HOLDING_COUNT: Final = 1000
"""Per message; the remainder follows in acknowledgements."""
_MAX_PRIORITY_TILE_COUNT: Final = 1000
"""Per shard, so that a subscription fits one message."""
_RESYNC_TIMEOUT_S: Final = 20.0
"""Without progress for this long, only queries that need the shard's tiles still wait for it."""
_MAX_STORED_SEQUENCE_COUNT: Final = 1000
_NO_VIEW: Final = ViewId(0, 0, Quality.EVIDENCE)


class ShardSubscription:
    """Reads one shard from its leader, or from any member while it has none."""

    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        views: ViewCache,
        shard: int,
        now: float,
        contact_s: float | None,
    ) -> None:
        """`contact_s` is from an earlier boot. Without it, the shard may still be dormant."""
        self._context = context
        self._directory = directory
        self._views = views
        self._shard = shard
        self._route = directory.get_route(shard)
        self._tiles = context.placement.get_tiles(shard)
        self._priority_tiles: tuple[int, ...] = ()
        self._epoch = 0
        self._is_subscribed = False
        self._sequences: list[int] = []
        self._rejected_tiles: list[int] = []
        """Reported in the same message as `_sequences`, which alone would claim them as stored."""
        self._unreported_tiles: dict[int, None] = {}
        self._missed_poll_count = 0
        self._ack_s = math.inf
        plan = context.plan
        flight_s = float(estimate_flight_s(plan, plan.entrance, context.placement.centers[shard]))
        launch_s = plan.replica_count * plan.navigation.launch_interval_s
        self.awake_s = now + (launch_s + _FLIGHT_MARGIN * flight_s) * (contact_s is None)
        """From when the shard should have a leader."""
        self._poll_s = self.awake_s + _SILENCE_S * (contact_s is None)
        self._first_poll_s = -math.inf
        self._is_feed_idle = False
        """The leader has pending tiles, and has sent none since its previous status."""
        self._has_new_batch = False
        self._round_trip = RoundTripEstimator(0.5)
        self._unacknowledged_bytes = 0
        self.request_id = context.platform.random.getrandbits(32)
        """Identifies this boot's request for a confirmed index."""
        self.contact_s = contact_s
        self.pending_count: int | None = None
        self.outdated_tiles: set[int] = set() if contact_s is None else set(self._tiles)
        """Those that may have newer geometry. The status of an earlier boot clears none."""
        self.unverified_tiles = set[int]()
        """Those of which an earlier boot may have served a higher version, from a newer disk."""
        self._missing_tiles = set[int]()
        """Their newest view was not stored. The leader counts a deferred one as delivered."""
        self._resync_deadline_s = 0.0
        self._stored_sequences = deque[int](maxlen=_MAX_STORED_SEQUENCE_COUNT)

    def start_resync(self, now: float) -> None:
        self.unverified_tiles, self._poll_s = set(self._tiles), now
        self._resync_deadline_s = now + _RESYNC_TIMEOUT_S

    def get_resync_deadline(self) -> float:
        """Return until when readers should wait for the shard's versions, or 0."""
        return self._resync_deadline_s if self.unverified_tiles else 0.0

    def poll(self, now: float, accepts_refinements: bool) -> None:
        is_ack_due = now >= self._ack_s or (self._is_feed_idle and accepts_refinements)
        if now >= self._poll_s:
            self._send_poll(now, accepts_refinements)
        elif is_ack_due and self._is_subscribed:
            self._send_ack(now, accepts_refinements, requests_status=False)

    def set_priority_tiles(self, now: float, tiles: frozenset[int]) -> None:
        priority_tiles = tuple(filter(tiles.__contains__, self._tiles))[:_MAX_PRIORITY_TILE_COUNT]
        if priority_tiles != self._priority_tiles:
            self._priority_tiles = priority_tiles
            self._restart(now)

    def record_confirmed_index(self, now: float, index: int) -> None:
        if self._route.min_index is None:
            self._restart(now)
        epoch = find_held_epoch(self._views, self._tiles)
        self._directory.record_index(self._shard, max(index, replace_epoch(0, epoch)))

    def request_views(self, now: float, tiles: list[int]) -> None:
        """Report what is held of `tiles`, so that the leader sends their latest views whole."""
        if tiles:
            self._unreported_tiles |= dict.fromkeys(tiles)
            self.outdated_tiles.update(tiles)
            self._extend_resync(now)
            self._ack_s = now

    def accepts_index(self, index: int) -> bool:
        """Return whether state at log `index` is as new as any that an earlier boot has read."""
        return self._route.min_index is not None and index >= self._route.min_index

    def record_batch(self, now: float, batch: FeedViews, rejected_tiles: list[int]) -> None:
        """Acknowledge `batch`. For tiles whose view was not stored, report what is held instead."""
        self._missed_poll_count = min(self._missed_poll_count, 1)  # The path is only slow.
        if self._is_subscribed:
            self._poll_s = max(self._poll_s, now + STATUS_INTERVAL_S)
        epoch_index = batch.index - remove_epoch(batch.index)
        self._route.min_index = max(self._route.min_index or 0, epoch_index)
        self._sequences.append(batch.sequence)
        self._has_new_batch = True
        self._rejected_tiles += rejected_tiles
        self._unacknowledged_bytes += count_view_bytes(batch.views)
        window_bytes = compute_window_bytes(
            self._context.plan, len(self._context.placement.members)
        )
        max_bytes = min(window_bytes / 2, _MAX_UNACKNOWLEDGED_BYTES)
        delay_s = _REFINEMENT_ACK_DELAY_S if batch.is_refinement else MAX_ACK_DELAY_S
        if self._priority_tiles or rejected_tiles or self._unacknowledged_bytes >= max_bytes:
            delay_s = 0
        self._ack_s = min(self._ack_s, now + delay_s)
        missing_tiles = {
            view.tile
            for view in batch.views
            if (self._views.get_name(view.tile) or _NO_VIEW).version < view.version
        }
        held_tiles = {view.tile for view in batch.views} - missing_tiles
        if missing_tiles - self._missing_tiles:
            self._extend_resync(now)
        self._missing_tiles = self._missing_tiles - held_tiles | missing_tiles
        self.outdated_tiles = self.outdated_tiles - held_tiles | missing_tiles
        self._record_resync_progress(now, self.unverified_tiles - held_tiles)
        if not missing_tiles:
            self._stored_sequences.append(batch.sequence)

    def handle_status(self, now: float, source: int, status: FeedStatus) -> None:
        if source != self._route.target:
            is_new_leader = status.is_connected and (status.epoch == 0 or not self._is_subscribed)
            if is_new_leader and 0 < source <= self._context.plan.replica_count:
                self._route.candidates = list(dict.fromkeys([source, *self._route.candidates]))
                self._restart(now)
            return
        # Epoch 0 means that `source` has no subscription, and is also the initial `_epoch`.
        if status.epoch == 0 or status.epoch != self._epoch:
            if self._is_subscribed or not self._missed_poll_count:
                self._restart(now)
            return
        self._is_subscribed = True
        if not status.is_connected:
            return
        if self._missed_poll_count:
            self._round_trip.add_sample(min(now - self._first_poll_s, _MAX_TIMEOUT_S))
        self._missed_poll_count = 0
        self._directory.record_answer(self._shard)
        self.contact_s, self.awake_s = now, min(now, self.awake_s)
        self.pending_count = status.pending_count
        mask = int.from_bytes(status.outdated_mask, "little")
        if not set(status.unacknowledged_sequences).issubset(self._stored_sequences):
            mask |= int.from_bytes(status.unacknowledged_mask, "little")
        self.outdated_tiles = {tile for bit, tile in enumerate(self._tiles) if mask >> bit & 1}
        self.outdated_tiles |= self._missing_tiles
        self._record_resync_progress(now, self.unverified_tiles & self.outdated_tiles)
        self._is_feed_idle = bool(status.pending_count) and not self._has_new_batch
        self._has_new_batch = False
        # The operator's recovery voids the confirmed index.
        self._poll_s = now + _SILENCE_S * (self._route.min_index is not None)

    def handle_redirect(self, now: float, source: int, redirect: Redirect) -> None:
        if source == self._route.target:
            delay_s = min(_REDIRECT_DELAY_S * self._route.timeout_count, _MAX_REDIRECT_DELAY_S)
            self._directory.handle_redirect(source, redirect)
            self._restart(now + delay_s)

    def _record_resync_progress(self, now: float, unverified_tiles: set[int]) -> None:
        if self.unverified_tiles and not unverified_tiles:
            self._ack_s = now
        if unverified_tiles != self.unverified_tiles:
            self._extend_resync(now)
        self.unverified_tiles = unverified_tiles

    def _extend_resync(self, now: float) -> None:
        if now < self._resync_deadline_s:
            self._resync_deadline_s = now + _RESYNC_TIMEOUT_S

    def _restart(self, at_s: float) -> None:
        self._epoch = self._context.platform.random.randrange(1, 2**32)
        self._is_subscribed = False
        self._sequences, self._rejected_tiles = [], []
        self._missed_poll_count = 0
        self._poll_s = at_s

    def _send_poll(self, now: float, accepts_refinements: bool) -> None:
        if self._missed_poll_count >= _MISSED_POLL_LIMIT:
            self._directory.record_timeout(self._shard, self._route.target)
            self._restart(now)
        if not self._missed_poll_count:
            self._first_poll_s = now
        self._missed_poll_count += 1
        min_index = self._route.min_index
        destination = self._route.target
        min_timeout_s = 2.0 + min(8.0, 0.45 * self._context.mesh.estimate_cost(destination))
        self._poll_s = now + self._round_trip.get_timeout_s(min_timeout_s, _MAX_TIMEOUT_S)
        if min_index is None:
            request = ReadRequest(self.request_id, self._tiles[0], Quality.EVIDENCE, 0, None)
            self._send(now, destination, request)
        elif self._is_subscribed:
            self._send_ack(now, accepts_refinements, requests_status=True)
        else:
            self._unreported_tiles = dict.fromkeys(filter(self._views.get_name, self._tiles))
            stored_versions = self._pop_stored_versions()
            self._send(
                now,
                destination,
                Subscribe(
                    self._shard,
                    self._epoch,
                    min_index,
                    stored_versions,
                    self._priority_tiles,
                    bool(self.unverified_tiles),
                ),
            )

    def _send_ack(self, now: float, accepts_refinements: bool, *, requests_status: bool) -> None:
        self._unreported_tiles = dict.fromkeys(self._rejected_tiles) | self._unreported_tiles
        stored_versions, sequences = self._pop_stored_versions(), tuple(self._sequences)
        self._sequences, self._rejected_tiles = [], []
        ack = FeedAck(
            self._shard,
            self._epoch,
            sequences,
            stored_versions,
            accepts_refinements,
            requests_status,
            bool(self.unverified_tiles),
        )
        self._unacknowledged_bytes, self._is_feed_idle = 0, False
        self._ack_s = now if self._unreported_tiles else math.inf
        self._send(now, self._route.target, ack)

    def _pop_stored_versions(self) -> tuple[StoredVersion, ...]:
        tiles = list(self._unreported_tiles)
        self._unreported_tiles = dict.fromkeys(tiles[_MAX_HOLDING_COUNT:])
        names = {
            tile: self._views.get_name(tile) or _NO_VIEW for tile in tiles[:_MAX_HOLDING_COUNT]
        }
        return tuple(
            StoredVersion(tile, name.version, name.quality) for tile, name in names.items()
        )

    def _send(self, now: float, destination: int, message: Message) -> None:
        self._context.send_message(now, destination, message, TrafficClass.CONTROL)
