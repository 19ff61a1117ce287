"""Receiver-driven pacing: the rate at which each neighbour may send to this node.

The load offered to this radio is measured from the senders' transmission counters, so it includes
lost frames and does not depend on why they were lost. Random loss therefore never lowers the
rate. The rate is the max-min fair share of what this node's own sending leaves over.
"""

import math
from typing import Final

MAX_RATE_CODE: Final = 31
RATE_SHARES: Final = tuple(2 ** (-code / 4) for code in range(MAX_RATE_CODE + 1))
"""By rate code: the permitted share of the radio's air time."""

_INTERVAL_S: Final = 0.25
_TARGET_LOAD: Final = 1.1
"""Above 1, since arrivals are bursty and a frame that overflows costs the receiver nothing."""
_BUSY_LOAD: Final = 0.4
_SEND_SHARE: Final = 0.55
"""Share of the radio that is kept for this node's own frames while it has a backlog."""
_MIN_RECEIVE_SHARE: Final = 0.3
_ROUTER_WEIGHT: Final = 8
"""A relay forwards for many nodes, so it gets this multiple of a scout's rate."""
_MAX_GAIN: Final = 0.4
_GAIN_PER_SHARE: Final = 5.0
_LOAD_TIME_CONSTANT_S: Final = 3.0
_IDLE_CHANNEL_WAIT: Final = 0.3
_IDLE_CLASS_MAX_LOAD: Final = 0.4
_MIN_IDLE_CLASS_SHARE: Final = 0.02
_IDLE_CLASS_BURST_BYTES: Final = 1_000


class RateController:
    def __init__(self, now: float, bytes_per_s: float) -> None:
        self.load = 0.0
        """Smoothed share of the radio in use, except by the idle classes."""
        self.is_busy = False
        self.idle_class_at = now
        """When the idle classes may next use this radio."""
        self.total_load = self._channel_load = 0.0
        self._idle_class_bytes, self._idle_class_share = 0, 1.0
        self._bytes_per_s = bytes_per_s
        self._interval_s = max(_INTERVAL_S, 7_500 / bytes_per_s)
        self._started_at = now
        self._offered_bytes: dict[tuple[int, bool], int] = {}
        self._sent_bytes = 0
        self._idle_since = now
        self._idle_s = 0.0
        self._share = 1.0
        self._codes = 0, 0

    def get_rate_code(self, is_router: bool) -> int:
        return self._codes[is_router]

    def record_offered(self, now: float, neighbour: int, is_router: bool, air_bytes: int) -> None:
        if now - self._started_at >= self._interval_s:
            self.update_rate(now)
        key = neighbour, is_router
        self._offered_bytes[key] = self._offered_bytes.get(key, 0) + air_bytes

    def record_sent(self, now: float, air_bytes: int) -> None:
        if now - self._started_at >= self._interval_s:
            self.update_rate(now)
        self._sent_bytes += air_bytes
        if self._idle_since < now:
            self._idle_s += now - self._idle_since
        self._idle_since = math.inf

    def charge_idle_class(self, now: float, air_bytes: int) -> None:
        """Keep the idle classes to a share that leaves the others much more than they use."""
        share = self._idle_class_share
        earliest = now - _IDLE_CLASS_BURST_BYTES / (share * self._bytes_per_s)
        self.idle_class_at = max(self.idle_class_at, earliest) + air_bytes / (
            share * self._bytes_per_s
        )
        self._idle_class_bytes += air_bytes

    def record_contention(self, mean_wait: float) -> None:
        """Count the channel as loaded if frames wait for it; `mean_wait` is in frame times."""
        excess = max(0.0, mean_wait - _IDLE_CHANNEL_WAIT)
        self._channel_load = excess / (excess + 1)

    def record_idle(self, now: float) -> None:
        """Note that the radio could accept a frame, and none was ready."""
        if now < self._idle_since:
            self._idle_since = now

    def update_rate(self, now: float) -> None:
        elapsed_s = now - self._started_at
        if elapsed_s < self._interval_s:
            return
        capacity_bytes = elapsed_s * self._bytes_per_s
        offered = sum(self._offered_bytes.values()) / capacity_bytes
        sent = self._sent_bytes / capacity_bytes
        if self._idle_since < now:
            self._idle_s += now - self._idle_since
            self._idle_since = now
        self._adjust_share(offered, self._get_receive_target(sent, elapsed_s), capacity_bytes)
        weight = 1 - math.exp(-elapsed_s / _LOAD_TIME_CONSTANT_S)
        load = offered + sent - self._idle_class_bytes / capacity_bytes
        self.load += weight * (min(1.0, max(self._channel_load, load)) - self.load)
        self.total_load += weight * (
            min(1.0, max(self._channel_load, offered + sent)) - self.total_load
        )
        self.is_busy, self._idle_class_bytes = self.total_load > _BUSY_LOAD, 0
        self._started_at, self._sent_bytes, self._idle_s = now, 0, 0.0
        self._offered_bytes.clear()
        debt_s = max(0.0, self.idle_class_at - now) * self._idle_class_share
        self._idle_class_share = max(_MIN_IDLE_CLASS_SHARE, 1 - self.load / _IDLE_CLASS_MAX_LOAD)
        if debt_s:
            self.idle_class_at = now + debt_s / self._idle_class_share

    def _get_receive_target(self, sent: float, elapsed_s: float) -> float:
        is_backlogged = self._idle_s < 0.1 * elapsed_s
        reserved = max(sent, min(_SEND_SHARE, 2 * sent + 0.05)) if is_backlogged else sent
        return max(_MIN_RECEIVE_SHARE, _TARGET_LOAD - reserved)

    def _adjust_share(self, offered: float, target: float, capacity_bytes: float) -> None:
        # A sender learns its rate about once per frame, so low rates must change slowly.
        gain = min(_MAX_GAIN, _GAIN_PER_SHARE * self._share * (2 if offered > target else 1))
        self._share *= (target / max(offered, 0.25 * target)) ** gain
        if offered > target:
            self._share = min(self._share, 1.5 * self._compute_fair_share(target, capacity_bytes))
        self._share = min(1.0, max(RATE_SHARES[-1], self._share))
        self._codes = _encode_share(self._share), _encode_share(self._share * _ROUTER_WEIGHT)

    def _compute_fair_share(self, target: float, capacity_bytes: float) -> float:
        """Return the share per unit weight that limits the measured demands to `target`."""
        demands = []
        for (_, is_router), air_bytes in self._offered_bytes.items():
            weight = _ROUTER_WEIGHT if is_router else 1
            demands.append((air_bytes / capacity_bytes / weight, weight))
        total_weight = sum(weight for _, weight in demands)
        for demand, weight in sorted(demands):
            if demand * total_weight >= target:
                return target / total_weight
            target -= demand * weight
            total_weight -= weight
        return 1.0


def _encode_share(share: float) -> int:
    return max(0, round(-4 * math.log2(share)))
