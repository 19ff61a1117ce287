"""A scout's evidence on its way from the sensor to a delta, with the count of every sample.

Each observed sample is in exactly one state: applied, redundant, buffered or shed. Samples stay
buffered, beside their delta, until that delta is acknowledged, so that it can be fitted again.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.field.layout import CELL_COUNT, PATCH_COUNT
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Shorts
from tilemesh.model.sampling.packed_samples import PackedSamples, pack_samples, unpack_samples
from tilemesh.model.sampling.sample_store import SampleObserver, SampleStore, TileSamples
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.delta_ledger import DeltaLedger, FrozenDelta
from tilemesh.nodes.scout.handover import RetainedTile
from tilemesh.nodes.scout.withheld_writes import PackedDelta
from tilemesh.protocol.geometry import CELL_UNKNOWN
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import DeltaId, Outcome, Status
from tilemesh.protocol.pose_error import PoseError, PoseState

MIN_NOVELTY_M2: Final = 0.15
"""Less than this stays buffered while more may be seen."""

_MIN_FINAL_NOVELTY_M2: Final = 0.01
"""Any new patch or free cell. No more will be seen, since the scout left the tile long ago."""
_PENDING_TILE_BYTES: Final = 468
_GROWTH_M2: Final = 0.25
_REDUNDANT_LIFETIME_S: Final = 15.0
"""Further frames may yet turn such samples into new surface."""


@dataclass(slots=True)
class PendingTile:
    """A tile with buffered samples that are in no delta."""

    first_seen_s: float
    grown_s: float
    """When the novelty last grew noticeably."""
    mean_seen_s: float
    """The mean time at which the new surface was seen."""
    novelty_m2: float = 0.0
    uncertainty_m: float = 0.0
    """The largest of the verified poses that its samples were taken from."""
    is_contradicted: bool = False
    """Some of the novelty is mapped surface that the scout has seen through."""
    is_transit: bool = False
    """It was seen only on the way to the scout's own floor."""
    is_backlog: bool = False
    """It has evidence from before the end of an outage."""
    needs_read: bool = False
    """Its evidence has been compared only with a cached base, which may be outdated."""
    replaces: list[DeltaId] = field(default_factory=list)
    """Refused deltas whose samples are back in the buffer."""
    last_seen_s: float = math.inf
    """Infinite if it is unknown."""
    is_final: bool = False
    """No more evidence is expected, so any gain is worth a write."""

    @property
    def min_novelty_m2(self) -> float:
        is_due = self.is_backlog or self.is_final or self.replaces
        return _MIN_FINAL_NOVELTY_M2 if is_due else MIN_NOVELTY_M2


@dataclass(slots=True)
class Delta(FrozenDelta):
    samples: PackedSamples | None
    """None once the delta is committed and its scout has needed the memory."""
    sample_count: int
    origin: PendingTile
    has_cached_base: bool
    unknown_count: int
    """The cells that neither the base nor the samples have."""


