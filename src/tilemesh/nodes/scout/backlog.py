"""The evidence that a scout has gathered until the end of an outage, while it is unresolved."""

import math
from typing import Final

from tilemesh.nodes.scout.evidence import Evidence, PendingTile
from tilemesh.nodes.scout.geometry_writer import GeometryWriter

_MAX_PRECEDENCE_S: Final = 180.0
"""Redundant writes await a backlog for at most this long, since its shard may be unreachable."""
_OVERDUE_S: Final = 20.0
_MIN_OVERDUE_GAIN_M2: Final = 1.0


class Backlog:
    def __init__(self, evidence: Evidence, writer: GeometryWriter) -> None:
        self._evidence = evidence
        self._writer = writer
        self._returned_s = -math.inf

    def list_tiles(self) -> set[int]:
        evidence, deltas = self._evidence, self._writer.list_deltas()
        return {delta.submit.tile for delta in deltas if delta.origin.is_backlog} | {
            tile
            for tile, pending in evidence.pending.items()
            if pending.is_backlog and evidence.is_worth_writing(pending)
        }

    def list_overdue_tiles(self, now: float) -> set[int]:
        """Return the unsaved tiles that have a backlog, a retraction, or a late large gain."""

        def is_overdue(pending: PendingTile, gain_m2: float) -> bool:
            is_late = now - pending.mean_seen_s > _OVERDUE_S
            if pending.is_backlog or pending.is_contradicted:
                return pending.needs_read or pending.novelty_m2 >= pending.min_novelty_m2
            return is_late and not pending.is_transit and gain_m2 >= _MIN_OVERDUE_GAIN_M2

        deltas = self._writer.list_deltas()
        return {d.submit.tile for d in deltas if is_overdue(d.origin, d.origin.novelty_m2)} | {
            tile
            for tile, pending in self._evidence.pending.items()
            if is_overdue(pending, pending.novelty_m2)
            and is_overdue(pending, self._writer.estimate_unwritten_area(tile))
        }

    def count_bytes(self) -> int:
        return sum(
            self._evidence.get_buffered_bytes(tile) + self._writer.get_delta_bytes(tile)
            for tile in self.list_tiles()
        )

    def has_precedence(self, now: float) -> bool:
        return now - self._returned_s < _MAX_PRECEDENCE_S and bool(self.list_tiles())

    def record_outage(self, now: float) -> None:
        """Mark everything that was gathered until `now` as backlog."""
        self._returned_s = now
        origins = (delta.origin for delta in self._writer.list_deltas())
        for pending in (*self._evidence.pending.values(), *origins):
            pending.is_backlog = pending.novelty_m2 > 0 or self._evidence.is_worth_writing(pending)
