"""The evidence that a scout has gathered until the end of an outage, while it is unresolved."""

import math
from typing import Final

from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.scout.geometry_writer import GeometryWriter

_MAX_PRECEDENCE_S: Final = 180.0
"""Redundant writes await a backlog for at most this long, since its shard may be unreachable."""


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
