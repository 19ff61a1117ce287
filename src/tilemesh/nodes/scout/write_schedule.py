"""Decides which tiles of a shard are written together, and when.

A batch costs about ten packets on each hop, whatever it carries. So evidence waits until its area
times its age pays for its bytes, at the `congestion_price`. Smaller gains, and gains in shards that
the scout has left behind, wait longer: other scouts often map them meanwhile. No evidence is sent
toward a shard whose members are all in flight, and evidence from transit waits until the
scouts of its floor have had their turn. Every tile that stays buffered is written eventually.

Old evidence has paid any price, so all of it is due at once. On a large site, most of that only
refines tiles that are mapped. Such writes are paced by their own duration, which leaves the radios
to the tiles that the map lacks. See journal/nodes/decisions/return-from-an-outage.md.
"""

import math
from collections import defaultdict
from enum import Enum
from typing import Final, NamedTuple

import numpy as np

from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.congestion_price import compute_write_factor
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.evidence import MIN_NOVELTY_M2, PendingTile
from tilemesh.nodes.scout.forecast import GainForecast
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.admission.grants import REDUNDANT_PRIORITY
from tilemesh.replication.sharding.placement import LOCAL_DISTANCE, estimate_distance

_DELAY_PER_TILE_S: Final = 0.08
"""Per tile that a replica's radio must serve, at 250 kbit/s: small sites have air time to spare."""
_MIN_DELAY_S: Final = 1.5
_RADIOS_PER_CHANNEL: Final = 4
"""One shared channel counts as one replica's radio, and each further one as this many."""
_MAX_CHANNEL_TILE_COUNT: Final = 200
"""A larger site reuses its channels."""
_MAX_SCOUT_TILE_COUNT: Final = 64
"""Further tiles, such as the empty ones of a large search box, add no traffic per second."""
_FULL_TILE_COUNT: Final = 64
"""From this many tiles per replica on, the limits below take their second value."""
_BUSY_TILE_COUNTS: Final = (15, _FULL_TILE_COUNT)
"""Between these, the price on a shared channel rises linearly, since small batches collide."""
_SITE_PRICES: Final = (0.6, 55.0)
"""In m2 s per kB, at a `compute_write_factor` of 1."""
_MINOR_GAINS_M2: Final = (0.2, 4.6)
_TRANSIT_WAITS_S: Final = (12.0, 240.0)
"""Per hop, so that the scouts of the nearest floors offer their evidence first."""
_BATCH_COST_KB: Final = 2.0
_TILE_COST_KB: Final = 0.6
"""The air of a read and a write with their copies: once for a batch, and for each of its tiles."""
_JOIN_FRACTION: Final = 0.4
"""A tile joins a batch once it pays this much of its own cost, which saves it a later batch."""
_TYPICAL_GAIN_M2: Final = 10.0
_GAIN_EXPONENT: Final = 1.3
"""Above 1, since a read explains more of a small gain than of a large one."""
_NEAR_DISTANCE: Final = 1.0
"""In radio ranges."""
_MAX_WAIT_S: Final = 240.0
_EARLY_FRACTION: Final = 0.6
_FINAL_WAIT_FACTOR: Final = 12.0
_DEPLOYMENT_WAIT_FACTOR: Final = 12.0
"""Multiples of the delay: the longest wait after the last frame, and for replicas to land."""
_MAX_TRANSIT_LOAD: Final = 0.12
_BUSY_TRANSIT_FACTOR: Final = 5.0
_COVERAGE_LIFETIME_S: Final = 20.0
_REDUNDANT_WAIT_S: Final = 2.0
_SENSOR_STOPPED_S: Final = 5.0
_LOW_MEMORY_S: Final = 5.0
_MIN_REFINEMENT_TILE_LOAD: Final = 32
"""With fewer tiles per replica, all scouts can write their whole buffers at once."""
_REFINEMENT_AGE_S: Final = 100.0
"""Younger evidence is still ordered by its price."""
_REFINEMENT_PAUSE_FACTORS: Final = (15.0, 4.0)
"""Multiples of a batch's duration: while the map grows, and with a permit."""
_LOW_MEMORY_PAUSE_FACTOR: Final = 2.0
_MAX_REFINEMENT_PAUSE_S: Final = 90.0


