"""The measured load of one node's radio, and the pacing of the idle classes by it."""

import math
from typing import Final

from tilemesh.protocol.mission import RadioSpec

BUSY_LOAD: Final = 0.3
"""From this load on, the idle classes nearly stop."""

_CONGESTED_LOAD: Final = 0.25
_STRETCH_LOAD: Final = 0.4
_BUSY_FACTOR: Final = 3.0
_SATURATED_LOAD: Final = 0.3
_SATURATION_STEP: Final = 0.09
_SATURATED_EXCESS: Final = 1.0
"""Up to this, a load of 0.39, only retries are stretched."""
_LEVEL_STEP: Final = 0.11
"""Of channel load, per level of a beacon."""
_MAX_LEVEL: Final = 3
_LEVEL_GAIN: Final = 0.25
_LEVEL_TIMEOUT_S: Final = 20.0
_MAX_RETRY_FACTOR: Final = 12.0
_SLOW_FRAME_S: Final = 0.25
"""A transceiver's waits are multiples of the frame time. From this, a hop takes seconds."""
_RETRY_TIME_CONSTANT_S: Final = 6.0
_TIME_CONSTANT_S: Final = 2.0
_CHANNEL_GAIN: Final = 0.1
_MIN_IDLE_CLASS_SHARE: Final = 0.02
_IDLE_CLASS_BURST_BYTES: Final = 2_000


def compute_congestion(load: float) -> float:
    """Return from 0 to 1 how far `load` delays a reply."""
    return min(1.0, load / _CONGESTED_LOAD) ** 2


def compute_load_factor(load: float) -> float:
    """Return how much `load` stretches timeouts and the intervals of queries."""
    return 1 + (_BUSY_FACTOR - 1) * min(1.0, load / _STRETCH_LOAD) ** 2


def compute_slow_radio_factor(radio: RadioSpec) -> float:
    """Return how much very long frames stretch retries and timeouts: 1 or more."""
    frame_time_s = radio.frame_bytes / radio.bytes_per_s
    return min(_MAX_RETRY_FACTOR, max(1.0, frame_time_s / _SLOW_FRAME_S))


def _compute_excess(channel_load: float) -> float:
    """Return what `channel_load` adds to the retry factor: from 0 to 11."""
    step_count = max(0.0, channel_load - _SATURATED_LOAD) / _SATURATION_STEP
    return min(_MAX_RETRY_FACTOR - 1, step_count**2)


class LoadMeter:
    def __init__(self, now: float, radio: RadioSpec) -> None:
        self.load = 0.0
        """The busy share of this radio without the idle classes, or of its channels if higher."""
        self.contention = 0.0
        """From 0 to 1: how far fewer frames outweigh less latency. 0 where no frames collide."""
        self.saturation = 0.0
        """From 0 to 10: how far the channel's load here, or at the relays in range, is too high."""
        self._min_retry_factor = compute_slow_radio_factor(radio)
        self.idle_class_at = now
        """When the idle classes may next use this radio."""
        self._bytes_per_s, self._is_shared = radio.bytes_per_s, radio.shared_channel
        self._has_sessions = radio.channels > 1
        """Long frames then leave the sensed channel, so its load limits no throughput."""
        self._updated_at = self._sensed_at = self._heard_at = now
        self._air_bytes = self._radio_load = self._channel_load = 0.0
        self._neighbour_level = self._level_error = 0.0
        self._excess = self._own_excess = 0.0
        """Smoothed results of `_compute_excess`: with the relays in range, and without them."""

    @property
    def retry_factor(self) -> float:
        """Stretches retries and queries on a slow radio, and while the channel is saturated."""
        return min(_MAX_RETRY_FACTOR, self._min_retry_factor + self._excess)

    @property
    def is_saturated(self) -> bool:
        return self.saturation > 0

    def pop_load_level(self) -> int:
        """Return the excess load for a beacon. Its rounding error is added to the next one."""
        level = min(_MAX_LEVEL, max(0.0, self._channel_load - _SATURATED_LOAD) / _LEVEL_STEP)
        level *= self._own_excess > _SATURATED_EXCESS
        whole, self._level_error = divmod(level + self._level_error, 1)
        return int(whole)

    def record_load_level(self, now: float, level: int) -> None:
        """A node that rarely sends senses the channel too rarely, and may be hidden from it."""
        self._neighbour_level += _LEVEL_GAIN * (level - self._neighbour_level)
        self._heard_at = now

    def record_air_bytes(self, air_bytes: float) -> None:
        self._air_bytes += air_bytes

    def record_channel_load(self, now: float, channel_load: float) -> None:
        self._channel_load += _CHANNEL_GAIN * (channel_load - self._channel_load)
        self._sensed_at = now

    def charge_idle_class(self, now: float, air_bytes: float) -> None:
        rate = max(_MIN_IDLE_CLASS_SHARE, 1 - self.load / BUSY_LOAD) * self._bytes_per_s
        earliest = now - _IDLE_CLASS_BURST_BYTES / self._bytes_per_s
        self.idle_class_at = max(self.idle_class_at, earliest) + air_bytes / rate

    def update_load(self, now: float) -> None:
        elapsed_s = now - self._updated_at
        if elapsed_s > 0:
            weight = 1 - math.exp(-elapsed_s / _TIME_CONSTANT_S)
            sample = min(1.0, self._air_bytes / (elapsed_s * self._bytes_per_s))
            self._radio_load += weight * (sample - self._radio_load)
            self._channel_load *= 1 - weight * (now - self._sensed_at > _TIME_CONSTANT_S)
            self._updated_at, self._air_bytes = now, 0.0
            self.load = max(self._radio_load, self._channel_load)
            self.contention = self._is_shared * compute_congestion(self.load)
            self._neighbour_level *= now - self._heard_at < _LEVEL_TIMEOUT_S
            neighbour_load = _SATURATED_LOAD + _LEVEL_STEP * self._neighbour_level
            target = _compute_excess(max(self._channel_load, neighbour_load))
            weight = 1 - math.exp(-elapsed_s / _RETRY_TIME_CONSTANT_S)
            self._excess += weight * (target - self._excess)
            if not self._has_sessions:
                own_excess = _compute_excess(self._channel_load)
                self._own_excess += weight * (own_excess - self._own_excess)
                self.saturation = max(0.0, self._excess - _SATURATED_EXCESS)