class Evidence:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._keeps_redundant = context.plan.send_redundant
        self._store = SampleStore(
            context.plan.grid, self._keeps_redundant, context.platform.charge_operations
        )
        self._shift_count, self._was_unverified = 0, False
        self._delta_sample_count = 0
        self._sample_counts = {"observed": 0, "applied": 0, "redundant": 0, "shed": 0}
        self.ledger = DeltaLedger(context)
        self.delta_bytes = 0
        self.pending: dict[int, PendingTile] = {}

    @property
    def nbytes(self) -> int:
        return self._store.nbytes + self.delta_bytes + len(self.pending) * _PENDING_TILE_BYTES

    @property
    def is_unverified(self) -> bool:
        return self._context.platform.pose_state is not PoseState.VERIFIED

    def get_sample_counts(self) -> dict[str, int]:
        return {
            **self._sample_counts,
            "buffered": self._store.sample_count + self._delta_sample_count,
        }

    def get_buffered_bytes(self, tile: int) -> int:
        return self._store.get_tile_nbytes(tile)

    def count_unsaved_bytes(self) -> int:
        return self.delta_bytes + sum(map(self.get_buffered_bytes, self.pending))

    def exceeds_flush_threshold(self, pending: PendingTile) -> bool:
        if self._is_blocked(pending):
            return False
        is_novel = pending.novelty_m2 >= pending.min_novelty_m2
        return self._keeps_redundant or pending.needs_read or is_novel

    def has_unwritten_gain(self, pending: PendingTile) -> bool:
        """Return whether `pending` is worth a write now, or will be once it is final."""
        return self.exceeds_flush_threshold(replace(pending, is_final=True))

    def add_frame(
        self, now: float, frame: SensorFrame, observer: SampleObserver | None, is_transit: bool
    ) -> Sequence[int]:
        """Buffer `frame`, and return the tiles that it sees."""
        localizer = self._context.platform.localizer
        self._apply_pose_state()
        uncertainty_m = localizer.uncertainty_m if localizer and localizer.is_verified else 0.0
        self._store.pose_error_m = uncertainty_m
        counts = self._store.add_frame(frame, observer, now)
        self._sample_counts["observed"] += counts.observed
        self._sample_counts["redundant"] += counts.redundant
        for tile in counts.tiles:
            pending = self.pending.get(tile)
            if pending is None:
                pending = self.pending[tile] = PendingTile(now, now, now, is_transit=is_transit)
            novelty_m2, pending.last_seen_s = self._store.get_novelty(tile), now
            growth_m2 = novelty_m2 - pending.novelty_m2
            if growth_m2 > 0:
                pending.mean_seen_s += (now - pending.mean_seen_s) * growth_m2 / novelty_m2
            if growth_m2 >= _GROWTH_M2:
                pending.grown_s = now
            pending.novelty_m2 = novelty_m2
            pending.is_transit &= is_transit
            pending.is_contradicted = self._store.is_contradicted(tile)
            pending.uncertainty_m = max(pending.uncertainty_m, uncertainty_m)
        return counts.visible_tiles

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        """Drop the buffered samples that `view` makes redundant, and check it against frames."""
        self._context.platform.record_view(now, tile, view)
        self._sample_counts["redundant"] += self._store.record_view(tile, view)
        if tile in self._store:
            pending = self.pending.setdefault(tile, PendingTile(now, now, now))
            pending.novelty_m2, pending.needs_read = self._store.get_novelty(tile), False
            pending.is_contradicted = self._store.is_contradicted(tile)
        else:
            self.pending.pop(tile, None)

    def contradicts_view(self, tile: int, view: TileView) -> bool:
        return self._store.contradicts_view(tile, view)

    def estimate_surface(self, tile: int) -> Shorts:
        return self._store.estimate_surface(tile)

    def find_open_cells(self, tile: int, layer: int) -> NDArray[np.bool_]:
        return self._store.find_open_cells(tile, layer)

    def pack_buffer(self, open_count: int = 0) -> bool:
        return self._store.pack_buffer(open_count)

    def evict_cache_entry(self) -> bool:
        return self._store.evict_cache_entry()

    def evict_mapped_tile(self) -> bool:
        return self._store.evict_mapped_tile()

    def drop_redundant_tile(self, now: float) -> bool:
        """Drop a buffer that adds nothing to the map and is out of sight; return False if none."""
        for tile, pending in self.pending.items():
            is_stale = now - pending.last_seen_s > _REDUNDANT_LIFETIME_S
            if is_stale and not (pending.novelty_m2 or pending.needs_read or self._keeps_redundant):
                del self.pending[tile]
                self._sample_counts["redundant"] += self._store.shed_samples(tile)
                return True
        return False

    def shed_transit_tile(self) -> bool:
        """Shed the oldest buffer that another scout will survey; return False if there is none.

        A contradiction of the map stays, as does evidence from an outage or of a refused delta.
        """
        for tile, pending in self.pending.items():
            is_needed = pending.is_contradicted or pending.is_backlog or pending.replaces
            if pending.is_transit and not (is_needed or self._keeps_redundant):
                self._shed_tile(tile)
                return True
        return False

    def shed_least_novel_tile(self) -> bool:
        """Free memory at the least loss of new surface; return False if nothing is buffered."""
        if not self.pending:
            return False
        tile = min(
            self.pending,
            key=lambda t: (
                not self._is_blocked(self.pending[t]),
                self.pending[t].novelty_m2 / (1 + self.get_buffered_bytes(t)),
            ),
        )
        self._shed_tile(tile)
        return True

    def fit_delta(
        self, tile: int, base_version: int, base: TileView, *, is_cached: bool = False
    ) -> Delta | None:
        """Train on the tile's buffered samples; return None if `base` already predicts them."""
        self._apply_pose_state()
        if (origin := self.pending.get(tile)) is None or self._is_blocked(origin):
            return None
        context = self._context
        del self.pending[tile]
        samples = self._store.take_samples(tile)
        pose_error = PoseError.from_radius(origin.uncertainty_m)
        fitted = context.model.fit_delta(samples, base, self._keeps_redundant, pose_error)
        if not fitted.payload:
            if is_cached:
                self._requeue_crossings(tile, origin, samples.crossings)
            self._sample_counts["redundant"] += samples.sample_count
            return None
        submit = self.ledger.create_submit(
            tile, base_version, base, fitted.sample_count, fitted.payload
        )
        self.ledger.recent_writes.record_write(tile, min(origin.last_seen_s, context.observed_s))
        packed = pack_samples(samples, context.platform.charge_operations)
        is_unknown = (base.codes.cells == CELL_UNKNOWN) & (samples.free_cells == 0)
        is_unknown[samples.patches["key"] // PATCH_COUNT % CELL_COUNT] = False
        delta = Delta(
            submit,
            base.digest,
            packed.nbytes,
            packed,
            packed.sample_count,
            origin,
            is_cached,
            int(is_unknown.sum()),
        )
        self._count_delta(delta, 1)
        return delta

    def _requeue_crossings(self, tile: int, origin: PendingTile, crossings: bytes) -> None:
        """Schedule a read, since the scout may have seen through surface newer than its base."""
        self._store.restore_samples(tile, TileSamples(crossings=crossings))
        pending = self.pending.setdefault(tile, replace(origin, novelty_m2=0.0, replaces=[]))
        pending.is_backlog = pending.needs_read = True

    def _requeue_samples(self, delta: Delta) -> None:
        """Coalesce the samples of a refused delta with the tile's buffer."""
        tile, origin = delta.submit.tile, delta.origin
        self._count_delta(delta, -1)
        if delta.samples is None:
            self._sample_counts["shed"] += delta.sample_count
            return
        samples = unpack_samples(delta.samples, self._context.platform.charge_operations)
        self._store.restore_samples(tile, samples)
        pending = self.pending.setdefault(tile, origin)
        if pending is not origin:
            pending.first_seen_s = min(pending.first_seen_s, origin.first_seen_s)
            pending.mean_seen_s = min(pending.mean_seen_s, origin.mean_seen_s)
            pending.uncertainty_m = max(pending.uncertainty_m, origin.uncertainty_m)
            pending.is_backlog |= origin.is_backlog
            pending.replaces += origin.replaces
        pending.novelty_m2 = max(
            pending.novelty_m2, origin.novelty_m2, self._store.get_novelty(tile)
        )
        pending.is_contradicted = self._store.is_contradicted(tile)

    def export_tiles(self, deltas: Sequence[Delta]) -> list[RetainedTile]:
        """Remove all samples of verified poses, with those of the unsent `deltas`."""
        for delta in deltas:
            self._requeue_samples(delta)
        self._apply_pose_state()
        items = []
        for tile in [t for t, pending in self.pending.items() if not self._is_blocked(pending)]:
            pending, samples = self.pending.pop(tile), self._store.take_samples(tile)
            packed = pack_samples(samples, self._context.platform.charge_operations)
            items.append(
                RetainedTile.from_samples(tile, pending.first_seen_s, pending.uncertainty_m, packed)
            )
            self._sample_counts["observed"] -= packed.sample_count  # The next boot counts them.
        return items

    def import_tile(self, item: RetainedTile) -> None:
        """Its pose was verified, so it precedes any doubt of this boot. A read comes first."""
        samples = unpack_samples(item.to_samples(), self._context.platform.charge_operations)
        self._store.restore_samples(item.tile, samples)
        self._sample_counts["observed"] += samples.sample_count
        if item.tile in self._store:
            seen_s, novelty_m2 = item.first_seen_s, self._store.get_novelty(item.tile)
            pending = PendingTile(seen_s, seen_s, seen_s, novelty_m2, item.uncertainty_m)
            pending.is_contradicted = self._store.is_contradicted(item.tile)
            pending.is_backlog, pending.needs_read, pending.last_seen_s = True, True, -math.inf
            self.pending[item.tile] = pending

    def record_submit(self, delta: Delta) -> None:
        self.ledger.record_submit(delta, delta.origin.replaces, round(delta.origin.first_seen_s, 2))

    def record_commit(self, delta: Delta, version: int) -> None:
        if delta.samples and delta.has_cached_base and version != delta.submit.base_version + 1:
            self._requeue_crossings(delta.submit.tile, delta.origin, delta.samples.crossings)

    def release_samples(self, delta: Delta) -> None:
        """They count as shed if the shard loses `delta` before it acknowledges it."""
        self.delta_bytes -= delta.evidence_bytes
        delta.samples, delta.evidence_bytes = None, 0

    def release_delta(self, delta: Delta) -> None:
        """Its samples count as buffered until `count_outcome`."""
        self.delta_bytes -= delta.nbytes

    def count_outcome(self, delta: PackedDelta, is_applied: bool) -> None:
        self._delta_sample_count -= delta.sample_count + delta.redundant_count
        self._sample_counts["applied" if is_applied else "shed"] += delta.sample_count
        self._sample_counts["redundant" if is_applied else "shed"] += delta.redundant_count

    def resolve_delta(self, delta: Delta, outcome: Outcome) -> None:
        """Apply a final `outcome`. A stale delta's samples return to the buffer for a rebase."""
        submit = delta.submit
        self.ledger.record_outcome(submit, outcome)
        if outcome.status == Status.APPLIED:
            self._sample_counts["applied"] += submit.sample_count
            self._sample_counts["redundant"] += delta.sample_count - submit.sample_count
            self._count_delta(delta, -1)
            return
        delta.origin.replaces = [submit.delta_id]
        self._requeue_samples(delta)

    def _is_blocked(self, pending: PendingTile) -> bool:
        """Return whether `pending` has samples from a pose that is still unverified."""
        localizer = self._context.platform.localizer
        if localizer is None or localizer.is_verified:
            return False
        return pending.last_seen_s > localizer.trusted_s

    def _apply_pose_state(self) -> None:
        """Shed what was seen from a wrong pose. A pose that proves right gives it its radius."""
        if (localizer := self._context.platform.localizer) is None:
            return
        has_shifted = localizer.shift_count > self._shift_count
        if has_shifted or not (localizer.is_verified or localizer.may_be_false_alarm):
            for tile in self._store.list_tiles():
                if tile not in self.pending or self.pending[tile].last_seen_s > localizer.trusted_s:
                    self._shed_tile(tile)
        if has_shifted:
            self._store.clear_frames_and_views()
        if self._was_unverified and localizer.is_verified:
            for pending in self.pending.values():
                if pending.last_seen_s > localizer.trusted_s:
                    pending.uncertainty_m = max(pending.uncertainty_m, localizer.uncertainty_m)
        self._shift_count, self._was_unverified = localizer.shift_count, not localizer.is_verified

    def _shed_tile(self, tile: int) -> None:
        self.pending.pop(tile, None)
        self._sample_counts["shed"] += self._store.shed_samples(tile)

    def _count_delta(self, delta: Delta, sign: int) -> None:
        self.delta_bytes += sign * delta.nbytes
        self._delta_sample_count += sign * delta.sample_count