class WriteClass(Enum):
    """Why a tile is written, which decides its share of the radios and of the write grants."""

    FRESH = (TrafficClass.DELTA, 2, 32, 32)
    BACKLOG = (TrafficClass.BACKLOG, 2, 16, 16)
    REDUNDANT = (TrafficClass.BACKLOG, 0, 6, REDUNDANT_PRIORITY)
    REFINEMENT = (TrafficClass.BACKLOG, 0, 16, REDUNDANT_PRIORITY)
    """An overdue minor gain on a tile that is mapped."""
    APPEARANCE = (TrafficClass.BACKLOG, 1, 4, REDUNDANT_PRIORITY)
    """Bulk. It has waited for a permit, so it is not idle traffic, which one busy relay starves."""
    VERIFICATION = (TrafficClass.BACKLOG, 1, 8, REDUNDANT_PRIORITY)
    """It has waited for a permit too."""
    REGION = (TrafficClass.DELTA, 0, 4, 8)
    """Markings, and appearance in the operator's priority region."""

    def __init__(
        self, traffic_class: TrafficClass, mesh_priority: int, window: int, write_priority: int
    ) -> None:
        self.traffic_class = traffic_class
        self.mesh_priority = mesh_priority
        self.window = window
        """The most concurrent writes of one scout."""
        self.write_priority = write_priority


class Candidate(NamedTuple):
    tile: int
    gain_m2: float
    pending: PendingTile


class Batch(NamedTuple):
    shard: int
    write_class: WriteClass
    gain_m2: float
    """Per hop."""
    is_remote: bool
    tiles: list[int]
    """The largest gain first."""

    @property
    def cost_kb(self) -> float:
        return _BATCH_COST_KB + _TILE_COST_KB * len(self.tiles)


def _compute_tile_load(plan: MissionPlan) -> float:
    """Return the tiles that one radio of 250 kbit/s would have to serve."""
    radio, scout_count = plan.radio, plan.drone_count - plan.replica_count
    tile_count = min(plan.grid.tile_count, _MAX_SCOUT_TILE_COUNT * scout_count)
    load = tile_count / plan.replica_count
    if radio.shared_channel:
        radio_count = 1 + _RADIOS_PER_CHANNEL * (radio.channels - 1)
        load = max(load, min(tile_count / radio_count, _MAX_CHANNEL_TILE_COUNT))
    return load * 250 / radio.bitrate_kbit_s


