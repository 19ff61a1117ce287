"""The mission time of one host, and whether the host keeps up with the wall clock.

Nodes advance in lockstep, so a slow host changes no result. It *stalls* when it falls too far
behind its speed: alone it then restarts its clock, and among other hosts it skips that time.
"""

import mmap
import time
from typing import Final

MAX_LAG_S: Final = 1.0
"""Wall seconds."""
MAX_STALL_SHARE: Final = 0.02
MAX_NODE_STALL_SHARE: Final = 0.1
_MIN_REFERENCE_DURATION_S: Final = 20.0
"""A shorter run may stall as long as one of this duration."""


class SharedTime:
    """The time that the nodes have reached, in memory that forked processes share."""

    def __init__(self) -> None:
        self._words = memoryview(mmap.mmap(-1, 8)).cast("d")

    def get_time(self) -> float:
        return self._words[0]

    def set_time(self, mission_s: float) -> None:
        self._words[0] = mission_s


class WallClock:
    def __init__(self, speed: float, start_unix_s: float | None = None) -> None:
        """Without `start_unix_s`, the mission starts now."""
        self.speed = speed
        self._start_s = time.monotonic()
        if start_unix_s is not None:
            self._start_s += start_unix_s - time.time()

    def get_time(self) -> float:
        """Return the mission time that the speed calls for, which is negative before the start."""
        return (time.monotonic() - self._start_s) * self.speed

    def get_lag(self, mission_s: float) -> float:
        """Return the wall seconds since `mission_s` was due."""
        return time.monotonic() - self._start_s - mission_s / self.speed

    def postpone(self, wall_s: float) -> None:
        self._start_s += wall_s


def measure_stall_share(stall_s: float, duration_s: float) -> float:
    return round(stall_s / max(duration_s, _MIN_REFERENCE_DURATION_S), 5)
