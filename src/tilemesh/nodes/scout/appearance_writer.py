"""Trains appearance in a scout's idle time, and writes it in the radio's.

It has its own conversations, routes and round trips, so that no write of geometry waits for it.
Markings follow the geometry of their tile. Bulk waits for the tablet's permit, and then every scout
writes its best seen tiles first, at one pace: so a tile's first writer is usually its best placed.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.model.appearance.blocks import MAX_STEP
from tilemesh.model.appearance.store import AppearanceStore
from tilemesh.model.field.views import TileView
from tilemesh.model.findings.detector import list_picture_cells
from tilemesh.model.kernel import Records
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.congestion_price import has_remote_backlog
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.priority_region import REGION_LIFETIME_S, PriorityRegion
from tilemesh.nodes.scout.delta_ledger import FrozenDelta
from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.scout.forecast import GainForecast
from tilemesh.nodes.scout.geometry_writer import GeometryWriter
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import DirectoryCopy, ShardDirectory
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.messages import DeltaId, Outcome, Quality, Status
from tilemesh.protocol.mission import MissionPlan

_TILE_BYTES_AT_UNIT_STEP: Final = 1900
"""A typical tile's view takes this many bytes, divided by the quantizer step."""
_TABLET_AIR_TIME_S: Final = 32.0
_REPLICA_AIR_TIME_S: Final = 0.7
"""What all views may take at the raw bit rate, in total and per replica. The second is small
because each byte of a view costs many in deltas, their copies, hops and retransmissions."""
_MIN_STEP: Final = 2
_TABLET_SHARE: Final = 0.4
"""Of the tablet's bit rate, which the views of all scouts' bulk writes may take."""
_PAUSE_FACTOR: Final = 1.0
"""After a bulk write a scout pauses this many times as long as it took, which keeps the queues
short for corrections of the geometry."""
_MAX_PAUSE_S: Final = 12.0
_MAX_WAIT_S: Final = 60.0
"""This long after its last frame, a scout no longer waits for a tablet that may be lost."""
_MIN_COVERAGE: Final = 4.0
_MIN_MAP_SHARE: Final = 0.6
"""The bulk that is worth a read, in blocks and relative to the map's. Any marking is worth one."""
_MIN_KEPT_SHARE: Final = 0.4
"""Bulk with less of the map's coverage is dropped, since further frames will hardly make it due."""
_MIN_BATCH_SHARE: Final = 0.6
"""Of the coverage of a batch's best tile."""
_MAX_COVERAGE_COUNT: Final = 200
_COVERAGE_ENTRY_BYTES: Final = 200
_TRAINING_PAUSE_S: Final = 0.03
"""Before each batch, so that the radio is served."""
_MAX_UNWRITTEN_M2: Final = 2.0
"""A delta holds only the blocks of its base, so bulk with more new surface waits for that."""


def compute_quantizer_step(plan: MissionPlan) -> int:
    """Return the finest step at which the tablet can get the whole map in a few minutes."""
    air_time_s = min(_TABLET_AIR_TIME_S, _REPLICA_AIR_TIME_S * plan.replica_count)
    budget_bytes = air_time_s * plan.radio.bytes_per_s
    x_count, y_count, z_count = plan.grid.shape
    tile_count = x_count * y_count * min(z_count, len(plan.floor_levels_m))
    step = math.ceil(_TILE_BYTES_AT_UNIT_STEP * tile_count / budget_bytes)
    return max(_MIN_STEP, min(MAX_STEP, step))


@dataclass(slots=True)
class _AppearanceDelta(FrozenDelta):
    blocks: Records


