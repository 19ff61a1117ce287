"""Finds what the mesh can carry to a tablet, from the queueing delay of the batches that arrive.

The limit is usually a relay that several floors depend on, far below the tablet's own bit rate. A
shard's least transit time stands for empty queues, so no clocks need to agree (RFC 6817).
"""

import statistics
from collections import deque
from typing import Final

from tilemesh.nodes.feed_messages import (
    TICK_COUNT,
    TICK_S,
    FeedViews,
    SessionId,
    convert_to_tick,
    estimate_batch_bytes,
)
from tilemesh.protocol.mission import RadioSpec

_INTERVAL_S: Final = 3.0
_MIN_SAMPLE_COUNT: Final = 8
_MAX_INTERVAL_S: Final = 15.0
"""An interval is extended up to this, until it has enough samples."""
_TARGET_DELAY_S: Final = 3.0
_MAX_DELAY_S: Final = 40.0
"""No packet lives this long, so the leader's clock has jumped."""
_MAX_FRACTION: Final = 0.6
_MIN_FRACTION: Final = 0.03
"""Of the bit rate."""
_HEADROOM: Final = 1.1
"""The budget's multiple of the best recent intake, while batches are late."""
_INTAKE_COUNT: Final = 15
"""Intervals. One stalled branch lowers the intake, but not what the others can carry."""
_INCREASE_PER_S: Final = 0.1
"""With empty queues."""


class CapacityEstimator:
    def __init__(self, radio: RadioSpec, now: float) -> None:
        self._min_bytes_per_s = _MIN_FRACTION * radio.bytes_per_s
        self.bytes_per_s = self._max_bytes_per_s = _MAX_FRACTION * radio.bytes_per_s
        self.delay_s = 0.0
        """The mean queueing delay of the last interval."""
        self._base_ticks: dict[int, tuple[SessionId, int]] = {}
        """By shard, the least transit time of its session, with the offset of the clocks."""
        self._delays_s: list[float] = []
        self._intakes = deque[float](maxlen=_INTAKE_COUNT)
        self._byte_count, self._updated_at = 0, now

    def record_batch(self, now: float, batch: FeedViews) -> None:
        ticks = convert_to_tick(now) - batch.sent_tick
        session_id, base_ticks = self._base_ticks.get(batch.shard, (None, 0))
        delay_s = (ticks - base_ticks) % TICK_COUNT * TICK_S
        if session_id != batch.session_id or delay_s > _MAX_DELAY_S:  # Or negative.
            self._base_ticks[batch.shard], delay_s = (batch.session_id, ticks), 0.0
        self._delays_s.append(delay_s)
        self._byte_count += estimate_batch_bytes(batch.views, len(batch.observations))

    def update_estimate(self, now: float) -> None:
        elapsed_s, has_samples = now - self._updated_at, len(self._delays_s) >= _MIN_SAMPLE_COUNT
        if elapsed_s < (_INTERVAL_S if has_samples else _MAX_INTERVAL_S):
            return
        delays_s = self._delays_s or [0.0]
        self.delay_s = statistics.fmean(delays_s)
        self._intakes.append(self._byte_count / elapsed_s)
        if (excess := statistics.median(delays_s) / _TARGET_DELAY_S - 1) > 0:
            bytes_per_s = min(self.bytes_per_s, _HEADROOM * max(self._intakes))
        else:
            bytes_per_s = self.bytes_per_s * (1 - excess * _INCREASE_PER_S * elapsed_s)
        self.bytes_per_s = min(max(bytes_per_s, self._min_bytes_per_s), self._max_bytes_per_s)
        self._delays_s, self._byte_count, self._updated_at = [], 0, now
