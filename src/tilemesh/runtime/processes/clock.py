"""The mission clock that forked processes share."""

import mmap
import time
from typing import Final

import numpy as np

MAX_SLEEP_S: Final = 0.25
"""Wall seconds within which a sleeping process notices a change of the clock's speed."""


class MissionClock:
    """A piecewise linear function of the monotonic clock. Only the supervisor changes it."""

    def __init__(self, node_count: int) -> None:
        # Word 0 is the offset of the current (wall time, mission time, speed). The writer fills
        # the other of two such triples and then switches, so readers need no lock.
        self._words = memoryview(mmap.mmap(-1, 8 * 7)).cast("d")
        self._words[0] = 1
        self.stall_s = np.frombuffer(mmap.mmap(-1, 8 * node_count))
        """Stalled mission time by node id. Each node process adds to its own element."""
        self.transmission_counts = memoryview(mmap.mmap(-1, 8 * 2)).cast("q")
        """The shared channel's transmissions that were on time, and those that it postponed."""
        self.set_time(-1, 0)

    def get_time(self) -> float:
        words = self._words
        offset = int(words[0])
        return words[offset + 1] + (time.monotonic() - words[offset]) * words[offset + 2]

    def get_speed(self) -> float:
        return self._words[int(self._words[0]) + 2]

    def get_timeout(self, until_s: float, max_timeout_s: float) -> float:
        """Return the wall seconds until mission time `until_s`, at most `max_timeout_s`."""
        speed = self.get_speed()
        if speed == 0:
            return max_timeout_s
        return max(0, min(max_timeout_s, (until_s - self.get_time()) / speed))

    def set_time(self, mission_s: float, speed: float) -> None:
        words = self._words
        offset = 5 - int(words[0])
        words[offset], words[offset + 1], words[offset + 2] = time.monotonic(), mission_s, speed
        words[0] = offset
