"""The scout: senses, decides when each tile is worth a write, and stays within its memory."""

import math
from collections import defaultdict
from functools import partial
from typing import Any, Final

from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.nodes.alert_messages import AlertReceipt
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.coverage_messages import Coverage
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.person_search import PersonSearch
from tilemesh.nodes.point_exchange import PointExchange, PointOffer
from tilemesh.nodes.position_messages import DroneState, PositionBatch
from tilemesh.nodes.priority_region import PriorityRegion
from tilemesh.nodes.revalidation_messages import ConflictReply
from tilemesh.nodes.scout.appearance_writer import AppearanceWriter
from tilemesh.nodes.scout.backlog import Backlog
from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.scout.finding_writer import FindingWriter
from tilemesh.nodes.scout.forecast import GainForecast
from tilemesh.nodes.scout.geometry_writer import GeometryWriter
from tilemesh.nodes.scout.revalidation import Revalidator
from tilemesh.nodes.scout.sightings import SightingReporter
from tilemesh.nodes.scout.verification_writer import VerificationWriter
from tilemesh.nodes.scout.write_pacer import WritePacer
from tilemesh.nodes.scout.write_schedule import WriteClass, WriteSchedule
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.hardware import FlightPhase, Platform, SensorFrame
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan

_TICK_S: Final = 0.5
_REPLY_TICK_S: Final = 0.05
_LIBRARY_BYTES: Final = 6000
"""The caches that NumPy and the interpreter fill at their first use, which measure about 3 kB."""
_MEMORY_MARGIN_BYTES: Final = 90_000
"""Room for the driver's frame buffers and for what one sensor frame adds."""
_RETURN_RESERVE_BYTES: Final = 60_000
"""Kept free while out of range, so that the links and writes of the return shed no samples."""
_DROPOUT_S: Final = 20.0
"""After this long without a gateway, buffered evidence returns as backlog."""
_FRAME_TIMEOUT_S: Final = 5.0
_OPEN_BUFFER_COUNT: Final = 32
"""About the tiles around the scout, which are packed only as the last resort before shedding."""
_APPEARANCE_BYTES: Final = 280_000
"""Up to this size, textures outlast the geometry that was seen in transit."""
_MIN_APPEARANCE_BYTES: Final = 170_000
"""Up to this size, they also outlast the cached views of tiles that are out of sight."""
_OPEN_PAGE_COUNT: Final = 16
"""The same for the pages of floor to verify."""


