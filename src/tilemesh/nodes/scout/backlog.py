"""What a scout gathers while it is out of range, until each of those tiles is resolved."""

from typing import Final

from tilemesh.model.field.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import Delta, Evidence
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.protocol.messages import Quality

_MAX_FITS_PER_FRAME: Final = 16


class Backlog:
    """Normally samples just coalesce in the buffer. `hold` builds up separate deltas instead."""

    def __init__(self, context: NodeContext, evidence: Evidence, writer: TileWriter) -> None:
        self._context = context
        self._evidence = evidence
        self._writer = writer
        self._held_deltas: dict[int, list[Delta]] = {}
        self._held_bytes = 0
        self._target_bytes = 0
        self._hold_until_s = 0.0
        self.returned_s = 0.0
        self.tiles: set[int] = set()
        """Tiles with unresolved evidence from before the last reconnection."""

    def hold(self, target_bytes: int, until_s: float) -> None:
        self._target_bytes = target_bytes
        self._hold_until_s = until_s

    def count_bytes(self) -> int:
        if self._held_deltas:
            return self._held_bytes + self._evidence.count_buffered_bytes()
        return sum(
            self._evidence.get_buffered_bytes(tile) + self._writer.get_delta_bytes(tile)
            for tile in self.tiles
        )

    def fit_held_deltas(self, now: float) -> None:
        """Turn the oldest buffered samples into deltas on cached bases, towards the target size."""
        if not self._target_bytes or now >= self._hold_until_s:
            return
        for tile in list(self._evidence.pending)[:_MAX_FITS_PER_FRAME]:
            if self._held_bytes >= self._target_bytes:
                break
            delta = self._evidence.fit_delta(
                tile, *(self._writer.load_cached_base(tile) or self._create_blank_base())
            )
            if delta is not None:
                self._held_deltas.setdefault(tile, []).append(delta)
                self._held_bytes += delta.nbytes
        if self._held_bytes >= self._target_bytes:
            self._target_bytes = 0

    def coalesce_tile(self) -> bool:
        """Merge one tile's held deltas back into its samples; return False if none are held."""
        if not self._held_deltas:
            return False
        tile = max(self._held_deltas, key=lambda t: len(self._held_deltas[t]))
        for delta in self._held_deltas.pop(tile):
            self._held_bytes -= delta.nbytes
            self._evidence.requeue_samples(delta)
        return True

    def begin_return(self, now: float) -> None:
        """Mark everything that was gathered so far as backlog."""
        self.returned_s = now
        self.tiles.update(self._held_deltas, self._evidence.pending)

    def _create_blank_base(self) -> tuple[int, TileView]:
        model = self._context.model
        return 0, model.build_view(model.create_state(), Quality.EVIDENCE)
