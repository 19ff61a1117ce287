"""The scout: senses, decides when each tile is worth a write, and stays within its memory."""

import math
from typing import Any, Final

from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.revalidation_messages import ConflictReply
from tilemesh.nodes.scout.backlog import Backlog
from tilemesh.nodes.scout.evidence import MIN_NOVELTY_M2, Evidence, PendingTile
from tilemesh.nodes.scout.revalidation import Revalidator
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.write_schedule import (
    NoveltyForecast,
    WriteClass,
    compute_flush_threshold,
    compute_priority,
    compute_redundant_priority,
)
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.hardware import Platform, SensorFrame
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan

_TICK_S: Final = 0.5
_MEMORY_MARGIN_BYTES: Final = 90_000
"""Room for the driver's frame buffers and for what one sensor frame adds."""
_RETURN_RESERVE_BYTES: Final = 60_000
"""Kept free while out of range, so that the links and writes of the return shed no samples."""
_DROPOUT_S: Final = 20.0
"""After this long without a gateway, buffered evidence returns as backlog."""
_BACKLOG_PRECEDENCE_S: Final = 180.0
"""Redundant writes await a backlog for at most this long, since its shard may be unreachable."""
_SENSOR_STOPPED_S: Final = 5.0
_PIGGYBACK_PRIORITY: Final = 0.4
"""A tile this close to due shares frames with a due tile of the same shard."""
_MAX_WRITE_COUNT: Final = 32


