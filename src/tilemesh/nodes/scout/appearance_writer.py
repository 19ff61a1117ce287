"""Trains appearance in a scout's idle time, and writes it in the radio's.

It has its own conversations, routes and round trips, so that no write of geometry waits for it.
"""

import copy
import math
from dataclasses import dataclass
from typing import Final

from tilemesh.model.appearance.blocks import MAX_STEP, NO_APPEARANCE
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Records
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.priority_region import REGION_LIFETIME_S, PriorityRegion
from tilemesh.nodes.scout.delta_ledger import FrozenDelta
from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.scout.geometry_writer import GeometryWriter
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import ShardDirectory, ShardRoute
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.messages import DeltaId, Outcome, Quality, Status
from tilemesh.protocol.mission import MissionPlan

_TILE_BYTES_AT_UNIT_STEP: Final = 3000
"""A typical tile's view takes this many bytes, divided by the quantizer step."""
_TABLET_AIR_TIME_S: Final = 90.0
_REPLICA_AIR_TIME_S: Final = 1.03
"""What all views may take at the raw bit rate, in total and per replica. The second is small
because each byte of a view costs many in deltas, their copies, hops and retransmissions."""
_MIN_STEP: Final = 2
_MAX_WAIT_S: Final = 150.0
_TRAINING_PAUSE_S: Final = 0.03
"""Before each batch, so that the radio is served."""
_MAX_UNWRITTEN_M2: Final = 2.0
"""A delta holds only the blocks of its base, so a tile with more new surface waits for that."""


def compute_quantizer_step(plan: MissionPlan) -> int:
    """Return the finest step at which the tablet can get the whole map in a few minutes."""
    air_time_s = min(_TABLET_AIR_TIME_S, _REPLICA_AIR_TIME_S * plan.replica_count)
    budget_bytes = air_time_s * plan.radio.bytes_per_s
    step = math.ceil(_TILE_BYTES_AT_UNIT_STEP * plan.grid.tile_count / budget_bytes)
    return max(_MIN_STEP, min(MAX_STEP, step))


@dataclass(slots=True)
class _AppearanceDelta(FrozenDelta):
    blocks: Records


class _DirectoryCopy(ShardDirectory):
    """Starts each route from `original`, which the timeouts of idle traffic must not change."""

    def __init__(self, context: NodeContext, original: ShardDirectory) -> None:
        super().__init__(context)
        self._original = original

    def get_route(self, shard: int) -> ShardRoute:
        if shard not in self._routes:
            self._routes[shard] = copy.deepcopy(self._original.get_route(shard))
        return self._routes[shard]


