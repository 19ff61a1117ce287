"""The scout: senses, decides when each tile is worth a write, and stays within its memory."""

import math
from typing import Any, Final

from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.nodes.backlog import Backlog
from tilemesh.nodes.evidence import Evidence, PendingTile
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.tile_writer import MIN_NOVELTY_M2, Lane, TileWriter
from tilemesh.protocol.hardware import Platform, SensorFrame
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan

_TICK_S: Final = 0.5
_MEMORY_MARGIN_BYTES: Final = 100_000
"""Room for the driver's frame buffers and for what one sensor frame adds."""
_DROPOUT_S: Final = 20.0
"""After this long without a gateway, buffered evidence returns as backlog."""
_SENSOR_STOPPED_S: Final = 5.0

_SETTLE_S: Final = 3.0
"""A tile is written once it has stopped growing for this long..."""
_MAX_WAIT_S: Final = 15.0
"""...or at this age..."""
_NOVELTY_DELAY_M2_S: Final = 8.0
"""...but not before this divided by its novelty."""
_REDUNDANT_WAIT_S: Final = 5.0
_WINDOWS: Final = {Lane.FRESH: 5, Lane.BACKLOG: 2, Lane.REDUNDANT: 1}
_MAX_WRITE_COUNT: Final = 32


class Scout(MeshNode):
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._evidence = Evidence(self._context)
        self._writer = TileWriter(self._context, self._evidence)
        self._backlog = Backlog(self._context, self._evidence, self._writer)
        self._tick_s = self._sensed_s = now
        self._attached_s = math.inf
        self._is_attached = False

    def hold_backlog(self, now: float, backlog_bytes: int, until_s: float) -> None:
        """Coalesce nothing before `until_s`, or until deltas and samples fill `backlog_bytes`."""
        self._backlog.hold(now, backlog_bytes, until_s)

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        self._sensed_s = self._tick_s = now
        self._evidence.add_frame(now, frame)
        if not self._is_attached:
            self._backlog.fit_held_deltas(now)
        limit_bytes = self._context.plan.memory_bytes - _MEMORY_MARGIN_BYTES
        while self.get_memory_bytes() > limit_bytes:
            if not (self._backlog.coalesce_tile() or self._evidence.shed_least_novel_tile()):
                break

    def _handle_message(self, now: float, source: int, message: Message) -> None:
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
            if not self._backlog.coalesce_tile():
                self._start_writes(now)
            else:
                self._tick_s = now + 0.01

    def get_deadline(self) -> float:
        return min(self._mesh.get_deadline(), self._tick_s)

    def get_memory_bytes(self) -> int:
        return (
            WORKING_MEMORY_BYTES
            + self._mesh.get_memory_bytes()
            + self._evidence.nbytes
            + self._writer.nbytes
        )

    def get_status(self) -> dict[str, Any]:
        evidence = self._evidence
        has_work = any(self._is_worth_writing(pending) for pending in evidence.pending.values())
        return {
            **super().get_status(),
            "samples": evidence.get_sample_counts(),
            "deltas": dict(evidence.delta_counts),
            "outbox_bytes": evidence.delta_bytes,
            "backlog_bytes": self._backlog.count_bytes(),
            "pending_tiles": len(evidence.pending),
            "pending_novelty_m2": round(sum(p.novelty_m2 for p in evidence.pending.values()), 1),
            "is_drained": not (has_work or evidence.delta_bytes),
        }

    def _track_attachment(self, now: float) -> None:
        was_attached, self._is_attached = self._is_attached, self._mesh.is_attached(now)
        if self._is_attached:
            if now - self._attached_s > _DROPOUT_S:
                self._backlog.begin_return(now)
            self._attached_s = now
        elif was_attached:
            self._writer.suspend_writes()

    def _is_worth_writing(self, pending: PendingTile) -> bool:
        return self._context.plan.send_redundant or pending.novelty_m2 >= MIN_NOVELTY_M2

    def _select_lane(self, now: float, tile: int, pending: PendingTile) -> Lane | None:
        """Return the lane in which `tile` is due, or None while it should keep coalescing."""
        if not self._is_worth_writing(pending):
            return None
        if tile in self._backlog.tiles:
            return Lane.BACKLOG
        age_s = now - pending.first_seen_s
        if pending.novelty_m2 < MIN_NOVELTY_M2:
            return Lane.REDUNDANT if age_s >= _REDUNDANT_WAIT_S else None
        is_settled = now - pending.grown_s >= _SETTLE_S or age_s >= _MAX_WAIT_S
        is_due = is_settled and age_s * pending.novelty_m2 >= _NOVELTY_DELAY_M2_S
        return Lane.FRESH if is_due or now - self._sensed_s > _SENSOR_STOPPED_S else None

    def _start_writes(self, now: float) -> None:
        """Fill each lane's window: the most new surface first, then the oldest samples."""
        writer, pending_tiles = self._writer, self._evidence.pending
        self._retire_backlog_tiles()
        free_counts = {
            lane: size - writer.count_active_writes(lane) for lane, size in _WINDOWS.items()
        }
        due = [
            (
                -pending.novelty_m2 if lane is not Lane.REDUNDANT else 0.0,
                pending.first_seen_s,
                tile,
                lane,
            )
            for tile, pending in pending_tiles.items()
            if (lane := self._select_lane(now, tile, pending)) and free_counts[lane] > 0
        ]
        for _, _, tile, lane in sorted(due):
            if (
                free_counts[lane] > 0
                and len(writer) < _MAX_WRITE_COUNT
                and writer.can_start(now, tile)
            ):
                free_counts[lane] -= 1
                self._start_write(now, tile, lane)

    def _start_write(self, now: float, tile: int, lane: Lane) -> None:
        """Backlog is fitted on its cached base, which saves the download if it is still valid."""
        is_rebase = bool(self._evidence.pending[tile].replaces)
        base = (
            self._writer.load_cached_base(tile) if lane is Lane.BACKLOG and not is_rebase else None
        )
        if base is None:
            self._writer.start_write(now, tile, lane)
        elif delta := self._evidence.fit_delta(tile, *base):
            self._writer.offer_delta(now, delta, lane)

    def _retire_backlog_tiles(self) -> None:
        """Forget backlog tiles whose evidence from before the reconnection is resolved."""
        backlog = self._backlog
        for tile in list(backlog.tiles):
            pending = self._evidence.pending.get(tile)
            is_waiting = (
                pending is not None
                and pending.first_seen_s <= backlog.returned_s
                and self._is_worth_writing(pending)
            )
            if not is_waiting and not self._writer.get_delta_bytes(tile):
                backlog.tiles.discard(tile)
