"""Decides which tiles of a shard are written together, and when.

Each tile of a batch costs air time, and waiting costs the tablet the new surface for that long. So
a tile is due once its new area times its mean age reaches a flush threshold. A batch costs eight
packets whatever it carries, so due tiles wait for others by the same rule. Both thresholds rise
with the round trip to the shard. Every tile is written eventually.
"""

from collections import Counter
from collections.abc import Iterable
from enum import Enum
from typing import Final, NamedTuple

from tilemesh.nodes.scout.evidence import PendingTile
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.admission.grants import REDUNDANT_PRIORITY

_FLUSH_THRESHOLD_M2_S: Final = 0.5
"""Per tile that a replica's radio must serve, at 250 kbit/s: small sites have air time to spare."""
_MIN_FLUSH_THRESHOLD_M2_S: Final = 2.0
_BATCH_THRESHOLD_FACTOR: Final = 1.5
_IDLE_ROUND_TRIP_S: Final = 1.0
_MAX_THRESHOLD_FACTOR: Final = 8.0
_SETTLE_S: Final = 1.5
_SETTLED_DISCOUNT: Final = 5.0
"""Waiting saves no write once the tile has stopped growing."""
_SHORT_WAIT_S: Final = 10.0
"""Longer waits are stretched: areas that small cause many reads and add little surface."""
_MAX_WAIT_S: Final = 240.0
_PIGGYBACK_SHARE: Final = 0.6
"""A tile that has waited this share of its time joins a batch that leaves anyway."""
_MAX_WAIT_SHARE: Final = 2.5
_MAX_BATCH_DELAY_S: Final = 10.0
"""A tile needs no others after that multiple of its time, or this long after it is due."""
REDUNDANT_WAIT_S: Final = 2.0

_SEGMENT_S: Final = 8.0
_SEGMENT_COUNT: Final = 32
_PRIOR_AREA_M2: Final = 1.0
_MAPPED_SHARE: Final = 0.15
"""A segment with less new surface than this share is mapped: the rest is mostly sensor noise."""
_PROBE_COUNT: Final = 1
"""Per batch and segment: the unread tiles that are read while they are likely to be mapped."""


class WriteClass(Enum):
    """Why a tile is written, which decides its share of the radios and of the write grants."""

    FRESH = (TrafficClass.DELTA, 2, 32, 32)
    BACKLOG = (TrafficClass.BACKLOG, 2, 16, 16)
    REDUNDANT = (TrafficClass.BACKLOG, 0, 6, REDUNDANT_PRIORITY)
    APPEARANCE = (TrafficClass.APPEARANCE, 0, 2, REDUNDANT_PRIORITY)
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
    pending: PendingTile
    novelty_m2: float
    """As forecast."""
    due_s: float


class NoveltyForecast:
    """Predicts how much of an unread tile is unmapped, from tiles seen at about the same time.

    Most scouts cross the entrance and the stairwells after others have mapped them. A few reads per
    segment of the flight tell such a segment from new ground.
    """

    nbytes: Final = 200 * _SEGMENT_COUNT

    def __init__(self) -> None:
        self._areas_m2: dict[int, tuple[float, float]] = {}
        """Per segment, the novelty of its tiles before and after their first reads."""

    def limit_probes(self, candidates: Iterable[Candidate]) -> list[Candidate]:
        """Omit the unread tiles beyond `_PROBE_COUNT` of each segment that seems to be mapped."""
        probe_counts: Counter[int] = Counter()
        selected = []
        for candidate in candidates:
            segment = _get_segment(candidate.pending)
            nearest = min(self._areas_m2, key=lambda other: abs(other - segment), default=None)
            is_mapped = nearest is None or self._get_new_share(nearest) < _MAPPED_SHARE
            is_probe = is_mapped and not candidate.pending.is_checked
            probe_counts[segment] += is_probe
            if not is_probe or probe_counts[segment] <= _PROBE_COUNT:
                selected.append(candidate)
        return selected

    def record_read(self, pending: PendingTile, before_m2: float, after_m2: float) -> None:
        segment = _get_segment(pending)
        before_sum, after_sum = self._areas_m2.pop(segment, (_PRIOR_AREA_M2, _PRIOR_AREA_M2))
        self._areas_m2[segment] = before_sum + before_m2, after_sum + after_m2
        if len(self._areas_m2) > _SEGMENT_COUNT:
            del self._areas_m2[next(iter(self._areas_m2))]

    def predict_novelty(self, pending: PendingTile) -> float:
        if pending.is_checked:
            return pending.novelty_m2
        share = self._get_new_share(_get_segment(pending))
        return pending.novelty_m2 * share * min(1.0, share / _MAPPED_SHARE)

    def _get_new_share(self, segment: int) -> float:
        before_m2, after_m2 = self._areas_m2.get(segment, (1.0, 1.0))
        return after_m2 / before_m2


def _get_segment(pending: PendingTile) -> int:
    return int(pending.mean_seen_s // _SEGMENT_S)


def compute_flush_threshold(plan: MissionPlan, round_trip_s: float) -> float:
    """Return the waiting cost, in m2 times seconds, that one write is worth."""
    load = plan.grid.tile_count / plan.replica_count * 250 / plan.radio.bitrate_kbit_s
    load *= plan.contention_factor
    congestion = min(_MAX_THRESHOLD_FACTOR, max(1.0, round_trip_s / _IDLE_ROUND_TRIP_S))
    return max(_MIN_FLUSH_THRESHOLD_M2_S, _FLUSH_THRESHOLD_M2_S * load) * congestion


def compute_due_time(pending: PendingTile, novelty_m2: float, flush_threshold: float) -> float:
    wait_s = flush_threshold / novelty_m2
    settled_wait_s = max(
        pending.grown_s + _SETTLE_S - pending.mean_seen_s, wait_s / _SETTLED_DISCOUNT
    )
    wait_s = min(wait_s, settled_wait_s)
    return pending.mean_seen_s + min(wait_s * max(1.0, wait_s / _SHORT_WAIT_S) ** 2, _MAX_WAIT_S)


def select_batch(
    now: float, candidates: Iterable[Candidate], flush_threshold: float
) -> list[Candidate]:
    """Return those of one shard's `candidates` to write now, the largest first."""

    def has_waited(candidate: Candidate, share: float) -> bool:
        seen_s = candidate.pending.mean_seen_s
        return now - seen_s >= share * (candidate.due_s - seen_s)

    batch = [candidate for candidate in candidates if has_waited(candidate, _PIGGYBACK_SHARE)]
    waiting_cost = sum(c.novelty_m2 * max(0.0, now - c.due_s) for c in batch)
    is_overdue = any(
        has_waited(c, _MAX_WAIT_SHARE) or now >= c.due_s + _MAX_BATCH_DELAY_S for c in batch
    )
    if is_overdue or waiting_cost >= _BATCH_THRESHOLD_FACTOR * flush_threshold:
        return sorted(batch, key=lambda candidate: (-candidate.novelty_m2, candidate.due_s))
    return []
