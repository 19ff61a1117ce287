"""Joins a tablet's archives with the logs of the present sortie.

It restores every archived delta that the map lacks, and compares again whenever a shard's epoch or
an archive changes. It also keeps the checkpoints whole, from which the archives replay. Nothing is
stored about the progress: after a restart, it begins again.
"""

import math
import sqlite3
from contextlib import suppress
from itertools import chain
from typing import Final, NamedTuple

from msgspec.structs import replace

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.delta_restorer import DeltaRestorer
from tilemesh.nodes.tablet.history_copier import HistoryCopier
from tilemesh.nodes.tablet.history_scrubber import HistoryScrubber
from tilemesh.nodes.tablet.store import ArchiveStatus
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.messages import CodedView
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.deadline import compute_closing_time, compute_half_time
from tilemesh.replication.archive.messages import LogPosition
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.lineage import includes_view, list_missing_deltas
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.wire import RestoreReply

_RESUME_INTERVAL_S: Final = 30.0
_STALL_TIMEOUT_S: Final = 20.0
_MAX_REPLAY_COUNT: Final = 8
"""Of one poll. A tile's replay takes tens of milliseconds."""


class _ShardState(NamedTuple):
    """If it changes, the shard's tiles are compared again."""

    epoch: int
    is_final: bool = False
    superseded_ends: tuple[LogPosition, ...] = ()


