"""A tablet's side of the feed: its announcement, and what it knows of every shard."""

from collections.abc import Collection
from typing import Final

from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.appearance_permit import PermitIssuer
from tilemesh.nodes.feed_messages import Announcement, FeedStatus, FeedViews
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.feed_credit import CreditController
from tilemesh.nodes.tablet.shard_feed import ShardFeed
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.nodes.tablet.view_restorer import find_held_epoch
from tilemesh.nodes.tablet_precedence import CreditLimiter
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.stations import estimate_flight_s
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.raft.epochs import get_term_epoch

_FLIGHT_MARGIN: Final = 1.5
_INITIAL_TRANSIT_S: Final = 2.0


class FeedReceiver:
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        views: ViewCache,
        now: float,
        stored_status: SwarmStatus | None,
    ) -> None:
        self._context, self._directory, self._views = context, directory, views
        self.nonce = context.platform.random.getrandbits(32)
        self.permits = PermitIssuer(context.plan, now)
        self._credits = CreditController(context.plan.radio, now)
        transit, plan = RoundTripEstimator(_INITIAL_TRANSIT_S), context.plan
        self.feeds: dict[int, ShardFeed] = {}
        """By shard that has tiles."""
        self._epochs: dict[int, int] = {}
        """By shard, the latest that this tablet has held or heard of."""
        self._blank_epochs: dict[int, int] = {}
        self.has_spare_air_time = False
        """The map has stopped growing, so other transfers do not delay it."""
        launch_s = len(plan.replica_ids) * plan.navigation.launch_interval_s
        launch_s += max(0.0, plan.sortie.start_s - now)
        for shard, center in enumerate(context.placement.centers):
            if len(tiles := context.placement.get_tiles(shard)):
                self.feeds[shard] = feed = ShardFeed(shard, tiles, views, transit)
                self._epochs[shard] = find_held_epoch(views, tiles)
                feed.contact_at = stored_status.shard_contact_s[shard] if stored_status else None
                flight_s = _FLIGHT_MARGIN * float(estimate_flight_s(plan, plan.entrance, center))
                feed.leader_due_at = now + (launch_s + flight_s) * (feed.contact_at is None)
        self._limiter = CreditLimiter(context, len(self.feeds))

    def is_drained(self) -> bool:
        return all(
            f.status and f.is_synced and not f.status.pending_count for f in self.feeds.values()
        )

    def get_epoch(self, tile: int) -> int:
        """Return the latest epoch of the tile's shard that this tablet has held or heard of."""
        return self._epochs[self._context.placement.tile_shards[tile]]

    def start_resync(self, now: float) -> None:
        """Another boot may have served newer views, so only a new confirmation counts."""
        self.nonce = self._context.platform.random.getrandbits(32)
        self._credits = CreditController(self._context.plan.radio, now)
        for feed in self.feeds.values():
            feed.start_resync(now)

    def set_priority_tiles(self, tiles: Collection[int]) -> None:
        for feed in self.feeds.values():
            feed.set_priority_tiles(tiles)

    def accept_batch(self, now: float, batch: FeedViews) -> ShardFeed | None:
        """Return the batch's feed, unless its views may be older than what has been served."""
        feed, tile_shards = (
            self._find_feed(batch, get_epoch(batch.index)),
            self._context.placement.tile_shards,
        )
        tiles = (item.tile for items in (batch.views, batch.observations) for item in items)
        if feed is None or any(
            t >= len(tile_shards) or tile_shards[t] != feed.shard for t in tiles
        ):
            return None
        self._credits.record_batch(now, batch)
        return feed

    def handle_status(self, now: float, created_at: float, source: int, status: FeedStatus) -> None:
        epoch = get_term_epoch(status.session_id.term)
        feed = self._find_feed(status, epoch) if source in self._context.plan.replica_ids else None
        was_silent = feed is not None and feed.is_silent(created_at)
        if feed and feed.record_status(now, created_at, source, status):
            if was_silent and (feed.outdated_tiles or not feed.is_synced):
                self.permits.revoke_permit(now)
            self._directory.record_leader(status.shard, source)
            self._directory.record_index(status.shard, replace_epoch(0, epoch))

    def pop_blank_tiles(self) -> dict[int, int]:
        """Return, with their versions, the tiles that a recovered shard has shown to be blank.

        No leader sends those. Their deltas may all be lost, but their versions must not fall to 0.
        """
        versions = {}
        for shard, feed in self.feeds.items():
            epoch = get_term_epoch(feed.status.session_id.term) if feed.status else 0
            if epoch > self._blank_epochs.get(shard, 0) and feed.has_synced_session:
                version, outdated_tiles = replace_epoch(0, epoch), feed.outdated_tiles
                for tile in feed.tiles:
                    held_version = held.version if (held := self._views.get_name(tile)) else 0
                    is_blank = not remove_epoch(held_version) and tile not in outdated_tiles
                    if is_blank and held_version < version:
                        versions[tile] = version
                if not outdated_tiles:
                    self._blank_epochs[shard] = epoch
        return versions

    def poll(self, now: float, is_catching_up: bool, backlog_at: float) -> None:
        """`is_catching_up` leaves the air time of colour to restored deltas, or to the archives.

        `backlog_at` is when a scout last had a backlog.
        """
        context, feeds = self._context, self.feeds.values()
        credit = self._credits.compute_credit(now, feeds, self.permits.check_permit(now))
        credit = self._limiter.limit_credit(credit)
        if is_catching_up:
            credit = credit._replace(accepts_refinements=False, has_permit=False)
        has_backlog = now - backlog_at < compute_silence_timeout(context.plan)
        is_lightly_loaded = credit.accepts_refinements and self._credits.is_geometry_light
        self.has_spare_air_time = credit.has_permit and is_lightly_loaded
        context.mesh.set_announcement(now, Announcement(self.nonce, credit, has_backlog).encode())
        retry_factor, delay_s = context.mesh.get_retry_factor(), self._credits.capacity.delay_s
        for feed in feeds:
            for request in feed.pop_requests(now, self.nonce, retry_factor, delay_s):
                key = "feed", feed.shard, request.first_tile
                context.send_message(now, feed.leader_id, request, TrafficClass.CONTROL, key=key)

    def _find_feed(self, message: FeedViews | FeedStatus, epoch: int) -> ShardFeed | None:
        feed = self.feeds.get(message.shard)
        if feed is None or not self._has_own_nonce(message) or epoch < self._epochs[feed.shard]:
            return None
        self._epochs[feed.shard] = epoch
        return feed

    def _has_own_nonce(self, message: FeedViews | FeedStatus) -> bool:
        return message.nonce == self.nonce