class Scout(MeshNode):
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._evidence = Evidence(self._context)
        self._directory = ShardDirectory(self._context)
        self._point_exchange = PointExchange(self._context, self._directory, now)
        self._forecast = GainForecast(self._context)
        self._schedule = WriteSchedule(self._context, self._forecast)
        self._pacer = WritePacer(self._mesh)
        self._remote_shard: int | None = None
        """A scout writes to one distant shard at a time."""
        self._revalidator = Revalidator(self._context, self._directory, self._evidence)
        self._writer = GeometryWriter(
            self._context, self._evidence, self._directory, self._forecast, self._revalidator
        )
        self._appearance = AppearanceWriter(
            self._context, self._evidence, self._writer, self._directory, self._forecast
        )
        self._verification = VerificationWriter(
            self._context,
            self._evidence.ledger,
            self._directory,
            self._writer.versions,
        )
        self._writer.view_observer = self._verification.record_view
        self._search = PersonSearch(self._context)
        self._findings = FindingWriter(
            self._context, self._evidence.ledger, self._directory, self._writer.versions
        )
        self._sightings = SightingReporter(
            self._context, self._directory, self._evidence, self._writer, self._revalidator
        )
        self._backlog = Backlog(self._context, self._evidence, self._writer)
        self._tick_s = self._schedule.sensed_s = now
        self._attached_s = math.inf
        self._is_attached = False
        self._context.reporter.is_impaired = self._lacks_frames
        self._context.reporter.has_backlog = self._backlog.has_precedence

    def _lacks_frames(self, now: float) -> bool:
        is_flying = self._context.platform.get_flight_state().phase is FlightPhase.FLYING
        return is_flying and now - self._context.observed_s > _FRAME_TIMEOUT_S

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        self._schedule.sensed_s = self._tick_s = now
        observer = partial(self._appearance.add_samples, now)
        tiles = self._evidence.add_frame(now, frame, observer, self._is_in_transit())
        self._revalidator.record_seen_tiles(tiles)
        self._verification.add_frame(now, frame, self._schedule.is_memory_low(now))
        self._sightings.add_frame(now, frame)
        self._findings.add_searched_cells(now, self._search.add_frame(now, frame))
        self._enforce_memory_limit(now)

    def _is_in_transit(self) -> bool:
        """Return whether other scouts will survey what this one sees. An autopilot does not say."""
        return False

    def _enforce_memory_limit(self, now: float) -> None:
        """Free memory in the order of what it costs the map. Geometry is shed last."""
        limit_bytes = self._available_memory_bytes - _MEMORY_MARGIN_BYTES
        if not self._is_attached:
            limit_bytes -= _RETURN_RESERVE_BYTES
        evidence, appearance = self._evidence, self._appearance.store
        while self.get_memory_bytes() > limit_bytes:
            if (
                evidence.pack_buffer(_OPEN_BUFFER_COUNT)
                or evidence.drop_redundant_tile(now)
                or (appearance.nbytes > _APPEARANCE_BYTES and appearance.release_bulk())
                or (self._is_attached and evidence.shed_transit_tile())
                or (appearance.nbytes > _MIN_APPEARANCE_BYTES and appearance.release_bulk())
                or (appearance.has_bulk and self._is_attached and evidence.evict_mapped_tile())
                or appearance.release_bulk()
                or self._verification.store.release_page(_OPEN_PAGE_COUNT)
                or self._sightings.release_memory()
            ):
                continue
            has_evicted = evidence.evict_cache_entry()
            if not has_evicted or 2 * evidence.count_unsaved_bytes() > evidence.nbytes:
                self._schedule.low_memory_s = now
            has_released = (
                has_evicted
                or evidence.pack_buffer()
                or self._appearance.release_withheld_evidence()
                or self._writer.release_withheld_evidence()
                or self._appearance.pack_withheld_deltas()
                or self._writer.pack_withheld_deltas()
                or self._verification.pack_withheld_deltas()
                or self._verification.release_memory()
                or appearance.release_memory()
                or self._findings.release_memory()
            )
            # With a link, the replies in flight may be coded against the bases.
            has_released = has_released or (not self._is_attached and self._writer.evict_base())
            if not (has_released or evidence.shed_least_novel_tile()):
                break

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if isinstance(message, ConflictReply):
            self._revalidator.handle_reply(message)
            return
        if isinstance(message, PointOffer):
            self._point_exchange.handle_offer(message)
            return
        if isinstance(message, AlertReceipt):
            self._search.handle_receipt(source, message)
            return
        if isinstance(message, Coverage):
            self._forecast.handle_coverage(now, message)
            self._writer.record_leader(now, message.shard, source)
            return
        if isinstance(message, DroneState | PositionBatch):
            self._context.reporter.handle_message(now, source, message)
            self._enforce_memory_limit(now)
            return
        if isinstance(message, PriorityRegion) and message.task_id:
            self._search.record_task(message.task_id)
        if isinstance(message, PriorityRegion) and message.verifies_floor:
            self._verification.request_tiles(message.list_tiles(self._context.plan.grid))
        elif isinstance(message, PriorityRegion):
            self._appearance.record_region(now, message)
            self._sightings.record_region(now, message)
        self._writer.handle_message(now, source, message)
        self._appearance.handle_message(now, source, message)
        self._verification.handle_message(now, source, message)
        self._findings.handle_message(now, source, message)
        self._tick_s = min(self._tick_s, now + _REPLY_TICK_S)

    def poll(self, now: float) -> None:
        self._mesh.poll(now)
        self._context.reporter.poll(now)
        for report in self._search.poll(now):
            self._findings.add_report(report)
            self._appearance.request_picture(report.position)
        for writer in (self._findings, self._writer, self._verification, self._appearance):
            if writer.has_replies:
                writer.process_reply(now)
                self._enforce_memory_limit(now)
                return
        if now >= self._appearance.training_s and now < self._tick_s:
            self._appearance.train_batch(now)
        if now < self._tick_s:
            return
        self._tick_s = now + _TICK_S * 1.01  # Sensor frames trigger the ticks while they come.
        self._track_attachment(now)
        self._appearance.schedule_training(now, self._schedule.is_sensing(now))
        if localizer := self._context.platform.localizer:
            localizer.verify_pose(now)
        if self._is_attached:
            self._writer.poll(now)
            self._start_writes(now)
            if self._evidence.is_unverified:
                self._start_reads(now, self._context.platform.list_match_tiles(now))
                self._point_exchange.poll(now)
            else:
                self._revalidate_tiles(now)
            self._verification.poll(now)
            self._verification.start_writes(now, has_permit(self._context))
            self._findings.poll(now)
            self._findings.start_writes(now, has_permit(self._context))
            self._sightings.poll(now)
            self._appearance.poll(now)
            self._enforce_memory_limit(now)

    def get_deadline(self) -> float:
        if (
            self._writer.has_replies
            or self._appearance.has_replies
            or self._verification.has_replies
            or self._findings.has_replies
        ):
            return -math.inf
        deadline_s = min(self._mesh.get_deadline(), self._context.reporter.deadline_s)
        return min(deadline_s, self._tick_s, self._appearance.training_s, self._search.deadline_s)

    def get_memory_bytes(self) -> int:
        return (
            WORKING_MEMORY_BYTES
            + _LIBRARY_BYTES
            + self._context.nbytes
            + self._evidence.nbytes
            + self._writer.nbytes
            + self._appearance.nbytes
            + self._verification.nbytes
            + self._directory.nbytes
            + self._forecast.nbytes
            + self._revalidator.nbytes
            + self._sightings.nbytes
            + self._search.nbytes
            + self._findings.nbytes
        )

    def get_status(self) -> dict[str, Any]:
        evidence = self._evidence
        has_work = any(map(evidence.has_unwritten_gain, evidence.pending.values()))
        has_work = has_work or not (self._appearance.is_drained and self._verification.is_drained)
        has_work = has_work or not (self._search.is_drained and self._findings.is_drained)
        if evidence.pending and (localizer := self._context.platform.localizer):
            has_work = has_work or localizer.is_match_pending
        return {
            **super().get_status(),
            "samples": evidence.get_sample_counts(),
            "deltas": dict(evidence.ledger.counts),
            "outbox_bytes": evidence.delta_bytes,
            "backlog_bytes": self._backlog.count_bytes(),
            "backlog_sent_bytes": self._writer.backlog_sent_bytes,
            "pending_tiles": len(evidence.pending),
            "pending_novelty_m2": round(sum(p.novelty_m2 for p in evidence.pending.values()), 1),
            "is_drained": not (
                has_work or evidence.delta_bytes or self._writer.has_withheld_deltas
            ),
        }

    def _track_attachment(self, now: float) -> None:
        was_attached, self._is_attached = self._is_attached, self._mesh.is_attached(now)
        if now - self._attached_s > _DROPOUT_S:
            self._backlog.record_outage(now)
        if self._is_attached:
            self._attached_s = now
        elif was_attached:
            self._writer.suspend_writes()
            self._appearance.suspend_writes()
            self._verification.suspend_writes()
            self._findings.suspend_writes()

    def _start_writes(self, now: float) -> None:
        """Start the batches that are due, the one with the most new surface per hop first."""
        evidence, writer, schedule = self._evidence, self._writer, self._schedule
        defers_redundant = self._backlog.defers_redundant_writes(now)
        refinement_count = writer.count_active_writes(WriteClass.REFINEMENT)
        defers_refinements = schedule.defers_refinements(now, refinement_count)
        schedule.mark_final_tiles(now, evidence.pending)
        pending_tiles = {
            tile: pending
            for tile, pending in evidence.pending.items()
            if tile not in writer and evidence.exceeds_flush_threshold(pending)
        }
        groups = schedule.group_tiles(now, pending_tiles)
        batches = [
            schedule.select_batch(now, shard, write_class, candidates)
            for (shard, write_class), candidates in groups.items()
            if not (defers_redundant and write_class is WriteClass.REDUNDANT)
        ]
        for batch in sorted(filter(None, batches), key=lambda batch: -batch.gain_m2):
            if batch.is_remote and writer.has_active_writes(self._remote_shard):
                continue
            is_refinement = batch.write_class is WriteClass.REFINEMENT
            if is_refinement and defers_refinements:
                continue
            if not self._pacer.is_due(now, batch, is_memory_low=schedule.is_memory_low(now)):
                continue
            for tile in batch.tiles[: writer.count_free_slots(batch.shard, batch.write_class)]:
                defers_refinements |= is_refinement
                self._pacer.record_start(now)
                self._start_write(now, tile, batch.write_class)
                self._remote_shard = batch.shard if batch.is_remote else self._remote_shard

    def _revalidate_tiles(self, now: float) -> None:
        """Read outdated tiles in the room that writes of new surface leave."""
        if self._context.plan.send_redundant:  # Every tile in sight is read anyway.
            return
        writer, write_class = self._writer, WriteClass.FRESH
        if not (writer.count_active_writes(write_class) or self._is_in_transit()):
            self._revalidator.poll(now, self._schedule.is_deployed)
        self._start_reads(now, sorted(self._revalidator.outdated_tiles))

    def _start_reads(self, now: float, due_tiles: list[int]) -> None:
        writer, write_class, shard_tiles = self._writer, WriteClass.FRESH, defaultdict(list)
        for tile in due_tiles:
            if tile not in writer:
                shard_tiles[self._context.placement.tile_shards[tile]].append(tile)
        for shard, tiles in shard_tiles.items():
            for tile in tiles[: writer.count_free_slots(shard, write_class)]:
                writer.start_read(now, tile, write_class)

    def _start_write(self, now: float, tile: int, write_class: WriteClass) -> None:
        if write_class is WriteClass.REDUNDANT:
            self._backlog.record_redundant_write(now)
        elif write_class is WriteClass.REFINEMENT:
            self._schedule.record_refinement(now)
        if not (write_class is WriteClass.BACKLOG and self._writer.write_on_cached_base(now, tile)):
            self._writer.start_write(now, tile, write_class)
