"""The tablet: receives every shard's feed, and stores each view before anything can show it."""

import math
import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.views import TileView
from tilemesh.model.findings.reports import decode_findings, read_findings
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.alert_messages import AlertReceipt, PersonAlert
from tilemesh.nodes.feed_messages import FeedStatus, FeedViews
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.position_messages import REPORT_AGE_UNIT_S, PositionBatch
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.priority_region import PriorityRegion, RegionDispatcher, TaskStatus
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.archiver import Archiver
from tilemesh.nodes.tablet.change_backup import ChangeBackup
from tilemesh.nodes.tablet.contacts import ContactTable
from tilemesh.nodes.tablet.feed_receiver import FeedReceiver
from tilemesh.nodes.tablet.history_copier import HistoryCopier
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.nodes.tablet.order_source import OrderSource
from tilemesh.nodes.tablet.people import PersonTable
from tilemesh.nodes.tablet.pose_table import PoseTable
from tilemesh.nodes.tablet.reconciler import Reconciler
from tilemesh.nodes.tablet.stalls import StallMonitor
from tilemesh.nodes.tablet.store import ArchiveStatus, MapLayout, SwarmStatus
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.tablet.view_restorer import ViewRestorer
from tilemesh.nodes.tablet_precedence import find_directing_tablet
from tilemesh.nodes.view_cache import CachedView, ViewCache, record_read
from tilemesh.protocol.hardware import Platform, TrafficClass
from tilemesh.protocol.messages import CodedView, Message, Quality, ViewId
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.messages import TabletArchiveMessage
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.history_messages import HistoryReply, HistoryRequest
from tilemesh.replication.checkpoint.records import Chunk, ChunkRequest
from tilemesh.replication.raft.messages import GroupMessage
from tilemesh.replication.registers.messages import HolderAnnouncement, RegisterReply
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.wire import CopyReport, RestoreReply
from tilemesh.replication.witness import WitnessService

_TICK_S: Final = 0.25
_STATUS_INTERVAL_S: Final = 1.0
_LOAD_INTERVAL_S: Final = 1.0
_MAX_PAUSE_S: Final = 5.0
"""During a longer pause, another host may have served as this tablet."""
_DRAINED_AFTER_S: Final = 15.0


def create_map_layout(plan: MissionPlan, tablet_id: int = TABLET_ID) -> MapLayout:
    return MapLayout(
        plan.grid,
        plan.floor_levels_m,
        plan.get_start_position(tablet_id),
        tuple(int(shard) for shard in plan_shards(plan).tile_shards),
        SceneModel(plan.merge_rule).model_hash,
        plan.mission_id,
        tuple(plan.list_names(plan.drone_ids)),
        compute_silence_timeout(plan),
        plan.site_offset,
        plan.navigation.mode == "explore",
        plan.site_rotation,
        search_maximum=plan.search_maximum,
        site=plan.site,
        sortie_start_s=plan.sortie.start_s,
        sortie_joined_at=plan.sortie.joined_at,
        joined_sorties=tuple((item.sortie.number, item.sortie.launch_s) for item in plan.joined),
        sortie_number=plan.sortie.number,
    )


