"""The tablet: subscribes to every shard and stores each view before anything can show it."""

import math
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.appearance_permit import PermitIssuer
from tilemesh.nodes.feed_messages import (
    REPORT_AGE_UNIT_S,
    FeedStatus,
    FeedViews,
    PositionBatch,
    count_view_bytes,
)
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.priority_region import PriorityRegion, RegionDispatcher, TaskStatus
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.change_backup import ChangeBackup
from tilemesh.nodes.tablet.contacts import ContactTable
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.nodes.tablet.pose_table import PoseTable
from tilemesh.nodes.tablet.stalls import StallMonitor
from tilemesh.nodes.tablet.store import MapLayout, SwarmStatus
from tilemesh.nodes.tablet.subscription import ShardSubscription
from tilemesh.nodes.tablet.view_restorer import ViewRestorer
from tilemesh.nodes.view_cache import CachedView, ViewCache, record_read
from tilemesh.protocol.hardware import Platform, TrafficClass
from tilemesh.protocol.messages import CodedView, Message, ReadReply, Redirect, ViewId
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.replication.raft.messages import GroupMessage
from tilemesh.replication.registers.messages import HolderAnnouncement, RegisterReply
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.wire import CopyReport, RestoreReply
from tilemesh.replication.witness import WitnessService

_TICK_S: Final = 0.25
_STATUS_INTERVAL_S: Final = 1.0
_LOAD_INTERVAL_S: Final = 1.0
_MIN_RESTART_S: Final = 5.0
"""A later boot with an empty disk may follow a wipe, and a longer pause another host's service."""
MAX_STATUS_AGE_S: Final = _STATUS_INTERVAL_S + 2 * _TICK_S
"""A disk whose last status is older at a restart may have been replaced by an earlier copy."""
_DRAINED_AFTER_S: Final = 15.0
_GEOMETRY_RATE_WINDOW_S: Final = 8.0
_MAX_GEOMETRY_VIEW_BYTES: Final = 60
"""The rest of a longer view is appearance that travels with a change of geometry."""
_REFINEMENT_LOAD_LIMIT: Final = 0.06
"""Refinements pause while geometry views take more than this share of the bit rate."""


def create_map_layout(plan: MissionPlan) -> MapLayout:
    return MapLayout(
        plan.grid,
        plan.floor_levels_m,
        plan.entrance,
        tuple(int(shard) for shard in plan_shards(plan).tile_shards),
        SceneModel(plan.merge_rule).model_hash,
        plan.mission_id,
        tuple(plan.get_node_name(node_id) for node_id in range(1, plan.drone_count + 1)),
        compute_silence_timeout(plan),
        plan.site_offset,
        plan.navigation.mode == "explore",
        plan.site_rotation,
        search_maximum=plan.search_maximum,
    )


