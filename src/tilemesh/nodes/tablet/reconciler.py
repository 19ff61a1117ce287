"""Joins a tablet's history with the checkpoint from which a sortie has started.

For each tile, the tablet asks where the sortie's state came from. If its own archive goes further,
it offers the missing deltas to the shard's leader, whose outcome records apply each once. If it is
behind, it fetches the state, so that it can continue the next sortie. Nothing is stored about the
progress: after a restart, it begins again.
"""

import sqlite3
from collections import defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Final

from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import CodedView, Restored, ViewId
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.deadline import compute_half_time
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.records import (
    MAX_QUERY_TILE_COUNT,
    Origin,
    OriginList,
    OriginQuery,
)
from tilemesh.replication.wire import (
    MAX_RESTORE_COUNT,
    RESTORE_BATCH_BYTES,
    RestoreReply,
    RestoreRequest,
)

_MIN_TIMEOUT_S: Final = 4.0
_TILES_PER_POLL: Final = 8
"""Each is replayed, which takes tens of milliseconds."""


@dataclass(slots=True)
class _Restoration:
    retries: RetrySchedule
    commands: deque[Restored] = field(default_factory=deque)
    request: RestoreRequest | None = None


class Reconciler:
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        views: ViewCache,
        checkpoint: CheckpointCopy,
    ) -> None:
        self._context, self._directory, self._views = context, directory, views
        self._checkpoint, plan = checkpoint, context.plan
        self._history = SiteHistory(context.platform.disk.open_file, plan, context.model)
        tiles = range(plan.grid.tile_count if plan.sortie.number else 0)
        self._unknown_tiles = dict.fromkeys(tiles)
        self._origins: dict[int, Origin] = {}
        """Of the unknown tiles that are next to be compared."""
        self._min_versions: dict[int, int] = {}
        """By tile, the version of this sortie from which it includes the held view."""
        timers = RequestTimers(context.mesh, _MIN_TIMEOUT_S)
        self._query_retries, self._miss_count = RetrySchedule(timers), 0
        self._restorations = defaultdict[int, _Restoration](
            lambda: _Restoration(RetrySchedule(timers))
        )
        """By shard."""
        self.deferred_tiles: set[int] = set()
        with suppress(sqlite3.Error):
            if tiles and checkpoint.file.is_built(plan.sortie.checkpoint_digest):
                for record in filter(None, map(checkpoint.file.read_tile, tiles)):
                    self._queue_missing_deltas(record.origin)
                    del self._unknown_tiles[record.origin.tile]

    @property
    def is_idle(self) -> bool:
        has_commands = any(item.commands for item in self._restorations.values())
        return not (self._unknown_tiles or has_commands or self._checkpoint.missing_tiles)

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

    def pop_resumed_shards(self) -> set[int]:
        """Return the shards whose leaders must send deferred views again."""
        tiles = {tile for tile in self.deferred_tiles if not self._is_pending(tile)}
        self.deferred_tiles -= tiles
        return {self._context.placement.tile_shards[tile] for tile in tiles}

    def handle_origins(self, now: float, message: OriginList) -> None:
        origins = {item.tile: item for item in message.origins if item.tile in self._unknown_tiles}
        self._origins |= origins
        self._miss_count -= bool(origins)
        self._query_retries.record_reply(now)

    def handle_reply(self, now: float, reply: RestoreReply) -> None:
        restoration = self._restorations.get(reply.shard)
        if not (restoration and restoration.request and restoration.request.is_answered_by(reply)):
            return
        restoration.request = None
        restoration.retries.record_reply(now)
        for version in reply.versions:
            tile = restoration.commands.popleft().tile
            if not version:
                self._min_versions.pop(tile, None)
            elif tile in self._min_versions:
                self._min_versions[tile] = max(version, self._min_versions[tile])

    def poll(self, now: float, has_spare_air_time: bool) -> None:
        if has_spare_air_time or now >= compute_half_time(self._context.plan):
            self._checkpoint.poll(now)
        with suppress(sqlite3.Error):  # The next call tries again.
            for origin in list(islice(self._origins.values(), _TILES_PER_POLL)):
                self._compare_tile(origin)
                del self._origins[origin.tile], self._unknown_tiles[origin.tile]
        if self._unknown_tiles and not self._origins and now >= self._query_retries.due_at:
            query = OriginQuery(tuple(islice(self._unknown_tiles, MAX_QUERY_TILE_COUNT)))
            peer = self._checkpoint.choose_peer(max(self._miss_count, 0))
            self._context.send_message(now, peer, query, TrafficClass.CONTROL, key="origins")
            self._query_retries.record_attempt(now, peer)
            self._miss_count += 1
        for shard, restoration in self._restorations.items():
            if restoration.commands and now >= restoration.retries.due_at:
                self._send_restoration(now, shard, restoration)

    def _is_pending(self, tile: int) -> bool:
        restoration = self._restorations.get(self._context.placement.tile_shards[tile])
        commands = restoration.commands if restoration else ()
        return tile in self._unknown_tiles or any(command.tile == tile for command in commands)

    def _compare_tile(self, origin: Origin) -> None:
        tile, (own, digests) = origin.tile, self._history.rebuild_tile(origin.tile)
        if own.origin == origin and not self._checkpoint.file.read_record(tile):
            self._checkpoint.file.write_tile(own)
            self._checkpoint.file.sync()
        self._checkpoint.request_tiles([tile])
        is_restorable, held = self._queue_missing_deltas(origin), self._views.get_name(tile)
        if held and (_includes_view(origin, held) or (is_restorable and held.digest in digests)):
            self._min_versions[tile] = 0

    def _queue_missing_deltas(self, origin: Origin) -> bool:
        """Return whether the tile will then include all that this tablet has archived of it."""
        deltas = self._history.list_missing_deltas(origin)
        self._restorations[self._context.placement.tile_shards[origin.tile]].commands += (
            deltas or ()
        )
        return deltas is not None

    def _send_restoration(self, now: float, shard: int, restoration: _Restoration) -> None:
        route, context = self._directory.get_route(shard), self._context
        if (epoch := get_epoch(route.min_index or 0)) < context.plan.sortie.first_epoch:
            return  # No leader has reported yet.
        if restoration.request is None or restoration.request.epoch != epoch:
            commands, size_bytes = list[Restored](), 0
            for command in islice(restoration.commands, MAX_RESTORE_COUNT):
                if size_bytes >= RESTORE_BATCH_BYTES or any(
                    other.delta_id == command.delta_id for other in commands
                ):
                    break
                commands.append(command)
                size_bytes += command.payload_bytes
            request_id = context.platform.random.getrandbits(32)
            restoration.request = RestoreRequest(shard, request_id, epoch, (), tuple(commands))
        request, key = restoration.request, ("reconcile", shard)
        context.send_message(now, route.target, request, TrafficClass.DELTA, key=key)
        restoration.retries.record_attempt(now, route.target)


def _includes_view(origin: Origin, view: ViewId) -> bool:
    is_earlier = (
        get_epoch(view.version) == get_epoch(origin.version) and view.version < origin.version
    )
    return is_earlier or view.digest == origin.digest