class AppearanceWriter(TileWriter[_AppearanceDelta]):
    def __init__(
        self,
        context: NodeContext,
        evidence: Evidence,
        geometry: GeometryWriter,
        directory: ShardDirectory,
    ) -> None:
        directory = _DirectoryCopy(context, directory)
        reader = TileReader(context, directory, geometry.versions, Quality.EVIDENCE, cache_bytes=0)
        super().__init__(context, directory, reader)
        self._evidence = evidence
        self._ledger = evidence.ledger
        self._geometry = geometry
        self._step = compute_quantizer_step(context.plan)
        self._refused_ids: dict[int, list[DeltaId]] = {}
        self._region: PriorityRegion | None = None
        self._region_s = -math.inf
        self._wait_start_s = math.inf
        self._is_sensing = True
        self._shift_count = 0
        self.training_s = math.inf
        """When `train_batch` is due."""
        self.store = context.model.appearance.create_store(self._step)

    @property
    def nbytes(self) -> int:
        delta_bytes = sum(map(self.get_delta_bytes, self.list_tiles()))
        return super().nbytes + self._directory.nbytes + self.store.nbytes + delta_bytes

    @property
    def is_drained(self) -> bool:
        return not (self.store.has_texels or self.store.list_writable_tiles() or self.list_tiles())

    def add_samples(
        self, now: float, tile: int, samples: Records, camera: Vector, focal_length: float
    ) -> None:
        """Keep nothing that was seen from a pose that has proved wrong."""
        localizer = self._context.platform.localizer
        if localizer and localizer.shift_count != self._shift_count:
            self._shift_count = localizer.shift_count
            self.store = self._context.model.appearance.create_store(self._step)
        if not (localizer and localizer.is_lost):
            self.store.add_samples(now, tile, samples, camera, focal_length)

    def record_region(self, now: float, region: PriorityRegion) -> None:
        self._region, self._region_s = region, now

    def schedule_training(self, now: float, is_sensing: bool) -> None:
        self._is_sensing = is_sensing
        if now - self._region_s > REGION_LIFETIME_S:
            self._region = None
        if self.store.has_due_texels(now if is_sensing else math.inf, self._is_urgent):
            self.training_s = min(self.training_s, now + _TRAINING_PAUSE_S)

    def train_batch(self, now: float) -> None:
        self.store.train_batch(now if self._is_sensing else math.inf, self._is_urgent)
        self.training_s = math.inf
        self.schedule_training(now + _TRAINING_PAUSE_S, self._is_sensing)

    def poll(self, now: float) -> None:
        super().poll(now)
        if self.store.trained_tiles:
            self._start_writes(now)

    def _is_urgent(self, tile: int) -> bool:
        return self._region is not None and self._region.contains_tile(
            self._context.plan.grid, tile
        )

    def _start_writes(self, now: float) -> None:
        """Outside the priority region, writes wait while the scout finds new surface."""
        write_class = WriteClass.APPEARANCE
        if self.count_active_writes(write_class) >= write_class.window and self._region is None:
            return
        tiles = [tile for tile in self.store.list_writable_tiles() if tile not in self]
        self._wait_start_s = min(self._wait_start_s, now) if tiles else math.inf
        is_overdue = self.store.is_nearly_full or now - self._wait_start_s >= _MAX_WAIT_S
        is_due = is_overdue or now > self._geometry.discovery_end_s
        is_due = is_due and not self._geometry.count_active_writes(WriteClass.BACKLOG)
        free_counts: dict[tuple[int, WriteClass], int] = {}
        for tile in tiles if is_due else filter(self._is_urgent, tiles):
            write_class = WriteClass.REGION if self._is_urgent(tile) else WriteClass.APPEARANCE
            key = self._get_shard(tile), write_class
            if self.count_active_writes(write_class) >= write_class.window:
                continue
            if key not in free_counts:
                free_counts[key] = self.count_free_slots(*key)
            if (
                free_counts[key]
                and self._geometry.estimate_unwritten_area(tile) <= _MAX_UNWRITTEN_M2
            ):
                free_counts[key] -= 1
                priority = write_class.write_priority
                needs_grant = self._needs_grant(is_rebase=tile in self._refused_ids)
                self.start_read(now, tile, write_class, priority if needs_grant else 0)

    def _fit_delta(
        self, now: float, tile: int, version: int, base: TileView
    ) -> _AppearanceDelta | None:
        store, replaces = self.store, self._refused_ids.pop(tile, [])
        model = self._context.model.appearance
        fitted = model.create_delta(store.take_features(tile), self._step, base)
        store.record_map_evidence(tile, fitted.map_evidence)
        store.add_features(tile, fitted.deferred_blocks)
        if not fitted.payload:
            return None
        submit = self._ledger.create_submit(tile, version, base, 0, fitted.payload)
        blocks = fitted.sent_blocks.copy()
        delta = _AppearanceDelta(submit, base.digest, blocks.nbytes, blocks)
        self._ledger.record_submit(delta, replaces)
        return delta

    def _resolve_delta(self, delta: _AppearanceDelta, outcome: Outcome) -> None:
        """A refused delta's features are selected again on a newer base."""
        tile = delta.submit.tile
        self._ledger.record_outcome(delta.submit, outcome)
        if outcome.status != Status.APPLIED:
            self.store.record_map_evidence(tile, NO_APPEARANCE)
            self.store.add_features(tile, delta.blocks)
            self._refused_ids[tile] = [delta.submit.delta_id]
