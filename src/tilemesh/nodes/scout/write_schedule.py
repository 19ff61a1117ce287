"""Decides when a tile's buffered samples are worth a write.

A write costs about eight messages whatever it carries, and waiting costs the tablet the new surface
for that long. So a tile is written once its new area times its mean age reaches a flush threshold,
which rises with the round trip to its shard. Every tile is written eventually.
"""

from enum import Enum
from typing import Final

from tilemesh.nodes.scout.evidence import PendingTile
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.admission.grants import REDUNDANT_PRIORITY

_FLUSH_THRESHOLD_M2_S: Final = 0.6
"""Per tile that a replica's radio must serve, at 250 kbit/s: small sites have air time to spare."""
_MIN_FLUSH_THRESHOLD_M2_S: Final = 2.0
_IDLE_ROUND_TRIP_S: Final = 0.5
_MAX_THRESHOLD_FACTOR: Final = 8.0
_SETTLE_S: Final = 5.0
_SETTLED_DISCOUNT: Final = 3.0
"""Waiting saves no write once the tile has stopped growing."""
_REDUNDANT_WAIT_S: Final = 5.0

_SEGMENT_S: Final = 8.0
_SEGMENT_COUNT: Final = 32
_PRIOR_AREA_M2: Final = 1.0


class WriteClass(Enum):
    """Why a tile is written, which decides its share of the radios and of the write grants."""

    FRESH = (TrafficClass.DELTA, 2, 6, 32)
    BACKLOG = (TrafficClass.BACKLOG, 2, 6, 16)
    REDUNDANT = (TrafficClass.BACKLOG, 0, 6, REDUNDANT_PRIORITY)

    def __init__(
        self, traffic_class: TrafficClass, mesh_priority: int, window: int, write_priority: int
    ) -> None:
        self.traffic_class = traffic_class
        self.mesh_priority = mesh_priority
        self.window = window
        """The most concurrent writes of one scout."""
        self.write_priority = write_priority


class NoveltyForecast:
    """Predicts how much of an unread tile is unmapped, from tiles seen at about the same time.

    Most scouts cross the entrance and the stairwells after others have mapped them. One read per
    segment of the flight tells such a segment from new ground.
    """

    nbytes: Final = 200 * _SEGMENT_COUNT

    def __init__(self) -> None:
        self._areas_m2: dict[int, tuple[float, float]] = {}
        """Per segment, the novelty of its tiles before and after their first reads."""

    def get_unknown_segment(self, pending: PendingTile) -> int | None:
        """Return the segment of `pending` if no read has told anything about it."""
        segment = _get_segment(pending)
        return None if pending.is_checked or segment in self._areas_m2 else segment

    def record_read(self, pending: PendingTile, before_m2: float, after_m2: float) -> None:
        segment = _get_segment(pending)
        before_sum, after_sum = self._areas_m2.pop(segment, (_PRIOR_AREA_M2, _PRIOR_AREA_M2))
        self._areas_m2[segment] = before_sum + before_m2, after_sum + after_m2
        if len(self._areas_m2) > _SEGMENT_COUNT:
            del self._areas_m2[next(iter(self._areas_m2))]

    def predict_novelty(self, pending: PendingTile) -> float:
        if pending.is_checked:
            return pending.novelty_m2
        before_m2, after_m2 = self._areas_m2.get(_get_segment(pending), (1.0, 1.0))
        return pending.novelty_m2 * after_m2 / before_m2


def _get_segment(pending: PendingTile) -> int:
    return int(pending.mean_seen_s // _SEGMENT_S)


def compute_flush_threshold(plan: MissionPlan, round_trip_s: float) -> float:
    """Return the waiting cost, in m2 times seconds, that one write is worth."""
    load = plan.grid.tile_count / plan.replica_count * 250 / plan.radio.bitrate_kbit_s
    congestion = min(_MAX_THRESHOLD_FACTOR, max(1.0, round_trip_s / _IDLE_ROUND_TRIP_S))
    return max(_MIN_FLUSH_THRESHOLD_M2_S, _FLUSH_THRESHOLD_M2_S * load) * congestion


def compute_priority(
    now: float, pending: PendingTile, novelty_m2: float, flush_threshold: float
) -> float:
    """Return the cost of the wait so far over `flush_threshold`; the tile is due at 1."""
    if now - pending.grown_s >= _SETTLE_S:
        flush_threshold /= _SETTLED_DISCOUNT
    return novelty_m2 * (now - pending.mean_seen_s) / flush_threshold


def compute_redundant_priority(now: float, pending: PendingTile) -> float:
    """With `send_redundant`, evidence that adds nothing is written too, the oldest first."""
    return (now - pending.first_seen_s) / _REDUNDANT_WAIT_S