class AppearanceWriter(TileWriter[_AppearanceDelta]):
    def __init__(
        self,
        context: NodeContext,
        evidence: Evidence,
        geometry: GeometryWriter,
        directory: ShardDirectory,
        forecast: GainForecast,
    ) -> None:
        directory = DirectoryCopy(context, directory)
        reader = TileReader(context, directory, geometry.versions, Quality.EVIDENCE, cache_bytes=0)
        super().__init__(context, evidence.ledger, directory, reader)
        self._evidence = evidence
        self._geometry = geometry
        self._forecast = forecast
        self._step = compute_quantizer_step(context.plan)
        self._refused_ids: dict[int, list[DeltaId]] = {}
        self._map_coverages: dict[int, float] = {}
        self._region: PriorityRegion | None = None
        self._region_s = self._bulk_s = self._sensed_s = -math.inf
        plan = context.plan
        view_bytes = (plan.drone_count - plan.replica_count) * _TILE_BYTES_AT_UNIT_STEP / self._step
        self._bulk_interval_s = view_bytes / (_TABLET_SHARE * plan.radio.bytes_per_s)
        self._bulk_start_s: float | None = None
        self._is_sensing = True
        self._shift_count = 0
        self.training_s = math.inf
        """When `train_batch` is due."""
        self.store = self._create_store()

    @property
    def nbytes(self) -> int:
        delta_bytes = sum(map(self.get_delta_bytes, self.list_tiles()))
        delta_bytes += sum(delta.nbytes for delta in self.list_withheld_deltas())
        table_bytes = self._directory.nbytes + _COVERAGE_ENTRY_BYTES * len(self._map_coverages)
        return super().nbytes + table_bytes + self.store.nbytes + delta_bytes

    @property
    def is_drained(self) -> bool:
        tiles = self._list_bulk_tiles() + self._list_marking_tiles()
        has_features = bool(tiles) and not self._evidence.is_unverified
        has_writes = bool(self.list_tiles()) or self.has_withheld_deltas
        return not (self.store.has_samples or has_features or has_writes)

    def add_samples(
        self, now: float, tile: int, samples: Records, camera: Vector, focal_length: float
    ) -> None:
        """Keep nothing that was seen from a pose that has proved wrong."""
        localizer, self._sensed_s = self._context.platform.localizer, now
        if localizer and localizer.shift_count != self._shift_count:
            self._shift_count, self.store = localizer.shift_count, self._create_store()
        if not (localizer and localizer.is_lost):
            self.store.add_samples(now, tile, samples, camera, focal_length)

    def record_region(self, now: float, region: PriorityRegion) -> None:
        self._region, self._region_s = region, now

    def request_picture(self, position: Vector) -> None:
        """Treat the colours around a person as markings, since an operator judges by them."""
        for tile, cells in list_picture_cells(self._context.plan.grid, position).items():
            self.store.add_picture_cells(tile, cells)

    def schedule_training(self, now: float, is_sensing: bool) -> None:
        self._is_sensing = is_sensing
        if now - self._region_s > REGION_LIFETIME_S:
            self._region = None
        if self.store.has_due_samples(now if is_sensing else math.inf, self._has_priority):
            self.training_s = min(self.training_s, now + _TRAINING_PAUSE_S)

    def train_batch(self, now: float) -> None:
        self.store.train_batch(now if self._is_sensing else math.inf, self._has_priority)
        self.training_s = math.inf
        self.schedule_training(now + _TRAINING_PAUSE_S, self._is_sensing)

    def poll(self, now: float) -> None:
        super().poll(now)
        if self._bulk_start_s is not None and not self.count_active_writes(WriteClass.APPEARANCE):
            pause_s = min(_MAX_PAUSE_S, _PAUSE_FACTOR * (now - self._bulk_start_s))
            self._bulk_s, self._bulk_start_s = max(self._bulk_s, now + pause_s), None
        is_permitted = (
            has_permit(self._context) or now - self._sensed_s >= _MAX_WAIT_S
        ) and not self._geometry.count_active_writes(WriteClass.BACKLOG)
        for tile in self._list_marking_tiles():
            if is_permitted or tile in self._geometry.versions:
                self._start_write(now, tile, WriteClass.REGION, math.inf)
        if self._region:
            for tile in filter(self._has_priority, self._list_bulk_tiles()):
                self._start_write(now, tile, WriteClass.REGION)
        if is_permitted and now >= self._bulk_s and self._bulk_start_s is None:
            self._start_bulk_writes(now)

    def _start_bulk_writes(self, now: float) -> None:
        """Write the best seen tile, with others of its shard that are seen nearly as well."""
        self._drop_covered_tiles()
        if self._is_sensing and has_remote_backlog(self._context.mesh, self._context.plan):
            return
        tiles = [t for t in self._list_bulk_tiles() if self._may_write(t, WriteClass.APPEARANCE)]
        if not tiles:
            return
        shard, trained = self._get_shard(tiles[0]), self.store.trained_tiles
        min_coverage = _MIN_BATCH_SHARE * trained[tiles[0]].coverage
        tiles = [
            t for t in tiles if self._get_shard(t) == shard and trained[t].coverage >= min_coverage
        ][: self.count_free_slots(shard, WriteClass.APPEARANCE)]
        for tile in tiles:
            self._start_read(now, tile, WriteClass.APPEARANCE)
        self._bulk_s, self._bulk_start_s = now + len(tiles) * self._bulk_interval_s, now

    def _drop_covered_tiles(self) -> None:
        """Free the bulk of tiles whose leader has announced a far better texture."""
        for tile, trained in list(self.store.trained_tiles.items()):
            is_covered = trained.coverage < _MIN_KEPT_SHARE * self._get_map_coverage(tile)
            if is_covered and trained.has_bulk and not (tile in self or self._has_priority(tile)):
                self.store.drop_bulk(tile)

    def _get_map_coverage(self, tile: int) -> float:
        """Return 0 while blocks that the last read found worth a write are unsent."""
        read_coverage = self._map_coverages.get(tile)
        if read_coverage == 0:
            return 0.0
        return max(read_coverage or 0.0, self._forecast.get_texture_coverage(tile))

    def _create_store(self) -> AppearanceStore:
        model = self._context.model.appearance
        return model.create_store(self._step, self._evidence.estimate_surface)

    def _has_priority(self, tile: int) -> bool:
        return self._region is not None and self._region.contains_tile(
            self._context.plan.grid, tile
        )

    def _list_marking_tiles(self) -> list[int]:
        versions, tiles = self._geometry.versions, self.store.trained_tiles
        return [tile for tile in tiles if tiles[tile].marking_version <= versions.get(tile, 0)]

    def _list_bulk_tiles(self) -> list[int]:
        """Return the tiles whose bulk may improve the map, the best seen first."""
        coverages = {}
        for tile, trained in self.store.trained_tiles.items():
            if trained.coverage >= _MIN_COVERAGE:
                is_better = trained.coverage >= _MIN_MAP_SHARE * self._get_map_coverage(tile)
                if is_better or self._has_priority(tile):
                    coverages[tile] = trained.coverage
        return sorted(coverages, key=coverages.__getitem__, reverse=True)

    def _start_write(
        self, now: float, tile: int, write_class: WriteClass, max_area_m2: float = _MAX_UNWRITTEN_M2
    ) -> None:
        if self._may_write(tile, write_class, max_area_m2):
            self._start_read(now, tile, write_class)

    def _may_write(
        self, tile: int, write_class: WriteClass, max_area_m2: float = _MAX_UNWRITTEN_M2
    ) -> bool:
        return (
            tile not in self
            and not self.store.is_training(tile)
            and self.count_free_slots(self._get_shard(tile), write_class) > 0
            and self._geometry.estimate_unwritten_area(tile) < max_area_m2
        )

    def _start_read(self, now: float, tile: int, write_class: WriteClass) -> None:
        needs_grant = self._needs_grant(is_rebase=tile in self._refused_ids)
        self.start_read(now, tile, write_class, write_class.write_priority * needs_grant)

    def _fit_delta(
        self, now: float, tile: int, version: int, base: TileView
    ) -> _AppearanceDelta | None:
        if self._evidence.is_unverified:
            return None
        store, replaces = self.store, self._refused_ids.pop(tile, [])
        is_bulk = self._writes[tile].write_class is WriteClass.APPEARANCE or self._has_priority(
            tile
        )
        model = self._context.model.appearance
        fitted = model.create_delta(
            store.take_features(tile), self._step, base, is_bulk, store.get_picture_cells(tile)
        )
        # Markings whose surface the base lacks are due again after any delta but this one.
        marking_version = 0 if fitted.has_due_markings else version + 1 + bool(fitted.payload)
        has_markings = fitted.has_due_markings or fitted.unmapped_count > 0
        store.add_features(
            tile, fitted.deferred_blocks, marking_version if has_markings else math.inf
        )
        self._map_coverages.pop(tile, None)
        self._map_coverages[tile] = (
            0.0
            if len(fitted.deferred_blocks) > fitted.unmapped_count
            # Without the second term, unmapped markings would be read again and again as bulk.
            else max(fitted.map_coverage, fitted.unmapped_count / _MIN_MAP_SHARE)
        )
        if len(self._map_coverages) > _MAX_COVERAGE_COUNT:
            del self._map_coverages[next(iter(self._map_coverages))]
        if not fitted.payload:
            return None
        submit = self._ledger.create_submit(tile, version, base, 0, fitted.payload)
        delta = _AppearanceDelta(submit, base.digest, fitted.sent_blocks.nbytes, fitted.sent_blocks)
        self._ledger.record_submit(delta, replaces)
        return delta

    def _record_commit(self, delta: _AppearanceDelta, version: int) -> None:
        """Nothing depends on it: the next write of the tile reads its base."""

    def _release_evidence(self, delta: _AppearanceDelta) -> None:
        delta.blocks, delta.evidence_bytes = delta.blocks[:0].copy(), 0

    def _resolve_delta(self, delta: _AppearanceDelta, outcome: Outcome) -> None:
        """A refused delta's features are selected again on a newer base."""
        tile = delta.submit.tile
        self._ledger.record_outcome(delta.submit, outcome)
        if outcome.status != Status.APPLIED:
            self._map_coverages.pop(tile, None)
            self.store.add_features(tile, delta.blocks)
            self._refused_ids[tile] = [delta.submit.delta_id]