class Reconciler:
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        views: ViewCache,
        checkpoint: CheckpointCopy,
        history: SiteHistory,
        copier: HistoryCopier,
        now: float,
    ) -> None:
        self._context, self._views, self._checkpoint = context, views, checkpoint
        self._history, self._copier, plan = history, copier, context.plan
        self._restorer = DeltaRestorer(context, directory)
        self._scrubber = HistoryScrubber(history, now)
        first_state = _ShardState(plan.sortie.first_epoch)
        self._shard_states = dict.fromkeys(context.placement.tile_shards, first_state)
        self._due_tiles = dict.fromkeys(range(plan.grid.tile_count if plan.sortie.number else 0))
        """Those that are next to be compared with the archives."""
        self._uncertain_tiles: set[int] = set()
        """Those with archived deltas of which this tablet cannot tell whether the map has them."""
        self._doubtful_tiles: list[int] | None = None
        """Those whose starts may lack deltas that only another tablet has. None until read."""
        self._requested_tiles: set[int] = set()
        """Those whose starts `checkpoint` was fetching at the last poll."""
        self._min_versions: dict[int, int] = {}
        """By tile, the version of this sortie from which it includes the held view."""
        self._resumed_times: dict[int, float] = {}
        """By shard."""
        self._restored_at = -math.inf
        self._has_heard_other_tablet = False
        """At the last poll, or at any since the closing time."""
        self._awaits_logs = True
        """Another tablet may have the deltas of a held view, which is better than its merge."""
        self.deferred_tiles: set[int] = set()

    @property
    def is_idle(self) -> bool:
        has_deltas = self._restorer.pending_counts or self._due_tiles
        return not (has_deltas or self._checkpoint.missing_tiles or self._copier.is_copying)

    def list_incomplete_tiles(self) -> list[int]:
        """Return those to which archived deltas have yet to be restored, by any tablet."""
        return sorted({*self._restorer.pending_counts, *(self._doubtful_tiles or ())})

    def add_missing_history(self, status: ArchiveStatus) -> ArchiveStatus:
        """Return `status`, which is of the present logs, with what else the disk lacks."""
        try:
            tiles = sorted(self._uncertain_tiles | self._scrubber.list_missing_tiles())
            sorties = self._scrubber.list_missing_sorties()
        except sqlite3.Error as error:
            return replace(status, is_complete=False, failure=status.failure or str(error))
        sorties = sorted(self._copier.list_differing_sorties().union(sorties))
        return replace(
            status,
            pending_count=status.pending_count + len(tiles),
            is_complete=status.is_complete and not (tiles or sorties),
            missing_sorties=sorties,
            missing_tiles=tiles,
            is_only_copy=not self._has_heard_other_tablet,
        )

    def defer_view(self, coded: CodedView) -> bool | None:
        """Return whether `coded` may lack what the held view has, or None if no archive says.

        The held view is then merged. That is the last resort, since a view has no evidence times.
        """
        tile, held, epoch = coded.tile, self._views.get_name(coded.tile), get_epoch(coded.version)
        if held is None or get_epoch(held.version) >= epoch or not self._has_history(tile):
            return None
        state = self._shard_states[self._context.placement.tile_shards[tile]]
        if self._is_pending(tile) or epoch > state.epoch:
            self.deferred_tiles.add(tile)
            return True
        min_version = self._min_versions.get(tile)
        return None if min_version is None else coded.version < min_version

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

    def handle_reply(self, now: float, reply: RestoreReply) -> None:
        for tile, version in self._restorer.handle_reply(now, reply):
            self._restored_at = now
            if not version:
                self._min_versions.pop(tile, None)
            elif tile in self._min_versions:
                self._min_versions[tile] = max(version, self._min_versions[tile])

    def poll(self, now: float, has_spare_air_time: bool) -> None:
        self._has_heard_other_tablet &= now >= compute_closing_time(self._context.plan)
        self._has_heard_other_tablet |= bool(self._copier.list_connected_tablets())
        may_copy = has_spare_air_time or now >= compute_half_time(self._context.plan)
        if may_copy or self._doubtful_tiles or (self._awaits_logs and self.deferred_tiles):
            self._copier.poll(now)
        with suppress(sqlite3.Error):  # The next call tries again.
            self._scrubber.poll(now)
        with suppress(sqlite3.Error):
            self._fetch_starts(now, may_copy)
        with suppress(sqlite3.Error):
            self._queue_changed_tiles(now)
            self._compare_due_tiles()
            self._update_doubtful_tiles()
        self._restorer.poll(now)

    def _has_history(self, tile: int) -> bool:
        sortie = self._context.plan.sortie.number
        with suppress(sqlite3.Error):
            return bool(sortie or self._history.get_logs(sortie, tile))
        return False

    def _is_pending(self, tile: int) -> bool:
        """Return whether the deltas of the held view may yet be found, or are being restored."""
        if tile in self._due_tiles:
            return True
        is_restoring = tile in self._restorer.pending_counts
        if tile in self._min_versions:
            return is_restoring
        held, first_epoch = self._views.get_name(tile), self._context.plan.sortie.first_epoch
        is_earlier = held is not None and get_epoch(held.version) < first_epoch
        return is_earlier and (is_restoring or self._awaits_logs)

    def _fetch_starts(self, now: float, may_copy: bool) -> None:
        """Those that acknowledgements wait for need no spare air time."""
        history, checkpoint, present = self._history, self._checkpoint, self._context.plan.sortie
        urgent_tiles = list(chain.from_iterable(history.blocking_tiles.values()))
        fetched_tiles = self._requested_tiles - checkpoint.missing_tiles.keys()
        for tile in *urgent_tiles[:_MAX_REPLAY_COUNT], *sorted(fetched_tiles):
            history.read_start(present.number, tile)
        checkpoint.set_missing_tiles(sorted(history.missing_starts[present.number]))
        self._requested_tiles = set(checkpoint.missing_tiles)
        checkpoint.urgent_tiles = urgent_tiles
        if may_copy or urgent_tiles:
            checkpoint.poll(now)

    def _queue_changed_tiles(self, now: float) -> None:
        history, plan = self._history, self._context.plan
        if not self._copier.is_copying:
            self._due_tiles |= dict.fromkeys(history.pop_changed_tiles())
            self._awaits_logs = self._copier.awaits_logs(now)
        self._awaits_logs &= now < compute_half_time(plan)
        for shard, state in self._shard_states.items():
            if (new_state := self._read_shard_state(shard)) != state:
                self._shard_states[shard] = new_state
                self._restorer.clear_shard(shard)
                tiles = self._context.placement.get_tiles(shard)
                for tile in tiles if new_state.epoch != state.epoch else ():
                    self._min_versions.pop(tile, None)
                if plan.sortie.number or new_state.epoch:
                    self._due_tiles |= dict.fromkeys(tiles)

    def _read_shard_state(self, shard: int) -> _ShardState:
        sortie = self._context.plan.sortie
        tree = self._history.open_archive(sortie.number).trees[shard]
        epoch = max(self._restorer.get_epoch(shard), sortie.first_epoch)
        ends = tree.list_committed_ends() if epoch > sortie.first_epoch else ()
        superseded_ends = tuple(end for end in ends if get_term_epoch(end.term) < epoch)
        return _ShardState(epoch, tree.is_final(tree.end), superseded_ends)

    def _compare_due_tiles(self) -> None:
        max_replay_count = self._history.replay_count + _MAX_REPLAY_COUNT
        while self._due_tiles and self._history.replay_count < max_replay_count:
            self._compare_tile(tile := next(iter(self._due_tiles)))
            del self._due_tiles[tile]

    def _update_doubtful_tiles(self) -> None:
        """One stays so until the copied logs have been compared with it."""
        is_compared = not (self._copier.is_copying or self._due_tiles)
        if self._doubtful_tiles is None or (self._doubtful_tiles and is_compared):
            sortie, has_peers = self._context.plan.sortie, self._copier.list_uncompared_tablets()
            self._doubtful_tiles = (
                self._history.list_doubtful_tiles(sortie.number) if has_peers else []
            )

    def _compare_tile(self, tile: int) -> None:
        """A held view that the tile will then include needs no merge."""
        shard = self._context.placement.tile_shards[tile]
        epoch, offered_ids = self._shard_states[shard].epoch, self._restorer.get_offered_ids(shard)
        missing = list_missing_deltas(self._history, tile, epoch, offered_ids)
        for source_epoch, delta in missing.deltas:
            self._restorer.add_delta(delta, source_epoch)
        self._uncertain_tiles.discard(tile)
        if not missing.is_complete:
            self._uncertain_tiles.add(tile)
        held = self._views.get_name(tile)
        if held is None or get_epoch(held.version) >= epoch:
            return
        if includes_view(self._history, tile, held, with_archives=True):
            self._min_versions.setdefault(tile, 0)