class WriteSchedule:
    def __init__(self, context: NodeContext, forecast: GainForecast) -> None:
        self._context = context
        self._forecast = forecast
        plan = context.plan
        load = _compute_tile_load(plan)
        self._delay_s = max(_MIN_DELAY_S, _DELAY_PER_TILE_S * load)
        price, self._minor_gain_m2, self._transit_wait_s = (
            low + (high - low) * min(1.0, load / _FULL_TILE_COUNT) ** 3
            for low, high in (_SITE_PRICES, _MINOR_GAINS_M2, _TRANSIT_WAITS_S)
        )
        if plan.radio.shared_channel:
            price = max(price, float(np.interp(load, _BUSY_TILE_COUNTS, _SITE_PRICES)))
        self._site_price = price * max(1.0, load / _FULL_TILE_COUNT)
        self._phase = context.node_id * math.tau % 1
        self._paces_refinements = load >= _MIN_REFINEMENT_TILE_LOAD and not plan.send_redundant
        self._refinement_start_s = self._refinement_end_s = 0.0
        """Of the last batch of `WriteClass.REFINEMENT`."""
        self.low_memory_s = self.sensed_s = -math.inf
        """When samples last displaced most of the caches, and when the last frame came."""

    def is_sensing(self, now: float) -> bool:
        return now - self.sensed_s <= _SENSOR_STOPPED_S

    def is_memory_low(self, now: float) -> bool:
        return now - self.low_memory_s <= _LOW_MEMORY_S

    def mark_final_tiles(self, now: float, pending_tiles: dict[int, PendingTile]) -> None:
        """Make the smallest gains due once they have had their time to grow.

        They become due in steps, so that they share their batches.
        """
        seen_s = math.inf
        if self._expects_evidence(now):
            seen_s = now - _MAX_WAIT_S * (2 if self._is_map_growing() else 1)
            step_s = (1 - _EARLY_FRACTION) * _MAX_WAIT_S
            seen_s += (self._phase * step_s - seen_s) % step_s
        for pending in pending_tiles.values():
            pending.is_final = pending.mean_seen_s <= seen_s

    def group_tiles(
        self, now: float, pending_tiles: dict[int, PendingTile]
    ) -> dict[tuple[int, WriteClass], list[Candidate]]:
        groups, tile_shards = defaultdict(list), self._context.placement.tile_shards
        for tile, pending in pending_tiles.items():
            write_class, gain_m2 = WriteClass.FRESH, self._forecast.predict_gain(tile, pending)
            if pending.is_backlog:
                write_class = WriteClass.BACKLOG
            elif self._is_refinement(now, tile, pending, gain_m2):
                write_class = WriteClass.REFINEMENT
            elif pending.novelty_m2 < MIN_NOVELTY_M2 or self._is_mostly_redundant(pending, gain_m2):
                write_class, gain_m2 = WriteClass.REDUNDANT, 0.0
            groups[tile_shards[tile], write_class].append(Candidate(tile, gain_m2, pending))
        return groups

    def defers_refinements(self, now: float, active_count: int) -> bool:
        """Call this at each tick, with the count of active writes in `WriteClass.REFINEMENT`."""
        if active_count:
            self._refinement_end_s = now
        factor = _REFINEMENT_PAUSE_FACTORS[not self._is_map_growing()]
        factor = _LOW_MEMORY_PAUSE_FACTOR if self.is_memory_low(now) else factor
        pause_s = factor * (self._refinement_end_s - self._refinement_start_s)
        return now <= self._refinement_end_s + min(pause_s, _MAX_REFINEMENT_PAUSE_S)

    def record_refinement(self, now: float) -> None:
        self._refinement_start_s = self._refinement_end_s = now

    def is_deployed(self, shard: int) -> bool:
        """Return whether a replica has landed at the shard's tiles, or none nearby is in flight."""
        context = self._context
        plan, center = context.plan, context.placement.centers[shard]
        replicas = [r for r in context.mesh.list_relays() if r.node_id <= plan.replica_count]
        return all(replica.is_landed for replica in replicas) or any(
            replica.is_landed and estimate_distance(plan, center, replica.position) < LOCAL_DISTANCE
            for replica in replicas
        )

    def select_batch(
        self,
        now: float,
        shard: int,
        write_class: WriteClass,
        candidates: list[Candidate],
    ) -> Batch | None:
        context = self._context
        center, position = context.placement.centers[shard], context.platform.get_position()
        hop_factor = max(1.0, estimate_distance(context.plan, center, position) / _NEAR_DISTANCE)
        if write_class is WriteClass.FRESH and self._may_wait(now):
            candidates = self._select_due(now, candidates, hop_factor)
        if not candidates:
            return None
        age_s = now - min(candidate.pending.mean_seen_s for candidate in candidates)
        if write_class is WriteClass.REDUNDANT and age_s < _REDUNDANT_WAIT_S:
            return None
        coverage_age_s = now - self._forecast.get_coverage_time(shard)
        is_overdue = age_s > _DEPLOYMENT_WAIT_FACTOR * self._delay_s or not self._may_wait(now)
        is_surveying = hop_factor == 1 and not all(item.pending.is_transit for item in candidates)
        if not (coverage_age_s < math.inf or is_overdue or self.is_deployed(shard)):
            # The first request starts the shard's election, which need not await its first leader.
            if not (is_surveying and self._has_landed_member(shard)):
                return None
            candidates = [max(candidates, key=lambda candidate: candidate.gain_m2)]
        candidates.sort(key=lambda candidate: (-candidate.gain_m2, candidate.pending.mean_seen_s))
        gain_m2 = sum(candidate.gain_m2 for candidate in candidates) / hop_factor
        is_remote = hop_factor > 1 and write_class is WriteClass.FRESH
        is_probe = is_remote and coverage_age_s > _COVERAGE_LIFETIME_S
        tiles = [candidate.tile for candidate in candidates[: 1 if is_probe else None]]
        return Batch(shard, write_class, gain_m2, is_remote, tiles)

    def _has_landed_member(self, shard: int) -> bool:
        relays = map(self._context.mesh.get_relay, self._context.placement.members[shard])
        return any(relay and relay.is_landed for relay in relays)

    def _is_refinement(self, now: float, tile: int, pending: PendingTile, gain_m2: float) -> bool:
        if not self._paces_refinements or pending.is_contradicted or pending.replaces:
            return False
        is_minor = gain_m2 < self._minor_gain_m2 and self._forecast.is_mapped(tile)
        is_overdue = now - pending.mean_seen_s > _REFINEMENT_AGE_S or not self._may_wait(now)
        return is_overdue and (is_minor or pending.novelty_m2 < MIN_NOVELTY_M2)

    def _is_mostly_redundant(self, pending: PendingTile, gain_m2: float) -> bool:
        """With `send_redundant`, waiting for other scouts saves no write, and blocks the tile."""
        is_minor = pending.is_transit or gain_m2 < self._minor_gain_m2
        return self._context.plan.send_redundant and is_minor and not pending.is_contradicted

    def _may_wait(self, now: float) -> bool:
        return not self.is_memory_low(now) and self._expects_evidence(now)

    def _expects_evidence(self, now: float) -> bool:
        """A scout that has landed leaves the air to the others while they still find surface."""
        is_recent = now - self.sensed_s <= _FINAL_WAIT_FACTOR * self._delay_s
        return self.is_sensing(now) or (self._is_map_growing() and is_recent)

    def _is_map_growing(self) -> bool:
        return not has_permit(self._context)

    def _compute_transit_wait_s(self, now: float, hop_factor: float) -> float:
        """A congested feed also stops the map's growth, so a permit does not override the load."""
        wait_s = self._transit_wait_s * hop_factor
        if self._context.mesh.get_load() > _MAX_TRANSIT_LOAD:
            return min(_BUSY_TRANSIT_FACTOR * wait_s, 2 * _MAX_WAIT_S)
        return min(wait_s, _MAX_WAIT_S) if self._is_map_growing() else 0.0

    def _select_due(
        self, now: float, candidates: list[Candidate], hop_factor: float
    ) -> list[Candidate]:
        """Return the tiles that are worth their bytes, if together they are worth the packets."""
        seen_s = now - self._compute_transit_wait_s(now, hop_factor)
        candidates = [
            candidate
            for candidate in candidates
            if not candidate.pending.is_transit
            or candidate.pending.is_contradicted
            or candidate.pending.mean_seen_s <= seen_s
        ]
        age_s = now - min((item.pending.mean_seen_s for item in candidates), default=now)
        if age_s < _MIN_DELAY_S * hop_factor:
            return []
        factor = compute_write_factor(self._context.mesh, self._context.plan)
        price, selected, surplus_kb = self._site_price * factor * hop_factor**2, [], 0.0
        # An overdue tile takes the next ones along, which would each need a batch of their own.
        max_wait_s = _MAX_WAIT_S * (_EARLY_FRACTION if age_s >= _MAX_WAIT_S else 1)
        for candidate in candidates:
            age_s = now - candidate.pending.mean_seen_s
            gain_m2 = _TYPICAL_GAIN_M2 * (candidate.gain_m2 / _TYPICAL_GAIN_M2) ** _GAIN_EXPONENT
            has_paid = age_s >= max_wait_s or candidate.pending.replaces  # A rebase paid before.
            paid_kb = math.inf if has_paid else gain_m2 * age_s / price
            if paid_kb >= _JOIN_FRACTION * _TILE_COST_KB:
                selected.append(candidate)
                surplus_kb += paid_kb - _TILE_COST_KB
        return selected if surplus_kb >= _BATCH_COST_KB else []
