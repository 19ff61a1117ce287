"""The evidence that a scout has gathered until the end of an outage, while it is unresolved."""

import math
from typing import Final

from tilemesh.nodes.congestion_price import has_remote_backlog
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.scout.geometry_writer import GeometryWriter
from tilemesh.nodes.scout.write_schedule import WriteClass

_MAX_PRECEDENCE_S: Final = 180.0
"""Redundant writes await a backlog for at most this long, since its shard may be unreachable."""
_PAUSE_FACTOR: Final = 6.0
_MAX_PAUSE_S: Final = 40.0
"""While another scout has a backlog, redundant writes pause for this multiple of their duration."""


class Backlog:
    def __init__(self, context: NodeContext, evidence: Evidence, writer: GeometryWriter) -> None:
        self._context = context
        self._evidence = evidence
        self._writer = writer
        self._returned_s = self._started_at = self._resume_at = -math.inf
        """The last two are of redundant writes."""

    def list_tiles(self) -> set[int]:
        evidence, deltas = self._evidence, self._writer.list_deltas()
        return {delta.submit.tile for delta in deltas if delta.origin.is_backlog} | {
            tile
            for tile, pending in evidence.pending.items()
            if pending.is_backlog and evidence.exceeds_flush_threshold(pending)
        }

    def count_bytes(self) -> int:
        return sum(
            self._evidence.get_buffered_bytes(tile) + self._writer.get_delta_bytes(tile)
            for tile in self.list_tiles()
        )

    def has_precedence(self, now: float) -> bool:
        return now - self._returned_s < _MAX_PRECEDENCE_S and bool(self.list_tiles())

    def defers_redundant_writes(self, now: float) -> bool:
        """Call this at each tick, since it also measures how long those writes take."""
        is_measurable = self._started_at > self._returned_s  # Otherwise they span an outage.
        if is_measurable and self._writer.count_active_writes(WriteClass.REDUNDANT):
            self._resume_at = now + min(_PAUSE_FACTOR * (now - self._started_at), _MAX_PAUSE_S)
        return self.has_precedence(now) or (
            now < self._resume_at and has_remote_backlog(self._context.mesh, self._context.plan)
        )

    def record_redundant_write(self, now: float) -> None:
        self._started_at = now

    def record_outage(self, now: float) -> None:
        """Mark everything that was gathered until `now` as backlog."""
        self._returned_s = now
        origins = (delta.origin for delta in self._writer.list_deltas())
        for pending in (*self._evidence.pending.values(), *origins):
            pending.is_backlog = pending.novelty_m2 > 0 or self._evidence.exceeds_flush_threshold(
                pending
            )
