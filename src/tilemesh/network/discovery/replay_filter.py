"""Tells recorded broadcasts from new ones, by a logical clock that the broadcasts carry.

The clock starts at the mission time of the boot, so that a new boot refuses recordings too. It runs
with the node's own, and skips to any later timestamp that it hears. So a wrong mission time costs
only a beacon, and a recording cannot put the clock ahead of its sender's.
"""

import math
from typing import Final

from tilemesh.protocol.mission import RadioSpec

_TICK_S: Final = 1 / 16
_MAX_AGE_S: Final = 8.0
_MAX_AGE_FRAMES: Final = 100
"""Added to that: a broadcast waits in its transceiver for each channel in turn."""
_ENTRY_BYTES: Final = 150


class ReplayFilter:
    def __init__(self, radio: RadioSpec, now: float, mission_s: float) -> None:
        self._max_age_s = _MAX_AGE_S + _MAX_AGE_FRAMES * radio.frame_bytes / radio.bytes_per_s
        self._epoch_at = now - max(0.0, mission_s)
        """On this node's clock, when the logical clock was 0."""
        self._sent_timestamp = -1
        self._timestamps: dict[tuple[int, bool], int] = {}
        """By sender and `is_message`, the newest one, until it is too old to be accepted anyway."""

    def get_memory_bytes(self) -> int:
        return _ENTRY_BYTES * len(self._timestamps)

    def create_timestamp(self, now: float) -> int:
        tick_count = math.floor((now - self._epoch_at) / _TICK_S)
        self._sent_timestamp = max(self._sent_timestamp + 1, tick_count)
        return self._sent_timestamp

    def get_age_s(self, now: float, timestamp: int) -> float:
        return now - self._epoch_at - timestamp * _TICK_S

    def record_timestamp(self, now: float, sender: int, is_message: bool, timestamp: int) -> bool:
        """Return False if `timestamp` is too old, or no newer than the last of its kind."""
        age_s = self.get_age_s(now, timestamp)
        if age_s > self._max_age_s or timestamp <= self._timestamps.get((sender, is_message), -1):
            return False
        self._epoch_at += min(0.0, age_s)
        if (sender, is_message) not in self._timestamps:
            self._timestamps = {
                key: value
                for key, value in self._timestamps.items()
                if self.get_age_s(now, value) <= self._max_age_s
            }
        self._timestamps[sender, is_message] = timestamp
        return True
