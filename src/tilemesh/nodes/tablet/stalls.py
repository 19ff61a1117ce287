"""Finds the shards that have stopped, and sends the recoveries that the operator has approved."""

import math
import sqlite3
import zlib
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Final

from tilemesh.nodes.feed_messages import FeedStatus
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.store import ShardStall
from tilemesh.nodes.tablet.view_restorer import find_held_epoch
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.versions import get_epoch, remove_epoch
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.wire import CopyQuery, CopyReport, ForceRecovery, encode_message

_SILENCE_S: Final = 30.0
"""A shard that can heal by itself has done so by then."""
_QUERY_INTERVAL_S: Final = 8.0
_QUERY_SPACING_S: Final = 1.0
"""Between the queries of any two shards. Their reports would crowd out the feed after an outage."""
_REPORT_INTERVAL_COUNT: Final = 3.5
_REPORT_LIFETIME_S: Final = _REPORT_INTERVAL_COUNT * _QUERY_INTERVAL_S
_MIN_QUERY_COUNT: Final = 3
"""The first query finds the voters, and the second has asked all of them."""
_SEARCH_COUNT: Final = 3
_RESEND_INTERVAL_S: Final = 3.0


@dataclass
class _QueryRound:
    since_s: float
    next_s: float = -math.inf
    count: int = 0
    reports: dict[int, tuple[float, CopyReport]] = field(default_factory=dict)
    """By sender, with the time of arrival."""
    forced_s: float = -math.inf
    listed_at: float | None = None
    """From then on the shard is stalled until it reports that it can commit."""