class Tablet(MeshNode):
    def __init__(
        self, plan: MissionPlan, platform: Platform, now: float, node_id: int = TABLET_ID
    ) -> None:
        super().__init__(node_id, plan, platform, now)
        context, self._platform = self._context, platform
        self._layout = layout = create_map_layout(plan, node_id)
        self._store = MapWriter(platform.disk, layout)
        self._changes = ChangeBackup(layout)
        self._views = ViewCache(context.model, math.inf)
        self._directory = ShardDirectory(context)
        self._restorer = ViewRestorer(context, self._directory, self._views)
        history = SiteHistory(platform.disk.open_file, plan, context.model)
        self._stalls = StallMonitor(context, self._directory, self._views, history)
        self._archiver = Archiver(context, self._directory, history, now)
        self._checkpoint_file = checkpoint_file = history.open_checkpoint(plan.sortie.number)
        self._checkpoint = CheckpointCopy(node_id, plan, platform, self._mesh, checkpoint_file)
        self._copier = HistoryCopier(context, history)
        self._reconciler = Reconciler(
            context, self._directory, self._views, self._checkpoint, history, self._copier, now
        )
        self._priority_tiles = self._requested_priority_tiles = frozenset[int]()
        self._verifies_floor = False
        self._regions = RegionDispatcher(plan, now, self._send_region)
        self.operator_state = OperatorState(context, now)
        self.orders = OrderSource(context, self.operator_state, now)
        self._tick_s = self._status_s = self._view_s = now
        self._view_bytes = 0
        self._receipts: dict[int, AlertReceipt] = {}
        """By drone, those that await the next commit."""
        self._restarted_at: float | None = None
        if self._store.is_loaded:  # Otherwise the node only reports that failure, and retries.
            self._start_services(now)

    def _start_services(self, now: float) -> None:
        context, plan, stored_status = self._context, self._context.plan, self._store.status
        if stored_status:
            stored_status = stored_status.enter_sortie(self._layout, len(context.placement.members))
        self._witness = WitnessService(context.node_id, plan, self._platform, self._mesh, now)
        for row in self._store.newest_views.values():
            name = ViewId(row.version, row.digest, row.quality)
            self._views.store_entry(row.tile, CachedView(name, row.data))
        self._feed = FeedReceiver(context, self._directory, self._views, now, stored_status)
        self._superseded_versions = stored_status.superseded_versions if stored_status else {}
        self._times = TileTimes(plan.grid.tile_count, stored_status, self._store.status_digests)
        stored_at = stored_status.t if stored_status else -math.inf
        rows = self._store.newest_views.values()
        self._restorer.load_observation_times(rows, self._times, stored_at)
        self._contacts = ContactTable(plan, stored_status)
        self._poses = PoseTable(plan, stored_status)
        self._poses.load_radii(self._checkpoint_file, (r.tile for r in rows if r.t > stored_at))
        self._mesh.raise_shared_value(stored_status.flight_order if stored_status else b"")
        self._changes.add_cells(stored_status.changed_cells if stored_status else {})
        self._people = PersonTable(
            stored_status.people if stored_status else (), plan.sortie.number
        )
        for row in rows:  # A checkpoint's views are stored while the node is not running.
            with suppress(MalformedDataError):
                self._people.add_reports(now, read_findings(row.data).reports, is_in_map=True)
        self._unmeasured_outage_at = stored_status.unmeasured_outage_at if stored_status else None
        if self._platform.follows_unmeasured_outage:
            self._unmeasured_outage_at = now
        has_unused_disk = stored_status is None and self._store.has_votes
        if not (self._platform.is_launch_boot and has_unused_disk):
            self._start_resync(now)
        elif context.node_id == TABLET_ID:
            self._people.owns_first_numbers = not plan.sortie.number
            self.operator_state.client.record_launch(now)

    @property
    def _is_directing(self) -> bool:
        """Only the lowest tablet in contact gives the scouts tasks. This is advisory."""
        return find_directing_tablet(self._context) == self._context.node_id

    def _start_resync(self, now: float) -> None:
        """Fetch what an earlier boot may have served, and replace that boot's status."""
        self._feed.start_resync(now)
        self._restarted_at = now
        self.operator_state.start_resync(now)
        self._store_status(now)
        self._store.sync()

    def set_priority_tiles(self, tiles: Sequence[int], verifies_floor: bool = False) -> None:
        """Request `tiles` first and at full quality, and a new survey. Callable from any thread."""
        self._verifies_floor = verifies_floor
        self._requested_priority_tiles = frozenset(tiles)

    def approve_recoveries(self, recovery_ids: Sequence[int]) -> None:
        """Recover the shards or holders with one of `recovery_ids`. Callable from any thread."""
        approved_ids = frozenset(recovery_ids)
        self._stalls.approved_ids = self.operator_state.client.approved_ids = approved_ids

    def get_storage_failure(self) -> str | None:
        """Return why the tablet cannot store views at present. Callable from any thread."""
        return self._store.failure

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if not self._store.is_loaded:
            return
        match message:
            case FeedViews():
                self._handle_batch(now, message)
            case FeedStatus():
                self._feed.handle_status(now, now, source, message)
            case GroupMessage():
                self._witness.handle_message(now, source, message)
            case CopyReport():
                self._stalls.handle_report(now, source, message)
            case RestoreReply() if message.shard in self._feed.feeds:
                self._reconciler.handle_reply(now, message)
                if self._restorer.handle_reply(message):
                    self._feed.feeds[message.shard].request_deferred_views(now)
            case RegisterReply() | HolderAnnouncement():
                self.operator_state.client.handle_message(now, source, message)
            case _ if isinstance(message, TabletArchiveMessage):
                self._archiver.handle_message(now, source, message)
            case HistoryRequest() | HistoryReply():
                self._copier.handle_message(now, source, message)
            case ChunkRequest() | Chunk():
                with suppress(sqlite3.Error):  # Requests are repeated.
                    self._checkpoint.handle_message(now, source, message)
            case PersonAlert():
                self._people.add_reports(now, message.reports)
                self._status_s = now
                is_replica = source in self._context.plan.replica_ids  # It writes to no log.
                if not (is_replica and self._people.awaits_holders(now, message.reports)):
                    self._receipts[source] = AlertReceipt(message.next_serial)
            case TaskStatus():
                self._regions.handle_status(now, source, message)
            case PositionBatch():
                for relay, age, report in message.reports:
                    if relay in (plan := self._context.plan).replica_ids or relay in plan.scout_ids:
                        created_at = now - age * REPORT_AGE_UNIT_S
                        self._contacts.record_report(created_at, relay, report)
                        for status in report.statuses:
                            self._feed.handle_status(now, created_at, relay, status)

    def poll(self, now: float) -> None:
        self.orders.send_submitted_order(now)
        self._mesh.poll(now)
        if now < self._tick_s:
            return
        if not self._store.is_loaded:
            self._tick_s = now + _LOAD_INTERVAL_S
            self._store.load()
            if self._store.is_loaded:
                self._start_services(now)
            return
        if now - self._tick_s > _MAX_PAUSE_S:
            self._start_resync(now)
        self._tick_s = now + _TICK_S
        self._store_blank_views(now)
        self._changes.poll(self._store.status.tile_uncertainties if self._store.status else b"")
        self._exchange_registers(now)
        self._witness.poll(now)
        self._restorer.poll(now)
        self._reconciler.poll(now, self._feed.has_spare_air_time)
        for shard in self._reconciler.pop_resumed_shards(now):
            self._feed.feeds[shard].request_deferred_views(now)
        if now >= self._status_s:
            self._store_status(now)
        self._store.sync()
        self._send_receipts(now)
        if (priority_tiles := self._requested_priority_tiles) is not self._priority_tiles:
            self._priority_tiles = priority_tiles
            self._feed.set_priority_tiles(priority_tiles)
            self._regions.mark_region(now, priority_tiles, self._verifies_floor)
        if self._is_directing:
            self._regions.poll(now, lambda: self._contacts.locate_scouts(now))
        is_catching_up = self._reconciler.is_restoring(now) or self._archiver.lag.is_excessive(now)
        self._feed.poll(now, is_catching_up, self._contacts.backlog_at)
        self._archiver.record_withholding(now, self._get_withholding_flags(now))
        for shard, feed in self._feed.feeds.items():
            if feed.status and feed.status.archive_backlog and feed.contact_at is not None:
                self._archiver.record_backlog(feed.contact_at, shard, feed.status.archive_backlog)
        self._archiver.poll(now, self._feed.has_spare_air_time)

    def get_deadline(self) -> float:
        return min(self._mesh.get_deadline(), self._tick_s)

    def get_memory_bytes(self) -> int:
        return self._mesh.get_memory_bytes() + self._views.nbytes

    def get_status(self) -> dict[str, Any]:
        is_current = not self._store.is_loaded or self._feed.is_drained()
        is_current &= not (self._store.failure or self._restorer.list_deferred_tiles())
        is_current &= self.operator_state.is_drained(self._tick_s) and self._reconciler.is_idle
        is_current &= self._archiver.is_drained(self._tick_s)
        return {
            **super().get_status(),
            **self.operator_state.get_status(self._tick_s),
            "tile_count": len(self._views),
            "database_rebuilds": self._store.rebuild_count,
            "storage_failure": self._store.failure,
            "stored_s": self._store.get_stored_time(),
            "view_bytes": self._view_bytes,
            "archive": self._get_archive_status(),
            "is_drained": is_current and self._tick_s - self._view_s > _DRAINED_AFTER_S,
        }

    def _get_archive_status(self) -> ArchiveStatus | None:
        status = self._archiver.get_status()
        return status and self._reconciler.add_missing_history(status)

    def _exchange_registers(self, now: float) -> None:
        """Back up what only the tablet knows, and take what a lost disk knew."""
        state = self.operator_state
        self._changes.read_registers(state.client.registers)
        if state.has_read_all:  # Otherwise it would repeat what the holders have.
            if not self._copier.list_connected_tablets():
                self._changes.write_registers(state.client.registers, state.writer)
            elif self._is_directing or self._feed.has_spare_air_time:
                self._changes.write_next_register(now, state.client.registers, state.writer)
            self._people.exchange_numbers(
                now, state.client, state.writer, is_directing=self._is_directing
            )
        state.poll(now)
        self.orders.exchange_register(now)

    def _send_receipts(self, now: float) -> None:
        receipts, self._receipts = self._receipts, {}
        for drone, receipt in () if self._store.failure else receipts.items():
            self._context.send_message(now, drone, receipt, TrafficClass.CONTROL, key="people")

    def _list_unverified_tiles(self) -> list[int]:
        return sorted(tile for feed in self._feed.feeds.values() for tile in feed.unverified_tiles)

    def _send_region(self, now: float, scout: int, region: PriorityRegion) -> None:
        self._mesh.record_gateway(now, scout, self._contacts.gateways[scout])
        self._context.send_message(now, scout, region, TrafficClass.CONTROL, key="region")

    def _handle_batch(self, now: float, batch: FeedViews) -> None:
        self._view_s = now if batch.views else self._view_s
        self._view_bytes += sum(len(coded.data) for coded in batch.views)
        if (feed := self._feed.accept_batch(now, batch)) is None:
            return
        deferred_tiles = {view.tile for view in batch.views if self._defer_view(view)}
        is_stored = True
        for view in batch.views:
            if view.tile not in deferred_tiles:
                self._store_view(now, view)
                is_stored &= self._has_view(view.tile, view.version, view.quality)
        for view, metadata in zip(batch.views, batch.metadata, strict=False):
            if self._get_version(view.tile) == view.version:
                self._restorer.record_observation_time(view.tile, metadata.evidence_at or now)
                self._times.record_evidence_time(view.tile, metadata.evidence_at)
                self._times.record_observation(now, view.tile, metadata.observed_at, view.digest)
            if self._poses.record_radius(view.tile, metadata.radius_code):
                self._status_s = now  # The radius is committed together with its view.
        for item in batch.observations:
            is_stored &= self._has_view(item.tile, item.version, Quality.FULL)
            if (held := self._views.get_name(item.tile)) and held.version == item.version:
                self._times.record_observation(now, item.tile, item.observed_at, held.digest)
        feed.record_batch(now, batch, deferred_tiles, is_stored)
        self._stalls.record_index(feed.tiles[0], batch.index)
        self._archiver.record_index(now, batch.shard, batch.index)

    def _get_withholding_flags(self, now: float) -> dict[int, bool]:
        """The last status of a shard that has fallen silent says nothing of its copies."""
        return {
            shard: feed.status.is_withholding
            for shard, feed in self._feed.feeds.items()
            if feed.status and now - (feed.contact_at or 0) < self._layout.silence_timeout_s
        }

    def _defer_view(self, view: CodedView) -> bool:
        is_deferred = self._reconciler.defer_view(view)
        return self._restorer.defer_view(view) if is_deferred is None else is_deferred

    def _get_version(self, tile: int) -> int:
        return held.version if (held := self._views.get_name(tile)) else 0

    def _has_view(self, tile: int, version: int, quality: Quality) -> bool:
        """Return whether the held view of `tile` is that one, or supersedes it."""
        held = self._views.get_name(tile)
        return held is not None and (held.version, held.quality) >= (version, quality)

    def _store_blank_views(self, now: float) -> None:
        if versions := self._feed.pop_blank_tiles():
            model, quality = self._context.model, Quality.FULL
            state = model.create_state()
            data = model.encode_view(model.build_view(state, quality))
            for tile, version in versions.items():
                self._store_view(now, CodedView(tile, version, state.digest, quality, data))

    def _store_view(self, now: float, coded: CodedView) -> None:
        """Store the view unless it is late or cannot be decoded."""
        if self._has_view(coded.tile, coded.version, coded.quality):
            return
        held, view = self._views.get_name(coded.tile), self._views.decode_view(coded)
        if view is None:
            return
        if held is None or coded.version > held.version:
            self._record_cells(now, coded.tile, view)
        start_s = self._context.plan.sortie.start_s
        if held and self._times.has_earlier_times(coded.tile, held.digest, start_s):
            with suppress(MalformedDataError):
                earlier_view = self._views.load_view(coded.tile)
                self._times.transfer_times(coded.tile, earlier_view, view, coded.digest)
        entry = self._views.create_entry(coded, view)
        self._views.store_entry(coded.tile, entry)
        self._store.append_view(now, coded.tile, entry.name, entry.data)
        record_read(self._context.platform, coded, view)
        self._feed.permits.record_area(coded.tile, view.evidence)
        self._people.add_reports(now, decode_findings(view.findings).reports, is_in_map=True)
        self._record_view(coded.tile, view)

    def _record_cells(self, now: float, tile: int, view: TileView) -> None:
        """The view from an earlier boot is decoded only once it has a successor."""
        row = self._store.newest_views.get(tile)
        if row and not self._changes.has_history(tile):
            with suppress(MalformedDataError):
                stored_view = self._context.model.decode_view(row.data, row.quality)
                self._changes.record_view(row.t, tile, stored_view)
        self._changes.record_view(now, tile, view)

    def _record_view(self, tile: int, view: TileView) -> None:
        """Let a subclass follow the stored views."""

    def _update_superseded_versions(self, outdated_tiles: set[int]) -> None:
        """Such a view may be hours older than its successor, unlike one that is on its way."""
        held = {
            tile: self._get_version(tile) for tile in {*outdated_tiles, *self._superseded_versions}
        }
        self._superseded_versions = {
            tile: version
            for tile, version in sorted(held.items())
            if self._superseded_versions.get(tile) == version
            or (
                tile in outdated_tiles
                and version
                and get_epoch(version) < self._feed.get_epoch(tile)
            )
        }

    def _store_status(self, now: float) -> None:
        self._status_s = now + _STATUS_INTERVAL_S
        feeds = self._feed.feeds
        shards = [feeds.get(shard) for shard in range(len(self._context.placement.members))]
        stalls = (
            self._stalls.poll_shard(now, shard, feed.contact_at, feed.leader_due_at)
            or self._stalls.check_flash(now, shard, feed.status)
            for shard, feed in feeds.items()
        )
        outdated_tiles = {tile for feed in feeds.values() for tile in feed.outdated_tiles}
        outdated_tiles.update(self._reconciler.deferred_tiles, self._restorer.list_deferred_tiles())
        self._update_superseded_versions(outdated_tiles)
        incomplete_tiles = self._reconciler.list_incomplete_tiles()
        self._store.append_status(
            SwarmStatus(
                now,
                [feed.contact_at if feed else None for feed in shards],
                sorted(outdated_tiles.union(self._superseded_versions, incomplete_tiles)),
                list(self._contacts.positions.values()),
                self._contacts.floor_contact_s,
                [stall for stall in stalls if stall],
                self._poses.encode_uncertainties(),
                floor_silence_s=dict(self._contacts.floor_silence_s),
                resync_deadline_s=max(
                    self.operator_state.get_resync_deadline(),
                    *(feed.get_resync_deadline() for feed in feeds.values()),
                ),
                marker_deadline_s=math.inf if self.operator_state.is_fetching else 0.0,
                markers_read_at=self.operator_state.stored_read_at,
                marker_recovery_id=self.operator_state.client.recovery_id,
                unverified_tiles=self._list_unverified_tiles(),
                changed_cells=self._changes.changed_cells,
                shard_synced_s=[feed.synced_at if feed else None for feed in shards],
                withheld_shards=self._archiver.list_unarchived_shards(
                    shard for shard, flag in self._get_withholding_flags(now).items() if flag
                ),
                tile_times=self._times.encode(),
                restarted_at=self._restarted_at,
                unmeasured_outage_at=self._unmeasured_outage_at,
                sortie_number=self._layout.sortie_number,
                flight_order=self._mesh.get_shared_value(),
                people=list(self._people.candidates),
                archive=self._get_archive_status(),
                superseded_versions=self._superseded_versions,
                incomplete_tiles=incomplete_tiles,
            )
        )
        if self._store.status:
            self._contacts.record_silences(self._layout, self._store.status)
