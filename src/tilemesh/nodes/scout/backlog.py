"""The tiles that a scout has buffered while out of range, until each of them is resolved."""

from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.scout.geometry_writer import GeometryWriter


class Backlog:
    def __init__(self, evidence: Evidence, writer: GeometryWriter) -> None:
        self._evidence = evidence
        self._writer = writer
        self.returned_s = 0.0
        self.tiles: set[int] = set()
        """Tiles with unresolved evidence from before `returned_s`."""

    def count_bytes(self) -> int:
        return sum(
            self._evidence.get_buffered_bytes(tile) + self._writer.get_delta_bytes(tile)
            for tile in self.tiles
        )

    def record_outage(self, now: float) -> None:
        """Mark everything that was gathered until `now` as backlog."""
        self.returned_s = now
        self.tiles = {*self._evidence.pending, *self._writer.list_tiles()}

    def remove_resolved_tiles(self) -> None:
        self.tiles = set(filter(self._is_unresolved, self.tiles))

    def _is_unresolved(self, tile: int) -> bool:
        pending = self._evidence.pending.get(tile)
        return self._writer.get_delta_bytes(tile) > 0 or (
            pending is not None
            and pending.first_seen_s <= self.returned_s
            and self._evidence.is_worth_writing(pending)
        )
