"""Joins a tablet's archives with the logs of the present sortie.

For each tile, the tablet asks where the sortie's state came from. If its own archives go further,
it restores the missing deltas. If they are behind, it fetches the state, or rebuilds it from
other tablets' logs, so that it can continue the next sortie. It also restores the logs that
a recovery has superseded. Nothing is stored about the progress: after a restart, it begins again.
"""

import math
import sqlite3
from contextlib import suppress
from itertools import chain, islice
from typing import Final

from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.delta_restorer import DeltaRestorer
from tilemesh.nodes.tablet.history_copier import HistoryCopier
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import CodedView, ViewId
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.deadline import compute_half_time
from tilemesh.replication.archive.messages import LogPosition
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.records import (
    MAX_QUERY_TILE_COUNT,
    Origin,
    OriginList,
    OriginQuery,
    TileCheckpoint,
)
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.wire import RestoreReply

_MIN_TIMEOUT_S: Final = 4.0
_RESUME_INTERVAL_S: Final = 30.0
_STALL_TIMEOUT_S: Final = 20.0
_TILES_PER_POLL: Final = 8
"""Each is replayed, which takes tens of milliseconds."""


class Reconciler:
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        views: ViewCache,
        checkpoint: CheckpointCopy,
        history: SiteHistory,
        copier: HistoryCopier,
    ) -> None:
        self._context, self._views, self._checkpoint = context, views, checkpoint
        self._history, self._copier, plan = history, copier, context.plan
        self._restorer = DeltaRestorer(context, directory)
        tiles = range(plan.grid.tile_count if plan.sortie.number else 0)
        self._unknown_tiles = dict.fromkeys(tiles)
        self._origins: dict[int, Origin] = {}
        self._due_tiles: dict[int, None] = {}
        """Those of `_origins` that are next to be compared with the archives."""
        self._compared_change_count = 0
        self._min_versions: dict[int, int] = {}
        """By tile, the version of this sortie from which it includes the held view."""
        self._offered_logs: set[tuple[int, int, LogPosition]] = set()
        """The shard, the epoch that has superseded the log, and its end."""
        self._query_retries = RetrySchedule(RequestTimers(context.mesh, _MIN_TIMEOUT_S))
        self._miss_count = 0
        self._built_origins: list[Origin] = []
        """Of a checkpoint that this tablet has built. The first `poll` has the views for them."""
        self._resumed_times: dict[int, float] = {}
        """By shard."""
        self._restored_at = -math.inf
        self.deferred_tiles: set[int] = set()
        with suppress(sqlite3.Error):
            if tiles and checkpoint.file.is_built(plan.sortie.checkpoint_digest):
                for record in filter(None, map(checkpoint.file.read_tile, tiles)):
                    self._built_origins.append(record.origin)

    @property
    def is_idle(self) -> bool:
        has_deltas = self._restorer.pending_counts or self._due_tiles
        return not (has_deltas or self.count_missing_tiles() or self._copier.is_copying)

    def count_missing_tiles(self) -> int:
        """Return how many tiles' logs this tablet cannot replay yet, for lack of their start."""
        return len(self._unknown_tiles.keys() | self._checkpoint.missing_tiles.keys())

    def defer_view(self, coded: CodedView) -> bool | None:
        """Return whether `coded` may lack what the held view has, or None if no archive says."""
        tile, held = coded.tile, self._views.get_name(coded.tile)
        if held is None or get_epoch(held.version) >= self._context.plan.sortie.first_epoch:
            return None
        if self._is_pending(tile):
            self.deferred_tiles.add(tile)
            return True
        min_version = self._min_versions.get(tile)
        if min_version is None or 0 < get_epoch(min_version) < get_epoch(coded.version):
            return None
        return coded.version < min_version

    def is_restoring(self, now: float) -> bool:
        """Return whether deltas are on their way, which colour and the archive must not delay."""
        return bool(self._restorer.pending_counts) and now < self._restored_at + _STALL_TIMEOUT_S

    def pop_resumed_shards(self, now: float) -> set[int]:
        """Return the shards whose leaders must send deferred views again.

        A leader sends all of them, so a shard with further pending tiles waits for an interval.
        """
        tile_shards = self._context.placement.tile_shards
        tiles = {tile for tile in self.deferred_tiles if not self._is_pending(tile)}
        shards = {tile_shards[tile] for tile in tiles}
        for shard in shards & {tile_shards[tile] for tile in self.deferred_tiles - tiles}:
            if now < self._resumed_times.setdefault(shard, now) + _RESUME_INTERVAL_S:
                shards.remove(shard)
        self._resumed_times |= dict.fromkeys(shards, now)
        self.deferred_tiles -= {tile for tile in tiles if tile_shards[tile] in shards}
        return shards

    def handle_origins(self, now: float, message: OriginList) -> None:
        origins = {item.tile: item for item in message.origins if item.tile in self._unknown_tiles}
        self._origins |= origins
        self._due_tiles |= dict.fromkeys(origins)
        self._miss_count -= bool(origins)
        self._query_retries.record_reply(now)

    def handle_reply(self, now: float, reply: RestoreReply) -> None:
        for tile, version in self._restorer.handle_reply(now, reply):
            self._restored_at = now
            if not version:
                self._min_versions.pop(tile, None)
            elif tile in self._min_versions:
                self._min_versions[tile] = max(version, self._min_versions[tile])

    def poll(self, now: float, has_spare_air_time: bool) -> None:
        with suppress(sqlite3.Error):
            while self._built_origins:
                self._queue_missing_deltas(origin := self._built_origins[-1])
                self._origins[origin.tile] = self._built_origins.pop()
                self._unknown_tiles.pop(origin.tile, None)
        urgent_tiles = list(chain.from_iterable(self._history.blocking_tiles.values()))
        self._checkpoint.urgent_tiles = urgent_tiles
        with suppress(sqlite3.Error):
            for tile in urgent_tiles:
                self._checkpoint.request_tiles([tile])
        may_copy = has_spare_air_time or now >= compute_half_time(self._context.plan)
        if may_copy:
            self._copier.poll(now)
        if may_copy or urgent_tiles:
            self._checkpoint.poll(now)  # The next sortie needs it, however many logs come first.
        if not self._copier.is_copying and self._compared_change_count < self._copier.change_count:
            self._compared_change_count = self._copier.change_count
            self._due_tiles = dict.fromkeys(self._origins)
        with suppress(sqlite3.Error):  # The next call tries again.
            for tile in list(islice(self._due_tiles, _TILES_PER_POLL)):
                self._compare_tile(self._origins[tile])
                del self._due_tiles[tile]
                self._unknown_tiles.pop(tile, None)
            self._queue_superseded_logs()
        if self._unknown_tiles and not self._due_tiles and now >= self._query_retries.due_at:
            query = OriginQuery(tuple(islice(self._unknown_tiles, MAX_QUERY_TILE_COUNT)))
            peer = self._checkpoint.choose_peer(max(self._miss_count, 0))
            self._context.send_message(now, peer, query, TrafficClass.CONTROL, key="origins")
            self._query_retries.record_attempt(now, peer)
            self._miss_count += 1
        self._restorer.poll(now)

    def _is_pending(self, tile: int) -> bool:
        return tile in self._unknown_tiles or tile in self._restorer.pending_counts

    def _compare_tile(self, origin: Origin) -> None:
        tile, sortie = origin.tile, self._context.plan.sortie.number
        own = self._history.rebuild_tile(tile, sortie).checkpoint
        if own.origin == origin:
            self._checkpoint.add_tile(own)
        elif not origin.version:
            self._checkpoint.add_tile(TileCheckpoint(origin))
        self._checkpoint.request_tiles([tile])
        self._queue_missing_deltas(origin)

    def _queue_missing_deltas(self, origin: Origin) -> None:
        """A held view that the tile will then include needs no merge."""
        tile, deltas = origin.tile, self._history.list_missing_deltas(origin)
        self._restorer.add_deltas(deltas or ())
        held = self._views.get_name(tile)
        if held is None or get_epoch(held.version) >= self._context.plan.sortie.first_epoch:
            return
        if _includes_view(origin, held) or (
            deltas is not None and self._history.can_restore_state(origin, held.digest)
        ):
            self._min_versions.setdefault(tile, 0)

    def _queue_superseded_logs(self) -> None:
        sortie = self._context.plan.sortie
        for shard, tree in self._history.open_archive(sortie.number).trees.items():
            is_known = 0 <= shard < len(self._context.placement.members)
            if not is_known or (epoch := self._restorer.get_epoch(shard)) <= sortie.first_epoch:
                continue
            for end in tree.list_committed_ends():
                source_epoch, key = get_term_epoch(end.term), (shard, epoch, end)
                if source_epoch < epoch and key not in self._offered_logs:
                    if (deltas := self._history.list_log_deltas(shard, end)) is None:
                        continue
                    self._restorer.add_deltas(deltas, source_epoch)
                    self._offered_logs.add(key)


def _includes_view(origin: Origin, view: ViewId) -> bool:
    is_earlier = (
        get_epoch(view.version) == get_epoch(origin.version) and view.version < origin.version
    )
    return is_earlier or view.digest == origin.digest
