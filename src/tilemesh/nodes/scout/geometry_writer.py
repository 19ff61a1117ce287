"""Writes a scout's surface, free space and retractions."""

import math
from collections.abc import Callable
from typing import Final

from tilemesh.model.field.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import Delta, Evidence
from tilemesh.nodes.scout.forecast import GainForecast
from tilemesh.nodes.scout.revalidation import Revalidator
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.withheld_writes import PackedDelta
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.messages import Outcome, Quality, Status

_BASE_CACHE_BYTES: Final = 48_000
_VISIBLE_TILE_COUNT: Final = 16
_CROWD_COUNT: Final = 16
"""Fewer scouts seldom write a tile at once, so a refusal costs less than all the grants."""
_REMAINDER_M2: Final = 3.0
"""If a read explains most samples, a remainder smaller than this waits for more."""


class ComparisonObserver:
    """Learns when the map has all that a scout had seen of a tile at some time."""

    def has_priority(self, tile: int) -> bool:
        """Return whether even a small remainder of `tile` is to be written now."""
        return False

    def record_comparison(self, tile: int) -> None:
        """`tile` has been read. Evidence that is no longer pending is in the map or in a delta."""

    def record_saved(self, tile: int, version: int) -> None:
        """The delta of the last comparison has made `version`, or none was needed."""


class GeometryWriter(TileWriter[Delta]):
    def __init__(
        self,
        context: NodeContext,
        evidence: Evidence,
        directory: ShardDirectory,
        forecast: GainForecast,
        revalidator: Revalidator,
    ) -> None:
        self.versions: dict[int, int] = {}
        quality = Quality.GEOMETRY if context.plan.base == "fetched" else Quality.EVIDENCE
        reader = TileReader(context, directory, self.versions, quality, _BASE_CACHE_BYTES)
        super().__init__(context, evidence.ledger, directory, reader)
        plan = context.plan
        viewer_count = len(plan.scout_ids) * min(1.0, _VISIBLE_TILE_COUNT / plan.grid.tile_count)
        self._is_crowded = viewer_count > max(plan.max_base_age, _CROWD_COUNT)
        """So many scouts see each tile that their writes could outdate each other's bases."""
        self._evidence = evidence
        self._forecast = forecast
        self._revalidator = revalidator
        self.view_observer: Callable[[float, int, TileView], None] = lambda *_: None
        self.comparisons = ComparisonObserver()

    def estimate_unwritten_area(self, tile: int) -> float:
        """Return the m2 of `tile` that the map may lack; infinite while a delta is unresolved."""
        if self._evidence.is_unverified:
            return math.inf
        if self.get_delta_bytes(tile) and not self._context.plan.send_redundant:
            return math.inf
        pending = self._evidence.pending.get(tile)
        return self._forecast.predict_gain(tile, pending) if pending else 0.0

    def start_write(self, now: float, tile: int, write_class: WriteClass) -> None:
        pending = self._evidence.pending[tile]
        needs_grant = self._needs_grant(is_rebase=bool(pending.replaces))
        # Scouts that land together all write their small gains of a hot tile at once.
        needs_grant |= write_class is WriteClass.REDUNDANT or self._is_crowded
        priority = write_class.write_priority + min(
            90, int(2 * self._forecast.predict_gain(tile, pending))
        )
        self.start_read(now, tile, write_class, priority if needs_grant else 0)

    def query_outcome(self, now: float, delta: Delta, write_class: WriteClass) -> None:
        self._evidence.record_submit(delta)
        super().query_outcome(now, delta, write_class)

    def write_on_cached_base(self, now: float, tile: int) -> bool:
        """Save the download of the base; return False if a read is needed, as for a retraction."""
        evidence, pending = self._evidence, self._evidence.pending[tile]
        if pending.replaces or pending.is_contradicted or pending.needs_read:
            return False
        base = self._reader.load_cached_base(tile)
        if base is None or evidence.contradicts_view(tile, base[1]):
            return False
        if delta := evidence.fit_delta(tile, *base, is_cached=True):
            self.query_outcome(now, delta, WriteClass.BACKLOG)
        return True

    def _fit_delta(self, now: float, tile: int, version: int, base: TileView) -> Delta | None:
        self._revalidator.record_read(tile, version)
        self.view_observer(now, tile, base)
        is_novel = self._check_novelty(now, tile, base) or self._context.plan.send_redundant
        if delta := self._evidence.fit_delta(tile, version, base) if is_novel else None:
            self._evidence.record_submit(delta)
            self._forecast.record_delta(tile, delta.unknown_count)
        self.comparisons.record_comparison(tile)
        if delta is None:
            self.comparisons.record_saved(tile, version)
        return delta

    def _record_commit(self, delta: Delta, version: int) -> None:
        self.comparisons.record_saved(delta.submit.tile, version)
        self._revalidator.record_own_version(delta.submit.tile, version)
        self._evidence.record_commit(delta, version)

    def _resolve_delta(self, delta: Delta, outcome: Outcome) -> None:
        self._evidence.resolve_delta(delta, outcome)

    def _release_evidence(self, delta: Delta) -> None:
        self._evidence.release_samples(delta)

    def _pack_delta(self, delta: Delta) -> PackedDelta:
        self._evidence.release_delta(delta)
        redundant_count = delta.sample_count - delta.submit.sample_count
        return super()._pack_delta(delta)._replace(redundant_count=redundant_count)

    def _resolve_packed_delta(self, delta: PackedDelta, outcome: Outcome) -> None:
        super()._resolve_packed_delta(delta, outcome)
        self._evidence.count_outcome(delta, outcome.status == Status.APPLIED)

    def _check_novelty(self, now: float, tile: int, view: TileView) -> bool:
        """Return whether the evidence on `tile` adds enough to `view`, or corrects enough of it."""
        pending_tiles = self._evidence.pending
        pending = pending_tiles.get(tile)
        before_m2 = pending.novelty_m2 if pending else 0.0
        self._evidence.record_view(now, tile, view)
        after_m2 = pending_tiles[tile].novelty_m2 if tile in pending_tiles else 0.0
        self._forecast.record_read(now, tile, view)
        if (pending := pending_tiles.get(tile)) is None:
            return False
        if pending.is_backlog:
            pending.is_backlog = self._evidence.exceeds_flush_threshold(pending)
            return pending.is_backlog
        has_priority = self.comparisons.has_priority(tile)
        if has_priority and pending.is_contradicted:  # However small, it holds back the sighting.
            return True
        is_due = pending.is_final or pending.replaces or has_priority
        remainder_m2 = 0.0 if is_due else min(_REMAINDER_M2, before_m2 / 2)
        return after_m2 >= max(pending.min_novelty_m2, remainder_m2)