class Tablet(MeshNode):
    def __init__(self, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(TABLET_ID, plan, platform, now)
        context, self._platform = self._context, platform
        self._store = MapWriter(platform.disk, layout := create_map_layout(plan))
        self._changes = ChangeBackup(layout)
        self._views = ViewCache(context.model, math.inf)
        self._directory = ShardDirectory(context)
        self._permits = PermitIssuer(plan, self._mesh, now)
        self._stalls = StallMonitor(context, self._directory, self._views)
        self._restorer = ViewRestorer(context, self._directory, self._views)
        self._priority_tiles = self._requested_priority_tiles = frozenset[int]()
        self._verifies_floor = False
        self._regions = RegionDispatcher(plan, now, self._send_region)
        self.operator_state = OperatorState(context, now)
        self._tick_s = self._status_s = self._view_s = now
        self._recent_geometry_bytes = 0.0
        self._view_bytes = 0
        self._may_have_old_disk = False
        self._subscriptions: dict[int, ShardSubscription] = {}
        if self._store.is_loaded:  # Otherwise the node only reports that failure, and retries.
            self._start_services(now)

    def _start_services(self, now: float) -> None:
        context, plan, stored_status = self._context, self._context.plan, self._store.status
        self._witness = WitnessService(plan, self._platform, self._mesh, now)
        for row in self._store.newest_views.values():
            name = ViewId(row.version, row.digest, row.quality)
            self._views.store_entry(row.tile, CachedView(name, row.data))
        self._subscriptions = {
            shard: ShardSubscription(
                context,
                self._directory,
                self._views,
                shard,
                now,
                stored_status.shard_contact_s[shard] if stored_status else None,
            )
            for shard in range(len(context.placement.members))
            if len(context.placement.get_tiles(shard))
        }
        self._restorer.load_observation_times(self._store.newest_views.values(), stored_status)
        self._contacts = ContactTable(plan, stored_status)
        self._poses = PoseTable(plan, stored_status)
        self._changes.add_cells(stored_status.changed_cells if stored_status else {})
        if stored_status is not None or now > _MIN_RESTART_S or not self._store.has_votes:
            self._start_resync(now)

    def _start_resync(self, now: float) -> None:
        """Fetch what an earlier boot may have served, and replace that boot's status."""
        for subscription in self._subscriptions.values():
            subscription.start_resync(now)
        self.operator_state.start_resync(now)
        status = self._store.status
        self._may_have_old_disk |= (
            status is None or now - status.t > MAX_STATUS_AGE_S or bool(status.unverified_tiles)
        )
        self._contacts.record_gap(status.t if status else 0.0, now)
        self._store_status(now)
        self._store.sync()

    def set_priority_tiles(self, tiles: Sequence[int], verifies_floor: bool = False) -> None:
        """Request `tiles` first and at full quality, and a new survey. Callable from any thread."""
        self._verifies_floor = verifies_floor
        self._requested_priority_tiles = frozenset(tiles)

    def approve_recoveries(self, recovery_ids: Sequence[int]) -> None:
        """Recover the stalled shards that have one of `recovery_ids`. Callable from any thread."""
        self._stalls.approved_ids = frozenset(recovery_ids)

    def get_storage_failure(self) -> str | None:
        """Return why the tablet cannot store views at present. Callable from any thread."""
        return self._store.failure

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if not self._store.is_loaded:
            return
        match message:
            case FeedViews() if message.views:
                self._handle_batch(now, message)
            case ReadReply() if subscription := self._find_subscription(message.view.tile):
                if message.request_id == subscription.request_id:
                    subscription.record_confirmed_index(now, message.index)
            case FeedStatus() if message.shard in self._subscriptions:
                self._subscriptions[message.shard].handle_status(now, source, message)
            case Redirect() if message.shard in self._subscriptions:
                self._subscriptions[message.shard].handle_redirect(now, source, message)
            case GroupMessage():
                self._witness.handle_message(now, source, message)
            case CopyReport():
                self._stalls.handle_report(now, source, message)
            case RestoreReply() if message.shard in self._subscriptions:
                merged_tiles = self._restorer.handle_reply(message)
                self._subscriptions[message.shard].request_views(now, merged_tiles)
            case RegisterReply() | HolderAnnouncement():
                self.operator_state.client.handle_message(now, source, message)
            case TaskStatus():
                self._regions.handle_status(now, source, message)
            case PositionBatch():
                for relay, age, report in message.reports:
                    if TABLET_ID < relay <= self._context.plan.drone_count:
                        self._contacts.record_report(now - age * REPORT_AGE_UNIT_S, relay, report)

    def poll(self, now: float) -> None:
        self._mesh.poll(now)
        if now < self._tick_s:
            return
        if not self._store.is_loaded:
            self._tick_s = now + _LOAD_INTERVAL_S
            self._store.load()
            if self._store.is_loaded:
                self._start_services(now)
            return
        # It has learned the mission time, or was paused while another host may have replaced it.
        if now - self._tick_s > _MIN_RESTART_S:
            self._start_resync(now)
        self._tick_s = now + _TICK_S
        self._permits.poll(now)
        self._changes.poll(self._store.status.tile_uncertainties if self._store.status else b"")
        self._exchange_registers(now)
        self._witness.poll(now)
        self._restorer.poll(now)
        if now >= self._status_s:
            self._store_status(now)
        self._store.sync()
        if (priority_tiles := self._requested_priority_tiles) is not self._priority_tiles:
            self._priority_tiles = priority_tiles
            self._contacts.set_priority_tiles(priority_tiles)
            for subscription in self._subscriptions.values():
                subscription.set_priority_tiles(now, priority_tiles)
            self._regions.mark_region(now, priority_tiles, self._verifies_floor)
        self._regions.poll(now, lambda: self._contacts.locate_scouts(now))
        self._recent_geometry_bytes *= 1 - _TICK_S / _GEOMETRY_RATE_WINDOW_S
        geometry_rate = self._recent_geometry_bytes / _GEOMETRY_RATE_WINDOW_S
        accepts_refinements = (
            geometry_rate < _REFINEMENT_LOAD_LIMIT * self._context.plan.radio.bytes_per_s
        )
        for subscription in self._subscriptions.values():
            subscription.poll(now, accepts_refinements)

    def get_deadline(self) -> float:
        return min(self._mesh.get_deadline(), self._tick_s)

    def get_memory_bytes(self) -> int:
        return self._mesh.get_memory_bytes() + self._views.nbytes

    def get_status(self) -> dict[str, Any]:
        is_current = all(s.pending_count == 0 for s in self._subscriptions.values())
        is_current &= not (self._store.failure or self._restorer.list_deferred_tiles())
        is_current &= self.operator_state.is_drained(self._tick_s)
        return {
            **super().get_status(),
            **self.operator_state.get_status(self._tick_s),
            "tile_count": len(self._views),
            "database_rebuilds": self._store.rebuild_count,
            "storage_failure": self._store.failure,
            "stored_s": self._store.get_stored_time(),
            "view_bytes": self._view_bytes,
            "is_drained": is_current and self._tick_s - self._view_s > _DRAINED_AFTER_S,
        }

    def _exchange_registers(self, now: float) -> None:
        """Back up what only the tablet knows, and take what a lost disk knew."""
        state, contacts = self.operator_state, self._contacts
        contacts.record_clock_lead(state.exchange_clock_lead(contacts.clock_lead_s))
        self._changes.read_registers(state.client.registers)
        if state.has_read_all:  # Otherwise it would repeat what the holders have.
            self._changes.write_registers(state.client.registers, state.writer)
        state.poll(now)

    def _list_unverified_tiles(self) -> list[int]:
        return sorted(tile for s in self._subscriptions.values() for tile in s.unverified_tiles)

    def _send_region(self, now: float, scout: int, region: PriorityRegion) -> None:
        self._mesh.record_gateway(now, scout, self._contacts.gateways[scout])
        self._context.send_message(now, scout, region, TrafficClass.CONTROL, key="region")

    def _find_subscription(self, tile: int) -> ShardSubscription | None:
        tile_shards = self._context.placement.tile_shards
        return self._subscriptions[tile_shards[tile]] if tile < len(tile_shards) else None

    def _handle_batch(self, now: float, batch: FeedViews) -> None:
        view_bytes = sum(len(coded.data) for coded in batch.views)
        self._view_s = now
        self._view_bytes += view_bytes
        if not batch.is_refinement:
            max_bytes = _MAX_GEOMETRY_VIEW_BYTES * len(batch.views)
            self._recent_geometry_bytes += min(count_view_bytes(batch.views), max_bytes)
        subscription, *others = {self._find_subscription(coded.tile) for coded in batch.views}
        if subscription is not None and not others and subscription.accepts_index(batch.index):
            views = [view for view in batch.views if not self._restorer.defer_view(view)]
            rejected_tiles = [view.tile for view in views if not self._store_view(now, view)]
            subscription.record_batch(now, batch, rejected_tiles)
            for view, metadata in zip(batch.views, batch.metadata, strict=False):
                if (held := self._views.get_name(view.tile)) and held.version == view.version:
                    self._restorer.record_observation_time(view.tile, metadata.observed_s)
                self._contacts.record_evidence_time(now, view.tile, metadata.observed_s)
                if self._poses.record_radius(view.tile, metadata.radius_code):
                    self._status_s = now  # The radius is committed together with its view.
            self._stalls.record_index(batch.views[0].tile, batch.index)

    def _store_view(self, now: float, coded: CodedView) -> bool:
        """Store the view unless it is late or cannot be decoded; return whether it was stored."""
        held = self._views.get_name(coded.tile)
        if held is not None and (coded.version, coded.quality) <= (held.version, held.quality):
            return False
        view = self._views.decode_view(coded)
        if view is None:
            return False
        if held is None or coded.version > held.version:
            self._record_cells(now, coded.tile, view)
        entry = self._views.create_entry(coded, view)
        self._views.store_entry(coded.tile, entry)
        self._store.append_view(now, coded.tile, entry.name, entry.data)
        record_read(self._context.platform, coded, view)
        self._permits.record_area(coded.tile, view.evidence)
        self._record_view(coded.tile, view)
        return True

    def _record_cells(self, now: float, tile: int, view: TileView) -> None:
        """The view from an earlier boot is decoded only once it has a successor."""
        row = self._store.newest_views.get(tile)
        if row and not self._changes.has_history(tile):
            with suppress(MalformedDataError):
                cells = self._context.model.decode_view(row.data, row.quality).cells
                self._changes.record_cells(row.t, tile, cells)
        self._changes.record_cells(now, tile, view.cells)

    def _record_view(self, tile: int, view: TileView) -> None:
        """Let a subclass follow the stored views."""

    def _store_status(self, now: float) -> None:
        self._status_s = now + _STATUS_INTERVAL_S
        subscriptions, contacts = self._subscriptions, self._contacts
        contacts.record_silences(now)
        stalls = (
            self._stalls.poll_shard(now, n, s.contact_s, s.awake_s)
            for n, s in subscriptions.items()
        )
        outdated_tiles = {tile for s in subscriptions.values() for tile in s.outdated_tiles}
        outdated_tiles.update(contacts.list_unvisited_tiles(now))
        tile_shards = self._context.placement.tile_shards
        outdated_tiles |= contacts.list_backlog_tiles(
            lambda tile: subscriptions[tile_shards[tile]].contact_s or 0.0
        )
        self._store.append_status(
            SwarmStatus(
                now,
                [
                    subscriptions[shard].contact_s if shard in subscriptions else None
                    for shard in range(len(self._context.placement.members))
                ],
                sorted(outdated_tiles.union(self._restorer.list_deferred_tiles())),
                list(contacts.positions.values()),
                contacts.floor_contact_s,
                contacts.joined_s,
                [stall for stall in stalls if stall],
                self._poses.encode_uncertainties(),
                {},
                contacts.floor_silence_s,
                contacts.priority_visit_s,
                contacts.tile_visits.tobytes(),
                max(
                    self.operator_state.get_resync_deadline(),
                    *(s.get_resync_deadline() for s in subscriptions.values()),
                ),
                unlocated_s=contacts.unlocated_s,
                floor_visits=contacts.floor_visits.tobytes(),
                marker_deadline_s=math.inf if self.operator_state.is_fetching else 0.0,
                markers_read_at=self.operator_state.stored_read_at,
                unverified_tiles=self._list_unverified_tiles() if self._may_have_old_disk else [],
                changed_cells=self._changes.changed_cells,
                clock_lead_s=contacts.clock_lead_s,
            )
        )
