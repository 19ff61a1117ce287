"""Finds the shards that have stopped, and sends the recoveries that the operator has approved."""

import math
import zlib
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.store import ShardStall
from tilemesh.nodes.tablet.view_restorer import find_held_epoch
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.versions import get_epoch, remove_epoch
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.wire import CopyQuery, CopyReport, ForceRecovery, encode_message

_SILENCE_S: Final = 30.0
"""A shard that can heal by itself has done so by then."""
_SURVEY_INTERVAL_S: Final = 8.0
_REPORT_LIFETIME_S: Final = 3.5 * _SURVEY_INTERVAL_S
_MIN_SURVEY_COUNT: Final = 3
"""The first survey finds the voters, and the second has asked all of them."""
_SEARCH_COUNT: Final = 3
_RESEND_INTERVAL_S: Final = 3.0


@dataclass
class _Survey:
    since_s: float
    next_s: float = -math.inf
    count: int = 0
    reports: dict[int, tuple[float, CopyReport]] = field(default_factory=dict)
    """By sender, with the time of arrival."""
    forced_s: float = -math.inf


class StallMonitor:
    def __init__(self, context: NodeContext, directory: ShardDirectory, views: ViewCache) -> None:
        self._views = views
        self._context = context
        self._directory = directory
        self._surveys: dict[int, _Survey] = {}
        self._unproven_s: dict[int, float] = {}
        """By shard, when a restarted member last reported. It does so unasked once it is alone."""
        self._seen_indices: dict[int, int] = {}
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
        if report.shard in self._surveys:
            self._surveys[report.shard].reports[source] = now, report

    def poll_shard(
        self, now: float, shard: int, contact_s: float | None, awake_s: float
    ) -> ShardStall | None:
        """`contact_s` is when the shard last reported that it can commit."""
        since_s = max(awake_s, contact_s or awake_s)
        reported_s = self._unproven_s.get(shard, -math.inf)
        is_unproven = reported_s > max(contact_s or -math.inf, now - _REPORT_LIFETIME_S)
        if now - since_s < _SILENCE_S and not is_unproven:
            self._surveys.pop(shard, None)
            return None
        survey = self._surveys.setdefault(shard, _Survey(contact_s or min(now, since_s)))
        lifetime_s = _REPORT_LIFETIME_S * self._context.mesh.get_retry_factor()
        reports = [r for t, r in survey.reports.values() if now - t < lifetime_s]
        if any(report.has_leader for report in reports):
            return None
        if now >= survey.next_s:
            self._send_queries(now, shard, survey, reports)
        has_member = any(r.sender.node_id in r.configuration.in_sync for r in reports)
        if not reports or (survey.count < _MIN_SURVEY_COUNT and not (is_unproven and has_member)):
            return None
        stall, best = self._describe_stall(shard, survey.since_s, reports)
        if stall.recovery_id in self.approved_ids and now - survey.forced_s > _RESEND_INTERVAL_S:
            survey.forced_s, survivor = now, best.sender.node_id
            recovery = ForceRecovery(best, self._find_known_epoch(shard, reports))
            self._context.send_message(now, survivor, recovery, TrafficClass.CONTROL)
            self._directory.reset_route(shard, survivor)
            self._seen_indices.pop(shard, None)
        return stall

    def _send_queries(
        self, now: float, shard: int, survey: _Survey, reports: list[CopyReport]
    ) -> None:
        order = self._directory.list_search_order(shard)
        start = _SEARCH_COUNT * survey.count % len(order)
        survey.next_s = now + _SURVEY_INTERVAL_S * self._context.mesh.get_retry_factor()
        survey.count += 1
        replicas = {
            *order[start : start + _SEARCH_COUNT],
            *self._directory.get_route(shard).members,
        }
        for report in reports:
            replicas.update((report.sender.node_id, *report.configuration.list_voter_ids()))
        query = CopyQuery(shard, self._find_known_epoch(shard, reports))
        for replica in sorted(replicas.intersection(order)):
            self._context.send_message(now, replica, query, TrafficClass.CONTROL)

    def _find_known_epoch(self, shard: int, reports: list[CopyReport]) -> int:
        return max(
            find_held_epoch(self._views, self._context.placement.get_tiles(shard)),
            get_epoch(self._directory.get_route(shard).min_index or 0),
            *(get_term_epoch(report.configuration.term) for report in reports),
        )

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
            lost_entry_count=max(0, seen_count - best.log_end[1]),
            # With `since_s`, an approval that was not needed is void in a later stall.
            recovery_id=zlib.crc32(encode_message(best) + str(since_s).encode()),
        )
        return stall, best