class Scout(MeshNode):
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._evidence = Evidence(self._context)
        self._directory = ShardDirectory(self._context)
        self._forecast = NoveltyForecast()
        self._revalidator = Revalidator(self._context, self._directory)
        self._writer = TileWriter(
            self._context, self._evidence, self._directory, self._forecast, self._revalidator
        )
        self._backlog = Backlog(self._evidence, self._writer)
        self._tick_s = self._sensed_s = now
        self._attached_s = math.inf
        self._is_attached = False

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        self._sensed_s = self._tick_s = now
        self._revalidator.record_seen_tiles(self._evidence.add_frame(now, frame))
        self._enforce_memory_limit()

    def _enforce_memory_limit(self) -> None:
        limit_bytes = self._context.plan.memory_bytes - _MEMORY_MARGIN_BYTES
        if not self._is_attached:
            limit_bytes -= _RETURN_RESERVE_BYTES
        while self.get_memory_bytes() > limit_bytes:
            if not (self._evidence.evict_cache_entry() or self._evidence.shed_least_novel_tile()):
                break

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if isinstance(message, ConflictReply):
            self._revalidator.handle_reply(message)
            return
        write_count = len(self._writer)
        self._writer.handle_message(now, source, message)
        if len(self._writer) < write_count:
            self._tick_s = now

    def poll(self, now: float) -> None:
        self._mesh.poll(now)
        if now < self._tick_s:
            return
        self._tick_s = now + _TICK_S * 1.01  # Sensor frames trigger the ticks while they come.
        self._track_attachment(now)
        if self._is_attached:
            self._writer.poll(now)
            self._start_writes(now)
            self._revalidate_tiles(now)
            self._enforce_memory_limit()

    def get_deadline(self) -> float:
        return min(self._mesh.get_deadline(), self._tick_s)

    def get_memory_bytes(self) -> int:
        return (
            WORKING_MEMORY_BYTES
            + self._mesh.get_memory_bytes()
            + self._evidence.nbytes
            + self._writer.nbytes
            + self._directory.nbytes
            + self._forecast.nbytes
            + self._revalidator.nbytes
        )

    def get_status(self) -> dict[str, Any]:
        evidence = self._evidence
        has_work = any(map(evidence.is_worth_writing, evidence.pending.values()))
        return {
            **super().get_status(),
            "samples": evidence.get_sample_counts(),
            "deltas": dict(evidence.delta_counts),
            "outbox_bytes": evidence.delta_bytes,
            "backlog_bytes": self._backlog.count_bytes(),
            "backlog_sent_bytes": self._writer.backlog_sent_bytes,
            "pending_tiles": len(evidence.pending),
            "pending_novelty_m2": round(sum(p.novelty_m2 for p in evidence.pending.values()), 1),
            "is_drained": not (has_work or evidence.delta_bytes),
        }

    def _track_attachment(self, now: float) -> None:
        was_attached, self._is_attached = self._is_attached, self._mesh.is_attached(now)
        if now - self._attached_s > _DROPOUT_S:
            self._backlog.record_outage(now)
        if self._is_attached:
            self._attached_s = now
        elif was_attached:
            self._writer.suspend_writes()

    def _rank_tile(self, now: float, tile: int, pending: PendingTile) -> tuple[float, WriteClass]:
        """Return how urgent the tile is, with 1 meaning due, and its write class."""
        novelty_m2 = self._forecast.predict_novelty(pending)
        if tile in self._backlog.tiles:
            return 1 + novelty_m2, WriteClass.BACKLOG
        if pending.novelty_m2 < MIN_NOVELTY_M2:
            return compute_redundant_priority(now, pending), WriteClass.REDUNDANT
        if now - self._sensed_s > _SENSOR_STOPPED_S:
            return 1 + novelty_m2, WriteClass.FRESH
        flush_threshold = compute_flush_threshold(
            self._context.plan, self._directory.get_tile_route(tile).round_trip_s
        )
        return compute_priority(now, pending, novelty_m2, flush_threshold), WriteClass.FRESH

    def _start_writes(self, now: float) -> None:
        """Fill each write class's window, the most urgent tile first."""
        writer, pending_tiles = self._writer, self._evidence.pending
        self._backlog.remove_resolved_tiles()
        free_counts = {
            write_class: write_class.window - writer.count_active_writes(write_class)
            for write_class in WriteClass
        }
        if self._backlog.tiles and now - self._backlog.returned_s < _BACKLOG_PRECEDENCE_S:
            free_counts[WriteClass.REDUNDANT] = 0
        candidates = []
        for tile, pending in pending_tiles.items():
            if self._evidence.is_worth_writing(pending):
                priority, write_class = self._rank_tile(now, tile, pending)
                if priority >= _PIGGYBACK_PRIORITY and free_counts[write_class] > 0:
                    candidates.append((priority, tile, write_class))
        started_shards = set()
        for priority, tile, write_class in sorted(candidates, reverse=True):
            shard = self._context.placement.tile_shards[tile]
            if (
                (priority >= 1 or shard in started_shards)
                and free_counts[write_class] > 0
                and len(writer) < _MAX_WRITE_COUNT
                and writer.can_start(now, tile, write_class)
                and not self._awaits_forecast(tile)
            ):
                free_counts[write_class] -= 1
                started_shards.add(shard)
                self._start_write(now, tile, write_class)

    def _revalidate_tiles(self, now: float) -> None:
        """Read outdated tiles in the room that writes of new surface leave."""
        if self._context.plan.send_redundant:  # Every tile in sight is read anyway.
            return
        writer, write_class = self._writer, WriteClass.FRESH
        if not writer.count_active_writes(write_class):
            self._revalidator.poll(now)
        for tile in sorted(self._revalidator.outdated_tiles):
            has_room = writer.count_active_writes(write_class) < write_class.window
            if (
                has_room
                and len(writer) < _MAX_WRITE_COUNT
                and writer.can_start(now, tile, write_class)
            ):
                writer.start_read(now, tile, write_class)

    def _awaits_forecast(self, tile: int) -> bool:
        """Return whether a read in the same shard will soon tell if `tile` is already mapped."""
        pending_tiles, tile_shards = self._evidence.pending, self._context.placement.tile_shards
        segment = self._forecast.get_unknown_segment(pending_tiles[tile])
        return segment is not None and any(
            other in pending_tiles
            and tile_shards[other] == tile_shards[tile]
            and self._forecast.get_unknown_segment(pending_tiles[other]) == segment
            for other in self._writer.list_tiles()
        )

    def _start_write(self, now: float, tile: int, write_class: WriteClass) -> None:
        """Backlog is fitted on its cached base, which saves the download if it is still valid."""
        is_rebase = bool(self._evidence.pending[tile].replaces)
        base = (
            self._writer.load_cached_base(tile)
            if write_class is WriteClass.BACKLOG and not is_rebase
            else None
        )
        if base is None:
            self._writer.start_write(now, tile, write_class)
        elif delta := self._evidence.fit_delta(tile, *base):
            self._writer.query_outcome(now, delta, write_class)