class StallMonitor:
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        views: ViewCache,
        history: SiteHistory,
    ) -> None:
        self._views, self._history = views, history
        self._context = context
        self._directory = directory
        self._rounds: dict[int, _QueryRound] = {}
        self._unproven_s: dict[int, float] = {}
        """By shard, when a restarted member last reported. It does so unasked once it is alone."""
        self._seen_indices: dict[int, int] = {}
        self._out_of_flash_at: dict[int, float] = {}
        """By shard, since when it has reported that without a break."""
        self.approved_ids: Collection[int] = ()
        """The `ShardStall.recovery_id` of each recovery that the operator has approved."""

    def record_index(self, tile: int, index: int) -> None:
        """Note that the tablet holds `tile` as of log `index`."""
        shard = self._context.placement.tile_shards[tile]
        self._seen_indices[shard] = max(index, self._seen_indices.get(shard, 0))

    def handle_report(self, now: float, source: int, report: CopyReport) -> None:
        if report.sender.node_id != source:
            return
        is_restarted = report.configuration.get_voter(source) != report.sender
        if is_restarted and source in report.configuration.in_sync and not report.has_leader:
            self._unproven_s[report.shard] = now
        if report.shard in self._rounds:
            self._rounds[report.shard].reports[source] = now, report

    def check_flash(self, now: float, shard: int, status: FeedStatus | None) -> ShardStall | None:
        """A shard without flash keeps its leader and its reports, but saves nothing."""
        if not (status and status.is_out_of_flash):
            self._out_of_flash_at.pop(shard, None)
            return None
        since_s = self._out_of_flash_at.setdefault(shard, now)
        is_stalled = now - since_s >= _SILENCE_S
        return ShardStall(shard, since_s, cause="failing_disks") if is_stalled else None

    def poll_shard(
        self, now: float, shard: int, contact_s: float | None, leader_due_at: float
    ) -> ShardStall | None:
        """`contact_s` is when the shard last reported that it can commit."""
        since_s = max(leader_due_at, contact_s or leader_due_at)
        reported_s = self._unproven_s.get(shard, -math.inf)
        is_unproven = reported_s > max(contact_s or -math.inf, now - _REPORT_LIFETIME_S)
        listed_at = self._rounds[shard].listed_at if shard in self._rounds else None
        is_listed = listed_at is not None and (contact_s or -math.inf) <= listed_at
        if now - since_s < _SILENCE_S and not (is_unproven or is_listed):
            self._rounds.pop(shard, None)
            return None
        query_round = self._rounds.setdefault(shard, _QueryRound(contact_s or min(now, since_s)))
        lifetime_s = _REPORT_INTERVAL_COUNT * self._get_query_interval_s()
        reports = [r for t, r in query_round.reports.values() if now - t < lifetime_s]
        led_configurations = [report.configuration for report in reports if report.has_leader]
        is_single_copy = {len(configuration.in_sync) for configuration in led_configurations} == {1}
        if led_configurations and not (is_single_copy or is_listed):
            return None
        if now >= query_round.next_s:
            self._send_queries(now, shard, query_round, reports)
        has_member = any(r.sender.node_id in r.configuration.in_sync for r in reports)
        is_known = query_round.count >= _MIN_QUERY_COUNT or (is_unproven and has_member)
        if not (is_listed or (reports and is_known)):
            return None
        query_round.listed_at = listed_at if is_listed else now
        if led_configurations or not reports:
            cause = "single_copy" if is_single_copy else "no_commit"
            return ShardStall(shard, query_round.since_s, cause=cause)
        stall, best = self._describe_stall(shard, query_round.since_s, reports)
        if (
            stall.recovery_id in self.approved_ids
            and now - query_round.forced_s > _RESEND_INTERVAL_S
        ):
            query_round.forced_s, survivor = now, best.sender.node_id
            recovery = ForceRecovery(best, self._find_known_epoch(shard, reports))
            self._context.send_message(now, survivor, recovery, TrafficClass.CONTROL)
            self._directory.reset_route(shard, survivor)
            self._seen_indices.pop(shard, None)
        return stall

    def _get_query_interval_s(self) -> float:
        interval_s = max(_QUERY_INTERVAL_S, _QUERY_SPACING_S * len(self._rounds))
        return interval_s * self._context.mesh.get_retry_factor()

    def _send_queries(
        self, now: float, shard: int, query_round: _QueryRound, reports: list[CopyReport]
    ) -> None:
        order = self._directory.list_search_order(shard)
        start = _SEARCH_COUNT * query_round.count % len(order)
        query_round.next_s = now + self._get_query_interval_s()
        query_round.count += 1
        replicas = {
            *order[start : start + _SEARCH_COUNT],
            *self._directory.get_route(shard).members,
        }
        for report in reports:
            replicas.update((report.sender.node_id, *report.configuration.list_voter_ids()))
        query = CopyQuery(shard, self._find_known_epoch(shard, reports))
        for replica in filter(self._context.mesh.may_reach, sorted(replicas.intersection(order))):
            self._context.send_message(now, replica, query, TrafficClass.CONTROL)

    def _find_known_epoch(self, shard: int, reports: list[CopyReport]) -> int:
        return max(
            find_held_epoch(self._views, self._context.placement.get_tiles(shard)),
            get_epoch(self._directory.get_route(shard).min_index or 0),
            *(get_term_epoch(report.configuration.term) for report in reports),
        )

    def _count_archived(self, shard: int) -> int:
        """Return the committed entries that this tablet restores after a recovery."""
        with suppress(sqlite3.Error):
            archive = self._history.open_archive(self._context.plan.sortie.number)
            if tree := archive.trees.get(shard):
                return tree.find_committed_end(tree.end).index
        return 0

    def _describe_stall(
        self, shard: int, since_s: float, reports: list[CopyReport]
    ) -> tuple[ShardStall, CopyReport]:
        configuration = max((r.configuration for r in reports), key=lambda each: each.version)
        in_sync, get_name = configuration.list_in_sync_voters(), self._context.plan.get_node_name
        best = max(reports, key=lambda r: (r.sender in in_sync, r.log_end, -r.sender.node_id))
        silent_ids = set(configuration.members) - {report.sender.node_id for report in reports}
        names = filter(None, map(self._views.get_name, self._context.placement.get_tiles(shard)))
        held_count = sum(remove_epoch(name.version) for name in names)  # It outlasts a restart.
        seen_count = max(held_count, remove_epoch(self._seen_indices.get(shard, 0)))
        stall = ShardStall(
            shard=shard,
            since_s=since_s,
            silent_members=[get_name(node_id) for node_id in sorted(silent_ids)],
            survivor=get_name(best.sender.node_id),
            entry_count=best.log_end[1],
            is_survivor_current=best.sender in in_sync,
            lost_entry_count=max(0, seen_count - max(best.log_end[1], self._count_archived(shard))),
            # With `since_s`, an approval that was not needed is void in a later stall.
            recovery_id=zlib.crc32(encode_message(best) + str(since_s).encode()),
        )
        return stall, best
